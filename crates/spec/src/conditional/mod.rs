//! A second model, of conditional writes.
//!
//! They are built from gets, puts and reservations, which the first model checks through crashes,
//! moves and losses. So this one takes each of those as a single step where it can, and spends its
//! states on what is new: ballots, claims, failed puts, and tombstones that are forgotten.

mod client;
mod world;

use cairn_map::Rule;
use stateright::{Checker, Model, Property};

pub use self::client::Request;
pub use self::world::{Action, Fault, World};

const PROMISES: &str = "the promises hold";

/// How much may happen in one run. Within that, every order is tried.
#[derive(Debug, Clone)]
pub struct Bounds {
    /// Whether the key has a value at first.
    pub starts_present: bool,
    /// Whether that has a legal hold.
    pub starts_held: bool,
    /// Whether claims are finished as below the fourth feature level, with no search for failed puts.
    pub is_upgrading: bool,
    /// Each is made at most once, at any time, by a client of its own.
    pub requests: Vec<Request>,
    /// Each may happen once.
    pub faults: Vec<Fault>,
    /// Steps that every run begins with, where all orders of them would be too many.
    pub opening: Vec<Action>,
    /// A rule to do without.
    ///
    /// Off by default, and only for tests, like [`crate::Bounds::omitted`].
    pub omitted: Option<Rule>,
}

impl Bounds {
    /// With every rule, on a key that has a value.
    pub fn new(requests: &[Request], faults: &[Fault]) -> Self {
        let (requests, faults) = (requests.to_vec(), faults.to_vec());
        Self {
            starts_present: true,
            starts_held: false,
            is_upgrading: false,
            requests,
            faults,
            opening: Vec::new(),
            omitted: None,
        }
    }

    /// The same, on a key that has never had one.
    pub fn absent(requests: &[Request], faults: &[Fault]) -> Self {
        Self { starts_present: false, ..Self::new(requests, faults) }
    }

    /// The same, on a value with a legal hold.
    pub fn held(requests: &[Request], faults: &[Fault]) -> Self {
        Self { starts_held: true, ..Self::new(requests, faults) }
    }

    /// How many states it saw, and a run that breaks a promise if there is one.
    pub fn search(&self, threads: usize) -> (usize, Option<Vec<Action>>) {
        let checker = self.clone().checker().threads(threads).spawn_dfs().join();
        let run = checker.discovery(PROMISES).map(|path| path.into_actions());
        (checker.unique_state_count(), run)
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let opened = self.opening.iter().try_fold(World::new(self), |world, &it| world.after(it));
        vec![opened.expect("each step of the opening is possible")]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.actions(actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        world.after(action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROMISES, |_, world: &World| world.keeps_promises())]
    }
}
