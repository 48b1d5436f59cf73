//! Taking memory for a body, and waiting for it when it is short.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cairn_cluster::Share;
use s3s::{S3Error, S3Result, s3_error};
use tokio::time::{sleep, timeout};

use super::{CLOSING_PAUSE, Connection, FULL_PAUSE, Resource};

/// An answer up to this long is not charged, which spares most gets all accounting.
pub(super) const FREE_ANSWER_BYTES: u64 = 64 * 1024;

/// One part in so many of the memory for bodies is kept for small uploads, so that they go on while
/// long transfers wait.
const RESERVED_SHARE: u64 = 16;
const SMALL_UPLOAD_BYTES: u64 = 1 << 20;

/// The memory for bodies is short when less than one part in so many is free.
const SHORT_SHARE: u64 = 8;

/// The most that is read in opening an object, however much of it is asked for.
const WINDOW_BYTES: u64 = 1 << 20;

/// Memory that a connection holds for a body. It is given back when this is dropped.
pub struct Charge {
    connection: Arc<Connection>,
    share: Share,
}

impl Charge {
    /// Of nothing yet.
    pub fn new(connection: &Arc<Connection>) -> Self {
        let share = connection.clients.pool(Resource::Bodies).budget.share();
        Self { connection: connection.clone(), share }
    }

