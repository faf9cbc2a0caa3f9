//! The pages of a lock's last release, and which of them a lazy grant still brings.
//!
//! What every section changes, such as a count or the head of a list, is what the next one needs first. To read it from the
//! home would hold that section up before it even knew which other page it wanted.

use lockclock_memory::{Changes, Clock, Page};
use smallvec::SmallVec;

/// Of a release that changes more pages, only the lowest are remembered.
const MOST_PAGES: u32 = u64::BITS;
/// The most that a token names.
pub(crate) const MOST_USUAL_PAGES: usize = 48;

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

    /// Takes another node's word on which pages recur. Its own stay, in case that node's sections happened to leave one alone.
    pub fn adopt(&mut self, usual: &[Page]) {
        let own = std::mem::replace(&mut self.pages, usual.into());
        self.pages.extend(own.into_iter().filter(|page| !usual.contains(page)));
        self.pages.truncate(MOST_PAGES as usize);
        self.pages.sort_unstable();
        self.recurring =
            self.pages.iter().rev().fold(0, |bits, it| bits << 1 | u64::from(usual.contains(it)));
    }

    fn recurring(&self) -> impl Iterator<Item = Page> {
        self.pages.iter().enumerate().filter(|(index, _)| self.recurring >> index & 1 == 1).map(|it| *it.1)
    }

    /// The pages that the next section will probably change, if the last changed several. A lone one needs no foretelling.
    pub fn usual(&self) -> SmallVec<[Page; 2]> {
        self.recurring().take(if self.pages.len() > 1 { MOST_USUAL_PAGES } else { 0 }).collect()
    }

    /// The recurring pages that fit into `room`, in order. Those with the fewest `bytes` are taken first.
    pub fn kept(&self, bytes: impl Fn(Page) -> usize, mut room: usize) -> SmallVec<[Page; 2]> {
        let mut pages: SmallVec<[_; 2]> = self.recurring().map(|page| (bytes(page), page)).collect();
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
