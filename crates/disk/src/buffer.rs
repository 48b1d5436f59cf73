//! Memory that direct I/O accepts.

use std::collections::VecDeque;
use std::mem::MaybeUninit;

use bytes::Bytes;
use parking_lot::Mutex;

const ALIGN_BYTES: usize = 4096;

/// The allocator hands memory of about this size back to the kernel when it is freed, and faulting
/// it in again costs more than filling it. So such buffers are kept for reuse.
const POOLED_FROM_BYTES: usize = 128 << 10;
const POOL_BYTES: usize = 32 << 20;

static POOL: Mutex<Pool> = Mutex::new(Pool { spares: VecDeque::new(), bytes: 0 });

struct Pool {
    /// All empty, the most recently used last.
    spares: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Pool {
    fn take(&mut self, bytes: usize) -> Option<Vec<u8>> {
        let fits = |spare: &Vec<u8>| (bytes..bytes + bytes / 2).contains(&spare.capacity());
        let spare = self.spares.remove(self.spares.iter().rposition(fits)?)?;
        self.bytes -= spare.capacity();
        Some(spare)
    }

    /// Returns those that had to make way, so that they are not freed under the lock.
    fn give(&mut self, mut spare: Vec<u8>) -> Vec<Vec<u8>> {
        spare.clear();
        self.bytes += spare.capacity();
        self.spares.push_back(spare);
        let mut evicted = Vec::new();
        while let Some(oldest) = self.spares.pop_front_if(|_| self.bytes > POOL_BYTES) {
            self.bytes -= oldest.capacity();
            evicted.push(oldest);
        }
        evicted
    }
}

/// A byte buffer of fixed capacity whose start is aligned for direct I/O.
#[derive(Debug)]
pub struct Buffer {
    memory: Vec<u8>,
    start: usize,
    capacity: usize,
}

impl Buffer {
    /// An empty buffer that can grow to `capacity` bytes.
    pub fn with_capacity(capacity: usize) -> Self {
        let bytes = capacity + ALIGN_BYTES;
        let spare = if bytes >= POOLED_FROM_BYTES { POOL.lock().take(bytes) } else { None };
        let mut memory = spare.unwrap_or_else(|| Vec::with_capacity(bytes));
        let start = memory.as_ptr().align_offset(ALIGN_BYTES);
        memory.resize(start, 0);
        Self { memory, start, capacity }
    }

    /// Appends `bytes`, which must fit.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        assert!(self.len() + bytes.len() <= self.capacity, "a buffer cannot grow");
        self.memory.extend_from_slice(bytes);
    }

    /// Cuts the contents to `len` bytes, or pads them with zeros.
    pub fn resize(&mut self, len: usize) {
        assert!(len <= self.capacity, "a buffer cannot grow");
        self.memory.resize(self.start + len, 0);
    }

    /// The contents, shareable and still aligned.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// `data` itself if direct I/O accepts it, or else a copy that it does.
    pub(crate) fn aligned(data: &Bytes) -> Bytes {
        if data.as_ptr().addr().is_multiple_of(ALIGN_BYTES) {
            return data.clone();
        }
        let mut copy = Self::with_capacity(data.len());
        copy.extend_from_slice(data);
        copy.freeze()
    }

    /// The room after the contents, for the kernel to fill without it being zeroed first.
    pub(crate) fn spare(&mut self) -> &mut [MaybeUninit<u8>] {
        let room = self.capacity - self.len();
        &mut self.memory.spare_capacity_mut()[..room]
    }

    /// Adds the first `len` spare bytes to the contents.
    ///
    /// # Safety
    ///
    /// They must all have been written.
    #[expect(unsafe_code)]
    pub(crate) unsafe fn assume_filled(&mut self, len: usize) {
        assert!(self.len() + len <= self.capacity, "a buffer cannot grow");
        // SAFETY: within the capacity as just checked, and initialized as the caller promises.
        unsafe { self.memory.set_len(self.memory.len() + len) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.memory.capacity() >= POOLED_FROM_BYTES {
            let evicted = POOL.lock().give(std::mem::take(&mut self.memory));
            drop(evicted);
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl std::ops::Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl std::ops::DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_buffer_is_aligned_and_shows_nothing_of_its_past() {
        for _ in 0..2 {
            let mut buffer = Buffer::with_capacity(1 << 20);
            assert!(buffer.is_empty() && buffer.as_ptr().addr().is_multiple_of(ALIGN_BYTES));
            buffer.resize(1 << 20);
            assert!(buffer.iter().all(|&byte| byte == 0));
            buffer.fill(1);
            drop(buffer.freeze());
        }
    }

    #[test]
    fn the_pool_is_bounded_and_wastes_no_large_buffer_on_a_small_need() {
        let mut pool = Pool { spares: VecDeque::new(), bytes: 0 };
        let evicted: usize = (0..40).map(|_| pool.give(Vec::with_capacity(1 << 20)).len()).sum();
        assert_eq!((evicted, pool.bytes), (8, POOL_BYTES));
        assert!(pool.take(1 << 19).is_none() && pool.take(1 << 20).is_some());
    }
}
