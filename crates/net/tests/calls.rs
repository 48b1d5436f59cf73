//! Calls over real sockets, with faults made by a relay in between.

use std::future::Future;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use cairn_net::*;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

async fn echo(request: Message) -> Option<Message> {
    Some(request)
}

fn hello() -> Message {
    Message::new("hello")
}

fn carrying(size_bytes: usize) -> Message {
    Message { header: Bytes::new(), payload: vec![vec![7; size_bytes].into()] }
}

/// A handler that leaves the answering to the test.
fn inbox() -> (impl Handler, mpsc::UnboundedReceiver<(Message, Responder)>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let handler = move |request| {
        let (responder, reply) = oneshot::channel();
        drop(sender.send((request, Responder(responder))));
        reply.map(Result::ok)
    };
    (handler, receiver)
}

struct Responder(oneshot::Sender<Message>);

impl Responder {
    fn reply(self, message: Message) {
        self.0.send(message).expect("the server waits for it");
    }
}

async fn eventually<F: Future<Output = bool>>(mut condition: impl FnMut() -> F) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("the condition never held");
}

struct Cluster {
    credentials: Credentials,
    timing: Timing,
}

impl Cluster {
    fn new() -> Self {
        Self::timed(Timing { silence: PATIENCE, ..Timing::default() })
    }

    fn quick_to_suspect() -> Self {
        Self::timed(Timing { silence: Duration::from_millis(800), ..Timing::default() })
    }

    fn timed(timing: Timing) -> Self {
        Self { credentials: Credentials::new(&Secret::generate(), &[]), timing }
    }

    async fn serve(&self, handler: impl Handler) -> Server {
        let bind = Server::bind(any_port(), self.credentials.clone(), self.timing, handler);
        bind.await.expect("a free port")
    }

    fn peer(&self, address: SocketAddr) -> Peer {
        Client::new(self.credentials.clone(), None, self.timing).peer(address)
    }
}

/// Forwards connections to a server, and records and disturbs them.
struct Relay {
    address: SocketAddr,
    server: Mutex<SocketAddr>,
    sources: Mutex<Vec<IpAddr>>,
    open: AtomicUsize,
    wire: Mutex<Vec<u8>>,
    /// Connections carry nothing while their number, from 0, is below this.
    frozen_below: watch::Sender<usize>,
    flip_bits: AtomicUsize,
}

impl Relay {
    async fn to(server: &Server) -> Arc<Self> {
        let listener = TcpListener::bind(any_port()).await.expect("a free port");
        let relay = Arc::new(Self {
            address: listener.local_addr().expect("it is bound"),
            server: Mutex::new(server.local_addr()),
            sources: Mutex::default(),
            open: AtomicUsize::new(0),
            wire: Mutex::default(),
            frozen_below: watch::Sender::new(0),
            flip_bits: AtomicUsize::new(0),
        });
        let shared = relay.clone();
        tokio::spawn(async move {
            while let Ok((client, source)) = listener.accept().await {
                let number = shared.dials();
                shared.sources.lock().push(source.ip());
                tokio::spawn(shared.clone().connect(number, client));
            }
        });
        relay
    }

    fn dials(&self) -> usize {
        self.sources.lock().len()
    }

    async fn connect(self: Arc<Self>, number: usize, client: TcpStream) {
        let server = *self.server.lock();
        let Ok(server) = TcpStream::connect(server).await else { return };
        let ((from_client, to_client), (from_server, to_server)) =
            (client.into_split(), server.into_split());
        self.open.fetch_add(1, SeqCst);
        tokio::select! {
            _ = self.forward(number, from_client, to_server) => {}
            _ = self.forward(number, from_server, to_client) => {}
        }
        self.open.fetch_sub(1, SeqCst);
    }

