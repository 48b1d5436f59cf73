//! What the clients of a port hold, and who gives way when it runs short.
//!
//! Nobody is limited while there is room, so a load balancer may have all of it. A request only
//! adds to two counters. Who holds how much is worked out when a limit is reached, and then
//! connections that keep the node waiting are closed, in the order that [`eviction`] gives.

mod connection;
mod eviction;
mod socket;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cairn_net::Incidents;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

pub use self::connection::{Charge, Connection};
use self::eviction::Holding;
pub use self::socket::Socket;

/// The most that a connection buffers in each direction.
pub const BUFFER_BYTES: usize = 256 * 1024;

/// One part in so many of a limit is freed at a time, so that a flood of requests does not cost a
/// pass over all connections each.
const EVICTED_SHARE: u64 = 64;

/// How many sockets beyond the limit may be open, because evicted ones take a moment to close.
const MAX_CLOSING: usize = 8;

/// What the clients of a port may hold, and for how long.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// A further one takes the place of one that is waiting for its client, or waits until one is.
    pub connections: usize,
    /// A further one takes the place of one from the same address, or is closed.
    pub connections_per_address: usize,
    /// For what has been received and not yet authenticated.
    pub head_bytes: u64,
    /// For bodies, both ways.
    pub body_bytes: u64,
    /// For a TLS handshake, and for a client that has stopped reading.
    pub stall: Duration,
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
    used: Gauge,
    evictions: Incidents,
    refusals: Incidents,
}

/// The open connections of one port.
pub struct Clients {
    pub(crate) limits: Limits,
    /// By [`Resource`].
    pools: [Pool; 3],
    table: Mutex<Table>,
    pub(crate) failed_accepts: Incidents,
    began: Instant,
}

/// The connections that have not been evicted, by address and id.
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
            ("connections", "connections", "Open connections"),
            ("head_bytes", "memory for heads", "Received and not yet authenticated"),
            ("body_bytes", "memory for bodies", "Held for uploads and long answers"),
        ];
        let pools = pools.map(|(name, what, help)| {
            let used = Gauge::default();
            registry.register(name, help, used.clone());
            let incidents = |family: &Family<_, Counter>, outcome| {
                let message = format!("the {port} port is short of {what}, and {outcome}");
                Incidents::new(message, family.get_or_create_owned(&[("resource", name)]))
            };
            Pool {
                used,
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
            limits,
            pools,
            table: Mutex::default(),
            failed_accepts: Incidents::new(message, failed),
            began: Instant::now(),
        })
    }

    /// Whether evicted connections must close before another is accepted.
    pub(crate) fn has_too_many_sockets(&self) -> bool {
        self.pool(Resource::Connections).used.get() as usize > self.limits.connections + MAX_CLOSING
    }

    /// Makes room for a new connection.
    pub(crate) fn enter(self: &Arc<Self>, address: IpAddr) -> Result<Arc<Connection>, Full> {
        let Limits { connections, connections_per_address, .. } = self.limits;
        let mut table = self.table.lock();
        let own = table.by_address.get(&address).filter(|own| own.len() >= connections_per_address);
        let shortage = match own {
            Some(own) => Some((own.values().collect(), connections_per_address, Full::Address)),
            None => (table.count >= connections).then(|| (table.all(), connections, Full::Port)),
        };
        if let Some((rivals, limit, full)) = shortage {
            let holdings = self.holdings(rivals, Resource::Connections);
            if !self.evict(&mut table, Resource::Connections, &holdings, None, limit as u64 - 1) {
                self.pool(Resource::Connections).refusals.report(address);
                return Err(full);
            }
        }
        (table.last_id, table.count) = (table.last_id + 1, table.count + 1);
        let connection = Connection::new(self.clone(), address, table.last_id);
        table.by_address.entry(address).or_default().insert(connection.id, connection.clone());
        Ok(connection)
    }

    /// Whether all can be brought within `limit_bytes`, with what `asker` has just taken.
    #[cold]
    fn make_room(&self, resource: Resource, asker: &Connection, limit_bytes: u64) -> bool {
        let mut table = self.table.lock();
        let holdings = self.holdings(table.all(), resource);
        let Some(index) = holdings.iter().position(|(it, _)| it.id == asker.id) else {
            // It has been evicted itself.
            return false;
        };
        let has_room = self.evict(&mut table, resource, &holdings, Some(index), limit_bytes);
        if !has_room {
            self.pool(resource).refusals.report(asker);
        }
        has_room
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
    ) -> bool {
        let held: Vec<_> = holdings.iter().map(|(_, holding)| holding).collect();
        let Some(victims) = eviction::choose(&held, asker, limit, limit / EVICTED_SHARE) else {
            return false;
        };
        for (victim, _) in victims.into_iter().map(|index| &holdings[index]) {
            table.remove(victim);
            victim.evict();
            self.pool(resource).evictions.report(victim);
        }
        true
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
