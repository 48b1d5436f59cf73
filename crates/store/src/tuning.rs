//! The store's tuned numbers, each with what it trades. None of them bears on safety.
//!
//! Sizes that follow from a disk are in `geometry.rs`, and those that can be set are in `Config`.

use std::ops::RangeInclusive;
use std::time::Duration;

// Free space. A free extent absorbs a burst, but it is not garbage, so it makes each victim fuller.

/// Extents that never count towards capacity: three for the log, one for GC output, four for the
/// index's rounding, five between the levels of the reserve, and two for GC to start early.
pub const RESERVED_EXTENTS: u32 = 15;
/// A byte of the index is stored twice, needs as much again while it is compacted, and has
/// overhead.
pub const INDEX_WEIGHT: u64 = 5;
/// What the index holds for a small object, beside its key.
pub const VALUE_BYTES: u64 = 64;

/// About how much of the capacity an entry for `key` takes, apart from any body and metadata.
pub fn entry_bytes(key: &[u8]) -> u64 {
    INDEX_WEIGHT * (key.len() as u64 + VALUE_BYTES)
}

/// The low watermark lies this share of the disk above the reserve, as a larger index takes longer
/// to search for the owners of a victim's chunks.
pub const WATERMARK_SHARE: u32 = 256;
/// A hard disk keeps this share of its spare extents free, which on 16 TB is hours of peak load.
/// Flash keeps at most as many, and only once writers have waited.
pub const HEADROOM_SHARE: u32 = 8;
/// A wait for room of this share of a put's latency limit makes flash keep more free. That then
/// loses one part in so many for each extent that the log fills.
pub const HEADROOM_WAIT_SHARE: u32 = 4;
pub const HEADROOM_DECAY: u64 = 128;
/// A small hard disk keeps up to this much free, which is about a minute of peak load, but no more
/// than this share of its spare extents.
pub const BURST_BYTES: u64 = 1 << 30;
pub const BURST_SHARE: u32 = 6;
/// One that takes large bodies keeps at least this much, or this share, if its log is on flash.
pub const UPLOAD_BURST_BYTES: u32 = 192 << 20;
pub const UPLOAD_BURST_SHARE: u32 = 3;
/// Large writes leave so many extents to small puts, which are most requests and few of the bytes.
pub const THROTTLED_EXTENTS: u32 = 2;
/// On a hard disk they also leave this share of its headroom, up to so much.
pub const THROTTLED_SHARE: u32 = 4;
pub const THROTTLED_BYTES: u32 = 64 << 20;
/// Clients fill so many extents for each that is saved for a waiting compaction. With fewer they
/// would wait for it, and with more the runs would pile up.
pub const FILLED_PER_SAVED: u64 = 2;

// Garbage collection.

/// How many copies may be written and not yet in the index. More share a flush, and take memory.
pub const MOVES_IN_FLIGHT: usize = 8;
/// A reverse index covers at most about so many of an index's `entries`. Each takes a pass over the
/// index, so with a fixed size the cost of a scrub would grow with the square of the keys.
pub fn reverse_index_entries(entries: u64) -> u64 {
    (entries / 64).max(128 * 1024)
}

/// It also covers at most this share of the disk. A larger one spares passes over the index, but takes
/// memory, and its choice of victims goes stale.
pub const REVERSE_INDEX_SHARE: u32 = 8;
/// Extents of padding are collected once there is this much of them. Later, their entries would
/// have left the newest runs, and finding them would cost passes over the whole index.
pub const PADDING_BYTES: u64 = 256 << 20;
/// That moves so many chunks a second, and so many more for each that is put. Faster would hold
/// the store's lock against clients.
pub const PADDED_MOVES_PER_TICK: usize = 1024;
pub const PADDED_MOVES_PER_PUT: usize = 2;

