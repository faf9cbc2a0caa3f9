//! Writing back: a lock's saved bytes move to their pages' homes, so that they are seen without the lock.
//!
//! Why it is safe. A batch starts after it is asked for, and first waits until all that is logged is
//! confirmed, so it covers every release that anyone has been told is saved. A lock forgets bytes only
//! when their pages' homes have acknowledged them, and by then every node that caches those pages has had
//! a notice. A write-back never waits for a holder.

use super::delegations::Delegates;
use crate::context::Context;

use crate::replication::chain::{Chains, Then};
use crate::wire::{Op, Origin, RequestId, ToPageHome};
use crate::{Epoch, LockId, NodeId, ShardId};
use lockclock_memory::{Block, Changes, Clock, Page};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Why a write-back is wanted, and so of which locks.
#[derive(PartialEq)]
pub(crate) enum Occasion {
    /// A worker's publication: the locks that it names.
    Publisher(NodeId, RequestId, Vec<LockId>),
    /// A barrier's round: every lock, but for those whose pages are all delegated to them.
    Round,
    /// Recovery from a death: locks with nested releases.
    Recovery,
    /// A young lock borrows its pages. It writes back nothing, so a page that was zeroes still costs nothing to fetch.
    Delegation(LockId),
}

struct Batch {
    occasions: Vec<Occasion>,
    /// Marks or writes that are yet to be acknowledged.
    outstanding: usize,
    /// The locks not yet sent, once the marks are confirmed.
    todo: Option<Vec<LockId>>,
    sent: Vec<(LockId, Clock)>,
}

/// What a window has for one block.
#[derive(Default)]
struct BlockWrite {
    changes: Changes,
    wishes: Vec<(Page, LockId, bool)>,
    /// Each with the node that has its lock's token.
    origins: Vec<(Option<NodeId>, Origin)>,
}

impl BlockWrite {
    /// A page's origins go with it only if one node has the tokens of all. That node can then be spared a fetch.
    fn into_message(mut self) -> ToPageHome {
        self.changes.set_clock(Clock::ZERO);
        self.origins.sort_unstable_by_key(|(_, origin)| (origin.page, origin.lock));
        let pages = self.origins.chunk_by(|(_, one), (_, other)| one.page == other.page);
        let kept = pages.filter(|page| page.iter().all(|&(node, _)| node == page[0].0)).flatten();
        let origins = kept.filter_map(|&(node, origin)| Some((node?, origin))).collect();
        ToPageHome::WriteBack(Arc::new((&self.changes).into()), self.wishes, origins)
    }
}

#[derive(Default)]
pub(crate) struct WriteBacks {
    batch: Option<Batch>,
    next: Vec<Occasion>,
    delegates: Delegates,
}

impl WriteBacks {
    /// Whoever waited for a write-back asks again. Delegations hold in any epoch.
    pub fn enter(&mut self, previous: Epoch, cx: &Context) {
        (self.batch, self.next) = Default::default();
        self.delegates.retain(|lock| {
            let shard = cx.view.shard_of_lock(lock);
            cx.is_primary(shard) && !cx.view.has_new_primary(shard, previous)
        });
    }

    pub fn ask(&mut self, occasion: Occasion) {
        self.next.push(occasion);
    }

    pub fn handle_delegable(&mut self, lock: LockId, clock: Clock) {
        if !self.delegates.extend(lock, clock) {
            self.ask(Occasion::Delegation(lock));
        }
    }

    /// Whether bytes are on their way to their pages, with wishes for these delegations.
    pub fn expects_answer(&self, delegated: &[(Page, LockId)]) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.todo.is_some() && batch.outstanding > 0)
            && delegated.iter().all(|&(_, lock)| self.delegates.has_asked(lock))
    }

    pub fn handle_acknowledged(&mut self, delegated: &[(Page, LockId)]) {
        delegated.iter().for_each(|&(page, lock)| self.delegates.handle_delegated(page, lock));
        self.batch.as_mut().expect("only a batch is acknowledged").outstanding -= 1;
    }

    /// Does what can be done, and gives the occasions of a batch that is complete.
    /// `token_node` gives the node that has a lock's token, or soon will.
    pub fn advance(
        &mut self,
        token_node: impl Fn(LockId) -> Option<NodeId>,
        chains: &mut Chains,
        cx: &mut Context,
    ) -> Option<Vec<Occasion>> {
        if self.batch.is_none() && !self.next.is_empty() {
            self.batch = Some(Batch::begin(std::mem::take(&mut self.next), chains, cx));
        }
        let batch = self.batch.as_mut()?;
        if batch.outstanding == 0 {
            batch.forget_sent(chains, cx);
            batch.send_window(&mut self.delegates, token_node, chains, cx);
        }
        let occasions = self.batch.take_if(|batch| batch.outstanding == 0)?.occasions;
        if occasions.contains(&Occasion::Round) {
            self.delegates.ask_to_extend(chains, cx);
        }
        Some(occasions)
    }
}

