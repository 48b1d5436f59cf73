//! The clocks leap, and nothing is destroyed for it: no object, no upload and no locked version.

use cairn_cluster::{Bypass, LockChange, Protection, Retention};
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

pub(super) fn during_the_upgrade(layout: &mut Layout) {
    with_long_days(layout);
    layout.first_level = Level::BUCKET_TAGS;
}

pub(super) fn with_long_days(layout: &mut Layout) {
    with_versions(layout);
    layout.has_locks = true;
    (layout.config.lifecycle_day, layout.config.leap_wait) = (Day(LONG_DAY), LONG_DAY);
    layout.config.upload_lifetime = ms(3_600_000);
}

/// Puts a version that is locked for 50 minutes.
async fn add_retained(stage: &Stage) -> (Kept, Retention) {
    let owner = stage.client(READER);
    owner.lock_bucket(None).await.expect("all is well");
    let (kept, until_ms) = (stage.add().await, SimRuntime::right_ms() + 3_000_000);
    let retention = Retention { mode: RetentionMode::Compliance, until_ms };
    let lock = LockChange::Retention(Some(retention), Bypass::default());
    owner.change_lock(KEY, Some(kept.id), lock).await.expect("all is well");
    (kept, retention)
}

/// All must be there for half a day after `leap`, and go once the leap has lasted.
fn is_waited_out(leap: impl AsyncFn(&Stage) + Copy + Sync + 'static) {
    let scene = async move |stage: Stage| {
        let owner = stage.client(READER);
        let (kept, retention) = add_retained(&stage).await;
        let mut upload = owner.create_upload("upload", 40).await.expect("all is well");
        stage.set_rules([current_after(1000)]).await;
        sleep(ms(2000)).await;

        leap(&stage).await;
        sleep(LONG_DAY / 2).await;
        demand(stage.current().await, Ok(Some(kept.value)))?;
        demand(owner.put_part(&mut upload, 10).await, Ok(()))?;
        for node in [A, WRITER] {
            let refusal = Err(Error::Locked(Protection::Retention(retention)));
            demand(stage.client(node).delete_version(KEY, kept.id).await, refusal)?;
        }

        stage.set_rules([]).await;
        sleep(LONG_DAY * 3 / 2).await;
        demand(owner.put_part(&mut upload, 10).await, Err(Error::NoSuchUpload))?;
        demand(owner.delete_version(KEY, kept.id).await, Ok(()))
    };
    holds_with_and_thanks_to(with_long_days, Rule::ExpiryWaitsOutLeaps, enabled(scene));
}

#[test]
fn a_real_node_waits_for_a_whole_day() {
    assert_eq!(cairn_cluster::Config::default().leap_wait, Day::REAL.0);
}

#[test]
fn a_leap_is_waited_out_though_all_nodes_restart_with_it() {
    is_waited_out(async |stage| {
        stage.machines().iter().for_each(|it| stage.restart(it.id));
        set_all_clocks(stage, YEAR_MS);
    });
}

#[test]
fn a_leap_is_waited_out_by_a_node_that_has_lost_its_folder() {
    is_waited_out(async |stage| {
        let machine = stage.machine(WRITER);
        machine.crash(Crash::Power);
        machine.folder().replace(Files::default());
        machine.start();
        set_all_clocks(stage, YEAR_MS);
    });
}

#[test]
fn a_second_leap_gets_a_wait_of_its_own() {
    is_waited_out(async |stage| {
        set_all_clocks(stage, 20 * 60_000);
        sleep(LONG_DAY * 9 / 10).await;
        set_all_clocks(stage, YEAR_MS);
    });
}

