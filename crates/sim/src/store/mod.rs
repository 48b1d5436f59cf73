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

/// Runs the scenario of a seed.
pub fn simulate(run: Run) -> Result<Counters, Violation> {
    scenario(run.seed).run(run.trace)
}

/// Tries so many smaller scenarios than that of a `seed` which fails, and prints the least that does.
pub fn shrink(seed: u64, tries: u64) {
    let mut tree = scenario_tree(seed);
    let mut least = tree.current();
    if least.run(false).is_ok() {
        return println!("it does not fail");
    }
    let mut more = tree.simplify();
    for nth in 1..=tries {
        let smaller = tree.current();
        if !more {
            break;
        } else if smaller.run(false).is_err() {
            if smaller.ops.len() < least.ops.len() {
                eprintln!("{} operations after {nth} runs", smaller.ops.len());
            }
            (least, more) = (smaller, tree.simplify());
        } else {
            more = tree.complicate();
        }
    }
    println!("shrunk to {} operations:", least.ops.len());
    println!("{}", least.run(true).expect_err("a scenario always ends the same way"));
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
