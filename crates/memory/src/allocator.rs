//! The process's allocator: mimalloc, behind a shelf for each thread.
//!
//! A request moves between threads, so what it allocates on one it often frees on another. mimalloc
//! sends such a block home, and hands out the blocks of a page in turn, so nearly every allocation
//! begins with a cache miss. A shelf keeps the last few blocks of each size that its thread freed,
//! and hands out the newest first, which is still in that core's cache.
//!
//! **Invariant:** a shelved block is live as far as mimalloc knows, has the layout of its
//! [`Class`], and is referred to by nothing but that one place on the shelf.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
const LARGEST_BYTES: usize = 32 << 10;
const CLASSES: usize = Class::holding(LARGEST_BYTES).0 + 1;

/// Of each class a shelf has at most so many blocks, and less than twice so many bytes.
const DEPTH: usize = 64;
const CLASS_BYTES: usize = 32 << 10;

thread_local! {
    static SHELF: Shelf = const { Shelf([const { Stack::new() }; CLASSES]) };
}

/// For `#[global_allocator]`.
pub struct Allocator;

// SAFETY: a layout always has the same class. One without goes to mimalloc as it is. One with a class
// gets a block of the class's layout, which is at least as large and as aligned, either from
// mimalloc or from a shelf, whose invariant makes that the same.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let shelved = class.and_then(|class| SHELF.try_with(|it| it.0[class.0].pop()).ok()?);
        // SAFETY: neither layout is empty.
        shelved.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: neither layout is empty.
        unsafe { MiMalloc.alloc_zeroed(padded(layout)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let shelve = |class: Class| SHELF.try_with(|it| it.0[class.0].push(block, class.depth()));
        if Class::of(layout).map(shelve) != Some(Ok(true)) {
            // SAFETY: the caller gives the block up, and mimalloc made it with this layout.
            unsafe { MiMalloc.dealloc(block, padded(layout)) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `size` makes a valid layout.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(wanted)) {
            // SAFETY: mimalloc made the block with this very layout.
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size) },
            (old, new) if old == new => block,
            // SAFETY: two live blocks do not overlap, and both hold what is copied.
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

/// The layout that mimalloc is asked for.
fn padded(layout: Layout) -> Layout {
    Class::of(layout).map_or(layout, Class::layout)
}

/// The sizes that share blocks: four to each doubling, as in mimalloc, so little more is wasted.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    fn of(layout: Layout) -> Option<Self> {
        let is_shelved = layout.size() <= LARGEST_BYTES && layout.align() <= ALIGNMENT;
        is_shelved.then(|| Self::holding(layout.size()))
    }

    /// Like a floating-point number: an exponent, and the two bits after the leading one.
    const fn holding(bytes: usize) -> Self {
        let steps = bytes.saturating_sub(1) / ALIGNMENT;
        let exponent = (steps | 4).ilog2() as usize - 2;
        Self(4 * exponent + (steps >> exponent))
    }

    fn bytes(self) -> usize {
        let exponent = (self.0 / 4).saturating_sub(1);
        ((self.0 - 4 * exponent + 1) * ALIGNMENT) << exponent
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes(), ALIGNMENT).expect("classes are small")
    }

    fn depth(self) -> usize {
        DEPTH.min(CLASS_BYTES >> self.bytes().ilog2())
    }
}

struct Shelf([Stack; CLASSES]);

impl Drop for Shelf {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: by the invariant.
                unsafe { MiMalloc.dealloc(block, Class(class).layout()) }
            }
        }
    }
}

/// Not a list through the blocks themselves: freeing one would then have to fetch it.
struct Stack {
    height: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

impl Stack {
    const fn new() -> Self {
        Self { height: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; DEPTH] }
    }

    /// Says whether there was room.
    fn push(&self, block: *mut u8, depth: usize) -> bool {
        let height = self.height.get();
        if height < depth {
            self.blocks[height].set(block);
            self.height.set(height + 1);
        }
        height < depth
    }

