//! Invariant: what clients are told is linearizable (P2, P3).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use cairn_bench::history::{self, Action, Operation, Outcome, ValueId};
use cairn_cluster::key::{Kind, Parsed};
use cairn_cluster::{ObjectInfo, UploadId};
use cairn_map::NodeId;
use cairn_store::Version;

use super::Allowances;
use crate::Violation;
use crate::cluster::Value;
use crate::cluster::machinery::executor;

/// Every write that was begun, and every read that was answered.
#[derive(Default)]
pub struct History {
    /// The checker's number for each name.
    keys: RefCell<BTreeMap<String, u64>>,
    operations: RefCell<Vec<Operation>>,
    newest_acknowledged: RefCell<BTreeMap<String, Version>>,
    read_whole: RefCell<BTreeSet<ValueId>>,
    created_uploads: RefCell<BTreeSet<UploadId>>,
    /// The name and the start of each write of an upload record that is not acknowledged.
    failed_creations: RefCell<BTreeSet<(String, u64)>>,
    /// The start of each write of a part that is not acknowledged.
    failed_parts: RefCell<BTreeMap<(UploadId, u16), u64>>,
    values: Cell<u64>,
    /// In microseconds, but never the same twice, as the checker takes equal times to overlap.
    last_time: Cell<u64>,
}

impl History {
    /// A time after all that is in the history, and before all that will be.
    pub fn tick(&self) -> u64 {
        self.last_time.set((self.last_time.get() + 1).max(executor::now().as_micros() as u64));
        self.last_time.get()
    }

    /// A value that has not been put yet.
    pub fn new_value(&self, size_bytes: u64) -> Value {
        self.values.set(self.values.get() + 1);
        Value { id: ValueId(self.values.get()), size_bytes }
    }

    /// How many names were written or read.
    pub fn key_count(&self) -> usize {
        self.keys.borrow().len()
    }

    /// Every name that was written or read, in order.
    pub fn names(&self) -> Vec<String> {
        self.keys.borrow().keys().cloned().collect()
    }

    /// Enters a put, or with `None` a delete. Its outcome is unknown until it is acknowledged.
    pub fn begin_write(&self, node: NodeId, name: &str, value: Option<Value>) -> usize {
        let action = match value {
            Some(value) => Action::Put(value.id, Outcome::Unknown),
            None => Action::Delete(Outcome::Unknown),
        };
        tracing::info!("begin {name}: {action:x?}");
        self.enter(node, name, self.tick(), action)
    }

    /// The write that [`begin_write`](Self::begin_write) entered is acknowledged now.
    pub fn acknowledge(&self, entry: usize) {
        let operation = &mut self.operations.borrow_mut()[entry];
        operation.end = self.tick();
        if let Action::Put(_, outcome) | Action::Delete(outcome) = &mut operation.action {
            *outcome = Outcome::Acknowledged;
        }
    }

    /// A put of `name` was acknowledged with `version`.
    pub fn note_version(&self, name: &str, version: Version) {
        let mut newest = self.newest_acknowledged.borrow_mut();
        let newest = newest.entry(name.into()).or_insert(version);
        *newest = version.max(*newest);
    }

    /// For each name, the highest version of a put that was acknowledged.
    pub fn newest_acknowledged(&self) -> BTreeMap<String, Version> {
        self.newest_acknowledged.borrow().clone()
    }

    /// The start of a read, which is entered only if it is answered.
    pub fn begin_read(&self, what: &str) -> u64 {
        tracing::info!("begin to read {what}");
        self.tick()
    }

    /// Enters a read that has just found `info`.
    pub fn read(&self, node: NodeId, name: &str, start: u64, info: Option<&ObjectInfo>) {
        let value = info.map(Value::of);
        let id = value.map(|value| value.id);
        tracing::info!("read {name} = {id:x?} {:?}", info.map(|info| info.version));
        if value.map(Value::etag) != info.map(|info| info.attributes.etag) {
            executor::fail(format!("{name} was read as {info:?}, which nobody put"));
        }
        self.enter(node, name, start, Action::Get(id));
    }

    /// When the put of `value` began, if it was never acknowledged and no get has returned all of it.
    pub fn failed_unread_put(&self, value: ValueId) -> Option<u64> {
        let failed = |it: &&Operation| it.action == Action::Put(value, Outcome::Unknown);
        let start = self.operations.borrow().iter().find(failed).map(|it| it.start);
        start.filter(|_| !self.read_whole.borrow().contains(&value))
    }

    /// Runs the write of an upload record of `name`.
    pub async fn create_upload<E>(
        &self,
        name: &str,
        write: impl Future<Output = Result<UploadId, E>>,
    ) -> Result<UploadId, E> {
        let attempt = (name.to_owned(), self.tick());
        self.failed_creations.borrow_mut().insert(attempt.clone());
        let id = write.await?;
        self.failed_creations.borrow_mut().remove(&attempt);
        self.created_uploads.borrow_mut().insert(id);
        Ok(id)
    }

    /// Runs the one write of a part.
    pub async fn put_part<T, E>(
        &self,
        part: (UploadId, u16),
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.failed_parts.borrow_mut().insert(part, self.tick());
        let written = write.await?;
        self.failed_parts.borrow_mut().remove(&part);
        Ok(written)
    }

    /// When the write of this upload record or part began, if it was never acknowledged. A client
    /// is not told the id of a record that fails, so that is the first to fail under its name.
    pub fn failed_upload_step(&self, entry: Parsed) -> Option<u64> {
        let id = entry.upload()?;
        match (entry.kind, entry.part_number()) {
            (Kind::Part, Some(number)) => self.failed_parts.borrow().get(&(id, number)).copied(),
            (Kind::Upload, _) if !self.created_uploads.borrow().contains(&id) => {
                let failed = self.failed_creations.borrow();
                failed.iter().find(|(name, _)| name.as_bytes() == entry.name).map(|it| it.1)
            }
            _ => None,
        }
    }

    /// A get has returned every byte of `value`.
    pub fn note_whole_read(&self, value: ValueId) {
        self.read_whole.borrow_mut().insert(value);
    }

    fn enter(&self, node: NodeId, name: &str, start: u64, action: Action) -> usize {
        let mut keys = self.keys.borrow_mut();
        let fresh = keys.len() as u64;
        let key = *keys.entry(name.into()).or_insert(fresh);
        let mut operations = self.operations.borrow_mut();
        operations.push(Operation { key, node: node.0, start, end: self.tick(), action });
        operations.len() - 1
    }

    /// Checks it against the reference model, less what `allowances` excuses.
    pub fn check(&self, allowances: &Allowances) -> Result<(), Violation> {
        let mut operations = self.operations.borrow().clone();
        operations.sort_by_key(|operation| operation.key);
        let by_key: BTreeMap<u64, &[Operation]> =
            operations.chunk_by(|a, b| a.key == b.key).map(|run| (run[0].key, run)).collect();
        for (name, key) in self.keys.borrow().iter() {
            history::check(&allowances.binding(name, by_key[key]))
                .map_err(|violation| Violation(format!("{name} is {violation}")))?;
        }
        Ok(())
    }
}
