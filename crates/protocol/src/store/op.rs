//! The changes in a shard's log.

use super::lock_update::ReleaseBatch;
use crate::registry::Ask;
use crate::{LockId, NodeId};
use lockclock_memory::{Block, Clock, EncodedDiff, PageSet, Stamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A place in a shard's log. The first change is number 1, and the count runs on through all epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seq(pub u64);

/// One change to a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Releases of a lock. The last copy tells their sender that they are saved.
    Save(LockId, Arc<ReleaseBatch>, NodeId),
    /// These locks' bytes, through these clocks, are now in their pages.
    Forget(Vec<(LockId, Clock)>),
    /// Bytes for pages.
    Write(PageWrite),
    /// A node owns these pages from now on.
    Own(Block, PageSet, NodeId),
    /// Changes to the registry.
    Register(Arc<Vec<Ask>>),
    /// Changes nothing. Once it is confirmed, so is all that came before.
    Mark,
}

/// Bytes for the pages of one block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageWrite {
    /// The block.
    pub block: Block,
    /// The bytes.
    pub changes: Arc<EncodedDiff>,
    /// Where they come from.
    pub source: Source,
    /// Stamps before this one need no longer be told apart.
    pub low_watermark: Stamp,
}

/// Where a page's bytes come from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// From this node's unlocked writes.
    Publication(NodeId),
    /// From saved releases.
    WriteBack,
    /// From a node that gives up these pages, which it owned.
    Surrender(PageSet),
    /// There are none yet, but these pages are about to have saved ones.
    Pin(PageSet),
    /// There are none, and these pages lose theirs and their owners.
    Discard(PageSet),
}

impl PageWrite {
    /// The pages that it has bytes for, pins, discards, or changes the owner of.
    pub(crate) fn pages(&self) -> PageSet {
        let named = match self.source {
            Source::Surrender(pages) | Source::Pin(pages) | Source::Discard(pages) => pages,
            Source::Publication(_) | Source::WriteBack => PageSet::NONE,
        };
        named | self.changes.pages().collect()
    }
}

impl Op {
    /// Whether the primary waits to hear that this is confirmed.
    pub(crate) fn is_urgent(&self) -> bool {
        !matches!(self, Self::Save(..) | Self::Forget(_))
    }
}
