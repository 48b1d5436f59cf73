//! Reading a disk before there is a store to do it: one read at a time, with retries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::{
    Activity, Command, Completion, Device, FLASH_OFFSET, Io, IoError, IoId, Priority, Sink,
};
use futures::StreamExt;
use futures::channel::mpsc;

use crate::block::checksum;
use crate::geometry::COPY_BYTES;
use crate::{OpenError, flash_label};

/// How often anything is read before it is given up as damaged. Errors and flipped bits can pass.
pub const ATTEMPTS: u8 = 3;

/// With more than this many unreadable sectors, the fault may be the disk's and not the sectors'.
const MOST_BAD_SECTORS: usize = 64;

/// A disk that has not settled on one answer after so many reads is not believed.
pub const MOST_READINGS: u8 = 32;

pub struct Probe<'a> {
    device: &'a dyn Device,
    sink: Sink,
    completions: mpsc::UnboundedReceiver<Completion>,
    next_io: u64,
    bad_sectors: BTreeMap<u64, IoError>,
    /// The checksum of what each offset and length gave last.
    answers: BTreeMap<(u64, usize), u64>,
    /// An offset at which two reads have given different bytes.
    pub misread_at: Option<u64>,
    /// Where a superblock was read. Any other sector may be a hole in a file, whose read cannot fail.
    pub control_offset: u64,
    /// The same for the flash area: where its label was read.
    pub flash_control_offset: u64,
}

impl<'a> Probe<'a> {
    pub fn new(device: &'a dyn Device) -> Self {
        let (sender, completions) = mpsc::unbounded();
        // Nobody listens if the opening was given up.
        let sink = Arc::new(move |completion| drop(sender.unbounded_send(completion)));
        Self {
            device,
            sink,
            completions,
            next_io: 0,
            bad_sectors: BTreeMap::new(),
            answers: BTreeMap::new(),
            misread_at: None,
            control_offset: 0,
            flash_control_offset: FLASH_OFFSET,
        }
    }

    pub fn device(&self) -> &dyn Device {
        self.device
    }

    pub fn device_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    /// The error of a disk on which many sectors could not be read.
    pub fn widespread_fault(&self) -> Option<OpenError> {
        self.bad_sectors.values().nth(MOST_BAD_SECTORS).cloned().map(OpenError::Io)
    }

    /// Whether zeros have stood in for any sector in `range`.
    pub fn is_any_bad(&self, range: Range<u64>) -> bool {
        self.bad_sectors.range(range).next().is_some()
    }

    /// Has the device carry out one command.
    pub async fn run(&mut self, command: Command) -> Result<Bytes, IoError> {
        self.next_io += 1;
        let is_for_flash = command.is_for_flash();
        let io = Io {
            id: IoId(self.next_io),
            command,
            priority: Priority::Foreground,
            activity: Activity::Index,
        };
        self.device.submit(io, &self.sink);
        let completion = self.completions.next().await;
        let result = completion.expect("the sink lives as long as the probe").result;
        result.map_err(|error| if is_for_flash { error.of_flash() } else { error })
    }

    /// One attempt.
    pub async fn read(&mut self, offset: u64, len: usize) -> Result<Bytes, IoError> {
        let bytes = self.run(Command::Read { offset, len }).await?;
        let answer = checksum(&bytes);
        if self.answers.insert((offset, len), answer).is_some_and(|before| before != answer) {
            self.misread_at = Some(offset);
        }
        Ok(bytes)
    }

    /// Fails unless the superblock is still there. If reads before and after this agree, no single bad
    /// spell of the whole drive has caused that.
    pub async fn control(&mut self) -> Result<(), OpenError> {
        self.control_at(self.control_offset).await
    }

    async fn control_at(&mut self, offset: u64) -> Result<(), OpenError> {
        for _ in 0..MOST_READINGS {
            let copy = self.read(offset, COPY_BYTES).await;
            if copy.is_ok_and(|it| flash_label::is_control(&it)) {
                return Ok(());
            }
        }
        Err(unsteady(offset))
    }

    /// Where to see whether the drive that has `offset` still works.
    fn control_for(&self, offset: u64) -> u64 {
        if offset < FLASH_OFFSET { self.control_offset } else { self.flash_control_offset }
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
                Err(error) => {
                    // A sector is bad only if others can be read meanwhile.
                    self.read(self.control_for(offset), sector_bytes)
                        .await
                        .map_err(OpenError::Io)?;
                    self.bad_sectors.insert(offset, error);
                    into.resize(into.len() + len, 0);
                }
            }
        }
        Ok(())
    }

    /// The same, but it reads until the disk keeps giving the same answer. That is the only way
    /// to tell bytes that were never written rightly from ones that were not read rightly.
    pub async fn read_steadily_into(
        &mut self,
        into: &mut Vec<u8>,
        offset: u64,
        len: usize,
        sector_bytes: usize,
    ) -> Result<(), OpenError> {
        let (mut last, mut times) = (Vec::new(), 0);
        for _ in 0..MOST_READINGS {
            if times + 1 == ATTEMPTS {
                self.control_at(self.control_for(offset)).await?;
            }
            let mut bytes = Vec::new();
            self.read_into(&mut bytes, offset, len, sector_bytes).await?;
            (times, last) = (if bytes == last { times + 1 } else { 1 }, bytes);
            if times == ATTEMPTS {
                into.append(&mut last);
                return Ok(());
            }
        }
        Err(unsteady(offset))
    }
}

/// The error of a disk whose bytes at `offset` have changed by themselves.
pub fn unsteady(offset: u64) -> OpenError {
    let at = offset % FLASH_OFFSET;
    let error = IoError(format!("the bytes at {at} differ from one read to the next"));
    OpenError::Io(if offset < FLASH_OFFSET { error } else { error.of_flash() })
}
