//! Large puts, against what fio gets from the same file.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_disk::Options;
use cairn_store::{Block, Config, Handle, IoStats};
use futures::executor::block_on;
use rand::Rng;

use crate::workload::{GIB, MIB, closed_loop, format, header, rng};

const DISK_BYTES: u64 = 4 * GIB;
const RUN_BYTES: u64 = 3 * GIB;
const OBJECT_BYTES: u64 = 256 * MIB;
const ROUNDS: usize = 5;

/// A real device might be quicker with zeros.
static NOISE: LazyLock<Bytes> = LazyLock::new(|| rng(0).random_iter().take(MIB as usize).collect());

pub fn run(path: &Path) -> Result<()> {
    println!("Puts of 256 MiB, against fio with the same writes and flushes, in MB/s");
    // Once through first, so that neither pays for allocating the file's blocks.
    put_large(path, 1)?;
    for uploads in [1, 4] {
        let mut shares = Vec::new();
        for _ in 0..ROUNDS {
            let (ours, io) = put_large(path, uploads)?;
            let theirs = fio(path, &io)?;
            println!(
                "  {uploads} at a time: {ours:5.0}, fio {theirs:5.0} (writes of {} KiB, {:.1} to a flush)",
                io.written_bytes / io.writes / 1024,
                io.writes as f64 / io.flushes as f64
            );
            shares.push(100.0 * ours / theirs);
        }
        shares.sort_by(f64::total_cmp);
        println!("  {uploads} at a time: a median of {:.0}% of fio", shares[ROUNDS / 2]);
    }
    Ok(())
}

fn put_large(path: &Path, uploads: usize) -> Result<(f64, IoStats)> {
    let options = Options { create_bytes: Some(DISK_BYTES), ..Options::default() };
    block_on(async {
        let store = format(cairn_disk::open(path, &options)?, Config::default()).await?;
        let started = Instant::now();
        closed_loop(0..RUN_BYTES / OBJECT_BYTES, uploads, |object| upload(&store, object)).await?;
        Ok((RUN_BYTES as f64 / 1e6 / started.elapsed().as_secs_f64(), store.stats().io))
    })
}

async fn upload(store: &Handle, object: u64) -> Result<()> {
    let mut upload = store.upload(OBJECT_BYTES).await?;
    for _ in 0..OBJECT_BYTES / MIB {
        upload.append(Block::split(NOISE.clone()).collect()).await?;
    }
    upload.commit(header(object, 1)).await?;
    Ok(())
}

/// Sequential direct writes of the mean size in `io`, with as many bytes between flushes, and as
/// many in flight as the store may have.
fn fio(path: &Path, io: &IoStats) -> Result<f64> {
    let write_bytes = (io.written_bytes / io.writes).next_multiple_of(4096);
    let output = Command::new("fio")
        .args(["--name=puts", "--rw=write", "--direct=1", "--ioengine=io_uring"])
        .args(["--end_fsync=1", "--output-format=json"])
        .arg(format!("--filename={}", path.display()))
        .arg(format!("--size={RUN_BYTES}"))
        .arg(format!("--bs={write_bytes}"))
        .arg(format!("--iodepth={}", Config::default().window_bytes / write_bytes))
        .arg(format!("--fdatasync={}", (io.writes as f64 / io.flushes as f64).round().max(1.0)))
        .output()
        .context("cannot run fio; install it")?;
    ensure!(output.status.success(), "fio failed: {}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    Ok(report["jobs"][0]["write"]["bw_bytes"].as_f64().context("fio gave no bandwidth")? / 1e6)
}
