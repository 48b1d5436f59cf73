//! Bodies of which a part is framing, as those of encrypted objects are.

use bytes::Bytes;

use super::stage::{Stage, body};
use crate::{ByteRange, Error, ObjectInfo, Put};

const OVERHEAD_BYTES: u64 = 28;

async fn framed(put: Put, bytes: &Bytes) -> Put {
    let mut put = put.with_overhead(OVERHEAD_BYTES);
    put.write(bytes.clone()).await.unwrap();
    put
}

async fn found(stage: &Stage) -> ObjectInfo {
    stage.client.registers.get(&stage.bucket, "k", ByteRange::Nothing.into()).await.unwrap().info
}

#[tokio::test(start_paused = true)]
async fn parts_are_measured_without_their_framing_and_their_object_has_all_of_it() {
    let (stage, least_bytes) = (Stage::new().await, Stage::config().min_part_bytes);
    let id = stage.begin("k").await;
    for (number, content_bytes) in [(1, least_bytes - 1), (2, least_bytes), (3, 5)] {
        let size_bytes = content_bytes + OVERHEAD_BYTES;
        let put = stage.client.put_part(&stage.bucket, "k", id, number, size_bytes).await.unwrap();
        let put = framed(put, &body(1, size_bytes as usize)).await;
        put.commit([number as u8; 16], Bytes::new()).await.unwrap();
    }
    assert_eq!(stage.complete(id, &[1, 3]).await, Err(Error::PartTooSmall(1)));
    let metadata = |sizes| {
        assert_eq!(sizes, [least_bytes, 5]);
        Bytes::new()
    };
    let parts = [(2, [2; 16]), (3, [3; 16])];
    stage.client.complete_upload(&stage.bucket, "k", id, &parts, [0; 16], metadata).await.unwrap();
    let object = found(&stage).await;
    assert_eq!(object.content_bytes(), least_bytes + 5);
    assert_eq!(object.size_bytes, least_bytes + 5 + 2 * OVERHEAD_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_copy_onto_itself_may_add_framing_and_a_change_of_tags_keeps_it() {
    let stage = Stage::new().await;
    let source = stage.put("k", &body(1, 100)).await.unwrap();
    let copy = body(2, 100 + OVERHEAD_BYTES as usize);
    let put = framed(stage.client.put(&stage.bucket, "k", copy.len() as u64), &copy).await;
    put.commit_over(&source, [1; 16], |now| Some(now.metadata)).await.unwrap();
    stage
        .client
        .change_tags(&stage.bucket, "k", |now| Some(Bytes::copy_from_slice(now)))
        .await
        .unwrap();
    assert_eq!((found(&stage).await.content_bytes(), stage.get("k").await), (100, Ok(copy)));
}
