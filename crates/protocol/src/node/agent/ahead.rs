//! Fetching the pages of a lock's sections ahead of their faults.

use super::Agent;
use crate::context::Context;
use crate::lock::Wanted;
use crate::page::{Fault, Miss, MissCause};
use crate::wire::request::Done;
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, PageSet};

impl Agent {
    /// Brings a busy lock's working set up to date, if workers here want that lock.
    pub(super) fn fetch_ahead(&mut self, lock: LockId, cx: &mut Context) {
        planted::bug!(WaiterFetchesNothing => return);
        let Some(Wanted { pages, appended }) = self.locks.take_wanted(lock) else { return };
        appended.into_iter().for_each(|pages| self.pages.bring_to_write(pages, cx));
        self.pages.bring_up_to_date(pages.blocks(), cx);
        self.pages.make_ready(&pages, cx);
    }

    /// A write notice has voided these pages. Those that a waiter will need come back before its token does.
    pub(super) fn fetch_voided(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        planted::bug!(VoidedPagesAwaitTheirFaults => return);
        let wanted = self.locks.take_voided(block, pages);
        self.pages.bring_up_to_date([(block, wanted)].into_iter(), cx);
    }

    /// The answer to a fault, unless it must wait.
    pub(super) fn answer_fault(&mut self, worker: WorkerId, fault: &Fault, cx: &mut Context) -> Option<Done> {
        let is_granted = self.pages.is_untold(worker, fault.page());
        let mut done = match is_granted {
            true => self.pages.take_back(worker, false, cx),
            false => self.pages.fault(worker, fault, cx)?,
        };
        self.pages.tell_due(worker, &mut done);
        Some(done)
    }

    /// A section has to wait for a page. What else it will probably need comes within the same round trip.
    pub(super) fn fetch_with(&mut self, worker: WorkerId, fault: &Fault, miss: Miss, cx: &mut Context) {
        let page = fault.page();
        self.pages.bring_neighbour(worker, fault, cx);
        let mut usual = self.locks.usual_pages(worker);
        planted::bug!(UsualPagesFetchedOneByOne => usual = Default::default());
        usual.remove([(page.block(), PageSet::of(page))]);
        self.pages.bring_due(worker, usual, cx);
        for lock in self.locks.note_wait(worker, page) {
            self.fetch_ahead(lock, cx);
        }
        if let MissCause::FirstUse = miss.cause {
            self.pages.bring_table(page, cx);
        }
    }
}
