//! A backup is taken one node at a time, so its images are not of one instant.

use cairn_cluster::Operation;
use cairn_disk::Image;
use cairn_map::registry::State;
use cairn_map::{Disk, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Crash, Files, Layout, ms, until};

use crate::hand_over::old_copies::delete_without_trace;
use crate::stage::*;

/// What becomes of the nodes' folders in a restore. Unless they are kept, the registry is lost too.
#[derive(Clone, Copy, PartialEq)]
enum Folders {
    Kept,
    Restored,
    /// From before the first image, as the copies of the map on the disks may be.
    Older,
}

struct Backup {
    images: Vec<(NodeId, Image)>,
    /// Each as of the start, and as of its node's image.
    folders: Vec<[Files; 2]>,
    /// The objects that are in no image.
    lacking: Vec<String>,
}

impl Backup {
    async fn begin(stage: &Stage) -> Result<Self, Violation> {
        come_to_rest(stage).await?;
        let folders =
            stage.machines().iter().map(|it| [(); 2].map(|()| it.folder().files())).collect();
        Ok(Self { images: Vec::new(), folders, lacking: stage.names() })
    }

    /// Stops each node for as long as a slow copy takes.
    async fn add(&mut self, stage: &Stage, nodes: impl IntoIterator<Item = u32>) -> Played {
        for node in nodes.into_iter().map(NodeId) {
            let machine = stage.machine(node);
            machine.stop().await;
            self.images.push((node, stage.snapshot(node)));
            self.folders[node.0 as usize - 1][1] = machine.folder().files();
            let image = machine.drives()[0].contents();
            self.lacking.retain(|name| image.autopsy().stat(&stage.store_key(name)).is_none());
            sleep(ms(8000)).await;
            machine.start();
            come_to_rest(stage).await?;
        }
        Ok(())
    }

    async fn restore(self, stage: &Stage, folders: Folders) -> Played {
        for (machine, [older, files]) in stage.machines().iter().zip(self.folders) {
            machine.crash(Crash::Power);
            match folders {
                Folders::Kept => {}
                Folders::Restored => machine.folder().replace(files),
                Folders::Older => machine.folder().replace(older),
            }
        }
        self.images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        if folders != Folders::Kept {
            stage.registry.restore(State::default());
        }
        stage.machines().iter().for_each(|it| it.start());
        if folders == Folders::Kept { Ok(()) } else { stage.order(REBUILD).await }
    }

    /// Until an operator accepts the loss, no node may say that a lost object does not exist.
    async fn restore_and_expect_errors(self, stage: &Stage, folders: Folders) -> Played {
        let lacking = self.lacking.clone();
        self.restore(stage, folders).await?;
        for node in stage.machines().iter().map(|it| it.id).cycle().take(40) {
            for name in &lacking {
                let answer = stage.client(node).hanging_up_after(ms(500)).get(name).await;
                assert!(answer.is_err(), "a lost object is answered with {answer:?}");
            }
            sleep(ms(300)).await;
        }
        let is_in_doubt = |name: &String| {
            let map = stage.map();
            map.doubted().any(|id| id == stage.partition(&map, name))
        };
        until("they are in doubt", || lacking.iter().all(is_in_doubt)).await
    }
}

async fn come_to_rest(stage: &Stage) -> Played {
    sleep(ms(3000)).await;
    stage.until_whole().await?;
    let is_at_rest = || {
        let map = stage.map();
        map.moving().next().is_none() && map.disks().all(|it| it.leftover.is_empty())
    };
    until("nothing moves", is_at_rest).await
}

fn seven_nodes(layout: &mut Layout) {
    (layout.nodes, layout.upkeep.first_nodes, layout.upkeep.partitions_per_disk) = (7, 7, 12);
}

/// Also says whether `status` would show a move meanwhile.
async fn back_up_in_turn(stage: &Stage) -> Result<(Backup, bool), Violation> {
    for number in 0..60 {
        stage.client(WRITER).put(&number.to_string(), 10).await.expect("all is well");
    }
    let mut backup = Backup::begin(stage).await?;
    let before = stage.map().last_seated_at();
    backup.add(stage, 1..=7).await?;
    Ok((backup, stage.map().last_seated_at() != before))
}

