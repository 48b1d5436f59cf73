//! Faults of the network and of the registry.

use cairn_cluster::Operation;
use cairn_cluster::Step::{self, Append, Commit, Compare, List, Open, Propose, Pull, Vote};
use cairn_map::NodeId;
use cairn_map::registry::State;

use super::Storm;
use crate::cluster::layout::ms;
use crate::cluster::machinery::{REGISTRY, Weather, dice};
use crate::cluster::operator;

/// The steps that are worth holding back; the likeliest to do harm, several times.
const STEPS: [Step; 11] =
    [Commit, Commit, Commit, Vote, Open, Pull, Append, Propose, Compare, Compare, List];

impl Storm {
    /// One node is cut off from the others, and perhaps from the registry.
    pub(super) async fn isolation(&self) {
        let (node, from_registry) = (self.target().id, dice::chance(0.5));
        let others = self.world.addresses().filter(|&other| other != REGISTRY || from_registry);
        let _cut = self.world.cut(node, others);
        self.endure().await;
    }

    /// Two sides, of which one hears nothing from the other, and perhaps neither.
    pub(super) async fn split_brain(&self) {
        let (one, other): (Vec<_>, Vec<_>) =
            self.world.addresses().partition(|_| dice::chance(0.5));
        let there = one.iter().flat_map(|&from| other.iter().map(move |&to| (from, to)));
        let both_ways = dice::chance(0.5);
        let back = there.clone().filter(|_| both_ways).map(|(from, to)| (to, from));
        let _cut = self.world.cut_ways(there.chain(back));
        self.endure().await;
    }

    /// One way between two parties, who each still reach everybody else.
    pub(super) async fn broken_link(&self) {
        let node = self.target().id;
        let way = |other| dice::one_of([(node, other), (other, node)]);
        let _cut = self.world.cut_ways(dice::pick(self.world.addresses()).map(way));
        self.endure().await;
    }

    /// One node hears of changes to the map only from its peers, and can make none.
    pub(super) async fn stale_map(&self) {
        let _cut = self.world.cut(self.target().id, [REGISTRY]);
        self.endure().await;
    }

    /// One step of one node's protocol is overtaken by all that the cluster does meanwhile.
    pub(super) async fn late_step(&self) {
        let from = self.target().id;
        let spared = dice::pick(self.world.addresses()).filter(|_| dice::chance(0.5));
        let step = dice::one_of(STEPS);
        let hold = self.world.network.hold(move |message| {
            message.from == from && Some(message.to) != spared && (message.step)() == Some(step)
        });
        tracing::info!("{step:?} from n{} is held back, but not to {spared:?}", from.0);
        self.endure().await;
        hold.release();
    }

    pub(super) async fn bad_weather(&self) {
        let usual = self.climate;
        self.world.network.set_weather(Weather {
            straggle_chance: dice::one_of([0.0, 0.03, 0.3]),
            longest_straggle: dice::one_of([ms(100), ms(8000)]),
            loss_chance: dice::one_of([0.0, 0.03, 0.3]),
            repeat_chance: dice::one_of([0.0, 0.05, 0.5]),
            ..usual
        });
        self.endure().await;
        self.world.network.set_weather(usual);
    }

    /// No answer comes back from the registry, though it may well do as it is asked.
    pub(super) async fn registry_outage(&self) {
        let deaf = dice::chance(0.7);
        let answers = self.world.addresses().map(|node| (REGISTRY, node));
        let calls = self.world.addresses().filter(|_| deaf).map(|node| (node, REGISTRY));
        let _cut = self.world.cut_ways(answers.chain(calls));
        self.endure().await;
    }

    pub(super) async fn registry_restart(&self) {
        let _down = self.world.isolate(REGISTRY);
        self.endure().await;
        self.world.registry.restart();
    }

    /// The operator's word that the cluster is never restored is taken back for a while.
    pub(super) async fn change_of_mind(&self) {
        if self.world.layout.is_never_restored {
            self.operate(Operation::SetNeverRestored(false)).await;
            self.endure().await;
            self.operate(Operation::SetNeverRestored(true)).await;
        }
    }

    pub(super) async fn registry_loss(&self) {
        self.restore_registry(State::default()).await;
    }

    pub(super) async fn registry_restore(&self) {
        if let Some(backup) = self.aged_backup(self.endure()).await {
            self.restore_registry(backup).await;
        }
    }

    /// Some nodes hear nothing after a backup, and then have the restored registry to themselves.
    pub(super) async fn registry_fork(&self) {
        let world = &self.world;
        let (mut aware, mut unaware) = (Vec::new(), Vec::new());
        for node in world.addresses().skip(1) {
            if dice::chance(0.5) { aware.push(node) } else { unaware.push(node) }
        }
        let cut = |these: &[NodeId], those: &[NodeId]| -> Vec<_> {
            these.iter().map(|&node| world.cut(node, those.iter().copied())).collect()
        };
        let (apart, deaf) = (cut(&unaware, &aware), cut(&unaware, &[REGISTRY]));
        let Some(backup) = self.aged_backup(self.linger()).await else { return };
        let deafened = cut(&aware, &[REGISTRY]);
        self.put_back(backup);
        drop(deaf);
        let apart = dice::chance(0.5).then_some(apart);
        self.linger().await;
        drop((deafened, apart));
        operator::rebuild_registry(world).await;
    }

    /// Long enough for a side to elect a controller, give the other up and rebuild without it.
    pub(super) async fn linger(&self) {
        self.lull(dice::within(ms(0)..ms(7000))).await;
    }

    async fn aged_backup(&self, ageing: impl Future) -> Option<State> {
        let registry = &self.world.registry;
        let (backup, restorations) = (registry.backup(), registry.restorations());
        ageing.await;
        // A backup from before another restoration could be ahead of the log that it replaces.
        (registry.restorations() == restorations && !registry.has_amnesia()).then_some(backup)
    }

    async fn restore_registry(&self, state: State) {
        self.put_back(state);
        self.endure().await;
        operator::rebuild_registry(&self.world).await;
    }

    /// Not once an operator has said that it was not restored, as that word may take effect late.
    pub(super) fn put_back(&self, state: State) {
        if self.world.orders().iter().any(|it| it.operation == Operation::TrustRegistry) {
            return;
        }
        // To lose its data is not to be restored.
        let is_backup = state.head().is_some();
        if is_backup && self.world.layout.is_never_restored {
            return;
        }
        tracing::info!("the registry goes back to {:?}", state.head());
        match is_backup && dice::chance(0.2) {
            true => self.world.registry.restore_snapshot(state),
            false => self.world.registry.restore(state),
        }
    }
}
