//! Keeping a bucket at a second site like one of this cluster, a key at a time.
//!
//! `plan` judges two listings, `converge` acts on that until nothing is left to do, and this file makes
//! the requests. `compare` only judges. See `journal/a-second-site.md`.

mod compare;
mod converge;
#[cfg(test)]
mod model;
mod plan;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hyper::{HeaderMap, Method};
use indicatif::ProgressBar;
use quick_cache::sync::Cache;
use tokio::sync::{OnceCell, Semaphore};

pub use self::converge::{Ending, Errand, Version};
use self::converge::{Sites, converge};
use self::plan::Found;
use crate::bucket::{Bucket, Request, Settings, Store};
use crate::copy::{Options, Transfer, Write};
use crate::description::{self, ORIGIN};
use crate::error::{Error, Result, Side};
use crate::headers::{NULL, text, version_id};
use crate::listing::{Listed, Listing};
use crate::lock::{self, Lock};
use crate::original::{Contents, Original};

/// How long a request may make no progress.
const STALL: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const HEADS_AT_ONCE: usize = 8;
/// Each saves a head when its key is next written.
const KNOWN_COPIES: usize = 16 * 1024;

/// A bucket of the first site.
pub trait Source: Contents {
    /// All that `key` has, oldest first.
    fn versions(&self, key: &str) -> impl Future<Output = Result<Vec<Version>>> + Send;

    /// Gives [`Error::Changed`] if it is gone, and [`Error::Unreadable`] if only its client has its key.
    fn open<'a>(
        &self,
        key: &'a str,
        version: &'a Version,
        with_body: bool,
    ) -> impl Future<Output = Result<Original<'a>>> + Send;
}

/// One bucket, and its way to one second site.
pub struct Mirror<S> {
    transfer: Transfer<S>,
    /// By key and id there: what each is, and whether it has been amended.
    known: Cache<(String, String), (Found, bool)>,
    works_out_checksums: OnceCell<bool>,
    makes_idle_markers: OnceCell<bool>,
}

struct Key<'a, S> {
    mirror: &'a Mirror<S>,
    key: &'a str,
}

impl<S: Source> Mirror<S> {
    /// Fails unless the bucket `name` of `store` can hold all versions, and their locks if they `have_locks`.
    pub async fn connect(source: S, store: Store, name: &str, have_locks: bool) -> Result<Self> {
        let mut destination = Bucket::new(Side::Destination, store, name, STALL);
        destination.settings = Settings::of_a_second_site(&destination, have_locks).await?;
        let transfer = Transfer {
            source,
            destination,
            ledger: None,
            is_quick: false,
            without: Vec::new(),
            options: Options::WITHOUT_A_COMMAND,
            parts: Semaphore::new(Options::WITHOUT_A_COMMAND.parts_at_once()),
            progress: ProgressBar::hidden(),
        };
        Ok(Self {
            transfer,
            known: Cache::new(KNOWN_COPIES),
            works_out_checksums: OnceCell::new(),
            makes_idle_markers: OnceCell::new(),
        })
    }

    /// Whether the second site's bucket is still as it was. If not, connect again.
    pub async fn is_unchanged(&self, have_locks: bool) -> Result<bool> {
        let destination = &self.transfer.destination;
        Ok(Settings::of_a_second_site(destination, have_locks).await? == destination.settings)
    }

    /// Brings the second site's `key` level with the first's.
    pub async fn send(&self, key: &str, errand: &Errand) -> Result<Ending> {
        converge(&Key { mirror: self, key }, errand).await
    }

    /// Whether the second site has the object with this `id`, with its tags and lock. It writes nothing.
    pub async fn has(&self, key: &str, id: &str) -> Result<bool> {
        let sites = Key { mirror: self, key };
        let versions = sites.originals().await?;
        let Some(version) = versions.iter().find(|it| it.id == id) else { return Ok(false) };
        let (copies, wanted) = (sites.copies().await?, Found::Copy(version.rank.clone()));
        let Some((id, _)) = copies.iter().rfind(|it| it.1 == wanted) else { return Ok(false) };
        let (original, copy) = sites.describe_both(version, id).await?;
        Ok(original.tags == copy.tags && original.lock == copy.lock)
    }
}

impl<S: Source> Key<'_, S> {
    async fn describe_both(
        &self,
        version: &Version,
        id: &str,
    ) -> Result<(description::Description, description::Description)> {
        let transfer @ Transfer { source, destination, .. } = &self.mirror.transfer;
        let copy = transfer.describe(destination, Method::HEAD, self.key, Some(id));
        let (original, (copy, _)) =
            tokio::try_join!(source.open(self.key, version, false), copy).map_err(if_gone)?;
        Ok((original.description, copy))
    }

    async fn identify(&self, listed: Listed) -> Result<(String, Found)> {
        let (Mirror { transfer, known, .. }, at) =
            (self.mirror, (self.key.into(), listed.id.clone()));
        if let Some((found, _)) = known.get(&at) {
            return Ok((listed.id, found));
        }
        let found = match origin_of(&transfer.destination, self.key, &listed).await? {
            _ if listed.is_marker => return Ok((listed.id, Found::Marker)),
            Some(origin) => Found::Copy(rank_in(&origin).into()),
            None => Found::Foreign,
        };
        // A null version can be replaced.
        if listed.id != NULL {
            known.insert(at, (found.clone(), false));
        }
        Ok((listed.id, found))
    }

    fn remember(&self, id: &str, version: &Version, is_amended: bool) {
        let found = Found::Copy(version.rank.clone());
        self.mirror.known.insert((self.key.into(), id.into()), (found, is_amended));
    }
}

