//! Maps and deltas that earlier releases wrote.
//!
//! Each file has steps from that release's tests and simulated runs. A step is a map, a delta, and the
//! map that it led to. Each of those begins with its length, in four bytes. No later build can write
//! these files, so a failure here is mended in `src/compat/`, or by keeping the old rule for old deltas.

use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;

use cairn_map::{Change, Checksum, Level, Map, Undecodable};
use cairn_samples::Samples;
use xxhash_rust::xxh3::Xxh3;

/// From commit 13e223f.
const FORMAT_7: &[u8] = include_bytes!("format_7.bin");
/// From commit d2576b7. For each kind of change, it has a step for every field that was seen to change.
const FORMAT_9: &[u8] = include_bytes!("format_9.bin");

fn steps(mut rest: &[u8]) -> impl Iterator<Item = [&[u8]; 3]> {
    let mut next = move || {
        let (length, bytes) = rest.split_first_chunk()?;
        let part;
        (part, rest) = bytes.split_at(u32::from_le_bytes(*length) as usize);
        Some(part)
    };
    std::iter::from_fn(move || Some([next()?, next()?, next()?]))
}

/// Gives how many kinds of change there were.
fn replay(file: &[u8]) -> usize {
    let mut kinds = HashSet::new();
    for [before, delta, after] in steps(file) {
        let changes = Change::decode(delta).expect("the delta is intact");
        kinds.extend(changes.iter().map(|change| match change {
            // Each setting had a change of its own.
            Change::Configure { setting, .. } => {
                (discriminant(change), Some(discriminant(setting)))
            }
            _ => (discriminant(change), None),
        }));
        let mut map = Map::decode(before).expect("the map is intact");
        let earlier = map.clone();
        assert!(map.follow(delta), "{changes:?}");
        assert_eq!(Checksum::of(&earlier).updated(&earlier, &map), Checksum::of(&map));
        assert_eq!(map.level(), Level::FIRST);
        assert_eq!(Ok(&map), Map::decode(after).as_ref(), "{changes:?}");
        assert_eq!(Map::decode(&map.encode()), Ok(map));
    }
    kinds.len()
}

#[test]
fn a_delta_of_format_7_leads_from_one_old_map_to_the_next() {
    assert!(replay(FORMAT_7) > 25);
}

#[test]
fn a_delta_of_format_9_leads_from_one_old_map_to_the_next() {
    assert_eq!(replay(FORMAT_9), 44, "that release had so many kinds of change");
}

/// The same steps, under the present rules of level 1. Those are frozen with each release.
#[test]
fn the_rules_give_the_maps_of_their_samples() {
    let mut outcomes = BTreeMap::<_, Xxh3>::new();
    for [before, delta, _] in steps(FORMAT_9) {
        let (map, changes) = (Map::decode(before).unwrap(), Change::decode(delta).unwrap());
        let Some(first) = changes.first().map(|it| format!("{it:?}")) else { continue };
        let kind = first.split([' ', '(']).next().unwrap().to_owned();
        let outcome = map.delta(Checksum::of(&map), &changes).unwrap_or_default();
        outcomes.entry(kind).or_default().update(&outcome);
    }
    let add = |samples: Samples, (kind, digest): (String, Xxh3)| {
        samples.with(&format!("what comes of {kind}"), digest.digest().to_le_bytes())
    };
    outcomes.into_iter().fold(Samples::default(), add).check("rules");
}

#[test]
fn a_map_of_an_unknown_format_or_with_bytes_left_over_is_refused() {
    let [map, ..] = steps(FORMAT_7).next().unwrap();
    for format in [8, 200] {
        let other = [&[format], &map[1..]].concat();
        assert_eq!(Map::decode(&other), Err(Undecodable::Format(format)));
    }
    assert_eq!(Map::decode(&[map, &[0]].concat()), Err(Undecodable::Corrupt));
}
