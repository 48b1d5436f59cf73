//! Faults of the flash caches. They strike any number at once, as no promise rests on a cache.

use cairn_disk::{Faults, Image};

use crate::cluster::World;
use crate::cluster::layout::ms;
use crate::cluster::machinery::{Hang, dice, executor};

/// The last faults are never lifted: the cluster must pass its finale with them.
pub async fn harm_flash_caches(world: &World, goes_on: impl Fn() -> bool) {
    let mut images = vec![Image::default()];
    while world.layout.flash_bytes > 0 && goes_on() {
        executor::sleep(ms(dice::within(100..1000))).await;
        let machine = world.any_machine();
        let drive = machine.flash().expect("every machine has the same layout");
        let rate = || dice::one_of([0.0, 0.0, 0.2]);
        match dice::within(0..8) {
            0 => drive.set_hang(Some(dice::one_of([Hang::Reads, Hang::Writes, Hang::All]))),
            1 => drive.set_slowdown(100),
            2 => drive.disk().set_faults(Faults {
                read_error: rate(),
                read_flip: rate(),
                write_error: rate(),
                write_flip: rate(),
                misdirected_write: rate(),
                flush_error: rate(),
                failed: false,
            }),
            // It becomes blank, or as it once was, or as another node's was.
            3 => {
                images.push(drive.disk().snapshot());
                drive.disk().swap_medium(images[dice::within(0..images.len())].clone());
            }
            _ => {
                drive.set_hang(None);
                drive.set_slowdown(1);
                drive.disk().set_faults(Faults::default());
            }
        }
    }
}
