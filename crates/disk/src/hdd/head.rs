//! The moving parts of a 16 TB drive that turns 7,200 times a minute.
//!
//! All tracks form one spiral from the rim inwards, and a *position* on it is measured in the
//! seconds that it takes to read up to there. So the length of a transfer is a difference of two
//! positions, and a position passes under the head whenever the clock equals it, modulo one turn.

use std::ops::Range;
use std::time::Duration;

use super::DiskTime;

const TURN_SECONDS: f64 = 60.0 / 7200.0;
const RIM_BYTES_PER_SECOND: f64 = 261e6;
const HUB_BYTES_PER_SECOND: f64 = 125e6;

/// Every seek ends with the head settling on its track. For a near track that is all it costs.
const SETTLE_SECONDS: f64 = 0.5e-3;
const NEAR_TRACKS: f64 = 4.0;
/// Over the whole stroke. Speeding up and braking grow with the root of the distance.
const ACCELERATE_SECONDS: f64 = 13.5e-3;
/// Over the whole stroke. Coasting grows with the distance.
const COAST_SECONDS: f64 = 1e-3;
/// A simulator's disk may be smaller than one real track, and still has to seek.
const FEWEST_TRACKS: f64 = 128.0;

/// The head, and where and when it last did something.
#[derive(Debug, Clone)]
pub(super) struct Head {
    size_bytes: u64,
    /// The position of the last byte. However small the disk, that is a whole stroke from the first.
    stroke: f64,
    /// Where the last transfer ended.
    offset: u64,
    /// When it did.
    free_at: Duration,
    /// After a read, an idle head goes on reading into a buffer of one track.
    reads_ahead: bool,
}

/// What is to be read or written, and since when.
#[derive(Debug, Clone)]
pub(super) struct Access {
    pub span: Range<u64>,
    pub is_read: bool,
    pub arrived_at: Duration,
}

/// How the head would get to an access.
struct Approach {
    seek: Duration,
    /// When the first byte passes. For one that was read ahead, this is in the past.
    first_byte_at: Duration,
}

impl Head {
    pub fn new(size_bytes: u64) -> Self {
        let mut head = Self {
            size_bytes,
            stroke: 0.0,
            offset: 0,
            free_at: Duration::ZERO,
            reads_ahead: false,
        };
        head.stroke = head.position(size_bytes);
        head
    }

    /// When the first byte of `access` would pass, if it were served next.
    pub fn reaches(&self, access: &Access) -> Duration {
        self.approach(access).first_byte_at
    }

    /// Serves `access` from `now` on, taking `slowdown` times as long as a healthy drive.
    pub fn serve(&mut self, access: &Access, now: Duration, slowdown: u32) -> DiskTime {
        let Approach { seek, first_byte_at } = self.approach(access);
        let length = self.position(access.span.end) - self.position(access.span.start);
        let last_byte_at = first_byte_at + Duration::from_secs_f64(length.max(0.0));
        let time = DiskTime {
            seek: seek * slowdown,
            rotation: first_byte_at.saturating_sub(now + seek) * slowdown,
            transfer: last_byte_at.saturating_sub(first_byte_at.max(now)) * slowdown,
        };
        self.free_at = if last_byte_at > now { now + time.total() } else { last_byte_at };
        (self.offset, self.reads_ahead) = (access.span.end, access.is_read);
        time
    }

    fn approach(&self, access: &Access) -> Approach {
        let start = self.free_at.max(access.arrived_at);
        let target = self.position(access.span.start);
        let ahead = target - self.position(self.offset);
        if access.is_read && self.reads_ahead && (0.0..self.track()).contains(&ahead) {
            let buffered = Duration::from_secs_f64(self.track());
            let since = self.free_at.max(start.saturating_sub(buffered));
            let first_byte_at = since + Duration::from_secs_f64(ahead);
            return Approach { seek: Duration::ZERO, first_byte_at };
        }
        if access.span.start == self.offset && start == self.free_at {
            return Approach { seek: Duration::ZERO, first_byte_at: start };
        }
        let seek = Duration::from_secs_f64(self.seek_seconds(ahead.abs()));
        let rotation = (target - (start + seek).as_secs_f64()).rem_euclid(TURN_SECONDS);
        Approach { seek, first_byte_at: start + seek + Duration::from_secs_f64(rotation) }
    }

    fn seek_seconds(&self, distance: f64) -> f64 {
        let (tracks, share) = (distance / self.track(), distance / self.stroke);
        if tracks < 1.0 {
            0.0
        } else if tracks < NEAR_TRACKS {
            SETTLE_SECONDS
        } else {
            SETTLE_SECONDS + ACCELERATE_SECONDS * share.sqrt() + COAST_SECONDS * share
        }
    }

    fn track(&self) -> f64 {
        TURN_SECONDS.min(self.stroke / FEWEST_TRACKS)
    }

    /// The zones. Bits are equally dense everywhere, so the rate falls evenly along the spiral,
    /// and its square falls evenly with the offset.
    fn position(&self, offset: u64) -> f64 {
        let (rim, hub) = (RIM_BYTES_PER_SECOND, HUB_BYTES_PER_SECOND);
        let depth = (offset as f64 / self.size_bytes as f64).min(1.0);
        let rate = ((1.0 - depth) * rim * rim + depth * hub * hub).sqrt();
        offset as f64 / rim.midpoint(rate)
    }
}
