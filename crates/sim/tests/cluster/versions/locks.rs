//! Nothing gets past a lock that was acknowledged: no race, failed write, clock, restore or removal.

use cairn_cluster::LockChange::LegalHold;
use cairn_cluster::{Bypass, LockChange, ObjectLock, Protection, Retention};
use cairn_map::RetentionMode::{self, Compliance, Governance};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{REGISTRY, SimRuntime, dice, trace};
use cairn_sim::cluster::until;

use super::losses::rot_newest;
use super::*;
use crate::buckets::catalogs::Backup;

const IS_HELD: Result<(), Error> = Err(Error::Locked(Protection::LegalHold));
const GOVERNANCE: Bypass = Bypass { governance: true, legal_hold: false };
const EVERYTHING: Bypass = Bypass { governance: true, legal_hold: true };

fn with_locks(layout: &mut Layout) {
    with_versions(layout);
    layout.has_locks = true;
}

fn for_seconds(mode: RetentionMode, seconds: u64) -> Retention {
    Retention { mode, until_ms: SimRuntime::right_ms() + seconds * 1000 }
}

fn retain(retention: Retention) -> LockChange {
    LockChange::Retention(Some(retention), Bypass::default())
}

impl Stage {
    async fn lock_bucket(&self) {
        self.set_mode(Versioning::Enabled).await;
        self.client(READER).lock_bucket(None).await.expect("all is well");
    }

    /// Locks the bucket, and adds a version that has no lock.
    async fn add_lockable(&self) -> Kept {
        self.lock_bucket().await;
        self.add().await
    }

    async fn lock(&self, id: VersionId, change: LockChange) -> Result<ObjectLock, Error> {
        self.client(READER).change_lock(KEY, Some(id), change).await
    }

    /// Has reads, rounds and another claim finish whatever is left, and then reads the version.
    async fn expect_in_the_end(&self, id: VersionId, expected: Option<Value>) -> Played {
        sleep(ms(100)).await;
        for away in [A, B, C] {
            let _cut = self.cut(READER, [away]);
            self.by_id(id).await.ok();
        }
        self.until_whole().await?;
        self.client(READER).tag_version(KEY, None).await.ok();
        let found = self.by_id(id).await;
        self.history.check(self)?;
        assert_eq!(found, Ok(expected));
        Ok(())
    }
}

/// Were its claim dropped, a late commit would delete a version that has been locked since.
#[test]
fn an_interrupted_batch_of_deletes_is_finished_before_one_of_its_versions_can_be_locked() {
    let scene = async |stage: Stage| {
        let [first, second] = [stage.add_lockable().await, stage.add().await];
        let kept = stage.add().await;
        let commits = stage.hold_for(first.id, [A, B, C], "Commit");
        let batch = stage.client(WRITER).delete_versions(KEY, vec![first.id, second.id]);
        assert!(batch.await.is_err() && commits.caught() >= 3);
        assert_eq!(stage.lock(first.id, LegalHold(true)).await, Err(Error::NoSuchVersion));
        commits.release();
        stage.expect_in_the_end(second.id, None).await?;
        stage.expect_in_the_end(kept.id, Some(kept.value)).await
    };
    holds_with(with_locks, scene);
}

#[test]
fn of_a_delete_and_a_hold_that_race_exactly_one_succeeds() {
    let scene = async |stage: Stage| {
        stage.lock_bucket().await;
        for _ in 0..12 {
            let kept = stage.add().await;
            let wait = || sleep(dice::up_to(ms(10)));
            let hold = async {
                wait().await;
                stage.lock(kept.id, LegalHold(true)).await.map(drop)
            };
            let delete = async {
                wait().await;
                stage.client(WRITER).delete_version(KEY, kept.id).await
            };
            let answers = futures::join!(hold, delete);
            stage.expect_in_the_end(kept.id, answers.0.ok().map(|()| kept.value)).await?;
            assert!([(Ok(()), IS_HELD), (Err(Error::NoSuchVersion), Ok(()))].contains(&answers));
            trace::count(if answers.0.is_ok() { "held" } else { "deleted" });
        }
        Ok(())
    };
    let counters = holds_with(with_locks, scene);
    assert!(counters.get("held") > 0 && counters.get("deleted") > 0, "{counters}");
}

#[test]
fn a_delete_that_began_before_a_hold_and_gets_its_turn_after_it_is_refused() {
    holds_with_and_thanks_to(with_locks, Rule::LocksAreReadUnderTheClaim, async |stage| {
        let kept = stage.add_lockable().await;
        let turn = stage.hold(WRITER, [A, B, C], "Lock");
        let delete = stage.client(WRITER).delete_version(KEY, kept.id);
        stage.until_caught(&turn, 1).await?;
        stage.lock(kept.id, LegalHold(true)).await.expect("all is well");
        turn.release();
        let answer = delete.await;
        stage.expect_in_the_end(kept.id, Some(kept.value)).await?;
        assert_eq!(answer, IS_HELD);
        Ok(())
    });
}

