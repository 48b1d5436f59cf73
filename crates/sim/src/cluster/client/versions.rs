//! The requests that only a run with versions has.

use std::collections::{BTreeMap, BTreeSet};

use cairn_bench::history::{Action, Condition, Outcome};
use cairn_cluster::{
    Address, ByteRange, Deletion, Error, ListQuery, ListedVersion, ObjectInfo, VersionId,
};
use cairn_map::{Setting, Versioning};
use cairn_model::versions::{Content, Mode, Tags, Version};
use futures::FutureExt;
use futures::future::join_all;

use super::record::is_refusal;
use super::{Client, send_body};
use crate::cluster::Value;
use crate::cluster::machinery::{executor, trace};
use crate::cluster::oracle::{self, Line, Request, Sight, model_id, model_version};

impl Client {
    /// Enables or suspends its bucket's versioning.
    pub fn set_versioning(
        &self,
        mode: Versioning,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        assert!(self.has_versions(), "set `Layout::has_versions`, or the oracle expects none");
        self.ask(async move |client, node| {
            let line = Line::new(client.world.history.tick());
            line.describe(Some(Request::SetMode(match mode {
                Versioning::Off => Mode::Unversioned,
                Versioning::Enabled => Mode::Enabled,
                Versioning::Suspended => Mode::Suspended,
            })));
            client.world.stacks.enter_mode(client.bucket.id, line.clone());
            let set = node.configure(client.bucket.id, Setting::Versioning(mode)).await;
            client.conclude(&line, &set);
            set.map(|_| trace::count("acknowledged changes of versioning"))
        })
    }

    /// The ids of `name` that clients have been told, oldest first, but for those known to be deleted.
    pub fn known_ids(&self, name: &str) -> Vec<VersionId> {
        self.world.stacks.known_ids(&self.key(name))
    }

    /// Deletes one version for good.
    pub fn delete_version(
        &self,
        name: &str,
        id: VersionId,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        self.delete_versions(name, vec![id])
    }

