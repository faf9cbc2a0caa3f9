//! One view, as the rest of the protocol sees it.
//!
//! Safety rests on three rules, which every change of view keeps:
//! - a node is dropped only after its lease has run out, and never comes back under the same id;
//! - the filled copies of a chain keep their order, so each has all that those after it have;
//! - a chain starts with a filled copy, or it is empty and the shard is lost.

use super::job::{Job, Place};
use crate::{CondId, Epoch, LockId, NodeId, ShardId, Slot};
use lockclock_memory::Block;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The nodes of a job and the places of its shards, for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Grows with every change of members or chains. A node may skip epochs.
    pub epoch: Epoch,
    /// The living nodes, in order of id.
    pub members: Vec<Member>,
    /// Each shard's chain. Their number never changes.
    pub chains: Vec<Chain>,
    /// The job's [limit](super::limits::Limits::neighbourhood_bits) of that name.
    pub neighbourhood_bits: u8,
}

/// A living node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its incarnation.
    pub id: NodeId,
    /// Where it listens.
    pub slot: Slot,
}

/// The copies of one shard, on different machines. Changes flow from the first, the primary, to the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// The copies, in order.
    pub copies: SmallVec<[Copy; 4]>,
    /// The epoch in which the primary became so.
    pub primary_since: Epoch,
}

/// One node's copy of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copy {
    /// Who keeps it.
    pub node: NodeId,
    /// Whether it was whole when the epoch began. If not, it starts empty and is filled by the one before.
    pub filled: bool,
}

impl ShardId {
    /// The shard that also keeps the job's registry.
    pub const REGISTRY: Self = Self(0);
}

impl View {
    /// Whether `node` is in the job.
    pub fn has(&self, node: NodeId) -> bool {
        self.members.binary_search_by_key(&node, |member| member.id).is_ok()
    }

    /// The living nodes.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.id)
    }

    /// The node for a worker in this place. Only the places of a vacant slot move, and neighbours move together.
    pub fn node_for(&self, place: Place, job: &Job) -> NodeId {
        let slot = job.slot_of_place(place);
        let turn = job.turn_of_place(place) as usize;
        let stand_in = &self.members[turn % self.members.len()];
        self.members.iter().find(|member| member.slot == slot).unwrap_or(stand_in).id
    }

    /// Every shard.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.chains.len() as u16).map(ShardId)
    }

    /// A shard's chain.
    pub fn chain(&self, shard: ShardId) -> &Chain {
        &self.chains[usize::from(shard.0)]
    }

    /// The node that answers for a shard.
    pub fn primary(&self, shard: ShardId) -> NodeId {
        self.chain(shard).copies[0].node
    }

    /// Whether a shard has had a change of primary since an earlier epoch.
    pub fn has_new_primary(&self, shard: ShardId, since: Epoch) -> bool {
        self.chain(shard).primary_since > since
    }

    /// The shard that keeps a lock. Locks that lie close together are often taken together, and share their packets
    /// if they share a home.
    pub fn shard_of_lock(&self, lock: LockId) -> ShardId {
        self.shard_of(lock.0.0 >> self.neighbourhood_bits)
    }

    /// The shard that queues a condition variable's waiters. It is that of a mutex beside it.
    pub fn shard_of_cond(&self, cond: CondId) -> ShardId {
        self.shard_of_lock(LockId(cond.0))
    }

    /// The shard that keeps a block's pages. Neighbouring blocks are dealt round the shards, since a barrier
    /// waits for the node that has most of a halo.
    pub fn shard_of_block(&self, block: Block) -> ShardId {
        /// A prime above any number of shards, so a round misses none. It steps over a machine's other nodes.
        const STRIDE: u64 = 65_557;
        let shards = self.chains.len() as u64;
        ShardId(((u64::from(self.shard_of(block.0 / shards).0) + block.0 % shards * STRIDE) % shards) as u16)
    }

    fn shard_of(&self, key: u64) -> ShardId {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        let mixed = key.wrapping_mul(ODD);
        let mixed = (mixed ^ (mixed >> 29)).wrapping_mul(ODD) >> 32;
        ShardId(((mixed * self.chains.len() as u64) >> 32) as u16)
    }
}
