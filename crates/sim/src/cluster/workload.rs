//! Clients that fight over a few keys, through any node.

mod locks;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cairn_bench::history::Condition;
use cairn_cluster::{Address, ByteRange, Error, ListQuery, VersionId};
use cairn_map::Versioning;

use super::layout::{WINDOW_BYTES, ms};
use super::machinery::tapes::{self, Lane};
use super::machinery::{dice, executor, knobs};
use super::{Client, World};

/// How long objects get as a rule.
const USUAL_WINDOWS: u64 = 5;

/// Beyond so many versions of all names together, clients delete some. The finale takes a claim for each.
const MOST_VERSIONS: usize = 48;

#[derive(Debug, Clone, Copy)]
enum Request {
    Put,
    Multipart,
    Delete,
    Conditional,
    Get,
    RangedGet,
    List,
    SetTags,
    GetTags,
    CopyOntoItself,
    /// Anything that can be done in a bucket that is removed whenever it is found empty.
    InPassingBucket,
    GetVersion,
    DeleteVersion,
    TagVersion,
    CopyCurrent,
    ListVersions,
    SetVersioning,
    /// Anything that sets a lock, or tries to get past one.
    WithLocks,
}

/// What a run's clients do.
#[derive(Debug, Clone)]
pub struct Workload {
    /// How many there are. Each has one request at a time.
    pub clients: usize,
    /// How many keys they share.
    pub keys: usize,
    /// The longest that one waits between requests.
    pub think_time: Duration,
    /// No put is longer than so many windows.
    longest_windows: u64,
    /// Each request is drawn evenly from these.
    mix: Vec<Request>,
}

impl Workload {
    /// Every kind of request, in proportions that are left to the dice.
    pub fn draw() -> Self {
        let tags = dice::one_of([0, 0, 0, 2, 6]);
        let weights = [
            (Request::Put, dice::one_of([1, 3, 6])),
            (Request::Multipart, dice::one_of([0, 0, 1])),
            (Request::Delete, dice::one_of([0, 1, 3])),
            (Request::Conditional, dice::one_of([0, 0, 2, 10])),
            (Request::Get, dice::one_of([2, 6, 12])),
            (Request::RangedGet, dice::one_of([0, 2])),
            (Request::List, knobs::number("lists", dice::one_of([0, 0, 1]).into()) as usize),
            (Request::SetTags, tags),
            (Request::GetTags, tags),
            (Request::CopyOntoItself, knobs::number("copies", (tags / 2) as f64) as usize),
            (Request::InPassingBucket, dice::one_of([0, 0, 0, 0, 6])),
        ];
        Self {
            clients: knobs::number("clients", dice::within(1..=5usize) as f64) as usize,
            keys: knobs::number("keys", dice::one_of([1, 2, 4, 12]).into()) as usize,
            think_time: knobs::time("think_ms", dice::one_of([ms(300), ms(600), ms(2000)])),
            longest_windows: USUAL_WINDOWS,
            mix: weights.into_iter().flat_map(|(request, weight)| vec![request; weight]).collect(),
        }
    }

    /// The same, from clients that hardly pause, and whose objects may be long.
    pub fn draw_busy() -> Self {
        let think_time = dice::one_of([ms(50), ms(200), ms(600)]);
        Self { think_time, longest_windows: dice::one_of([USUAL_WINDOWS, 20]), ..Self::draw() }
    }

    /// The same, with the requests that versioning adds, on fewer names.
    #[must_use]
    pub fn with_versions(self) -> Self {
        let counterpart = |request| match request {
            Request::SetTags => Request::TagVersion,
            Request::GetTags => Request::GetVersion,
            Request::CopyOntoItself => Request::CopyCurrent,
            other => other,
        };
        let weights = [
            (Request::Put, dice::one_of([0, 3])),
            (Request::GetVersion, dice::one_of([0, 1, 3])),
            (Request::DeleteVersion, dice::one_of([0, 2, 4, 8])),
            (Request::ListVersions, dice::one_of([0, 0, 1, 3])),
            (Request::SetVersioning, dice::one_of([0, 0, 1, 3])),
        ];
        let added = weights.into_iter().flat_map(|(request, weight)| vec![request; weight]);
        let mix = self.mix.into_iter().map(counterpart).chain(added).collect();
        Self { mix, keys: self.keys.min(dice::one_of([1, 2, 12])), ..self }
    }

    /// The same, with the requests that Object Lock adds to those.
    #[must_use]
    pub fn with_locks(mut self) -> Self {
        let count = self.mix.len() * dice::one_of([1, 2, 6]) / 2;
        self.mix.extend(vec![Request::WithLocks; count]);
        self
    }

