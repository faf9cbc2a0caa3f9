//! The shared heap. A block's address tells its size, so any thread can free it, and it needs no header.

mod cache;
mod class;
mod depot;
mod handed;
mod libcs;
pub mod malloc;
pub mod pages;
mod unshared;

use crate::base::context::Solo;
use crate::base::stop;
use cache::{Cache, Contents};
use class::Class;
use lockclock::runtime;
use lockclock_protocol::call::Call;
use std::ops::Range;

/// What `malloc` promises.
const ALIGNMENT: usize = 16;

static CACHE: Solo<Cache> = Solo::new(Cache::new());

/// A block of at least `size` bytes, or `None` if the job's memory is exhausted.
pub fn allocate(size: usize, alignment: usize, zeroed: bool) -> Option<usize> {
    let (block, contents) = CACHE.with(|cache| match Class::fitting(size, alignment) {
        Some(class) => cache.take(class),
        None if alignment <= class::LARGEST && size as u64 <= runtime::welcome().job.memory => {
            cache.take_vast(size)
        }
        None => None,
    })?;
    runtime::note_allocation(block..block + size);
    if zeroed && contents != Contents::Zeroes {
        for part in written(block..block + size) {
            // SAFETY: the block is ours, and at least that long.
            unsafe { (part.start as *mut u8).write_bytes(0, part.len()) };
        }
    }
    Some(block)
}

/// The parts of some shared bytes that may ever have been written. The rest is zero.
pub fn written(bytes: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    CACHE.with(|cache| cache.unshared.written(bytes))
}

pub fn free(block: usize) {
    if Class::at(block).is_some_and(|class| class.block_around(block) != block) {
        runtime::warn(format_args!("free was given {block:#x}, which is not the start of a block"));
        std::process::abort();
    }
    CACHE.with(|cache| cache.free(block));
}

/// The block that holds an address of the heap.
pub fn block_around(address: usize) -> Option<Range<usize>> {
    let Some(class) = Class::at(address) else {
        return CACHE.with(|cache| cache.unshared.around(address)).or_else(|| depot::vast_around(address));
    };
    let start = class.block_around(address);
    Some(start..start + class.size())
}

/// A copy in the heap, for the runtime's own use.
pub fn copy_of<T: Copy>(items: &[T]) -> *mut T {
    let Some(block) = allocate(size_of_val(items), ALIGNMENT, false) else {
        stop(format_args!("has run out of shared memory; raise --memory"));
    };
    // SAFETY: the block is ours, and long enough.
    unsafe { items.as_ptr().copy_to_nonoverlapping(block as *mut T, items.len()) };
    block as *mut T
}

/// Notes a synchronisation that is about to be made.
pub fn before(call: &Call) {
    CACHE.with(|cache| cache.before(call));
}

/// Gives this worker's spare blocks to the others.
pub fn give_back() {
    CACHE.with(Cache::give_back);
}
