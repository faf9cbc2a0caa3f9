//! Who may say what to whom. Within an epoch, the view decides that.

use super::{Message, Op, Piece, ToCopy, ToPageUser};
use crate::types::view::View;
use crate::{LockId, NodeId, ShardId};

impl Message {
    /// The shard whose primary this is for, if it is for a home.
    pub(crate) fn home(&self, view: &View) -> Option<ShardId> {
        match self {
            Self::LockHome(lock, _) => Some(view.shard_of_lock(*lock)),
            Self::WriteBack(_, locks) | Self::Pay(_, locks) => {
                locks.first().map(|&(lock, _)| view.shard_of_lock(lock))
            }
            Self::PageHome(block, _) => Some(view.shard_of_block(*block)),
            Self::Cond(_, cond, _) => Some(view.shard_of_cond(*cond)),
            Self::Coordinator(_) | Self::Arbiter(..) => Some(ShardId::REGISTRY),
            _ => None,
        }
    }

    /// Whether these two nodes have the roles that this message needs.
    pub(crate) fn may_pass(&self, from: NodeId, to: NodeId, view: &View) -> bool {
        let is_home = |&lock: &LockId| view.primary(view.shard_of_lock(lock)) == to;
        match self {
            _ if self.is_timeless() => true,
            Self::WriteBack(_, locks) | Self::Pay(_, locks) => locks.iter().all(|(lock, _)| is_home(lock)),
            Self::PageUser(_, ToPageUser::Relay { .. } | ToPageUser::Lent(_)) => true,
            Self::PageUser(block, _) => view.primary(view.shard_of_block(*block)) == from,
            Self::ReportedTo(_) => view.primary(ShardId::REGISTRY) == to,
            Self::FromCoordinator(_) | Self::Writer(..) | Self::ReportedByProxy { .. } => {
                view.primary(ShardId::REGISTRY) == from
            }
            Self::Copy(shard, message) => {
                message.may_pass(*shard, from, to, view) && message.is_of(*shard, view)
            }
            _ => self.home(view).is_none_or(|shard| view.primary(shard) == to),
        }
    }
}

impl ToCopy {
    fn may_pass(&self, shard: ShardId, from: NodeId, to: NodeId, view: &View) -> bool {
        let Some(chain) = view.chains.get(usize::from(shard.0)) else { return false };
        let place = |node| chain.copies.iter().position(|copy| copy.node == node);
        let (Some(from), Some(to)) = (place(from), place(to)) else { return false };
        match self {
            Self::Append(..) | Self::Deposit(..) | Self::Synced(_) => from + 1 == to,
            Self::Seed(..) | Self::Fill { .. } => from + 1 == to && !chain.copies[to].filled,
            Self::More => to + 1 == from && !chain.copies[from].filled,
            Self::Confirmed(_) => from + 1 == chain.copies.len(),
        }
    }

    /// Whether all that it would store belongs in this shard.
    fn is_of(&self, shard: ShardId, view: &View) -> bool {
        match self {
            Self::Append(_, Op::Save(lock, ..)) | Self::Deposit(_, Op::Save(lock, ..)) => {
                view.shard_of_lock(*lock) == shard
            }
            Self::Deposit(..) => false,
            Self::Append(_, Op::Write(write)) => view.shard_of_block(write.block) == shard,
            Self::Append(_, Op::Own(block, ..)) => view.shard_of_block(*block) == shard,
            Self::Append(_, Op::Register(_)) => shard == ShardId::REGISTRY,
            Self::Fill { pieces, .. } => pieces.iter().all(|piece| match *piece {
                Piece::Lock(lock, _) => view.shard_of_lock(lock) == shard,
                Piece::Block(block, _) => view.shard_of_block(block) == shard,
            }),
            _ => true,
        }
    }
}
