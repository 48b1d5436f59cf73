//! One node's wall clock is days out.

use cairn_bench::history::Condition;
use cairn_cluster::{Error, Runtime};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{ms, until, until_nothing};
use cairn_store::Stat;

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
    let (replica, key) = (stage.machine(B).replicas().remove(0), stage.store_key(name));
    let stat = stage.machine(B).perform(move |_| replica.store.stat(key)).await;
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

async fn restart_members(stage: &Stage) -> Played {
    for node in [A, B, C] {
        stage.restart(node);
    }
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
        let expect_no_drag = async |name| {
            client.put(name, 100).await.expect("all are well");
            sleep(ms(100)).await;
            let object = entry(&stage, name).await.and_then(|it| it.object).expect("it was put");
            let now_ms = stage.machine(READER).life().expect("it runs").runtime.wall_ms();
            assert!(object.attributes.modified_ms <= now_ms, "{name} is dated in the future");
        };
        put_ahead(&stage, EIGHT_DAYS_MS).await?;
        set_clocks(&stage, EIGHT_DAYS_MS);
        client.delete(KEY).await.expect("all are well");
        set_clocks(&stage, 0);
        restart_members(&stage).await?;
        set_clock(&stage, A, EIGHT_DAYS_MS);
        expect_no_drag("second").await;

        let old_ms = put_ahead(&stage, TEN_MINUTES_MS).await?;
        client.delete(KEY).await.expect("all are well");
        expect_no_drag("third").await;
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
#[should_panic(expected = "the new object passes for the old")]
fn known_issue_an_object_dated_over_15_minutes_ahead_is_replaced_by_an_earlier_one() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 2 * TEN_MINUTES_MS).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}
