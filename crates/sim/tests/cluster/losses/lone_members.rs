//! One member serves what is settled, and nothing of which it cannot be sure.

use std::sync::{Arc, Mutex};

use cairn_cluster::{Config, ListQuery, Operation};
use cairn_map::{Level, NodeId, Presence, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{now, sleep};
use cairn_sim::cluster::machinery::{Message, REGISTRY, Timing};
use cairn_sim::cluster::{Layout, WINDOW_BYTES, ms, until, until_nothing};

use crate::stage::*;

async fn let_it_settle(stage: &Stage) {
    sleep(stage.layout.upkeep.seal_every * 2).await;
}

fn kill_a_and_b(stage: &Stage) {
    [A, B].into_iter().for_each(|node| stage.machine(node).die());
}

fn under(prefix: &str) -> ListQuery {
    ListQuery { prefix: prefix.into(), limit: 1000, ..ListQuery::default() }
}

/// Gets and lists `name`. The history checks the answers.
async fn expect_served(stage: &Stage, through: NodeId, name: &str) -> Played {
    let client = stage.client(through).hanging_up_after(ms(3000));
    let error = client.get(name).await.err().or(client.list(under(name)).await.err());
    error.map_or(Ok(()), |error| Err(Violation(format!("{name} is not served: {error:?}"))))
}

/// The same, where errors are fine. Says whether either was answered.
async fn try_to_read(stage: &Stage, through: NodeId, name: &str) -> bool {
    let client = stage.client(through).hanging_up_after(ms(1000));
    client.get(name).await.is_ok() | client.list(under(name)).await.is_ok()
}

async fn expect_errors(stage: &Stage, through: NodeId, name: &str) -> Played {
    match try_to_read(stage, through, name).await {
        true => Err(Violation(format!("{name} was served by one member"))),
        false => Ok(()),
    }
}

/// A put of `name` reaches C alone, and fails.
async fn fail_a_put_on_c(stage: &Stage, name: &str) {
    let _commits = stage.hold(WRITER, [A, B], "Commit");
    drop(stage.client(WRITER).hanging_up_after(ms(100)).put(name, 100));
    sleep(ms(200)).await;
}

async fn restart_c(stage: &Stage) -> Played {
    let opened_at = stage.disk(C).opened_at;
    stage.restart(C);
    let has_caught_up = |it: cairn_map::Disk| it.opened_at > opened_at && it.is_unmarked(PARTITION);
    until("C has caught up", || has_caught_up(stage.disk(C))).await
}

#[test]
fn objects_absent_keys_and_listings_are_served_through_a_node_that_has_restarted() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put("long", 5 * WINDOW_BYTES).await.expect("all are well");
        let_it_settle(&stage).await;
        assert_eq!(stage.map().partition(PARTITION).unwrap().seal.0, 0);
        stage.restart(READER);
        until("it serves", || stage.machine(READER).host().is_some()).await?;
        kill_a_and_b(&stage);
        for pause in [ms(0), ms(10_000)] {
            sleep(pause).await;
            for name in [KEY, "long", "absent"] {
                expect_served(&stage, READER, name).await?;
            }
        }
        assert!(stage.client(WRITER).hanging_up_after(ms(2000)).put(KEY, 100).await.is_err());
        expect_served(&stage, C, KEY).await
    });
}