    /// The connection that it is charged to.
    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
    }

    /// Has `open` begin to read an object, and charges for the bytes that it says will be held,
    /// unless they are few. `open` is told how much it may ask for, and gives no object if that was
    /// too little. So nothing is read that has not been charged.
    ///
    /// The size is not known at first. While half of the memory is free, a window is charged on the
    /// chance. While it is short, only the size is asked for, as most of what is read would be wasted.
    /// A client can ask at no cost to itself, so this never gets the reserve.
    pub async fn for_reading<T, F>(
        connection: &Arc<Connection>,
        open: impl Fn(u64) -> F,
    ) -> S3Result<(T, Self)>
    where
        F: Future<Output = S3Result<(Option<T>, u64)>>,
    {
        let mut charge = Self::new(connection);
        let mut paid_bytes = WINDOW_BYTES;
        let budget = &connection.clients.pool(Resource::Bodies).budget;
        if !charge.grow_within(paid_bytes, budget.limit() / 2) {
            let is_short = budget.used() > budget.limit() - budget.limit() / SHORT_SHARE;
            paid_bytes = if is_short { 0 } else { FREE_ANSWER_BYTES };
        }
        loop {
            let object;
            let most_bytes = match paid_bytes {
                0 => 0,
                WINDOW_BYTES.. => u64::MAX,
                _ => paid_bytes.max(FREE_ANSWER_BYTES),
            };
            (object, paid_bytes) = open(most_bytes).await?;
            let bytes = match paid_bytes {
                ..=FREE_ANSWER_BYTES => 0,
                _ => paid_bytes.min(charge.limit_bytes(false)),
            };
            if !charge.try_grow(bytes, false) {
                drop(object);
                charge.resize(0);
                Box::pin(charge.wait_for(bytes, false)).await?;
            } else if let Some(object) = object {
                charge.resize(bytes);
                return Ok((object, charge));
            }
        }
    }

    /// For a request that may come to hold `bytes`, unless they are few. However many they are, two
    /// such requests have room.
    pub async fn for_work(connection: &Arc<Connection>, bytes: u64) -> S3Result<Option<Self>> {
        if bytes <= FREE_ANSWER_BYTES {
            return Ok(None);
        }
        let mut charge = Self::new(connection);
        let bytes = bytes.min(charge.limit_bytes(false) / 2);
        if !charge.try_grow(bytes, false) {
            Box::pin(charge.wait_for(bytes, false)).await?;
        }
        Ok(Some(charge))
    }

    /// The work is done, and the charge is from now on for its `answer`.
    pub fn pass_to(mut self, answer: Bytes) -> Bytes {
        // It was written into a buffer that doubled as it grew.
        self.resize(answer.len().next_power_of_two() as u64);
        Arc::new(self).attach(answer)
    }

    /// For an answer that cannot be made again. It cannot wait, as it would hold its memory.
    pub fn for_finished_answer(connection: &Arc<Connection>, answer: Bytes) -> S3Result<Bytes> {
        let bytes = answer.len() as u64;
        if bytes <= FREE_ANSWER_BYTES {
            return Ok(answer);
        }
        let mut charge = Self::new(connection);
        let limit_bytes = charge.limit_bytes(false);
        if charge.resize(bytes) > limit_bytes
            && connection.clients.make_room(Resource::Bodies, connection, limit_bytes).is_none()
        {
            return charge.refuse();
        }
        Ok(Arc::new(charge).attach(answer))
    }

    /// For an upload of which `bytes` are to be in memory now, and `most_bytes` at any time. One that
    /// has to wait takes all that it will need, so that it waits only once.
    pub async fn for_upload(&mut self, bytes: u64, most_bytes: u64) -> S3Result<()> {
        let is_small = most_bytes <= SMALL_UPLOAD_BYTES;
        if self.try_grow(bytes.min(most_bytes), is_small) {
            return Ok(());
        }
        Box::pin(self.wait_for(most_bytes, is_small)).await
    }

    /// For a connection's read buffers, if they may grow to `bytes`. They stay when it is idle, so
    /// once memory is half used they grow only in proportion to an upload.
    pub(super) fn for_buffers(&mut self, bytes: u64) -> bool {
        let Connection { clients, body_bytes, .. } = &*self.connection;
        let budget = &clients.pool(Resource::Bodies).budget;
        let is_earned =
            budget.used() <= budget.limit() / 2 || bytes * 4 <= body_bytes.load(Relaxed);
        is_earned && self.try_grow(bytes, false)
    }

    /// The same bytes, which keep this charge for as long as any of them is kept.
    pub fn attach(self: Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Charged { bytes, _charge: self })
    }

    fn try_grow(&mut self, bytes: u64, may_use_reserve: bool) -> bool {
        self.grow_within(bytes, self.limit_bytes(may_use_reserve))
    }

    fn grow_within(&mut self, bytes: u64, limit_bytes: u64) -> bool {
        let before = self.share.amount();
        let has_room = bytes <= before || self.resize(bytes) <= limit_bytes;
        if !has_room {
            self.resize(before);
        }
        has_room
    }

    /// Grows to `bytes` once others have finished, or have been evicted and are gone. To go ahead
    /// before they are would let a burst have their memory twice.
    async fn wait_for(&mut self, bytes: u64, may_use_reserve: bool) -> S3Result<()> {
        let connection = self.connection.clone();
        let growth = async {
            for victim in self.queue_for(bytes, may_use_reserve).await? {
                while victim.body_bytes.load(Relaxed) > 0 {
                    sleep(CLOSING_PAUSE).await;
                }
            }
            Some(())
        };
        let growth = timeout(connection.clients.limits().memory_wait, growth);
        let Some(Ok(Some(()))) = connection.unless_evicted(growth).await else {
            return self.refuse();
        };
        connection.restart_clock();
        Ok(())
    }

    /// Waits for its turn, and then until room can be made. Gives those who were evicted for it.
    async fn queue_for(
        &mut self,
        bytes: u64,
        may_use_reserve: bool,
    ) -> Option<Vec<Arc<Connection>>> {
        let (connection, limit_bytes) =
            (self.connection.clone(), self.limit_bytes(may_use_reserve));
        let clients = &connection.clients;
        let mut queued = clients.queued_bytes.share();
        queued.resize(connection.body_bytes.load(Relaxed));
        let queue = clients.hasher.hash_one((connection.to_string(), may_use_reserve)) as usize;
        let _turn = clients.queues[queue % clients.queues.len()].lock().await;
        // It is charged before there is room, so that newcomers cannot take what is freed for it.
        self.resize(bytes);
        queued.resize(connection.body_bytes.load(Relaxed));
        // Requests that each hold a part and wait for the rest would be deadlocked. More of them
        // may join the queues at any time.
        while clients.queued_bytes.used() <= limit_bytes {
            if let Some(victims) = clients.make_room(Resource::Bodies, &connection, limit_bytes) {
                return Some(victims);
            }
            sleep(FULL_PAUSE).await;
        }
        None
    }

    fn limit_bytes(&self, may_use_reserve: bool) -> u64 {
        let all_bytes = self.connection.clients.limits().body_bytes;
        all_bytes - if may_use_reserve { 0 } else { all_bytes / RESERVED_SHARE }
    }

    /// Gives what all bodies are then charged.
    fn resize(&mut self, bytes: u64) -> u64 {
        self.connection.body_bytes.fetch_add(bytes.wrapping_sub(self.share.amount()), Relaxed);
        self.share.resize(bytes)
    }

    fn refuse<T>(&self) -> S3Result<T> {
        Err(self.connection.refuse_memory())
    }
}