#[test]
fn a_backup_during_which_nobody_is_given_up_has_every_object() {
    holds_with(seven_nodes, async |stage| {
        let (backup, has_moved) = back_up_in_turn(&stage).await?;
        assert!(backup.lacking.is_empty() && !has_moved);
        backup.restore(&stage, Folders::Kept).await?;
        sleep(ms(10_000)).await;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_whole().await?;
        for name in stage.names() {
            assert!(matches!(stage.client(READER).get(&name).await, Ok(Some(_))), "{name}");
        }
        Ok(())
    });
}

#[test]
fn a_backup_that_outlasts_the_rebuild_timeout_shows_moves_and_gives_errors_for_what_it_lacks() {
    let impatient = |layout: &mut Layout| {
        seven_nodes(layout);
        layout.upkeep.rebuild_after = ms(2000);
    };
    for folders in [Folders::Kept, Folders::Restored] {
        let counters = holds_with(impatient, async move |stage| {
            let (backup, has_moved) = back_up_in_turn(&stage).await?;
            assert!(has_moved);
            if backup.lacking.is_empty() {
                return Ok(());
            }
            trace::count("incomplete backups");
            backup.restore_and_expect_errors(&stage, folders).await
        });
        assert!(counters.get("incomplete backups") > 0);
    }
}

/// The newcomers are copied before it moves to them, and its first members after it has left.
fn restore_what_lacks_a_partition(folders: Folders) {
    holds(async move |stage| {
        let (old, newcomers) = (stage.holders(KEY), D.0..D.0 + 3);
        for _ in newcomers.clone() {
            stage.add_newcomer().await?;
        }
        let mut backup = Backup::begin(&stage).await?;
        backup.add(&stage, newcomers).await?;
        stage.order(Operation::Drain(old)).await?;
        let has_left = |disk: &Disk| !disk.draining || disk.partitions.is_empty();
        until("they have left", || stage.map().disks().all(has_left)).await?;
        come_to_rest(&stage).await?;
        backup.add(&stage, A.0..=C.0).await?;
        assert_eq!(backup.lacking, [KEY]);
        backup.restore_and_expect_errors(&stage, folders).await
    });
}

#[test]
fn a_partition_that_is_in_no_image_gives_errors_after_a_restore() {
    restore_what_lacks_a_partition(Folders::Kept);
    restore_what_lacks_a_partition(Folders::Restored);
}

#[test]
fn members_that_have_left_a_partition_do_not_answer_for_its_lost_keys() {
    restore_what_lacks_a_partition(Folders::Older);
}

/// [`KEY`] is deleted after A's image, and before those of B and C. D has no seat.
fn restore_a_backup_with_a_delete(is_d_last: bool) {
    holds(async move |stage| {
        stage.add_newcomer().await?;
        let mut backup = Backup::begin(&stage).await?;
        backup.add(&stage, (!is_d_last).then_some(D.0).into_iter().chain([A.0])).await?;
        delete_without_trace(&stage).await?;
        backup.add(&stage, [B.0, C.0]).await?;
        stage.raise_the_floor().await?;
        backup.add(&stage, is_d_last.then_some(D.0)).await?;
        backup.restore(&stage, Folders::Restored).await?;
        sleep(ms(10_000)).await;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_whole().await?;
        let found = stage.client(READER).get(KEY).await;
        assert!(!matches!(found, Ok(Some(_))), "the deleted value is back");
        assert!(found != Err(cairn_cluster::Error::PossiblyStale), "the delete is disputed");
        assert_eq!(found, Ok(None));
        Ok(())
    });
}

#[test]
fn a_delete_during_a_backup_holds_if_the_last_image_is_of_one_of_its_members() {
    restore_a_backup_with_a_delete(false);
}

#[test]
#[should_panic(expected = "all say: the delete is disputed")]
fn known_issue_a_delete_during_a_backup_is_disputed_if_the_last_image_is_of_another_node() {
    restore_a_backup_with_a_delete(true);
}
