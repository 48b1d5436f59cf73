//! The tuned numbers of [`policy`](super), each with what it trades. Those that tests or operators
//! set are in [`Config`](crate::Config).

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A shorter delay is carried over to the next, rather than cost a timer.
pub const MIN_SLEEP: Duration = ms(2);
/// A control loop is logged as having stopped after so long. Less would fill the log when one flaps.
pub const QUIET_TIME: Duration = ms(60_000);

// Admission control.

/// How often a queue is assessed. A shorter tick reacts sooner, on fewer samples.
pub const TICK: Duration = ms(100);
/// Beyond this length a queue is a backlog: copies are throttled, and reads are hedged later.
/// Less would slow rebuilds on a node that is merely busy.
pub const BACKLOG_LENGTH: u64 = 64;
/// A queue this short is never shed, however slow. Batching and seeking need some depth, and a few
/// clients that wait for their answers slow down by themselves.
pub const MIN_LIMIT: u64 = 256;
/// A request that moves a whole window counts as so many more requests. With fewer, a disk's queue
/// would be full before `MIN_LIMIT` is reached, and nothing would be shed in time. With more, a few
/// dozen uploads would be.
pub const REQUESTS_PER_WINDOW: u64 = 2;
/// A request is large from one part in so many of a window on. Such a write is judged again before
/// its body is sent. To refuse smaller ones that late would waste most of their work.
pub const LARGE_SHARE: u64 = 8;
/// A queue this long is congested at the latency limit, and a shorter one only at twice that.
pub const LONG_QUEUE: u64 = 1024;
/// How long congestion is borne if demand has risen. Less would shed bursts that drain unaided.
pub const SURGE_DELAY: Duration = ms(500);
/// The same if demand has not risen, so that a node can make up for a stall of its own.
pub const STANDING_DELAY: Duration = ms(3000);
/// The same if the queue seems to be draining, as it always does on disks that answer in bursts.
pub const MAX_DELAY: Duration = ms(5000);
/// Demand has risen at this many times what it was. Less would be reached by chance.
pub const SURGE_FACTOR: f64 = 1.1;
/// How many seconds of earlier demand that is compared with.
pub const DEMAND_SECONDS: usize = 4;
/// A queue is draining if it has lost one part in so many within [`DRAINING_TICKS`].
pub const DRAINING_SHARE: u64 = 10;
/// More would take a slow recovery for draining, and fewer would take noise for it.
pub const DRAINING_TICKS: usize = 5;
/// Congestion is over after so many ticks without it. Fewer would forget disks that stall often.
pub const RELIEF_TICKS: u32 = 10;
/// Shedding goes on for this long after the last reason for it, so that it does not flap.
pub const SHED_HOLD_TIME: Duration = ms(500);
/// Refusals that have lasted this long are such a reason. Those of one short stall must not be.
pub const STEADY_REFUSALS: Duration = ms(250);
/// The most that a wait is put down to distance. With more, slow disks would pass for distant
/// peers, and load that grew slowly enough would never be shed.
pub const MAX_BASE_WAIT: Duration = ms(200);
/// A commit in a long queue gets at most so many more of the quorum's timeouts. With more, a client's
/// own timeout would come first.
pub const MAX_EXTRA_TIMEOUTS: u32 = 4;
/// Throughput is averaged over about this long. Less would follow each batch of answers.
pub const THROUGHPUT_WINDOW: Duration = ms(400);
/// A node that sheds begins a long body only while one part in so many of its memory for bodies is
/// held by those that wait for the cluster. A larger part would begin more bodies than it can finish.
pub const LONG_BODY_SHARE: u64 = 32;
/// So many refusals a second for each thread take about a thirtieth of the processors. More would
/// tell more clients at once, and serve fewer.
pub const REFUSALS_PER_THREAD: u64 = 750;
/// Even the smallest node can afford the refusals of so many threads.
pub const MIN_REFUSAL_THREADS: usize = 4;
/// A node may also refuse one request for so many that it serves, at about the same cost.
pub const SERVED_PER_REFUSAL: u64 = 6;
/// Further refusals are held back, for this long at most. Longer would look like a timeout.
pub const MAX_REFUSAL_HOLD: Duration = ms(1000);

// Shedding at a hard disk.

