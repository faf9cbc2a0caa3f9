//! Mappings with `MAP_STACK`, as coroutines and signal handlers run on. They stay private, so that their guard pages work.
//!
//! The kernel would put every worker's at the same addresses, where another thread's pointer would silently lead to this
//! thread's own. So each lies where no other worker maps anything, and such a use stops the job.

use crate::base::context::ProcessWide;
use crate::base::own_addresses;
use lockclock_memory::PAGE_SIZE;
use std::collections::BTreeMap;

/// The length of each, by its start.
static LENGTHS: ProcessWide<BTreeMap<usize, usize>> = ProcessWide::new(BTreeMap::new());

/// Where a new one is to lie.
pub fn place(length: usize) -> Option<usize> {
    let start = own_addresses::borrow(length)?.start;
    LENGTHS.with(move |lengths| lengths.insert(start, length.next_multiple_of(PAGE_SIZE)));
    Some(start)
}

/// Notes that nothing is mapped in a range. If that was a whole stack, its addresses can be used again.
pub fn note_unmapped(start: usize, length: usize) {
    let is_whole =
        move |_: &usize, whole: &mut usize| whole.div_ceil(PAGE_SIZE) <= length.div_ceil(PAGE_SIZE);
    if LENGTHS.with(move |lengths| lengths.extract_if(start..=start, is_whole).next().is_some()) {
        own_addresses::give_back(start);
    }
}