/// A scrub takes a checkpoint when it has read so many times what the log may grow by between two.
/// A crash costs it that much, and each checkpoint adds a run to the index.
pub const SCRUBBED_PER_LOGGED: u64 = 16;

// Large bodies.

/// Uploads together gather so much in memory. Beyond that, pieces are shorter, and cost more seeks.
pub const GATHERED_BYTES: u64 = 64 << 20;
/// Once holes are this share of the split extents, or halfway to the next limit, a piece is cut to
/// fit one. Sooner would scatter bodies, and later would leave the log less room for garbage.
pub const CUTTING_SHARE: u64 = 20;
/// Once holes are this share of the spare room, bodies are not refilling them, and split extents
/// may be victims.
pub const CLOSING_SHARE: u64 = 2;

// The log on flash.

/// The log leaves an extent of flash once it has had live chunks for so many ticks, and a checkpoint
/// comes so many after a record. With the move between them, that must be well within a minute.
pub const TICKS_ON_FLASH: u32 = 20;
pub const TICKS_TO_CHECKPOINT: u32 = 15;
/// A checkpoint also comes when the log has filled all but this share of the spare extents. Sooner costs
/// more seeks, and later the flash would be full before it ends.
pub const CHECKPOINT_MARGIN_SHARE: usize = 4;
/// The log also leaves an extent that has so many chunks, as the owner of each is kept in memory.
pub const MOST_FLASH_CHUNKS: u32 = 32 << 10;
/// An object is moved to small extents if it has this share of a large body's size. A smaller one
/// costs more in seeks than it saves in moves, and takes memory in the table of pieces.
pub const PIECE_SHARE: u64 = 5;
/// So many of those may be written and not yet in the index. More give the elevator more choice.
pub const PIECES_IN_FLIGHT: usize = 32;
/// With this backlog, emptying the flash is as urgent as making room on the platter.
pub const URGENT_BACKLOG_PERCENT: u8 = 50;

// The index.

/// Fewer runs than this are not compacted. A higher number writes less, and makes lookups longer.
pub const LEAST_RUNS: usize = 4;
/// With this many runs, lookups are so slow that writers wait for compactions.
pub const MOST_RUNS: usize = 32;
/// A run joins a compaction unless it is this many times larger than all newer ones together.
pub const TIER_RATIO: u64 = 2;
/// The most metadata that the index keeps a copy of, which spares a large object's get a seek.
pub const INDEXED_METADATA_BYTES: usize = 256;
/// The most entries that one page of a listing goes through, with the store locked.
pub const PAGE_ENTRIES: usize = 4096;
/// An earlier opening's summary grows with each write until an observer takes it over, and is
/// dropped at this size. That is twice what the longest replay adds to it.
pub const UNCLAIMED_SUMMARY_BYTES: usize = 64 << 20;
/// A walk lets others in after so many bytes, as the entry of a large object is long.
pub const SLICE_BYTES: usize = 256 << 10;
/// For so many slices after a reader came, each is one part in so many of the usual, and is
/// followed by a rest about twice as long as itself. Gets wait less, and the walk takes longer.
pub const GENTLE_SLICES: u32 = 8;
pub const GENTLE_SHARE: usize = 8;
pub const REST: Duration = Duration::from_micros(80);

// Reads and writes.

/// The most that one read of an object brings. More takes memory, and holds up other reads.
pub const READ_BYTES: u32 = 1 << 20;
/// An upload buffers this much, so that it lies in long stretches beside others being written.
pub const UPLOAD_BUFFER_BYTES: u32 = 1 << 20;
/// Reading through a gap this short is quicker than a second read: on a hard disk, and on flash.
pub const GAP_BYTES: u32 = 768 << 10;
pub const FLASH_GAP_BYTES: u32 = 32 << 10;
/// So much keeps flash busy. More would only wait, in memory and in front of small puts.
pub const FLASH_QUEUE_BYTES: u64 = 4 << 20;
/// A commit on flash is over too soon to be worth reading past, unless so much is ahead of it.
pub const SLOW_QUEUE_BYTES: u64 = 1 << 20;

