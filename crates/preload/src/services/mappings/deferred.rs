//! Unmappings that were asked for within a section which its worker's death would discard. Like `free`, they wait for it.

use super::header::Header;
use super::pins;
use crate::base::commons;
use crate::base::context::{Flag, Solo, me};
use lockclock::runtime;
use std::ops::Range;

static WAITING: Solo<Vec<(usize, Range<usize>)>> = Solo::new();
static HAS_ANY: Flag = Flag::new();

/// Puts off the unmapping of a part of the mapping around `address`, if it must be.
pub(super) fn put_off(address: usize, part: &Range<usize>) -> bool {
    let must_wait = runtime::welcome().job.outlives(me()) && commons::is_in_programs_section();
    if must_wait {
        WAITING.with(|waiting| waiting.push((address, part.clone())));
        HAS_ANY.set(true);
    }
    must_wait
}

/// Makes those that need wait no longer.
pub fn after_call() {
    if HAS_ANY.get() && !commons::is_in_programs_section() {
        HAS_ANY.set(false);
        WAITING.with(std::mem::take).into_iter().for_each(|(address, part)| super::unmap_now(address, part));
    }
}

/// Makes those that concern pages which are about to be mapped again.
pub(super) fn before_reuse(pages: &Range<usize>) {
    let is_meant = |(_, part): &mut (usize, Range<usize>)| part.start < pages.end && pages.start < part.end;
    let due: Vec<_> = WAITING.with(|waiting| waiting.extract_if(.., is_meant).collect());
    due.into_iter().for_each(|(address, part)| super::unmap_now(address, part));
}

/// Drops the writable pins of mappings that only wait to be unmapped, for which the kernel would refuse `F_SEAL_WRITE`.
/// Their stores have been written back.
pub fn before_sealing() {
    if !HAS_ANY.get() || runtime::in_handler() {
        return;
    }
    let parts = WAITING.with(|waiting| Vec::from_iter(waiting.iter().map(|(_, part)| part.clone())));
    for header in parts.iter().filter_map(|part| Header::around(part.start)) {
        let has_writable_pin = header.file.is_pinned && header.twin_of(0..0).is_some();
        if has_writable_pin && header.locked(|header| header.is_left_by(&parts)) {
            pins::unpin(header.file.opener, header.name());
        }
    }
}
