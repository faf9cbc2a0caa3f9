//! Condition variables, at the node of the workers that wait on them.

use crate::context::Context;
use crate::types::call::{Answer, Outcome, Refusal};
use crate::wire::{Message, ToCondHome};
use crate::{CondId, WorkerId};
use rustc_hash::FxHashMap;

/// A worker's place in a condition variable's queue.
#[derive(Clone, Copy, Default, PartialEq)]
enum Queued {
    #[default]
    No,
    Joining(CondId),
    In(CondId),
    Woken,
}

#[derive(Clone, Copy, Default)]
struct Waiter {
    queued: Queued,
    /// Some other worker has died since this one's last wait ended. It may have swallowed a signal, or owed one,
    /// and this one may have looked just too early to see the death. So this one's next wait ends by itself.
    alarmed: bool,
}

/// Each of a node's workers, as a waiter.
#[derive(Default)]
pub(crate) struct CondWaiters(FxHashMap<WorkerId, Waiter>);

impl CondWaiters {
    fn get(&self, worker: WorkerId) -> Waiter {
        self.0.get(&worker).copied().unwrap_or_default()
    }

    fn set(&mut self, worker: WorkerId, queued: Queued) {
        self.0.entry(worker).and_modify(|waiter| waiter.queued = queued);
    }

    pub fn add_worker(&mut self, worker: WorkerId) {
        self.0.insert(worker, Waiter::default());
    }

    pub fn forget_worker(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }

    /// Whether a worker has asked to be queued, and its wait has not ended.
    pub fn is_waiting(&self, worker: WorkerId) -> bool {
        self.get(worker).queued != Queued::No
    }

    pub fn should_wake(&self, worker: WorkerId) -> bool {
        let Waiter { queued, alarmed } = self.get(worker);
        queued == Queued::Woken || alarmed
    }

    pub fn begin_wait(&mut self, worker: WorkerId, cond: CondId) {
        self.set(worker, Queued::Joining(cond));
    }

    /// Takes a worker out of its queue, if it is still in it.
    pub fn dequeue(&self, worker: WorkerId, cx: &mut Context) {
        if let Queued::In(cond) | Queued::Joining(cond) = self.get(worker).queued {
            cx.send_request(worker, |id| Message::Cond(id, cond, ToCondHome::Dequeue(worker)));
        }
    }

    pub fn handle_enqueued(&mut self, worker: WorkerId, cond: CondId) {
        self.set(worker, Queued::In(cond));
    }

    pub fn handle_wake(&mut self, worker: WorkerId) {
        self.set(worker, Queued::Woken);
    }

    /// Some worker of the job has died.
    pub fn handle_death(&mut self) {
        self.0.values_mut().for_each(|waiter| waiter.alarmed = true);
    }

    /// The homes forget their queues in a new epoch, so all who were in one are woken. One that is joining still has its
    /// mutex, and asks again.
    pub fn enter(&mut self) {
        for waiter in self.0.values_mut().filter(|waiter| matches!(waiter.queued, Queued::In(_))) {
            waiter.queued = Queued::Woken;
        }
    }

    /// How a wait ended, now that the worker is in no queue.
    pub fn end_wait(&mut self, worker: WorkerId) -> Outcome {
        let was_woken = self.should_wake(worker);
        self.0.entry(worker).and_modify(|waiter| *waiter = Waiter::default());
        if was_woken { Ok(Answer::Done) } else { Err(Refusal::TimedOut) }
    }
}
