//! Which requests a node sheds.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use cairn_map::DiskId;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::stage::{Stage, WINDOW, body};
use super::world::{Fate, HOP};
use crate::policy::tuning::REQUESTS_PER_WINDOW;
use crate::{ByteRange, Config, Error, key};

const RUN: Duration = Duration::from_secs(12);

/// A name in the partition that `disk` is in.
fn name_on(stage: &Stage, disk: u32) -> String {
    let is_on_disk = |name: &String| {
        let route = stage.client.node.route(&key::object(&stage.bucket, name).unwrap()).unwrap();
        route.seat_of(DiskId(disk)).is_some()
    };
    (0..).map(|number: u32| number.to_string()).find(is_on_disk).unwrap()
}

#[tokio::test(start_paused = true)]
async fn clients_that_wait_for_a_lost_quorum_keep_nobody_from_slow_healthy_disks() {
    for fate in [Fate::Refused, Fate::Ignored] {
        let stage = Stage::with(6, vec![[1, 2, 3], [4, 5, 6]], Stage::config()).await;
        let (healthy, dead) = (name_on(&stage, 1), name_on(&stage, 4));
        stage.put(&healthy, &body(0, 100)).await.unwrap();
        (1..=3).for_each(|disk| stage.slow_disk(disk, Duration::from_millis(150)));
        stage.obstruct(&[(4, "", fate), (5, "", fate)]);

        let (end, refused) = (Instant::now() + RUN, Cell::new(0));
        let client = async |nth: u64, name: &str, succeeds: bool| {
            sleep(Duration::from_millis(7 * nth)).await;
            while Instant::now() < end {
                refused.set(refused.get() + u32::from(!stage.client.node.admits_write()));
                assert_eq!(stage.get(name).await.is_ok(), succeeds);
            }
        };
        let waiting = join_all((0..400).map(|nth| client(nth, &dead, false)));
        join(waiting, join_all((0..20).map(|nth| client(nth, &healthy, true)))).await;
        assert_eq!(refused.get(), 0, "with calls {fate:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_every_disk_delays_requests_and_fails_none() {
    let config = Config { disk_queue_bytes: 1 << 20, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    let stall = async {
        (1..=3).for_each(|disk| stage.slow_disk(disk, Duration::from_secs(2)));
        sleep(Duration::from_secs(1)).await;
        (1..=3).for_each(|disk| stage.slow_disk(disk, HOP));
    };
    let client = async |nth: u64| {
        sleep(Duration::from_millis(10 * nth)).await;
        let (name, value) = (nth.to_string(), body(nth, 10));
        stage.put(&name, &value).await.unwrap();
        assert_eq!(stage.get(&name).await, Ok(value));
    };
    join(stall, join_all((0..200).map(client))).await;
    assert!(stage.count("overloads") > 0);
}

/// Runs `meanwhile` once gets have overloaded the node, and returns when that is over.
async fn during_an_overload(stage: &Stage, meanwhile: impl Future<Output = ()>) {
    stage.put("k", &body(0, 100)).await.unwrap();
    (1..=3).for_each(|disk| stage.slow_disk(disk, Duration::from_millis(200)));
    let end = Instant::now() + RUN / 4;
    let client = async |nth: u64| {
        sleep(Duration::from_millis(nth / 2)).await;
        while Instant::now() < end {
            stage.get("k").await.unwrap();
        }
    };
    let meanwhile = async {
        sleep(RUN / 6).await;
        assert!(!stage.client.node.admits_read());
        meanwhile.await;
    };
    join(join_all((0..400).map(client)), meanwhile).await;
    sleep(Duration::from_secs(1)).await;
}

async fn stage_with_little_memory() -> Stage {
    let config = Config { transfer_bytes: 32 * WINDOW as u64, ..Stage::config() };
    Stage::with(3, vec![[1, 2, 3]], config).await
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_node_begins_few_long_bodies_and_all_of_them_again_afterwards() {
    for begun_is_put in [true, false] {
        let stage = stage_with_little_memory().await;
        let (short, long, longer) = (body(0, 100), body(1, 3 * WINDOW), body(2, 40 * WINDOW));
        stage.put("begun", &longer).await.unwrap();
        let slow = ["Append", "Read"]
            .map(|call| [1, 2, 3].map(|node| (node, call, Fate::Delayed(RUN / 60))));
        stage.obstruct(slow.as_flattened());
        let begun = async || {
            sleep(RUN / 12).await;
            match begun_is_put {
                true => _ = stage.put("begun", &longer).await.unwrap(),
                false => _ = stage.get("begun").await.unwrap(),
            }
        };
        let puts = async {
            assert_eq!(stage.put("long", &long).await, Err(Error::Overloaded));
            stage.put("short", &short).await.unwrap();
            stage.put("two windows", &long.slice(..2 * WINDOW)).await.unwrap();
        };
        join(begun(), during_an_overload(&stage, puts)).await;
        let afterwards = async {
            sleep(RUN / 6).await;
            assert!(stage.client.node.waiting_bodies.used() >= 2 * WINDOW as u64);
            stage.put("long", &long).await.unwrap();
        };
        join(begun(), afterwards).await;
        assert_eq!(stage.client.node.waiting_bodies.used(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_whose_clients_have_stopped_keep_no_long_body_out_of_an_overloaded_node() {
    let (stage, long) = (stage_with_little_memory().await, body(1, 5 * WINDOW));
    stage.put("long", &long).await.unwrap();
    let mut upload = stage.client.put(&stage.bucket, "begun", long.len() as u64);
    upload.write(long.slice(..2 * WINDOW)).await.unwrap();
    let mut download =
        stage.client.registers.get(&stage.bucket, "long", ByteRange::ALL.into()).await.unwrap();
    download.body.next().await.unwrap();
    during_an_overload(&stage, async { _ = stage.put("honest", &long).await.unwrap() }).await;
}

#[tokio::test(start_paused = true)]
async fn a_backlogged_node_does_not_hedge_reads_from_disks_that_it_has_yet_to_time() {
    let stage = Stage::with(6, vec![[1, 2, 3], [4, 5, 6]], Stage::config()).await;
    let (busy, other) = (name_on(&stage, 1), name_on(&stage, 4));
    stage.put(&busy, &body(0, 100)).await.unwrap();
    stage.put(&other, &body(1, 100)).await.unwrap();
    stage.obstruct(&[1, 2, 3, 4, 5, 6].map(|node| (node, "", Fate::Delayed(30 * HOP))));

    let end = Instant::now() + Duration::from_secs(2);
    let client = async |nth: u32| {
        sleep(HOP * nth).await;
        while Instant::now() < end {
            stage.get(&busy).await.unwrap();
        }
    };
    let newcomer = async {
        sleep(Duration::from_secs(1)).await;
        stage.get(&other).await.unwrap();
    };
    join(join_all((0..100).map(client)), newcomer).await;
    assert_eq!(stage.calls("Open").await.iter().filter(|(node, _)| *node > 3).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_commit_in_a_long_queue_outlasts_the_timeout_of_a_lone_one() {
    let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
    let delay = Stage::config().quorum_timeout * 3 / 2;
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(delay))));
    let put = async |nth: u64| {
        sleep(Duration::from_millis(nth)).await;
        stage.put(&nth.to_string(), &body(nth, 10)).await.map(drop)
    };
    let outcomes = join_all((0..100).map(put)).await;
    assert_eq!((outcomes[0], outcomes[99]), (Err(Error::Unavailable), Ok(())));
}

#[tokio::test(start_paused = true)]
async fn fewer_slow_writes_are_an_overload_if_each_carries_a_window() {
    for (size_bytes, slow, sheds) in
        [(10, "Commit", false), (WINDOW, "Commit", true), (WINDOW + 1, "Append", true)]
    {
        let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
        stage.obstruct(&[1, 2, 3].map(|node| (node, slow, Fate::Delayed(RUN / 4))));
        let (end, refused) = (Instant::now() + RUN, Cell::new(false));
        let client = async |nth: u64| {
            sleep(Duration::from_millis(30 * nth)).await;
            while Instant::now() < end && !refused.get() {
                stage.put("k", &body(nth, size_bytes)).await.unwrap();
                refused.set(refused.get() || !stage.client.node.admits_write());
            }
        };
        join_all((0..100).map(client)).await;
        assert_eq!(refused.get(), sheds, "with {size_bytes} bytes each");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_put_that_was_let_in_earlier_does_not_overfill_a_queue_that_sheds() {
    let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
    let mut early = stage.client.put(&stage.bucket, "early", WINDOW as u64);
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(RUN / 4))));
    let end = Instant::now() + 2 * RUN;
    let client = async |nth: u64| {
        sleep(Duration::from_millis(30 * nth)).await;
        while Instant::now() < end {
            stage.put("k", &body(nth, WINDOW)).await.ok();
            sleep(HOP).await;
        }
    };
    let body_arrives = async {
        while stage.client.node.admits_write() {
            assert!(Instant::now() < end, "the queue never sheds");
            sleep(HOP).await;
        }
        early.write(body(0, WINDOW)).await?;
        early.commit([0; 16], Default::default()).await.map(drop)
    };
    let (_, outcome) = join(join_all((0..100).map(client)), body_arrives).await;
    assert_eq!(outcome, Err(Error::Overloaded), "it joined a queue that was over its limit");
}

#[tokio::test(start_paused = true)]
async fn large_puts_that_waited_for_their_versions_do_not_overfill_a_queue_that_sheds() {
    let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
    let slow = [("Reserve", RUN / 12), ("Commit", RUN / 4)];
    let slow = slow.map(|(call, delay)| [1, 2, 3].map(|node| (node, call, Fate::Delayed(delay))));
    stage.obstruct(slow.as_flattened());
    let (node, end) = (&stage.client.node, Instant::now() + 2 * RUN);
    let client = async |nth: u64| {
        sleep(Duration::from_millis(10 * nth)).await;
        while Instant::now() < end {
            if node.admits_write() {
                let outcome = stage.put(&nth.to_string(), &body(nth, WINDOW)).await;
                assert!(matches!(outcome, Ok(_) | Err(Error::Overloaded)), "{outcome:?}");
            }
            sleep(Duration::from_millis(100 + nth)).await;
        }
    };
    let watch = async {
        let (queue, mut before, mut looks) = (&node.admission.commits, u64::MAX, 0);
        while Instant::now() < end {
            let is_shedding = queue.is_shedding(node.now());
            let most = before.max(queue.limit() + REQUESTS_PER_WINDOW);
            assert!(!is_shedding || queue.length() <= most, "it grew beyond its limit");
            looks += u32::from(is_shedding);
            before = if is_shedding { queue.length() } else { u64::MAX };
            sleep(Duration::from_millis(10)).await;
        }
        assert!(looks > 100, "the queue hardly sheds");
    };
    join(join_all((0..300).map(client)), watch).await;
}

/// The node's own queue of commits is short, as it is when other nodes bring most of the load.
#[tokio::test(start_paused = true)]
async fn a_large_put_that_needs_a_disk_whose_queue_is_full_is_refused_before_it_is_sent() {
    for (full, is_refused) in [(&[3][..], false), (&[2, 3], true)] {
        let (stage, long) = (Stage::new().await, body(0, 2 * WINDOW));
        let node = &stage.client.node;
        let fill = |&disk: &u32| {
            let replica = stage.servers[disk as usize - 1].replica(DiskId(disk)).unwrap();
            replica.queue.enter(node.config.disk_queue_bytes, node.now())
        };
        let others = Vec::from_iter(full.iter().map(fill));
        timeout(RUN / 100, stage.put("k", &body(1, 10))).await.ok();
        assert!(stage.count("overloads") > 0 && node.admits_write());
        // They have only just found room again.
        drop(others);
        assert_eq!(stage.put("long", &long).await.err(), is_refused.then_some(Error::Overloaded));
        assert_eq!(stage.calls("Append").await.is_empty(), is_refused);
        stage.put("long", &long).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn fewer_slow_gets_are_an_overload_if_each_reads_a_window() {
    for (size_bytes, sheds) in [(10, false), (WINDOW, true)] {
        let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
        stage.put("k", &body(0, size_bytes)).await.unwrap();
        stage.obstruct(&[1, 2, 3].map(|node| (node, "Open", Fate::Delayed(RUN / 12))));
        let (end, refused) = (Instant::now() + RUN, Cell::new(false));
        let client = async |nth: u64| {
            sleep(Duration::from_millis(5 * nth)).await;
            while Instant::now() < end {
                stage.get("k").await.unwrap();
                refused.set(refused.get() || !stage.client.node.admits_read());
            }
        };
        join_all((0..200).map(client)).await;
        assert_eq!(refused.get(), sheds, "with {size_bytes} bytes each");
    }
}

/// The audit's `a_crowd_is_turned_away`, on disks that take exactly `latency_ms` for each write
/// and each flush. Gives how many were told `Unavailable` once shedding had begun.
async fn a_crowd_is_served_throughout(latency_ms: u64) -> u32 {
    let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
    stage.put("k", &body(0, 10)).await.unwrap();
    (1..=3).for_each(|disk| stage.slow_disk(disk, Duration::from_millis(latency_ms)));
    let (begun, outcomes) = (Cell::new(0), RefCell::new(vec![None; 6000]));
    let unavailable = Cell::new(0);
    let client = async |nth: u64| {
        sleep(Duration::from_millis(nth)).await;
        while let number @ ..6000 = begun.replace(begun.get() + 1) {
            if stage.client.node.admit(true).await {
                let outcome = stage.put(&(number % 600).to_string(), &body(nth, 10)).await;
                outcomes.borrow_mut()[number] = Some(outcome.is_ok());
                let counts = number >= 2000 && outcome.err() == Some(Error::Unavailable);
                unavailable.set(unavailable.get() + u32::from(counts));
            }
            sleep(Duration::from_millis(100 + nth / 6)).await;
        }
    };
    join_all((0..600).map(client)).await;
    // Shedding has begun by the third thousand.
    for outcomes in outcomes.borrow().chunks(1000).skip(2) {
        let count = |wanted| outcomes.iter().filter(|&&it| it == wanted).count();
        let (served, failed) = (count(Some(true)), count(Some(false)));
        assert!(served > failed, "too few are served: {served}, and {failed} time out");
        assert!(count(None) > 0, "nobody is refused");
    }
    unavailable.get()
}

#[tokio::test(start_paused = true)]
async fn a_crowd_on_very_slow_disks_is_refused_in_part_and_served_throughout() {
    for latency_ms in [500, 1500, 2000] {
        a_crowd_is_served_throughout(latency_ms).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_is_served_on_disks_that_take_six_seconds_for_a_batch() {
    a_crowd_is_served_throughout(3000).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "commits time out")]
async fn known_issue_some_of_a_crowd_time_out_on_disks_that_take_six_seconds_for_a_batch() {
    assert_eq!(a_crowd_is_served_throughout(3000).await, 0, "commits time out");
}

/// How many large puts of so many `clients` are served, and how many are refused once their bodies are in.
/// One processor takes in each body, in pieces, and sends each commit. Nothing else takes long.
async fn large_puts_on_one_processor(clients: u64) -> (u32, u32) {
    let stage = Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
    let (intake, sending) = (Duration::from_millis(8), Duration::from_millis(3));
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Costs(sending))));
    let (judged_from, end) = (Instant::now() + RUN, Instant::now() + 3 * RUN);
    let (value, served, wasted) = (body(0, WINDOW), Cell::new(0), Cell::new(0));
    let put = async |name: &str| {
        let mut put = stage.client.put(&stage.bucket, name, WINDOW as u64);
        for piece in value.chunks(WINDOW / 2) {
            stage.world.processor.work(intake).await;
            put.write(value.slice_ref(piece)).await?;
        }
        put.commit([0; 16], Default::default()).await
    };
    let client = async |nth: u64| {
        sleep(Duration::from_millis(5 * nth)).await;
        while Instant::now() < end {
            if stage.client.node.admit(true).await {
                let outcome = put(&nth.to_string()).await;
                assert!(matches!(outcome, Ok(_) | Err(Error::Overloaded)), "{outcome:?}");
                let count = if outcome.is_ok() { &served } else { &wasted };
                count.set(count.get() + u32::from((judged_from..end).contains(&Instant::now())));
            }
            sleep(Duration::from_millis(100 + nth)).await;
        }
    };
    join_all((0..clients).map(client)).await;
    (served.get(), wasted.get())
}

#[tokio::test(start_paused = true)]
async fn a_node_short_of_processors_spends_them_on_puts_that_it_goes_on_to_serve() {
    let (usual, refused) = large_puts_on_one_processor(24).await;
    assert!(usual > 100 && refused == 0, "a few clients get {usual} and {refused}");
    let (served, wasted) = large_puts_on_one_processor(1200).await;
    assert!(served >= usual / 2, "under half is served: {served} of {usual}, and {wasted} in vain");
}
