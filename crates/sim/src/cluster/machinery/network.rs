//! Wires that delay, lose and repeat what they carry, and can be cut in one direction.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{Call, Frame, Lane, Node, Step, Transport, Unreachable};
use cairn_map::{Map, NodeId};
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::executor::{self, Process};
use super::{dice, trace};

/// The registry's address. Nodes are counted from one.
pub const REGISTRY: NodeId = NodeId(0);

/// The address that `map` has for node `id`. The two are the same number, unless the registry has
/// forgotten some node's joining.
pub fn address_of(map: &Map, id: NodeId) -> Option<NodeId> {
    map.node(id)?.address.strip_prefix('n')?.parse().ok().map(NodeId)
}

/// The longest that a caller takes to notice that its call is lost, if it ever does.
const SILENCE: Duration = Duration::from_secs(2);

/// How the wires behave when they are not cut.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Weather {
    /// A message usually takes between a quarter of this and all of it.
    pub delay: Duration,
    /// The chance that it takes far longer.
    pub straggle_chance: f64,
    /// How much longer, at most.
    pub longest_straggle: Duration,
    /// The chance that it never arrives.
    pub loss_chance: f64,
    /// The chance that a request to a node arrives twice.
    pub repeat_chance: f64,
}

impl Weather {
    /// Nothing goes wrong.
    pub const FAIR: Self = Self {
        delay: Duration::from_millis(1),
        straggle_chance: 0.0,
        longest_straggle: Duration::ZERO,
        loss_chance: 0.0,
        repeat_chance: 0.0,
    };
}

/// A request on its way, as a script sees it.
pub struct Message<'a> {
    /// Who asks.
    pub from: NodeId,
    /// Who is asked; perhaps the [`REGISTRY`].
    pub to: NodeId,
    /// Which step of the protocol it is. It is costly, so look at the addresses first.
    pub step: &'a dyn Fn() -> Option<Step>,
    /// The request, as the trace shows it. It costs still more.
    pub text: &'a dyn Fn() -> String,
}

/// A handle to the wires between all nodes and the registry.
#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

struct State {
    weather: Weather,
    /// How many faults cut the way from one to the other.
    cuts: FxHashMap<(NodeId, NodeId), u32>,
    /// Until when somebody may be waiting for a message of each node's that the weather has struck.
    struck_until: FxHashMap<NodeId, Duration>,
    servers: FxHashMap<NodeId, (Process, Arc<Node>)>,
    /// Indexed by [`Hold`].
    traps: Vec<Option<Trap>>,
    forger: Option<Forger>,
}

type Forger = Box<dyn FnMut(Frame) -> Frame + Send>;

struct Trap {
    catches: Box<dyn Fn(&Message) -> bool + Send>,
    caught: Vec<oneshot::Sender<()>>,
}

/// Keeps chosen requests from arriving. Dropping it loses them, and lets later ones pass.
#[must_use]
pub struct Hold {
    network: Network,
    index: usize,
}

impl Network {
    /// Wires with nobody listening.
    pub fn new(weather: Weather) -> Self {
        let (cuts, struck_until, servers, traps, forger) = Default::default();
        Self(Arc::new(Mutex::new(State { weather, cuts, struck_until, servers, traps, forger })))
    }

    /// Applies to what is sent from now on.
    pub fn set_weather(&self, weather: Weather) {
        self.0.lock().weather = weather;
    }

    /// Loses all that goes from `from` to `to`, until it is mended as often as it was cut.
    pub fn cut(&self, from: NodeId, to: NodeId) {
        *self.0.lock().cuts.entry((from, to)).or_default() += 1;
    }

    /// Undoes one [`cut`](Self::cut).
    pub fn mend(&self, from: NodeId, to: NodeId) {
        *self.0.lock().cuts.get_mut(&(from, to)).expect("only a cut is mended") -= 1;
    }

    /// Whether any way to or from `node` is cut, or bad weather has just struck a message on one.
    pub fn is_unreliable(&self, node: NodeId) -> bool {
        let State { cuts, weather, struck_until, .. } = &*self.0.lock();
        let is_bad = weather.loss_chance + weather.straggle_chance > 0.0;
        (is_bad && struck_until.get(&node) >= Some(&executor::now()))
            || cuts.iter().any(|(&(from, to), &count)| count > 0 && (from == node || to == node))
    }

    /// Holds back every request that `catches` picks.
    pub fn hold(&self, catches: impl Fn(&Message) -> bool + Send + 'static) -> Hold {
        let traps = &mut self.0.lock().traps;
        traps.push(Some(Trap { catches: Box::new(catches), caught: Vec::new() }));
        Hold { network: self.clone(), index: traps.len() - 1 }
    }

    /// Puts every request and response between nodes through `forger`. Real wires cannot do this,
    /// so no promise holds afterwards, except that no node stops.
    pub fn forge(&self, forger: impl FnMut(Frame) -> Frame + Send + 'static) {
        self.0.lock().forger = Some(Box::new(forger));
    }

    fn forged(&self, frame: Frame) -> Frame {
        match &mut self.0.lock().forger {
            Some(forger) => forger(frame),
            None => frame,
        }
    }

    /// Where the node at `from` takes node `id` to be, by its own map.
    fn resolve(&self, from: NodeId, id: NodeId) -> Option<NodeId> {
        address_of(&self.0.lock().servers.get(&from)?.1.peek_map(), id)
    }

