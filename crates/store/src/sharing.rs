//! The chunks that links have given more than one owner, so that their room is counted once.
//!
//! Each count is a lower bound, and is kept only in memory. Chunks that were linked before the disk
//! was opened are counted once for each owner, which errs on the safe side.

use rustc_hash::FxHashMap;

use crate::chunk::Chunk;

/// How many entries and holds are known to point at each such chunk.
#[derive(Default)]
pub struct Sharing(FxHashMap<Chunk, u32>);

impl Sharing {
    /// Notes that `chunks`, which have an owner, are about to get another.
    pub fn link(&mut self, chunks: &[Chunk]) {
        chunks.iter().for_each(|&chunk| _ = self.0.entry(chunk).or_insert(1));
    }

    /// Notes that the owners of `chunk` are about to be pointed at its `copy`, one by one.
    pub fn begin_move(&mut self, chunk: &Chunk, copy: Chunk) {
        if self.0.contains_key(chunk) {
            self.0.entry(copy).or_insert(0);
        }
    }

    /// Forgets a `chunk` that has fewer than two owners.
    pub fn forget_unless_shared(&mut self, chunk: &Chunk) {
        if self.0.get(chunk).is_some_and(|&owners| owners < 2) {
            self.0.remove(chunk);
        }
    }

    /// Counts one more owner, and returns whether there was one already.
    pub fn add_owner(&mut self, chunk: &Chunk) -> bool {
        let Some(owners) = self.0.get_mut(chunk) else { return false };
        *owners += 1;
        *owners > 1
    }

    /// Counts one owner less, and returns whether another is left.
    pub fn remove_owner(&mut self, chunk: &Chunk) -> bool {
        let Some(owners) = self.0.get_mut(chunk) else { return false };
        *owners = owners.saturating_sub(1);
        let is_owned = *owners > 0;
        self.forget_unless_shared(chunk);
        is_owned
    }
}
