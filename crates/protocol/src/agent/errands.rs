//! Requests that an agent has sent for its workers and that have not been answered.
//!
//! Each is safe to repeat, and a new epoch sends them all again, in their first order.

use crate::context::Context;
use crate::message::{Message, Ticket, ToPageHome};
use crate::{LockId, WorkerId};
use lockclock_memory::PageSet;
use std::collections::BTreeMap;

pub(super) struct Errand {
    pub worker: WorkerId,
    pub message: Message,
}

#[derive(Default)]
pub(super) struct Errands {
    pending: BTreeMap<Ticket, Errand>,
    last: Ticket,
}

impl Errands {
    pub fn send(&mut self, worker: WorkerId, message: impl FnOnce(Ticket) -> Message, cx: &mut Context) {
        let message = message(self.ticket());
        dispatch(&message, cx);
        self.pending.insert(self.last, Errand { worker, message });
    }

    /// A ticket that no errand has yet.
    pub fn ticket(&mut self) -> Ticket {
        self.last.0 += 1;
        self.last
    }

    pub fn finish(&mut self, ticket: Ticket) -> Errand {
        self.pending.remove(&ticket).expect("an errand is answered once in its epoch")
    }

    pub fn enter(&mut self, cx: &mut Context) {
        for errand in self.pending.values_mut() {
            // If the first claim was granted, the pages come back unchanged when they are recalled.
            if let Message::PageHome(_, ToPageHome::Claim(_, _, pages)) = &mut errand.message {
                *pages = PageSet::NONE;
            }
            dispatch(&errand.message, cx);
        }
    }
}

fn dispatch(message: &Message, cx: &mut Context) {
    let of_lock = |lock: &LockId| cx.view.shard_of_lock(*lock);
    let shard = match message {
        Message::PageHome(block, _) => cx.view.shard_of_block(*block),
        Message::Cond(cond, ..) => cx.view.shard_of_cond(*cond),
        Message::Fold(_, locks) => {
            locks.first().map(of_lock).expect("a fold names some locks, all of one shard")
        }
        _ => unreachable!("not an errand"),
    };
    cx.send_to_primary(shard, message.clone());
}
