//! The [cells](crate::types::cell) that a node has heard of, and the windows that they allow.
//!
//! A section that is the first to use a record may book a cell in each of many columns, one after another. So its first booking also
//! inquires about the blocks that the last such section used. The others then need no answer until the unlock.
//!
//! Why it is safe. A sealed page is always [foreign](super::bound), so a worker has only windows there, which close when it next
//! synchronises. What a node knows of a cell may be old, but never allows more than the cell does now. The bytes themselves come
//! only from a valid copy of the page.
//!
//! A store is bound only once its cell is booked. So an inquiry that is made after a worker has synchronised tells of the cell of every
//! such store that is its due. Bytes that are still in none, or whose lockset still has one of its locks, are then up to date here.
//! If their booking fails, its stores there are loose.

use super::PageUser;
use super::block::CachedBlock;
use super::fault::{Fault, Need};
use crate::context::Context;
use crate::types::binding::Span;
use crate::types::cell::{Booking, Cell, CellNews, Cells, Inquiry, Operand, Users};
use crate::wire::ToPageHome;
use crate::wire::request::Done;
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, Changes, Page, PageDiff, PageSet};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};

/// A worker's bookings that are remembered, of those since it last synchronised.
const RECENT_BOOKINGS: usize = 64;
/// The most blocks about which it inquires on a guess.
const MOST_GUESSED: usize = 16;
/// A scan comes to a page within so many bytes of its start.
const SCANNED_FIRST: usize = 64;

/// What a node knows of a sealed page.
#[derive(Default)]
pub(super) struct Sealed {
    cells: Cells,
    known: u64,
    /// The last inquiry that has been answered for it.
    answered: u64,
}

/// A booking that is on its way.
pub(super) struct Asked {
    inquiry: u64,
    worker: WorkerId,
    bytes: (Page, Span),
}

/// What one worker has booked.
#[derive(Default)]
pub(super) struct Bookings {
    /// Its count of those when it last said, and the node's last inquiry before it first said so.
    synchronisations: u64,
    inquiry: u64,
    /// The pages of its last bookings since then.
    recent: Vec<Page>,
    /// The blocks in which some may be unanswered.
    open: SmallVec<[Block; 2]>,
    /// Its latest section has had a window on a cell.
    pub uses_cells: bool,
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

    /// Whether a worker may use a cell as it is. If it holds only a part of a lockset, that should be narrowed first.
    fn may_use(&self, worker: WorkerId, fault: &Fault, cell: &Cell, cx: &Context) -> bool {
        let is_here = |lock: &LockId| {
            self.bindings.has_token(*lock) || self.accounts.lately_held(worker).contains(lock)
        };
        match &cell.users {
            Users::Holders(locks) => {
                planted::bug!(OneTokenOpensACell => return locks.iter().any(is_here));
                let held = locks.iter().filter(|lock| fault.held.contains(lock)).count();
                held == locks.len() || (held == 0 && locks.iter().all(is_here))
            }
            Users::Node(node) => *node == cx.me,
            Users::All => true,
        }
    }

    /// The run of such cells that has all of a fault's bytes.
    pub(super) fn cells_around(&self, worker: WorkerId, fault: &Fault, cx: &Context) -> Option<Span> {
        let span = fault.operand.map_or(Span::at(fault.address), |operand| operand.span);
        self.sealed(fault.page())?.cells.run_around(span, |cell| self.may_use(worker, fault, cell, cx))
    }

    /// Whether some bytes are up to date for a worker, though their booking has yet to be answered.
    fn may_go_ahead(&mut self, worker: WorkerId, fault: &Fault, span: Span, cx: &Context) -> bool {
        let synchronised = self.accounts.of(worker).bookings.inquiry;
        planted::bug!(OldInquiryTrusted => let synchronised = 0);
        let is_fit = |cell: &Cell| {
            planted::bug!(BookingOfAnothersCellNotAwaited => return true);
            self.may_use(worker, fault, cell, cx) || cell.locks().iter().any(|lock| fault.held.contains(lock))
        };
        self.sealed(fault.page())
            .is_some_and(|it| it.answered > synchronised && it.cells.meeting(span).all(is_fit))
    }

    /// A worker that can still read a copy from before the seal takes no window, and its store would be a breach. It asks again without that.
    pub(super) fn take_back_unsealed_copy(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        cx: &mut Context,
    ) -> Option<Done> {
        let page = fault.page();
        let is_sealed =
            !fault.takes_window && worker != WorkerId::CHECKPOINTER && self.sealed(page).is_some();
        if !is_sealed || !self.granted_to(worker, page.block()).contains(page) {
            return None;
        }
        self.accounts.press(worker);
        Some(self.take_back(worker, false, cx))
            .filter(|done| !done.stale.is_empty() || !done.closed.is_empty())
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
        let window = match (self.cells_around(worker, fault, cx), fault.operand) {
            (Some(window), _) => Some(window),
            (None, _) if self.is_scanning(worker, fault) => return Continue(done),
            (None, None) => return Break(Some(Done { is_sealed: true, ..done })),
            (None, Some(operand)) if !self.book(worker, fault, operand, cx) => return Continue(done),
            (None, Some(Operand { span, .. })) => self.may_go_ahead(worker, fault, span, cx).then_some(span),
        };
        if window.is_some_and(|window| self.open_window(worker, (page, window), &mut done, cx)) {
            self.accounts.of(worker).bookings.uses_cells = true;
            return Break(Some(Done { is_sealed: true, ..done }));
        }
        self.request(block, PageSet::of(page), PageSet::NONE, false, cx);
        Break(self.await_page(worker, block, done))
    }

