//! Tells the node which line has asked for each block, so that a data race there can be named.
//!
//! Only the first blocks of each size are labelled. So a program that allocates all the time pays only for a comparison.

use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::race::{Kind, Label, size_order};
use std::cell::Cell;

/// The labels that a worker gives for each order of sizes.
const LABELS: u8 = 128;
/// Beside the cost of using a block of this size, it is nothing to find that its label is as before. Those do not count.
const LARGE_BYTES: usize = 256 << 10;

thread_local! {
    static GIVEN: [Cell<u8>; usize::BITS as usize] = const { [const { Cell::new(0) }; usize::BITS as usize] };
}

/// The call that returns to `caller` has been given this block.
#[inline]
pub fn note(block: usize, size: usize, caller: usize) {
    GIVEN.with(|given| {
        let given = &given[size_order(size as u64) as usize];
        if given.get() <= LABELS {
            label(block, size, caller, given);
        }
    });
}

#[cold]
fn label(block: usize, size: usize, caller: usize, given: &Cell<u8>) {
    let site = Address(caller.saturating_sub(1) as u64);
    let kind = if given.get() < LABELS { Kind::Allocation { site } } else { Kind::Unlabelled };
    let range = Address(block as u64)..Address((block + size.max(1)) as u64);
    if runtime::label(Label { range, kind }) || size < LARGE_BYTES {
        given.set(given.get().saturating_add(1));
    }
}
