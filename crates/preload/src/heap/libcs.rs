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
const _: () = assert!(SIZES * SHARE_BYTES <= pages::STREAM_AREA.start);

struct Share {
    dealt: usize,
    spare: Vec<usize>,
}

/// A deputy frees blocks too, when it closes a stream.
static SHARES: ProcessWide<[Share; SIZES]> =
    ProcessWide::new([const { Share { dealt: 0, spare: Vec::new() } }; SIZES]);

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
    let start = arenas::own().libc_area().start + index * SHARE_BYTES;
    SHARES.with(|shares| {
        let share = shares.get_mut(index)?;
        share.spare.pop().or_else(|| {
            if share.dealt >= SHARE_BYTES {
                return None;
            }
            let block = start + share.dealt;
            share.dealt += SMALLEST << index;
            Some(block)
        })
    })
}

fn index_of(block: usize) -> usize {
    block % LIBC_BYTES / SHARE_BYTES
}

pub fn size_of(block: usize) -> usize {
    if pages::holds(block) { PAGE_SIZE } else { SMALLEST << index_of(block) }
}

/// Another worker's block stays with that worker.
pub fn free(block: usize) {
    match arenas::own().libc_area().contains(&block) {
        true if pages::holds(block) => pages::free(block),
        true => SHARES.with(|shares| shares[index_of(block)].spare.push(block)),
        false => {}
    }
}
