//! Room beside a writable mapping for the rest of its file.
//!
//! Shared memory cannot have one page at two addresses. So two mappings that overlap agree only if the later one can be
//! placed in the earlier one's block. The margins are not read in until they are mapped, but they count against `--memory`.

use crate::remote::mapped::MAPPED;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use std::ops::Range;

/// A mapping's margins take at most one part in so many of `--memory`, and so does their twin.
const MARGINS_IN_MEMORY: u64 = 256;
/// No more mappings than this have margins at a time.
const MAX_WITH_MARGINS: usize = 8;

/// The offsets that a block should have room for, if those are more than the `mapped` ones of a file of `size` bytes.
pub fn around(mapped: &Range<u64>, size: u64) -> Option<Range<u64>> {
    let page = PAGE_SIZE as u64;
    let most = runtime::welcome().job.memory / MARGINS_IN_MEMORY / page * page;
    let following = size.next_multiple_of(page).saturating_sub(mapped.end);
    let before = mapped.start.min(most - following.min(most / 2));
    let wanted = mapped.start - before..mapped.end + following.min(most - before);
    let are_few = || MAPPED.with(|list| list.iter().filter(|it| it.has_margins).count()) < MAX_WITH_MARGINS;
    (wanted != *mapped && are_few()).then_some(wanted)
}
