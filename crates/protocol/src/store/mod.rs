//! What one copy of a shard stores, and how each change in its log applies.
//!
//! Locks and blocks merge in any order, so a new copy can take pieces while the log goes on.

mod home_block;
mod last_pages;
mod lock_state;
mod lock_update;
mod op;

pub(crate) use home_block::{BYGONE, HomeBlock};
pub(crate) use last_pages::{LastPages, MOST_USUAL_PAGES};
pub(crate) use lock_state::LockState;
pub use lock_update::{Extent, LockBytes, LockUpdate, ReleaseBatch};
pub use op::{Op, PageWrite, Seq, Source};

use crate::registry::Registry;
use crate::types::job::Job;
use crate::{LockId, NodeId, ShardId, WorkerId};
use lockclock_memory::{Address, Block, Clock, PageSet, Stamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

/// A lock or a block, on its way to a new copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// A lock.
    Lock(LockId, LockState),
    /// A block.
    Block(Block, HomeBlock),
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

#[derive(Default, getset::Getters)]
pub(crate) struct Store {
    locks: FxHashMap<LockId, LockState>,
    /// The locks that have bytes.
    dirty: BTreeSet<LockId>,
    #[getset(get = "pub")]
    blocks: FxHashMap<Block, HomeBlock>,
    /// Empty, except in the registry's shard.
    pub registry: Registry,
}

impl Store {
    pub fn lock_state(&self, lock: LockId) -> &LockState {
        static UNUSED: LazyLock<LockState> = LazyLock::new(LockState::default);
        self.locks.get(&lock).unwrap_or_else(|| &UNUSED)
    }

    pub fn home_block(&self, block: Block) -> &HomeBlock {
        static UNUSED: LazyLock<HomeBlock> = LazyLock::new(HomeBlock::default);
        self.blocks.get(&block).unwrap_or_else(|| &UNUSED)
    }

    /// The greatest stamp of any byte.
    pub fn latest(&self) -> Stamp {
        let locks = self.locks.values().map(|lock_state| lock_state.changes().latest());
        locks.chain(self.blocks.values().map(HomeBlock::time)).max().unwrap_or_default()
    }

    /// The pages that have ever been written, by the node that has their master copies: their owner, or else `home`.
    pub fn masters(&self, home: NodeId) -> impl Iterator<Item = (NodeId, Block, PageSet)> {
        self.blocks.iter().flat_map(move |(&block, stored)| {
            let homed = (home, !stored.unwritten() & !stored.owned());
            stored.owners().into_iter().chain([homed]).map(move |(node, pages)| (node, block, pages))
        })
    }

    pub fn dirty(&self) -> impl Iterator<Item = LockId> {
        self.dirty.iter().copied()
    }

    pub fn apply(&mut self, seq: Seq, op: &Op, whole: bool, job: &Job) -> Effect {
        match op {
            Op::Save(lock, release_batch, _) => {
                self.change_lock(*lock, |lock_state| lock_state.save(release_batch))
            }
            Op::Forget(locks) => self.forget(locks),
            Op::Write(write) => {
                let home_block = self.blocks.entry(write.block).or_default();
                return Effect::Changed(home_block.write(seq, write, whole, job));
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
            self.change_lock(lock, |lock_state| lock_state.forget(clock));
        }
    }

    fn change_lock(&mut self, lock: LockId, change: impl FnOnce(&mut LockState)) {
        let lock_state = self.locks.entry(lock).or_default();
        let was_empty = lock_state.changes().is_empty();
        change(lock_state);
        if lock_state.changes().is_empty() {
            self.dirty.remove(&lock);
        } else if was_empty {
            self.dirty.insert(lock);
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
                let lock_state = self.lock_state(lock);
                (Piece::Lock(lock, lock_state.clone()), OVERHEAD + lock_state.changes().len())
            }
            Key::Block(block) => {
                let home_block = self.home_block(block);
                (Piece::Block(block, home_block.clone()), OVERHEAD + home_block.len())
            }
        }
    }

    /// Makes what an earlier job saved ready for this one. Recovery will then write back every lock.
    /// Nothing is left of the `discarded` ranges, of which some are `free` to be dealt again.
    pub fn restart(
        &mut self,
        shard: ShardId,
        job: &Job,
        discarded: &[Range<Address>],
        free: &[Range<Address>],
    ) {
        if shard == ShardId::REGISTRY {
            self.registry.restart(job, free);
        }
        for lock in self.dirty.clone() {
            self.change_lock(lock, |lock_state| lock_state.discard(free));
        }
        self.locks.values_mut().for_each(LockState::note_nested);
        self.blocks.retain(|&block, home_block| home_block.restart(block, discarded));
    }

    pub fn absorb(&mut self, piece: &Piece) {
        match piece {
            Piece::Lock(lock, other) => self.change_lock(*lock, |lock_state| lock_state.absorb(other)),
            Piece::Block(block, other) => self.blocks.entry(*block).or_default().absorb(other),
        }
    }
}