    /// Deletes versions for good, with as few claims as it can. It stops after a claim with an error.
    pub fn delete_versions(
        &self,
        name: &str,
        mut ids: Vec<VersionId>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            while !ids.is_empty() {
                let taken = {
                    let delete =
                        node.delete_first_versions(client.bypass, &client.bucket, &name, &ids);
                    let delete = delete.shared();
                    let each = ids.iter().enumerate().map(|(place, &id)| {
                        // What is left for the next claim is entered as refused.
                        let own = move |all: Vec<_>| {
                            all.get(place).copied().unwrap_or(Err(Error::Conflict))
                        };
                        client.record_removal(&name, id, delete.clone().map(own))
                    });
                    join_all(each).await;
                    delete.await.into_iter().collect::<Result<Vec<_>, _>>()?
                };
                trace::add(
                    "deletes that shared a claim",
                    (taken.iter().flatten().count() > 1).into(),
                );
                ids.drain(..taken.len());
            }
            Ok(())
        })
    }

    async fn record_removal(
        &self,
        name: &str,
        id: VersionId,
        delete: impl Future<Output = Result<Option<Deletion>, Error>>,
    ) {
        let (history, register) = (&self.world.history, self.register(name, id));
        let (start, remove) = (history.tick(), |found| Some(Request::Remove(model_id(id), found)));
        let line = self.line(name, start, remove(None));
        let ticket = history.begin_write(self.node, &register, Action::Delete(Outcome::Unknown));
        let address = Address { name, version_id: Some(id) };
        let deleted = self.waiving(address, self.bypass, delete).await;
        // A null version may have been put again by now.
        if deleted.is_ok() && id != VersionId::Null {
            self.note_lock(&register, None, None);
        }
        tracing::info!("{name}: the delete of {:?} gives {deleted:?}", model_id(id));
        match deleted {
            Ok(Some(deletion)) => {
                history.acknowledge(ticket, deletion.version);
                oracle::check_acknowledgement(&self.world, &register, deletion.version);
                let marker = |id| Version { id: model_id(id), content: Content::Marker };
                line.describe(remove(deletion.marker.map(|id| Sight::Exists(marker(id), None))));
                trace::count("acknowledged deletes by id");
            }
            Ok(None) => {
                history.fail(ticket, true);
                history.read(self.node, &register, start, None);
                line.describe(remove(Some(Sight::Missing(model_id(id)))));
            }
            Err(error) => history.fail(ticket, is_refusal(error)),
        }
        self.conclude(&line, &deleted);
    }

    /// Gives a version, or else the current one, tags that no other has.
    pub fn tag_version(
        &self,
        name: &str,
        version_id: Option<VersionId>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let (start, address) =
                (client.world.history.tick(), Address { name: &name, version_id });
            let (line, mut met) = (client.line(&name, start, None), None);
            let tag = |value: u64, id: Option<VersionId>| Request::Tag {
                content: Content::Object(value),
                id: id.map(model_id),
                tags: Tags(start),
            };
            let retag = |metadata: &[u8]| {
                met = Value::id_of(metadata).map(|it| it.0);
                line.describe(met.map(|value| tag(value, version_id)));
                Some(Value::with_tags(metadata, format!("tags at {start}").as_bytes()))
            };
            let written = node.change_tags(&client.bucket, address, retag).await;
            tracing::info!("{name}: the tags at {start} give {written:?}");
            if let Ok(info) = &written {
                // With no write, a plain one has replaced it, which only a null version can be.
                let id = info.map_or(VersionId::Null, |it| it.version_id);
                line.describe(met.map(|value| tag(value, Some(id))));
            }
            client.conclude(&line, &written);
            match &written {
                Ok(Some(info)) => {
                    client.note_read(address, start, Ok((info, None)));
                    let register = client.register(&name, info.version_id);
                    oracle::check_acknowledgement(&client.world, &register, info.version);
                }
                Ok(None) => {}
                Err(error) => client.note_read(address, start, Err(*error)),
            }
            written.map(|_| trace::count("acknowledged tags of versions"))
        })
    }

    /// Copies the current version onto its name. The copy is given a value of its own, so that the
    /// record can tell the two apart.
    pub fn copy_current(&self, name: &str) -> impl Future<Output = Result<(), Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let source =
                node.registers.get(&client.bucket, &name, ByteRange::Nothing.into()).await?.info;
            let (value, put) = if client.links(&node) {
                (client.world.history.new_value_like(Value::of(&source)), None)
            } else {
                let value = client.world.history.new_value(source.size_bytes);
                let put = node.put(&client.bucket, &name, value.size_bytes).with_lock(client.lock);
                (value, Some(send_body(put, value.bytes(0..value.size_bytes)).await?))
            };
            let action =
                Action::PutIf(Condition::Is(Value::of(&source).id), value.id, Outcome::Unknown);
            let copy = async |test: &cairn_cluster::Condition| {
                let metadata = |_| test(Some(&source)).then(|| value.metadata());
                let Some(put) = put else {
                    let (address, attributes) =
                        ((&*client.bucket, &*name), (value.etag(), client.lock));
                    let link = node.link_over(address, &source, attributes, metadata).await;
                    return link.inspect(|_| trace::count("acknowledged links of versions"));
                };
                put.commit_over(&source, value.etag(), metadata).await
            };
            client
                .record(&name, action, copy)
                .await
                .map(|()| trace::count("acknowledged copies of versions"))
        })
    }

    /// Lists every version of the names that start with `prefix`, in pages of `limit`.
    pub async fn list_versions(
        &self,
        prefix: &str,
        limit: usize,
    ) -> Result<BTreeMap<String, Vec<ObjectInfo>>, Error> {
        let start = self.world.history.begin_read("a listing of versions");
        let names =
            self.world.names_in(&self.bucket).into_iter().filter(|it| it.starts_with(prefix));
        let mut found = BTreeMap::from_iter(names.map(|name| (name, Vec::new())));
        let mut paged = BTreeSet::new();
        let mut query = ListQuery {
            prefix: prefix.into(),
            after: None,
            delimiter: None,
            possibly_stale: false,
            limit,
        };
        let mut after_id = None;
        loop {
            let (entries, next) = self.page_of_versions(query.clone(), after_id).await?;
            let last = entries.last().filter(|it| Some(&it.0) == next.as_ref());
            // From its position, as through S3.
            after_id = last.map(|(_, it)| VersionId::Own(it.position()));
            entries.into_iter().for_each(|(name, it)| found.entry(name).or_default().push(it));
            let Some(next) = next else { break };
            paged.insert(next.clone());
            query.after = Some(next);
        }
        for (name, infos) in &found {
            let versions = infos.iter().map(model_version).collect();
            let request = Request::List { versions, is_paged: paged.contains(name) };
            self.conclude(&self.line(name, start, Some(request)), &Ok(()));
        }
        trace::count("answered listings of versions");
        Ok(found)
    }

    async fn page_of_versions(
        &self,
        query: ListQuery,
        after_id: Option<VersionId>,
    ) -> Result<(Vec<(String, ObjectInfo)>, Option<String>), Error> {
        let page = self.ask(async move |client, node| {
            let (history, start) = (&client.world.history, client.world.history.tick());
            let page = node.registers.list_versions(&client.bucket, &query, after_id).await?;
            let (mut last, mut entries) = (query.after.clone(), Vec::new());
            for (name, ListedVersion { info, is_latest }) in page.entries {
                let is_resumed = query.after.as_ref() == Some(&name);
                let is_first = last.as_ref() != Some(&name);
                if last.as_ref() > Some(&name)
                    || !name.starts_with(&query.prefix)
                    || entries.len() == query.limit
                    || (is_latest != is_first && !is_resumed)
                {
                    executor::fail(format!("{query:?} listed {info:?} of {name} out of place"));
                }
                history.read(
                    client.node,
                    &client.register(&name, info.version_id),
                    start,
                    Some(&info),
                );
                if is_latest && is_resumed {
                    client.note_sight(&name, start, Sight::Current(model_version(&info), None));
                }
                last = Some(name.clone());
                entries.push((name, info));
            }
            Ok((entries, page.next))
        });
        page.await
    }
}
