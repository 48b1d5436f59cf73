//! What the clients of a port hold, and who gives way when it runs short.
//!
//! Nobody is limited while there is room, so a load balancer may have all of it. A request only
//! adds to two counters. Who holds how much is worked out when a limit is reached, and then
//! connections that keep the node waiting are closed, in the order that [`eviction`] gives. A body
//! for which that makes no room at once waits in a queue for a short time: see [`charge`].

mod charge;
mod connection;
mod eviction;
mod socket;
mod transport;
mod work;

use std::collections::HashMap;
use std::hash::RandomState;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use cairn_cluster::Budget;
use cairn_net::Incidents;
use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

pub use self::charge::{Charge, out_of_memory};
pub use self::connection::Connection;
use self::eviction::Holding;
pub use self::socket::{Meter, Socket};
use self::work::Work;

/// The most that a connection buffers in each direction.
pub const BUFFER_BYTES: usize = 256 * 1024;

/// One part in so many of a limit is freed at a time, so that a flood of requests does not cost a
/// pass over all connections each.
const EVICTED_SHARE: u64 = 64;

/// How many sockets beyond the limit may be open, because evicted ones take a moment to close.
const MAX_CLOSING: usize = 8;

/// How long to pause while evicted connections close, and while none can be evicted.
pub const CLOSING_PAUSE: Duration = Duration::from_millis(1);
pub const FULL_PAUSE: Duration = Duration::from_millis(20);

/// What the clients of a port may hold, and for how long.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// A further one takes the place of one that is waiting for its client, or waits until one is.
    pub connections: usize,
    /// A further one takes the place of one from the same address, or is closed.
    pub connections_per_address: usize,
    /// For what has been received and not yet authenticated.
    pub head_bytes: u64,
    /// For bodies, both ways.
    pub body_bytes: u64,
    /// For a request that waits for such memory.
    pub memory_wait: Duration,
    /// For a TLS handshake.
    pub stall: Duration,
    /// For a client that has stopped reading. It is evicted sooner if others need its room.
    pub download_stall: Duration,
    /// For the head of a connection's next request.
    pub idle: Duration,
}

/// What a connection can hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Resource {
    Connections,
    Heads,
    Bodies,
}

/// The use of one [`Resource`].
struct Pool {
    budget: Budget,
    evictions: Incidents,
    refusals: Incidents,
}

/// What is used of a budget, as a metric.
#[derive(Debug)]
struct Usage(Budget);

impl EncodeMetric for Usage {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        encoder.encode_gauge(&self.0.used())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

/// The open connections of one port.
pub struct Clients {
    limits: ArcSwap<Limits>,
    /// By [`Resource`].
    pools: [Pool; 3],
    table: Mutex<Table>,
    /// Requests wait for memory in the queue that their address and key hash to (stochastic fair
    /// queueing), so a client's flood delays mostly its own requests.
    queues: [tokio::sync::Mutex<()>; 32],
    hasher: RandomState,
    /// What the requests in those queues are charged.
    queued_bytes: Budget,
    work: Work,
    pub(crate) failed_accepts: Incidents,
    began: Instant,
}

/// The connections that have not been cut off, by address and id.
#[derive(Default)]
struct Table {
    by_address: HashMap<IpAddr, HashMap<u64, Arc<Connection>>>,
    count: usize,
    last_id: u64,
}

/// Why a new connection cannot be served.
pub enum Full {
    Address,
    Port,
}

impl Clients {
    /// For the port that is called `port` in the log and in the metrics that this adds to `registry`.
    pub fn new(port: &str, limits: Limits, registry: &mut Registry) -> Arc<Self> {
        let registry = registry.sub_registry_with_prefix(port);
        let [evictions, refusals] =
            [(); 2].map(|()| Family::<[(&str, &str); 1], Counter>::default());
        let pools = [
            ("connections", "connections", "Open connections", limits.connections as u64),
            (
                "head_bytes",
                "memory for heads",
                "Received and not yet authenticated",
                limits.head_bytes,
            ),
            (
                "body_bytes",
                "memory for bodies",
                "Held for uploads and long answers",
                limits.body_bytes,
            ),
        ];
        let pools = pools.map(|(name, what, help, limit)| {
            let budget = Budget::new(limit);
            registry.register(name, help, Usage(budget.clone()));
            let incidents = |family: &Family<_, Counter>, outcome| {
                let message = format!("the {port} port is short of {what}, and {outcome}");
                Incidents::new(message, family.get_or_create_owned(&[("resource", name)]))
            };
            Pool {
                budget,
                evictions: incidents(&evictions, "closed a connection that kept it waiting"),
                refusals: incidents(&refusals, "could not make room for a client"),
            }
        });
        registry.register("evictions", "Connections closed to make room for others", evictions);
        registry.register("shortages", "Times that no room could be made", refusals);
        let failed = Counter::default();
        registry.register("failed_accepts", "Errors in accepting a connection", failed.clone());
        let message = format!("the {port} port cannot accept a connection; check `ulimit -n`");
        Arc::new(Self {
            limits: ArcSwap::from_pointee(limits),
            pools,
            table: Mutex::default(),
            queues: Default::default(),
            hasher: RandomState::new(),
            queued_bytes: Budget::new(limits.body_bytes),
            work: Work::new(limits.body_bytes),
            failed_accepts: Incidents::new(message, failed),
            began: Instant::now(),
        })
    }

