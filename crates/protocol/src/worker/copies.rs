//! A worker's private copies of pages, each with a twin.
//!
//! A section writes only such copies, so that its writes can be bound to its locks, and are never seen if it dies.
//! Comparing a copy with its twin costs a fraction of making it again. So a few copies stay from one section to the
//! next, and are brought up to date from the image at each synchronisation. A worker that goes quickly from section to
//! section also writes copies in between, since an open page would have to be closed and opened again each time.

use crate::Limits;
use crate::types::call::Memory;
use lockclock_memory::{BLOCK_PAGES, Block, Page, PageBytes, PageDiff, PageSet, Stamp};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// The most unlocks and publications that a copy outlasts without a change. It earns one with each change.
const MOST_PATIENCE: u8 = 8;
/// The same for a copy whose first store changed nothing. More such stores cannot be seen, and each would cost a fault.
const SILENT_PATIENCE: u8 = 32;
/// The same if the last such copy was of that page too.
const REPEATED_PATIENCE: u8 = u8::MAX;
/// The same for one that was made for a store between two sections. Such stores often change nothing, as when a buffer
/// is cleared, and opening the page for each would cost more than so many comparisons.
const UNLOCKED_PATIENCE: u8 = 16;
/// After so many copies in a row that only one section changed, a first change earns no patience.
const MOST_DISAPPOINTMENTS: usize = 8;

struct Copy {
    twin: Box<PageBytes>,
    /// Sections that have changed it.
    changes: u8,
    patience: u8,
    /// Unlocks and publications since it last changed.
    quiet: u8,
    /// It was made for a load.
    is_for_load: bool,
    /// It was made for a store in a section, and has not aged since.
    is_for_store: bool,
}

/// A copy that is no longer worth keeping.
pub(super) struct Idle {
    pub page: Page,
    /// It was made for a load, and no section changed it.
    pub was_only_read: bool,
}

#[derive(Default)]
pub(super) struct Copies {
    copies: BTreeMap<Page, Copy>,
    /// Those that were made from bypasses. They are few.
    bypasses: BTreeSet<Page>,
    /// Faults outside sections since the last acquire, unless a publication has come since.
    faults: Option<usize>,
    /// The same between the last two acquires.
    earlier_faults: Option<usize>,
    /// The last copies to go, as far back as only one section changed each and none has been wanted again.
    disappointments: VecDeque<Page>,
    /// The last copy whose first store changed nothing.
    last_silent: Option<Page>,
}

impl Copies {
    pub fn len(&self) -> usize {
        self.copies.len()
    }

    pub fn has(&self, page: Page) -> bool {
        self.copies.contains_key(&page)
    }

    pub fn iter(&self) -> impl Iterator<Item = Page> {
        self.copies.keys().copied()
    }

    pub fn pages(&self) -> Vec<Page> {
        self.iter().collect()
    }

    pub fn within(&self, pages: Range<Page>) -> impl Iterator<Item = Page> {
        self.copies.range(pages).map(|(&page, _)| page)
    }

    pub fn in_block(&self, block: Block) -> PageSet {
        self.within(block.start()..block.next().start()).collect()
    }

    /// How many pages to copy for a store to `page`: twice as many as lie just below it, since a twin that is not
    /// needed costs less than a fault.
    pub fn write_ahead(&self, page: Page) -> u32 {
        let below = self.copies.range(..page).rev().zip(1..=BLOCK_PAGES);
        let run =
            below.take_while(|&((other, copy), distance)| other.0 + distance == page.0 && copy.changes == 0);
        (2 * run.count() as u32).max(1)
    }

    pub fn note_bypass(&mut self, page: Page) {
        self.bypasses.insert(page);
    }

    pub fn bypasses(&self) -> impl Iterator<Item = Page> {
        self.bypasses.iter().copied()
    }

    /// A section begins.
    pub fn end_interval(&mut self) {
        self.earlier_faults = self.faults.replace(0);
    }

    pub fn note_publication(&mut self) {
        self.faults = None;
        self.copies.values_mut().for_each(|copy| copy.patience = copy.patience.min(copy.changes));
    }

    pub fn note_fault(&mut self, in_section: bool) {
        self.faults = self.faults.map(|faults| faults + usize::from(!in_section));
    }

    /// Whether a store outside any section will probably be one of a few before the next.
    pub fn suit_unlocked_store(&self, limits: &Limits) -> bool {
        let most = limits.copies_between_sections;
        self.faults.is_some_and(|faults| faults < most)
            && self.earlier_faults.is_some_and(|faults| faults <= most)
    }

    /// This copy has been made for a store, in a section or between two.
    pub fn note_store(&mut self, page: Page, in_section: bool) {
        let Some(copy) = self.copies.get_mut(&page) else { return };
        if in_section { copy.is_for_store = true } else { copy.patience = UNLOCKED_PATIENCE }
    }

