//! Most or all nodes are off for a while, so the count of the time stands still.

use cairn_cluster::PastClocks;
use cairn_map::registry::State;
use cairn_sim::Violation;
use cairn_sim::cluster::Crash;
use cairn_sim::cluster::machinery::SimRuntime;

use super::leaps::{
    LONG_DAY, YEAR_MS, accept_time, add_retained, at_level_3, during_the_upgrade, is_kept,
    is_still_locked, set_all_clocks, warnings, with_long_days,
};
use super::leaps_back::is_refused_a_date;
use super::*;
use crate::recovery::forgotten_floors::{folders, go_back};

const HOUR_MS: i64 = 3_600_000;
const WEEK_MS: i64 = 7 * 24 * HOUR_MS;

async fn cut_the_power(stage: &Stage) {
    sleep(ms(2000)).await;
    stage.machines().iter().for_each(|it| it.crash(Crash::Power));
}

/// The simulator's time does not pass meanwhile, so the clocks that count the outage are set ahead.
fn start_with(stage: &Stage, nodes: &[NodeId], ahead_ms: i64) {
    for &node in nodes {
        stage.machine(node).start();
        stage.set_wall_error_ms(node, ahead_ms);
    }
}

async fn be_off_for(stage: &Stage, off_ms: i64) -> Played {
    cut_the_power(stage).await;
    start_with(stage, &[A, B, C, WRITER, READER], off_ms);
    stage.until_whole().await
}

/// A put through `node` is dated `off_ms` ahead, and retained for a day from then.
async fn is_timely(stage: &Stage, node: NodeId, off_ms: i64) -> Played {
    let client = stage.client(node);
    demand(client.put("new", 200).await.err(), None)?;
    let version = client.list_versions("new", 1).await.expect("all is well")["new"][0];
    let now_ms = SimRuntime::right_ms().saturating_add_signed(off_ms);
    let until_ms = version.lock().retention.map_or(0, |it| it.until_ms - 24 * HOUR_MS as u64);
    demand(
        [version.attributes.modified_ms, until_ms].map(|it| it.abs_diff(now_ms) / 60_000),
        [0; 2],
    )
}

/// Puts go on, every node warns, and a lock that has run out ends once an operator says so.
async fn only_deletes_are_late(stage: &Stage, locked: VersionId, off_ms: i64) -> Played {
    stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
    for node in [A, WRITER] {
        is_timely(stage, node, off_ms).await?;
    }
    sleep(LONG_DAY * 2).await;
    is_still_locked(stage, KEY, locked).await?;
    demand(warnings(stage), 5)?;
    accept_time(stage).await;
    demand(stage.client(WRITER).delete_version(KEY, locked).await, Ok(()))?;
    sleep(ms(2000)).await;
    demand(warnings(stage), 0)
}

#[test]
fn an_outage_of_hours_or_a_week_stops_no_put() {
    for layout in [with_long_days, at_level_3, during_the_upgrade] {
        let scene = async |stage: Stage| {
            let (kept, _) = add_retained(&stage).await;
            be_off_for(&stage, 5 * HOUR_MS).await?;
            stage.add().await;
            be_off_for(&stage, WEEK_MS).await?;
            only_deletes_are_late(&stage, kept.id, WEEK_MS).await
        };
        holds_with(layout, enabled(scene));
    }
}

