//! The messages of a mesh: the nodes of one team, which pass its barrier among themselves.

use crate::types::call::Barrier;
use crate::{Epoch, NodeId, WorkerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Names a mesh. One that is founded later has a greater name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MeshId {
    /// The epoch in which it was founded.
    pub epoch: Epoch,
    /// Its number among that epoch's.
    pub number: u64,
}

/// What the coordinator tells each node of a new mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Founding {
    /// Its name.
    pub id: MeshId,
    /// The barrier that it serves.
    pub barrier: Barrier,
    /// All its nodes, in order.
    pub nodes: Vec<NodeId>,
    /// The team's members on the receiver.
    pub members: Vec<WorkerId>,
}

/// From one node of a mesh to another. Exchanges are numbered from 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToMesh {
    /// The sender has entered this exchange, and has heard all of its stages before this one.
    Signal {
        /// The exchange.
        exchange: u64,
        /// The stage.
        stage: u8,
        /// What it has heard.
        news: News,
    },
    /// To the first node, in place of all signals: the sender has entered, and its members will come straight back.
    Stay {
        /// The exchange.
        exchange: u64,
        /// What it has heard.
        news: News,
    },
    /// From the first node: all have entered, and any round that they need is over.
    Release {
        /// The exchange.
        exchange: u64,
        /// What all brought.
        news: News,
        /// The next meeting is over too.
        is_double: bool,
    },
    /// This follows, on their link, the sender's updates to the receiver that the exchange must wait for.
    Marker {
        /// The exchange.
        exchange: u64,
    },
    /// Some node will never enter this exchange. Answered by [`Self::Noted`].
    Closed {
        /// The exchange.
        end: u64,
    },
    /// The sender has had a [`Self::Closed`], and so all that came before it.
    Noted,
}

/// What nodes bring to an exchange. At its end, each has the union of what all brought.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct News {
    /// The owners whose updates may still be on their way, each with the borrower that they are for.
    pub updates: BTreeSet<(NodeId, NodeId)>,
    /// Some node has a worker that is awake, and not in the team.
    pub has_outsiders: bool,
    /// Some member may know of saved writes that are not yet in their pages.
    pub needs_round: bool,
}
