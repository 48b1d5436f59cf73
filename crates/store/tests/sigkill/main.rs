//! Crashes in garbage collection and among unflushed writes, with a real file and SIGKILL.
//!
//! The simulator checks the same with far more crashes. What this adds is all that it replaces:
//! threads, io_uring, the file system, and dying between any two instructions.
//!
//! `CAIRN_SIGKILL_SCALE=5` makes the runs five times as long, which is ten turnovers of the disk.

#![cfg(test)]

mod judge;
mod protocol;
mod victim;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_store::{Config, Edge, Geometry};
use rand::Rng;
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::judge::{Judge, Life};
use crate::protocol::{Aim, Name, Orders, Request};

const KIB: u32 = 1024;

fn scale() -> u64 {
    // Longer runs are off by default, to keep the tests quick. Ask for them after a change to
    // recovery or garbage collection. Their gain was not measured. See
    // `journal/attacking-the-store.md`.
    std::env::var("CAIRN_SIGKILL_SCALE").map_or(1, |scale| scale.parse().unwrap())
}

fn new_disk(geometry: Geometry) -> Result<(TempDir, Orders)> {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let Config { batch_bytes, window_bytes, index_cache_bytes, .. } = Config::default();
    let orders = Orders {
        path: folder.path().join("disk"),
        geometry,
        format: true,
        power_cut: true,
        batch_bytes,
        window_bytes,
        index_cache_bytes,
        bodies_apart: false,
        flash_extents: 0,
        omit: None,
        fuse: None,
    };
    Ok((folder, orders))
}

/// Now and then, a life that ends while the disk is being opened.
fn maybe_die_opening(judge: &mut Judge, orders: &Orders) -> Result<bool> {
    let dies = rand::random_bool(0.25);
    if dies {
        let mut life =
            judge.start(&Orders { fuse: Some(rand::random_range(0..8)), ..orders.clone() })?;
        life.send(Request::Status);
        life.receive()?;
        life.kill()?;
    }
    Ok(dies)
}

#[test]
fn reclaiming_a_full_disk_under_load_never_leaves_a_pointer_into_a_reset_extent() -> Result<()> {
    victim::serve_if_chosen();
    kill_a_full_disk_under_load(false, 0)
}

#[test]
fn reusing_small_extents_under_load_never_leaves_a_pointer_into_a_reset_piece() -> Result<()> {
    victim::serve_if_chosen();
    kill_a_full_disk_under_load(true, 0)
}

#[test]
fn moving_the_log_from_flash_to_a_full_disk_never_leaves_a_pointer_into_a_reset_extent()
-> Result<()> {
    victim::serve_if_chosen();
    kill_a_full_disk_under_load(true, 8)
}

fn kill_a_full_disk_under_load(bodies_apart: bool, flash_extents: u32) -> Result<()> {
    let geometry = Geometry { block_bytes: 4 * KIB, ..Geometry::new(256 << 20, Some(512 * KIB)) };
    let (_folder, mut orders) = new_disk(geometry)?;
    (orders.bodies_apart, orders.flash_extents) = (bodies_apart, flash_extents);
    let (crowd, mut judge) = (Crowd::taking(geometry.disk_bytes * 85 / 100), Judge::default());
    let mut life = judge.start(&orders)?;
    for &name in &crowd.large {
        life.put(name);
        life.drain_to(100)?;
    }
    life.drain_to(0)?;
    life.kill()?;
    orders.format = false;

    let (rng, mut kills) = (&mut rand::rng(), BTreeMap::<String, u64>::new());
    let goal_bytes = judge.acknowledged_bytes + 2 * scale() * geometry.disk_bytes;
    loop {
        orders.power_cut = rng.random_bool(0.75);
        orders.index_cache_bytes = if rng.random() { 64 << 20 } else { 400 << 10 };
        *kills.entry("opening".into()).or_default() +=
            u64::from(maybe_die_opening(&mut judge, &orders)?);
        let mut life = judge.start(&orders)?;
        let live_bytes = life.inspect()?.live_bytes;
        ensure!(live_bytes * 100 >= geometry.disk_bytes * 85, "the disk has fallen below 85%");
        if life.judge.acknowledged_bytes >= goal_bytes {
            break;
        }

        let until_bytes = life.judge.acknowledged_bytes + rng.random_range(1..50 << 20);
        while life.judge.acknowledged_bytes < until_bytes {
            ensure!(crowd.press(&mut life, rng)?, "the store died by itself");
        }
        let aim =
            *[Some(Aim::Move), Some(Aim::Reset), Some(Aim::Checkpoint), None].choose(rng).unwrap();
        if let Some(aim) = aim {
            life.send(Request::Die(aim, rng.random_range(0..8)));
            while crowd.press(&mut life, rng)? {}
        }
        life.kill()?;
        *kills.entry(aim.map_or("any time".into(), |aim| format!("{aim:?}"))).or_default() += 1;
    }
    let Judge { acknowledged_writes, verified_gets, refused_puts, .. } = judge;
    println!(
        "{acknowledged_writes} writes, {refused_puts} refused, {verified_gets} gets; kills: {kills:?}"
    );
    Ok(())
}

