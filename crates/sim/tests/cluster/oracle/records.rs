//! The oracle itself: the map may go back on a level or a removal only for a cause.

use cairn_cluster::notes::{CatalogPiece, Note};
use cairn_map::{CatalogEntry, Change, Level};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Excuse, ms};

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

#[test]
fn a_bucket_that_comes_back_for_no_cause_is_caught() {
    is_caught("went back on the removal of albums", async |stage, plants| {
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
