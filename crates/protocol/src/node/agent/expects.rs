//! Whether a message fits what the agent knows. Its handlers rely on that, and so need not check.

use super::Agent;
use crate::context::Context;
use crate::registry::Fact;
use crate::wire::{FromCoordinator, Message, ToPageUser};
use crate::{NodeId, WorkerId};

impl Agent {
    /// Whether a sound peer could send this now. True of any message that is not for the agent.
    pub fn expects(&self, from: NodeId, message: &Message, cx: &Context) -> bool {
        let is_known = |worker: &WorkerId| self.clients.contains_key(worker) || self.retired.contains(worker);
        match message {
            Message::LockUser(lock, message) => self.locks.expects(*lock, message),
            Message::PageUser(_, ToPageUser::Published { request_id, .. })
                if self.circles.awaiting(*request_id).is_some() =>
            {
                true
            }
            Message::Done(request_id)
            | Message::PageUser(
                _,
                ToPageUser::Published { request_id, .. } | ToPageUser::Claimed(request_id, _),
            ) => cx.pending.is_answered_by(*request_id, message),
            Message::Wake(worker) | Message::PageUser(_, ToPageUser::Recall(worker, _)) => is_known(worker),
            Message::FromCoordinator(FromCoordinator::Answers(answers)) => {
                answers.iter().all(|(worker, ..)| is_known(worker))
            }
            Message::FromCoordinator(FromCoordinator::Facts { facts, .. }) => {
                !facts.iter().any(|fact| matches!(fact, Fact::Spawned(worker, ..) if is_known(worker)))
            }
            Message::FromCoordinator(FromCoordinator::Charter(charter)) => {
                self.circles.expects_charter(charter)
                    && charter.seats.iter().all(|seat| seat.node != cx.me || is_known(&seat.worker))
            }
            Message::Circle(id, _) => self.circles.expects_word(*id, from),
            Message::Recessed => self.barriers.pledge.is_asking(),
            _ => true,
        }
    }
}
