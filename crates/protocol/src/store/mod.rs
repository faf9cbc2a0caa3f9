//! What one copy of a shard stores, and how each change in its log applies.
//!
//! Locks and blocks merge in any order, so a new copy can take pieces while the log goes on.

mod extent;
mod ledger;
mod news;
mod op;
mod sheaf;

pub use extent::Extent;
pub(crate) use ledger::Ledger;
pub use news::{News, Span};
pub use op::{Op, Owner, PageWrite, Seq, Source};
pub(crate) use sheaf::{BYGONE, STAMPS_PER_PAGE, Sheaf};

use crate::job::Job;
use crate::registry::Registry;
use crate::{LockId, ShardId, WorkerId};
use lockclock_memory::{Address, Block, Clock, PageSet};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

/// A lock or a block, on its way to a new copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// A lock.
    Lock(LockId, Ledger),
    /// A block.
    Block(Block, Sheaf),
}

/// The name of a piece.
#[derive(Clone, Copy)]
pub(crate) enum Key {
    Lock(LockId),
    Block(Block),
}

/// What a change did, for the primary to act on.
pub(crate) enum Effect {
    None,
    Changed(PageSet),
    Answered(Vec<WorkerId>),
}

#[derive(Default)]
pub(crate) struct Store {
    locks: FxHashMap<LockId, Ledger>,
    /// The locks that have bytes.
    unfolded: BTreeSet<LockId>,
    blocks: FxHashMap<Block, Sheaf>,
    /// Empty, except in the registry's shard.
    pub registry: Registry,
}

impl Store {
    pub fn ledger(&self, lock: LockId) -> &Ledger {
        static UNUSED: LazyLock<Ledger> = LazyLock::new(Ledger::default);
        self.locks.get(&lock).unwrap_or_else(|| &UNUSED)
    }

    pub fn sheaf(&self, block: Block) -> &Sheaf {
        static UNUSED: LazyLock<Sheaf> = LazyLock::new(Sheaf::default);
        self.blocks.get(&block).unwrap_or_else(|| &UNUSED)
    }

    pub fn unfolded(&self) -> impl Iterator<Item = LockId> {
        self.unfolded.iter().copied()
    }

    pub fn apply(&mut self, seq: Seq, op: &Op, whole: bool, job: &Job) -> Effect {
        match op {
            Op::Save(lock, span, _) => self.change_lock(*lock, |ledger| ledger.save(span)),
            Op::Forget(locks) => self.forget(locks),
            Op::Write(write) => {
                return Effect::Changed(self.blocks.entry(write.block).or_default().write(seq, write, whole));
            }
            Op::Own(block, pages, owner) => {
                self.blocks.entry(*block).or_default().set_owner(seq, *block, *pages, Some(*owner));
            }
            Op::Register(asks) => return Effect::Answered(self.registry.apply(asks, job)),
            Op::Mark => {}
        }
        Effect::None
    }

    pub fn forget(&mut self, locks: &[(LockId, Clock)]) {
        for &(lock, clock) in locks {
            self.change_lock(lock, |ledger| ledger.forget(clock));
        }
    }

    fn change_lock(&mut self, lock: LockId, change: impl FnOnce(&mut Ledger)) {
        let ledger = self.locks.entry(lock).or_default();
        let was_empty = ledger.changes().is_empty();
        change(ledger);
        if ledger.changes().is_empty() {
            self.unfolded.remove(&lock);
        } else if was_empty {
            self.unfolded.insert(lock);
        }
    }

    pub fn keys(&self) -> Vec<Key> {
        let locks = self.locks.keys().copied().map(Key::Lock);
        locks.chain(self.blocks.keys().copied().map(Key::Block)).collect()
    }

    /// The pieces of the next `keys`, until they have about `room` bytes; and how many they have.
    pub fn pieces(&self, mut keys: impl Iterator<Item = Key>, room: usize) -> (Vec<Piece>, usize) {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < room
            && let Some(key) = keys.next()
        {
            let (piece, size) = self.piece(key);
            pieces.push(piece);
            bytes += size;
        }
        (pieces, bytes)
    }

    fn piece(&self, key: Key) -> (Piece, usize) {
        const OVERHEAD: usize = 32;
        match key {
            Key::Lock(lock) => {
                let ledger = self.ledger(lock);
                (Piece::Lock(lock, ledger.clone()), OVERHEAD + ledger.changes().len())
            }
            Key::Block(block) => {
                let sheaf = self.sheaf(block);
                (Piece::Block(block, sheaf.clone()), OVERHEAD + sheaf.len())
            }
        }
    }

    /// Makes what an earlier job saved ready for this one. Recovery will then fold every lock.
    pub fn restart(&mut self, shard: ShardId, job: &Job, discarded: &[Range<Address>]) {
        if shard == ShardId::REGISTRY {
            self.registry.restart(job);
        }
        self.locks.values_mut().for_each(Ledger::mark);
        self.blocks.retain(|&block, sheaf| sheaf.restart(block, discarded));
    }

    pub fn absorb(&mut self, piece: &Piece) {
        match piece {
            Piece::Lock(lock, other) => self.change_lock(*lock, |ledger| ledger.absorb(other)),
            Piece::Block(block, other) => self.blocks.entry(*block).or_default().absorb(other),
        }
    }
}
