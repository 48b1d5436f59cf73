//! Reads a disk through io_uring, from one thread.
//!
//! A single system call submits all that has gathered and waits for completions. Of the
//! submitters that arrive during that wait only the first makes a call, to wake the thread.

#![expect(unsafe_code, reason = "the kernel uses our memory after the call that lends it")]

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use io_uring::types::{Fd, Timespec};
use io_uring::{IoUring, Probe, opcode, squeue};
use rustix::event::{EventfdFlags, eventfd};

use super::Driver;
use super::file::DiskFile;
use super::inbox::Inbox;
use crate::{Buffer, Command, Completion, Io, IoError, IoId, Priority, Sink};

/// Places in the ring. One is the doorbell's.
const RING_ENTRIES: usize = 128;
const DOORBELL: usize = RING_ENTRIES - 1;
/// Longer transfers are done in steps, because the ring counts bytes in 32 bits.
const MAX_STEP_BYTES: usize = 1 << 30;
/// The lowest level of the kernel's best-effort class; the idle class could starve.
const BACKGROUND_IOPRIO: u16 = 2 << 13 | 7;

pub(super) struct Ring(Arc<Shared>);

struct Shared {
    inbox: Inbox,
    doorbell: OwnedFd,
}

impl Ring {
    /// Fails where the kernel lacks io_uring or forbids it.
    pub fn start(file: Arc<DiskFile>) -> io::Result<Self> {
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared { inbox: Inbox::default(), doorbell });
        let (report, started) = mpsc::sync_channel(1);
        let ring = Self(shared.clone());
        // A ring with a single issuer belongs to the thread that makes it.
        std::thread::Builder::new().name("disk-ring".into()).spawn(move || {
            match Reactor::new(shared, file) {
                Ok(reactor) if report.send(Ok(())).is_ok() => reactor.run(),
                outcome => drop(report.send(outcome.map(drop))),
            }
        })?;
        started.recv().map_err(io::Error::other)??;
        Ok(ring)
    }

    fn ring_doorbell(&self) {
        rustix::io::write(&self.0.doorbell, &1u64.to_ne_bytes()).expect("an eventfd takes a write");
    }
}

impl Driver for Ring {
    fn submit(&self, io: Io, sink: &Sink) {
        if self.0.inbox.push(io, sink) {
            self.ring_doorbell();
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.0.inbox.close();
        self.ring_doorbell();
    }
}

struct Reactor {
    ring: IoUring,
    shared: Arc<Shared>,
    file: Arc<DiskFile>,
    /// What the kernel is working on, by the number that its completion will carry.
    slots: Vec<Option<Step>>,
    submitters: Vec<Option<Submitter>>,
    free_slots: Vec<usize>,
}

struct Submitter {
    id: IoId,
    priority: Priority,
    sink: Sink,
}

/// What remains of a request. It owns the memory that the kernel is using.
enum Step {
    Read {
        fd: Fd,
        offset: u64,
        buffer: Buffer,
    },
    Rest(Box<Timespec>),
    /// Needs no I/O, but takes its turn.
    Answer(Result<Bytes, IoError>),
}

impl Reactor {
    fn new(shared: Arc<Shared>, file: Arc<DiskFile>) -> io::Result<Self> {
        let ring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .build(RING_ENTRIES as u32)
            .or_else(|_before_linux_6_1| IoUring::new(RING_ENTRIES as u32))?;
        // Probing came in the same release as plain reads.
        ring.submitter().register_probe(&mut Probe::new())?;
        Ok(Self {
            ring,
            shared,
            file,
            slots: (0..RING_ENTRIES).map(|_| None).collect(),
            submitters: (0..DOORBELL).map(|_| None).collect(),
            free_slots: (0..DOORBELL).collect(),
        })
    }