#[test]
fn a_leap_is_waited_out_by_a_node_that_once_started_further_ahead() {
    is_waited_out(async |stage| {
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
    let scene = async |stage: Stage| {
        let (kept, _) = add_retained(&stage).await;
        sleep(ms(2000)).await;
        stage.machine(WRITER).crash(Crash::Power);
        set_all_clocks(&stage, 3_600_000);
        sleep(LONG_DAY * 5 / 4).await;
        stage.machine(WRITER).start();
        set_all_clocks(&stage, 3_600_000);
        sleep(ms(3000)).await;
        demand(stage.client(WRITER).delete_version(KEY, kept.id).await, Ok(()))
    };
    holds_with(with_long_days, enabled(scene));
}

/// Fails in words that are the same on every seed.
fn is_kept(what: &str, is_there: bool) -> Played {
    is_there.then_some(()).ok_or_else(|| Violation(format!("{what} is destroyed early")))
}

async fn is_still_locked(stage: &Stage, name: &str, id: VersionId) -> Played {
    match stage.client(WRITER).delete_version(name, id).await {
        Err(Error::Locked(_)) => Ok(()),
        deleted => demand(deleted, Ok(())).and(is_kept("a locked version", false)),
    }
}

#[test]
#[should_panic(expected = "all say: a locked version is destroyed early")]
fn known_issue_a_leap_that_lasts_over_a_day_ends_a_lock() {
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
#[should_panic(expected = "all say: a locked version is destroyed early")]
fn known_issue_nodes_with_no_count_and_no_dated_bucket_believe_a_leap() {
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
#[should_panic(expected = "all say: a locked version is destroyed early")]
fn known_issue_nodes_believe_a_leap_if_they_start_from_a_copy_of_the_map_with_no_bucket() {
    let scene = async |stage| a_lock_outlasts_all_but_the_disks(stage, true).await;
    holds_with(with_long_days, enabled(scene));
}

/// The clocks of all nodes but the `right` one are two years behind while `write` runs. It returns
/// once their way back, which is a leap ahead, has been waited out.
async fn while_behind<T>(stage: &Stage, right: Option<NodeId>, write: impl AsyncFn() -> T) -> T {
    sleep(ms(2000)).await;
    set_all_clocks(stage, -2 * YEAR_MS);
    right.into_iter().for_each(|it| stage.set_wall_error_ms(it, 0));
    sleep(ms(2000)).await;
    let written = write().await;
    set_all_clocks(stage, 0);
    sleep(LONG_DAY * 3).await;
    written
}

/// A node with the `right` clock must refuse `write` during the leap, and take it once the clocks are
/// back. With none, it is taken during the leap.
async fn written_around_a_leap<T>(
    stage: &Stage,
    right: Option<NodeId>,
    write: impl AsyncFn() -> Result<T, Error>,
) -> T {
    let retried = async || {
        if right.is_some() {
            assert_eq!(write().await.err(), Some(Error::Unavailable));
            set_all_clocks(stage, 0);
        }
        write().await.expect("all is well")
    };
    while_behind(stage, right, retried).await
}

async fn an_object_stays(stage: Stage, right: Option<NodeId>) -> Played {
    stage.set_rules([current_after(1000)]).await;
    let put = async || stage.client(WRITER).put("new", 200).await;
    let value = written_around_a_leap(&stage, right, put).await;
    let found = stage.client(READER).get("new").await.expect("all is well");
    is_kept("an object", found == Some(value))
}

async fn an_upload_stays(stage: Stage, right: Option<NodeId>) -> Played {
    let client = stage.client(WRITER);
    let create = async || client.create_upload("upload", 40).await;
    let mut upload = written_around_a_leap(&stage, right, create).await;
    let added = client.put_part(&mut upload, 10).await;
    is_kept("an upload", added != Err(Error::NoSuchUpload)).and(demand(added, Ok(())))?;
    if right.is_none() {
        // Its lag is rounded up, so it would outlast the finale.
        demand(client.abort(&upload).await, Ok(()))?;
    }
    Ok(())
}

async fn a_default_lock_stays(stage: Stage) -> Played {
    let client = stage.client(WRITER);
    client.lock_bucket(Some(365)).await.expect("all is well");
    let retried = async || {
        assert_eq!(client.put("new", 200).await, Err(Error::Unavailable));
        set_all_clocks(&stage, 0);
        client.put("new", 200).await.expect("the clocks are back")
    };
    while_behind(&stage, None, retried).await;
    is_still_locked(&stage, "new", client.known_ids("new").pop().expect("it was told")).await
}

async fn the_trash_stays(stage: Stage, right: Option<NodeId>) -> Played {
    let kept = stage.add().await;
    stage.set_rules([trash_bin(4, 0)]).await;
    sleep(LONG_DAY * 4).await;
    written_around_a_leap(&stage, right, async || stage.client(WRITER).delete(KEY).await).await;
    is_kept("an old version", stage.listed().await.expect("all is well").contains(&kept.id))
}

#[test]
fn a_new_object_stays_though_most_clocks_leap_back() {
    holds_with(with_long_days, enabled(async |it| an_object_stays(it, Some(WRITER)).await));
}

#[test]
fn a_new_upload_stays_though_most_clocks_leap_back() {
    holds_with(with_long_days, enabled(async |it| an_upload_stays(it, Some(WRITER)).await));
}

#[test]
fn no_default_lock_is_given_while_most_clocks_have_leapt_back() {
    let scene = async |stage: Stage| {
        let client = stage.client(WRITER);
        client.lock_bucket(Some(1)).await.expect("all is well");
        let put = while_behind(&stage, Some(WRITER), async || client.put("new", 200).await).await;
        demand((put, client.get("new").await), (Err(Error::Unavailable), Ok(None)))?;
        is_locked_for_a_day(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn the_trash_stays_though_most_clocks_leap_back() {
    holds_with(with_long_days, enabled(async |it| the_trash_stays(it, Some(WRITER)).await));
}

/// The count takes each return for a leap ahead, and so stays behind all the while.
#[test]
fn new_objects_and_uploads_stay_though_leaps_back_recur_for_over_a_day() {
    for is_upload in [false, true] {
        let scene = async move |stage: Stage| {
            sleep(ms(2000)).await;
            for _ in 0..2 {
                set_all_clocks(&stage, -2 * YEAR_MS);
                stage.set_wall_error_ms(WRITER, 0);
                sleep(ms(2000)).await;
                set_all_clocks(&stage, 0);
                sleep(LONG_DAY / 2).await;
            }
            match is_upload {
                true => an_upload_stays(stage, Some(WRITER)).await,
                false => an_object_stays(stage, Some(WRITER)).await,
            }
        };
        holds_with(with_long_days, enabled(scene));
    }
}

/// The other clocks leap back and return. The writer restarts with a count that has followed them.
async fn restart_after_a_leap_back(stage: &Stage, have_returned: bool) {
    sleep(ms(2000)).await;
    set_all_clocks(stage, -2 * YEAR_MS);
    stage.set_wall_error_ms(WRITER, 0);
    sleep(ms(2000)).await;
    if have_returned {
        set_all_clocks(stage, 0);
        sleep(ms(2000)).await;
    }
    stage.restart(WRITER);
    sleep(ms(2000)).await;
    set_all_clocks(stage, 0);
}

#[test]
fn no_default_lock_is_given_though_the_node_restarts_between_two_leaps_back() {
    for have_returned in [true, false] {
        let scene = async move |stage: Stage| {
            let client = stage.client(WRITER);
            client.lock_bucket(Some(1)).await.expect("all is well");
            restart_after_a_leap_back(&stage, have_returned).await;
            let put = async || client.put("new", 200).await;
            demand(while_behind(&stage, Some(WRITER), put).await, Err(Error::Unavailable))?;
            demand(client.get("new").await, Ok(None))?;
            is_locked_for_a_day(&stage).await
        };
        holds_with(with_long_days, enabled(scene));
    }
}

#[test]
fn a_new_object_stays_though_the_node_restarts_between_two_leaps_back() {
    for have_returned in [false, true] {
        let scene = async move |stage: Stage| {
            restart_after_a_leap_back(&stage, have_returned).await;
            an_object_stays(stage, Some(WRITER)).await
        };
        holds_with(with_long_days, enabled(scene));
    }
}

#[test]
fn a_new_object_stays_though_all_clocks_leap_back() {
    holds_with(with_long_days, enabled(async |it| an_object_stays(it, None).await));
}

#[test]
fn a_new_upload_stays_though_all_clocks_leap_back() {
    holds_with(with_long_days, enabled(async |it| an_upload_stays(it, None).await));
}

#[test]
fn a_default_lock_stays_though_all_clocks_leap_back() {
    holds_with(with_long_days, enabled(a_default_lock_stays));
}

#[test]
fn what_is_made_while_all_clocks_are_behind_goes_in_the_end() {
    let scene = async |stage: Stage| {
        let client = stage.client(WRITER);
        stage.set_rules([current_after(3)]).await;
        let make =
            async || (client.put("new", 200).await, client.create_upload("upload", 40).await);
        let (put, upload) = while_behind(&stage, None, make).await;
        put.expect("all is well");
        set_all_clocks(&stage, YEAR_MS / 3);
        sleep(LONG_DAY * 4).await;
        let added = client.put_part(&mut upload.expect("all is well"), 10).await;
        demand((client.get("new").await, added), (Ok(None), Err(Error::NoSuchUpload)))
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
#[should_panic(expected = "all say: an object is destroyed early")]
fn known_issue_a_leap_back_that_lasts_over_a_day_expires_a_new_object() {
    let scene = async |stage: Stage| {
        sleep(ms(2000)).await;
        set_all_clocks(&stage, -2 * YEAR_MS);
        sleep(LONG_DAY * 3 / 2).await;
        an_object_stays(stage, None).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
#[should_panic(expected = "all say: a locked version is destroyed early")]
fn known_issue_a_leap_back_that_lasts_over_a_day_ends_a_default_lock() {
    let scene = async |stage: Stage| {
        let client = stage.client(WRITER);
        client.lock_bucket(Some(365)).await.expect("all is well");
        sleep(ms(2000)).await;
        set_all_clocks(&stage, -2 * YEAR_MS);
        sleep(LONG_DAY * 3 / 2).await;
        if while_behind(&stage, None, async || client.put("new", 200).await).await.is_err() {
            client.put("new", 200).await.expect("the clocks are back");
        }
        is_still_locked(&stage, "new", client.known_ids("new").pop().expect("it was told")).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
#[should_panic(expected = "all say: an object is destroyed early")]
fn known_issue_during_the_upgrade_a_leap_back_of_all_clocks_expires_a_new_object() {
    let scene = async |stage: Stage| {
        let put = async || stage.client(WRITER).put("new", 200).await;
        let value = written_around_a_leap(&stage, None, put).await;
        // At this level days are real ones, so it takes a new rule to start a pass.
        stage.set_rules([current_after(365)]).await;
        sleep(LONG_DAY * 2).await;
        let found = stage.client(READER).get("new").await.expect("all is well");
        is_kept("an object", found == Some(value))
    };
    holds_with(during_the_upgrade, enabled(scene));
}

#[test]
fn the_trash_stays_though_all_clocks_leap_back() {
    holds_with(with_long_days, enabled(async |it| the_trash_stays(it, None).await));
}

/// Neither a leap back nor the mending of a leap ahead gives a put a wrong date.
#[test]
fn a_node_with_a_right_clock_gives_no_wrong_date_when_the_others_go_back() {
    for (before_ms, after_ms, restarts) in [(YEAR_MS, 0, false), (0, -YEAR_MS, true)] {
        let scene = async move |stage: Stage| {
            let client = stage.client(WRITER);
            set_all_clocks(&stage, before_ms);
            sleep(LONG_DAY * 3 / 2).await;
            stage.machines().iter().filter(|_| restarts).for_each(|it| stage.restart(it.id));
            set_all_clocks(&stage, after_ms);
            stage.set_wall_error_ms(WRITER, 0);
            sleep(LONG_DAY / 2).await;
            if after_ms != 0 {
                is_refused_a_date(&stage).await?;
                set_all_clocks(&stage, 0);
            }
            is_dated_rightly(&stage).await?;
            client.lock_bucket(Some(1)).await.expect("all is well");
            match after_ms {
                0 => is_locked_for_a_day_once_the_leap_back_has_lasted(&stage).await,
                _ => is_locked_for_a_day(&stage).await,
            }
        };
        holds_with(with_long_days, enabled(scene));
    }
}

/// All nodes are off for a year, and the clocks of all but the `right` ones come back far behind.
async fn return_from_an_outage(stage: &Stage, right: &[NodeId]) {
    sleep(ms(2000)).await;
    stage.machines().iter().for_each(|it| stage.restart(it.id));
    set_all_clocks(stage, -2 * YEAR_MS);
    right.iter().for_each(|&it| stage.set_wall_error_ms(it, YEAR_MS));
    sleep(LONG_DAY / 2).await;
}

#[test]
fn a_time_that_was_saved_before_an_outage_dates_no_put() {
    let scene = async |stage: Stage| {
        return_from_an_outage(&stage, &[WRITER]).await;
        is_refused_a_date(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn a_time_that_was_saved_before_an_outage_does_not_age_the_trash() {
    let scene = async |stage: Stage| {
        let kept = stage.add().await;
        stage.client(WRITER).delete_version(KEY, VersionId::Null).await.expect("all is well");
        stage.set_rules([trash_bin(100, 0)]).await;
        return_from_an_outage(&stage, &[A, B]).await;
        // The clocks that are behind are to date the marker.
        let unheard = stage.hold(WRITER, [B], "Reserve");
        stage.client(WRITER).delete(KEY).await.expect("all is well");
        drop(unheard);
        set_all_clocks(&stage, YEAR_MS);
        sleep(LONG_DAY * 4).await;
        is_kept("an old version", stage.listed().await.expect("all is well").contains(&kept.id))
    };
    holds_with(with_long_days, enabled(scene));
}

/// All clocks have long been a year ahead, and all but that of the writer are put right.
async fn leave_one_clock_ahead(stage: &Stage) {
    set_all_clocks(stage, YEAR_MS);
    sleep(LONG_DAY * 3 / 2).await;
    set_all_clocks(stage, 0);
    stage.set_wall_error_ms(WRITER, YEAR_MS);
    sleep(ms(2000)).await;
}

#[test]
fn the_last_wrong_clock_locks_no_version_for_too_long() {
    let scene = async |stage: Stage| {
        let client = stage.client(WRITER);
        client.lock_bucket(Some(1)).await.expect("all is well");
        leave_one_clock_ahead(&stage).await;
        let before = stage.listed().await;
        demand(client.put(KEY, 200).await, Err(Error::Unavailable))?;
        demand(client.put_if(KEY, 200, stage.unchanged().await).await, Err(Error::Unavailable))?;
        let mut upload = stage.client(READER).create_upload(KEY, 40).await.expect("all is well");
        stage.client(READER).put_part(&mut upload, 40).await.expect("all is well");
        demand(client.complete(upload.clone()).await, Err(Error::Unavailable))?;
        // It ages from the time that the clocks have left, so it would outlast the finale.
        stage.client(READER).abort(&upload).await.expect("all is well");
        demand(stage.listed().await, before)?;
        stage.set_wall_error_ms(WRITER, 0);
        is_locked_for_a_day_once_the_leap_back_has_lasted(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// Clocks that are put right look like clocks that leap back, which would shorten a default retention.
async fn is_locked_for_a_day_once_the_leap_back_has_lasted(stage: &Stage) -> Played {
    demand(stage.client(WRITER).put(KEY, 200).await, Err(Error::Unavailable))?;
    sleep(LONG_DAY).await;
    is_locked_for_a_day(stage).await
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

/// Every kind of write through the writer that would store a date fails, and stores nothing.
async fn is_refused_a_date(stage: &Stage) -> Played {
    let (client, before) = (stage.client(WRITER), stage.listed().await);
    let errors = [
        client.put(KEY, 200).await.err(),
        client.put_if(KEY, 200, stage.unchanged().await).await.err(),
        client.delete(KEY).await.err(),
        client.create_upload(KEY, 40).await.err(),
    ];
    demand((errors, stage.listed().await), ([Some(Error::Unavailable); 4], before))
}

#[test]
fn the_last_wrong_clock_dates_no_put() {
    let scene = async |stage: Stage| {
        leave_one_clock_ahead(&stage).await;
        is_refused_a_date(&stage).await?;
        demand(stage.client(READER).put(KEY, 200).await.err(), None)?;
        stage.set_wall_error_ms(WRITER, 0);
        is_dated_rightly(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}
