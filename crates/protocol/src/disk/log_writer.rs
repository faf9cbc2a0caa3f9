//! Group commit: what a node logs while its disk is busy goes in the next batch, with one sync for all shards.

use super::image::Image;
use super::record::{Entry, Label, Metadata, Record, Run, shards_of};
use super::scratch::is_scratch;
use super::{DiskTask, Room, Work};
use crate::store::{Key, Op, Piece, Seq, Store};
use crate::types::view::View;

use crate::{NodeId, ShardId};
use smart_default::SmartDefault;
use std::collections::BTreeMap;

/// Ticks between a busy node's words to its observers.
const OBSERVER_TICKS: u32 = 5;
/// Places of scratch changes that are kept back, until something else is to be written.
const MOST_PLACES: usize = 256;

/// What is done once all that was written before it is synced. It is dropped with its epoch.
pub enum AfterSync<M> {
    /// The shard's log is on disk this far.
    Synced(ShardId, Seq),
    /// So are the pieces that this copy was sent, and they were the last or not.
    Absorbed { shard: ShardId, last: bool },
    /// Send this message. What messages are is no concern of the disk's.
    Send(NodeId, M),
}

#[derive(SmartDefault)]
struct AfterSyncs<M> {
    logged: BTreeMap<ShardId, Seq>,
    others: Vec<AfterSync<M>>,
}

/// What a checkpoint has yet to write: these pieces of the last of these shards, and all of the others.
struct Checkpoint {
    shards: Vec<ShardId>,
    keys: Option<Vec<Key>>,
}

#[derive(SmartDefault)]
pub struct LogWriter<M> {
    /// What the log says, with the records that are still to be synced.
    standing: Metadata,
    pub scratch: rangemap::RangeSet<lockclock_memory::Address>,
    records: Vec<Record>,
    /// How many of those only keep the place of a scratch change.
    places: usize,
    after_syncs: AfterSyncs<M>,
    /// Those of the batch that the disk has.
    writing: Option<AfterSyncs<M>>,
    room: Room,
    checkpoint: Option<Checkpoint>,
    /// The progress that is synced, that the observers know, and ticks since they were told.
    synced: u64,
    told: u64,
    ticks: u32,
}

impl<M> LogWriter<M> {
    /// For a log that has been read. It goes on with the last checkpoint, lest short jobs only ever begin them.
    pub fn after(image: &Image) -> Self {
        let checkpoint = image.uncovered.clone().map(|shards| Checkpoint { shards, keys: None });
        Self { standing: image.standing.clone(), checkpoint, ..Self::default() }
    }

    fn label(&self) -> &Label {
        self.standing.label.as_ref().expect("the node has begun")
    }

    pub fn run(&self) -> Run {
        self.label().run
    }

    pub fn write(&mut self, record: Record) {
        self.standing.follow(&record);
        self.records.push(record);
    }

    /// Logs a change, and tells whether it must be synced before it is confirmed.
    pub fn append(&mut self, shard: ShardId, seq: Seq, op: &Op, unconfirmed: usize) -> bool {
        let lasts = !is_scratch(op, &self.scratch);
        let entry = if lasts {
            self.after_syncs.logged.insert(shard, seq);
            Entry::Append { seq, op: op.clone(), unconfirmed }
        } else {
            self.places += 1;
            Entry::Append { seq, op: Op::Mark, unconfirmed: unconfirmed + 2 * MOST_PLACES }
        };
        self.records.push(Record::Copy(shard, entry));
        lasts
    }

    /// Writes pieces for a copy that is being filled.
    pub fn absorb(&mut self, shard: ShardId, pieces: Vec<Piece>, last: bool) {
        self.records.push(Record::Copy(shard, Entry::Pieces(pieces)));
        if last {
            self.records.push(Record::Copy(shard, Entry::Whole));
        }
        self.then(AfterSync::Absorbed { shard, last });
    }

    /// Something must have been written for this to follow.
    pub fn then(&mut self, after_sync: AfterSync<M>) {
        self.after_syncs.others.push(after_sync);
    }

    pub fn enter(&mut self, view: &View) {
        self.after_syncs = AfterSyncs::default();
        self.writing = self.is_busy().then(AfterSyncs::default);
        // The copy that they are of may be gone.
        self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.keys = None);
        self.write(Record::Entered(Box::new(Label { view: view.clone(), ..self.label().clone() })));
    }

    pub fn is_busy(&self) -> bool {
        self.writing.is_some()
    }

    /// `largest` gives the bytes of the largest change that is not yet confirmed.
    pub fn wants_checkpoint(&self, largest: impl FnOnce() -> usize) -> bool {
        self.room.crowded && self.checkpoint.is_none() && largest() <= self.room.largest_unconfirmed
    }

    /// `entries` are the copies as they are now, but for their pieces.
    pub fn begin_checkpoint(&mut self, entries: Vec<(ShardId, Entry)>) {
        self.checkpoint = Some(Checkpoint { shards: shards_of(&entries), keys: None });
        self.records.push(Record::Head(self.run().lineage, Box::new(self.standing.clone()), entries));
    }

    /// Writes the next batch's share of any checkpoint. `store` gives a copy, if the node still has it.
    pub fn continue_checkpoint<'a>(&mut self, store: impl Fn(ShardId) -> Option<&'a Store>) {
        let Some(Checkpoint { shards, keys }) = &mut self.checkpoint else { return };
        let mut room = self.room.pace;
        while let Some(&shard) = shards.last() {
            if room == 0 {
                return;
            }
            if let Some(store) = store(shard) {
                let keys = keys.get_or_insert_with(|| store.keys());
                let (pieces, bytes) = store.pieces(std::iter::from_fn(|| keys.pop()), room);
                if !pieces.is_empty() {
                    self.records.push(Record::Copy(shard, Entry::Pieces(pieces)));
                }
                room = room.saturating_sub(bytes);
                if !keys.is_empty() {
                    return;
                }
            }
            self.records.extend(shards.pop().map(Record::Covered));
            *keys = None;
        }
        self.checkpoint = None;
        self.records.push(Record::Complete);
    }

    /// The next batch, if there is anything to write. The disk must not be busy.
    pub fn take_batch(&mut self) -> Option<DiskTask> {
        if self.records.len() == self.places && self.places < MOST_PLACES {
            return None;
        }
        self.places = 0;
        if !self.after_syncs.logged.is_empty() {
            self.write(Record::Progress(self.standing.progress + 1));
        }
        self.writing = Some(std::mem::take(&mut self.after_syncs));
        Some(DiskTask(Work::Write(std::mem::take(&mut self.records))))
    }

    pub fn handle_synced(&mut self, room: Room) -> Vec<AfterSync<M>> {
        let AfterSyncs { logged, mut others } = self.writing.take().expect("only a batch is synced");
        self.room = room;
        if !logged.is_empty() {
            self.synced = self.standing.progress;
        }
        others.extend(logged.into_iter().map(|(shard, seq)| AfterSync::Synced(shard, seq)));
        others
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    pub fn wants_tick(&self) -> bool {
        self.told < self.synced
    }

    /// The progress to tell the observers, if it is time to.
    pub fn handle_tick(&mut self) -> Option<u64> {
        self.ticks += 1;
        (self.wants_tick() && self.ticks >= OBSERVER_TICKS).then(|| {
            (self.told, self.ticks) = (self.synced, 0);
            self.told
        })
    }
}
