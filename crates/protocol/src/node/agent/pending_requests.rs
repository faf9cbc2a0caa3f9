//! Requests that an agent has sent for its workers and that have not been answered.
//!
//! Each is safe to repeat, and a new epoch sends them all again, in their first order.

use crate::context::Context;
use crate::wire::{Message, RequestId, ToPageHome};
use crate::{LockId, WorkerId};
use lockclock_memory::PageSet;
use std::collections::BTreeMap;

pub(crate) struct PendingRequest {
    pub worker: WorkerId,
    pub message: Message,
}

#[derive(Default)]
pub(crate) struct PendingRequests {
    pending: BTreeMap<RequestId, PendingRequest>,
    last: RequestId,
}

impl PendingRequests {
    pub fn send(&mut self, worker: WorkerId, message: impl FnOnce(RequestId) -> Message, cx: &mut Context) {
        let message = message(self.request_id());
        dispatch(&message, cx);
        self.pending.insert(self.last, PendingRequest { worker, message });
    }

    /// A request id that no pending request has yet.
    pub fn request_id(&mut self) -> RequestId {
        self.last.0 += 1;
        self.last
    }

    pub fn finish(&mut self, request_id: RequestId) -> PendingRequest {
        self.pending.remove(&request_id).expect("a pending request is answered once in its epoch")
    }

    pub fn enter(&mut self, cx: &mut Context) {
        for pending_request in self.pending.values_mut() {
            // If the first claim was granted, the pages come back unchanged when they are recalled.
            if let Message::PageHome(_, ToPageHome::Claim(_, _, pages)) = &mut pending_request.message {
                *pages = PageSet::NONE;
            }
            dispatch(&pending_request.message, cx);
        }
    }
}

fn dispatch(message: &Message, cx: &mut Context) {
    let of_lock = |lock: &LockId| cx.view.shard_of_lock(*lock);
    let shard = match message {
        Message::PageHome(block, _) => cx.view.shard_of_block(*block),
        Message::Cond(cond, ..) => cx.view.shard_of_cond(*cond),
        Message::WriteBack(_, locks) => {
            locks.first().map(of_lock).expect("a write-back names some locks, all of one shard")
        }
        _ => unreachable!("not a pending request"),
    };
    cx.send_to_primary(shard, message.clone());
}