    /// Takes twins of consecutive absent pages, which are about to become copies.
    pub fn add(&mut self, first: Page, pages: &[PageBytes], is_for_load: bool) {
        for (page, bytes) in (first.0..).map(Page).zip(pages) {
            if self.disappointments.contains(&page) {
                self.disappointments.clear();
            }
            let twin = Box::new(*bytes);
            let copy = Copy { twin, changes: 0, patience: 0, quiet: 0, is_for_load, is_for_store: false };
            self.copies.insert(page, copy);
        }
    }

    /// Gives what the program has changed in a copy since the last comparison. If it has, `before` is shown the old twin.
    pub fn compare(
        &mut self,
        page: Page,
        stamp: Stamp,
        in_section: bool,
        before: impl FnOnce(&PageBytes),
        memory: &impl Memory,
    ) -> PageDiff {
        let copy = self.copies.get_mut(&page).expect("the page is a copy");
        let diff = PageDiff::diff(&copy.twin, memory.bytes(page), stamp);
        if !diff.is_empty() {
            before(&copy.twin);
            copy.quiet = 0;
        }
        diff.write_to(&mut copy.twin);
        if (in_section || self.faults.is_some()) && !diff.is_empty() {
            copy.changes = copy.changes.saturating_add(1);
            if copy.changes > 1 {
                self.disappointments.clear();
            }
            if self.disappointments.len() < MOST_DISAPPOINTMENTS {
                copy.patience = copy.patience.max(copy.changes.min(MOST_PATIENCE));
            }
        }
        diff
    }

    pub fn twin(&self, page: Page) -> Option<&PageBytes> {
        self.copies.get(&page).map(|copy| &*copy.twin)
    }

    pub fn has_changed(&self, page: Page, memory: &impl Memory) -> bool {
        self.twin(page).is_some_and(|twin| twin != memory.bytes(page))
    }

    /// What comparing each copy would give.
    pub fn changes(&self, memory: &impl Memory) -> impl Iterator<Item = (Page, PageDiff)> {
        let changes = |page, copy: &Copy| PageDiff::diff(&copy.twin, memory.bytes(page), Stamp::ZERO);
        self.copies.iter().map(move |(&page, copy)| (page, changes(page, copy)))
    }

    /// Takes into a copy the bytes in which `fresh` differs from its twin. What the program has stored since the last
    /// comparison stays.
    pub fn refresh(&mut self, page: Page, fresh: &PageBytes, memory: &mut impl Memory) {
        let twin = &mut self.copies.get_mut(&page).expect("the page is a copy").twin;
        if **twin != *fresh {
            memory.patch(page, &PageDiff::diff(twin, fresh, Stamp::ZERO));
            twin.copy_from_slice(fresh);
        }
    }

    /// Ages the copies by one unlock or publication, and gives those that should go. They have just been compared.
    ///
    /// A page that is not shareable needs a copy even for a load, so a few of those always stay. But each library may have one, and
    /// an interpreter that has loaded hundreds would compare and refresh them all at every barrier.
    pub fn age(&mut self, limits: &Limits, is_shareable: impl Fn(Page) -> bool) -> Vec<Idle> {
        let (mut idle, mut kept, mut unshareable) = (Vec::new(), 0, 0);
        for (&page, copy) in &mut self.copies {
            if !is_shareable(page) {
                (copy.quiet, unshareable) = (copy.quiet.saturating_add(1), unshareable + 1);
                if unshareable > limits.unshareable_copies && copy.quiet >= limits.unshareable_patience {
                    idle.push(Idle { page, was_only_read: false });
                }
                continue;
            }
            if std::mem::take(&mut copy.is_for_store) && copy.changes == 0 {
                let is_repeated = self.last_silent.replace(page) == Some(page);
                copy.patience = if is_repeated { REPEATED_PATIENCE } else { SILENT_PATIENCE };
            }
            if copy.patience > 0 && kept < limits.kept_copies {
                (copy.patience, kept) = (copy.patience - 1, kept + 1);
            } else {
                idle.push(Idle { page, was_only_read: copy.is_for_load && copy.changes == 0 });
            }
        }
        idle
    }

    /// Drops a copy that has just been compared. Its memory is the caller's to discard.
    pub fn remove(&mut self, page: Page) {
        let copy = self.copies.remove(&page).expect("the page is a copy");
        self.bypasses.remove(&page);
        if copy.changes == 1 {
            self.disappointments.truncate(MOST_DISAPPOINTMENTS - 1);
            self.disappointments.push_front(page);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::PAGE_SIZE;

    #[test]
    fn only_a_few_idle_copies_of_unshareable_pages_stay() {
        const LIBRARIES: usize = 200;
        let (limits, mut copies) = (Limits::USUAL, Copies::default());
        copies.add(Page(1), &vec![[0; PAGE_SIZE]; LIBRARIES], true);
        for _ in 1..limits.unshareable_patience {
            assert!(copies.age(&limits, |_| false).is_empty());
        }
        assert_eq!(copies.age(&limits, |_| false).len(), LIBRARIES - limits.unshareable_copies);
    }
}