    /// The name of one of its keys. They lie in two folders.
    pub fn name(key: usize) -> String {
        format!("{}/{key}", ["cats", "dogs"][key % 2])
    }

    /// Keeps its clients busy for as long as `goes_on`. Requests in flight then are left to end.
    pub async fn run(&self, world: &Rc<World>, goes_on: impl Fn() -> bool) {
        tracing::info!("{self:?}");
        let request_and_think = || async {
            let mut client = world.client(world.any_machine().id);
            if dice::chance(0.03) {
                client = client.hanging_up_after(dice::up_to(ms(100)));
            }
            // Its node may be paused for long, and the others should not go idle for that.
            executor::timeout(dice::one_of([ms(100), ms(1000)]), self.request(world, &client))
                .await;
            executor::sleep(dice::up_to(self.think_time)).await;
        };
        let (goes_on, request_and_think) = (&goes_on, &request_and_think);
        let client = |client| async move {
            for request in (0..).take_while(|_| goes_on()) {
                tapes::in_lane(Lane::Request(client, request), request_and_think()).await;
            }
        };
        let mut clients: futures::stream::FuturesUnordered<_> =
            (0..self.clients).map(client).collect();
        let work = async { while futures::StreamExt::next(&mut clients).await.is_some() {} };
        if world.layout.has_versions {
            futures::join!(work, enable_versioning(world, &goes_on));
        } else {
            work.await;
        }
    }

    async fn request(&self, world: &World, client: &Client) -> Result<(), Error> {
        let name = Self::name(dice::within(0..self.keys));
        if client.known_ids(&name).len() * self.keys > MOST_VERSIONS && dice::chance(0.7) {
            let id = dice::pick(client.known_ids(&name)).unwrap_or_default();
            return client.delete_version(&name, id).await;
        }
        match self.mix[dice::within(0..self.mix.len())] {
            Request::Put => client.put(&name, size_up_to(self.longest_windows)).await.map(drop),
            Request::Multipart => upload_in_parts(world, client, &name).await,
            Request::Delete if dice::chance(0.2) => {
                client.delete_all(vec![name, Self::name(dice::within(0..self.keys))]).await
            }
            Request::Delete => client.delete(&name).await,
            Request::Conditional => write_on_a_condition(client, &name).await,
            Request::Get => client.get(&name).await.map(drop),
            Request::RangedGet => client.get_range(&name, any_range()).await.map(drop),
            Request::List => client.list(self.any_query()).await.map(drop),
            Request::SetTags => client.set_tags(&name).await,
            Request::GetTags => client.get_tags(&name).await,
            Request::CopyOntoItself => client.copy_onto_itself(&name).await,
            Request::InPassingBucket => in_passing_bucket(world, client).await,
            Request::GetVersion => {
                let address = Address { name: &name, version_id: Some(any_id(client, &name)) };
                client.get(address).await.map(drop)
            }
            Request::DeleteVersion if dice::chance(0.3) => {
                let ids = BTreeSet::from_iter((0..5).map(|_| any_id(client, &name)));
                client.delete_versions(&name, ids.into_iter().collect()).await
            }
            Request::DeleteVersion => client.delete_version(&name, any_id(client, &name)).await,
            Request::TagVersion => {
                client.tag_version(&name, dice::chance(0.5).then(|| any_id(client, &name))).await
            }
            Request::CopyCurrent => client.copy_current(&name).await,
            Request::ListVersions => {
                let prefix = dice::one_of(["", "", "cats/", &name]);
                client.list_versions(prefix, dice::one_of([1, 3, 100])).await.map(drop)
            }
            Request::SetVersioning => client.set_versioning(any_mode()).await,
            Request::WithLocks => Box::pin(locks::request(world, client, &name)).await,
        }
    }

    fn any_query(&self) -> ListQuery {
        let delimiter = dice::chance(0.2).then(|| "/".to_owned());
        let from_the_middle = delimiter.is_none() && dice::chance(0.3);
        ListQuery {
            prefix: dice::one_of(["", "", "cats/", "d"]).into(),
            after: from_the_middle.then(|| Self::name(dice::within(0..self.keys))),
            delimiter,
            possibly_stale: false,
            limit: dice::one_of([1, 2, 100]),
        }
    }
}

