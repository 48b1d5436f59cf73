//! One connection's account: what it holds, and whether its client keeps the node waiting.

use std::fmt;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use cairn_map::AccessKey;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use s3s::{S3Error, S3Result, s3_error};

use super::BUFFER_BYTES;
use super::eviction::Holding;
use super::{Clients, Resource};

/// Less than this, short of a whole request, is no progress. Otherwise a byte now and then would
/// make a client look quick.
const PROGRESS_BYTES: u64 = 64 * 1024;

/// Every connection has a buffer of this size, so a head that fits into it costs nothing more.
const FREE_HEAD_BYTES: u64 = 8 * 1024;

/// An answer up to this long is not charged, which spares most gets all accounting.
const FREE_ANSWER_BYTES: u64 = 64 * 1024;

/// One part in so many of the memory for bodies is kept for the first bytes of uploads, so that
/// small puts go on while long transfers are refused.
const RESERVED_SHARE: u64 = 16;
const SMALL_UPLOAD_BYTES: u64 = 1 << 20;

const NOT_WAITING: u64 = u64::MAX;

/// Only the connection's own task writes the counts. Others read them to choose whom to evict, and
/// a stale one costs at most a poor choice.
pub struct Connection {
    clients: Arc<Clients>,
    pub(super) address: IpAddr,
    pub(super) id: u64,
    key: Mutex<Option<Arc<AccessKey>>>,
    /// By [`Resource`].
    held: [AtomicU64; 3],
    /// Whether the present request has been let in, so that what comes is its body.
    is_admitted: AtomicBool,
    head_bytes: AtomicU64,
    /// Since a request was last let in. The buffer that a head has grown does not shrink.
    longest_head_bytes: AtomicU64,
    /// Either way, since `progressed_us`.
    moved_bytes: AtomicU64,
    progressed_us: AtomicU64,
    /// The same as `progressed_us` while the next step is the client's.
    waiting_since_us: AtomicU64,
    is_evicted: AtomicBool,
    pub(super) task: AtomicWaker,
}

impl Connection {
    pub(super) fn new(clients: Arc<Clients>, address: IpAddr, id: u64) -> Arc<Self> {
        let now_us = clients.now_us();
        let connection = Self {
            clients,
            address,
            id,
            key: Mutex::default(),
            held: Default::default(),
            is_admitted: false.into(),
            head_bytes: 0.into(),
            longest_head_bytes: 0.into(),
            moved_bytes: 0.into(),
            progressed_us: now_us.into(),
            waiting_since_us: now_us.into(),
            is_evicted: false.into(),
            task: AtomicWaker::new(),
        };
        connection.add(Resource::Connections, 1);
        Arc::new(connection)
    }

    /// Notes that the present request has been let in, or that what is left of it will be discarded.
    pub fn admit(&self) {
        self.is_admitted.store(true, Relaxed);
        self.longest_head_bytes.store(0, Relaxed);
        self.moved_bytes.store(PROGRESS_BYTES, Relaxed);
        self.give_back(Resource::Heads, self.held(Resource::Heads));
    }

    /// The same, for a request that was signed with `key` or with none.
    pub(crate) fn admit_with(&self, key: Option<&Arc<AccessKey>>) {
        self.admit();
        let mut known = self.key.lock();
        // Every thread would otherwise write to the key's count of references.
        if known.as_ref().map(Arc::as_ptr) != key.map(Arc::as_ptr) {
            *known = key.cloned();
        }
    }

    /// Waits for `delay`, which is a penalty. Such time counts as the client's, or those who are
    /// being slowed down could fill the port.
    pub async fn hold_back(&self, delay: impl Future) {
        self.waiting_since_us.store(self.progressed_us.load(Relaxed), Relaxed);
        let mut delay = pin!(delay);
        poll_fn(|context| match self.is_evicted() {
            true => Poll::Ready(()),
            false => delay.as_mut().poll(context).map(drop),
        })
        .await;
        self.stop_waiting();
    }

    /// Notes that what comes next is another head.
    pub(crate) fn answered(&self) {
        self.is_admitted.store(false, Relaxed);
        self.head_bytes.store(0, Relaxed);
        self.moved_bytes.store(PROGRESS_BYTES, Relaxed);
    }

    pub(super) fn received(&self, bytes: usize) {
        self.moved(bytes);
        if !self.is_admitted.load(Relaxed) {
            let head_bytes = self.head_bytes.load(Relaxed) + bytes as u64;
            self.head_bytes.store(head_bytes, Relaxed);
            self.longest_head_bytes
                .store(self.longest_head_bytes.load(Relaxed).max(head_bytes), Relaxed);
        }
    }

    pub(super) fn moved(&self, bytes: usize) {
        self.moved_bytes.store(self.moved_bytes.load(Relaxed) + bytes as u64, Relaxed);
    }

