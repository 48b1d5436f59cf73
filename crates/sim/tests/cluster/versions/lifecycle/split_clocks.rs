//! Some of the clocks in reach are wrong, and at most half. A default retention is as long as it should be.

use cairn_cluster::{Operation, Protection, VersionId};
use cairn_sim::cluster::Crash;
use cairn_sim::cluster::machinery::SimRuntime;

use super::leaps::{
    LONG_DAY, YEAR_MS, accept_time, during_the_upgrade, is_dated_rightly, is_locked_for_a_day,
    set_all_clocks, with_long_days,
};
use super::*;

/// `A` hears no clock but that of `B`, for as long as the result is kept.
async fn leave_two_clocks(stage: &Stage) -> impl Sized {
    sleep(ms(2000)).await;
    (stage.cut(A, [C]), stage.hold(A, [WRITER, READER], "Clock"))
}

/// Puts through `A`, and gives the hours from now for which a delete through `A` is refused.
async fn locked_hours(stage: &Stage) -> Result<u64, Error> {
    let id = put_version(stage).await?;
    refused_hours(stage, id).await
}

async fn put_version(stage: &Stage) -> Result<VersionId, Error> {
    let client = stage.client(A);
    client.put(KEY, 200).await?;
    Ok(client.known_ids(KEY).pop().expect("it was told"))
}

async fn refused_hours(stage: &Stage, id: VersionId) -> Result<u64, Error> {
    match stage.client(A).delete_version(KEY, id).await {
        Err(Error::Locked(Protection::Retention(it))) => Ok(hours_until(it.until_ms)),
        deleted => deleted.map(|()| 0),
    }
}

fn hours_until(time_ms: u64) -> u64 {
    (time_ms + 60_000).saturating_sub(SimRuntime::right_ms()) / 3_600_000
}

/// The same, as a listing shows it.
async fn listed_hours(stage: &Stage) -> Result<u64, Error> {
    let client = stage.client(A);
    client.put(KEY, 200).await?;
    let versions = client.list_versions(KEY, 1).await.expect("two members are well");
    Ok(versions[KEY][0].lock().retention.map_or(0, |it| hours_until(it.until_ms)))
}

#[test]
fn one_of_two_clocks_that_leaps_does_not_change_a_default_retention() {
    for (node, error_ms) in [(B, YEAR_MS), (A, YEAR_MS), (B, -YEAR_MS), (A, -YEAR_MS)] {
        let scene = async move |stage: Stage| {
            stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
            is_dated_rightly(&stage).await?;
            let earlier = put_version(&stage).await.expect("all is well");
            let _cut = leave_two_clocks(&stage).await;
            stage.set_wall_error_ms(node, error_ms);
            sleep(ms(2000)).await;
            if node == A {
                // This comes first, as a delete by id would wait for the put that is refused.
                demand(refused_hours(&stage, earlier).await, Ok(24))?;
                demand(listed_hours(&stage).await, Err(Error::WrongClocks))?;
                stage.set_wall_error_ms(A, 0);
                demand(listed_hours(&stage).await, Ok(24))
            } else {
                demand(locked_hours(&stage).await, Ok(24))
            }
        };
        holds_with(with_long_days, enabled(scene));
    }
}

/// To `A` this looks like the scene above, in which its own clock leaps.
#[test]
fn a_clock_that_is_put_right_is_not_overruled_by_the_only_other() {
    for error_ms in [-YEAR_MS, YEAR_MS] {
        let scene = async move |stage: Stage| {
            stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
            set_all_clocks(&stage, error_ms);
            accept_time(&stage).await;
            let _cut = leave_two_clocks(&stage).await;
            stage.set_wall_error_ms(A, 0);
            sleep(ms(2000)).await;
            demand(listed_hours(&stage).await, Err(Error::WrongClocks))
        };
        holds_with(with_long_days, enabled(scene));
    }
}