// The elevator of a hard disk.

/// A commit should be over this long after its oldest write came, in percent of the latency limit
/// of a put. The rest is for the network, and for reads that the drive puts first, on the slowest
/// of three disks. An earlier deadline costs seeks, which gets pay for.
pub const COMMIT_PERCENT: u32 = 72;
/// A busy disk that has nothing else to do for the moment commits after so many percent.
pub const GATHER_PERCENT: u32 = 40;
/// A first read or an overdue run is held back if it could make a commit so many percent late.
pub const LATE_PERCENT: u32 = 8;
/// A commit of records alone, as of deletes, may be so many percent later. It then mostly shares
/// the seek of the next put.
pub const RECORDS_GRACE_PERCENT: u32 = 60;
/// A disk commits at once while its other work, but for scrub, takes less than this of its time,
/// averaged over about so long.
pub const LIGHT_LOAD_PERCENT: u32 = 25;
pub const LOAD_WINDOW: Duration = Duration::from_secs(2);
/// Large writes wait while this much is queued for the next commit, or small puts would be late.
pub const COMMIT_BYTES: u64 = 1280 << 10;
/// How many requests the drive gets to sort. With more it seeks less, but a commit waits longer.
pub const DEPTH: usize = 6;
/// It gets no more while it has had one for this long.
pub const PASSED_OVER: Duration = Duration::from_millis(100);
/// The longest run, which is five windows of an object with their checksums. A longer one would
/// hold up a first byte for more than half of its limit.
pub const RUN_BYTES: u64 = 5300 << 10;
/// The same for reads of which the drive has several at a time.
pub const FIRST_RUN_BYTES: u64 = 2700 << 10;
/// So many background reads count as one long run, so that the drive can sort them, if they are
/// no longer than this together. Longer ones gain little by that, and hold up first bytes and commits.
pub const BACKGROUND_RUNS: usize = 4;
pub const BACKGROUND_BYTES: u64 = 512 << 10;
/// Background writes let background reads pass until there is this much to write in one run.
pub const GATHER_BYTES: u64 = 4 << 20;
/// How far down a queue to look for neighbours, which costs processor time.
pub const LOOKAHEAD: usize = 256;
/// For how long each class of long run may be passed over. One that has waited so long gives way to
/// only one more commit.
pub const BODY_DEADLINE: Duration = Duration::from_millis(200);
pub const BACKGROUND_DEADLINE: Duration = Duration::from_millis(600);
pub const BULK_DEADLINE: Duration = Duration::from_millis(300);
pub const GC_DEADLINE: Duration = Duration::from_millis(300);
pub const SCRUB_DEADLINE: Duration = Duration::from_millis(500);
pub const LAZY_DEADLINE: Duration = Duration::from_millis(600);
/// After this much more it is starving, and goes beside first reads. Less lengthens the tails of
/// gets and small puts. More lets large requests time out in an overload.
pub const STARVING_AFTER: Duration = Duration::from_millis(600);
/// Garbage collection counts as behind for so long after a request that it had to hurry. With less,
/// copies would get in between its steps.
pub const GC_LAG_TIME: Duration = Duration::from_secs(1);
/// Starving copies and scrub then get one run each in this long. A run takes up to 40 ms, and a disk
/// at its peak has not many more to spare in a second.
pub const YIELDING_GAP: Duration = Duration::from_secs(3);
/// The nearest run is looked for among so many of each class's oldest requests.
pub const CANDIDATES: usize = 48;
/// Its seek counts this much less for each deadline that it has waited. With more the head travels
/// further, and with less runs come to starve.
pub const AGE_BONUS: Duration = Duration::from_millis(10);
/// A copy gets that for the time since copies were last served, and this many times less before.
pub const COPY_AGEING: f64 = 8.0;
/// It counts this much more if no client waits for it, if it is for a copy, or for a scrub, and more
/// again if it is of moves that are still gathering.
pub const HANDICAP: Duration = Duration::from_millis(6);
pub const COPY_HANDICAP: Duration = Duration::from_millis(10);
pub const SCRUB_HANDICAP: Duration = Duration::from_millis(16);
pub const GATHER_HANDICAP: Duration = Duration::from_millis(10);
/// A read that begins within so many bytes after the last is also spared half a turn of the platters.
pub const FOLLOWING_BYTES: u64 = 256 << 10;
pub const FOLLOWING_BONUS: Duration = Duration::from_millis(4);
/// The head lingers this long after a get's first window, which is a round trip to its coordinator.
/// The drive reads ahead meanwhile, so that time is lost only if the get has ended.
pub const LINGER: Duration = Duration::from_micros(2500);
/// Until a first read has waited this long, the rest of such a get goes first. A get is quoted that
/// much more for it.
pub const FIRST_READ_WAIT: Duration = Duration::from_millis(8);
pub const LONG_GET_WAIT: Duration = Duration::from_millis(15);
/// On a disk that is short of room, garbage collection's deadlines are so many times shorter. It may
/// then take about a quarter of a busy disk's time.
pub const ROOM_URGENCY: u32 = 2;
/// The same once writers wait for that room. Gets are then shed, where those writers would time out.
pub const NO_ROOM_URGENCY: u32 = 8;
/// Overdue runs that clients wait for are this far apart, and those of old bodies less, down to this.
pub const AWAITED_GAP: Duration = Duration::from_millis(120);
pub const LEAST_BODY_GAP: Duration = Duration::from_millis(60);