    /// Whether a worker has asked for the whole page, or comes to its start from the one before, which it has had whole.
    pub(super) fn is_scanning(&self, worker: WorkerId, fault: &Fault) -> bool {
        let (page, before) = (fault.page(), Page(fault.page().0 - 1));
        let goes_on = fault.address.offset() < SCANNED_FIRST
            && self.granted_to(worker, before.block()).contains(before);
        let is_after_cells = self.blocks[&page.block()].bound.was_sealed.contains(before);
        (goes_on && is_after_cells && matches!(fault.need, Need::Unlocked(_)))
            || self.blocks[&page.block()].bound.breaching.contains(page)
    }

    /// False if the worker has booked so much of this page that it had better have it whole.
    fn book(&mut self, worker: WorkerId, fault: &Fault, operand: Operand, cx: &mut Context) -> bool {
        let (page, block, bytes) = (fault.page(), fault.page().block(), (fault.page(), operand.span));
        let bookings = &mut self.accounts.of(worker).bookings;
        if std::mem::replace(&mut bookings.synchronisations, operand.synchronisations)
            != operand.synchronisations
        {
            bookings.inquiry = self.inquiries;
            let mut guessed = BTreeSet::from_iter(bookings.recent.drain(..).map(Page::block));
            guessed.remove(&block);
            guessed.into_iter().take(MOST_GUESSED).for_each(|block| self.inquire(worker, block, None, cx));
        }
        if self.block(block).bound.asked.iter().any(|asked| asked.bytes == bytes) {
            return true;
        }
        let Bookings { recent, open, .. } = &mut self.accounts.of(worker).bookings;
        if recent.iter().filter(|&&it| it == page).count() >= (cx.job.limits.spans_per_page / 8).max(4) {
            recent.retain(|it| *it != page);
            return false;
        }
        recent.truncate(RECENT_BOOKINGS - 1);
        recent.insert(0, page);
        if !fault.held.is_empty() && !open.contains(&block) && open.len() < RECENT_BOOKINGS {
            open.push(block);
        }
        cx.counters.bookings += 1;
        self.inquire(worker, block, Some(Booking { page, span: operand.span, held: fault.held.clone() }), cx);
        let inquiry = self.inquiries;
        self.block(block).bound.asked.push(Asked { inquiry, worker, bytes });
        true
    }

    /// A block's other pages are left out if it has been asked about since the worker synchronised.
    fn inquire(&mut self, worker: WorkerId, block: Block, booking: Option<Booking>, cx: &mut Context) {
        let Some(CachedBlock { bound, .. }) = self.blocks.get_mut(&block).map(|it| &mut **it) else { return };
        let is_whole = bound.last_whole_inquiry <= self.accounts.of(worker).bookings.inquiry;
        let pages = bound
            .sealed
            .iter()
            .filter(|it| is_whole || booking.as_ref().is_some_and(|own| own.page == *it.0));
        let known = Vec::from_iter(pages.map(|(&page, sealed)| (page, sealed.known)));
        if !known.is_empty() {
            self.inquiries += 1;
            if is_whole {
                bound.last_whole_inquiry = self.inquiries;
            }
            cx.tell_page_home(block, ToPageHome::Inquire(Inquiry { number: self.inquiries, known, booking }));
        }
    }

    pub(super) fn handle_cells(&mut self, block: Block, inquiry: u64, news: Vec<CellNews>) {
        let Some(cached) = self.blocks.get_mut(&block) else { return };
        cached.bound.asked.retain(|asked| asked.inquiry != inquiry);
        for CellNews { page, versions, cells } in news {
            // The page may have been breached and sealed again since the inquiry.
            if let Some(sealed) = cached.bound.sealed.get_mut(&page).filter(|it| versions.0 <= it.known) {
                (sealed.known, sealed.answered) = (versions.1, sealed.answered.max(inquiry));
                cells.into_iter().for_each(|cell| sealed.cells.insert(cell));
            }
        }
    }

    /// Whether a worker's release should wait for its bookings, without which it would be loose. If so, the worker waits on a block.
    pub fn awaits_bookings(&mut self, worker: WorkerId) -> bool {
        let open = &mut self.accounts.of(worker).bookings.open;
        while let Some(block) = open.last() {
            if let Some(cached) = self.blocks.get_mut(block)
                && cached.bound.asked.iter().any(|asked| asked.worker == worker)
            {
                cached.add_waiter(worker);
                return true;
            }
            open.pop();
        }
        false
    }

    /// Takes the stores that a worker has made in windows, outside any section. They count as written now, and leave at once, or else the
    /// next release on their pages would carry them, and be loose.
    pub fn store_in_cells(&mut self, changes: &Changes, cx: &mut Context) {
        cx.time = cx.time.max(changes.latest());
        let stamp = cx.next_stamp();
        for (page, stored) in changes.iter() {
            let mut diff = PageDiff::default();
            stored.runs().for_each(|(at, run)| _ = diff.merge(&PageDiff::written(at, run, stamp)));
            self.merge_unlocked(page, diff, cx);
        }
        changes.pages().for_each(|page| self.send_unpublished(page.block(), cx));
    }
}
