//! The small blocks that a node's thread has just freed, which it is given again before any others.
//!
//! mimalloc reuses a freed block only when it has dealt all the others in its page. The dozens of buffers that each
//! message needs for a moment would then all be cache misses, in a node that shares its core.

use std::alloc::Layout;
use std::cell::Cell;

/// Sizes are rounded up to a multiple of this, and those of one multiple are a class.
pub(super) const GRAIN: usize = 16;
const CLASSES: usize = 64;
/// Blocks that are kept of each class. More go back to mimalloc.
const DEPTH: usize = 7;

/// The blocks of one class, the latest last.
#[repr(align(64))]
struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

thread_local! {
    /// Other threads keep nothing, since it would be lost when they end.
    static IS_KEEPING: Cell<bool> = const { Cell::new(false) };
    static STACKS: [Stack; CLASSES] = const {
        [const { Stack { count: Cell::new(0), blocks: [const { Cell::new(std::ptr::null_mut()) }; DEPTH] } }; CLASSES]
    };
}

/// Has the calling thread keep its freed blocks from now on.
pub fn keep_recent_blocks() {
    IS_KEEPING.set(true);
}

fn class_of(layout: Layout) -> Option<usize> {
    let class = (layout.size() - 1) / GRAIN;
    (class < CLASSES && layout.align() <= align_of::<u64>()).then_some(class)
}

/// The layout to ask the heap for, so that the block will do for any other of its class.
pub(super) fn rounded(layout: Layout) -> Layout {
    let (size, align) = (layout.size().next_multiple_of(GRAIN), layout.align().max(align_of::<u64>()));
    Layout::from_size_align(size, align).unwrap_or(layout)
}

pub(super) fn take(layout: Layout) -> Option<*mut u8> {
    STACKS.with(|stacks| {
        let Stack { count, blocks } = &stacks[class_of(layout)?];
        count.set(count.get().checked_sub(1)?);
        Some(blocks[count.get()].get())
    })
}

/// False if the block must go back to the heap.
pub(super) fn keep(block: *mut u8, layout: Layout) -> bool {
    let Some(class) = class_of(layout).filter(|_| IS_KEEPING.get()) else { return false };
    STACKS.with(|stacks| {
        let Stack { count, blocks } = &stacks[class];
        let Some(place) = blocks.get(count.get()) else { return false };
        place.set(block);
        count.set(count.get() + 1);
        true
    })
}
