//! The clocks go back. They date nothing until they return, or an operator accepts them.

use cairn_sim::cluster::Crash;

use super::leaps::{
    LONG_DAY, YEAR_MS, accept_time, add_retained, at_level_3, during_the_upgrade, is_dated_rightly,
    is_kept, is_locked_for_a_day, is_still_locked, set_all_clocks, warnings, with_long_days,
};
use super::*;

/// The clocks of all nodes but the `right` one are two years behind for over a day. `write` must be refused
/// all the while, and taken once they are back. An operator then accepts them, and three days pass.
async fn written_around_a_leap<T>(
    stage: &Stage,
    right: Option<NodeId>,
    write: impl AsyncFn() -> Result<T, Error>,
) -> T {
    sleep(ms(2000)).await;
    set_all_clocks(stage, -2 * YEAR_MS);
    right.into_iter().for_each(|it| stage.set_wall_error_ms(it, 0));
    for pause in [Duration::ZERO, ms(2000), LONG_DAY * 3 / 2] {
        sleep(pause).await;
        assert_eq!(write().await.err(), Some(Error::WrongClocks));
    }
    assert_eq!(warnings(stage), 5);
    set_all_clocks(stage, 0);
    let written = write().await.expect("the clocks are back");
    accept_time(stage).await;
    sleep(LONG_DAY * 3).await;
    written
}

async fn an_object_stays(stage: Stage, right: Option<NodeId>) -> Played {
    let put = async || stage.client(WRITER).put("new", 200).await;
    stage.set_rules([current_after(1000)]).await;
    let value = written_around_a_leap(&stage, right, put).await;
    // Below level 3 days are real ones, so it takes a new rule to start a pass.
    stage.set_rules([current_after(365)]).await;
    sleep(LONG_DAY).await;
    let found = stage.client(READER).get("new").await.expect("all is well");
    is_kept("an object", found == Some(value))
}

async fn an_upload_stays(stage: Stage, right: Option<NodeId>) -> Played {
    let client = stage.client(WRITER);
    let create = async || client.create_upload("upload", 40).await;
    let mut upload = written_around_a_leap(&stage, right, create).await;
    demand(client.put_part(&mut upload, 10).await, Ok(()))
}

async fn a_default_lock_stays(stage: Stage, right: Option<NodeId>) -> Played {
    let client = stage.client(WRITER);
    client.lock_bucket(Some(1)).await.expect("all is well");
    written_around_a_leap(&stage, right, async || client.put("new", 200).await).await;
    is_still_locked(&stage, "new", client.known_ids("new").pop().expect("it was told")).await?;
    is_locked_for_a_day(&stage).await
}

async fn the_trash_stays(stage: Stage, right: Option<NodeId>) -> Played {
    let kept = stage.add().await;
    stage.set_rules([trash_bin(4, 0)]).await;
    sleep(LONG_DAY * 4).await;
    written_around_a_leap(&stage, right, async || stage.client(WRITER).delete(KEY).await).await;
    is_kept("an old version", stage.listed().await.expect("all is well").contains(&kept.id))
}

/// Whether or not the writer's own clock stays right.
fn holds_either_way(scene: impl AsyncFn(Stage, Option<NodeId>) -> Played + Copy + Sync + 'static) {
    for right in [Some(WRITER), None] {
        holds_with(with_long_days, enabled(async move |it| scene(it, right).await));
    }
}

#[test]
fn a_new_object_stays_though_the_clocks_leap_back() {
    holds_either_way(an_object_stays);
}

#[test]
fn a_new_object_stays_though_the_clocks_leap_back_during_an_upgrade() {
    for layout in [during_the_upgrade, at_level_3] {
        holds_with(layout, enabled(async |it| an_object_stays(it, None).await));
    }
}

#[test]
fn a_new_upload_stays_though_the_clocks_leap_back() {
    holds_either_way(an_upload_stays);
}

#[test]
fn a_default_lock_stays_though_the_clocks_leap_back() {
    holds_either_way(a_default_lock_stays);
}

#[test]
fn the_trash_stays_though_the_clocks_leap_back() {
    holds_either_way(the_trash_stays);
}

