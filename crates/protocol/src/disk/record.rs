//! What a node writes to its disk. Any change to these types, or to those in them, needs a new `frame::FORMAT`,
//! and a way to read the old one in `formats`.

use super::stored_job::StoredJob;
use crate::registry::Registry;
use crate::store::{Op, Piece, Seq};
use crate::types::job::Job;
use crate::types::view::{Copy, View};
use crate::{NodeId, ShardId};
use lockclock_memory::Address;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// So many runs back, a folder that is merely old is told from one of another history. Beyond, it counts as the latter.
const FORERUNNERS: usize = 32;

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
    /// A [mark](Self::mark) for each of the numbers before its own, the latest first: of the run that it descends from, or 0.
    pub forerunners: [u16; FORERUNNERS],
}

impl Run {
    /// That of a job with empty folders.
    pub fn first(nonce: u64) -> Self {
        Self { lineage: Lineage(nonce), number: 1, nonce, forerunners: [0; FORERUNNERS] }
    }

    /// One that resumes this. The numbers between them were those of attempts, which may have begun on a disk that is missing.
    pub fn successor(&self, number: u32, nonce: u64) -> Self {
        let skipped = std::iter::repeat_n(0, (number - self.number - 1) as usize);
        let mut marks = skipped.chain([self.mark()]).chain(self.forerunners);
        Self {
            lineage: self.lineage,
            number,
            nonce,
            forerunners: std::array::from_fn(|_| marks.next().unwrap_or(0)),
        }
    }

    /// False if the two are of different histories, as on either side of a backup that has been restored, or are too far apart to tell.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        match self.number.checked_sub(earlier.number) {
            Some(gap @ 1..) => {
                self.forerunners.get(gap as usize - 1).is_some_and(|it| [0, earlier.mark()].contains(it))
            }
            _ => self == earlier,
        }
    }

    fn mark(&self) -> u16 {
        (self.nonce % u64::from(u16::MAX)) as u16 + 1
    }
}

/// Whose a folder is, and the last view that it saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub run: Run,
    pub node: NodeId,
    #[serde(with = "StoredJob")]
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
    /// Up to format 16: as [`Self::Reopen`], but nothing is dealt again.
    Restart(Vec<Range<Address>>),
    /// The node's own progress.
    Progress(u64),
    /// Another's.
    Observed(NodeId, u64),
    /// Part of a copy.
    Copy(ShardId, Entry),
    /// The [birth](super::Folder::birth) of the segment with this number, which has this record. A copy of the folder has another.
    Born(u64, u128),
    /// The job has ended, and the others' progress is their last.
    Ended,
    /// The run of that view begins: no worker is left of the last, and these ranges are discarded. They may be dealt again as scratch.
    Reopen(Vec<Range<Address>>),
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

impl Record {
    /// Whether a replay can start from it. Such a record is the first of its segment.
    pub fn begins_checkpoint(&self) -> bool {
        matches!(self, Self::Blank(_) | Self::Head(..))
    }

    /// Adds it to `bytes`.
    pub fn encode(&self, bytes: Vec<u8>) -> Vec<u8> {
        postcard::to_extend(self, bytes).expect("a record can be encoded")
    }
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
