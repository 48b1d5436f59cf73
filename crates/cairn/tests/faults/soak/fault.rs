//! The things that can go wrong with one node, and how each is put right.

use std::time::Duration;

use cairn_disk::{Control, Faults};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::disks;
use crate::firewall::{self, Party};
use crate::rig::Rig;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Killed,
    Stopped,
    Paused,
    /// Killed again and again, while it recovers and catches up.
    CrashLoop,
    CutOff,
    CutFromOnePeer,
    CutFromRegistry,
    /// It hears, but is not heard.
    Mute,
    Deaf,
    LosingPackets,
    SlowDisk,
    /// Reads fail, or come back wrong.
    FlakyDisk,
    FailedDisk,
    FlippedBits,
    DeletedDisk,
    DeletedAllDisks,
    RolledBack,
}

use Fault::*;

/// These destroy nothing that was flushed, so any number of nodes may suffer them at once.
pub const OUTAGES: [Fault; 11] = [
    Killed,
    Stopped,
    Paused,
    CrashLoop,
    CutOff,
    CutFromOnePeer,
    CutFromRegistry,
    Mute,
    Deaf,
    LosingPackets,
    SlowDisk,
];

pub const LOSSES: [Fault; 6] =
    [FlakyDisk, FailedDisk, FlippedBits, DeletedDisk, DeletedAllDisks, RolledBack];

/// Sleeps for up to `longest`, and more often for a little than for long.
pub fn linger(longest: Duration, random: &mut impl Rng) {
    std::thread::sleep(longest.mul_f64(random.random::<f64>().powi(2)));
}

impl Fault {
    pub fn begin(self, rig: &mut Rig, node: usize, random: &mut impl Rng) {
        let (me, all_disks) = (Party::Node(node), rig.disks(node));
        let disk = all_disks.choose(random).unwrap();
        let misbehave = |slowdown, faults| Control { slowdown, faults }.apply_to(disk).unwrap();
        match self {
            Killed => rig.kill(&[node]),
            Stopped => rig.stop_cleanly(node),
            Paused => rig.pause(node),
            CrashLoop => {
                for _ in 0..random.random_range(2..6) {
                    rig.kill(&[node]);
                    rig.start_nodes(&[node]);
                    linger(Duration::from_secs(1), random);
                }
            }
            CutOff => firewall::cut_off(node),
            CutFromOnePeer => {
                firewall::cut(me, Party::Node(*rig.others(node).choose(random).unwrap()))
            }
            CutFromRegistry => firewall::cut(me, Party::Registry),
            Mute => firewall::lose(me, Party::Everybody, 100),
            Deaf => firewall::lose(Party::Everybody, me, 100),
            LosingPackets => firewall::lose(me, Party::Everybody, random.random_range(5..50)),
            SlowDisk => misbehave(*[100, 1000].choose(random).unwrap(), Faults::default()),
            FlakyDisk => {
                misbehave(1, Faults { read_error: 0.05, read_flip: 0.05, ..Faults::default() })
            }
            FailedDisk => misbehave(1, Faults { failed: true, ..Faults::default() }),
            FlippedBits => disks::flip_bits(disk, random.random_range(1..30), random),
            DeletedDisk => {
                rig.kill(&[node]);
                disks::wipe(disk);
            }
            DeletedAllDisks => {
                rig.kill(&[node]);
                rig.wipe(node);
            }
            RolledBack => {
                // An image from an earlier turn may be minutes old, or of a disk since forgotten.
                if random.random() || !disks::has_image(disk) {
                    rig.pause(node);
                    disks::take_image(disk);
                    rig.resume(node);
                    linger(Duration::from_secs(4), random);
                }
                rig.kill(&[node]);
                disks::roll_back(disk);
            }
        }
    }

    pub fn end(self, rig: &mut Rig, node: usize) {
        rig.disks(node).iter().for_each(|disk| Control::default().apply_to(disk).unwrap());
        match self {
            Killed | Stopped | DeletedDisk | DeletedAllDisks | RolledBack => {
                rig.start_nodes(&[node])
            }
            Paused => rig.resume(node),
            CutOff | CutFromOnePeer | CutFromRegistry | Mute | Deaf | LosingPackets => {
                firewall::heal()
            }
            // A disk that a node has given up on is opened again only at a start.
            FlakyDisk | FailedDisk => {
                rig.kill(&[node]);
                rig.start_nodes(&[node]);
            }
            CrashLoop | SlowDisk | FlippedBits => {}
        }
    }
}