#[test]
fn all_stays_though_leaps_back_recur_and_the_node_restarts_between_them() {
    for (have_returned, is_locked) in [(false, false), (false, true), (true, false), (true, true)] {
        let scene = async move |stage: Stage| {
            set_all_clocks(&stage, -2 * YEAR_MS);
            sleep(LONG_DAY / 2).await;
            if have_returned {
                set_all_clocks(&stage, 0);
                sleep(ms(2000)).await;
            }
            stage.restart(WRITER);
            sleep(ms(2000)).await;
            set_all_clocks(&stage, 0);
            match is_locked {
                true => a_default_lock_stays(stage, Some(WRITER)).await,
                false => an_object_stays(stage, Some(WRITER)).await,
            }
        };
        holds_with(with_long_days, enabled(scene));
    }
}

#[test]
fn a_small_step_back_stops_no_put_and_shortens_no_default_retention() {
    let scene = async |stage: Stage| {
        stage.client(WRITER).lock_bucket(Some(1)).await.expect("all is well");
        set_all_clocks(&stage, -10 * 60_000);
        sleep(ms(2000)).await;
        is_locked_for_a_day(&stage).await
    };
    holds_with(with_long_days, enabled(scene));
}

/// Every kind of write through `node` that would store a date fails, and stores nothing.
pub(super) async fn is_refused_a_date(stage: &Stage, node: NodeId) -> Played {
    let (client, before) = (stage.client(node), stage.listed().await);
    let errors = [
        client.put(KEY, 200).await.err(),
        client.put_if(KEY, 200, stage.unchanged().await).await.err(),
        client.delete(KEY).await.err(),
        client.create_upload(KEY, 40).await.err(),
    ];
    demand((errors, stage.listed().await), ([Some(Error::WrongClocks); 4], before))
}

/// An operator has accepted clocks that were a year ahead. All but that of the writer are then put right.
#[test]
fn a_count_that_is_ahead_stops_writes_until_an_operator_moves_it_back() {
    for layout in [with_long_days, at_level_3, during_the_upgrade] {
        let scene = async |stage: Stage| {
            let client = stage.client(WRITER);
            client.lock_bucket(Some(1)).await.expect("all is well");
            let mut upload = client.create_upload(KEY, 40).await.expect("all is well");
            client.put_part(&mut upload, 40).await.expect("all is well");
            stage
                .set_rules([LifecycleRule { upload_days: Some(9_999_999), ..lone_markers() }])
                .await;
            set_all_clocks(&stage, YEAR_MS);
            accept_time(&stage).await;
            set_all_clocks(&stage, 0);
            stage.set_wall_error_ms(WRITER, YEAR_MS);
            sleep(LONG_DAY * 2).await;
            for node in [WRITER, READER] {
                is_refused_a_date(&stage, node).await?;
            }
            demand(client.complete(upload.clone()).await, Err(Error::WrongClocks))?;

            accept_time(&stage).await;
            sleep(ms(2000)).await;
            demand(warnings(&stage), 0)?;
            client.abort(&upload).await.expect("all is well");
            is_dated_rightly(&stage).await?;
            is_locked_for_a_day(&stage).await
        };
        holds_with(layout, enabled(scene));
    }
}

#[test]
fn a_node_that_was_away_does_not_bring_back_a_count_that_an_operator_has_moved_back() {
    let scene = async |stage: Stage| {
        set_all_clocks(&stage, YEAR_MS);
        accept_time(&stage).await;
        sleep(ms(2000)).await;
        [WRITER, READER].into_iter().for_each(|it| stage.machine(it).crash(Crash::Power));
        set_all_clocks(&stage, 0);
        accept_time(&stage).await;
        sleep(ms(2000)).await;
        [WRITER, READER, A].into_iter().for_each(|it| stage.restart(it));
        stage.until_whole().await?;
        is_dated_rightly(&stage).await?;
        let (kept, _) = add_retained(&stage).await;
        set_all_clocks(&stage, YEAR_MS);
        sleep(ms(2000)).await;
        is_still_locked(&stage, KEY, kept.id).await
    };
    holds_with(with_long_days, enabled(scene));
}
