//! The clocks leap ahead, and nothing is destroyed for it: no object, no upload and no locked version.

use cairn_cluster::{Bypass, LockChange, Operation, Protection, Retention};
use cairn_map::registry::State;
use cairn_map::{Change, Level, RetentionMode};
use cairn_sim::cluster::machinery::SimRuntime;
use cairn_sim::cluster::{Crash, Files};

use super::*;
use crate::buckets::catalogs::propose;
use crate::recovery::forgotten_floors::{folders, go_back};

/// Long enough for a restart.
pub(super) const LONG_DAY: Duration = ms(12_000);
pub(super) const YEAR_MS: i64 = 365 * 24 * 3_600_000;

pub(super) fn set_all_clocks(stage: &Stage, error_ms: i64) {
    stage.machines().iter().for_each(|it| stage.set_wall_error_ms(it.id, error_ms));
}

/// As an operator does: below level 4, on each node that runs.
pub(super) async fn accept_time(stage: &Stage) {
    let running = stage.machines().into_iter().filter(|it| it.host().is_some());
    let count = if stage.map().active_level() >= Level::FOURTH { 1 } else { usize::MAX };
    for machine in running.take(count) {
        let accept = Operation::AcceptTime { seen_ms: None };
        stage.operate(machine.id, accept).await.expect("most nodes answer");
    }
}

/// How many nodes tell an operator to do that.
pub(super) fn warnings(stage: &Stage) -> usize {
    let hosts = stage.machines().into_iter().filter_map(|it| it.host());
    hosts.filter(|it| it.report().problems.iter().any(|it| it.contains("accept-time"))).count()
}

pub(super) fn at_level_3(layout: &mut Layout) {
    with_long_days(layout);
    layout.first_level = Level::THIRD;
}

pub(super) fn during_the_upgrade(layout: &mut Layout) {
    with_long_days(layout);
    layout.first_level = Level::BUCKET_TAGS;
}

pub(super) fn with_long_days(layout: &mut Layout) {
    with_versions(layout);
    layout.has_locks = true;
    layout.config.lifecycle_day = Day(LONG_DAY);
    layout.config.upload_lifetime = ms(3_600_000);
}

/// Puts a version that is locked for 50 minutes.
pub(super) async fn add_retained(stage: &Stage) -> (Kept, Retention) {
    let owner = stage.client(READER);
    owner.lock_bucket(None).await.expect("all is well");
    let (kept, until_ms) = (stage.add().await, SimRuntime::right_ms() + 3_000_000);
    let retention = Retention { mode: RetentionMode::Compliance, until_ms };
    let lock = LockChange::Retention(Some(retention), Bypass::default());
    owner.change_lock(KEY, Some(kept.id), lock).await.expect("all is well");
    (kept, retention)
}

/// All must be there two days after `leap`, and go once an operator has accepted it.
fn is_not_believed(leap: impl AsyncFn(&Stage) + Copy + Sync + 'static) {
    let scene = async move |stage: Stage| {
        let owner = stage.client(READER);
        let (kept, retention) = add_retained(&stage).await;
        let mut upload = owner.create_upload("upload", 40).await.expect("all is well");
        stage.set_rules([current_after(1000)]).await;
        sleep(ms(2000)).await;

        leap(&stage).await;
        sleep(LONG_DAY * 2).await;
        demand(stage.current().await, Ok(Some(kept.value)))?;
        demand(owner.put_part(&mut upload, 10).await, Ok(()))?;
        for node in [A, WRITER] {
            let refusal = Err(Error::Locked(Protection::Retention(retention)));
            demand(stage.client(node).delete_version(KEY, kept.id).await, refusal)?;
        }

        demand(warnings(&stage), 5)?;

        stage.set_rules([]).await;
        accept_time(&stage).await;
        sleep(LONG_DAY / 2).await;
        demand(warnings(&stage), 0)?;
        demand(owner.put_part(&mut upload, 10).await, Err(Error::NoSuchUpload))?;
        demand(owner.delete_version(KEY, kept.id).await, Ok(()))
    };
    holds_with_and_thanks_to(with_long_days, Rule::ExpiryByTheCount, enabled(scene));
}

#[test]
fn a_leap_is_not_believed_though_all_nodes_restart_with_it() {
    is_not_believed(async |stage| {
        stage.machines().iter().for_each(|it| stage.restart(it.id));
        set_all_clocks(stage, YEAR_MS);
    });
}

#[test]
fn a_leap_is_not_believed_by_a_node_that_has_lost_its_folder() {
    is_not_believed(async |stage| {
        let machine = stage.machine(WRITER);
        machine.crash(Crash::Power);
        machine.folder().replace(Files::default());
        machine.start();
        set_all_clocks(stage, YEAR_MS);
    });
}

#[test]
fn a_leap_is_not_believed_though_one_before_it_was_accepted() {
    is_not_believed(async |stage| {
        set_all_clocks(stage, 20 * 60_000);
        accept_time(stage).await;
        set_all_clocks(stage, YEAR_MS);
    });
}

