//! The simulated disk loses what a real one may lose, and nothing else.

#![cfg(test)]

use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_disk::{
    Activity, Command, FLASH_OFFSET, Faults, Image, Io, IoError, IoId, Part, Priority, SimDisk,
};
use proptest::prelude::*;

const SECTOR: usize = 16;

fn disk(seed: u64) -> SimDisk {
    SimDisk::new(1 << 20, SECTOR, seed)
}

fn write(sector: usize, sectors: usize, fill: u8) -> Command {
    Command::Write { offset: (sector * SECTOR) as u64, data: vec![fill; sectors * SECTOR].into() }
}

fn read(sector: usize) -> Command {
    Command::Read { offset: (sector * SECTOR) as u64, len: SECTOR }
}

fn submit(disk: &mut SimDisk, command: Command) -> IoId {
    let id = IoId(disk.counters().submitted);
    disk.submit(Io { id, command, priority: Priority::Foreground, activity: Activity::Get });
    id
}

fn run(disk: &mut SimDisk, command: Command) -> Result<Bytes, IoError> {
    let id = submit(disk, command);
    disk.complete(id).result
}

/// Every state in which `scenario` can leave the first `sectors`.
fn outcomes(sectors: usize, scenario: impl Fn(&mut SimDisk)) -> BTreeSet<Vec<u8>> {
    let outcome = |seed| {
        let mut disk = disk(seed);
        scenario(&mut disk);
        disk.peek(0, sectors * SECTOR)
    };
    (0..2000).map(outcome).collect()
}

fn sectors(fills: &[u8]) -> Vec<u8> {
    fills.iter().flat_map(|&fill| [fill; SECTOR]).collect()
}

fn wrong_bits(bytes: &[u8], fill: u8) -> u32 {
    bytes.iter().map(|byte| (byte ^ fill).count_ones()).sum()
}

#[test]
fn a_flush_covers_only_writes_that_completed_before_it_was_submitted() {
    let states = outcomes(2, |disk| {
        run(disk, write(0, 1, 1)).unwrap();
        let late = submit(disk, write(1, 1, 2));
        let flush = submit(disk, Command::Flush);
        disk.complete(late);
        disk.complete(flush);
        disk.lose_power();
    });
    assert!(states.iter().all(|state| state[..SECTOR] == sectors(&[1])));
    assert!(states.contains(&sectors(&[1, 0])) && states.contains(&sectors(&[1, 2])));
}

#[test]
fn a_power_cut_tears_at_sectors_and_at_bytes() {
    let states = outcomes(3, |disk| {
        submit(disk, write(0, 3, 1));
        disk.lose_power();
    });
    for kept in 0..8u8 {
        assert!(states.contains(&sectors(&[kept & 1, kept >> 1 & 1, kept >> 2])), "{kept:03b}");
    }
    assert!(states.iter().any(|state| state[0] != state[SECTOR - 1]));
}

#[test]
fn a_power_cut_may_put_an_older_write_over_a_newer_one() {
    let states = outcomes(3, |disk| {
        run(disk, write(0, 2, 1)).unwrap();
        run(disk, write(1, 2, 2)).unwrap();
        disk.lose_power();
    });
    assert!(states.contains(&sectors(&[1, 1, 2])) && states.contains(&sectors(&[1, 2, 2])));
}

#[test]
fn a_power_cut_singles_out_one_of_twenty_thousand_writes() {
    const WRITES: usize = 20_000;
    let mut loaded = disk(0);
    for sector in 0..WRITES {
        submit(&mut loaded, write(sector, 1, 1));
    }
    (0..WRITES / 2).for_each(|choice| drop(loaded.complete_any(choice * 7919)));
    let kept_bytes = |seed| {
        let mut disk = loaded.clone();
        disk.reseed(seed);
        disk.lose_power();
        disk.peek(0, WRITES * SECTOR).iter().filter(|&&byte| byte == 1).count()
    };
    let seen: BTreeSet<_> = (0..40).map(kept_bytes).collect();
    assert!(seen.contains(&SECTOR) && seen.contains(&((WRITES - 1) * SECTOR)), "{seen:?}");
}

#[test]
fn what_outlives_a_process_may_not_outlive_the_power() {
    let die = |disk: &mut SimDisk| {
        run(disk, write(0, 1, 1)).unwrap();
        submit(disk, write(1, 1, 2));
        submit(disk, Command::Flush);
        disk.kill_process();
        assert_eq!(disk.in_flight().len(), 0);
    };
    let states = outcomes(2, die);
    assert!(states.iter().all(|state| state[..SECTOR] == sectors(&[1])));
    assert!(states.contains(&sectors(&[1, 0])) && states.contains(&sectors(&[1, 2])));

    let states = outcomes(2, |disk| {
        die(disk);
        disk.lose_power();
    });
    assert!(states.contains(&sectors(&[0, 2])));
}

#[test]
fn a_second_flush_does_not_bring_back_what_a_failed_one_lost() {
    let states = outcomes(1, |disk| {
        run(disk, write(0, 1, 1)).unwrap();
        disk.set_faults(Faults { flush_error: 1.0, ..Faults::default() });
        run(disk, Command::Flush).unwrap_err();
        disk.set_faults(Faults::default());
        run(disk, Command::Flush).unwrap();
    });
    assert!(states.contains(&sectors(&[0])) && states.contains(&sectors(&[1])));
}

