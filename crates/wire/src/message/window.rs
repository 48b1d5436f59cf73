//! The part of an object's body that one answer carries.

use std::ops::Range;

use cairn_store::Block;
use serde::{Deserialize, Serialize};

/// Consecutive whole blocks of an object.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Window {
    /// Where in the body the first starts.
    pub offset: u64,
    #[serde(skip)]
    pub blocks: Vec<Block>,
}

impl Window {
    /// Where in the body the last block ends.
    pub fn end(&self) -> u64 {
        self.offset + length(&self.blocks)
    }

    /// Whether it has every byte of `range`.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        range.is_empty() || (self.offset <= range.start && range.end <= self.end())
    }

    /// Just the blocks that `range` touches, if they cover it.
    pub fn narrowed(&self, range: &Range<u64>) -> Option<Self> {
        let mut narrow = Self::default();
        for (place, block) in self.places() {
            if place.start < range.end && range.start < place.end {
                if narrow.blocks.is_empty() {
                    narrow.offset = place.start;
                }
                narrow.blocks.push(block.clone());
            }
        }
        narrow.covers(range).then_some(narrow)
    }

    /// Keeps the blocks that fit in `bytes`, and gives the rest.
    pub fn split_off(&mut self, bytes: u64) -> Self {
        let kept = self.places().take_while(|(place, _)| place.end <= self.offset + bytes).count();
        let blocks = self.blocks.split_off(kept);
        Self { offset: self.end(), blocks }
    }

    /// Each block, and where in the body it lies.
    fn places(&self) -> impl Iterator<Item = (Range<u64>, &Block)> {
        self.blocks.iter().scan(self.offset, |offset, block| {
            let start = std::mem::replace(offset, *offset + block.bytes().len() as u64);
            Some((start..*offset, block))
        })
    }
}

/// How many bytes `blocks` hold.
pub fn length(blocks: &[Block]) -> u64 {
    blocks.iter().map(|block| block.bytes().len() as u64).sum()
}