#[test]
fn a_leap_is_not_believed_by_a_node_that_once_started_further_ahead() {
    is_not_believed(async |stage| {
        let node = stage.proposer().0;
        stage.restart(node);
        stage.set_wall_error_ms(node, 2 * YEAR_MS);
        sleep(ms(3000)).await;
        set_all_clocks(stage, YEAR_MS);
    });
}

/// Its own count is an hour behind, as if it had been off for that long.
#[test]
fn a_node_that_was_long_away_takes_the_time_from_those_that_have_counted_it() {
    for layout in [with_long_days, at_level_3] {
        let scene = async |stage: Stage| {
            let (kept, _) = add_retained(&stage).await;
            sleep(ms(2000)).await;
            stage.machine(WRITER).crash(Crash::Power);
            set_all_clocks(&stage, 3_600_000);
            accept_time(&stage).await;
            stage.machine(WRITER).start();
            set_all_clocks(&stage, 3_600_000);
            sleep(ms(3000)).await;
            demand(stage.client(WRITER).delete_version(KEY, kept.id).await, Ok(()))
        };
        holds_with(layout, enabled(scene));
    }
}

#[test]
fn a_small_step_of_the_clocks_ends_no_lock_early_and_none_late() {
    let scene = async |stage: Stage| {
        let client = stage.client(WRITER);
        client.lock_bucket(None).await.expect("all is well");
        let (id, until_ms) = (stage.add().await.id, SimRuntime::right_ms() + 20_000);
        let retention = Retention { mode: RetentionMode::Compliance, until_ms };
        let lock = LockChange::Retention(Some(retention), Bypass::default());
        client.change_lock(KEY, Some(id), lock).await.expect("all is well");
        set_all_clocks(&stage, 10 * 60_000);
        sleep(ms(until_ms - 1000 - SimRuntime::right_ms())).await;
        is_still_locked(&stage, KEY, id).await?;
        sleep(ms(2000)).await;
        demand(client.delete_version(KEY, id).await, Ok(()))
    };
    holds_with_and_thanks_to(with_long_days, Rule::ExpiryByTheCount, enabled(scene));
}

