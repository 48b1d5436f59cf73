//! A rule waits for a version's lock to end.

use cairn_cluster::{Bypass, LockChange, Retention};
use cairn_map::RetentionMode;
use cairn_sim::cluster::machinery::SimRuntime;

use super::*;
use crate::dates::clocks::{EIGHT_DAYS_MS, set_clock};

fn with_locks(layout: &mut Layout) {
    with_short_days(layout);
    layout.has_locks = true;
}

#[test]
fn a_locked_version_expires_only_once_its_lock_has_ended_and_holds_up_no_other() {
    holds_with(with_locks, async |stage| {
        let owner = stage.client(READER);
        stage.set_mode(Versioning::Enabled).await;
        owner.lock_bucket(None).await.expect("all is well");
        let (held, retained) = (stage.add().await.id, stage.add().await.id);
        let retention = Retention {
            mode: RetentionMode::Governance,
            until_ms: SimRuntime::right_ms() + 12_000,
        };
        let lock =
            async |id, change| owner.change_lock(KEY, Some(id), change).await.expect("all is well");
        lock(held, LockChange::LegalHold(true)).await;
        lock(retained, LockChange::Retention(Some(retention), Bypass::default())).await;
        let marker = stage.hide().await;
        stage.set_rules([trash_bin(1, 0)]).await;
        sleep(DAY * 8).await;
        demand(stage.listed().await, Ok(vec![marker, retained, held]))?;
        stage.until_left(&[marker, held]).await?;
        assert!(SimRuntime::right_ms() >= retention.until_ms);
        lock(held, LockChange::LegalHold(false)).await;
        stage.until_left(&[]).await
    });
}

#[test]
fn a_version_expires_after_its_lock_though_the_clock_of_its_proposer_is_behind() {
    holds_with(with_locks, async |stage| {
        let owner = stage.client(READER);
        stage.set_mode(Versioning::Enabled).await;
        owner.lock_bucket(None).await.expect("all is well");
        let (id, until_ms) = (stage.add().await.id, SimRuntime::right_ms() + 3000);
        let retention = Retention { mode: RetentionMode::Governance, until_ms };
        let change = LockChange::Retention(Some(retention), Bypass::default());
        owner.change_lock(KEY, Some(id), change).await.expect("all is well");
        stage.hide().await;
        set_clock(&stage, stage.proposer().0, -EIGHT_DAYS_MS);
        stage.set_rules([trash_bin(1, 0)]).await;
        stage.until_left(&[]).await
    });
}
