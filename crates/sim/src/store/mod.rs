//! Conformance of one store with the reference model.
//!
//! A [`Scenario`] is a disk and a list of operations. Requests are only *submitted* by their
//! operation; they make progress as later operations complete I/O, in any order, so many are in
//! flight when the next crash comes. Every answer is held against [`cairn_model::store`].

mod allowance;
mod client;
mod damage;
mod flash;
mod large_bodies;
mod noise;
mod oracle;
mod rig;
mod room;
mod run;
mod scenario;

use proptest::strategy::{Strategy, ValueTree};
use proptest::test_runner::{RngAlgorithm, TestRng, TestRunner};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub use self::allowance::Allowance;
pub use self::flash::{FlashOp, Mishap};
pub use self::large_bodies::Mix;
pub use self::rig::Rig;
pub use self::run::Conformance;
pub use self::scenario::{Aim, Crash, Hazard, Op, Pace, Put, Scenario, Setup};
use crate::{Counters, Run, Violation};

/// How many smaller scenarios are tried when a traced run fails.
const SHRINK_STEPS: usize = 20_000;

/// Runs the scenario of a seed. When traced, a failure is shrunk and the result printed.
pub fn simulate(run: Run) -> Result<Counters, Violation> {
    let mut tree = scenario_tree(run.seed);
    let outcome = tree.current().run(run.trace);
    if run.trace && outcome.is_err() {
        let mut least = tree.current();
        let mut more = tree.simplify();
        for _ in 0..SHRINK_STEPS {
            if !more {
                break;
            } else if tree.current().run(false).is_err() {
                least = tree.current();
                more = tree.simplify();
            } else {
                more = tree.complicate();
            }
        }
        println!("\nshrunk to {} operations:", least.ops.len());
        println!("{}", least.run(true).expect_err("a scenario always ends the same way"));
    }
    outcome
}

/// The scenario of a seed.
pub fn scenario(seed: u64) -> Scenario {
    scenario_tree(seed).current()
}

fn scenario_tree(seed: u64) -> impl ValueTree<Value = Scenario> {
    let seed: [u8; 16] = Xoshiro256PlusPlus::seed_from_u64(seed).random();
    let rng = TestRng::from_seed(RngAlgorithm::XorShift, &seed);
    let mut runner = TestRunner::new_with_rng(Default::default(), rng);
    Scenario::strategy().new_tree(&mut runner).expect("no scenario is ever rejected")
}