    /// Notes that the next step is the client's, and says whether there is room to wait for it.
    /// A head is charged only now, so one that comes whole costs no accounting.
    pub(super) fn start_waiting(&self) -> bool {
        if self.moved_bytes.load(Relaxed) >= PROGRESS_BYTES {
            self.moved_bytes.store(0, Relaxed);
            self.progressed_us.store(self.clients.now_us(), Relaxed);
        }
        self.waiting_since_us.store(self.progressed_us.load(Relaxed), Relaxed);
        let head_bytes = self.longest_head_bytes.load(Relaxed).min(BUFFER_BYTES as u64);
        let more_bytes = head_bytes.saturating_sub(self.held(Resource::Heads));
        head_bytes <= FREE_HEAD_BYTES
            || self.take(Resource::Heads, more_bytes, self.clients.limits.head_bytes)
    }

    pub(super) fn stop_waiting(&self) {
        self.waiting_since_us.store(NOT_WAITING, Relaxed);
    }

    /// Its socket fails from now on. Its task is not aborted, so a commit that began in the
    /// meantime runs to its end.
    pub(super) fn evict(&self) {
        self.is_evicted.store(true, Relaxed);
        self.task.wake();
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    pub(super) fn close(&self) {
        self.clients.table.lock().remove(self);
        for resource in [Resource::Connections, Resource::Heads] {
            self.give_back(resource, self.held(resource));
        }
    }

    /// `None` if it holds none.
    pub(super) fn holding(&self, resource: Resource, now_us: u64) -> Option<Holding> {
        let amount = Some(self.held(resource)).filter(|&amount| amount > 0)?;
        let since_us = Some(self.waiting_since_us.load(Relaxed)).filter(|&it| it != NOT_WAITING);
        let waited =
            since_us.map(|since_us| Duration::from_micros(now_us.saturating_sub(since_us)));
        Some(Holding { key: self.key.lock().clone(), address: self.address, amount, waited })
    }

    fn held(&self, resource: Resource) -> u64 {
        self.held[resource as usize].load(Relaxed)
    }

    /// Refuses rather than waits: a queue would only turn overload into timeouts.
    fn take(&self, resource: Resource, bytes: u64, limit_bytes: u64) -> bool {
        let has_room = bytes == 0
            || self.add(resource, bytes) <= limit_bytes
            || self.clients.make_room(resource, self, limit_bytes);
        if !has_room {
            self.give_back(resource, bytes);
        }
        has_room
    }

    /// Gives what all connections then hold.
    fn add(&self, resource: Resource, amount: u64) -> u64 {
        self.held[resource as usize].fetch_add(amount, Relaxed);
        self.clients.pool(resource).used.inc_by(amount as i64) as u64 + amount
    }

    fn give_back(&self, resource: Resource, amount: u64) {
        if amount > 0 {
            self.held[resource as usize].fetch_sub(amount, Relaxed);
            self.clients.pool(resource).used.dec_by(amount as i64);
        }
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.key.lock() {
            Some(key) => write!(f, "{} with the key {}", self.address, key.id),
            None => self.address.fmt(f),
        }
    }
}

/// Memory that a connection holds for a body. It is given back when this is dropped.
pub struct Charge {
    connection: Arc<Connection>,
    bytes: u64,
}

impl Charge {
    /// Of nothing yet.
    pub fn new(connection: &Arc<Connection>) -> Self {
        Self { connection: connection.clone(), bytes: 0 }
    }

    /// For an answer, unless it is short. A client can ask for one at no cost to itself, so it
    /// never gets the reserve.
    pub fn for_answer(connection: &Arc<Connection>, bytes: u64) -> S3Result<Option<Arc<Self>>> {
        if bytes <= FREE_ANSWER_BYTES {
            return Ok(None);
        }
        let mut charge = Self::new(connection);
        charge.grow(bytes, false).map(|()| Some(charge.into()))
    }

    /// For an upload of which `bytes` are now in memory, and for the buffers that they came through:
    /// one is filled while the piece in another is being copied.
    pub fn grow_to(&mut self, bytes: u64) -> S3Result<()> {
        let with_buffers = bytes + bytes.min(2 * BUFFER_BYTES as u64);
        self.grow(with_buffers.saturating_sub(self.bytes), bytes <= SMALL_UPLOAD_BYTES)
    }

    fn grow(&mut self, more_bytes: u64, may_use_reserve: bool) -> S3Result<()> {
        let all_bytes = self.connection.clients.limits.body_bytes;
        let limit_bytes = all_bytes - if may_use_reserve { 0 } else { all_bytes / RESERVED_SHARE };
        if !self.connection.take(Resource::Bodies, more_bytes, limit_bytes) {
            return Err(no_room());
        }
        self.bytes += more_bytes;
        Ok(())
    }

    /// The same bytes, which keep this charge for as long as any of them is kept.
    pub fn attach(self: Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Charged { bytes, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.connection.give_back(Resource::Bodies, self.bytes);
    }
}

struct Charged {
    bytes: Bytes,
    _charge: Arc<Charge>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn no_room() -> S3Error {
    s3_error!(SlowDown, "this node is holding as many bodies as it can; try again")
}
