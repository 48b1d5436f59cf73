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
use futures::{StreamExt, stream};
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::clients::{
    BUFFER_BYTES, CLOSING_PAUSE, Clients, Connection, FULL_PAUSE, Full, Limits, Meter, Socket,
};

/// How many headers a request may have. S3's limits on metadata leave room for some 630 entries.
pub const MAX_HEADERS: usize = 768;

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
        let Self { socket: listener, tls } = self;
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
                Some((tcp, meter)) = arrivals.next() => {
                    let (stopper, stopped) = oneshot::channel();
                    let task = attend(tcp, meter, tls.clone(), handler.clone(), clients.limits(), stopped);
                    stoppers.insert(connections.spawn(task).id(), stopper);
                }
            }
        }
        drop((arrivals, stoppers));
        let _ = timeout(GRACE, async { while connections.join_next().await.is_some() {} }).await;
        connections.shutdown().await;
    }
}

/// The next connection for which there is room.
async fn next_socket(listener: &TcpListener, clients: &Arc<Clients>) -> (TcpStream, Meter) {
    loop {
        while clients.has_too_many_sockets() {
            sleep(CLOSING_PAUSE).await;
        }
        match accept(listener, clients).await {
            Ok((stream, address)) => loop {
                match clients.enter(address) {
                    Ok(connection) => return (stream, Meter::new(connection)),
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

async fn accept(listener: &TcpListener, clients: &Clients) -> io::Result<(TcpStream, IpAddr)> {
    let (stream, from) = listener.accept().await?;
    stream.set_nodelay(true)?;
    // The kernel then drops a client that stops reading, at no cost to those that do not.
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(clients.limits().download_stall))?;
    Ok((stream, cairn_net::client_at(from.ip())))
}

/// Serves one connection, from its first byte to its last.
async fn attend(
    tcp: TcpStream,
    meter: Meter,
    tls: Option<TlsAcceptor>,
    handler: Arc<impl Handler>,
    limits: Limits,
    mut stopped: Stopped,
) {
    let served = async {
        let mut socket = Socket::open(tcp, meter, tls).await?;
        let peer = socket.peer();
        let sender = Sender::new(move || peer.is_connected());
        if sender.scope(converse(&mut socket, &*handler, limits, &mut stopped)).await? {
            // Closing with bytes unread resets the connection, and the client might then never
            // see why its upload was refused.
            let _ = timeout(LINGER, socket.discard()).await;
        }
        io::Result::Ok(())
    };
    if let Err(error) = served.await {
        tracing::debug!(%error, "a client's connection broke");
    }
}

/// Answers requests until the connection ends, or until it is stopped and idle. Says whether it
/// ended by itself.
async fn converse(
    socket: &mut Socket,
    handler: &impl Handler,
    limits: Limits,
    stopped: &mut Stopped,
) -> io::Result<bool> {
    let (account, peer) = (&socket.connection().clone(), &socket.peer());
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(limits.idle)
        .max_header_size(MAX_HEAD_BYTES)
        .max_headers(MAX_HEADERS)
        .max_buf_size(BUFFER_BYTES)
        // A client that has finished sending still gets its answer, and a commit is never
        // dropped halfway because its client left. A write asks its `Sender` before it commits.
        .half_close(true);
    let service = service_fn(|request: Request<Incoming>| {
        // A head is charged when its connection waits, which may be before the answer is first polled.
        account.parsed(request.headers().len());
        async move {
            if !request.method().is_safe() {
                peer.acknowledge();
            }
            if awaits_continue_for_nothing(&request) {
                peer.send_continue().await;
            }
            let mut response = handler.answer(request, account).await;
            account.answered();
            if account.should_close() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    });
    let mut connection = pin!(http.serve_connection(TokioIo::new(socket), service));
    tokio::select! {
        biased;
        ended = &mut connection => ended.map(|()| true).map_err(io::Error::other),
        _ = stopped => {
            connection.as_mut().graceful_shutdown();
            connection.await.map(|()| false).map_err(io::Error::other)
        }
    }
}

/// hyper sends no `100 Continue` for an empty body. botocore asks for one all the same. If it gets a
/// final status in its place, it takes that for the status of the connection's next upload too.
fn awaits_continue_for_nothing(request: &Request<Incoming>) -> bool {
    let is_continue = |it: &HeaderValue| it.as_bytes().eq_ignore_ascii_case(b"100-continue");
    request.body().is_end_stream()
        && request.version() == Version::HTTP_11
        && request.headers().get(EXPECT).is_some_and(is_continue)
}
