#[path = "../../cluster/src/tests/world.rs"]
#[allow(dead_code)]
pub mod world;

pub mod stage {
    use std::time::Duration;

    use bytes::Bytes;

    /// Bytes that no other call gives, in whole or in part.
    pub fn body(seed: u64, len: usize) -> Bytes {
        (0..len as u64)
            .map(|at| xxhash_rust::xxh3::xxh3_64_with_seed(&at.to_le_bytes(), seed) as u8)
            .collect()
    }

    /// What `work` gives, and how long it took on the paused clock.
    pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
        let began = tokio::time::Instant::now();
        (work.await, began.elapsed())
    }
}
