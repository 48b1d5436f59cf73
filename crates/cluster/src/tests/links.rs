//! A copy onto itself that links its bytes.

use std::time::Duration;

use bytes::Bytes;
use cairn_map::Versioning;
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, drain};
use crate::{Address, ByteRange, Error, ObjectInfo, ObjectLock};

const LONG: usize = 3 * WINDOW + 7;
const MODES: [Option<Versioning>; 3] =
    [None, Some(Versioning::Enabled), Some(Versioning::Suspended)];

impl Stage {
    /// With a long object, which has an id of its own if there are versions.
    async fn with_a_source(mode: Option<Versioning>) -> (Self, ObjectInfo) {
        let stage = Self::new().await;
        if mode.is_some() {
            stage.set_versioning(Versioning::Enabled).await;
        }
        let source = stage.put("k", &body(1, LONG)).await.unwrap();
        if let Some(mode) = mode {
            stage.set_versioning(mode).await;
        }
        (stage, source)
    }

    async fn link(&self, source: &ObjectInfo) -> Result<ObjectInfo, Error> {
        let attributes = (source.attributes.etag, ObjectLock::default());
        let metadata = |_| Some(Bytes::from("new"));
        let linked = self.client.link_over((&self.bucket, "k"), source, attributes, metadata).await;
        // Its claim is freed behind its back.
        sleep(Duration::from_secs(1)).await;
        linked
    }
}

#[tokio::test(start_paused = true)]
async fn it_writes_no_bytes_and_takes_the_room_that_a_copy_would() {
    for mode in MODES {
        let (stage, source) = Stage::with_a_source(mode).await;
        let linked = stage.link(&source).await.unwrap();
        let mut read =
            stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap();
        assert_eq!((read.info.version, &read.metadata[..]), (linked.version, &b"new"[..]));
        assert_eq!(drain(&mut read.body).await, Ok(body(1, LONG)));
        drop(read);
        sleep(Duration::from_secs(1)).await;
        for stats in [1, 2, 3].map(|disk| stage.store(disk).stats()) {
            let (written, counted) = (stats.put_bytes, stats.used_bytes);
            let copies = [written, counted].map(|bytes| bytes / LONG as u64);
            assert_eq!(copies, [1, if mode.is_some() { 2 } else { 1 }], "{mode:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn either_version_outlasts_the_other() {
    for keeps_the_source in [false, true] {
        let (stage, source) = Stage::with_a_source(Some(Versioning::Enabled)).await;
        let mut ids = [source.version_id, stage.link(&source).await.unwrap().version_id];
        ids.rotate_left(keeps_the_source.into());
        stage.client.delete_version(&stage.bucket, "k", ids[0], Default::default()).await.unwrap();
        let address = Address { name: "k", version_id: Some(ids[1]) };
        let mut kept = stage
            .client
            .registers
            .get(&stage.bucket, address, ByteRange::ALL.into())
            .await
            .unwrap();
        assert_eq!(drain(&mut kept.body).await, Ok(body(1, LONG)));
    }
}

#[tokio::test(start_paused = true)]
async fn it_undoes_no_other_write() {
    for mode in MODES {
        let (stage, source) = Stage::with_a_source(mode).await;
        stage.put("k", &body(2, LONG)).await.unwrap();
        assert_eq!(stage.link(&source).await, Err(Error::ConditionFailed { exists: true }));
        assert_eq!(stage.get("k").await, Ok(body(2, LONG)));
    }
}

#[tokio::test(start_paused = true)]
async fn versions_are_refused_once_their_copies_would_not_fit() {
    let (stage, mut source) = Stage::with_a_source(Some(Versioning::Enabled)).await;
    let most = stage.store(1).capacity_bytes() / LONG as u64;
    for _ in 0..most {
        match stage.link(&source).await {
            Ok(linked) => source = linked,
            Err(error) => return assert_eq!(error, Error::Full),
        }
    }
    panic!("all of {most} links were taken");
}

#[tokio::test(start_paused = true)]
async fn it_is_not_for_short_objects_nor_while_a_member_catches_up() {
    let (stage, long) = Stage::with_a_source(None).await;
    let short = stage.put("short", &body(1, WINDOW)).await.unwrap();
    assert!(stage.client.should_link(&stage.bucket, "k", &long));
    assert!(!stage.client.should_link(&stage.bucket, "short", &short));
    stage.down(&[3]);
    stage.put("short", &body(2, 10)).await.unwrap();
    assert!(stage.is_behind(3) && !stage.client.should_link(&stage.bucket, "k", &long));
}
