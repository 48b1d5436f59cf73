//! What a scenario draws for large bodies: where they go, shifts in the mix of sizes, and crashes at
//! each step of a piece's life.

use cairn_store::{Bodies, Placement};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::{Aim, Crash, Op, Scenario};

/// Which sizes new objects have.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Mix {
    /// Those that their operations say.
    #[default]
    Any,
    /// Over half of the largest.
    Large,
    /// Under a sixteenth of it.
    Small,
}

impl Mix {
    /// What becomes of a [`Put::size`](super::Put::size).
    pub fn shift(self, size: u16) -> u16 {
        match self {
            Self::Any => size,
            Self::Large => size | 0xc000,
            Self::Small => size & 0x3fff,
        }
    }
}

fn bodies() -> impl Strategy<Value = Bodies> {
    let placement = prop_oneof![
        1 => Just(Placement::Log),
        2 => Just(Placement::ApartOnHardDisks),
        4 => Just(Placement::Apart),
    ];
    // The third size of small extent does not divide an extent.
    (placement, select(vec![200, 2_000, 8_000]), select(vec![512, 1024, 1536, 2048])).prop_map(
        |(placement, above_bytes, small_extent_bytes)| Bodies {
            placement,
            above_bytes,
            small_extent_bytes,
            // A quarter of an extent, as on a large disk, or all of one, as on a small disk.
            piece_bytes: if small_extent_bytes == 1024 { u32::MAX } else { 8 << 10 },
        },
    )
}

/// Operations that belong together.
fn episode() -> impl Strategy<Value = Vec<Op>> {
    let steps = || 0..12u32;
    let aim = prop_oneof![
        steps().prop_map(Aim::Body),
        steps().prop_map(Aim::PieceReset),
        steps().prop_map(Aim::Closing),
        steps().prop_map(Aim::Survey),
    ];
    let crash = (aim, select(vec![Crash::Power, Crash::Power, Crash::Process]));
    let fill_and_shift = |bursts: usize| {
        let fill = |mix| [Op::Mix(mix), Op::Burst(60), Op::Settle];
        let rounds = [Mix::Large, Mix::Small].map(|mix| vec![fill(mix); bursts].concat());
        [rounds.concat(), vec![Op::Mix(Mix::Any)]].concat()
    };
    prop_oneof![
        8 => crash.prop_map(|(aim, crash)| vec![Op::Crash(aim, crash, Vec::new())]),
        2 => (1..40u32).prop_map(|count| vec![Op::Reopen(None), Op::Burst(count)]),
        1 => bodies().prop_map(|bodies| vec![Op::Reopen(Some(bodies))]),
        1 => select(vec![Mix::Any, Mix::Large, Mix::Small]).prop_map(|mix| vec![Op::Mix(mix)]),
        1 => (1..6usize).prop_map(fill_and_shift),
    ]
}

/// Adds all that to `scenarios`.
pub fn add_to(scenarios: impl Strategy<Value = Scenario>) -> impl Strategy<Value = Scenario> {
    let band_percent = select(vec![None, Some(35), Some(100)]);
    let episodes = prop::collection::vec((any::<Index>(), episode()), 0..8);
    (scenarios, bodies(), band_percent, episodes).prop_map(
        |(mut scenario, bodies, band_percent, episodes)| {
            let config = &mut scenario.setup.config;
            (config.bodies, config.band_percent) = (bodies, band_percent);
            for (place, episode) in episodes {
                let at = place.index(scenario.ops.len() + 1);
                scenario.ops.insert(at, Op::Episode(episode));
            }
            scenario
        },
    )
}

/// Undoes [`add_to`].
pub fn remove_from(scenario: &mut Scenario) {
    let config = &mut scenario.setup.config;
    (config.bodies.placement, config.band_percent) = (Placement::Log, None);
    scenario.ops.retain(|op| !matches!(op, Op::Episode(_)));
}
