//! Which operation comes next, on which key, and how large.

use std::str::FromStr;

use rand::Rng;
use rand_distr::Zipf;

use crate::client::Upload;
use crate::sizes::{KIB, MIB, Sizes};

const ZIPF_EXPONENT: f64 = 0.99;
const PART_BYTES: u64 = 8 * MIB;

/// The options that shape the traffic.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct Workload {
    /// The sizes of objects
    #[arg(long = "workload", value_enum, value_name = "NAME", default_value = "thumbnails")]
    name: Name,
    /// Other sizes than the workload's: 4KiB, or 4KiB..1MiB. From 16MiB up they go in 8MiB parts
    #[arg(long, value_name = "SIZE[..SIZE]", conflicts_with = "name")]
    size: Option<Sizes>,
    /// How many objects are stored first, and are live from then on
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub objects: u64,
    /// The shares of gets, new puts and overwrites. There is one delete for each new put
    #[arg(long, value_name = "GETS,NEW,OVERWRITES", default_value = "180,36,4")]
    mix: Mix,
    /// How gets and overwrites pick their keys
    #[arg(long, value_enum, default_value = "zipf")]
    popularity: Popularity,
    /// Which objects are deleted
    #[arg(long, value_enum, default_value = "even")]
    lifetimes: Lifetimes,
    // Off by default, as it departs from the workload. Give it to test a store under one popular
    // key. It has no gain to measure. `journal/the-whole-benchmark.md` has such a run.
    /// Send this percentage of all gets to one key
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    hot_key: u32,
    /// How many parts of one upload are sent at a time, each on a connection of its own
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    parts_at_once: u8,
    // Off by default, as SDKs send large objects in parts. Turn it on to time a single large put.
    // No gain was measured, and there is no journal entry.
    /// Send every object in one request, however large
    #[arg(long, conflicts_with = "parts_at_once")]
    whole: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Name {
    /// 4 to 32 KiB
    Thumbnails,
    /// 70% 4 to 32 KiB, 24% 32 to 512 KiB, 5.99% 0.5 to 8 MiB, 0.01% 16 to 128 MiB in parts
    Archive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Popularity {
    /// By Zipf's law with exponent 0.99; rank has nothing to do with size or age
    Zipf,
    /// All alike
    Uniform,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Lifetimes {
    /// Any, whatever its age
    Even,
    /// Nine deletes in ten hit a tenth of the ranks, whose objects therefore die young
    Skewed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Mix {
    gets: u32,
    new_puts: u32,
    overwrites: u32,
}

const DEFAULT_MIX: Mix = Mix { gets: 180, new_puts: 36, overwrites: 4 };

impl FromStr for Mix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let shares = text.split(',').map(|share| share.parse::<u16>().map(u32::from));
        match shares.collect::<Result<Vec<_>, _>>().as_deref() {
            Ok(&[gets, new_puts, overwrites]) if gets + new_puts + overwrites > 0 => {
                Ok(Self { gets, new_puts, overwrites })
            }
            _ => Err("give three whole numbers, not all zero, such as 180,36,4"),
        }
    }
}

/// The next thing to do. A rank is a place in the order of popularity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// A get.
    Get {
        /// Of which object.
        rank: usize,
    },
    /// A put to a live key.
    Overwrite {
        /// Of which object.
        rank: usize,
    },
    /// A new put, or the delete of the object that one displaced.
    Turnover,
}

/// Draws from a [`Workload`].
pub struct Sampler {
    workload: Workload,
    zipf: Zipf<f64>,
}

impl Workload {
    /// Prepares to draw from it.
    pub fn sampler(&self) -> Sampler {
        let zipf = Zipf::new(self.objects as f64, ZIPF_EXPONENT).expect("there are objects");
        Sampler { workload: self.clone(), zipf }
    }

    /// Its name, followed by whatever departs from its definition.
    pub fn describe(&self) -> String {
        let mut parts = vec![match self.size {
            Some(sizes) => sizes.to_string(),
            None => format!("{:?}", self.name).to_lowercase(),
        }];
        if self.mix != DEFAULT_MIX {
            let Mix { gets, new_puts, overwrites } = self.mix;
            parts.push(format!("mix {gets},{new_puts},{overwrites}"));
        }
        if self.popularity == Popularity::Uniform {
            parts.push("uniform popularity".into());
        }
        if self.lifetimes == Lifetimes::Skewed {
            parts.push("skewed lifetimes".into());
        }
        if self.hot_key > 0 {
            parts.push(format!("{}% of gets on one key", self.hot_key));
        }
        if self.parts_at_once > 1 {
            parts.push(format!("{} parts at once", self.parts_at_once));
        }
        if self.whole {
            parts.push("never in parts".into());
        }
        parts.join(", ")
    }
}

impl Sampler {
    /// What to do next.
    pub fn choice(&self, random: &mut impl Rng) -> Choice {
        let Workload { mix: Mix { gets, new_puts, overwrites }, hot_key, .. } = self.workload;
        let card = random.random_range(0..gets + overwrites + 2 * new_puts);
        if card < gets {
            let hot = random.random_ratio(hot_key, 100);
            Choice::Get { rank: if hot { 0 } else { self.rank(random) } }
        } else if card < gets + overwrites {
            Choice::Overwrite { rank: self.rank(random) }
        } else {
            Choice::Turnover
        }
    }

