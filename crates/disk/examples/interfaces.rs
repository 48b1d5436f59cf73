//! Measures the ways of driving a real disk:
//! `cargo run --release -p cairn-disk --example interfaces -- FOLDER`.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_disk::{
    Activity, Buffer, Command, Completion, Device, Disk, Interface, Io, IoId, Options, Priority,
    Profile, SECTOR_BYTES, Sink,
};
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

const DISK_BYTES: u64 = 256 << 20;
const MIB: usize = 1 << 20;
const RUN: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = tempfile::tempdir_in(std::env::args().nth(1).unwrap_or(".".into()))?;
    let path = folder.path().join("disk");
    let plain = Options { create_bytes: Some(DISK_BYTES), ..Options::default() };
    let threads = Options { interface: Interface::Threads, ..plain };
    for options in [plain, threads, Options { faults: true, ..plain }] {
        measure_interface(&path, &options)?;
    }

    let disk = cairn_disk::open(&path, &Options { profile: Profile::Hdd, ..plain })?;
    println!("{}", disk.description());
    measure(&disk, "random 4 KiB reads", 8, |_| random_read());
    measure(&disk, "sequential 1 MiB reads", 8, |at| Command::Read { offset: mib(at), len: MIB });
    Ok(())
}

fn measure_interface(path: &Path, options: &Options) -> Result<(), cairn_disk::OpenError> {
    let disk = cairn_disk::open(path, options)?;
    println!("{}", disk.description());
    let (large, small) = (noise(MIB), noise(4 * SECTOR_BYTES));
    measure(&disk, "1 MiB writes, a flush for 16", 8, |at| match at % 17 {
        16 => Command::Flush,
        _ => Command::Write { offset: mib(at - at / 17), data: large.clone() },
    });
    measure(&disk, "16 KiB write, flush, ...", 1, |at| match at % 2 {
        0 => Command::Write { offset: mib(at / 2), data: small.clone() },
        _ => Command::Flush,
    });
    for depth in [1, 64] {
        measure(&disk, "random 4 KiB reads", depth, |_| random_read());
    }
    Ok(())
}

/// Keeps `depth` requests in flight from a thread that is not the disk's, as a server would.
fn measure(disk: &Disk, name: &str, depth: u64, command: impl Fn(u64) -> Command) {
    let (sender, completions) = mpsc::channel::<Completion>();
    let sink: Sink = Arc::new(move |completion| drop(sender.send(completion)));
    let (started, cpu_before) = (Instant::now(), cpu_time());
    let (mut submitted, mut completed) = (0, 0);
    loop {
        while submitted < completed + depth && started.elapsed() < RUN {
            let (id, priority) = (IoId(submitted), Priority::Foreground);
            disk.submit(
                Io { id, command: command(submitted), priority, activity: Activity::Get },
                &sink,
            );
            submitted += 1;
        }
        if completed == submitted {
            break;
        }
        completions.recv().expect("the sink is alive").result.expect("the disk works");
        completed += 1;
    }
    let rate = completed as f64 / started.elapsed().as_secs_f64();
    let cpu_us = (cpu_time() - cpu_before).as_secs_f64() * 1e6 / completed as f64;
    println!("  {name:30} depth {depth:2} {rate:9.1} a second {cpu_us:7.1} µs of CPU each");
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

fn random_read() -> Command {
    let sector = rand::rng().random_range(0..DISK_BYTES / SECTOR_BYTES as u64);
    Command::Read { offset: sector * SECTOR_BYTES as u64, len: SECTOR_BYTES }
}

fn mib(index: u64) -> u64 {
    index * MIB as u64 % DISK_BYTES
}

fn noise(len: usize) -> Bytes {
    let mut buffer = Buffer::with_capacity(len);
    buffer.resize(len);
    rand::rng().fill(&mut buffer[..]);
    buffer.freeze()
}
