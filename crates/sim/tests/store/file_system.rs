//! A disk that is a file, with a page cache and holes.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::{Command, Completion, Device, Io, IoError, IoId, Sink};
use cairn_sim::store::Crash;
use cairn_store::*;
use parking_lot::Mutex;

use crate::fixture::*;

/// What a file system adds to a disk.
#[derive(Default)]
struct Quirks {
    /// The writes until the next flush stay in the page cache for good, and that flush fails.
    writeback_fails: bool,
    only_cached: Vec<(u64, Bytes)>,
    /// So many more reads fail. With `sparse`, one of a hole never reaches the disk, and so cannot.
    failing_reads: u32,
    sparse: bool,
    written: Vec<Range<u64>>,
    /// For each request in flight: whether it is to fail, and where it reads.
    fates: HashMap<IoId, (bool, Option<u64>)>,
}

struct File(Arc<dyn Device>, Arc<Mutex<Quirks>>);

impl Device for File {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn submit(&self, mut io: Io, sink: &Sink) {
        let (mut quirks, span) = (self.1.lock(), io.command.span().unwrap_or(0..0));
        let overlaps = |it: &Range<u64>| it.start < span.end && span.start < it.end;
        let mut fate = (false, None);
        match io.command.clone() {
            Command::Write { offset, data } if quirks.writeback_fails => {
                quirks.only_cached.push((offset, data));
                io.command = Command::Yield(Duration::ZERO);
            }
            Command::Write { .. } => quirks.written.push(span.clone()),
            Command::Flush => fate.0 = std::mem::take(&mut quirks.writeback_fails),
            Command::Read { offset, .. } => {
                let is_hole = quirks.sparse && !quirks.written.iter().any(overlaps);
                fate = (quirks.failing_reads > 0 && !is_hole, Some(offset));
                quirks.failing_reads -= u32::from(fate.0);
            }
            Command::FlushFlash | Command::Yield(_) => {}
        }
        quirks.fates.insert(io.id, fate);
        drop(quirks);
        let (quirks, sink) = (self.1.clone(), sink.clone());
        let answer = move |Completion { id, mut result }| {
            let (fails, read) = quirks.lock().fates.remove(&id).unwrap();
            if let (Some(start), Ok(bytes)) = (read, &mut result) {
                let mut seen = bytes.to_vec();
                for (offset, data) in &quirks.lock().only_cached {
                    for (at, byte) in (*offset..).zip(data) {
                        let slot = at.checked_sub(start).and_then(|at| seen.get_mut(at as usize));
                        slot.into_iter().for_each(|slot| *slot = *byte);
                    }
                }
                *bytes = seen.into();
            }
            sink(Completion {
                id,
                result: if fails { Err(IoError("EIO".into())) } else { result },
            });
        };
        self.0.submit(io, &(Arc::new(answer) as Sink));
    }
}

/// Starts a new store on `disk`, through a file system with these quirks.
fn start_on_file(disk: &mut Fixture, start: Start, quirks: &Arc<Mutex<Quirks>>) {
    disk.rig.crash(Crash::Process);
    let file = Arc::new(File(disk.rig.device(), quirks.clone()));
    disk.store = disk.wait(Handle::start(file, start, Config::default(), 1, drop)).unwrap().0;
    disk.settle();
}

#[test]
fn what_a_failed_flush_left_only_in_the_page_cache_is_not_acknowledged_later() {
    let survives = |cache_keeps_it: bool| {
        let (mut disk, quirks, bytes) = (Fixture::new(32), Arc::default(), body(0, 3_000));
        start_on_file(&mut disk, Start::Existing, &quirks);
        quirks.lock().writeback_fails = true;
        assert!(matches!(disk.put("k", 1, &bytes), Err(Error::Failed(_))));
        if !cache_keeps_it {
            quirks.lock().only_cached.clear();
        }
        // The node opens the disk again by itself, and the commit is sent again.
        start_on_file(&mut disk, Start::Existing, &quirks);
        disk.put("k", 1, &bytes).unwrap();
        disk.restart(Crash::Power).unwrap();
        disk.get("k").map(|got| got == Some(bytes))
    };
    assert_eq!(survives(false), Ok(true), "the control");
    assert_eq!(survives(true), Ok(true));
}

#[test]
fn a_spell_of_failing_reads_under_a_sparse_file_destroys_nothing() {
    let survives = |sparse: bool| {
        let quirks = Arc::new(Mutex::new(Quirks { sparse, ..Quirks::default() }));
        let (mut disk, bytes) = (Fixture::new(32), body(0, 500));
        let format = Start::Format { label: Label([1; 32]), geometry: disk.geometry };
        start_on_file(&mut disk, format, &quirks);
        disk.put("k", 1, &bytes).unwrap();
        (1..20).for_each(|counter| drop(disk.put("filler", counter, &body(1, 2_000))));
        disk.wait(disk.store.checkpoint()).unwrap();
        quirks.lock().failing_reads = 8;
        disk.store.reclaim();
        disk.settle();
        disk.tick();
        disk.restart(Crash::Power).unwrap();
        disk.get("k").map(|got| got == Some(bytes))
    };
    assert_eq!(survives(false), Ok(true), "the control");
    assert_eq!(survives(true), Ok(true));
}

#[test]
fn recovery_does_not_take_a_spell_of_failing_reads_under_a_sparse_file_for_the_end_of_the_log() {
    let quirks = Arc::new(Mutex::new(Quirks { sparse: true, ..Quirks::default() }));
    let mut disk = Fixture::new(32);
    let format = Start::Format { label: Label([1; 32]), geometry: disk.geometry };
    start_on_file(&mut disk, format, &quirks);
    // The last is the first batch of an extent, so the search comes to it through a hole.
    for (name, size) in [(0, 28_000), (1, 1_000), (2, 1_000), (3, 1_000)] {
        disk.put(name, 1, &body(name, size)).unwrap();
    }
    let (image, count) = (disk.rig.disk().snapshot(), disk.store.flush_count());
    for (before, during) in (0..40).flat_map(|before| [15, 30, 60, 90].map(|it| (before, it))) {
        disk.rig.crash(Crash::Power);
        disk.rig.disk().roll_back(image.clone());
        let file = Arc::new(File(disk.rig.device(), quirks.clone()));
        let mut opening =
            Box::pin(Handle::start(file, Start::Existing, Config::default(), 1, drop));
        let written = quirks.lock().written.clone();
        if disk.rig.drive(&mut opening, before).is_none() {
            quirks.lock().failing_reads = during;
            drop(disk.wait(opening));
        }
        *quirks.lock() = Quirks { sparse: true, written, ..Quirks::default() };
        let opened = disk.restart(Crash::Power).unwrap();
        assert_eq!(opened.flush_count, count, "after {before} and {during}");
    }
}
