//! Reading a key.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::Bucket;
use cairn_store::Key;

use super::alone;
use super::attempts::{Access, Attempts};
use super::quorum_read::{Finding, Goal, QuorumRead};
use super::tally::{Holding, version};
use crate::message::Refusal;
use crate::route::Route;
use crate::{
    Address, Body, ByteRange, Error, ObjectInfo, Position, Read, Registers, VersionId, key, pieces,
};

/// How often a get begins anew for want of a standby. A key that is overwritten without a pause must
/// still be readable, if only from a source that does not fail.
const FRESH_STARTS: u32 = 3;

/// An object that is being read.
pub struct Object {
    /// Its version, size, ETag and time.
    pub info: ObjectInfo,
    /// As it was put.
    pub metadata: Bytes,
    /// Whether `metadata` is from before a change of tags, of which no good copy is left.
    pub has_outdated_tags: bool,
    /// The part of it that `body` gives.
    pub range: Range<u64>,
    /// The bytes, all of this one version.
    pub body: Body,
}

/// What a read is of.
#[derive(Clone)]
pub enum Subject {
    /// Just this register.
    Register(Key),
    /// Whichever version is current, of the name whose null version is here.
    Current(Key),
}

impl Subject {
    /// What a client means by an address in `bucket`.
    pub fn of(bucket: &Bucket, Address { name, version_id }: Address) -> Result<Self, Error> {
        let null = key::stored(bucket, name)?;
        Ok(match version_id {
            // That would stand for the name's top.
            Some(VersionId::Own(Position::TOP)) => return Err(Error::InvalidVersionId),
            Some(id) => Self::Register(key::register(&null, id)),
            None => Self::Current(null),
        })
    }

    /// The register, or else the name's null version.
    pub fn key(&self) -> &Key {
        let (Self::Register(key) | Self::Current(key)) = self;
        key
    }
}

/// What a client is told of `opened`, which it has asked for by `address`.
pub fn shown(address: Address, opened: Result<Object, Error>) -> Result<Object, Error> {
    match opened {
        Ok(Object { info, .. }) if info.is_marker() => {
            let (version_id, modified_ms) = (info.version_id, info.attributes.modified_ms);
            Err(Error::DeleteMarker { version_id, modified_ms })
        }
        Err(Error::NoSuchKey) if address.version_id.is_some() => Err(Error::NoSuchVersion),
        opened => opened,
    }
}

impl Registers {
    /// Opens an object. The version is chosen now, and the body never mixes in another.
    pub async fn get(
        self: &Arc<Self>,
        bucket: &Bucket,
        address: impl Into<Address<'_>>,
        read: Read,
    ) -> Result<Object, Error> {
        let address = address.into();
        let subject = Subject::of(bucket, address)?;
        if read.possibly_stale
            && let Some(salvaged) = Box::pin(self.open_salvage(&subject, read)).await
        {
            return shown(address, Ok(salvaged));
        }
        shown(address, alone::allowed(self.open_subject(&subject, read)).await)
    }

    /// The same for a caller that ignores the tags in the metadata. If every copy of a change of
    /// tags has rotted, they are those from before it.
    pub async fn get_ignoring_tags(
        self: &Arc<Self>,
        bucket: &Bucket,
        address: impl Into<Address<'_>>,
        read: Read,
    ) -> Result<Object, Error> {
        let address = address.into();
        match self.get(bucket, address, read).await {
            Err(Error::Damaged) => {
                let subject = Subject::of(bucket, address)?;
                Box::pin(self.open_before_tags(&subject, read)).await.ok_or(Error::Damaged)
            }
            opened => opened,
        }
    }

    /// The salvaged value, if the key's own differs from it only in its tags. It is then not stale.
    async fn open_before_tags(self: &Arc<Self>, subject: &Subject, read: Read) -> Option<Object> {
        let key = match self.has_versions(subject.key()) {
            true => self.locate(subject, Goal::Stat).await.ok()?.key,
            false => subject.key().clone(),
        };
        let salvaged = self.open(key::as_kind(&key, key::Kind::Salvage), read).await.ok()?;
        let finding = self.locate(subject, Goal::Stat).await.ok().filter(|it| it.key == key)?;
        let info = finding.certain(read.possibly_stale).ok()??;
        let is_current = pieces::is_retagged(finding.holding?, salvaged.body.value())
            && info.size_bytes == salvaged.info.size_bytes;
        is_current.then_some(Object { info, has_outdated_tags: true, ..salvaged })
    }

