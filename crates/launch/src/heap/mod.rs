//! The command's allocator.
//!
//! A node's heap is large and visited at random, so it lies in mimalloc's huge pages, as do the pages of a warden's
//! checkpoints. Everything else has libc's heap, which starts small: `bench` has thousands of ranks, and each needs little.

mod prefaulter;
mod recent;

pub use prefaulter::start_prefaulter;
pub use recent::keep_recent_blocks;

use crate::shortage::EXHAUSTED;
use lockclock_memory::PAGE_SIZE;
use lockclock_sys::channel::has_line;
use mimalloc::MiMalloc;
use recent::rounded;
use rustix::fs::{Mode, OFlags};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

/// An allocator that exits with [`EXHAUSTED`] where Rust would abort as it does for a bug.
struct ExitingAllocator;

#[global_allocator]
static ALLOCATOR: ExitingAllocator = ExitingAllocator;

/// What a process has in huge pages.
#[derive(Clone, Copy, PartialEq)]
enum Huge {
    Everything,
    Pages,
    Nothing,
}

static HUGE: LazyLock<Huge> = LazyLock::new(|| {
    if has_line() {
        Huge::Nothing
    } else if is_node() {
        Huge::Everything
    } else {
        Huge::Pages
    }
});

/// `std::env::args` would allocate.
fn is_node() -> bool {
    let mut line = [0; 2 * PAGE_SIZE];
    let file = rustix::fs::open(c"/proc/self/cmdline", OFlags::CLOEXEC, Mode::empty());
    let _ = file.and_then(|file| rustix::io::read(file, &mut line));
    line.split(|&byte| byte == 0).nth(1) == Some(b"node")
}

fn is_huge(size: usize) -> bool {
    *HUGE == Huge::Everything || (*HUGE == Huge::Pages && size == PAGE_SIZE)
}

fn heap(size: usize) -> &'static dyn GlobalAlloc {
    if is_huge(size) { &MiMalloc } else { &System }
}

/// Gives Linux back the pages in which nothing is allocated.
pub fn trim() {
    mimalloc::collect(true);
    // SAFETY: it takes no pointer.
    unsafe { libc::malloc_trim(0) };
}

fn given(block: *mut u8, size: usize) -> *mut u8 {
    if block.is_null() {
        signal_hook::low_level::exit(EXHAUSTED);
    }
    prefaulter::note(block.addr() + size);
    block
}

// SAFETY: an allocator cannot be written without it. Each call passes its caller's promises on, to the heap of its size
// and with layouts that are rounded alike. A block that is kept has been freed, and fits all layouts of its class.
unsafe impl GlobalAlloc for ExitingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        recent::take(layout)
            .unwrap_or_else(|| given(unsafe { heap(layout.size()).alloc(rounded(layout)) }, layout.size()))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        given(unsafe { heap(layout.size()).alloc_zeroed(rounded(layout)) }, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above. The caller has promised that the new size makes a layout.
        unsafe {
            if is_huge(size) == is_huge(layout.size()) {
                return given(
                    heap(size).realloc(block, rounded(layout), size.next_multiple_of(recent::GRAIN)),
                    size,
                );
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            moved.copy_from_nonoverlapping(block, size.min(layout.size()));
            self.dealloc(block, layout);
            moved
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !recent::keep(block, layout) {
            // SAFETY: as above.
            unsafe { heap(layout.size()).dealloc(block, rounded(layout)) }
        }
    }
}
