//! The data races that a node can prove as it merges, under `release`. [The home](crate::page::home) proves others.
//!
//! Why it is safe. Whatever orders one store before another first publishes it, and the later one is made only on a copy that has
//! it. So each of these shows two stores that nothing orders, and they race if they give a byte different values.
//!
//! - *Buried.* Another node's bytes arrive, where a worker here has stored and no publication has yet looked.
//! - *Crossed.* They arrive while their sender has yet to answer this node's own update.
//! - *Unseen.* A writer whose copy is out of date tells the owner what its diff was written over, and the owner has something else.
//!   The owner has every store that such a copy has, unless that came from a third node, which may have died or been overtaken.
//!   It has no store that followed the diff, unless a mesh has let that [overtake](super::update) it. Such a diff proves nothing.

use super::block::CachedBlock;
use super::in_flight::InFlight;
use super::state::State::{Owned, Shared};
use crate::NodeId;
use crate::context::Context;
use crate::wire::Beneath;
use lockclock_memory::{Changes, EncodedDiff, Image, PAGE_SIZE, Page, PageBytes, PageDiff, PageSet, Stamp};

/// What diffs were written over may add one part in so many to the bytes that a node publishes, after the first so many.
const BENEATH_SHARE: u64 = 128;
const FREE_BYTES: u64 = 16 << 10;

/// What one publication of a block was written over, on those pages for which the node can afford to say.
#[derive(Default)]
pub(super) struct Overwritten {
    pages: PageSet,
    words: Changes,
}

impl Overwritten {
    /// Zeroes cost nothing, so arrays that start as zeroes are always covered.
    pub fn add(&mut self, page: Page, diff: &PageDiff, twin: &PageBytes, cx: &mut Context) {
        if *twin != [0; PAGE_SIZE] {
            let (published, spent) = (cx.counters.published_bytes, cx.counters.overwritten_bytes);
            if spent + diff.len() as u64 > FREE_BYTES + published / BENEATH_SHARE {
                return;
            }
            let words = diff.words_beneath(twin);
            cx.counters.overwritten_bytes += words.len() as u64;
            self.words.absorb(page, words);
        }
        self.pages |= PageSet::of(page);
    }

    /// The part for the owner of these pages.
    pub fn of(&self, owned: PageSet) -> Option<Box<Beneath>> {
        let pages = self.pages & owned;
        let words = || EncodedDiff::of(self.words.iter().filter(|&(page, _)| pages.contains(page)));
        (!pages.is_empty()).then(|| Box::new(Beneath { pages, words: words() }))
    }

    /// The same at that owner.
    pub fn from(beneath: Option<&Beneath>) -> Self {
        let mut overwritten = Self::default();
        if let Some(Beneath { pages, words }) = beneath {
            overwritten.pages = *pages;
            words.for_each(|page, diff| overwritten.words.add(page, diff));
        }
        overwritten
    }
}

/// Looks for stores that `news` is about to bury, on a page that was `twin` when it was last compared.
pub(super) fn find_buried(page: Page, news: &PageDiff, twin: &PageBytes, cx: &mut Context) {
    planted::bug!(BuriedStoreUnseen => return);
    if !news.is_empty() && cx.races.are_sought_on(page) {
        let clash = news.clash_with_stores(twin, &cx.image.busy_page(page));
        cx.note_clash(page, clash);
    }
}

impl CachedBlock {
    /// The pages whose owners can find races from what their diffs were written over.
    pub(super) fn written_unseeing(&self) -> PageSet {
        planted::bug!(HearsayTakenForProof => return self.admissions.pages());
        self.admissions.pages() & !self.states[Shared] & !self.hearsay
    }

    /// The latest stamp that the diff of a homed page was written over, if its home can find races from that.
    pub(super) fn latest_beneath(&self, page: Page, diff: &PageDiff, cx: &Context) -> Option<Stamp> {
        let is_known = !self.unstamped.contains(page);
        planted::bug!(ProvisionalStampsTakenForProof => let is_known = true);
        let latest = || self.frames.get(&page).map_or(Stamp::ZERO, |frame| frame.bytes.latest_beneath(diff));
        (is_known && cx.races.are_sought_on(page)).then(latest)
    }

    /// Looks for races with a diff that has come `from` another node, and has yet to be merged.
    pub(super) fn find_crossed_and_unseen(
        &self,
        (from, page, diff): (NodeId, Page, &PageDiff),
        overwritten: &Overwritten,
        in_flight: &InFlight,
        cx: &mut Context,
    ) {
        if let Some(own) = self.rivals.last(page, cx.me).filter(|_| cx.races.are_sought_on(page)) {
            let has_crossed = in_flight.is_unanswered(page.block(), from, own.latest());
            planted::bug!(CrossedUpdatesUnseen => let has_crossed = false);
            planted::bug!(AnsweredUpdateCrossed => let has_crossed = true);
            if has_crossed {
                cx.note_clash(page, diff.clash(own));
            }
        }
        planted::bug!(OverwrittenWordsUnread => return);
        if (overwritten.pages & self.states[Owned]).contains(page) && cx.races.are_sought_on(page) {
            let (nothing, now) = (PageDiff::default(), cx.image.busy_page(page));
            let words = overwritten.words.get(page).unwrap_or(&nothing);
            cx.note_clash(page, diff.clash(&diff.changed_beneath(words, &now, self.rivals.latest(page))));
        }
    }
}
