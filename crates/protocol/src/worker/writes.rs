//! The bytes that a worker has written and not yet sent, and the locks that they are bound to.
//!
//! They stay in the worker until a release or a publication, so a worker that dies takes them with it.

use crate::LockId;
use lockclock_memory::{Block, Changes, EncodedDiff, Page, PageDiff, PageSet, Stamp};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A lock that is held.
pub(super) struct Section {
    pub lock: LockId,
    pub publishing: bool,
    changes: Changes,
    /// Something was written while this was the innermost section, and no release has saved it.
    has_unsaved: bool,
    /// Unpublished bytes that go with the changes.
    luggage: Changes,
}

struct Unpublished {
    diff: PageDiff,
    /// How far each lock has already carried these bytes.
    carried: BTreeMap<LockId, Stamp>,
    /// How far they have been sent ahead.
    sent: Stamp,
}

impl Unpublished {
    fn has_unsent(&self) -> bool {
        self.diff.latest() > self.sent
    }

    fn unsent(&self) -> Cow<'_, PageDiff> {
        if self.sent == Stamp::ZERO {
            Cow::Borrowed(&self.diff)
        } else {
            Cow::Owned(self.diff.stamped_after(self.sent))
        }
    }

    fn into_unsent(self) -> PageDiff {
        if self.sent == Stamp::ZERO { self.diff } else { self.diff.stamped_after(self.sent) }
    }
}

#[derive(Default)]
pub(super) struct Writes {
    pub sections: Vec<Section>,
    unpublished: BTreeMap<Page, Unpublished>,
}

impl Writes {
    pub fn section(&mut self, lock: LockId) -> Option<&mut Section> {
        self.sections.iter_mut().find(|section| section.lock == lock)
    }

    pub fn enter(&mut self, lock: LockId, publishing: bool) {
        self.sections.push(Section {
            lock,
            publishing,
            changes: Changes::default(),
            has_unsaved: false,
            luggage: Changes::default(),
        });
    }

    pub fn leave(&mut self, lock: LockId) {
        self.sections.retain(|section| section.lock != lock);
    }

    /// Binds a compared page's changes to every lock held, or to none.
    ///
    /// A twin cannot see a store of the value that was already there. If the worker put that value there
    /// itself, unlocked, nobody else has it; so a section takes along the page's unpublished bytes.
    pub fn bind(&mut self, page: Page, diff: PageDiff) {
        let Some(innermost) = self.sections.last_mut() else { return self.keep_unpublished(page, diff) };
        innermost.has_unsaved |= !diff.is_empty();
        for section in &mut self.sections {
            section.changes.add(page, &diff);
            if let Some(own) = self.unpublished.get_mut(&page) {
                let carried = own.carried.insert(section.lock, own.diff.latest()).unwrap_or_default();
                section.luggage.absorb(page, own.diff.stamped_after(carried));
            }
        }
    }

    fn keep_unpublished(&mut self, page: Page, diff: PageDiff) {
        if diff.is_empty() {
            return;
        }
        match self.unpublished.get_mut(&page) {
            Some(own) => _ = own.diff.merge(&diff),
            None => {
                _ = self
                    .unpublished
                    .insert(page, Unpublished { diff, carried: BTreeMap::new(), sent: Stamp::ZERO })
            }
        }
    }

    /// The outermost lock with unsaved writes that were made before `inner` was taken. A release of that lock
    /// saves every unsaved write, since all later ones are bound to it as well.
    pub fn unsaved_outside(&self, inner: LockId) -> Option<LockId> {
        let mut outer = self.sections.iter().take_while(|section| section.lock != inner);
        outer.find(|section| section.has_unsaved).map(|section| section.lock)
    }

    /// Takes what a release of `lock` saves.
    ///
    /// That includes the other open sections' bytes in each word that it changes: if they are then
    /// discarded, a counter is not left with one byte from each of two values.
    pub fn take_section(&mut self, lock: LockId) -> Changes {
        for within in self.sections.iter_mut().skip_while(|section| section.lock != lock) {
            within.has_unsaved = false;
        }
        let section = self.section(lock).expect("the lock is held");
        let (mut changes, luggage) =
            (std::mem::take(&mut section.changes), std::mem::take(&mut section.luggage));
        let mut completions = Changes::default();
        for other in self.sections.iter().filter(|other| !other.changes.is_empty()) {
            for (page, diff) in changes.iter() {
                if let Some(outer) = other.changes.get(page) {
                    completions.add(page, &outer.in_words_of(diff));
                }
            }
        }
        planted::bug!(TornWord => let completions = Changes::default());
        changes.extend(completions.into_iter().chain(luggage));
        changes
    }

    pub fn has_unpublished(&self) -> bool {
        !self.unpublished.is_empty()
    }

    /// Takes the next part of a publication.
    pub fn take_unpublished(&mut self, part_pages: usize) -> Changes {
        let pages = std::iter::from_fn(|| self.unpublished.pop_first());
        let unsent = pages.filter(|(_, own)| own.has_unsent());
        unsent.take(part_pages).map(|(page, own)| (page, own.into_unsent())).collect()
    }

    /// The first block from this one on that has unpublished bytes.
    pub fn first_unpublished(&self, from: Block) -> Option<Block> {
        self.unpublished.range(from.start()..).next().map(|(page, _)| page.block())
    }

    /// The pages of a block with unpublished bytes that have not been sent ahead.
    pub fn unsent(&self, block: Block) -> PageSet {
        let pages = self.unpublished.range(block.start()..block.next().start());
        pages.filter(|(_, own)| own.has_unsent()).map(|(&page, _)| page).collect()
    }

    /// Gives those bytes to be sent ahead. Until their publication, a section must still take them along.
    pub fn pack_unsent(&mut self, block: Block) -> EncodedDiff {
        let pages = block.start()..block.next().start();
        let unsent: Vec<_> =
            self.unpublished.range(pages.clone()).map(|(&page, own)| (page, own.unsent())).collect();
        let encoded_diff = EncodedDiff::of(unsent.iter().map(|(page, diff)| (*page, &**diff)));
        self.unpublished.range_mut(pages).for_each(|(_, own)| own.sent = own.diff.latest());
        encoded_diff
    }

    /// A block's unpublished bytes have all been sent, and their publication has begun.
    pub fn forget(&mut self, block: Block) {
        self.unpublished.extract_if(block.start()..block.next().start(), |_, _| true).for_each(drop);
    }

    /// The worker's unsent bytes on a page, if it has any.
    pub fn on(&self, page: Page) -> Option<PageDiff> {
        let bound = self.sections.iter().filter_map(|section| section.changes.get(page));
        let mut diffs = bound.chain(self.unpublished.get(&page).map(|own| &own.diff));
        let mut all = diffs.next()?.clone();
        diffs.for_each(|diff| _ = all.merge(diff));
        Some(all)
    }

    /// Forgets unpublished bytes that have since been overwritten by writes which the node has.
    pub fn drop_superseded(&mut self, page: Page, shown: &PageDiff) {
        let Some(own) = self.unpublished.get_mut(&page) else { return };
        own.diff.drop_superseded(shown);
        if own.diff.is_empty() {
            self.unpublished.remove(&page);
        }
    }

    /// The earliest stamp of any unsent byte.
    pub fn oldest(&self) -> Option<Stamp> {
        let bound = self
            .sections
            .iter()
            .flat_map(|section| [&section.changes, &section.luggage])
            .filter_map(Changes::oldest);
        bound.chain(self.unpublished.values().filter_map(|own| own.diff.oldest())).min()
    }
}
