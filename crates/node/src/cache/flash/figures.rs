//! The figures of `journal/a-read-cache-on-flash.md`. Run them with `--ignored --nocapture`.

use std::time::Duration;

use cairn_disk::{SECTOR_BYTES, SimDisk};
use cairn_store::{Attributes, Block, ObjectStat, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::layout::{Listing, Page};
use super::*;
use crate::tests::world::{Drive, World};

fn open(disk: SimDisk) -> Arc<Flash> {
    let (disk, (latency, timed_from)) = (Arc::new(Mutex::new(disk)), Default::default());
    let drive = Arc::new(Drive { disk, latency, timed_from });
    Flash::open(drive, ClusterId(1), &Config::default(), World::new(), Arc::default()).unwrap()
}

fn proc_number(file: &str, nth: usize) -> f64 {
    std::fs::read_to_string(file).unwrap().split(' ').nth(nth).unwrap().parse().unwrap()
}

#[tokio::test(start_paused = true)]
#[ignore = "takes a minute, and 12 GB of memory"]
async fn opening_with_130_million_entries() {
    const DEVICE_BYTES: u64 = 2_700_000_000_000;
    let layout = Layout::new(DEVICE_BYTES, Config::default().window_bytes, ClusterId(1)).unwrap();
    let mut image = cairn_disk::Image::default();
    for segment in 0..layout.segments {
        let listing = |nth: u32| {
            let hash = xxh3_64(&(segment << 8 | u64::from(nth)).to_le_bytes());
            Listing { hash, offset: nth * 20_480, bytes: 17_408, uses: 0, idle_turns: 0 }
        };
        let page = Page { segment, listings: (0..51).map(listing).collect() };
        image.write(layout.page_offset(segment), layout.encode_page(&page));
    }
    let mut disk = SimDisk::new(DEVICE_BYTES, SECTOR_BYTES, 0);
    disk.roll_back(image);
    let resident_bytes = || proc_number("/proc/self/statm", 1) * 4096.0;
    let busy_s = || {
        proc_number("/proc/thread-self/stat", 13) / 100.0
            + proc_number("/proc/thread-self/stat", 14) / 100.0
    };
    let (before, flash) = ((resident_bytes(), busy_s()), open(disk));
    tokio::time::sleep(Duration::from_secs(3600)).await;
    let (entries, listed) = (flash.contents().0, 51 * layout.segments);
    let (bytes, seconds) = ((resident_bytes() - before.0) / entries as f64, busy_s() - before.1);
    println!("{entries} of {listed} entries, {bytes:.1} bytes each, in {seconds:.1} s of one core");
    assert!(entries > 130_000_000);
}

/// One node's part of `archive` on three disks of 8 GiB, with flash of 8% and no cache in memory.
#[tokio::test(start_paused = true)]
#[ignore = "takes a minute"]
async fn hits_under_archive() {
    const OBJECTS: usize = 11_000;
    let mut draws = (0_u64..).map(|nth| xxh3_64(&nth.to_le_bytes()) as f64 / u64::MAX as f64);
    let mut draw = || draws.next().unwrap();
    let size = |class: f64, within: f64| {
        let (least, ratio): (f64, f64) = match class {
            ..0.7 => (4.0, 8.0),
            ..0.94 => (32.0, 16.0),
            _ => (512.0, 16.0),
        };
        (1024.0 * least * ratio.powf(within)) as u64
    };
    let zeros = Bytes::from(vec![0; 1 << 20]);
    for is_even in [false, true] {
        let flash = open(SimDisk::new(195_000_000, SECTOR_BYTES, 0));
        let (mut objects, mut gets, mut misses, mut missed_mb) = (Vec::new(), 0.0, 0.0, 0.0);
        for step in 0..300_000 {
            tokio::time::sleep(Duration::from_millis(6)).await;
            let is_put = step < OBJECTS || step % 6 == 0;
            let is_skewed = !is_put && !is_even;
            let rank =
                if is_skewed { (OBJECTS as f64).powf(draw()) } else { OBJECTS as f64 * draw() };
            let rank = if step < OBJECTS { step } else { rank as usize };
            if is_put {
                objects.resize(objects.len().max(rank + 1), (Key::new(), 0));
                flash.remove(&objects[rank].0);
                objects[rank] = (step.to_string().into(), size(draw(), draw()));
            }
            let ((key, size_bytes), attributes) = (objects[rank].clone(), Attributes::default());
            let object = Some(ObjectStat { size_bytes, attributes, damaged: false, position: 1 });
            let (stat, mut missed) = (Stat { version: Version::default(), object }, 0);
            for offset in
                (0..size_bytes).step_by(1 << 20).filter(|_| !is_put || size_bytes <= 1 << 20)
            {
                let len = (size_bytes - offset).min(1 << 20);
                if !is_put {
                    flash.count_use(&key, offset);
                }
                if flash.state.lock().index.place(flash.hash(&key, offset)).is_none() {
                    let blocks = Block::split(zeros.slice(..len as usize)).collect();
                    flash.offer(&key, offset, &stat, &key, &Window { offset, blocks });
                    missed += len;
                }
            }
            if !is_put && step >= 100_000 {
                gets += 0.01;
                misses += f64::from(missed > 0);
                missed_mb += missed as f64 / 1e6;
            }
        }
        let [written, copied] = [Event::FlashWrittenByte, Event::FlashCopiedByte]
            .map(|it| flash.counters.get(it) as f64);
        println!(
            "even {is_even}: of 100 gets, {:.1} read {:.1} MB from disks; {:.1} GB written, {:.1} for each new byte",
            misses / gets,
            missed_mb / gets,
            written / 1e9,
            written / (written - copied),
        );
        assert!(misses / gets < 30.0);
        flash.close();
    }
}
