//! Where stores are ordered, a page has one writer at a time.
//!
//! Two atomic stores to one word may race. Each is a plain move, and a diff has only the bytes that it changed, so merging two
//! would give a value that nobody stored. Nor can a word be taken whole, since its bytes may have different writers.
//!
//! Why it is safe. A copy is *guarded* against stores unless the worker has its page exclusively. A worker cedes its pages only once it
//! has shown its stores to all, and the answer that grants a page brings it up to date. So each store is made on top of all earlier
//! ones to its page, and no two diffs of a page are ever concurrent. The exception is a store that the runtime calls *exempt*.
//!
//! A page that it has *alone* can be read by no other worker until then either, so outside sections it stores to that in the image.

use super::Worker;
use crate::types::call::{Call, Memory, Refusal};
use crate::wire::Wish;
use crate::wire::request::{Done, Request};
use lockclock_memory::{Address, Block, Page, PageMap, PageSet};

/// The most pages that are asked for beyond those that are needed.
const MOST_AHEAD: u64 = 255;

#[derive(Default)]
pub(super) struct Exclusive {
    pages: PageMap,
    /// Those of them that it has alone, and whether it has opened any since it last published.
    alone: PageMap,
    pub has_opened: bool,
    /// The page of the last store for which it asked.
    latest: Option<Page>,
    is_exempt: bool,
    /// The pages that it has ceded since the program last synchronised.
    ceded: PageMap,
    regained: usize,
}

impl Exclusive {
    /// The pages of a block that the worker may store to in the image.
    pub fn may_open(&self, is_ordered: bool, block: Block) -> PageSet {
        if is_ordered { self.alone.of(block) } else { PageSet::ALL }
    }
}

impl Worker {
    /// Whether it has any page exclusively.
    pub fn has_exclusive_pages(&self) -> bool {
        !self.exclusive.pages.is_empty()
    }

    /// How often since it last ceded it has had to ask for a page again, though the program has not synchronised since it had that.
    pub fn regained(&self) -> usize {
        self.exclusive.regained
    }

    pub(super) fn note_call(&mut self, call: &Call) {
        if !matches!(
            call,
            Call::Touch { .. } | Call::Alive(_) | Call::Publish | Call::Show | Call::PublishAroundSections
        ) {
            self.exclusive.ceded = PageMap::default();
        }
    }

    /// Says whether the next call may make copies writable without having their pages. They stay so until [`Self::guard_copies`].
    pub fn set_exempt(&mut self, is_exempt: bool) {
        self.exclusive.is_exempt = is_exempt;
    }

    /// Guards the copies of all pages that it does not have exclusively.
    pub fn guard_copies(&self, memory: &mut impl Memory) {
        let others = self.copies.iter().filter(|&page| !self.exclusive.pages.contains(page));
        others.for_each(|page| memory.guard(page, true));
    }

    /// Gives up its exclusive pages, between calls. The request is for the node. If it `is_retiring`, all its later stores are exempt.
    pub fn cede(&mut self, is_retiring: bool, memory: &mut impl Memory) -> Request {
        self.exclusive.ceded.add(std::mem::take(&mut self.exclusive.pages).blocks());
        self.exclusive.regained = 0;
        self.close_alone(memory);
        if !is_retiring {
            self.guard_copies(memory);
        }
        Request::Cede
    }

    pub(super) fn may_store_to(&self, page: Page) -> bool {
        !self.keeps_stores_private || self.exclusive.is_exempt || self.exclusive.pages.contains(page)
    }

    /// Lets it store as if its stores were not ordered, until it is to [keep them private](Self::keep_stores_private) again. It has ceded.
    pub fn stop_keeping_private(&mut self, memory: &mut impl Memory) {
        self.keeps_stores_private = false;
        self.copies.iter().for_each(|page| memory.guard(page, false));
    }

    /// Whether it has more copies than outlast a publication. Stores that change nothing make those too.
    pub fn has_many_copies(&self) -> bool {
        self.copies.len() > 2 * self.limits.kept_copies
    }

    /// The pages that a publication would change. With many copies it names all that it has exclusively, so that it can come to have them alone.
    pub fn privately_stored(&self, memory: &impl Memory) -> PageMap {
        let is_many = self.has_many_copies();
        let is_named = |&page: &Page| {
            is_many && self.exclusive.pages.contains(page) || self.copies.has_changed(page, memory)
        };
        self.copies.iter().filter(is_named).chain(self.writes.pages()).collect()
    }

    /// Has all further stores go to copies, so that the next publication leaves none in the image.
    pub fn close_alone(&mut self, memory: &mut impl Memory) {
        if !std::mem::take(&mut self.exclusive.alone).is_empty() {
            self.close(memory);
        }
    }

    /// Asks for the page of a store, and for twice as many beyond it as the worker has just below it.
    pub(super) fn ask_exclusively(&mut self, at: Address) -> Request {
        let page = *self.exclusive.latest.insert(at.page());
        let below = (0..page.0).rev().take_while(|&other| self.exclusive.pages.contains(Page(other)));
        let ahead = (2 * below.take(MOST_AHEAD as usize).count() as u64).min(MOST_AHEAD);
        Request::Exclusive(Wish { page, ahead: ahead as u8 })
    }

    /// Takes the answer to that. After a refusal the worker must cede what it has, and touch the page again.
    pub(super) fn take_exclusive(&mut self, done: &Done, memory: &mut impl Memory) {
        if done.outcome == Err(Refusal::Busy) {
            self.steps.clear();
            // A neighbour may have had it alone meanwhile.
            self.exclusive
                .latest
                .filter(|&page| self.copies.has(page))
                .inspect(|&page| self.refresh_copy(page, memory));
        } else if self.exclusive.latest.is_some_and(|page| self.exclusive.ceded.contains(page)) {
            self.exclusive.regained += 1;
        }
        self.exclusive.pages.add(done.exclusive.blocks());
        self.exclusive.alone.add(done.alone.blocks());
        if !done.alone.is_empty() {
            self.mappings.open_widely();
        }
        let copies =
            done.exclusive.blocks().flat_map(|(block, it)| block.pages(it & self.copies.in_block(block)));
        for page in Vec::from_iter(copies) {
            memory.guard(page, false);
            self.refresh_copy(page, memory);
        }
    }
}