    /// The value before, if the key's own has no good copy and that one was kept.
    async fn open_salvage(self: &Arc<Self>, subject: &Subject, read: Read) -> Option<Object> {
        let key = match self.locate(subject, Goal::Stat).await {
            Ok(finding) if finding.holding.is_some_and(|stat| stat.is_damaged()) => finding.key,
            Err(Error::Damaged) => subject.key().clone(),
            _ => return None,
        };
        let mut salvaged = self.open(key::as_kind(&key, key::Kind::Salvage), read).await.ok()?;
        salvaged.info.version_id = key::version_id(&key);
        Some(salvaged)
    }

    /// Opens the object in one register.
    pub async fn open(self: &Arc<Self>, key: Key, read: Read) -> Result<Object, Error> {
        self.open_subject(&Subject::Register(key), read).await
    }

    /// Nothing has been shown yet, so if the version that was chosen is gone, another will do.
    pub async fn open_subject(
        self: &Arc<Self>,
        subject: &Subject,
        read: Read,
    ) -> Result<Object, Error> {
        let (mut attempts, mut fresh_starts) = (None, 0);
        loop {
            let secured = match self.choose(subject, read).await {
                Ok(mut object) => object.body.secure().await.map(|()| object),
                Err(Error::Damaged) => Box::pin(self.open_damaged(subject, read)).await?,
                Err(error) => return Err(error),
            };
            match secured {
                Ok(mut object) => {
                    if !object.body.is_too_late_for_standbys().await || fresh_starts == FRESH_STARTS
                    {
                        return Ok(object);
                    }
                    fresh_starts += 1;
                }
                Err(refusal) => {
                    let first = || Attempts::new(self, self.node.config.quorum_timeout);
                    Box::pin(attempts.get_or_insert_with(first).retries.recover(refusal)).await?;
                }
            }
        }
    }

    /// No member has both the metadata and the first window intact, but they may have them between
    /// them. The inner error is about the version that was chosen.
    async fn open_damaged(
        self: &Arc<Self>,
        subject: &Subject,
        read: Read,
    ) -> Result<Result<Object, Refusal>, Error> {
        let finding = self.locate(subject, Goal::Stat).await?;
        let (Some(info), Some(stat)) = (finding.certain(read.possibly_stale)?, finding.holding)
        else {
            return Err(Error::NoSuchKey);
        };
        let mut body = Body::new(&self.node, finding.key, stat, read.range, Priority::Foreground);
        let range = body.unread();
        body.reserve()?;
        Ok(async {
            let metadata = body.open().await?;
            body.fill().await?;
            body.secure().await?;
            Ok(Object { info, metadata, has_outdated_tags: false, range, body })
        }
        .await)
    }

    async fn choose(self: &Arc<Self>, subject: &Subject, read: Read) -> Result<Object, Error> {
        // The cache serves only what it can serve whole: the rest would need a replica's lease. A current
        // version is kept under its name, as no two registers of a name have the same version.
        let cached = self.node.cache.get(subject.key(), 0).and_then(|entry| {
            let range = read.range.clip(entry.stat.object?.size_bytes);
            Some((entry.stat.version, entry.contents(&range, true)?))
        });
        let goal = Goal::Contents { range: read.range, cached: cached.as_ref().map(|(v, _)| *v) };
        let finding = self.locate(subject, goal).await?;
        if let Some((outdated, _)) =
            cached.as_ref().filter(|(v, _)| Some(*v) != version(&finding.holding))
        {
            self.node.cache.remove(subject.key(), |version| version == *outdated);
        }
        let info = finding.certain(read.possibly_stale)?;
        let (Some(info), Finding { key, route, holding: Some(stat), source, .. }) = (info, finding)
        else {
            return Err(Error::NoSuchKey);
        };
        let mut body = Body::new(&self.node, key, stat, read.range, Priority::Foreground);
        let range = body.unread();
        self.node.admission.reads.measured(range.end - range.start);
        let metadata = match source {
            Some((seat, contents)) => {
                if contents.hot && contents.lease.is_none() && range.start == 0 {
                    self.node.cache.insert(
                        subject.key(),
                        &range,
                        stat,
                        Some(&contents.metadata),
                        &contents.window,
                    );
                }
                body.start(route, seat, contents)
            }
            None => cached.map(|(_, contents)| body.accept(contents)).unwrap_or_default(),
        };
        body.reserve()?;
        Ok(Object { info, metadata, has_outdated_tags: false, range, body })
    }

    /// What a key holds, without reading any disk.
    pub async fn stat(
        self: &Arc<Self>,
        key: &Key,
        possibly_stale: bool,
    ) -> Result<Option<ObjectInfo>, Error> {
        self.read_quorum(key, Goal::Stat).await?.certain(possibly_stale)
    }

