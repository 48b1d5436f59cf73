//! The pace at which a hard disk takes in new partitions.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};

use super::world::World;
use crate::Runtime;
use crate::policy::Intake;

const MIB: u64 = 1 << 20;

#[tokio::test(start_paused = true)]
async fn copies_slow_down_as_the_slack_shrinks_and_never_stop() {
    for (slack_mib, seconds) in [(100_000, 0), (100, 16), (0, 400)] {
        let (world, intake) = (World::new(), Intake::default());
        join_all((0..10).map(|_| intake.wait(&*world, 10 * MIB, || slack_mib * MIB))).await;
        assert_eq!(world.now().0.as_secs(), seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_wait_speed_up_once_there_is_slack() {
    let (world, intake, slack_bytes) = (World::new(), Intake::default(), Cell::new(0));
    let copies = join_all((0..200).map(|_| intake.wait(&*world, MIB / 4, || slack_bytes.get())));
    let collect = async {
        world.sleep(Duration::from_millis(1500)).await;
        slack_bytes.set(u64::MAX);
    };
    join(copies, collect).await;
    assert_eq!(world.now().0.as_secs(), 2);
}

#[tokio::test(start_paused = true)]
async fn copies_cannot_fill_a_small_flash_area_in_the_time_that_it_takes_to_empty_one() {
    for (area_mib, is_paced) in [(40, true), (1536, false)] {
        let (world, intake) = (World::new(), Intake::default());
        let slack_bytes = || Intake::slack_of_flash(area_mib * MIB, 10);
        join_all((0..20).map(|_| intake.wait(&*world, MIB, slack_bytes))).await;
        assert_eq!(world.now().0 > Duration::from_secs(5), is_paced);
    }
}
