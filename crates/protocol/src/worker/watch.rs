//! Pages that the program uses one instruction at a time, since it matters just which of their bytes it uses.
//!
//! A *watched* page is absent. Its fault leads to a [`Call::Watch`](crate::types::call::Call::Watch), which names the
//! instruction's bytes, and the page is then present for that one instruction. That costs some microseconds, and is done for
//! two reasons, both only in a job that outlives its workers.
//!
//! - Another worker [holds back](super::held_back) bytes of the page. To use those is to wait, but their neighbours must
//!   not: the holder may be waiting for this worker.
//! - This worker is in an inner section, and has unsaved bytes there from before it took that lock. The inner unlock must
//!   save all that the inner section stores and no more. Comparing cannot tell a store that leaves some of a counter's
//!   bytes as they were from one to the counter's neighbour. Once that has gone on for long, the page is a copy that is guarded
//!   against stores, and loads cost nothing. So it is from the start in a rank with several threads. There the runtime makes each store
//!   itself, since all could store to a page that is present for one.
//!
//! A store over held-back bytes need not wait either. They may be what returned calls have left in a buffer that is now lent. It is
//! stamped later than they are, whatever its value, so they lose at their release, and their worker [sifts](super::renewal) them out.
//! In a section it is bound as it is. Outside, the node would not find a store of the value that is there, so the bytes go to it in a
//! [`Request::Overwrite`].

