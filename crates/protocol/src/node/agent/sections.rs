//! A worker's critical sections: from its acquire, to its grant, to the saving of its release.
//!
//! Why it is safe. A release is made, and so sent or handed on, only when all that its worker was shown
//! under its other locks is saved. What it was shown under the same lock is saved first anyway. So nothing
//! saved ever depends on something that a crash can take back.

use super::Agent;
use super::client::{Held, Task};
use crate::context::{Context, Output};
use crate::types::call::Refusal;
use crate::types::job::Consistency;
use crate::wire::request::{Done, Reply};
use crate::wire::{ToCoordinator, ToLockUser};
use crate::{LockId, WorkerId};
use lockclock_memory::{Changes, Clock};
use serde::{Deserialize, Serialize};

/// Who holds a lock and who waits for it, among one node's workers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockStatus {
    /// The lock.
    pub lock: LockId,
    /// Its holder, if that is one of this node's workers.
    pub holder: Option<WorkerId>,
    /// This node's workers that wait for it.
    pub waiters: Vec<WorkerId>,
}

/// Whether sections have lately been writing the page that their mutex lies on. If so, that page is
/// fetched while the token of a lock never met before is on its way.
#[derive(Default)]
pub(super) struct Beside(u8);

impl Beside {
    fn note(&mut self, written: bool) {
        self.0 = self.0 << 1 | u8::from(written);
    }

    fn is_likely(&self) -> bool {
        self.0.count_ones() > u8::BITS / 2
    }
}

impl Agent {
    pub fn locks(&self) -> Vec<LockStatus> {
        let busy =
            self.tokens.iter().filter(|(_, token)| token.holder.is_some() || !token.waiters.is_empty());
        busy.map(|(&lock, token)| LockStatus {
            lock,
            holder: token.holder,
            waiters: token.waiters.clone().into(),
        })
        .collect()
    }

    pub fn handle_lock(&mut self, lock: LockId, message: ToLockUser, cx: &mut Context) {
        let token = self.tokens.entry(lock).or_default();
        match message {
            ToLockUser::Token { lock_update, keep } => {
                token.handle_token(lock, lock_update, keep, &mut self.cache, cx)
            }
            ToLockUser::CatchUp(lock_update) => token.handle_catch_up(lock, lock_update, &mut self.cache, cx),
            ToLockUser::Saved(clock) => token.handle_saved(lock, clock, cx),
            ToLockUser::Expect(pages) => {
                for page in pages.into_iter().chain([lock.0.page()]) {
                    self.cache.prefetch(page, cx);
                }
            }
            ToLockUser::Follow(visit, successor) => {
                token.handle_follow(visit, successor);
                // This comes a few machines ahead of the token, however long the wait has been.
                token.waiters.iter().for_each(|&waiter| self.cache.settle_pending_invalidations(waiter, cx));
            }
            ToLockUser::Probe(probe) => token.handle_probe(lock, probe, cx),
            ToLockUser::Busy(visit) => {
                let refused = token.handle_busy(visit);
                self.refuse(refused, cx);
            }
            ToLockUser::Checked(page, round, changes) => {
                cx.counters.received_bytes += changes.len() as u64;
                self.cache.merge(&changes, Some(lock), None, cx);
                self.cache.handle_checked(page, lock, round, cx);
                return self.retry_faults(page.block(), cx);
            }
            ToLockUser::Bytes { block, pages, changes, others, covers } => {
                cx.counters.received_bytes += changes.len() as u64;
                self.cache.merge(&changes, Some(lock), None, cx);
                self.cache.narrow_gap(lock, block, pages, others, covers);
                return self.retry_faults(block, cx);
            }
        }
        for worker in std::mem::take(&mut self.token(lock).watchers) {
            self.advance(worker, cx);
        }
        self.advance_token(lock, cx);
    }

    pub(super) fn acquire(&mut self, worker: WorkerId, lock: LockId, wait: bool, cx: &mut Context) {
        let token = self.tokens.entry(lock).or_default();
        if wait {
            token.waiters.push_back(worker);
        } else if token.is_in_demand() {
            return self.reply(worker, Err(Refusal::Busy).into(), cx);
        } else {
            token.tries.add(worker);
        }
        if token.clock() == Clock::ZERO && token.predicted.is_empty() && self.beside.is_likely() {
            token.predicted.push(lock.0.page());
        }
        for &page in &token.predicted {
            self.cache.prefetch(page, cx);
        }
        self.client(worker).task = Task::Acquire(lock);
        self.advance_token(lock, cx);
    }

    /// Takes a worker out of a lock's line.
    pub(super) fn withdraw(&mut self, worker: WorkerId, lock: LockId) {
        let token = self.token(lock);
        token.waiters.retain(|&waiter| waiter != worker);
        token.tries.withdraw(worker);
    }

    fn refuse(&mut self, triers: Vec<WorkerId>, cx: &mut Context) {
        for worker in triers {
            self.reply(worker, Err(Refusal::Busy).into(), cx);
        }
    }

    pub(super) fn advance_token(&mut self, lock: LockId, cx: &mut Context) {
        let token = self.token(lock);
        let turn = token.advance(lock, cx);
        token.resume_probes(lock, cx);
        if let Some(worker) = turn {
            let losers = token.tries.take_losers();
            self.grant(worker, lock, cx);
            self.refuse(losers, cx);
        }
    }

