//! Condition variables: the queue of waiters at each one's home, and the waiters at their own nodes.
//!
//! Why it is safe. A worker waits for the answer to a wait or a signal before it lets go of its mutex. So a waiter is
//! queued before any signal that follows its wait, and a signal is handled before any wait that follows it.
//! Queues are not replicated: after a failure each agent wakes its own waiters.

use crate::context::Context;
use crate::types::call::{Answer, Outcome, Refusal};
use crate::wire::{Message, ToCondHome};
use crate::{CondId, NodeId, WaitId, WorkerId};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(crate) struct Conds(BTreeMap<CondId, VecDeque<(NodeId, WorkerId, WaitId)>>);

impl Conds {
    pub fn handle(&mut self, from: NodeId, cond: CondId, action: ToCondHome, cx: &mut Context) {
        let queue = self.0.entry(cond).or_default();
        match action {
            ToCondHome::Enqueue(worker, wait) => queue.push_back((from, worker, wait)),
            ToCondHome::Dequeue(worker, wait) => {
                queue.retain(|&(_, waiter, its)| (waiter, its) != (worker, wait))
            }
            ToCondHome::Signal { all } => {
                let woken = if all { queue.len() } else { queue.len().min(1) };
                queue
                    .drain(..woken)
                    .for_each(|(node, worker, wait)| cx.send(node, Message::Wake(worker, wait)));
            }
            ToCondHome::Look(worker) if !queue.is_empty() => cx.send(from, Message::FoundWaiter(worker)),
            ToCondHome::Look(_) => {}
        }
        if queue.is_empty() {
            self.0.remove(&cond);
        }
    }
}

/// A wait's place in a condition variable's queue.
#[derive(Clone, Copy, PartialEq)]
enum Queued {
    Joining(CondId),
    In(CondId),
    Woken,
}

struct Wait {
    queued: Queued,
    /// It ends by itself, because of a death.
    alarmed: bool,
}

/// One worker, as a waiter.
#[derive(Default)]
pub(crate) struct Waiter {
    waits: BTreeMap<WaitId, Wait>,
    /// Some other worker has died since this one's last wait ended. It may have swallowed a signal, or owed one,
    /// and this one may have looked just too early to see the death. So this one's next wait ends by itself.
    alarmed: bool,
    /// Its last look into a queue has found somebody there.
    pub has_found_waiter: bool,
}

impl Waiter {
    /// Whether this wait has asked to be queued, and has not ended.
    pub fn is_waiting(&self, wait: WaitId) -> bool {
        self.waits.contains_key(&wait)
    }

    /// An unknown wait began before the checkpoint from which this job goes on.
    pub fn should_wake(&self, wait: WaitId) -> bool {
        self.waits.get(&wait).is_none_or(|it| it.queued == Queued::Woken || it.alarmed)
    }

    pub fn begin_wait(&mut self, cond: CondId, wait: WaitId) {
        let alarmed = std::mem::take(&mut self.alarmed);
        self.waits.insert(wait, Wait { queued: Queued::Joining(cond), alarmed });
    }

    /// Takes a wait out of its queue, if it is still in it.
    pub fn dequeue(&self, worker: WorkerId, wait: WaitId, cx: &mut Context) {
        if let Some(Queued::In(cond) | Queued::Joining(cond)) = self.waits.get(&wait).map(|it| it.queued) {
            cx.send_request(worker, |id| Message::Cond(id, cond, ToCondHome::Dequeue(worker, wait)));
        }
    }

    pub fn dequeue_all(&self, worker: WorkerId, cx: &mut Context) {
        self.waits.keys().for_each(|&wait| self.dequeue(worker, wait, cx));
    }

    pub fn handle_enqueued(&mut self, cond: CondId, wait: WaitId) {
        self.waits.entry(wait).and_modify(|it| it.queued = Queued::In(cond));
    }

    pub fn handle_wake(&mut self, wait: WaitId) {
        self.waits.entry(wait).and_modify(|it| it.queued = Queued::Woken);
    }

    /// Some worker of the job has died. If the whole of this one waits, it has no thread that could have looked too early.
    pub fn handle_death(&mut self) {
        self.waits.values_mut().for_each(|it| it.alarmed = true);
        self.alarmed = !self.is_waiting(WaitId::default());
    }

    /// The homes forget their queues in a new epoch, so all who were in one are woken. One that is joining still has its
    /// mutex, and asks again.
    pub fn enter(&mut self) {
        for wait in self.waits.values_mut().filter(|it| matches!(it.queued, Queued::In(_))) {
            wait.queued = Queued::Woken;
        }
    }

    /// How a wait ended, now that it is in no queue.
    pub fn end_wait(&mut self, wait: WaitId) -> Outcome {
        let is_woken = self.should_wake(wait);
        self.waits.remove(&wait);
        if is_woken { Ok(Answer::Done) } else { Err(Refusal::TimedOut) }
    }
}