/// It begins once a first read has waited for this share of the quorum's timeout, or a large
/// request for that. Less would refuse a few dozen clients that wait for their answers, and with more
/// the last ones that were let in would time out.
pub const FIRST_READ_PATIENCE: f64 = 0.4;
/// The same as [`FIRST_READ_PATIENCE`], for large requests.
pub const LARGE_PATIENCE: f64 = 0.6;
/// A disk that finishes nothing for this share has stalled, and waits are timed from when it resumes.
pub const STALL_PATIENCE: f64 = 0.1;
/// The disk then keeps so many first reads, and so many windows each of gets and of puts. Fewer would
/// leave it idle at times, and more would only wait.
pub const FIRST_READ_DEPTH: u64 = 16;
/// The same as [`FIRST_READ_DEPTH`], for large requests.
pub const LARGE_DEPTH: u64 = 8;
/// With so many windows of puts, it refuses gets to get through them.
pub const PILED_WRITES: u64 = 24;
/// With so many first reads, it refuses large requests sooner. Each costs as much as several of those.
pub const GIVE_WAY_DEPTH: u64 = 4;
/// It stops when it has refused nothing for this long. With more, the bursts of a load that it can
/// take would keep it shedding.
pub const DISK_SHED_TIME: Duration = ms(1000);
/// For this long after that it begins again so many times sooner, as a lull need not be the end.
pub const RELAPSE_TIME: Duration = ms(10_000);
/// See [`RELAPSE_TIME`].
pub const RELAPSE_HASTE: u32 = 3;
/// The commit of a streamed body counts as so many windows, which is about their mean.
pub const BODY_WINDOWS: u64 = 3;
/// It never has more streamed bodies waiting than this. A window of each is a second or two of its work.
pub const MOST_STREAMS: u64 = 80;
/// Nor more first reads than this, which are two seconds of its work. In a steep surge, the last ones would
/// time out before the first had waited long enough to show it.
pub const MOST_FIRST_READS: u64 = 200;
/// A put that it has admitted counts as one until it comes, or for this long.
pub const PROMISE_TIME: Duration = ms(100);
/// It refuses large puts while so much of its log's flash waits to be emptied. With more, the small
/// puts that go on would fill the rest. It first bears that for so long, as a small area is often
/// full for a moment.
pub const SHED_BACKLOG_PERCENT: u8 = 80;
/// See [`SHED_BACKLOG_PERCENT`].
pub const BACKLOG_PATIENCE: Duration = ms(2000);
/// Small puts ask their disks too for so long after one was late. Room comes by the extent, so with less
/// they would pile up again between two.
pub const SMALL_LATE_TIME: Duration = ms(3000);
/// Small puts ask their disks too while more commits wait than are served in a second, and more than this.
pub const LEAST_PILE: u64 = 8;
/// A node of flash asks disks before a put of one window while its commits take over one part in so many of their
/// latency limit. A busy hard disk puts them off for longer, and flash is spared the round trip.
pub const SLOW_SHARE: u32 = 4;

// The queue for a disk.

/// A stalled disk is allowed one part in so many of the usual queue. A larger part would hold up
/// the calls for the node's other disks.
pub const STALLED_QUEUE_SHARE: u64 = 8;
/// What a call weighs in that queue beside its payload, so that small calls are bounded too.
pub const CALL_OVERHEAD_BYTES: u64 = 16 * 1024;

// Hedging and disk health.

/// A disk that loses so many hedged races in a row trips its breaker. Fewer would trip by chance.
pub const STRIKES: u32 = 3;
/// An average weighs about so many samples. More would be steadier, and slower to follow a change.
pub const LATENCY_SAMPLES: u32 = 16;
/// In a backlog a read is hedged only after so many times the mean wait. Less would add load just
/// when there is too much.
pub const BACKLOG_HEDGE_FACTOR: u32 = 3;

// Replica selection.

/// A wait for a disk that is not worth the calls that it takes to look for a shorter one.
pub const NEGLIGIBLE_WAIT: Duration = ms(12);
/// A seek counts so many times in a quote, as every request behind it waits for it too.
pub const SEEK_WEIGHT: u32 = 2;
/// How much longer a get waits for the member whose cache would keep what it reads. This trades
/// the latency of one get for the hit rate of later ones.
pub const WORTH_CACHING: Duration = ms(15);

// Long gets.

