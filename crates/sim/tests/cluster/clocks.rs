//! One node's wall clock is days out.

use bytes::Bytes;
use cairn_bench::history::Condition;
use cairn_cluster::{Error, Runtime, key};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{sleep, timeout};
use cairn_sim::cluster::{Crash, ms, until, until_nothing};
use cairn_store::Stat;
use futures::future::join_all;

use crate::full_disks::fill;
use crate::stage::*;

const EIGHT_DAYS_MS: i64 = 8 * 24 * 3600 * 1000;
const TEN_MINUTES_MS: i64 = 600 * 1000;

pub fn set_clock(stage: &Stage, node: NodeId, error_ms: i64) {
    stage.machine(node).life().expect("it runs").runtime.set_wall_error_ms(error_ms);
}

/// An upload made through `WRITER` must be open near the end of its lifetime, and gone soon after.
async fn expect_timely_expiry(stage: &Stage, after_creation: impl FnOnce()) -> Played {
    let client = stage.client(WRITER);
    let mut upload = client.create_upload(KEY, 20).await.expect("a quorum is there");
    after_creation();
    let config = &stage.layout.config;
    sleep(config.upload_lifetime * 9 / 10).await;
    assert_eq!(client.put_part(&mut upload, 10).await, Ok(()), "it expired early");
    sleep(config.upload_lifetime / 10 + config.sweep_every * 2).await;
    assert_eq!(client.put_part(&mut upload, 10).await, Err(Error::NoSuchUpload));
    Ok(())
}

#[test]
fn a_replica_whose_clock_is_wrong_does_not_change_when_an_upload_expires() {
    for error_ms in [EIGHT_DAYS_MS, -EIGHT_DAYS_MS] {
        holds(async move |stage| {
            expect_timely_expiry(&stage, || set_clock(&stage, A, error_ms)).await
        });
    }
}

#[test]
fn a_coordinator_whose_clock_is_wrong_does_not_change_when_its_upload_expires() {
    for error_ms in [-EIGHT_DAYS_MS, EIGHT_DAYS_MS] {
        holds(async move |stage| {
            set_clock(&stage, WRITER, error_ms);
            expect_timely_expiry(&stage, || set_clock(&stage, WRITER, 0)).await
        });
    }
}

/// It cannot tell which of the two clocks is right, and must go by the earlier.
#[test]
fn a_replica_whose_clock_is_ahead_expires_nothing_when_only_one_other_clock_answers() {
    holds(async |stage| {
        let _unanswered = stage.hold(A, [C, WRITER, READER], "Clock");
        expect_timely_expiry(&stage, || set_clock(&stage, A, EIGHT_DAYS_MS)).await
    });
}

/// The date that B has for the key.
async fn date_ms(stage: &Stage) -> u64 {
    entry(stage, KEY)
        .await
        .and_then(|it| it.object)
        .expect("it has an object")
        .attributes
        .modified_ms
}

async fn entry(stage: &Stage, name: &str) -> Option<Stat> {
    entry_at(stage, B, name).await
}

async fn entry_at(stage: &Stage, node: NodeId, name: &str) -> Option<Stat> {
    let (replica, key) = (stage.machine(node).replicas().remove(0), stage.store_key(name));
    let stat = stage.machine(node).perform(move |_| replica.store.stat(key)).await;
    stat.expect("it runs").expect("its disk is well")
}

fn set_clocks(stage: &Stage, error_ms: i64) {
    [A, B, C, WRITER].into_iter().for_each(|node| set_clock(stage, node, error_ms));
}

/// Puts the key while the clocks are ahead, and gives its date.
async fn put_ahead(stage: &Stage, error_ms: i64) -> Result<u64, Violation> {
    set_clocks(stage, error_ms);
    stage.put().await?;
    set_clocks(stage, 0);
    Ok(date_ms(stage).await)
}

async fn expect_a_later_second(stage: &Stage, old_ms: u64) {
    sleep(ms(100)).await;
    assert!(date_ms(stage).await / 1000 > old_ms / 1000, "the new object passes for the old");
}

async fn expect_no_future_date(stage: &Stage, name: &str) {
    sleep(ms(100)).await;
    let object = entry(stage, name).await.and_then(|it| it.object).expect("it was put");
    let now_ms = stage.machine(READER).life().expect("it runs").runtime.wall_ms();
    assert!(object.attributes.modified_ms <= now_ms, "{name} is dated in the future");
}

async fn expect_no_drag(stage: &Stage, name: &str) {
    stage.client(WRITER).put(name, 100).await.expect("all are well");
    expect_no_future_date(stage, name).await;
}

async fn restart_members(stage: &Stage) -> Played {
    for node in [A, B, C] {
        stage.restart(node);
    }
    until_members_serve(stage).await
}

async fn until_members_serve(stage: &Stage) -> Played {
    until("they serve", || [A, B, C].iter().all(|&it| !stage.machine(it).replicas().is_empty()))
        .await?;
    stage.until_whole().await
}

