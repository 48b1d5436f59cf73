//! A device that keeps its writes in memory, so that a store can be opened without a trace.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::{Command, Completion, Device, Io, Sink};
use parking_lot::Mutex;

/// Every read and write is a multiple of this, on any device.
const SECTOR_BYTES: usize = 512;

/// Reads from a device, and never writes to it.
pub struct Overlay {
    device: Arc<dyn Device>,
    /// By offset.
    sectors: Arc<Mutex<BTreeMap<u64, Bytes>>>,
}

impl Overlay {
    /// Begins with the contents of `device`.
    pub fn over(device: Arc<dyn Device>) -> Self {
        Self { device, sectors: Arc::default() }
    }
}

impl Device for Overlay {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn flash_bytes(&self) -> u64 {
        self.device.flash_bytes()
    }

    fn name_flash(&self, identity: u128, bytes: u64) {
        self.device.name_flash(identity, bytes);
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let Command::Read { offset, len } = io.command else {
            if let Command::Write { offset, data } = &io.command {
                let sectors = data.chunks(SECTOR_BYTES).map(|sector| data.slice_ref(sector));
                self.sectors.lock().extend((*offset..).step_by(SECTOR_BYTES).zip(sectors));
            }
            return self.device.submit(Io { command: Command::Yield(Duration::ZERO), ..io }, sink);
        };
        let (sectors, sink) = (self.sectors.clone(), sink.clone());
        let patching: Sink = Arc::new(move |Completion { id, result }| {
            let result = result.map(|bytes| {
                let mut bytes = Vec::from(bytes);
                for (at, sector) in sectors.lock().range(offset..offset + len as u64) {
                    bytes[(at - offset) as usize..][..sector.len()].copy_from_slice(sector);
                }
                bytes.into()
            });
            sink(Completion { id, result });
        });
        self.device.submit(io, &patching);
    }
}
