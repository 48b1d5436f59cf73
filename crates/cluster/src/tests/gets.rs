use std::time::Duration;

use cairn_map::{Change, DiskId, Loss};
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, drain, timed};
use super::world::{Fate, HOP};
use crate::message::SMALL_LANE_BYTES;
use crate::{ByteRange, Config, Error, key};

/// Leaves an unacknowledged put of `bytes` on disk 1 alone.
pub async fn strand(stage: &Stage, bytes: &bytes::Bytes) {
    stage.obstruct(&[(2, "Commit", Fate::Ignored), (3, "Commit", Fate::Ignored)]);
    assert_eq!(stage.put("k", bytes).await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_get_is_two_calls_and_moves_the_bytes_once() {
    let stage = Stage::on_physical_machines().await;
    stage.put("k", &body(1, 1000)).await.unwrap();
    stage.calls("").await;
    stage.get("k").await.unwrap();
    let calls = stage.calls("").await;
    assert_eq!((calls.len(), calls.iter().map(|(_, bytes)| bytes).sum()), (2, 1000));
}

#[tokio::test(start_paused = true)]
async fn hearing_the_third_member_costs_a_get_and_a_put_one_call_each() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 1000)).await.unwrap();
    assert_eq!(stage.calls("").await.len(), 6);
    stage.get("k").await.unwrap();
    let calls = stage.calls("").await;
    assert_eq!((calls.len(), calls.iter().map(|(_, bytes)| bytes).sum()), (3, 1000));
}

