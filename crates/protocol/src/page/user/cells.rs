//! The [cells](crate::types::cell) that a node has heard of, and the windows that they allow.
//!
//! Why it is safe. A sealed page is always [foreign](super::bound), so a worker has only windows there, which close when it next
//! synchronises. What a node knows of a cell may be old, but never allows more than the cell does now. It outlasts write notices, and goes
//! with the seal. The bytes themselves come only from a valid copy of the page.

use super::PageUser;
use super::fault::{Fault, Need};
use crate::context::Context;
use crate::types::binding::Span;
use crate::types::cell::{Booking, Cell, Cells, Users};
use crate::wire::ToPageHome;
use crate::wire::request::Done;
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, Changes, Page, PageDiff, PageSet};
use smallvec::SmallVec;
use std::ops::ControlFlow::{self, Break, Continue};

/// A worker's bookings that are remembered, of those since its last section began.
const RECENT_BOOKINGS: usize = 64;

/// What a node knows of a sealed page.
#[derive(Default)]
pub(super) struct Sealed {
    cells: Cells,
    known: u64,
    /// The bookings that are on their way.
    pub asked: SmallVec<[Span; 2]>,
}

impl Sealed {
    /// The bytes that it takes. A tree may be half empty.
    pub fn cost(&self) -> usize {
        size_of::<Self>() + 2 * self.cells.0.len() * size_of::<Cell>()
    }

    /// Whether these bytes are bound only to locks that are held, so that a store there is not loose.
    pub fn are_bound(&self, span: Span, is_held: impl Fn(&LockId) -> bool) -> bool {
        self.cells.cover(span, |cell| {
            planted::bug!(OneLockCarriesACell => return cell.locks().iter().any(&is_held));
            planted::bug!(UnlockedCellTakenForBound => return cell.locks().iter().all(&is_held));
            !cell.locks().is_empty() && cell.locks().iter().all(&is_held)
        })
    }

    /// Whether a lock must carry any of these bytes.
    pub fn has_bytes_of(&self, lock: LockId, diff: &PageDiff) -> bool {
        Span::exactly(diff).any(|run| self.cells.meeting(run).any(|cell| cell.locks().contains(&lock)))
    }
}

impl PageUser {
    pub(super) fn sealed(&self, page: Page) -> Option<&Sealed> {
        self.blocks.get(&page.block())?.bound.sealed.get(&page)
    }

    /// The cells around these bytes that a worker may use. If it holds only a part of a lockset, that should be narrowed first.
    pub(super) fn cells_around(
        &self,
        worker: WorkerId,
        fault: &Fault,
        span: Span,
        cx: &Context,
    ) -> Option<Span> {
        let lately = self.accounts.lately_held(worker);
        let is_here = |lock: &LockId| self.bindings.has_token(*lock) || lately.contains(lock);
        self.sealed(fault.page())?.cells.run_around(span, |cell| match &cell.users {
            Users::Holders(locks) => {
                planted::bug!(OneTokenOpensACell => return locks.iter().any(is_here));
                let held = locks.iter().filter(|lock| fault.held.contains(lock)).count();
                held == locks.len() || (held == 0 && locks.iter().all(is_here))
            }
            Users::Node(node) => *node == cx.me,
            Users::All => true,
        })
    }

    /// Serves a fault on a sealed page, as far as it can be yet. If it goes on instead, the page must be breached.
    pub(super) fn use_cells(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        mut done: Done,
        cx: &mut Context,
    ) -> ControlFlow<Option<Done>, Done> {
        let (page, block) = (fault.page(), fault.page().block());
        let span = fault.operand.unwrap_or(Span::at(fault.address));
        if let Some(window) = self.cells_around(worker, fault, span, cx) {
            if self.open_window(worker, (page, window), &mut done, cx) {
                self.accounts.of(worker).uses_cells = true;
                return Break(Some(Done { is_sealed: true, ..done }));
            }
        } else if self.is_scanning(worker, fault) {
            return Continue(done);
        } else if fault.operand.is_none() {
            return Break(Some(Done { is_sealed: true, ..done }));
        } else if !self.book(worker, fault, span, cx) {
            return Continue(done);
        }
        self.request(block, PageSet::of(page), PageSet::NONE, false, cx);
        Break(self.await_page(worker, block, done))
    }

    /// Whether a worker has asked for the whole page, or comes to its start from the one before, which it has had whole.
    fn is_scanning(&self, worker: WorkerId, fault: &Fault) -> bool {
        let (page, before) = (fault.page(), Page(fault.page().0 - 1));
        let reader = self.blocks.get(&before.block()).and_then(|cached| cached.find_reader(worker));
        let goes_on = fault.address.offset() < 64 && reader.is_some_and(|it| it.granted.contains(before));
        let is_after_cells = self.blocks[&page.block()].bound.was_sealed.contains(before);
        (goes_on && is_after_cells && matches!(fault.need, Need::Unlocked(_)))
            || self.blocks[&page.block()].bound.breaching.contains(page)
    }

    /// False if the worker has booked so much of this page that it had better have it whole.
    fn book(&mut self, worker: WorkerId, fault: &Fault, span: Span, cx: &mut Context) -> bool {
        let (page, recent) = (fault.page(), &mut self.accounts.of(worker).bookings);
        let cached = self.blocks.get_mut(&page.block());
        let sealed = cached.and_then(|it| it.bound.sealed.get_mut(&page)).expect("the page is sealed");
        if sealed.asked.contains(&span) {
            return true;
        } else if recent.iter().filter(|&&it| it == page).count() >= (cx.job.limits.spans_per_page / 8).max(4)
        {
            recent.retain(|it| *it != page);
            return false;
        }
        recent.truncate(RECENT_BOOKINGS - 1);
        recent.insert(0, page);
        sealed.asked.push(span);
        cx.counters.bookings += 1;
        let booking = Booking { page, span, held: fault.held.clone(), known: sealed.known };
        cx.tell_page_home(page.block(), ToPageHome::Book(booking));
        true
    }

    pub(super) fn handle_booked(&mut self, block: Block, page: Page, span: Span, cells: Vec<Cell>) {
        let Some(sealed) = self.blocks.get_mut(&block).and_then(|it| it.bound.sealed.get_mut(&page)) else {
            return;
        };
        sealed.asked.retain(|asked| *asked != span);
        for cell in cells {
            sealed.known = sealed.known.max(cell.version);
            sealed.cells.insert(cell);
        }
    }

    /// Takes the stores that a worker has made in windows, outside any section. They count as written now.
    pub fn store_in_cells(&mut self, changes: &Changes, cx: &mut Context) {
        cx.time = cx.time.max(changes.latest());
        let stamp = cx.next_stamp();
        for (page, stored) in changes.iter() {
            let mut diff = PageDiff::default();
            stored.runs().for_each(|(at, run)| _ = diff.merge(&PageDiff::written(at, run, stamp)));
            self.merge_unlocked(page, diff, cx);
        }
    }
}
