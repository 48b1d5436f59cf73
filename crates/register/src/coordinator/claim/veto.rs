//! What is done about a completion whose claim has rotted, so that its commit cannot turn up later.

use bytes::Bytes;
use cairn_store::{Attributes, Extension, Key, Stat, Version};
use serde::{Deserialize, Serialize};

use super::head::{Replaced, hash};
use super::{Claim, Proposer};
use crate::coordinator::commit::Resend;
use crate::coordinator::conditional::{above_the_floor, next_step};
use crate::coordinator::tally::{Holding, version};
use crate::floors::dispute_notice;
use crate::message::{Content, Source};
use crate::{Error, ObjectInfo, UploadId, VersionId, key};

/// Says that a completion whose claim has rotted did not happen, to a disk that returns with its
/// commit. It is a tombstone of an epoch no older than that commit, so it lasts until the floor has
/// passed both.
pub struct Veto {
    /// Where it is kept.
    pub key: Key,
    write: Version,
}

impl Veto {
    /// Those that there may be against `write` of `key`.
    pub fn possible(key: &Key, write: Stat) -> Vec<Self> {
        if !key::is_written_by_claims(key) || !is_multipart(write) {
            return Vec::new();
        }
        let Version { epoch, counter, step, .. } = write.version;
        let replaced = step.checked_sub(1).map_or(Replaced::Below { epoch, counter }, |step| {
            Replaced::only(&Some(Stat { version: Version { step, ..write.version }, ..write }))
        });
        // An earlier release's claim says no more than the second.
        let veto = |it: Replaced| Self { key: it.veto_key(key), write: write.version };
        [replaced, Replaced::only(&None)].map(veto).into()
    }

    /// Whether it has been cast, if its key has `holding`.
    pub fn is_cast(&self, holding: Holding) -> bool {
        let spares = |veto: Version| {
            let own = Self::sparing(veto, self.write);
            own.writer == veto.writer && own.step <= veto.step
        };
        holding.is_some_and(|it| it.version.epoch >= self.write.born_in() && !spares(it.version))
    }

    /// The version of a `veto` that holds neither against `held` nor against its earlier steps.
    fn sparing(veto: Version, held: Version) -> Version {
        Version { writer: hash(Version { step: 0, ..held }), step: held.step, ..veto }
    }
}

pub(super) fn is_multipart(write: Stat) -> bool {
    write.object.is_some_and(|it| it.attributes.parts > 0)
}

impl Replaced {
    /// The [`Veto`] of the completion is kept as the tombstone of this upload, which never was. Stored
    /// vetoes are found by it, so it must not change.
    pub(super) fn veto_id(self) -> UploadId {
        let (epoch, high, low) = match self {
            Self::Only(fingerprint) => (0, 0, fingerprint.get()),
            Self::Below { epoch, counter } | Self::Nothing { epoch, counter } => {
                (epoch, ((counter >> 32) + 1).min(u16::MAX.into()), counter as u32)
            }
            Self::Unknown { .. } => return Self::only(&None).veto_id(),
        };
        UploadId(u128::from(epoch) << 64 | u128::from(high) << 32 | u128::from(low))
    }

    fn veto_key(self, key: &Key) -> Key {
        key::upload_for(&key::null_of(key), self.veto_id())
    }
}

/// The [`Extension`] of an upload's record once it is disputed.
#[derive(Serialize, Deserialize)]
struct DisputedUpload {
    /// The id of the veto that its abort is to cast.
    veto: Option<u128>,
}

impl DisputedUpload {
    fn mark(&self, record: Attributes) -> Attributes {
        Attributes { extension: Extension::of(self).expect("an id fits"), ..record }
    }

    /// Disk format 3 had no extensions, and kept the id in place of an ETag.
    fn read(record: &ObjectInfo) -> Self {
        let Attributes { extension, etag, .. } = record.attributes;
        let veto = Some(u128::from_be_bytes(etag)).filter(|&it| it != 0);
        extension.get().unwrap_or(Self { veto })
    }
}

