//! Conditional writes that race each other and plain requests, while nodes are killed and cut off.

mod client;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use cairn_bench::history::Action::{Delete, DeleteIf, Put, PutIf};
use cairn_bench::history::Outcome::{Acknowledged, Refused, Unknown};
use cairn_bench::history::{self, Condition, Operation};

use crate::firewall;
use crate::harness::eventually;
use crate::isolation::isolated;
use crate::rig::{A, B, C, Rig};
use client::{BUCKET, Client, Record, count_in};

const CLIENTS: usize = 16;
/// In each phase, the clients of every working node must have this many conditional writes
/// acknowledged.
const WINS: u64 = 10;
/// A winner is the first to learn the new value, so it can win every race. The clients of a node that
/// is this far past its goal rest until the phase ends.
const LEAD: u64 = 200;

#[test]
fn sixteen_clients_add_to_one_counter_and_no_acknowledged_increment_is_lost() {
    isolated(|| {
        let history = race(1, |client| {
            let Some(seen) = client.get(0) else { return };
            let condition = seen.map_or(Condition::Absent, Condition::Is);
            let value = client.new_value(seen.map_or(0, count_in) + 1);
            client.write(0, PutIf(condition, value, Unknown));
        });

        let (mut acknowledged, mut in_doubt) = (BTreeSet::new(), 0);
        for operation in &history {
            match operation.action {
                PutIf(_, value, Acknowledged) => {
                    let count = count_in(value);
                    assert!(acknowledged.insert(count), "two clients both counted to {count}");
                }
                PutIf(.., outcome) if outcome != Refused => in_doubt += 1,
                _ => {}
            }
        }
        let Some(Operation { action: history::Action::Get(Some(last)), .. }) = history.last()
        else {
            panic!("the counter has gone")
        };
        let (total, least) = (count_in(*last), acknowledged.len() as u64);
        println!("The counter is at {total}: {least} acknowledged and {in_doubt} in doubt.");
        assert!((least..=least + in_doubt).contains(&total));
        assert!(acknowledged.last() <= Some(&total));
        assert_linearizable(&history);
    });
}

#[test]
fn conditional_and_plain_requests_are_linearizable_together() {
    const KEYS: u64 = 4;
    isolated(|| {
        let mut history = race(KEYS, |client| {
            let key = rand::random_range(0..KEYS);
            let Some(seen) = client.get(key) else { return };
            let (as_seen, value) =
                (seen.map_or(Condition::Absent, Condition::Is), client.new_value(0));
            let write = match rand::random_range(0..16) {
                0 => return client.copy_onto_itself(key),
                1..3 => Put(value, Unknown),
                3 => Delete(Unknown),
                4 => PutIf(Condition::Absent, value, Unknown),
                5 => PutIf(Condition::Present, value, Unknown),
                6 => DeleteIf(Condition::Present, Unknown),
                7..9 if seen.is_some() => DeleteIf(as_seen, Unknown),
                _ => PutIf(as_seen, value, Unknown),
            };
            client.write(key, write);
        });
        assert_linearizable(&history);

        // The check can fail: let one race have a second winner.
        let is_swap =
            |it: &&Operation| matches!(it.action, PutIf(Condition::Is(_), _, Acknowledged));
        let winner = *history.iter().rfind(is_swap).unwrap();
        let action = DeleteIf(winner.action.condition().unwrap(), Acknowledged);
        history.push(Operation { action, ..winner });
        assert!(history::check(&history).is_err());
    });
}

fn assert_linearizable(history: &[Operation]) {
    history::check(history).unwrap_or_else(|violation| panic!("{violation}"));
}

/// Has the clients repeat `turn` through all the faults, and then reads every key at every node.
fn race(keys: u64, turn: impl Fn(&Client) + Sync) -> Vec<Operation> {
    let (mut rig, record, stop) = (Rig::idle(&[]), Record::default(), AtomicBool::new(false));
    rig.cluster.s3(A, BUCKET).create_bucket().unwrap();
    let client = |node| Client { s3: rig.cluster.s3(node, BUCKET), node, record: &record };
    let clients: Vec<_> = [A, B, C].into_iter().cycle().take(CLIENTS).map(client).collect();
    std::thread::scope(|scope| {
        let _stop_even_if_the_test_fails = Stop(&stop);
        for client in &clients {
            scope.spawn(|| {
                while !stop.load(SeqCst) {
                    match record.is_resting(client.node) {
                        true => std::thread::sleep(Duration::from_millis(1)),
                        false => turn(client),
                    }
                }
            });
        }
        inflict_faults(&mut rig, &record);
    });
    for (client, key) in clients[..3].iter().flat_map(|it| (0..keys).map(move |key| (it, key))) {
        assert!(client.get(key).is_some(), "node {} cannot read key {key}", client.node);
    }
    println!("Answers by status: {:?}", record.statuses.lock().unwrap());
    std::mem::take(&mut record.history.lock().unwrap())
}

fn inflict_faults(rig: &mut Rig, record: &Record) {
    let all = rig.nodes();
    expect_wins(rig, record, &all);
    for node in [A, B, C] {
        rig.kill(&[node]);
        expect_wins(rig, record, &rig.others(node));
        rig.start_nodes(&[node]);
        rig.wait_until_whole();
        expect_wins(rig, record, &all);

        firewall::cut_off(node);
        expect_wins(rig, record, &rig.others(node));
        firewall::heal();
        rig.wait_until_whole();
        expect_wins(rig, record, &all);
    }
    rig.kill(&all);
    rig.start_nodes(&all);
    rig.wait_until_whole();
    expect_wins(rig, record, &all);
    rig.wait_until_whole();
}

/// Every node must decide conditional writes while all race, both before any rests and after.
#[track_caller]
fn expect_wins(rig: &Rig, record: &Record, nodes: &[usize]) {
    let expect_more = |what, count: fn(&Record, usize) -> u64| {
        let goals: Vec<_> = nodes.iter().map(|&node| (node, count(record, node) + WINS)).collect();
        eventually(what, || {
            rig.check();
            match goals.iter().find(|&&(node, goal)| count(record, node) < goal) {
                Some((node, _)) => {
                    Err(format!("at node {node}: {:?}", record.statuses.lock().unwrap()))
                }
                None => Ok(()),
            }
        })
    };
    expect_more("conditional writes to be decided", Record::decisions_at);
    let limits = nodes.iter().map(|&node| (node, record.wins_at(node) + WINS + LEAD)).collect();
    *record.rest_at.lock().unwrap() = limits;
    expect_more("conditional writes to succeed", Record::wins_at);
    record.rest_at.lock().unwrap().clear();
    expect_more("the race to resume", Record::decisions_at);
}

/// Tells the clients to stop when it is dropped.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
