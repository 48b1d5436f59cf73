//! The oracle itself: the map may go back on a level or a removal only for a cause.

use std::rc::Rc;

use cairn_cluster::notes::{CatalogPiece, Note};
use cairn_map::{CatalogEntry, Change, Level, Versioning};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Excuse, Layout, World, ms, script};

use super::planted_faults::{erase, is_caught};
use crate::operation::upgrades::{old_release, raise, upgrade};
use crate::stage::*;

/// The level is raised, and the registry and every folder go back to before that. So do the drives, unless
/// their nodes are to erase the record.
async fn forget_the_level(stage: Stage, nodes_erase_it: bool) -> Played {
    upgrade(&stage, &[A, B, C]).await?;
    stage.let_reports_pass().await;
    let (registry, images) = (stage.registry.backup(), [A, B, C].map(|it| stage.snapshot(it)));
    let folders = Vec::from_iter(stage.machines().iter().map(|it| it.folder().files()));
    raise(&stage).await?;
    sleep(ms(500)).await;
    let record =
        postcard::to_stdvec(&CatalogEntry::Level(Level::LATEST)).expect("it is plain data");
    for (node, image) in [A, B, C].into_iter().zip(images) {
        match nodes_erase_it {
            true => erase(&stage, node, &CatalogPiece::key(&record.clone().into())).await,
            false => stage.roll_back(node, 0, image),
        }
    }
    stage.machines().iter().for_each(|it| it.crash(Crash::Power));
    stage.registry.restore(registry);
    for (machine, files) in stage.machines().into_iter().zip(folders) {
        machine.folder().replace(files);
        machine.start();
    }
    Ok(())
}

#[test]
fn a_level_may_be_forgotten_if_faults_take_every_record_of_it() {
    let counters = holds_with(old_release, async |stage| forget_the_level(stage, false).await);
    assert!(counters.get(Excuse::LostWithoutRecord.counter()) > 0, "{counters}");
}

#[test]
fn but_not_if_the_nodes_erase_theirs() {
    let summary = play(old_release, async |stage| forget_the_level(stage, true).await);
    let is_it =
        |(_, Violation(it)): &&(u64, Violation)| it.contains("went back from feature level");
    assert_eq!(summary.violations.iter().filter(is_it).count() as u64, summary.runs, "{summary}");
}

/// The nodes start with no drives, and `change` is acknowledged. The registry and every folder then go back
/// to before it. The drives come last, and a put is made.
fn forget_before_there_are_drives(change: impl AsyncFn(&Rc<World>) + Copy + Sync + 'static) {
    let layout = || Layout {
        drives: 0,
        from_birth: true,
        has_versions: true,
        first_level: Level::FIRST,
        ..Layout::plain(3)
    };
    let scene = async move |world: Rc<World>| {
        let machines = world.machines();
        machines.iter().for_each(|it| it.install(Level::LATEST));
        machines.iter().for_each(|it| it.crash(Crash::Process));
        machines.iter().for_each(|it| it.start());
        sleep(ms(3000)).await;
        let registry = world.registry.backup();
        let folders = Vec::from_iter(machines.iter().map(|it| it.folder().files()));
        change(&world).await;
        machines.iter().for_each(|it| it.crash(Crash::Power));
        world.registry.restore(registry);
        for (machine, files) in machines.iter().zip(folders) {
            machine.folder().replace(files);
            machine.add_drive();
            machine.start();
        }
        world.until_whole().await?;
        world.client(A).put(KEY, 100).await.expect("all is well");
        Ok(())
    };
    let played = campaign(8).run(|run| script(run, layout, scene).map(|it| it.counters));
    let runs = played.runs;
    assert_eq!(played.expect_no_violation().get(Excuse::LostWithoutRecord.counter()), runs);
}

#[test]
fn a_level_that_was_raised_before_there_were_drives_may_be_forgotten() {
    forget_before_there_are_drives(async |world| {
        assert_eq!(world.raise_level(A).await, Some(Ok((Level::FIRST, Level::LATEST))));
    });
}

#[test]
fn so_may_a_mode_of_versioning() {
    forget_before_there_are_drives(async |world| {
        world.client(A).set_versioning(Versioning::Enabled).await.expect("all is well");
    });
}

#[test]
fn a_bucket_that_comes_back_unasked_is_caught_even_after_a_restore() {
    is_caught("nobody had asked for ReviveBucket", async |stage, plants| {
        stage.let_reports_pass().await;
        stage.registry.restore(Default::default());
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        let writer = stage.client(WRITER);
        let bucket = writer.find_or_create_bucket("albums").await.expect("all is well");
        writer.in_bucket(bucket.clone()).remove_bucket().await.expect("it is empty");
        if plants {
            let (name, grouping_depth) = (bucket.name.clone(), bucket.grouping_depth);
            let change =
                Change::ReviveBucket { bucket: bucket.id, name, created_ms: 0, grouping_depth };
            stage.machine(WRITER).perform(async |it| it.node().propose(change).await.is_ok()).await;
        }
        Ok(())
    });
}

#[test]
fn a_value_of_a_removed_bucket_that_is_erased_unasked_is_caught() {
    is_caught("which the members lack", async |stage, plants| {
        let (bucket, _) = crate::buckets::catalogs::put_unaware_of_a_removal(&stage, &[]).await;
        crate::buckets::kept_values::expect_kept(&stage, bucket).await?;
        for node in [A, B, C].into_iter().filter(|_| plants) {
            let machine = stage.machine(node);
            let replica = machine.replicas().remove(0);
            let erase = machine.perform(async move |_| {
                let page = replica.store.scan(cairn_cluster::key::bucket_start(bucket), None, 1);
                let (key, stat) = page.await.expect("it is sound").entries.remove(0);
                replica.store.forget(key, stat.version).await.is_ok()
            });
            assert_eq!(erase.await, Some(true));
        }
        if plants { Ok(()) } else { stage.revive(bucket).await }
    });
}
