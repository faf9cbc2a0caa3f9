//! Membership: which nodes are in the job, and where each shard is kept.
//!
//! Up to five nodes are *voters*. They agree by Raft (`raft_group`) on a list of view changes, from which every node
//! derives the same view (`configuration`, `placement`). A node may act only while it holds a `lease` from a majority
//! of the voters, which it renews with heartbeats. Each voter runs a `failure_detector` on those heartbeats and
//! reports to the Raft leader, whose `leader_policy` chooses the next view change to propose.
//!
//! A process starts as a `joiner` and becomes a `local_member`; `lifecycle` moves it from one to the other.
//! The crate's README tells the whole story.

mod configuration;
mod control_message;
mod failure_detector;
mod flood;
mod joiner;
mod leader_policy;
mod lease;
mod lifecycle;
mod local_member;
mod placement;
mod raft_group;
mod step;
#[cfg(test)]
mod tests;
mod timing;

pub(crate) use control_message::ControlMessage;
pub use control_message::is_control_packet;
pub(crate) use lifecycle::{Membership, Turn};
pub use timing::{FORMATION_PATIENCE, STRANDED_PATIENCE};