#[test]
fn a_delete_that_has_found_no_lock_and_is_then_overtaken_by_one_does_nothing() {
    for rule in [Rule::Claims, Rule::ConfirmedClaims] {
        holds_with_and_thanks_to(with_locks, rule, async |stage| {
            let kept = stage.add_lockable().await;
            let claim = stage.hold(WRITER, [A, B, C], "Commit");
            let delete = stage.client(WRITER).delete_version(KEY, kept.id);
            stage.until_caught(&claim, 3).await?;
            let _turn_lapses = stage.hold(WRITER, [A, B, C], "Lock");
            stage.lock(kept.id, LegalHold(true)).await.expect("all is well");
            claim.release();
            let answer = delete.await;
            stage.expect_in_the_end(kept.id, Some(kept.value)).await?;
            assert!(answer.is_err());
            Ok(())
        });
    }
}

/// Its tombstone lies on one disk, from which any reader or round may copy it later.
#[test]
fn no_hold_is_acknowledged_over_a_failed_delete_that_may_yet_be_completed() {
    holds_with(with_locks, async |stage| {
        let kept = stage.add_lockable().await;
        let tombstones = stage.hold_for(kept.id, [B, C], "Commit");
        let deleter = stage.client(WRITER).hanging_up_after(ms(200));
        assert!(deleter.delete_version(KEY, kept.id).await.is_err());
        assert!(tombstones.caught() >= 2);
        let unaware = stage.cut(READER, [A]);
        assert_eq!(stage.by_id(kept.id).await, Ok(Some(kept.value)));
        assert_eq!(stage.lock(kept.id, LegalHold(true)).await, Err(Error::NoSuchVersion));
        drop((unaware, tombstones));
        stage.expect_in_the_end(kept.id, None).await
    });
}

#[test]
fn a_failed_bypass_does_not_get_past_the_same_retention_once_that_is_set_again() {
    holds_with_and_thanks_to(with_locks, Rule::UnchangedLocksAreWritten, async |stage| {
        let (kept, retention) = (stage.add_lockable().await, retain(for_seconds(Governance, 3000)));
        stage.lock(kept.id, retention).await.expect("all is well");
        let claim = stage.hold(WRITER, [A, B, C], "Commit");
        assert!(
            stage.client(WRITER).bypassing(GOVERNANCE).delete_version(KEY, kept.id).await.is_err()
        );
        stage.lock(kept.id, retention).await.expect("all is well");
        claim.release();
        stage.expect_in_the_end(kept.id, Some(kept.value)).await
    });
}

/// Each has reached one disk, before there was versioning. That disk then leaves, or is not asked.
#[test]
fn a_failed_delete_or_put_from_before_versioning_does_not_replace_a_locked_null_version() {
    for (is_delete, leaves) in [(true, false), (false, false), (true, true), (false, true)] {
        let scene = async move |stage: Stage| {
            let (id, writer) = (VersionId::Null, stage.client(WRITER).hanging_up_after(ms(200)));
            let value = stage.by_id(id).await.expect("all is well");
            if leaves {
                stage.add_newcomer().await?;
            }
            let commits = stage.hold(WRITER, [B, C], "Commit");
            let failed = if is_delete {
                writer.delete(KEY).await
            } else {
                writer.put(KEY, 9).await.map(drop)
            };
            assert!(failed.is_err());
            drop(commits);
            let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
            stage.lock_bucket().await;
            if leaves {
                stage.give_up(A).await?;
                until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
            }
            let held = stage.lock(id, LegalHold(true)).await;
            assert!(held.is_ok() || !leaves, "{held:?}");
            drop(away);
            sleep(ms(2000)).await;
            if held.is_ok() { stage.expect_in_the_end(id, value).await } else { Ok(()) }
        };
        match leaves {
            true => _ = holds_with(with_locks, scene),
            false => holds_with_and_thanks_to(with_locks, Rule::SettleBeforeConditions, scene),
        }
    }
}

#[test]
fn one_clock_that_is_ahead_ends_no_retention_and_the_true_time_does() {
    holds_with_and_thanks_to(with_locks, Rule::RetentionByClusterTime, async |stage| {
        let (kept, retention) = (stage.add_lockable().await, for_seconds(Compliance, 30));
        stage.lock(kept.id, retain(retention)).await.expect("all is well");
        stage.set_wall_error_ms(A, 3_600_000);
        let hasty = stage.client(A).bypassing(EVERYTHING);
        // In the end it hears only one other clock.
        for unheard in [&[][..], &[WRITER], &[WRITER, READER, C]] {
            let _cut = stage.cut(A, unheard.iter().copied());
            let shortened =
                hasty.change_lock(KEY, None, LockChange::Retention(None, EVERYTHING)).await;
            let deleted = hasty.delete_version(KEY, kept.id).await;
            stage.history.check(&stage)?;
            let refusal = Err(Error::Locked(Protection::Retention(retention)));
            assert_eq!([shortened.map(drop), deleted], [refusal; 2]);
        }
        sleep(ms(30_000)).await;
        stage.set_wall_error_ms(A, -3_600_000);
        assert_eq!(hasty.delete_version(KEY, kept.id).await, Ok(()));
        Ok(())
    });
}

