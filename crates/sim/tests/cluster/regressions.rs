//! Bugs that random runs found, each acted out so that it does not depend on a seed.

use cairn_cluster::Operation;
use cairn_map::Change;
use cairn_map::registry::State;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, ms, until};

use crate::stage::*;

const REBUILD: Operation = Operation::RebuildRegistry { without: Vec::new() };

/// It is the finale that demands the three.
#[test]
fn a_put_that_was_read_but_never_acknowledged_gets_three_copies() {
    holds(async |stage| {
        let _commit = stage.hold(WRITER, [C], "Commit");
        let _record = stage.hold_change(WRITER, "MarkBehind");
        let put = stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await;
        let _cut = stage.cut(READER, [C]);
        let read = stage.client(READER).get(KEY).await;
        assert!(put.is_err());
        assert_eq!(read.map(|value| value.map(|value| value.size_bytes)), Ok(Some(200)));
        Ok(())
    });
}

#[test]
fn a_node_that_was_down_since_the_backup_does_not_go_on_from_a_restored_registry() {
    let counters = holds(async |stage| {
        stage.let_reports_pass().await;
        stage.machine(C).crash(Crash::Power);
        let backup = stage.registry.backup();
        stage.put().await?;
        stage.registry.restore(backup);
        sleep(ms(100)).await;
        stage.machine(C).start();
        stage.probe().await;
        assert_eq!(stage.machine(C).replicas().len(), 0);
        Ok(())
    });
    assert_eq!(counters.get("excused: a restored registry passed for current"), 0);
}

#[test]
fn a_registry_is_not_rebuilt_from_an_older_map_while_the_newest_is_cut_off_from_it() {
    holds(async |stage| {
        let deaf = [A, B, C, READER].map(|node| stage.isolate(node));
        let mark = Change::MarkBehind { disk: stage.disk(C).id };
        let writer = stage.machine(WRITER);
        writer.perform(async |host| host.node().propose(mark).await.is_ok()).await;
        until("only the writer knows", || !stage.disk(C).behind.is_empty()).await?;
        stage.registry.restore(State::default());
        let _cut = stage.cut(WRITER, [REGISTRY]);
        drop(deaf);
        assert!(stage.operate(READER, REBUILD).await.is_err());
        Ok(())
    });
}

#[test]
fn a_get_that_hears_of_a_new_epoch_does_not_wait_for_a_silent_replica() {
    holds(async |stage| {
        let _stale = stage.cut(REGISTRY, [WRITER, B]);
        let _silent = stage.hold(WRITER, [C], "");
        stage.order(Operation::Split).await?;
        sleep(ms(20)).await;
        let get = stage.client(WRITER).hanging_up_after(ms(500)).get(KEY).await;
        assert!(get.is_ok(), "{get:?}");
        Ok(())
    });
}

/// The members are left just as if B had silently lost an acknowledged put (limit 2). Doubting B
/// and C for having crashed would close that limit, and lose this key to a single bad sector.
#[test]
fn a_failed_put_that_rots_while_the_other_members_are_down_does_not_cost_the_value_before() {
    holds(async |stage| {
        let commits = stage.hold(WRITER, [B, C], "Commit");
        let put = stage.client(WRITER).hanging_up_after(ms(500)).put(KEY, 200).await;
        assert!(put.is_err());
        for node in [WRITER, B, C] {
            stage.machine(node).crash(Crash::Power);
        }
        drop(commits);
        sleep(ms(100)).await;

        let (replica, key) = (stage.machine(A).replicas().remove(0), stage.store_key(KEY));
        let stat = stage.machine(A).perform(move |_| replica.store.stat(key)).await;
        let stray = stat.and_then(|stat| stat.ok()??.object).expect("the put reached A");
        assert_eq!(stray.size_bytes, 200);
        stage.machine(A).drives()[0].disk().flip_bit(stray.position + 100);

        [B, C].into_iter().for_each(|node| stage.machine(node).start());
        stage.until_whole().await?;
        let _cut = stage.cut(READER, [A]);
        let read = stage.client(READER).get(KEY).await;
        assert_eq!(read.map(|value| value.map(|value| value.size_bytes)), Ok(Some(100)));
        Ok(())
    });
}
