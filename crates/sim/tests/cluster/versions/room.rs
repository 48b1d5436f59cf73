//! Versions take room, and keep their bucket, until they are deleted by id.

use cairn_map::registry::State;
use cairn_sim::cluster::{Crash, until};

use super::*;
use crate::buckets::catalogs::create;
use crate::disks::full_disks::{fill, unfill};
use crate::recovery::forgotten_floors::{folders, go_back};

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
fn a_removed_bucket_that_has_come_back_in_doubt_can_be_emptied_of_versions_and_removed() {
    holds_with(with_versions, async |stage| {
        let bucket = create(&stage).await;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        let folders = folders(&stage).await;
        stage.machine(C).crash(Crash::Power);
        client.remove_bucket().await.expect("it is empty");
        stage.let_reports_pass().await;
        go_back(&stage, State::default(), &folders);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        let is_back = || stage.map().bucket(bucket.id).is_some_and(|it| it.in_doubt);
        until("it is back in doubt", is_back).await?;
        stage.until_whole().await?;

        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        let client = client.in_bucket(back);
        client.put(KEY, 100).await.expect("all is well");
        assert_eq!(client.remove_bucket().await, Err(Error::BucketNotEmpty));
        let id = client.known_ids(KEY)[0];
        assert_ne!(id, VersionId::Null);
        assert_eq!(client.delete_version(KEY, id).await, Ok(()));
        assert_eq!(client.remove_bucket().await, Ok(()));
        Ok(())
    });
}

impl Stage {
    /// Gives their ids, from the newest down.
    pub(super) async fn fill_with_versions(&self) -> Vec<VersionId> {
        for node in [A, B, C] {
            fill(self, node, 60_000).await;
        }
        let client = self.client(WRITER);
        while client.put(KEY, 3000).await.is_ok() {}
        assert_eq!(client.put(KEY, 3000).await, Err(Error::Full));
        let ids = self.listed().await.expect("full disks are read");
        assert!(ids.len() > 3, "only {} fitted", ids.len());
        ids
    }

    /// One more of those must fit.
    pub(super) async fn demand_room(&self) -> Played {
        let client = self.client(WRITER);
        until_nothing(async || client.put(KEY, 3000).await.err().map(|it| it.to_string())).await?;
        for node in [A, B, C] {
            unfill(self, node).await;
        }
        Ok(())
    }
}

#[test]
fn on_disks_that_versions_have_filled_a_delete_by_id_makes_room_again() {
    holds_once_enabled(async |stage| {
        let ids = stage.fill_with_versions().await;
        for &id in ids[1..].iter().rev() {
            stage.erase(id).await;
        }
        assert_eq!(stage.listed().await, Ok(vec![ids[0]]));
        stage.demand_room().await
    });
}