impl Connection {
    pub(super) fn refuse_memory(&self) -> S3Error {
        self.clients.pool(Resource::Bodies).refusals.report(self);
        out_of_memory()
    }
}

/// The answer to a request that gets no memory, or loses what it had.
pub fn out_of_memory() -> S3Error {
    s3_error!(SlowDown, "this node is holding as many bodies as it can; try again")
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.connection.body_bytes.fetch_sub(self.share.amount(), Relaxed);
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;
    use crate::{Clients, Limits};

    const MIB: u64 = 1 << 20;

    /// Connections that the node is working for, and so does not evict.
    fn connections<const COUNT: usize>() -> [Arc<Connection>; COUNT] {
        let limits = Limits {
            connections: 8192,
            connections_per_address: 6144,
            head_bytes: 64 * MIB,
            body_bytes: 16 * MIB,
            memory_wait: Duration::from_secs(2),
            stall: Duration::from_secs(20),
            download_stall: Duration::from_secs(300),
            idle: Duration::from_secs(60),
        };
        let clients = Clients::new("test", limits, &mut Default::default());
        [(); COUNT].map(|()| {
            let connection = clients.enter([10, 0, 0, 1].into()).ok().unwrap();
            connection.stop_waiting();
            connection
        })
    }

    /// Opens an object of 1 MiB, whose quorum is slow, and adds what it holds meanwhile to `held`.
    async fn open(most_bytes: u64, held: &Cell<u64>) -> S3Result<(Option<()>, u64)> {
        held.set(held.get() + most_bytes.min(MIB));
        sleep(FULL_PAUSE).await;
        Ok(((most_bytes >= MIB).then_some(()), MIB))
    }

    #[tokio::test]
    async fn only_an_answer_of_over_64_kib_is_charged() {
        let [connection] = connections();
        for (bytes, is_charged) in [(64 << 10, false), ((64 << 10) + 1, true)] {
            let _answer = Charge::for_finished_answer(&connection, vec![0; bytes].into()).unwrap();
            assert_eq!(connection.body_bytes.load(Relaxed) > 0, is_charged);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_for_which_there_is_no_room_is_not_made() {
        let ([holder, asker], read) = (connections(), Cell::new(0));
        let mut held = Charge::new(&holder);
        held.resize(15 * MIB);
        assert!(Charge::for_reading(&asker, |most| open(most, &read)).await.is_err());
        assert_eq!(read.get(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn gets_that_are_opened_together_read_no_window_that_is_not_charged() {
        let (connections, read) = (connections::<100>(), Cell::new(0));
        let get = async |it| Charge::for_reading(it, |most| open(most, &read)).await.map(drop);
        let look = async {
            sleep(FULL_PAUSE / 2).await;
            let charged = connections[0].clients.pool(Resource::Bodies).budget.used();
            assert!(charged > 0 && read.get() <= charged + 100 * FREE_ANSWER_BYTES);
        };
        let (outcomes, ()) = tokio::join!(join_all(connections.iter().map(get)), look);
        assert!(outcomes.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_wait_for_each_others_memory_are_not_deadlocked() {
        let (connections, began) = (connections(), Instant::now());
        let request = async |connection, pause| {
            let _body = Charge::for_work(connection, 6 * MIB).await?;
            sleep(pause).await;
            Charge::for_work(connection, 6 * MIB).await.map(drop)
        };
        let [first, second] = &connections;
        let outcomes = tokio::join!(request(first, FULL_PAUSE), request(second, 2 * FULL_PAUSE));
        assert_ne!(outcomes.0.is_ok(), outcomes.1.is_ok());
        assert!(began.elapsed() < first.clients.limits().memory_wait);
    }
}
