//! Condition variables: the queue of waiters at each one's home, and the waiters at their own nodes.
//!
//! Why it is safe. A worker waits for the answer to a wait or a signal before it lets go of its mutex. So a waiter is
//! queued before any signal that follows its wait, and a signal is handled before any wait that follows it.
//! Queues are not replicated: after a failure each agent wakes its own waiters.

use crate::context::Context;
use crate::types::call::{Answer, Outcome, Refusal};
use crate::wire::{Message, ToCondHome};
use crate::{CondId, NodeId, WorkerId};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(crate) struct Conds(BTreeMap<CondId, VecDeque<(NodeId, WorkerId)>>);

impl Conds {
    pub fn handle(&mut self, from: NodeId, cond: CondId, action: ToCondHome, cx: &mut Context) {
        let queue = self.0.entry(cond).or_default();
        match action {
            ToCondHome::Enqueue(worker) => queue.push_back((from, worker)),
            ToCondHome::Dequeue(worker) => queue.retain(|&(_, waiter)| waiter != worker),
            ToCondHome::Signal { all } => {
                let woken = if all { queue.len() } else { queue.len().min(1) };
                queue.drain(..woken).for_each(|(node, worker)| cx.send(node, Message::Wake(worker)));
            }
        }
        if queue.is_empty() {
            self.0.remove(&cond);
        }
    }
}

/// A worker's place in a condition variable's queue.
#[derive(Clone, Copy, Default, PartialEq)]
enum Queued {
    #[default]
    No,
    Joining(CondId),
    In(CondId),
    Woken,
}

/// One worker, as a waiter.
#[derive(Default)]
pub(crate) struct Waiter {
    queued: Queued,
    /// Some other worker has died since this one's last wait ended. It may have swallowed a signal, or owed one,
    /// and this one may have looked just too early to see the death. So this one's next wait ends by itself.
    alarmed: bool,
}

impl Waiter {
    /// Whether it has asked to be queued, and its wait has not ended.
    pub fn is_waiting(&self) -> bool {
        self.queued != Queued::No
    }

    pub fn should_wake(&self) -> bool {
        self.queued == Queued::Woken || self.alarmed
    }

    pub fn begin_wait(&mut self, cond: CondId) {
        self.queued = Queued::Joining(cond);
    }

    /// Takes the worker out of its queue, if it is still in it.
    pub fn dequeue(&self, worker: WorkerId, cx: &mut Context) {
        if let Queued::In(cond) | Queued::Joining(cond) = self.queued {
            cx.send_request(worker, |id| Message::Cond(id, cond, ToCondHome::Dequeue(worker)));
        }
    }

    pub fn handle_enqueued(&mut self, cond: CondId) {
        self.queued = Queued::In(cond);
    }

    pub fn handle_wake(&mut self) {
        self.queued = Queued::Woken;
    }

    /// Some worker of the job has died.
    pub fn handle_death(&mut self) {
        self.alarmed = true;
    }

    /// The homes forget their queues in a new epoch, so all who were in one are woken. One that is joining still has its
    /// mutex, and asks again.
    pub fn enter(&mut self) {
        if let Queued::In(_) = self.queued {
            self.handle_wake();
        }
    }

    /// How a wait ended, now that the worker is in no queue.
    pub fn end_wait(&mut self) -> Outcome {
        if std::mem::take(self).should_wake() { Ok(Answer::Done) } else { Err(Refusal::TimedOut) }
    }
}
