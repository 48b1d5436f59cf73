//! Giving a node a flash cache, and taking it away, while it runs.

use std::sync::Arc;

use cairn_disk::Device;

use super::Node;
use crate::cache::Flash;

impl Node {
    /// Keeps copies for gets on `device` from now on, or with `None` on no device. Whatever else is on it
    /// is written over. One of less than eight windows may not be used.
    pub fn set_flash_cache(&self, device: Option<Arc<dyn Device>>) {
        let (runtime, counters) = (self.env.runtime.clone(), self.counters.clone());
        let cluster = self.peek_map().cluster();
        let new = device.and_then(|it| Flash::open(it, cluster, &self.config, runtime, counters));
        self.flash_cache.swap(new).inspect(|old| old.close());
    }

    /// How many entries the flash cache has, and how many bytes they take, if there is one.
    pub fn flash_cache_contents(&self) -> Option<(u64, u64)> {
        self.flash_cache.load().as_ref().map(|flash| flash.contents())
    }
}
