//! Memory that direct I/O accepts.

use std::mem::MaybeUninit;

use bytes::Bytes;

const ALIGN_BYTES: usize = 4096;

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
        let mut memory = Vec::<u8>::with_capacity(capacity + ALIGN_BYTES);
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
    fn a_new_buffer_is_aligned_and_shows_nothing_of_the_last() {
        for _ in 0..2 {
            let mut buffer = Buffer::with_capacity(1 << 20);
            assert!(buffer.is_empty() && buffer.as_ptr().addr().is_multiple_of(ALIGN_BYTES));
            buffer.resize(1 << 20);
            assert!(buffer.iter().all(|&byte| byte == 0));
            buffer.fill(1);
            drop(buffer.freeze());
        }
    }
}
