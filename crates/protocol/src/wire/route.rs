//! Who may say what to whom. Within an epoch, the view decides that.

use super::{Message, Op, Piece, Roll, ToCopy, ToPageUser};
use crate::types::view::View;
use crate::{Epoch, LockId, NodeId, ShardId};

impl Message {
    /// The home that this is for, if it is for one.
    pub(crate) fn home(&self, view: &View) -> Option<NodeId> {
        Some(view.primary(match self {
            Self::LockHome(lock, _) => view.shard_of_lock(*lock),
            Self::WriteBack(_, locks) => view.shard_of_lock(locks.first()?.0),
            Self::PageHome(block, _) | Self::TokenHome(block, _) | Self::Wrote(block, _) => {
                view.shard_of_block(*block)
            }
            Self::Cond(_, cond, _) => return Some(view.home_of_cond(*cond)),
            Self::Coordinator(_) | Self::Arbiter(..) | Self::Roll(Roll::Present { .. }) => ShardId::REGISTRY,
            _ => return None,
        }))
    }

    /// Whether this still counts, if it was sent in that epoch.
    pub(crate) fn holds(&self, sent: Epoch, view: &View) -> bool {
        sent == view.epoch
            || self.is_timeless()
            || (self.outlasts_reordering() && view.has_only_reordered(sent))
    }

    /// Whether these two nodes have the roles that this message needs.
    pub(crate) fn may_pass(&self, from: NodeId, to: NodeId, view: &View) -> bool {
        let is_home = |&lock: &LockId| view.primary(view.shard_of_lock(lock)) == to;
        match self {
            _ if self.is_timeless() => true,
            Self::WriteBack(_, locks) => locks.iter().all(|(lock, _)| is_home(lock)),
            Self::PageUser(_, ToPageUser::Relay { .. } | ToPageUser::Lent(_) | ToPageUser::Rewritten(_)) => {
                true
            }
            Self::PageUser(block, _) | Self::TokenUser(block, _) => {
                view.primary(view.shard_of_block(*block)) == from
            }
            Self::FromCoordinator(_) | Self::Writer(..) | Self::Roll(Roll::Called { .. }) => {
                view.primary(ShardId::REGISTRY) == from
            }
            Self::Copy(shard, message) => {
                message.may_pass(*shard, from, to, view) && message.is_of(*shard, view)
            }
            _ => self.home(view).is_none_or(|home| home == to),
        }
    }
}

impl ToCopy {
    fn may_pass(&self, shard: ShardId, from: NodeId, to: NodeId, view: &View) -> bool {
        let Some(chain) = view.chains.get(usize::from(shard.0)) else { return false };
        let place = |node| chain.copies.iter().position(|copy| copy.node == node);
        let (Some(from), Some(to)) = (place(from), place(to)) else { return false };
        match self {
            Self::Append(..) | Self::Resume(..) | Self::Synced(_) => from + 1 == to,
            Self::Seed(..) | Self::Fill { .. } => from + 1 == to && !chain.copies[to].filled,
            Self::More => to + 1 == from && !chain.copies[from].filled,
            Self::Confirmed(_) => from + 1 == chain.copies.len(),
        }
    }

    /// Whether all that it would store belongs in this shard.
    fn is_of(&self, shard: ShardId, view: &View) -> bool {
        let belongs = |op: &Op| match op {
            Op::Save(lock, ..) | Op::Custody(lock, _) => view.shard_of_lock(*lock) == shard,
            Op::Write(write) => view.shard_of_block(write.block) == shard,
            Op::Own(block, ..) => view.shard_of_block(*block) == shard,
            Op::Register(_) => shard == ShardId::REGISTRY,
            Op::Forget(_) | Op::Mark => true,
        };
        match self {
            Self::Append(_, op, _) => belongs(op),
            Self::Resume(_, ops) => ops.iter().all(belongs),
            Self::Fill { pieces, .. } => pieces.iter().all(|piece| match *piece {
                Piece::Lock(lock, _) => view.shard_of_lock(lock) == shard,
                Piece::Block(block, _) => view.shard_of_block(block) == shard,
            }),
            _ => true,
        }
    }
}
