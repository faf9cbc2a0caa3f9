//! Which pages stay open from one section to the next.
//!
//! Comparing a page with its twin costs a hundredth of closing it and faulting on it again. So a page that
//! section after section changes, such as one with the worker's own counters, is only compared in between.
//!
//! Each section then counts as writing it, and takes along its unpublished bytes. That is why a page which
//! changes only outside sections does not stand.
//!
//! A page to which sections store what is already there, such as a flag, shows that only by its faults. Once
//! it stands there are none, so it is trusted for a good while and must then prove itself again.

use crate::Limits;
use lockclock_memory::Page;
use smallvec::SmallVec;

/// Sections without a change after which it is forgotten.
const PATIENCE: u8 = 4;
/// The same, for a page that came to stand by a store that changed nothing.
const TRUST: u8 = 100;

struct Watched {
    page: Page,
    changes: u8,
    /// Sections that may still end without a change.
    patience: u8,
}

#[derive(Default)]
pub(super) struct Standing {
    watched: SmallVec<[Watched; Limits::USUAL.standing_pages]>,
    /// The pages on which the section in progress has faulted to store.
    stored: SmallVec<[Page; Limits::USUAL.standing_pages]>,
    most_pages: usize,
    changes_to_stand: u8,
}

impl Standing {
    pub fn new(limits: &Limits) -> Self {
        Self {
            most_pages: limits.standing_pages,
            changes_to_stand: limits.changes_to_stand,
            ..Self::default()
        }
    }

    pub fn contains(&self, page: Page) -> bool {
        self.watched.iter().any(|watched| watched.page == page && watched.changes >= self.changes_to_stand)
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.watched
            .iter()
            .filter(|watched| watched.changes >= self.changes_to_stand)
            .map(|watched| watched.page)
    }

    pub fn note_store(&mut self, page: Page) {
        if self.stored.len() < self.most_pages && !self.stored.contains(&page) {
            self.stored.push(page);
        }
    }

    /// Takes the pages that a section has changed.
    pub fn note(&mut self, changed: impl Iterator<Item = Page>) {
        self.watched.iter_mut().for_each(|watched| watched.patience -= 1);
        for page in changed.take(self.most_pages) {
            self.stored.retain(|stored| *stored != page);
            self.count(page, PATIENCE);
        }
        while let Some(page) = self.stored.pop() {
            self.count(page, TRUST);
        }
        self.watched.retain(|watched| watched.patience > 0);
    }

    /// `patience` is what the page gets if it now stands.
    fn count(&mut self, page: Page, patience: u8) {
        if let Some(watched) = self.watched.iter_mut().find(|watched| watched.page == page) {
            watched.changes = watched.changes.saturating_add(1);
            watched.patience = if watched.changes >= self.changes_to_stand { patience } else { PATIENCE };
        } else if self.watched.len() < self.most_pages {
            self.watched.push(Watched { page, changes: 1, patience: PATIENCE });
        }
    }
}
