//! What a target is told of one write, and how the spool stores that.

use bytes::Bytes;
use cairn_map::{Bucket, BucketId, FeedRule, WriteKind};
use cairn_objects::{ObjectInfo, VersionId};
use cairn_store::{Attributes, Version};
use serde::{Deserialize, Serialize};

/// One write that has taken effect, for one rule. It outlasts that rule, and its bucket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Where it was written.
    pub bucket: BucketId,
    /// What clients called that.
    pub bucket_name: String,
    /// Whether versioning had ever been enabled there.
    pub has_versions: bool,
    /// The id of the rule.
    pub rule: String,
    /// The object's name.
    pub name: String,
    /// Which of its registers.
    pub version_id: VersionId,
    /// Orders the writes of that register.
    pub version: Version,
    /// The stored length and the attributes, unless it left a tombstone.
    pub object: Option<(u64, Attributes)>,
    /// When the feed read it, in milliseconds since 1970.
    pub seen_ms: u64,
}

/// What a quorum has shown of one register.
pub(crate) struct Sighting<'a> {
    pub bucket: &'a Bucket,
    pub name: &'a str,
    pub version_id: VersionId,
    pub version: Version,
    pub object: Option<ObjectInfo>,
    pub seen_ms: u64,
}

impl Sighting<'_> {
    /// Its record for `rule`, if that wants one.
    pub fn record(&self, rule: &FeedRule, is_amendment: bool) -> Option<Record> {
        let record = Record {
            bucket: self.bucket.id,
            bucket_name: self.bucket.name.clone(),
            has_versions: self.bucket.settings.versioning.has_versions(),
            rule: rule.id.clone(),
            name: self.name.into(),
            version_id: self.version_id,
            version: self.version,
            object: self.object.map(|it| (it.size_bytes, it.attributes)),
            seen_ms: self.seen_ms,
        };
        let kind = if is_amendment { WriteKind::Amendment } else { record.kind() };
        rule.kinds.contains(&kind).then_some(record)
    }
}

impl Record {
    /// The object or the marker that was written.
    pub fn info(&self) -> Option<ObjectInfo> {
        let (size_bytes, attributes) = self.object?;
        Some(ObjectInfo {
            version: self.version,
            size_bytes,
            attributes,
            version_id: self.version_id,
        })
    }

    /// Never [`WriteKind::Amendment`].
    pub fn kind(&self) -> WriteKind {
        match self.info() {
            None => WriteKind::Delete,
            Some(info) if info.is_marker() => WriteKind::Marker,
            Some(info) if info.attributes.parts > 0 => WriteKind::Completion,
            Some(_) => WriteKind::Put,
        }
    }

    /// Of two records of one name, the higher is of the newer version or, if both are of one, of the
    /// later write.
    pub fn sequence(&self) -> Vec<u8> {
        // No version with an id of its own comes back.
        let is_final = self.object.is_none() && self.version_id != VersionId::Null;
        let step = if is_final { u64::MAX } else { self.version.step };
        let position = self.version_id.position(self.version, None);
        [&position.to_bytes()[..], &step.to_be_bytes()].concat()
    }
}

/// The body of an object in the spool. Another form of record needs another variant.
#[derive(Serialize, Deserialize)]
enum Stored {
    First(Vec<Record>),
}

pub(crate) fn encode_batch(records: &[Record]) -> Bytes {
    postcard::to_stdvec(&Stored::First(records.into())).expect("it is plain data").into()
}

/// The records in the body of an object in the spool.
pub fn decode_batch(body: &[u8]) -> Option<Vec<Record>> {
    let Stored::First(records) = postcard::from_bytes(body).ok()?;
    Some(records)
}

#[cfg(test)]
mod tests {
    use cairn_objects::Position;

    use super::*;

    fn record(version_id: VersionId, counter: u64, step: u64, is_object: bool) -> Record {
        Record {
            bucket: BucketId(1),
            bucket_name: "photos".into(),
            has_versions: true,
            rule: "all".into(),
            name: "cat".into(),
            version_id,
            version: Version { counter, step, ..Version::default() },
            object: is_object.then(Default::default),
            seen_ms: 1,
        }
    }

    #[test]
    fn samples_of_the_spool_have_their_recorded_bytes() {
        cairn_samples::Samples::default().of::<Stored>().check("spool");
    }

    #[test]
    fn sequences_follow_the_versions_of_a_name_and_the_writes_of_each() {
        let id = |counter| VersionId::Own(Position { counter, ..Position::default() });
        let in_order = [
            record(VersionId::Null, 1, 0, true),
            record(VersionId::Null, 1, 1, false),
            record(id(2), 2, 0, true),
            record(id(2), 2, 300, true),
            record(id(2), 9, 1, false),
            record(id(256), 256, 0, true),
        ];
        assert!(in_order.iter().map(Record::sequence).is_sorted_by(|a, b| a < b));
        assert_eq!(decode_batch(&encode_batch(&in_order)).unwrap(), in_order);
    }
}
