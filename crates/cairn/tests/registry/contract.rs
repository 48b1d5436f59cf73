//! What the rest of Cairn relies on, whichever registry it is given.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_map::registry::{Entry, Error, Position, Registry, Run, Snapshot, Tail};
use cairn_map::{Epoch, NodeId};
use futures::future::join_all;
use rand::RngCore;

use crate::harness::DEADLINE;

/// Two clients of one registry. What one does, the other must see.
pub type Clients = [Arc<dyn Registry>; 2];

/// Runs every scenario, each on an empty registry that `empty` makes from its name.
pub async fn check(mut empty: impl AsyncFnMut(&str) -> Clients) {
    macro_rules! scenarios {
        ($($scenario:ident),* $(,)?) => {$(
            println!("{}", stringify!($scenario));
            $scenario(empty(stringify!($scenario)).await).await;
        )*};
    }
    scenarios!(
        a_log_is_founded_once,
        a_reader_gets_all_after_its_position,
        rivals_for_an_epoch_have_one_winner,
        a_position_from_another_history_is_noticed,
        a_leap_skips_epochs_and_a_position_among_them_is_noticed,
        compaction_spares_readers_who_are_a_little_behind,
        snapshots_and_deltas_may_be_large,
        a_watcher_sees_every_change_in_order,
        founding_anew_replaces_everything,
        the_lease_has_one_holder_until_it_is_resigned_or_runs_out,
        reports_are_replaced_and_stamped,
        a_founding_is_vouched_for_and_its_run_goes_on,
    );
}

pub fn snapshot(position: Position) -> Snapshot {
    Snapshot { position, map: format!("map at {}", position.epoch.0).into() }
}

pub async fn founded(registry: &dyn Registry) -> Position {
    let start = Position::founding(rand::random(), Epoch(5));
    registry.found(None, snapshot(start)).await.unwrap();
    start
}

pub async fn append_many(
    registry: &dyn Registry,
    mut position: Position,
    count: usize,
) -> Vec<Entry> {
    let mut entries = Vec::new();
    for _ in 0..count {
        let delta = random_bytes(20);
        position = registry.append(position, delta.clone()).await.unwrap();
        entries.push(Entry { position, delta });
    }
    entries
}

fn random_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

fn tail(snapshot: Option<Snapshot>, entries: &[Entry]) -> Result<Tail, Error> {
    Ok(Tail { snapshot, entries: entries.to_vec() })
}

async fn a_log_is_founded_once([a, b]: Clients) {
    let rival = Position::founding(1, Epoch(5));
    assert_eq!(b.read(None).await, Err(Error::Empty));
    assert_eq!(b.watch(rival).await, Err(Error::Empty));
    assert_eq!(b.append(rival, "x".into()).await, Err(Error::Conflict));

    let start = founded(&*a).await;
    assert_eq!(b.found(None, snapshot(rival)).await, Err(Error::Conflict));
    assert_eq!(b.read(None).await, tail(Some(snapshot(start)), &[]));
}

async fn a_reader_gets_all_after_its_position([a, b]: Clients) {
    let start = founded(&*a).await;
    let entries = append_many(&*a, start, 150).await;
    assert_eq!(entries[149].position.epoch, Epoch(155));
    assert_eq!(b.read(None).await, tail(Some(snapshot(start)), &entries));
    assert_eq!(b.read(Some(start)).await, tail(None, &entries));
    assert_eq!(b.read(Some(entries[99].position)).await, tail(None, &entries[100..]));
    assert_eq!(b.read(Some(entries[149].position)).await, tail(None, &[]));
}

async fn rivals_for_an_epoch_have_one_winner(clients: Clients) {
    let mut head = founded(&*clients[0]).await;
    for _ in 0..10 {
        let rivals = (0..6).map(|rival| clients[rival % 2].append(head, vec![rival as u8].into()));
        let outcomes = join_all(rivals).await;
        assert_eq!(outcomes.iter().filter(|outcome| **outcome == Err(Error::Conflict)).count(), 5);
        let winner = outcomes.iter().position(Result::is_ok).unwrap();
        let entry =
            Entry { position: outcomes[winner].clone().unwrap(), delta: vec![winner as u8].into() };
        let previous = std::mem::replace(&mut head, entry.position);
        assert_eq!(clients[1].read(Some(previous)).await, tail(None, &[entry]));
    }
}

