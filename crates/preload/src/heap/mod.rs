//! The shared heap. A block's address tells its size, so any thread can free it, and it needs no header.

mod books;
mod cache;
mod depot;
pub mod fresh;
mod handed;
mod labels;
mod large;
pub mod libcs;
pub mod malloc;
pub mod pages;
pub mod results;
pub mod scratch;
mod sealed;
pub mod wrappers;

pub use depot::{charge, refund};
pub use handed::handing;

use crate::base::context::Solo;
use crate::base::{layout, stop};
use cache::{Cache, Contents};
use class::Class;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::call::Call;
use lockclock_protocol::heap as class;
use std::ops::Range;

/// What `malloc` promises.
const ALIGNMENT: usize = 16;

/// A larger block that `calloc` deals again may have hardly been touched, so it is discarded and not filled.
const FILLED_BYTES: usize = 16 << 20;

static CACHE: Solo<Cache> = Solo::new();

/// A block of at least `size` bytes, or `None` if the job's memory is exhausted.
pub fn allocate(size: usize, alignment: usize, zeroed: bool) -> Option<usize> {
    let class = Class::fitting(size, alignment);
    if class.is_none() && (alignment > class::LARGEST || size as u64 > runtime::welcome().job.memory) {
        return None;
    }
    let take = |cache: &mut Cache| {
        // libc's own blocks then come from here too, and it frees old ones among those that it is about to ask for again.
        class.filter(|_| malloc::IS_WRAPPED.get()).inspect(|&class| cache.prefer_recent(class));
        cache.take(class, size)
    };
    CACHE.with(take).map(|taken| prepare(taken, size, zeroed)).inspect(|&block| fresh::note(block))
}

/// The size to ask for when a block of `old` bytes must be copied to grow to `new`. One that grows in small steps is then copied seldom.
pub fn with_room_to_grow(old: usize, new: usize) -> usize {
    new.max(old + old / 8)
}

/// Zeroed pages for a mapping.
pub fn allocate_mapping(size: usize) -> Option<usize> {
    if size as u64 > runtime::welcome().job.memory {
        return None;
    }
    CACHE.with(|cache| cache.take_mapping(size)).map(|taken| prepare(taken, size, true))
}

/// Allocates the very block that holds `address`, zeroed, if it has been freed, is still with this worker, and is of
/// a class from which mappings come.
pub fn allocate_again(address: usize) -> Option<Range<usize>> {
    let class = Class::at(address)
        .filter(|class| class.is_for_mappings() && class.size().is_multiple_of(PAGE_SIZE))?;
    let block = class.block_around(address);
    let taken = CACHE.with(|cache| cache.take_again(class, block))?;
    Some(block..prepare(taken, class.size(), true) + class.size())
}

/// Whether an address is among those that `malloc` deals. No mapping ever has one, unless the program puts it there.
pub fn is_mallocs(address: usize) -> bool {
    Class::at(address).map_or(depot::VAST_BLOCKS.contains(&address), |class| !class.is_for_mappings())
}

fn prepare((block, contents): (usize, Contents), size: usize, zeroed: bool) -> usize {
    runtime::note_allocation(block..block + size);
    if size > class::LARGEST {
        large::announce(&(block..block + size));
    }
    if zeroed && contents != Contents::Zeroes {
        if size > FILLED_BYTES {
            large::discard(std::slice::from_ref(&(block..block + size)));
        } else {
            // SAFETY: the block is ours, and at least that long.
            unsafe { (block as *mut u8).write_bytes(0, size) };
        }
    }
    block
}

/// Makes whole pages of a block zeroes, and gives their memory back. False if it has not: they are too few, or a death
/// could leave them half done for those who go on.
pub fn discard(pages: Range<usize>) -> bool {
    let welcome = runtime::welcome();
    let is_worth_it = layout::is_heap(pages.start) && pages.len() >= large::DISCARDED_BYTES;
    let may_discard = is_worth_it && welcome.job.death_ends_job(welcome.worker);
    if may_discard {
        large::discard(&[pages]);
    }
    may_discard
}

/// Gives back the memory of a shared stack whose thread has ended.
pub fn discard_stack(stack: Range<usize>) {
    large::discard(&[stack]);
}

/// Makes pages that were [charged](charge) zeroes, and gives their memory back.
pub fn discard_charged(pages: &[Range<usize>]) {
    large::discard(pages);
    refund(pages.iter().map(Range::len).sum());
}

pub fn free(block: usize) {
    if Class::at(block).is_some_and(|class| class.block_around(block) != block) {
        runtime::warn(format_args!("free was given {block:#x}, which is not the start of a block"));
        std::process::abort();
    }
    crate::synchronisation::before_free(block);
    fresh::forget(block);
    scratch::forget(block);
    CACHE.with(|cache| cache.free(block));
}

/// The block that holds an address of the heap.
pub fn block_around(address: usize) -> Option<Range<usize>> {
    let Some(class) = Class::at(address) else {
        return depot::vast_around(address);
    };
    let start = class.block_around(address);
    Some(start..start + class.size())
}

/// Whether an address of the heap is known to be in no block that is in use.
pub fn is_free(address: usize) -> bool {
    block_around(address).is_none_or(|block| CACHE.with(|cache| cache.has_freed(block.start)))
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

/// Notes that a synchronisation is over.
pub fn after() {
    CACHE.with(Cache::after);
}

/// Gives this worker's spare blocks to the others.
pub fn give_back() {
    CACHE.with(Cache::give_back);
}
