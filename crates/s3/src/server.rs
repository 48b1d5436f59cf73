//! The front door on its port.

use std::sync::Arc;

use cairn_cluster::Coordinator;
use prometheus_client::registry::Registry;

use crate::frontend::Frontend;
use crate::metrics::Metrics;
use crate::{Clients, Config, Limits, Listener};

/// Serves S3 for one node.
pub struct Server {
    coordinator: Arc<Coordinator>,
    config: Config,
    metrics: Arc<Metrics>,
    clients: Arc<Clients>,
}

impl Server {
    /// Prepares to serve through `node`, and adds its metrics to `registry`.
    pub fn new(
        coordinator: Arc<Coordinator>,
        config: &Config,
        limits: Limits,
        registry: &mut Registry,
    ) -> Self {
        Self {
            coordinator,
            config: config.clone(),
            metrics: Arc::new(Metrics::register(registry)),
            clients: Clients::new("s3", limits, registry),
        }
    }

    /// Serves until `stop` is ready, and then until running requests have finished or run out of
    /// grace. Stop the node only after this returns.
    pub async fn serve(self, listener: Listener, stop: impl Future<Output = ()>) {
        let Self { coordinator, config, metrics, clients } = self;
        let frontend = Frontend::new(coordinator, &config, listener.tls.is_some(), metrics);
        listener.serve(Arc::new(frontend), clients, stop).await;
    }
}