use super::Worker;
use super::plan::Step;
use crate::types::byte_set::ByteSet;
use crate::types::call::{Access, Memory, Refusal};
use crate::wire::request::{Done, Request};
use lockclock_memory::{Address, Block, Page, PageBytes, PageDiff, PageSet, Stamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct Watch {
    /// The pages on which others may hold bytes back.
    held_back: BTreeSet<Page>,
    /// Those of the instruction that is being run.
    passing: Vec<Page>,
    /// When this worker has stored to each byte of those pages, if it has done so without waiting.
    overwritten: BTreeMap<Address, Stamp>,
}

impl Watch {
    /// The pages of a block that are watched for others' sake.
    pub fn held_back_in(&self, block: Block) -> PageSet {
        let pages = self.held_back.range(block.start()..block.next().start());
        pages.copied().filter(|page| !self.passing.contains(page)).collect()
    }
}

impl Worker {
    /// Whether the program's use of a page must be told to it, and has not been.
    pub fn is_watched(&self, page: Page) -> bool {
        (self.watch.held_back.contains(&page) || self.writes.wants_stores_to(page))
            && !self.watch.passing.contains(&page)
    }

    /// Whether only the stores to a watched page matter.
    pub(super) fn may_load_freely(&self, page: Page, memory: &impl Memory) -> bool {
        (self.writes.is_long() || memory.has_bystanders()) && !self.has_held_back_bytes(page)
    }

    /// How many instructions of its innermost section have been watched for the outer ones' sake.
    pub fn watched_in_section(&self) -> u64 {
        self.writes.watched()
    }

    /// Learns where the stack's pointer is at a watched instruction, if that is on the worker's own stack.
    pub fn note_stack_pointer(&mut self, pointer: Address, memory: &impl Memory) {
        if memory.stack().contains(&pointer.page()) {
            self.writes.note_stack_pointer(pointer);
        }
    }

    /// Whether any of these bytes had, at its last lock call or publication, an unsaved value that its innermost section's unlock would not save.
    /// A store to those counts even if it changes nothing, since that value may yet be discarded.
    pub fn has_outer_bytes(&self, range: &Range<Address>) -> bool {
        let last = Address(range.end.0 - 1);
        let meets = |page: Page| {
            let offsets = range.start.max(page.start()).offset()
                ..last.min(Address(page.next().start().0 - 1)).offset() + 1;
            self.writes.outside_innermost(page).is_some_and(|outer| ByteSet::of(&outer).meets(offsets))
        };
        self.is_outlived && (range.start.page().0..=last.page().0).map(Page).any(meets)
    }

    /// Whether another worker may hold bytes of this page back.
    pub fn has_held_back_bytes(&self, page: Page) -> bool {
        self.watch.held_back.contains(&page)
    }

    /// Whether it has stored over such bytes.
    pub(super) fn has_overwritten(&self) -> bool {
        !self.watch.overwritten.is_empty()
    }

    /// The same for one page.
    pub(super) fn has_overwritten_in(&self, page: Page) -> bool {
        self.watch.overwritten.range(page.start()..page.next().start()).next().is_some()
    }

    /// Those of these pages that are watched.
    pub(super) fn watched_among(&self, block: Block, pages: PageSet) -> PageSet {
        if self.watch.held_back.is_empty() && !self.writes.wants_stores() {
            return PageSet::NONE;
        }
        block.pages(pages).filter(|&page| self.is_watched(page)).collect()
    }

    pub(super) fn plan_watch(&mut self, uses: Vec<(Range<Address>, Access)>, waits: bool) {
        self.plan_awaiting(uses.iter().flat_map(|(range, _)| self.by_overwriting(range)).collect(), waits);
        self.steps.push_back(Step::Pass(uses));
    }

    pub(super) fn plan_borrowing(
        &mut self,
        ranges: &[Range<Address>],
        overwritten: &[Range<Address>],
        waits: bool,
    ) {
        // Overwritten bytes are still waited for if their stamps have not been told.
        let (mut stored, mut awaited) = (overwritten.to_vec(), Vec::new());
        for range in ranges {
            match stored.iter().position(|it| it == range) {
                Some(index) => awaited.push((stored.swap_remove(index), Stamp(u64::MAX))),
                None => awaited.extend(self.by_overwriting(range)),
            }
        }
        self.plan_awaiting(awaited, waits);
        self.steps.extend(ranges.iter().map(|range| Step::Borrow(range.start)));
        planted::bug!(StampedBeforeOverwritten => self.steps.extend(overwritten.iter().map(|range| {
            Step::Send(Request::Rewrite { range: range.clone(), after: self.time }.into())
        })));
    }

    /// A range in parts, each with the time at which this worker has overwritten it, or zero.
    fn by_overwriting(&self, range: &Range<Address>) -> Vec<(Range<Address>, Stamp)> {
        let (mut parts, mut next) = (Vec::new(), range.start);
        for (&byte, &stamp) in self.watch.overwritten.range(range.clone()) {
            parts.push((next..byte, Stamp::ZERO));
            next = Address(byte.0 + 1);
            parts.push((byte..next, stamp));
        }
        parts.push((next..range.end, Stamp::ZERO));
        parts.retain(|(part, _)| !part.is_empty());
        parts
    }

    fn plan_awaiting(&mut self, mut ranges: Vec<(Range<Address>, Stamp)>, waits: bool) {
        ranges.retain(|(range, _)| self.has_held_back_bytes(range.start.page()));
        if !ranges.is_empty() {
            self.steps.push_back(Step::Send(Request::AwaitBytes { ranges, waits }.into()));
        }
    }

    /// Asks for what a [`Self::peek`] at this address needs, if it lacks anything.
    pub(super) fn borrow(&mut self, address: Address) -> Option<Request> {
        let request = self.needed_for_peek(address)?;
        self.steps.push_front(Step::Borrow(address));
        Some(request)
    }

    fn needed_for_peek(&self, address: Address) -> Option<Request> {
        let page = address.page();
        match self.unsifted(page) {
            _ if self.copies.has(page) => None,
            Some(oldest) => Some(Request::Sift(page, oldest)),
            None if self.mappings.allows(page, Access::Read) => None,
            None => {
                Some(Request::Fetch { address, access: Access::Read, takes_window: false, operand: None })
            }
        }
    }

    /// What the program would find in a page, unless that must first be [borrowed](crate::types::call::Call::Borrow).
    pub fn peek(&self, page: Page, memory: &mut impl Memory) -> Option<PageBytes> {
        if self.needed_for_peek(page.start()).is_some() {
            return None;
        } else if self.copies.has(page) {
            return Some(*memory.bytes(page));
        }
        let mut bytes = memory.image().busy_page(page);
        self.writes.overlay(page, &mut bytes);
        Some(bytes)
    }

    /// Stores for the program, between two calls, within a page that it could peek at. The page is absent afterwards.
    /// If it `overwrites` what others hold back, this worker no longer waits for that.
    pub fn poke(&mut self, address: Address, bytes: &[u8], overwrites: bool, memory: &mut impl Memory) {
        assert!(
            self.outcome.is_none(),
            "in a call, the bytes could be bound to other locks than those now held"
        );
        self.hide(address.page(), memory);
        if self.writes.wants_stores_to(address.page()) {
            self.note_uses(&[(address..Address(address.0 + bytes.len() as u64), Access::Write)], memory);
        }
        self.time = self.time.next(self.id.0);
        self.writes.bind(address.page(), PageDiff::written(address.offset(), bytes, self.time));
        if overwrites && self.has_held_back_bytes(address.page()) {
            self.watch.overwritten.extend((address.0..).take(bytes.len()).map(|at| (Address(at), self.time)));
        }
    }

    /// Lets an instruction use its pages.
    pub(super) fn pass(&mut self, uses: &[(Range<Address>, Access)], memory: &mut impl Memory) {
        self.note_uses(uses, memory);
        for (range, _) in uses.iter().filter(|(_, access)| *access == Access::Write) {
            if self.copies.has(range.start.page()) {
                memory.guard(range.start.page(), false);
            }
        }
        self.watch.passing = uses.iter().map(|(range, _)| range.start.page()).collect();
    }

    fn note_uses(&mut self, uses: &[(Range<Address>, Access)], memory: &impl Memory) {
        self.time = self.time.next(self.id.0);
        for (range, _) in uses.iter().filter(|(_, access)| *access == Access::Write) {
            self.writes.note_store(range, self.time, memory.stack().contains(&range.start.page()));
        }
        self.writes.count_watched(memory.stack(), self.time);
    }

    pub(super) fn end_pass(&mut self, memory: &mut impl Memory) {
        let mut passed = std::mem::take(&mut self.watch.passing);
        let may_stay = |page: &mut Page| {
            self.is_watched(*page) && self.may_load_freely(*page, memory) && self.copies.has(*page)
        };
        Vec::from_iter(passed.extract_if(.., may_stay)).into_iter().for_each(|page| memory.guard(page, true));
        self.hide_watched(passed, memory);
    }

    /// Takes what the answer to a step says of others' bytes.
    pub(super) fn follow_held_back(&mut self, step: &Step, done: &Done, memory: &mut impl Memory) {
        let mut asked = Vec::new();
        if let Step::Send(request) = step
            && let Request::AwaitBytes { ranges, .. } = &**request
        {
            match done.outcome {
                Ok(_) => asked.extend(ranges.iter().map(|(range, _)| range.start.page())),
                Err(Refusal::Busy) => {}
                Err(_) => self.steps.clear(),
            }
        }
        for page in asked.into_iter().filter(|page| !done.held_back.contains(page)) {
            self.watch.held_back.remove(&page);
            self.watch.overwritten.extract_if(page.start()..page.next().start(), |_, _| true).for_each(drop);
        }
        self.watch.held_back.extend(&done.held_back);
        self.hide_watched(done.held_back.clone(), memory);
    }

    /// Makes those of these pages absent that are watched.
    pub(super) fn hide_watched(&mut self, mut pages: Vec<Page>, memory: &mut impl Memory) {
        pages.retain(|&page| self.is_watched(page));
        pages.into_iter().for_each(|page| self.hide(page, memory));
    }

    fn hide(&mut self, page: Page, memory: &mut impl Memory) {
        self.shed_if_crowded(memory);
        if self.copies.has(page) {
            self.compare([page], memory);
            self.drop_copies(vec![page], memory);
        }
        if self.mappings.open_in(page.block()).contains(page) {
            *self.written.entry(page.block()).or_default() |= PageSet::of(page);
        }
        self.mappings.unmap(page.block(), PageSet::of(page), memory);
    }
}
