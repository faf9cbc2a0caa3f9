//! One lock at an agent: its token's [whereabouts], the local queue for it, and its [releases].
//!
//! Why it is safe. Only the node with the token adds to a lock's clock, and only one of its workers holds the token at
//! a time. The token leaves with all that may be unsaved, and says which part of that nobody has submitted.

mod bias;
mod releases;
mod whereabouts;

use super::tries::Tries;
use super::user::Urgency;
use crate::context::Context;
use crate::wire::{
    Extent, LockUpdate, Pace, Probe, RequestId, Successor, ToLockHome, ToLockUser, TokenRequest, Trier, Visit,
};
use crate::{LockId, WorkerId};
use lockclock_memory::{Changes, Clock, Page, PageMap, Stamp, runs};
use releases::{Demand, Releases};
use smallvec::SmallVec;
use whereabouts::{Reason, Request, Stay, Usage, Whereabouts};

/// Local waiters that are woken ahead of their turn.
const WOKEN_AHEAD: usize = 4;

/// Bytes of a lock that this node has just made or learned of. They are lent to a callback, to spare a copy.
pub(crate) enum NewBytes<'a> {
    /// The bytes themselves.
    Present { lock: LockId, changes: &'a Changes },
    /// Pages on which bytes have changed after `since`, and that a lazy grant only names.
    Omitted { lock: LockId, since: Clock, extent: &'a Extent },
    /// The token has come, so there are no others.
    Complete { lock: LockId },
}

/// That callback.
pub(super) type Merge<'a> = &'a mut dyn FnMut(NewBytes, &mut Context);

#[derive(Default)]
pub(super) struct Token {
    pub releases: Releases,
    whereabouts: Whereabouts,
    waiters: SmallVec<[WorkerId; 4]>,
    tries: Tries,
    /// Probes that wait for the token to come, or for the gate.
    probes: Vec<Probe>,
    /// Workers that wait for a clock to be saved.
    watchers: SmallVec<[WorkerId; 2]>,
    /// How many sections the node had begun when it last began one under this lock.
    last_turn: Option<u64>,
    /// Where the next section will probably write.
    predicted: SmallVec<[Page; 2]>,
    /// The same, if the last section was large and stored its bytes itself.
    pub large: PageMap,
    /// What it must wait for at the gate: the tags that the node had asked for at its last release.
    ticket: RequestId,
    /// In a job with tags, the time of that release, wherever it was made.
    released: Stamp,
    lazy: bias::Lazy,
}

/// The local queue.
impl Token {
    pub fn holder(&self) -> Option<WorkerId> {
        self.whereabouts.holder()
    }

    pub fn waiters(&self) -> impl Iterator<Item = WorkerId> {
        self.waiters.iter().copied()
    }

    /// Whether a worker here holds the lock or waits for it, so that a try must fail.
    pub fn is_in_demand(&self) -> bool {
        self.holder().is_some() || !self.waiters.is_empty()
    }

    /// Whether it would stay here with nobody wanting it, if the holder unlocked now.
    pub fn is_unwanted(&self) -> bool {
        !self.has_successor() && self.waiters.is_empty() && self.tries.is_empty() && self.probes.is_empty()
    }

    /// Queues a worker. False if it will not `wait`, and another worker here holds the lock or waits for it.
    pub fn enqueue(&mut self, worker: WorkerId, wait: bool) -> bool {
        if wait {
            self.waiters.push(worker);
        } else if self.is_in_demand() {
            return false;
        } else {
            self.tries.add(worker);
        }
        true
    }

    pub fn withdraw(&mut self, worker: WorkerId) {
        self.waiters.retain(|waiter| *waiter != worker);
        self.tries.withdraw(worker);
    }

    /// Moves a waiter forward, if more than so many are ahead of it.
    pub fn move_up(&mut self, worker: WorkerId, place: usize) {
        if let Some(from) = self.waiters.iter().position(|&waiter| waiter == worker) {
            self.waiters[place.min(from)..=from].rotate_right(1);
        }
    }

    /// The workers whose tries have failed, now that another is in a section.
    pub fn take_losers(&mut self) -> Vec<WorkerId> {
        self.tries.take_losers()
    }

    /// The waiters that the turn just given has brought near to theirs.
    pub fn coming_up(&self) -> impl Iterator<Item = WorkerId> {
        let is_first_turn = self.whereabouts.stay().is_some_and(|stay| stay.turns == 1);
        self.waiters().take(WOKEN_AHEAD).skip(if is_first_turn { 0 } else { WOKEN_AHEAD - 1 })
    }

    /// The node begins its `turn`th section under this lock. Gives how many sections ago it began the one before.
    pub fn note_turn(&mut self, turn: u64) -> Option<u64> {
        Some(turn - self.last_turn.replace(turn)?)
    }

    /// The holder's section is over.
    pub fn end_section(&mut self) {
        self.whereabouts.stay_mut().usage = Usage::Free;
    }

    /// Has a worker look again when more of the lock's releases are saved.
    pub fn watch(&mut self, worker: WorkerId) {
        if !self.watchers.contains(&worker) {
            self.watchers.push(worker);
        }
    }

    pub fn is_watched(&self) -> bool {
        !self.watchers.is_empty()
    }

    pub fn take_watchers(&mut self) -> SmallVec<[WorkerId; 2]> {
        std::mem::take(&mut self.watchers)
    }

    /// Where the next section will probably write. A lock that is new to this node is taken to write its `first` page.
    pub fn predicted(&mut self, first: Option<Page>) -> &[Page] {
        if self.releases.clock() == Clock::ZERO && self.predicted.is_empty() {
            self.predicted.extend(first);
        }
        &self.predicted
    }

    /// A section has `stored` to these pages itself. A lone one is more likely a frame of its worker's than the lock's.
    pub fn expect_large(&mut self, stored: &PageMap, cx: &Context) {
        self.large = PageMap::default();
        if stored.len() >= cx.job.limits.large_pages {
            runs(stored.pages())
                .filter(|run| run.end > run.start.next())
                .for_each(|run| self.large.add_run(run));
        }
    }

    fn predict(&mut self, changes: &Changes) {
        self.predicted.clear();
        changes.pages().for_each(|page| self.predicted.push(page));
    }

    /// Makes the holder's changes the lock's next release, and gives the clock that must be safe. With that comes how
    /// soon the witness is to be sent it, if that is to be.
    pub fn commit(
        &mut self,
        lock: LockId,
        mut changes: Changes,
        nested: bool,
        may_use_witness: bool,
        merge: Merge,
        cx: &mut Context,
    ) -> (Clock, Option<Urgency>) {
        assert!(self.holder().is_some(), "only a holder makes releases");
        self.ticket = cx.gate.ticket();
        if cx.job.has_tags() {
            let time = cx.time;
            planted::bug!(EmptyReleaseHasNoTime => let time = if changes.is_empty() { self.released } else { time });
            self.released = time;
        }
        self.predict(&changes);
        let bytes = changes.len();
        if bytes > 0 {
            changes.set_clock(self.releases.clock().next());
            merge(NewBytes::Present { lock, changes: &changes }, cx);
            self.releases.add(changes, nested);
        }
        let (demand, urgency) = match (self.waiters.is_empty(), self.has_successor()) {
            (true, false) if self.stays() => (Demand::Nobody, Urgency::AtOnce),
            (true, false) => (Demand::Nobody, Urgency::WhenIdle),
            (true, true) => (Demand::Elsewhere, Urgency::WhenIdle),
            (false, false) => (Demand::Here, Urgency::WhenIdle),
            (false, true) => (Demand::Everywhere, Urgency::None),
        };
        let is_for_witness = may_use_witness && self.releases.mark_for_witness(bytes, cx);
        if self.releases.are_due(demand, cx) {
            self.releases.submit(lock, Pace::Prompt, cx);
        }
        (self.releases.clock(), is_for_witness.then_some(urgency))
    }

    /// Keeps no more bytes than may still be needed.
    fn tidy(&mut self, cx: &Context) {
        match self.whereabouts {
            Whereabouts::Here(_) => self.releases.lighten(self.stays() && self.waiters.is_empty(), cx),
            _ => self.releases.forget_if_saved(),
        }
    }
}

/// The token's travels.
impl Token {
    pub fn has_successor(&self) -> bool {
        self.whereabouts.successor().is_some()
    }

    /// Whether it is here, and will not leave until another node asks.
    pub fn stays(&self) -> bool {
        self.whereabouts.stay().is_some_and(|stay| stay.is_kept && stay.successor.is_none())
    }

    /// Whether it is only waiting for a packet to its home.
    pub fn is_resting(&self, lock: LockId, cx: &Context) -> bool {
        matches!(self.whereabouts, Whereabouts::Here(Stay { is_kept: false, usage: Usage::Free, .. }))
            && self.is_unwanted()
            && cx.has_witnesses()
            && cx.gate.is_open(self.ticket)
            && self.releases.pace(cx) == Pace::Lazy
            && !cx.is_primary(cx.view.shard_of_lock(lock))
    }

    /// Whether the turn that has just been given cost no journey, and causes none.
    pub fn was_at_rest(&self) -> bool {
        self.whereabouts.stay().is_some_and(|stay| stay.turns > 1 && stay.successor.is_none())
    }

    /// Keeps the token until another node asks for it. A release must follow, from which the home learns where it is.
    pub fn keep(&mut self) {
        self.whereabouts.stay_mut().is_kept = true;
    }

    /// Gives the next local worker its turn; or else moves the token on, or sends for it.
    pub fn advance(
        &mut self,
        lock: LockId,
        is_lazy: impl Fn(WorkerId) -> bool,
        cx: &mut Context,
    ) -> Option<WorkerId> {
        if !self.is_unwanted() {
            self.close(cx);
        }
        let holder = self.give_turn(lock, is_lazy, cx);
        self.travel(lock, cx);
        for probe in std::mem::take(&mut self.probes) {
            self.handle_probe(lock, probe, cx);
            // That may have returned a token which a try is waiting for.
            self.travel(lock, cx);
        }
        holder
    }

    fn give_turn(
        &mut self,
        lock: LockId,
        is_lazy: impl Fn(WorkerId) -> bool,
        cx: &mut Context,
    ) -> Option<WorkerId> {
        let stay = self.whereabouts.stay().filter(|stay| stay.usage == Usage::Free)?;
        if !self.stays() && stay.turns >= cx.job.limits.turns_per_visit {
            return None;
        }
        let is_lazy = is_lazy(self.tries.winner().or(self.waiters().next())?);
        planted::bug!(SectionOvertakesLazyOne => let is_lazy = true);
        if !is_lazy && !self.await_publication(lock, cx) {
            return None;
        }
        let holder = self.tries.take_winner().unwrap_or_else(|| self.waiters.remove(0));
        let stay = self.whereabouts.stay_mut();
        (stay.usage, stay.turns) = (Usage::Held(holder), stay.turns.saturating_add(1));
        Some(holder)
    }

    /// Moves the token on, or sends for it.
    pub fn travel(&mut self, lock: LockId, cx: &mut Context) {
        if self.holder().is_some() {
            return;
        }
        let is_at_gate = self.whereabouts.stay().is_some() && !self.stays() && !self.may_leave(lock, cx);
        match self.whereabouts {
            _ if is_at_gate => {}
            Whereabouts::Here(Stay { successor: Some(successor), .. }) => self.pass(lock, successor, cx),
            Whereabouts::Here(Stay { is_kept: false, .. }) if !self.is_resting(lock, cx) => {
                self.give_back(lock, cx)
            }
            _ => {}
        }
        match self.whereabouts {
            Whereabouts::Away if self.tries.begin_asking() => self.ask(lock, Reason::Try, cx),
            Whereabouts::Away if !self.waiters.is_empty() => self.ask(lock, Reason::Wait, cx),
            Whereabouts::Coming(Request { visit, reason: Reason::Wait | Reason::Guess, .. })
                if self.tries.begin_asking() =>
            {
                let token_request = TokenRequest { visit, known: self.releases.clock() };
                let trier = Trier { node: cx.me, token_request, is_queued: true };
                cx.tell_lock_home(lock, ToLockHome::Try(trier));
            }
            _ => {}
        }
    }

    fn may_leave(&mut self, lock: LockId, cx: &mut Context) -> bool {
        let is_published = self.await_publication(lock, cx);
        planted::bug!(LazyTokenLeavesUnpublished => let is_published = true);
        if !is_published {
            return false;
        }
        planted::bug!(PassedTokenSkipsGate if self.has_successor() => return true);
        planted::bug!(ReturnedTokenSkipsGate if !self.has_successor() && !self.stays() => return true);
        planted::bug!(ProbedTokenSkipsGate if self.stays() => return true);
        cx.gate.admits(lock, self.ticket)
    }

    fn ask(&mut self, lock: LockId, reason: Reason, cx: &mut Context) {
        let token_request = TokenRequest { visit: cx.next_visit(), known: self.releases.clock() };
        self.whereabouts.ask(token_request.visit, reason);
        let message = match reason {
            Reason::Try => ToLockHome::Try(Trier { node: cx.me, token_request, is_queued: false }),
            Reason::Wait | Reason::Guess => ToLockHome::Acquire(token_request),
        };
        cx.tell_lock_home(lock, message);
    }

    /// Sends for a token that no worker wants yet. It stays when it comes, until another node asks.
    pub fn ask_on_a_guess(&mut self, lock: LockId, cx: &mut Context) {
        if matches!(self.whereabouts, Whereabouts::Away) && self.is_unwanted() {
            self.ask(lock, Reason::Guess, cx);
        }
    }

    /// A worker wants the token. Tells whether it would have to be sent for, but for a guess.
    pub fn take_miss(&mut self) -> bool {
        self.whereabouts.take_miss()
    }

    /// Every later holder must keep what is unsaved, so much of that is saved first. But where unlocks run ahead there
    /// is no second copy to wait for.
    fn pass(&mut self, lock: LockId, successor: Successor, cx: &mut Context) {
        let must_drain = !cx.job.runs_ahead() && self.releases.unsaved_bytes() > cx.job.limits.unsaved_bytes;
        let pace = if must_drain { Pace::Prompt } else { self.releases.pace(cx) };
        if !must_drain {
            let mut lock_update = self.releases.update_for(successor, cx);
            if pace == Pace::Lazy && !successor.wants_word {
                lock_update.submitted = self.releases.leave_to_successor();
            }
            let token = ToLockUser::Token {
                lock_update,
                keep: false,
                large: Some(self.large.clone()),
                released: self.released,
            };
            cx.tell_lock_user(successor.node, lock, token);
        }
        // Behind the token, since the whole queue waits for that.
        if successor.wants_word && cx.has_witnesses() && self.releases.are_submitted() {
            cx.tell_lock_home(lock, ToLockHome::Keeping(self.whereabouts.stay_mut().visit));
        }
        self.releases.save(lock, pace, cx);
        if must_drain {
            self.whereabouts.stay_mut().usage = Usage::Draining;
        } else {
            self.depart(lock, cx);
        }
    }

    pub fn give_back(&mut self, lock: LockId, cx: &mut Context) {
        self.releases.save(lock, self.releases.pace(cx), cx);
        let (visit, released) = (self.whereabouts.stay_mut().visit, self.released);
        let (clock, witnessed) = (self.releases.clock(), self.releases.safe());
        cx.tell_lock_home(lock, ToLockHome::Return { visit, clock, witnessed, released });
        self.depart(lock, cx);
    }

    fn depart(&mut self, lock: LockId, cx: &mut Context) {
        cx.gate.note_departure(lock, cx.time);
        self.whereabouts.depart();
        self.tidy(cx);
    }

    /// Whether the token can come now, at this clock.
    pub fn expects_token(&self, clock: Clock) -> bool {
        matches!(self.whereabouts, Whereabouts::Coming(_)) && clock >= self.releases.clock()
    }

    /// Whether a token that came early would still be good after catching up to this clock.
    pub fn expects_catch_up(&self, clock: Clock) -> bool {
        let Whereabouts::Coming(Request { early: Some(token), .. }) = &self.whereabouts else { return true };
        token.clock >= clock.max(self.releases.clock())
    }

    pub fn handle_message(&mut self, lock: LockId, message: ToLockUser, merge: Merge, cx: &mut Context) {
        match message {
            ToLockUser::Token { lock_update, keep, large, released } => {
                self.released = released;
                if let Some(large) = large {
                    self.large = large;
                }
                self.handle_token(lock, lock_update, keep, merge, cx)
            }
            ToLockUser::CatchUp(update) => self.handle_catch_up(lock, update, merge, cx),
            ToLockUser::Saved(clock, _) => {
                self.releases.note_saved(clock);
                self.tidy(cx);
                self.releases.submit_next(lock, cx);
            }
            ToLockUser::Probe(probe) => self.handle_probe(lock, probe, cx),
            ToLockUser::Follow(visit, successor) => self.whereabouts.follow(visit, successor),
            ToLockUser::Busy(_) | ToLockUser::Bytes(_) => unreachable!("the agent takes those itself"),
        }
        if let Whereabouts::Here(Stay { successor: Some(successor), .. }) = self.whereabouts {
            self.releases.note_saved(successor.saved);
        }
    }

    fn handle_token(&mut self, lock: LockId, update: LockUpdate, keep: bool, merge: Merge, cx: &mut Context) {
        let Whereabouts::Coming(request) = &mut self.whereabouts else { panic!("a token came unasked") };
        if update.since > self.releases.clock() {
            request.early = Some(Box::new(update));
            return;
        }
        assert!(update.clock >= self.releases.clock(), "the clock of {lock:?} went back");
        if request.reason == Reason::Guess && !keep {
            cx.tell_lock_home(lock, ToLockHome::Keeping(request.visit));
        }
        self.whereabouts.arrive(keep);
        self.tries.end_asking();
        if !update.lazy.is_empty() {
            self.predicted.clear();
        } else if !update.changes.is_empty() {
            self.predict(&update.changes);
        }
        cx.counters.tokens += 1;
        self.learn(lock, update, merge, cx);
        merge(NewBytes::Complete { lock }, cx);
    }

    fn handle_catch_up(&mut self, lock: LockId, update: LockUpdate, merge: Merge, cx: &mut Context) {
        if update.clock > self.releases.clock() {
            self.learn(lock, update, merge, cx);
            self.tidy(cx);
        }
        if let Whereabouts::Coming(request) = &mut self.whereabouts
            && let Some(token) = request.early.take()
        {
            self.handle_token(lock, *token, false, merge, cx);
        }
    }

    fn learn(&mut self, lock: LockId, update: LockUpdate, merge: Merge, cx: &mut Context) {
        let since = self.releases.clock();
        cx.counters.received_bytes += update.changes.len() as u64;
        cx.counters.lazy_grants += u64::from(!update.lazy.is_empty());
        if update.clock > since {
            merge(NewBytes::Present { lock, changes: &update.changes }, cx);
        }
        for extent in update.lazy.iter().filter(|extent| extent.through > since) {
            merge(NewBytes::Omitted { lock, since, extent }, cx);
        }
        self.releases.replace(update);
    }

    /// Says whether another node's [try](super::tries) must fail, or helps it on its way.
    fn handle_probe(&mut self, lock: LockId, probe: Probe, cx: &mut Context) {
        let Probe { trier, visit, is_first } = probe;
        self.close(cx);
        let (is_busy, is_current) = (self.is_in_demand(), self.whereabouts.visit() == Some(visit));
        planted::bug!(TryRefusedByAPlace => let is_busy = is_busy || (is_current && self.whereabouts.reason().is_some()));
        planted::bug!(TryWaitsForAHolder => let is_first = true);
        match self.whereabouts {
            _ if is_busy => cx.tell_lock_user(trier.node, lock, ToLockUser::Busy(trier.token_request.visit)),
            Whereabouts::Here(_) if is_current => {
                if !self.may_leave(lock, cx) {
                    return self.probes.push(probe);
                }
                self.give_back(lock, cx);
                cx.tell_lock_home(lock, ToLockHome::Try(trier));
            }
            Whereabouts::Coming(_) if is_current && is_first => self.probes.push(probe),
            Whereabouts::Coming(_) if is_current => cx.tell_lock_home(lock, ToLockHome::Vacant(trier)),
            _ => cx.tell_lock_home(lock, ToLockHome::Passed(visit, trier)),
        }
    }

    /// Gives the workers whose tries have failed.
    pub fn handle_busy(&mut self, visit: Visit) -> Vec<WorkerId> {
        if self.whereabouts.visit() != Some(visit) {
            return Vec::new();
        }
        self.whereabouts.refuse();
        self.tries.take_refused()
    }

    /// Reports to the lock's home in a new epoch. The token survives only if a worker is using it, or a lazy section is unpublished.
    pub fn enter(&mut self, lock: LockId, cx: &mut Context) {
        self.releases.enter(lock, cx);
        self.tries.end_asking();
        self.probes.clear();
        let is_published = self.await_publication(lock, cx);
        if self.holder().is_none() && is_published {
            return self.depart(lock, cx);
        }
        let stay = self.whereabouts.stay_mut();
        (stay.is_kept, stay.successor) = (false, None);
        cx.tell_lock_home(lock, ToLockHome::Holding { visit: stay.visit, since: self.releases.since() });
    }

    /// The bytes that it takes. A table may be half empty.
    pub fn cost(&self) -> usize {
        2 * size_of::<(LockId, Self)>() + self.releases.cost()
    }

    /// Whether nobody here has a use for it, and all that it has shown is in the pages.
    pub fn is_spent(&self, cx: &Context) -> bool {
        let is_coming = matches!(self.whereabouts, Whereabouts::Coming(_));
        let is_idle = self.holder().is_none() && self.is_unwanted() && !is_coming && self.watchers.is_empty();
        let is_idle =
            is_idle && cx.gate.is_open(self.ticket) && self.bias_word().is_none() && self.is_published(cx);
        planted::bug!(TokenForgottenDirty => return is_idle && self.releases.are_all_saved());
        is_idle && self.releases.are_all_saved() && self.releases.clock() <= self.releases.written_back()
    }

    /// Ends a token that is spent.
    pub fn forget(mut self, lock: LockId, cx: &mut Context) {
        cx.counters.locks_forgotten += 1;
        if self.whereabouts.stay().is_some() {
            self.give_back(lock, cx);
        }
    }

    /// What holds between any two of a node's steps.
    pub fn check_invariants(&self, lock: LockId, cx: &Context) {
        self.releases.check_invariants(self.whereabouts.stay().is_some());
        assert!(self.holder().is_none_or(|holder| !self.waiters.contains(&holder)), "a holder does not wait");
        match &self.whereabouts {
            Whereabouts::Away => assert!(self.is_unwanted(), "a token that is wanted has been asked for"),
            Whereabouts::Coming(Request { early, .. }) => {
                let lacks_bytes = |token: &LockUpdate| token.since > self.releases.clock();
                assert!(
                    early.as_deref().is_none_or(lacks_bytes),
                    "a token is put aside only for earlier bytes"
                );
            }
            Whereabouts::Here(stay) => match stay.usage {
                Usage::Free => assert!(
                    stay.is_kept && self.is_unwanted()
                        || self.is_resting(lock, cx)
                        || !cx.gate.is_open(self.ticket)
                        || !self.is_published(cx),
                    "only an unwanted token rests, or one at the gate"
                ),
                Usage::Held(_) => assert!(
                    self.tries.is_empty() && self.probes.is_empty(),
                    "a try never waits for a section"
                ),
                Usage::Open => {
                    assert!(stay.is_kept && self.is_unwanted(), "a word is closed for whoever waits")
                }
                Usage::Draining => assert!(
                    self.has_successor() && !self.releases.are_all_saved(),
                    "a token drains for its successor"
                ),
            },
        }
    }
}
