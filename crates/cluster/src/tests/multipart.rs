use bytes::Bytes;
use cairn_map::Change;
use cairn_store::{Attributes, Block, Header, Stat, Version};
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, timed};
use super::world::{Fate, HOP};
use crate::key::{self, Kind};
use crate::{ByteRange, Config, Error, ListQuery, ObjectInfo, UploadId, Veto};

impl Stage {
    pub(super) async fn begin(&self, name: &str) -> UploadId {
        self.client.create_upload(&self.bucket, name, "metadata".into()).await.unwrap()
    }

    pub(super) async fn put_part(
        &self,
        id: UploadId,
        number: u16,
        bytes: Bytes,
    ) -> Result<ObjectInfo, Error> {
        let mut put =
            self.client.put_part(&self.bucket, "k", id, number, bytes.len() as u64).await?;
        put.write(bytes).await?;
        put.commit([number as u8; 16], Bytes::new()).await
    }

    pub(super) async fn complete(
        &self,
        id: UploadId,
        numbers: &[u16],
    ) -> Result<ObjectInfo, Error> {
        let parts: Vec<_> = numbers.iter().map(|&number| (number, [number as u8; 16])).collect();
        let metadata = self.client.upload_metadata(&self.bucket, "k", id).await?;
        self.client
            .complete_upload(&self.bucket, "k", id, &parts, [0; 16], |_| metadata.clone())
            .await
    }
}

#[tokio::test(start_paused = true)]
async fn parts_that_no_replica_has_all_of_are_fetched_and_linked() {
    let (stage, bytes, part) = (Stage::new().await, body(1, 3 * (WINDOW + 77)), WINDOW + 77);
    let id = stage.begin("k").await;
    for index in 0..3 {
        stage.down(&[index as u32 + 1]);
        stage
            .put_part(id, index as u16 + 1, bytes.slice(index * part..(index + 1) * part))
            .await
            .unwrap();
    }
    stage.obstruct(&[(1, "Scan", Fate::Ignored)]);
    assert_eq!(stage.complete(id, &[1, 2, 3]).await.unwrap().attributes.parts, 3);
    stage.calls("").await;
    for down in 1..=3 {
        assert_eq!(stage.objects_on(down).await, 1);
        stage.down(&[down]);
        assert_eq!(stage.get("k").await, Ok(bytes.clone()));
    }
    let across = ByteRange::Between(part as u64 - 1, 2 * part as u64);
    assert_eq!(stage.read("k", across.into()).await, Ok(bytes.slice(part - 1..=2 * part)));
    assert!(stage.count("fetched_parts") > 0);
}

#[tokio::test(start_paused = true)]
async fn a_bad_list_of_parts_is_refused_and_the_upload_stays_open() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    for (number, size) in [(1, 5), (1, 100), (2, 99), (5, 1)] {
        stage.put_part(id, number, body(number.into(), size)).await.unwrap();
    }
    assert_eq!(stage.complete(id, &[]).await, Err(Error::InvalidPartOrder));
    assert_eq!(stage.complete(id, &[2, 1]).await, Err(Error::InvalidPartOrder));
    assert_eq!(stage.complete(id, &[1, 3]).await, Err(Error::InvalidPart(3)));
    assert_eq!(stage.complete(id, &[1, 2, 5]).await, Err(Error::PartTooSmall(2)));
    let later = stage.client.list_parts(&stage.bucket, "k", id, 1, 10).await.unwrap();
    assert_eq!(later.iter().map(|(number, _)| *number).collect::<Vec<_>>(), [2, 5]);
    assert_eq!(stage.complete(id, &[1, 5]).await.unwrap().size_bytes, 101);
    assert_eq!(stage.complete(id, &[1, 5]).await, Err(Error::NoSuchUpload));
}

