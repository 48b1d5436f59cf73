//! Switches of a prototype: `name=number` pairs, from `KNOBS` or from [`set`].
#![allow(missing_docs)]

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

static VALUES: Mutex<BTreeMap<String, i64>> = Mutex::new(BTreeMap::new());
static GENERATION: AtomicU64 = AtomicU64::new(1);

fn parse(text: &str) -> impl Iterator<Item = (String, i64)> {
    let pairs = text.split(',').filter_map(|pair| pair.split_once('='));
    pairs.map(|(name, value)| (name.into(), value.parse().expect("a number")))
}

pub fn set(text: &str) {
    VALUES.lock().expect("no panic").extend(parse(text));
    GENERATION.fetch_add(1, SeqCst);
}

pub struct Slot(pub AtomicU64, pub AtomicI64);

impl Slot {
    pub fn get(&self, name: &str, default: i64) -> i64 {
        let generation = GENERATION.load(SeqCst);
        if self.0.load(SeqCst) != generation {
            let env = std::env::var("KNOBS").unwrap_or_default();
            let from_env = parse(&env).find(|pair| pair.0 == name).map(|pair| pair.1);
            let set = VALUES.lock().expect("no panic").get(name).copied();
            self.1.store(set.or(from_env).unwrap_or(default), SeqCst);
            self.0.store(generation, SeqCst);
        }
        self.1.load(SeqCst)
    }
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static SLOT: $crate::knobs::Slot = $crate::knobs::Slot(
            std::sync::atomic::AtomicU64::new(0),
            std::sync::atomic::AtomicI64::new(0),
        );
        SLOT.get($name, $default as i64)
    }};
}

#[macro_export]
macro_rules! knob_ms {
    ($name:literal, $default:expr) => {
        std::time::Duration::from_millis($crate::knob!($name, $default) as u64)
    };
}
