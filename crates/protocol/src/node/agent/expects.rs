//! Whether a message fits what the agent knows. Its handlers rely on that, and so need not check.

use super::Agent;
use crate::context::Context;
use crate::registry::Fact;
use crate::wire::{FromCoordinator, Message};
use crate::{NodeId, WorkerId};

impl Agent {
    /// Whether a sound peer could send this now. True of any message that is not for the agent.
    pub fn expects(&self, from: NodeId, message: &Message, cx: &Context) -> bool {
        let is_known = |&worker: &WorkerId| self.clients.knows(worker);
        match message {
            Message::LockUser(lock, message) => self.locks.expects(*lock, message),
            Message::PageUser(block, message) => self.pages.expects(from, *block, message),
            Message::Discard(worker, message) => self.discards.expects(from, *worker, message, cx),
            Message::Done(request_id) => cx.pending.has(*request_id),
            Message::Wake(worker) => is_known(worker),
            Message::FromCoordinator(FromCoordinator::Answers(answers)) => {
                answers.iter().all(|(worker, ..)| is_known(worker))
            }
            Message::FromCoordinator(FromCoordinator::Facts { facts, .. }) => {
                !facts.iter().any(|fact| matches!(fact, Fact::Spawned(worker, ..) if is_known(worker)))
            }
            Message::FromCoordinator(FromCoordinator::FoundMesh(founding)) => {
                founding.nodes.contains(&cx.me) && founding.members.iter().all(is_known)
            }
            _ => true,
        }
    }
}