/// With the settings of physical machines, a member may hear only one other clock.
#[test]
fn an_object_is_dated_rightly_through_a_node_whose_clock_is_wrong() {
    for (node, error_ms) in [(WRITER, -8000), (WRITER, 8000), (A, -8000), (A, 8000)] {
        holds_with(on_physical_machines, async move |stage| {
            set_clock(&stage, node, error_ms);
            let client = stage.client(node);
            for kind in ["put", "conditional put", "completion"] {
                let before_ms = date_ms(&stage).await;
                sleep(ms(3000)).await;
                let written = match kind {
                    "put" => client.put(KEY, 100).await,
                    "conditional put" => client.put_if(KEY, 100, Condition::Present).await,
                    _ => {
                        let mut upload = client.create_upload(KEY, 10).await.expect("all are well");
                        client.put_part(&mut upload, 10).await.expect("all are well");
                        client.complete(upload).await
                    }
                };
                written.expect("all are well");
                sleep(ms(100)).await;
                let later_ms = date_ms(&stage).await as i64 - before_ms as i64;
                assert!((2000..5000).contains(&later_ms), "a {kind} is {later_ms} ms later");
            }
            Ok(())
        });
    }
}

#[test]
fn an_object_that_wrong_clocks_dated_in_the_future_is_replaced_by_one_of_a_later_second() {
    holds(async |stage| {
        let first_ms = put_ahead(&stage, 60_000).await?;
        stage.put().await?;
        let second_ms = date_ms(&stage).await;
        stage.client(WRITER).put_if(KEY, 100, Condition::Present).await.expect("all are well");
        let seconds = [first_ms, second_ms, date_ms(&stage).await].map(|it| it / 1000);
        assert!(seconds.is_sorted_by(|a, b| a < b), "{seconds:?}");
        Ok(())
    });
}

#[test]
fn an_object_is_dated_after_one_that_was_deleted() {
    holds(async |stage| {
        let client = stage.client(WRITER);
        let mut old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        for kind in ["plain", "conditional", "completion"] {
            let deleted = match kind {
                "conditional" => client.delete_if(KEY, Condition::Present).await,
                _ => client.delete(KEY).await,
            };
            deleted.expect("all are well");
            let written = match kind {
                "plain" => client.put(KEY, 100).await,
                "conditional" => client.put_if(KEY, 100, Condition::Absent).await,
                _ => {
                    let mut upload = client.create_upload(KEY, 10).await.expect("all are well");
                    client.put_part(&mut upload, 10).await.expect("all are well");
                    client.complete(upload).await
                }
            };
            written.expect("all are well");
            expect_a_later_second(&stage, old_ms).await;
            old_ms = date_ms(&stage).await;
        }
        Ok(())
    });
}

#[test]
fn a_deleted_date_outlasts_its_tombstone_a_restart_and_clocks_that_go_back() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 0).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        stage.raise_the_floor().await?;
        until_nothing(async || entry(&stage, KEY).await.map(|_| "the tombstone stays".into()))
            .await?;
        restart_members(&stage).await?;
        set_clocks(&stage, -TEN_MINUTES_MS);
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

