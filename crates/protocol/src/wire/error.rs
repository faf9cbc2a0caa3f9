//! What a node says when a peer's message cannot be right.
//!
//! Peers hold the job's key, so this is no defence against an attacker: a message that lies plausibly is believed.
//! It turns a bug, or a damaged machine, into one node's failure with a reason, before any state is changed.

use super::Message;
use crate::NodeId;

/// Characters of a refused message that are quoted.
const QUOTED: usize = 200;

/// A message that no sound peer would have sent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "node {} sent a message that {inconsistency} ({quote}); this is a bug in lockclock or a fault in that \
     machine, so please report it",
    from.0
)]
pub struct PeerError {
    /// The sender.
    pub from: NodeId,
    /// What is wrong with it.
    pub inconsistency: Inconsistency,
    /// How the message begins.
    pub quote: String,
}

/// The ways in which a message can be wrong, in the order in which they are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inconsistency {
    /// It is wrong in itself.
    #[error("contradicts itself or has a number out of range")]
    Malformed,
    /// The view gives its sender or its receiver no such role.
    #[error("does not belong between these two nodes")]
    Misrouted,
    /// It answers nothing that was asked, or conflicts with what the receiver knows.
    #[error("contradicts what came before it")]
    Unexpected,
}

impl PeerError {
    pub(crate) fn new(from: NodeId, inconsistency: Inconsistency, message: &Message) -> Self {
        Self { from, inconsistency, quote: format!("{message:?}").chars().take(QUOTED).collect() }
    }
}
