//! The names of the [notes](crate::notes::CatalogPiece) that hold a catalog. Each entry is one name, or if it
//! is long, several.
//!
//! ```text
//! short entry   the entry
//! piece         0xff | hash of the whole entry (16) | number (2) | the piece
//! ```
//!
//! A crash may leave only some of the pieces. The hash then fails, and they count for nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_map::CatalogEntry;
use xxhash_rust::xxh3::xxh3_128;

const PIECE_BYTES: usize = 1024;
/// No entry begins so.
const PIECE_MARK: u8 = 0xff;
/// The mark and the hash.
const PIECE_HEAD_BYTES: usize = 17;

pub(super) fn names_of(entry: &CatalogEntry) -> Vec<Bytes> {
    let bytes = postcard::to_stdvec(entry).expect("it is plain data");
    if bytes.len() <= PIECE_BYTES {
        return vec![bytes.into()];
    }
    let head = piece_head(&bytes);
    let name = |(number, piece)| [&head[..], &u16::to_be_bytes(number), piece].concat().into();
    (0..).zip(bytes.chunks(PIECE_BYTES)).map(name).collect()
}

/// The entries that `names` hold, and the pieces that make up none. They must be in order.
pub(super) fn entries_in(names: &[Bytes]) -> (BTreeSet<CatalogEntry>, Vec<Bytes>) {
    let head = |name: &Bytes| {
        let head = name.get(..PIECE_HEAD_BYTES).filter(|it| it[0] == PIECE_MARK);
        head.map(|it| name.slice_ref(it))
    };
    let (mut entries, mut torn) = (BTreeSet::new(), Vec::new());
    for group in names.chunk_by(|one, next| head(one).is_some() && head(one) == head(next)) {
        let Some(head) = head(&group[0]) else {
            entries.extend(postcard::from_bytes::<CatalogEntry>(&group[0]).ok());
            continue;
        };
        let pieces = group.iter().filter_map(|it| it.get(PIECE_HEAD_BYTES + 2..));
        let bytes = Vec::from_iter(pieces).concat();
        if piece_head(&bytes) == head {
            entries.extend(postcard::from_bytes::<CatalogEntry>(&bytes).ok());
        } else {
            torn.extend_from_slice(group);
        }
    }
    (entries, torn)
}

fn piece_head(entry: &[u8]) -> Vec<u8> {
    [&[PIECE_MARK][..], &xxh3_128(entry).to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use cairn_map::{BucketId, Setting};

    use super::*;
    use crate::notes::{CatalogPiece, Note};

    fn tags(size_bytes: usize) -> CatalogEntry {
        let setting = Setting::Tags((0..size_bytes).map(|at| (at % 251) as u8).collect());
        CatalogEntry::Kept { bucket: BucketId(7), count: 3, setting }
    }

    #[test]
    fn entries_of_any_length_are_read_back_and_one_that_lacks_a_piece_is_not() {
        let entries = BTreeSet::from_iter((1010..1030).chain([0, 2048, 60_000]).map(tags));
        let names = Vec::from_iter(BTreeSet::from_iter(entries.iter().flat_map(names_of)));
        assert!(names.iter().all(|it| CatalogPiece::key(it).len() <= cairn_store::MAX_KEY_BYTES));
        assert_eq!(entries_in(&names), (entries.clone(), Vec::new()));

        let (long, pieces) = (tags(60_000), names_of(&tags(60_000)));
        for missing in &pieces {
            let left = Vec::from_iter(names.iter().filter(|&it| it != missing).cloned());
            let (read, torn) = entries_in(&left);
            assert!(entries.difference(&read).eq([&long]) && read.is_subset(&entries));
            assert!(torn.iter().eq(pieces.iter().filter(|&it| it != missing)));
        }
    }
}
