//! The one source of randomness in a run.

use std::cell::RefCell;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::tapes;

thread_local! {
    static DICE: RefCell<Dice> = RefCell::new(Dice(Xoshiro256PlusPlus::seed_from_u64(0)));
}

struct Dice(Xoshiro256PlusPlus);

impl RngCore for Dice {
    fn next_u32(&mut self) -> u32 {
        (self.next_u64() >> 32) as u32
    }

    fn next_u64(&mut self) -> u64 {
        tapes::throw(|| self.0.next_u64())
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        rand::rand_core::impls::fill_bytes_via_next(self, bytes);
    }
}

pub(super) fn seed(seed: u64) {
    DICE.set(Dice(Xoshiro256PlusPlus::seed_from_u64(seed ^ tapes::salt())));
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