    async fn forward(&self, number: usize, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let _ = self.frozen_below.subscribe().wait_for(|&below| number >= below).await;
            buffer[length - 1] ^= self.flip_bits.swap(0, SeqCst) as u8;
            self.wire.lock().extend(&buffer[..length]);
            let _ = to.write_all(&buffer[..length]).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_calls_of_every_size_each_get_their_own_reply_on_one_connection_a_lane() {
    let cluster = Cluster::new();
    let later = |request| tokio::spawn(echo(request)).map(Result::unwrap);
    let server = cluster.serve(later).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);

    let calls = (0..3000_usize).map(|n| {
        let piece = |k| (0..(n * 31 + k) % (1 << (n % 17))).map(|i| (i ^ n) as u8).collect();
        let request =
            Message { header: n.to_string().into(), payload: (0..n % 4).map(piece).collect() };
        let (peer, lane) = (peer.clone(), [Lane::Small, Lane::Bulk][n % 2]);
        tokio::spawn(async move { peer.call(lane, request.clone()).await == Ok(request) })
    });
    assert!(join_all(calls).await.into_iter().all(|echoed| echoed.unwrap()));
    assert_eq!(relay.dials(), 2);
}

#[tokio::test]
async fn calls_reach_the_handler_in_order_and_may_be_answered_in_any() {
    let cluster = Cluster::new();
    let (handler, mut inbox) = inbox();
    let server = cluster.serve(handler).await;
    let peer = cluster.peer(server.local_addr());
    let requests: Vec<_> = (0..1000).map(|n| Message::new(n.to_string())).collect();
    let mut calls: Vec<_> =
        requests.iter().map(|request| peer.call(Lane::Small, request.clone()).boxed()).collect();
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));

    let mut held = Vec::new();
    for expected in &requests {
        let (request, responder) = inbox.recv().await.unwrap();
        assert_eq!(&request, expected);
        held.push((request, responder));
    }
    std::thread::spawn(|| held.into_iter().rev().for_each(|(request, to)| to.reply(request)));
    assert_eq!(join_all(calls).await, requests.into_iter().map(Ok).collect::<Vec<_>>());
}

/// The caller's runtime has one thread, which the test keeps from the connection's task.
#[tokio::test]
async fn a_call_on_a_quiet_connection_leaves_without_its_task_and_overtakes_none() {
    let (cluster, elsewhere) = (Cluster::new(), tokio::runtime::Runtime::new().unwrap());
    let (tell, handled) = std::sync::mpsc::channel();
    let handler = move |request: Message| {
        tell.send(request.clone()).unwrap();
        echo(request)
    };
    let bind = Server::bind(any_port(), cluster.credentials.clone(), cluster.timing, handler);
    let server = elsewhere.spawn(bind).await.unwrap().unwrap();
    let peer = cluster.peer(server.local_addr());
    peer.call(Lane::Small, hello()).await.unwrap();
    handled.recv().unwrap();

    // The second is too long to be written by its caller.
    let requests = [Message::new("first"), carrying(100 << 10), Message::new("third")];
    let mut calls = requests.clone().map(|request| peer.call(Lane::Small, request).boxed());
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    let first = handled.recv_timeout(PATIENCE);
    join_all(calls).await;
    elsewhere.shutdown_background();
    assert!([first.unwrap()].into_iter().chain(handled.try_iter()).eq(requests));
}

#[tokio::test]
async fn calls_that_queue_up_share_tls_records_and_cannot_be_read_on_the_wire() {
    let cluster = Cluster::new();
    let server = cluster.serve(echo).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    peer.call(Lane::Small, hello()).await.unwrap();
    relay.wire.lock().clear();

    join_all((0..1000).map(|_| peer.call(Lane::Small, hello()))).await;
    let wire = relay.wire.lock();
    // Each of the 2,000 frames has 20 bytes, and a record of its own would add 22 to it.
    assert!((40_000..45_000).contains(&wire.len()), "{} bytes", wire.len());
    assert!(!wire.windows(5).any(|bytes| bytes == b"hello"));
}

#[tokio::test]
async fn the_largest_message_passes_and_a_larger_one_fails_only_its_own_call() {
    let cluster = Cluster::new();
    let grow = async |request: Message| match request.header.is_empty() {
        true => Some(request),
        false => Some(carrying(MAX_MESSAGE_BYTES + 1)),
    };
    let server = cluster.serve(grow).await;
    let peer = cluster.peer(server.local_addr());
    let call = |request| peer.call(Lane::Bulk, request);

    let splinters = Message { payload: vec![Bytes::new(); MAX_PIECES + 1], ..hello() };
    assert_eq!(call(splinters).await, Err(CallError::TooLarge));
    assert_eq!(call(carrying(MAX_MESSAGE_BYTES + 1)).await, Err(CallError::TooLarge));
    assert_eq!(call(hello()).await, Err(CallError::Unanswered));
    // More than the window and every buffer hold, in both directions at once.
    let largest = carrying(MAX_MESSAGE_BYTES);
    let mut echoes = futures::stream::iter(0..12).map(|_| call(largest.clone())).buffered(12);
    while let Some(reply) = echoes.next().await {
        assert!(reply.unwrap() == largest);
    }
}

