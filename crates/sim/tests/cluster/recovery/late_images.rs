//! The registry is rebuilt over disks with no timeline, and an image of another history then turns up.

use cairn_cluster::Operation;
use cairn_map::registry::State;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{ms, until};

use super::forgotten_floors::{folders, go_back};
use super::registry_runs::{Backup, FOUNDERS, expect_service, serves, start};
use super::two_histories::{
    diverged, expect_divergence, forget_timeline, pass_epochs, put_at_once, put_notes_back,
};
use crate::stage::*;

/// The first history has a put, and is lost in a restore. The second has a later put, under an earlier
/// release. The registry is then rebuilt from the first one's folders and the second one's disks.
async fn bring_an_image_of_the_copys_history(stage: Stage) -> Played {
    let backup = Backup::with_drives_of(&stage, &[A, B, C]).await;
    let landmark = backup.registry.head().expect("it has a log").into();
    pass_epochs(&stage, 50);
    stage.restart(A);
    until("it serves", || serves(&stage, A)).await?;
    stage.until_whole().await?;
    stage.put().await?;
    let of_the_first = folders(&stage).await;
    forget_timeline(&stage, A).await;
    let image = stage.snapshot(A);

    let with_memory = backup.registry.clone();
    backup.restore(&stage);
    stage.registry.turn_back(with_memory);
    start(&stage, FOUNDERS);
    let later = put_at_once(&stage).await?;
    stage.until_whole().await?;
    let quiet = [A, B, C].map(|node| stage.isolate(node));
    sleep(ms(1000)).await;
    for node in [A, B, C] {
        put_notes_back(&stage, node, landmark).await;
        forget_timeline(&stage, node).await;
    }
    drop(quiet);
    let own = stage.snapshot(A);

    go_back(&stage, State::default(), &of_the_first);
    start(&stage, FOUNDERS);
    stage.order(REBUILD).await?;
    let is_judged = |node| serves(&stage, node) || diverged(&stage).contains(&node);
    until("each disk is judged", || [A, B, C].into_iter().all(is_judged)).await?;
    sleep(ms(5000)).await;
    stage.bring_back(A, image);
    sleep(ms(10_000)).await;
    let key = stage.store_key(KEY);
    let has_it = |node| {
        let read = stage.machine(node).drives()[0].contents().autopsy().read(&key);
        read.is_some_and(|it| it.1 == later.bytes(0..later.size_bytes).to_vec())
    };
    if ![B, C].into_iter().all(has_it) {
        return Err(Violation("a later put is undone".into()));
    }
    expect_divergence(&stage, &[B, C]).await?;

    // Without that image, the operator's word is true.
    stage.roll_back(A, 0, own);
    stage.order(Operation::SetNeverRestored(true)).await?;
    [A, B, C].into_iter().for_each(|node| stage.restart(node));
    until("all serve", || [A, B, C].into_iter().all(|node| serves(&stage, node))).await?;
    stage.order(Operation::AcceptSurvivors).await?;
    expect_service(&stage, later).await
}

#[test]
fn a_late_image_of_another_history_undoes_no_put_on_disks_of_an_earlier_release() {
    holds_uncached(bring_an_image_of_the_copys_history);
}
