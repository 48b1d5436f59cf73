//! No bytes on a disk may make the store panic, hang or allocate without bound.
//!
//! `cargo test` gives each target a few thousand random inputs. For longer searches, see
//! `docs/testing.md`.

mod forge;
mod rig;
mod specimen;

use std::alloc::System;

use bolero::TypeGenerator;
use cairn_disk::Image;
use cap::Cap;

use self::forge::{Edit, Part};
use self::rig::Rig;
use self::specimen::{GEOMETRY, Specimen};
use crate::entry::Entry;
use crate::index::{Leaf, LeafSummary};
use crate::log::Record;
use crate::superblock::{Manifest, Superblock};
use crate::{Label, OpenError, Start, Tail, codec};

/// If a length on the disk ever decides an allocation, the tests crash.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 512 << 20);

const QUICK_RUNS: usize = 3000;

/// Damage that leaves the checksums as they were. Places count only bytes that were written.
#[derive(Debug, TypeGenerator)]
enum Harm {
    Byte { at: u32, xor: u8 },
    Wipe { at: u32, sectors: u8 },
    Copy { from: u32, to: u32, sectors: u8 },
}

impl Harm {
    fn apply(&self, image: &mut Image) {
        let written: Vec<_> = image.written().collect();
        let place = |at: u32| {
            let piece = &written[at as usize % written.len()];
            piece.start + u64::from(at >> 12) % (piece.end - piece.start)
        };
        let sector_bytes = GEOMETRY.sector_bytes as usize;
        let sector = |at| place(at) - place(at) % sector_bytes as u64;
        let len = |sectors: u8| sector_bytes << (sectors % 8).saturating_sub(3);
        let (offset, bytes) = match *self {
            Self::Byte { at, xor } => (place(at), vec![image.read(place(at), 1)[0] ^ xor]),
            Self::Wipe { at, sectors } => (sector(at), vec![0; len(sectors)]),
            Self::Copy { from, to, sectors } => {
                (sector(to), image.read(sector(from), len(sectors)))
            }
        };
        image.write(offset, bytes.into());
    }
}

#[test]
fn damaged_disks() {
    let inputs = bolero::check!().with_iterations(QUICK_RUNS).with_type::<(u8, [Harm; 16])>();
    inputs.for_each(|(choice, harms)| {
        let specimen = Specimen::pick(*choice);
        let mut image = specimen.image.clone();
        harms.iter().take(1 + usize::from(choice / 16)).for_each(|harm| harm.apply(&mut image));
        let rig = Rig::new(image);
        match rig.start(Start::Existing) {
            Ok((store, opened)) => {
                rig.run(specimen.verify(&store, opened.tail == Tail::Clean));
                rig.exercise(&store);
            }
            Err(OpenError::Io(error)) => panic!("{error}, from a disk that reads well"),
            Err(OpenError::Damaged("index")) => {}
            Err(_) => assert_eq!(rig.writes(), 0, "a disk that is refused is left untouched"),
        }
    });
}

/// Here every checksum is right, so that the decoders behind them see what the fuzzer wrote. A
/// forger can make the store say anything, so the answers are not checked.
#[test]
fn forged_disks() {
    let inputs = bolero::check!().with_iterations(QUICK_RUNS).with_type::<(u8, [Edit; 4])>();
    inputs.for_each(|(choice, edits)| {
        exercise_forgery(Specimen::pick(*choice), &edits[..=usize::from(choice / 64)], |_| {});
    });
}

/// Both have caused panics: an extent's count that is too low, and a filter that hides a key.
#[test]
fn no_zeroed_number_in_a_manifest_or_a_directory_does_harm() {
    for (part, runs) in [(Part::Manifest, 1), (Part::Directory, 4)] {
        for specimen in &Specimen::all()[2..] {
            for (nth, at) in (0..runs).flat_map(|nth| (0..200).map(move |at| (nth, at))) {
                exercise_forgery(specimen, &[Edit::zero(part, nth, at)], |_| {});
            }
        }
    }
}

#[test]
fn an_extent_that_is_counted_as_live_and_holds_nothing_is_not_reclaimed_for_ever() {
    exercise_forgery(Specimen::pick(1), &[], |manifest| {
        manifest.usages[30].live_bytes = 100;
        // An index this large leaves garbage collection short of room, whatever it does.
        manifest.tally.bytes = 1 << 30;
    });
}

fn exercise_forgery(specimen: &Specimen, edits: &[Edit], tamper: impl FnOnce(&mut Manifest)) {
    let rig = Rig::new(forge::forge(specimen.image.clone(), edits, tamper));
    if let Ok((store, _)) = rig.start(Start::Existing) {
        rig.exercise(&store);
    }
}

/// Or forgeries might only ever test checksums.
#[test]
fn a_forgery_that_changes_nothing_passes_for_the_original() {
    for specimen in Specimen::all() {
        let forged = forge::forge(specimen.image.clone(), &[], |_| {});
        assert!(forged.written().ne(specimen.image.written()));
        let rig = Rig::new(forged);
        let (store, _) = rig.start(Start::Existing).unwrap();
        assert_eq!(rig.run(specimen.verify(&store, true)), 0, "objects were lost");
        assert_eq!(rig.run(store.audit()), Ok(Vec::new()));
    }
}

#[test]
fn decoders() {
    bolero::check!().with_iterations(10 * QUICK_RUNS).for_each(|bytes: &[u8]| {
        drop(Superblock::decode(bytes));
        drop(codec::decode::<Record>(bytes));
        if let Some(manifest) = codec::decode::<Manifest>(bytes) {
            manifest.is_plausible(&GEOMETRY);
        }
        if let Some(entry) = Entry::decode(bytes).filter(|_| Entry::is_plausible(bytes, &GEOMETRY))
        {
            entry.stat(&GEOMETRY);
            assert_eq!(Entry::decode(&Entry::encode(Some(&entry))), Some(entry));
        }
        drop(codec::decode::<LeafSummary>(bytes));
        let (last_key, leaf) = bytes.split_at(bytes.len().min(2));
        if let Some(leaf) = Leaf::parse(leaf, None, last_key, &GEOMETRY) {
            assert!(leaf.get(last_key).is_some());
        }
    });
}

#[test]
fn a_disk_whose_formatting_was_cut_short_is_blank_or_formatted() {
    let format = Start::Format { label: Label([2; 32]), geometry: *GEOMETRY };
    for (seed, ios) in (0..400).zip((0..16).cycle()) {
        let rig = Rig::new(Image::default());
        rig.start_and_lose_power(format, ios, seed);
        assert!(matches!(rig.start(Start::Existing), Ok(_) | Err(OpenError::Blank)), "{seed}");
    }
}
