//! Counting calls, which tells what something costs on any machine.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cairn_sim::cluster::World;
use cairn_sim::cluster::machinery::{Hold, Message};

/// Counts some requests by their names, and lets them pass.
pub struct Census {
    counts: Arc<Mutex<BTreeMap<String, u64>>>,
    _hold: Hold,
}

impl Census {
    pub fn of(world: &World, counts_it: impl Fn(&Message) -> bool + Send + 'static) -> Self {
        let counts = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let counted = counts.clone();
        let hold = world.network.hold(move |it: &Message| {
            if counts_it(it) {
                let name = (it.text)().chars().take_while(char::is_ascii_alphabetic).collect();
                *counted.lock().expect("nothing has panicked").entry(name).or_default() += 1;
            }
            false
        });
        Self { counts, _hold: hold }
    }

    pub fn by_name(&self) -> BTreeMap<String, u64> {
        self.counts.lock().expect("nothing has panicked").clone()
    }

    pub fn named(&self, name: &str) -> u64 {
        self.by_name().get(name).copied().unwrap_or(0)
    }

    pub fn total(&self) -> u64 {
        self.by_name().values().sum()
    }
}
