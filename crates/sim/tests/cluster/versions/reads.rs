//! A get of a name finds a version that was current, however unequal the members are.

use cairn_cluster::ListQuery;
use cairn_sim::cluster::machinery::Timing;
use cairn_sim::cluster::machinery::executor::sleep;

use super::*;

/// Nothing that the writer finds out about `node` makes it send what that lacks.
fn leave_behind(stage: &Stage, node: NodeId) -> [Hold; 2] {
    [stage.hold_change(node, "BeginRound"), stage.hold(WRITER, [node], "Unfinished")]
}

/// A get hears from A at once, from B only after `meanwhile`, and from C not at all.
async fn get_across(stage: &Stage, what: &'static str, meanwhile: impl Future) -> Played {
    let (_never, late) = (stage.hold(READER, [C], ""), stage.hold(READER, [B], what));
    let get = stage.client(READER).get(KEY);
    stage.until_caught(&late, 1).await?;
    sleep(ms(20)).await;
    meanwhile.await;
    late.release();
    get.await.expect("A and B answer");
    Ok(())
}

#[test]
fn a_version_that_one_get_has_passed_as_deleted_is_passed_by_the_next() {
    needs(Rule::WriteBackTombstones, async |stage| {
        let newest = stage.add().await;
        let commits = stage.hold_for(newest.id, [B, C], "Commit");
        drop(stage.client(WRITER).delete_version(KEY, newest.id));
        stage.until_caught(&commits, 2).await?;
        sleep(ms(50)).await;
        stage.probe().await;
        commits.release();
        Ok(())
    });
}

#[test]
fn a_get_finds_a_version_beneath_one_that_its_only_holder_in_reach_takes_for_current() {
    needs(Rule::AskDeeper, async |stage| {
        let _unaware = (leave_behind(&stage, A), stage.hold_rounds(C));
        let (older, newer) = (stage.add_without(A).await, stage.add().await);
        let _commit = stage.hold_for(newer.id, [C], "Commit");
        stage.erase(newer.id).await;
        let _unheard = (stage.hold(READER, [B], "Scan"), stage.hold(READER, [C], "Pull"));
        stage.until_current(Ok(Some(older.value))).await
    });
}

#[test]
fn a_get_that_misses_a_put_and_sees_a_later_delete_does_not_show_what_lies_beneath_both() {
    needs(Rule::SecondLook, async |stage| {
        let _unaware = leave_behind(&stage, B);
        stage.add_without(B).await;
        let (_beneath, current, top) = (stage.add().await, stage.add().await, stage.add().await);
        stage.erase(top.id).await;
        let replace = async {
            stage.add_without(B).await;
            stage.erase(current.id).await;
        };
        get_across(&stage, "Scan", replace).await
    });
}

#[test]
fn a_get_does_not_show_tags_that_a_version_got_after_it_ceased_to_be_current() {
    needs(Rule::SecondLookAtChangedTags, async |stage| {
        let _unaware = leave_behind(&stage, B);
        // A get that has to put C on record as behind starts over.
        let _behind = stage.hold_change(C, "BeginRound");
        stage.add_without(C).await;
        stage.add_without(B).await;
        let current = stage.add().await;
        let cover_and_tag = async {
            stage.add_without(B).await;
            stage.client(WRITER).tag_version(KEY, Some(current.id)).await.expect("all is well");
        };
        get_across(&stage, "", cover_and_tag).await
    });
}

/// `read` finds a failed put of the null version on A. Before it has written that back, another
/// version is put, and a get by id still finds the null version before it.
async fn write_back_beneath_a_put<F: Future<Output = Result<T, Error>>, T>(
    stage: &Stage,
    read: impl FnOnce() -> F,
) -> Played {
    let _rounds = [A, B, C].map(|node| stage.hold_change(node, "BeginRound"));
    stage.set_mode(Versioning::Suspended).await;
    stage.put_without(C).await?;
    let before = stage.by_id(VersionId::Null).await;
    drop(stage.fail_put([B, C]).await);
    stage.set_mode(Versioning::Enabled).await;
    let (_cut, repair) = (stage.cut(READER, [C]), stage.hold(READER, [B], "Pull"));
    let read = read();
    stage.until_caught(&repair, 1).await?;
    let _cut = stage.cut(WRITER, [A]);
    stage.add().await;
    let null = Address { name: KEY, version_id: Some(VersionId::Null) };
    assert_eq!(stage.client(WRITER).get(null).await, before);
    repair.release();
    read.await.expect("A and B answer");
    Ok(())
}

