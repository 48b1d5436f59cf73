//! A version that is written later stands higher, and no id is used twice.

use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::until;

use super::*;

#[test]
fn a_put_goes_above_the_last_though_that_came_through_a_node_whose_clock_is_ahead() {
    needs(Rule::ReserveByName, async |stage| {
        stage.machine(WRITER).life().expect("it runs").runtime.set_wall_error_ms(5000);
        stage.add().await;
        stage.client(READER).put(KEY, 100).await.expect("all is well");
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_conditional_put_stays_beneath_a_plain_one_that_overtakes_it() {
    needs(Rule::StepFromCurrent, async |stage| {
        stage.add().await;
        let stalls = [
            stage.hold(WRITER, [A, B, C], "Commit"),
            stage.hold_for(VersionId::Null, [A, B, C], "Reserve"),
        ];
        let conditional = stage.client(WRITER).put_if(KEY, 300, stage.unchanged().await);
        until("it has read the name", || stalls.iter().any(|it| it.caught() > 0)).await?;
        let plain = stage.client(READER).put(KEY, 100).await.expect("all is well");
        sleep(ms(10)).await;
        stalls.into_iter().for_each(Hold::release);
        conditional.await.expect("its condition held");
        stage.until_current(Ok(Some(plain))).await
    });
}

#[test]
fn a_conditional_put_does_not_get_the_id_of_one_that_was_deleted() {
    needs(Rule::Nonce, async |stage| {
        let (client, condition) = (stage.client(WRITER), stage.unchanged().await);
        for _ in 0..2 {
            client.put_if(KEY, 300, condition).await.expect("all is well");
            stage.erase(stage.listed().await.expect("all is well")[0]).await;
        }
        Ok(())
    });
}

#[test]
fn changing_the_tags_of_the_null_version_does_not_lift_it_above_a_conditional_put() {
    needs(Rule::StepFromModeChange, async |stage| {
        let client = stage.client(WRITER);
        let newer = client.put_if(KEY, 300, stage.unchanged().await).await.expect("all is well");
        for _ in 0..3 {
            client.tag_version(KEY, Some(VersionId::Null)).await.expect("all is well");
        }
        stage.until_current(Ok(Some(newer))).await
    });
}

#[test]
fn a_put_is_dated_after_a_conditional_put_that_stands_beneath_a_deleted_version() {
    use crate::dates::clocks::set_clocks;
    holds_once_enabled(async |stage| {
        let client = stage.client(WRITER);
        let date_s = async || {
            let names = client.list_versions(KEY, 100).await.expect("all is well");
            names[KEY][0].attributes.modified_ms / 1000
        };
        stage.add().await;
        stage.erase(stage.add().await.id).await;
        set_clocks(&stage, 60_000);
        client.put_if(KEY, 300, stage.unchanged().await).await.expect("all is well");
        let old_s = date_s().await;
        set_clocks(&stage, 0);
        stage.add().await;
        assert!(date_s().await > old_s, "the new object passes for the old");
        Ok(())
    });
}
