//! The private heap for what libc allocates for itself, such as a `FILE`.
//!
//! It lies in the worker's arena, and its largest blocks at other addresses of its own. In libc's own heap, another worker's pointer could land on one of this
//! worker's objects; here it faults.

use super::pages;
use crate::base::context::{ProcessWide, in_program};
use crate::base::layout::{self, LIBC_BYTES};
use crate::base::{arenas, own_addresses, stop};
use lockclock_memory::PAGE_SIZE;
use std::ops::Range;

/// Block sizes are powers of two from this one, up to the largest `DIR`. One more index stands for the pages of streams.
const SMALLEST: usize = 16;
const SIZES: usize = 18;
const STREAMS: usize = SIZES;
/// The area below the streams is dealt in chunks, each to blocks of one size.
const CHUNK_BYTES: usize = SMALLEST << (SIZES - 1);
const CHUNKS: usize = pages::STREAM_AREA.start / CHUNK_BYTES;
/// Blocks beyond this size get none of the last chunks, since they can lie outside the arena, and small ones cannot.
const SMALL_BYTES: usize = 64 << 10;
const CHUNKS_FOR_ANY_SIZE: usize = CHUNKS / 2;

struct Share {
    fresh: Range<usize>,
    spare: Vec<usize>,
}

struct Blocks {
    shares: [Share; STREAMS + 1],
    /// The index of the size of each chunk that has been dealt.
    chunks: Vec<usize>,
}

/// A deputy frees blocks too, when it closes a stream.
static BLOCKS: ProcessWide<Blocks> = ProcessWide::new(Blocks {
    shares: [const { Share { fresh: 0..0, spare: Vec::new() } }; STREAMS + 1],
    chunks: Vec::new(),
});

pub fn start() {
    if let Err(error) = layout::map_private(&arenas::own().libc_area()) {
        stop(format_args!(
            "cannot map its own memory ({error}); remove any limit on address space (ulimit -v)"
        ));
    }
    let start = arenas::own().libc_area().start;
    let streams = start + pages::STREAM_AREA.start..start + pages::STREAM_AREA.end;
    BLOCKS.with(move |blocks| blocks.shares[STREAMS].fresh = streams);
}

/// `None` when there is no room: libc's own heap must then serve.
pub fn allocate(size: usize) -> Option<usize> {
    if let page @ Some(_) = pages::take_place(size) {
        return page;
    }
    allocate_in_arena(size).or_else(|| map_large(size))
}

pub fn allocate_in_arena(size: usize) -> Option<usize> {
    let index = (size.max(SMALLEST).checked_next_power_of_two()? / SMALLEST).ilog2() as usize;
    (index < SIZES).then(|| take(index)).flatten()
}

/// A page for a new stream. With none left, the stream lies elsewhere, and stops the job if another thread uses it.
pub fn reserve_page() -> Option<usize> {
    take(STREAMS)
}

fn take(index: usize) -> Option<usize> {
    let size = if index == STREAMS { PAGE_SIZE } else { SMALLEST << index };
    let (area, most) =
        (arenas::own().libc_area(), if size > SMALL_BYTES { CHUNKS_FOR_ANY_SIZE } else { CHUNKS });
    BLOCKS.with(move |Blocks { shares, chunks }| {
        let Share { fresh, spare } = &mut shares[index];
        if spare.is_empty() && Range::is_empty(fresh) && index != STREAMS && chunks.len() < most {
            let start = area.start + chunks.len() * CHUNK_BYTES;
            *fresh = start..start + CHUNK_BYTES;
            chunks.push(index);
        }
        spare.pop().or_else(|| fresh.next().inspect(|block| fresh.start = block + size))
    })
}

/// A block at addresses that no other worker maps. Only the program's thread can ask for those.
fn map_large(size: usize) -> Option<usize> {
    let block = (size > SMALL_BYTES && in_program()).then(|| own_addresses::borrow(size))??;
    if layout::map_private(&block).is_err() {
        own_addresses::give_back(block.start);
        return None;
    }
    Some(block.start)
}

/// The index of the size of a block in this worker's arena.
fn index_of(block: usize) -> usize {
    let chunk = block % LIBC_BYTES / CHUNK_BYTES;
    if pages::holds(block) { STREAMS } else { BLOCKS.with(move |blocks| blocks.chunks[chunk]) }
}

/// Of another worker's block, it gives the least size. To use that block is a fault in any case.
pub fn size_of(block: usize) -> usize {
    match own_addresses::borrowed_at(block) {
        Some(size) => size,
        None if pages::holds(block) => PAGE_SIZE,
        None if arenas::own().libc_area().contains(&block) => SMALLEST << index_of(block),
        None => SMALLEST,
    }
}

/// How many bytes of its block there are from an address on. A wrapper of `malloc` may have kept the first for itself.
pub fn bytes_from(address: usize) -> usize {
    let within_arena = || size_of(address) - address % size_of(address);
    own_addresses::borrowed_around(address).map_or_else(within_arena, |block| block.end - address)
}

/// Takes back a block that libc has freed, or a page that it has not used. Another worker's stays with that worker.
pub fn free(block: usize) {
    if arenas::own().libc_area().contains(&block) {
        pages::unlist(block);
        let index = index_of(block);
        BLOCKS.with(move |blocks| blocks.shares[index].spare.push(block));
    } else if let Some(size) = own_addresses::borrowed_at(block) {
        // SAFETY: `map_large` has mapped just that, and its user has done with it.
        unsafe { rustix::mm::munmap(block as _, size) }.expect("a whole mapping can be unmapped");
        own_addresses::give_back(block);
    }
}
