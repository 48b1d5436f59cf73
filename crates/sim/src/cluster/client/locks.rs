//! The requests that only a run with locks has, and their record.

use cairn_cluster::{Address, Bypass, Error, LockChange, ObjectLock, VersionId};
use cairn_map::{BucketLock, RetentionMode, RetentionPeriod, Setting};
use cairn_model::versions::Mode;
use cairn_store::Key;

use super::Client;
use super::record::is_refusal;
use crate::cluster::machinery::{executor, trace};
use crate::cluster::oracle::{self, Line, Request};

impl Client {
    /// The same, but it asks for `lock` on each object that it writes.
    pub fn locking(self, lock: ObjectLock) -> Self {
        Self { lock, ..self }
    }

    /// The same, but its deletes by id ask to pass these locks.
    pub fn bypassing(self, bypass: Bypass) -> Self {
        Self { bypass, ..self }
    }

    /// Gives its bucket a lock, with a default of so many days in governance mode.
    pub fn lock_bucket(
        &self,
        days: Option<u16>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        assert!(self.has_locks(), "set `Layout::has_locks`, or the oracle expects none");
        self.ask(async move |client, node| {
            // It is never answered: whenever a disk recalls the lock, that enables versioning.
            let line = Line::new(client.world.history.tick());
            line.describe(Some(Request::SetMode(Mode::Enabled)));
            client.world.stacks.enter_mode(client.bucket.id, line.clone());
            let default_retention =
                days.map(|it| (RetentionMode::Governance, RetentionPeriod::Days(it)));
            let setting = Setting::Lock(Some(BucketLock { default_retention }));
            let set = node.configure(client.bucket.id, setting).await;
            if set == Err(Error::LockNeedsVersioning) {
                line.describe(None);
            }
            set.map(|()| trace::count("acknowledged locks of buckets"))
        })
    }

    /// What the frontend asks before it passes a lock on with a write.
    pub fn require_bucket_lock(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.ask(async move |client, node| node.require_bucket_lock(&client.bucket).await)
    }

    /// Changes the lock of a version, or else of the current one. Gives the lock that it then has.
    pub fn change_lock(
        &self,
        name: &str,
        version_id: Option<VersionId>,
        change: LockChange,
    ) -> impl Future<Output = Result<ObjectLock, Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let (history, address) = (&client.world.history, Address { name: &name, version_id });
            let bypass = match change {
                LockChange::Retention(_, bypass) => Bypass { legal_hold: false, ..bypass },
                LockChange::LegalHold(is_on) => Bypass { legal_hold: !is_on, governance: false },
            };
            let (start, write) =
                (history.tick(), node.change_lock(&client.bucket, address, change));
            let written = client.waiving(address, bypass, write).await;
            tracing::info!("{name}: {change:?} of {version_id:?} gives {written:?}");
            client.note_read(
                address,
                start,
                written.as_ref().map(|it| (it, None)).map_err(|&it| it),
            );
            let info = written?;
            let (register, lock) = (client.register(&name, info.version_id), info.lock());
            assert!(match change {
                LockChange::Retention(retention, _) => lock.retention == retention,
                LockChange::LegalHold(is_on) => lock.legal_hold == Some(is_on),
            });
            oracle::check_acknowledgement(&client.world, &register, info.version);
            client.world.locks.promise(register, (start, history.tick()), lock);
            trace::count("acknowledged changes of locks");
            Ok(lock)
        })
    }

    fn has_locks(&self) -> bool {
        self.world.layout.has_locks
    }

    /// Runs a request that is entitled to `bypass`. If it is dropped, it may take effect at any time.
    pub(super) async fn waiving<T>(
        &self,
        Address { name, version_id }: Address<'_>,
        bypass: Bypass,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if !self.has_locks() {
            return request.await;
        }
        let (history, locks) = (&self.world.history, &self.world.locks);
        let start = history.tick();
        locks.begin_waiver(start, self.key(name), version_id, bypass);
        let answer = request.await;
        locks.end_waiver((start, history.tick()), answer.as_ref().is_err_and(|&it| is_refusal(it)));
        trace::add("requests refused by a lock", matches!(answer, Err(Error::Locked(_))).into());
        answer
    }

    /// Enters the lock that an answer has just shown, or that the version is gone. Without a `start`,
    /// that is known to hold now.
    pub(super) fn note_lock(&self, register: &Key, start: Option<u64>, lock: Option<ObjectLock>) {
        if self.has_locks() {
            let end = self.world.history.tick();
            self.world.locks.see(register, (start.unwrap_or(end), end), lock);
        }
    }

    /// A new version has just been acknowledged with `lock`.
    pub(super) fn note_new_lock(&self, register: &Key, start: u64, lock: ObjectLock) {
        let asked = ObjectLock { retention: self.lock.retention.or(lock.retention), ..self.lock };
        if lock != asked {
            executor::fail(format!("{register:?} was written with {lock:?}, and not {asked:?}"));
        } else if self.has_locks() {
            self.world.locks.promise(register.clone(), (start, self.world.history.tick()), lock);
        }
    }
}
