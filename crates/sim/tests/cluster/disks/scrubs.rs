//! When a disk is scrubbed unasked.

use cairn_cluster::{Operation, Upkeep};
use cairn_sim::cluster::machinery::executor::{now, sleep};
use cairn_sim::cluster::machinery::trace::counted;
use cairn_sim::cluster::{Layout, ms};

use crate::disks::full_disks::fill;
use crate::regressions::rot_at_a;
use crate::stage::{A, KEY, Stage, WRITER, holds_with};

fn as_in_production(layout: &mut Layout) {
    let Upkeep { scrub_every, first_scrub_after, .. } = Upkeep::default();
    layout.upkeep = Upkeep { scrub_every, first_scrub_after, ..layout.upkeep };
}

#[test]
fn rot_is_found_and_mended_within_six_minutes_of_a_restart() {
    holds_with(as_in_production, async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        stage.restart(A);
        sleep(ms(10_000)).await;
        rot_at_a(&stage).await;
        assert_eq!(counted("repairs"), 0);
        sleep(ms(350_000)).await;
        assert_eq!(counted("repairs"), 1, "the scrub has not found the rot");
        Ok(())
    });
}

#[test]
fn a_scrub_that_is_asked_for_during_a_pass_starts_that_again() {
    let a_step_a_minute = |layout: &mut Layout| {
        layout.geometry = cairn_store::Geometry {
            disk_bytes: 32 << 20,
            extent_bytes: 256 << 10,
            sector_bytes: 512,
            block_bytes: 16 << 10,
            flash_extents: 0,
        };
        layout.upkeep.scrub_bytes_per_second = Some((1 << 20) / 60);
    };
    holds_with(a_step_a_minute, async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        for name in 0..40 {
            stage.client(WRITER).put(&name.to_string(), 60_000).await.expect("all are well");
        }
        stage.order(Operation::Scrub).await?;
        sleep(ms(20_000)).await;
        rot_at_a(&stage).await;
        stage.order(Operation::Scrub).await?;
        sleep(ms(60_000)).await;
        assert_eq!(counted("repairs"), 1, "the scrub has not found the rot");
        Ok(())
    });
}

/// A's clock is wrong by `error_ms` for ten seconds after each start.
async fn rot_and_keep_restarting(stage: &Stage, error_ms: fn() -> i64) {
    sleep(ms(10_000)).await;
    rot_at_a(stage).await;
    for _ in 0..3 {
        stage.restart(A);
        let clock = stage.machine(A).life().expect("it has started").runtime;
        clock.set_wall_error_ms(error_ms());
        sleep(ms(10_000)).await;
        clock.set_wall_error_ms(0);
        sleep(ms(230_000)).await;
    }
}

fn is_mended_between_restarts(error_ms: fn() -> i64) {
    holds_with(as_in_production, async move |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        rot_and_keep_restarting(&stage, error_ms).await;
        assert_eq!(counted("repairs"), 1, "the scrub has not found the rot");
        Ok(())
    });
}

#[test]
fn a_disk_that_is_restarted_every_four_minutes_is_scrubbed() {
    is_mended_between_restarts(|| 0);
}

#[test]
fn once_a_pass_has_ended_a_disk_that_opens_is_left_in_peace_again() {
    holds_with(as_in_production, async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        sleep(ms(310_000)).await;
        rot_at_a(&stage).await;
        stage.restart(A);
        sleep(ms(30_000)).await;
        assert_eq!(counted("repairs"), 0);
        Ok(())
    });
}

/// As on a machine whose clock has no battery, and is set only after the disk has opened.
#[test]
fn a_disk_that_is_restarted_every_four_minutes_is_scrubbed_though_it_always_opens_at_one_time() {
    is_mended_between_restarts(|| -(now().as_millis() as i64));
}

#[test]
fn a_full_disk_that_is_restarted_every_four_minutes_is_scrubbed() {
    holds_with(as_in_production, async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        sleep(ms(100)).await;
        fill(&stage, A, 0).await;
        rot_and_keep_restarting(&stage, || 0).await;
        let (replica, key) = (stage.machine(A).replicas().remove(0), stage.store_key(KEY));
        let stat = stage.machine(A).perform(move |_| replica.store.stat(key)).await;
        let is_known = stat.and_then(|it| it.ok()?).is_some_and(|it| it.is_damaged());
        assert!(is_known || counted("repairs") == 1, "the scrub has not found the rot");
        stage.client(WRITER).delete(KEY).await.expect("a full disk takes deletes");
        Ok(())
    });
}
