//! A flash cache by itself, on a simulated disk. `tests/flash.rs` has it in a cluster.

use std::time::Duration;

use cairn_disk::{Faults, Image, SECTOR_BYTES, SimDisk};
use cairn_store::{Attributes, Block, ObjectStat, Version};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::tests::stage::{body, timed};
use crate::tests::world::{Drive, World};

const KIB: u64 = 1024;
const LATENCY: Duration = Duration::from_millis(1);
const HOUR: Duration = Duration::from_secs(3600);
const WRITE_RATE: u64 = 1 << 20;

struct Rig {
    flash: Arc<Flash>,
    drive: Arc<Drive>,
    world: Arc<World>,
}

/// An object, whose number decides its key and bytes.
#[derive(Clone, Copy)]
struct Object(u64, Stat);

fn objects(numbers: Range<u64>, size_bytes: u64) -> Vec<Object> {
    let (version, attributes) = (Version::default(), Attributes::default());
    let object = Some(ObjectStat { size_bytes, attributes, damaged: false, position: 1 });
    numbers.map(|number| Object(number, Stat { version, object })).collect()
}

impl Object {
    fn key(&self) -> Key {
        self.0.to_string().into()
    }

    fn blocks(&self) -> Vec<Block> {
        Block::split(body(self.0, self.1.size_bytes() as usize)).collect()
    }
}

impl Rig {
    fn new(seed: u64) -> Self {
        Self::on(SimDisk::new(1024 * KIB, SECTOR_BYTES, seed), World::new(), ClusterId(1))
    }

    fn on(disk: SimDisk, world: Arc<World>, cluster: ClusterId) -> Self {
        let (disk, latency) = (Arc::new(Mutex::new(disk)), Mutex::new(LATENCY));
        let drive = Arc::new(Drive { disk, latency, timed_from: Default::default() });
        let (window_bytes, flash_write_bytes_per_second) = (32 * KIB, WRITE_RATE);
        let config = Config { window_bytes, flash_write_bytes_per_second, ..Config::default() };
        let flash = Flash::open(drive.clone(), cluster, &config, world.clone(), Arc::default());
        Self { flash: flash.unwrap(), drive, world }
    }

    async fn holding(objects: &[Object]) -> Self {
        let rig = Self::new(1);
        rig.put(objects).await;
        rig
    }

    /// What a power cut at this instant would leave.
    fn remains(&self) -> Image {
        let mut disk = self.drive.disk.lock().clone();
        disk.lose_power();
        disk.snapshot()
    }

    async fn restart_as(&self, size_bytes: u64, cluster: ClusterId) -> Self {
        let mut disk = SimDisk::new(size_bytes, SECTOR_BYTES, self.world.random());
        disk.roll_back(self.remains());
        let rig = Self::on(disk, self.world.clone(), cluster);
        sleep(10 * LATENCY).await;
        rig
    }

    async fn restart(&self) -> Self {
        self.restart_as(1024 * KIB, ClusterId(1)).await
    }

    fn offer(&self, objects: &[Object]) {
        for it in objects {
            self.flash.offer(
                &it.key(),
                0,
                &it.1,
                &it.key(),
                &Window { offset: 0, blocks: it.blocks() },
            );
        }
    }

    /// Offers them, and waits until all is written and flushed.
    async fn put(&self, objects: &[Object]) {
        self.offer(objects);
        sleep(Duration::from_secs(30)).await;
    }

    /// How many of them it serves. Each of those must be right.
    async fn hits(&self, objects: &[Object]) -> usize {
        let mut hits = 0;
        for it in objects {
            if let Some((metadata, window)) = self.flash.read(&it.key(), &it.1, &(0..1)).await {
                assert_eq!((metadata, window.blocks), (it.key(), it.blocks()));
                hits += 1;
            }
        }
        hits
    }

    /// Turns the ring with objects that are soon deleted.
    async fn churn(&self, rounds: u64) {
        for _ in 0..rounds {
            let passing = objects(10_000..10_100, KIB);
            self.put(&passing).await;
            passing.iter().for_each(|it| self.flash.remove(&it.key()));
        }
    }

