//! Fuzzes the node protocol: a simulated cluster under load and faults, whose messages are damaged.
//!
//! Whoever has the cluster's secret is believed, so such a cluster may well give wrong answers. But
//! no node may panic, or allocate what a message tells it to. `CAIRN_FUZZ_SEEDS=FIRST..LAST` runs
//! other seeds than the usual few.

use std::alloc::System;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_cluster::Frame;
use cairn_sim::cluster::machinery::dice;
use cairn_sim::cluster::{Layout, Storm, Workload, ms, script};
use cairn_sim::{Campaign, Counters, Run, Violation};
use cap::Cap;
use futures::future::join;

/// For all runs together. If a number in a message ever decides an allocation, the test crashes.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 2 << 30);

const QUICK_SEEDS: (u64, u64) = (1, 300);

/// How many earlier messages are kept, to be sent again in the place of others.
const KEPT: usize = 64;

static DAMAGED: AtomicU64 = AtomicU64::new(0);
static UNDERSTOOD: AtomicU64 = AtomicU64::new(0);

/// The largest numbers of each width, as messages encode them.
const EXTREMES: [&[u8]; 5] = [
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x07],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

fn damage(frame: &mut Frame, other: &Frame) {
    let mut header = frame.header.to_vec();
    let at = dice::within(0..header.len());
    // Where the number that starts there ends, if one does.
    let end = (at..header.len()).find(|&last| header[last] < 0x80).unwrap_or(at) + 1;
    match dice::within(0..9) {
        0 => header[at] ^= 1 << dice::within(0..8),
        1 => header[at] = header[at].wrapping_add(dice::one_of([1, u8::MAX])),
        2 => drop(header.splice(at..end, [dice::one_of([0, 0, 1, 2, 3, 127])])),
        3 | 4 => drop(header.splice(at..end, dice::one_of(EXTREMES).iter().copied())),
        // An empty list or string, where there was a longer one.
        5 => drop(header.splice(at..header.len().min(end + usize::from(header[at])), [0])),
        6 => drop(header.splice(end.., other.header.iter().skip(end).copied())),
        7 => frame.payload = other.payload.clone(),
        _ => return *frame = other.clone(),
    }
    frame.header = header.into();
}

fn forger(chance: f64) -> impl FnMut(Frame) -> Frame {
    let mut kept: Vec<Frame> = Vec::new();
    move |mut frame| {
        if kept.len() == KEPT {
            kept.swap_remove(dice::within(0..KEPT));
        }
        kept.push(frame.clone());
        if dice::chance(chance) {
            for _ in 0..dice::one_of([1, 1, 1, 2, 3]) {
                damage(&mut frame, &kept[dice::within(0..kept.len())]);
            }
            let is_understood = frame.describe_request().or(frame.describe_response()).is_some();
            DAMAGED.fetch_add(1, Relaxed);
            UNDERSTOOD.fetch_add(is_understood.into(), Relaxed);
        }
        frame
    }
}

fn forged_run(run: Run) -> Result<Counters, Violation> {
    // A panic is the one verdict that does not come back this way.
    let _verdict = script(run, Layout::draw, async |world| {
        world.network.forge(forger(dice::one_of([0.01, 0.05, 0.3])));
        let raging = Cell::new(true);
        let storm = async {
            Storm::rage(world.clone(), ms(5000)).await;
            raging.set(false);
        };
        join(storm, Workload::draw().run(&world, || raging.get())).await;
        Err(Violation("there is no finale, as it need not heal".into()))
    });
    Ok(Counters::default())
}

#[test]
fn no_message_makes_a_node_panic_or_allocate_without_bound() {
    // More seeds are off by default, to keep the test quick. Ask for them after a change to the
    // messages. Their gain was not measured. See `journal/who-may-do-what.md`.
    let (first, last) = std::env::var("CAIRN_FUZZ_SEEDS").map_or(QUICK_SEEDS, |seeds| {
        let bounds = seeds.split_once("..");
        let parsed = bounds.and_then(|(first, last)| first.parse().ok().zip(last.parse().ok()));
        parsed.expect("CAIRN_FUZZ_SEEDS is like 1..5000")
    });
    let campaign =
        Campaign { max_violations: usize::MAX, ..Campaign::new(first, last - first + 1) };
    let summary = campaign.run(forged_run);
    let (damaged, understood) = (DAMAGED.load(Relaxed), UNDERSTOOD.load(Relaxed));
    println!("{damaged} messages were damaged, and {understood} of them could still be decoded");
    summary.expect_no_violation();
    assert!(understood > damaged / 4, "the damage is too crude to get past the decoder");
}
