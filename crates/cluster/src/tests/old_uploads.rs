//! Uploads that release 0.2.0 began under names which sort among the uploads of a shorter one.

use cairn_store::Header;

use super::stage::Stage;
use crate::{ListQuery, UploadId, key};

async fn with_old_uploads() -> Stage {
    let stage = Stage::new().await;
    for (name, nth) in ["a\0", "a\0\0b", "a", "a", "a", "b"].into_iter().zip(0..) {
        let key = key::upload(&stage.bucket, name, UploadId(1 << 104 | nth)).unwrap();
        for disk in 1..=3 {
            let (version, attributes, metadata) = Default::default();
            let header = Header { key: key.clone(), version, attributes, metadata };
            stage.store(disk).put(header, Vec::new()).await.unwrap();
        }
    }
    stage
}

/// Those of all pages.
async fn names(stage: &Stage, prefix: &str, after: Option<&str>, limit: usize) -> Vec<String> {
    let (prefix, after) = (prefix.into(), after.map(String::from));
    let mut query = ListQuery { prefix, after, limit, ..ListQuery::default() };
    let (mut names, mut after_id) = (Vec::new(), None);
    loop {
        let page =
            stage.client.registers.list_uploads(&stage.bucket, &query, after_id).await.unwrap();
        (query.after, after_id) = (page.next, page.entries.last().map(|(_, id)| *id));
        names.extend(page.entries.into_iter().map(|(name, _)| name));
        if query.after.is_none() {
            return names;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pages_of_any_size_list_each_upload_once_beside_old_keys_with_zeros() {
    let stage = with_old_uploads().await;
    for limit in 1..=7 {
        assert_eq!(names(&stage, "", None, limit).await, ["a", "a", "a", "a\0", "a\0\0b", "b"]);
        assert_eq!(names(&stage, "a\0", None, limit).await, ["a\0", "a\0\0b"]);
        assert_eq!(names(&stage, "", Some("a\0\0"), limit).await, ["a\0\0b", "b"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_marker_alone_skips_no_old_upload_of_that_key_with_zeros_added() {
    let stage = with_old_uploads().await;
    for limit in 1..=9 {
        assert_eq!(names(&stage, "", Some("a"), limit).await, ["a\0", "a\0\0b", "b"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_common_prefix_that_ends_with_a_zero_hides_no_upload_of_a_shorter_key() {
    let stage = with_old_uploads().await;
    let query = ListQuery { delimiter: Some("\0".into()), limit: 9, ..ListQuery::default() };
    let page = stage.client.registers.list_uploads(&stage.bucket, &query, None).await.unwrap();
    assert_eq!(Vec::from_iter(page.entries.iter().map(|(name, _)| name)), ["a", "a", "a", "b"]);
    assert_eq!(page.prefixes, ["a\0"]);
}
