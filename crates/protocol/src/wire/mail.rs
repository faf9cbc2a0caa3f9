//! What one worker says to another. Nodes only carry it.

use crate::{NodeId, WorkerId};
use lockclock_memory::PageMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// A worker, and the node that it runs on for all its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The worker.
    pub worker: WorkerId,
    /// Its node.
    pub node: NodeId,
}

/// One message between two workers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mail {
    /// For a thread of the runtime's, whatever the receiver's program is doing.
    Request(ByteBuf),
    /// For a thread that is waiting for it.
    Response(ByteBuf),
    /// The sender's process has ended, or its machine has been given up. A node says this on its behalf.
    Gone,
}

/// What an interrupt has the other workers do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interruption {
    /// Give up their stale pages, and go on.
    Refresh,
    /// Stand still, so that they see no part of what the sender is about to publish. Its death ends that too.
    /// If it names the pages, only those stand still that may read one.
    Hold(Option<PageMap>),
    /// End that, and give up their stale pages.
    Resume,
}
