//! A heap that the runtime can use at any moment. libc's may be locked when a signal handler faults, and in a
//! threads program it is shared.

use crate::runtime::{is_driving, on_private_stack, privately};
use dlmalloc::Dlmalloc;
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap_anonymous, mremap, munmap};
use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A block this large is a mapping of its own, so that one big transfer does not stay resident.
const LARGE_BYTES: usize = 4 << 20;

/// So much of the arena is never given back. A section needs several times the bytes that it changes, and would
/// otherwise fault all that in afresh each time.
const KEPT_BYTES: usize = 32 << 20;

/// The arena grows by at least one part in so many. Each growth may add a segment, and `dlmalloc` goes through all of them at the next.
const GROWTH_SHARE: usize = 16;

static ARENA: Mutex<Dlmalloc<Kernel>> = Mutex::new(Dlmalloc::new_with_allocator(Kernel));
static ARENA_BYTES: AtomicUsize = AtomicUsize::new(0);

/// An allocator of private memory that no signal handler interrupts.
///
/// Serving a fault takes memory, so a program whose signal handlers use shared memory must allocate with this.
/// Without it, the first such use ends the rank and says so.
///
/// ```
/// #[global_allocator]
/// static HEAP: lockclock::Heap = lockclock::Heap;
/// # fn main() {}
/// ```
pub struct Heap;

impl Heap {
    pub(crate) fn is_in_use() -> bool {
        ARENA_BYTES.load(Relaxed) > 0
    }

    /// Neither a fault nor a signal handler can come while the lock is held.
    fn with<T>(&self, work: impl FnOnce(&mut Dlmalloc<Kernel>) -> T) -> T {
        let locked = move || work(&mut ARENA.lock().expect("never poisoned"));
        if is_driving() { locked() } else { on_private_stack(move || privately(locked)) }
    }
}

fn is_large(size: usize, alignment: usize) -> bool {
    size >= LARGE_BYTES && alignment <= PAGE_SIZE
}

// SAFETY: blocks come from `dlmalloc` or from the kernel, and their layout says from which.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_large(layout.size(), layout.align()) {
            return map(layout.size());
        }
        // SAFETY: the caller's promise.
        self.with(move |heap| unsafe { heap.malloc(layout.size(), layout.align()) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        unsafe {
            if is_large(layout.size(), layout.align()) {
                return munmap(block.cast(), layout.size()).expect("it was mapped");
            }
            self.with(move |heap| heap.free(block, layout.size(), layout.align()));
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let (old, alignment) = (layout.size(), layout.align());
        // SAFETY: the caller's promise.
        unsafe {
            match (is_large(old, alignment), is_large(size, alignment)) {
                (false, false) => self.with(move |heap| heap.realloc(block, old, alignment, size)),
                (true, true) => {
                    mremap(block.cast(), old, size, MremapFlags::MAYMOVE).map_or(null_mut(), |at| at.cast())
                }
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, alignment));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, old.min(size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

fn map(size: usize) -> *mut u8 {
    // SAFETY: the kernel picks a free address.
    unsafe { mmap_anonymous(null_mut(), size, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE) }
        .map_or(null_mut(), |start| start.cast())
}

/// Memory straight from the kernel, since `mmap` may be one of our interposers.
struct Kernel;

// SAFETY: it gives fresh zeroed mappings, and unmaps only what it is told to.
unsafe impl dlmalloc::Allocator for Kernel {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let size = size.max((ARENA_BYTES.load(Relaxed) / GROWTH_SHARE).next_multiple_of(PAGE_SIZE));
        ARENA_BYTES.fetch_add(size, Relaxed);
        (map(size), size, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, start: *mut u8, old: usize, new: usize) -> bool {
        self.free(start.wrapping_add(new), old - new)
    }

    fn free(&self, start: *mut u8, size: usize) -> bool {
        if ARENA_BYTES.load(Relaxed) <= KEPT_BYTES {
            return false;
        }
        ARENA_BYTES.fetch_sub(size, Relaxed);
        // SAFETY: `dlmalloc` gives back only what it had from us and no longer uses.
        unsafe { munmap(start.cast(), size) }.is_ok()
    }

    fn can_release_part(&self, _: u32) -> bool {
        true
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        PAGE_SIZE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use dlmalloc::Allocator;

    #[test]
    fn a_large_arena_has_few_segments() {
        let (mut bytes, mut segments) = (0, 0);
        while bytes < 1 << 30 {
            (bytes, segments) = (bytes + Kernel.alloc(64 << 10).1, segments + 1);
        }
        assert!(segments < 200, "a gigabyte has taken {segments}");
    }
}