#[test]
fn a_node_that_has_not_heard_of_the_default_gives_it_to_its_next_version() {
    holds_with_and_thanks_to(with_locks, Rule::BucketLocksFence, async |stage| {
        stage.add_lockable().await;
        let unaware = stage.isolate(WRITER);
        stage.client(READER).lock_bucket(Some(1)).await.expect("most are there");
        let _still = stage.cut(WRITER, [REGISTRY]);
        drop(unaware);
        let least = for_seconds(Governance, 24 * 3600 - 1);
        let lock = stage.lock(stage.add().await.id, LegalHold(false)).await.expect("all is well");
        let has_it = lock.retention.is_some_and(|it| it.extends(least));
        has_it.then_some(()).ok_or(Violation(format!("the lock of a new version is only {lock:?}")))
    });
}

#[test]
fn a_map_that_is_restored_to_before_the_lock_lets_nothing_past_it() {
    let scene = async |stage: Stage| {
        let (id, backup) = (VersionId::Null, Backup::of(&stage).await);
        let value = stage.by_id(id).await.expect("all is well");
        stage.lock_bucket().await;
        stage.lock(id, LegalHold(true)).await.expect("all is well");
        backup.rebuild(&stage).await?;
        let owner = stage.client(WRITER).bypassing(GOVERNANCE);
        let attempt = async || {
            let (suspend, by_id) =
                (owner.set_versioning(Versioning::Suspended), owner.delete_version(KEY, id));
            let (suspended, deleted, _, _) =
                futures::join!(suspend, by_id, owner.delete(KEY), owner.put(KEY, 9));
            (suspended, deleted)
        };
        let _at_once = attempt().await;
        stage.until_whole().await?;
        let answers = attempt().await;
        stage.expect_in_the_end(id, value).await?;
        assert_eq!(answers, (Err(Error::LockNeedsVersioning), IS_HELD));
        Ok(())
    };
    for rule in [Rule::LocksKeepVersioning, Rule::Catalogs] {
        holds_with_and_thanks_to(with_locks, rule, scene);
    }
}

#[test]
fn a_bucket_is_not_removed_with_a_locked_version_that_races_the_removal() {
    holds_with(with_locks, async |stage| {
        let bucket =
            stage.client(WRITER).find_or_create_bucket("deeds").await.expect("all is well");
        let [writer, remover] =
            [WRITER, READER].map(|it| stage.client(it).in_bucket(bucket.clone()));
        writer.set_versioning(Versioning::Enabled).await.expect("all is well");
        writer.lock_bucket(Some(1)).await.expect("all is well");
        let step = stage.hold_change(READER, dice::one_of(["CloseBucket", "RemoveBucket"]));
        let removal = remover.remove_bucket();
        stage.until_caught(&step, 1).await?;
        let value = writer.put(KEY, 200).await.expect("it reopens the bucket");
        step.release();
        assert!(removal.await.is_err());
        let address = Address { name: KEY, version_id: writer.known_ids(KEY).pop() };
        writer.delete(KEY).await.expect("a marker is allowed");
        assert_eq!(remover.remove_bucket().await, Err(Error::BucketNotEmpty));
        assert_eq!(remover.get(address).await, Ok(Some(value)));
        Ok(())
    });
}

#[test]
fn a_survivor_that_has_missed_the_lock_lets_no_delete_through() {
    holds_with(with_locks, async |stage| {
        let kept = stage.add_lockable().await;
        let away = stage.isolate(C);
        stage.lock(kept.id, LegalHold(true)).await.expect("two members are well");
        stage.wipe_a_and_b();
        drop(away);
        until_nothing(async || {
            let answer = stage.client(WRITER).delete_version(KEY, kept.id).await;
            assert!(answer.is_err());
            (answer != Err(Error::PossiblyStale)).then(|| format!("a delete gives {answer:?}"))
        })
        .await
    });
}

#[test]
fn a_version_with_no_good_copy_keeps_its_hold_until_a_delete_lifts_that() {
    holds_with(with_locks, async |stage| {
        stage.lock_bucket().await;
        let owner =
            stage.client(WRITER).locking(ObjectLock { retention: None, legal_hold: Some(true) });
        owner.put(KEY, 200).await.expect("all is well");
        let id = owner.known_ids(KEY).pop().expect("it was just told");
        sleep(ms(100)).await;
        [A, B, C].into_iter().for_each(|node| rot_newest(&stage, node));
        stage.probe().await;
        assert_eq!(stage.by_id(id).await, Err(Error::Damaged));
        assert_eq!(owner.delete_version(KEY, id).await, IS_HELD);
        assert!(stage.lock(id, LegalHold(false)).await.is_err());
        assert_eq!(owner.bypassing(EVERYTHING).delete_version(KEY, id).await, Ok(()));
        stage.expect_in_the_end(id, None).await
    });
}