#[test]
fn a_get_does_not_show_a_null_version_that_landed_beneath_a_newer_one() {
    needs(Rule::SecondLook, async |stage| {
        write_back_beneath_a_put(&stage, || stage.client(READER).get(KEY)).await
    });
}

#[test]
fn a_listing_does_not_show_a_null_version_that_landed_beneath_a_newer_one() {
    needs(Rule::SecondLook, async |stage| {
        let query = ListQuery { limit: 100, ..ListQuery::default() };
        write_back_beneath_a_put(&stage, || stage.client(READER).list(query)).await
    });
}

#[test]
fn a_failed_put_that_a_get_has_shown_is_on_two_disks_though_a_newer_one_lies_elsewhere() {
    needs(Rule::ExactHolders, async |stage| {
        let _rounds = [A, B, C].map(|node| stage.hold_change(node, "BeginRound"));
        stage.add_without(C).await;
        drop(stage.fail_put([A, C]).await);
        drop(stage.fail_put([B, C]).await);
        let (repair, late) = (stage.hold(READER, [A, B, C], "Pull"), stage.hold(READER, [A], ""));
        let get = stage.client(READER).hanging_up_after(ms(500)).get(KEY);
        stage.until_caught(&repair, 1).await?;
        late.release();
        get.await.ok();
        drop(repair);
        let _cut = stage.cut(READER, [B]);
        until_nothing(async || stage.listed().await.err().map(|it| it.to_string())).await
    });
}

#[test]
fn a_later_page_does_not_call_an_old_null_version_the_latest_because_a_new_one_is() {
    holds_once_enabled(async |stage| {
        stage.add().await;
        stage.set_mode(Versioning::Suspended).await;
        let asks_for_the_top = |text: String| text.starts_with("Stat") && text.contains("\\x10key");
        let late = stage.network.hold(move |it| it.from == READER && asks_for_the_top((it.text)()));
        let replace = async {
            stage.until_caught(&late, 2).await?;
            sleep(ms(20)).await;
            stage.put().await.map(|()| late.release())
        };
        let client = stage.client(READER);
        let (listing, replaced) = futures::join!(client.list_versions(KEY, 1), replace);
        assert_eq!(listing.map(|it| it[KEY].len()), Ok(2));
        replaced
    });
}

fn get_beside_the_flush_of_a_newer_version(is_beneath_a_tombstone: bool) {
    let on_hard_disks = |layout: &mut Layout| {
        with_versions(layout);
        // A read of the bytes would queue behind the flush.
        layout.config.cache_bytes = 1 << 16;
        (layout.timing, layout.store.rotational) = (Timing::Hdd, true);
    };
    let scene = async move |stage: Stage| {
        let current = stage.add().await;
        if is_beneath_a_tombstone {
            stage.erase(stage.add().await.id).await;
        }
        sleep(ms(1000)).await;
        for node in [A, B, C] {
            stage.machine(node).drives()[0].stick_flushes(ms(900));
        }
        let put = stage.client(WRITER).put(KEY, 100);
        sleep(ms(100)).await;
        let found = stage.current().await.expect("all is well");
        let is_unflushed = stage.requests_in_flight() == 1;
        let put = put.await;
        assert!(found == Some(current.value) || found.map(Ok) == Some(put), "it found {found:?}");
        assert!(found == Some(current.value) && is_unflushed, "the get waited for the flush");
        stage.until_current(put.map(Some)).await
    };
    holds_with(on_hard_disks, enabled(scene));
}

#[test]
fn on_hard_disks_a_get_does_not_wait_for_the_flush_of_a_newer_version() {
    get_beside_the_flush_of_a_newer_version(false);
}

#[test]
#[should_panic(expected = "all say: the get waited for the flush")]
fn known_issue_a_get_beneath_a_deleted_version_waits_for_the_flush_of_a_newer_one() {
    get_beside_the_flush_of_a_newer_version(true);
}
