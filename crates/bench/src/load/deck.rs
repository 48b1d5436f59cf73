//! Keeps the bytes that are stored steady, by giving new objects the sizes of dead ones.
//!
//! Sizes that are drawn afresh let a few thousand objects wander by several percent of their bytes,
//! which the millions on a real disk do not.

use rand::Rng;
use serde::{Deserialize, Serialize};

/// Enough that a put seldom has the size of an object that has only just died.
const CARDS: usize = 256;

/// Sizes that wait for their next put.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deck(Vec<u64>);

impl Deck {
    /// Takes any size out, after topping the deck up with `fresh` ones.
    pub fn draw<R: Rng>(&mut self, random: &mut R, fresh: impl Fn(&mut R) -> u64) -> u64 {
        while self.0.len() < CARDS {
            self.0.push(fresh(random));
        }
        self.0.swap_remove(random.random_range(0..self.0.len()))
    }

    /// Takes back the size of an object that died, or of a put that failed.
    pub fn put_back(&mut self, size_bytes: u64) {
        self.0.push(size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn replacing_objects_shuffles_their_sizes_and_adds_none() {
        let (mut deck, mut random) = (Deck::default(), Xoshiro256PlusPlus::seed_from_u64(1));
        let mut draw = |deck: &mut Deck| deck.draw(&mut random, |it| it.random_range(0..1 << 40));
        let before: Vec<u64> = (0..1000).map(|_| draw(&mut deck)).collect();
        let total: u64 = before.iter().chain(&deck.0).sum();
        let mut after = before.clone();
        for size in &mut after {
            deck.put_back(*size);
            *size = draw(&mut deck);
        }
        assert_eq!(after.iter().chain(&deck.0).sum::<u64>(), total);
        assert!(before.iter().zip(&after).filter(|(old, new)| old == new).count() < 20);
    }
}
