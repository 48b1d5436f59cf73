//! What the index has of a claim, so that it is known even if the claim's bytes rot.

use std::num::NonZeroU32;

use cairn_map::Epoch;
use cairn_store::{Attributes, Extension, Stat, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Claim;
use crate::coordinator::tally::{Holding, version};
use crate::{ObjectInfo, UploadId};

/// The end of an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Ending {
    pub upload: UploadId,
    /// `None` unless it is a completion.
    pub replaces: Option<Replaced>,
}

/// What a key can hold while a completion has not happened. The index has no room for a version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Replaced {
    /// The write with this [`fingerprint`], of which its condition held.
    Only(NonZeroU32),
    /// It has no condition, and its version begins so. The epoch is that of its first ballot.
    Below { epoch: u64, counter: u64 },
    /// An earlier release noted nothing, so only a key with no entry is sure to be as it was. A
    /// write that is later than the claim's `epoch` is sure to have overtaken it.
    Unknown { epoch: u64 },
    /// It adds a version with an id, whose register gets a version that begins so.
    Nothing { epoch: u64, counter: u64 },
}

impl Replaced {
    /// Just `holding`.
    pub fn only(holding: &Holding) -> Self {
        Self::Only(fingerprint(holding))
    }

    /// Whether `holding` is among them.
    pub fn includes(self, holding: &Holding) -> bool {
        version(holding).is_none_or(|held| match self {
            Self::Only(replaced) => fingerprint(holding) == replaced,
            Self::Below { epoch, counter } => (held.epoch, held.counter) < (epoch, counter),
            Self::Unknown { .. } => false,
            Self::Nothing { epoch, counter } => (held.epoch, held.counter) != (epoch, counter),
        })
    }
}

/// Tells one write of a key from another, whoever has finished it.
fn fingerprint(holding: &Holding) -> NonZeroU32 {
    NonZeroU32::new(hash(version(holding).unwrap_or_default()) as u32).unwrap_or(NonZeroU32::MIN)
}

/// Of all of a version but its birth.
pub fn hash(Version { epoch, counter, writer, step, born: _ }: Version) -> u64 {
    xxh3_64([epoch, counter, writer, step].map(u64::to_le_bytes).as_flattened())
}

/// The [`Extension`] of a claim's entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The epoch of its first ballot, or zero if it writes nothing.
    proposed_in: Epoch,
    /// The id of the upload that it ends, and what its write replaces.
    ends: Option<([u8; 16], Option<StoredReplaced>)>,
}

/// [`Replaced`] without its epochs, which follow from the claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum StoredReplaced {
    Only(NonZeroU32),
    Below { counter: u64 },
    Unknown,
    Nothing { counter: u64 },
}

impl Head {
    /// That of a claim.
    pub fn of(Claim { write, ends, .. }: &Claim) -> Self {
        let stored = |replaced| match replaced {
            Replaced::Only(fingerprint) => StoredReplaced::Only(fingerprint),
            Replaced::Below { counter, .. } => StoredReplaced::Below { counter },
            Replaced::Unknown { .. } => StoredReplaced::Unknown,
            Replaced::Nothing { counter, .. } => StoredReplaced::Nothing { counter },
        };
        let replaces = ends.and_then(|it| it.replaces).filter(|_| write.is_some()).map(stored);
        Self {
            proposed_in: Epoch(write.as_ref().map_or(0, |write| write.version.born_in())),
            ends: ends.map(|it| (it.upload.0.to_be_bytes(), replaces)),
        }
    }

    /// As the index stores it.
    pub fn into_attributes(self) -> Attributes {
        let extension = Extension::of(&self).expect("the longest head fits");
        Attributes { extension, ..Attributes::default() }
    }

    /// From the index's entry of a claim, of any release.
    pub fn read(claim: &ObjectInfo) -> Self {
        claim.attributes.extension.get().unwrap_or_else(|| Self::of_an_earlier_release(claim))
    }

    /// Disk format 3 had no extensions, and kept these in the fields of an object. Format 2 kept only
    /// the upload and the epoch.
    fn of_an_earlier_release(claim: &ObjectInfo) -> Self {
        let Attributes { etag: upload, parts, tags_id, modified_ms: epoch, .. } = claim.attributes;
        let replaces = match (parts.checked_sub(1), tags_id) {
            (Some(high), low) => {
                let counter = u64::from(high) << 32 | u64::from(low.map_or(0, NonZeroU32::get));
                Some(StoredReplaced::Below { counter })
            }
            (None, Some(fingerprint)) => Some(StoredReplaced::Only(fingerprint)),
            // An abort has no body.
            (None, None) => (claim.size_bytes > 0).then_some(StoredReplaced::Unknown),
        };
        Self { proposed_in: Epoch(epoch), ends: (upload != [0; 16]).then_some((upload, replaces)) }
    }

