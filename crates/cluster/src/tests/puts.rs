use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use cairn_map::{Change, DiskId, PartitionId, Presence};
use cairn_store::{Block, Version};
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, timed};
use super::world::{Fate, HOP};
use crate::message::{LeaseId, Op};
use crate::{Config, Error, key};

const SIZES: [usize; 7] = [0, 1, WINDOW - 1, WINDOW, WINDOW + 1, 2 * WINDOW, 9 * WINDOW + 7];

#[tokio::test(start_paused = true)]
async fn objects_of_every_size_reach_all_three_replicas() {
    let stage = Stage::new().await;
    for size in SIZES {
        let bytes = body(size as u64, size);
        let info = stage.put("k", &bytes).await.unwrap();
        assert_eq!(stage.get("k").await, Ok(bytes));
        for disk in 1..=3 {
            assert_eq!(stage.stat(disk, "k").await.unwrap().version, info.version);
        }
    }
    assert_eq!(stage.count("behind_waits"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_small_put_takes_two_votes_and_three_commits() {
    let stage = Stage::on_physical_machines().await;
    stage.put("k", &body(1, 100)).await.unwrap();
    assert_eq!(stage.calls("").await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_down_no_write_is_acknowledged() {
    let stage = Stage::new().await;
    stage.down(&[1, 2]);
    assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::Unavailable));
    assert_eq!(stage.put("k", &body(1, 9 * WINDOW)).await, Err(Error::Unavailable));
    assert_eq!(stage.client.delete(&stage.bucket, "absent").await, Err(Error::Unavailable));
    stage.obstruct(&[(1, "Commit", Fate::Ignored), (2, "Commit", Fate::Ignored)]);
    assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_silent_replica_is_put_on_record_once_and_then_not_waited_for() {
    let stage = Stage::new().await;
    stage.obstruct(&[(3, "", Fate::Ignored)]);
    stage.put("k", &body(1, 10)).await.unwrap();
    assert!(stage.is_behind(3));
    let epoch = stage.client.node.map().epoch();
    for size in [10, 9 * WINDOW] {
        let (outcome, took) = timed(stage.put("k", &body(2, size))).await;
        assert!(outcome.is_ok() && took < Stage::config().behind_after / 2, "{took:?}");
    }
    assert_eq!(stage.client.node.map().epoch(), epoch);
}

#[tokio::test(start_paused = true)]
async fn with_the_registry_down_a_write_needs_all_three() {
    let stage = Stage::new().await;
    stage.world.registry_down.store(true, Relaxed);
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.down(&[3]);
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
    assert_eq!(stage.put("k", &body(2, 10)).await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_put_waits_for_the_flush_of_a_third_replica_that_is_a_little_slower() {
    let stage = Stage::new().await;
    let delay = Stage::config().behind_after / 4;
    stage.slow_disk(3, delay);
    let (outcome, took) = timed(stage.put("k", &body(1, 10))).await;
    assert!(outcome.is_ok() && took >= delay, "{took:?}");
    assert!(!stage.is_behind(3));
}

#[tokio::test(start_paused = true)]
async fn a_third_replica_that_is_slow_to_flush_is_put_on_record_and_costs_one_delay() {
    let stage = Stage::new().await;
    stage.slow_disk(3, Duration::from_secs(2));
    let (outcome, took) = timed(stage.put("k", &body(1, 10))).await;
    assert!(outcome.is_ok() && took < Stage::config().behind_after * 2, "{took:?}");
    assert!(stage.is_behind(3));
    let (outcome, took) = timed(stage.put("k", &body(2, 10))).await;
    assert!(outcome.is_ok() && took < Duration::from_millis(50), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_third_replica_whose_commit_waits_for_room_is_put_on_record() {
    let stage = Stage::new().await;
    stage.slow_disk(3, Duration::from_secs(2));
    let _cramping = stage.cramp(3);
    stage.put("k", &body(2, 10)).await.unwrap();
    assert!(stage.is_behind(3));
}

#[tokio::test(start_paused = true)]
async fn a_slow_third_replica_is_left_behind_and_a_slightly_slower_one_is_not() {
    let stage = Stage::new().await;
    let bytes = body(1, 40 * WINDOW);
    stage.obstruct(&[(3, "Append", Fate::Delayed(Duration::from_millis(2)))]);
    stage.put("k", &bytes).await.unwrap();
    assert!(!stage.is_behind(3));

    stage.obstruct(&[(3, "Append", Fate::Delayed(Duration::from_millis(100)))]);
    let (outcome, took) = timed(stage.put("k", &bytes)).await;
    assert!(outcome.is_ok() && took < Duration::from_secs(1), "{took:?}");
    assert!(stage.is_behind(3));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_behind_is_left_by_streams_only_while_it_is_slow() {
    let stage = Stage::new().await;
    let bytes = body(1, 10 * WINDOW);
    stage.obstruct(&[(3, "Append", Fate::Delayed(Duration::from_millis(300)))]);
    stage.put("k", &bytes).await.unwrap();
    let (outcome, took) = timed(stage.put("k", &bytes)).await;
    assert!(outcome.is_ok() && took < Stage::config().behind_after / 2, "{took:?}");

    stage.obstruct(&[(3, "Append", Fate::Delayed(Duration::from_millis(2)))]);
    sleep(Stage::config().breaker_cooldown).await;
    for name in ["first", "second"] {
        stage.put(name, &bytes).await.unwrap();
        assert!(stage.is_behind(3) && stage.stat(3, name).await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_a_stream_left_behind_does_not_cache_what_it_got_as_the_whole() {
    let home =
        crate::route::home_seat(&crate::key::object(&Stage::new().await.bucket, "k").unwrap());
    let config = Config { cache_bytes: 64 << 20, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    let bytes = body(1, 4 * WINDOW);
    let mut put = stage.client.put(&stage.bucket, "k", bytes.len() as u64);
    put.write(bytes.slice(..2 * WINDOW)).await.unwrap();
    sleep(Duration::from_millis(50)).await;
    stage.obstruct(&[
        (home as u32 + 1, "Append", Fate::Refused),
        (home as u32 + 1, "Release", Fate::Refused),
    ]);
    put.write(bytes.slice(2 * WINDOW..)).await.unwrap();
    put.commit([0; 16], "metadata".into()).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(stage.nodes[home].node.cached_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_disk_soon_refuses_work_rather_than_hold_up_its_connections() {
    let config = Config { disk_queue_bytes: 16 << 20, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    stage.slow_disk(3, Duration::from_secs(3600));
    for index in 0..500 {
        stage.put(&index.to_string(), &body(index, 10)).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    let refused = stage.calls("Commit").await.iter().filter(|(node, _)| *node == 3).count();
    assert!(refused > 300 && stage.is_behind(3), "{refused}");
}

#[tokio::test(start_paused = true)]
async fn a_client_is_held_back_while_the_quorum_is_slow() {
    let stage = Stage::new().await;
    stage.obstruct(&[(1, "Append", Fate::Ignored), (2, "Append", Fate::Ignored)]);
    assert_eq!(windows_taken(&stage).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_prompt_member_is_sent_two_windows_at_a_time_and_a_slow_one_is_not() {
    for (trip, trips) in [(4 * HOP, 20.0..26.0), (100 * HOP, 38.0..42.0)] {
        let (stage, bytes) = (Stage::new().await, body(1, 40 * WINDOW));
        stage.obstruct(&[1, 2, 3].map(|node| (node, "Append", Fate::Delayed(trip))));
        let (outcome, took) = timed(stage.put("k", &bytes)).await;
        assert!(outcome.is_ok() && trips.contains(&took.div_duration_f64(trip)), "{took:?}");
        assert_eq!(stage.get("k").await, Ok(bytes));
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_waits_for_the_one_that_it_overtook_and_never_leaves_a_gap() {
    let stage = Stage::new().await;
    let route = stage.client.node.route(&key::object(&stage.bucket, "k").unwrap()).unwrap();
    let append = async |nth: u64, after| {
        sleep(after).await;
        let (size_bytes, offset) = (9 * WINDOW as u64, nth * WINDOW as u64);
        let blocks = vec![Block::new(body(nth, WINDOW))];
        let op = Op::Append { lease: LeaseId(1), size_bytes, offset, home: false, blocks };
        stage.client.node.ask_once(&route, 0, op).await.is_ok()
    };
    assert!(append(0, HOP).await);
    let ((overtaker, took), overtaken) = tokio::join!(timed(append(2, HOP)), append(1, 50 * HOP));
    assert!(overtaker && overtaken && took > 50 * HOP && took < 100 * HOP);
    assert!(!append(4, HOP).await);
    assert!(!append(3, 50 * HOP).await);
}

#[tokio::test(start_paused = true)]
async fn many_held_back_clients_share_one_lead() {
    let config = Config { lead_bytes: 4 * WINDOW as u64, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    stage.obstruct(&[(1, "Append", Fate::Ignored), (2, "Append", Fate::Ignored)]);
    let taken = futures::future::join_all((0..20).map(|_| windows_taken(&stage))).await;
    assert_eq!(taken.iter().sum::<u64>(), 4);
    assert_eq!(windows_taken(&stage).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_slow_client_gets_no_lead() {
    let stage = Stage::new().await;
    let mut put = stage.client.put(&stage.bucket, "k", 40 * WINDOW as u64);
    put.write(body(1, WINDOW)).await.unwrap();
    assert_eq!(stage.client.node.lead.used(), WINDOW as u64);
    sleep(Duration::from_secs(1)).await;
    put.write(body(2, WINDOW)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    put.write(body(3, WINDOW / 2)).await.unwrap();
    put.write(body(3, WINDOW / 2)).await.unwrap();
    assert_eq!(stage.client.node.lead.used(), 0);
}

/// Or the disk would seem to have stalled, and refuse everybody.
#[tokio::test(start_paused = true)]
async fn a_client_that_pauses_leaves_nothing_in_the_queue_of_its_nodes_own_disk() {
    let stage = Stage::new().await;
    let own_disk = stage.servers[0].replica(DiskId(1)).unwrap();
    stage.slow_disk(1, Duration::from_secs(1));
    let _cramping = stage.cramp(1);
    let mut put = stage.nodes[0].put(&stage.bucket, "k", 40 * WINDOW as u64);
    while own_disk.queue.waiting_bytes() == 0 {
        put.write(body(1, WINDOW)).await.unwrap();
        sleep(HOP).await;
    }
    stage.slow_disk(1, HOP);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(own_disk.queue.waiting_bytes(), 0);
}

/// How far a long put gets before it fails.
async fn windows_taken(stage: &Stage) -> u64 {
    let mut put = stage.client.put(&stage.bucket, "k", 40 * WINDOW as u64);
    let mut taken = 0;
    while put.write(body(taken, WINDOW)).await.is_ok() {
        taken += 1;
    }
    taken
}

#[tokio::test(start_paused = true)]
async fn a_body_of_the_wrong_length_leaves_the_old_value_and_frees_its_room() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    let size_bytes = 40 * WINDOW as u64;
    for _ in 0..2 * stage.store(1).stats().capacity_bytes / size_bytes {
        let mut put = stage.client.put(&stage.bucket, "k", size_bytes);
        put.write(body(2, 8 * WINDOW)).await.unwrap();
        assert_eq!(put.commit([0; 16], Bytes::new()).await, Err(Error::WrongLength));
        stage.calls("").await;
    }
    let mut put = stage.client.put(&stage.bucket, "k", 5);
    assert_eq!(put.write(body(2, 6)).await, Err(Error::WrongLength));
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
    assert_eq!(stage.count("dropped_stragglers"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_client_slower_than_a_window_a_lease_keeps_its_upload() {
    let stage = Stage::new().await;
    let bytes = body(1, 3 * WINDOW);
    let mut put = stage.client.put(&stage.bucket, "k", bytes.len() as u64);
    for piece in bytes.chunks(WINDOW / 16) {
        put.write(bytes.slice_ref(piece)).await.unwrap();
        sleep(Stage::config().lease / 3).await;
    }
    put.commit([0; 16], "metadata".into()).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(bytes));
}

#[tokio::test(start_paused = true)]
async fn an_object_larger_than_a_disk_is_refused_as_such() {
    let stage = Stage::new().await;
    let mut put = stage.client.put(&stage.bucket, "k", 1 << 30);
    assert_eq!(put.write(body(1, 8 * WINDOW)).await, Err(Error::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn puts_beyond_the_memory_budget_are_refused_until_others_end() {
    let config = Config { transfer_bytes: WINDOW as u64, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    let mut hog = stage.client.put(&stage.bucket, "hog", WINDOW as u64);
    // Bytes that have only been declared hold nothing.
    stage.put("k", &body(1, 10)).await.unwrap();
    for _ in 0..2 {
        hog.write(body(2, WINDOW / 2)).await.unwrap();
    }
    assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::Overloaded));
    drop(hog);
    stage.put("k", &body(1, 10)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_streamed_put_survives_a_move_that_begins_under_it() {
    let stage = Stage::new().await;
    let bytes = body(1, 9 * WINDOW);
    let mut put = stage.client.put(&stage.bucket, "k", bytes.len() as u64);
    put.write(bytes.clone()).await.unwrap();
    stage
        .change(Change::StartMove { partition: PartitionId(0), from: DiskId(1), to: DiskId(4) })
        .await;
    // Two of the next three are now disk 2 and the newcomer, which was never sent the body.
    stage.down(&[3]);
    let info = put.commit([0; 16], "metadata".into()).await.unwrap();
    assert_eq!(stage.stat(4, "k").await.unwrap().version, info.version);
    assert_eq!(stage.count("rescued_commits"), 1);
}

#[tokio::test(start_paused = true)]
async fn during_a_move_two_of_the_previous_members_are_not_a_quorum() {
    let stage = Stage::new().await;
    stage
        .change(Change::StartMove { partition: PartitionId(0), from: DiskId(1), to: DiskId(4) })
        .await;
    stage.down(&[3, 4]);
    assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::Unavailable));
    stage.down(&[4]);
    stage.put("k", &body(1, 10)).await.unwrap();
    assert!(stage.is_behind(4));
}

#[tokio::test(start_paused = true)]
async fn a_put_that_finds_a_write_of_the_next_epoch_catches_up_and_goes_above_it() {
    let stage = Stage::new().await;
    let change = Change::StartMove { partition: PartitionId(0), from: DiskId(1), to: DiskId(4) };
    let next = stage.nodes[3].node.propose(change).await.unwrap().epoch();
    // As if it had come between a member's check of the epoch and its look at the index.
    let rival = Version { epoch: next.0, ..Version::default() };
    for disk in 1..=3 {
        stage.store(disk).delete(key::object(&stage.bucket, "k").unwrap(), rival).await.unwrap();
    }
    assert!(stage.put("k", &body(1, 10)).await.unwrap().version > rival);
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
}

#[tokio::test(start_paused = true)]
async fn a_put_that_finds_a_write_of_an_epoch_that_never_comes_is_refused() {
    let stage = Stage::new().await;
    let rival = Version { epoch: stage.client.node.map().epoch().0 + 1, ..Version::default() };
    for disk in 1..=3 {
        stage.store(disk).delete(key::object(&stage.bucket, "k").unwrap(), rival).await.unwrap();
    }
    assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_put_reserves_its_version_in_one_round_trip_to_two_voters() {
    let stage = Stage::on_physical_machines().await;
    for seed in 0..10 {
        stage.calls("").await;
        stage.put("k", &body(seed, 10)).await.unwrap();
        assert_eq!(stage.calls("Reserve").await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn many_writers_of_one_key_all_succeed_within_two_reservations_each() {
    let (stage, value) = (Stage::on_physical_machines().await, body(1, 10));
    let puts = futures::future::try_join_all((0..100).map(|_| stage.put("k", &value)));
    let highest = puts.await.unwrap().iter().map(|info| info.version).max();
    assert!(stage.calls("Reserve").await.len() <= 100 * 2 * 2);
    assert_eq!(stage.stat(1, "k").await.map(|stat| stat.version), highest);
}

/// Fills the disks, and has the breaker of the first trip. Gives the value of "k".
async fn fill_and_miss_a_member(stage: &Stage) -> Bytes {
    let value = body(1, 10);
    stage.put("k", &value).await.unwrap();
    for name in (0..).map(|number: u32| number.to_string()) {
        if stage.put(&name, &body(2, WINDOW)).await == Err(Error::Full) {
            break;
        }
    }
    stage.put("k", &value).await.expect("an overwrite needs no room");
    // While another disk has room for its seat, no put needs the missing member's answer.
    stage.client.node.health.set_nearly_full(DiskId(4), true);
    stage.down(&[1]);
    for _ in 0..6 {
        stage.get("k").await.unwrap();
    }
    value
}

#[tokio::test(start_paused = true)]
async fn a_put_is_taken_just_after_a_nearly_full_member_has_returned() {
    let stage = Stage::new().await;
    let value = fill_and_miss_a_member(&stage).await;
    stage.down(&[]);
    stage.put("k", &value).await.expect("every member is back");
}

#[tokio::test(start_paused = true)]
async fn only_a_put_that_needs_its_answer_waits_for_a_nearly_full_member_that_is_silent() {
    let (stage, patience) = (Stage::new().await, Stage::config().behind_after);
    let value = fill_and_miss_a_member(&stage).await;
    stage.obstruct(&[(1, "", Fate::Ignored)]);
    let (put, took) = timed(stage.put("new", &body(2, WINDOW))).await;
    assert_eq!((put, took < patience), (Err(Error::Full), true));
    let (put, took) = timed(stage.put("k", &value)).await;
    assert_eq!((put, took < 2 * patience), (Err(Error::Unavailable), true));

    let (disk, opened_at) = (DiskId(1), stage.client.node.map().seated(DiskId(1)).opened_at);
    stage.change(Change::SetPresence { disk, opened_at, presence: Presence::Silent }).await;
    stage.client.node.refresh().await.unwrap();
    let (put, took) = timed(stage.put("k", &value)).await;
    assert_eq!((put, took < patience), (Err(Error::Unavailable), true));
}

#[tokio::test(start_paused = true)]
async fn a_put_for_which_two_have_ample_room_does_not_wait_for_a_nearly_full_member() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.client.node.health.set_nearly_full(DiskId(1), true);
    stage.down(&[1]);
    for _ in 0..6 {
        stage.get("k").await.unwrap();
    }
    stage.obstruct(&[(1, "", Fate::Ignored)]);
    let (put, took) = timed(stage.put("k", &body(2, 10))).await;
    assert_eq!((put.map(drop), took < Stage::config().behind_after), (Ok(()), true));
}

/// The third disk is too small for the object, and the second is away. A claim is withdrawn.
#[tokio::test(start_paused = true)]
async fn a_put_that_one_member_has_flushed_is_refused_as_too_large_only_if_it_has_no_effect() {
    for is_conditional in [false, true] {
        let (stage, bytes) = (Stage::with_a_small_third_disk().await, body(1, 100_000));
        stage.obstruct(&[(2, "Commit", Fate::Refused)]);
        let mut put = stage.client.put(&stage.bucket, "k", bytes.len() as u64);
        put.write(bytes.clone()).await.unwrap();
        let answer = match is_conditional {
            true => put.commit_if([0; 16], "metadata".into(), &|_| true).await,
            false => put.commit([0; 16], "metadata".into()).await,
        };
        stage.calls("").await;
        stage.down(&[3]);
        stage
            .client
            .registers
            .settle_claim(key::object(&stage.bucket, "k").unwrap())
            .await
            .unwrap();
        let found = stage.get("k").await.map(|it| it == bytes);
        match is_conditional {
            true => assert_eq!((answer, found), (Err(Error::TooLarge), Err(Error::NoSuchKey))),
            false => assert_eq!((answer, found), (Err(Error::Full), Ok(true))),
        }
    }
}

/// Each asks two members to vote, its own among them.
#[tokio::test(start_paused = true)]
async fn on_physical_machines_overwrites_through_different_nodes_do_not_wait() {
    let stage = Stage::on_physical_machines().await;
    for node in stage.nodes.iter().cycle().take(10) {
        let put = node.put(&stage.bucket, "k", 0).commit([0; 16], Default::default());
        assert!(put.await.unwrap().attributes.modified_ms < 1000, "it has waited for the clocks");
    }
}
