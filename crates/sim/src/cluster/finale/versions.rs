//! What the finale adds in a run with versions. In any other, all of this does nothing.

use std::collections::BTreeSet;
use std::rc::Rc;

use cairn_cluster::Error;
use cairn_cluster::key::Kind;
use cairn_model::versions::Outcome;
use cairn_store::Key;

use super::erase;
use crate::Violation;
use crate::cluster::oracle::{Line, Request, Sight};
use crate::cluster::{Client, World, oracle, until_nothing};

/// So many versions of each name are deleted from the top, with a get after each.
const MOST_UNCOVERED: usize = 3;

impl World {
    /// The bucket of `key` has been removed.
    pub(super) fn note_that_no_version_is_left(&self, key: &Key) {
        if self.layout.has_versions && Kind::Object.is_kind_of(key) {
            let line = Line::new(self.history.tick());
            line.describe(Some(Request::Read(Sight::Nothing)));
            line.answer(Outcome::Done(self.history.tick()));
            self.stacks.enter(key.clone(), line);
        }
    }

    /// The versions that members have. Some are of failed puts, and no client knows their ids.
    pub(super) fn stored_versions(&self) -> BTreeSet<Key> {
        let (map, mut keys) = (self.map(), BTreeSet::new());
        for disk in map.disks().filter(|it| self.layout.has_versions && !it.is_lost()) {
            let store = self.drive(disk).contents().in_use();
            let values = store.entries.iter().filter(|it| it.1.object.is_some()).map(|it| it.0);
            let is_wanted = |key: &&Key| {
                (Kind::Version.is_kind_of(key) || Kind::Object.is_kind_of(key))
                    && !oracle::is_in_spool(self, key)
                    && self.members_for(&map, key).iter().any(|it| it.id == disk.id)
            };
            keys.extend(values.filter(is_wanted).cloned());
        }
        keys
    }

    /// Lists each name's versions, and has the newest few become current in turn.
    pub(super) async fn uncover_versions(self: &Rc<Self>) -> Result<(), Violation> {
        let is_name = |key: &Key| {
            self.layout.has_versions
                && Kind::Object.is_kind_of(key)
                && !self.is_in_doubted_bucket(key)
        };
        for key in self.objects().into_iter().filter(is_name) {
            let mut ids = Vec::new();
            let list = async |client: Client, name: &str| {
                client.get(name).await?;
                let versions = client.list_versions(name, 100).await?.remove(name);
                ids.extend(versions.into_iter().flatten().map(|it| it.version_id));
                Ok(())
            };
            self.insist(&key, "listed", list).await?;
            for id in ids.into_iter().take(MOST_UNCOVERED) {
                self.insist(&key, "deleted", async |it, name| it.delete_version(name, id).await)
                    .await?;
                self.insist(&key, "read", async |it, name| it.get(name).await.map(drop)).await?;
            }
        }
        Ok(())
    }

    async fn insist(
        self: &Rc<Self>,
        null: &Key,
        done: &str,
        mut request: impl AsyncFnMut(Client, &str) -> Result<(), Error>,
    ) -> Result<(), Violation> {
        until_nothing(async || {
            let (client, name) = self.client_for(null)?;
            let error = request(client, &name).await.err()?;
            // Rot may come to light only now.
            if matches!(error, Error::Damaged | Error::PossiblyStale) {
                self.read_stored_versions().await;
            }
            Some(format!("the newest versions of {name} cannot be {done}: {error}"))
        })
        .await
    }

    async fn read_stored_versions(self: &Rc<Self>) {
        for key in self.stored_versions() {
            if let Some((client, name)) = self.client_for(&key) {
                self.read_or_give_up(&client, &key, self.address(&key, &name)).await;
            }
        }
    }

    /// No delete replaces a put that was never answered, so one may still turn up. It is read first,
    /// so that the record shows whether it had any right to.
    pub(super) async fn delete_late_versions(self: &Rc<Self>) {
        for key in self.stored_versions() {
            let Some((client, name)) = self.client_for(&key) else { continue };
            let address = self.address(&key, &name);
            if self.read_or_give_up(&client, &key, address).await.is_none() {
                erase(&client, address).await.ok();
            }
        }
    }
}