#[tokio::test]
async fn a_handler_that_gives_no_reply_fails_its_call() {
    let cluster = Cluster::new();
    let server = cluster.serve(async |_| None).await;
    let outcome = cluster.peer(server.local_addr()).call(Lane::Small, hello()).await;
    assert_eq!(outcome, Err(CallError::Unanswered));
}

#[tokio::test]
async fn a_call_is_served_to_its_end_although_its_connection_breaks() {
    let cluster = Cluster::new();
    let (handler, mut inbox) = inbox();
    let server = cluster.serve(handler).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    assert!(peer.call(Lane::Small, hello()).now_or_never().is_none());
    let (request, responder) = inbox.recv().await.unwrap();

    relay.flip_bits.store(1, SeqCst);
    assert!(peer.call(Lane::Small, hello()).await.is_err());
    eventually(|| async { relay.open.load(SeqCst) == 0 }).await;
    responder.reply(request);
}

#[tokio::test]
async fn a_small_call_passes_bulk_calls_that_are_stuck() {
    let cluster = Cluster::new();
    let server = cluster.serve(echo).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    peer.call(Lane::Bulk, hello()).await.unwrap();

    relay.frozen_below.send_replace(1);
    let piece = carrying(1 << 20);
    tokio::select! {
        biased;
        _ = join_all((0..100).map(|_| peer.call(Lane::Bulk, piece.clone()))) => panic!("not stuck"),
        reply = peer.call(Lane::Small, hello()) => assert_eq!(reply, Ok(hello())),
    }
}

#[tokio::test]
async fn the_window_holds_back_calls_until_earlier_ones_are_answered_even_if_abandoned() {
    for (request, fitting) in [(hello(), WINDOW_CALLS), (carrying(WINDOW_BYTES / 8), 8)] {
        let cluster = Cluster::new();
        let (handler, mut inbox) = inbox();
        let server = cluster.serve(handler).await;
        let peer = cluster.peer(server.local_addr());
        let mut held = Vec::new();
        for _ in 0..fitting {
            assert!(peer.call(Lane::Bulk, request.clone()).now_or_never().is_none());
            held.push(inbox.recv().await.unwrap());
        }

        let one_more = tokio::spawn(async move { peer.call(Lane::Bulk, hello()).await });
        timeout(Duration::from_millis(200), inbox.recv()).await.err().expect("it was not held");
        held.pop();
        inbox.recv().await.unwrap().1.reply(hello());
        assert_eq!(one_more.await.unwrap(), Ok(hello()));
    }
}

#[tokio::test]
async fn a_killed_peer_breaks_its_calls_fails_later_ones_at_once_and_is_found_again() {
    let cluster = Cluster::new();
    let (handler, mut inbox) = inbox();
    let server = cluster.serve(handler).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    // Started now, so that no other test can be listening on the first one's port by then.
    let restarted = cluster.serve(echo).await;

    let kill = async {
        let unanswered = inbox.recv().await;
        drop(server);
        unanswered
    };
    let (outcome, _unanswered) = tokio::join!(peer.call(Lane::Small, hello()), kill);
    assert!(matches!(outcome, Err(CallError::Broken(_))), "{outcome:?}");
    let outcome = peer.call(Lane::Small, hello()).await;
    assert!(matches!(outcome, Err(CallError::Unreachable(_))), "{outcome:?}");
    assert!(peer.is_down());

    let dials = relay.dials();
    for _ in 0..1000 {
        let outcome = peer.call(Lane::Small, hello()).now_or_never();
        assert!(matches!(outcome, Some(Err(CallError::Unreachable(_)))), "{outcome:?}");
        tokio::task::yield_now().await;
    }
    assert!(relay.dials() < dials + 100, "it dials for every call");

    *relay.server.lock() = restarted.local_addr();
    eventually(|| async { !peer.is_down() }).await;
    assert_eq!(peer.call(Lane::Small, hello()).await, Ok(hello()));
}

#[tokio::test]
async fn a_silent_peer_is_noticed_and_used_again_when_it_speaks() {
    let cluster = Cluster::quick_to_suspect();
    let server = cluster.serve(echo).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    peer.call(Lane::Small, hello()).await.unwrap();

    relay.frozen_below.send_replace(usize::MAX);
    let outcome = timeout(PATIENCE, peer.call(Lane::Small, hello())).await.unwrap();
    assert!(matches!(outcome, Err(CallError::Broken(_))), "{outcome:?}");
    let outcome = peer.call(Lane::Small, hello()).now_or_never();
    assert!(matches!(outcome, Some(Err(CallError::Unreachable(_)))), "{outcome:?}");
    let outcome = timeout(PATIENCE, peer.call(Lane::Bulk, hello())).await.unwrap();
    assert!(matches!(outcome, Err(CallError::Unreachable(_))), "{outcome:?}");

    relay.frozen_below.send_replace(0);
    eventually(|| async { !peer.is_down() }).await;
    assert_eq!(peer.call(Lane::Small, hello()).await, Ok(hello()));
}