/// Two thousand clients. Large objects fill the disk; most requests are for a few small ones, which
/// makes them collide and keeps what uploads reserve within the room that is left.
struct Crowd {
    large: Vec<Name>,
    small: Vec<Name>,
}

impl Crowd {
    fn taking(live_bytes: u64) -> Self {
        let small: Vec<_> =
            (0..1000).map(|number| Name { number, size_bytes: number / 2 }).collect();
        let (mut large, mut bytes) = (Vec::new(), 0);
        while bytes < live_bytes {
            let number = (small.len() + large.len()) as u32;
            let size_bytes = number * 7919 % (32 * KIB);
            large.push(Name { number, size_bytes });
            bytes += u64::from(size_bytes);
        }
        Self { large, small }
    }

    /// Keeps them all busy, and takes one answer. Returns false if the victim is dead.
    fn press(&self, life: &mut Life, rng: &mut impl Rng) -> Result<bool> {
        while life.in_flight() < 2000 {
            let [large, small] = [&self.large, &self.small].map(|all| *all.choose(rng).unwrap());
            match rng.random_range(0..10) {
                0 => life.put(large),
                1..3 => life.send(Request::Get(large)),
                3..7 => life.put(small),
                7 => life.delete(small),
                _ => life.send(Request::Get(small)),
            }
        }
        life.receive()
    }
}

#[test]
fn nothing_stale_or_torn_outlives_twenty_thousand_unflushed_writes_and_a_second_crash() -> Result<()>
{
    victim::serve_if_chosen();
    crash_with_long_chains(3 * scale(), 20_000, None, 0)
}

#[test]
fn nothing_stale_or_torn_outlives_twenty_thousand_unflushed_writes_to_flash() -> Result<()> {
    victim::serve_if_chosen();
    crash_with_long_chains(3 * scale(), 20_000, None, 32)
}

#[test]
fn a_store_that_acknowledges_before_it_flushes_is_caught() {
    victim::serve_if_chosen();
    let omit = Edge::ALL.iter().position(|&edge| edge == Edge::BatchBeforeAcknowledgement);
    let error = crash_with_long_chains(100, 200, omit, 0).unwrap_err().to_string();
    assert!(error.starts_with("violation: Get"), "{error}");
}

/// Each round has a crash with a chain of `chain_writes`, and then one with a short chain. That
/// ends in the middle of what is left of the first, where a recovery might wander back into it.
fn crash_with_long_chains(
    rounds: u64,
    chain_writes: u64,
    omit: Option<usize>,
    flash_extents: u32,
) -> Result<()> {
    let (_folder, orders) = new_disk(Geometry::new(8 << 30, None))?;
    // One batch, and one write, for each put.
    let mut orders =
        Orders { batch_bytes: 3000, window_bytes: 1 << 30, omit, flash_extents, ..orders };
    let (rng, mut judge) = (&mut rand::rng(), Judge::default());
    for round in 0..rounds {
        for writes in [chain_writes, rng.random_range(1..100)] {
            let mut life = judge.start(&orders)?;
            life.inspect()?;
            orders.format = false;
            // The fault layer aims by the lengths that it has seen, so show it a long one.
            if round % 3 == 0 {
                build_chain(&mut life, writes, rng)?;
                life.send(Request::StallFlushes(false));
                life.drain_to(0)?;
            }
            build_chain(&mut life, writes, rng)?;
            if round % 3 == 1 {
                life.send(Request::StallFlushes(false));
                life.status()?;
                std::thread::sleep(Duration::from_micros(rng.random_range(0..10 * writes)));
            }
            println!("killed with {} requests unanswered", life.kill()?);
            maybe_die_opening(&mut judge, &orders)?;
        }
    }
    judge.start(&orders)?.inspect().map(drop)
}

/// Has `writes` batches reach the disk behind a flush that hangs, each dependent on the last.
fn build_chain(life: &mut Life, writes: u64, rng: &mut impl Rng) -> Result<()> {
    life.send(Request::StallFlushes(true));
    let before = life.status()?.unflushed_writes;
    // The last batch stays open.
    for _ in 0..=writes {
        let [name, other] = [(); 2]
            .map(|()| rng.random_range(0..5000))
            .map(|number| Name { number, size_bytes: 1600 + number % 1200 });
        life.put(name);
        if rng.random_bool(0.2) {
            life.delete(other);
        }
    }
    while life.status()?.unflushed_writes < before + writes {
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}