#[test]
fn a_deleted_key_is_absent() {
    holds(async |stage| {
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        sleep(stage.layout.upkeep.seal_every).await;
        let _cut = stage.cut(READER, [A, B]);
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn the_node_that_acknowledged_a_put_serves_it_at_once() {
    holds_uncached(async |stage| {
        let _unsettled = stage.hold(C, [A, B], "Holds");
        stage.put().await?;
        let _away = [A, B].map(|node| stage.isolate(node));
        expect_errors(&stage, READER, KEY).await?;
        expect_served(&stage, WRITER, KEY).await
    });
}

/// No floor rises meanwhile.
#[test]
fn writes_settle_while_one_member_is_away() {
    holds_uncached(async |stage| {
        let _first = stage.isolate(A);
        stage.put().await?;
        let_it_settle(&stage).await;
        let _second = stage.isolate(B);
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn a_survivor_that_stops_cleanly_serves_again() {
    holds_uncached(async |stage| {
        let_it_settle(&stage).await;
        fail_a_put_on_c(&stage, "failed").await;
        let _away = [A, B].map(|node| stage.isolate(node));
        stage.machine(C).stop().await;
        stage.machine(C).start();
        until("C serves", || !stage.machine(C).replicas().is_empty()).await?;
        expect_errors(&stage, READER, "failed").await?;
        expect_served(&stage, READER, KEY).await
    });
}

/// A is neither there to compare with, nor marked as behind.
#[test]
fn a_member_that_crashed_while_one_was_away_still_knows_what_was_settled() {
    holds_uncached(async |stage| {
        let_it_settle(&stage).await;
        let _first = stage.isolate(A);
        restart_c(&stage).await?;
        let _second = stage.isolate(B);
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn a_failed_put_on_a_peer_keeps_nothing_from_settling_after_a_crash() {
    let counters = holds_uncached(async |stage| {
        let unsettled = stage.hold(C, [A, B], "Holds");
        stage.put().await?;
        restart_c(&stage).await?;
        sleep(ms(2000)).await;
        let commits = stage.hold(WRITER, [B, C], "Commit");
        drop(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 100));
        sleep(ms(200)).await;
        drop((commits, unsettled));
        let_it_settle(&stage).await;
        let _cut = stage.cut(READER, [A, B]);
        expect_served(&stage, READER, KEY).await
    });
    assert!(counters.get("settled-key-by-key") > 0);
}

#[test]
fn a_failed_put_on_the_survivor_is_not_shown_and_spoils_no_other_key() {
    holds_thanks_to(Rule::LoneVersionsAreCommitted, async |stage| {
        stage.client(WRITER).put("other", 100).await.expect("all are well");
        fail_a_put_on_c(&stage, KEY).await;
        let_it_settle(&stage).await;
        let cut = stage.cut(READER, [A, B]);
        try_to_read(&stage, READER, KEY).await;
        expect_served(&stage, READER, "other").await?;
        drop(cut);
        let _cut = stage.cut(READER, [C]);
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn a_survivor_that_is_behind_answers_nothing_until_it_has_caught_up() {
    holds_thanks_to(Rule::LoneMembersAreUnmarked, async |stage| {
        let_it_settle(&stage).await;
        let (rounds, _cut) = (stage.hold_rounds(C), stage.cut(READER, [A, B]));
        stage.put_without(C).await?;
        try_to_read(&stage, READER, KEY).await;
        drop(rounds);
        stage.until_whole().await?;
        let_it_settle(&stage).await;
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn a_member_that_has_not_heard_of_its_mark_answers_nothing_even_if_never_restored() {
    let never_restored = |layout: &mut Layout| layout.is_never_restored = true;
    holds_with_and_thanks_to(never_restored, Rule::LoneReadsAskTheRegistry, async |stage| {
        let_it_settle(&stage).await;
        let _cut = stage.isolate(C);
        stage.put().await?;
        try_to_read(&stage, C, KEY).await;
        Ok(())
    });
}

/// C is cut off and marked, and then reaches only a registry that `restore` has put back.
async fn lose_the_mark(stage: Stage, restore: fn(&Stage, cairn_map::registry::State)) -> Played {
    let_it_settle(&stage).await;
    let (cut, backup) = (stage.isolate(C), stage.registry.backup());
    stage.put().await?;
    let _others = [A, B, WRITER, READER].map(|node| stage.isolate(node));
    sleep(ms(100)).await;
    restore(&stage, backup);
    drop(cut);
    for _ in 0..4 {
        try_to_read(&stage, C, KEY).await;
    }
    Ok(())
}

#[test]
fn a_restored_registry_that_has_lost_the_mark_is_not_believed() {
    holds_thanks_to(Rule::LoneReadsNeedAVouchedRegistry, async |stage| {
        lose_the_mark(stage, |stage, backup| stage.registry.restore(backup)).await
    });
}

async fn lose_the_mark_with_the_memory(stage: Stage) -> Played {
    lose_the_mark(stage, |stage, backup| stage.registry.turn_back(backup)).await
}

#[test]
fn no_lone_member_believes_a_registry_that_is_turned_back_with_its_memory() {
    holds_with(with_memory_snapshots, lose_the_mark_with_the_memory);
}

#[test]
#[should_panic(expected = "is not linearizable")]
fn known_issue_a_lone_member_believes_such_a_registry_if_an_operator_has_ruled_that_out() {
    holds_with(on_physical_machines, lose_the_mark_with_the_memory);
}

/// The writer knows of the mark. C can call it, but hears nothing else from it, and nor does the registry.
#[test]
fn a_node_in_reach_gives_away_a_registry_that_is_turned_back_with_its_memory() {
    holds_thanks_to(Rule::LoneReadsHearTheNodes, async |stage| {
        let_it_settle(&stage).await;
        let (cut, backup) = (stage.isolate(C), stage.registry.backup());
        stage.put().await?;
        let _others = [A, B, READER].map(|node| stage.isolate(node));
        let _untold = (stage.cut(WRITER, [REGISTRY]), stage.hold(C, [WRITER], "Deltas"));
        let _late = stage.hold(WRITER, [C], "");
        sleep(ms(100)).await;
        stage.registry.turn_back(backup);
        drop(cut);
        for _ in 0..4 {
            try_to_read(&stage, C, KEY).await;
        }
        Ok(())
    });
}

/// The simulator cannot turn memory back. A put that misses C and leaves no mark has the same result as
/// one that C flushed, just before it was turned back to after its last report.
fn leave_no_marks(layout: &mut Layout) {
    (layout.omit, layout.checks_marks) = (Some(Rule::BehindRecords), false);
}

async fn lose_an_unreported_put(stage: Stage) -> Played {
    let_it_settle(&stage).await;
    let cut = stage.cut(C, [A, B, WRITER]);
    stage.put().await?;
    assert!(stage.disk(C).is_unmarked(PARTITION));
    let away = [A, B, WRITER].map(|node| stage.isolate(node));
    try_to_read(&stage, READER, KEY).await;
    drop((cut, away));
    stage.until_whole().await?;
    expect_served(&stage, READER, KEY).await
}

#[test]
fn no_lone_member_that_is_turned_back_to_after_its_last_report_is_believed() {
    let layout = |layout: &mut Layout| {
        with_memory_snapshots(layout);
        leave_no_marks(layout);
    };
    holds_with(layout, lose_an_unreported_put);
}

#[test]
#[should_panic(expected = "is not linearizable")]
fn known_issue_such_a_member_is_believed_if_an_operator_has_ruled_that_out() {
    let layout = |layout: &mut Layout| {
        on_physical_machines(layout);
        leave_no_marks(layout);
    };
    holds_with(layout, lose_an_unreported_put);
}

#[test]
fn with_memory_snapshots_a_survivor_serves_only_once_its_peers_are_declared_lost() {
    holds_with(with_memory_snapshots, async |stage| {
        stage.add_newcomer().await?;
        stage.add_newcomer().await?;
        let_it_settle(&stage).await;
        let peers = [A, B].map(|node| stage.disk(node).id);
        kill_a_and_b(&stage);
        sleep(ms(6000)).await;
        for (through, name) in [(READER, KEY), (WRITER, KEY), (C, "absent")] {
            expect_errors(&stage, through, name).await?;
        }
        let troubles = stage.machine(READER).perform(async |host| host.troubles().await).await;
        let troubles = format!("{troubles:?}");
        assert!(troubles.contains("`memory_snapshots` is not false"), "{troubles}");
        stage.order(Operation::DeclareLost(peers.into())).await?;
        until_nothing(async || expect_served(&stage, READER, KEY).await.err().map(|it| it.0)).await
    });
}

#[test]
fn memory_snapshots_forbid_no_lone_read_while_the_cluster_is_never_restored() {
    let layout = |layout: &mut Layout| {
        with_memory_snapshots(layout);
        layout.is_never_restored = true;
    };
    holds_with(layout, async |stage| {
        let_it_settle(&stage).await;
        let cut = stage.cut(READER, [A, B]);
        expect_served(&stage, READER, KEY).await?;
        drop(cut);
        stage.order(Operation::SetNeverRestored(false)).await?;
        sleep(ms(1000)).await;
        let _cut = stage.cut(READER, [A, B]);
        expect_errors(&stage, READER, KEY).await
    });
}

#[test]
fn with_no_answer_lone_reads_go_on_until_the_fourth_level() {
    for (level, is_served) in [(Level::THIRD, true), (Level::FOURTH, false)] {
        let layout = move |layout: &mut Layout| {
            layout.config.memory_snapshots_bind_from = Config::default().memory_snapshots_bind_from;
            layout.first_level = level;
        };
        holds_with(layout, async move |stage| {
            let_it_settle(&stage).await;
            let _cut = stage.cut(READER, [A, B]);
            match is_served {
                true => expect_served(&stage, READER, KEY).await,
                false => expect_errors(&stage, READER, KEY).await,
            }
        });
    }
}

#[test]
fn without_lone_reads_no_single_restore_with_memory_gives_a_stale_read() {
    let turn_off = |layout: &mut Layout| layout.config.lone_reads = false;
    holds_with(turn_off, lose_the_mark_with_the_memory);
    let and_leave_no_marks = move |layout: &mut Layout| {
        turn_off(layout);
        leave_no_marks(layout);
    };
    holds_with(and_leave_no_marks, lose_an_unreported_put);
}

#[test]
fn one_node_checks_the_registry_for_all_at_a_bounded_rate() {
    holds(async |stage| {
        let_it_settle(&stage).await;
        let _away = [A, B].map(|node| stage.isolate(node));
        let is_down = |node| stage.disk(node).presence != Presence::Up;
        until("both are down", || is_down(A) && is_down(B)).await?;
        sleep(ms(500)).await;
        let callers = Arc::new(Mutex::new(Vec::new()));
        let seen = callers.clone();
        let _watched = stage.network.hold(move |it: &Message| {
            if it.to == REGISTRY && (it.text)().starts_with("Run") {
                seen.lock().expect("no panic").push(it.from);
            }
            false
        });
        let take_counts = || {
            let callers = std::mem::take(&mut *callers.lock().expect("no panic"));
            [true, false].map(|is_c| callers.iter().filter(|&&it| (it == C) == is_c).count())
        };
        sleep(ms(4000)).await;
        let ([_, by_idle_others], began) = (take_counts(), now());
        let keep_reading = async |through| {
            while now() < began + ms(2000) {
                stage.client(through).get("absent").await.expect("C answers");
                sleep(ms(5)).await;
            }
        };
        futures::future::join_all([C, READER, WRITER].map(keep_reading)).await;
        // A check asks twice. There are forty a second, after a first burst.
        let [by_c, by_others] = take_counts();
        assert!((20..=200).contains(&by_c), "C made {by_c} calls");
        assert!(by_others <= by_idle_others, "{by_others} calls, and {by_idle_others} when idle");
        Ok(())
    });
}

#[test]
fn after_a_restart_of_the_registry_an_operator_lets_the_survivor_serve() {
    holds(async |stage| {
        let_it_settle(&stage).await;
        let _away = [A, B].map(|node| stage.isolate(node));
        stage.registry.restart();
        expect_errors(&stage, READER, KEY).await?;
        sleep(ms(6000)).await;
        let troubles = stage.machine(READER).perform(async |host| host.troubles().await).await;
        assert!(troubles.unwrap().iter().any(|it| it.contains("trust-registry` lets reads go on")));
        stage.order(Operation::TrustRegistry).await?;
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn a_survivor_that_crashed_was_rolled_back_or_was_wiped_answers_nothing() {
    for fault in 0..4 {
        holds_uncached(async move |stage| {
            let_it_settle(&stage).await;
            let backup = stage.back_up(C);
            stage.put().await?;
            let _away = [A, B].map(|node| stage.isolate(node));
            match fault {
                0 => stage.restart(C),
                1 => stage.bring_back(C, backup.0),
                2 => stage.restore(C, backup),
                _ => stage.wipe(C),
            }
            stage.machine(C).start();
            sleep(ms(3000)).await;
            expect_errors(&stage, READER, KEY).await?;
            expect_errors(&stage, READER, "absent").await
        });
    }
}

#[test]
fn once_all_is_settled_an_idle_cluster_asks_nothing_and_settling_changes_no_map_or_disk() {
    holds(async |stage| {
        let hold = || stage.network.hold(|it: &Message| (it.text)().starts_with("Holds"));
        let unsettled = hold();
        stage.put().await?;
        // A store confirms its last batch with one more.
        sleep(ms(5000)).await;
        assert!(unsettled.caught() > 0);
        let flushes = || [A, B, C].map(|it| stage.machine(it).replicas()[0].store.flush_count());
        let before = (stage.map().epoch(), flushes());
        drop(unsettled);
        sleep(ms(2000)).await;
        let asked = hold();
        sleep(ms(20_000)).await;
        assert_eq!(((stage.map().epoch(), flushes()), asked.caught()), (before, 0));
        let _cut = stage.cut(READER, [A, B]);
        expect_served(&stage, READER, KEY).await
    });
}

#[test]
fn a_survivor_that_was_turned_back_with_its_memory_answers_nothing() {
    for omitted in [None, Some(Rule::WitnessesConfirm)] {
        holds_with(
            move |layout| layout.omit = omitted,
            async move |stage| {
                let_it_settle(&stage).await;
                let _cut = stage.cut(READER, [B, C]);
                let _rounds = stage.hold_rounds(A);
                expect_served(&stage, READER, KEY).await?;
                let _unreported = crate::disks::roll_backs::turn_a_back(&stage).await;
                assert_eq!(try_to_read(&stage, READER, KEY).await, omitted.is_some());
                Ok(())
            },
        );
    }
}

#[test]
fn lone_reads_stay_right_while_the_partition_is_written_split_and_moved() {
    for leaver in [A, C] {
        let counters = holds_uncached(async move |stage| {
            stage.add_newcomer().await?;
            fail_a_put_on_c(&stage, "failed").await;
            let cut = stage.cut(READER, [A, B, D]);
            for change in [Operation::Split, Operation::Drain(vec![stage.disk(leaver).id])] {
                stage.operate(WRITER, change).await.map_err(Violation)?;
                for pause in [0, 20, 100, 700, 0, 1500] {
                    stage.put().await?;
                    sleep(ms(pause)).await;
                    try_to_read(&stage, READER, KEY).await;
                    try_to_read(&stage, READER, "failed").await;
                    let _cut = stage.cut(WRITER, [C]);
                    try_to_read(&stage, WRITER, "failed").await;
                }
            }
            drop(cut);
            stage.until_whole().await?;
            let_it_settle(&stage).await;
            let _cut = stage.cut(READER, [A, B, C]);
            expect_served(&stage, READER, KEY).await
        });
        assert!(counters.get("lone_reads") > 0);
    }
}

/// Each lookup takes a seek, so those of one page take longer than a peer is waited for.
#[test]
fn keys_settle_though_the_peers_look_them_up_slowly() {
    let uncached_hard_disks = |layout: &mut Layout| {
        layout.timing = Timing::Hdd;
        (layout.store.index_cache_bytes, layout.config.cache_bytes) = (0, 0);
    };
    holds_with(uncached_hard_disks, async |stage| {
        let unsettled = stage.network.hold(|it: &Message| (it.text)().starts_with("Holds"));
        for number in 0..100 {
            stage.client(WRITER).put(&format!("{number:02}"), 10).await.expect("all are well");
        }
        for node in [A, B] {
            let replica = stage.machine(node).replicas().remove(0);
            stage.machine(node).perform(move |_| replica.store.checkpoint()).await;
        }
        drop(unsettled);
        sleep(ms(20_000)).await;
        let _cut = stage.cut(READER, [A, B]);
        expect_served(&stage, READER, "99").await
    });
}

/// The two runs leave the same map, flush counts, disk and folder. In one, C's value is stale.
#[test]
fn a_survivor_that_crashes_long_after_the_others_were_given_up_may_have_been_restored() {
    for is_restored in [false, true] {
        holds_uncached(async move |stage| {
            let_it_settle(&stage).await;
            let away = [A, B].map(|node| stage.isolate(node));
            for node in [A, B] {
                stage.give_up(node).await?;
            }
            let_it_settle(&stage).await;
            expect_served(&stage, READER, KEY).await?;

            let outage = stage.isolate(REGISTRY);
            let registry = || (stage.map().epoch(), stage.registry.flush_counts());
            let (before, image) = (registry(), stage.back_up(C));
            drop(away);
            if is_restored {
                sleep(ms(1000)).await;
                stage.client(A).put(KEY, 100).await.expect("three members need no registry");
            }
            let away = [A, B].map(|node| stage.isolate(node));
            stage.restore(C, image);
            assert_eq!(registry(), before);
            drop(outage);
            stage.machine(C).start();
            until("C serves", || !stage.machine(C).replicas().is_empty()).await?;
            assert!(stage.disk(C).rolled_back.is_empty(), "nothing shows the restore");
            expect_errors(&stage, READER, KEY).await?;
            drop(away);
            stage.until_whole().await?;
            expect_served(&stage, READER, KEY).await
        });
    }
}

#[test]
fn a_split_leaves_settled_what_was_settled_and_nothing_else() {
    holds_uncached(async |stage| {
        let names = ["a", "b", "c", "d"];
        for name in names {
            stage.client(WRITER).put(name, 100).await.expect("all are well");
        }
        let_it_settle(&stage).await;
        let _unanswered = stage.hold(C, [A, B], "Holds");
        fail_a_put_on_c(&stage, "failed").await;
        stage.order(Operation::Split).await?;
        let _away = stage.cut(READER, [A, B]);
        for name in names {
            expect_served(&stage, READER, name).await?;
        }
        expect_errors(&stage, READER, "failed").await
    });
}

#[test]
fn a_new_epoch_does_not_void_the_pages_that_a_pass_has_finished() {
    holds_uncached(async |stage| {
        let is_page = |it: &Message| it.from == C && (it.text)().starts_with("Holds");
        let is_first = |it: &Message| (it.text)().contains("a-first");
        let unasked = stage.network.hold(is_page);
        stage.client(WRITER).put("a-first", 10).await.expect("all are well");
        // More than a page.
        for nth in 0..520 {
            stage.client(WRITER).put(&format!("b{nth}"), 10).await.expect("all are well");
        }
        let later_pages = stage.network.hold(move |it| is_page(it) && !is_first(it));
        drop(unasked);
        stage.until_caught(&later_pages, 2).await?;
        let _next_passes = stage.network.hold(move |it| is_page(it) && is_first(it));
        let epoch = stage.map().members(PARTITION).expect("it is placed").epoch;
        let fence = cairn_map::Change::Fence { partition: PARTITION, epoch };
        stage.machine(C).perform(async move |it| it.node().propose(fence).await.is_ok()).await;
        later_pages.release();
        sleep(ms(100)).await;
        let _away = stage.cut(READER, [A, B]);
        expect_served(&stage, READER, "a-first").await
    });
}

#[test]
fn a_read_of_a_settled_version_marks_no_silent_member() {
    holds(async |stage| {
        let_it_settle(&stage).await;
        let (since, _silence) = (now(), stage.hold(READER, [B], ""));
        expect_served(&stage, READER, KEY).await?;
        let maps = stage.registry.maps_since(since);
        assert!(maps.iter().all(|map| map.disks().all(|it| it.is_unmarked(PARTITION))));
        Ok(())
    });
}

#[test]
fn but_one_of_a_put_that_has_failed_without_it_does() {
    holds_thanks_to(Rule::OnlySettledVersionsSkipTheJoiner, async |stage| {
        let _silence = [A, B, WRITER, READER].map(|it| stage.hold(it, [C], ""));
        let _no_round = stage.hold_rounds(C);
        let no_marks = [A, B, WRITER].map(|it| stage.hold_change(it, "MarkBehind"));
        stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 100).await.ok();
        stage.restart(WRITER);
        stage.client(READER).get(KEY).await.expect("two have it");
        stage.wipe_a_and_b();
        drop((_silence, no_marks));
        stage.probe().await;
        Ok(())
    });
}
