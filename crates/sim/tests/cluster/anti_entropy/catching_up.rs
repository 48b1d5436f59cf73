//! A round's work follows what the two disks differ by, and not what they hold.

use std::ops::Range;

use cairn_map::{Disk, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{dice, trace};
use cairn_sim::cluster::{Crash, Layout, ms, until};

use crate::losses::remains::rot_a_leaf_at_a;
use crate::stage::*;

const HELD: u32 = 600;
/// A listing may go four times too far back, after shorter ones, and each of its keys is looked up
/// on both sides. That is done with each of two sources, and in both directions.
const LOOKUPS_PER_DIFFERENCE: u64 = 48;

async fn put(stage: &Stage, numbers: Range<u32>) -> Played {
    for number in numbers {
        let put = stage.client(WRITER).put(&format!("key{number}"), 20).await;
        put.map_err(|error| Violation(error.to_string()))?;
    }
    Ok(())
}

/// Gives every disk the same keys, all in one run.
async fn fill(stage: &Stage) -> Played {
    put(stage, 0..HELD).await?;
    stage.until_whole().await?;
    for node in [A, B, C] {
        into_one_run(stage, node).await?;
    }
    stage.let_reports_pass().await;
    Ok(())
}

async fn into_one_run(stage: &Stage, node: NodeId) -> Played {
    let store = stage.machine(node).replicas().remove(0).store.clone();
    let checkpoint = async || {
        let store = store.clone();
        stage.machine(node).perform(move |_| store.checkpoint()).await
    };
    checkpoint().await;
    store.compact();
    until("it is one run", || store.stats().index_runs == 1).await?;
    checkpoint().await;
    Ok(())
}

/// Overwrites and new keys that `node` does not hear of.
async fn put_without(stage: &Stage, node: NodeId, count: u32) -> Played {
    let _cut = stage.cut(WRITER, [node]);
    put(stage, HELD - count / 2..HELD - count / 2 + count).await
}

/// Has C open and become synced. Gives how many pages of whole passes and of short ones that took,
/// and how many copies and lookups.
async fn sync_c(stage: &Stage) -> Result<[u64; 4], Violation> {
    let count =
        || ["index-pass", "short-index-pass", "round-copy", "round-lookup"].map(trace::counted);
    let (before, opened_at) = (count(), stage.disk(C).opened_at);
    stage.machine(C).start();
    let synced = || stage.disk(C).opened_at > opened_at && stage.disk(C).is_unmarked(PARTITION);
    until("it is synced", synced).await?;
    Ok(std::array::from_fn(|nth| count()[nth] - before[nth]))
}

#[test]
fn a_disk_that_was_away_copies_what_it_missed_and_looks_at_little_else() {
    for missed in [5, 30] {
        holds(async move |stage| {
            fill(&stage).await?;
            stage.machine(C).crash(Crash::Power);
            put_without(&stage, C, missed).await?;
            let [pages, _, copies, lookups] = sync_c(&stage).await?;
            assert_eq!([pages, copies], [0, missed.into()]);
            assert!(lookups <= LOOKUPS_PER_DIFFERENCE * u64::from(missed), "{lookups} lookups");
            Ok(())
        });
    }
}

#[test]
fn sources_that_have_restarted_since_list_only_the_newest_part_of_their_indexes() {
    holds(async |stage| {
        fill(&stage).await?;
        stage.machine(C).crash(Crash::Power);
        put_without(&stage, C, 5).await?;
        for node in [A, B] {
            stage.machine(node).stop().await;
            stage.machine(node).start();
            until("it is open", || !stage.machine(node).replicas().is_empty()).await?;
        }
        let [pages, short_pages, copies, lookups] = sync_c(&stage).await?;
        assert_eq!([pages, copies], [0, 5]);
        assert!(short_pages > 0 && lookups <= LOOKUPS_PER_DIFFERENCE * 5, "{lookups} lookups");
        Ok(())
    });
}

#[test]
fn a_source_that_lacks_writes_costs_no_pass_over_its_index() {
    holds(async |stage| {
        fill(&stage).await?;
        let _stays_behind = stage.hold_rounds(B);
        put_without(&stage, B, 5).await?;
        stage.let_reports_pass().await;
        stage.machine(C).crash(Crash::Power);
        let [pages, _, copies, lookups] = sync_c(&stage).await?;
        assert!(stage.disk(B).behind.contains(PARTITION));
        assert_eq!([pages, copies], [0, 0]);
        assert!(lookups <= LOOKUPS_PER_DIFFERENCE * 5, "{lookups} lookups");
        Ok(())
    });
}

#[test]
fn a_write_that_reached_only_the_disk_that_crashed_is_passed_on_while_it_is_new() {
    holds(async |stage| {
        fill(&stage).await?;
        let entries = |node| stage.machine(node).replicas()[0].store.stats().entries;
        let before = entries(A);
        let _never_sent = stage.hold(WRITER, [A, B], "Commit");
        stage.client(WRITER).hanging_up_after(ms(200)).put("stray", 20).await.ok();
        stage.machine(WRITER).crash(Crash::Power);
        assert_eq!([A, B, C].map(entries), [before, before, before + 1]);
        stage.machine(C).crash(Crash::Power);
        let passes = trace::counted("index-pass");
        sync_c(&stage).await?;
        until("all have it", || [A, B].map(entries) == [before + 1; 2]).await?;
        assert_eq!(trace::counted("index-pass"), passes);
        Ok(())
    });
}

#[test]
fn a_disk_that_missed_more_than_it_holds_gets_it_all_from_a_whole_pass() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        stage.machine(C).crash(Crash::Power);
        put(&stage, 0..60).await?;
        let [pages, _, copies, _] = sync_c(&stage).await?;
        assert!(pages > 0 && copies == 60, "{pages} pages, {copies} copies");
        Ok(())
    });
}

