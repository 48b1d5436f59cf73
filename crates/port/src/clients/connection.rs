//! One connection's account: what it holds, and whether its client keeps the node waiting.

use std::fmt;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use cairn_cluster::Share;
use cairn_map::AccessKey;
use cairn_traffic::{Account, Limit, Traffic, Turn};
use futures::task::AtomicWaker;
use parking_lot::Mutex;

use super::eviction::Holding;
use super::{BUFFER_BYTES, Clients, Resource};

/// Less than this, short of a whole request, is no progress. Otherwise a byte now and then would
/// make a client look quick.
const PROGRESS_BYTES: u64 = 64 * 1024;

/// Every connection has a buffer of this size, so a head that fits into it costs nothing more.
pub(super) const FREE_HEAD_BYTES: u64 = 8 * 1024;
/// A parsed header takes about so much beside its text, however short that is.
const HEADER_BYTES: u64 = 160;
/// So many are part of what every connection costs.
const FREE_HEADERS: usize = 100;

const NOT_WAITING: u64 = u64::MAX;
const NOT_BEGUN: u64 = u64::MAX;

/// Only the connection's own task writes the counts. Others read them to choose whom to evict, and
/// a stale one costs at most a poor choice.
pub struct Connection {
    pub(super) clients: Arc<Clients>,
    /// Where it comes from.
    pub address: IpAddr,
    pub(super) id: u64,
    /// Its whole address and its version of TLS, once it is open.
    pub(super) opened: OnceLock<(IpAddr, Option<f64>)>,
    key: Mutex<Option<Arc<AccessKey>>>,
    /// That of `key`.
    account: Mutex<Option<Arc<Account>>>,
    /// Whether the last request had its turn. A key pays for no other: its refusals would lock it out,
    /// and on a balancer's connection so could a stranger's.
    is_paying: AtomicBool,
    unpaid_bytes: AtomicU64,
    received_us: AtomicU64,
    head: Mutex<Share>,
    /// The sum of its [charges](super::Charge).
    pub(super) body_bytes: AtomicU64,
    /// Whether the present request has been let in, so that what comes is its body.
    pub(super) is_admitted: AtomicBool,
    head_bytes: AtomicU64,
    /// Since a request was last let in. The buffer that a head has grown does not shrink.
    longest_head_bytes: AtomicU64,
    /// Either way, since `progressed_us`.
    moved_bytes: AtomicU64,
    progressed_us: AtomicU64,
    /// The first `progressed_us` of the present transfer.
    began_us: AtomicU64,
    /// The same as `progressed_us` while the next step is the client's.
    waiting_since_us: AtomicU64,
    is_evicted: AtomicBool,
    /// Whether it was evicted only for its memory, and may stay to tell its client so.
    has_last_word: AtomicBool,
    /// Whether its read buffers are charged.
    pub(super) has_grown: AtomicBool,
    pub(super) task: AtomicWaker,
}

impl Connection {
    pub(super) fn new(clients: Arc<Clients>, address: IpAddr, id: u64) -> Arc<Self> {
        let now_us = clients.now_us();
        Arc::new(Self {
            head: clients.pool(Resource::Heads).budget.share().into(),
            clients,
            address,
            id,
            opened: OnceLock::new(),
            key: Mutex::default(),
            account: Mutex::default(),
            is_paying: false.into(),
            unpaid_bytes: 0.into(),
            received_us: 0.into(),
            body_bytes: 0.into(),
            is_admitted: false.into(),
            head_bytes: 0.into(),
            longest_head_bytes: 0.into(),
            moved_bytes: 0.into(),
            progressed_us: now_us.into(),
            began_us: NOT_BEGUN.into(),
            waiting_since_us: now_us.into(),
            is_evicted: false.into(),
            has_last_word: false.into(),
            has_grown: false.into(),
            task: AtomicWaker::new(),
        })
    }

    /// Unlike the address by which clients are told apart, this has all the bits of IPv6.
    pub fn peer_address(&self) -> IpAddr {
        self.opened.get().map_or(self.address, |it| it.0)
    }

