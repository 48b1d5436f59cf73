//! A put's body outlasts the restarts of its members.

use cairn_cluster::ByteRange;
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{WINDOW_BYTES, ms, until};
use futures::future::join;

use crate::stage::*;

/// The cluster is whole after each of the `restarts`, and the put's body outlasts them.
fn put_slowly_across(restarts: &'static [NodeId]) {
    const WINDOWS: u64 = 100;
    holds(async move |stage| {
        let (machine, bucket) = (stage.machine(WRITER), stage.bucket.clone());
        let value = stage.history.new_value(WINDOWS * WINDOW_BYTES);
        let put = machine.perform(async move |host| {
            let mut put = host.coordinator().put(&bucket, "slow", WINDOWS * WINDOW_BYTES);
            for start in (0..WINDOWS).map(|n| n * WINDOW_BYTES) {
                put.write(value.bytes(start..start + WINDOW_BYTES)).await?;
                sleep(ms(200)).await;
            }
            put.commit(value.etag(), value.metadata()).await?;
            let mut got =
                host.coordinator().registers.get(&bucket, "slow", ByteRange::ALL.into()).await?;
            let mut bytes = Vec::new();
            while let Some(piece) = got.body.next().await? {
                bytes.extend(piece);
            }
            assert!(bytes == value.bytes(0..WINDOWS * WINDOW_BYTES), "other bytes were stored");
            // The history does not know of this put.
            host.coordinator().delete(&bucket, "slow").await
        });
        let restart_in_turn = async {
            for &node in restarts {
                sleep(ms(2000)).await;
                stage.machine(node).stop().await;
                stage.machine(node).start();
                until("it serves", || !stage.machine(node).replicas().is_empty()).await?;
                stage.until_whole().await?;
            }
            Played::Ok(())
        };
        let (put, restarted) = join(put, restart_in_turn).await;
        restarted?;
        put.expect("it runs").unwrap_or_else(|error| panic!("the slow put gave {error:?}"));
        Ok(())
    });
}

#[test]
fn a_slow_put_outlasts_two_restarts_of_one_member() {
    put_slowly_across(&[A, A]);
}

#[test]
fn a_slow_put_outlasts_the_restarts_of_two_members_in_turn() {
    put_slowly_across(&[A, B]);
}

#[test]
fn a_slow_put_outlasts_the_restarts_of_all_its_members_in_turn() {
    put_slowly_across(&[A, B, C]);
}
