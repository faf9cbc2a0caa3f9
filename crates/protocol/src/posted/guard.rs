//! Stops a [reading section](super::Arbiter) before it loads a byte that has an update which it would miss.
//!
//! Each instruction that loads is given a *window*, within which it need not ask again. A window has no byte of a page that the section
//! updates, unless that page is [attended](Log::attend). So every update that could fall into one is [noted](Guard::note_target) first.

use super::{Extent, Log};
use lockclock_memory::{Address, PAGE_SIZE};
use rangemap::RangeSet;
use std::ops::Range;

/// That of one section.
pub struct Guard {
    /// What other sections update.
    others: RangeSet<u64>,
    /// The pages that it updates itself.
    pages: RangeSet<u64>,
}

/// The longest range around `bytes` that has nothing of a set.
fn gap_around(set: &RangeSet<u64>, bytes: &Range<u64>) -> Option<Range<u64>> {
    let start = set.overlapping(0..bytes.end).next_back().map_or(0, |it| it.end);
    let end = set.overlapping(bytes.start..u64::MAX).next().map_or(u64::MAX, |it| it.start);
    (start <= bytes.start).then_some(start..end)
}

impl Guard {
    /// For a section whose permit names these targets.
    pub fn new(others: &Extent) -> Self {
        Self { others: others.ranges().collect(), pages: RangeSet::new() }
    }

    /// The window for a load of these bytes, unless it must not be made. `section` has all of its updates so far.
    pub fn window(&self, bytes: Range<u64>, section: &mut Log) -> Option<Range<u64>> {
        let free = gap_around(&self.others, &Some(bytes.clone()).filter(|it| !it.is_empty())?)?;
        if let Some(gap) = gap_around(&self.pages, &bytes) {
            return Some(gap.start.max(free.start)..gap.end.min(free.end));
        }
        [bytes.start, bytes.end - 1].into_iter().for_each(|byte| section.attend(Address(byte).page()));
        (!bytes.clone().any(|byte| section.updates(Address(byte)))).then_some(bytes)
    }

    /// Takes an update within one page that is not [taken freely](Log::takes_freely). Windows that have any of the bytes it gives must go.
    pub fn note_target(&mut self, bytes: Range<u64>) -> Range<u64> {
        if self.pages.contains(&bytes.start) {
            return bytes;
        }
        let start = Address(bytes.start).page().start().0;
        self.pages.insert(start..start + PAGE_SIZE as u64);
        start..start + PAGE_SIZE as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;
    use crate::posted::{Kind, Update};
    use lockclock_memory::Operation;

    #[test]
    fn a_window_has_no_target_and_no_page_whose_updates_go_unnoted() {
        let (mut guard, section) =
            (Guard::new(&std::iter::once(100..200).collect()), &mut Log::new(Limits::USUAL));
        assert_eq!(guard.window(196..204, section), None);
        assert_eq!(guard.window(200..208, section), Some(200..u64::MAX));

        let (address, kind) = (Address(8200), Kind::new(Operation::Add, 8, Default::default()));
        assert_eq!(guard.note_target(8200..8208), 8192..12288);
        section.post(&Update { address, kind, operand: 1, is_associative: false });
        assert!(guard.window(200..208, section) == Some(200..8192) && section.takes_freely(address.page()));
        assert_eq!(guard.window(8184..8200, section), Some(8184..8200));
        assert!(guard.window(8207..8208, section).is_none() && !section.takes_freely(address.page()));
        assert_eq!(guard.note_target(8192..8200), 8192..8200);
    }
}
