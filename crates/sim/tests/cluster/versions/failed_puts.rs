//! A put that failed does not turn up after a claim that found it absent.

use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::until;

use super::*;

/// Puts another version and deletes that again. Gives what is current then.
async fn retry_and_erase(stage: &Stage) -> Result<Option<Value>, Error> {
    let client = stage.client(READER);
    client.put(KEY, 200).await.expect("two members are well");
    let id = client.known_ids(KEY).pop().expect("it was just told");
    client.delete_version(KEY, id).await.expect("all members are well");
    Ok(stage.current().await.expect("two members are well"))
}

#[test]
fn a_failed_put_does_not_appear_after_its_retry_has_been_erased() {
    for rule in [Rule::SettleBeforeDeletes, Rule::RememberEveryPut] {
        needs(rule, async |stage| {
            let late = stage.fail_put([A, B, C]).await;
            let before = retry_and_erase(&stage).await;
            late.release();
            stage.probe().await;
            stage.until_current(before).await
        });
    }
}

#[test]
fn a_failed_put_does_not_cover_a_later_conditional_one() {
    needs(Rule::SettleBeforeConditions, async |stage| {
        let late = stage.fail_put([A, B, C]).await;
        let later = stage.client(READER).put_if(KEY, 300, stage.unchanged().await).await;
        late.release();
        stage.probe().await;
        stage.until_current(Ok(Some(later.expect("all is well")))).await
    });
}

#[test]
fn a_former_member_does_not_bring_a_failed_put_whose_retry_has_been_erased() {
    needs(Rule::VetHandOversByName, async |stage| {
        stage.add_newcomer().await?;
        drop(stage.fail_put([B, C]).await);
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        let before = retry_and_erase(&stage).await;
        drop(away);
        sleep(ms(2000)).await;
        stage.probe().await;
        stage.until_current(before).await
    });
}

/// A returns with a failed put when only B votes: C has been rolled back, and D has crashed.
async fn hand_over_to_one_voter(stage: &Stage, voter_is_behind: bool) -> Played {
    stage.add_newcomer().await?;
    let image = stage.snapshot(C);
    drop(stage.fail_put([B, C]).await);
    let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
    stage.give_up(A).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    let later = stage.client(READER).put_if(KEY, 300, stage.unchanged().await).await;
    let no_rounds = [B, C, D].map(|node| stage.hold_rounds(node));
    if voter_is_behind {
        let _cut = stage.cut(WRITER, [B]);
        stage.client(WRITER).put("another", 100).await.expect("two members are well");
    }
    stage.bring_back(C, image);
    stage.restart(D);
    until("only B votes", || [C, D].iter().all(|&it| !stage.disk(it).unsynced.is_empty())).await?;
    drop(away);
    sleep(ms(3000)).await;
    no_rounds.into_iter().for_each(|it| it.release());
    stage.probe().await;
    stage.until_current(Ok(Some(later.expect("all members are well")))).await
}

#[test]
fn nor_does_it_bring_one_over_a_conditional_put_while_only_one_member_votes() {
    needs(Rule::VetHandOversByName, async |stage| hand_over_to_one_voter(&stage, false).await);
}

#[test]
#[should_panic(expected = "is not linearizable")]
fn known_issue_a_failed_put_covers_a_conditional_one_if_the_only_voter_is_behind() {
    holds_once_enabled(async |stage| hand_over_to_one_voter(&stage, true).await);
}

#[test]
fn with_a_member_away_a_failed_put_holds_up_deletes_by_id_only_until_it_returns() {
    holds_once_enabled(async |stage| {
        drop(stage.fail_put([B, C]).await);
        let away = stage.isolate(A);
        let retry = stage.add().await;
        assert_eq!(stage.current().await, Ok(Some(retry.value)));
        assert!(stage.client(WRITER).delete_version(KEY, retry.id).await.is_err());
        drop(away);
        stage.until_whole().await?;
        stage.erase(retry.id).await;
        assert_eq!(stage.by_id(retry.id).await, Ok(None));
        Ok(())
    });
}
