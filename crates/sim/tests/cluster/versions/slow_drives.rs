//! Deletes by id on drives that take up to 100 ms for an access, with no cache of the index.

use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::Config;
use cairn_sim::cluster::machinery::Timing;
use cairn_sim::cluster::{World, script};
use futures::future::join_all;

use super::*;

/// Two clients delete versions of one name.
fn delete_versions_within(
    seeds: u64,
    quorum_timeout: Duration,
    behind_after: Duration,
    seal_every: Duration,
) {
    let layout = move || {
        let mut layout = Layout::plain(3);
        (layout.has_versions, layout.timing) = (true, Timing::Random(ms(100)));
        (layout.config.quorum_timeout, layout.config.behind_after) = (quorum_timeout, behind_after);
        (layout.store.index_cache_bytes, layout.store.memtable_bytes) = (0, 500);
        layout.upkeep.seal_every = seal_every;
        layout
    };
    let scene = async |world: Rc<World>| {
        let client = world.client(A);
        while client.set_versioning(Versioning::Enabled).await.is_err() {}
        for _ in 0..10 {
            while client.put(KEY, 100).await.is_err() {}
            let id = *client.known_ids(KEY).last().expect("it was just told");
            let delete = |(node, id)| world.client(node).delete_version(KEY, id);
            for outcome in join_all([(A, id), (B, VersionId::Null)].map(delete)).await {
                assert!(outcome.is_ok(), "a delete by id has failed");
            }
        }
        Ok(())
    };
    campaign(seeds)
        .run(|run| script(run, layout, scene).map(|it| it.counters))
        .expect_no_violation();
}

#[test]
fn with_the_default_timeouts_and_few_seals_no_delete_by_id_fails() {
    let Config { quorum_timeout, behind_after, .. } = Config::default();
    delete_versions_within(24, quorum_timeout, behind_after, ms(15_000));
}

#[test]
#[should_panic(expected = "all say: a delete by id has failed")]
fn known_issue_deletes_by_id_fail_if_an_access_takes_a_third_of_the_time_between_seals() {
    let Config { quorum_timeout, behind_after, .. } = Config::default();
    // About one seed in ten fails.
    delete_versions_within(200, quorum_timeout, behind_after, ms(300));
}

#[test]
#[should_panic(expected = "all say: a delete by id has failed")]
fn known_issue_deletes_by_id_fail_if_an_access_takes_a_fifth_of_the_timeout() {
    delete_versions_within(24, ms(500), ms(1), ms(300));
}
