//! One view, as the rest of the protocol sees it.
//!
//! Safety rests on three rules, which every change of view keeps:
//! - a node is dropped only after its lease has run out, and never comes back under the same id;
//! - every filled copy of a chain has all that has been confirmed, and only a chain of two filled copies changes its order;
//! - a chain starts with a filled copy, or it is empty and the shard is lost.

use super::job::{Job, Place};
use crate::{CondId, Epoch, LockId, NodeId, ShardId, Slot};
use lockclock_memory::Block;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeSet;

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
    /// What the epochs have done since the members or the copies last changed. A job with `--data` has none of those.
    #[serde(skip)]
    pub reordering: Reordering,
    /// The members that have rejoined by a command which may be meant for another job, and so are given no thread.
    #[serde(skip)]
    pub guests: BTreeSet<NodeId>,
}

/// Epochs in which primaries only change places with their backups. Nothing is lost in them, and no data moves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reordering {
    /// How many there have been in a row, up to this one.
    pub epochs: u32,
    /// The chains that they have left reversed.
    pub reversed: BTreeSet<ShardId>,
    /// The nodes of a machine that has fallen silent. They lead no chain, and locks are served without their reports.
    pub suspended: Vec<NodeId>,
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

impl Chain {
    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.copies.iter().map(|copy| copy.node)
    }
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
        let hosts = || self.members.iter().filter(|member| !self.guests.contains(&member.id));
        let stand_in = || hosts().nth(turn.checked_rem(hosts().count())?);
        // If only guests are left, `main` has been lost, and the job is ending.
        hosts().find(|member| member.slot == slot).or_else(stand_in).unwrap_or(&self.members[0]).id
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

    /// The nodes that keep copies of this one's latest releases. With it they are all the `copies` of some shard, so
    /// their loss would stop the job anyway. Most nodes witness for their own witnesses, and answers then ride on releases.
    pub fn witnesses_of(&self, node: NodeId, copies: u8) -> impl Iterator<Item = NodeId> {
        let suits = |chain: &&Chain| {
            chain.copies.len() == copies.into() && chain.nodes().all(|node| !self.is_suspended(node))
        };
        let has_node = |chain: &&Chain| chain.nodes().any(|other| other == node);
        let mut matched = BTreeSet::new();
        let mut disjoint = self.chains.iter().filter(suits).filter(|chain| {
            chain.nodes().all(|node| !matched.contains(&node))
                && chain.nodes().all(|node| matched.insert(node))
        });
        let chain = disjoint.find(has_node).or_else(|| self.chains.iter().filter(suits).find(has_node));
        chain.into_iter().flat_map(Chain::nodes).filter(move |&other| other != node)
    }

    /// Whether a shard has had a change of primary since an earlier epoch.
    pub fn has_new_primary(&self, shard: ShardId, since: Epoch) -> bool {
        self.chain(shard).primary_since > since
    }

    /// Whether the members and the copies are still those of an earlier epoch, in whatever order.
    pub fn has_only_reordered(&self, since: Epoch) -> bool {
        self.epoch.0 - self.reordering.epochs <= since.0
    }

    /// Whether a member is [suspended](Reordering::suspended).
    pub fn is_suspended(&self, node: NodeId) -> bool {
        self.reordering.suspended.contains(&node)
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

    /// The node that has that queue. It keeps it when the chain is reversed, since a queue that moves wakes its waiters.
    pub fn home_of_cond(&self, cond: CondId) -> NodeId {
        let shard = self.shard_of_cond(cond);
        planted::bug!(CondQueueFollowsPrimary => return self.primary(shard));
        self.chain(shard).copies[usize::from(self.reordering.reversed.contains(&shard))].node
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