// Telling whether a hard disk caches writes.

/// A write of up to so many bytes that is over this soon has hardly waited for the platter.
pub const SHORT_WRITE_BYTES: u64 = 256 << 10;
pub const CACHED_WRITE_TIME: Duration = Duration::from_millis(1);
/// So many such writes in a row, or so many slower ones, settle it.
pub const CACHE_EVIDENCE: i32 = 4;

// Telling a hard disk from flash.

/// No hard disk seeks this fast, and no flash leaves such pauses while it has work.
pub const SHORTEST_SEEK: Duration = Duration::from_millis(2);
/// About what a hard disk manages, in the middle of its platters.
pub const BYTES_PER_MICROSECOND: u64 = 200;
/// A slow read adds one to the evidence of seeking, and a quick one takes so much off.
pub const QUICK_WEIGHT: i32 = 2;
/// The elevator is used once the evidence is this high, and until it is back at zero.
pub const COUNT_TO_BEGIN: i32 = 12;
/// The bounds of the evidence. The lower one is far, as flash is slow at times, and the elevator
/// would prolong that.
pub const COUNTS: RangeInclusive<i32> = -256..=20;

/// A control loop counts as stopped after so many ticks without acting. Fewer would fill the log.
pub const QUIET_TICKS: u8 = 30;

const _: () = {
    assert!(LEAST_RUNS < MOST_RUNS, "writers would wait for a compaction that is not due");
    assert!(PADDED_MOVES_PER_PUT > 1, "padding would pile up faster than it is collected");
    assert!(GATHER_PERCENT < COMMIT_PERCENT && COMMIT_PERCENT + LATE_PERCENT < 100);
    assert!(READ_BYTES as u64 <= FIRST_RUN_BYTES && FLASH_GAP_BYTES < GAP_BYTES);
    assert!(UPLOAD_BUFFER_BYTES as u64 <= COMMIT_BYTES && SLOW_QUEUE_BYTES < FLASH_QUEUE_BYTES);
    assert!(GC_DEADLINE.as_millis() < LAZY_DEADLINE.as_millis(), "writes could not gather");
    assert!(*COUNTS.start() < 0 && COUNT_TO_BEGIN <= *COUNTS.end());
};