#[tokio::test(start_paused = true)]
async fn a_part_that_lands_after_an_abort_is_not_kept() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    stage.put_part(id, 1, body(1, 100)).await.unwrap();
    let late = stage.client.put_part(&stage.bucket, "k", id, 2, 0).await.unwrap();
    stage.client.abort_upload(&stage.bucket, "k", id).await.unwrap();
    stage.calls("").await;
    assert_eq!(late.commit([0; 16], Bytes::new()).await, Err(Error::NoSuchUpload));
    assert_eq!(stage.objects_on(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn abandoned_uploads_expire_and_young_ones_do_not() {
    let lifetime = 10 * Stage::config().sweep_every;
    let stage =
        Stage::with(3, vec![[1, 2, 3]], Config { upload_lifetime: lifetime, ..Stage::config() })
            .await;
    stage.put_part(stage.begin("k").await, 1, body(1, 100)).await.unwrap();
    sleep(lifetime / 2).await;
    assert_eq!(stage.objects_on(1).await, 2);
    sleep(lifetime).await;
    assert_eq!(stage.objects_on(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_record_reached_only_a_disk_that_reads_avoid_expires_too() {
    let lifetime = 2 * Stage::config().sweep_every;
    let stage =
        Stage::with(3, vec![[1, 2, 3]], Config { upload_lifetime: lifetime, ..Stage::config() })
            .await;
    stage.obstruct(&[2, 3].map(|node| (node, "Commit", Fate::Refused)));
    stage.client.create_upload(&stage.bucket, "k", Bytes::new()).await.unwrap_err();
    assert_eq!(stage.objects_on(1).await, 1);
    stage.obstruct(&[(1, "Stat", Fate::Refused)]);
    sleep(3 * lifetime).await;
    assert_eq!(stage.objects_on(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn parts_left_by_an_interrupted_abort_are_swept() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    stage.put_part(id, 1, body(1, 100)).await.unwrap();
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Scan", Fate::Refused)));
    stage.client.abort_upload(&stage.bucket, "k", id).await.unwrap();
    sleep(2 * Stage::config().quorum_timeout).await;
    assert_eq!(stage.objects_on(1).await, 1);
    stage.obstruct(&[]);
    sleep(Stage::config().sweep_every).await;
    assert_eq!(stage.objects_on(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn uploads_are_listed_by_key_and_then_by_age() {
    let stage = Stage::new().await;
    let mut uploads = Vec::new();
    for name in ["a", "a", "a b", "dir/x", "z"] {
        uploads.push((name.to_owned(), stage.begin(name).await));
    }
    let list = async |after: Option<&str>, after_id, limit| {
        let (after, delimiter) = (after.map(String::from), Some("/".into()));
        let query = ListQuery { after, delimiter, limit, ..Default::default() };
        stage.client.registers.list_uploads(&stage.bucket, &query, after_id).await.unwrap()
    };
    assert_eq!(list(None, None, 3).await.entries, uploads[..3]);
    assert_eq!(list(Some("a"), Some(uploads[0].1), 2).await.entries, uploads[1..3]);
    let rest = list(Some("a"), None, 9).await;
    assert_eq!((rest.entries.len(), rest.prefixes), (2, vec!["dir/".to_owned()]));
}

#[tokio::test(start_paused = true)]
async fn a_listing_of_parts_never_shows_an_upload_that_has_ended_as_open() {
    for (completes, aborts) in [(false, false), (true, false), (false, true)] {
        let stage = Stage::new().await;
        let id = stage.begin("k").await;
        stage.put_part(id, 1, body(1, 100)).await.unwrap();
        stage.obstruct(&[1, 2, 3].map(|node| (node, "Scan", Fate::Delayed(150 * HOP))));
        let listing = stage.client.list_parts(&stage.bucket, "k", id, 0, 1000);
        let (listed, ()) = tokio::join!(listing, async {
            sleep(10 * HOP).await;
            stage.obstruct(&[]);
            if completes {
                stage.complete(id, &[1]).await.unwrap();
            } else if aborts {
                stage.client.abort_upload(&stage.bucket, "k", id).await.unwrap();
            }
        });
        let expected = if completes || aborts { Err(Error::NoSuchUpload) } else { Ok(1) };
        assert_eq!(listed.map(|parts| parts.len()), expected);
    }
}

/// Begins a completion, and has all nodes out of reach for a while from `hops` on. True if that has
/// left no object.
async fn fails_unseen(stage: &Stage, id: UploadId, hops: u32) -> bool {
    let (completion, ()) = futures::join!(stage.complete(id, &[1]), async {
        sleep(hops * HOP).await;
        stage.down(&[1, 2, 3]);
    });
    stage.down(&[]);
    sleep(1000 * HOP).await;
    completion.is_err() && stage.get("k").await == Err(Error::NoSuchKey)
}

/// The part fails too, so it has not settled the claim.
#[tokio::test(start_paused = true)]
async fn a_completion_that_has_failed_does_not_undo_a_part_that_has_been_listed() {
    let (mut kept, mut ended) = (0, 0);
    for hops in 0..40 {
        let stage = Stage::new().await;
        let id = stage.begin("k").await;
        let ObjectInfo { version, attributes, .. } =
            stage.put_part(id, 1, body(1, 200)).await.unwrap();
        if !fails_unseen(&stage, id, hops).await {
            continue;
        }
        // It was let in before the completion, and only now reaches two disks.
        let key = key::part(&key::upload(&stage.bucket, "k", id).unwrap(), 1);
        let version = Version { counter: version.counter + 1, ..version };
        let header = Header { key, version, attributes, metadata: Bytes::new() };
        for disk in [1, 2] {
            stage.store(disk).put(header.clone(), vec![Block::new(body(2, 300))]).await.unwrap();
        }
        let listed = stage.client.list_parts(&stage.bucket, "k", id, 0, 10).await;
        let listed = listed.map(|parts| parts[0].1.size_bytes);
        let (second, object) = (stage.complete(id, &[1]).await, stage.get("k").await);
        if listed == Ok(300) {
            kept += 1;
            assert!(second.is_ok() && object == Ok(body(2, 300)), "undone at hop {hops}");
        } else {
            ended += 1;
            assert_eq!((listed, object), (Err(Error::NoSuchUpload), Ok(body(1, 200))));
        }
    }
    assert!(kept > 0 && ended > 0, "{kept} were kept and {ended} had ended");
}

/// The completion fails at each of its moments in turn. The part that follows begins after it, or has
/// been on its way since before it.
#[tokio::test(start_paused = true)]
async fn a_completion_that_has_failed_does_not_undo_a_later_part() {
    for begins_first in [false, true] {
        let (mut kept, mut refused) = (0, 0);
        for hops in 0..40 {
            let stage = Stage::new().await;
            let id = stage.begin("k").await;
            stage.put_part(id, 1, body(1, 200)).await.unwrap();
            let begin = || stage.client.put_part(&stage.bucket, "k", id, 1, 200);
            let early = if begins_first { Some(begin().await) } else { None };
            if !fails_unseen(&stage, id, hops).await {
                continue;
            }
            let replace = async {
                let mut put = if let Some(put) = early { put? } else { begin().await? };
                put.write(body(2, 200)).await?;
                put.commit([1; 16], Bytes::new()).await
            };
            let (part, second) = (replace.await.map(drop), stage.complete(id, &[1]).await);
            let object = stage.get("k").await;
            if part.is_ok() {
                kept += 1;
                assert!(second.is_ok() && object == Ok(body(2, 200)), "undone at hop {hops}");
            } else {
                refused += 1;
                assert_eq!((part, object), (Err(Error::NoSuchUpload), Ok(body(1, 200))));
            }
        }
        assert!(kept > 0 && refused > 0, "{kept} were kept and {refused} refused");
    }
}

#[tokio::test(start_paused = true)]
async fn many_parts_at_once_do_not_each_wait_for_a_turn_and_a_flush() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    (1..=3).for_each(|disk| stage.slow_disk(disk, 50 * HOP));
    let parts = (1..=100).map(|number| stage.put_part(id, number, body(number.into(), 100)));
    let parts = futures::future::join_all(parts).await;
    assert_eq!(parts.iter().filter(|part| part.is_err()).count(), 0);
}

/// Each takes a turn, and there is no time for so many.
#[tokio::test(start_paused = true)]
async fn many_parts_that_replace_others_at_once_all_succeed() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    (1..=3).for_each(|disk| stage.slow_disk(disk, 50 * HOP));
    for size in [100, 101, WINDOW + 1] {
        let parts = (1..=100).map(|number| stage.put_part(id, number, body(number.into(), size)));
        let parts = futures::future::join_all(parts).await;
        assert_eq!(parts.into_iter().find_map(Result::err), None, "of {size} bytes");
    }
    let parts = stage.client.list_parts(&stage.bucket, "k", id, 0, 1000).await.unwrap();
    assert_eq!(Vec::from_iter(parts.iter().map(|it| it.1.size_bytes)), [WINDOW as u64 + 1; 100]);
}

/// The part is replaced at each moment of the completion in turn, and one member may link the old.
#[tokio::test(start_paused = true)]
async fn a_completion_goes_on_with_a_repeated_part_and_is_refused_for_a_changed_one() {
    for (etag, are_all_slow) in [(1, false), (1, true), (7, false), (7, true)] {
        let mut outcomes = Vec::new();
        for hops in 0..40 {
            let (stage, old, new) = (Stage::new().await, body(1, 100), body(etag.into(), 100));
            let id = stage.begin("k").await;
            stage.put_part(id, 1, old.clone()).await.unwrap();
            let mut part = stage.nodes[3].put_part(&stage.bucket, "k", id, 1, 100).await.unwrap();
            part.write(new.clone()).await.unwrap();
            let slow = [2, 3, 1].map(|node| (node, "Commit", Fate::Delayed(20 * HOP)));
            stage.obstruct(&slow[..if are_all_slow { 3 } else { 2 }]);
            let replace = async {
                sleep(hops * HOP).await;
                part.commit([etag; 16], Bytes::new()).await
            };
            let complete = async {
                sleep(20 * HOP).await;
                timed(stage.complete(id, &[1])).await
            };
            let ((completed, took), _) = tokio::join!(complete, replace);
            assert!(took < Stage::config().quorum_timeout / 5, "{hops}: {completed:?} in {took:?}");
            if completed.is_ok() {
                assert_eq!(stage.get("k").await, Ok(old));
            } else {
                assert_eq!((etag, completed), (7, Err(Error::InvalidPart(1))));
                // The claim that was withdrawn is not found again, whoever is asked.
                stage.down(&[3]);
                let (parts, metadata) = ([(1, [etag; 16])], |_| "metadata".into());
                let again =
                    stage.client.complete_upload(&stage.bucket, "k", id, &parts, [0; 16], metadata);
                again.await.unwrap();
                assert_eq!(stage.get("k").await, Ok(new));
            }
            outcomes.push(completed.is_ok());
        }
        assert!(outcomes.contains(&true) && outcomes.contains(&false) == (etag == 7));
    }
}

/// A completion fails after its claim is stored. Its commit reaches the nodes in `reached`, and then
/// every copy of the claim rots.
async fn rot_a_failed_completion(stage: &Stage, reached: &[u32], is_conditional: bool) -> UploadId {
    let id = stage.begin("k").await;
    stage.put_part(id, 1, body(1, 10)).await.unwrap();
    stage.calls("").await;
    rot_the_completion_of(id, stage, reached, is_conditional).await;
    id
}

async fn rot_the_completion_of(id: UploadId, stage: &Stage, reached: &[u32], is_conditional: bool) {
    let (client, bucket, metadata) = (&stage.client, &stage.bucket, body(7, 100));
    // The first commit is that of the claim.
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(500 * HOP))));
    let (parts, describe) = ([(1, [1; 16])], |_| metadata.clone());
    let completion = async {
        match is_conditional {
            true => {
                client
                    .complete_upload_if(bucket, "k", id, &parts, [0; 16], describe, &|_| true)
                    .await
            }
            false => client.complete_upload(bucket, "k", id, &parts, [0; 16], describe).await,
        }
    };
    let (failed, ()) = futures::join!(completion, async {
        sleep(250 * HOP).await;
        let missed = (1..=3).filter(|node| !reached.contains(node));
        stage.obstruct(&Vec::from_iter(missed.map(|node| (node, "Commit", Fate::Refused))));
    });
    assert_eq!(failed, Err(Error::Unavailable));
    (1..=3).for_each(|disk| stage.rot(disk, &metadata));
    stage.obstruct(&[]);
}

#[tokio::test(start_paused = true)]
async fn a_completion_whose_claim_has_rotted_can_be_repeated_at_once() {
    let stage = Stage::new().await;
    let id = rot_a_failed_completion(&stage, &[], false).await;
    stage.complete(id, &[1]).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_kept_though_every_copy_of_its_failed_completions_claim_rots() {
    let befores = ["absent", "present", "deleted", "damaged"];
    for (before, is_conditional) in befores.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (stage, old) = (Stage::new().await, body(2, 1000));
        if before != "absent" {
            stage.put("k", &old).await.unwrap();
            stage.calls("").await;
        }
        if before == "deleted" {
            stage.client.delete(&stage.bucket, "k").await.unwrap();
        } else if before == "damaged" {
            (1..=3).for_each(|disk| stage.rot(disk, &old[100..116]));
        }
        let held = stage.get("k").await;
        let id = rot_a_failed_completion(&stage, &[], is_conditional).await;
        let part = stage.put_part(id, 2, body(3, 10)).await;
        assert!(part.is_ok(), "{before}: the upload has ended with no object: {part:?}");
        assert_eq!(stage.get("k").await, held, "{before}");
        stage.complete(id, &[1]).await.unwrap();
        assert_eq!(stage.get("k").await, Ok(body(1, 10)), "{before}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_completion_whose_claim_has_rotted_does_not_happen_twice() {
    for (is_deleted, is_conditional) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let stage = Stage::new().await;
        let id = rot_a_failed_completion(&stage, &[1], is_conditional).await;
        let get = || stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into());
        let size = async || get().await.map(|object| object.info.size_bytes);
        if is_deleted {
            stage.down(&[2]);
            assert_eq!(size().await, Ok(10));
            stage.down(&[]);
            stage.client.delete(&stage.bucket, "k").await.unwrap();
        }
        assert_eq!(stage.complete(id, &[1]).await, Err(Error::NoSuchUpload));
        assert_eq!(size().await, if is_deleted { Err(Error::NoSuchKey) } else { Ok(10) });
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_claim_has_rotted_is_not_ended_by_a_put_that_began_before_its_completion() {
    let (stage, earlier) = (Stage::new().await, body(2, 10));
    let id = stage.begin("k").await;
    stage.put_part(id, 1, body(1, 10)).await.unwrap();
    stage.calls("").await;
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(400 * HOP))));
    let (put, ()) = futures::join!(stage.put("k", &earlier), async {
        sleep(50 * HOP).await;
        rot_the_completion_of(id, &stage, &[], false).await;
    });
    put.unwrap();
    assert_eq!(stage.get("k").await, Ok(earlier));
    assert_eq!(stage.complete(id, &[1]).await.err(), None);
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
}

async fn put_on_every_disk(stage: &Stage, header: Header) {
    for disk in 1..=3 {
        stage.store(disk).put(header.clone(), vec![Block::new(body(9, 10))]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_claim_has_rotted_still_replaces_a_disputed_value() {
    let stage = Stage::new().await;
    let ObjectInfo { version, attributes, .. } = stage.put("k", &body(2, 10)).await.unwrap();
    let (key, version) = (key::object(&stage.bucket, "k").unwrap(), version.disputed());
    put_on_every_disk(&stage, Header { key, version, attributes, metadata: "metadata".into() })
        .await;
    let id = rot_a_failed_completion(&stage, &[], false).await;
    assert_eq!(stage.put_part(id, 2, body(3, 10)).await.err(), None);
    assert_eq!(stage.get("k").await, Err(Error::PossiblyStale));
    stage.complete(id, &[1]).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
}

/// In the index, such a claim has nothing but its upload's id and its size.
async fn rot_an_earlier_releases_claim(stage: &Stage) -> UploadId {
    let (id, metadata) = (stage.begin("k").await, body(7, 100));
    let part = stage.put_part(id, 1, body(1, 10)).await.unwrap();
    stage.calls("").await;
    let key = key::as_kind(&key::object(&stage.bucket, "k").unwrap(), Kind::Claim);
    let version = Version { counter: part.version.counter + 1000, ..part.version };
    let attributes = Attributes { etag: id.0.to_be_bytes(), ..Attributes::default() };
    put_on_every_disk(stage, Header { key, version, attributes, metadata: metadata.clone() }).await;
    (1..=3).for_each(|disk| stage.rot(disk, &metadata));
    id
}

async fn complete_after_an_earlier_releases_claim_has_rotted(stage: &Stage) {
    let completed = stage.complete(rot_an_earlier_releases_claim(stage).await, &[1]).await;
    assert_ne!(completed, Err(Error::NoSuchUpload), "the upload has ended with no object");
    assert_eq!(stage.get("k").await, Ok(body(1, 10)), "the repeat gave {completed:?}");
}

#[tokio::test(start_paused = true)]
async fn an_upload_of_a_new_key_is_kept_though_an_earlier_releases_claim_rots() {
    complete_after_an_earlier_releases_claim_has_rotted(&Stage::new().await).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the repeat gave Err(PossiblyStale)")]
async fn known_issue_an_upload_over_an_object_cannot_go_on_if_an_earlier_releases_claim_rots() {
    let stage = Stage::new().await;
    stage.put("k", &body(2, 10)).await.unwrap();
    complete_after_an_earlier_releases_claim_has_rotted(&stage).await;
}

/// Either the completion never happened, or the put has replaced its object and the ballot came from
/// a clock that is a second ahead. The disks hold the same, so the answers must be right for both.
#[tokio::test(start_paused = true)]
async fn an_upload_that_may_have_been_completed_keeps_its_parts_and_replaces_nothing() {
    for is_put_later in [false, true] {
        let (stage, value) = (Stage::new().await, body(2, 10));
        if !is_put_later {
            stage.put("k", &value).await.unwrap();
        }
        let id = rot_an_earlier_releases_claim(&stage).await;
        if is_put_later {
            stage.put("k", &value).await.unwrap();
        }
        for _ in 0..2 {
            assert_eq!(stage.complete(id, &[1]).await, Err(Error::PossiblyStale));
            assert_eq!(stage.put_part(id, 2, body(3, 10)).await, Err(Error::PossiblyStale));
            sleep(2 * Stage::config().sweep_every).await;
            assert_eq!(stage.objects_on(1).await, 3, "the object, the upload and its part");
        }
        assert_eq!(stage.get("k").await, Ok(value));
        let other = stage.begin("k").await;
        stage.put_part(other, 1, body(4, 10)).await.unwrap();
        stage.complete(other, &[1]).await.unwrap();
        assert_eq!(
            stage.client.abort_upload(&stage.bucket, "k", id).await,
            Err(Error::Unavailable)
        );
        stage.calls("").await;
        assert_eq!((stage.objects_on(1).await, stage.get("k").await), (1, Ok(body(4, 10))));
    }
}

async fn dispute_an_upload(stage: &Stage) -> UploadId {
    stage.put("k", &body(2, 10)).await.unwrap();
    let id = rot_an_earlier_releases_claim(stage).await;
    assert_eq!(stage.complete(id, &[1]).await, Err(Error::PossiblyStale));
    id
}

#[tokio::test(start_paused = true)]
async fn a_disputed_upload_can_be_found_and_keeps_no_bucket() {
    let stage = Stage::new().await;
    let id = dispute_an_upload(&stage).await;
    let list = async |possibly_stale| {
        let query = ListQuery { limit: 10, possibly_stale, ..Default::default() };
        stage.client.registers.list_uploads(&stage.bucket, &query, None).await.map(|it| it.entries)
    };
    assert_eq!(list(false).await, Err(Error::PossiblyStale));
    assert_eq!(list(true).await, Ok(vec![("k".to_owned(), id)]));
    stage.client.delete(&stage.bucket, "k").await.unwrap();
    assert_eq!(stage.client.delete_bucket(stage.bucket.id).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_disputed_upload_expires() {
    let lifetime = 4 * Stage::config().sweep_every;
    let config = Config { upload_lifetime: lifetime, ..Stage::config() };
    let stage = Stage::with(3, vec![[1, 2, 3]], config).await;
    dispute_an_upload(&stage).await;
    sleep(2 * lifetime).await;
    assert_eq!((stage.objects_on(1).await, stage.get("k").await), (1, Ok(body(2, 10))));
}

#[tokio::test(start_paused = true)]
async fn an_earlier_releases_rotten_claim_is_overtaken_by_a_put_of_a_later_epoch() {
    let stage = Stage::new().await;
    let id = rot_an_earlier_releases_claim(&stage).await;
    let route = stage.client.node.route(&key::object(&stage.bucket, "k").unwrap()).unwrap();
    stage.change(Change::Fence { partition: route.partition, epoch: route.epoch }).await;
    stage.put("k", &body(2, 10)).await.unwrap();
    assert_eq!(stage.complete(id, &[1]).await, Err(Error::NoSuchUpload));
    assert_eq!(stage.get("k").await, Ok(body(2, 10)));
}

#[tokio::test(start_paused = true)]
async fn a_completion_can_be_repeated_at_once_though_its_claim_and_the_old_value_have_rotted() {
    let (stage, old) = (Stage::new().await, body(2, 1000));
    stage.put("k", &old).await.unwrap();
    stage.calls("").await;
    (1..=3).for_each(|disk| stage.rot(disk, &old[100..116]));
    assert_eq!(stage.get("k").await, Err(Error::Damaged));
    let id = rot_a_failed_completion(&stage, &[], false).await;
    assert_eq!(stage.complete(id, &[1]).await.err(), None);
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
}

#[tokio::test(start_paused = true)]
async fn a_completion_that_is_too_large_for_every_disk_is_refused_and_its_upload_stays_open() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    for number in [1, 2] {
        stage.put_part(id, number, body(1, 150_000)).await.unwrap();
    }
    assert_eq!(stage.complete(id, &[1, 2]).await, Err(Error::TooLarge));
    assert_eq!(stage.complete(id, &[1]).await.map(|it| it.size_bytes), Ok(150_000));
}

/// Removes the bucket as soon as disk 1 has the first write of `request`, and at each later moment in
/// turn. Gives the errors.
async fn errors_as_the_bucket_goes(
    request: impl AsyncFn(&Stage, UploadId) -> Result<(), Error>,
) -> Vec<Error> {
    let mut errors = Vec::new();
    for hops in (0..240).step_by(4) {
        let stage = Stage::new().await;
        let id = stage.begin("k").await;
        stage.calls("").await;
        let slow = ["Reserve", "Stat"].map(|it| [1, 2, 3].map(|node| (node, it)));
        let slow =
            slow.as_flattened().iter().map(|&(node, it)| (node, it, Fate::Delayed(50 * HOP)));
        stage.obstruct(&Vec::from_iter(slow));
        let removal = async {
            while stage.objects_on(1).await < 2 {
                sleep(HOP).await;
            }
            sleep(hops * HOP).await;
            stage.nodes[3].delete_bucket(stage.bucket.id).await.unwrap();
        };
        errors.extend(tokio::join!(request(&stage, id), removal).0.err());
    }
    errors.dedup();
    errors
}

#[tokio::test(start_paused = true)]
async fn an_abort_whose_claim_is_stored_is_not_told_that_there_was_no_bucket() {
    let abort = async |stage: &Stage, id| stage.client.abort_upload(&stage.bucket, "k", id).await;
    assert_eq!(errors_as_the_bucket_goes(abort).await, [Error::Unavailable]);
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_stored_is_not_told_that_there_was_no_bucket() {
    let part = async |stage: &Stage, id| stage.put_part(id, 1, body(1, 10)).await.map(drop);
    assert_eq!(errors_as_the_bucket_goes(part).await, [Error::Unavailable]);
}

/// The completion names the part by its ETag, before the part has been answered.
#[tokio::test(start_paused = true)]
async fn a_part_is_not_refused_if_a_completion_has_just_used_it() {
    let stage = Stage::new().await;
    let id = stage.begin("k").await;
    let mut part = stage.nodes[3].put_part(&stage.bucket, "k", id, 1, 10).await.unwrap();
    part.write(body(1, 10)).await.unwrap();
    let mut part = Box::pin(part.commit([1; 16], Bytes::new()));
    // Its coordinator stalls once the part is on a disk.
    while stage.objects_on(1).await < 2 {
        tokio::time::timeout(HOP, &mut part).await.unwrap_err();
    }
    stage.calls("").await;
    stage.complete(id, &[1]).await.unwrap();
    assert_eq!(stage.get("k").await, Ok(body(1, 10)));
    assert_eq!(part.await.err(), None, "the part was refused, and is in the object");
}

/// For how many hops a part runs before an ending begins, and for how many it then stalls.
fn overlaps() -> impl Iterator<Item = (u32, u32)> {
    (0..40).step_by(2).flat_map(|lead| (0..40).step_by(4).map(move |stall| (lead, stall)))
}

/// Has a part with the ETag 7 overlap a completion with the `listed` ETag, or an abort. Gives both
/// answers.
async fn race_a_part(
    stage: &Stage,
    replaced: Option<u8>,
    listed: Option<u8>,
    (lead, stall): (u32, u32),
) -> [Result<(), Error>; 2] {
    let (id, bucket) = (stage.begin("k").await, &stage.bucket);
    let send = async |etag: u8| {
        let mut part = stage.nodes[3].put_part(bucket, "k", id, 1, 10).await?;
        part.write(body(etag.into(), 10)).await?;
        part.commit([etag; 16], Bytes::new()).await.map(drop)
    };
    if let Some(etag) = replaced {
        send(etag).await.unwrap();
    }
    let part = async {
        let mut part = Box::pin(send(7));
        if let Ok(answer) = tokio::time::timeout(lead * HOP, &mut part).await {
            return answer;
        }
        sleep(stall * HOP).await;
        part.await
    };
    let ending = async {
        sleep(lead * HOP).await;
        let Some(etag) = listed else { return stage.client.abort_upload(bucket, "k", id).await };
        let (parts, metadata) = ([(1, [etag; 16])], |_| "metadata".into());
        stage.client.complete_upload(bucket, "k", id, &parts, [0; 16], metadata).await.map(drop)
    };
    tokio::join!(part, ending).into()
}

/// With no fault, the answers are those of one of the two orders.
#[tokio::test(start_paused = true)]
async fn a_part_that_overlaps_an_ending_comes_wholly_before_it_or_wholly_after() {
    for replaced in [None, Some(7), Some(1)] {
        for listed in [None, Some(7), Some(1)] {
            let ending = |held| match listed.is_none() || listed == held {
                true => Ok(()),
                false => Err(Error::InvalidPart(1)),
            };
            let late = ending(replaced).map_or(Ok(()), |()| Err(Error::NoSuchUpload));
            let orders = [[late, ending(replaced)], [Ok(()), ending(Some(7))]];
            let mut answers = Vec::new();
            for hops in overlaps() {
                let stage = Stage::new().await;
                let answer = race_a_part(&stage, replaced, listed, hops).await;
                assert!(orders.contains(&answer), "{replaced:?}, {listed:?}, {hops:?}: {answer:?}");
                let object = listed.filter(|_| answer[1].is_ok()).map(|it| body(it.into(), 10));
                assert_eq!(stage.get("k").await.ok(), object);
                answers.push(answer);
            }
            assert!(orders.iter().all(|it| answers.contains(it)), "{replaced:?}, {listed:?}");
        }
    }
}

/// The queue is out of reach, so the completion does not wait for the part.
#[tokio::test(start_paused = true)]
async fn a_part_that_replaces_another_and_has_lost_its_turn_is_told_nothing_untrue() {
    for listed in [1, 7] {
        let mut unknown = 0;
        for hops in overlaps() {
            let stage = Stage::new().await;
            stage.obstruct(&[1, 2, 3].map(|node| (node, "Lock", Fate::Refused)));
            let [part, completion] = race_a_part(&stage, Some(1), Some(listed), hops).await;
            let untrue = if listed == 1 { Ok(()) } else { Err(Error::NoSuchUpload) };
            assert!(completion.is_err() || part != untrue, "{listed}, {hops:?}: {part:?}");
            unknown += u32::from(part == Err(Error::Unavailable));
        }
        assert!(unknown > 0);
    }
}

/// The completion has left its upload's record behind, as it does if it fails at its last step.
#[tokio::test(start_paused = true)]
async fn a_part_that_begins_after_the_object_has_been_shown_is_refused() {
    let mut left_open = 0;
    for hops in 0..40 {
        let stage = Stage::new().await;
        let id = stage.begin("k").await;
        stage.put_part(id, 1, body(1, 200)).await.unwrap();
        if !fails_unseen(&stage, id, hops).await && stage.get("k").await.is_ok() {
            left_open +=
                u32::from(stage.client.upload_metadata(&stage.bucket, "k", id).await.is_ok());
            assert_eq!(stage.put_part(id, 2, body(2, 10)).await, Err(Error::NoSuchUpload));
        }
    }
    assert!(left_open > 0);
}

/// The commit is on a disk that has left. The key's own object is from an upload too.
#[tokio::test(start_paused = true)]
async fn the_abort_of_an_earlier_releases_disputed_upload_vetoes_its_commit_but_not_the_object() {
    let stage = Stage::new().await;
    let first = stage.begin("k").await;
    stage.put_part(first, 1, body(2, 10)).await.unwrap();
    stage.complete(first, &[1]).await.unwrap();
    let id = rot_an_earlier_releases_claim(&stage).await;
    let abort = || stage.client.abort_upload(&stage.bucket, "k", id);
    assert_eq!((abort().await, abort().await), (Err(Error::Unavailable), Err(Error::NoSuchUpload)));

    let (key, held) = (key::object(&stage.bucket, "k").unwrap(), stage.stat(1, "k").await.unwrap());
    let is_vetoed = async |version| {
        let mut is_cast = false;
        for veto in Veto::possible(&key, Stat { version, ..held }) {
            is_cast |= veto.is_cast(stage.store(1).stat(veto.key.clone()).await.unwrap());
        }
        is_cast
    };
    assert!(!is_vetoed(held.version).await);
    assert!(is_vetoed(Version { step: 1, ..held.version }).await);
    assert!(is_vetoed(Version { counter: held.version.counter + 1, ..held.version }).await);
}

#[tokio::test(start_paused = true)]
async fn an_object_is_counted_once_though_its_coordinator_goes_just_after_completing_it() {
    const SIZE: usize = 16 * WINDOW;
    let times_counted = async |coordinator_goes| {
        let stage = Stage::new().await;
        let (id, free_bytes) = (stage.begin("k").await, stage.store(1).free_bytes());
        let mut part = stage.client.put_part(&stage.bucket, "k", id, 1, SIZE as u64).await.unwrap();
        part.write(body(1, SIZE)).await.unwrap();
        part.commit([1; 16], Bytes::new()).await.unwrap();
        stage.complete(id, &[1]).await.unwrap();
        if coordinator_goes {
            stage.down(&[1, 2, 3]);
        }
        sleep(Stage::config().sweep_every / 4).await;
        (free_bytes - stage.store(1).free_bytes()) / SIZE as u64
    };
    assert_eq!(times_counted(false).await, 1);
    assert_eq!(times_counted(true).await, 1, "the object's room is counted more than once");
}
