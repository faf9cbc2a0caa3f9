//! The last diff of each node that writes a plain page, by which racing stores to one byte have one winner everywhere.
//!
//! Atomic stores may race without a data race, and all threads must then read the same value after a barrier. Diffs of plain
//! pages are applied as they come, so two nodes would each end with the other's. A diff therefore leaves out the bytes that
//! another node's last diff has with a later stamp. A store that follows another is stamped later, and loses nothing.

use crate::NodeId;
use lockclock_memory::{Page, PageDiff, PageSet, Stamp};
use std::borrow::Cow;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Rivals(BTreeMap<(Page, NodeId), PageDiff>);

impl Rivals {
    pub fn note(&mut self, page: Page, writer: NodeId, diff: PageDiff) {
        self.0.insert((page, writer), diff);
    }

    pub fn last(&self, page: Page, writer: NodeId) -> Option<&PageDiff> {
        self.0.get(&(page, writer))
    }

    /// The greatest stamp that a diff of this page could lose to.
    pub fn latest(&self, page: Page) -> Stamp {
        self.of(page).map(PageDiff::latest).fold(Stamp::ZERO, Stamp::max)
    }

    fn of(&self, page: Page) -> impl Iterator<Item = &PageDiff> {
        self.0.range((page, NodeId(0))..(page.next(), NodeId(0))).map(|(_, diff)| diff)
    }

    /// Takes the bytes that have lost out of a diff.
    pub fn sift(&self, page: Page, diff: &mut Cow<PageDiff>) {
        for rival in self.of(page) {
            if rival.latest() > diff.latest() {
                diff.to_mut().drop_covered(rival);
            }
        }
    }

    pub fn forget(&mut self, pages: PageSet) {
        self.0.retain(|&(page, _), _| !pages.contains(page));
    }
}
