//! One node's wall clock is days out.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use cairn_bench::history::Condition;
use cairn_cluster::notes::{self, DeletedDate};
use cairn_cluster::{Error, Host, Operation, Runtime};
use cairn_map::{Member, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::SimRuntime;
use cairn_sim::cluster::machinery::executor::{now, sleep, timeout};
use cairn_sim::cluster::{Crash, Layout, World, ms, script, until, until_nothing};
use cairn_store::Stat;
use futures::future::join_all;

use crate::disks::full_disks::fill;
use crate::stage::*;

pub const EIGHT_DAYS_MS: i64 = 8 * 24 * 3600 * 1000;
pub const TEN_MINUTES_MS: i64 = 600 * 1000;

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
pub async fn date_ms(stage: &Stage) -> u64 {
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

/// The disk's notes of deleted dates.
pub async fn date_notes(stage: &Stage, node: NodeId) -> Vec<(u16, DeletedDate)> {
    let store = stage.machine(node).replicas().remove(0).store.clone();
    let read = stage.machine(node).perform(async move |_| notes::read_all(&store).await).await;
    read.expect("it runs").expect("its disk is well")
}

pub fn set_clocks(stage: &Stage, error_ms: i64) {
    [A, B, C, WRITER].into_iter().for_each(|node| set_clock(stage, node, error_ms));
}

/// Puts the key while the clocks are ahead, and gives its date.
pub async fn put_ahead(stage: &Stage, error_ms: i64) -> Result<u64, Violation> {
    set_clocks(stage, error_ms);
    stage.put().await?;
    set_clocks(stage, 0);
    Ok(date_ms(stage).await)
}

/// The clocks are ahead for the deletes too, so no disk can tell that the dates are.
pub async fn put_and_delete(
    stage: &Stage,
    names: impl IntoIterator<Item: AsRef<str>>,
    error_ms: i64,
) {
    set_clocks(stage, error_ms);
    for name in names {
        stage.client(WRITER).put(name.as_ref(), 100).await.expect("all are well");
        stage.client(WRITER).delete(name.as_ref()).await.expect("all are well");
    }
    sleep(ms(100)).await;
    set_clocks(stage, 0);
}

/// More than the stage's small disks keep dates of.
pub fn many_names(prefix: &str) -> impl Iterator<Item = String> {
    (0..100).map(move |number| format!("{prefix}-{number}"))
}

pub async fn replace_members(stage: &Stage) -> Played {
    for node in [A, B, C] {
        let old = stage.disk(node).id;
        stage.wipe(node);
        until("it is replaced", || !stage.holders(KEY).contains(&old)).await?;
        stage.until_whole().await?;
    }
    Ok(())
}

async fn expect_a_later_second(stage: &Stage, old_ms: u64) {
    sleep(ms(100)).await;
    assert!(date_ms(stage).await / 1000 > old_ms / 1000, "the new object passes for the old");
}

pub async fn expect_no_future_date(stage: &Stage, name: &str) {
    sleep(ms(100)).await;
    let object = entry(stage, name).await.and_then(|it| it.object).expect("it was put");
    let now_ms = stage.machine(READER).life().expect("it runs").runtime.wall_ms();
    assert!(object.attributes.modified_ms <= now_ms, "{name} is dated in the future");
}

async fn expect_no_drag(stage: &Stage, name: &str) {
    stage.client(WRITER).put(name, 100).await.expect("all are well");
    expect_no_future_date(stage, name).await;
}

pub async fn restart_members(stage: &Stage) -> Played {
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
        put_and_delete(&stage, ["wild"], EIGHT_DAYS_MS).await;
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
        replace_members(&stage).await?;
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
fn a_wild_date_is_passed_by_each_kind_of_overwrite_and_by_a_put_after_a_delete() {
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
        let old_ms = date_ms(&stage).await;
        client.delete(KEY).await.expect("all are well");
        restart_members(&stage).await?;
        expect_no_drag(&stage, "other").await;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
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
        put_and_delete(&stage, ["wild"], EIGHT_DAYS_MS).await;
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
            let notes = date_notes(&stage, node).await;
            let dates_s = Vec::from_iter(notes.iter().map(|(_, it)| it.date_s));
            assert_eq!(dates_s, [old_ms / 1000]);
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

/// The voters' clocks seem slow, as their answers have waited for the coordinator.
#[test]
fn a_paused_conditional_put_is_not_dated_in_the_future_while_all_clocks_are_right() {
    holds(async |stage| {
        let ballot = stage.hold(READER, [A, B, C], "Reserve");
        let overtake = async {
            stage.until_caught(&ballot, 2).await?;
            let reader = stage.machine(READER).life().expect("it runs").process;
            reader.pause();
            ballot.release();
            sleep(ms(1500)).await;
            stage.put().await?;
            reader.resume();
            Ok::<_, Violation>(())
        };
        let put = stage.client(READER).put_if(KEY, 100, Condition::Present);
        let (put, overtaken) = futures::join!(put, overtake);
        overtaken?;
        put.expect("it was only paused");
        expect_no_future_date(&stage, KEY).await;
        Ok(())
    });
}

#[test]
fn a_deleted_object_dated_over_15_minutes_ahead_is_followed_by_a_later_one() {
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
            let (slot, _) = date_notes(&stage, node).await.remove(0);
            let forget = async move |_| notes::forget::<DeletedDate>(&store, &slot).await;
            assert_eq!(stage.machine(node).perform(forget).await, Some(Ok(())));
        }
        restart_members(&stage).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn an_object_in_a_bucket_that_is_made_again_is_dated_after_the_old_one() {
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
fn after_a_restart_a_deleted_date_in_the_future_passes_to_no_other_key() {
    holds(async |stage| {
        put_ahead(&stage, TEN_MINUTES_MS).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        restart_members(&stage).await?;
        expect_no_drag(&stage, "other").await;
        Ok(())
    });
}

/// It must not be taken for a busy key that has run up to the limit.
#[test]
fn an_object_dated_just_15_minutes_ahead_is_replaced_by_a_later_one() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 900_900).await?;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn a_date_that_was_deleted_under_wrong_clocks_passes_to_no_other_key_on_any_disk() {
    holds(async |stage| {
        put_and_delete(&stage, ["ahead"], TEN_MINUTES_MS).await;
        put_and_delete(&stage, many_names("sound"), 0).await;
        restart_members(&stage).await?;
        expect_no_drag(&stage, "second").await;
        replace_members(&stage).await?;
        expect_no_drag(&stage, "third").await;
        Ok(())
    });
}

/// Leaves an object that is dated ahead on A, and its tombstone on C. Only B has had both.
async fn miss_a_put_and_its_delete(stage: &Stage) -> Result<u64, Violation> {
    stage.client(WRITER).delete(KEY).await.expect("all are well");
    set_clocks(stage, TEN_MINUTES_MS);
    stage.put_without(C).await?;
    set_clocks(stage, 0);
    let (old_ms, _cut) = (date_ms(stage).await, stage.cut(READER, [A]));
    stage.client(READER).delete(KEY).await.expect("two are there");
    Ok(old_ms)
}

#[test]
fn a_newcomer_learns_a_date_from_a_member_that_has_missed_the_delete() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        let rounds = [A, C].map(|node| stage.hold_rounds(node));
        let old_ms = miss_a_put_and_its_delete(&stage).await?;
        let later = stage.hold(D, [A], "List");
        stage.machine(B).crash(Crash::Power);
        stage.order(Operation::DeclareLost(vec![stage.disk(B).id])).await?;
        until_nothing(async || {
            entry_at(&stage, D, KEY).await.is_none().then(|| "D has no tombstone".into())
        })
        .await?;
        later.release();
        let votes = |it: &Member| it.disk == stage.disk(D).id && it.votes;
        until("D votes", || {
            stage.map().members(PARTITION).is_some_and(|it| it.disks.iter().any(votes))
        })
        .await?;
        let _cut = stage.cut(WRITER, [A]);
        stage.put().await?;
        let new = entry_at(&stage, D, KEY).await.and_then(|it| it.object).expect("it was put");
        assert!(new.attributes.modified_ms / 1000 > old_ms / 1000, "it passes for the old");
        drop(rounds);
        Ok(())
    });
}

#[test]
fn a_bucket_that_is_made_again_learns_a_date_from_a_member_that_has_missed_the_delete() {
    holds(async |stage| {
        let _rounds = [A, C].map(|node| stage.hold_rounds(node));
        let old_ms = miss_a_put_and_its_delete(&stage).await?;
        let _unheard = ["DeletedDates", "Reserve"].map(|what| stage.hold(READER, [B], what));
        let old = stage.map().buckets().next().cloned().expect("the stage has one");
        let again = async move |host: Arc<Host>| {
            let node = host.coordinator();
            node.delete_bucket(old.id).await?;
            node.create_bucket(&old.name, 0, Default::default()).await?;
            let bucket = node.bucket(&old.name).await?;
            let new = node.put(&bucket, KEY, 0).commit([7; 16], Bytes::new()).await?;
            node.delete(&bucket, KEY).await?;
            node.delete_bucket(bucket.id).await.map(|()| new)
        };
        let new = stage.machine(READER).perform(again).await.expect("it runs");
        let new_ms = new.expect("a quorum is there").attributes.modified_ms;
        assert!(new_ms / 1000 > old_ms / 1000, "it passes for the old");
        Ok(())
    });
}

/// C has missed the object and its delete. D says that it has no dates, and then takes B's seat.
#[test]
fn a_bucket_is_not_removed_on_what_a_newcomer_said_of_its_dates_before_it_joined() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        let (_rounds, missed) = (stage.hold_rounds(C), stage.cut(WRITER, [C]));
        put_and_delete(&stage, ["ahead"], TEN_MINUTES_MS).await;
        drop(missed);
        let unheard = stage.hold(READER, [A, B], "DeletedDates");
        let (bucket, leaver) =
            (stage.map().buckets().next().expect("it has one").id, stage.disk(B).id);
        let remove = async move |host: Arc<Host>| host.coordinator().delete_bucket(bucket).await;
        let reader = stage.machine(READER);
        let (removed, moved) = futures::join!(reader.perform(remove), async {
            stage.until_caught(&unheard, 2).await?;
            stage.machine(B).crash(Crash::Power);
            stage.order(Operation::DeclareLost(vec![leaver])).await?;
            until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await
        });
        moved?;
        sleep(ms(500)).await;
        let now_s = reader.life().expect("it runs").runtime.wall_ms() / 1000;
        let is_ahead = |(_, note): &(u16, DeletedDate)| note.date_s > now_s + 60;
        let is_passed_on = date_notes(&stage, C).await.iter().any(is_ahead);
        assert!(
            removed != Some(Ok(())) || is_passed_on,
            "it was removed, and its date not passed on"
        );
        Ok(())
    });
}

