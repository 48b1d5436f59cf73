//! More objects that wrong clocks dated ahead are deleted than a disk keeps the dates of.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_bench::history::Condition;
use cairn_cluster::notes::{self, DeletedDate};
use cairn_cluster::{ByteRange, Error, Host, Operation, Runtime, may_share_date};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::dice;
use cairn_sim::cluster::machinery::executor::{now, sleep};
use cairn_sim::cluster::ms;
use cairn_store::Attributes;
use futures::future::join_all;

use crate::dates::clocks::*;
use crate::operation::unsafe_layouts::warnings;
use crate::stage::*;

/// What a get finds, and judges its conditions by.
async fn get(stage: &Stage, name: &str) -> Result<Attributes, Error> {
    Ok(get_info(stage, name).await?.attributes)
}

async fn get_info(stage: &Stage, name: &str) -> Result<cairn_cluster::ObjectInfo, Error> {
    let (bucket, name) =
        (stage.map().buckets().next().cloned().expect("it has one"), name.to_owned());
    let get = async move |host: Arc<Host>| {
        host.coordinator()
            .registers
            .get(&bucket, &name, ByteRange::Nothing.into())
            .await
            .map(|it| it.info)
    };
    stage.machine(READER).perform(get).await.expect("it runs")
}

/// A client that has the old object gets no 304 for the new one, whose date is true.
async fn expect_to_be_told_from(stage: &Stage, old_ms: u64) {
    let new = get(stage, KEY).await.expect("it was put");
    assert_ne!(new.is_modified_since(old_ms / 1000), Some(false), "it passes for the old");
    expect_no_future_date(stage, KEY).await;
}

/// A client that sends a new object's own date gets 304.
async fn expect_no_mark(stage: &Stage, name: &str) {
    stage.client(WRITER).put(name, 100).await.expect("all are well");
    let new = get(stage, name).await.expect("it was put");
    assert_eq!(new.is_modified_since(new.modified_ms / 1000), Some(false), "{name} is marked");
    expect_no_future_date(stage, name).await;
}

/// Deletes the key with a date so far ahead, and then many with later ones. Gives its date.
async fn crowd_out(stage: &Stage, error_ms: i64) -> Result<u64, Violation> {
    let old_ms = put_ahead(stage, error_ms).await?;
    stage.client(WRITER).delete(KEY).await.expect("all are well");
    put_and_delete(stage, many_names("later"), error_ms + 5000).await;
    restart_members(stage).await?;
    Ok(old_ms)
}

async fn write(stage: &Stage, name: &str, kind: &str) -> Result<(), Error> {
    let client = stage.client(WRITER);
    let upload = async || {
        let mut upload = client.create_upload(name, 10).await?;
        client.put_part(&mut upload, 10).await.map(|()| upload)
    };
    match kind {
        "put" => client.put(name, 100).await.map(drop),
        "put if absent" => client.put_if(name, 100, Condition::Absent).await.map(drop),
        "put if present" => client.put_if(name, 100, Condition::Present).await.map(drop),
        "completion" => client.complete(upload().await?).await.map(drop),
        "completion if absent" => client.complete_if(upload().await?, Condition::Absent).await,
        "completion if present" => client.complete_if(upload().await?, Condition::Present).await,
        "copy onto itself" => client.copy_onto_itself(name).await,
        "tags" => client.set_tags(name).await,
        _ => unreachable!("{kind}"),
    }
}

const CREATIONS: [&str; 4] = ["put", "put if absent", "completion", "completion if absent"];
const OVERWRITES: [&str; 5] =
    ["put", "put if present", "completion", "completion if present", "copy onto itself"];

/// Whether a client that has the `old` object gets 304 for the `new` one.
fn passes_for(new: &Attributes, old: &Attributes) -> bool {
    let since_s = old.modified_ms / 1000;
    new.is_modified_since(since_s) == Some(false) && !may_share_date(new, since_s)
}

