//! How much of a log is live, and so when it is time for a checkpoint.
//!
//! Only pieces are counted as live, and changes never. A checkpoint begins when the log is half as large again,
//! and then adds its own size and a quarter of that in changes: under three times the live data in all.

use super::record::{Entry, Record};
use crate::ShardId;
use std::collections::BTreeMap;

/// Bytes by which a log may outgrow its share of live data.
pub const USUAL_SLACK: usize = 24 << 20;
/// Bytes of a checkpoint written for each byte of changes meanwhile.
const PACE: usize = 4;
/// The least pace, as a part of the slack.
const BATCHES_PER_SLACK: usize = 32;

/// What a log asks for, to stay small.
#[derive(Clone, Copy, Default)]
pub(crate) struct Room {
    /// It is time for a checkpoint, unless one is under way.
    pub crowded: bool,
    /// A checkpoint begins with the changes that are not yet confirmed. If one has more bytes than this, it is worth
    /// waiting for that, or it would be on the disk twice.
    pub largest_unconfirmed: usize,
    /// Bytes of a checkpoint to put in the next batch, so that it outruns the changes.
    pub pace: usize,
}

#[derive(Default)]
pub struct LogSize {
    slack: usize,
    /// In the last segment: all bytes, those of its head, and those of the pieces of each copy that the node still has.
    bytes: usize,
    head: usize,
    pieces: BTreeMap<ShardId, usize>,
    /// Bytes of changes since the last reading.
    changes: usize,
    /// The most that one reading has had in the last segment.
    most_changes: usize,
}

impl LogSize {
    pub fn new(slack: usize) -> Self {
        Self { slack, ..Self::default() }
    }

    pub fn count(&mut self, record: &Record, size: usize) {
        match record {
            Record::Blank(_) => *self = Self::new(self.slack),
            Record::Head(..) => *self = Self { head: size, ..Self::new(self.slack) },
            Record::Entered(label) => self.pieces.retain(|&shard, _| label.keeps(shard)),
            Record::Copy(shard, Entry::Seed(..)) => drop(self.pieces.remove(shard)),
            Record::Copy(shard, Entry::Pieces(_)) => *self.pieces.entry(*shard).or_default() += size,
            _ => self.changes += size,
        }
        self.bytes += size;
    }

    /// Counts a frame's header.
    pub fn add(&mut self, size: usize) {
        self.bytes += size;
    }

    pub fn read(&mut self) -> Room {
        let (live, changes) =
            (self.head + self.pieces.values().sum::<usize>(), std::mem::take(&mut self.changes));
        self.most_changes = self.most_changes.max(changes);
        // One large section cannot be paced, so a checkpoint must be well ahead before the next comes.
        let least_pace = if self.most_changes > self.slack { PACE * self.most_changes } else { 0 };
        let most = live + live / 2 + self.slack;
        Room {
            crowded: self.bytes > most,
            // Large changes may overlap without end, so it waits only for those that have crowded the log.
            largest_unconfirmed: if self.bytes.saturating_sub(changes) > most + self.slack {
                usize::MAX
            } else {
                self.slack
            },
            pace: (PACE * changes).clamp(self.slack / BATCHES_PER_SLACK, 2 * self.slack).max(least_pace),
        }
    }
}
