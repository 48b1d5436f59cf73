//! What clients see of hard disks that shed load.

use std::time::Duration;

use cairn_map::DiskId;
use tokio::time::sleep;

use super::stage::{SEEK, Stage, WINDOW, body, timed};
use super::world::Fate;
use crate::policy::Work;
use crate::policy::tuning::FIRST_READ_DEPTH;
use crate::{Config, Error};

async fn hard_disks(cache_bytes: u64) -> Stage {
    let stage = Stage::with(3, vec![[1, 2, 3]], Config { cache_bytes, ..Stage::config() }).await;
    stage.put("short", &body(1, 100)).await.unwrap();
    stage.seek("short").await;
    for _ in 0..3 {
        stage.put("long", &body(2, 2 * WINDOW)).await.unwrap();
    }
    stage
}

/// Runs `meanwhile` once each of `disks` has had a standing queue of `work` for four seconds.
async fn overloaded(stage: &Stage, disks: &[u32], work: Work, meanwhile: impl Future<Output = ()>) {
    let replica = |&disk: &u32| stage.servers[disk as usize - 1].replica(DiskId(disk)).unwrap();
    let (replicas, node) = (Vec::from_iter(disks.iter().map(replica)), &stage.client.node);
    let enter = |_| Vec::from_iter(replicas.iter().map(|it| it.load.enter(work, 1, node.now())));
    let _standing = Vec::from_iter((0..FIRST_READ_DEPTH).map(enter));
    for next in Vec::from_iter((0..40).map(enter)) {
        sleep(Duration::from_millis(100)).await;
        next.into_iter().for_each(|it| it.finish(node.now()));
    }
    meanwhile.await;
}

#[tokio::test(start_paused = true)]
async fn a_get_that_only_overloaded_disks_could_read_is_refused_at_once() {
    for (disks, is_served) in [(&[1, 2][..], true), (&[2, 3], true), (&[1, 2, 3], false)] {
        let stage = hard_disks(0).await;
        overloaded(&stage, disks, Work::FirstRead, async {
            let (got, took) = timed(stage.get("short")).await;
            assert_eq!(got, is_served.then(|| body(1, 100)).ok_or(Error::Overloaded));
            assert!(is_served || took < SEEK, "{took:?}");
        })
        .await;
        assert_eq!(stage.get("short").await, Ok(body(1, 100)));
        assert_eq!(stage.count("behind_waits"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_disks_still_serve_what_is_cached() {
    let stage = hard_disks(1 << 20).await;
    stage.get("short").await.unwrap();
    overloaded(&stage, &[1, 2, 3], Work::FirstRead, async {
        assert_eq!(stage.get("short").await, Ok(body(1, 100)));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_of_later_windows_keeps_out_long_gets_and_no_others() {
    let stage = hard_disks(0).await;
    overloaded(&stage, &[1, 2, 3], Work::LaterRead, async {
        assert_eq!(stage.get("long").await, Err(Error::Overloaded));
        assert_eq!(stage.get("short").await, Ok(body(1, 100)));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_large_put_whose_quorum_needs_an_overloaded_disk_is_refused_and_stores_nothing() {
    let third_is = |fate| vec![(3, "", fate)];
    for size_bytes in [WINDOW / 2, 2 * WINDOW] {
        for (disks, obstacles, is_served) in [
            (&[1][..], Vec::new(), true),
            (&[1, 2], Vec::new(), false),
            (&[1], third_is(Fate::Refused), false),
            (&[1], third_is(Fate::Ignored), false),
        ] {
            let (stage, new) = (hard_disks(0).await, body(3, size_bytes));
            let put_bytes = || [1, 2, 3].map(|disk| stage.store(disk).stats().put_bytes);
            overloaded(&stage, disks, Work::Write, async {
                stage.obstruct(&obstacles);
                let (before, put) = (put_bytes(), stage.put("new", &new).await);
                assert_eq!(put.err(), (!is_served).then_some(Error::Overloaded));
                assert_eq!(put_bytes() != before, is_served);
                stage.obstruct(&[]);
                stage.put("small", &body(4, 100)).await.unwrap();
            })
            .await;
            assert_eq!(stage.get("new").await.is_ok(), is_served);
            stage.put("new", &new).await.unwrap();
            assert_eq!(stage.get("new").await, Ok(new));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn while_commits_are_quick_only_a_put_of_more_than_a_window_asks_first() {
    let stage = Stage::new().await;
    for size_bytes in [WINDOW, WINDOW, WINDOW, 2 * WINDOW] {
        stage.put("long", &body(2, size_bytes)).await.unwrap();
        assert_eq!(stage.calls("MayPut").await.is_empty(), size_bytes == WINDOW);
    }
}
