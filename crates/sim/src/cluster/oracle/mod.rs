//! What the cluster is held to. Each invariant has one checker, and a file of its own.
//!
//! The checks go by what is on the drives, and not by which faults were set off. Every wrong answer
//! that is let pass goes through `limits.rs`, and every lasting error through `errors.rs`.

mod copies;
mod endings;
mod errors;
mod expiries;
mod feed;
mod flushed;
mod history;
mod last_copy;
mod level;
mod limits;
mod locks;
mod marks;
mod records;
mod removals;
mod stacks;
mod survivors;
mod tags;
mod versions;

use std::rc::Rc;

pub use copies::Timelines;
pub use endings::{Ending, Endings};
pub use errors::{
    awaits_a_third, harmed_drives_of, has_value_set_aside, is_beyond_repair, is_rightly_disputed,
    is_rightly_doubted, may_be_in_doubt, may_have_been_given_up, may_have_diverged, was_buried,
};
pub use expiries::Expiries;
pub use feed::{Feed, check_sent, is_in_spool, may_need_a_resync, missed_event};
pub use flushed::check_acknowledgement;
pub use history::History;
pub use last_copy::check_destructions;
pub use level::PromisedLevel;
pub use limits::Order;
pub use locks::Locks;
pub use removals::{check_removals, may_have_overlooked};
pub use stacks::{Line, Request, Sight, Stacks, model_id, model_version};
pub use survivors::demand_settled_keys;
pub use tags::Tags;

use super::World;
use super::layout::ms;
use super::machinery::{executor, trace};

/// Why a wrong answer, or an error after healing, is no violation. There are no other reasons.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// Every drive that flushed the write has lost it, and no record of that is left.
    LostWithoutRecord,
    /// An operator gave up what was out of reach.
    GivenUp,
    /// Two machines that flushed the write were each restored, folder and all, to after their last report.
    TurnedBack,
    /// The key's newest version has no intact copy.
    NoIntactCopy,
    /// Two members lost their writes, and the third really was behind.
    SurvivorBehind,
    /// Two members lost their writes, and the third had gone down with the registry.
    SurvivorUnvouched,
    /// Two histories of the map took writes, as machines had gone back with the registry.
    Diverged,
    /// A value that lay below a forgotten floor is disputed, and is not the last that was acknowledged.
    Disputed,
    /// The last acknowledged write is disputed, as it lay below a floor of another history.
    DisputedAcrossHistories,
    /// A value is disputed that was born before an accepted doubt, and was below a later floor.
    DisputedAfterAcceptance,
    /// A put is disputed that came before a claim on its name, and has failed or been lost by a drive.
    DisputedFailedPut,
}

impl Excuse {
    /// Every one.
    pub const ALL: [Self; 11] = [
        Self::LostWithoutRecord,
        Self::GivenUp,
        Self::TurnedBack,
        Self::NoIntactCopy,
        Self::SurvivorBehind,
        Self::SurvivorUnvouched,
        Self::Diverged,
        Self::Disputed,
        Self::DisputedAcrossHistories,
        Self::DisputedAfterAcceptance,
        Self::DisputedFailedPut,
    ];

    /// Counts the runs that would have failed without it.
    pub fn counter(self) -> &'static str {
        match self {
            Self::LostWithoutRecord => "runs excused by limit 1: every copy was lost, unrecorded",
            Self::GivenUp => "runs excused by limit 2: an operator gave up the last copies",
            Self::TurnedBack => "runs excused by limit 3: two nodes were turned back, unrecorded",
            Self::NoIntactCopy => "runs excused for an error: no intact copy was left",
            Self::SurvivorBehind => "runs excused for an error: the survivor was behind",
            Self::SurvivorUnvouched => "runs excused for an error: the survivor was unvouched",
            Self::Diverged => "runs excused for an error: two histories had taken writes",
            Self::Disputed => "runs excused for an error: a dead value was disputed",
            Self::DisputedAcrossHistories => "runs excused for an error: a live value was disputed",
            Self::DisputedFailedPut => "runs excused for an error: a failed put was disputed",
            Self::DisputedAfterAcceptance => {
                "runs excused for an error: a value may have been given up"
            }
        }
    }

    /// Notes that this run needs it.
    pub(super) fn invoke(self) {
        tracing::info!("excused: {self:?}");
        trace::add(self.counter(), u64::from(trace::counted(self.counter()) == 0));
    }
}

/// Looks at each map as it is made, and at the replicas several times a second, for the whole run.
pub async fn watch(world: Rc<World>) {
    Excuse::ALL.into_iter().for_each(|excuse| trace::add(excuse.counter(), 0));
    let mut versions = versions::Versions::default();
    let replicas = async {
        loop {
            executor::sleep(ms(150) + world.history.time_to_look()).await;
            versions.check(&world);
        }
    };
    let feed = async {
        if world.layout.has_feed {
            feed::watch(&world).await;
        }
    };
    futures::join!(replicas, marks::watch(&world), feed);
}
