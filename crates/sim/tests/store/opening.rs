//! Recovery on a disk that is itself misbehaving.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use cairn_disk::{Command, Completion, Device, Io, Sink};
use cairn_sim::store::Crash;
use cairn_store::*;
use futures::FutureExt;

use crate::fixture::*;

const AREA_BYTES: u64 = 8192;

fn superblock_areas(disk: &Fixture) -> [u64; 2] {
    [0, disk.geometry.disk_bytes - AREA_BYTES]
}

/// Cuts the power, and changes what the disk holds.
fn overwrite(disk: &Fixture, offset: u64, bytes: Vec<u8>) {
    disk.rig.crash(Crash::Power);
    let mut image = disk.rig.disk().snapshot();
    image.write(offset, bytes.into());
    disk.rig.disk().roll_back(image);
}

/// Gets one byte wrong the first few times that it is read.
struct Glitch {
    device: Arc<dyn Device>,
    offset: u64,
    times: AtomicU8,
}

impl Device for Glitch {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let strikes = || {
            self.times
                .try_update(Ordering::Relaxed, Ordering::Relaxed, |n| n.checked_sub(1))
                .is_ok()
        };
        match io.command {
            Command::Read { offset, len }
                if (offset..offset + len as u64).contains(&self.offset) && strikes() =>
            {
                let (sink, nth) = (sink.clone(), (self.offset - offset) as usize);
                let garbling: Sink = Arc::new(move |Completion { id, result }| {
                    let mut bytes = result.unwrap().to_vec();
                    bytes[nth] ^= 1;
                    sink(Completion { id, result: Ok(bytes.into()) });
                });
                self.device.submit(io, &garbling);
            }
            _ => self.device.submit(io, sink),
        }
    }
}

#[test]
fn a_byte_that_is_misread_twice_costs_nothing_even_where_there_is_no_other_copy() {
    let mut disk = Fixture::new(32);
    (0..3).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 700)), Ok(Written::Applied)));
    // Leave one superblock, and one copy of the manifest. Nothing confirms the last batch.
    disk.find(b"CairnExt")[1..].iter().for_each(|superblock| disk.flip(superblock + 100));
    let first_extent = 2 * AREA_BYTES;
    disk.flip(first_extent + 3 * u64::from(disk.geometry.extent_bytes) + 5);
    let image = disk.rig.disk().snapshot();

    for offset in image.written().flat_map(|range| range.step_by(61)) {
        disk.rig.crash(Crash::Power);
        disk.rig.disk().roll_back(image.clone());
        let device = Arc::new(Glitch { device: disk.rig.device(), offset, times: 2.into() });
        let starting = Handle::start(device, Start::Existing, Config::default(), 0, drop);
        (disk.store, disk.opened) = disk.wait(starting).unwrap();
        assert_eq!(disk.opened.flush_count, 3, "at {offset}");
    }
}

#[test]
fn a_log_that_has_lost_a_whole_extent_is_not_taken_to_end_there() {
    let mut disk = Fixture::new(256);
    (0..30).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 4_000)), Ok(Written::Applied)));
    let extent_bytes = disk.geometry.extent_bytes;
    overwrite(&disk, 2 * AREA_BYTES + u64::from(extent_bytes), vec![0; extent_bytes as usize]);
    assert_eq!(disk.restart(Crash::Power), Err(OpenError::Damaged("log")));
}

/// The commands other than reads that opening the disk issues: where each writes, or `None`.
fn writes_and_flushes_of_opening(disk: &Fixture) -> Vec<Option<u64>> {
    disk.rig.crash(Crash::Process);
    let starting = Handle::start(disk.rig.device(), Start::Existing, Config::default(), 0, drop);
    let (mut starting, mut seen) = (Box::pin(starting), std::collections::BTreeMap::new());
    while (&mut starting).now_or_never().is_none() {
        for io in disk.rig.disk().in_flight() {
            match io.command {
                Command::Write { offset, .. } => seen.insert(io.id, Some(offset)),
                Command::Flush => seen.insert(io.id, None),
                _ => None,
            };
        }
        assert!(disk.rig.step());
    }
    seen.into_values().collect()
}

#[test]
fn a_superblock_area_that_missed_its_writes_is_outranked_and_is_mended_first() {
    for nth in 0..2 {
        let mut disk = Fixture::new(32);
        let areas = superblock_areas(&disk);
        let stale = disk.rig.disk().peek(areas[nth], AREA_BYTES as usize);
        (0..40)
            .for_each(|n| assert_eq!(disk.put("k", n + 1, &body(n, 30_000)), Ok(Written::Applied)));
        disk.settle();
        overwrite(&disk, areas[nth], stale);

        assert_eq!(writes_and_flushes_of_opening(&disk)[..3], [None, Some(areas[nth]), None]);
        let undamaged = writes_and_flushes_of_opening(&disk);
        let superblock_writes = undamaged.iter().flatten().filter(|offset| areas.contains(offset));
        // The area that was written last may be only in a cache, so it is mended all the same.
        assert_eq!(undamaged[..3], [None, Some(areas[1]), None]);
        assert!(superblock_writes.eq(&[areas[1], areas[0], areas[1]]));
        disk.restart(Crash::Power).unwrap();
        assert_eq!(disk.get("k"), Ok(Some(body(39, 30_000))));
    }
}

/// If the batch that deleted an object rots while it is the last, the object comes back. It must
/// come back whole, even if a recovery that was cut short needed an extent in between.
#[test]
fn recovery_does_not_reuse_an_extent_that_only_the_uncertain_tail_emptied() {
    const NAME: &str = "a key that is deleted last";
    for checkpoints in 0..34 {
        let mut disk = Fixture::new(32);
        disk.put(NAME, 1, &body(0, 40_000)).unwrap();
        (0..=checkpoints).for_each(|_| disk.wait(disk.store.checkpoint()).unwrap());
        let before = disk.find(NAME.as_bytes());
        disk.delete(NAME, 2).unwrap();
        let record =
            disk.find(NAME.as_bytes()).into_iter().rfind(|at| !before.contains(at)).unwrap();
        disk.rig.crash(Crash::Power);

        let superblocks =
            superblock_areas(&disk).map(|at| (at, disk.rig.disk().peek(at, AREA_BYTES as usize)));
        disk.restart(Crash::Power).unwrap();
        superblocks.into_iter().for_each(|(at, superblock)| overwrite(&disk, at, superblock));
        disk.flip(record);
        disk.restart(Crash::Power).unwrap();
        assert_eq!(disk.get(NAME), Ok(Some(body(0, 40_000))));
    }
}
