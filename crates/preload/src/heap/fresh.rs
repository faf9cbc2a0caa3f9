//! The blocks that the thread has allocated since the program last synchronised. No other thread can know of one, so an atomic update
//! there needs no lock. [Generated code](crate::atomics::generated) asks that for the counts of its temporary arrays.

use crate::base::context::{Flag, Solo, in_program, is_alone};
use crate::base::single_thread::RELIES;
use lockclock::runtime;
use rustc_hash::FxHashSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub const MULTIPLIER: u32 = 0x61C8_8647;
pub const SHIFT: u32 = 24;

/// Each has the place that its low half gives, multiplied and shifted.
pub static BLOCKS: [AtomicUsize; 1 << (u32::BITS - SHIFT)] = [const { AtomicUsize::new(0) }; _];
/// Those that have lost their places.
static OUSTED: Solo<FxHashSet<usize>> = Solo::new();
/// Whether this process has code that asks.
pub static ARE_WANTED: Flag = Flag::new();
static HAS_ANY: Flag = Flag::new();
/// Whether the thread synchronises only to count a reference, which hands nothing over.
pub static IS_COUNTING: Flag = Flag::new();

fn place_of(block: usize) -> &'static AtomicUsize {
    &BLOCKS[((block as u32).wrapping_mul(MULTIPLIER) >> SHIFT) as usize]
}

/// Where stores are ordered, any of them may hand a block over.
#[inline]
pub(super) fn note(block: usize) {
    if ARE_WANTED.get() && !is_alone() && !RELIES.get() && !runtime::ordering::has_begun() {
        HAS_ANY.set(true);
        let old = place_of(block).load(Relaxed);
        place_of(block).store(block, Relaxed);
        if old != 0 {
            OUSTED.with(|ousted| ousted.insert(old));
        }
    }
}

/// Whether one begins at this address. If so, it has its place again.
pub fn begins_at(address: usize) -> bool {
    if !HAS_ANY.get() || !in_program() {
        return false;
    } else if OUSTED.with(|ousted| ousted.remove(&address)) {
        note(address);
    }
    place_of(address).load(Relaxed) == address && address != 0
}

#[inline]
pub(super) fn forget(block: usize) {
    if !HAS_ANY.get() {
    } else if place_of(block).load(Relaxed) == block {
        place_of(block).store(0, Relaxed);
    } else {
        OUSTED.with(|ousted| ousted.remove(&block));
    }
}

pub fn forget_all() {
    if !IS_COUNTING.get() && HAS_ANY.replace(false) {
        BLOCKS.iter().for_each(|block| block.store(0, Relaxed));
        OUSTED.with(std::mem::take);
    }
}
