//! Asks Linux to keep a node's code and heap in huge pages.
//!
//! A request runs once through much code and memory, so with small pages it misses the TLB all the
//! way. A kernel that refuses any of this leaves the pages small, and nothing else changes.

#![expect(unsafe_code, reason = "advice about memory has no safe wrapper")]

use std::ops::Range;

const PAGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1. Only glibc's part of `libc` has it.
const MADV_COLLAPSE: i32 = 25;

/// A heap of huge pages is some 50 MiB larger, which is worth it only beside a cache of this size.
const LEAST_CACHE_BYTES: u64 = 128 << 20;

/// Call it before any other thread allocates much: what has been touched stays in small pages.
pub fn adopt_if_worthwhile(cache_bytes: u64) {
    if cache_bytes >= LEAST_CACHE_BYTES {
        adopt();
    }
}

fn adopt() {
    // The allocator has turned them off for the whole process.
    if rustix::thread::disable_transparent_huge_pages(false).is_err() {
        return;
    }
    // It then advises the memory that it maps later, and gives back only whole huge pages.
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 2);
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let (heap, code) = (maps.as_ptr().addr(), (adopt as *const ()).addr());
    for (address, advice) in
        [(heap, libc::MADV_HUGEPAGE), (code, libc::MADV_HUGEPAGE), (code, MADV_COLLAPSE)]
    {
        if let Some(pages) = whole_pages_around(address, &maps) {
            let start = std::ptr::without_provenance_mut(pages.start);
            // SAFETY: neither advice changes what any memory holds, or whether it is mapped.
            unsafe { libc::madvise(start, pages.len(), advice) };
        }
    }
}

/// The huge pages that fit in the mapping of `address`, by the text of `/proc/self/maps`.
fn whole_pages_around(address: usize, maps: &str) -> Option<Range<usize>> {
    let mapping = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let Range { start, end } = maps.lines().filter_map(mapping).find(|it| it.contains(&address))?;
    Some(start.next_multiple_of(PAGE_BYTES)..end - end % PAGE_BYTES).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advice_stays_within_the_mapping_that_has_the_address() {
        let maps =
            "00100000-00700000 r-xp 0 fe:00 7 /bin/cairn\n00700000-00900000 rw-p 0 00:00 0\n";
        assert_eq!(whole_pages_around(0x10_0000, maps), Some(0x20_0000..0x60_0000));
        assert_eq!(whole_pages_around(0x70_0000, maps), None, "no huge page fits");
        assert_eq!(whole_pages_around(0x90_0000, maps), None, "it is not mapped");
    }
}
