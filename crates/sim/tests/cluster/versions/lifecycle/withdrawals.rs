//! Nothing expires under a rule whose removal has been acknowledged.

use cairn_cluster::key::Kind;
use cairn_sim::cluster::machinery::{Message, REGISTRY};

use super::*;
use crate::buckets::catalogs::Backup;

/// Removes the rule while the expiry of [`KEY`] is `held`. Set again, it must work.
async fn withdraw_during(stage: &Stage, held: Hold) -> Played {
    let before = stage.current().await;
    stage.set_rules([current_after(1)]).await;
    stage.until_caught(&held, 2).await?;
    stage.set_rules([]).await;
    held.release();
    sleep(stage.layout.config.quorum_timeout).await;
    demand(stage.current().await, before)?;
    stage.set_rules([current_after(1)]).await;
    stage.until_left(&[]).await
}

#[test]
fn an_expiry_that_has_been_proposed_is_dropped_with_its_rule() {
    expiry_needs(Rule::ExpiryChecksItsRules, async |stage| {
        let (proposer, others) = stage.proposer();
        withdraw_during(&stage, stage.hold(proposer, others, "Reserve")).await
    });
}

#[test]
fn so_is_one_whose_claim_has_been_written() {
    expiry_needs(Rule::WithdrawnExpiriesAreDropped, async |stage| {
        let claim = key::as_kind(&stage.store_key(KEY), Kind::Claim);
        withdraw_during(&stage, stage.hold_expiry_of(&claim)).await
    });
}

/// The rule falls due while the members are cut off. Gives what must be left, if its removal is acknowledged.
async fn remove_behind_the_members_backs(stage: &Stage) -> Result<Option<Value>, Violation> {
    stage.outnumber_the_members().await?;
    let value = stage.client(WRITER).put(KEY, 100).await.expect("all is well");
    stage.set_rules([current_after(4)]).await;
    sleep(DAY).await;
    demand(stage.current().await, Ok(Some(value)))?;
    // Only the time is still told across the divide, as a minority would expire nothing without that.
    let unaware = [A, B, C, WRITER];
    let divide = stage.network.hold(move |it: &Message| {
        unaware.contains(&it.from) != unaware.contains(&it.to)
            && !(it.text)().starts_with("TimeCount")
    });
    let cuts = (divide, unaware.map(|node| stage.cut(node, [REGISTRY])));
    let removal = stage.client(READER).hanging_up_after(ms(1200)).set_lifecycle([]).await;
    sleep(DAY * 6).await;
    drop(cuts);
    stage.until_whole().await?;
    Ok(removal.is_ok().then_some(value))
}

#[test]
fn the_removal_of_a_rule_is_not_acknowledged_while_a_partition_could_still_apply_it() {
    expiry_needs(Rule::LifecycleBarrier, async |stage| {
        match remove_behind_the_members_backs(&stage).await? {
            None => Ok(()),
            left => demand(stage.current().await, Ok(left)),
        }
    });
}

/// The members miss the removal, and go on by the old rule.
#[test]
fn the_oracle_notices_by_itself_if_an_object_goes_under_a_removed_rule() {
    expiry_needs(Rule::LifecycleBarrier, async |stage| {
        remove_behind_the_members_backs(&stage).await?;
        stage.current().await.ok();
        Ok(())
    });
}

#[test]
fn a_restored_registry_does_not_bring_a_removed_rule_back_into_force() {
    expiry_needs(Rule::Catalogs, async |stage| {
        stage.set_rules([current_after(4)]).await;
        let (before, backup) = (stage.current().await, Backup::of(&stage).await);
        stage.set_rules([]).await;
        backup.restore(&stage);
        sleep(DAY * 5).await;
        stage.machines().iter().for_each(|machine| machine.start());
        sleep(DAY * 10).await;
        stage.until_whole().await?;
        demand(stage.current().await, before)
    });
}
