//! A client's requests. Each is entered in the history, and each byte that comes back is checked.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_cluster::{ByteRange, Error, ListQuery, Listing, Node, ObjectInfo, Put, Read, UploadId};
use cairn_map::NodeId;

use super::layout::{NEVER, WINDOW_BYTES};
use super::machinery::{dice, executor, trace};
use super::{Value, World, oracle};

/// Talks to the coordinator of one node.
#[derive(Clone)]
pub struct Client {
    world: Rc<World>,
    node: NodeId,
    patience: Duration,
}

impl World {
    /// A client of `node` that waits for every answer.
    pub fn client(self: &Rc<Self>, node: NodeId) -> Client {
        Client { world: self.clone(), node, patience: NEVER }
    }
}

impl Client {
    /// The same, but it hangs up after `patience`, so that the node drops its request midway.
    pub fn hanging_up_after(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Starts `request` in the node's process, where it goes on whether or not anybody waits.
    fn ask<T: 'static, F: AsyncFnOnce(&Self, Arc<Node>) -> Result<T, Error> + 'static>(
        &self,
        request: F,
    ) -> impl Future<Output = Result<T, Error>> + use<T, F> {
        let (client, machine) = (self.clone(), self.world.machine(self.node));
        let answer = machine.life().zip(machine.host()).map(|(life, host)| {
            let in_flight = self.world.requests.clone();
            life.process.perform(async move {
                let _in_flight = in_flight;
                executor::timeout(client.patience, request(&client, host.node().clone())).await
            })
        });
        async {
            let answer = answer.ok_or(Error::Unavailable)?.await;
            answer.flatten().unwrap_or(Err(Error::Unavailable))
        }
    }

    /// Puts a new value of `size_bytes`.
    pub fn put(
        &self,
        name: &str,
        size_bytes: u64,
    ) -> impl Future<Output = Result<Value, Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let value = client.world.history.new_value(size_bytes);
            let put = node.put(&client.world.bucket, &name, size_bytes);
            let put = send_body(put, value.bytes(0..size_bytes)).await?;
            client.write(&name, value, put.commit(value.etag(), value.metadata())).await
        })
    }

    /// Begins a multipart upload of a new value.
    pub async fn create_upload(&self, name: &str, size_bytes: u64) -> Result<Upload, Error> {
        let name = name.to_owned();
        let create = self.ask(async move |client, node| {
            let value = client.world.history.new_value(size_bytes);
            let create = node.create_upload(&client.world.bucket, &name, value.metadata());
            let id = client.world.history.create_upload(&name, create).await?;
            Ok(Upload { name, id, value, parts: Vec::new(), sent_bytes: 0 })
        });
        create.await
    }

    /// Uploads the next `size_bytes` of the value as a part.
    pub async fn put_part(&self, upload: &mut Upload, size_bytes: u64) -> Result<(), Error> {
        let Upload { name, id, value, parts, sent_bytes } = upload.clone();
        let number = parts.len() as u16 + 1;
        let put = self.ask(async move |client, node| {
            let put = node.put_part(&client.world.bucket, &name, id, number, size_bytes).await?;
            let put = send_body(put, value.bytes(sent_bytes..sent_bytes + size_bytes)).await?;
            let commit = put.commit([number as u8; 16], Bytes::new());
            client.world.history.put_part((id, number), commit).await
        });
        upload.parts.push((number, put.await?.attributes.etag));
        upload.sent_bytes += size_bytes;
        Ok(())
    }

    /// Completes an upload of which every byte has been sent.
    pub async fn complete(&self, upload: Upload) -> Result<Value, Error> {
        let Upload { name, id, value, parts, .. } = upload;
        let complete = self.ask(async move |client, node| {
            let (bucket, etag) = (&client.world.bucket, value.etag());
            let commit =
                node.complete_upload(bucket, &name, id, &parts, etag, |_| value.metadata());
            client.write(&name, value, commit).await
        });
        complete.await.inspect(|_| trace::count("acknowledged multipart uploads"))
    }

    /// Aborts an upload.
    pub fn abort(&self, upload: &Upload) -> impl Future<Output = Result<(), Error>> + use<> {
        let Upload { name, id, .. } = upload.clone();
        self.ask(async move |client, node| node.abort_upload(&client.world.bucket, &name, id).await)
    }

    async fn write(
        &self,
        name: &str,
        value: Value,
        commit: impl Future<Output = Result<ObjectInfo, Error>>,
    ) -> Result<Value, Error> {
        let entry = self.world.history.begin_write(self.node, name, Some(value));
        let written = commit.await;
        tracing::info!("put {name} = {:#x}: {:?}", value.id.0, written.map(|info| info.version));
        let version = written?.version;
        self.world.history.acknowledge(entry);
        self.world.history.note_version(name, version);
        oracle::check_acknowledgement(&self.world, self.node, name, version);
        trace::count("acknowledged puts");
        Ok(value)
    }

    /// Deletes an object.
    pub fn delete(&self, name: &str) -> impl Future<Output = Result<(), Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let entry = client.world.history.begin_write(client.node, &name, None);
            let deleted = node.delete(&client.world.bucket, &name).await;
            tracing::info!("delete {name}: {deleted:?}");
            deleted?;
            client.world.history.acknowledge(entry);
            trace::count("acknowledged deletes");
            Ok(())
        })
    }

    /// Reads a whole object.
    pub fn get(&self, name: &str) -> impl Future<Output = Result<Option<Value>, Error>> + use<> {
        self.get_range(name, ByteRange::ALL)
    }

    /// Reads part of an object.
    pub fn get_range(
        &self,
        name: &str,
        range: ByteRange,
    ) -> impl Future<Output = Result<Option<Value>, Error>> + use<> {
        self.read(name, range.into())
    }

    /// Reads the value that was kept when a newer one was lost; `None` if none was. The history
    /// holds that to be the key's value, so it shows if anything acknowledged is gone.
    pub async fn get_salvaged(&self, name: &str) -> Result<Option<Value>, Error> {
        let start = self.world.history.begin_read(name);
        let read = self.read(name, Read { range: ByteRange::ALL, possibly_stale: true }).await;
        if read != Err(Error::Damaged) {
            return read;
        }
        self.world.history.read(self.node, name, start, None);
        Ok(None)
    }

    fn read(
        &self,
        name: &str,
        read @ Read { range, .. }: Read,
    ) -> impl Future<Output = Result<Option<Value>, Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let history = &client.world.history;
            let start = history.begin_read(&name);
            let mut object = match node.get(&client.world.bucket, &name, read).await {
                Ok(object) => object,
                Err(Error::NoSuchKey) => {
                    history.read(client.node, &name, start, None);
                    return Ok(None);
                }
                Err(error) => {
                    tracing::info!("get {name}: {error:?}");
                    return Err(error);
                }
            };
            let value = Value::of(&object.info);
            history.read(client.node, &name, start, Some(&object.info));
            let wanted = range.clip(value.size_bytes);
            let mut at = wanted.start;
            let mut right = object.metadata == value.metadata() && object.range == wanted;
            while right && let Some(piece) = object.body.next().await? {
                let end = at + piece.len() as u64;
                (right, at) = (end <= wanted.end && piece == value.bytes(at..end), end);
            }
            if !right || at != wanted.end {
                executor::fail(format!("a get of {range:?} of {name} garbled {value:?}"));
            }
            if wanted == (0..value.size_bytes) {
                history.note_whole_read(value.id);
            }
            trace::count("answered gets");
            Ok(Some(value))
        })
    }

    /// Lists one page. It counts as a get of each name that the page speaks for.
    pub fn list(
        &self,
        query: ListQuery,
    ) -> impl Future<Output = Result<Listing<ObjectInfo>, Error>> + use<> {
        self.ask(async move |client, node| {
            let history = &client.world.history;
            let start = history.begin_read("a listing");
            let page = node.list(&client.world.bucket, &query).await?;
            let covered = |name: &&String| {
                name.starts_with(&query.prefix)
                    && query.after.as_ref().is_none_or(|after| *name > after)
                    && page.next.as_ref().is_none_or(|last| *name <= last)
                    && !page.prefixes.iter().any(|prefix| name.starts_with(prefix))
            };
            let mut entries = page.entries.iter().peekable();
            for name in history.names().iter().filter(covered) {
                let entry = entries.next_if(|(listed, _)| listed == name);
                history.read(client.node, name, start, entry.map(|(_, info)| info));
            }
            if let Some((name, _)) = entries.next() {
                executor::fail(format!("{query:?} listed {name} out of place"));
            }
            trace::count("answered listings");
            Ok(page)
        })
    }
}

/// A multipart upload, as far as its client knows.
#[derive(Debug, Clone)]
pub struct Upload {
    name: String,
    id: UploadId,
    value: Value,
    parts: Vec<(u16, [u8; 16])>,
    sent_bytes: u64,
}

async fn send_body(mut put: Put, mut body: Bytes) -> Result<Put, Error> {
    while !body.is_empty() {
        let piece_bytes = dice::within(1..=2 * WINDOW_BYTES as usize).min(body.len());
        put.write(body.split_to(piece_bytes)).await?;
    }
    Ok(put)
}
