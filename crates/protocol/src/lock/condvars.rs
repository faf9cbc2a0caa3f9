//! A condition variable's home: the queue of its waiters.
//!
//! Why it is safe. A waiter is queued before any signal that follows its wait, and a signal is handled before any wait that
//! follows it, so no wake-up is lost and none is late. Mostly that is because the worker waits for the answer before it lets go of
//! its mutex. A request that is tied to a release (`user/ties.rs`) is put in order here instead: it waits until the releases that its worker
//! was shown are logged, and each of those came behind the requests of its own section.
//! Queues are not replicated: after a failure each agent wakes its own waiters.

use crate::context::Context;
use crate::wire::{CondRequest, Message, RequestId, ToCondHome};
use crate::{CondId, LockId, NodeId, WorkerId};
use lockclock_memory::Clock;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(crate) struct Conds {
    queues: BTreeMap<CondId, VecDeque<(NodeId, WorkerId)>>,
    /// Requests that may have come before releases that they follow, by the latest clock that they name.
    early: Vec<(NodeId, RequestId, CondRequest)>,
}

fn latest_clock(request: &CondRequest) -> Option<Clock> {
    request.after.iter().map(|&(_, clock)| clock).max()
}

impl Conds {
    /// Takes a request, which is served by [`Self::advance`].
    pub fn receive(&mut self, from: NodeId, id: RequestId, request: CondRequest) {
        if let ToCondHome::Dequeue(worker) = request.action {
            let joining = self.early.iter_mut().filter(|(.., it)| it.action == ToCondHome::Enqueue(worker));
            joining.for_each(|(.., enqueue)| enqueue.action = request.action);
        }
        let place = self.early.partition_point(|(.., other)| latest_clock(other) <= latest_clock(&request));
        planted::bug!(CondRequestsServedAsTheyCame => let place = self.early.len());
        self.early.insert(place, (from, id, request));
    }

    /// Serves the requests whose turn has come. It must be called whenever a release has been logged.
    pub fn advance(&mut self, is_logged: impl Fn(LockId, Clock, &Context) -> bool, cx: &mut Context) {
        for (from, id, request) in std::mem::take(&mut self.early) {
            let is_due = request.after.iter().all(|&(lock, clock)| is_logged(lock, clock, cx));
            planted::bug!(CondRequestOvertakesRelease => let is_due = true);
            if is_due {
                self.serve(from, request.cond, request.action, cx);
                cx.send(from, Message::Done(id));
            } else {
                self.early.push((from, id, request));
            }
        }
    }

    fn serve(&mut self, from: NodeId, cond: CondId, action: ToCondHome, cx: &mut Context) {
        let queue = self.queues.entry(cond).or_default();
        match action {
            ToCondHome::Enqueue(worker) => queue.push_back((from, worker)),
            ToCondHome::Dequeue(worker) => queue.retain(|&(_, waiter)| waiter != worker),
            ToCondHome::Signal { all } => {
                let woken = if all { queue.len() } else { queue.len().min(1) };
                queue.drain(..woken).for_each(|(node, worker)| cx.send(node, Message::Wake(worker)));
            }
        }
        if queue.is_empty() {
            self.queues.remove(&cond);
        }
    }
}
