//! What a scenario draws for a flash area: its size, taking and leaving it, and all that can befall it.

use cairn_disk::Part;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::{Aim, Crash, Op, Scenario};

/// One step that concerns the flash area.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FlashOp {
    /// Has the disk leave the area that it has, puts in a blank one of so many extents, and has the
    /// disk take that.
    Fit(u32),
    /// Starts taking or leaving the area.
    Use(bool),
    /// From now on a power cut strikes only this part, or both again.
    CutOnly(Option<Part>),
    /// Keeps an image of the area, to roll it back to.
    Remember,
    /// Lets a minute pass with no requests. Nothing may then rest on flash.
    Idle,
    /// Tells the store that its going back is on record.
    Forget,
    /// This befalls the area when the store next stops.
    Doom(Mishap),
}

/// What can befall a flash area while the platter stays as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mishap {
    /// It is blank.
    Wiped,
    /// It is not there while the disk opens, and then is again.
    Unplugged,
    /// It is another disk's.
    Swapped,
    /// It is as it was [remembered](FlashOp::Remember).
    RolledBack,
}

fn extents() -> impl Strategy<Value = u32> {
    select(vec![5, 5, 7, 12])
}

fn crash() -> impl Strategy<Value = Op> {
    let steps = || 0..24u32;
    let aim = prop_oneof![
        Just(Aim::Now),
        steps().prop_map(Aim::Move),
        steps().prop_map(Aim::Checkpoint),
        steps().prop_map(Aim::Reset),
        steps().prop_map(Aim::PieceReset),
    ];
    (aim, kind(), again()).prop_map(|(aim, crash, again)| Op::Crash(aim, crash, again))
}

fn kind() -> impl Strategy<Value = Crash> {
    select(vec![Crash::Power, Crash::Power, Crash::Process])
}

fn again() -> impl Strategy<Value = Vec<(u32, Crash)>> {
    prop::collection::vec((0..90u32, kind()), 0..3)
}

/// Operations that belong together.
fn episode() -> impl Strategy<Value = Vec<Op>> {
    let flash = Op::Flash;
    let mishap =
        || select(vec![Mishap::Wiped, Mishap::Unplugged, Mishap::Swapped, Mishap::RolledBack]);
    let doom = move || mishap().prop_map(move |mishap| flash(FlashOp::Doom(mishap)));
    let stop = || prop_oneof![5 => crash(), 1 => Just(Op::Restart)];
    let work = || (0..40u32, 0..200u32).prop_map(|(count, ios)| [Op::Burst(count), Op::Io(ios)]);
    let change = prop_oneof![
        extents().prop_map(|extents| vec![FlashOp::Fit(extents)]),
        Just(vec![FlashOp::Use(false)]),
    ];
    let doom_at_times = prop::option::weighted(0.3, doom());
    let crash_in_change = (change, 0..12u32, 0..80u32, doom_at_times, kind(), again()).prop_map(
        move |(change, count, ios, doom, kind, again)| {
            let crash = [Op::Crash(Aim::Now, kind, again), flash(FlashOp::Use(true))];
            let ops = change.into_iter().map(flash).chain([Op::Burst(count), Op::Io(ios)]);
            ops.chain(doom).chain(crash).collect()
        },
    );
    let roll_back = (work(), work(), stop()).prop_map(move |(before, after, stop)| {
        let doom = flash(FlashOp::Doom(Mishap::RolledBack));
        before
            .into_iter()
            .chain([flash(FlashOp::Remember)])
            .chain(after)
            .chain([doom, stop])
            .collect()
    });
    let single = prop_oneof![
        2 => select(vec![FlashOp::Use(true), FlashOp::Use(true), FlashOp::Use(false)]),
        1 => prop_oneof![extents(), Just(0)].prop_map(FlashOp::Fit),
        2 => select(vec![None, Some(Part::Platter), Some(Part::Flash)]).prop_map(FlashOp::CutOnly),
        4 => select(vec![FlashOp::Remember, FlashOp::Idle, FlashOp::Forget, FlashOp::Forget]),
    ];
    prop_oneof![
        8 => single.prop_map(move |op| vec![flash(op)]),
        4 => (work(), doom(), stop()).prop_map(|([a, b], doom, stop)| vec![a, b, doom, stop]),
        1 => (doom(), stop()).prop_map(move |(doom, stop)| vec![flash(FlashOp::Idle), doom, stop]),
        2 => roll_back,
        3 => crash_in_change,
        1 => (10..40usize).prop_map(|ticks| vec![vec![Op::Tick, Op::Io(3)]; ticks].concat()),
    ]
}

/// Gives two in five of `scenarios` an area, and all that.
pub fn add_to(scenarios: impl Strategy<Value = Scenario>) -> impl Strategy<Value = Scenario> {
    let episodes = prop::collection::vec((any::<Index>(), episode()), 0..16);
    (scenarios, prop::option::weighted(0.4, (extents(), episodes))).prop_map(
        |(mut scenario, flash)| {
            let Some((extents, episodes)) = flash else { return scenario };
            for (place, episode) in episodes {
                let at = place.index(scenario.ops.len() + 1);
                scenario.ops.insert(at, Op::FlashEpisode(episode));
            }
            scenario.ops.insert(0, Op::Flash(FlashOp::Fit(extents)));
            scenario
        },
    )
}

impl Scenario {
    /// Without a flash area, and so as its seed was before there were any.
    pub fn without_flash(mut self) -> Self {
        self.ops.retain(|op| !matches!(op, Op::Flash(_) | Op::FlashEpisode(_)));
        self
    }
}