async fn a_position_from_another_history_is_noticed([a, b]: Clients) {
    let start = founded(&*a).await;
    let entries = append_many(&*a, start, 2).await;
    let head = entries[1].position;
    let strangers = [
        start.after(b"a change that a restore undid"),
        entries[0].position.after(b"one at the head's epoch"),
        head.after(b"one beyond the head"),
        Position { lineage: !head.lineage, ..head },
        Position::founding(!head.lineage, Epoch(1)),
    ];
    for stranger in strangers {
        assert_eq!(b.read(Some(stranger)).await, Err(Error::Diverged(head)));
        assert_eq!(b.watch(stranger).await, Err(Error::Diverged(head)));
        assert_eq!(b.compact(snapshot(stranger)).await, Err(Error::Diverged(head)));
        assert_eq!(b.append(stranger, "x".into()).await, Err(Error::Conflict));
    }
}

async fn a_leap_skips_epochs_and_a_position_among_them_is_noticed([a, b]: Clients) {
    let (start, delta) = (founded(&*a).await, cairn_map::registry::leap(1 << 40));
    let leap = async { a.append(start, delta.clone()).await.unwrap() };
    let (watched, position) = futures::join!(b.watch(start), leap);
    assert_eq!(position.epoch.0, start.epoch.0 + (1 << 40) + 1);
    let mut entries = vec![Entry { position, delta }];
    assert_eq!(watched, tail(None, &entries));
    entries.extend(append_many(&*a, position, 3).await);
    assert_eq!(b.read(Some(start)).await, tail(None, &entries));
    let skipped = start.after(b"a change that a restore undid");
    assert_eq!(b.read(Some(skipped)).await, Err(Error::Diverged(entries[3].position)));

    let [first, second] = [0, 2].map(|index| snapshot(entries[index].position));
    a.compact(first.clone()).await.unwrap();
    assert_eq!(b.read(None).await, tail(Some(first), &entries[1..]));
    a.compact(second.clone()).await.unwrap();
    assert_eq!(b.read(Some(position)).await, tail(None, &entries[1..]));
    assert_eq!(b.read(Some(start)).await, tail(Some(second), &entries[3..]));
}

async fn compaction_spares_readers_who_are_a_little_behind([a, b]: Clients) {
    let start = founded(&*a).await;
    let entries = append_many(&*a, start, 9).await;
    let [first, second] = [2, 5].map(|index| snapshot(entries[index].position));

    a.compact(first.clone()).await.unwrap();
    assert_eq!(b.read(None).await, tail(Some(first.clone()), &entries[3..]));
    assert_eq!(b.read(Some(start)).await, tail(None, &entries));

    for repeated_or_late in [&second, &second, &first] {
        a.compact(repeated_or_late.clone()).await.unwrap();
        assert_eq!(b.read(Some(first.position)).await, tail(None, &entries[3..]));
        let trimmed = entries[1].position;
        assert_eq!(b.read(Some(trimmed)).await, tail(Some(second.clone()), &entries[6..]));
        assert_eq!(b.watch(trimmed).await, tail(Some(second.clone()), &entries[6..]));
    }
}

async fn snapshots_and_deltas_may_be_large([a, b]: Clients) {
    let start = Position::founding(1, Epoch(1));
    let first = Snapshot { position: start, map: random_bytes(4 << 20) };
    a.found(None, first.clone()).await.unwrap();
    let delta = random_bytes(2 << 20);
    let (watched, position) = tokio::join!(follow(&*b, start, 1), a.append(start, delta.clone()));
    let entries = [Entry { position: position.unwrap(), delta }];
    // Not `assert_eq`, which would print megabytes.
    assert!(watched == entries);
    assert!(b.read(None).await == tail(Some(first), &entries));

    let second = Snapshot { position: entries[0].position, map: random_bytes(5 << 20) };
    a.compact(second.clone()).await.unwrap();
    assert!(b.read(None).await == tail(Some(second), &[]));
}