    fn run(mut self) {
        let (mut admitted, mut finished) = (Vec::new(), Vec::new());
        loop {
            let closed = self.shared.inbox.take(self.free_slots.len(), &mut admitted);
            for (io, sink) in admitted.drain(..) {
                self.begin(io, sink);
            }
            if self.slots[DOORBELL].is_none() && !closed {
                let fd = Fd(self.shared.doorbell.as_raw_fd());
                self.push(DOORBELL, Step::Read { fd, offset: 0, buffer: Buffer::with_capacity(8) });
            }
            if self.is_idle() {
                return;
            }
            self.wait();
            self.reap(&mut finished);

            self.shared.inbox.wake(finished.iter().map(|(submitter, _)| submitter.priority));
            for (Submitter { id, sink, .. }, result) in finished.drain(..) {
                sink(Completion { id, result });
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.slots[DOORBELL].is_none() && self.free_slots.len() == DOORBELL
    }

    fn begin(&mut self, io: Io, sink: Sink) {
        let fd = Fd(self.file.as_raw_fd());
        let step = match (self.file.check(&io.command), io.command) {
            (Err(error), _) => Step::Answer(Err(error)),
            (_, Command::Read { offset, len }) => {
                Step::Read { fd, offset, buffer: Buffer::with_capacity(len) }
            }
            (_, Command::Write { .. } | Command::Flush | Command::FlushFlash) => {
                unreachable!("these go to threads")
            }
            (_, Command::Yield(Duration::ZERO)) => Step::Answer(Ok(Bytes::new())),
            (_, Command::Yield(rest)) => Step::Rest(Box::new(rest.into())),
        };
        let slot = self.free_slots.pop().expect("no more are admitted than there are slots");
        self.submitters[slot] = Some(Submitter { id: io.id, priority: io.priority, sink });
        self.push(slot, step);
    }

    fn push(&mut self, slot: usize, step: Step) {
        let ioprio = match self.submitters.get(slot) {
            Some(Some(Submitter { priority: Priority::Background, .. })) => BACKGROUND_IOPRIO,
            _ => 0,
        };
        let entry = self.slots[slot].insert(step).entry(ioprio).user_data(slot as u64);
        // SAFETY: the entry points into heap memory that the step owns. The step leaves its slot
        // only when the kernel has reported its end, or is leaked; so are the descriptors kept.
        unsafe { self.ring.submission().push(&entry) }.expect("the ring has a place for each slot");
    }

    fn wait(&mut self) {
        if let Err(error) = self.ring.submit_and_wait(1) {
            use ErrorKind::{Interrupted, OutOfMemory, ResourceBusy, WouldBlock};
            let passing =
                matches!(error.kind(), Interrupted | OutOfMemory | ResourceBusy | WouldBlock);
            assert!(passing, "io_uring refused a well-formed call: {error}");
        }
    }

    fn reap(&mut self, finished: &mut Vec<(Submitter, Result<Bytes, IoError>)>) {
        while let Some(entry) = { self.ring.completion().next() } {
            let slot = entry.user_data() as usize;
            let step = self.slots[slot].take().expect("a completion belongs to a step");
            if slot == DOORBELL {
                continue;
            }
            // SAFETY: this is the kernel's result for this step's entry.
            match unsafe { step.advance(entry.result()) } {
                Step::Answer(result) => {
                    if result.is_err() {
                        self.file.drop_cached_pages();
                    }
                    finished.extend(self.submitters[slot].take().zip(Some(result)));
                    self.free_slots.push(slot);
                }
                rest => self.push(slot, rest),
            }
        }
    }
}

impl Drop for Reactor {
    fn drop(&mut self) {
        // Only a panic gets here with work in flight, and the kernel may still use its memory.
        if !self.is_idle() {
            let lent = (std::mem::take(&mut self.slots), self.file.clone(), self.shared.clone());
            std::mem::forget(lent);
        }
    }
}

impl Step {
    fn entry(&mut self, ioprio: u16) -> squeue::Entry {
        match self {
            Self::Read { fd, offset, buffer } => {
                let spare = buffer.spare();
                let len = spare.len().min(MAX_STEP_BYTES) as u32;
                let read = opcode::Read::new(*fd, spare.as_mut_ptr().cast(), len);
                read.offset(*offset).ioprio(ioprio).build()
            }
            Self::Rest(duration) => opcode::Timeout::new(&raw const **duration).build(),
            Self::Answer(_) => opcode::Nop::new().build(),
        }
    }

    /// What remains to do, since a transfer may stop short.
    ///
    /// # Safety
    ///
    /// `result` must be what the kernel reported for this step's entry.
    unsafe fn advance(self, result: i32) -> Self {
        // The kernel reports the end of a rest as an error.
        if matches!(self, Self::Rest(_)) {
            return Self::Answer(Ok(Bytes::new()));
        }
        let Ok(done) = usize::try_from(result) else {
            let error = io::Error::from_raw_os_error(-result);
            let retry = matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock);
            return if retry { self } else { Self::Answer(Err(error.into())) };
        };
        let Self::Read { fd, offset, mut buffer } = self else { return self };
        // SAFETY: the kernel has written that many bytes at the start of the spare room.
        unsafe { buffer.assume_filled(done) };
        if buffer.spare().is_empty() {
            Self::Answer(Ok(buffer.freeze()))
        } else if done == 0 {
            Self::Answer(Err(IoError("the disk has shrunk".into())))
        } else {
            Self::Read { fd, offset: offset + done as u64, buffer }
        }
    }
}
