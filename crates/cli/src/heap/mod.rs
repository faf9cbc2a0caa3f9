//! The command's allocator.
//!
//! A node's heap is large and visited at random, so it lies in mimalloc's huge pages. A rank of `bench` or
//! `chaos` has libc's, like any other program: there are thousands of them, and each needs little.

mod prefaulter;

pub use prefaulter::start_prefaulter;

use crate::shortage::EXHAUSTED;
use lockclock_sys::channel::has_line;
use mimalloc::MiMalloc;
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

// SAFETY: an allocator cannot be written without it. Each call passes its caller's promises on unchanged,
// and always to the same heap.
unsafe impl GlobalAlloc for ExitingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        given(unsafe { heap().alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        given(unsafe { heap().alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        given(unsafe { heap().realloc(block, layout, size) }, size)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { heap().dealloc(block, layout) }
    }
}
