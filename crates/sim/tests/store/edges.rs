//! Stories for the kinds of edge that random scenarios hardly ever need. Each passes as it is, and
//! `conformance` demands that it fails with its edge left out.

use cairn_disk::{Command, Io};
use cairn_sim::store::Crash;
use cairn_sim::{Campaign, Counters};
use cairn_store::*;

use crate::fixture::*;

/// Tells one variant of a story, and panics if it ends badly.
pub type Story = fn(u64, Option<Edge>);

/// The story that needs `edge`, if it has one.
pub fn story_of(edge: Edge) -> Option<Story> {
    match edge {
        Edge::ConfirmBeforeReset => Some(|seed, omit| lose_a_delete_to_rot(seed, omit, false)),
        Edge::TailBeforeReset => Some(|seed, omit| lose_a_delete_to_rot(seed, omit, true)),
        Edge::AbandonedCompactionBeforeSuperblock => Some(abandon_a_compaction),
        Edge::ConfirmBeforePieceReset => Some(crate::bodies::lose_the_delete_of_a_body_to_rot),
        Edge::FlashRecoveryBeforeWrite => Some(crate::flash::kill_in_a_label_then_cut_the_power),
        Edge::CoverBeforeReplayedReset => Some(crate::flash::lose_flash_in_an_opening),
        _ => None,
    }
}

/// A delete in the last batch empties an extent, which the next checkpoint would like to have. The
/// power fails in that checkpoint and the batch rots, so the object is back, and must be intact.
fn lose_a_delete_to_rot(seed: u64, omit: Option<Edge>, after_a_kill: bool) {
    const NAME: &str = "the deleted key";
    let mut disk = Fixture::with(Geometry::tiny(64), Config { omit, ..Config::default() }, seed);
    let bytes = body(0, 60_000);
    disk.put(NAME, 1, &bytes).unwrap();
    disk.put("filler", 1, &body(1, 40_000)).unwrap();
    // With some number of these, the one that matters is the first in a new extent of the index.
    (0..=seed % 32).for_each(|_| disk.wait(disk.store.checkpoint()).unwrap());
    disk.tick();
    let earlier = disk.find(NAME.as_bytes());
    disk.delete(NAME, 2).unwrap();
    let record = disk.find(NAME.as_bytes()).into_iter().find(|at| !earlier.contains(at)).unwrap();

    if after_a_kill {
        disk.rig.crash(Crash::Process);
    }
    let is_superblock = |io: &Io| matches!(io.command, Command::Write { offset: 0, .. });
    disk.rig.hold_back(is_superblock);
    if after_a_kill {
        let opening =
            Handle::start(disk.rig.device(), Start::Existing, disk.config.clone(), 0, drop);
        assert!(disk.rig.drive(opening, u64::MAX).is_none());
    } else {
        drop(disk.store.checkpoint());
        disk.settle();
    }
    let without_the_superblock = disk.rig.disk().snapshot();
    disk.rig.crash(Crash::Power);
    disk.rig.disk().roll_back(without_the_superblock);
    disk.rig.release();
    disk.flip(record);
    disk.restart(Crash::Power).unwrap();
    assert!(disk.get(NAME).unwrap().is_none_or(|found| found == bytes));
}

/// A compaction runs out of room while its writes are still in flight, and they stay so for as long
/// as the store can do anything else. They must not land on what was written meanwhile.
fn abandon_a_compaction(seed: u64, omit: Option<Edge>) {
    let mut disk = Fixture::with(Geometry::tiny(128), Config { omit, ..Config::default() }, seed);
    // Keys this long each have a leaf, and are in the directory too. So a compaction takes twice
    // the room that it expects.
    (0..200).for_each(|n| drop(disk.store.delete(body(n, 1_200), version(1))));
    disk.settle();
    let put = |n: u64| disk.store.put(header(n, 1), blocks(&body(n, 9_000)));
    let mut stored = 0;
    while disk.store.stats().abandoned_compactions == 0 {
        disk.rig.release();
        disk.wait(put(stored)).expect("a compaction is abandoned before the disk is full");
        disk.settle();
        stored += 1;
        disk.rig.hold_back(is_index_write);
        disk.store.compact();
        disk.settle();
    }

    disk.rig.hold_back(|_| false);
    drop(disk.store.checkpoint());
    disk.settle();
    let answers: Vec<_> = (stored..stored + 24).map(put).collect();
    disk.settle();
    disk.rig.release();
    answers.into_iter().for_each(|answer| assert_eq!(disk.wait(answer), Ok(Written::Applied)));
    disk.settle();
    disk.restart(Crash::Power).unwrap();
    (0..stored + 24).for_each(|n| assert!(disk.get(n).unwrap() == Some(body(n, 9_000))));
}

#[test]
fn every_story_ends_well_with_all_edges_in_place() {
    for story in Edge::ALL.into_iter().filter_map(story_of) {
        let run = |run: cairn_sim::Run| {
            story(run.seed, None);
            Ok(Counters::default())
        };
        Campaign::new(0, 64).run(run).expect_no_violation();
    }
}
