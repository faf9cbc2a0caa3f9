//! One block's pages that are delegated to a lock, and so are not written back at barriers (see `page::delegations`).
//!
//! Each round makes them doubtful. A doubt ends when the node has the lock's token, which costs nothing, or
//! when it has asked the lock's home. A fault needs only the rounds that began before it did, so an answer
//! serves it however many rounds have begun since.

use crate::LockId;
use crate::context::Context;
use crate::wire::ToLockHome;
use lockclock_memory::{Clock, Page, PageSet};
use smallvec::SmallVec;

#[derive(Default)]
pub(super) struct Delegations {
    delegates: SmallVec<[(Page, LockId); 1]>,
    pub delegated: PageSet,
    /// Those of them that have all that their delegate had saved when the last round began.
    current: PageSet,
    checking: PageSet,
    /// For pages whose delegate has been asked: the rounds that had begun when it was.
    checked: SmallVec<[(Page, u64); 1]>,
}

impl Delegations {
    pub fn doubtful(&self) -> PageSet {
        self.delegated & !self.current
    }

    /// The doubtful pages that may lack what was saved before this round began.
    pub fn doubtful_for(&self, round: u64) -> PageSet {
        let checked = self.checked.iter().filter(|&&(_, checked)| checked >= round);
        self.doubtful() & !checked.map(|&(page, _)| page).collect::<PageSet>()
    }

    /// Takes the home's word on the delegates of the pages `given`.
    pub fn handle_fetched(&mut self, given: PageSet, delegates: &[(Page, LockId)]) {
        let same: PageSet = delegates
            .iter()
            .filter(|delegation| self.delegates.contains(delegation))
            .map(|&(page, _)| page)
            .collect();
        self.delegates.retain(|(page, _)| !given.contains(*page));
        self.delegates.extend_from_slice(delegates);
        self.delegated = self.delegates.iter().map(|&(page, _)| page).collect();
        self.current &= !given | same;
        self.checked.retain(|(page, _)| (!given | same).contains(*page));
    }

    /// The node has all that `lock` had saved when the last round began.
    pub fn vouch(&mut self, page: Page, lock: LockId) {
        if self.delegates.contains(&(page, lock)) {
            self.current |= PageSet::of(page);
        }
    }

    /// Asks the delegates of these pages, where that is needed.
    pub fn check(&mut self, pages: PageSet, cx: &mut Context) {
        let pages = pages & self.doubtful() & !self.checking;
        self.checking |= pages;
        for &(page, lock) in self.delegates.iter().filter(|(page, _)| pages.contains(*page)) {
            cx.tell_lock_home(
                lock,
                ToLockHome::Check { page, round: cx.counters.rounds, through: Clock::ZERO },
            );
        }
    }

    /// The node has all that `lock` had saved when `round` began.
    pub fn handle_checked(&mut self, page: Page, lock: LockId, round: u64) {
        self.checking &= !PageSet::of(page);
        if self.delegates.contains(&(page, lock)) {
            self.checked.retain(|(checked, _)| *checked != page);
            self.checked.push((page, round));
        }
    }

    pub fn forget_checks(&mut self) {
        self.checking = PageSet::NONE;
    }

    pub fn is_sure_of_any(&self) -> bool {
        !self.current.is_empty()
    }

    /// A round has begun. Gives the pages that this makes doubtful.
    pub fn doubt(&mut self) -> PageSet {
        planted::bug!(DelegationNeverDoubted => return PageSet::NONE);
        std::mem::take(&mut self.current)
    }
}
