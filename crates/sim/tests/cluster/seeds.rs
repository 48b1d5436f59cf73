//! Random runs. The seeds are fixed, so that a failure here is the change's doing; CI adds fresh
//! ones afterwards.

use std::collections::BTreeSet;

use cairn_map::Rule;
use cairn_sim::cluster::{
    Excuse, FRESH_SEEDS, simulate, simulate_fork, simulate_restore, simulate_restore_without,
    simulate_swarm, simulate_swarm_without, simulate_upgrade, simulate_without,
};
use cairn_sim::{Campaign, Counters, Run, Simulation};

use crate::stage::{breaks_a_promise, expect_broken_promise};

/// Every seed that has found a bug. A change to the code soon gives a seed another run, so most of
/// these bugs also have a scene in `regressions.rs`.
const ONCE_FAILED: &[u64] = &[
    195,
    215,
    311,
    540,
    563,
    1482,
    2099,
    3134,
    4814,
    6928,
    7392,
    47398,
    53975,
    67209,
    18266,
    24239,
    62081,
    73473,
    856,
    2083,
    210116971222343,
    37044732050207,
    173508208394060,
    104184136309074,
    122007416146810,
    156663061931725,
    223038262595113,
    223038262601424,
    20105519536567,
    20105519549027,
    20105519553212,
    20105519554890,
    262865846195024,
    262865846243117,
    262865846245392,
    12070987140621,
    140627443610342,
    68563914222504,
    16598947810464,
    263124105394072,
    3185002033,
    3290000895,
    3133000623,
    4000002319,
    5182002068,
    5016001689,
    5047000394,
    69184917183006,
    211027489755115,
    155753722188776,
    155753722216858,
    209012842538858,
    209012842564455,
    139269452269933,
    242929619780917,
    242929619787960,
    118358124827793,
    81980494751239,
    531000086467853,
];

/// The same for forks.
const FORKS_THAT_ONCE_FAILED: &[u64] = &[275900628905231];

/// The same for swarms.
const SWARMS_THAT_ONCE_FAILED: &[u64] = &[182397418603782, 180332452078584, 107281350498560];

/// The same for upgrades.
const UPGRADES_THAT_ONCE_FAILED: &[u64] = &[326805321509659];

#[test]
fn random_runs_keep_every_promise_and_reach_the_rare_paths() {
    const RUNS: u64 = 600;
    let counters = Campaign::new(0, RUNS).run(simulate).expect_no_violation();
    let rare_paths = [
        "aborts that raced a completion",
        "acknowledged aborts",
        "acknowledged copies",
        "acknowledged multipart uploads",
        "acknowledged parts",
        "acknowledgements checked against the drives",
        "an operator had to accept survivors",
        "behind_waits",
        "buckets removed",
        "copies after a failed write",
        "crashes with requests in order",
        "deputy-asked",
        "destroyed entries checked",
        "disk-failed",
        "entry-forgotten",
        "fault: disk_restored_twice",
        "fault: failing_folders",
        "fault: hung_disk",
        "fault: old_machines_and_registry",
        "fault: registry_restart",
        "fault: registry_restore",
        "fetched_parts",
        "handed_over",
        "lone_reads",
        "marks checked",
        "node-behind",
        "redirected_reads",
        "old-disk",
        "parts that raced a completion",
        "proposal-relayed",
        "registry-rebuilt",
        "round-caught-up",
        "round-doubtful",
        "runs that end with lone reads forbidden",
        "sealed_commits",
        "settled keys served",
        "settled listings served",
        "short-index-pass",
        "tags after a failed write",
        "tags read",
        "vouched",
        "read_repairs",
    ];
    for path in rare_paths {
        assert!(counters.get(path) > 0, "no run reached {path}:\n{counters}");
    }
    let limits = [Excuse::LostWithoutRecord, Excuse::GivenUp, Excuse::TurnedBack];
    let excused: u64 = limits.map(|limit| counters.get(limit.counter())).iter().sum();
    assert!(excused * 10 < RUNS, "the limits excuse too much:\n{counters}");
}

