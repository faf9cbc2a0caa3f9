//! Delegations: a page that only one busy lock writes is delegated to that lock, and barriers then leave it dirty.
//!
//! Why it is safe. A lock skips a write-back only once the page's home has confirmed the delegation and every node that
//! cached the page has had a notice. So whoever has the page knows its delegate, and after each round shows it
//! only when it has had the lock's token or asked the lock's home (`user::delegations`). Only the delegate ends a
//! delegation, and it writes back as it does. A delegate that forgets a delegation merely writes back again.
//!
//! A lock asks in a round if it was busy in an earlier one too. It also asks once when it is young, while few nodes
//! have its pages, so that a job's first round does not make every node fetch every page again.

use crate::LockId;
use crate::context::Context;
use crate::replication::chain::Chains;
use crate::store::{HomeBlock, LockState, Store};
use crate::wire::{Op, ReleaseBatch, ToPageHome};
use lockclock_memory::{Clock, Page, PageSet};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// The most pages that a lock borrows. One with more writes them all back.
const MOST_PAGES: usize = 4;
/// The release at which a lock tells its pages' homes that it writes them. It asks for them later.
const TELLS_AT: Clock = Clock(2);

/// A batch of releases has been saved, which may bring its lock to tell of its pages or to ask for them.
pub(crate) fn announce(lock: LockId, release_batch: &ReleaseBatch, store: &Store, cx: &mut Context) {
    let asks_at = cx.job.limits.delegation_asks_at;
    let reaches = |clock| release_batch.after < clock && clock <= release_batch.through;
    if (reaches(TELLS_AT) || reaches(asks_at)) && store.lock_state(lock).changes().page_count() <= MOST_PAGES
    {
        for page in store.lock_state(lock).changes().pages() {
            cx.tell_page_home(page.block(), ToPageHome::Written { page, lock, asks: reaches(asks_at) });
        }
    }
}

struct Delegation {
    pages: SmallVec<[Page; 2]>,
    /// The round in which the term began, and the lock's clock then.
    round: u64,
    clock: Clock,
}

/// The lock's side.
#[derive(Default)]
pub(crate) struct Delegates {
    round: u64,
    delegations: BTreeMap<LockId, Delegation>,
}

impl Delegates {
    pub fn retain(&mut self, is_kept: impl Fn(LockId) -> bool) {
        self.delegations.retain(|&lock, _| is_kept(lock));
    }

    /// The pages that a lock asks for between rounds: none, if rounds already see to it.
    pub fn ask_early(&mut self, lock: LockId, lock_state: &LockState) -> Vec<Page> {
        if self.delegations.contains_key(&lock) {
            return Vec::new();
        }
        self.renew(lock, lock_state).into_iter().map(|(page, _)| page).collect()
    }

    /// Gives the locks whose term is over. They write back in this round, even with no bytes.
    pub fn begin_round(&mut self, term: u64) -> Vec<LockId> {
        self.round += 1;
        self.delegations
            .retain(|_, delegation| !delegation.pages.is_empty() || delegation.round + term > self.round);
        self.delegations
            .iter()
            .filter(|(_, delegation)| delegation.round + term <= self.round)
            .map(|(&lock, _)| lock)
            .collect()
    }

    /// Asks for a fresh term for the busy locks that are halfway through theirs.
    pub fn ask_to_extend(&self, chains: &Chains, cx: &mut Context) {
        let term = cx.job.limits.delegation_rounds;
        for (&lock, delegation) in
            self.delegations.iter().filter(|(_, delegation)| delegation.round + term / 2 == self.round)
        {
            let is_busy =
                delegation.clock < chains.store(cx.view.shard_of_lock(lock)).lock_state(lock).clock();
            for &page in delegation.pages.iter().filter(|_| is_busy) {
                cx.tell_page_home(page.block(), ToPageHome::Written { page, lock, asks: true });
            }
        }
    }

    /// Starts a fresh term, and tells whether there was a delegation to extend.
    pub fn extend(&mut self, lock: LockId, clock: Clock) -> bool {
        let delegation = self.delegations.get_mut(&lock).filter(|delegation| !delegation.pages.is_empty());
        delegation.map(|delegation| (delegation.round, delegation.clock) = (self.round, clock)).is_some()
    }

    /// Whether a round may leave this lock dirty.
    pub fn covers(&self, lock: LockId, lock_state: &LockState) -> bool {
        let delegated = |delegation: &Delegation| {
            lock_state.changes().pages().all(|page| delegation.pages.contains(&page))
        };
        self.delegations.get(&lock).is_some_and(delegated)
    }

    /// For a lock that write-backs in a round: the pages that it has a say about, and whether it wants each.
    /// It wants them if it was busy in an earlier round of the term too.
    pub fn renew(&mut self, lock: LockId, lock_state: &LockState) -> Vec<(Page, bool)> {
        let small = lock_state.changes().page_count() <= MOST_PAGES;
        let old = self.delegations.remove(&lock);
        let wanted = old.as_ref().is_some_and(|old| old.clock < lock_state.clock());
        let mut pages: BTreeMap<Page, bool> =
            old.iter().flat_map(|old| &old.pages).map(|&page| (page, false)).collect();
        if small {
            pages.extend(lock_state.changes().pages().map(|page| (page, wanted)));
            self.delegations.insert(
                lock,
                Delegation { pages: SmallVec::new(), round: self.round, clock: lock_state.clock() },
            );
        }
        pages.into_iter().collect()
    }

    pub fn has_asked(&self, lock: LockId) -> bool {
        self.delegations.contains_key(&lock)
    }

    pub fn handle_delegated(&mut self, page: Page, lock: LockId) {
        self.delegations.get_mut(&lock).expect("only what was asked for is delegated").pages.push(page);
    }
}

/// The page's side: for each page, the one lock that is known to write it, or none if several are.
#[derive(Default)]
pub(crate) struct Writers(FxHashMap<Page, Option<LockId>>);

impl Writers {
    /// The changes of delegate that these wishes bring, after those in `home_block` and those `logged`. No page is
    /// delegated while it is `away` with a worker.
    pub fn decide<'a>(
        &mut self,
        wishes: &[(Page, LockId, bool)],
        home_block: &HomeBlock,
        away: PageSet,
        logged: impl Iterator<Item = &'a Op>,
    ) -> Vec<(Page, Option<LockId>)> {
        let writes = logged.filter_map(|op| if let Op::Write(write) = op { Some(write) } else { None });
        let mut delegates: Vec<_> = writes.flat_map(|write| write.delegates.iter().copied()).collect();
        let earlier = delegates.len();
        for &(page, lock, wanted) in wishes {
            let latest = delegates.iter().rfind(|&&(changed, _)| changed == page);
            let delegate = latest.map_or_else(|| home_block.delegate(page), |&(_, delegate)| delegate);
            let granted = self.is_alone(page, lock) && wanted && !away.contains(page);
            if delegate == Some(lock) || (delegate.is_none() && granted) {
                delegates.push((page, granted.then_some(lock)));
            }
        }
        delegates.split_off(earlier)
    }

    /// Notes that `lock` writes `page`, and tells whether no other is known to.
    pub fn is_alone(&mut self, page: Page, lock: LockId) -> bool {
        let sole = self.0.entry(page).or_insert(Some(lock));
        sole.take_if(|sole| *sole != lock);
        sole.is_some()
    }
}