#[tokio::test]
async fn a_slow_answer_is_taken_for_neither_silence_nor_idleness() {
    let short = Duration::from_millis(400);
    let cluster = Cluster::timed(Timing { silence: 2 * short, idle: short, ..Timing::default() });
    let (handler, mut inbox) = inbox();
    let server = cluster.serve(handler).await;
    let answer_late = async {
        let (request, responder) = inbox.recv().await.unwrap();
        sleep(6 * short).await;
        responder.reply(request);
    };
    let peer = cluster.peer(server.local_addr());
    assert_eq!(tokio::join!(peer.call(Lane::Small, hello()), answer_late).0, Ok(hello()));
}

#[tokio::test]
async fn connections_are_made_on_first_use_from_the_given_address_and_closed_when_idle() {
    let mut cluster = Cluster::quick_to_suspect();
    cluster.timing.idle = Duration::from_millis(200);
    let server = cluster.serve(echo).await;
    let relay = Relay::to(&server).await;
    let source = IpAddr::from([127, 0, 0, 77]);
    let peer = Client::new(cluster.credentials, Some(source), cluster.timing).peer(relay.address);

    for earlier in 0..2 {
        assert_eq!(*relay.sources.lock(), vec![source; earlier]);
        assert_eq!(peer.call(Lane::Small, hello()).await, Ok(hello()));
        eventually(|| async { relay.open.load(SeqCst) == 0 }).await;
        assert!(!peer.is_down());
    }
}

#[tokio::test]
async fn a_bit_flipped_on_the_wire_breaks_the_call_and_the_next_one_redials() {
    let cluster = Cluster::new();
    let server = cluster.serve(echo).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    peer.call(Lane::Small, hello()).await.unwrap();

    relay.flip_bits.store(1, SeqCst);
    let outcome = peer.call(Lane::Small, hello()).await;
    assert!(matches!(outcome, Err(CallError::Broken(_))), "{outcome:?}");
    assert_eq!(peer.call(Lane::Small, hello()).await, Ok(hello()));
}

#[tokio::test]
async fn garbage_or_a_stalled_handshake_closes_that_connection_only() {
    let cluster = Cluster::quick_to_suspect();
    let server = cluster.serve(echo).await;
    let relay = Relay::to(&server).await;
    let peer = cluster.peer(relay.address);
    peer.call(Lane::Small, hello()).await.unwrap();
    let replay = relay.wire.lock().clone();

    let garbage: [&[u8]; 5] =
        [b"GET / HTTP/1.1\r\n\r\n", &[0xff; 100_000], b"\x16\x03\x01\x10\x00\x01", b"", &replay];
    for bytes in garbage {
        let mut stranger = TcpStream::connect(server.local_addr()).await.unwrap();
        let _ = stranger.write_all(bytes).await;
        let closed = timeout(PATIENCE, stranger.read_to_end(&mut Vec::new())).await.is_ok();
        assert!(closed);
        assert_eq!(peer.call(Lane::Small, hello()).await, Ok(hello()));
    }
    assert_eq!(relay.dials(), 1);
}

#[tokio::test]
async fn neighbouring_stages_of_a_rotation_talk_and_others_do_not() {
    let (old, new) = (Secret::generate(), Secret::generate());
    let stages = [
        Credentials::new(&old, &[]),
        Credentials::new(&old, std::slice::from_ref(&new)),
        Credentials::new(&new, std::slice::from_ref(&old)),
        Credentials::new(&new, &[]),
    ]
    .map(|credentials| Cluster { credentials, ..Cluster::new() });

    for (serving, theirs) in stages.iter().enumerate() {
        let server = theirs.serve(echo).await;
        for (calling, ours) in stages.iter().enumerate() {
            let outcome = ours.peer(server.local_addr()).call(Lane::Small, hello()).await;
            match outcome {
                Ok(_) => assert!(serving.abs_diff(calling) <= 1),
                Err(CallError::Unreachable(_)) => assert!(serving.abs_diff(calling) > 1),
                Err(other) => panic!("{other}"),
            }
        }
    }
}
