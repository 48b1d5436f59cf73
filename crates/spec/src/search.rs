//! Running a search.

use std::fmt;

use stateright::{Checker, CheckerBuilder, Model, Property};

use crate::{Action, Bounds, Disk, Violation, World};

const PROMISES: &str = "the promises hold";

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
