//! Loans: a page that only one busy lock writes is lent to that lock, and barriers then leave it unfolded.
//!
//! Why it is safe. A lock skips a fold only once the page's home has confirmed the loan and every node that
//! cached the page has had a notice. So whoever has the page knows its lender, and after each round shows it
//! only when it has had the lock's token or asked the lock's home (`agent::cache`). Only the lender ends a
//! loan, and it folds as it does. A lender that forgets a loan merely folds again.
//!
//! A lock asks in a round if it was busy in an earlier one too. It also asks once when it is young, while few nodes
//! have its pages, so that a job's first round does not make every node fetch every page again.

use super::chain::Chains;
use crate::LockId;
use crate::context::Context;
use crate::message::{Op, Span, ToPageHome};
use crate::store::{Ledger, Sheaf, Store};
use lockclock_memory::{Clock, Page, PageSet};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// The most pages that a lock borrows. One with more folds them all.
const MOST_PAGES: usize = 4;
/// Rounds after which a lock folds and asks again, so that a loan ends once the lock is idle or the page is shared.
/// If it is neither halfway through, the term starts afresh: the fold would make every node fetch the page again.
const TERM: u64 = 64;
/// The release at which a lock tells its pages' homes that it writes them, and that at which it asks for them.
/// In between, its neighbours have time to do the first.
const TELLS_AT: Clock = Clock(2);
const ASKS_AT: Clock = Clock(32);

/// A span of releases has been saved, which may bring its lock to one of those.
pub(super) fn announce(lock: LockId, span: &Span, store: &Store, cx: &mut Context) {
    let reaches = |clock| span.after < clock && clock <= span.through;
    if (reaches(TELLS_AT) || reaches(ASKS_AT)) && store.ledger(lock).changes().page_count() <= MOST_PAGES {
        for page in store.ledger(lock).changes().pages() {
            cx.tell_page_home(page.block(), ToPageHome::Written { page, lock, asks: reaches(ASKS_AT) });
        }
    }
}

struct Loan {
    pages: SmallVec<[Page; 2]>,
    /// The round in which the term began, and the lock's clock then.
    round: u64,
    clock: Clock,
}

/// The lock's side.
#[derive(Default)]
pub(super) struct Borrowers {
    round: u64,
    loans: BTreeMap<LockId, Loan>,
}

impl Borrowers {
    pub fn retain(&mut self, is_kept: impl Fn(LockId) -> bool) {
        self.loans.retain(|&lock, _| is_kept(lock));
    }

    /// The pages that a lock asks for between rounds: none, if rounds already see to it.
    pub fn ask_early(&mut self, lock: LockId, ledger: &Ledger) -> Vec<Page> {
        if self.loans.contains_key(&lock) {
            return Vec::new();
        }
        self.renew(lock, ledger).into_iter().map(|(page, _)| page).collect()
    }

    /// Gives the locks whose term is over. They fold in this round, even with no bytes.
    pub fn begin_round(&mut self) -> Vec<LockId> {
        self.round += 1;
        self.loans.retain(|_, loan| !loan.pages.is_empty() || loan.round + TERM > self.round);
        self.loans.iter().filter(|(_, loan)| loan.round + TERM <= self.round).map(|(&lock, _)| lock).collect()
    }

    /// Asks for a fresh term for the busy locks that are halfway through theirs.
    pub fn ask_to_extend(&self, chains: &Chains, cx: &mut Context) {
        for (&lock, loan) in self.loans.iter().filter(|(_, loan)| loan.round + TERM / 2 == self.round) {
            let is_busy = loan.clock < chains.store(cx.view.shard_of_lock(lock)).ledger(lock).clock();
            for &page in loan.pages.iter().filter(|_| is_busy) {
                cx.tell_page_home(page.block(), ToPageHome::Written { page, lock, asks: true });
            }
        }
    }

    /// Starts a fresh term, and tells whether there was a loan to extend.
    pub fn extend(&mut self, lock: LockId, clock: Clock) -> bool {
        let loan = self.loans.get_mut(&lock).filter(|loan| !loan.pages.is_empty());
        loan.map(|loan| (loan.round, loan.clock) = (self.round, clock)).is_some()
    }

    /// Whether a round may leave this lock unfolded.
    pub fn covers(&self, lock: LockId, ledger: &Ledger) -> bool {
        let lent = |loan: &Loan| ledger.changes().pages().all(|page| loan.pages.contains(&page));
        self.loans.get(&lock).is_some_and(lent)
    }

    /// For a lock that folds in a round: the pages that it has a say about, and whether it wants each.
    /// It wants them if it was busy in an earlier round of the term too.
    pub fn renew(&mut self, lock: LockId, ledger: &Ledger) -> Vec<(Page, bool)> {
        let small = ledger.changes().page_count() <= MOST_PAGES;
        let old = self.loans.remove(&lock);
        let wanted = old.as_ref().is_some_and(|old| old.clock < ledger.clock());
        let mut pages: BTreeMap<Page, bool> =
            old.iter().flat_map(|old| &old.pages).map(|&page| (page, false)).collect();
        if small {
            pages.extend(ledger.changes().pages().map(|page| (page, wanted)));
            self.loans
                .insert(lock, Loan { pages: SmallVec::new(), round: self.round, clock: ledger.clock() });
        }
        pages.into_iter().collect()
    }

    pub fn handle_lent(&mut self, page: Page, lock: LockId) {
        self.loans.get_mut(&lock).expect("only what was asked for is lent").pages.push(page);
    }
}

/// The page's side: for each page, the one lock that is known to write it, or none if several are.
#[derive(Default)]
pub(super) struct Writers(FxHashMap<Page, Option<LockId>>);

impl Writers {
    /// The changes of lender that these wishes bring, after those in `sheaf` and those `logged`. No page is
    /// lent while it is `away` with a worker.
    pub fn decide<'a>(
        &mut self,
        wishes: &[(Page, LockId, bool)],
        sheaf: &Sheaf,
        away: PageSet,
        logged: impl Iterator<Item = &'a Op>,
    ) -> Vec<(Page, Option<LockId>)> {
        let writes = logged.filter_map(|op| if let Op::Write(write) = op { Some(write) } else { None });
        let mut lenders: Vec<_> = writes.flat_map(|write| write.lenders.iter().copied()).collect();
        let earlier = lenders.len();
        for &(page, lock, wanted) in wishes {
            let latest = lenders.iter().rfind(|&&(changed, _)| changed == page);
            let lender = latest.map_or_else(|| sheaf.lender(page), |&(_, lender)| lender);
            let granted = self.is_alone(page, lock) && wanted && !away.contains(page);
            if lender == Some(lock) || (lender.is_none() && granted) {
                lenders.push((page, granted.then_some(lock)));
            }
        }
        lenders.split_off(earlier)
    }

    /// Notes that `lock` writes `page`, and tells whether no other is known to.
    pub fn is_alone(&mut self, page: Page, lock: LockId) -> bool {
        let sole = self.0.entry(page).or_insert(Some(lock));
        sole.take_if(|sole| *sole != lock);
        sole.is_some()
    }
}
