//! Accepting connections, bounding them, and letting them end in good order.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::Node;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::door::Door;
use crate::metrics::Metrics;

/// How long requests that are running get to finish when the server stops.
const GRACE: Duration = Duration::from_secs(10);

/// How long a client may go on sending a body that has already been refused.
const LINGER: Duration = Duration::from_secs(5);

/// The most that a connection buffers in each direction, which also bounds a request's head.
const BUFFER_BYTES: usize = 256 * 1024;

/// Serves S3 for one node.
pub struct Server {
    config: Config,
    door: Arc<Door>,
    metrics: Arc<Metrics>,
}

impl Server {
    /// Prepares to serve through `node`, and adds its metrics to `registry`.
    pub fn new(node: Arc<Node>, config: Config, registry: &mut Registry) -> Self {
        let metrics = Arc::new(Metrics::register(registry));
        Self { door: Arc::new(Door::new(node, &config, metrics.clone())), config, metrics }
    }

    /// Serves until `stop` is ready, and then until running requests have finished or run out of
    /// grace. Stop the node only after this returns.
    pub async fn serve(self, listener: TcpListener, stop: impl Future<Output = ()>) {
        let mut stop = pin!(stop);
        let mut connections = JoinSet::new();
        // A channel each, because one that all shared would be locked at every wake-up.
        let mut stoppers = HashMap::new();
        loop {
            let has_room = connections.len() < self.config.max_connections as usize;
            tokio::select! {
                () = &mut stop => break,
                Some(ended) = connections.join_next_with_id() => {
                    stoppers.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
                }
                accepted = self.accept(&listener), if has_room => match accepted {
                    Ok(socket) => {
                        let (stopper, stopped) = oneshot::channel();
                        let task = converse(socket, self.door.clone(), self.http(), stopped);
                        stoppers.insert(connections.spawn(task).id(), stopper);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection; check `ulimit -n`");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
            self.metrics.connections.set(connections.len() as i64);
        }
        drop((listener, stoppers));
        let _ = timeout(GRACE, async { while connections.join_next().await.is_some() {} }).await;
        connections.shutdown().await;
    }

    async fn accept(&self, listener: &TcpListener) -> io::Result<TcpStream> {
        let (socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        // The kernel then drops a client that stops reading, at no cost to those that do not.
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(self.config.stall_timeout()))?;
        Ok(socket)
    }

    fn http(&self) -> http1::Builder {
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new())
            .header_read_timeout(self.config.idle_timeout())
            .max_buf_size(BUFFER_BYTES)
            // A client that has finished sending still gets its answer, and a commit is never
            // dropped halfway because its client left.
            .half_close(true);
        http
    }
}

/// Serves one connection until it ends, or until `stopped` has lost its sender and it is idle.
async fn converse(
    mut socket: TcpStream,
    door: Arc<Door>,
    http: http1::Builder,
    mut stopped: oneshot::Receiver<Infallible>,
) {
    let service = service_fn(|request| door.answer(request).map(Ok::<_, Infallible>));
    {
        let mut connection = pin!(http.serve_connection(TokioIo::new(&mut socket), service));
        let ended = tokio::select! {
            biased;
            ended = &mut connection => ended,
            _ = &mut stopped => {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
                return;
            }
        };
        if let Err(error) = ended {
            return tracing::debug!(%error, "an S3 connection broke");
        }
    }
    // Closing with bytes unread resets the connection, and the client might then never see why
    // its upload was refused.
    let mut sink = tokio::io::sink();
    let _ = timeout(LINGER, tokio::io::copy(&mut socket, &mut sink)).await;
}
