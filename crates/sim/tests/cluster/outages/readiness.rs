//! What a node tells a load balancer.

use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{Readiness, Unready};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, ms, until};

use crate::dates::clocks::set_clock;
use crate::stage::*;

const MAX_CLOCK_ERROR: Duration = Duration::from_secs(900);

async fn watch(stage: &Stage, node: NodeId) -> Result<Arc<Readiness>, Violation> {
    let machine = stage.machine(node);
    let watch = machine.perform(async |host| Readiness::watch(&host, MAX_CLOCK_ERROR));
    let readiness = watch.await.expect("it runs");
    until("it is ready", || readiness.verdict().is_ok()).await?;
    Ok(readiness)
}

async fn expect_to_stay_ready(readiness: &Readiness) {
    for _ in 0..400 {
        assert_eq!(readiness.verdict(), Ok(()));
        sleep(ms(10)).await;
    }
}

#[test]
fn a_node_is_not_ready_while_it_is_cut_off_or_the_disks_are_down() {
    holds(async |stage| {
        let readiness = watch(&stage, A).await?;
        let cut = stage.cut(A, [B, C]);
        until("it is not ready", || readiness.verdict() == Err(Unready::NoQuorum)).await?;
        drop(cut);
        until("it is ready again", || readiness.verdict().is_ok()).await?;

        [B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        until("it is not ready", || readiness.verdict() == Err(Unready::NoQuorum)).await
    });
}

#[test]
fn only_the_node_whose_clock_is_wrong_is_not_ready() {
    for error_ms in [1_000_000, -1_000_000] {
        holds(async move |stage| {
            let (wrong, right) = (watch(&stage, A).await?, watch(&stage, B).await?);
            set_clock(&stage, A, error_ms);
            expect_to_stay_ready(&right).await;
            assert!(matches!(wrong.verdict(), Err(Unready::WrongClock(_))));
            set_clock(&stage, A, error_ms / 2);
            until("it is ready again", || wrong.verdict().is_ok()).await
        });
    }
}

#[test]
fn a_node_stays_ready_while_one_peer_or_the_registry_comes_and_goes() {
    holds(async |stage| {
        let readiness = watch(&stage, A).await?;
        for away in [B, C, REGISTRY] {
            let cut = stage.isolate(away);
            expect_to_stay_ready(&readiness).await;
            drop(cut);
        }
        stage.restart(C);
        expect_to_stay_ready(&readiness).await;
        Ok(())
    });
}

#[test]
fn a_node_is_not_ready_until_it_may_use_its_buckets_and_keys() {
    holds(async |stage| {
        let _unconfirmed = stage.hold(READER, [A, B, C], "SyncCatalog");
        let (cut, reader) = (stage.cut(READER, [REGISTRY]), stage.machine(READER));
        let watch = reader.perform(async |host| Readiness::watch(&host, MAX_CLOCK_ERROR));
        let readiness = watch.await.expect("it runs");
        until("it has checked", || readiness.verdict() != Err(Unready::NoQuorum)).await?;
        assert_eq!(readiness.verdict(), Err(Unready::UnconfirmedCatalog));
        drop(cut);
        until("the registry stands in", || readiness.verdict().is_ok()).await
    });
}
