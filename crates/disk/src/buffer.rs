//! Memory that direct I/O accepts.

#![expect(unsafe_code, reason = "memory is not zeroed before it is filled")]

use std::mem::MaybeUninit;

use bytes::Bytes;

use crate::huge::{self, Loan};

const ALIGN_BYTES: usize = 4096;

/// Anything shorter is only a few pages wherever it lies.
const LONG_BYTES: usize = 32 << 10;

/// A byte buffer of fixed capacity whose start is aligned for direct I/O.
pub struct Buffer {
    memory: Memory,
    /// So much of the memory has been written.
    len: usize,
    capacity: usize,
}

enum Memory {
    /// With where its aligned part starts.
    Heap(Box<[MaybeUninit<u8>]>, usize),
    Huge(Loan),
}

impl Buffer {
    /// An empty buffer that can grow to `capacity` bytes.
    pub fn with_capacity(capacity: usize) -> Self {
        let memory = Box::<[u8]>::new_uninit_slice(capacity + ALIGN_BYTES);
        let start = memory.as_ptr().align_offset(ALIGN_BYTES);
        Self { memory: Memory::Heap(memory, start), len: 0, capacity }
    }

    /// The same in memory that a device takes faster. There is little of it, so this is for a
    /// buffer that is dropped once it is written.
    pub fn for_writing(capacity: usize) -> Self {
        match (capacity >= LONG_BYTES).then(|| huge::borrow(capacity)).flatten() {
            Some(loan) => Self { memory: Memory::Huge(loan), len: 0, capacity },
            None => Self::with_capacity(capacity),
        }
    }

    /// Appends `bytes`, which must fit.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.spare()[..bytes.len()].write_copy_of_slice(bytes);
        self.len += bytes.len();
    }

    /// Cuts the contents to `len` bytes, or pads them with zeros.
    pub fn resize(&mut self, len: usize) {
        let padding = len.saturating_sub(self.len);
        self.spare()[..padding].fill(MaybeUninit::new(0));
        self.len = len;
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
        let mut copy = Self::for_writing(data.len());
        copy.extend_from_slice(data);
        copy.freeze()
    }

    /// The room after the contents, for the kernel to fill without it being zeroed first.
    pub(crate) fn spare(&mut self) -> &mut [MaybeUninit<u8>] {
        &mut self.memory.as_mut()[self.len..self.capacity]
    }

    /// Adds the first `len` spare bytes to the contents.
    ///
    /// # Safety
    ///
    /// They must all have been written.
    pub(crate) unsafe fn assume_filled(&mut self, len: usize) {
        assert!(self.len + len <= self.capacity, "a buffer cannot grow");
        self.len += len;
    }
}

impl Memory {
    fn as_ref(&self) -> &[MaybeUninit<u8>] {
        match self {
            Self::Heap(memory, start) => &memory[*start..],
            Self::Huge(loan) => loan.memory(),
        }
    }

    fn as_mut(&mut self) -> &mut [MaybeUninit<u8>] {
        match self {
            Self::Heap(memory, start) => &mut memory[*start..],
            Self::Huge(loan) => loan.memory_mut(),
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
        // SAFETY: `len` grows only over bytes that have been written.
        unsafe { self.memory.as_ref()[..self.len].assume_init_ref() }
    }
}

impl std::ops::DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`.
        unsafe { self.memory.as_mut()[..self.len].assume_init_mut() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_buffer_is_aligned_and_shows_nothing_of_the_last() {
        for new in [Buffer::with_capacity, Buffer::for_writing].repeat(2) {
            let mut buffer = new(1 << 20);
            assert!(buffer.is_empty() && buffer.as_ptr().addr().is_multiple_of(ALIGN_BYTES));
            buffer.resize(1 << 20);
            assert!(buffer.iter().all(|&byte| byte == 0));
            buffer.fill(1);
            drop(buffer.freeze());
        }
    }
}
