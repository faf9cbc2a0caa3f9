//! Unmappings that were asked for within a section which its worker's death would discard. Like `free`, they wait for it.

use super::blocks::Block;
use super::runs::clamp;
use super::windows::{self, Window, may_fill};
use super::{files, kept};
use crate::base::context::{Flag, Solo, me};
use crate::base::{commons, layout};
use crate::remote;
use lockclock::runtime;
use std::ops::Range;

static WAITING: Solo<Vec<Range<usize>>> = Solo::new();
static HAS_ANY: Flag = Flag::new();

/// Unmaps a part whose stores have been written back, now or once the section has ended.
pub(super) fn unmap(part: Range<usize>) {
    let may_be_discarded = runtime::welcome().job.outlives(me()) && commons::is_in_programs_section();
    if may_be_discarded || layout::is_windows(part.start) && !may_fill() {
        WAITING.with(|waiting| waiting.push(part));
        HAS_ANY.set(true);
    } else {
        unmap_now(part);
    }
}

fn unmap_now(part: Range<usize>) {
    match Block::around(part.start) {
        Some(block) => block.unmap(&part),
        None => files::unmap(&part),
    }
}

/// Makes those that need wait no longer.
pub fn after_call() {
    if HAS_ANY.get() && !commons::is_in_programs_section() {
        HAS_ANY.set(false);
        WAITING.with(std::mem::take).into_iter().for_each(unmap_now);
    }
}

/// Makes those that concern pages which are about to be mapped again.
pub(super) fn before_reuse(pages: &Range<usize>) {
    let is_meant = |part: &mut Range<usize>| !clamp(part, pages).is_empty();
    let due: Vec<_> = WAITING.with(|waiting| waiting.extract_if(.., is_meant).collect());
    due.into_iter().for_each(unmap_now);
}

/// Lets a `memfd` be given `F_SEAL_WRITE` if its mappings only wait to be unmapped. Their stores have been written back.
pub fn before_sealing() {
    if !HAS_ANY.get() || runtime::in_handler() {
        return;
    }
    let parts = WAITING.with(|waiting| waiting.clone());
    for listed in parts.iter().filter_map(|part| windows::around(part.start)) {
        let leaving: usize = parts.iter().map(|part| clamp(part, &listed.range()).len()).sum();
        let keeper = Window::of(&listed).locked(|it| it.state.kept.filter(|_| leaving >= it.runs.lengths()));
        keeper.inspect(|holder| _ = remote::try_ask(holder.worker, kept::allow_sealing, listed.start));
    }
}
