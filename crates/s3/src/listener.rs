//! Accepting connections, and letting them end in good order. The admin port is served by this too.

use std::collections::HashMap;
use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::Sender;
use futures::{FutureExt, StreamExt, stream};
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::clients::{
    BUFFER_BYTES, CLOSING_PAUSE, Clients, Connection, FULL_PAUSE, Full, Limits, Peer, Socket,
};

/// How long requests that are running get to finish when the server stops.
pub const GRACE: Duration = Duration::from_secs(10);

/// How long a client may go on sending a body that has already been refused.
const LINGER: Duration = Duration::from_secs(5);

/// Room for the longest key and the longest source of a copy, encoded, and all stored headers.
const MAX_HEAD_BYTES: usize = 64 * 1024;

/// How long to pause after an error in accepting.
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// What answers the requests of a port.
pub trait Handler: Send + Sync + 'static {
    /// The body of its answers.
    type Body: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send;

    /// Answers one request. What it brings counts as its head until `connection` is told to admit it.
    fn answer(
        &self,
        request: Request<Incoming>,
        connection: &Arc<Connection>,
    ) -> impl Future<Output = Response<Self::Body>> + Send;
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
    /// grace.
    pub async fn serve(
        self,
        handler: Arc<impl Handler>,
        clients: Arc<Clients>,
        stop: impl Future<Output = ()>,
    ) {
        let (Self { socket: listener, tls }, limits) = (self, clients.limits);
        let mut stop = pin!(stop);
        // A stream, so that a connection that is waiting for room survives a turn of the loop.
        let mut arrivals = Box::pin(stream::unfold(listener, |listener| async {
            Some((next_socket(&listener, &clients).await, listener))
        }));
        let mut connections = JoinSet::new();
        // A channel each, because one that all shared would be locked at every wake-up.
        let mut stoppers = HashMap::new();
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(ended) = connections.join_next_with_id() => {
                    stoppers.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
                }
                Some(socket) = arrivals.next() => {
                    let (stopper, stopped) = oneshot::channel();
                    let peer = socket.peer();
                    let sender = Sender::new(move || peer.is_connected());
                    let task = attend(socket, tls.clone(), handler.clone(), limits, stopped);
                    stoppers.insert(connections.spawn(sender.scope(task)).id(), stopper);
                }
            }
        }
        drop((arrivals, stoppers));
        let _ = timeout(GRACE, async { while connections.join_next().await.is_some() {} }).await;
        connections.shutdown().await;
    }
}

/// The next connection for which there is room.
async fn next_socket(listener: &TcpListener, clients: &Arc<Clients>) -> Socket {
    loop {
        while clients.has_too_many_sockets() {
            sleep(CLOSING_PAUSE).await;
        }
        match accept(listener, clients.limits).await {
            Ok((stream, address)) => loop {
                match clients.enter(address) {
                    Ok(connection) => return Socket::new(stream, connection),
                    // To wait for it would hold up every other address.
                    Err(Full::Address) => break,
                    Err(Full::Port) => sleep(FULL_PAUSE).await,
                }
            },
            Err(error) => {
                clients.failed_accepts.report(format_args!("unknown ({error})"));
                sleep(ERROR_PAUSE).await;
            }
        }
    }
}

async fn accept(listener: &TcpListener, limits: Limits) -> io::Result<(TcpStream, IpAddr)> {
    let (stream, from) = listener.accept().await?;
    stream.set_nodelay(true)?;
    // The kernel then drops a client that stops reading, at no cost to those that do not.
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(limits.download_stall))?;
    Ok((stream, cairn_net::client_at(from.ip())))
}

/// Serves one connection, from its first byte to its last.
async fn attend(
    mut socket: Socket,
    tls: Option<TlsAcceptor>,
    handler: Arc<impl Handler>,
    limits: Limits,
    mut stopped: Stopped,
) {
    let (account, peer) = (socket.connection().clone(), socket.peer());
    let lingers = match tls {
        None => converse(&mut socket, &*handler, &account, &peer, limits, &mut stopped).await,
        // Boxed, so that a plain connection does not carry the room for this.
        Some(tls) => {
            Box::pin(async {
                let stream = timeout(limits.stall, tls.accept(&mut socket)).await??;
                converse(stream, &*handler, &account, &peer, limits, &mut stopped).await
            })
            .await
        }
    };
    match lingers {
        Ok(true) => {
            // Closing with bytes unread resets the connection, and the client might then never
            // see why its upload was refused.
            let _ = timeout(LINGER, socket.discard()).await;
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
    account: &Arc<Connection>,
    peer: &Peer,
    limits: Limits,
    stopped: &mut Stopped,
) -> io::Result<bool> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(limits.idle)
        .max_header_size(MAX_HEAD_BYTES)
        .max_buf_size(BUFFER_BYTES)
        // A client that has finished sending still gets its answer, and a commit is never
        // dropped halfway because its client left. A write asks its `Sender` before it commits.
        .half_close(true);
    let service = service_fn(|request: Request<Incoming>| {
        if !request.method().is_safe() {
            peer.acknowledge();
        }
        handler.answer(request, account).map(|mut response| {
            account.answered();
            if account.should_close() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        })
    });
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
