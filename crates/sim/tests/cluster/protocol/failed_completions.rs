//! A completion that is cut short either makes its object once, or leaves its upload open.

use cairn_bench::history::Condition;
use cairn_cluster::Error;
use cairn_cluster::key::{self, Kind};
use cairn_map::{Change, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::{Hold, Message};
use cairn_sim::cluster::{Layout, Upload, ms, until};
use cairn_store::Key;

use crate::stage::*;

const NEW: &str = "new";

/// So that no sweep finishes a claim before the floor has passed it.
fn with_rare_sweeps(layout: &mut Layout) {
    layout.config.sweep_every = ms(60_000);
}

async fn upload_one_part(stage: &Stage) -> Upload {
    let client = stage.client(READER);
    let mut upload = client.create_upload(NEW, 500).await.expect("all are well");
    client.put_part(&mut upload, 500).await.expect("all are well");
    upload
}

/// Holds back the writer's commits of the keys that start like `key`.
fn hold_commits_of(stage: &Stage, key: &Key) -> Hold {
    let commit = format!("Commit {{ key: {key:?}");
    let commit = commit.trim_end_matches('"').to_owned();
    stage.network.hold(move |it: &Message| it.from == WRITER && (it.text)().starts_with(&commit))
}

/// The writer dies when `held` has caught its commits.
async fn cut_short(stage: &Stage, upload: &Upload, held: &Hold) {
    let writer = stage.client(WRITER).hanging_up_after(ms(300));
    assert!(writer.complete_if(upload.clone(), Condition::Absent).await.is_err());
    assert!(held.caught() > 0);
    stage.restart(WRITER);
}

async fn expect_the_object_after_a_repeat(stage: &Stage, upload: Upload) -> Played {
    let repeat = stage.client(READER).complete_if(upload, Condition::Absent).await;
    match stage.client(READER).get(NEW).await {
        Ok(Some(_)) => Ok(()),
        found => Err(Violation(format!("the upload is lost: {repeat:?}, and then {found:?}"))),
    }
}

/// A write on an absent key steps from the floor, so any rise of that expires its claim.
#[test]
fn an_upload_is_not_lost_when_the_floor_rises_during_its_completion() {
    let with_no_upkeep = |layout: &mut Layout| {
        with_rare_sweeps(layout);
        layout.upkeep.seal_every = ms(8000);
    };
    holds_with(with_no_upkeep, async |stage| {
        let upload = upload_one_part(&stage).await;
        let seal = stage.map().members(PARTITION).expect("it is placed").epoch;
        let lost = hold_commits_of(&stage, &stage.store_key(NEW));
        cut_short(&stage, &upload, &lost).await;
        let change = Change::Seal { partition: PARTITION, seal };
        let reader = stage.machine(READER);
        reader.perform(async move |host| drop(host.node().propose(change).await)).await;
        let has_risen = || stage.map().partition(PARTITION).is_some_and(|it| it.floor >= seal);
        until("the floor rises", has_risen).await?;
        expect_the_object_after_a_repeat(&stage, upload).await
    });
}

#[test]
fn nor_when_its_claim_lies_until_the_floor_has_passed_it() {
    holds_with(with_rare_sweeps, async |stage| {
        let upload = upload_one_part(&stage).await;
        let lost = hold_commits_of(&stage, &stage.store_key(NEW));
        cut_short(&stage, &upload, &lost).await;
        stage.raise_the_floor().await?;
        stage.raise_the_floor().await?;
        expect_the_object_after_a_repeat(&stage, upload).await
    });
}

/// The object is written, but the upload's record is not deleted.
#[test]
fn a_repeated_completion_does_not_bring_back_an_object_whose_delete_has_been_forgotten() {
    holds_with_and_thanks_to(with_rare_sweeps, Rule::CompletionsBeforeFloors, async |stage| {
        let (upload, client) = (upload_one_part(&stage).await, stage.client(READER));
        let record = key::as_kind(&stage.store_key(NEW), Kind::Upload);
        let lost = hold_commits_of(&stage, &record);
        cut_short(&stage, &upload, &lost).await;
        assert!(matches!(client.get(NEW).await, Ok(Some(_))));
        client.delete(NEW).await.expect("all are well");
        for _ in 0..3 {
            stage.raise_the_floor().await?;
        }
        match (client.complete_if(upload, Condition::Absent).await, client.get(NEW).await) {
            (Err(Error::NoSuchUpload), Ok(None)) => Ok(()),
            other => Err(Violation(format!("{NEW} is not linearizable: {other:?}"))),
        }
    });
}