/// Makes a bucket if it is not there, puts these objects and deletes them. Gives their dates.
async fn dates_in(world: &World, name: &'static str, objects: Vec<String>) -> Vec<u64> {
    let machine = world.machine(A);
    let life = machine.perform(move |host| {
        let node = host.coordinator().clone();
        async move {
            node.create_bucket(name, 0, Default::default()).await?;
            let (bucket, mut dates_ms) = (node.bucket(name).await?, Vec::new());
            for object in &objects {
                let info = node.put(&bucket, object, 0).commit([7; 16], Bytes::new()).await?;
                node.delete(&bucket, object).await?;
                dates_ms.push(info.attributes.modified_ms);
            }
            node.delete_bucket(bucket.id).await.map(|()| dates_ms)
        }
    });
    life.await.expect("it runs").expect("a quorum is there")
}

/// Each object goes to other disks the second time. One node is away for the first.
#[test]
fn in_a_large_cluster_a_bucket_that_is_made_again_follows_the_old_dates_name_by_name() {
    let layout = || {
        let mut layout = Layout::plain(8);
        (layout.upkeep.partitions_per_disk, layout.config.quorum_timeout) = (4, ms(20_000));
        layout
    };
    let scene = async |world: Rc<World>| {
        let set_clocks = |error_ms| {
            for life in world.machines().iter().filter_map(|it| it.life()) {
                life.runtime.set_wall_error_ms(error_ms);
            }
        };
        let names = |prefix| Vec::from_iter(many_names(prefix).take(20));
        world.machine(C).crash(Crash::Power);
        set_clocks(2 * TEN_MINUTES_MS);
        let old_ms = dates_in(&world, "again", names("old")).await;
        set_clocks(0);
        world.machine(C).start();
        world.until_whole().await?;
        let mut others_ms = dates_in(&world, "other", names("old")).await;
        others_ms.extend(dates_in(&world, "again", names("new")).await);
        let now_ms = world.machine(A).life().expect("it runs").runtime.wall_ms();
        assert!(others_ms.iter().all(|&it| it <= now_ms), "another object is dated in the future");
        let new_ms = dates_in(&world, "again", names("old")).await;
        let is_later = |(old_ms, new_ms): (&u64, &u64)| new_ms / 1000 > old_ms / 1000;
        assert!(old_ms.iter().zip(&new_ms).all(is_later), "a new object passes for the old");
        Ok(())
    };
    campaign(6).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

/// Runs the key up to the limit, and puts the clocks back so that it is beyond.
async fn run_up_and_step_back(stage: &Stage, step_ms: i64) -> Played {
    put_ahead(stage, 15 * 60 * 1000 - 10_000 + step_ms).await?;
    set_clocks(stage, step_ms);
    for _ in 0..30 {
        stage.put().await?;
    }
    set_clocks(stage, 0);
    Ok(())
}

async fn expect_a_lead_under(stage: &Stage, beyond_limit_ms: u64) {
    let now_ms = stage.machine(READER).life().expect("it runs").runtime.wall_ms();
    assert!(date_ms(stage).await < now_ms + 15 * 60 * 1000 + beyond_limit_ms, "it has run away");
}

#[test]
fn a_busy_key_does_not_run_away_after_clocks_go_back_a_few_seconds() {
    holds(async |stage| {
        run_up_and_step_back(&stage, 5000).await?;
        for _ in 0..60 {
            stage.put().await?;
        }
        expect_a_lead_under(&stage, 30_000).await;
        for _ in 0..60 {
            stage.client(WRITER).delete(KEY).await.expect("all are well");
            stage.client(WRITER).put_if(KEY, 100, Condition::Absent).await.expect("all are well");
        }
        sleep(ms(100)).await;
        expect_a_lead_under(&stage, 30_000).await;
        Ok(())
    });
}

#[test]
fn a_busy_key_still_gets_later_dates_after_clocks_go_back() {
    holds(async |stage| {
        run_up_and_step_back(&stage, 60_000).await?;
        for _ in 0..5 {
            sleep(ms(1100)).await;
            let old_ms = date_ms(&stage).await;
            stage.put().await?;
            expect_a_later_second(&stage, old_ms).await;
        }
        Ok(())
    });
}

#[test]
fn a_busy_key_does_not_run_away_after_clocks_go_back_ten_minutes() {
    holds(async |stage| {
        run_up_and_step_back(&stage, TEN_MINUTES_MS).await?;
        for _ in 0..60 {
            stage.put().await?;
        }
        expect_a_lead_under(&stage, TEN_MINUTES_MS as u64 + 30_000).await;
        Ok(())
    });
}

#[test]
fn an_object_that_is_replaced_just_as_the_clocks_reach_its_date_gets_a_later_one() {
    holds(async |stage| {
        put_ahead(&stage, 20_000).await?;
        sleep(ms(100)).await;
        let old_ms = date_ms(&stage).await;
        let now_ms = stage.machine(READER).life().expect("it runs").runtime.wall_ms();
        sleep(ms(old_ms / 1000 * 1000 + 100 - now_ms)).await;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

#[test]
fn a_busy_key_with_a_wild_date_does_not_run_away_and_still_gets_later_dates() {
    holds(async |stage| {
        let client = stage.client(WRITER);
        put_ahead(&stage, EIGHT_DAYS_MS).await?;
        for _ in 0..4 {
            for _ in 0..20 {
                client.put_if(KEY, 100, Condition::Present).await.expect("all are well");
                client.delete(KEY).await.expect("all are well");
                stage.put().await?;
            }
            sleep(ms(1000)).await;
            let old_ms = date_ms(&stage).await;
            stage.put().await?;
            expect_a_later_second(&stage, old_ms).await;
        }
        expect_a_lead_under(&stage, EIGHT_DAYS_MS as u64 - 15 * 60 * 1000 + 15_000).await;
        Ok(())
    });
}

#[test]
fn a_busy_key_does_not_run_away_if_its_writers_go_by_clocks_that_are_seconds_apart() {
    holds(async |stage| {
        run_up_and_step_back(&stage, 0).await?;
        for turn in 0..120 {
            set_clocks(&stage, turn % 2 * 5000);
            stage.put().await?;
        }
        expect_a_lead_under(&stage, 15_000).await;
        Ok(())
    });
}

/// Sleeps until the right clocks are so far past the start of that date's second.
pub async fn until_clocks_reach(stage: &Stage, date_ms: u64, past_ms: i64) {
    let now_ms = stage.machine(READER).life().expect("it runs").runtime.wall_ms();
    sleep(ms((date_ms / 1000 * 1000).strict_add_signed(past_ms) - now_ms)).await;
}

/// A change of tags writes the old date again, and must not make it seem new.
#[test]
fn no_kind_of_write_shares_a_date_that_the_clocks_are_reaching_or_is_dated_ahead_for_it() {
    for kind in ["put", "conditional put", "delete and put", "tags and put", "put with two"] {
        for past_ms in [-700, 500] {
            holds(async move |stage| {
                let client = stage.client(WRITER);
                put_ahead(&stage, 20_000).await?;
                sleep(ms(100)).await;
                let old_ms = date_ms(&stage).await;
                until_clocks_reach(&stage, old_ms, past_ms).await;
                let _cut = (kind == "put with two").then(|| stage.cut(WRITER, [A]));
                match kind {
                    "delete and put" => client.delete(KEY).await.expect("all are well"),
                    "tags and put" => client.set_tags(KEY).await.expect("all are well"),
                    _ => {}
                }
                let written = match kind {
                    "conditional put" => client.put_if(KEY, 100, Condition::Present).await,
                    _ => client.put(KEY, 100).await,
                };
                written.expect("a quorum is there");
                expect_a_later_second(&stage, old_ms).await;
                expect_no_future_date(&stage, KEY).await;
                Ok(())
            });
        }
    }
}

#[test]
fn a_date_that_was_crowded_out_is_not_shared_as_the_clocks_reach_it() {
    holds(async |stage| {
        let old_ms = put_ahead(&stage, 60_000).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        // Just enough to crowd out that one, which is then the bound.
        for name in many_names("later") {
            put_and_delete(&stage, [name], TEN_MINUTES_MS).await;
            let notes = date_notes(&stage, B).await;
            if notes.iter().all(|(_, it)| it.date_s != old_ms / 1000) {
                break;
            }
        }
        restart_members(&stage).await?;
        until_clocks_reach(&stage, old_ms, 100).await;
        stage.put().await?;
        expect_a_later_second(&stage, old_ms).await;
        Ok(())
    });
}

/// A has the first put without having voted on it, and answers the second before C does.
#[test]
fn one_voter_that_has_missed_a_vote_makes_no_write_wait_for_the_next_second() {
    for is_conditional in [false, true] {
        holds(async move |stage| {
            until_clocks_reach(&stage, SimRuntime::right_ms(), 3000).await;
            let missed = stage.hold(WRITER, [A], "Reserve");
            stage.put().await?;
            drop(missed);
            let (late, client, began) =
                (stage.hold(WRITER, [C], "Reserve"), stage.client(WRITER), now());
            let write = async {
                match is_conditional {
                    true => client.put_if(KEY, 100, Condition::Present).await,
                    false => client.put(KEY, 100).await,
                }
            };
            let (written, ()) = futures::join!(write, async {
                sleep(ms(5)).await;
                late.release();
            });
            written.expect("all are well");
            assert!(now() - began < ms(500), "it has waited");
            expect_no_future_date(&stage, KEY).await;
            Ok(())
        });
    }
}

/// Early in the first put's second, two of its members restart and forget that they saw it begin.
#[test]
#[should_panic(expected = "all say: it has waited")]
fn known_issue_a_put_waits_for_the_next_second_after_two_members_have_restarted() {
    holds(async |stage| {
        until_clocks_reach(&stage, SimRuntime::right_ms(), 3000).await;
        stage.put().await?;
        for node in [A, B] {
            stage.machine(node).stop().await;
            stage.machine(node).start();
            until("it serves", || !stage.machine(node).replicas().is_empty()).await?;
        }
        stage.client(WRITER).put("other", 100).await.expect("all are well");
        let second = || SimRuntime::right_ms() / 1000;
        let began_in = second();
        stage.client(WRITER).put(KEY, 100).await.expect("all are well");
        expect_no_future_date(&stage, KEY).await;
        assert!(second() == began_in, "it has waited");
        Ok(())
    });
}