#[test]
#[should_panic(expected = "all say: a put is refused")]
fn known_issue_during_the_upgrade_one_of_two_clocks_that_leaps_ahead_stops_puts() {
    let scene = async |stage: Stage| {
        stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
        let _cut = leave_two_clocks(&stage).await;
        stage.set_wall_error_ms(B, YEAR_MS);
        sleep(ms(2000)).await;
        match listed_hours(&stage).await {
            Err(Error::WrongClocks) => Err(Violation("a put is refused".into())),
            hours => demand(hours, Ok(24)),
        }
    };
    holds_with(during_the_upgrade, enabled(scene));
}

#[test]
#[should_panic(expected = "all say: a delete by id gets no answer")]
fn known_issue_a_put_that_is_refused_for_split_clocks_stops_a_delete_by_id() {
    let scene = async |stage: Stage| {
        stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
        is_dated_rightly(&stage).await?;
        let earlier = put_version(&stage).await.expect("all is well");
        let _cut = leave_two_clocks(&stage).await;
        stage.set_wall_error_ms(A, YEAR_MS);
        sleep(ms(2000)).await;
        demand(refused_hours(&stage, earlier).await, Ok(24))?;
        demand(listed_hours(&stage).await, Err(Error::WrongClocks))?;
        match refused_hours(&stage, earlier).await {
            Err(Error::Unavailable) => Err(Violation("a delete by id gets no answer".into())),
            hours => demand(hours, Ok(24)),
        }
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn clocks_that_leap_ahead_for_a_moment_prolong_no_default_retention() {
    let scene = async |stage: Stage| {
        stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
        sleep(ms(2000)).await;
        set_all_clocks(&stage, YEAR_MS);
        let hours = listed_hours(&stage).await;
        set_all_clocks(&stage, 0);
        demand(hours, Err(Error::WrongClocks))?;
        demand(listed_hours(&stage).await, Ok(24))
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn two_of_five_clocks_that_are_ahead_give_no_default_retention() {
    let scene = async |stage: Stage| {
        stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
        sleep(ms(2000)).await;
        [A, B].into_iter().for_each(|it| stage.set_wall_error_ms(it, YEAR_MS));
        sleep(ms(2000)).await;
        let _unheard = stage.hold(A, [C], "Reserve");
        demand(listed_hours(&stage).await, Ok(24))?;
        set_all_clocks(&stage, 0);
        demand(locked_hours(&stage).await, Ok(24))
    };
    holds_with(with_long_days, enabled(scene));
}

/// Has `spares` more nodes join, stops `READER` if it `is_away`, and sets the clocks of `wrong`. Puts through
/// `A` then hear only `B` vote, and each must give `hours`.
fn holds_among_many(
    spares: usize,
    is_away: bool,
    (wrong, error_ms): (&'static [NodeId], i64),
    hours: Result<u64, Error>,
) {
    let scene = async move |stage: Stage| {
        for _ in 0..spares {
            stage.add_node(0).await?;
        }
        stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
        sleep(ms(2000)).await;
        if is_away {
            stage.machine(READER).crash(Crash::Process);
        }
        wrong.iter().for_each(|&it| stage.set_wall_error_ms(it, error_ms));
        let unheard = stage.hold(A, [C], "Reserve");
        for _ in 0..10 {
            sleep(ms(500)).await;
            demand(listed_hours(&stage).await, hours)?;
        }
        drop(unheard);
        set_all_clocks(&stage, 0);
        if is_away {
            stage.machine(READER).start();
        }
        demand(locked_hours(&stage).await, Ok(24))
    };
    holds_with(with_long_days, enabled(scene));
}

#[test]
fn two_of_five_clocks_that_are_ahead_give_no_default_retention_while_a_right_one_is_away() {
    holds_among_many(0, true, (&[A, B], YEAR_MS), Err(Error::WrongClocks));
}

#[test]
fn three_of_seven_clocks_that_are_ahead_give_no_default_retention() {
    holds_among_many(2, false, (&[A, B, WRITER], YEAR_MS), Ok(24));
}

#[test]
fn three_of_seven_clocks_that_are_ahead_give_no_default_retention_while_a_right_one_is_away() {
    holds_among_many(2, true, (&[A, B, WRITER], YEAR_MS), Err(Error::WrongClocks));
}

#[test]
fn two_of_five_clocks_that_are_behind_stop_no_put_while_a_right_one_is_away() {
    holds_among_many(0, true, (&[C, WRITER], -YEAR_MS), Ok(24));
}

/// Plays `check` while the partition moves between the disks of `B`, whose clock is the only other.
fn holds_in_a_move(error_ms: i64, check: impl AsyncFn(&Stage) -> Played + Copy + Sync + 'static) {
    let scene = async move |stage: Stage| {
        stage.client(A).lock_bucket(Some(1)).await.expect("all is well");
        let _round = stage.hold_change(B, "FinishRound");
        let mut holders = stage.holders(KEY).into_iter();
        let leaver = holders.find(|&it| stage.map().seated(it).node == B).expect("B has a seat");
        stage.order(Operation::Drain(vec![leaver])).await?;
        let is_moving = || stage.map().moving().next().is_some();
        until("B's other disk is joining", is_moving).await?;
        let _cut = leave_two_clocks(&stage).await;
        stage.set_wall_error_ms(B, error_ms);
        sleep(ms(2000)).await;
        check(&stage).await?;
        demand(is_moving(), true)
    };
    let layout = |layout: &mut Layout| {
        with_long_days(layout);
        layout.drives = 2;
    };
    holds_with(layout, enabled(scene));
}

#[test]
fn a_wrong_clock_counts_once_while_a_partition_moves_between_its_nodes_disks() {
    for error_ms in [YEAR_MS, -14 * 60_000] {
        holds_in_a_move(error_ms, async |stage| demand(listed_hours(stage).await, Ok(24)));
    }
}

#[test]
#[should_panic(expected = "all say: a delete by id gets no answer")]
fn known_issue_a_delete_by_id_fails_in_a_move_within_a_node_while_a_member_is_cut_off() {
    holds_in_a_move(YEAR_MS, async |stage| match locked_hours(stage).await {
        Err(Error::Unavailable) => Err(Violation("a delete by id gets no answer".into())),
        hours => demand(hours, Ok(24)),
    });
}

#[test]
fn a_node_that_starts_into_a_split_gives_no_date_until_it_hears_a_count_or_a_third_clock() {
    for days in [Some(1), None] {
        let scene = async move |stage: Stage| {
            let client = stage.client(A);
            client.lock_bucket(days).await.expect("all is well");
            let cut = leave_two_clocks(&stage).await;
            let uncounted = stage.hold(A, [B, WRITER, READER], "TimeCount");
            stage.set_wall_error_ms(B, YEAR_MS);
            stage.restart(A);
            sleep(LONG_DAY / 2).await;
            let errors =
                [client.put(KEY, 200).await.err(), client.create_upload(KEY, 40).await.err()];
            demand(errors, [Some(Error::WrongClocks); 2])?;
            if days.is_some() {
                drop(cut)
            } else {
                drop(uncounted)
            }
            sleep(ms(2000)).await;
            client.put(KEY, 200).await.expect("the tie is broken");
            are_all_dates_right(&stage).await
        };
        holds_with(with_long_days, enabled(scene));
    }
}

#[test]
fn a_node_that_starts_beside_one_right_clock_takes_puts() {
    let scene = async |stage: Stage| {
        let _cut = leave_two_clocks(&stage).await;
        stage.restart(A);
        sleep(LONG_DAY / 2).await;
        stage.client(A).put(KEY, 200).await.expect("two members are well");
        are_all_dates_right(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}

async fn are_all_dates_right(stage: &Stage) -> Played {
    let versions = stage.client(A).list_versions(KEY, 10).await.expect("two members are well");
    let errors_ms =
        versions[KEY].iter().map(|it| it.attributes.modified_ms.abs_diff(SimRuntime::right_ms()));
    demand(errors_ms.max().map(|it| it / 60_000), Some(0))
}

#[test]
fn a_date_in_the_future_does_not_prolong_the_retention_of_later_versions() {
    let scene = async |stage: Stage| {
        set_all_clocks(&stage, YEAR_MS);
        accept_time(&stage).await;
        stage.add().await;
        stage.client(WRITER).lock_bucket(Some(1)).await.expect("all is well");
        set_all_clocks(&stage, 0);
        demand(stage.client(WRITER).put(KEY, 200).await, Err(Error::WrongClocks))?;
        accept_time(&stage).await;
        is_locked_for_a_day(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}
