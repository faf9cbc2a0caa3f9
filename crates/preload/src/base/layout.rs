//! Where things lie in a threads program's address space. It is the same in every worker.
//!
//! Linux puts an executable near 0 or 85 TB, and libraries near 128 TB, or near 21 or 43 TB if the stack has no limit.

use lockclock_protocol::STACK_AREAS;
pub use lockclock_protocol::heap::{CLASSES, VAST};
use lockclock_sys::pages::EXECUTABLE;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use std::ops::Range;

const GB: usize = 1 << 30;
const TB: usize = 1 << 40;

/// The runtime's own shared records.
pub const COMMONS: Range<usize> = 87 * TB..88 * TB;
/// Files that are mapped as copies in shared memory.
pub const WINDOWS: Range<usize> = 115 * TB..118 * TB;
/// Files that the kernel maps in each worker that reads them.
pub const VIEWS: Range<usize> = lockclock_sys::holds::VIEWS;
/// Memory that one worker shares with processes outside the job.
pub const ATTACHMENTS: Range<usize> = 118 * TB..124 * TB;
/// Libraries that are loaded with `dlopen`.
pub const LIBRARIES: Range<usize> = 18 * TB..19 * TB;
/// What `dlopen` returns. Nothing is mapped there.
pub const HANDLES: Range<usize> = 19 * TB..19 * TB + GB;
/// What Numba has compiled, the shortcuts of its atomics, and the bytes that its traps have replaced.
pub const GENERATED: Range<usize> = executable_third(0);
pub const GENERATED_SHORTCUTS: Range<usize> = executable_third(1);
pub const GENERATED_ORIGINALS: Range<usize> = executable_third(2);
/// Where a process that overwrites itself with a checkpoint keeps its instructions for that.
pub const SCRIPT: Range<usize> = TB..TB + 4 * GB;
/// The stacks of threads that are too large for an arena.
pub const LARGE_STACKS: Range<usize> = stack_area(0);

/// Each worker has an *arena*, for its stack and for libc's allocations. No other living worker maps anything there,
/// so a pointer that should not have left the worker faults, and can be explained.
const ARENAS: Range<usize> = stack_area(1);
const ARENA_BYTES: usize = GB;
/// `main`'s arena is the first, and larger.
const MAIN_ARENAS: usize = 1040;
/// The most threads that can be alive at once.
pub const THREAD_ARENAS: usize = (ARENAS.end - ARENAS.start) / ARENA_BYTES - MAIN_ARENAS;
/// The part at the top of an arena that is libc's.
pub const LIBC_BYTES: usize = 256 << 20;

const fn executable_third(index: usize) -> Range<usize> {
    let bytes = (EXECUTABLE.end - EXECUTABLE.start) / 3;
    EXECUTABLE.start + index * bytes..EXECUTABLE.start + (index + 1) * bytes
}

/// The nodes know these too.
const fn stack_area(index: usize) -> Range<usize> {
    STACK_AREAS[index].start.0 as usize..STACK_AREAS[index].end.0 as usize
}

/// What an arena holds at some address.
pub enum Arena {
    Libc,
    Stack,
}

/// Where a worker keeps its stack and libc's allocations.
#[derive(Clone, Copy)]
pub enum Site {
    Main,
    /// One of the [`THREAD_ARENAS`].
    Thread(usize),
}

impl Site {
    /// The one whose arena holds this address.
    pub fn around(address: usize) -> Self {
        ((ARENAS.end - 1 - address) / ARENA_BYTES).checked_sub(MAIN_ARENAS).map_or(Self::Main, Self::Thread)
    }

    /// Arenas run downwards.
    fn arena(self) -> Range<usize> {
        let (index, count) = match self {
            Self::Main => (0, MAIN_ARENAS),
            Self::Thread(index) => (MAIN_ARENAS + index, 1),
        };
        ARENAS.end - (index + count) * ARENA_BYTES..ARENAS.end - index * ARENA_BYTES
    }

    /// Where libc's allocations lie.
    pub fn libc_area(self) -> Range<usize> {
        self.arena().end - LIBC_BYTES..self.arena().end
    }

    /// The room for a stack, which starts at its end.
    pub fn stack_area(self) -> Range<usize> {
        self.arena().start..self.libc_area().start
    }
}

/// Maps a part of this worker's arena. It costs memory only where it is used.
pub fn map_private(range: &Range<usize>) -> rustix::io::Result<()> {
    let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::STACK | MapFlags::FIXED_NOREPLACE;
    // SAFETY: with this flag the kernel replaces nothing.
    unsafe { mmap_anonymous(range.start as _, range.len(), ProtFlags::READ | ProtFlags::WRITE, flags) }
        .map(drop)
}

/// What some worker keeps at `address`, if that is in an arena.
pub fn arena_use(address: usize) -> Option<Arena> {
    if !ARENAS.contains(&address) {
        return LARGE_STACKS.contains(&address).then_some(Arena::Stack);
    }
    Some(if Site::around(address).libc_area().contains(&address) { Arena::Libc } else { Arena::Stack })
}

/// Whether `address` is in the shared heap.
pub fn is_heap(address: usize) -> bool {
    CLASSES.contains(&address) || VAST.contains(&address)
}

/// Whether `address` is among those at which files are mapped.
pub fn is_windows(address: usize) -> bool {
    WINDOWS.contains(&address) || VIEWS.contains(&address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_tells_its_arena_and_what_it_is_used_for() {
        for site in [Site::Main, Site::Thread(0), Site::Thread(THREAD_ARENAS - 1)] {
            let (stack, libc) = (site.stack_area(), site.libc_area());
            assert_eq!(Site::around(stack.start).arena(), site.arena());
            assert_eq!(Site::around(libc.end - 1).arena(), site.arena());
            assert!(matches!(arena_use(stack.end - 1), Some(Arena::Stack)));
            assert!(matches!(arena_use(libc.start), Some(Arena::Libc)));
        }
    }

    #[test]
    fn no_two_areas_overlap() {
        let mut areas = [
            COMMONS,
            CLASSES,
            WINDOWS,
            VIEWS,
            ATTACHMENTS,
            LIBRARIES,
            HANDLES,
            SCRIPT,
            EXECUTABLE,
            VAST,
            LARGE_STACKS,
            ARENAS,
        ];
        areas.sort_by_key(|area| area.start);
        assert!(areas.windows(2).all(|pair| pair[0].end <= pair[1].start));
    }
}
