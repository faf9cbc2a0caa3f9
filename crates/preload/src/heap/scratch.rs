//! The blocks that the program has marked as scratch. A mark ends with its block, whose next user has not asked for one.

use crate::base::commons::{List, Place, Record};
use crate::base::context::in_program;
use crate::base::{layout, stop};
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Call, Question};
use std::ops::Range;

const MAX_BLOCKS: usize = 1 << 24;

// SAFETY: zeroes are an empty list.
static MARKED: Record<List<usize, MAX_BLOCKS>> = unsafe { Record::at(Place::ScratchBlocks) };

/// These bytes have been marked.
pub fn note(bytes: Range<usize>) {
    if !in_program() || !runtime::welcome().job.outlives_workers() {
        return;
    }
    let first = Some(bytes.start).filter(|&start| layout::is_heap(start) && bytes.len() >= PAGE_SIZE);
    if let Some(block) = first.and_then(super::block_around) {
        if !MARKED.with(move |marked| marked.contains(&block.start) || marked.try_push(block.start).is_ok()) {
            stop(format_args!("has marked more than {MAX_BLOCKS} blocks as scratch"));
        }
        runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
    }
}

/// A block is being freed. This takes no lock unless it has been marked.
pub(super) fn forget(block: usize) {
    let may_be_marked = super::Class::at(block).is_none_or(|class| class.size() >= PAGE_SIZE);
    if may_be_marked
        && runtime::welcome().job.outlives_workers()
        && MARKED.glance_at(|marked| marked.contains(&block))
        && let Some(bytes) = super::block_around(block)
    {
        let pages =
            Address(bytes.start.next_multiple_of(PAGE_SIZE) as u64).page()..Address(bytes.end as u64).page();
        runtime::call(Call::Ask(Question::UnmarkScratch(pages))).expect("any pages may be unmarked");
        MARKED.with(move |marked| marked.retain(|other| *other != block));
    }
}
