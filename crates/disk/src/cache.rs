//! The volatile write cache of a disk.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::Image;

/// A write that has completed, and that a power cut may still undo.
#[derive(Debug, Clone)]
pub(crate) struct CachedWrite {
    pub offset: u64,
    pub data: Bytes,
}

/// How many writes had completed at some moment. A flush covers those, and no later ones.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct WriteCount(u64);

/// Completed writes that no flush has covered yet.
#[derive(Debug, Clone, Default)]
pub(crate) struct WriteCache {
    writes: VecDeque<CachedWrite>,
    /// All of `writes` applied in order, so that a read need not visit each.
    merged: Image,
    removed: u64,
}

impl WriteCache {
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn completed(&self) -> WriteCount {
        WriteCount(self.removed + self.writes.len() as u64)
    }

    pub fn push(&mut self, offset: u64, data: Bytes) {
        self.merged.write(offset, data.clone());
        self.writes.push_back(CachedWrite { offset, data });
    }

    /// Brings `bytes`, read from the medium at `offset`, up to date.
    pub fn lay_over(&self, offset: u64, bytes: &mut [u8]) {
        self.merged.lay_over(offset, bytes);
    }

    /// Whether it has any of the `len` bytes from `offset` on.
    pub fn touches(&self, offset: u64, len: usize) -> bool {
        self.merged.touches(offset..offset + len as u64)
    }

    /// Removes the first `completed` writes, and returns them oldest first.
    pub fn take_before(&mut self, completed: WriteCount) -> Vec<CachedWrite> {
        let count = completed.0.saturating_sub(self.removed);
        let taken: Vec<_> = self.writes.drain(..count as usize).collect();
        self.removed += count;
        if count > 0 {
            self.merged = Image::default();
            for write in &self.writes {
                self.merged.write(write.offset, write.data.clone());
            }
        }
        taken
    }
}