#[test]
fn no_kind_of_write_passes_for_one_of_the_same_second() {
    holds(async |stage| {
        let mut shared = 0;
        for (kinds, is_deleted) in [(&OVERWRITES[..], false), (&CREATIONS, true)] {
            for kind in kinds {
                let name = format!("{kind} {is_deleted}");
                sleep(ms(1000 - now().subsec_millis() as u64)).await;
                write(&stage, &name, "put").await.expect("all are well");
                let old = get(&stage, &name).await.expect("it was put");
                assert!(passes_for(&old, &old), "a first put is marked");
                if is_deleted {
                    stage.client(WRITER).delete(&name).await.expect("all are well");
                }
                write(&stage, &name, kind).await.expect("all are well");
                let new = get(&stage, &name).await.expect("it was put");
                assert!(!passes_for(&new, &old), "{name} passes for the old");
                assert_eq!(new.ambiguous_until_s, None, "other conditions are refused");
                shared += usize::from(new.modified_ms / 1000 == old.modified_ms / 1000);
            }
        }
        assert!(shared > 0, "no two writes came in one second");
        // A put that meets a new epoch is sent again, and gets a mark of its own. The next must not inherit it.
        for _ in 0..2 {
            sleep(ms(2000)).await;
            write(&stage, "put false", "put").await.expect("all are well");
            let later = get_info(&stage, "put false").await.expect("it was put");
            if later.version.born_in() == later.version.epoch {
                assert!(passes_for(&later.attributes, &later.attributes), "the mark is passed on");
                return Ok(());
            }
        }
        panic!("two puts in a row were sent again")
    });
}

/// The second has its version and its date before the first shows.
#[test]
fn a_put_does_not_pass_for_one_that_it_has_raced() {
    holds(async |stage| {
        let [first, second] = [WRITER, READER].map(|it| stage.hold(it, [A, B, C], "Commit"));
        let put = async |node, delay| {
            sleep(delay).await;
            stage.client(node).put("raced", 100).await.expect("all are well")
        };
        let watch = async {
            sleep(ms(300)).await;
            first.release();
            sleep(ms(200)).await;
            let old = get(&stage, "raced").await.expect("the first has landed");
            second.release();
            old
        };
        let (_, _, old) = futures::join!(put(WRITER, ms(0)), put(READER, ms(100)), watch);
        let new = get(&stage, "raced").await.expect("it was put");
        assert!(new != old && !passes_for(&new, &old), "it passes for the old");
        Ok(())
    });
}

/// A conditional put has found no unfinished write, and is held up for `stall` after its ballot, or else
/// just before it. A plain put then takes its date, and lands after the other has been read.
fn a_put_is_told_from_a_claim_beneath_it(stall: Option<Duration>) {
    let scene = async move |stage: Stage| {
        write(&stage, KEY, "put").await.expect("all are well");
        sleep(ms(2000)).await;
        let ballot = stage.hold(WRITER, [A, B, C], "Reserve");
        let race = async {
            stage.until_caught(&ballot, 2).await?;
            let mut held = ballot;
            if let Some(stall) = stall {
                std::mem::replace(&mut held, stage.hold(WRITER, [A, B, C], "Stat")).release();
                sleep(stall).await;
            }
            let commit = stage.hold(READER, [A, B, C], "Commit");
            let watch = async {
                stage.until_caught(&commit, 2).await?;
                held.release();
                sleep(ms(400)).await;
                let old = get(&stage, KEY).await.expect("it was put");
                commit.release();
                Ok::<_, Violation>(old)
            };
            let client = stage.client(READER);
            let (put, old) = futures::join!(client.put(KEY, 100), watch);
            put.expect("all are well");
            old
        };
        let (claim, old) = futures::join!(write(&stage, KEY, "put if present"), race);
        claim.expect("all are well");
        let (old, new) = (old?, get(&stage, KEY).await.expect("it was put"));
        assert_ne!(new.etag, old.etag, "the put has landed last");
        match passes_for(&new, &old) {
            true => Err(Violation("new bytes pass for the old".into())),
            false => Ok(()),
        }
    };
    holds_with(|layout| layout.config.quorum_timeout = ms(5000), scene);
}

#[test]
fn a_put_does_not_pass_for_a_conditional_one_that_has_just_had_its_ballot() {
    a_put_is_told_from_a_claim_beneath_it(Some(ms(200)));
}

#[test]
fn a_put_does_not_pass_for_a_conditional_one_that_has_stalled() {
    a_put_is_told_from_a_claim_beneath_it(Some(ms(1200)));
}

/// It fences the put off, which is marked when it is sent again.
#[test]
fn a_put_does_not_pass_for_a_conditional_one_that_overtakes_it() {
    a_put_is_told_from_a_claim_beneath_it(None);
}

