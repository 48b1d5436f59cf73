//! A client of conditional and plain requests, which enters each one in a history.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use cairn_bench::history::{Action, Condition, Operation, Outcome, ValueId};
use md5::{Digest, Md5};
use ureq::http::Method;

use crate::harness::S3;

pub const BUCKET: &str = "conditional";
/// So that the clients of a dead node do not spin.
const PAUSE_AFTER_SILENCE: Duration = Duration::from_millis(50);

/// What all the clients of a test have sent and got back.
#[derive(Default)]
pub struct Record {
    clock: AtomicU64,
    pub history: Mutex<Vec<Operation>>,
    /// How many conditional writes each node has acknowledged.
    pub wins: Mutex<BTreeMap<usize, u64>>,
    /// And how many it has decided, either way.
    pub decisions: Mutex<BTreeMap<usize, u64>>,
    /// The number of wins at which a node's clients rest, while another's are waited for.
    pub rest_at: Mutex<BTreeMap<usize, u64>>,
    pub statuses: Mutex<BTreeMap<u16, u64>>,
}

impl Record {
    pub fn wins_at(&self, node: usize) -> u64 {
        self.wins.lock().unwrap().get(&node).copied().unwrap_or(0)
    }

    pub fn decisions_at(&self, node: usize) -> u64 {
        self.decisions.lock().unwrap().get(&node).copied().unwrap_or(0)
    }

    pub fn is_resting(&self, node: usize) -> bool {
        let wins = self.wins_at(node);
        self.rest_at.lock().unwrap().get(&node).is_some_and(|&limit| wins >= limit)
    }
}

pub struct Client<'a> {
    pub s3: S3,
    pub node: usize,
    pub record: &'a Record,
}

/// What became of a request.
enum Answer {
    Status(u16, Vec<u8>),
    Lost,
    NotSent,
}

/// A value is a count and a serial number, and its bytes are those of its id.
pub fn count_in(ValueId(id): ValueId) -> u64 {
    id >> 32
}

impl Client<'_> {
    /// A value that nobody else has.
    pub fn new_value(&self, count: u64) -> ValueId {
        ValueId(count << 32 | self.now())
    }

    /// `None` if it failed.
    pub fn get(&self, key: u64) -> Option<Option<ValueId>> {
        let start = self.now();
        let seen = match self.send(Method::GET, key, &[], &[]) {
            Answer::Status(200, bytes) => {
                Some(ValueId(u64::from_le_bytes(bytes.try_into().unwrap())))
            }
            Answer::Status(404, _) => None,
            _ => return None,
        };
        self.enter(key, start, Action::Get(seen));
        Some(seen)
    }

    /// Sends a put or a delete, whatever outcome it has been given.
    pub fn write(&self, key: u64, write: Action) {
        let (start, condition) = (self.now(), write.condition());
        let header = condition.map(|condition| match condition {
            Condition::Absent => ("if-none-match", "*".into()),
            Condition::Present => ("if-match", "*".into()),
            Condition::Is(value) => ("if-match", etag(value)),
        });
        let header = header.as_ref().map(|(name, value)| (*name, value.as_str()));
        let answer = match write.value_put() {
            Some(ValueId(id)) => self.send(Method::PUT, key, header.as_slice(), &id.to_le_bytes()),
            None => self.send(Method::DELETE, key, header.as_slice(), &[]),
        };
        if matches!((&answer, condition), (Answer::Status(200 | 204 | 412, _), Some(_))) {
            *self.record.decisions.lock().unwrap().entry(self.node).or_default() += 1;
        }
        let action = match (answer, condition) {
            (Answer::Status(200 | 204, _), _) => {
                let mut wins = self.record.wins.lock().unwrap();
                *wins.entry(self.node).or_default() += u64::from(condition.is_some());
                write.with_outcome(Outcome::Acknowledged)
            }
            (Answer::Status(412, _), Some(condition)) => Action::Unmet(condition),
            (Answer::Status(404, _), Some(Condition::Present | Condition::Is(_))) => {
                Action::Get(None)
            }
            (Answer::Status(409, _), Some(_)) | (Answer::NotSent, _) => {
                write.with_outcome(Outcome::Refused)
            }
            (Answer::Status(500.., _), _) => write.with_outcome(Outcome::Failed),
            (Answer::Status(status, _), _) => panic!("{write:?} was answered with {status}"),
            (Answer::Lost, _) => write.with_outcome(Outcome::Unknown),
        };
        self.enter(key, start, action);
    }

    /// It leaves the value as it is, so in the history it is a read.
    pub fn copy_onto_itself(&self, key: u64) {
        let (start, source) = (self.now(), format!("{BUCKET}/{key}"));
        let headers = [("x-amz-copy-source", &*source), ("x-amz-metadata-directive", "REPLACE")];
        match self.send(Method::PUT, key, &headers, &[]) {
            Answer::Status(200, xml) if String::from_utf8_lossy(&xml).contains("<ETag>") => {
                self.enter(key, start, Action::Unmet(Condition::Absent));
            }
            Answer::Status(404, _) => self.enter(key, start, Action::Get(None)),
            Answer::Status(status @ 400..500, _) => panic!("a copy was answered with {status}"),
            _ => {}
        }
    }

    fn send(&self, method: Method, key: u64, headers: &[(&str, &str)], bytes: &[u8]) -> Answer {
        let response = self.s3.send(method, &key.to_string(), headers, bytes);
        let whole = response.and_then(|mut response| {
            Ok((response.status().as_u16(), response.body_mut().read_to_vec()?))
        });
        match whole.inspect_err(|_| std::thread::sleep(PAUSE_AFTER_SILENCE)) {
            Ok((status, body)) => {
                *self.record.statuses.lock().unwrap().entry(status).or_default() += 1;
                Answer::Status(status, body)
            }
            Err(ureq::Error::Io(it)) if it.kind() == ErrorKind::ConnectionRefused => {
                Answer::NotSent
            }
            Err(_) => Answer::Lost,
        }
    }

    fn now(&self) -> u64 {
        self.record.clock.fetch_add(1, SeqCst)
    }

    fn enter(&self, key: u64, start: u64, action: Action) {
        let operation = Operation { key, node: self.node as u32, start, end: self.now(), action };
        self.record.history.lock().unwrap().push(operation);
    }
}

fn etag(ValueId(id): ValueId) -> String {
    format!("\"{:032x}\"", u128::from_be_bytes(Md5::digest(id.to_le_bytes()).into()))
}
