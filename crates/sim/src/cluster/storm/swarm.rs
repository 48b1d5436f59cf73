//! Storms of a few kinds of fault, thick and aimed.
//!
//! An ordinary storm seldom brings three rare faults together, or strikes in the millisecond between
//! two steps. A swarm draws its few kinds with no regard to how usual they are, and lies in wait.

use std::rc::Rc;

use cairn_cluster::Step::{
    self, Attest, Commit, Compare, List, Open, Propose, Pull, Refound, Vote, Vow,
};
use cairn_map::NodeId;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::join_all;

use super::{RARER_FAULTS, Storm, all_faults};
use crate::cluster::World;
use crate::cluster::layout::ms;
use crate::cluster::machinery::{REGISTRY, dice, executor, trace};

/// The steps that are worth striking at; the likeliest to go wrong, twice.
const STEPS: [Step; 12] =
    [Commit, Commit, Vote, Pull, Open, Attest, Compare, List, Vow, Propose, Propose, Refound];

impl Storm {
    /// Swarms over the whole cluster, and is done when every fault has been lifted.
    pub async fn swarm(world: Rc<World>) {
        let duration = dice::one_of([ms(1500), ms(4000), ms(10_000)]);
        let longest_fault = dice::one_of([ms(30), ms(300), ms(1500), ms(5000)]);
        let storm = Rc::new(Self { longest_fault, ..Self::gather(world.clone(), duration) });
        let all = || all_faults(&world).chain(RARER_FAULTS);
        let kinds: Vec<_> = (0..dice::within(2..=7)).filter_map(|_| dice::pick(all())).collect();
        let (longest_gap, aim) = (duration / dice::one_of([1, 3]), dice::one_of([0.3, 0.9]));

        let mut raging = Vec::new();
        loop {
            storm.lull(dice::up_to(longest_gap)).await;
            let culprit = if dice::chance(aim) { storm.lie_in_wait().await } else { None };
            if executor::now() >= storm.ends_at {
                break;
            }
            storm.scapegoat.set(culprit.filter(|&it| it != REGISTRY && dice::chance(0.7)));
            raging.extend(dice::pick(&kinds).map(|fault| storm.strike(fault)));
        }
        join_all(raging).await;
        world.network.set_weather(world.layout.weather);
    }

    /// Waits a while for some node to be in the middle of something, and gives its address.
    async fn lie_in_wait(&self) -> Option<NodeId> {
        let sighting = async {
            if dice::chance(0.5) {
                return trace::rare_path().await?.strip_prefix('n')?.parse().ok().map(NodeId);
            }
            let (step, (tell, mut told)) = (dice::one_of(STEPS), mpsc::unbounded());
            let _lookout = self.world.network.hold(move |message| {
                if (message.step)() == Some(step) {
                    tell.unbounded_send([message.from, message.to]).ok();
                }
                false
            });
            told.next().await.map(dice::one_of)
        };
        let culprit = executor::timeout(ms(300), sighting).await.flatten();
        if dice::chance(0.7) {
            self.lull(dice::up_to(ms(50))).await;
        }
        culprit
    }
}
