//! Memory that direct I/O accepts.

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
        let mut memory: Vec<u8> = Vec::with_capacity(capacity + ALIGN_BYTES);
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
        Bytes::from(self.memory).slice(self.start..)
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
