//! Object Lock: giving a version its lock, changing that, and holding deletes to it.
//!
//! **Invariant:** a version goes only by a claim that has read its lock under its own ballot. A change
//! of the lock is a claim on the same name. So each first finishes the other if that was chosen, and
//! otherwise outbids it for good. Gets and repairs finish only what was chosen.
//!
//! No plain write reaches a locked version, since versioning stays enabled in a bucket with a lock.

use std::sync::Arc;

use cairn_map::{Bucket, Map, RetentionMode, Rule};
use cairn_store::{Attributes, Key};

use crate::coordinator::claim::Proposer;
use crate::coordinator::completion::unconditional;
use crate::coordinator::conditional::next_step;
use crate::coordinator::dating::Dated;
use crate::coordinator::get::{Subject, shown};
use crate::coordinator::tags::propose;
use crate::extension::ObjectExtension;
use crate::{
    Address, Bypass, ByteRange, Coordinator, Error, LockChange, Object, ObjectInfo, ObjectLock,
    Protection, Retention, VersionId, key,
};

impl Coordinator {
    /// Fails unless the bucket's versions can be locked. Once they can, that never changes.
    pub async fn require_bucket_lock(self: &Arc<Self>, bucket: &Bucket) -> Result<(), Error> {
        let find = |map: &Map| {
            let bucket = crate::Registers::bucket_in(map, bucket.id)?;
            bucket.settings.lock.map(drop).ok_or(Error::NoBucketLock)
        };
        self.look_up(find).await?
    }

    /// Adds the bucket's default retention to a new version that has none.
    ///
    /// It comes after the write has found its place. This node's map then has the epoch of that, and
    /// so every change of the default that was acknowledged before the write began.
    pub(in crate::coordinator) fn retain_by_default(
        &self,
        key: &Key,
        id: VersionId,
        Dated { attributes, made_ms }: Dated,
    ) -> Result<Attributes, Error> {
        let default =
            || self.node.peek_map().bucket(key::bucket_of(key)?)?.settings.lock?.default_retention;
        let Some(default) = (id != VersionId::Null).then(default).flatten() else {
            return Ok(attributes);
        };
        let mut lock = ObjectLock::from(&attributes);
        if lock.retention.is_none() {
            // It must end neither early nor years late, as nobody may be able to shorten it.
            let made_ms = made_ms.ok_or(Error::WrongClocks)?;
            lock.retention = Some(Retention::by_default(default, made_ms));
        }
        Ok(ObjectExtension::change(attributes, |it| it.lock = lock))
    }

    /// Writes a version again with another lock, and gives what it wrote. All else of it stays.
    pub async fn change_lock(
        self: &Arc<Self>,
        bucket: &Bucket,
        address: Address<'_>,
        change: LockChange,
    ) -> Result<ObjectInfo, Error> {
        self.require_bucket_lock(bucket).await?;
        let (subject, null) = (Subject::of(bucket, address)?, key::object(bucket, address.name)?);
        let proposer =
            Proposer::prepare_to_check(&self.registers, &null).await.map_err(unconditional)?;
        let Object { info, metadata, .. } =
            shown(address, self.registers.open_subject(&subject, ByteRange::Nothing.into()).await)?;
        let mut lock = info.lock();
        match change {
            LockChange::LegalHold(is_on) => lock.legal_hold = Some(is_on),
            LockChange::Retention(new, bypass) => {
                let weakened = lock.retention.filter(|&old| !new.is_some_and(|it| it.extends(old)));
                self.require_ended(weakened, info.attributes.modified_ms, bypass).await?;
                lock.retention = new;
            }
        }
        if lock == info.lock() && !self.registers.obeys(Rule::UnchangedLocksAreWritten) {
            return Ok(info);
        }
        let register = key::register(&null, info.version_id);
        let body = self.registers.link_if_room(&register, &info, metadata.len()).await?;
        // With the same `tags_id`, it inherits tags that an earlier release kept apart.
        let attributes = ObjectExtension::change(info.attributes, |it| it.lock = lock);
        let locked = ObjectInfo { version: next_step(info.version), attributes, ..info };
        propose(proposer, locked, metadata, body).await.map_err(unconditional)
    }

    /// Fails unless a version may be deleted. It must have been `found` under the delete's ballot.
    pub(in crate::coordinator) async fn require_unlocked(
        &self,
        found: Option<ObjectInfo>,
        bypass: Bypass,
    ) -> Result<(), Error> {
        let lock = found.map(|it| it.lock()).unwrap_or_default();
        let date_ms = found.map_or(0, |it| it.attributes.modified_ms);
        self.require_ended(lock.retention, date_ms, bypass).await?;
        match lock.legal_hold {
            Some(true) if !bypass.legal_hold => Err(Error::Locked(Protection::LegalHold)),
            _ => Ok(()),
        }
    }

    async fn require_ended(
        &self,
        retention: Option<Retention>,
        date_ms: u64,
        bypass: Bypass,
    ) -> Result<(), Error> {
        let binds = |it: &Retention| it.mode == RetentionMode::Compliance || !bypass.governance;
        let Some(retention) = retention.filter(binds) else { return Ok(()) };
        let has_ended = match Box::pin(self.node.trusted_time()).await {
            Ok(now) => now.has_reached(retention.until_ms, date_ms),
            // To say that it lasts takes no other node's word.
            Err(_) if self.node.time_count().sure_ms < Some(retention.until_ms) => false,
            Err(error) => return Err(error),
        };
        has_ended.then_some(()).ok_or(Error::Locked(Protection::Retention(retention)))
    }
}
