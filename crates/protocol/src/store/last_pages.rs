//! The pages of a lock's last release, and which of them a lazy grant still brings.
//!
//! What every section changes, such as a count or the head of a list, is what the next one needs first. To read it from the
//! home would hold that section up before it even knew which other page it wanted.

use lockclock_memory::{Changes, Clock, Page};
use smallvec::SmallVec;

/// Of a release that changes more pages, only the lowest are remembered.
const MOST_PAGES: u32 = u64::BITS;

/// This is only a hint. It is in no log, and two copies of a lock are equal whatever theirs say.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastPages {
    pages: SmallVec<[Page; 2]>,
    /// A bit for each, which is set unless the release that was noted before had left that page alone.
    recurring: u64,
}

impl PartialEq for LastPages {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl LastPages {
    /// Takes in some releases, of which the last has this clock.
    pub fn note(&mut self, changes: &Changes, clock: Clock) {
        let last = changes.iter().filter(|(_, diff)| diff.clock() == clock).map(|(page, _)| page);
        let before = std::mem::replace(&mut self.pages, last.take(MOST_PAGES as usize).collect());
        let recurs = |page| before.is_empty() || before.binary_search(page).is_ok();
        self.recurring = self.pages.iter().rev().fold(0, |bits, page| bits << 1 | u64::from(recurs(page)));
    }

    /// The recurring pages that fit into `room`, in order. Those with the fewest `bytes` are taken first.
    pub fn kept(&self, bytes: impl Fn(Page) -> usize, mut room: usize) -> SmallVec<[Page; 2]> {
        let recurring = self.pages.iter().enumerate().filter(|(index, _)| self.recurring >> index & 1 == 1);
        let mut pages: SmallVec<[_; 2]> = recurring.map(|(_, &page)| (bytes(page), page)).collect();
        pages.sort_unstable();
        let fitting = pages.into_iter().map_while(|(bytes, page)| {
            room = room.checked_sub(bytes)?;
            Some(page)
        });
        let mut kept: SmallVec<[Page; 2]> = fitting.collect();
        kept.sort_unstable();
        kept
    }
}
