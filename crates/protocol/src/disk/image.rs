//! What a log amounts to: the copies that its node had when it was last synced.
//!
//! Why it is safe. Every logged change is applied, confirmed or not. That does no harm: a release is sent only
//! when all that it depends on is saved, and is one change, so any prefix of each shard's log that has all the
//! confirmed changes is a state that the job could have reached. Pieces merge in any order, so a checkpoint may
//! be written while changes go on, and replayed over what it stands for.

use super::afresh::Listing;
use super::record::{Entry, Label, Lineage, Metadata, Record, shards_of};
use crate::ShardId;
use crate::store::{Op, Seq, Store};
use std::collections::{BTreeMap, VecDeque};

/// One copy of a shard.
#[derive(Default)]
pub(crate) struct Kept {
    pub store: Store,
    /// The last change applied.
    pub seq: Seq,
    /// The changes up to that one which another copy may lack.
    pub recent: VecDeque<Op>,
}

/// A record that cannot follow those before it.
#[derive(Debug, thiserror::Error)]
pub enum OutOfOrder {
    #[error("change {} of shard {} after change {}", .1.0, .0.0, .2.0)]
    Change(ShardId, Seq, Seq),
    #[error("{} of shard {}, which has no copy", .1, .0.0)]
    NoCopy(ShardId, String),
    #[error("a part of a checkpoint that has not begun")]
    NoCheckpoint,
    #[error("a change before any view")]
    NoView,
}

#[derive(Default, getset::CopyGetters)]
pub(crate) struct Image {
    /// `None` if the folder is empty or damaged.
    pub lineage: Option<Lineage>,
    pub damage: Option<String>,
    pub standing: Metadata,
    /// If no run has begun in it: what else its machine has in `--data`.
    pub beside: Listing,
    /// The last segment whose birth is on record, and that birth.
    pub born: Option<(u64, u128)>,
    /// That segment has another now, so this may be the folder as it was at some earlier moment.
    pub is_copied: bool,
    /// The last run has ended in good order, so any folder that lacks something of it shows less progress than this one has observed.
    pub has_ended: bool,
    pub whole: BTreeMap<ShardId, Kept>,
    filling: BTreeMap<ShardId, Kept>,
    /// The shards that the last checkpoint lacks, unless it is complete.
    pub uncovered: Option<Vec<ShardId>>,
    /// Some checkpoint has all its pieces.
    #[getset(get_copy = "pub")]
    is_complete: bool,
}

impl Image {
    pub fn blank(lineage: Lineage) -> Self {
        Self { lineage: Some(lineage), is_complete: true, ..Self::default() }
    }

    pub fn damaged(how: String) -> Self {
        Self { damage: Some(how), ..Self::default() }
    }

    pub fn replay(&mut self, record: &Record) -> Result<(), OutOfOrder> {
        self.standing.follow(record);
        match record {
            Record::Blank(lineage) => *self = Self::blank(*lineage),
            Record::Head(lineage, standing, entries) => {
                self.uncovered = Some(shards_of(entries));
                if self.lineage.replace(*lineage).is_none() {
                    self.standing.clone_from(standing);
                    entries.iter().try_for_each(|(shard, entry)| self.replay_entry(*shard, entry))?;
                }
            }
            Record::Covered(shard) => {
                self.uncovered.as_mut().ok_or(OutOfOrder::NoCheckpoint)?.retain(|other| other != shard)
            }
            Record::Complete => (self.is_complete, self.uncovered) = (true, None),
            Record::Attempt => self.filling.clear(),
            Record::Entered(label) => {
                self.whole.retain(|&shard, _| label.keeps(shard));
                self.filling.clear();
            }
            Record::Restart(discarded) | Record::Reopen(discarded) => {
                let free = if matches!(record, Record::Reopen(_)) { &discarded[..] } else { &[] };
                let Label { job, .. } = self.standing.label.as_ref().ok_or(OutOfOrder::NoView)?;
                self.has_ended = false;
                for (&shard, kept) in &mut self.whole {
                    kept.store.restart(shard, job, discarded, free);
                    kept.recent.clear();
                }
            }
            Record::Copy(shard, entry) => self.replay_entry(*shard, entry)?,
            &Record::Born(segment, birth) => self.born = Some((segment, birth)),
            Record::Ended => self.has_ended = true,
            Record::Ready(_) | Record::Progress(_) | Record::Observed(..) => {}
        }
        Ok(())
    }

    fn replay_entry(&mut self, shard: ShardId, entry: &Entry) -> Result<(), OutOfOrder> {
        let is_whole = self.is_complete && !self.filling.contains_key(&shard);
        let kept = self.filling.get_mut(&shard).or(self.whole.get_mut(&shard));
        let no_copy = |what: &str| OutOfOrder::NoCopy(shard, what.into());
        match entry {
            Entry::Seed(seq, registry) => {
                let mut kept = Kept { seq: *seq, ..Kept::default() };
                kept.store.registry.clone_from(registry);
                self.filling.insert(shard, kept);
            }
            Entry::Append { seq, op, unconfirmed } => {
                let kept = kept.ok_or_else(|| no_copy(&format!("change {}", seq.0)))?;
                if kept.seq.0 + 1 != seq.0 {
                    return Err(OutOfOrder::Change(shard, *seq, kept.seq));
                }
                kept.store.apply(
                    *seq,
                    op,
                    is_whole,
                    &self.standing.label.as_ref().ok_or(OutOfOrder::NoView)?.job,
                );
                kept.seq = *seq;
                kept.recent.push_back(op.clone());
                kept.recent.drain(..kept.recent.len().saturating_sub(*unconfirmed));
            }
            Entry::Pieces(pieces) => {
                let store = &mut kept.ok_or_else(|| no_copy("pieces"))?.store;
                pieces.iter().for_each(|piece| store.absorb(piece));
            }
            Entry::Whole => {
                let filled = self.filling.remove(&shard).ok_or_else(|| no_copy("the end of the filling"))?;
                self.whole.insert(shard, filled);
            }
        }
        Ok(())
    }
}
