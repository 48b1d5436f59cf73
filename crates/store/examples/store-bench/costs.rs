//! What a put and a get ask of the disk.

use anyhow::Result;
use cairn_disk::Profile;
use cairn_store::Config;
use futures::future::try_join_all;

use crate::simulated::SimulatedDisk;
use crate::workload::{GIB, KIB, closed_loop, format, get, put};

const OBJECT_BYTES: u64 = 16 * KIB;

pub fn run() -> Result<()> {
    println!("What requests cost, for objects of 16 KiB");
    let disk = SimulatedDisk::new(4 * GIB, Profile::Hdd);
    disk.block_on(async {
        let store = format(disk.clone(), Config::default()).await?;
        let mut objects = 0;
        for together in [1, 10, 100, 500] {
            let before = store.stats().io;
            let batch = objects..objects + together;
            try_join_all(batch.map(|object| put(&store, object, 1, OBJECT_BYTES))).await?;
            objects += together;
            let after = store.stats().io;
            let (writes, flushes) = (after.writes - before.writes, after.flushes - before.flushes);
            println!(
                "  {together:3} puts at once to an idle disk: {writes} writes, {flushes} flushes"
            );
        }

        let (before, rounds) = (store.stats(), 64);
        closed_loop(objects..objects + 50 * rounds, 50, |n| put(&store, n, 1, OBJECT_BYTES))
            .await?;
        let after = store.stats();
        println!(
            "  {} puts from 50 clients: {} batches, {} flushes",
            50 * rounds,
            after.flush_count - before.flush_count,
            after.io.flushes - before.io.flushes
        );

        store.checkpoint().await?;
        let before = store.stats().io;
        closed_loop(0..objects, 1, |object| get(&store, object)).await?;
        println!("  {objects} uncached gets: {} reads", store.stats().io.reads - before.reads);
        Ok(())
    })
}
