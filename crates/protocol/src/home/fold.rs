//! Folding: a lock's saved bytes move to their pages' homes, so that they are seen without the lock.
//!
//! Why it is safe. A batch starts after it is asked for, and first waits until all that is logged is
//! confirmed, so it covers every release that anyone has been told is saved. A lock forgets bytes only
//! when their pages' homes have acknowledged them, and by then every node that caches those pages has had
//! a notice. A fold never waits for a holder.

use super::Then;
use super::chain::Chains;
use super::loans::Borrowers;
use crate::context::Context;
use crate::message::{Op, Ticket, ToPageHome};
use crate::{Epoch, LockId, NodeId, ShardId};
use lockclock_memory::{Block, Changes, Clock, Page};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Bytes that are sent before their acknowledgements are awaited.
const WINDOW_BYTES: usize = 4 << 20;

/// Why a fold is wanted, and so of which locks.
#[derive(PartialEq)]
pub(super) enum Occasion {
    /// A worker's publication: the locks that it names.
    Publisher(NodeId, Ticket, Vec<LockId>),
    /// A barrier's round: every lock, but for those whose pages are all lent to them.
    Round,
    /// Recovery from a death: locks with nested releases.
    Recovery,
    /// A young lock borrows its pages. It folds nothing, so a page that was zeroes still costs nothing to fetch.
    Loan(LockId),
}

struct Batch {
    occasions: Vec<Occasion>,
    /// Marks or writes that are yet to be acknowledged.
    outstanding: usize,
    /// The locks not yet sent, once the marks are confirmed.
    todo: Option<Vec<LockId>>,
    sent: Vec<(LockId, Clock)>,
}

#[derive(Default)]
pub(super) struct Folds {
    batch: Option<Batch>,
    next: Vec<Occasion>,
    borrowers: Borrowers,
}

impl Folds {
    /// Whoever waited for a fold asks again. Loans hold in any epoch.
    pub fn enter(&mut self, previous: Epoch, cx: &Context) {
        (self.batch, self.next) = Default::default();
        self.borrowers.retain(|lock| {
            let shard = cx.view.shard_of_lock(lock);
            cx.is_primary(shard) && !cx.view.has_new_primary(shard, previous)
        });
    }

    pub fn ask(&mut self, occasion: Occasion) {
        self.next.push(occasion);
    }

    pub fn handle_lendable(&mut self, lock: LockId, clock: Clock) {
        if !self.borrowers.extend(lock, clock) {
            self.ask(Occasion::Loan(lock));
        }
    }

    pub fn handle_acknowledged(&mut self, lent: &[(Page, LockId)]) {
        lent.iter().for_each(|&(page, lock)| self.borrowers.handle_lent(page, lock));
        self.batch.as_mut().expect("only a batch is acknowledged").outstanding -= 1;
    }

    /// Does what can be done, and gives the occasions of a batch that is complete.
    pub fn advance(&mut self, chains: &mut Chains, cx: &mut Context) -> Option<Vec<Occasion>> {
        if self.batch.is_none() && !self.next.is_empty() {
            self.batch = Some(Batch::begin(std::mem::take(&mut self.next), chains, cx));
        }
        let batch = self.batch.as_mut()?;
        if batch.outstanding == 0 {
            batch.forget_sent(chains, cx);
            batch.send_window(&mut self.borrowers, chains, cx);
        }
        let occasions = self.batch.take_if(|batch| batch.outstanding == 0)?.occasions;
        if occasions.contains(&Occasion::Round) {
            self.borrowers.ask_to_extend(chains, cx);
        }
        Some(occasions)
    }
}

impl Occasion {
    fn shards(&self, cx: &Context) -> Vec<ShardId> {
        match self {
            Self::Publisher(.., locks) => locks.iter().map(|&lock| cx.view.shard_of_lock(lock)).collect(),
            Self::Round | Self::Recovery => cx.view.shards().filter(|&shard| cx.is_primary(shard)).collect(),
            Self::Loan(_) => Vec::new(),
        }
    }

    fn locks(&self, borrowers: &mut Borrowers, chains: &Chains, cx: &Context) -> Vec<LockId> {
        let mut locks = match *self {
            Self::Publisher(.., ref locks) => return locks.clone(),
            Self::Loan(_) => return Vec::new(),
            Self::Round => borrowers.begin_round(),
            Self::Recovery => Vec::new(),
        };
        for store in self.shards(cx).into_iter().map(|shard| chains.store(shard)) {
            locks.extend(store.unfolded().filter(|&lock| match self {
                Self::Round => !borrowers.covers(lock, store.ledger(lock)),
                _ => store.ledger(lock).is_marked(),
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
            chains.append(shard, Op::Mark, Some(Then::Fold), cx);
        }
        Self { occasions, outstanding: shards.len(), todo: None, sent: Vec::new() }
    }

    fn send_window(&mut self, borrowers: &mut Borrowers, chains: &Chains, cx: &mut Context) {
        let todo = self.todo.get_or_insert_with(|| {
            let locks: BTreeSet<LockId> =
                self.occasions.iter().flat_map(|occasion| occasion.locks(borrowers, chains, cx)).collect();
            locks.into_iter().collect()
        });
        let (mut blocks, mut bytes) = (BTreeMap::<Block, (Changes, Vec<_>)>::new(), 0);
        while bytes < WINDOW_BYTES
            && let Some(lock) = todo.pop()
        {
            let ledger = chains.store(cx.view.shard_of_lock(lock)).ledger(lock);
            for (page, patch) in ledger.changes().iter() {
                blocks.entry(page.block()).or_default().0.add(page, patch);
                bytes += patch.len();
            }
            if self.occasions.contains(&Occasion::Round) {
                for (page, wanted) in borrowers.renew(lock, ledger) {
                    blocks.entry(page.block()).or_default().1.push((page, lock, wanted));
                }
            }
            if !ledger.changes().is_empty() {
                self.sent.push((lock, ledger.clock()));
            }
        }
        for occasion in &self.occasions {
            let &Occasion::Loan(lock) = occasion else { continue };
            for page in borrowers.ask_early(lock, chains.store(cx.view.shard_of_lock(lock)).ledger(lock)) {
                blocks.entry(page.block()).or_default().1.push((page, lock, true));
            }
        }
        cx.counters.folded_bytes += bytes as u64;
        self.outstanding = blocks.len();
        for (block, (mut changes, wishes)) in blocks {
            changes.set_clock(Clock::ZERO);
            cx.tell_page_home(block, ToPageHome::Fold(Arc::new((&changes).into()), wishes));
        }
    }

    /// The primary forgets at once. A backup that takes over before it hears only folds the same again.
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