/// The wild date is deleted while the clocks are still wild, so the disks note it.
#[test]
fn a_deleted_date_drags_no_other_key_and_a_wild_one_hides_no_sound_one() {
    holds(async |stage| {
        let client = stage.client(WRITER);
        put_ahead(&stage, EIGHT_DAYS_MS).await?;
        set_clocks(&stage, EIGHT_DAYS_MS);
        client.delete(KEY).await.expect("all are well");
        set_clocks(&stage, 0);
        restart_members(&stage).await?;
        set_clock(&stage, A, EIGHT_DAYS_MS);
        expect_no_drag(&stage, "second").await;

        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        client.delete(KEY).await.expect("all are well");
        expect_no_drag(&stage, "third").await;
        restart_members(&stage).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn a_deleted_date_outlasts_the_disks_that_held_the_object() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        for node in [A, B, C] {
            let old = stage.disk(node).id;
            stage.wipe(node);
            until("it is replaced", || !stage.holders(KEY).contains(&old)).await?;
            stage.until_whole().await?;
        }
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn an_object_dated_over_15_minutes_ahead_is_replaced_by_a_later_one() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 2 * TEN_MINUTES_MS).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn a_wild_date_is_passed_by_each_kind_of_overwrite_and_ends_with_a_delete() {
    holds(async |stage| {
        let client = stage.client(WRITER);
        let old_ms = put_ahead(&stage, EIGHT_DAYS_MS).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        let old_ms = date_ms(&stage).await;
        client.put_if(KEY, 100, Condition::Present).await.expect("all are well");
        expect_a_later_second(&stage, old_ms).await;
        let old_ms = date_ms(&stage).await;
        let mut upload = client.create_upload(KEY, 10).await.expect("all are well");
        client.put_part(&mut upload, 10).await.expect("all are well");
        client.complete(upload).await.expect("all are well");
        expect_a_later_second(&stage, old_ms).await;
        client.delete(KEY).await.expect("all are well");
        sleep(ms(100)).await;
        expect_no_drag(&stage, KEY).await;
        Ok(())
    });
}

#[test]
fn a_deleted_date_outlasts_a_power_cut_just_after_each_tombstone() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        sleep(ms(100)).await;
        let cut = async |node| {
            while entry_at(&stage, node, KEY).await.is_some_and(|it| it.object.is_some()) {
                sleep(ms(1) / 20).await;
            }
            stage.machine(node).crash(Crash::Power);
        };
        let delete = stage.client(WRITER).hanging_up_after(ms(100)).delete(KEY);
        let (_, cuts) = futures::join!(delete, timeout(ms(5000), join_all([A, B, C].map(cut))));
        cuts.expect("the delete reaches all");
        [A, B, C].into_iter().for_each(|node| stage.machine(node).start());
        until_members_serve(&stage).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn a_wild_date_hides_no_sound_one_though_no_restart_comes_between_them() {
    holds(async |stage| {
        put_ahead(&stage, EIGHT_DAYS_MS).await?;
        set_clocks(&stage, EIGHT_DAYS_MS);
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        sleep(ms(100)).await;
        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        restart_members(&stage).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn full_disks_note_a_deleted_date_while_the_third_takes_no_flush() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        for node in [A, B, C] {
            fill(&stage, node, 0).await;
        }
        stage.machine(C).drives()[0].stick_flushes(ms(3000));
        let deleted = stage.client(WRITER).hanging_up_after(ms(2500)).delete(KEY).await;
        deleted.expect("two disks work");
        restart_members(&stage).await?;
        for node in [A, B] {
            let store = stage.machine(node).replicas().remove(0).store.clone();
            let note =
                stage.machine(node).perform(move |_| store.stat(key::local(b"deleted"))).await;
            let note = note.expect("it runs").expect("its disk is well");
            assert_eq!(note.map(|it| it.version.counter), Some(old_ms / 1000));
        }
        Ok(())
    });
}

/// The voters' clocks are read seconds before the object that is replaced is put.
#[test]
fn a_slow_conditional_put_is_not_dated_in_the_future_while_all_clocks_are_right() {
    holds(async |stage| {
        let ballot = stage.hold(READER, [A, B, C], "Reserve");
        let overtake = async {
            stage.until_caught(&ballot, 2).await?;
            let reads = ["Stat", "Open"].map(|what| stage.hold(READER, [A, B, C], what));
            ballot.release();
            sleep(ms(2500)).await;
            stage.put().await?;
            reads.into_iter().for_each(|it| it.release());
            Ok::<_, Violation>(())
        };
        let put = stage.client(READER).put_if(KEY, 100, Condition::Present);
        let (put, overtaken) = futures::join!(put, overtake);
        overtaken?;
        put.expect("it was only slow");
        expect_no_future_date(&stage, KEY).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: the new object passes for the old")]
fn known_issue_a_deleted_object_dated_over_15_minutes_ahead_is_followed_by_an_earlier_one() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 2 * TEN_MINUTES_MS).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        sleep(ms(100)).await;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

/// Such a release leaves the same tombstone, and no note.
#[test]
#[should_panic(expected = "all say: the new object passes for the old")]
fn known_issue_an_object_that_an_earlier_release_deleted_is_followed_by_an_earlier_one() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        sleep(ms(100)).await;
        for node in [A, B, C] {
            let store = stage.machine(node).replicas().remove(0).store.clone();
            let forget = async move {
                let note = store.stat(key::local(b"deleted")).await.ok()??;
                store.forget(key::local(b"deleted"), note.version).await.ok()
            };
            assert_eq!(stage.machine(node).perform(|_| forget).await, Some(Some(true)));
        }
        restart_members(&stage).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: the new object passes for the old")]
fn known_issue_an_object_in_a_bucket_that_is_made_again_is_dated_before_the_old_one() {
    holds(async |stage| {
        let date_in_a_new_bucket = async || {
            let life = stage
                .machine(WRITER)
                .perform(|host| {
                    let node = host.coordinator().clone();
                    async move {
                        node.create_bucket("again", 0, Default::default()).await?;
                        let bucket = node.bucket("again").await?;
                        let info = node.put(&bucket, KEY, 0).commit([7; 16], Bytes::new()).await?;
                        node.delete(&bucket, KEY).await?;
                        node.delete_bucket(bucket.id).await?;
                        Ok::<_, Error>(info.attributes.modified_ms)
                    }
                })
                .await;
            life.expect("it runs").expect("all are well")
        };
        set_clocks(&stage, TEN_MINUTES_MS);
        let old_ms = date_in_a_new_bucket().await;
        set_clocks(&stage, 0);
        assert!(date_in_a_new_bucket().await > old_ms, "the new object passes for the old");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: other is dated in the future")]
fn known_issue_after_a_restart_a_deleted_date_in_the_future_passes_to_other_keys() {
    holds(async |stage| {
        put_ahead(&stage, TEN_MINUTES_MS).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        restart_members(&stage).await?;
        expect_no_drag(&stage, "other").await;
        Ok(())
    });
}

/// It cannot be told from a busy key that has run up to the limit.
#[test]
#[should_panic(expected = "all say: the new object passes for the old")]
fn known_issue_an_object_dated_just_15_minutes_ahead_is_replaced_by_one_of_the_same_date() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 900_900).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}
