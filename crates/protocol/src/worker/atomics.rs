//! Atomic accesses, which a worker makes in the image by a [permit](crate::types::permit), or else asks its node for.
//!
//! Why it is safe. Before it may write, the worker takes its private stores to the image and has its locks written back, unless they are tagged. All that it has
//! written is then where its node's publications find it, so it has nothing to do when the token is recalled. After an access it brings its
//! copies up to date, and gives up its stale pages if it has a notice. What it has acquired from a neighbour is unpublished, as after a
//! [seat](super::meetings), and so is its own change.

use super::plan::Step;
use super::{Used, Worker};
use crate::types::atomic::{Atomic, Batch, Update};
use crate::types::call::{Access, Answer, Memory};
use crate::types::permit::{Permit, PermitSlot};
use crate::wire::request::{Done, Request};
use lockclock_memory::{Address, PageSet};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Permits {
    /// By their first bytes.
    permits: BTreeMap<Address, Permit>,
    pub slot: Option<PermitSlot>,
    /// The updates of a batch that follow the one that is being asked for.
    batch: Vec<Update>,
}

/// How the program may make atomic accesses at its own addresses, with no call, until the worker's next one. It must use its
/// [words](crate::types::permit::PermitWords) as a call does, and make a [`Call::AcquireByAtomic`](crate::call::Call::AcquireByAtomic) if it finds a
/// notice after an update.
#[derive(Clone, Debug, PartialEq)]
pub struct Shortcut {
    /// The bytes that it may load. They lie in a page that is present.
    pub range: Range<Address>,
    /// Whether it may update them too, for as long as it stores to no private copy.
    pub may_update: bool,
    /// Whether each access may acquire the writes of another worker.
    pub is_shared: bool,
    /// Where its words are.
    pub slot: PermitSlot,
}

impl Permits {
    fn covering(&self, word: &Range<Address>) -> Option<&Permit> {
        self.permits.range(..=word.start).next_back().map(|(_, it)| it).filter(|it| word.end <= it.range.end)
    }

    /// Tells whether there were any.
    fn take_notices(&mut self, memory: &mut impl Memory) -> bool {
        let Some(words) = self.slot.map(|slot| slot.within(memory.image())).filter(|it| it.has_notices())
        else {
            return false;
        };
        if words.take_notices() {
            self.permits.clear();
        }
        true
    }
}

impl Worker {
    pub(super) fn plan_atomic(&mut self, atomic: Atomic) {
        self.just_unlocked = None;
        self.steps.extend([Step::Compare, Step::AgeCopies, Step::StoreUnlocked]);
        self.steps.extend([Step::ReleaseFor(atomic), Step::Atomic(atomic)]);
    }

    pub(super) fn plan_batch(&mut self, mut updates: Vec<Update>) {
        let Some(&last) = updates.last() else { return };
        assert!(updates.is_sorted_by_key(|it| it.address), "a batch is in order");
        let pages = updates.iter().map(|it| it.address.page()).collect();
        let first = Atomic::from(updates.remove(0));
        let end = Atomic::from(last).range().end;
        planted::bug!(BatchOutrunsItsToken => let end = first.range().end);
        self.permits.batch = updates;
        self.plan_atomic(Atomic { batch: Some(Batch { pages, end }), ..first });
    }

    /// A load releases nothing, but must find what the open sections have stored to its word.
    pub(super) fn release_for(&mut self, atomic: &Atomic) {
        let (first, end) = (atomic.address.offset(), atomic.address.offset() + usize::from(atomic.bytes));
        let unsaved = self.writes.unreleased(atomic.address.page());
        let is_unsaved =
            unsaved.is_some_and(|it| it.runs().any(|(at, run)| at < end && first < at + run.len()));
        if atomic.operation.access() == Access::Read && !is_unsaved {
            return;
        }
        planted::bug!(AtomicLeavesLocksBehind => return);
        if self.owes_write_backs() || self.writes.in_section() {
            self.steps.push_front(Step::Publish(None));
        }
        if self.writes.are_any() {
            self.steps.push_front(Step::HandOver(None));
        }
    }

    /// Where locks are tagged, a token's return waits for the tags instead.
    pub(super) fn owes_write_backs(&self) -> bool {
        self.used != Used::None && !self.relies_on_tags()
    }

    pub(super) fn start_atomic(&mut self, atomic: Atomic, memory: &mut impl Memory) -> Option<Request> {
        let (page, access) = (atomic.address.page(), atomic.operation.access());
        let allows = |permit: &&Permit| permit.access == Access::Write || access == Access::Read;
        let is_granted = self.mappings.allows_in_image(page, access);
        if let Some(&Permit { access, slot, .. }) = self.permits.covering(&atomic.range()).filter(allows)
            && is_granted
            && atomic.batch.is_none()
        {
            let words = slot.within(memory.image());
            words.enter();
            if !words.has_notices() {
                self.make_atomic(&atomic, atomic.pages(), access, slot, memory);
                return None;
            }
            words.leave();
        }
        self.permits.take_notices(memory);
        Some(Request::Atomic(atomic))
    }

