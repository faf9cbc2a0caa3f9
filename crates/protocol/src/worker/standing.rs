//! Which pages stay open from one section to the next.
//!
//! Comparing a page with its twin costs a hundredth of closing it and faulting on it again. So a page that
//! section after section changes, such as one with the worker's own counters, is only compared in between.
//!
//! Each section then counts as writing it, and takes along its unpublished bytes. That is why a page which
//! changes only outside sections does not stand.

use lockclock_memory::Page;
use smallvec::SmallVec;

/// Pages that are watched at a time. While there are this many, others are not considered.
const WATCHED: usize = 16;
/// Changes after which a page stands open.
const CHANGES: u8 = 4;
/// Sections without a change after which it is forgotten.
const PATIENCE: u8 = 3;

struct Watched {
    page: Page,
    changes: u8,
    idle: u8,
}

#[derive(Default)]
pub(super) struct Standing(SmallVec<[Watched; WATCHED]>);

impl Standing {
    pub fn contains(&self, page: Page) -> bool {
        self.0.iter().any(|watched| watched.page == page && watched.changes >= CHANGES)
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.0.iter().filter(|watched| watched.changes >= CHANGES).map(|watched| watched.page)
    }

    /// Takes the pages that a section has changed.
    pub fn note(&mut self, changed: impl Iterator<Item = Page>) {
        self.0.iter_mut().for_each(|watched| watched.idle += 1);
        for page in changed.take(WATCHED) {
            if let Some(watched) = self.0.iter_mut().find(|watched| watched.page == page) {
                (watched.changes, watched.idle) = (watched.changes.saturating_add(1), 0);
            } else if self.0.len() < WATCHED {
                self.0.push(Watched { page, changes: 1, idle: 0 });
            }
        }
        self.0.retain(|watched| watched.idle <= PATIENCE);
    }
}
