//! Makes puts fail in a cluster that is otherwise well.
//!
//! Most rules of versioning matter only if a claim follows a failed put before any round does. The
//! usual faults that make a put fail also stop the claims, and end in a round.

use std::rc::Rc;

use futures::future::join_all;

use crate::cluster::machinery::executor::{self, Process};
use crate::cluster::machinery::{Message, dice, trace};
use crate::cluster::{World, ms};

/// Again and again, holds the commits of versions back from some nodes, and then loses them or lets
/// them arrive. Done when all have been let go.
pub async fn strand_versions(world: &Rc<World>, goes_on: impl Fn() -> bool) {
    let (mut held, gap) = (Vec::new(), dice::one_of([ms(300), ms(1000), ms(3000)]));
    while goes_on() {
        let until = executor::now() + dice::one_of([ms(30), ms(100), ms(300)]);
        let share = dice::one_of([0.4, 0.7, 1.0]);
        let unreached = Vec::from_iter(world.addresses().filter(|_| dice::chance(share)));
        let hold = world.network.hold(move |it: &Message| {
            // The kind of a claim's key is 5.
            let is_of_a_version = |text: String| {
                text.starts_with("Commit")
                    && !text.contains("\\x05cats/")
                    && !text.contains("\\x05dogs/")
            };
            executor::now() < until && unreached.contains(&it.to) && is_of_a_version((it.text)())
        });
        let timeout = world.layout.config.quorum_timeout.min(ms(2000));
        let duration = dice::one_of([ms(0), timeout, timeout]) + dice::within(ms(0)..ms(1500));
        held.push(Process::SIMULATOR.perform(async move {
            executor::sleep(duration).await;
            trace::add("commits of versions held back", hold.caught() as u64);
            if dice::chance(0.6) {
                hold.release();
            }
        }));
        executor::sleep(dice::within(gap / 4..gap)).await;
    }
    join_all(held).await;
}
