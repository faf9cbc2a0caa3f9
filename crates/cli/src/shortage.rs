//! Tells a process that ran out of memory from one that failed in another way.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};

/// The exit status of this command, in any of its roles, when it cannot allocate: `EX_OSERR`.
pub const EXHAUSTED: i32 = 71;
/// What to do about it.
pub const REMEDY: &str = "use more machines, set --cache, or raise the memory limit";

/// How many processes the kernel has killed on this machine for want of memory.
pub fn kills() -> u64 {
    let counters = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or(0)
}

/// An allocator that exits with [`EXHAUSTED`] where Rust would abort as it does for a bug.
struct Candid;

#[global_allocator]
static ALLOCATOR: Candid = Candid;

fn or_exit(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        signal_hook::low_level::exit(EXHAUSTED);
    }
    block
}

// SAFETY: an allocator cannot be written without it. Each call passes its caller's promises on unchanged.
unsafe impl GlobalAlloc for Candid {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        or_exit(unsafe { MiMalloc.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        or_exit(unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        or_exit(unsafe { MiMalloc.realloc(block, layout, size) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}