#[test]
fn an_outage_that_costs_the_registry_stops_no_put() {
    let scene = async |stage: Stage| {
        let (kept, _) = add_retained(&stage).await;
        sleep(ms(2000)).await;
        go_back(&stage, State::default(), &folders(&stage).await);
        start_with(&stage, &[A, B, C, WRITER, READER], WEEK_MS);
        sleep(ms(2000)).await;
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        only_deletes_are_late(&stage, kept.id, WEEK_MS).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// The two are members of the key, and may be the first to start.
#[test]
fn two_clocks_that_stood_still_in_an_outage_date_nothing() {
    for head_start in [Duration::ZERO, ms(3000)] {
        let scene = async move |stage: Stage| {
            stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
            cut_the_power(&stage).await;
            start_with(&stage, &[A, B], 0);
            sleep(head_start).await;
            start_with(&stage, &[C, WRITER, READER], WEEK_MS);
            stage.until_whole().await?;
            for node in [A, WRITER] {
                let _unheard = stage.hold(node, [C], "Reserve");
                is_timely(&stage, node, WEEK_MS).await?;
            }
            set_all_clocks(&stage, WEEK_MS);
            accept_time(&stage).await;
            let id = stage.client(WRITER).known_ids("new").pop().expect("it was told");
            is_still_locked(&stage, "new", id).await
        };
        holds_with(with_long_days, enabled(scene));
    }
}

/// The clocks stand still in a week's outage. They are put right while the nodes run, or in another outage.
#[test]
fn accepting_the_time_does_not_age_what_was_written_while_all_clocks_had_stood_still() {
    for is_second_outage in [false, true] {
        let scene = async move |stage: Stage| {
            stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
            be_off_for(&stage, 0).await?;
            let kept = stage.add().await;
            stage.client(WRITER).put("other", 200).await.expect("all is well");
            match is_second_outage {
                true => be_off_for(&stage, WEEK_MS).await?,
                false => set_all_clocks(&stage, WEEK_MS),
            }
            accept_time(&stage).await;
            stage.set_rules([current_after(1000)]).await;
            be_off_for(&stage, WEEK_MS).await?;
            sleep(LONG_DAY * 2).await;
            is_still_locked(&stage, KEY, kept.id).await?;
            is_kept("an object", matches!(stage.client(READER).get("other").await, Ok(Some(_))))?;
            set_all_clocks(&stage, WEEK_MS + 25 * HOUR_MS);
            accept_time(&stage).await;
            demand(stage.client(WRITER).delete_version(KEY, kept.id).await, Ok(()))
        };
        holds_with(with_long_days, enabled(scene));
    }
}

/// One node runs on, so the others learn a count from it when they return.
#[test]
fn nor_if_one_node_ran_on_through_the_outage() {
    let scene = async |stage: Stage| {
        stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
        sleep(ms(2000)).await;
        let off = [A, B, C, WRITER];
        off.iter().for_each(|&it| stage.machine(it).crash(Crash::Power));
        stage.set_wall_error_ms(READER, WEEK_MS);
        let host = stage.machine(READER).host().expect("it runs");
        host.node().take_time_count(host.node().time_count().after(ms(WEEK_MS as u64)));
        start_with(&stage, &off, 0);
        stage.until_whole().await?;
        let kept = stage.add().await;
        set_all_clocks(&stage, WEEK_MS);
        let accept = cairn_cluster::Operation::AcceptTime { seen_ms: None };
        stage.operate(READER, accept).await.expect("most nodes answer");
        is_still_locked(&stage, KEY, kept.id).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// All machines were paused for a week before the put, with both their clocks, and so nothing happens here.
/// The clocks are put right in a short outage.
async fn write_after_a_pause(stage: &Stage) -> Result<VersionId, Violation> {
    stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
    let kept = stage.add().await;
    be_off_for(stage, WEEK_MS).await?;
    is_still_locked(stage, KEY, kept.id).await.expect("nobody has accepted that");
    Ok(kept.id)
}

async fn is_accepted(stage: &Stage, through: NodeId, past: PastClocks) -> bool {
    let machine = stage.machine(through);
    let accept =
        machine.perform(move |host| async move { host.node().accept_time(None, past).await });
    accept.await.expect("it runs").expect("most nodes answer")
}

#[test]
fn accepting_the_time_does_not_age_what_was_written_after_a_pause_of_all_machines() {
    let scene = async |stage: Stage| {
        let id = write_after_a_pause(&stage).await?;
        let is_done = is_accepted(&stage, A, PastClocks::Unknown).await;
        is_still_locked(&stage, KEY, id).await?;
        assert!(!is_done && is_accepted(&stage, A, PastClocks::Behind).await);
        is_still_locked(&stage, KEY, id).await?;
        demand(warnings(&stage), 0)?;
        // Nor does a later acceptance, though the clocks have been right since.
        accept_time(&stage).await;
        is_still_locked(&stage, KEY, id).await?;
        is_timely(&stage, WRITER, WEEK_MS).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// Its own count is in step with the clocks.
#[test]
fn nor_does_it_through_a_node_that_was_not_paused() {
    let scene = async |stage: Stage| {
        stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
        let kept = stage.add().await;
        let host = stage.machine(READER).host().expect("it runs");
        host.node().take_time_count(host.node().time_count().after(ms(WEEK_MS as u64)));
        set_all_clocks(&stage, WEEK_MS);
        for (past, is_done) in [(PastClocks::Unknown, false), (PastClocks::Behind, true)] {
            demand(is_accepted(&stage, READER, past).await, is_done)?;
            is_still_locked(&stage, KEY, kept.id).await?;
        }
        Ok(())
    };
    holds_with(with_long_days, enabled(scene));
}

/// The other nodes would take over the count, and not what is withheld.
#[test]
fn below_the_fourth_level_the_time_goes_forward_only_if_the_clocks_were_right() {
    let scene = async |stage: Stage| {
        be_off_for(&stage, WEEK_MS).await?;
        for past in [PastClocks::Unknown, PastClocks::Behind, PastClocks::Right] {
            demand(is_accepted(&stage, A, past).await, past == PastClocks::Right)?;
        }
        Ok(())
    };
    holds_with(at_level_3, enabled(scene));
}

#[test]
#[should_panic(
    expected = "all say: the cluster went back on its word: a locked version is destroyed"
)]
fn known_issue_a_lock_ends_early_if_an_operator_says_that_paused_clocks_were_right() {
    let scene = async |stage: Stage| {
        let id = write_after_a_pause(&stage).await?;
        assert!(is_accepted(&stage, A, PastClocks::Right).await);
        is_still_locked(&stage, KEY, id).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// The others are paused for a week, with both their clocks. So it is the `running` that move here.
/// The clocks are put right, and the paused nodes may be restarted for that.
#[test]
fn a_lock_lasts_if_most_machines_were_paused_and_others_have_counted_on() {
    for (running, is_restarted) in
        [(&[READER][..], false), (&[READER, C], false), (&[READER], true)]
    {
        let scene = async move |stage: Stage| {
            stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
            sleep(ms(2000)).await;
            let cuts = Vec::from_iter(running.iter().skip(1).map(|&it| stage.isolate(it)));
            for &node in running {
                stage.set_wall_error_ms(node, WEEK_MS);
                let host = stage.machine(node).host().expect("it runs");
                host.node().take_time_count(host.node().time_count().after(ms(WEEK_MS as u64)));
            }
            sleep(ms(2000)).await;
            let client = stage.client(WRITER);
            client.put("new", 200).await.expect("most clocks agree with the count");
            let id = client.known_ids("new").pop().expect("it was told");
            drop(cuts);
            if is_restarted {
                let paused = [A, B, C, WRITER];
                paused.iter().for_each(|&it| stage.machine(it).crash(Crash::Power));
                start_with(&stage, &paused, WEEK_MS);
            }
            set_all_clocks(&stage, WEEK_MS);
            stage.until_whole().await?;
            sleep(ms(2000)).await;
            for node in [WRITER, READER] {
                let refusal = stage.client(node).delete_version("new", id).await;
                demand(matches!(refusal, Err(Error::Locked(_))), true)?;
            }
            demand(warnings(&stage), 5 - running.len())
        };
        holds_with(with_long_days, enabled(scene));
    }
}

/// As when the machines keep local time, and the nodes start before the time daemon has stepped it.
#[test]
#[should_panic(expected = "WrongClocks")]
fn known_issue_puts_stop_if_all_nodes_start_with_clocks_ahead_that_are_then_put_right() {
    let scene = async |stage: Stage| {
        be_off_for(&stage, 2 * HOUR_MS).await?;
        sleep(ms(2000)).await;
        set_all_clocks(&stage, 0);
        sleep(LONG_DAY * 2).await;
        demand(stage.client(WRITER).put("new", 200).await.err(), None)
    };
    holds_with(with_long_days, enabled(scene));
}

/// A year without power looks the same, and needs only the operator's word.
#[test]
fn a_start_with_clocks_a_year_ahead_gives_no_default_retention() {
    let scene = async |stage: Stage| {
        be_off_for(&stage, YEAR_MS).await?;
        stage.add().await;
        stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
        demand(stage.client(WRITER).put("new", 200).await, Err(Error::WrongClocks))?;
        accept_time(&stage).await;
        is_timely(&stage, WRITER, YEAR_MS).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn a_node_that_restarts_alone_does_not_take_a_leap_for_an_outage() {
    let scene = async |stage: Stage| {
        stage.client(READER).lock_bucket(Some(1)).await.expect("all is well");
        stage.restart(WRITER);
        set_all_clocks(&stage, WEEK_MS);
        sleep(ms(3000)).await;
        demand(stage.client(WRITER).put("new", 200).await, Err(Error::WrongClocks))?;
        set_all_clocks(&stage, 0);
        is_timely(&stage, WRITER, 0).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn clocks_that_go_back_into_an_outage_date_nothing() {
    let scene = async |stage: Stage| {
        be_off_for(&stage, WEEK_MS).await?;
        be_off_for(&stage, WEEK_MS / 2).await?;
        is_refused_a_date(&stage, WRITER).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// All nodes are off for a year, and most clocks come back far behind.
#[test]
fn a_time_that_was_saved_before_an_outage_dates_no_put_and_does_not_age_the_trash() {
    for right in [&[WRITER][..], &[A, B]] {
        let scene = async move |stage: Stage| {
            let kept = stage.add().await;
            stage.client(WRITER).delete_version(KEY, VersionId::Null).await.expect("all is well");
            stage.set_rules([trash_bin(100, 0)]).await;
            cut_the_power(&stage).await;
            start_with(&stage, &[A, B, C, WRITER, READER], -2 * YEAR_MS);
            right.iter().for_each(|&it| stage.set_wall_error_ms(it, YEAR_MS));
            sleep(LONG_DAY / 2).await;
            is_refused_a_date(&stage, WRITER).await?;
            set_all_clocks(&stage, YEAR_MS);
            stage.hide().await;
            accept_time(&stage).await;
            sleep(LONG_DAY * 4).await;
            is_kept("an old version", stage.listed().await.expect("all is well").contains(&kept.id))
        };
        holds_with(with_long_days, enabled(scene));
    }
}
