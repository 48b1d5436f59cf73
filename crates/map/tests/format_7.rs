//! Maps and deltas that commit 13e223f wrote.

use std::collections::HashSet;

use cairn_map::{Change, Map};

/// Steps from that commit's simulated runs, of many kinds. Each is a map, a delta, and the map
/// that it led to. Each of those begins with its length, in four bytes.
const STEPS: &[u8] = include_bytes!("format_7.bin");

#[test]
fn an_old_delta_leads_from_one_old_map_to_the_next() {
    let mut rest = STEPS;
    let mut next = || {
        let (length, bytes) = rest.split_first_chunk()?;
        let part;
        (part, rest) = bytes.split_at(u32::from_le_bytes(*length) as usize);
        Some(part)
    };
    let mut kinds = HashSet::new();
    while let Some((before, (delta, after))) = next().zip(next().zip(next())) {
        let changes: Vec<Change> = postcard::from_bytes(&delta[1..]).unwrap();
        kinds.extend(changes.iter().map(std::mem::discriminant));
        let mut map = Map::decode(before).unwrap();
        assert!(map.follow(delta), "{changes:?}");
        assert_eq!(map, Map::decode(after).unwrap(), "{changes:?}");
        assert_eq!(Map::decode(&map.encode()), Ok(map));
    }
    assert!(kinds.len() > 25, "only {} kinds of change", kinds.len());
}