impl<S: Source> Sites for Key<'_, S> {
    async fn copies(&self) -> Result<Vec<(String, Found)>> {
        let listed = Listing::of_one(&self.mirror.transfer.destination, self.key).await?;
        stream::iter(listed).map(|it| self.identify(it)).buffered(HEADS_AT_ONCE).try_collect().await
    }

    async fn originals(&self) -> Result<Vec<Version>> {
        self.mirror.transfer.source.versions(self.key).await
    }

    async fn append(&self, version: &Version) -> Result<String> {
        let transfer = &self.mirror.transfer;
        let mut original = transfer.source.open(self.key, version, true).await?;
        original.description.keep_date(&version.date)?;
        original.description.name_origin(&origin(version))?;
        // It may turn out to be one of two, and then must be free to go.
        original.description.lock = Lock::default();
        let ask = || transfer.works_out_checksums(self.key);
        if original.has_checksummed_parts()
            && !*self.mirror.works_out_checksums.get_or_try_init(ask).await?
        {
            // The ETag proves the bytes as well.
            original = original.without_checksum();
        }
        let stored =
            transfer.send(original, &Write { condition: HeaderMap::new(), row: None }).await?;
        if stored.id == NULL {
            return Err(Error::Fatal("its bucket no longer keeps versions".into()));
        }
        self.remember(&stored.id, version, false);
        Ok(stored.id)
    }

    async fn append_marker(&self) -> Result<String> {
        self.mirror.transfer.destination.add_marker(self.key).await
    }

    async fn makes_idle_markers(&self) -> Result<bool> {
        let ask = || makes_idle_markers(&self.mirror.transfer.destination);
        self.mirror.makes_idle_markers.get_or_try_init(ask).await.copied()
    }

    async fn is_covered(&self, id: &str) -> Result<bool> {
        let head = Request::new(Method::HEAD, self.key);
        let current = self.mirror.transfer.destination.exchange(head).await?;
        Ok(![id, ""].contains(&text(current.headers(), "x-amz-version-id")))
    }

    async fn give_way(&self, collisions: u32) {
        let pause = FIRST_PAUSE * collisions.min(8);
        tokio::time::sleep(pause.mul_f64(rand::random_range(1.0..3.0))).await;
    }

    async fn amend(&self, version: &Version, id: &str) -> Result<bool> {
        let (original, copy) = self.describe_both(version, id).await?;
        let destination = &self.mirror.transfer.destination;
        let has_changed =
            original.amend(&copy, destination, self.key, id).await.map_err(if_gone)?;
        self.remember(id, version, true);
        Ok(has_changed)
    }

    fn was_amended(&self, id: &str) -> bool {
        self.mirror.known.get(&(self.key.into(), id.into())).is_some_and(|it| it.1)
    }

    async fn remove(&self, id: &str, found: &Found) -> Result<bool> {
        let destination = &self.mirror.transfer.destination;
        let may_be_locked = destination.settings.has_locks && *found != Found::Marker;
        let delete = Request::new(Method::DELETE, self.key).version(Some(id));
        match destination.send(if may_be_locked { lock::lift(delete)? } else { delete }).await {
            Err(error) if may_be_locked && matches!(error.status(), Some(400 | 403)) => Ok(false),
            removed => removed.map(|_| true).map_err(if_gone),
        }
    }
}

const PROBE_KEY: &str = ".cairn-probe-5f0c9b7e";

/// A store that is no Cairn is tried with two, on a key that nobody has. All nodes use the same one, so
/// each removes what an attempt that was cut short has left.
async fn makes_idle_markers(bucket: &Bucket) -> Result<bool> {
    // Only Cairn knows this parameter, and so refuses this value.
    let list = Request::new(Method::GET, "").query("versions", "").query("prefix", PROBE_KEY);
    match bucket.document(list.query("x-exact-key", "unknown")).await {
        Err(error) if error.has_code("InvalidArgument") => return Ok(true),
        listed => drop(listed?),
    }
    let mut ids = BTreeSet::new();
    for _ in 0..2 {
        let answer = bucket.send(Request::new(Method::DELETE, PROBE_KEY)).await?;
        ids.extend(Some(version_id(answer.headers())).filter(|it| it != NULL));
    }
    for marker in Listing::of_one(bucket, PROBE_KEY).await?.iter().filter(|it| it.is_marker) {
        bucket.send(Request::new(Method::DELETE, PROBE_KEY).version(Some(&marker.id))).await?;
    }
    Ok(ids.len() == 2)
}

/// Another sender may have removed a copy since it was listed.
fn if_gone(error: Error) -> Error {
    if error.status() == Some(404) && !error.is_fatal() { Error::Changed } else { error }
}

/// What a copy says of its original: its id, or for the null version where that stood.
fn origin(version: &Version) -> String {
    if version.id == NULL { format!("{NULL}-{}", version.rank) } else { version.rank.clone() }
}

fn rank_in(origin: &str) -> &str {
    origin.rsplit('-').next().unwrap_or(origin)
}

async fn origin_of(bucket: &Bucket, key: &str, listed: &Listed) -> Result<Option<String>> {
    if listed.is_marker {
        return Ok(None);
    }
    match bucket.send(Request::new(Method::HEAD, key).version(Some(&listed.id))).await {
        // It is under somebody's own key.
        Err(error) if error.status() == Some(400) => Ok(None),
        head => {
            let head = head.map_err(if_gone)?;
            Ok(Some(text(head.headers(), ORIGIN)).filter(|it| !it.is_empty()).map(Into::into))
        }
    }
}
