//! Conditional writes.

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::{Change, DiskId, NodeId, Versioning};
use cairn_store::{Header, Span, Stat, Version};
use futures::future::join_all;

use super::stage::{Stage, WINDOW, body};
use super::world::{Fate, HOP};
use crate::message::{Op, Reservation};
use crate::policy::Cost;
use crate::{Condition, Config, Error, ObjectInfo, key};

const ABSENT: &Condition<'_> = &|found| found.is_none();
const PRESENT: &Condition<'_> = &|found| found.is_some();

impl Stage {
    /// Through the node of this index.
    async fn put_if(
        &self,
        node: usize,
        bytes: &Bytes,
        condition: &Condition<'_>,
    ) -> Result<ObjectInfo, Error> {
        let mut put =
            self.nodes[node % self.nodes.len()].put(&self.bucket, "k", bytes.len() as u64);
        put.write(bytes.clone()).await?;
        put.commit_if([0; 16], Bytes::from_static(b"metadata"), condition).await
    }

    /// Adds one to the length of the object, however often that takes.
    async fn lengthen(&self, node: usize) {
        loop {
            let seen = self.get("k").await.unwrap().len();
            let unchanged = |found: Option<&ObjectInfo>| found.unwrap().size_bytes == seen as u64;
            match self.put_if(node, &body(0, seen + 1), &unchanged).await {
                Ok(_) => return,
                Err(error) => assert_eq!(error, Error::ConditionFailed { exists: true }),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_happens_only_if_its_condition_holds_and_leaves_no_claim_behind() {
    for size in [0, 10, 3 * WINDOW] {
        let (stage, first, second) = (Stage::new().await, body(1, size), body(2, size + 1));
        let unmet = |exists| Some(Error::ConditionFailed { exists });
        assert_eq!(stage.put_if(4, &first, PRESENT).await.err(), unmet(false));
        stage.put_if(4, &first, ABSENT).await.unwrap();
        assert_eq!(stage.put_if(4, &second, ABSENT).await.err(), unmet(true));
        assert_eq!(
            stage.client.registers.delete_if(&stage.bucket, "k", ABSENT).await.err(),
            unmet(true)
        );
        assert_eq!(stage.get("k").await, Ok(first));
        stage.put_if(4, &second, PRESENT).await.unwrap();
        assert_eq!(stage.get("k").await, Ok(second));
        stage.client.registers.delete_if(&stage.bucket, "k", PRESENT).await.unwrap();
        assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
        stage.calls("").await;
        for disk in 1..=3 {
            assert_eq!(stage.objects_on(disk).await, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn of_many_who_create_a_key_at_once_one_wins_and_the_rest_are_told_so() {
    let stage = Stage::new().await;
    let values: Vec<_> = (0..50).map(|seed| body(seed, 10)).collect();
    let puts = values.iter().enumerate().map(|(node, value)| stage.put_if(node, value, ABSENT));
    let outcomes = join_all(puts).await;
    let lost = outcomes.iter().filter(|it| **it == Err(Error::ConditionFailed { exists: true }));
    assert_eq!(lost.count(), 49);
    let winner = outcomes.iter().position(Result::is_ok).unwrap();
    assert_eq!(stage.get("k").await.as_ref(), Ok(&values[winner]));
}

/// The queue only saves work. Without it, writers outbid each other and find each other's claims.
#[tokio::test(start_paused = true)]
async fn with_no_queue_to_wait_in_only_the_writer_whose_value_stays_is_told_that_it_won() {
    let (mut outbid, mut wins) = (0, 0);
    for gap in (0..20).map(|hops| hops * HOP) {
        let stage = Stage::new().await;
        // Slow commits leave time to outbid a claim before it lands, and to find the next unfinished.
        let slow = Fate::Delayed(20 * HOP);
        let obstacles = [1, 2, 3].map(|it| [(it, "Lock", Fate::Refused), (it, "Commit", slow)]);
        stage.obstruct(obstacles.as_flattened());
        let create = async |nth: u32| {
            tokio::time::sleep(nth * gap).await;
            let value = body(nth.into(), 10);
            stage.put_if(4, &value, ABSENT).await.map(|_| value)
        };
        for winner in join_all((0..4).map(create)).await.into_iter().flatten() {
            assert_eq!(stage.get("k").await, Ok(winner), "{gap:?} apart");
            wins += 1;
        }
        outbid += stage.count("outbid_claims");
    }
    assert!(outbid > 0 && wins > 0, "{outbid} were outbid, and {wins} won");
}

/// The reader knows that every member has the put, whose version differs only in its step.
#[tokio::test(start_paused = true)]
async fn a_conditional_write_is_not_shown_while_a_member_lacks_it_and_is_not_on_record() {
    let stage = Stage::new().await;
    let put = stage.put("k", &body(1, 10)).await.unwrap().version;
    // This is what a conditional delete leaves if its coordinator dies in mid-commit.
    let key = key::object(&stage.bucket, "k").unwrap();
    for disk in [1, 2] {
        stage.store(disk).delete(key.clone(), Version { step: 1, ..put }).await.unwrap();
    }
    stage.down(&[3]);
    assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
    assert!(stage.is_behind(3));
}

/// Two voters know of no unfinished write: one has the failed put, and the other never heard of it.
#[tokio::test(start_paused = true)]
async fn a_failed_put_that_was_found_and_could_not_be_copied_is_not_forgotten_by_the_next_try() {
    let (stage, value) = (Stage::new().await, body(3, 10));
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.obstruct(&[(2, "", Fate::Refused), (3, "Commit", Fate::Refused)]);
    stage.put("k", &body(2, 10)).await.unwrap_err();
    let obstacles = [(1, "Stat"), (2, "Pull"), (3, "Pull")];
    stage.obstruct(&obstacles.map(|(node, what)| (node, what, Fate::Refused)));
    assert_eq!(stage.put_if(4, &value, PRESENT).await.err(), Some(Error::Unavailable));

    stage.obstruct(&[]);
    stage.put_if(4, &value, PRESENT).await.unwrap();
    for down in 1..=3 {
        stage.down(&[down]);
        assert_eq!(stage.get("k").await.as_ref(), Ok(&value));
    }
}

#[tokio::test(start_paused = true)]
async fn a_counter_that_many_raise_at_once_misses_nobody() {
    let stage = Stage::new().await;
    stage.put("k", &body(0, 0)).await.unwrap();
    join_all((0..30).map(|node| stage.lengthen(node))).await;
    assert_eq!(stage.get("k").await.unwrap().len(), 30);
    assert_eq!(stage.count("outbid_claims"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_plain_puts_starves_neither_them_nor_a_conditional_one() {
    let (stage, value) = (Stage::new().await, body(1, 10));
    stage.put("k", &value).await.unwrap();
    let plain = async |_| {
        for _ in 0..100 {
            stage.put("k", &value).await.unwrap();
        }
    };
    let conditional = async {
        for node in 0..10 {
            stage.put_if(node, &value, PRESENT).await.unwrap();
        }
    };
    futures::join!(join_all((0..8).map(plain)), conditional);
    assert_eq!(stage.count("fenced_writes"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_takes_a_conditional_delete_and_an_abort() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    let upload = stage.client.create_upload(&stage.bucket, "k", Bytes::new()).await.unwrap();
    for size in [WINDOW, 0] {
        for name in (0..).map(|number| format!("{size}/{number}")) {
            if stage.put(&name, &body(2, size)).await == Err(Error::Full) {
                break;
            }
        }
    }
    stage.client.abort_upload(&stage.bucket, "k", upload).await.unwrap();
    stage.client.registers.delete_if(&stage.bucket, "k", PRESENT).await.unwrap();
    assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn a_slow_writer_keeps_its_turn() {
    let (stage, value) = (Stage::new().await, body(1, 10));
    let slow = Fate::Delayed(stage.client.node.config.lock_term() * 3 / 2);
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", slow)));
    let (first, second) = futures::join!(stage.put_if(4, &value, ABSENT), async {
        tokio::time::sleep(HOP * 100).await;
        stage.put_if(3, &value, ABSENT).await
    });
    assert_eq!((first.err(), second.err()), (None, Some(Error::ConditionFailed { exists: true })));
    assert_eq!(stage.count("adopted_claims"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_writer_waits_its_turn_though_a_round_trip_is_longer_than_behind_after() {
    let config = Config { behind_after: HOP / 2, memory_snapshots: false, ..Stage::config() };
    let (stage, value) = (Stage::with(4, vec![[1, 2, 3]], config).await, body(1, 10));
    let (slow, far) = (Fate::Delayed(500 * HOP), Fate::Delayed(5 * HOP));
    stage.obstruct([1, 2, 3].map(|it| [(it, "Commit", slow), (it, "Lock", far)]).as_flattened());
    let (first, second) = futures::join!(stage.put_if(4, &value, ABSENT), async {
        tokio::time::sleep(HOP * 100).await;
        stage.put_if(4, &value, ABSENT).await
    });
    assert_eq!((first.err(), second.err()), (None, Some(Error::ConditionFailed { exists: true })));
    assert_eq!((stage.count("adopted_claims"), stage.count("outbid_claims")), (0, 0));
}

/// A member that was slow to vote is avoided by some coordinators and not by others.
#[tokio::test(start_paused = true)]
async fn writers_that_avoid_different_members_still_take_turns() {
    for gap in (0..20).map(|hops| hops * HOP) {
        let stage = Stage::new().await;
        stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(20 * HOP))));
        let write = async |nth: u32| {
            tokio::time::sleep(nth * gap).await;
            let node = &stage.nodes[nth as usize].node;
            let upload = stage.client.create_upload(&stage.bucket, "k", Bytes::new()).await?;
            node.health.breaker(DiskId(nth % 3 + 1), Cost::Memory).trip(node.now());
            stage.nodes[nth as usize].abort_upload(&stage.bucket, "k", upload).await
        };
        assert_eq!(join_all((0..5).map(write)).await, [Ok(()); 5], "{gap:?} apart");
        assert_eq!(stage.count("outbid_claims"), 0);
    }
}

/// Its commit reached one disk and rotted there, and another disk has been told of that loss.
#[tokio::test(start_paused = true)]
async fn a_conditional_write_is_not_acknowledged_on_a_rotten_copy_and_a_record_of_its_loss() {
    let (stage, value) = (Stage::new().await, body(2, 1000));
    let key = key::object(&stage.bucket, "k").unwrap();
    let of_the_object: &str = format!("Commit {{ key: {key:?}").leak();
    let lost = [2, 3].map(|node| (NodeId(node), of_the_object, Fate::Refused));
    stage.world.obstacles.lock().extend(lost);
    let (written, ()) = tokio::join!(stage.put_if(4, &value, ABSENT), async {
        tokio::time::sleep(100 * HOP).await;
        let Stat { version, object } = stage.stat(1, "k").await.unwrap();
        stage.rot(1, &value[100..116]);
        let span = Span { range: 0..1000, metadata: false, priority: Priority::Foreground };
        stage.store(1).open(key.clone()).await.unwrap().unwrap().read(span).await.unwrap_err();
        let (attributes, metadata) = (object.unwrap().attributes, Bytes::new());
        let header = Header { key: key.clone(), version, attributes, metadata };
        stage.store(2).put_lost(header, 1000).await.unwrap();
        // In a new epoch the writer takes a new ballot, and looks at what has become of its write.
        let route = stage.client.node.route(&key).unwrap();
        stage.change(Change::Fence { partition: route.partition, epoch: route.epoch }).await;
        stage.client.node.refresh().await.unwrap();
    });
    assert_eq!((written.err(), stage.count("outbid_claims")), (Some(Error::Unavailable), 1));
}

/// A put that is shed, or whose client leaves, gets no further than this.
async fn shed_puts_of_other_keys(stage: &Stage, count: u32) {
    let node = &stage.client.node;
    for number in 0..count {
        let key = key::object(&stage.bucket, &format!("other{number}")).unwrap();
        let route = node.route(&key).unwrap();
        for seat in route.seats() {
            let reservation = Reservation::Write { counter: 1, writer: 1 };
            let reserve = Op::Reserve { key: key.clone(), reservation };
            node.ask_once(&route, seat, reserve).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_shed_puts_of_other_keys_fail_no_conditional_write_with_one_node_away() {
    for count in [16_000, 16_385, 40_000] {
        let stage = Stage::new().await;
        shed_puts_of_other_keys(&stage, count).await;
        stage.down(&[3]);
        stage.put("plain", &body(1, 10)).await.unwrap();
        assert_eq!(stage.put_if(4, &body(1, 10), ABSENT).await.err(), None, "after {count}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_shed_puts_hide_no_failed_put_that_lies_on_the_member_that_is_away() {
    for has_versions in [false, true] {
        let stage = Stage::new().await;
        if has_versions {
            stage.set_versioning(Versioning::Enabled).await;
        }
        stage.obstruct(&[1, 2].map(|node| (node, "Commit", Fate::Refused)));
        stage.put("k", &body(1, 10)).await.unwrap_err();
        shed_puts_of_other_keys(&stage, 40_000).await;
        stage.down(&[3]);
        assert_eq!(stage.put_if(4, &body(2, 10), ABSENT).await.err(), Some(Error::Unavailable));
    }
}
