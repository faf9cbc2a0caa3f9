//! A condition variable's home: the queue of its waiters.
//!
//! Why it is safe. A worker waits for the answer to a wait or a signal before it lets go of its mutex. So a waiter is
//! queued before any signal that follows its wait, and a signal is handled before any wait that follows it.
//! Queues are not replicated: after a failure each agent wakes its own waiters.

use crate::context::Context;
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
