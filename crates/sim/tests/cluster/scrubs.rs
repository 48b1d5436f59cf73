//! When a disk is scrubbed unasked.

use cairn_cluster::Upkeep;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace::counted;
use cairn_sim::cluster::{Layout, ms};

use crate::regressions::rot_at_a;
use crate::stage::{A, KEY, WRITER, holds_with};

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
fn a_disk_that_is_restarted_every_four_minutes_is_scrubbed() {
    holds_with(as_in_production, async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        sleep(ms(10_000)).await;
        rot_at_a(&stage).await;
        for _ in 0..3 {
            stage.restart(A);
            sleep(ms(240_000)).await;
        }
        assert_eq!(counted("repairs"), 1, "the scrub has not found the rot");
        Ok(())
    });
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
