//! Versions take room, and keep their bucket, until they are deleted by id.

use super::*;
use crate::buckets::catalogs::create;
use crate::disks::full_disks::{fill, unfill};

#[test]
fn a_hidden_version_or_a_lone_marker_keeps_its_bucket_from_being_removed() {
    holds_with(with_versions, async |stage| {
        let client = stage.client(WRITER).in_bucket(create(&stage).await);
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        client.put(KEY, 100).await.expect("all is well");
        client.delete(KEY).await.expect("all is well");
        let ids = client.known_ids(KEY);
        assert_eq!(ids.len(), 2);
        for id in ids {
            assert_eq!(client.remove_bucket().await, Err(Error::BucketNotEmpty));
            client.delete_version(KEY, id).await.expect("all is well");
        }
        assert_eq!(client.remove_bucket().await, Ok(()));
        Ok(())
    });
}

#[test]
fn on_disks_that_versions_have_filled_a_delete_by_id_makes_room_again() {
    holds_once_enabled(async |stage| {
        for node in [A, B, C] {
            fill(&stage, node, 60_000).await;
        }
        let client = stage.client(WRITER);
        while client.put(KEY, 3000).await.is_ok() {}
        assert_eq!(client.put(KEY, 3000).await, Err(Error::Full));
        let ids = stage.listed().await.expect("full disks are read");
        assert!(ids.len() > 3, "only {} fitted", ids.len());
        for &id in ids[1..].iter().rev() {
            stage.erase(id).await;
        }
        assert_eq!(stage.listed().await, Ok(vec![ids[0]]));
        until_nothing(async || client.put(KEY, 3000).await.err().map(|it| it.to_string())).await?;
        for node in [A, B, C] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}