#[test]
fn no_time_is_accepted_but_the_one_that_the_operator_has_seen() {
    let scene = async |stage: Stage| {
        let (kept, _) = add_retained(&stage).await;
        let accept = Operation::AcceptTime { seen_ms: Some(SimRuntime::right_ms()) };
        set_all_clocks(&stage, YEAR_MS);
        let refusal = stage.operate(WRITER, accept).await.expect_err("the clocks have leapt");
        assert!(refusal.contains("run it again"), "{refusal}");
        is_still_locked(&stage, KEY, kept.id).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// Fails in words that are the same on every seed.
pub(super) fn is_kept(what: &str, is_there: bool) -> Played {
    is_there.then_some(()).ok_or_else(|| {
        Violation(format!("the cluster went back on its word: {what} is destroyed early"))
    })
}

pub(super) async fn is_still_locked(stage: &Stage, name: &str, id: VersionId) -> Played {
    match stage.client(WRITER).delete_version(name, id).await {
        Err(Error::Locked(_)) => Ok(()),
        deleted => demand(deleted, Ok(())).and(is_kept("a locked version", false)),
    }
}

#[test]
fn a_leap_that_lasts_over_a_day_ends_no_lock() {
    let scene = async |stage: Stage| {
        let (kept, _) = add_retained(&stage).await;
        sleep(ms(2000)).await;
        set_all_clocks(&stage, YEAR_MS);
        sleep(LONG_DAY * 3 / 2).await;
        is_still_locked(&stage, KEY, kept.id).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// All nodes restart into a leap. Only the `counting` one has kept its count, and it starts last.
async fn a_lock_stays_without_counts(stage: Stage, counting: Option<NodeId>) -> Played {
    let (kept, _) = add_retained(&stage).await;
    // The simulator's own bucket has no date, unlike any real one.
    for (name, error_ms) in [("dated", 0), ("made-in-the-leap", YEAR_MS as u64)] {
        let (name, created_ms) = (name.into(), SimRuntime::right_ms() + error_ms);
        let access = Default::default();
        propose(&stage, Change::CreateBucket { name, created_ms, grouping_depth: 0, access }).await;
    }
    sleep(ms(2000)).await;
    stage.machines().iter().for_each(|it| it.crash(Crash::Power));
    for machine in stage.machines().iter().filter(|it| Some(it.id) != counting) {
        machine.folder().replace(machine.folder().files().without_time());
        machine.start();
    }
    set_all_clocks(&stage, YEAR_MS);
    sleep(ms(3000)).await;
    counting.into_iter().for_each(|it| stage.machine(it).start());
    set_all_clocks(&stage, YEAR_MS);
    sleep(ms(4000)).await;
    is_still_locked(&stage, KEY, kept.id).await
}

#[test]
fn nodes_with_no_count_do_not_believe_a_leap_during_the_upgrade() {
    holds_with(during_the_upgrade, enabled(async |it| a_lock_stays_without_counts(it, None).await));
}

#[test]
fn a_node_that_is_upgraded_into_a_leap_waits_though_it_restarts_before_it_hears_a_clock() {
    let scene = async |stage: Stage| {
        let (kept, _) = add_retained(&stage).await;
        for machine in stage.machines().iter() {
            machine.crash(Crash::Power);
            let files = machine.folder().files().without_time();
            machine.folder().replace(files.last_written_at(SimRuntime::right_ms()));
        }
        let first = stage.machine(WRITER);
        first.start();
        stage.set_wall_error_ms(WRITER, YEAR_MS);
        sleep(ms(3000)).await;
        first.crash(Crash::Power);
        let leapt_ms = SimRuntime::right_ms() + YEAR_MS as u64;
        first.folder().replace(first.folder().files().last_written_at(leapt_ms));
        stage.machines().iter().for_each(|it| it.start());
        set_all_clocks(&stage, YEAR_MS);
        sleep(ms(4000)).await;
        is_still_locked(&stage, KEY, kept.id).await
    };
    holds_with(during_the_upgrade, enabled(scene));
}

/// The simulator's own bucket has no date, like one that was revived with none.
#[test]
fn nodes_with_no_count_and_no_dated_bucket_do_not_believe_a_leap() {
    let scene = async |stage: Stage| {
        let (kept, _) = add_retained(&stage).await;
        for machine in stage.machines().iter() {
            machine.crash(Crash::Power);
            machine.folder().replace(machine.folder().files().without_time());
            machine.start();
        }
        set_all_clocks(&stage, YEAR_MS);
        sleep(ms(4000)).await;
        is_still_locked(&stage, KEY, kept.id).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn nodes_with_no_count_do_not_believe_a_leap() {
    holds_with(with_long_days, enabled(async |it| a_lock_stays_without_counts(it, None).await));
}

#[test]
fn nodes_with_no_count_do_not_overrule_one_that_has_a_count() {
    let scene = async |stage| a_lock_stays_without_counts(stage, Some(WRITER)).await;
    holds_with(with_long_days, enabled(scene));
}

/// Only the disks are left, and the nodes start into a leap. Folders with no count stand in for the
/// drives' copies of the map, which may be older than the first bucket that has a date.
async fn a_lock_outlasts_all_but_the_disks(stage: Stage, is_copy_older: bool) -> Played {
    let (kept, _) = add_retained(&stage).await;
    let older = folders(&stage).await;
    let (name, created_ms, access) = ("dated".into(), SimRuntime::right_ms(), Default::default());
    propose(&stage, Change::CreateBucket { name, created_ms, grouping_depth: 0, access }).await;
    sleep(ms(2000)).await;
    let copies = if is_copy_older { older } else { folders(&stage).await };
    go_back(&stage, State::default(), &Vec::from_iter(copies.into_iter().map(Files::without_time)));
    stage.machines().iter().for_each(|it| it.start());
    set_all_clocks(&stage, YEAR_MS);
    sleep(ms(2000)).await;
    stage.order(REBUILD).await?;
    stage.until_whole().await?;
    assert!(stage.map().bucket_named("dated").is_some());
    is_still_locked(&stage, KEY, kept.id).await
}

#[test]
fn nodes_that_start_into_a_leap_with_only_their_disks_do_not_believe_it() {
    let scene = async |stage| a_lock_outlasts_all_but_the_disks(stage, false).await;
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn nodes_do_not_believe_a_leap_if_they_start_from_a_copy_of_the_map_with_no_bucket() {
    let scene = async |stage| a_lock_outlasts_all_but_the_disks(stage, true).await;
    holds_with(with_long_days, enabled(scene));
}

pub(super) async fn is_locked_for_a_day(stage: &Stage) -> Played {
    let refusal = stage.client(WRITER).delete_version(KEY, stage.add().await.id).await;
    let Err(Error::Locked(Protection::Retention(lock))) = refusal else {
        return Err(Violation(format!("a delete gives {refusal:?}")));
    };
    let due_ms = SimRuntime::right_ms() + Day::REAL.0.as_millis() as u64;
    demand(lock.until_ms.abs_diff(due_ms) / 60_000, 0)
}

pub(super) async fn is_dated_rightly(stage: &Stage) -> Played {
    let (id, due_ms) = (stage.add().await.id, SimRuntime::right_ms());
    let date_ms = [A, B].into_iter().find_map(|node| {
        let held = stage.machine(node).drives()[0].contents().autopsy();
        let (_, stat) = held.entries.iter().find(|(it, _)| key::version_id(it) == id)?;
        Some(stat.object?.attributes.modified_ms)
    });
    let is_right = date_ms.expect("two have flushed it").abs_diff(due_ms) < 60_000;
    is_right.then_some(()).ok_or_else(|| Violation("a put has a wrong date".into()))
}