    /// The metadata of the object in one register, if it has one.
    pub async fn metadata(self: &Arc<Self>, key: Key) -> Result<Option<Bytes>, Error> {
        match self.open(key, ByteRange::Nothing.into()).await {
            Err(Error::NoSuchKey) => Ok(None),
            object => Ok(Some(object?.metadata)),
        }
    }

    /// Reads the register that `subject` is.
    pub(super) async fn locate(
        self: &Arc<Self>,
        subject: &Subject,
        goal: Goal,
    ) -> Result<Finding, Error> {
        let may_be_another =
            || matches!(subject, Subject::Current(null) if self.has_versions(null));
        if !may_be_another() {
            let found = self.read_quorum(subject.key(), goal).await;
            // The members may have told of a later map.
            if !may_be_another() {
                return found;
            }
        }
        Box::pin(self.read_current(subject.key(), goal)).await
    }

    /// Starts over whenever the epoch changes, so that all the answers are from one.
    pub async fn read_quorum(
        self: &Arc<Self>,
        key: &Key,
        mut goal: Goal,
    ) -> Result<Finding, Error> {
        let access = if matches!(goal, Goal::Bound(_)) { Access::Write } else { Access::Read };
        let mut attempts = Attempts::new(self, self.node.config.quorum_timeout);
        let mut lacks_room = false;
        loop {
            let route = attempts.route(key, access).await?;
            let slot = match goal {
                Goal::Contents { .. } => self.node.admission.reads.join_unmeasured(self.node.now()),
                _ => self.node.admission.reads.join(self.node.now()),
            };
            let (outcome, slot) = {
                let mut quorum_read =
                    QuorumRead::new(self, route, key, goal, attempts.retries.deadline);
                (quorum_read.avoids_read_repair, quorum_read.slot) = (lacks_room, Some(slot));
                let outcome = match key::is_top(key) {
                    true => Box::pin(quorum_read.run_on_top()).await,
                    false => quorum_read.run().await,
                };
                (outcome, quorum_read.slot.take())
            };
            match outcome {
                Ok(finding) => {
                    slot.into_iter().for_each(|it| it.served(self.node.now()));
                    let shows_object = access == Access::Read
                        && finding.holding.is_some_and(|stat| stat.object.is_some());
                    match attempts.closed.filter(|_| shows_object && key::keeps_its_bucket(key)) {
                        // A put that had failed may have spread since the bucket was seen empty.
                        Some((id, closing)) => Box::pin(self.reopen_bucket(id, closing)).await?,
                        None => return Ok(finding),
                    }
                }
                // A read repair found no room. The members may yet allow an older version.
                Err(Refusal::Full) => {
                    drop(slot);
                    lacks_room = true;
                    if let Goal::Contents { cached, .. } = &mut goal {
                        *cached = None;
                    }
                    attempts.retries.recover(Refusal::Unreachable).await?;
                }
                Err(refusal) => {
                    drop(slot);
                    attempts.retries.recover(refusal).await?;
                }
            }
        }
    }
}

impl Finding {
    /// A `holding` that is known otherwise than from a quorum's read.
    pub fn of(key: Key, route: Route, holding: Holding) -> Self {
        Self { key, route, holding, is_unanimous: false, source: None, dating: Default::default() }
    }

    /// Where its register stands among those of its name, unless that is empty.
    pub fn position(&self) -> Option<crate::Position> {
        self.holding.as_ref().map(|it| key::position(&self.key, it))
    }

    /// After two losses, only what has been written since is known to be the latest.
    pub fn certain(&self, possibly_stale: bool) -> Result<Option<ObjectInfo>, Error> {
        // A conditional write of a version may stand at an earlier epoch than it was made in.
        let epochs = version(&self.holding).zip(self.position());
        let written = epochs.map_or(0, |(version, position)| version.epoch.min(position.epoch));
        match self.route.doubt {
            Some(doubt) if written < doubt.0 && !possibly_stale => Err(Error::PossiblyStale),
            _ => undisputed(&self.key, &self.holding, possibly_stale),
        }
    }
}

/// The object in `holding`. One that is disputed is known neither to exist nor to be deleted.
pub(super) fn undisputed(
    key: &[u8],
    holding: &Holding,
    possibly_stale: bool,
) -> Result<Option<ObjectInfo>, Error> {
    match holding.as_ref().and_then(ObjectInfo::of) {
        Some(info) if info.version.is_disputed() && !possibly_stale => Err(Error::PossiblyStale),
        info => Ok(info.map(|it| ObjectInfo { version_id: key::version_id(key), ..it })),
    }
}
