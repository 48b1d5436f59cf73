//! All clocks leap ahead, and nothing is destroyed for it: no object, no upload and no locked version.

use cairn_cluster::{Bypass, LockChange, Protection, Retention};
use cairn_map::RetentionMode;
use cairn_sim::cluster::machinery::SimRuntime;
use cairn_sim::cluster::{Crash, Files};

use super::*;

/// Long enough for a restart.
const LONG_DAY: Duration = ms(12_000);
const YEAR_MS: i64 = 365 * 24 * 3_600_000;

fn set_all_clocks(stage: &Stage, error_ms: i64) {
    stage.machines().iter().for_each(|it| stage.set_wall_error_ms(it.id, error_ms));
}

fn with_long_days(layout: &mut Layout) {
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
