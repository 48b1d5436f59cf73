//! Switches for an experiment.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::sync::{LazyLock, RwLock};

static KNOBS: LazyLock<RwLock<BTreeMap<String, u64>>> =
    LazyLock::new(|| RwLock::new(parse(&std::env::var("KNOBS").unwrap_or_default()).collect()));

fn parse(text: &str) -> impl Iterator<Item = (String, u64)> {
    text.split(',').filter_map(|it| it.split_once('=')).map(|(a, b)| (a.into(), b.parse().unwrap()))
}

pub fn set(text: &str) {
    KNOBS.write().unwrap().extend(parse(text));
}

pub fn get(name: &str, default: u64) -> u64 {
    KNOBS.read().unwrap().get(name).copied().unwrap_or(default)
}

pub fn on(name: &str) -> bool {
    get(name, 0) > 0
}
