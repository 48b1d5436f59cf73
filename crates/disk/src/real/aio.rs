//! Reads through the kernel's older asynchronous interface, submitted by whoever wants them.
//!
//! A ring belongs to a thread, which has to be woken to submit a read and again to collect it.
//! Here the caller submits, and the device's interrupt posts the result.

#![expect(unsafe_code, reason = "the kernel uses our memory after the call that lends it")]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use rustix::event::{EventfdFlags, eventfd};

use super::Driver;
use super::file::DiskFile;
use crate::{Buffer, Command, Completion, Io, Priority, Sink};

const DEPTH: usize = 64;
const IOCB_FLAG_RESFD: u32 = 1;

pub(super) struct Aio(Arc<Context>);

struct Context {
    id: libc::c_ulong,
    file: Arc<DiskFile>,
    bell: OwnedFd,
    /// Takes whatever is not a client's read, or cannot be started without waiting.
    other: Arc<dyn Driver>,
    in_flight: AtomicUsize,
    closed: AtomicBool,
}

struct Read {
    io: Io,
    sink: Sink,
    buffer: Buffer,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    data: u64,
    request: u64,
    result: i64,
    unused: i64,
}

impl Aio {
    pub fn start(file: Arc<DiskFile>, other: Arc<dyn Driver>) -> io::Result<Self> {
        let runtime = tokio::runtime::Handle::try_current().ok();
        let flags = if runtime.is_some() { EventfdFlags::NONBLOCK } else { EventfdFlags::empty() };
        let (bell, mut id) = (eventfd(0, EventfdFlags::CLOEXEC | flags)?, 0);
        // SAFETY: the kernel writes one number to `id`.
        if unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut id) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let (in_flight, closed) = Default::default();
        let context = Arc::new(Context { id, file, bell, other, in_flight, closed });
        let aio = Self(context.clone());
        if let Some(runtime) = runtime {
            runtime.spawn(async move {
                #[expect(deprecated, reason = "the context outlives this task")]
                let bell = tokio::io::unix::AsyncFd::with_interest(
                    context.bell.as_raw_fd(),
                    tokio::io::Interest::READABLE,
                )
                .expect("an eventfd");
                while context.is_needed() {
                    bell.readable().await.expect("the runtime is up").clear_ready();
                    context.reap();
                }
            });
        } else {
            std::thread::Builder::new().name("disk-aio".into()).spawn(move || {
                while context.is_needed() {
                    let _rung = rustix::io::read(&context.bell, &mut [0; 8]);
                    context.reap();
                }
            })?;
        }
        Ok(aio)
    }
}

impl Driver for Aio {
    fn submit(&self, io: Io, sink: &Sink) {
        match io.command {
            Command::Read { offset, len }
                if io.priority == Priority::Foreground
                    && self.0.file.check(&io.command).is_ok() =>
            {
                let read = Read { io, sink: sink.clone(), buffer: Buffer::with_capacity(len) };
                self.0.begin(offset, Box::new(read));
            }
            _ => self.0.other.submit(io, sink),
        }
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        self.0.closed.store(true, SeqCst);
        rustix::io::write(&self.0.bell, &1u64.to_ne_bytes()).expect("an eventfd takes a write");
    }
}

impl Context {
    fn is_needed(&self) -> bool {
        !self.closed.load(SeqCst) || self.in_flight.load(SeqCst) > 0
    }

    fn begin(&self, offset: u64, mut read: Box<Read>) {
        // SAFETY: it is all numbers, and zeros ask for a plain read.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        let spare = read.buffer.spare();
        (request.aio_buf, request.aio_nbytes) = (spare.as_mut_ptr() as u64, spare.len() as u64);
        (request.aio_fildes, request.aio_offset) = (self.file.as_raw_fd() as u32, offset as i64);
        (request.aio_flags, request.aio_resfd) = (IOCB_FLAG_RESFD, self.bell.as_raw_fd() as u32);
        request.aio_rw_flags = libc::RWF_NOWAIT;
        let lent = Box::into_raw(read);
        request.aio_data = lent as u64;
        self.in_flight.fetch_add(1, SeqCst);
        // SAFETY: the buffer is not touched or freed until the kernel has reported its end.
        if unsafe { libc::syscall(libc::SYS_io_submit, self.id, 1, [&raw mut request].as_ptr()) }
            != 1
        {
            // SAFETY: the kernel did not take it.
            self.finish(*unsafe { Box::from_raw(lent) }, -i64::from(libc::EAGAIN));
        }
    }

    fn reap(&self) {
        let mut events = [Event::default(); DEPTH];
        loop {
            let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            // SAFETY: there is room for as many events as are asked for.
            let count = unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    self.id,
                    0,
                    DEPTH,
                    events.as_mut_ptr(),
                    &raw const at_once,
                )
            };
            for event in &events[..count.max(0) as usize] {
                // SAFETY: it was lent in `begin`, and is reported once.
                self.finish(*unsafe { Box::from_raw(event.data as *mut Read) }, event.result);
            }
            if count < DEPTH as i64 {
                return;
            }
        }
    }

    fn finish(&self, Read { io, sink, mut buffer }: Read, result: i64) {
        self.in_flight.fetch_sub(1, SeqCst);
        let len = buffer.spare().len();
        if result == len as i64 {
            // SAFETY: the kernel has filled it.
            unsafe { buffer.assume_filled(len) };
            sink(Completion { id: io.id, result: Ok(buffer.freeze()) });
        } else if result >= 0 || result == -i64::from(libc::EAGAIN) {
            self.other.submit(io, &sink);
        } else {
            let error = io::Error::from_raw_os_error(-result as i32);
            sink(Completion { id: io.id, result: Err(error.into()) });
        }
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: nothing uses the context any more. The call waits for whatever is in flight.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.id) };
    }
}