#[test]
fn swarms_keep_every_promise_and_notice_at_once_if_behind_records_are_left_out() {
    assert!(
        Campaign::new(0, 200).run(simulate_swarm).expect_no_violation().get("marks checked") > 0
    );
    let rule = Rule::BehindRecords;
    let unrecorded = Campaign::new(0, 20).run(|run| simulate_swarm_without(Some(rule), run));
    expect_broken_promise(rule, &unrecorded);
}

#[test]
fn restores_keep_every_promise_and_notice_if_a_restarted_registry_is_believed() {
    Campaign::new(0, 100).run(simulate_restore).expect_no_violation();
    let rule = Rule::RegistryRuns;
    let only_broken_promises = |run| match simulate_restore_without(Some(rule), run) {
        Err(violation) if breaks_a_promise(&violation) => Err(violation),
        _ => Ok(Counters::default()),
    };
    expect_broken_promise(rule, &Campaign::new(0, 2000).run(only_broken_promises));
}

#[test]
fn random_upgrades_keep_every_promise() {
    let counters = Campaign::new(0, 100).run(simulate_upgrade).expect_no_violation();
    for path in ["acknowledged raises", "raises that came too early", "too old"] {
        assert!(counters.get(path) > 0, "no run reached {path}:\n{counters}");
    }
}

#[test]
fn random_runs_keep_every_promise_with_bodies_in_small_extents() {
    Campaign::new(FRESH_SEEDS.start, 100).run(simulate).expect_no_violation();
}

#[test]
fn seeds_that_once_failed_pass() {
    let kinds: [(Simulation, _); 4] = [
        (simulate, ONCE_FAILED),
        (simulate_fork, FORKS_THAT_ONCE_FAILED),
        (simulate_swarm, SWARMS_THAT_ONCE_FAILED),
        (simulate_upgrade, UPGRADES_THAT_ONCE_FAILED),
    ];
    for (simulation, seeds) in kinds {
        let replay = |run: Run| simulation(Run::quiet(seeds[run.seed as usize]));
        Campaign::new(0, seeds.len() as u64).run(replay).expect_no_violation();
    }
}

/// No scene stages this yet. If a change gives the seed another history, the bug is still there.
#[test]
#[should_panic(expected = "is not linearizable")]
fn known_issue_a_failed_put_shows_after_a_delete_by_id_and_a_lone_read() {
    let with_locks = |run| simulate(Run { has_versions: true, has_locks: true, ..run });
    Campaign::new(442_571_302_762_183, 1).run(with_locks).expect_no_violation();
}

#[test]
fn one_seed_gives_one_trace_whatever_ran_before_it() {
    const SEEDS: u64 = 40;
    let hash = |seed| simulate_without(None, Run::quiet(seed)).map(|passed| passed.trace_hash).ok();
    let backwards = std::thread::spawn(move || (0..SEEDS).rev().map(hash).collect::<Vec<_>>());
    let mut forwards: Vec<_> = (0..SEEDS).map(hash).collect();
    forwards.reverse();
    assert_eq!(forwards, backwards.join().expect("no run panics"));
    assert_eq!(forwards.iter().flatten().collect::<BTreeSet<_>>().len() as u64, SEEDS);
}

#[test]
fn printing_the_trace_does_not_change_it() {
    let run = |trace| simulate_without(None, Run { trace, ..Run::quiet(1) });
    assert_eq!(run(true), run(false));
}

/// The other rules take random runs longer than a test may, and have scenes instead.
#[test]
fn random_runs_notice_a_rule_that_is_left_out() {
    use Rule::{DurableVersions, JointQuorums, OldDisks, ReadRepair, UnsyncedDoNotVote};
    for rule in [ReadRepair, DurableVersions, JointQuorums, UnsyncedDoNotVote, OldDisks] {
        let only_broken_promises = |run| match simulate_without(Some(rule), run) {
            Err(violation) if breaks_a_promise(&violation) => Err(violation),
            _ => Ok(Counters::default()),
        };
        expect_broken_promise(rule, &Campaign::new(0, 10_000).run(only_broken_promises));
    }
}