#[tokio::test(start_paused = true)]
async fn ranges_are_exact_at_every_boundary() {
    let stage = Stage::new().await;
    let bytes = body(1, 3 * WINDOW + 100);
    stage.put("k", &bytes).await.unwrap();
    let edges = [0, 1, 511, 512, WINDOW - 1, WINDOW, 2 * WINDOW + 1, bytes.len() - 1];
    for (first, last) in
        edges.into_iter().flat_map(|a| edges.map(|b| (a, b))).filter(|(a, b)| a <= b)
    {
        let range = ByteRange::Between(first as u64, last as u64);
        assert_eq!(stage.read("k", range.into()).await, Ok(bytes.slice(first..=last)));
    }
    assert_eq!(
        stage.read("k", ByteRange::Last(7).into()).await,
        Ok(bytes.slice(bytes.len() - 7..))
    );
    assert_eq!(stage.read("k", ByteRange::Last(1 << 40).into()).await, Ok(bytes));
    assert_eq!(stage.read("k", ByteRange::From(1 << 40).into()).await.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn a_value_that_was_read_is_never_unread() {
    for size in [10, 5 * WINDOW] {
        let stage = Stage::new().await;
        stage.put("k", &body(1, 10)).await.unwrap();
        strand(&stage, &body(2, size)).await;
        stage.down(&[3]);
        assert_eq!(stage.get("k").await, Ok(body(2, size)));
        stage.down(&[1]);
        assert_eq!(stage.get("k").await, Ok(body(2, size)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_delete_cannot_revive_the_key() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.down(&[3]);
    stage.client.delete(&stage.bucket, "k").await.unwrap();
    for down in 1..=3 {
        stage.down(&[down]);
        assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_replica_is_outvoted_without_a_copy() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.obstruct(&[(stage.reader_of("k").await, "Commit", Fate::Refused)]);
    stage.put("k", &body(2, 10)).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(body(2, 10)));
    assert_eq!(stage.count("read_repairs"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_paused_replica_delays_a_few_gets_by_a_hedge_and_then_none() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    let reader = stage.reader_of("k").await;
    stage.obstruct(&[(reader, "", Fate::Ignored)]);
    for _ in 0..50 {
        let (outcome, took) = timed(stage.get("k")).await;
        assert!(outcome.is_ok() && took < 3 * Stage::config().min_hedge, "{took:?}");
    }
    assert!((1..=5).contains(&stage.count("hedges")), "{}", stage.count("hedges"));
    stage.obstruct(&[]);
    assert_eq!(stage.reader_of("k").await, reader);
}

#[tokio::test(start_paused = true)]
async fn a_long_get_outlives_its_source_although_the_key_is_overwritten() {
    let (stage, bytes) = (Stage::new().await, body(1, 9 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    let reader = stage.reader_of("k").await;
    // Not a member, which would read from its own disk and so never miss the source.
    let coordinator = &stage.nodes[3];
    let read = crate::ByteRange::ALL.into();
    let (mut object, mut got) =
        (coordinator.registers.get(&stage.bucket, "k", read).await.unwrap(), Vec::new());
    while let Some(piece) = object.body.next().await.unwrap() {
        let was_short = got.len() < 2 * WINDOW;
        got.extend(piece);
        if was_short && got.len() >= 2 * WINDOW {
            stage.put("k", &body(2, 10)).await.unwrap();
            stage.down(&[reader]);
        }
    }
    assert_eq!(got, bytes);
    assert_eq!(stage.count("resumed_streams"), 1);
}

/// Begins a get through a member that is not the key's home, and reads a few windows of it.
async fn half_read(stage: &Stage, bytes: &bytes::Bytes) -> (u32, crate::Body, Vec<u8>) {
    stage.put("k", bytes).await.unwrap();
    let member = stage.reader_of("k").await % 3 + 1;
    let get =
        stage.nodes[member as usize - 1].registers.get(&stage.bucket, "k", ByteRange::ALL.into());
    let (mut body, mut got) = (get.await.unwrap().body, Vec::new());
    while got.len() < 4 * WINDOW {
        got.extend(body.next().await.unwrap().unwrap());
    }
    (member, body, got)
}

#[tokio::test(start_paused = true)]
async fn a_member_reads_a_body_from_its_own_disk_unless_a_cache_could_hold_it() {
    for (cache_bytes, windows_sent) in [(0, 0..=2), (1 << 20, 19..=19)] {
        let config = Config { cache_bytes, ..Stage::config() };
        let (stage, bytes) = (Stage::with(3, vec![[1, 2, 3]], config).await, body(1, 20 * WINDOW));
        let (_, mut rest, mut got) = half_read(&stage, &bytes).await;
        got.extend(drain(&mut rest).await.unwrap());
        assert_eq!(got, bytes);
        let sent = stage.calls("Read").await.len();
        assert!(windows_sent.contains(&sent), "{sent}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_body_on_flash_is_neither_relayed_to_a_member_nor_cached() {
    let (window_bytes, cache_bytes) = (128 << 10, 64 << 20);
    let config = Config { window_bytes, cache_bytes, ..Stage::config() };
    let disks = [cairn_store::Geometry::new(64 << 20, None); 3];
    let stage = Stage::with_disks(&disks, vec![[1, 2, 3]], config).await;
    let bytes = body(1, 9 << 20);
    let (member, mut rest, mut got) = half_read(&stage, &bytes).await;
    got.extend(drain(&mut rest).await.unwrap());
    assert!(got == bytes);
    assert!(stage.calls("Read").await.len() <= 2, "node {member} has it too");
    assert!(stage.get("k").await.unwrap() == bytes);
    assert!(stage.servers.iter().all(|it| it.node.cached_bytes() < 2 * window_bytes));
}

#[tokio::test(start_paused = true)]
async fn a_get_outlives_the_members_own_disk_although_the_key_is_overwritten() {
    let (stage, bytes) = (Stage::new().await, body(1, 20 * WINDOW));
    let (member, mut rest, mut got) = half_read(&stage, &bytes).await;
    stage.put("k", &body(2, 10)).await.unwrap();
    stage.rot(member, &bytes[18 * WINDOW..][..100]);
    got.extend(drain(&mut rest).await.unwrap());
    assert_eq!(got, bytes);
    assert_eq!(stage.count("resumed_streams"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_get_of_one_window_starts_over_if_its_source_dies_and_its_key_is_overwritten() {
    let size = SMALL_LANE_BYTES as usize + 1;
    let config = Config { window_bytes: 2 * SMALL_LANE_BYTES, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    stage.put("k", &body(1, size)).await.unwrap();
    stage.obstruct(&[(stage.reader_of("k").await, "Read", Fate::Ignored)]);
    let overwrite = async {
        tokio::time::sleep(2 * HOP).await;
        stage.put("k", &body(2, 10)).await.unwrap();
    };
    assert_eq!(tokio::join!(stage.get("k"), overwrite).0, Ok(body(2, 10)));
}

#[tokio::test(start_paused = true)]
async fn a_long_get_outlives_its_source_however_soon_the_key_is_overwritten() {
    for head_start in 0..12 {
        let stage = Stage::new().await;
        let (old, new) = (body(1, 3 * WINDOW), body(2, 10));
        stage.put("k", &old).await.unwrap();
        let source = stage.reader_of("k").await;
        let slow_hold = |node| (node, "Hold", Fate::Delayed(4 * HOP));
        stage.obstruct(&[
            (source, "Read", Fate::Ignored),
            slow_hold(1),
            slow_hold(2),
            slow_hold(3),
        ]);
        let overwrite = async {
            sleep(head_start * HOP).await;
            stage.put("k", &new).await.unwrap();
        };
        let ((got, took), ()) = tokio::join!(timed(stage.get("k")), overwrite);
        assert!(got == Ok(old) || got == Ok(new), "{head_start}: {:?}", got.map(|it| it.len()));
        assert!(took < Duration::from_secs(1), "{head_start}: {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_get_is_served_though_its_key_is_always_overwritten_before_a_standby_holds_it() {
    let (stage, bytes) = (Stage::new().await, body(1, 3 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Hold", Fate::Delayed(50 * HOP))));
    let overwrites = async {
        for _ in 0..100 {
            stage.put("k", &bytes).await.unwrap();
        }
    };
    tokio::select! {
        got = stage.get("k") => assert_eq!(got, Ok(bytes.clone())),
        () = overwrites => panic!("the get has starved"),
    }
}

#[tokio::test(start_paused = true)]
async fn the_loser_of_a_hedge_is_told_to_let_go() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 9 * WINDOW)).await.unwrap();
    let reader = stage.reader_of("k").await;
    stage.slow_disk(reader, Duration::from_millis(100));
    assert_eq!(stage.get("k").await, Ok(body(1, 9 * WINDOW)));
    let released = stage.calls("Release").await;
    // The winner, the loser, and the two standbys, of which the loser is one.
    let by_loser = released.iter().filter(|(node, _)| *node == reader).count();
    assert_eq!((released.len(), by_loser), (4, 2), "{released:?}");
}

#[tokio::test(start_paused = true)]
async fn a_broken_stream_goes_on_from_another_replica() {
    for fate in [Fate::Refused, Fate::Ignored] {
        let stage = Stage::new().await;
        stage.put("k", &body(1, 9 * WINDOW)).await.unwrap();
        stage.obstruct(&[(stage.reader_of("k").await, "Read", fate)]);
        assert_eq!(stage.get("k").await, Ok(body(1, 9 * WINDOW)));
        assert_eq!(stage.count("resumed_streams"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_outlives_an_overwrite_but_never_goes_on_in_the_new_value() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 9 * WINDOW)).await.unwrap();
    let reader = stage.reader_of("k").await;
    let open = || stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into());
    let mut held = open().await.unwrap();
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Hold", Fate::Refused)));
    let (mut steady, mut broken) = (open().await.unwrap(), open().await.unwrap());
    stage.put("k", &body(2, 9 * WINDOW)).await.unwrap();
    assert_eq!(drain(&mut steady.body).await, Ok(body(1, 9 * WINDOW)));
    stage.down(&[reader]);
    assert_eq!(drain(&mut held.body).await, Ok(body(1, 9 * WINDOW)));
    assert_eq!(drain(&mut broken.body).await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn rot_is_served_from_another_replica_and_repaired() {
    for place in [100, 5 * WINDOW + 100] {
        let (stage, bytes) = (Stage::new().await, body(1, 9 * WINDOW));
        stage.put("k", &bytes).await.unwrap();
        let reader = stage.reader_of("k").await;
        stage.rot(reader, &bytes[place..place + 16]);
        assert_eq!(stage.get("k").await, Ok(bytes.clone()));
        stage.calls("").await;
        assert_eq!(stage.count("repairs"), 1);
        assert_eq!(stage.get("k").await, Ok(bytes));
        assert!(stage.calls("Open").await.iter().all(|(node, _)| *node == reader));
    }
}

#[tokio::test(start_paused = true)]
async fn with_every_copy_rotten_a_get_fails_until_the_key_is_put_again() {
    let (stage, bytes) = (Stage::new().await, body(1, 1000));
    stage.put("k", &bytes).await.unwrap();
    stage.calls("").await;
    (1..=3).for_each(|disk| stage.rot(disk, &bytes[100..116]));
    assert_eq!(stage.get("k").await, Err(Error::Damaged));
    stage.put("k", &bytes).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(bytes));
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(stage.servers[0].replicas()[0].damaged_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_failed_put_whose_only_copy_rots_does_not_cost_the_value_before_it() {
    let values = [Ok(body(1, 3 * WINDOW)), Err(Error::NoSuchKey)];
    for (before, alone) in values.into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let (stage, partial) = (Stage::with_lone_reads(alone).await, body(2, 1000));
        if let Ok(bytes) = &before {
            stage.put("k", bytes).await.unwrap();
        }
        strand(&stage, &partial).await;
        stage.rot(1, &partial[100..116]);
        stage.down(&[3]);
        let due = if alone { before.clone() } else { Err(Error::Unavailable) };
        assert_eq!(stage.get("k").await, due);

        // A round, which finds the newer version on disk 1 and cannot read it.
        stage.obstruct(&[]);
        let (node, key) = (&stage.servers[1], key::object(&stage.bucket, "k").unwrap());
        node.replicas()[0].copy_loss(&key, DiskId(1)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(30)).await;
        for down in 1..=3 {
            stage.down(&[down]);
            assert_eq!(stage.get("k").await, before);
        }
        assert_eq!(stage.servers[0].replicas()[0].damaged_count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_acknowledged_put_whose_copies_all_rot_never_reads_as_the_value_before_it() {
    let (stage, bytes) = (Stage::new().await, body(2, 1000));
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.down(&[3]);
    stage.put("k", &bytes).await.unwrap();
    stage.obstruct(&[]);
    stage.rot(1, &bytes[100..116]);
    stage.change(Change::LoseDisk { disk: DiskId(2), loss: Loss::Failed }).await;
    assert_eq!(stage.get("k").await, Err(Error::Damaged));
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert_eq!(stage.get("k").await, Err(Error::Damaged));
}

#[tokio::test(start_paused = true)]
async fn the_value_before_a_lost_one_can_be_had_as_possibly_stale_until_the_key_is_written() {
    let config = Config { sweep_every: Duration::from_secs(5), ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    let (before, lost) = (body(1, 3 * WINDOW), body(2, 1000));
    stage.put("k", &before).await.unwrap();
    stage.down(&[3]);
    stage.put("k", &lost).await.unwrap();
    stage.obstruct(&[]);
    stage.rot(1, &lost[100..116]);
    stage.change(Change::LoseDisk { disk: DiskId(2), loss: Loss::Failed }).await;
    assert_eq!(stage.get("k").await, Err(Error::Damaged));

    let (node, key) = (&stage.servers[2], key::object(&stage.bucket, "k").unwrap());
    node.replicas()[0].copy_loss(&key, DiskId(1)).await.unwrap();
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert_eq!(stage.get("k").await, Err(Error::Damaged));
    let read = crate::Read { range: crate::ByteRange::ALL, possibly_stale: true };
    let (mut object, mut bytes) =
        (node.coordinator.registers.get(&stage.bucket, "k", read).await.unwrap(), Vec::new());
    while let Some(piece) = object.body.next().await.unwrap() {
        bytes.extend(piece);
    }
    assert_eq!(bytes, before);

    node.coordinator.delete(&stage.bucket, "k").await.unwrap();
    tokio::time::sleep(Duration::from_secs(30)).await;
    let kept = stage.store(3).stat(key::as_kind(&key, key::Kind::Salvage)).await.unwrap();
    assert!(kept.is_some_and(|stat| stat.object.is_none()));
}

#[tokio::test(start_paused = true)]
async fn a_new_object_is_cached_by_all_if_short_by_one_if_longer_and_by_none_if_long() {
    let config = Config { cache_bytes: 32 * 8 * WINDOW as u64, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    let reads = || (1..=3).map(|disk| stage.store(disk).stats().io.reads).sum::<u64>();
    let cached = || stage.nodes.iter().filter(|node| node.node.cache.used_bytes() > 0).count();
    for size in [1, WINDOW, 3 * WINDOW + 7, 8 * WINDOW, 8 * WINDOW + 1] {
        let (bytes, fits) = (body(size as u64, size), size <= 8 * WINDOW);
        stage.put("k", &bytes).await.unwrap();
        let before = reads();
        assert_eq!(cached(), if size <= WINDOW { 3 } else { usize::from(fits) });
        assert_eq!(stage.get("k").await, Ok(bytes));
        assert_eq!(reads() == before, fits);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hot_key_is_served_by_its_coordinator_and_still_checked() {
    let config = Config { cache_bytes: 1 << 20, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    stage.put("k", &body(1, 1000)).await.unwrap();
    let reads = || (1..=3).map(|disk| stage.store(disk).stats().io.reads).sum::<u64>();
    let before = reads();
    for _ in 0..300 {
        stage.get("k").await.unwrap();
    }
    assert_eq!(reads(), before);
    stage.calls("").await;
    for _ in 0..30 {
        assert_eq!(stage.get("k").await, Ok(body(1, 1000)));
    }
    let calls = stage.calls("").await;
    assert!(calls.iter().all(|(_, bytes)| *bytes == 0));
    assert!((1..=3).all(|voter| calls.iter().any(|(node, _)| *node == voter)));

    stage.put("k", &body(2, 1000)).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(body(2, 1000)));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_crashed_does_not_vote() {
    let stage = Stage::with_lone_reads(false).await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage
        .change(Change::OpenDisk { disk: DiskId(1), path: "d".into(), stamp: 2, closed: None })
        .await;
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
    stage.down(&[2]);
    assert_eq!(stage.get("k").await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_crashed_does_not_answer_alone() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage
        .change(Change::OpenDisk { disk: DiskId(1), path: "d".into(), stamp: 2, closed: None })
        .await;
    stage.down(&[2]);
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
    stage.down(&[2, 3]);
    assert_eq!(stage.get("k").await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn gets_that_have_begun_are_not_cut_short_when_every_disk_is_too_busy() {
    let config = Config { disk_queue_bytes: 128 << 10, ..Stage::config() };
    let (stage, bytes) = (Stage::with(3, vec![[1, 2, 3]], config).await, body(1, 9 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    let mut objects = Vec::new();
    for _ in 0..40 {
        objects.push(
            stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap(),
        );
    }
    (1..=3).for_each(|disk| stage.slow_disk(disk, Duration::from_millis(50)));
    let bodies = objects.iter_mut().map(|object| drain(&mut object.body));
    for read in futures::future::join_all(bodies).await {
        assert_eq!(read.map(|read| read == bytes), Ok(true));
    }
    assert!(stage.count("overloads") > 0);
}

#[tokio::test(start_paused = true)]
async fn a_failed_put_that_has_rotted_does_not_hide_the_metadata_of_the_value_before() {
    let (stage, failed) = (Stage::new().await, body(2, 3000));
    let before = stage.put("k", &body(1, 10)).await.unwrap();
    let home = stage.reader_of("k").await;
    let others = (1..=3).filter(|&node| node != home).map(|node| (node, "Commit", Fate::Refused));
    stage.obstruct(&others.collect::<Vec<_>>());
    stage.put("k", &failed).await.unwrap_err();
    stage.obstruct(&[]);
    stage.rot(home, &failed[..100]);
    let head = stage.client.registers.get(&stage.bucket, "k", ByteRange::Nothing.into()).await;
    assert_eq!(head.map(|object| object.info.attributes), Ok(before.attributes));
}

#[tokio::test(start_paused = true)]
async fn a_repair_sends_a_lost_read_again_soon_and_waits_for_a_slow_one() {
    let timeout = Stage::config().quorum_timeout;
    for is_lost in [true, false] {
        let (stage, bytes) = (Stage::new().await, body(1, 100));
        stage.put("k", &bytes).await.unwrap();
        stage.calls("").await;
        stage.rot(1, &bytes);
        match is_lost {
            true => stage.obstruct(&[(2, "Open", Fate::Ignored), (3, "Open", Fate::Ignored)]),
            false => (2..=3).for_each(|disk| stage.slow_disk(disk, timeout * 6)),
        }
        stage.store(1).scrub(u64::MAX).await.unwrap();
        sleep(timeout / 2).await;
        stage.obstruct(&[]);
        sleep(timeout * if is_lost { 3 } else { 7 }).await;
        assert_eq!(stage.count("repairs"), 1, "is lost: {is_lost}");
    }
}

/// As the threat model says, they are no part of the memory for the node's own clients.
#[tokio::test(start_paused = true)]
async fn long_reads_for_other_nodes_have_a_budget_of_their_own() {
    let long_bytes = SMALL_LANE_BYTES + 1;
    let config = Config { window_bytes: 2 * SMALL_LANE_BYTES, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    let (short, long) = (body(0, 100), body(1, long_bytes as usize));
    stage.put("short", &short).await.unwrap();
    stage.put("long", &long).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let members = || stage.nodes[..3].iter().map(|it| &it.node);
    let used = || members().map(|it| it.first_windows.used()).max();

    (1..=3).for_each(|disk| stage.slow_disk(disk, 100 * HOP));
    let meanwhile = async {
        for _ in 0..100 {
            if used() == Some(0) {
                sleep(HOP).await;
            }
        }
        assert_eq!(used(), Some(long_bytes));
        assert!(members().all(|it| it.transfers.used() == 0));
    };
    assert_eq!(futures::join!(stage.get("long"), meanwhile).0, Ok(long.clone()));
    sleep(Duration::from_secs(60)).await;
    assert_eq!(used(), Some(0));

    let spent = Vec::from_iter(members().map(|it| it.first_windows.take(it.first_windows.limit())));
    let refusal = stage.get("long").await.err();
    assert!(matches!(refusal, Some(Error::Overloaded | Error::Unavailable)), "{refusal:?}");
    assert_eq!(stage.get("short").await, Ok(short));
    drop(spent);
    assert_eq!(stage.get("long").await, Ok(long));
}