async fn write_on_a_condition(client: &Client, name: &str) -> Result<(), Error> {
    let condition = match dice::chance(0.7) {
        true => client.get(name).await?.map_or(Condition::Absent, |value| Condition::Is(value.id)),
        false => dice::one_of([Condition::Absent, Condition::Present]),
    };
    match dice::chance(0.7) {
        true => client.put_if(name, any_size(), condition).await.map(drop),
        false => client.delete_if(name, condition).await,
    }
}

async fn upload_in_parts(world: &World, client: &Client, name: &str) -> Result<(), Error> {
    let part_sizes: Vec<u64> = (0..dice::within(1..=3)).map(|_| any_size().max(1)).collect();
    let mut upload = client.create_upload(name, part_sizes.iter().sum()).await?;
    // A client that retries may have two requests on their way, through different nodes.
    let other = client.clone().through(world.any_machine().id);
    for size_bytes in part_sizes {
        if dice::chance(0.2) {
            let (other, mut upload) = (other.clone(), upload.clone());
            send_later(world, async move { _ = other.put_part(&mut upload, size_bytes).await });
        }
        client.put_part(&mut upload, size_bytes).await?;
    }
    // Every try is the same request, as the history has one write for each value.
    let condition =
        dice::chance(0.4).then(|| dice::one_of([Condition::Absent, Condition::Present]));
    let complete = async move |client: Client, upload| match condition {
        Some(condition) => client.complete_if(upload, condition).await,
        None => client.complete(upload).await.map(drop),
    };
    if dice::chance(0.3) {
        let (other, upload) = (other.clone(), upload.clone());
        send_later(world, async move { _ = complete(other, upload).await });
    }
    if dice::chance(0.3) {
        let (other, mut upload) = (other.clone(), upload.clone());
        send_later(world, async move { _ = other.put_part(&mut upload, 0).await });
    }
    if dice::chance(0.3) {
        let upload = upload.clone();
        send_later(world, async move { _ = other.abort(&upload).await });
    }
    complete(client.clone(), upload).await
}

/// The finale waits for it as for any request.
fn send_later(world: &World, request: impl Future<Output = ()> + 'static) {
    let in_flight = world.requests.clone();
    executor::spawn(async move {
        executor::sleep(dice::up_to(ms(1000))).await;
        request.await;
        drop(in_flight);
    });
}

async fn in_passing_bucket(world: &World, client: &Client) -> Result<(), Error> {
    let client = client.clone().in_bucket(client.find_or_create_bucket("passing").await?);
    match dice::within(0..if world.layout.has_versions { 9 } else { 4 }) {
        0 => client.put("key", any_size()).await.map(drop),
        1 => client.get("key").await.map(drop),
        2 => client.delete("key").await,
        3 => client.remove_bucket().await,
        4 => client.set_versioning(any_mode()).await,
        _ => client.delete_version("key", any_id(&client, "key")).await,
    }
}

/// At once, or after names have come to have null versions.
async fn enable_versioning(world: &Rc<World>, goes_on: impl Fn() -> bool) {
    executor::sleep(dice::one_of([ms(0), ms(200), ms(1500)])).await;
    while goes_on() {
        let enable = world.client(world.any_machine().id).set_versioning(Versioning::Enabled);
        if executor::timeout(ms(1000), enable).await == Some(Ok(())) {
            return;
        }
        executor::sleep(ms(100)).await;
    }
}

fn any_mode() -> Versioning {
    dice::one_of([Versioning::Enabled, Versioning::Enabled, Versioning::Suspended])
}

/// Mostly one of the newest, where a change decides what a get finds.
fn any_id(client: &Client, name: &str) -> VersionId {
    let newest = client.known_ids(name).into_iter().rev();
    dice::pick(newest.take(dice::one_of([0, 1, 1, 1, 2, 3, usize::MAX]))).unwrap_or_default()
}

fn any_size() -> u64 {
    size_up_to(USUAL_WINDOWS)
}

/// Mostly one that fits in a message; otherwise one that is streamed, or lies on the boundary.
fn size_up_to(windows: u64) -> u64 {
    match dice::within(0..10) {
        0 => dice::one_of([0, 1, WINDOW_BYTES, WINDOW_BYTES + 1, 2 * WINDOW_BYTES]),
        1 | 2 => dice::within(WINDOW_BYTES..windows * WINDOW_BYTES),
        _ => dice::within(1..WINDOW_BYTES / 2),
    }
}

fn any_range() -> ByteRange {
    let (offset, length) = (any_size(), any_size());
    dice::one_of([
        ByteRange::Nothing,
        ByteRange::From(offset),
        ByteRange::Between(offset, offset + length),
        ByteRange::Last(length),
    ])
}
