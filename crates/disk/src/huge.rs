//! A little memory in huge pages, which the process lends to its long writes.
//!
//! A device is handed a request as a list of physically contiguous pieces. From the heap a megabyte
//! is 256 of them, which is all that a virtual disk's queue holds: it then does one write at a time,
//! and every read and commit waits. From here it is one or two.

#![expect(unsafe_code, reason = "this memory is mapped, and lent in pieces")]

use std::mem::MaybeUninit;
use std::ptr::NonNull;
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

const PAGE_BYTES: usize = 2 << 20;
const UNIT_BYTES: usize = 256 << 10;
/// A bit for each unit.
type Units = u128;
const REGION_BYTES: usize = Units::BITS as usize * UNIT_BYTES;

static REGION: LazyLock<Option<Region>> = LazyLock::new(Region::map);

/// Is never unmapped. The lowest free units are lent, so only the most ever lent is resident.
struct Region {
    start: NonNull<u8>,
    state: Mutex<State>,
}

// SAFETY: the memory is reached only through loans, which do not overlap.
unsafe impl Send for Region {}
// SAFETY: likewise.
unsafe impl Sync for Region {}

#[derive(Default)]
struct State {
    lent: Units,
    resident_bytes: usize,
}

/// Neighbouring units, which are given back when it is dropped.
pub(crate) struct Loan {
    region: &'static Region,
    units: Units,
}

/// At least `bytes`, unless there is not that much free in one piece.
pub(crate) fn borrow(bytes: usize) -> Option<Loan> {
    REGION.as_ref()?.lend(bytes)
}

impl Region {
    fn map() -> Option<Self> {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new mapping replaces nothing, and its spare page leaves room to align within it.
        let start = unsafe {
            let mapped =
                mmap_anonymous(anywhere, REGION_BYTES + PAGE_BYTES, access, MapFlags::PRIVATE)
                    .ok()?;
            let start = mapped.byte_add(mapped.addr().wrapping_neg() % PAGE_BYTES);
            let _else_small_pages_do = madvise(start, REGION_BYTES, Advice::LinuxHugepage);
            start
        };
        Some(Self { start: NonNull::new(start.cast())?, state: Mutex::default() })
    }

    fn lend(&'static self, bytes: usize) -> Option<Loan> {
        let count = u32::try_from(bytes.div_ceil(UNIT_BYTES).max(1)).ok()?;
        let spare = Units::BITS.checked_sub(count)?;
        let mut state = self.state.lock();
        let mut places = (0..=spare).map(|first| Units::MAX >> spare << first);
        let units = places.find(|units| units & state.lent == 0)?;
        state.lent |= units;
        let end_bytes = REGION_BYTES - units.leading_zeros() as usize * UNIT_BYTES;
        while state.resident_bytes < end_bytes {
            self.fault_in(state.resident_bytes);
            state.resident_bytes += PAGE_BYTES;
        }
        Some(Loan { region: self, units })
    }

    /// The allocator turns huge pages off for the whole process, since a heap of them would treble
    /// an idle node's memory. A page that is huge at its first touch stays so.
    fn fault_in(&self, offset: usize) {
        let were_off = transparent_huge_pages_are_disabled().unwrap_or(false);
        let _else_small_pages_do = disable_transparent_huge_pages(false);
        // SAFETY: within the region, and no loan that is in use reaches this far.
        unsafe { self.start.add(offset).write_volatile(0) };
        let _it_was_allowed_before = disable_transparent_huge_pages(were_off);
    }
}

impl Loan {
    pub fn memory(&self) -> &[MaybeUninit<u8>] {
        // SAFETY: these units are this loan's alone.
        unsafe { self.span().as_ref() }
    }

    pub fn memory_mut(&mut self) -> &mut [MaybeUninit<u8>] {
        // SAFETY: likewise.
        unsafe { self.span().as_mut() }
    }

    fn span(&self) -> NonNull<[MaybeUninit<u8>]> {
        let [offset, bytes] = [self.units.trailing_zeros(), self.units.count_ones()]
            .map(|units| units as usize * UNIT_BYTES);
        // SAFETY: every unit lies within the region.
        NonNull::slice_from_raw_parts(unsafe { self.region.start.add(offset) }.cast(), bytes)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.region.state.lock().lent &= !self.units;
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn region() -> &'static Region {
        Box::leak(Box::new(Region::map().unwrap()))
    }

    #[test]
    fn loans_never_overlap_and_all_comes_back() {
        let region = region();
        proptest!(|(steps in vec((0..REGION_BYTES / 4, any::<bool>()), 0..40))| {
            let mut loans: Vec<Loan> = Vec::new();
            for (bytes, gives_back) in steps {
                if gives_back && !loans.is_empty() {
                    loans.swap_remove(bytes % loans.len());
                } else if let Some(loan) = region.lend(bytes) {
                    let new = loan.memory().as_ptr_range();
                    let mut others = loans.iter().map(|other| other.memory().as_ptr_range());
                    prop_assert!(loan.memory().len() >= bytes);
                    prop_assert!(others.all(|old| old.end <= new.start || new.end <= old.start));
                    loans.push(loan);
                }
            }
        });
        assert!(region.lend(REGION_BYTES + 1).is_none());
        let all = region.lend(REGION_BYTES);
        assert!(all.is_some() && region.lend(1).is_none());
    }

    #[test]
    fn one_write_after_another_keeps_one_page_resident() {
        let region = region();
        (0..100).for_each(|_| drop(region.lend(1 << 20)));
        assert_eq!(region.state.lock().resident_bytes, PAGE_BYTES);
    }
}