    fn count(&self, event: Event) -> u64 {
        self.flash.counters.get(event)
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.flash.close();
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_finds_what_was_kept_over_many_turns_and_nothing_that_was_removed() {
    let kept = objects(0..200, 2 * KIB);
    let mut rig = Rig::holding(&kept).await;
    for _ in 0..4 {
        rig.churn(7).await;
        rig.put(&[]).await;
        assert!(rig.count(Event::FlashCopiedByte) > 0);
        rig = rig.restart().await;
        assert_eq!((rig.hits(&kept).await, rig.flash.contents().0), (200, 200));
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_very_same_value_is_served() {
    let changes: [fn(&mut Version, &mut ObjectStat); 6] = [
        |version, _| version.writer += 1,
        |version, _| *version = version.disputed(),
        |_, object| object.size_bytes -= 1,
        |_, object| object.attributes.etag[0] += 1,
        |_, object| object.attributes.modified_ms += 1,
        |_, object| object.damaged = true,
    ];
    for change in changes {
        let mut one = objects(0..1, KIB);
        let rig = Rig::holding(&one).await;
        // Garbage collection has moved it.
        one[0].1.object.as_mut().unwrap().position += 1;
        assert_eq!(rig.hits(&one).await, 1);
        let Stat { version, object } = &mut one[0].1;
        change(version, object.as_mut().unwrap());
        assert_eq!(rig.hits(&one).await, 0);
    }
}

/// After a restore, other tags may get the same version.
#[tokio::test(start_paused = true)]
async fn a_conditional_write_is_not_served_after_a_restart_until_it_is_offered_again() {
    let mut one = objects(0..1, KIB);
    one[0].1.version.step = 1;
    let rig = Rig::holding(&one).await;
    assert_eq!(rig.hits(&one).await, 1);
    let rig = rig.restart().await;
    assert_eq!(rig.hits(&one).await, 0);
    rig.put(&one).await;
    assert_eq!(rig.hits(&one).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_file_of_another_size_or_cluster_is_empty_and_then_works() {
    let all = objects(0..100, KIB);
    let first = Rig::holding(&all).await;
    for (kib, cluster) in [(512, 1), (2048, 1), (1024, 2)] {
        let rig = first.restart_as(kib * KIB, ClusterId(cluster)).await;
        assert_eq!((rig.flash.contents(), rig.hits(&all).await), ((0, 0), 0));
        rig.put(&all).await;
        assert_eq!(rig.hits(&all).await, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_of_a_record_or_its_page_gives_a_wrong_answer() {
    let one = objects(0..1, 100);
    let first = Rig::holding(&one).await;
    let place = first.flash.state.lock().index.place(first.flash.hash(b"0", 0)).unwrap();
    let mut misses = 0;
    for offset in (0..32).chain(first.flash.layout.span(place)) {
        let mut disk = first.drive.disk.lock().durable();
        disk.flip_bit(offset);
        let rig = Rig::on(disk, World::new(), ClusterId(1));
        sleep(10 * LATENCY).await;
        misses += 1 - rig.hits(&one).await;
        rig.put(&one).await;
        assert_eq!(rig.hits(&one).await, 1);
    }
    assert!(misses > 150, "{misses}");
}

#[tokio::test(start_paused = true)]
async fn torn_failed_and_misdirected_writes_cost_only_hits() {
    let (mut hits, mut damaged) = (0, 0);
    for seed in 0..10_u64 {
        let mut rig = Rig::new(seed);
        for life in 0..10 {
            let rate = (seed % 2) as f64 / 10.0;
            let (read_error, write_error, write_flip, misdirected_write) = (rate, rate, rate, rate);
            let faults = Faults {
                read_error,
                write_error,
                write_flip,
                misdirected_write,
                ..Faults::default()
            };
            rig.drive.disk.lock().set_faults(faults);
            let new = objects(100 * life..100 * (life + 1), 3 * KIB);
            rig.offer(&new);
            sleep(LATENCY * (200 + xxh3_64(&[seed as u8, life as u8]) % 1500) as u32).await;
            rig = rig.restart().await;
            hits += rig.hits(&objects(0..100 * (life + 1), 3 * KIB)).await;
            damaged += rig.count(Event::FlashDamage);
        }
        let last = objects(5000..5050, KIB);
        rig.put(&last).await;
        assert_eq!(rig.hits(&last).await, 50);
    }
    assert!(hits > 1000 && damaged > 100, "{hits} {damaged}");
}

#[tokio::test(start_paused = true)]
async fn a_hung_drive_delays_a_few_reads_briefly_and_serves_again_once_it_recovers() {
    let all = objects(0..100, KIB);
    let rig = Rig::holding(&all).await;
    *rig.drive.latency.lock() = HOUR;
    assert_eq!(timed(rig.hits(&all)).await, (0, 4 * Duration::from_millis(25)));
    *rig.drive.latency.lock() = LATENCY;
    sleep(HOUR).await;
    assert_eq!(rig.hits(&all).await, 100);
}

#[tokio::test(start_paused = true)]
async fn hung_writes_take_bounded_memory() {
    let (rig, one) = (Rig::holding(&[]).await, objects(0..1, 32 * KIB));
    *rig.drive.latency.lock() = HOUR;
    for _ in 0..1500 {
        rig.offer(&one);
        rig.flash.remove(&one[0].key());
        sleep(LATENCY).await;
    }
    assert!((QUEUE_BYTES..QUEUE_BYTES + 33 * KIB).contains(&rig.flash.queue_memory.used()));
}

#[tokio::test(start_paused = true)]
async fn a_drive_that_is_wiped_while_in_use_gives_all_of_its_room_again() {
    let rig = Rig::holding(&objects(0..600, KIB)).await;
    rig.drive.disk.lock().swap_medium(Image::default());
    rig.churn(25).await;
    assert_eq!(rig.flash.contents(), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn large_objects_displace_small_ones_only_if_they_are_busy() {
    let small = objects(0..550, KIB);
    let rig = Rig::holding(&small).await;
    for large in objects(1000..1200, 30 * KIB) {
        rig.flash.count_use(&large.key(), 0);
        rig.put(&[large]).await;
    }
    assert_eq!(rig.hits(&small).await, 550);
    rig.put(&objects(2000..2200, KIB)).await;
    let large = objects(3000..3001, 30 * KIB);
    rig.put(&large).await;
    assert_eq!(rig.hits(&large).await, 0);
    (0..100).for_each(|_| rig.flash.count_use(&large[0].key(), 0));
    rig.put(&large).await;
    rig.churn(10).await;
    assert_eq!(rig.hits(&large).await, 1);
}

#[tokio::test(start_paused = true)]
async fn what_is_never_used_goes_in_the_end() {
    let all = objects(0..100, 100);
    let rig = Rig::holding(&all).await;
    all[..10].iter().for_each(|it| rig.flash.count_use(&it.key(), 0));
    rig.churn(200).await;
    assert_eq!((rig.hits(&all[..10]).await, rig.hits(&all[10..]).await), (10, 0));
}

#[tokio::test(start_paused = true)]
async fn writes_keep_to_their_rate_and_end_when_nothing_is_offered() {
    let rig = Rig::new(1);
    for second in 0..10 {
        rig.offer(&objects(1000 * second..1000 * (second + 1), (10 - second) * KIB));
        sleep(Duration::from_secs(1)).await;
    }
    let written = rig.count(Event::FlashWrittenByte);
    assert!((8 * WRITE_RATE..=10 * WRITE_RATE).contains(&written), "{written}");
    sleep(HOUR).await;
    let requests = rig.drive.disk.lock().counters().submitted;
    sleep(HOUR).await;
    assert_eq!(rig.drive.disk.lock().counters().submitted, requests);
}
