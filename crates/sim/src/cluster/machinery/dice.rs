//! The one source of randomness in a run.

use std::cell::RefCell;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

thread_local! {
    static DICE: RefCell<Xoshiro256PlusPlus> = RefCell::new(Xoshiro256PlusPlus::seed_from_u64(0));
}

pub(super) fn seed(seed: u64) {
    DICE.set(Xoshiro256PlusPlus::seed_from_u64(seed));
}

/// Sixty-four random bits.
pub fn bits() -> u64 {
    DICE.with_borrow_mut(Rng::random)
}

/// True with this probability.
pub fn chance(probability: f64) -> bool {
    probability > 0.0 && DICE.with_borrow_mut(|dice| dice.random_bool(probability))
}

/// Any value of `range`, which must not be empty.
pub fn within<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    DICE.with_borrow_mut(|dice| dice.random_range(range))
}

/// Any of `choices`.
pub fn one_of<T: Copy, const N: usize>(choices: [T; N]) -> T {
    choices[within(0..N)]
}

/// Any of `choices`, if there are some.
pub fn pick<T>(choices: impl IntoIterator<Item = T>) -> Option<T> {
    let mut choices: Vec<T> = choices.into_iter().collect();
    (!choices.is_empty()).then(|| choices.swap_remove(within(0..choices.len())))
}

/// A time up to `longest`, as likely to be a thousandth of it as a tenth: races hide at every scale.
pub fn up_to(longest: Duration) -> Duration {
    let bound_ns = longest.as_nanos() as u64 >> within(0..10);
    Duration::from_nanos(within(bound_ns / 2..=bound_ns))
}