    /// Those in force.
    pub fn limits(&self) -> Limits {
        **self.limits.load()
    }

    /// Takes up `new` limits, but for those on memory. They close no connection until another comes,
    /// and one that is open keeps its timeouts for idling and for downloads.
    pub fn set_limits(&self, new: Limits) {
        let Limits { head_bytes, body_bytes, .. } = self.limits();
        self.limits.store(Arc::new(Limits { head_bytes, body_bytes, ..new }));
    }

    /// Whether evicted connections must close before another is accepted.
    pub(crate) fn has_too_many_sockets(&self) -> bool {
        let sockets = self.pool(Resource::Connections).budget.used() as usize;
        // After the limit was lowered, more may be open. Only a new one has those evicted.
        sockets > self.limits().connections + MAX_CLOSING
            && sockets > self.table.lock().count + MAX_CLOSING
    }

    /// Makes room for a new connection.
    pub(crate) fn enter(self: &Arc<Self>, address: IpAddr) -> Result<Arc<Connection>, Full> {
        let Limits { connections, connections_per_address, .. } = self.limits();
        let mut table = self.table.lock();
        let own = table.by_address.get(&address).filter(|own| own.len() >= connections_per_address);
        let shortage = match own {
            Some(own) => Some((own.values().collect(), connections_per_address, Full::Address)),
            None => (table.count >= connections).then(|| (table.all(), connections, Full::Port)),
        };
        if let Some((rivals, limit, full)) = shortage {
            let holdings = self.holdings(rivals, Resource::Connections);
            if self
                .evict(&mut table, Resource::Connections, &holdings, None, limit as u64 - 1)
                .is_none()
            {
                self.pool(Resource::Connections).refusals.report(address);
                return Err(full);
            }
        }
        (table.last_id, table.count) = (table.last_id + 1, table.count + 1);
        let connection = Connection::new(self.clone(), address, table.last_id);
        table.by_address.entry(address).or_default().insert(connection.id, connection.clone());
        Ok(connection)
    }

    /// Brings all within `limit_bytes`, with what `asker` has just taken, and gives those who were
    /// evicted for that. `None` if it cannot be done, or if `asker` has been evicted itself.
    #[cold]
    fn make_room(
        &self,
        resource: Resource,
        asker: &Connection,
        limit_bytes: u64,
    ) -> Option<Vec<Arc<Connection>>> {
        let mut table = self.table.lock();
        let holdings = self.holdings(table.all(), resource);
        let index = holdings.iter().position(|(it, _)| it.id == asker.id)?;
        self.evict(&mut table, resource, &holdings, Some(index), limit_bytes)
    }

    fn holdings(
        &self,
        connections: Vec<&Arc<Connection>>,
        resource: Resource,
    ) -> Vec<(Arc<Connection>, Holding)> {
        let now_us = self.now_us();
        let holding = |it: &Arc<Connection>| Some((it.clone(), it.holding(resource, now_us)?));
        connections.into_iter().filter_map(holding).collect()
    }

    /// Closes connections until `holdings` add up to `limit` at most, or else none.
    fn evict(
        &self,
        table: &mut Table,
        resource: Resource,
        holdings: &[(Arc<Connection>, Holding)],
        asker: Option<usize>,
        limit: u64,
    ) -> Option<Vec<Arc<Connection>>> {
        let held: Vec<_> = holdings.iter().map(|(_, holding)| holding).collect();
        let victims = eviction::choose(&held, asker, limit, limit / EVICTED_SHARE)?;
        let victims: Vec<_> = victims.into_iter().map(|index| holdings[index].0.clone()).collect();
        for victim in &victims {
            if resource == Resource::Bodies {
                victim.evict_from_memory();
            } else {
                table.remove(victim);
                victim.evict();
            }
            self.pool(resource).evictions.report(victim);
        }
        Some(victims)
    }

    fn pool(&self, resource: Resource) -> &Pool {
        &self.pools[resource as usize]
    }

    fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }
}

impl Table {
    fn all(&self) -> Vec<&Arc<Connection>> {
        self.by_address.values().flat_map(HashMap::values).collect()
    }

    fn remove(&mut self, connection: &Connection) {
        let Some(own) = self.by_address.get_mut(&connection.address) else { return };
        self.count -= usize::from(own.remove(&connection.id).is_some());
        if own.is_empty() {
            self.by_address.remove(&connection.address);
        }
    }
}
