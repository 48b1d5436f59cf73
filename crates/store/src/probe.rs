//! Reading a disk before there is a store to do it: one read at a time, and patiently.

use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::{Activity, Command, Completion, Device, Io, IoError, IoId, Priority, Sink};
use futures::StreamExt;
use futures::channel::mpsc;

use crate::OpenError;

/// How often anything is read before it is given up as damaged. Errors and flipped bits can pass.
pub const ATTEMPTS: u8 = 3;

/// With more than this many unreadable sectors, the fault is the disk's and not the sectors'.
const MOST_BAD_SECTORS: u32 = 64;

pub struct Probe<'a> {
    device: &'a dyn Device,
    sink: Sink,
    completions: mpsc::UnboundedReceiver<Completion>,
    next_io: u64,
    bad_sectors: u32,
}

impl<'a> Probe<'a> {
    pub fn new(device: &'a dyn Device) -> Self {
        let (sender, completions) = mpsc::unbounded();
        // Nobody listens if the opening was given up.
        let sink = Arc::new(move |completion| drop(sender.unbounded_send(completion)));
        Self { device, sink, completions, next_io: 0, bad_sectors: 0 }
    }

    pub fn device_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    /// One attempt.
    pub async fn read(&mut self, offset: u64, len: usize) -> Result<Bytes, IoError> {
        self.next_io += 1;
        let command = Command::Read { offset, len };
        let io = Io {
            id: IoId(self.next_io),
            command,
            priority: Priority::Foreground,
            activity: Activity::Index,
        };
        self.device.submit(io, &self.sink);
        self.completions.next().await.expect("the sink lives as long as the probe").result
    }

    /// Appends `len` bytes to `into`, with zeros for the sectors that cannot be read.
    pub async fn read_into(
        &mut self,
        into: &mut Vec<u8>,
        offset: u64,
        len: usize,
        sector_bytes: usize,
    ) -> Result<(), OpenError> {
        let mut to_do = vec![(offset, len, 1)];
        while let Some((offset, len, attempt)) = to_do.pop() {
            match self.read(offset, len).await {
                Ok(bytes) => into.extend_from_slice(&bytes),
                Err(_) if len > sector_bytes => {
                    let half = len / sector_bytes / 2 * sector_bytes;
                    to_do.extend([(offset + half as u64, len - half, 1), (offset, half, 1)]);
                }
                Err(_) if attempt < ATTEMPTS => to_do.push((offset, len, attempt + 1)),
                Err(error) if self.bad_sectors == MOST_BAD_SECTORS => {
                    return Err(OpenError::Io(error));
                }
                Err(_) => {
                    self.bad_sectors += 1;
                    into.resize(into.len() + len, 0);
                }
            }
        }
        Ok(())
    }
}