/// With no cache, nothing reads the index to fill one.
fn without_an_index_cache(layout: &mut Layout) {
    layout.store.index_cache_bytes = 0;
}

#[test]
fn a_disk_that_crashed_gets_its_vote_back_without_reading_its_index() {
    holds_with(without_an_index_cache, async |stage| {
        fill(&stage).await?;
        put(&stage, HELD - 3..HELD + 3).await?;
        stage.client(WRITER).delete("key0").await.unwrap();
        stage.machine(C).crash(Crash::Power);
        assert_eq!(sync_c(&stage).await?, [0; 4]);
        let walked = stage.machine(C).replicas()[0].store.stats().walked_entries;
        assert!(walked < u64::from(HELD), "{walked} entries");
        Ok(())
    });
}

#[test]
fn tombstones_are_dropped_without_reading_the_older_runs_unless_they_have_got_there() {
    holds(async |stage| {
        fill(&stage).await?;
        let store = stage.machine(C).replicas()[0].store.clone();
        for (name, is_compacted) in [("key99", false), ("key98", true)] {
            stage.client(WRITER).delete(name).await.unwrap();
            if is_compacted {
                into_one_run(&stage, C).await?;
            }
            let key = cairn_cluster::key::object(&stage.bucket, name).unwrap();
            let before = store.stats().walked_entries;
            assert!(matches!(store.peek(&key), Some(Some(_))));
            until("it is dropped", || store.peek(&key) == Some(None)).await?;
            let walked = store.stats().walked_entries - before;
            assert_eq!(walked > u64::from(HELD) / 2, is_compacted, "{walked} entries");
        }
        Ok(())
    });
}

/// Each opening takes its digests from the last, so one mistake would stay. A and B never restart, and
/// any difference from theirs would cost a listing.
#[test]
fn saved_digests_stay_true_through_crashes_stops_and_roll_backs_amid_writes() {
    let with_many_checkpoints = |layout: &mut Layout| layout.store.memtable_bytes = 2000;
    holds_with(with_many_checkpoints, async |stage| {
        put(&stage, 0..200).await?;
        let (mut image, restored) = (stage.snapshot(C), trace::counted("digests-restored"));
        // A round may end before the disk has opened.
        let (mut rounds, mut openings) = (0, 0);
        while rounds < 12 || openings < 6 {
            let writes = async {
                for _ in 0..20 {
                    let name = format!("key{}", dice::within(150..250));
                    match dice::chance(0.4) {
                        true => drop(stage.client(WRITER).delete(&name).await),
                        false => drop(stage.client(WRITER).put(&name, 20).await),
                    }
                }
            };
            let fault = async {
                sleep(ms(dice::within(0..100))).await;
                match dice::within(0..4) {
                    0 => stage.machine(C).crash(Crash::Power),
                    1 => stage.machine(C).crash(Crash::Process),
                    2 => stage.machine(C).stop().await,
                    _ => stage.roll_back(C, 0, image.clone()),
                }
                stage.machine(C).start();
                sleep(ms(dice::within(0..1500))).await;
            };
            futures::join!(writes, fault);
            image = stage.snapshot(C);
            rounds += 1;
            assert!(rounds < 100, "the disk never opens");
            openings += stage.machine(C).replicas().len() as u64;
        }
        stage.until_whole().await?;
        sleep(ms(10_000)).await;
        stage.machine(C).crash(Crash::Power);
        assert_eq!(sync_c(&stage).await?, [0; 4]);
        assert!(trace::counted("digests-restored") > restored + openings);
        Ok(())
    });
}

/// Its digests come from a checkpoint, so no round shows it the leaf.
#[test]
fn a_disk_that_votes_with_an_unread_rotten_leaf_denies_no_key_and_is_replaced_once_it_is_read() {
    const MARK: &str = "-occurs-in-names";
    let uncached = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.index_cache_bytes) = (256, 0);
        layout.upkeep.seal_every = ms(20_000);
    };
    holds_with(uncached, async |stage| {
        // An opening reads the first leaf, and the rest of its extent with it.
        put(&stage, 0..HELD).await?;
        let name = |nth| format!("z{nth:02}{MARK}");
        for nth in 0..20 {
            stage.client(WRITER).put(&name(nth), 10).await.expect("all are well");
        }
        sleep(ms(2000)).await;
        into_one_run(&stage, A).await?;
        let Disk { id: damaged, opened_at, .. } = stage.disk(A);
        stage.machine(A).stop().await;
        rot_a_leaf_at_a(&stage, MARK);
        stage.machine(A).start();
        until("A is open", || stage.disk(A).opened_at > opened_at).await?;
        stage.restart(A);
        sleep(ms(2000)).await;
        assert!(stage.disk(A).is_unmarked(PARTITION) && stage.holders(KEY).contains(&damaged));

        let away = stage.cut(READER, [B]);
        for nth in 0..20 {
            assert_ne!(stage.client(READER).get(&name(nth)).await, Ok(None));
        }
        drop(away);
        stage.add_newcomer().await?;
        until("A's disk is replaced", || !stage.holders(KEY).contains(&damaged)).await?;
        stage.until_whole().await
    });
}
