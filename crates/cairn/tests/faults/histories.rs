//! The recorded history itself, and the commands that a user would record one with.

use cairn_bench::Plan;
use cairn_bench::history::{self, Action, Operation, Outcome};

use crate::harness::cairn;
use crate::isolation::{isolated, run};
use crate::rig::{A, B, C, Rig, load_plan};

/// Makes one get return a value that had been overwritten before it began.
fn with_a_stale_read(history: &[Operation]) -> Vec<Operation> {
    let put_before = |later: &Operation| {
        history.iter().rfind(|put| {
            let acknowledged = matches!(put.action, Action::Put(_, Outcome::Acknowledged));
            acknowledged && put.key == later.key && put.end < later.start
        })
    };
    let gets = history.iter().enumerate().filter(|(_, get)| matches!(get.action, Action::Get(_)));
    let stale = gets.rev().find_map(|(at, get)| Some((at, put_before(put_before(get)?)?.action)));
    let Some((at, Action::Put(value, _))) = stale else {
        panic!("no key was put twice, then read")
    };
    let mut history = history.to_vec();
    history[at].action = Action::Get(Some(value));
    history
}

#[test]
fn a_history_of_hot_keys_is_linearizable_and_is_rejected_once_a_read_is_made_stale() {
    isolated(|| {
        let mut rig = Rig::idle(&[]);
        let file = rig.cluster.folder().join("history");
        rig.add_load(&Plan {
            cold_keys: 0,
            rate: 5000.0,
            history: Some(file.clone()),
            ..load_plan(1)
        });
        rig.expect_progress(&[A, B, C]);
        rig.kill(&[A]);
        rig.expect_progress(&[B, C]);
        rig.start_nodes(&[A]);
        rig.wait_until_whole();
        rig.pause(B);
        rig.expect_progress(&[A, C]);
        rig.resume(B);
        (0..10).for_each(|_| rig.expect_progress(&[A, B, C]));
        rig.stop_loads();

        let history = history::read(&file).unwrap();
        let overlap =
            |pair: &&[Operation]| pair[0].key == pair[1].key && pair[1].start < pair[0].end;
        assert!(history.windows(2).filter(overlap).count() > 20, "the clients hardly ever met");
        assert_eq!(history::check(&history), Ok(()));
        let verdict = history::check(&with_a_stale_read(&history));
        assert!(verdict.is_err());
    });
}

#[test]
fn cairn_bench_and_cairn_verify_pass_a_cluster() {
    isolated(|| {
        let rig = Rig::idle(&[]);
        for line in [
            "bench --workload archive --objects 100 --rate 200 --duration 1s --warmup 0s --sign-payloads",
            "bench --objects 100 --clients 6 --duration 1s --warmup 0s --history history --json report",
            "verify --duration 1s --rate 200",
        ] {
            run(cairn()
                .current_dir(rig.cluster.folder())
                .args(line.split(' '))
                .args(["--cluster", "."]));
        }
    });
}
