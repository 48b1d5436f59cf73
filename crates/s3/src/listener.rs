//! Accepting connections, bounding them, and letting them end in good order. The admin port is
//! served by this too.

use std::collections::HashMap;
use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::metrics::gauge::Gauge;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// How long requests that are running get to finish when the server stops.
const GRACE: Duration = Duration::from_secs(10);

/// How long a client may go on sending a body that has already been refused.
const LINGER: Duration = Duration::from_secs(5);

/// The most that a connection buffers in each direction.
const BUFFER_BYTES: usize = 256 * 1024;

/// Room for the longest key and the longest source of a copy, encoded, and all stored headers.
const MAX_HEAD_BYTES: usize = 64 * 1024;

/// What answers the requests of a port.
pub trait Handler: Send + Sync + 'static {
    /// The body of its answers.
    type Body: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send;

    /// Answers one request.
    fn answer(
        &self,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Self::Body>> + Send;
}

/// What the clients of a port may hold, and for how long.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Further ones wait in the listener's backlog.
    pub connections: usize,
    /// Further ones from that address are closed, so that one machine cannot shut all others out.
    pub connections_per_address: usize,
    /// For a TLS handshake, and for a client that has stopped reading.
    pub stall: Duration,
    /// For the head of a connection's next request.
    pub idle: Duration,
}

/// A port that speaks HTTP.
pub struct Listener {
    /// Where connections arrive.
    pub socket: TcpListener,
    /// If there is one, every connection begins with TLS.
    pub tls: Option<TlsAcceptor>,
}

/// Has lost its sender when the connection is to end.
type Stopped = oneshot::Receiver<Infallible>;

impl Listener {
    /// Serves until `stop` is ready, and then until running requests have finished or run out of
    /// grace. `open` is kept at the number of connections.
    pub async fn serve(
        self,
        handler: Arc<impl Handler>,
        limits: Limits,
        open: Gauge,
        stop: impl Future<Output = ()>,
    ) {
        let mut stop = pin!(stop);
        let mut connections = JoinSet::new();
        // A channel each, because one that all shared would be locked at every wake-up.
        let mut stoppers = HashMap::new();
        let mut clients = Clients::default();
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(ended) = connections.join_next_with_id() => {
                    let id = ended.map_or_else(|error| error.id(), |(id, ())| id);
                    if let Some((_, client)) = stoppers.remove(&id) {
                        clients.leave(client);
                    }
                }
                accepted = self.accept(limits), if connections.len() < limits.connections => {
                    match accepted {
                        Ok((socket, client)) if clients.enter(client, limits) => {
                            let (stopper, stopped) = oneshot::channel();
                            let (tls, handler) = (self.tls.clone(), handler.clone());
                            let task = attend(socket, tls, handler, limits, stopped);
                            stoppers.insert(connections.spawn(task).id(), (stopper, client));
                        }
                        Ok((_, client)) => tracing::debug!(%client, "too many connections"),
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection; check `ulimit -n`");
                            sleep(Duration::from_millis(100)).await;
                        }
                    }
                }
            }
            open.set(connections.len() as i64);
        }
        drop((self, stoppers));
        let _ = timeout(GRACE, async { while connections.join_next().await.is_some() {} }).await;
        connections.shutdown().await;
    }

    async fn accept(&self, limits: Limits) -> io::Result<(TcpStream, IpAddr)> {
        let (socket, from) = self.socket.accept().await?;
        socket.set_nodelay(true)?;
        // The kernel then drops a client that stops reading, at no cost to those that do not.
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(limits.stall))?;
        Ok((socket, client_at(from.ip())))
    }
}

/// One machine may have all the addresses of an IPv6 network, so those count as one.
fn client_at(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// How many connections each client has.
#[derive(Default)]
struct Clients(HashMap<IpAddr, usize>);

impl Clients {
    /// Whether there was room for one more.
    fn enter(&mut self, client: IpAddr, limits: Limits) -> bool {
        let count = self.0.entry(client).or_default();
        let has_room = *count < limits.connections_per_address;
        *count += usize::from(has_room);
        has_room
    }

    fn leave(&mut self, client: IpAddr) {
        if let Some(count @ 2..) = self.0.remove(&client) {
            self.0.insert(client, count - 1);
        }
    }
}

/// Serves one connection, from its first byte to its last.
async fn attend(
    mut socket: TcpStream,
    tls: Option<TlsAcceptor>,
    handler: Arc<impl Handler>,
    limits: Limits,
    mut stopped: Stopped,
) {
    let lingers = match tls {
        None => converse(&mut socket, &*handler, limits, &mut stopped).await,
        // Boxed, so that a plain connection does not carry the room for this.
        Some(tls) => {
            Box::pin(async {
                let stream = timeout(limits.stall, tls.accept(&mut socket)).await??;
                converse(stream, &*handler, limits, &mut stopped).await
            })
            .await
        }
    };
    match lingers {
        Ok(true) => {
            // Closing with bytes unread resets the connection, and the client might then never
            // see why its upload was refused.
            let _ = timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
        }
        Ok(false) => {}
        Err(error) => tracing::debug!(%error, "a client's connection broke"),
    }
}

/// Answers requests until the connection ends, or until it is stopped and idle. Says whether it
/// ended by itself.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    handler: &impl Handler,
    limits: Limits,
    stopped: &mut Stopped,
) -> io::Result<bool> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(limits.idle)
        .max_header_size(MAX_HEAD_BYTES)
        .max_buf_size(BUFFER_BYTES)
        // A client that has finished sending still gets its answer, and a commit is never
        // dropped halfway because its client left.
        .half_close(true);
    let service = service_fn(|request| handler.answer(request).map(Ok::<_, Infallible>));
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        ended = &mut connection => ended.map(|()| true).map_err(io::Error::other),
        _ = stopped => {
            connection.as_mut().graceful_shutdown();
            connection.await.map(|()| false).map_err(io::Error::other)
        }
    }
}
