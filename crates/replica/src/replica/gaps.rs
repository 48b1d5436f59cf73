//! The blocks at which copies of long objects have failed.
//!
//! Such a copy is written as it arrives, and is tried for ever. So the next try first asks for the block
//! that no member had, or it would wear the disk out with all that comes before.

use std::collections::BTreeMap;

use cairn_store::{Block, Key, Version};
use parking_lot::Mutex;

use super::damage::MAX_KEYS;
use crate::Body;
use crate::message::Refusal;

/// For each key that was to be written, the version that was copied and the offset of that block.
#[derive(Default)]
pub struct Gaps(Mutex<BTreeMap<Key, (Version, u64)>>);

impl Gaps {
    /// Fails as reading `body` would, if the block that the last copy lacked still cannot be had.
    pub async fn check(&self, key: &Key, body: &mut Body) -> Result<(), Refusal> {
        let gap = self.0.lock().get(key).copied();
        if let Some((_, offset)) = gap.filter(|it| it.0 == body.value().version) {
            body.byte_at(offset).fill().await?;
        }
        self.0.lock().remove(key);
        Ok(())
    }

    /// [`Body::next_blocks`], noting where damage ends it.
    pub async fn next_blocks(
        &self,
        key: &Key,
        body: &mut Body,
    ) -> Result<Option<Vec<Block>>, Refusal> {
        let blocks = body.next_blocks().await;
        if blocks.is_err() && body.has_met_damage() {
            let mut gaps = self.0.lock();
            if gaps.len() == MAX_KEYS {
                gaps.pop_last();
            }
            gaps.insert(key.clone(), (body.value().version, body.unread().start));
        }
        blocks
    }
}