    /// For a claim that was found under `ballot`.
    pub fn ending(self, ballot: Version) -> Option<Ending> {
        let (upload, replaces) = self.ends?;
        let replaces = replaces.map(|stored| match stored {
            StoredReplaced::Only(fingerprint) => Replaced::Only(fingerprint),
            StoredReplaced::Below { counter } => {
                Replaced::Below { epoch: self.proposed_in.0, counter }
            }
            StoredReplaced::Unknown => Replaced::Unknown { epoch: ballot.epoch },
            StoredReplaced::Nothing { counter } => {
                Replaced::Nothing { epoch: self.proposed_in.0, counter }
            }
        });
        Some(Ending { upload: UploadId(u128::from_be_bytes(upload)), replaces })
    }
}

/// Whether a claim's entry is of an upload's end that may have been begun before `epoch`.
pub fn ends_upload_before(claim: &Stat, epoch: Epoch) -> bool {
    let head = ObjectInfo::of(claim).map(|it| Head::read(&it));
    head.is_some_and(|it| it.ends.is_some() && it.proposed_in < epoch)
}

#[cfg(test)]
mod tests {
    use cairn_store::{Birth, ObjectStat};

    use super::*;
    use crate::coordinator::claim::Write;

    const BALLOT: Version =
        Version { epoch: 9, counter: 1, writer: 2, step: 0, born: Birth::new(9) };
    const UPLOAD: UploadId = UploadId(u128::MAX);

    fn entry(attributes: Attributes, size_bytes: u64) -> Stat {
        let object = ObjectStat { size_bytes, attributes, damaged: true, position: 0 };
        Stat { version: BALLOT, object: Some(object) }
    }

    fn ending(entry: Stat) -> Option<Ending> {
        Head::read(&ObjectInfo::of(&entry).unwrap()).ending(BALLOT)
    }

    #[test]
    fn a_claims_entry_tells_what_it_ends_and_replaces_however_large_the_numbers() {
        let epoch = u64::MAX >> 1;
        let write =
            Write { id: Default::default(), version: BALLOT.reborn_in(epoch), object: None };
        for replaces in [
            None,
            Some(Replaced::Only(NonZeroU32::MAX)),
            Some(Replaced::Below { epoch, counter: u64::MAX }),
            Some(Replaced::Nothing { epoch, counter: u64::MAX }),
            Some(Replaced::Unknown { epoch: BALLOT.epoch }),
        ] {
            let ends = Some(Ending { upload: UPLOAD, replaces });
            let claim = Claim { write: Some(write.clone()), ends, ..Claim::NOTHING };
            let entry = entry(Head::of(&claim).into_attributes(), 1);
            assert_eq!(ending(entry), ends);
            assert_eq!(
                [0, 1].map(|it| ends_upload_before(&entry, Epoch(epoch + it))),
                [false, true]
            );
        }
        assert_eq!(ending(entry(Head::of(&Claim::NOTHING).into_attributes(), 1)), None);
    }

    #[test]
    fn so_does_one_that_an_earlier_release_wrote() {
        let old = |parts, tags_id, size_bytes| {
            let (etag, tags_id) = (UPLOAD.0.to_be_bytes(), NonZeroU32::new(tags_id));
            let attributes =
                Attributes { etag, parts, tags_id, modified_ms: 7, ..Default::default() };
            let entry = entry(attributes, size_bytes);
            assert_eq!([7, 8].map(|it| ends_upload_before(&entry, Epoch(it))), [false, true]);
            ending(entry).filter(|it| it.upload == UPLOAD).unwrap().replaces
        };
        assert_eq!(old(0, 1, 10), Some(Replaced::Only(NonZeroU32::MIN)));
        assert_eq!(old(3, 5, 10), Some(Replaced::Below { epoch: 7, counter: 2 << 32 | 5 }));
        assert_eq!((old(0, 0, 10), old(0, 0, 0)), (Some(Replaced::Unknown { epoch: 9 }), None));
        assert_eq!(ending(entry(Attributes::default(), 10)), None);
    }

    #[test]
    fn a_claim_has_the_bytes_of_its_samples() {
        cairn_samples::Samples::default()
            .of::<Head>()
            .of::<super::super::Write>()
            .of::<crate::VersionId>()
            .of::<super::super::Expiry>()
            .check("claim");
    }
}