    /// The node has had the access served, or has given a permit and marked the worker as busy.
    pub(super) fn finish_atomic(&mut self, atomic: &Atomic, done: &mut Done, memory: &mut impl Memory) {
        let Some(permit) = done.permit.take() else {
            return self.note_atomic(atomic, memory);
        };
        let Permit { access, opened, slot, .. } = permit;
        self.permits.slot = Some(slot);
        self.permits.permits.retain(|_, it| !crate::token::overlap(&it.range, &permit.range));
        self.permits.permits.insert(permit.range.start, permit);
        self.make_atomic(atomic, opened, access, slot, memory);
    }

    /// Makes the access, for which the worker is marked as busy, and the part of its batch whose pages are `opened`.
    fn make_atomic(
        &mut self,
        atomic: &Atomic,
        opened: PageSet,
        token: Access,
        slot: PermitSlot,
        memory: &mut impl Memory,
    ) {
        let image = memory.image();
        let mut make = |it: Atomic| image.update(it.address, it.bytes.into(), &|old| it.operation.apply(old));
        let (found, mut rest) = (make(*atomic), std::mem::take(&mut self.permits.batch));
        rest.extract_if(.., |it| opened.contains(it.address.page())).for_each(|it| _ = make(it.into()));
        slot.within(memory.image()).leave();
        self.outcome = Some(Ok(if atomic.batch.is_some() { Answer::Done } else { Answer::Found(found) }));
        self.plan_batch(rest);
        if token == Access::Write {
            self.note_atomic(atomic, memory);
            // The section may go on to store over what is now in the image, and that must have the earlier stamp.
            if self.writes.in_section() {
                self.steps.push_front(Step::PassOnTeam);
                planted::bug!(SectionOvertakesAtomic => self.steps.pop_front());
            }
        }
        // A store leaves any notice for the next access that acquires.
        if atomic.acquires() {
            self.steps.push_front(Step::AcquireByAtomic);
        } else {
            self.refresh_copies(memory);
        }
    }

    /// Even a load may have been shown a write that only this node has.
    fn note_atomic(&mut self, atomic: &Atomic, memory: &mut impl Memory) {
        let page = atomic.address.page();
        self.mappings.note_written(page.block());
        (self.has_written, self.meetings.must_publish) = (true, true);
        if atomic.operation.access() == Access::Write {
            page.block().pages(atomic.pages()).for_each(|page| memory.note_update(page));
        }
    }

    /// Shows the worker what it may have acquired by its last access.
    pub(super) fn acquire_by_atomic(&mut self, memory: &mut impl Memory) -> Option<Request> {
        if self.permits.take_notices(memory) {
            return Some(Request::Refresh);
        }
        planted::bug!(AtomicKeepsOldCopies => return None);
        self.refresh_copies(memory);
        None
    }

    /// Has the copies guarded or no longer, so that a [`Shortcut`] ends at a store to one.
    pub fn guard_for_shortcuts(&self, is_guarded: bool, memory: &mut impl Memory) {
        self.copies.iter().for_each(|page| memory.guard(page, is_guarded));
    }

    /// What the program may do about this word without a call, if it is in none. The page is made fit for `access` if that needs no request.
    pub fn shortcut(
        &mut self,
        word: &Range<Address>,
        access: Access,
        memory: &mut impl Memory,
    ) -> Option<Shortcut> {
        let page = word.start.page();
        let Permit { range, access: token, is_shared, slot, .. } = self.permits.covering(word)?.clone();
        let is_clean = !self.writes.in_section();
        if self.expects_order || is_shared && !(is_clean && self.copies.len() == 0) {
            return None;
        }
        let may_update =
            token == Access::Write && is_clean && !self.owes_write_backs() && !self.writes.are_any();
        self.open_for_shortcut(word.start, if may_update { access } else { Access::Read }, memory);
        if !self.mappings.is_mapped(page) && !self.copies.has(page) {
            return None;
        }
        let may_update = may_update && self.mappings.open_in(page.block()).contains(page);
        self.meetings.must_publish |= may_update || is_shared;
        Some(Shortcut { range, may_update, is_shared, slot })
    }

    /// Maps or opens a page of the image, unless that could end other shortcuts.
    fn open_for_shortcut(&mut self, at: Address, access: Access, memory: &mut impl Memory) {
        let page = at.page();
        let mapped = if access == Access::Write {
            self.mappings.open_in(page.block()).contains(page)
        } else {
            self.mappings.is_mapped(page)
        };
        let is_plain = !self.copies.has(page)
            && !self.needs_copy(page, access, memory)
            && !memory.crowded()
            && !self.hidden_in(page.block()).contains(page);
        if !mapped && is_plain && self.mappings.allows_in_image(page, access) {
            assert!(self.touch(at, access, memory).is_none(), "the page is granted");
        }
    }
}
