//! The private heap for what libc allocates for itself, such as a `FILE`.
//!
//! It lies in the worker's arena. In libc's own heap, another worker's pointer could land on one of this
//! worker's objects; here it faults.

use super::pages;
use crate::base::context::ProcessWide;
use crate::base::layout::{self, LIBC_BYTES};
use crate::base::{arenas, stop};
use lockclock_memory::PAGE_SIZE;

/// Block sizes are powers of two from this one, each with an equal share of the area.
const SMALLEST: usize = 16;
const SIZES: usize = 13;
const SHARE_BYTES: usize = LIBC_BYTES / SIZES.next_power_of_two();
/// The rest of the area is one more share, of the pages for streams.
const STREAMS: usize = SIZES;
const _: () = assert!(SIZES * SHARE_BYTES == pages::STREAM_AREA.start);

struct Share {
    dealt: usize,
    spare: Vec<usize>,
}

/// A deputy frees blocks too, when it closes a stream.
static SHARES: ProcessWide<[Share; STREAMS + 1]> =
    ProcessWide::new([const { Share { dealt: 0, spare: Vec::new() } }; STREAMS + 1]);

pub fn start() {
    if let Err(error) = layout::map_private(&arenas::own().libc_area()) {
        stop(format_args!(
            "cannot map its own memory ({error}); remove any limit on address space (ulimit -v)"
        ));
    }
}

/// `None` for a large block, or when its share is full: libc's own heap must then serve.
pub fn allocate(size: usize) -> Option<usize> {
    if let page @ Some(_) = pages::take_place(size) {
        return page;
    }
    let index = (size.max(SMALLEST).checked_next_power_of_two()? / SMALLEST).ilog2() as usize;
    if index < SIZES { take(index) } else { None }
}

/// A page for a new stream. With none left, the stream lies elsewhere, and stops the job if another thread uses it.
pub fn reserve_page() -> Option<usize> {
    take(STREAMS)
}

fn take(index: usize) -> Option<usize> {
    let start = arenas::own().libc_area().start + index * SHARE_BYTES;
    let room = if index == STREAMS { pages::STREAM_AREA.len() } else { SHARE_BYTES };
    SHARES.with(|shares| {
        let Share { dealt, spare } = &mut shares[index];
        spare
            .pop()
            .or_else(|| (*dealt < room).then(|| start + std::mem::replace(dealt, *dealt + size_of(start))))
    })
}

fn index_of(block: usize) -> usize {
    STREAMS.min(block % LIBC_BYTES / SHARE_BYTES)
}

pub fn size_of(block: usize) -> usize {
    if pages::holds(block) { PAGE_SIZE } else { SMALLEST << index_of(block) }
}

/// Takes back a block that libc has freed, or a page that it has not used. Another worker's stays with that worker.
pub fn free(block: usize) {
    if arenas::own().libc_area().contains(&block) {
        pages::unlist(block);
        SHARES.with(|shares| shares[index_of(block)].spare.push(block));
    }
}