#[test]
fn a_failed_write_lands_wholly_partly_or_not_at_all() {
    let states = outcomes(2, |disk| {
        disk.set_faults(Faults { write_error: 1.0, ..Faults::default() });
        run(disk, write(0, 2, 1)).unwrap_err();
    });
    assert!([[0, 0], [0, 1], [1, 1]].iter().all(|state| states.contains(&sectors(state))));
}

#[test]
fn faults_of_reading_pass_and_those_of_writing_stay() {
    let mut disk = disk(1);
    disk.set_faults(Faults { read_error: 1.0, ..Faults::default() });
    run(&mut disk, read(0)).unwrap_err();
    disk.set_faults(Faults { read_flip: 1.0, write_flip: 1.0, ..Faults::default() });
    assert_eq!(wrong_bits(&run(&mut disk, read(0)).unwrap(), 0), 1);
    run(&mut disk, write(1, 1, 7)).unwrap();
    disk.set_faults(Faults { misdirected_write: 1.0, ..Faults::default() });
    run(&mut disk, write(2, 1, 9)).unwrap();
    disk.set_faults(Faults { failed: true, ..Faults::default() });
    for command in [read(0), write(0, 1, 1), Command::Flush] {
        run(&mut disk, command).unwrap_err();
    }

    disk.set_faults(Faults::default());
    assert_eq!(run(&mut disk, read(0)).unwrap(), sectors(&[0]));
    assert_eq!(wrong_bits(&run(&mut disk, read(1)).unwrap(), 7), 1);
    assert_eq!(run(&mut disk, read(2)).unwrap(), sectors(&[0]));
    assert!(disk.peek(0, 1 << 20).chunks(SECTOR).any(|sector| sector == [9; SECTOR]));
    let counters = disk.counters();
    assert_eq!((counters.errors, counters.flips, counters.misdirected_writes), (4, 2, 1));
}

#[test]
fn rot_lasts_until_the_sector_is_rewritten_or_rolled_back() {
    let mut disk = disk(2);
    assert_eq!(disk.random_written_offset(), None);
    run(&mut disk, write(5, 1, 3)).unwrap();
    run(&mut disk, Command::Flush).unwrap();
    let healthy = disk.snapshot();

    let offset = disk.random_written_offset().unwrap();
    disk.flip_bit(offset);
    assert_eq!(wrong_bits(&run(&mut disk, read(5)).unwrap(), 3), 1);
    disk.spoil_sector(offset);
    run(&mut disk, read(5)).unwrap_err();
    run(&mut disk, read(4)).unwrap();
    run(&mut disk, write(5, 1, 4)).unwrap();
    assert_eq!(run(&mut disk, read(5)).unwrap(), sectors(&[4]));
    disk.roll_back(healthy);
    assert_eq!(run(&mut disk, read(5)).unwrap(), sectors(&[3]));
}

proptest! {
    #[test]
    fn an_image_is_an_array(writes in prop::collection::vec((0..200usize, 0..56usize), 0..30)) {
        let (mut image, mut array) = (Image::default(), [0; 256]);
        for (serial, (offset, len)) in writes.into_iter().enumerate() {
            let data: Vec<u8> = (0..len).map(|at| (serial * 57 + at) as u8).collect();
            array[offset..offset + len].copy_from_slice(&data);
            image.write(offset as u64, data.into());
            prop_assert_eq!(&image.read(len as u64, offset), &array[len..len + offset]);
        }
        prop_assert_eq!(image.read(0, 256), array);
    }
}

const FLASH_SECTOR: usize = FLASH_OFFSET as usize / SECTOR;

/// Which parts always keep a write to each of them through `ending`.
fn parts_that_keep(ending: impl Fn(&mut SimDisk)) -> [bool; 2] {
    [0, FLASH_OFFSET].map(|offset| {
        (0..100).all(|seed| {
            let mut disk = disk(seed);
            disk.set_flash_bytes(4096);
            [0, FLASH_SECTOR].into_iter().for_each(|at| drop(run(&mut disk, write(at, 1, 1))));
            ending(&mut disk);
            disk.peek(offset, SECTOR) == sectors(&[1])
        })
    })
}

#[test]
fn the_platter_and_the_flash_are_flushed_and_lose_power_each_by_itself() {
    let after = |flush: Command| {
        parts_that_keep(|disk| {
            run(disk, flush.clone()).unwrap();
            disk.lose_power();
        })
    };
    assert_eq!([Command::Flush, Command::FlushFlash].map(after), [[true, false], [false, true]]);
    assert_eq!(parts_that_keep(|disk| disk.lose_power_of(Part::Flash)), [true, false]);
    assert_eq!(parts_that_keep(|disk| disk.lose_power_of(Part::Platter)), [false, true]);
    assert_eq!(parts_that_keep(|disk| disk.replace_flash(&Image::default())), [true, false]);
}

#[test]
fn the_flash_goes_back_or_fails_without_the_platter() {
    let mut disk = disk(0);
    disk.set_flash_bytes(4096);
    let images = [1, 2].map(|fill| {
        let commands =
            [write(0, 1, fill), write(FLASH_SECTOR, 1, fill), Command::Flush, Command::FlushFlash];
        commands.into_iter().for_each(|command| drop(run(&mut disk, command).unwrap()));
        disk.snapshot()
    });
    disk.replace_flash(&images[0]);
    assert_eq!([0, FLASH_OFFSET].map(|offset| disk.peek(offset, 1)[0]), [2, 1]);
    disk.set_flash_faults(Some(Faults { failed: true, ..Faults::default() }));
    assert_eq!([0, FLASH_SECTOR].map(|at| run(&mut disk, read(at)).is_ok()), [true, false]);
}
