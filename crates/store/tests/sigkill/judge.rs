//! The process that survives: it starts victims, and holds every answer against the model.

use std::collections::HashMap;
use std::io::{BufReader, BufWriter, ErrorKind, Write as _};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cairn_model::store::{Model, Value, Write};
use rustix::process::Signal;
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::{Answer, Name, Orders, Request, Status, receive, send};
use crate::victim;

const HANG: Duration = Duration::from_secs(300);

/// What is known of a disk, through all its lives.
#[derive(Default)]
pub struct Judge {
    /// Bodies follow from names and versions, so the model need not hold them.
    model: Model<Name, ()>,
    last_version: u64,
    pub acknowledged_bytes: u64,
    pub acknowledged_writes: u64,
    pub verified_gets: u64,
    pub refused_puts: u64,
}

/// One victim, from its start to its death.
pub struct Life<'a> {
    pub judge: &'a mut Judge,
    child: Child,
    input: BufReader<UnixStream>,
    output: BufWriter<UnixStream>,
    /// Each with what its key was promised when it was sent.
    in_flight: HashMap<u64, (Request, Write<()>)>,
    next_id: u64,
    status: Option<Status>,
}

impl Judge {
    /// Runs the current test again, as a victim.
    pub fn start(&mut self, orders: &Orders) -> Result<Life<'_>> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(HANG))?;
        let child = Command::new(std::env::current_exe()?)
            .args(["--exact", "--nocapture", std::thread::current().name().context("a test")?])
            .env(victim::VARIABLE, "")
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .spawn()?;
        let (input, mut output) = (BufReader::new(ours.try_clone()?), BufWriter::new(ours));
        send(&mut output, orders)?;
        output.flush()?;
        let in_flight = HashMap::new();
        Ok(Life { judge: self, child, input, output, in_flight, next_id: 0, status: None })
    }

    fn check(&mut self, request: Request, since: &Write<()>, answer: &Answer) -> Option<()> {
        let (name, version, value) = match (request, answer) {
            (Request::Put(name, version), Answer::Full) => {
                self.refused_puts += 1;
                self.model.refuse(&name, &Write { version, value: Value::Object(()) });
                return Some(());
            }
            (Request::Put(name, sent) | Request::Delete(name, sent), &Answer::Written(held)) => {
                self.acknowledged_writes += 1;
                if matches!(request, Request::Put(..)) && held == sent {
                    self.acknowledged_bytes += u64::from(name.size_bytes);
                }
                let is_it = |write: &Write<()>| write.version == held && held >= sent;
                return self.model.observe(&name, since, is_it).map(drop);
            }
            (Request::Get(name), Answer::Absent) => (name, 0, Value::Absent),
            (Request::Get(name), &Answer::Tombstone(version)) => (name, version, Value::Tombstone),
            (Request::Get(name), &Answer::Object { version, hash }) => {
                (hash == xxh3_64(&name.body(version))).then_some(())?;
                (name, version, Value::Object(()))
            }
            (_, Answer::Done | Answer::Status(_)) => return Some(()),
            _ => return None,
        };
        self.verified_gets += 1;
        let seen = Write { version, value };
        self.model.observe(&name, since, |write| *write == seen).map(drop)
    }
}

impl Life<'_> {
    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub fn put(&mut self, name: Name) {
        self.write(name, Value::Object(()), Request::Put);
    }

    pub fn delete(&mut self, name: Name) {
        self.write(name, Value::Tombstone, Request::Delete);
    }

    fn write(&mut self, name: Name, value: Value<()>, request: fn(Name, u64) -> Request) {
        self.judge.last_version += 1;
        let version = self.judge.last_version;
        self.judge.model.attempt(&name, Write { version, value });
        self.send(request(name, version));
    }

    pub fn send(&mut self, request: Request) {
        let since = match request {
            Request::Put(name, _) | Request::Delete(name, _) | Request::Get(name) => {
                self.judge.model.promised(&name)
            }
            _ => Write::NOTHING,
        };
        self.next_id += 1;
        self.in_flight.insert(self.next_id, (request, since));
        // If the victim has died, the next read says so.
        send(&mut self.output, &(self.next_id, request)).ok();
    }

    /// Checks the next answer. Returns false if there will be no more.
    pub fn receive(&mut self) -> Result<bool> {
        if self.input.buffer().is_empty() {
            self.output.flush().ok();
        }
        let (id, answer): (u64, Answer) = match receive(&mut self.input) {
            Ok(answer) => answer,
            Err(error) if error.kind() == ErrorKind::WouldBlock => bail!("the store hangs"),
            Err(_) => return Ok(false),
        };
        let (request, since) = self.in_flight.remove(&id).context("an answer to nothing")?;
        let allowed = self.judge.check(request, &since, &answer).is_some();
        ensure!(allowed, "violation: {request:?} got {answer:?} after a promise of {since:?}");
        if let Answer::Status(status) = answer {
            self.status = Some(status);
        }
        Ok(true)
    }

    /// Takes answers from a victim that has no reason to die, until few enough are in flight.
    pub fn drain_to(&mut self, in_flight: usize) -> Result<()> {
        while self.in_flight() > in_flight {
            ensure!(self.receive()?, "the store died by itself");
        }
        Ok(())
    }

    pub fn status(&mut self) -> Result<Status> {
        self.send(Request::Status);
        loop {
            ensure!(self.receive()?, "the store died by itself");
            if let Some(status) = self.status.take() {
                return Ok(status);
            }
        }
    }

    /// After a restart: reads every byte of every key, and has the books recounted. Whatever has
    /// not survived may never appear later.
    pub fn inspect(&mut self) -> Result<Status> {
        let names: Vec<_> = self.judge.model.keys().copied().collect();
        self.send(Request::Audit);
        for &name in &names {
            self.send(Request::Get(name));
            self.drain_to(500)?;
        }
        self.drain_to(0)?;
        let (status, model) = (self.status()?, &mut self.judge.model);
        names.iter().for_each(|name| model.settle(name));

        let held = || names.iter().map(|name| (name, model.promised(name).value));
        let entries = held().filter(|(_, value)| *value != Value::Absent).count() as u64;
        let objects = held().filter(|(_, value)| *value == Value::Object(()));
        let live_bytes: u64 = objects.map(|(name, _)| u64::from(name.size_bytes)).sum();
        // Beside bodies there are only checksums.
        let accounted = (live_bytes..=live_bytes + live_bytes / 100).contains(&status.live_bytes);
        ensure!(
            status.entries == entries && accounted,
            "violation: {status:?}, with {entries} entries and {live_bytes} bytes in the model"
        );
        Ok(status)
    }

    /// Sends SIGKILL, if the victim has not had one, and checks the answers that it still got out.
    /// Returns how many requests it left unanswered.
    pub fn kill(mut self) -> Result<usize> {
        self.child.kill()?;
        while self.receive()? {}
        let status = self.child.wait()?;
        ensure!(status.signal() == Some(Signal::KILL.as_raw()), "the store ended with {status}");
        Ok(self.in_flight())
    }
}

impl Drop for Life<'_> {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}
