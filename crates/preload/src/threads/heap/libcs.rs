//! The private heap for what libc allocates for itself, such as a `FILE`.
//!
//! It lies in the worker's plot. In libc's own heap, another worker's pointer could land on one of this
//! worker's objects; here it faults.

use crate::threads::layout::{self, LIBC_BYTES};
use crate::threads::{Solo, plots, stop};

/// Block sizes are powers of two from this one, each with an equal share of the area.
const SMALLEST: usize = 16;
const SIZES: usize = 13;
const SHARE_BYTES: usize = LIBC_BYTES / SIZES.next_power_of_two();

struct Share {
    dealt: usize,
    spare: Vec<usize>,
}

static SHARES: Solo<[Share; SIZES]> = Solo::new([const { Share { dealt: 0, spare: Vec::new() } }; SIZES]);

pub fn start() {
    if let Err(error) = layout::map_private(&plots::own().libc_area()) {
        stop(format_args!(
            "cannot map its own memory ({error}); remove any limit on address space (ulimit -v)"
        ));
    }
}

/// `None` for a large block, or when its share is full: libc's own heap must then serve.
pub fn allocate(size: usize) -> Option<usize> {
    let index = (size.max(SMALLEST).checked_next_power_of_two()? / SMALLEST).ilog2() as usize;
    let start = plots::own().libc_area().start + index * SHARE_BYTES;
    SHARES.with(|shares| {
        let share = shares.get_mut(index)?;
        share.spare.pop().or_else(|| {
            let block = (share.dealt < SHARE_BYTES).then_some(start + share.dealt)?;
            share.dealt += SMALLEST << index;
            Some(block)
        })
    })
}

fn index_of(block: usize) -> usize {
    block % LIBC_BYTES / SHARE_BYTES
}

pub fn size_of(block: usize) -> usize {
    SMALLEST << index_of(block)
}

/// Another worker's block stays with that worker.
pub fn free(block: usize) {
    if plots::own().libc_area().contains(&block) {
        SHARES.with(|shares| shares[index_of(block)].spare.push(block));
    }
}