    fn rank(&self, random: &mut impl Rng) -> usize {
        let objects = self.workload.objects as usize;
        match self.workload.popularity {
            Popularity::Zipf => (random.sample(self.zipf) as usize).clamp(1, objects) - 1,
            Popularity::Uniform => random.random_range(0..objects),
        }
    }

    /// The rank that a new object takes. The one that had it is to be deleted.
    pub fn displaced_rank(&self, random: &mut impl Rng) -> usize {
        let objects = self.workload.objects as usize;
        if self.workload.lifetimes == Lifetimes::Even || objects < 10 {
            return random.random_range(0..objects);
        }
        // One of each ten, so that the short-lived are about as popular as the rest.
        let short_lived = random.random_ratio(9, 10);
        loop {
            let rank = random.random_range(0..objects);
            if (rank % 10 == 5) == short_lived {
                return rank;
            }
        }
    }

    /// The size of the next put.
    pub fn size_bytes(&self, random: &mut impl Rng) -> u64 {
        let class = match (self.workload.name, random.random_range(0..10_000)) {
            (Name::Thumbnails, _) | (Name::Archive, 0..7000) => Sizes::between(4 * KIB, 32 * KIB),
            (Name::Archive, 7000..9400) => Sizes::between(32 * KIB, 512 * KIB),
            (Name::Archive, 9400..9999) => Sizes::between(512 * KIB, 8 * MIB),
            (Name::Archive, _) => Sizes::between(16 * MIB, 128 * MIB),
        };
        self.workload.size.unwrap_or(class).draw(random)
    }

    /// How an object of this size is sent.
    pub fn upload_for(&self, size_bytes: u64) -> Upload {
        if self.workload.whole || size_bytes < 2 * PART_BYTES {
            Upload::Whole
        } else {
            Upload::InParts { part_bytes: PART_BYTES, at_once: self.workload.parts_at_once.into() }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use rand::SeedableRng;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const DRAWS: u32 = 2_000_000;

    fn sampler(options: &str) -> Sampler {
        let command = Workload::augment_args(clap::Command::new("bench").no_binary_name(true));
        let matches = command.get_matches_from(options.split_whitespace());
        Workload::from_arg_matches(&matches).unwrap().sampler()
    }

    /// Asserts that `happens` does so as often as `share` says, within five standard deviations.
    #[track_caller]
    fn assert_share(share: f64, happens: impl Fn(&mut Xoshiro256PlusPlus) -> bool) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let count = (0..DRAWS).filter(|_| happens(&mut random)).count() as f64;
        let expected = share * f64::from(DRAWS);
        assert!((count - expected).abs() < 5.0 * expected.sqrt(), "{count} for {expected}");
    }

    #[test]
    fn the_default_is_mostly_gets_with_zipf_popularity() {
        let sampler = sampler("--objects 1000");
        assert_eq!(sampler.workload.describe(), "thumbnails");
        assert_share(72.0 / 256.0, |random| sampler.choice(random) == Choice::Turnover);
        assert_share(4.0 / 256.0, |random| {
            matches!(sampler.choice(random), Choice::Overwrite { .. })
        });
        let weight = |rank: usize| ((rank + 1) as f64).powf(-0.99);
        let gets_per_weight = 180.0 / 256.0 / (0..1000).map(weight).sum::<f64>();
        for rank in [0, 9, 999] {
            let share = gets_per_weight * weight(rank);
            assert_share(share, |random| sampler.choice(random) == Choice::Get { rank });
        }
    }

    #[test]
    fn archive_sizes_fall_in_their_classes_log_uniformly() {
        let sampler = sampler("--workload archive");
        let shares = [
            (0.70 / 3.0, 4 * KIB..8 * KIB),
            (0.24, 32 * KIB..512 * KIB),
            (0.0599, 512 * KIB..8 * MIB),
            (0.0001, 16 * MIB..128 * MIB),
        ];
        for (share, sizes) in shares {
            assert_share(share, |random| sizes.contains(&sampler.size_bytes(random)));
        }
    }

    #[test]
    fn skewed_lifetimes_send_nine_deletes_in_ten_to_a_tenth_of_the_ranks() {
        for (lifetimes, shares) in [("even", [0.01, 0.01]), ("skewed", [0.09, 0.1 / 90.0])] {
            let sampler = sampler(&format!("--objects 100 --lifetimes {lifetimes}"));
            for (rank, share) in [95, 99].into_iter().zip(shares) {
                assert_share(share, |random| sampler.displaced_rank(random) == rank);
            }
        }
    }

    #[test]
    fn a_hot_key_takes_its_share_of_the_gets() {
        let sampler = sampler("--hot-key 50 --popularity uniform --mix 1,0,0");
        assert_share(0.5, |random| sampler.choice(random) == Choice::Get { rank: 0 });
    }
}
