//! Recovery on a disk with a long run of unreadable sectors.

use std::ops::Range;
use std::sync::Arc;

use cairn_disk::{Command, Completion, Device, Io, IoError, Sink};
use cairn_sim::store::Crash;
use cairn_store::*;

use crate::fixture::*;

const SECTOR_BYTES: u64 = 512;
const PUTS: u64 = 3;

struct Scratched {
    device: Arc<dyn Device>,
    scratch: Range<u64>,
}

impl Device for Scratched {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn submit(&self, io: Io, sink: &Sink) {
        match io.command {
            Command::Read { offset, len }
                if offset < self.scratch.end && self.scratch.start < offset + len as u64 =>
            {
                sink(Completion { id: io.id, result: Err(IoError("a scratch".into())) });
            }
            _ => self.device.submit(io, sink),
        }
    }
}

/// Gives a disk that has lost power after its puts, and the sector in which the last body begins.
fn crashed_disk() -> (Fixture, u64) {
    let geometry = Geometry { extent_bytes: 256 * 1024, ..Geometry::tiny(256) };
    let disk = Fixture::with(geometry, Config::default(), 0);
    (0..PUTS).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 700)), Ok(Written::Applied)));
    disk.rig.crash(Crash::Power);
    let last = disk.find(&body(PUTS - 1, 700)[..32])[0];
    (disk, last / SECTOR_BYTES)
}

/// Opens it with 80 unreadable sectors from the `first` on, and a `noted` flush count.
fn open(disk: &mut Fixture, first: u64, noted: Option<u64>) -> Result<(), OpenError> {
    let scratch = first * SECTOR_BYTES..(first + 80) * SECTOR_BYTES;
    let device = Arc::new(Scratched { device: disk.rig.device(), scratch });
    let noted_flush_counts = noted.map(|it| (disk.opened.label, it)).into_iter().collect();
    let config = Config { noted_flush_counts, ..Config::default() };
    (disk.store, disk.opened) =
        disk.wait(Handle::start(device, Start::Existing, config, 0, drop))?;
    Ok(())
}

fn expect_every_put(disk: &Fixture) {
    (0..PUTS).for_each(|n| assert_eq!(disk.get(n), Ok(Some(body(n, 700)))));
}

#[test]
fn a_scratch_in_free_space_costs_nothing() {
    for (distance, noted) in [(8, None), (8, Some(PUTS)), (3, Some(PUTS))] {
        let (mut disk, last) = crashed_disk();
        open(&mut disk, last + distance, noted).expect("no data is harmed");
        expect_every_put(&disk);
    }
}

/// The fault may pass, and a log that was cut stays so.
#[test]
fn a_scratch_over_the_end_of_the_log_does_not_cut_it() {
    for noted in [None, Some(PUTS)] {
        let (mut disk, last) = crashed_disk();
        assert!(matches!(open(&mut disk, last, noted), Err(OpenError::Io(_))));
        disk.restart(Crash::Power).unwrap();
        expect_every_put(&disk);
    }
}
