//! Which nodes know what epoch this one is in. Each is told only ahead of the first message that it is sent in that epoch.

use super::Context;
use crate::wire::Message;
use crate::{Epoch, NodeId};

/// What has been sent to one slot.
#[derive(Clone, Copy)]
pub(super) struct Announced {
    /// The epoch of the last message.
    epoch: Epoch,
    /// That of the last which [holds in any epoch](Message::is_timeless).
    timeless: Option<Epoch>,
}

impl Announced {
    pub const NOTHING: Self = Self { epoch: Epoch(0), timeless: None };
}

impl Context {
    /// To be called before a message goes into the outbox.
    pub(super) fn announce_epoch(&mut self, to: NodeId, message: &Message) {
        let (announced, epoch) = (&mut self.announced[self.job.slot_of(to).index()], self.view.epoch);
        if std::mem::replace(&mut announced.epoch, epoch).max(Epoch::FIRST) < epoch {
            self.outbox.push((to, Message::Entered(epoch)));
        }
        if message.is_timeless() {
            announced.timeless = Some(epoch);
        }
    }

    /// The members that may have yet to get a message of this node's that holds in this epoch. That includes this node.
    pub fn addressees(&self) -> Vec<NodeId> {
        let is_addressee = |&node: &NodeId| {
            let Announced { epoch, timeless } = self.announced[self.job.slot_of(node).index()];
            planted::bug!(ReportNotAwaited => let epoch = Epoch(0));
            node == self.me || epoch == self.view.epoch || timeless >= Some(self.settled)
        };
        self.view.nodes().filter(is_addressee).collect()
    }
}