    fn grant(&mut self, worker: WorkerId, lock: LockId, cx: &mut Context) {
        let token = self.token(lock);
        let (shown, predicted, awaited) = (token.clock(), token.predicted.to_vec(), token.has_successor());
        let publishing = cx.job.consistency == Consistency::Release || self.publishing.contains(&lock);
        let client = self.client(worker);
        client.held.push(Held { lock, shown, owed: Changes::default() });
        client.used.insert(lock);
        client.used_publishing.extend(publishing.then_some(lock));
        let standing = std::mem::take(&mut client.standing);
        let mut done = Done {
            stale: self.cache.take_pending_invalidations(worker, true),
            publishing,
            ..Done::default()
        };
        for (page, own) in &standing {
            done.shown.extend(self.cache.offer(worker, *page, own.as_ref(), cx));
        }
        for &page in &predicted {
            self.cache.prefetch(page, cx);
            self.cache.vouch(page, lock);
            done.shown.extend(self.cache.offer(worker, page, None, cx));
        }
        self.reply(worker, Done { predicted, awaited, ..done }, cx);
        for worker in self.token(lock).coming_up() {
            cx.emit(Output::Reply { worker, reply: Reply::Next });
        }
    }

    pub(super) fn release(
        &mut self,
        worker: WorkerId,
        lock: LockId,
        changes: Changes,
        keep: bool,
        cx: &mut Context,
    ) {
        cx.counters.sections += u64::from(!keep);
        cx.counters.changed_bytes += changes.len() as u64;
        self.beside.note(changes.get(lock.0.page()).is_some());
        // Data may change lock across a publishing mutex, whose own bytes are not written back when it is unlocked.
        // A diff names only the bytes that differ from them, so the next holder needs them in the page.
        let client = &self.clients[&worker];
        let beneath = |&other: &LockId| {
            other != lock && changes.pages().any(|page| self.cache.has_bytes_of(page, other))
        };
        let is_held = |&other: &LockId| client.held.iter().any(|held| held.lock == other);
        if !client.used_publishing.contains(&lock) {
            let locks =
                client.used_publishing.iter().copied().filter(|other| beneath(other) && !is_held(other));
            self.write_back(worker, locks.collect(), cx);
        }
        self.client(worker).task = Task::Release { lock, changes, keep };
    }

    /// Whether all that a worker was shown under the locks that it holds, but for one, is saved.
    pub(super) fn shown_is_saved(
        &mut self,
        worker: WorkerId,
        except: Option<LockId>,
        cx: &mut Context,
    ) -> bool {
        planted::bug!(ReleaseBeforeItsCauses if except.is_some() => return true);
        let held = self.clients[&worker].held.iter().filter(|held| Some(held.lock) != except);
        let unsaved = held
            .map(|held| (held.lock, held.shown))
            .find(|&(lock, clock)| !self.tokens[&lock].is_saved(clock));
        unsaved.is_none_or(|(lock, clock)| self.watch(worker, lock, clock, cx))
    }

    /// Whether a clock is saved. If not, the worker's task is looked at again when it may be.
    pub(super) fn watch(&mut self, worker: WorkerId, lock: LockId, clock: Clock, cx: &mut Context) -> bool {
        let token = self.token(lock);
        if token.holder == Some(worker) && token.is_holding_back() {
            token.submit(lock, cx);
        }
        if !token.is_saved(clock) && !token.watchers.contains(&worker) {
            token.await_saved(lock, cx);
            token.watchers.push(worker);
        }
        token.is_saved(clock)
    }

    /// Makes a worker's release, lets the next worker in, and gives the clock that must be saved.
    pub(super) fn commit(
        &mut self,
        worker: WorkerId,
        lock: LockId,
        changes: Changes,
        keep: bool,
        cx: &mut Context,
    ) -> Clock {
        if self.stir.release() {
            cx.tell_coordinator(ToCoordinator::Stirring);
        }
        let client = self.clients.get_mut(&worker).expect("the worker is this node's");
        let mut nested = false;
        for other in client.held.iter_mut().filter(|held| held.lock != lock) {
            other.owed.merge(&changes);
            nested = true;
        }
        client.used.insert(lock);
        client.held.retain(|held| keep || held.lock != lock);
        let token = self.tokens.get_mut(&lock).expect("the lock is held");
        let clock = token.commit(lock, changes, nested, &mut self.cache, cx);
        if token.is_holding_back() {
            self.holding_back.insert(lock);
        }
        if !keep {
            token.holder = None;
            self.advance_token(lock, cx);
        }
        clock
    }

    pub fn wants_tick(&self) -> bool {
        !self.holding_back.is_empty()
    }

    /// An unlock must not wait for the end of a later section, however long that takes.
    pub fn submit_held_back(&mut self, cx: &mut Context) {
        for lock in std::mem::take(&mut self.holding_back) {
            self.tokens.get_mut(&lock).into_iter().for_each(|token| token.submit(lock, cx));
        }
    }

    /// Frees the locks of a worker that will never unlock them.
    pub(super) fn abandon(&mut self, worker: WorkerId, cx: &mut Context) {
        while let Some(held) = self.client(worker).held.pop() {
            let token = self.tokens.get_mut(&held.lock).expect("the lock is held");
            token.holder = None;
            // These bytes are saved already, so nobody need wait for this release.
            token.commit(held.lock, held.owed, false, &mut self.cache, cx);
            token.submit(held.lock, cx);
            self.advance_token(held.lock, cx);
        }
    }
}