    /// How long its client may stop sending in the middle of a body.
    pub fn stall_timeout(&self) -> Duration {
        self.clients.limits().stall
    }

    /// Such as 1.3, if it has TLS.
    pub fn tls_version(&self) -> Option<f64> {
        self.opened.get()?.1
    }

    /// Notes that the present request has been let in, or that what is left of it will be discarded.
    pub fn admit(&self) {
        self.is_admitted.store(true, Relaxed);
        self.longest_head_bytes.store(0, Relaxed);
        self.restart_clock();
        let mut head = self.head.lock();
        // Every thread would otherwise write to the budget.
        if head.amount() > 0 {
            head.resize(0);
        }
    }

    /// The same, for a request that was signed with `key` or with none.
    pub fn admit_with(&self, key: Option<&Arc<AccessKey>>) {
        self.admit();
        let mut known = self.key.lock();
        // Every thread would otherwise write to the key's count of references.
        if known.as_ref().map(Arc::as_ptr) != key.map(Arc::as_ptr) {
            *known = key.cloned();
            *self.account.lock() = None;
        }
    }

    /// When the request that was just let in may begin. Those that have no key share one account.
    pub fn take_turn(&self, traffic: &Traffic, limit: Limit) -> Turn {
        let now = cairn_traffic::now();
        let open = || traffic.account(self.key.lock().as_ref().map_or("", |it| &it.id), now);
        let turn = self.account.lock().get_or_insert_with(open).take_turn(limit, now);
        self.is_paying.store(!matches!(turn, Turn::Refused(_)), Relaxed);
        turn
    }

    fn pay(&self) {
        if self.is_paying.load(Relaxed)
            && let Some(account) = &*self.account.lock()
        {
            account.moved(self.unpaid_bytes.swap(0, Relaxed), cairn_traffic::now());
        }
    }

    fn stop_paying(&self) {
        self.pay();
        self.is_paying.store(false, Relaxed);
    }

    /// When the last byte of a body came, by [`cairn_traffic::now`].
    pub fn received_at(&self) -> Duration {
        Duration::from_micros(self.received_us.load(Relaxed))
    }

    /// Waits for `delay`, which is a penalty. Such time counts as the client's, or those who are
    /// being slowed down could fill the port.
    pub async fn hold_back(&self, delay: impl Future) {
        self.waiting_since_us.store(self.progressed_us.load(Relaxed), Relaxed);
        self.unless_evicted(delay).await;
        self.stop_waiting();
    }

