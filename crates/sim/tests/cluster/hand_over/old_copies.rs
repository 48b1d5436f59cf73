//! What an old disk has must not undo anything that has happened without it.

use cairn_disk::Image;
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, trace};
use cairn_sim::cluster::{ms, until};

use crate::protocol::answered_writes::expect_for_good;
use crate::stage::*;

/// The client of a put hangs up while its commits to `held` are still on their way.
async fn abandon_a_put(stage: &Stage, held: [NodeId; 2]) -> Hold {
    let commits = stage.hold(WRITER, held, "Commit");
    assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
    commits
}

/// Deletes [`KEY`], and waits until the members have dropped the tombstone.
pub async fn delete_without_trace(stage: &Stage) -> Played {
    stage.client(WRITER).delete(KEY).await.expect("all are well");
    stage.raise_the_floor().await?;
    sleep(stage.layout.upkeep.seal_every).await;
    Ok(())
}

/// Puts a blank disk in the place of A's, and gives what is on the one that was taken out.
async fn replace_a(stage: &Stage) -> Result<Image, Violation> {
    let (image, old) = (stage.snapshot(A), stage.disk(A).id);
    stage.wipe(A);
    until("it is replaced", || !stage.holders(KEY).contains(&old)).await?;
    stage.until_whole().await.map(|()| image)
}

/// Starts D with a lost disk that has `image`, and waits until that has been handed over.
pub async fn plug_in(stage: &Stage, image: Image) -> Played {
    let before = trace::counted("lost-disk-redundant");
    stage.add_machine(1);
    stage.bring_back(D, image);
    until("it is handed over", || trace::counted("lost-disk-redundant") > before).await
}

#[test]
fn a_failed_put_on_one_member_does_not_make_an_old_member_keep_a_deleted_value() {
    holds(async |stage| {
        let image = stage.snapshot(A);
        delete_without_trace(&stage).await?;
        let _unshared = [A, C].map(|node| stage.hold(node, [B], "Probe"));
        let _lost = abandon_a_put(&stage, [A, C]).await;
        let _ungathered = [A, C].map(|node| stage.hold(node, [B], "Compare"));
        let opened_at = stage.disk(A).opened_at;
        stage.bring_back(A, image);
        let is_back =
            |disk: cairn_map::Disk| disk.opened_at > opened_at && disk.unsynced.is_empty();
        until("A has caught up with C", || is_back(stage.disk(A))).await?;
        let _unasked = stage.cut(READER, [B]);
        stage.client(READER).get(KEY).await.ok();
        Ok(())
    });
}

#[test]
fn a_failed_put_on_one_member_does_not_make_a_lost_disk_hand_over_a_deleted_value() {
    holds(async |stage| {
        let image = replace_a(&stage).await?;
        delete_without_trace(&stage).await?;
        // The member in the first seat is the one that is asked.
        let nodes = stage.holders(KEY).into_iter().map(|disk| stage.map().seated(disk).node);
        let [first, second, third] = nodes.collect::<Vec<_>>()[..] else { panic!("it is moving") };
        let _unshared = [second, third].map(|node| stage.hold_rounds(node));
        let _lost = abandon_a_put(&stage, [second, third]).await;
        plug_in(&stage, image).await?;
        let _unasked = stage.cut(READER, [first]);
        stage.client(READER).get(KEY).await.ok();
        Ok(())
    });
}

#[test]
fn an_old_member_does_not_keep_a_deleted_value_on_the_word_of_one_that_has_gone_back_since() {
    holds(async |stage| {
        let images = [A, B].map(|node| stage.snapshot(node));
        let [image_of_a, image_of_b] = images;
        delete_without_trace(&stage).await?;
        let question = stage.hold(A, [B], "LookUp");
        stage.bring_back(A, image_of_a);
        stage.until_caught(&question, 1).await?;
        // B has the value again, and has yet to find out that it was deleted.
        let uninformed = stage.hold(B, [C], "");
        stage.bring_back(B, image_of_b);
        until("B is open", || !stage.machine(B).replicas().is_empty()).await?;
        question.release();
        sleep(ms(1000)).await;
        drop(uninformed);
        expect_for_good(&stage, None).await
    });
}
