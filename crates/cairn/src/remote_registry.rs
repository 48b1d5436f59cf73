//! An embedded registry, reached from another process with the cluster's secret.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::registry::{Answer, Call, Error, Reply, Service, WATCH_TIMEOUT};
use cairn_net::{Client, Credentials, Lane, Message, Server, Timing};

/// Long enough for a flush on a busy disk. A dead or paused server is noticed sooner.
const TIMEOUT: Duration = Duration::from_secs(8);

/// The calling end.
pub struct RemoteRegistry {
    client: Client,
    address: SocketAddr,
}

impl RemoteRegistry {
    /// The registry that is served at `address`. Dials when first used.
    pub fn new(client: &Client, address: SocketAddr) -> Self {
        Self { client: client.clone(), address }
    }

    /// Serves `registry` at `address`, until the server is dropped.
    pub async fn serve(
        registry: impl Service,
        address: SocketAddr,
        credentials: Credentials,
    ) -> io::Result<Server> {
        let registry = Arc::new(registry);
        let handler = move |request: Message| {
            let registry = registry.clone();
            async move {
                let call = postcard::from_bytes(&request.header).ok()?;
                tokio::spawn(async move { encode(&registry.call(call).await) }).await.ok()
            }
        };
        Server::bind(address, credentials, Timing::default(), handler).await
    }
}

impl Service for RemoteRegistry {
    fn call(&self, call: Call) -> Reply<'_, Answer> {
        let waits = matches!(call, Call::Watch { .. });
        let limit = if waits { WATCH_TIMEOUT + TIMEOUT } else { TIMEOUT };
        Box::pin(async move {
            let server = self.client.peer(self.address);
            let reply = tokio::time::timeout(limit, server.call(Lane::Small, encode(&call)))
                .await
                .map_err(unavailable)?
                .map_err(unavailable)?;
            postcard::from_bytes(&reply.header).map_err(unavailable)?
        })
    }
}

fn encode(value: &impl serde::Serialize) -> Message {
    Message::new(postcard::to_stdvec(value).expect("plain data always encodes"))
}

fn unavailable(error: impl ToString) -> Error {
    Error::Unavailable(error.to_string())
}
