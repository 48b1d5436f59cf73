//! The front door on its port.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cairn_cluster::Coordinator;
use cairn_port::{Clients, Connection, Handler, Limits, Listener};
use cairn_traffic::Traffic;
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{Request, Response};
use prometheus_client::registry::Registry;

use crate::encryption::Keys;
use crate::frontend::Frontend;
use crate::metrics::Metrics;
use crate::{AccessLog, Config, Hosts};

/// Serves S3 for one node.
pub struct Server {
    coordinator: Arc<Coordinator>,
    keys: Arc<Keys>,
    config: Config,
    metrics: Arc<Metrics>,
    clients: Arc<Clients>,
    access_log: Option<Arc<AccessLog>>,
    stop_notice: Duration,
    hosts: Arc<Hosts>,
    second_sites: Option<Arc<dyn crate::SecondSites>>,
    traffic: Arc<Traffic>,
}

impl Server {
    /// Prepares to serve through `node`, and adds its metrics to `registry`.
    pub fn new(
        coordinator: Arc<Coordinator>,
        keys: Arc<Keys>,
        config: &Config,
        limits: Limits,
        access_log: Option<Arc<AccessLog>>,
        registry: &mut Registry,
    ) -> Self {
        Self {
            coordinator,
            keys,
            config: config.clone(),
            metrics: Arc::new(Metrics::register(registry)),
            clients: Clients::new("s3", limits, registry),
            access_log,
            stop_notice: Duration::ZERO,
            hosts: Arc::default(),
            second_sites: None,
            traffic: Arc::default(),
        }
    }

    /// The connections of its port.
    pub fn clients(&self) -> &Arc<Clients> {
        &self.clients
    }

    /// Has it serve for so long after it is told to stop, so that a balancer can take it out first.
    pub fn with_stop_notice(self, stop_notice: Duration) -> Self {
        Self { stop_notice, ..self }
    }

    /// Has it serve the node's own `hosts`, and note there which others it has seen.
    pub fn with_hosts(self, hosts: Arc<Hosts>) -> Self {
        Self { hosts, ..self }
    }

    /// Has it keep its accounts in `traffic`, and tell those who watch there.
    pub fn with_traffic(self, traffic: Arc<Traffic>) -> Self {
        Self { traffic, ..self }
    }

    /// Has it take rules for replication.
    pub fn with_second_sites(self, sites: Arc<dyn crate::SecondSites>) -> Self {
        Self { second_sites: Some(sites), ..self }
    }

    /// Serves until `stop` is ready, and then until running requests have finished or run out of
    /// grace. Stop the node only after this returns.
    pub async fn serve(self, listener: Listener, stop: impl Future<Output = ()>) {
        let Self {
            coordinator,
            keys,
            config,
            metrics,
            clients,
            access_log,
            stop_notice,
            hosts,
            traffic,
            second_sites,
        } = self;
        let frontend = Frontend::new(
            coordinator,
            (keys, second_sites),
            &config,
            listener.tls.is_some(),
            hosts,
            metrics,
            (access_log, traffic),
        );
        let handler = Arc::new(Stoppable { frontend, is_stopping: AtomicBool::new(false) });
        let stop = async {
            stop.await;
            handler.is_stopping.store(true, Relaxed);
            tokio::time::sleep(stop_notice).await;
        };
        listener.serve(handler.clone(), clients, stop).await;
    }
}

/// During the notice, each answer ends its connection. One that was kept open would later be closed
/// under its client, perhaps with a request on the way.
struct Stoppable {
    frontend: Frontend,
    is_stopping: AtomicBool,
}

impl Handler for Stoppable {
    type Body = <Frontend as Handler>::Body;

    fn answer(
        &self,
        request: Request<Incoming>,
        connection: &Arc<Connection>,
    ) -> impl Future<Output = Response<Self::Body>> + Send {
        self.frontend.answer(request, connection).map(|mut response| {
            if self.is_stopping.load(Relaxed) {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    }
}
