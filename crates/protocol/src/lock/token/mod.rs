//! One lock at an agent: its token while that is here, the local line for it, and what is not yet saved.
//!
//! Why it is safe. Only the node with the token adds to a lock's clock. A node keeps every release that it
//! has made or been shown, whole, until it hears that it is saved, and submits them all again in each new
//! epoch. So the next holder can start before a release is saved: if the releaser dies, it is saved anyway.

mod past;
mod probes;
mod releases;

use super::tries::Tries;
use crate::context::Context;
use crate::types::past::{CausalPast, DirtyRange, DirtyRanges};
use crate::wire::{Extent, LockUpdate, ReleaseBatch, Successor, ToLockHome, ToLockUser, TokenRequest, Visit};
use crate::{LockId, WorkerId};
use lockclock_memory::{Changes, Clock, Page};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// Local waiters that are woken ahead of their turn.
const WOKEN_AHEAD: usize = 4;
/// About what a diff takes besides its bytes.
const DIFF_BYTES: usize = 256;
/// The most pages that a section is predicted to write.
const PREDICTED_PAGES: usize = 2;

/// Bytes of a lock that this node has just made or learned of. They are lent to a callback, to spare a copy.
pub(crate) enum NewBytes<'a> {
    /// The bytes themselves.
    Present { lock: LockId, changes: &'a Changes },
    /// Pages on which bytes have changed after `since`, and that a lazy grant only names.
    Omitted { lock: LockId, since: Clock, extent: &'a Extent },
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Whereabouts {
    #[default]
    Away,
    Tried,
    Asked,
    Here,
}

#[derive(Default)]
pub(super) struct Token {
    whereabouts: Whereabouts,
    visit: Visit,
    keep: bool,
    /// It was asked for on a guess, and no worker has wanted it since.
    is_guessed: bool,
    turns: u32,
    successor: Option<Successor>,
    /// A token that overtook the bytes which the home sent ahead of it.
    early: Option<Box<LockUpdate>>,
    /// The node's pages have the lock's bytes, or gaps for them, through `state.clock`. The changes themselves are
    /// kept only while they may have to be passed on or submitted.
    state: LockUpdate,
    /// The home will tell this node when this clock is saved.
    awaited: Clock,
    /// Releases made here and not yet submitted. While the token stays, and either one submission is on its way
    /// or it [is rushed](Self::is_rushed), they gather here, to be saved as one.
    gathered: Option<ReleaseBatch>,
    /// The last release that was sent to this epoch's witness, and the last that any witness has answered for.
    sent_to_witness: Clock,
    witnessed: Clock,
    /// Bytes in the last section seen here.
    section: usize,
    pub holder: Option<WorkerId>,
    /// The lock is biased to its holder, which may or may not be in a section.
    pub is_biased: bool,
    pub waiters: VecDeque<WorkerId>,
    pub tries: Tries,
    /// Workers that wait for a clock to be saved.
    pub watchers: SmallVec<[WorkerId; 2]>,
    /// How many sections the node had begun when it last began one under this lock.
    pub last_turn: Option<u64>,
    /// Where the next section will probably write.
    pub predicted: SmallVec<[Page; PREDICTED_PAGES]>,
    /// Through this clock the lock is known to be written back.
    pub written_back: Clock,
    /// Where the lock's own bytes lie, as far as this node has been shown them.
    pub dirty: DirtyRanges,
    /// What its holders have heard from other nodes, and what they have heard of bytes that this node has.
    pub past: CausalPast,
    pub local_past: CausalPast,
}

impl Token {
    pub fn clock(&self) -> Clock {
        self.state.clock
    }

    pub fn saved(&self) -> Clock {
        self.state.saved
    }

    pub fn is_saved(&self, clock: Clock) -> bool {
        clock <= self.state.saved
    }

    /// Whether a worker here holds the lock or waits for it, so that a try must fail.
    pub fn is_in_demand(&self) -> bool {
        self.holder.is_some() || !self.waiters.is_empty()
    }

    /// Whether it would stay here with nobody wanting it, if the holder unlocked now.
    pub fn is_unwanted(&self) -> bool {
        self.successor.is_none()
            && self.waiters.is_empty()
            && self.tries.is_empty()
            && self.tries.parked.is_empty()
    }

    pub fn is_kept(&self) -> bool {
        self.keep
    }

    pub fn has_successor(&self) -> bool {
        self.successor.is_some()
    }

    fn is_coming(&self) -> bool {
        matches!(self.whereabouts, Whereabouts::Asked | Whereabouts::Tried)
    }

    /// Whether word of a visit is about one that has not ended.
    fn is_current(&self, visit: Visit) -> bool {
        visit == self.visit && self.whereabouts != Whereabouts::Away
    }

    /// The bytes that it takes. A table may be half empty, and a diff of one byte takes some lines.
    pub fn cost(&self) -> usize {
        let changes = self.state.changes.len() + self.state.changes.page_count() * DIFF_BYTES;
        let lazy = self.state.lazy.iter().map(|extent| size_of_val(extent) + size_of_val(&extent.sieve[..]));
        let ranges =
            [&self.past, &self.local_past].into_iter().flat_map(|it| [&it.heard.ranges, &it.published]);
        let ranges = ranges.chain([&self.dirty]).map(|it| it.0.capacity() * size_of::<DirtyRange>());
        2 * size_of::<(LockId, Self)>() + changes + lazy.chain(ranges).sum::<usize>()
    }

    /// Whether nobody here has a use for it, and all that it has shown is in the pages.
    pub fn is_spent(&self) -> bool {
        let is_wanted = self.is_in_demand() || self.successor.is_some() || self.is_coming();
        let is_awaited = !(self.tries.is_empty() && self.watchers.is_empty());
        planted::bug!(TokenForgottenDirty
            => return !is_wanted && !is_awaited && self.is_saved(self.state.clock));
        !is_wanted && !is_awaited && self.state.clock <= self.state.saved.min(self.written_back)
    }

    /// Ends a token that is spent.
    pub fn forget(mut self, lock: LockId, cx: &mut Context) {
        cx.counters.locks_forgotten += 1;
        if self.whereabouts == Whereabouts::Here {
            self.give_back(lock, cx);
        }
    }

    /// Gives the next local worker its turn; or else moves the token on, or sends for it.
    pub fn advance(&mut self, lock: LockId, cx: &mut Context) -> Option<WorkerId> {
        if self.whereabouts == Whereabouts::Here && self.holder.is_none() {
            if (self.keep && self.successor.is_none()) || self.turns < cx.job.limits.turns_per_visit {
                self.holder = self.tries.take_winner().or_else(|| self.waiters.pop_front());
            }
            if self.holder.is_some() {
                self.turns = self.turns.saturating_add(1);
                return self.holder;
            }
            match self.successor {
                Some(successor) => self.pass(lock, successor, cx),
                None if !self.keep => self.give_back(lock, cx),
                None => {}
            }
        }
        match self.whereabouts {
            Whereabouts::Away if !(self.waiters.is_empty() && self.tries.is_empty()) => self.ask(lock, cx),
            Whereabouts::Asked if self.tries.begin_asking() => self.send_try(lock, cx),
            _ => {}
        }
        None
    }

    /// The waiters that the turn just given has brought near to theirs.
    pub fn coming_up(&self) -> impl Iterator<Item = WorkerId> {
        let told = if self.turns == 1 { 0 } else { WOKEN_AHEAD - 1 };
        self.waiters.iter().copied().take(WOKEN_AHEAD).skip(told)
    }

    fn ask(&mut self, lock: LockId, cx: &mut Context) {
        self.visit = cx.next_visit();
        if self.tries.begin_asking() {
            self.whereabouts = Whereabouts::Tried;
            self.send_try(lock, cx);
        } else {
            self.whereabouts = Whereabouts::Asked;
            cx.tell_lock_home(lock, ToLockHome::Acquire(self.token_request()));
        }
    }

    /// Sends for a token that no worker wants yet. It stays when it comes, until another node asks.
    pub fn ask_on_a_guess(&mut self, lock: LockId, cx: &mut Context) {
        if self.whereabouts == Whereabouts::Away && self.waiters.is_empty() && self.tries.is_empty() {
            self.is_guessed = true;
            cx.counters.tokens_guessed += 1;
            self.ask(lock, cx);
        }
    }

    /// A worker wants the token. Tells whether it would have to be sent for, but for a guess.
    pub fn take_miss(&mut self) -> bool {
        std::mem::take(&mut self.is_guessed) || self.whereabouts == Whereabouts::Away
    }

    fn token_request(&self) -> TokenRequest {
        TokenRequest { visit: self.visit, known: self.state.clock }
    }

    fn pass(&mut self, lock: LockId, successor: Successor, cx: &mut Context) {
        self.note_saved(successor.saved, cx);
        self.submit(lock, cx);
        self.await_saved(lock, cx);
        if self.state.changes.len_since(self.state.saved) > cx.job.limits.unsaved_bytes {
            self.turns = cx.job.limits.turns_per_visit;
            return;
        }
        let mut update = self.state.clone();
        update.trim(successor.since);
        update.forget_through(successor.written_back);
        planted::bug!(PassForgetsSavedBytes => update.forget_through(successor.saved));
        update.lighten(cx.job.limits.push_limit(self.section));
        let past = self.take_past(lock, cx);
        cx.tell_lock_user(successor.node, lock, ToLockUser::Token { lock_update: update, keep: false, past });
        cx.counters.tokens_passed += 1;
        self.depart(cx);
    }

    fn give_back(&mut self, lock: LockId, cx: &mut Context) {
        self.submit(lock, cx);
        self.await_saved(lock, cx);
        let past = self.take_past(lock, cx);
        cx.tell_lock_home(lock, ToLockHome::Return(self.visit, self.state.clock, past));
        self.depart(cx);
    }

    fn depart(&mut self, cx: &Context) {
        (self.whereabouts, self.successor, self.early) = (Whereabouts::Away, None, None);
        self.is_guessed = false;
        self.tidy(cx);
    }

    /// Keeps no more than may still be needed.
    fn tidy(&mut self, cx: &Context) {
        self.state.nested &= !self.is_saved(self.state.clock);
        if self.whereabouts == Whereabouts::Here
            && self.keep
            && self.successor.is_none()
            && self.waiters.is_empty()
        {
            // It may stay for good, like thousands of others.
            self.state.lighten(self.section + self.section / 2);
        } else if self.whereabouts == Whereabouts::Here {
            self.state.lighten(cx.job.limits.unsaved_bytes.max(cx.job.limits.push_limit(self.section)));
        } else if self.is_saved(self.state.clock) {
            let clock = self.state.clock;
            self.state = LockUpdate { since: clock, saved: clock, clock, ..LockUpdate::default() };
        }
    }

    /// Keeps the token until another node asks for it. A release must follow, from which the home learns where it is.
    pub fn keep(&mut self) {
        self.keep = true;
    }

    fn predict(&mut self, changes: &Changes) {
        self.predicted.clear();
        if changes.page_count() <= PREDICTED_PAGES {
            self.predicted.extend(changes.pages());
        }
    }

    /// Whether the token can come now, at this clock.
    pub fn expects_token(&self, clock: Clock) -> bool {
        self.is_coming() && clock >= self.clock()
    }

    /// Whether a token that came early would still be good after catching up to this clock.
    pub fn expects_catch_up(&self, clock: Clock) -> bool {
        self.early.as_ref().is_none_or(|token| self.expects_token(token.clock) && token.clock >= clock)
    }

    pub fn handle_token(
        &mut self,
        lock: LockId,
        update: LockUpdate,
        keep: bool,
        merge: &mut impl FnMut(NewBytes, &mut Context),
        cx: &mut Context,
    ) {
        if update.since > self.state.clock {
            self.early = Some(Box::new(update));
            return;
        }
        assert!(self.is_coming(), "a token came unasked");
        assert!(update.clock >= self.state.clock, "the clock of {lock:?} went back");
        if !update.changes.is_empty() || !update.lazy.is_empty() {
            self.predict(&update.changes);
        }
        if !update.lazy.is_empty() {
            self.predicted.clear();
        }
        (self.whereabouts, self.keep, self.turns) = (Whereabouts::Here, keep, 0);
        if self.is_guessed && !keep {
            self.keep = true;
            cx.tell_lock_home(lock, ToLockHome::Keeping(self.visit));
        }
        self.tries.end_asking();
        cx.counters.tokens += 1;
        self.learn(lock, update, merge, cx);
    }

    pub fn handle_catch_up(
        &mut self,
        lock: LockId,
        update: LockUpdate,
        merge: &mut impl FnMut(NewBytes, &mut Context),
        cx: &mut Context,
    ) {
        if update.clock > self.state.clock {
            self.learn(lock, update, merge, cx);
            self.tidy(cx);
        }
        if let Some(token) = self.early.take() {
            self.handle_token(lock, *token, false, merge, cx);
        }
    }

    /// What was unsaved here is either saved by now or in the update, so the update replaces it.
    fn learn(
        &mut self,
        lock: LockId,
        mut update: LockUpdate,
        merge: &mut impl FnMut(NewBytes, &mut Context),
        cx: &mut Context,
    ) {
        cx.counters.received_bytes += update.changes.len() as u64;
        cx.counters.lazy_grants += u64::from(!update.lazy.is_empty());
        if update.clock > self.state.clock {
            merge(NewBytes::Present { lock, changes: &update.changes }, cx);
            let named = update.lazy.iter().map(Extent::pages);
            self.note_dirty(lock, update.changes.pages().map(|page| page..page.next()).chain(named), cx);
        }
        for extent in update.lazy.iter().filter(|extent| extent.through > self.state.clock) {
            merge(NewBytes::Omitted { lock, since: self.state.clock, extent }, cx);
        }
        update.saved = update.saved.max(self.state.saved);
        self.state = update;
    }

    pub fn handle_follow(&mut self, visit: Visit, successor: Successor) {
        if self.is_current(visit) {
            self.successor = Some(successor);
        }
    }

    /// Reports to the lock's home in a new epoch. The token survives only if a worker is using it.
    pub fn enter(&mut self, lock: LockId, cx: &mut Context) {
        self.sent_to_witness = Clock::ZERO;
        if !self.is_saved(self.state.clock) {
            self.gathered = Some(self.state.unsaved());
            self.submit(lock, cx);
        }
        self.tries.end_asking();
        self.tries.parked.clear();
        if self.holder.is_some() {
            (self.keep, self.successor) = (false, None);
            cx.tell_lock_home(lock, ToLockHome::Holding { visit: self.visit, since: self.state.since });
        } else {
            self.depart(cx);
        }
    }
}
