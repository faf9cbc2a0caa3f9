//! A condition variable's home: the queue of its waiters.
//!
//! Why it is safe. A waiter is queued before it lets go of its mutex, and a signal is handled before it
//! returns, so no wake-up is lost and none is late. Queues are not replicated: after a failure each
//! agent wakes its own waiters.

use crate::context::Context;
use crate::wire::{Message, ToCondHome};
use crate::{CondId, NodeId, WorkerId};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(crate) struct Conds {
    queues: BTreeMap<CondId, VecDeque<(NodeId, WorkerId)>>,
}

impl Conds {
    pub fn handle(&mut self, from: NodeId, cond: CondId, message: ToCondHome, cx: &mut Context) {
        let queue = self.queues.entry(cond).or_default();
        match message {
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
