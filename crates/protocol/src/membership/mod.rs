//! The view: which nodes are in the job, and where each shard is kept.
//!
//! Up to five *voters* agree, by Raft (`raft_group`), on a list of view changes from which every node derives
//! the view (`configuration`, `placement`). Each member holds a `lease` from a majority of them; they `failure_detector`
//! for silence, and their leader takes the `leader_policy`. docs/FAILURES.md tells the whole story.

mod configuration;
mod control_message;
mod failure_detector;
mod joiner;
mod leader_policy;
mod lease;
mod lifecycle;
mod local_member;
mod placement;
mod raft_group;
mod raft_logger;
#[cfg(test)]
mod tests;
mod timing;

pub(crate) use control_message::ControlMessage;
pub(crate) use lifecycle::{Membership, Turn};
pub use timing::{FORMATION_PATIENCE, STRANDED_PATIENCE};
