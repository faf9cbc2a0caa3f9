//! A block's [sealed pages](crate::types::cell), at its home: when to seal one, who gets its cells, and what a breach leaves of them.
//!
//! A page is sealed when proposals show that small spans of many locks lie close together. A booking that no cell can allow is a
//! breach. The cells outlast that as guesses, so a program that scans its counters now and then need not book them all again.
//!
//! Why it is safe. A seal is announced and breached like any [binding](super::bindings). A publication sends no notice only if all
//! its bytes are in its own node's cells, which no other node may use. The notice is sent before any other may, and in any case
//! in the next round, since checkpoints and the low watermark count on every valid copy being whole.

use super::bindings::MOST_DOUBT;
use super::{AtBlock, Pages};
use crate::context::Context;
use crate::replication::chain::Chains;
use crate::types::binding::{Proposal, Span};
use crate::types::cell::{Booking, Cell, CellNews, Cells, Inquiry, Users};
use crate::wire::{PageWrite, Source, ToPageHome, ToPageUser};
use crate::{Limits, LockId, NodeId};
use lockclock_memory::{Clock, Page, PageSet};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// A page of records that are at least so far apart has room for all their spans.
const CLOSE_BYTES: u16 = 32;
/// No kind of lock is larger.
const MUTEX_BYTES: u64 = 64;
/// The small proposals of a page that are remembered. Of so many random ones among close cells, two are usually close.
const MOST_SAMPLES: usize = 16;
/// The bytes that a page may turn out to share among its sections, each at the cost of a breach.
const MOST_CONSTANTS: usize = 16;

/// An answer that has so many cells leaves out its further pages. That of the booking comes first.
const CELLS_PER_ANSWER: usize = 4096;

/// The locks that must have proposed small spans on a page before it is sealed.
fn crowd(limits: &Limits) -> usize {
    (limits.spans_per_page / 16).max(2)
}

/// Where one lock has proposed a small span.
#[derive(Clone, Copy)]
struct Sample {
    /// The parts of a read-write lock differ only in bits that no address has, and count as one.
    lock: u64,
    start: u64,
}

impl Sample {
    /// The end of one large record lies close to the start of the next. If that has its mutex there, the mutexes tell how far apart they are.
    fn is_close(self, other: Self) -> bool {
        let has_mutex = |it: Self| it.start.abs_diff(it.lock) < MUTEX_BYTES;
        let distance = if has_mutex(self) || has_mutex(other) {
            self.lock.abs_diff(other.lock)
        } else {
            self.start.abs_diff(other.start)
        };
        (1..CLOSE_BYTES.into()).contains(&distance)
    }
}

/// What is known of a page that is sealed, has been, or may come to be.
#[derive(Default)]
struct Seal {
    /// The last few locks' small spans.
    samples: SmallVec<[Sample; 1]>,
    cells: Cells,
    /// The first byte of the cell that each version has changed. A cell changes only a few times.
    changes: Vec<u16>,
    /// The versions before those, whose cells are gone.
    forgotten: u64,
    /// A bit for each byte that has changed since it was first sealed.
    written: Vec<u64>,
    /// The proposals that have come while it was sealed, for cells that are bound to no lock.
    strays: usize,
    /// The booking that has caused the breach under way.
    conflict: Option<Booking>,
    /// The sum of its locks' clocks at the last breach.
    releases: u64,
    /// Breaches in a row that came too soon, and the proposals that are therefore yet to be refused.
    doubt: u32,
    refusals: u32,
}

#[derive(Default)]
pub(super) struct Seals {
    known: BTreeMap<Page, Seal>,
    pub pages: PageSet,
    /// Those that have had a publication with no notice.
    unnoticed: PageSet,
    has_crowds: bool,
}

impl Seal {
    fn is_crowded(&self, limits: &Limits) -> bool {
        let is_close = |one: &Sample| self.samples.iter().any(|&other| one.is_close(other));
        self.samples.len() >= crowd(limits) && self.samples.iter().any(is_close)
    }

    fn set(&mut self, span: Span, users: Users) {
        self.changes.push(span.start);
        self.cells.insert(Cell { span, users });
    }

    fn version(&self) -> u64 {
        self.forgotten + self.changes.len() as u64
    }

    fn news(&self, page: Page, known: u64) -> CellNews {
        let skipped = known.saturating_sub(self.forgotten).min(self.changes.len() as u64);
        let changed = BTreeSet::from_iter(&self.changes[skipped as usize..]);
        let cells = changed.into_iter().map(|start| self.cells.0[start].clone()).collect();
        CellNews { page, versions: (known, self.version()), cells }
    }

