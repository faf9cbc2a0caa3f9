//! What a node writes to its disk. Any change to these types, or to those in them, needs a new `frame::FORMAT`.

use crate::registry::Registry;
use crate::store::{Op, Piece, Seq};
use crate::types::job::Job;
use crate::types::view::{Copy, View};
use crate::{NodeId, ShardId};
use lockclock_memory::Address;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Names a job that began with empty folders, and all that resume it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage(pub u64);

/// One attempt to start or resume a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub lineage: Lineage,
    /// Greater than that of every earlier run that began.
    pub number: u32,
    /// Tells it from an attempt with the same number that never began.
    pub nonce: u64,
}

/// Whose a folder is, and the last view that it saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub run: Run,
    pub node: NodeId,
    pub job: Job,
    pub view: View,
}

/// All that a folder says besides its shards: what a census weighs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    pub label: Option<Label>,
    /// Later runs for which it had all its copies, and which may have begun without its hearing.
    pub ready_for: Vec<Run>,
    /// Batches of changes that the label's node has synced.
    pub progress: u64,
    /// The progress that other nodes of that run have reported. A folder that shows less is an old one.
    pub observed: BTreeMap<NodeId, u64>,
}

/// One entry in a node's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Begins a segment. Nothing before it counts.
    Blank(Lineage),
    /// Begins a segment and a checkpoint. With the pieces that follow, it stands for all before it.
    Head(Lineage, Box<Metadata>, Vec<(ShardId, Entry)>),
    /// The checkpoint has all the pieces of this shard.
    Covered(ShardId),
    /// And of all.
    Complete,
    /// A job is being resumed. Copies that were being filled are given up.
    Attempt,
    /// Every copy that this node keeps in that run's first view is here, whole.
    Ready(Run),
    /// The node entered a view. Copies that are not filled in it are given up.
    Entered(Box<Label>),
    /// The run of that view begins: no worker is left of the last, and these regions are discarded.
    Restart(Vec<Range<Address>>),
    /// The node's own progress.
    Progress(u64),
    /// Another's.
    Observed(NodeId, u64),
    /// Part of a copy.
    Copy(ShardId, Entry),
}

/// What happens to one copy of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// A new copy starts here in the shard's log. What came before follows in pieces.
    Seed(Seq, Box<Registry>),
    /// The next change.
    Append {
        seq: Seq,
        op: Op,
        /// How many changes, up to this one, some other copy may lack.
        unconfirmed: usize,
    },
    /// Some of its contents.
    Pieces(Vec<Piece>),
    /// The new copy is whole, and replaces any earlier one.
    Whole,
}

impl Label {
    /// Whether the node's copy of a shard carries over into the view.
    pub fn keeps(&self, shard: ShardId) -> bool {
        self.view.chain(shard).copies.contains(&Copy { node: self.node, filled: true })
    }
}

/// The shards that have entries in a head.
pub fn shards_of(entries: &[(ShardId, Entry)]) -> Vec<ShardId> {
    entries.chunk_by(|one, next| one.0 == next.0).map(|entries| entries[0].0).collect()
}

impl Metadata {
    /// Takes note of a record.
    pub fn follow(&mut self, record: &Record) {
        match record {
            Record::Ready(run) => self.ready_for.push(*run),
            Record::Entered(label) => {
                if self.label.as_ref().is_none_or(|last| last.run != label.run) {
                    *self = Self::default();
                }
                self.label = Some((**label).clone());
            }
            Record::Progress(progress) => self.progress = *progress,
            Record::Observed(node, progress) => drop(self.observed.insert(*node, *progress)),
            _ => {}
        }
    }
}