    /// Has `node` serve the calls to the address `id`, in `process`.
    pub fn listen(&self, id: NodeId, process: Process, node: Arc<Node>) {
        self.0.lock().servers.insert(id, (process, node));
    }

    /// Undoes [`listen`](Self::listen).
    pub fn hang_up(&self, id: NodeId) {
        let server = self.0.lock().servers.remove(&id);
        drop(server);
    }

    /// How node `from` calls the others.
    pub fn transport(&self, from: NodeId) -> Arc<dyn Transport> {
        Arc::new(Caller { network: self.clone(), from })
    }

    /// Takes as long as one message does, and tells whether it arrived.
    pub(super) async fn carry(&self, from: NodeId, to: NodeId) -> bool {
        let weather = self.0.lock().weather;
        let open = || self.0.lock().cuts.get(&(from, to)).is_none_or(|&cuts| cuts == 0);
        let left = open() && !dice::chance(weather.loss_chance);
        let mut delay = dice::within(weather.delay / 4..=weather.delay);
        if dice::chance(weather.straggle_chance) {
            delay += dice::up_to(weather.longest_straggle);
        }
        if (open() && !left) || delay > weather.delay {
            let until = executor::now() + if left { delay } else { SILENCE };
            for node in [from, to] {
                let struck_until = &mut self.0.lock().struck_until;
                struck_until.entry(node).and_modify(|it| *it = until.max(*it)).or_insert(until);
            }
        }
        executor::sleep(delay).await;
        left && open()
    }

    /// Like [`carry`](Self::carry), but past the traps, and into the trace.
    pub(super) async fn carry_request(
        &self,
        from: NodeId,
        to: NodeId,
        step: impl Fn() -> Option<Step>,
        text: impl Fn() -> String,
    ) -> bool {
        let released = self.0.lock().traps.iter_mut().flatten().find_map(|trap| {
            (trap.catches)(&Message { from, to, step: &step, text: &text }).then(|| {
                let (release, released) = oneshot::channel();
                trap.caught.push(release);
                released
            })
        });
        let passed = match released {
            Some(released) => released.await.is_ok(),
            None => true,
        };
        let arrived = passed && self.carry(from, to).await;
        tracing::trace!("{} {}", Way { from, to, arrived }, text());
        arrived
    }

    async fn exchange(&self, from: NodeId, to: NodeId, request: Frame) -> Option<Frame> {
        let request = self.forged(request);
        let text = || request.describe_request().unwrap_or_default();
        self.carry_request(from, to, || request.step(), text).await.then_some(())?;
        let (process, node) = self.0.lock().servers.get(&to).cloned()?;
        let response =
            process.perform(async move { Some(node.serve(Call::decode(request)?).await) }).await?;
        assert!(
            response.is_some() || self.0.lock().forger.is_some(),
            "a request was not understood"
        );
        let response = self.forged(response?);
        trace::absorb_bytes(&response.header);
        let arrived = self.carry(to, from).await;
        let way = Way { from: to, to: from, arrived };
        tracing::trace!("{way} {}", response.describe_response().unwrap_or_default());
        arrived.then_some(response)
    }
}

impl Hold {
    /// How many requests it holds.
    pub fn caught(&self) -> usize {
        self.network.0.lock().traps[self.index].as_ref().map_or(0, |trap| trap.caught.len())
    }

    /// Sends them on their way.
    pub fn release(self) {
        let trap = self.network.0.lock().traps[self.index].take();
        for release in trap.into_iter().flat_map(|trap| trap.caught) {
            release.send(()).ok();
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.network.0.lock().traps[self.index] = None;
    }
}

struct Caller {
    network: Network,
    from: NodeId,
}

impl Transport for Caller {
    fn call(
        &self,
        to: NodeId,
        _: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, Unreachable>> {
        let (network, from) = (self.network.clone(), self.from);
        let to = network.resolve(from, to);
        async move {
            let to = to.ok_or(Unreachable)?;
            trace::absorb_bytes(&request.header);
            let copies = if dice::chance(network.0.lock().weather.repeat_chance) { 2 } else { 1 };
            let (answer, mut answers) = mpsc::unbounded();
            for (request, answer) in std::iter::repeat_n((request, answer), copies) {
                let network = network.clone();
                // A request that has left does not depend on its sender staying alive.
                executor::spawn(async move {
                    if let Some(response) = network.exchange(from, to, request).await {
                        answer.unbounded_send(response).ok();
                    }
                });
            }
            match answers.next().await {
                Some(response) => Ok(response),
                None if dice::chance(0.1) => std::future::pending().await,
                None => executor::sleep(dice::up_to(SILENCE)).map(|()| Err(Unreachable)).await,
            }
        }
        .boxed()
    }
}

/// The start of a line of the trace.
pub(super) struct Way {
    pub from: NodeId,
    pub to: NodeId,
    pub arrived: bool,
}

impl fmt::Display for Way {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name =
            |id: NodeId| if id == REGISTRY { "registry".into() } else { format!("n{}", id.0) };
        let arrow = if self.arrived { "->" } else { "-LOST->" };
        write!(f, "{} {arrow} {}", name(self.from), name(self.to))
    }
}