    fn pop(&self) -> Option<*mut u8> {
        let top = self.height.get().checked_sub(1)?;
        self.height.set(top);
        Some(self.blocks[top].get())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// A live block, all of which holds `mark`.
    struct Block {
        start: *mut u8,
        layout: Layout,
        mark: u8,
    }

    // SAFETY: it is the only way to its memory.
    unsafe impl Send for Block {}

    impl Block {
        fn new(layout: Layout, mark: u8) -> Self {
            // SAFETY: no test has an empty layout.
            let start = unsafe {
                if mark == 0 { Allocator.alloc_zeroed(layout) } else { Allocator.alloc(layout) }
            };
            let block = Self { start, layout, mark };
            if mark != 0 {
                block.fill_from(0);
            }
            block
        }

        fn resize(&mut self, size: usize) {
            let kept = size.min(self.layout.size());
            // SAFETY: it is live, with this layout.
            self.start = unsafe { Allocator.realloc(self.start, self.layout, size) };
            self.layout = Layout::from_size_align(size, self.layout.align()).unwrap();
            self.fill_from(kept);
        }

        fn fill_from(&self, offset: usize) {
            // SAFETY: it is live.
            assert!(unsafe { mimalloc::usable_size(self.start) } >= self.layout.size());
            // SAFETY: within the block.
            unsafe { self.start.add(offset).write_bytes(self.mark, self.layout.size() - offset) }
        }
    }

    impl Drop for Block {
        fn drop(&mut self) {
            assert!(self.start.addr().is_multiple_of(self.layout.align()));
            // SAFETY: all of it has been written.
            let bytes = unsafe { std::slice::from_raw_parts(self.start, self.layout.size()) };
            assert!(bytes == vec![self.mark; bytes.len()], "another block has overlapped it");
            // SAFETY: it is live, with this layout.
            unsafe { Allocator.dealloc(self.start, self.layout) }
        }
    }

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        for bytes in 1..=LARGEST_BYTES {
            let class = Class::holding(bytes);
            assert!(class.0 < CLASSES && class.bytes() >= bytes, "{bytes}");
            assert!(class.0 == 0 || Class(class.0 - 1).bytes() < bytes, "{bytes}");
        }
    }

    #[test]
    fn a_thread_gets_back_the_block_that_it_freed_last_whoever_made_it() {
        let layout = Layout::new::<[u64; 25]>();
        let made = std::thread::spawn(move || [1, 2].map(|mark| Block::new(layout, mark)));
        let blocks = made.join().unwrap();
        let [first, second] = blocks.each_ref().map(|block| block.start);
        drop(blocks);
        let again = [3, 4].map(|mark| Block::new(layout, mark));
        assert_eq!(again.each_ref().map(|block| block.start), [second, first]);
    }

    #[test]
    fn a_shelf_holds_under_two_mebibytes() {
        let most_bytes = |class| Class(class).depth() * Class(class).bytes();
        assert!((0..CLASSES).map(most_bytes).sum::<usize>() < 2 << 20);
    }

    proptest! {
        /// Each list of steps has a thread of its own, which ends while others keep its blocks.
        #[test]
        fn blocks_keep_their_bytes_as_they_are_resized_and_pass_between_threads(
            lists in vec(vec((0..4, 1..1usize << 17, 0..17u32, 0..7u32, 0..8u8), 0..200), 1..4),
        ) {
            let mut blocks = Vec::<Block>::new();
            for steps in lists {
                let work = || for (step, number, shift, alignment, mark) in steps {
                    let size = (number >> shift).max(1);
                    match (step, number.checked_rem(blocks.len())) {
                        (0, Some(nth)) => drop(blocks.swap_remove(nth)),
                        (1, Some(nth)) => blocks[nth].resize(size),
                        _ => {
                            let layout = Layout::from_size_align(size, 1 << alignment).unwrap();
                            blocks.push(Block::new(layout, mark));
                        }
                    }
                };
                std::thread::scope(|scope| drop(scope.spawn(work)));
            }
        }
    }
}