    pub(super) async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        poll_fn(|context| match self.is_evicted() {
            true => Poll::Ready(None),
            false => work.as_mut().poll(context).map(Some),
        })
        .await
    }

    /// The time so far does not count against the client.
    pub(super) fn restart_clock(&self) {
        self.moved_bytes.store(PROGRESS_BYTES, Relaxed);
        self.began_us.store(NOT_BEGUN, Relaxed);
    }

    /// Notes that the present request has its answer.
    pub(crate) fn answered(&self) {
        if !self.is_paying.load(Relaxed) {
            self.unpaid_bytes.store(0, Relaxed);
        }
        self.await_head();
        self.restart_clock();
    }

    /// Notes that what comes next is a head.
    pub(super) fn await_head(&self) {
        self.is_admitted.store(false, Relaxed);
        self.head_bytes.store(0, Relaxed);
    }

    pub(super) fn received(&self, bytes: usize) {
        if self.is_admitted.load(Relaxed) {
            self.received_us.store(cairn_traffic::now().as_micros() as u64, Relaxed);
        } else {
            self.stop_paying();
            self.grow_head(bytes as u64);
        }
        self.moved(bytes);
    }

    /// Notes that the present request's head has come whole, with so many headers.
    pub(crate) fn parsed(&self, headers: usize) {
        self.stop_paying();
        if headers > FREE_HEADERS {
            self.grow_head(headers as u64 * HEADER_BYTES);
        }
    }

    fn grow_head(&self, bytes: u64) {
        let head_bytes = self.head_bytes.load(Relaxed) + bytes;
        self.head_bytes.store(head_bytes, Relaxed);
        self.longest_head_bytes
            .store(self.longest_head_bytes.load(Relaxed).max(head_bytes), Relaxed);
    }

    pub(super) fn moved(&self, bytes: usize) {
        self.moved_bytes.store(self.moved_bytes.load(Relaxed) + bytes as u64, Relaxed);
        if self.unpaid_bytes.fetch_add(bytes as u64, Relaxed) + bytes as u64 >= PROGRESS_BYTES {
            self.pay();
        }
    }

    /// Notes that the next step is the client's, and says whether there is room to wait for it.
    /// A head is charged only now, so one that comes whole costs no accounting.
    pub(super) fn start_waiting(&self) -> bool {
        if self.moved_bytes.load(Relaxed) >= PROGRESS_BYTES {
            self.moved_bytes.store(0, Relaxed);
            let now_us = self.clients.now_us();
            self.progressed_us.store(now_us, Relaxed);
            self.began_us.fetch_min(now_us, Relaxed);
        }
        self.waiting_since_us.store(self.progressed_us.load(Relaxed), Relaxed);
        let head_bytes = self.longest_head_bytes.load(Relaxed).min(BUFFER_BYTES as u64);
        if head_bytes <= FREE_HEAD_BYTES {
            return true;
        }
        let (clients, used_bytes) = (&self.clients, self.head.lock().resize(head_bytes));
        let (pool, limit_bytes) = (clients.pool(Resource::Heads), clients.limits().head_bytes);
        let has_room = used_bytes <= limit_bytes
            || clients.make_room(Resource::Heads, self, limit_bytes).is_some();
        if !has_room {
            pool.refusals.report(self);
        }
        has_room
    }

    pub(super) fn stop_waiting(&self) {
        self.waiting_since_us.store(NOT_WAITING, Relaxed);
    }

    /// Its socket fails from now on. Its task is not aborted, so a commit that began in the
    /// meantime runs to its end.
    pub(super) fn evict(&self) {
        self.has_last_word.store(false, Relaxed);
        self.is_evicted.store(true, Release);
        self.task.wake();
    }

    /// The same, except that it can still send a short answer, and then discard what comes.
    pub(super) fn evict_from_memory(&self) {
        self.has_last_word.store(true, Relaxed);
        self.is_evicted.store(true, Release);
        self.task.wake();
    }

    /// Whether it has been chosen to give way to others.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(Acquire)
    }

    /// Whether it may send and receive nothing at all.
    pub(super) fn is_cut_off(&self) -> bool {
        self.is_evicted() && !self.has_last_word.load(Relaxed)
    }

    /// Whether the present answer should be its last. If it stayed, it might be evicted for its idle
    /// buffers just as its client sent another request, which would then get no answer.
    pub fn should_close(&self) -> bool {
        let budget = &self.clients.pool(Resource::Bodies).budget;
        self.is_evicted() || (self.has_grown.load(Relaxed) && budget.used() > budget.limit() / 2)
    }

    pub(super) fn close(&self) {
        self.pay();
        self.clients.table.lock().remove(self);
        self.head.lock().resize(0);
    }

    /// `None` if it holds none.
    pub(super) fn holding(&self, resource: Resource, now_us: u64) -> Option<Holding> {
        let amount = match resource {
            Resource::Connections => 1,
            Resource::Heads => self.head.lock().amount(),
            // What it has is about to be given back.
            Resource::Bodies if self.is_evicted() => 0,
            Resource::Bodies => self.body_bytes.load(Relaxed),
        };
        let since_us = Some(self.waiting_since_us.load(Relaxed)).filter(|&it| it != NOT_WAITING);
        let waited =
            since_us.map(|since_us| Duration::from_micros(now_us.saturating_sub(since_us)));
        let kept_up_us =
            self.progressed_us.load(Relaxed).saturating_sub(self.began_us.load(Relaxed));
        let (address, kept_up) = (self.address, Duration::from_micros(kept_up_us));
        (amount > 0).then(|| Holding {
            key: self.key.lock().clone(),
            address,
            amount,
            waited,
            kept_up,
        })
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
