//! More puts are reserved and given up than a voter can remember.

use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cairn_bench::history::Condition;
use cairn_cluster::Sender;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, World, script};
use futures::future::join_all;

use crate::stage::{A, C, PARTITION, campaign};

#[test]
fn after_a_seal_conditional_writes_can_do_without_a_member_again() {
    let scene = async |world: Rc<World>| {
        let machine = world.machine(A);
        let flood = machine.perform(async |host| {
            let node = host.coordinator();
            let bucket = node.bucket("photos").await.expect("all are well");
            // A voter's table has room for 16,384.
            for batch in 0..165 {
                let abandon = |number| {
                    let is_first_look = AtomicBool::new(true);
                    let leaves = Sender::new(move || is_first_look.swap(false, Relaxed));
                    let put = node.put(&bucket, &format!("{batch}-{number}"), 0);
                    leaves.scope(put.commit([0; 16], Default::default()))
                };
                assert!(join_all((0..100).map(abandon)).await.iter().all(Result::is_err));
            }
        });
        flood.await.expect("it runs");
        sleep(world.layout.upkeep.seal_every * 3).await;
        let seal = world.map().partition(PARTITION).expect("it is placed").seal;
        let _away = world.isolate(C);
        // The second is among those that the table has dropped.
        for name in ["new", "0-0"] {
            let written = world.client(A).put_if(name, 100, Condition::Absent).await;
            assert!(written.is_ok(), "one node is away, and a conditional put gives {written:?}");
        }
        assert!(seal.0 > 0, "the table did not overflow");
        Ok(())
    };
    let play = |run| script(run, || Layout::plain(3), scene).map(|it| it.counters);
    campaign(2).run(play).expect_no_violation();
}
