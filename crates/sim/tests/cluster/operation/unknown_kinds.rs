//! A key of a kind that only a newer build knows is never dropped, nor left behind in silence.

use cairn_cluster::Operation;
use cairn_cluster::key::Kind;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{ms, until};
use cairn_store::{Handle, Key, Version};

use crate::stage::*;

/// Writes such a key on A alone.
async fn plant(stage: &Stage) -> (Handle, Key) {
    let mut key = stage.store_key(KEY).to_vec();
    key[9] = Kind::ALL.len() as u8;
    let (key, store) = (Key::from(key), stage.machine(A).replicas()[0].store.clone());
    store.delete(key.clone(), Version::default()).await.expect("it has room");
    (store, key)
}

fn is_reported() -> bool {
    trace::counted("unknown-kind") > 0
}

#[test]
fn a_disk_with_a_key_of_an_unknown_kind_is_not_done_draining() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let ((store, key), leaver) = (plant(&stage).await, stage.disk(A).id);
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        sleep(ms(10_000)).await;
        assert!(stage.map().disk(leaver).is_some_and(|it| it.leftover.contains(PARTITION)));
        assert!(is_reported() && store.stat(key.clone()).await.expect("it is well").is_some());

        // As the build that knows the key would, once it has handed it over.
        store.forget(key, Version::default()).await.expect("it is well");
        stage.restart(A);
        let is_drained = || stage.map().disk(leaver).is_none_or(|it| it.leftover.is_empty());
        until("A has handed over", is_drained).await
    });
}

#[test]
fn a_lost_disk_with_a_key_of_an_unknown_kind_is_not_formatted() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        plant(&stage).await;
        let lost = stage.disk(A).id;
        stage.order(Operation::DeclareLost(vec![lost])).await?;
        sleep(ms(10_000)).await;
        assert_eq!(trace::counted("lost-disk-redundant"), 0);
        assert!(stage.map().disks_of(A).all(|it| it.id == lost), "it has been formatted");
        assert!(is_reported());
        stage.wipe(A);
        Ok(())
    });
}