    /// Makes the bytes fit for the booking, unless some are bound to other locks. Tells whether any were another node's.
    fn book(&mut self, node: NodeId, Booking { span, held, .. }: &Booking) -> Option<bool> {
        let (mut changed, mut were_anothers) = (Vec::new(), false);
        for cell in self.cells.meeting(*span) {
            let users = match &cell.users {
                Users::Holders(locks) => {
                    let common: SmallVec<_> = locks.iter().copied().filter(|it| held.contains(it)).collect();
                    planted::bug!(CellGoesToAnotherLock if common.is_empty() && !held.is_empty() => {
                        changed.push((cell.span, Users::Holders(held.clone())));
                        continue;
                    });
                    Users::Holders(Some(common).filter(|it| !it.is_empty())?)
                }
                Users::Node(user) if *user != node => {
                    were_anothers = true;
                    Users::All
                }
                Users::Node(_) | Users::All => continue,
            };
            changed.extend((users != cell.users).then_some((cell.span, users)));
        }
        let first = if held.is_empty() { Users::Node(node) } else { Users::Holders(held.clone()) };
        changed.extend(self.cells.holes(*span).into_iter().map(|hole| (hole, first.clone())));
        changed.into_iter().for_each(|(span, users)| self.set(span, users));
        Some(were_anothers)
    }

    fn is_written(&self, span: Span) -> bool {
        (span.start..span.end).any(|at| self.written[usize::from(at) / 64] >> (at % 64) & 1 == 1)
    }

    /// All that its locks had is now in the page. Bytes that several locks' sections only read, such as a table's size beside the
    /// table, are everyone's from now on. If sections write them, the page has some other use than its cells say.
    fn end_breach(&mut self) {
        let mut cells = Vec::from_iter(std::mem::take(&mut self.cells).0.into_values());
        cells.retain(|cell| match cell.users {
            Users::Holders(_) => true,
            Users::Node(_) => false,
            Users::All => !self.is_written(cell.span),
        });
        if let Some(Booking { span, held, .. }) = self.conflict.take() {
            let has_room = cells.iter().filter(|cell| cell.users == Users::All).count() < MOST_CONSTANTS;
            if has_room && !cells.iter().any(|it| it.span.overlaps(span) && self.is_written(it.span)) {
                cells.iter_mut().filter(|it| it.span.overlaps(span)).for_each(|it| it.users = Users::All);
                (self.doubt, self.refusals) = (self.doubt.saturating_sub(1), 0);
            } else if !held.is_empty() {
                cells.clear();
            }
        }
        (self.forgotten, self.changes, self.strays) = (self.version(), Vec::new(), 0);
        cells.into_iter().for_each(|cell| self.set(cell.span, cell.users));
    }
}

impl Seals {
    /// Takes in a proposal, and tells whether its page should change: be sealed if it is not, or else be breached.
    pub fn weigh(&mut self, &Proposal { page, lock, span, .. }: &Proposal, limits: &Limits) -> bool {
        if self.pages.contains(page) {
            // Sections write bytes that were first used outside any, and only a breach can give those to their locks.
            let seal = self.known.get_mut(&page).expect("a sealed page is known");
            seal.strays += usize::from(seal.cells.meeting(span).any(|cell| cell.locks().is_empty()));
            return seal.strays > limits.spans_per_page / 2;
        } else if span.end - span.start >= CLOSE_BYTES {
            return false;
        }
        let seal = self.known.entry(page).or_default();
        if let Some(refusals) = seal.refusals.checked_sub(1) {
            seal.refusals = refusals;
            return false;
        }
        let sample =
            Sample { lock: lock.0.0 % Page::END.start().0, start: page.start().0 + u64::from(span.start) };
        seal.samples.retain(|other| other.lock != sample.lock);
        seal.samples.truncate(MOST_SAMPLES - 1);
        seal.samples.insert(0, sample);
        // A block that has one such page probably holds the rest of its array.
        seal.is_crowded(limits) || (seal.samples.len() > 1 && self.has_crowds)
    }

    /// Whether spans would be of no use on a page, since only a few of its locks could have one. Seals that keep failing cast doubt on that.
    pub fn is_crowded(&self, page: Page, limits: &Limits) -> bool {
        self.known.get(&page).is_some_and(|seal| seal.doubt < 2 && seal.is_crowded(limits))
    }

    pub fn seal(&mut self, page: Page) {
        self.known.entry(page).or_default().written.resize(lockclock_memory::PAGE_SIZE / 64, 0);
        (self.pages, self.has_crowds) = (self.pages | PageSet::of(page), true);
    }

    fn sealed(&mut self, page: Page) -> Option<&mut Seal> {
        self.known.get_mut(&page).filter(|_| self.pages.contains(page))
    }

    fn among(&mut self, pages: PageSet) -> impl Iterator<Item = &mut Seal> {
        self.known.iter_mut().filter(move |(page, _)| pages.contains(**page)).map(|(_, seal)| seal)
    }

    /// A breach begins. Gives those of its pages that were sealed, and the locks of their cells.
    pub fn undo(&mut self, pages: PageSet) -> (PageSet, Vec<LockId>) {
        let sealed = pages & self.pages;
        (self.pages, self.unnoticed) = (self.pages & !sealed, self.unnoticed & !sealed);
        let cells = self.among(sealed).flat_map(|seal| seal.cells.0.values());
        (sealed, cells.flat_map(Cell::locks).copied().collect())
    }

