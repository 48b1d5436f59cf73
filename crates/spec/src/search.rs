//! The bounds of a search, and running one.

use std::fmt;

use cairn_map::Rule;
use stateright::{Checker, CheckerBuilder, Model, Property};

use crate::{Action, Allow, Disk, Request, Violation, World};

const PROMISES: &str = "the promises hold";

/// How much may happen in one run. Within that, every order is tried.
#[derive(Debug, Clone)]
pub struct Bounds {
    /// Each is made at most once, at any time, by a client of its own.
    pub requests: Vec<Request>,
    /// Each allows one fault.
    pub faults: Vec<Allow>,
    /// How many rounds may be under way together. There is no bound on how many are run.
    pub rounds_at_once: usize,
    /// A rule to do without.
    pub omitted: Option<Rule>,
}

/// What a search found.
#[derive(Debug)]
pub struct Outcome {
    /// How many different states it saw.
    pub states: usize,
    /// Where it stopped, unless it saw them all.
    pub counterexample: Option<Counterexample>,
}

/// A run that breaks a promise.
#[derive(Debug)]
pub struct Counterexample {
    /// Its steps, from [`World::new`].
    pub actions: Vec<Action>,
    /// What is wrong after the last.
    pub violation: Violation,
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.actions.iter().try_for_each(|action| write!(f, "{action:?}, "))?;
        write!(f, "and then {:?}", self.violation)
    }
}

impl Bounds {
    /// With every rule, and one round at a time.
    pub fn new(requests: &[Request], faults: &[Allow]) -> Self {
        Self {
            requests: requests.to_vec(),
            faults: faults.to_vec(),
            rounds_at_once: 1,
            omitted: None,
        }
    }

    /// Searches every state, depth first, as that needs memory only for their hashes.
    pub fn search(&self, threads: usize) -> Outcome {
        let outcome = self.run(threads, CheckerBuilder::spawn_dfs);
        if outcome.counterexample.is_some() { self.search_for_shortest(threads) } else { outcome }
    }

    /// Searches breadth first. With one thread, no counterexample is shorter than the one found.
    pub fn search_for_shortest(&self, threads: usize) -> Outcome {
        self.run(threads, CheckerBuilder::spawn_bfs)
    }

    fn run<C: Checker<Self>>(
        &self,
        threads: usize,
        spawn: fn(CheckerBuilder<Self>) -> C,
    ) -> Outcome {
        let checker = spawn(self.clone().checker().threads(threads)).join();
        let counterexample = checker.discovery(PROMISES).map(|path| Counterexample {
            violation: path.last_state().violation().expect("that is why the search stopped"),
            actions: path.into_actions(),
        });
        Outcome { states: checker.unique_state_count(), counterexample }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.client_actions(actions);
        world.repair_actions(self.rounds_at_once, actions);
        for disk in Disk::ALL {
            let replica = &world[disk];
            actions.extend(replica.unflushed.map(|_| Action::Flush(disk)));
            actions
                .extend((0..replica.stragglers.len()).map(|which| Action::Straggle(disk, which)));
            let sealed = replica.durable.filter(|record| record.epoch < world.current.floor);
            actions.extend(sealed.map(|_| Action::DropTombstone(disk)));
        }
        actions.extend(world.archive.iter().map(|_| Action::Archive));
        world.fault_actions(actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        world.after(action)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world.limit().is_none()
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROMISES, |_, world: &World| world.violation().is_none())]
    }
}