impl Occasion {
    fn shards(&self, cx: &Context) -> Vec<ShardId> {
        match self {
            Self::Publisher(.., locks) => locks.iter().map(|&lock| cx.view.shard_of_lock(lock)).collect(),
            Self::Round | Self::Recovery => cx.view.shards().filter(|&shard| cx.is_primary(shard)).collect(),
            Self::Delegation(_) => Vec::new(),
        }
    }

    fn locks(&self, delegates: &mut Delegates, chains: &Chains, cx: &Context) -> Vec<LockId> {
        let mut locks = match *self {
            Self::Publisher(.., ref locks) => return locks.clone(),
            Self::Delegation(_) => return Vec::new(),
            Self::Round => delegates.begin_round(cx.job.limits.delegation_rounds),
            Self::Recovery => Vec::new(),
        };
        for store in self.shards(cx).into_iter().map(|shard| chains.store(shard)) {
            locks.extend(store.dirty().filter(|&lock| {
                let (lock_state, is_round) = (store.lock_state(lock), *self == Self::Round);
                planted::bug!(WriteBackSkipped => return lock_state.is_marked());
                planted::bug!(SmallNestedReleaseDirty if !is_round && lock_state.changes().page_count() <= 2
                    => return false);
                if is_round { !delegates.covers(lock, lock_state) } else { lock_state.is_marked() }
            }));
        }
        locks
    }
}

impl Batch {
    fn begin(occasions: Vec<Occasion>, chains: &mut Chains, cx: &mut Context) -> Self {
        let mut shards: BTreeSet<ShardId> =
            occasions.iter().flat_map(|occasion| occasion.shards(cx)).collect();
        shards.retain(|&shard| chains.unconfirmed(shard).any(|op| matches!(op, Op::Save(..))));
        for &shard in &shards {
            chains.append(shard, Op::Mark, Some(Then::WriteBack), cx);
        }
        Self { occasions, outstanding: shards.len(), todo: None, sent: Vec::new() }
    }

    fn send_window(
        &mut self,
        delegates: &mut Delegates,
        token_node: impl Fn(LockId) -> Option<NodeId>,
        chains: &Chains,
        cx: &mut Context,
    ) {
        let todo = self.todo.get_or_insert_with(|| {
            let locks: BTreeSet<LockId> =
                self.occasions.iter().flat_map(|occasion| occasion.locks(delegates, chains, cx)).collect();
            locks.into_iter().collect()
        });
        let (mut blocks, mut bytes) = (BTreeMap::<Block, BlockWrite>::new(), 0);
        while bytes < cx.job.limits.write_back_window_bytes
            && let Some(lock) = todo.pop()
        {
            let lock_state = chains.store(cx.view.shard_of_lock(lock)).lock_state(lock);
            for (page, diff) in lock_state.changes().iter() {
                planted::bug!(DelegationEndsWithoutBytes if self.occasions == [Occasion::Round]
                    && delegates.covers(lock, lock_state) => continue);
                let write = blocks.entry(page.block()).or_default();
                write.changes.add(page, diff);
                write.origins.push((token_node(lock), Origin { page, lock, clock: diff.clock() }));
                bytes += diff.len();
            }
            if self.occasions.contains(&Occasion::Round) {
                for (page, wanted) in delegates.renew(lock, lock_state) {
                    blocks.entry(page.block()).or_default().wishes.push((page, lock, wanted));
                }
            }
            if !lock_state.changes().is_empty() {
                self.sent.push((lock, lock_state.clock()));
            }
        }
        for occasion in &self.occasions {
            let &Occasion::Delegation(lock) = occasion else { continue };
            for page in delegates.ask_early(lock, chains.store(cx.view.shard_of_lock(lock)).lock_state(lock))
            {
                blocks.entry(page.block()).or_default().wishes.push((page, lock, true));
            }
        }
        cx.counters.written_back_bytes += bytes as u64;
        self.outstanding = blocks.len();
        blocks.into_iter().for_each(|(block, write)| cx.tell_page_home(block, write.into_message()));
    }

    /// The primary forgets at once. A backup that takes over before it hears only writes back the same again.
    fn forget_sent(&mut self, chains: &mut Chains, cx: &mut Context) {
        let mut by_shard = BTreeMap::<ShardId, Vec<_>>::new();
        for (lock, clock) in self.sent.drain(..) {
            by_shard.entry(cx.view.shard_of_lock(lock)).or_default().push((lock, clock));
        }
        for (shard, locks) in by_shard {
            chains.store_mut(shard).forget(&locks);
            chains.append(shard, Op::Forget(locks), None, cx);
        }
    }
}
