//! The messages about data folders.

use crate::ShardId;
use crate::disk::census::{Inventory, Plan};
use crate::disk::record::{Entry, Run};
use crate::store::Seq;
use serde::{Deserialize, Serialize};

/// What nodes say to each other about their disks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DiskMessage {
    /// For the census.
    Inventory(Box<Inventory>),
    /// Its outcome.
    Plan(Box<Plan>),
    /// The job cannot start.
    Refusal(String),
    /// Send me this shard's changes after this one.
    WantChanges(ShardId, Seq),
    /// Send me this shard, but for so many pieces.
    WantPieces(ShardId, usize),
    /// The answer to either, and how many pieces have been sent if there are more.
    Give(ShardId, Vec<Entry>, Option<usize>),
    /// All my copies are synced.
    Ready,
    /// This run has begun.
    Open(Box<Run>),
    /// I have synced so many batches of changes. Remember it, so that an old disk of mine is known for one.
    Observe(u64),
}