/// Watches until it has `count` entries, through any outage.
pub async fn follow(registry: &dyn Registry, mut position: Position, count: usize) -> Vec<Entry> {
    let (mut entries, started) = (Vec::new(), Instant::now());
    while entries.len() < count {
        assert!(started.elapsed() < DEADLINE, "the watch brought {} of {count}", entries.len());
        match registry.watch(position).await {
            Ok(tail) => {
                assert_eq!(tail.snapshot, None);
                position = tail.end().unwrap_or(position);
                entries.extend(tail.entries);
            }
            Err(Error::Unavailable(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
            Err(error) => panic!("{error}"),
        }
    }
    entries
}

async fn a_watcher_sees_every_change_in_order([a, b]: Clients) {
    let start = founded(&*a).await;
    let (watched, entries) = tokio::join!(follow(&*b, start, 40), append_many(&*a, start, 40));
    assert_eq!(watched, entries);

    // Having got ahead of its own watch, it is not sent the same changes again.
    let own = append_many(&*b, entries[39].position, 3).await[2].position;
    let (watched, entries) = tokio::join!(follow(&*b, own, 2), append_many(&*a, own, 2));
    assert_eq!(watched, entries);
}

async fn founding_anew_replaces_everything([a, b]: Clients) {
    let start = founded(&*a).await;
    let old = append_many(&*a, start, 3).await[2].position;
    a.report(NodeId(1), None, Some("old".into())).await.unwrap();
    follow(&*b, start, 3).await;

    let new = Position::founding(!old.lineage, Epoch(6));
    assert_eq!(a.found(Some(start), snapshot(new)).await, Err(Error::Conflict));
    a.found(Some(old), snapshot(new)).await.unwrap();
    assert_eq!(b.watch(old).await, Err(Error::Diverged(new)));
    assert_eq!(b.append(old, "x".into()).await, Err(Error::Conflict));
    assert_eq!(b.read(None).await, tail(Some(snapshot(new)), &[]));
    assert_eq!(b.reports(None).await, Ok(Vec::new()));
}

async fn the_lease_has_one_holder_until_it_is_resigned_or_runs_out([a, b]: Clients) {
    let (one, two) = (NodeId(1), NodeId(2));
    let (long, short) = (Duration::from_secs(600), Duration::from_secs(2));
    let (first, second) = tokio::join!(a.campaign(one, long), b.campaign(two, long));
    assert_eq!(first, second);
    let (holder, other) = if first.unwrap() == one { (one, two) } else { (two, one) };

    b.resign(other).await.unwrap();
    assert_eq!(b.campaign(other, short).await, Ok(holder));
    assert_eq!(a.campaign(holder, long).await, Ok(holder));

    a.resign(holder).await.unwrap();
    let mut renewed = Instant::now();
    assert_eq!(b.campaign(other, short).await, Ok(other));
    for _ in 0..2 {
        tokio::time::sleep(short / 3).await;
        renewed = Instant::now();
        assert_eq!(b.campaign(other, short).await, Ok(other));
    }
    while a.campaign(holder, long).await.unwrap() == other {
        assert!(renewed.elapsed() < DEADLINE, "the lease never ran out");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(renewed.elapsed() >= short, "the lease ran out early");
}

async fn reports_are_replaced_and_stamped([a, b]: Clients) {
    let nodes: Vec<_> = (0..300).step_by(2).map(NodeId).collect();
    let body = |node: NodeId| Bytes::from(node.0.to_string());
    for outcome in join_all(nodes.iter().map(|&node| a.report(node, None, Some(body(node))))).await
    {
        outcome.unwrap();
    }
    let before = b.reports(None).await.unwrap();
    let seen = before.iter().map(|report| (report.node, report.body.clone()));
    assert!(seen.eq(nodes.iter().map(|&node| (node, body(node)))));
    assert_eq!(b.reports(Some(nodes[8])).await.unwrap(), [before[8].clone()]);
    assert_eq!(b.reports(Some(NodeId(1))).await.unwrap(), []);

    a.report(nodes[0], Some(before[0].revision), Some(body(nodes[0]))).await.unwrap();
    a.report(nodes[1], Some(before[1].revision), None).await.unwrap();
    for (node, replacing) in
        [(0, None), (0, Some(before[0].revision)), (1, Some(before[1].revision))]
    {
        let late = b.report(nodes[node], replacing, Some("late".into())).await;
        assert_eq!(late, Err(Error::Conflict));
    }
    let after = b.reports(None).await.unwrap();
    assert_ne!(after[0].revision, before[0].revision);
    assert_eq!(after[1..], before[2..]);
}

async fn a_founding_is_vouched_for_and_its_run_goes_on([one, other]: Clients) {
    assert!(!other.check_run().await.unwrap().is_vouched);
    founded(&*one).await;
    let run = other.check_run().await.unwrap();
    assert!(run.is_vouched);
    assert_eq!((one.run().await, one.check_run().await), (Ok(run), Ok(run)));
}

/// For a `registry` that has restarted since the run `before`. Gives the new one, vouched for.
pub async fn expect_a_new_run(registry: &dyn Registry, before: Run) -> Run {
    let run = registry.check_run().await.unwrap();
    assert!(run.id != before.id && !run.is_vouched, "{run:?} after {before:?}");
    assert_eq!(registry.vouch(before.id).await, Err(Error::Conflict));
    assert_eq!(registry.check_run().await, Ok(run));
    registry.vouch(run.id).await.unwrap();
    let vouched = Run { is_vouched: true, shows_restore: false, ..run };
    assert_eq!((registry.run().await, registry.check_run().await), (Ok(vouched), Ok(vouched)));
    vouched
}
