//! What comes out of an engine, and out of the node around it.

use crate::types::job::{Death, Ending};
use crate::types::view::Member;
use crate::wire::request::Reply;
use crate::wire::{Peer, PeerError};
use crate::{Epoch, WorkerId};
use lockclock_memory::{Address, Page};

/// What a node asks of its driver.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is the large one")]
pub enum Event {
    /// Give this to a worker.
    Reply {
        /// The worker.
        worker: WorkerId,
        /// The reply.
        reply: Reply,
    },
    /// Take in the releases that this worker has posted. Until then, or its next other request, they may lie on its line.
    Collect(WorkerId),
    /// Have a worker give up its stale pages before its program goes on.
    Interrupt {
        /// The worker.
        worker: WorkerId,
        /// It must first stand still, until an interrupt says otherwise.
        is_held: bool,
    },
    /// Call [`Node::handle_interrupted`](crate::node::Node::handle_interrupted), now that the interrupts for this sender have been made.
    Interrupted(Peer),
    /// Tell a worker, though its program is running, that another waits for a page which it has exclusively.
    Remind {
        /// The worker.
        worker: WorkerId,
        /// The other stands still meanwhile, and may have pages too.
        is_urgent: bool,
    },
    /// Start a worker.
    Start {
        /// Its name.
        worker: WorkerId,
        /// What its creator handed to it. Empty for a rank, and for `main`.
        start: Vec<u8>,
        /// As in its [`Welcome`](crate::types::job::Welcome).
        run: u32,
    },
    /// Tell the user.
    Warning(String),
    /// Tell the user that the job goes on without a worker. Every node says this of every death.
    Died(Death),
    /// This node has asked that the job be stopped, since it needs a page whose only copy has died.
    PageLost(Page),
    /// This node has found a data race on this byte, and has told the coordinator.
    Raced(Address),
    /// This node has entered a later epoch.
    NewView {
        /// The epoch.
        epoch: Epoch,
        /// Who was a member in this node's last epoch, and is not now.
        lost: Vec<Member>,
        /// Who is a member now, and was not.
        joined: Vec<Member>,
    },
    /// The job is over, or this node cannot be part of it. Stop the workers, but go on driving the node.
    Ended(Ending),
    /// After [`Event::Ended`]: exit. The last event. An engine gives it when no other node needs this one any more.
    Finished,
    /// The job goes on without this node. Kill the workers and exit. The last event.
    Expelled,
    /// This node cannot go on, though the job may. Tell the user, kill the workers and exit. The last event.
    GaveUp(String),
    /// The same, for a message that cannot be right.
    Refused(PeerError),
}
