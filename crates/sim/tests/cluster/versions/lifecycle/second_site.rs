//! What a second site lacks does not expire.

use cairn_sim::cluster::machinery::SinkHealth;
use cairn_sim::cluster::mirror_rule;

use super::*;

#[test]
fn a_version_is_spared_until_the_second_site_has_it_even_from_before_the_rule() {
    let fed = |layout: &mut Layout| {
        with_short_days(layout);
        layout.has_feed = true;
    };
    holds_with_and_thanks_to(fed, Rule::ExpiryAwaitsTheSecondSite, async |stage| {
        stage.client(WRITER).set_versioning(Versioning::Enabled).await.unwrap();
        stage.sink.set_health(SinkHealth::Down);
        stage.set_feed_rules(WRITER, &[mirror_rule()]).await.unwrap();
        sleep(ms(10)).await;
        stage.put().await?;
        stage.hide().await;
        let all = stage.listed().await.unwrap();
        stage.set_rules([trash_bin(1, 0)]).await;
        sleep(DAY * 4).await;
        demand(stage.listed().await, Ok(all.clone()))?;

        stage.sink.set_health(SinkHealth::Well);
        stage.until_left(&[]).await?;
        let arrivals = stage.sink.arrivals_after(0);
        let was_sent =
            |id| arrivals.iter().any(|it| it.record.version_id == id && it.record.object.is_some());
        assert!(all.contains(&VersionId::Null) && all.into_iter().all(was_sent));
        Ok(())
    });
}
