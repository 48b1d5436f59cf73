//! How full each part of the disk is, for the console.

use super::Store;
use crate::Fill;
use crate::extent::Role;

impl Store {
    pub fn extent_map(&self, cells: usize) -> Vec<Fill> {
        let extent_bytes = u64::from(self.medium.geometry.extent_bytes);
        let heads = [Some(self.log.head()), self.gc.logged_head];
        let upcoming = &self.log.extents()[1..];
        let bytes = self.medium.extents.iter().take(self.medium.geometry.extents() as usize).map(
            |(id, extent)| {
                let head = heads.iter().flatten().find(|head| head.extent == id);
                let unwritten = head.map_or(0, |head| extent_bytes - u64::from(head.offset));
                match extent.role {
                    Role::Index => [0, extent_bytes, 0],
                    role if role == Role::Free || upcoming.contains(&id) => [0, 0, extent_bytes],
                    Role::Split => {
                        let live = extent.needed_bytes().min(extent_bytes);
                        [live, 0, extent_bytes - live]
                    }
                    _ => [extent.needed_bytes().min(extent_bytes - unwritten), 0, unwritten],
                }
            },
        );
        let bytes: Vec<_> = bytes.collect();
        let fill = |stretch: &[[u64; 3]]| {
            let sum = |kind: usize| stretch.iter().map(|extent| extent[kind]).sum::<u64>();
            let whole = stretch.len() as u64 * extent_bytes;
            let [live, index, free] = [0, 1, 2].map(|kind| (sum(kind) * 100 / whole) as u8);
            Fill { live, index, free }
        };
        bytes.chunks(bytes.len().div_ceil(cells.max(1))).map(fill).collect()
    }
}
