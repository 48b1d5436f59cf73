//! Random runs with versions. The seeds are fixed, so that a failure here is the change's doing.

use cairn_map::Rule;
use cairn_sim::cluster::{
    simulate, simulate_fork, simulate_restore, simulate_swarm, simulate_upgrade,
};
use cairn_sim::{Campaign, Counters, Run, Simulation};

use crate::stage::{breaks_a_promise, expect_broken_promise};

fn with_versions(simulation: Simulation, runs: u64) -> Counters {
    let campaign = Campaign::new(0, runs);
    campaign.run(|run| simulation(Run { has_versions: true, ..run })).expect_no_violation()
}

#[test]
fn random_runs_keep_every_version_and_make_every_kind_of_request() {
    let counters = with_versions(simulate, 200);
    for path in [
        "acknowledged changes of versioning",
        "acknowledged conditional writes",
        "acknowledged copies of versions",
        "acknowledged deletes by id",
        "acknowledged multipart uploads",
        "acknowledged tags of versions",
        "answered listings of versions",
        "buckets removed",
        "commits of versions held back",
        "names with versions checked",
    ] {
        assert!(counters.get(path) > 0, "no run reached {path}:\n{counters}");
    }
}

#[test]
fn so_do_swarms_forks_and_restores() {
    for simulation in [simulate_swarm, simulate_fork, simulate_restore] {
        assert!(with_versions(simulation, 30).get("acknowledged deletes by id") > 0);
    }
}

#[test]
fn random_runs_notice_a_rule_of_versioning_that_is_left_out() {
    for rule in [Rule::ReserveByName, Rule::Nonce] {
        let without = |run| match simulate(Run { has_versions: true, omit: Some(rule), ..run }) {
            Err(violation) if breaks_a_promise(&violation) => Err(violation),
            _ => Ok(Counters::default()),
        };
        expect_broken_promise(rule, &Campaign::new(0, 2000).run(without));
    }
}

/// Its drives take 100 ms and its requests 500 ms, and a member is marked as behind after 1 ms.
#[test]
fn a_delete_by_id_gets_through_though_its_own_writes_mark_members_as_behind() {
    let run = |run| simulate_upgrade(Run { has_versions: true, ..run });
    Campaign::new(378_352_446_753_623, 1).run(run).expect_no_violation();
}

/// The same drives and limits, with two deletes of one name at a time.
#[test]
fn deletes_by_id_that_queue_for_one_name_get_through_on_slow_drives() {
    let run = |run| simulate(Run { has_versions: true, ..run });
    Campaign::new(533_591_213_463_478, 1).run(run).expect_no_violation();
}

/// Two writes of the null version are in flight as versioning is enabled, and are then read.
#[test]
fn a_conditional_put_that_meets_a_change_of_mode_lands_on_no_value_that_it_has_not_read() {
    let run = |run| simulate(Run { has_versions: true, ..run });
    Campaign::new(449_225_397_457_018, 1).run(run).expect_no_violation();
}

/// In one a mode is lost with every drive that had it. In the other a bucket comes back with a claim.
#[test]
fn restores_that_once_failed_pass() {
    for (seed, has_locks) in [(507_134_636_526_094, false), (507_134_636_529_174, false)] {
        let run = move |run| simulate_restore(Run { has_versions: true, has_locks, ..run });
        Campaign::new(seed, 1).run(run).expect_no_violation();
    }
}

#[test]
fn an_old_claim_to_delete_the_null_version_writes_nothing_beneath_a_dropped_tombstone() {
    let run = |run| simulate(Run { has_versions: true, ..run });
    Campaign::new(424_789_376_242_822, 1).run(run).expect_no_violation();
}

fn with_locks(run: Run) -> Run {
    Run { has_versions: true, has_locks: true, ..run }
}

#[test]
fn random_runs_race_deletes_against_locks_and_none_gets_past() {
    let counters = Campaign::new(0, 100).run(|run| simulate(with_locks(run))).expect_no_violation();
    for path in
        ["acknowledged changes of locks", "races that the delete won", "races that the lock won"]
    {
        assert!(counters.get(path) > 0, "no run reached {path}:\n{counters}");
    }
}

#[test]
fn random_runs_notice_a_delete_that_reads_the_lock_too_early() {
    let rule = Rule::LocksAreReadUnderTheClaim;
    let without = |run| simulate(Run { omit: Some(rule), ..with_locks(run) });
    expect_broken_promise(rule, &Campaign::new(0, 500).run(without));
}
