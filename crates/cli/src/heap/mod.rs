//! The command's allocator.
//!
//! A node's heap is large and visited at random, so it lies in mimalloc's huge pages. A rank of `bench` or
//! `chaos` has libc's, like any other program: there are thousands of them, and each needs little.

mod prefaulter;
mod recent;

pub use prefaulter::start_prefaulter;
pub use recent::keep_recent_blocks;

use crate::shortage::EXHAUSTED;
use lockclock_sys::channel::has_line;
use mimalloc::MiMalloc;
use recent::rounded;
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

/// An allocator that exits with [`EXHAUSTED`] where Rust would abort as it does for a bug.
struct ExitingAllocator;

#[global_allocator]
static ALLOCATOR: ExitingAllocator = ExitingAllocator;

fn heap() -> &'static dyn GlobalAlloc {
    static IS_RANK: LazyLock<bool> = LazyLock::new(has_line);
    if *IS_RANK { &System } else { &MiMalloc }
}

/// Gives Linux back the pages in which nothing is allocated.
pub fn trim() {
    mimalloc::collect(true);
}

fn given(block: *mut u8, size: usize) -> *mut u8 {
    if block.is_null() {
        signal_hook::low_level::exit(EXHAUSTED);
    }
    prefaulter::note(block.addr() + size);
    block
}

// SAFETY: an allocator cannot be written without it. Each call passes its caller's promises on, always to the same heap
// and with layouts that are rounded alike. A block that is kept has been freed, and fits all layouts of its class.
unsafe impl GlobalAlloc for ExitingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        recent::take(layout).unwrap_or_else(|| given(unsafe { heap().alloc(rounded(layout)) }, layout.size()))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        given(unsafe { heap().alloc_zeroed(rounded(layout)) }, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        given(unsafe { heap().realloc(block, rounded(layout), size.next_multiple_of(recent::GRAIN)) }, size)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !recent::keep(block, layout) {
            // SAFETY: as above.
            unsafe { heap().dealloc(block, rounded(layout)) }
        }
    }
}