    /// Settles how soon those are sealed again. A breach costs about a write-back for each lock, and a seal spares one for each release.
    pub fn judge(
        &mut self,
        pages: PageSet,
        clocks: &BTreeMap<LockId, Clock>,
        is_futile: bool,
        limits: &Limits,
    ) {
        let releases = clocks.values().fold(0, |sum: u64, clock| sum.saturating_add(clock.0));
        let cost = 2 * clocks.len() as u64 + crowd(limits) as u64 * limits.releases_to_pay;
        for seal in self.among(pages) {
            let served = releases.saturating_sub(std::mem::replace(&mut seal.releases, releases));
            let has_paid = served >= cost && !is_futile && seal.strays <= limits.spans_per_page / 2;
            seal.doubt = if has_paid { 0 } else { MOST_DOUBT.min(seal.doubt + 1) };
            seal.refusals =
                crowd(limits) as u32 * (limits.refusals_per_breach.pow(seal.doubt.saturating_sub(1)) - 1);
        }
    }

    pub fn end_breach(&mut self, pages: PageSet) {
        self.among(pages).for_each(Seal::end_breach);
    }

    /// Takes in a write that has been confirmed, and gives the pages for which it needs no notice.
    fn note_write(&mut self, write: &PageWrite) -> PageSet {
        let mut unnoticed = PageSet::NONE;
        if self.known.values().all(|seal| seal.written.is_empty()) {
            return unnoticed;
        }
        write.changes.for_each(|page, diff| {
            let Some(seal) = self.known.get_mut(&page) else { return };
            seal.written.iter_mut().zip(diff.bits()).for_each(|(written, bits)| *written |= bits);
            let is_writers = |cell: &Cell| {
                planted::bug!(SharedCellUnnoticed if cell.users == Users::All => return true);
                matches!((&cell.users, write.source), (Users::Node(user), Source::Publication(node)) if *user == node)
            };
            if self.pages.contains(page) && Span::exactly(diff).all(|run| seal.cells.cover(run, is_writers)) {
                unnoticed |= PageSet::of(page);
            }
        });
        self.unnoticed |= unnoticed;
        unnoticed
    }
}

impl Pages {
    /// Sends the notices that publications have left out. The round that is beginning must wait for them.
    pub fn send_late_notices(&mut self, chains: &mut Chains, cx: &mut Context) {
        planted::bug!(RoundLeavesCellsUnnoticed => return);
        let mut blocks = std::mem::take(&mut self.unnoticed);
        blocks.retain(|block| self.directory.contains_key(block));
        blocks.into_iter().for_each(|block| self.at(block, chains, cx).notice_late(PageSet::ALL));
    }
}

impl AtBlock<'_> {
    /// The pages of a confirmed write that need no notice yet.
    pub(super) fn spare_notices(&mut self, write: &PageWrite) -> PageSet {
        let unnoticed = self.entry().bindings.seals.note_write(write);
        if !unnoticed.is_empty() {
            self.home.unnoticed.insert(self.block);
        }
        unnoticed
    }

    fn notice_late(&mut self, among: PageSet) {
        let unnoticed = &mut self.entry().bindings.seals.unnoticed;
        let pages = *unnoticed & among;
        if !pages.is_empty() {
            *unnoticed &= !pages;
            self.begin_notice_batch(pages, None);
            self.home.late_notices = self.home.notice_batches.last();
            self.home.notice_batches.advance(self.shard, self.cx);
        }
    }

    pub(super) fn handle_inquiry(&mut self, from: NodeId, inquiry: Inquiry) {
        if !self.cx.is_settled() {
            return self.entry().handovers.parked.push((from, ToPageHome::Inquire(inquiry)));
        }
        let Inquiry { number, mut known, booking } = inquiry;
        known.sort_by_key(|&(page, _)| booking.as_ref().is_none_or(|it| it.page != page));
        booking.into_iter().for_each(|booking| self.book(from, booking));
        let (block, seals) = (self.block, &mut self.entry().bindings.seals);
        let (mut news, mut cells) = (Vec::new(), 0);
        for (page, known) in known {
            if let Some(seal) = seals.sealed(page).filter(|_| cells < CELLS_PER_ANSWER) {
                news.push(seal.news(page, known));
                cells += news.last().map_or(0, |it| it.cells.len());
            }
        }
        self.cx.tell_page_user(from, block, ToPageUser::Cells(number, news));
    }

    fn book(&mut self, from: NodeId, booking: Booking) {
        let pages = PageSet::of(booking.page);
        let Some(seal) = self.entry().bindings.seals.sealed(booking.page) else { return };
        let Some(were_anothers) = seal.book(from, &booking) else {
            seal.conflict = Some(booking);
            return self.handle_breach(pages, false);
        };
        planted::bug!(CellSharedWithoutNotice => let were_anothers = false);
        if were_anothers {
            self.notice_late(pages);
        }
    }
}