/// By then the voters may no longer warn puts of it.
#[test]
fn a_conditional_put_fails_if_it_has_no_date_long_after_its_ballot() {
    let scene = async |stage: Stage| {
        write(&stage, KEY, "put").await.expect("all are well");
        sleep(ms(2000)).await;
        let ballot = stage.hold(WRITER, [A, B, C], "Reserve");
        let stall = async {
            stage.until_caught(&ballot, 2).await?;
            let read = stage.hold(WRITER, [A, B, C], "Stat");
            ballot.release();
            sleep(ms(31_000)).await;
            read.release();
            Ok::<_, Violation>(())
        };
        let (claim, stalled) = futures::join!(write(&stage, KEY, "put if present"), stall);
        assert_eq!(claim.err(), Some(Error::Unavailable));
        stalled
    };
    holds_with(|layout| layout.config.quorum_timeout = ms(60_000), scene);
}

#[test]
fn more_deleted_dates_in_the_future_than_a_disk_keeps_move_no_other_key() {
    holds(async |stage| {
        put_and_delete(&stage, many_names("ahead"), TEN_MINUTES_MS).await;
        stage.client(WRITER).put("other", 100).await.expect("all are well");
        let now_s = stage.machine(READER).life().expect("it runs").runtime.wall_ms() / 1000;
        let new = get(&stage, "other").await.expect("it was put");
        assert_ne!(new.is_modified_since(now_s + 1), Some(true), "it is dated in the future");
        assert_eq!(new.is_modified_since(now_s - 2), Some(true));
        assert_eq!(new.is_modified_since(now_s + 601), Some(false));
        Ok(())
    });
}

#[test]
fn a_date_that_is_crowded_out_gets_no_304_after_any_kind_of_write_however_far_ahead_it_is() {
    for error_ms in [2 * TEN_MINUTES_MS, EIGHT_DAYS_MS] {
        holds(async move |stage| {
            let old_ms = crowd_out(&stage, error_ms).await?;
            for kind in CREATIONS {
                stage.client(WRITER).delete(KEY).await.expect("all are well");
                write(&stage, KEY, kind).await.expect("all are well");
                expect_to_be_told_from(&stage, old_ms).await;
            }
            for kind in OVERWRITES.into_iter().chain(["tags"]) {
                write(&stage, KEY, kind).await.expect("all are well");
                expect_to_be_told_from(&stage, old_ms).await;
            }
            Ok(())
        });
    }
}

#[test]
fn a_bound_and_a_mark_outlast_restarts_and_the_disks_that_had_them() {
    holds(async |stage| {
        put_and_delete(&stage, many_names("wild"), EIGHT_DAYS_MS).await;
        let old_ms = crowd_out(&stage, TEN_MINUTES_MS).await?;
        replace_members(&stage).await?;
        stage.put().await?;
        expect_to_be_told_from(&stage, old_ms).await;
        restart_members(&stage).await?;
        replace_members(&stage).await?;
        expect_to_be_told_from(&stage, old_ms).await;
        Ok(())
    });
}

/// The voters see their bound rise, as it does when sound dates are deleted by the thousand.
#[test]
fn a_date_that_is_crowded_out_just_as_the_clocks_reach_it_is_not_shared() {
    for is_pushed_out in [false, true] {
        holds(async move |stage| {
            put_and_delete(&stage, ["earlier"], 30_000).await;
            let old_ms = put_ahead(&stage, 60_000).await?;
            stage.client(WRITER).delete(KEY).await.expect("all are well");
            // Just enough to crowd out the earlier one, so that the key's date is the next to go.
            for name in many_names("later") {
                put_and_delete(&stage, [name], TEN_MINUTES_MS).await;
                let notes = date_notes(&stage, B).await;
                if notes.iter().all(|(_, it)| it.date_s >= old_ms / 1000) {
                    break;
                }
            }
            restart_members(&stage).await?;
            until_clocks_reach(&stage, old_ms, 100).await;
            if is_pushed_out {
                put_and_delete(&stage, ["last"], TEN_MINUTES_MS).await;
            }
            put_and_delete(&stage, ["sound"], 0).await;
            stage.put().await?;
            expect_to_be_told_from(&stage, old_ms).await;
            Ok(())
        });
    }
}

