//! The messages of a circle: a small team that meets at its barrier without the registry.

use crate::registry::CircleId;
use crate::types::call::Barrier;
use crate::{NodeId, WorkerId};
use lockclock_memory::Changes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A member of a circle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seat {
    /// The worker.
    pub worker: WorkerId,
    /// Its node.
    pub node: NodeId,
    /// The number of the question, an arrival, after which it takes its seat.
    pub asked: u64,
}

/// The coordinator's leave for some workers to meet by themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    /// The circle.
    pub id: CircleId,
    /// The barrier that they fill.
    pub barrier: Barrier,
    /// The members. The first is always the serial one.
    pub seats: Vec<Seat>,
    /// Their nodes, and then witnesses, if those are on too few machines.
    pub nodes: Vec<NodeId>,
}

/// From one node of a circle to each of the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCircle {
    /// One of my members has come to the next meeting, with these unlocked writes.
    Arrived(Arc<Changes>),
    /// I have every member's arrival at one more meeting.
    Complete,
    /// I take no part in any more meetings, though the circle's term is not over.
    Adjourned,
    /// All that I brought is at its pages' homes. This is my last word.
    Homed,
}