/// Flash gives a longer body as quickly as the cache does, so copying it there would only slow its
/// first get. Nor is it worth fetching from another node's cache.
pub const CACHED_BESIDE_FLASH_BYTES: u64 = 8 << 20;

// Streamed puts.

/// How many windows a client may be ahead of a member. This trades memory for the speed of one put.
pub const MAX_LEAD: usize = 3;
/// How many may be on their way to a prompt member. With one, its processors and the network
/// would take turns.
pub const MAX_IN_FLIGHT: usize = 2;
/// A client that takes longer over a window gains little by a lead, and would keep it from others.
pub const FAST_WINDOW: Duration = ms(100);
/// A straggler may cause this share of a put's time. Healthy hard disks under uneven load differ in
/// speed several times over, and leaving one behind costs far more than waiting for it.
pub const STRAGGLER_SHARE: f64 = 0.75;
/// The last member may take so many times longer than the quorum to commit a streamed body. Less would
/// record healthy hard disks as behind, and more would hold up large puts when a disk hangs.
pub const BODY_SPREAD: u32 = 8;

// Throttles on background work.

/// Background work fills the threads up to this share of their time. Beyond it, queues form.
pub const TARGET_UTILIZATION: f64 = 0.7;
/// It always gets this share, so that a rebuild ends however busy the node is.
pub const MIN_BACKGROUND_SHARE: f64 = 1.0 / 24.0;
/// A longer stretch of work most likely lost its processor, and is not charged for that.
pub const MAX_STRETCH: Duration = ms(10);
/// No pause is longer than so many times the stretch before it, however many tasks share the
/// time. Peers wait for some of them, and must not give up.
pub const MAX_PAUSE_FACTOR: u32 = 32;
/// How fast copies go to a disk, and from it, during a backlog. This trades the clients' latency
/// for the time that data spends with two copies.
pub const BACKLOG_COPY_BYTES_PER_SECOND: u64 = 14 << 20;
/// What a copy counts for however small it is.
pub const COPY_OVERHEAD_BYTES: u64 = 4096;
/// A hard disk takes in new partitions at the rate that would use up its slack in so many seconds.
/// With fewer, garbage collection comes to hurry and clients' large writes to wait.
pub const INTAKE_SECONDS: u64 = 16;
/// Copies that pass through a log on flash may fill it up to this backlog. They must yield well before
/// puts are refused. That room counts so many times as slack, as flash is emptied all the time.
pub const INTAKE_BACKLOG_PERCENT: u8 = 50;
/// See [`INTAKE_BACKLOG_PERCENT`].
pub const FLASH_SLACK_WEIGHT: u64 = 2;
/// It takes in this much with no slack at all, so that a rebuild ends even on an overloaded disk.
pub const LEAST_INTAKE_BYTES_PER_SECOND: u64 = 256 << 10;
/// Long copies that have begun then share this rate. Their sources keep the objects open meanwhile.
pub const LONG_COPY_BYTES_PER_SECOND: u64 = 1 << 20;
/// A long object waits for so much at a time, in turns with the others.
pub const INTAKE_TURN_BYTES: u64 = 4 << 20;
/// A disk gives background work one page of its index in this long. That is twice what a page
/// takes, or clients would queue for the store's lock however many processors were idle.
pub const INDEX_PAGE_COST: Duration = Duration::from_micros(300);

const _: () = {
    assert!(BACKLOG_LENGTH < MIN_LIMIT, "background work must yield before clients are refused");
    assert!(MIN_LIMIT < LONG_QUEUE);
    assert!(GIVE_WAY_DEPTH < FIRST_READ_DEPTH, "large requests are refused first");
    assert!(ascend(&[TICK, SURGE_DELAY, STANDING_DELAY, MAX_DELAY]));
    assert!(ascend(&[TICK, STEADY_REFUSALS, SHED_HOLD_TIME]), "or shedding could not renew itself");
    assert!(MIN_BACKGROUND_SHARE < TARGET_UTILIZATION);
    assert!(
        MIN_BACKGROUND_SHARE * MAX_PAUSE_FACTOR as f64 >= 1.0,
        "or one task would exceed its share"
    );
    assert!(MAX_IN_FLIGHT <= MAX_LEAD + 1);
};

const fn ascend(times: &[Duration]) -> bool {
    match times {
        [a, b, ..] => a.as_nanos() < b.as_nanos() && ascend(times.split_at(1).1),
        _ => true,
    }
}
