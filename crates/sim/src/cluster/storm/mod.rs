//! Decides when faults strike, and which.
//!
//! Each run allows only some kinds, and has a pace of its own. With every kind always on, the
//! cluster would be too broken to get into the states where the subtle bugs are.

mod disks;
mod membership;
mod nodes;
mod wires;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};

use super::World;
use super::layout::ms;
use super::machinery::executor::{self, Process};
use super::machinery::{Weather, dice, trace};

/// A kind of fault: its name, how often it is drawn, and what it does. It lifts itself.
type Fault = (&'static str, usize, fn(Rc<Storm>) -> LocalBoxFuture<'static, ()>);

macro_rules! faults {
    ($($method:ident: $weight:literal),* $(,)?) => {
        &[$((concat!("fault: ", stringify!($method)), $weight, |storm| {
            async move { storm.$method().await }.boxed_local()
        })),*]
    };
}

const FAULTS: &[Fault] = faults![
    crash: 6,
    crash_controller: 2,
    blackout: 1,
    clean_stop: 2,
    pause: 4,
    clock_jump: 2,
    isolation: 4,
    split_brain: 3,
    broken_link: 4,
    stale_map: 3,
    late_step: 8,
    bad_weather: 2,
    registry_outage: 2,
    registry_loss: 1,
    registry_restore: 1,
    slow_disk: 2,
    stuck_flushes: 3,
    full_disk: 2,
    failing_disk: 2,
    rotting_disk: 2,
    blank_disk: 3,
    double_loss: 2,
    old_disk: 3,
    declared_loss: 1,
    growth: 1,
    drain: 3,
    giving_up: 1,
    partition_split: 1,
];

/// The faults of one run.
pub struct Storm {
    world: Rc<World>,
    ends_at: Duration,
    /// The longest that one fault lasts.
    longest_fault: Duration,
    /// The weather between spells of worse.
    climate: Weather,
    casualty: Cell<Option<disks::Casualty>>,
}

impl Storm {
    /// Rages for `duration`, and is done when every fault has been lifted.
    pub async fn rage(world: Rc<World>, duration: Duration) {
        let share = dice::one_of([0.15, 0.3, 0.5, 1.0]);
        let allowed: Vec<&Fault> = FAULTS.iter().filter(|_| dice::chance(share)).collect();
        let weighted: Vec<_> = allowed.iter().flat_map(|&it| vec![it; it.1]).collect();
        let longest_gap = dice::one_of([ms(1000), ms(3000), ms(8000)]);
        let longest_fault = dice::one_of([ms(1000), ms(4000), ms(8000)]);
        if dice::chance(0.3) {
            tracing::info!(path = "runs that harm several disks at once");
            world.allowances.become_reckless();
        }
        let climate = Weather {
            loss_chance: dice::one_of([0.0, 0.0, 0.02, 0.15]),
            straggle_chance: dice::one_of([0.0, 0.02, 0.2]),
            longest_straggle: dice::one_of([ms(100), ms(2000)]),
            ..world.layout.weather
        };
        tracing::info!("{climate:?}");
        world.network.set_weather(climate);
        let ends_at = executor::now() + duration;
        let storm =
            Rc::new(Self { world, ends_at, longest_fault, climate, casualty: Cell::new(None) });

        let mut raging = Vec::new();
        while let Some(&&(name, _, strike)) = dice::pick(&weighted) {
            storm.lull(dice::up_to(longest_gap)).await;
            // A change to the map is when the protocol is between two steps.
            if dice::chance(0.3) {
                executor::timeout(ms(500), storm.world.registry.next_change()).await;
                storm.lull(dice::up_to(ms(20))).await;
            }
            if executor::now() >= ends_at {
                break;
            }
            tracing::info!("{name}");
            trace::count(name);
            raging.push(Process::SIMULATOR.perform(strike(storm.clone())));
        }
        storm.lull(duration).await;
        join_all(raging).await;
        storm.world.network.set_weather(storm.world.layout.weather);
    }

    /// Waits for `duration`, but not beyond the storm's end.
    async fn lull(&self, duration: Duration) {
        executor::sleep(duration.min(self.ends_at.saturating_sub(executor::now()))).await;
    }

    /// Waits for as long as a fault lasts.
    async fn endure(&self) {
        let long = dice::within(Duration::ZERO..self.longest_fault);
        self.lull(if dice::chance(0.5) { long } else { dice::up_to(self.longest_fault) }).await;
    }
}
