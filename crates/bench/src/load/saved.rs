//! What one run leaves for the next, in the file of `--resume`.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::deck::Deck;
use super::drive::Driver;
use super::population::Object;

#[derive(Default, Serialize, Deserialize)]
pub struct Saved {
    pub seed: u64,
    /// How many runs there have been.
    pub runs: u64,
    /// By rank.
    pub objects: Vec<Object>,
    pub last_key: u64,
    /// Other keys that may hold an object.
    pub strays: Vec<u64>,
    pub deck: Deck,
}

impl Saved {
    pub fn after(driver: &Driver) -> Self {
        let run = &driver.run;
        Self {
            seed: driver.seed,
            runs: driver.earlier_runs + 1,
            objects: run.population.objects(),
            last_key: run.population.new_key(),
            strays: run.strays.lock().clone(),
            deck: run.deck.as_ref().map(|deck| deck.lock().clone()).unwrap_or_default(),
        }
    }

    /// Reads the file, if there is one.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        let advice = || format!("cannot resume from {}: name a new file", path.display());
        path.exists().then(read).transpose().with_context(advice)
    }

    /// Empties the file, so that nothing resumes a run that broke off and blames its deletes on
    /// the store.
    pub fn void(path: &Path) -> Result<()> {
        write(path, &[])
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write(path, &serde_json::to_vec(self)?)
    }
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}