impl Proposer<'_> {
    /// Keeps the upload's parts, but has it answer neither as open nor as ended. To go on with it
    /// could bring back an object that was replaced, and to end it would say that there had been one.
    pub(super) async fn dispute_upload(&self, claim: &Claim) -> Result<(), Error> {
        let Some((upload, record)) = self.open_upload(claim).await? else { return Ok(()) };
        // Below any tombstone of it. Nothing reads a disputed record's metadata.
        let version = record.version.reborn_in(self.ballot.epoch).disputed();
        let object = self.read(VersionId::Null).await?.holding.filter(|it| it.object.is_some());
        let veto = claim.ends.and_then(|it| it.replaces).map(|it| match it {
            // A commit over a tombstone may step from the floor, and then does not tell what it replaced.
            Replaced::Only(_) if it != Replaced::only(&object) => Replaced::only(&None).veto_id(),
            _ => it.veto_id(),
        });
        let attributes = DisputedUpload { veto: veto.map(|it| it.0) }.mark(record.attributes);
        let metadata = Bytes::new();
        let content = Content::Object { attributes, metadata, body: Source::Nothing };
        let notice = dispute_notice(&self.coordinator.node.map(), &upload);
        tracing::warn!(path = "upload-disputed", "{notice}");
        self.coordinator.commit(&upload, version, &content, 0, Resend::Freely).await.map(drop)
    }

    /// Comes before the claim that ends an upload whose `record` is disputed. Its completion has then
    /// taken effect, or never will: a disk that hands it over later takes a ballot, and finds the veto.
    pub async fn settle_disputed_upload(&self, record: ObjectInfo) -> Result<(), Error> {
        let (coordinator, key) = (self.coordinator, self.key);
        let damaged = self.surface_unread_claim(None).await?;
        let finding = self.read(VersionId::Null).await?;
        let veto = DisputedUpload::read(&record).veto.map(UploadId);
        let mut held = version(&finding.holding);
        if let Some(veto) = veto.filter(|_| finding.route.versioning.has_versions()) {
            held = version(&self.added_by(veto).await?).or(held);
        }
        // Members obey no veto, so a commit that lies on one must first turn up or be made void.
        if damaged.iter().any(|&it| is_multipart(it) && Some(it.version) > held) {
            return Err(Error::Unavailable);
        }
        // A record that a restore has brought back names no veto.
        let Some(veto) = veto else { return Ok(()) };
        // In a doubt the members may lack a commit that has been shown.
        finding.certain(finding.route.doubt.is_none())?;
        // An epoch that has ended, so that no completion can still be born in it.
        let epoch = record.version.born_in().max(self.ballot.epoch - 1);
        // What the key holds may be that commit.
        let version = Veto::sparing(Version { epoch, ..self.ballot }, held.unwrap_or_default());
        let veto = key::upload_for(key, veto);
        coordinator.commit(&veto, version, &Content::Tombstone, 0, Resend::Freely).await.map(drop)
    }

    /// What has become of the version with an id that the completion with this `veto` has added.
    pub(super) async fn added_by(&self, veto: UploadId) -> Result<Holding, Error> {
        let is_it = |it: Stat| {
            let Version { epoch, counter, .. } = it.version;
            Replaced::Nothing { epoch, counter }.veto_id() == veto
                && (is_multipart(it) || it.object.is_none())
        };
        Box::pin(self.coordinator.find_version(self.key, is_it)).await
    }

    /// What takes the place of a claim that has expired. Its upload stays open, so its commit must
    /// never turn up, though that may lie on a disk which was not asked. So what the key holds is
    /// written again. That outranks the commit, or shows its disk that it was passed over.
    pub(super) async fn void(&self, id: VersionId) -> Result<Claim, Error> {
        let finding = self.read(id).await?;
        let mut base = version(&finding.holding).unwrap_or_default();
        // In a doubt that commit may be the last copy of a write that was acknowledged. A dispute is
        // no reason to wait: only a write ends it, and the upload may be that write.
        if finding.certain(finding.route.doubt.is_none())?.is_none() {
            base = base.max(above_the_floor(&finding.route));
        }
        match self.coordinator.claim_to_rewrite(&finding, next_step(base)).await {
            // The upload is then the way to get a good object, and must not wait for one.
            Err(Error::Damaged) => Ok(Claim::NOTHING),
            claim => claim,
        }
    }

    /// The rewrite is not enough for a completion that has rotted: the key's value may have rotted
    /// too, or a late put may hide it. The ballot's epoch has ended, so a repeat is born after it.
    pub async fn veto(&self, claim: &Claim) -> Result<(), Error> {
        let replaces = claim.ends.and_then(|it| it.replaces).filter(|_| claim.write.is_none());
        let Some(veto) = replaces.map(|it| it.veto_key(self.key)) else { return Ok(()) };
        self.coordinator
            .commit(&veto, self.ballot, &Content::Tombstone, 0, Resend::Freely)
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use cairn_store::{Birth, ObjectStat};

    use super::*;
    use crate::key::Kind;

    #[test]
    fn a_veto_holds_against_its_commit_but_no_other_write_and_no_repeat() {
        let key = key::as_kind(&[1; 32], Kind::Object);
        let stat = |counter, step, born, parts| {
            let attributes = Attributes { parts, ..Attributes::default() };
            let object = ObjectStat { size_bytes: 1, attributes, damaged: false, position: 0 };
            let version = Version { epoch: 3, counter, writer: 9, step, born: Birth::new(born) };
            Stat { version, object: Some(object) }
        };
        let (old, ballot) = (stat(10, 0, 3, 1), Some(stat(0, 0, 3, 0)));
        let holds = |replaced: Replaced, write| {
            let possible = Veto::possible(&key, write);
            possible.iter().any(|it| it.key == replaced.veto_key(&key) && it.is_cast(ballot))
        };
        let (plain, conditional) =
            (Replaced::Below { epoch: 3, counter: 20 }, Replaced::only(&Some(old)));
        assert!(holds(plain, stat(20, 0, 3, 1)) && holds(conditional, stat(10, 1, 3, 1)));
        assert!(!holds(plain, old) && !holds(conditional, old));
        assert!(!holds(plain, stat(20, 0, 3, 0)), "a put with the same counter");
        assert!(!holds(conditional, stat(10, 1, 4, 1)), "the repeat");

        let version = Veto::sparing(stat(0, 0, 3, 0).version, stat(20, 1, 3, 1).version);
        let is_cast =
            |it| Veto::possible(&key, it)[0].is_cast(Some(Stat { version, object: None }));
        assert!(!is_cast(stat(20, 1, 3, 1)) && !is_cast(stat(20, 0, 3, 1)), "with other tags");
        assert!(is_cast(stat(20, 2, 3, 1)) && is_cast(stat(21, 0, 3, 1)));
    }

    #[test]
    fn vetoes_and_disputed_uploads_are_found_as_an_earlier_release_left_them() {
        let below = |counter| Replaced::Below { epoch: 3, counter }.veto_id().0;
        assert_eq!(below(2 << 32 | 5), 3 << 64 | 3 << 32 | 5);
        assert_eq!(below(u64::MAX), 3 << 64 | 0xffff_ffff_ffff);
        assert_eq!(Replaced::Only(7.try_into().unwrap()).veto_id(), UploadId(7));

        let read = |attributes| {
            let object = ObjectStat { size_bytes: 0, attributes, damaged: false, position: 0 };
            let record = Stat { version: Version::default(), object: Some(object) };
            DisputedUpload::read(&ObjectInfo::of(&record).unwrap()).veto
        };
        let old = Attributes { etag: 7_u128.to_be_bytes(), ..Attributes::default() };
        assert_eq!((read(old), read(Attributes::default())), (Some(7), None));
        for veto in [None, Some(u128::MAX)] {
            assert_eq!(read(DisputedUpload { veto }.mark(old)), veto);
        }
    }

    #[test]
    fn a_disputed_upload_has_the_bytes_of_its_samples() {
        cairn_samples::Samples::default().of::<DisputedUpload>().check("upload");
    }
}