/// A and B have the old object. B and C delete it, and only B's bound covers it. A then has it
/// replaced by the marked object, which is deleted in turn, and the last put does not hear B.
#[test]
fn a_member_that_has_missed_a_delete_keeps_the_date_that_a_marked_object_replaces() {
    holds(async |stage| {
        let _rounds = [A, C].map(|node| stage.hold_rounds(node));
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        set_clocks(&stage, TEN_MINUTES_MS);
        stage.put_without(C).await?;
        let old_ms = date_ms(&stage).await;
        let cut = stage.cut(WRITER, [A]);
        stage.client(WRITER).delete(KEY).await.expect("two are there");
        set_clocks(&stage, 0);
        drop(cut);
        give_a_bound_to(&stage, B, old_ms).await;
        stage.restart(B);
        sleep(ms(3000)).await;
        let unheard = stage.hold(WRITER, [A], "Reserve");
        stage.put().await?;
        unheard.release();
        expect_to_be_told_from(&stage, old_ms).await;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        let _cut = stage.cut(WRITER, [B]);
        stage.put().await?;
        let new = get(&stage, KEY).await.expect("it was put");
        assert_ne!(new.is_modified_since(old_ms / 1000), Some(false), "it passes for the old");
        Ok(())
    });
}

/// Saves the table of `node` as it would be once every date up to this one had been crowded out.
async fn give_a_bound_to(stage: &Stage, node: cairn_map::NodeId, date_ms: u64) {
    for (slot, note) in date_notes(stage, node).await {
        let store = stage.machine(node).replicas().remove(0).store.clone();
        let (sequence, bound_s) = (note.sequence + 1, date_ms / 1000);
        let note = DeletedDate { sequence, bound_s, ..DeletedDate::default() };
        let saved = stage.machine(node).perform(move |_| notes::write(&store, &slot, &note)).await;
        saved.expect("it runs").expect("its disk is well");
    }
}

#[test]
fn a_bucket_that_is_made_again_has_its_objects_marked_by_the_old_ones_bound() {
    holds(async |stage| {
        let in_a_new_bucket = async |names: Vec<String>| {
            let run = async move |host: Arc<Host>| {
                let (node, mut objects) = (host.coordinator(), Vec::new());
                node.create_bucket("again", 0, Default::default()).await?;
                let bucket = node.bucket("again").await?;
                for name in names {
                    objects.push(node.put(&bucket, &name, 0).commit([7; 16], Bytes::new()).await?);
                    node.delete(&bucket, &name).await?;
                }
                node.delete_bucket(bucket.id).await.map(|()| objects)
            };
            stage.machine(WRITER).perform(run).await.expect("it runs").expect("all are well")
        };
        set_clocks(&stage, EIGHT_DAYS_MS);
        let old = in_a_new_bucket(many_names("name").collect()).await;
        set_clocks(&stage, 0);
        for (old, new) in old.iter().zip(in_a_new_bucket(many_names("name").collect()).await) {
            let answer = new.attributes.is_modified_since(old.attributes.modified_ms / 1000);
            assert_ne!(answer, Some(false), "it passes for the old");
        }
        Ok(())
    });
}

#[test]
fn once_the_clocks_have_passed_the_bound_nothing_is_marked() {
    holds(async |stage| {
        let old_ms = crowd_out(&stage, 30_000).await?;
        stage.put().await?;
        expect_to_be_told_from(&stage, old_ms).await;
        until_clocks_reach(&stage, old_ms, 10_000).await;
        expect_no_mark(&stage, KEY).await;
        expect_no_mark(&stage, "other").await;
        Ok(())
    });
}

#[test]
fn an_operator_is_told_of_a_wild_bound_and_can_clear_it_for_good() {
    holds(async |stage| {
        let old_ms = crowd_out(&stage, EIGHT_DAYS_MS).await?;
        for name in many_names("marked").chain([KEY.into()]) {
            stage.client(WRITER).put(&name, 100).await.expect("all are well");
        }
        assert_eq!(warnings(&stage, "forget-future-dates").await, 3);
        let cut = stage.cut(READER, [C]);
        stage.operate(READER, Operation::ForgetFutureDates).await.expect_err("C is away");
        assert!(date_notes(&stage, C).await.iter().any(|(_, it)| it.bound_s >= old_ms / 1000));
        drop(cut);
        stage.order(Operation::ForgetFutureDates).await?;
        for name in many_names("marked") {
            stage.client(WRITER).delete(&name).await.expect("all are well");
        }
        expect_no_mark(&stage, "later-99").await;
        restart_members(&stage).await?;
        expect_no_mark(&stage, "marked-0").await;
        assert_eq!(warnings(&stage, "forget-future-dates").await, 0);

        stage.put().await?;
        expect_to_be_told_from(&stage, old_ms).await;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        expect_no_mark(&stage, KEY).await;
        Ok(())
    });
}

