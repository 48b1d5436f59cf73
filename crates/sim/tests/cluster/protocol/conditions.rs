//! Conditional writes, and the completion of uploads, when their steps are held back or cut short.

use cairn_bench::history::Condition;
use cairn_cluster::{Error, Operation};
use cairn_map::{Change, Epoch, Level, NodeId, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{Scheduling, sleep};
use cairn_sim::cluster::machinery::{Hold, Message, Timing, trace};
use cairn_sim::cluster::{Crash, Layout, Upload, ms, until};
use cairn_store::Stat;

use crate::protocol::answered_writes::{expect_for_good, fail_a_put};
use crate::regressions::rot_at_a;
use crate::stage::*;

impl Stage {
    pub async fn unchanged(&self) -> Condition {
        let found = self.client(READER).get(KEY).await.expect("all are well");
        found.map_or(Condition::Absent, |value| Condition::Is(value.id))
    }

    /// Holds back the writer's commits to `to` of the object itself, or of its claim.
    pub fn hold_commits<const N: usize>(&self, to: [NodeId; N], of_claim: bool) -> Hold {
        let object = format!("Commit {{ key: {:?}", self.store_key(KEY));
        self.network.hold(move |message: &Message| {
            let is_wanted = |text: String| match of_claim {
                true => text.starts_with("Commit") && !text.starts_with(&object),
                false => text.starts_with(&object),
            };
            message.from == WRITER && to.contains(&message.to) && is_wanted((message.text)())
        })
    }

    /// Has the horizon rise above every epoch so far, which takes two floors.
    async fn raise_floor(&self) -> Played {
        self.raise_floor_once().await?;
        self.raise_floor_once().await
    }

    async fn raise_floor_once(&self) -> Played {
        self.raise_floor_to(self.fence().await).await
    }

    /// Ends the partition's epoch, and gives the map's.
    pub async fn fence(&self) -> Epoch {
        let (partition, epoch) = (PARTITION, self.map().epoch());
        let reader = self.machine(READER);
        let fenced = reader.perform(async move |host| {
            host.node().propose(Change::Fence { partition, epoch }).await.ok();
            host.node().map().epoch()
        });
        fenced.await.expect("the reader runs")
    }

    pub async fn raise_floor_to(&self, seal: Epoch) -> Played {
        let reader = self.machine(READER);
        let sealed = reader.perform(async move |host| {
            host.node().propose(Change::Seal { partition: PARTITION, seal }).await.ok();
        });
        sealed.await.expect("the reader runs");
        until("the floor rises", || {
            self.map().partition(PARTITION).is_some_and(|it| it.floor >= seal)
        })
        .await
    }

    async fn upload(&self) -> Upload {
        let client = self.client(READER);
        let mut upload = client.create_upload(KEY, 500).await.expect("all are well");
        client.put_part(&mut upload, 500).await.expect("all are well");
        upload
    }

    /// The writer dies once `hold` has caught so many of its calls, which are lost.
    async fn kill_writer_at(&self, hold: Hold, count: usize) -> Played {
        self.until_caught(&hold, count).await?;
        sleep(ms(50)).await;
        self.machine(WRITER).crash(Crash::Power);
        Ok(())
    }
}

#[test]
fn of_two_writes_on_one_value_the_one_that_was_chosen_first_wins_though_its_commit_is_late() {
    holds_thanks_to(Rule::Claims, async |stage| {
        let (condition, late) = (stage.unchanged().await, stage.hold_commits([A, B, C], false));
        let first = stage.client(WRITER).put_if(KEY, 200, condition);
        stage.until_caught(&late, 3).await?;
        let _renewals = stage.hold(WRITER, [A, B, C], "Lock");
        stage.client(READER).put_if(KEY, 300, condition).await.ok();
        late.release();
        first.await.ok();
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_claim_that_arrives_after_a_later_one_was_carried_out_is_not_taken_for_chosen() {
    holds_thanks_to(Rule::ConfirmedClaims, async |stage| {
        let (condition, late) = (stage.unchanged().await, stage.hold_commits([A, B, C], true));
        let first = stage.client(WRITER).delete_if(KEY, condition);
        stage.until_caught(&late, 3).await?;
        let _renewals = stage.hold(WRITER, [A, B, C], "Lock");
        stage.client(READER).put_if(KEY, 300, condition).await.expect("the other has not written");
        late.release();
        first.await.ok();
        Ok(())
    });
}

#[test]
fn an_object_from_below_the_floor_can_be_replaced_deleted_and_created_again() {
    holds(async |stage| {
        for size_bytes in [Some(200), None, Some(300), None] {
            stage.raise_floor().await?;
            let (condition, client) = (stage.unchanged().await, stage.client(WRITER));
            let written = match size_bytes {
                Some(size_bytes) => client.put_if(KEY, size_bytes, condition).await.map(Some),
                None => client.delete_if(KEY, condition).await.map(|()| None),
            };
            assert_eq!(stage.client(READER).get(KEY).await, Ok(written.expect("all are well")));
        }
        Ok(())
    });
}

#[test]
fn a_claim_that_outlives_the_tombstone_of_its_object_does_not_bring_that_back() {
    holds_thanks_to(Rule::ClaimsExpire, async |stage| {
        let (condition, commits) = (stage.unchanged().await, stage.hold_commits([A, B, C], false));
        let put = stage.client(WRITER).put_if(KEY, 200, condition);
        stage.until_caught(&commits, 3).await?;
        // The claim is never freed, and nobody can take a ballot to sweep it.
        let _freeing = stage.hold_commits([A, B, C], true);
        let sweeps = [A, B, C].map(|node| stage.hold(node, [A, B, C], "Reserve"));
        commits.release();
        put.await.expect("all are well");
        stage.client(READER).delete(KEY).await.expect("all are well");
        stage.raise_floor().await?;
        stage.client(READER).put_if(KEY, 300, Condition::Absent).await.ok();
        drop(sweeps);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_failed_put_on_one_disk_does_not_undo_a_later_conditional_write() {
    holds_thanks_to(Rule::FailedPutsFirst, async |stage| {
        let condition = stage.unchanged().await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let unread = [stage.hold(READER, [A], "Stat"), stage.hold(READER, [A], "Open")];
        stage.client(READER).delete_if(KEY, condition).await.ok();
        drop(unread);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_failed_put_that_is_still_on_its_way_is_fenced_off() {
    let counters = holds(async |stage| {
        let late = fail_a_put(&stage, [A, B, C]).await;
        let later = stage.client(READER).put_if(KEY, 300, stage.unchanged().await).await;
        late.release();
        expect_for_good(&stage, Some(later.expect("all are well"))).await
    });
    assert!(counters.get("fenced_writes") > 0);
}

#[test]
fn a_conditional_write_that_has_no_quorum_does_not_end_one_epoch_after_another() {
    holds(async |stage| {
        let condition = stage.unchanged().await;
        let _no_votes = [A, B].map(|node| stage.hold_rounds(node));
        // The condition is read first, and takes a quorum too.
        let search = stage.hold(WRITER, [A, B, C], "Unfinished");
        let write = stage.client(WRITER).put_if(KEY, 200, condition);
        stage.until_caught(&search, 3).await?;
        [A, B].into_iter().for_each(|node| stage.restart(node));
        let is_back = |node| stage.disk(node).unsynced.contains(PARTITION);
        until("both are back", || is_back(A) && is_back(B)).await?;
        search.release();
        assert!(write.await.is_err());
        let fences = stage.registry.revisions().into_iter().filter(|revision| {
            revision.changes.iter().any(|change| matches!(change, Change::Fence { .. }))
        });
        assert_eq!(fences.count(), 0);
        Ok(())
    });
}

#[test]
fn with_a_member_away_a_conditional_write_is_refused_only_where_a_put_has_failed() {
    for voters_restart in [false, true] {
        holds(async move |stage| {
            for node in [B, C].into_iter().filter(|_| voters_restart) {
                stage.restart(node);
                stage.until_whole().await?;
                sleep(ms(1000)).await;
            }
            let (condition, client) = (stage.unchanged().await, stage.client(READER));
            let _lost = fail_a_put(&stage, [B, C]).await;
            let _away = stage.cut(READER, [A]);
            assert_eq!(client.put_if(KEY, 300, condition).await, Err(Error::Unavailable));
            client
                .put_if("other", 300, Condition::Absent)
                .await
                .expect("two voters know of no failed put");
            let plain = client.put(KEY, 300).await.expect("two members are there");
            client
                .put_if(KEY, 400, Condition::Is(plain.id))
                .await
                .expect("the failed put is outdone");
            Ok(())
        });
    }
}

/// The sweep queues at another disk than the client, so the lock does not keep them apart.
#[test]
fn the_sweep_leaves_a_claim_alone_whose_coordinator_is_at_work() {
    let often = |layout: &mut Layout| layout.config.sweep_every = ms(20);
    let counters = holds_with(often, async |stage| {
        let _away = stage.cut(READER, [A]);
        for name in ["a", "b", "c", "d", "e", "f"] {
            let put = stage.client(READER).put_if(name, 300, Condition::Absent).await;
            put.expect("two members are there");
        }
        Ok(())
    });
    assert_eq!(counters.get("adopted_claims"), 0);
}

#[test]
fn voters_that_have_restarted_do_not_deny_a_failed_put_that_they_have_forgotten() {
    holds(async |stage| {
        let condition = stage.unchanged().await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        for node in [B, C] {
            stage.machine(node).stop().await;
            stage.machine(node).start();
        }
        stage.client(READER).put_if(KEY, 300, condition).await.ok();
        drop(away);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_failed_put_on_a_disk_that_has_left_does_not_undo_a_later_conditional_write() {
    for is_overlapping in [false, true] {
        holds(async move |stage| {
            stage.add_newcomer().await?;
            let (condition, leaver) = (stage.unchanged().await, stage.disk(A).id);
            let _lost = fail_a_put(&stage, [B, C]).await;
            let away = stage.isolate(A);
            stage.give_up(A).await?;
            until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
            let body = stage.hold(A, [B, C, D], if is_overlapping { "Append" } else { "LookUp" });
            drop(away);
            stage.until_caught(&body, 1).await?;
            stage.client(READER).put_if(KEY, 300, condition).await.ok();
            body.release();
            stage.probe().await;
            Ok(())
        });
    }
}

/// The oracle allows that a drive which was harmed in use has flushed anything, the put included.
#[test]
fn a_failed_put_that_was_passed_over_may_be_dropped_though_a_member_was_harmed_in_use() {
    holds_uncached(async |stage| {
        stage.add_newcomer().await?;
        let (condition, leaver) = (stage.unchanged().await, stage.disk(A).id);
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        sleep(ms(1000)).await;
        let same = stage.snapshot(B);
        stage.machine(B).drives()[0].disk().swap_medium(same);
        let later = stage.client(READER).put_if(KEY, 300, condition).await.expect("all answer");
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(later)));
        Ok(())
    });
}

/// Those are two drives, but no quorum.
#[test]
fn a_failed_put_on_one_member_and_a_joining_disk_may_be_passed_over_and_dropped() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let (condition, rounds) = (stage.unchanged().await, stage.hold_rounds(D));
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("D is joining", || stage.disk(D).partitions.contains(PARTITION)).await?;
        sleep(ms(500)).await;
        let _lost = stage.hold(WRITER, [B, C], "Commit");
        assert!(stage.client(WRITER).hanging_up_after(ms(300)).put(KEY, 200).await.is_err());
        stage.machine(WRITER).crash(Crash::Power);

        let away = stage.isolate(D);
        stage.wipe(A);
        stage.give_up(D).await?;
        until("D has left", || !stage.disk(D).leftover.is_empty()).await?;
        sleep(ms(2000)).await;
        let later = stage.client(READER).put_if(KEY, 300, condition).await.expect("all answer");
        drop((away, rounds));
        until("D has handed over", || stage.disk(D).leftover.is_empty()).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(later)));
        Ok(())
    });
}

/// A put that failed may take effect at any time. The copy that A dropped has no part in that.
/// From the fourth level on, a claim is finished beside such a put only if the search passes over it.
#[test]
fn a_failed_put_that_was_passed_over_and_dropped_may_yet_spread_from_a_new_member() {
    let scene = async |stage: Stage| {
        stage.add_newcomer().await?;
        let (condition, leaver) = (stage.unchanged().await, stage.disk(A).id);
        let unspread = [B, C].map(|node| stage.hold_rounds(node));
        // The conditional write has been claimed and has failed, so it need not look for the put.
        let commits = stage.hold_commits([A, B, C], false);
        let hasty = stage.client(WRITER).hanging_up_after(ms(300));
        assert!(hasty.put_if(KEY, 300, condition).await.is_err());
        stage.restart(WRITER);
        let lost = stage.hold(READER, [B, C], "Commit");
        assert!(stage.client(READER).hanging_up_after(ms(300)).put(KEY, 200).await.is_err());
        stage.restart(READER);
        let away = stage.isolate(A);
        sleep(ms(500)).await;
        stage.fence().await;
        drop((commits, lost));
        let (drive, key) = (stage.machine(B).drives().remove(0), stage.store_key(KEY));
        let is_finished = |it: Stat| it.version.step > 0;
        until("it is finished", || drive.contents().autopsy().stat(&key).is_some_and(is_finished))
            .await?;
        drop(away);
        stage.order(Operation::Drain(vec![leaver])).await?;
        let drive = stage.machine(A).drives().remove(0);
        until("A has dropped it", || drive.contents().autopsy().stat(&key).is_none()).await?;
        drop(unspread);
        stage.order(Operation::Scrub).await?;
        sleep(ms(5000)).await;
        let found = stage.client(READER).get(KEY).await.expect("all answer");
        assert!(found.is_some_and(|it| it.size_bytes == 200), "{found:?}");
        Ok(())
    };
    for (level, omit) in
        [(Level::THIRD, None), (Level::FOURTH, Some(Rule::FailedPutsBeforeEachBirth))]
    {
        let with_no_search = move |layout: &mut Layout| {
            (layout.config.cache_bytes, layout.first_level, layout.omit) = (0, level, omit);
        };
        holds_with(with_no_search, scene);
    }
}

#[test]
fn making_a_rotten_failed_put_void_does_not_undo_a_conditional_write() {
    let scene = async |stage: Stage| {
        let (condition, commits) = (stage.unchanged().await, stage.hold_commits([A, B, C], false));
        // It is chosen before the put begins, and its coordinator then stalls.
        let write = stage.client(WRITER).put_if(KEY, 300, condition);
        stage.until_caught(&commits, 3).await?;
        let _renewals = stage.hold(WRITER, [A, B, C], "Lock");
        let _lost = stage.hold(READER, [B, C], "Commit");
        stage.client(READER).hanging_up_after(ms(100)).put(KEY, 200).await.ok();
        stage.machine(READER).crash(Crash::Power);
        let spreading = stage.network.hold(|message: &Message| {
            let is_of_key = |text: String| text.starts_with("Pull") && text.contains("\\0key\"");
            message.from == A && [B, C].contains(&message.to) && is_of_key((message.text)())
        });
        rot_at_a(&stage).await;
        stage.machine(READER).start();
        stage.order(Operation::Scrub).await?;
        stage.until_caught(&spreading, 1).await?;
        commits.release();
        write.await.ok();
        spreading.release();
        until("the put is void", || trace::counted("voided_partial_writes") > 0).await?;
        stage.probe().await;
        Ok(())
    };
    holds_with(|layout| layout.config.cache_bytes = 0, scene);
    let omitting = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.omit) = (0, Some(Rule::ClaimedVoids));
    };
    expect_broken_promise(Rule::ClaimedVoids, &play(omitting, scene));
}

#[test]
fn a_completion_whose_coordinator_dies_is_finished_by_the_abort_that_follows() {
    holds(async |stage| {
        let (upload, commits) = (stage.upload().await, stage.hold_commits([B, C], false));
        let writer = stage.client(WRITER);
        futures::join!(writer.complete(upload.clone()), stage.kill_writer_at(commits, 2)).1?;
        assert_eq!(stage.client(READER).abort(&upload).await, Err(Error::NoSuchUpload));
        let found = stage.client(READER).get(KEY).await;
        assert_eq!(found.map(|it| it.map(|it| it.size_bytes)), Ok(Some(500)));
        Ok(())
    });
}

#[test]
fn a_completion_that_is_repeated_does_not_undo_a_later_delete() {
    for floor_rises in [false, true] {
        holds(async move |stage| {
            let (upload, commits) = (stage.upload().await, stage.hold_commits([A, B, C], false));
            let interrupt = async {
                stage.until_caught(&commits, 3).await?;
                // The object is written, but the upload stays open.
                let ending = stage.hold(WRITER, [A, B, C], "Reserve");
                commits.release();
                stage.kill_writer_at(ending, 1).await
            };
            let writer = stage.client(WRITER);
            futures::join!(writer.complete(upload.clone()), interrupt).1?;
            stage.machine(WRITER).start();
            stage.client(READER).get(KEY).await.expect("all are well");
            stage.client(READER).delete(KEY).await.expect("all are well");
            if floor_rises {
                stage.raise_floor().await?;
            }
            assert_eq!(stage.client(READER).complete(upload).await, Err(Error::NoSuchUpload));
            expect_for_good(&stage, None).await
        });
    }
}

#[test]
fn the_sweep_finishes_a_completion_that_nobody_comes_back_for() {
    let counters = holds(async |stage| {
        let (upload, commits) = (stage.upload().await, stage.hold_commits([A, B, C], false));
        let writer = stage.client(WRITER);
        futures::join!(writer.complete(upload), stage.kill_writer_at(commits, 3)).1?;
        sleep(stage.layout.config.sweep_every * 2 + ms(6000)).await;
        match stage.client(READER).get(KEY).await {
            Ok(Some(value)) if value.size_bytes == 500 => Ok(()),
            other => Err(Violation(format!("the completion was left unfinished: {other:?}"))),
        }
    });
    assert!(counters.get("adopted_claims") > 0);
}

/// Written again it would be born anew, and so outlive the tombstone that replaced it.
#[test]
fn a_proposer_does_not_commit_its_claim_again_once_a_later_write_has_replaced_it() {
    holds(async |stage| {
        let (condition, commits) = (stage.unchanged().await, stage.hold_commits([A, B, C], false));
        let put = stage.client(WRITER).put_if(KEY, 200, condition);
        stage.until_caught(&commits, 3).await?;
        let _sweeps = [A, B, C].map(|node| stage.hold(node, [A, B, C], "Reserve"));
        stage.client(READER).delete(KEY).await.expect("all are well");
        stage.raise_floor().await?;
        let (store, key) = (stage.machine(C).replicas()[0].store.clone(), stage.store_key(KEY));
        until("C drops the tombstone", || store.peek(&key) == Some(None)).await?;

        let (_rounds, _cut) = (stage.hold_rounds(C), stage.cut(READER, [C]));
        let _repairs = stage.hold(WRITER, [C], "Append");
        stage.client(READER).put(KEY, 5000).await.expect("A and B flush it");
        commits.release();
        put.await.ok();
        sleep(ms(500)).await;
        Ok(())
    });
}

/// The delete has the earlier epoch and the higher version. The floor stops at the later epoch.
async fn overtake_a_delete_and_raise_the_floor(stage: &Stage, a_leaves: bool) -> Played {
    let (condition, late) = (stage.unchanged().await, stage.hold_commits([A, B, C], false));
    let delete = stage.client(WRITER).delete(KEY);
    stage.until_caught(&late, 3).await?;
    stage.client(READER).put_if(KEY, 300, condition).await.expect("all are well");
    let seal = stage.map().members(PARTITION).expect("it is placed").epoch;
    let (with_the_value, leaver) = (stage.snapshot(A), stage.disk(A).id);
    let away = a_leaves.then(|| stage.isolate(A));
    late.release();
    delete.await.expect("B and C are there");
    if a_leaves {
        stage.add_newcomer().await?;
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    }
    stage.raise_floor_to(seal).await?;
    // The members drop the tombstones below it.
    sleep(ms(2000)).await;
    match away {
        Some(away) => drop(away),
        None => stage.bring_back(A, with_the_value),
    }
    sleep(ms(3000)).await;
    expect_for_good(stage, None).await
}

fn with_rare_seals(layout: &mut Layout) {
    layout.upkeep.seal_every = ms(8000);
}

#[test]
fn a_rolled_back_member_does_not_bring_back_a_conditional_write_that_overtook_its_delete() {
    holds_with(with_rare_seals, async |stage| {
        overtake_a_delete_and_raise_the_floor(&stage, false).await
    });
}

#[test]
fn a_former_member_does_not_bring_back_a_conditional_write_that_overtook_its_delete() {
    holds_with(with_rare_seals, async |stage| {
        overtake_a_delete_and_raise_the_floor(&stage, true).await
    });
}

#[test]
fn a_write_on_an_absent_key_succeeds_though_the_floor_rises_under_it() {
    holds(async |stage| {
        stage.client(READER).delete(KEY).await.expect("all are well");
        stage.raise_floor().await?;
        let (partition, epoch) = (PARTITION, stage.map().epoch());
        let fence = Change::Fence { partition, epoch };
        let fence = stage
            .machine(READER)
            .perform(async move |host| host.node().propose(fence).await.ok())
            .await;
        fence.expect("the reader runs");
        let commits = stage.hold_commits([A, B, C], false);
        let put = stage.client(WRITER).put_if(KEY, 200, Condition::Absent);
        stage.until_caught(&commits, 3).await?;
        stage.raise_floor_to(stage.map().members(PARTITION).expect("it is placed").epoch).await?;
        commits.release();
        let value = put.await.map_err(|error| Violation(format!("the put failed: {error}")))?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

/// Five busy nodes share one key and each has another, while seals end one epoch after another and
/// the floor follows them.
#[test]
fn no_write_that_reads_first_fails_in_a_whole_cluster() {
    let busy = |layout: &mut Layout| {
        on_physical_machines(layout);
        layout.upkeep.seal_every = ms(300);
        layout.config.behind_after = ms(200);
        layout.timing = Timing::Random(ms(10));
        layout.scheduling =
            Scheduling { shuffled: true, stall_chance: 0.05, longest_stall: ms(30) };
    };
    holds_with(busy, async |stage| {
        let write = async |node| {
            let client = stage.client(node);
            for round in 0..12 {
                let outcome = match (round + node.0) % 4 {
                    0 => client.put_if(KEY, 100, Condition::Absent).await.map(drop),
                    1 => client.delete_if(KEY, Condition::Present).await,
                    kind => {
                        let mut upload = client.create_upload(KEY, 10).await?;
                        client.put_part(&mut upload, 10).await?;
                        match kind {
                            2 => client.abort(&upload).await,
                            _ => client.complete(upload).await.map(drop),
                        }
                    }
                };
                if !matches!(outcome, Err(Error::ConditionFailed { .. })) {
                    outcome?;
                }
            }
            Ok::<(), Error>(())
        };
        let flicker = async |node: NodeId| {
            let (client, name) = (stage.client(node), format!("of {node}"));
            for _ in 0..20 {
                client.put_if(&name, 100, Condition::Absent).await?;
                client.delete_if(&name, Condition::Present).await?;
            }
            Ok(())
        };
        let both = async |node| futures::try_join!(write(node), flicker(node));
        let written = futures::future::try_join_all([A, B, C, WRITER, READER].map(both)).await;
        written.map(drop).map_err(|error| Violation(format!("a write failed: {error}")))
    });
}