/// In each second many times more objects come and go than a disk has slots for.
#[test]
fn with_right_clocks_no_object_is_marked_and_no_put_waits_however_many_are_deleted() {
    holds(async |stage| {
        [(A, 400), (B, -400), (WRITER, 200)]
            .into_iter()
            .for_each(|it| set_clock(&stage, it.0, it.1));
        let churn = async |client: usize| {
            for turn in 0..20 {
                let (name, began) = (format!("{client}-{turn}"), now());
                write(&stage, &name, CREATIONS[client % 2]).await.expect("all are well");
                assert!(now() - began < ms(300), "a put has waited");
                assert_eq!(get(&stage, &name).await.expect("it was put").ambiguous_until_s, None);
                stage.client(WRITER).delete(&name).await.expect("all are well");
                sleep(ms(100)).await;
            }
        };
        join_all((0..24).map(churn)).await;
        let bound_s = date_notes(&stage, B).await.iter().map(|(_, it)| it.bound_s).max();
        let now_s = stage.machine(READER).life().expect("it runs").runtime.wall_ms() / 1000;
        assert!(bound_s >= Some(now_s - 1), "no current date was crowded out");
        // Only the saved bound is left then.
        restart_members(&stage).await?;
        stage.client(WRITER).put("last", 100).await.expect("all are well");
        assert_eq!(get(&stage, "last").await.expect("it was put").ambiguous_until_s, None);
        assert_eq!(warnings(&stage, "forget-future-dates").await, 0);
        Ok(())
    });
}

/// Clocks jump, members miss writes, restart and are wiped, and the tables overflow.
#[test]
fn in_random_runs_no_object_passes_for_an_earlier_one_of_its_name() {
    holds(async |stage| {
        // Each earlier object's date, and when its write was answered. It may have waited long.
        let mut earlier = BTreeMap::<_, Vec<_>>::new();
        for turn in 0..150 {
            if turn % 30 == 0 {
                let error_ms = dice::one_of([3000, 20_000, TEN_MINUTES_MS, EIGHT_DAYS_MS]);
                put_and_delete(&stage, many_names("ahead").skip(turn / 3).take(40), error_ms).await;
            } else if turn % 5 == 0 {
                set_clocks(&stage, dice::one_of([0, 0, 0, -5000, 2000, 15_000, TEN_MINUTES_MS]));
            }
            let (name, member) = (dice::one_of(["a", "b", "c"]), dice::one_of([A, B, C]));
            if dice::chance(0.04) {
                stage.until_whole().await?;
                if dice::chance(0.5) {
                    stage.wipe(member)
                } else {
                    stage.restart(member)
                }
                sleep(ms(3000)).await;
                stage.until_whole().await?;
            }
            let (cut, began) = (dice::chance(0.3).then(|| stage.cut(WRITER, [member])), now());
            if dice::chance(0.35) {
                stage.client(WRITER).delete(name).await.ok();
                continue;
            }
            let kind = dice::pick(CREATIONS.into_iter().chain(OVERWRITES)).expect("there are some");
            let written = write(&stage, name, kind).await;
            let ended = now();
            drop(cut);
            let (Ok(()), Ok(new)) = (written, get(&stage, name).await) else { continue };
            let earlier = earlier.entry(name).or_default();
            for &(old_s, old_ended) in earlier.iter() {
                let may_share = old_s == new.modified_ms / 1000 && began - old_ended < ms(1000);
                let passes = new.is_modified_since(old_s) == Some(false);
                assert!(may_share || !passes, "after a {kind}, {new:?} passes for one of {old_s}");
            }
            earlier.push((new.modified_ms / 1000, ended));
        }
        Ok(())
    });
}
