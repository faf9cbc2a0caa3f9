//! One block's pages that are delegated to a lock, and so are not written back at barriers (see `page::delegations`).
//!
//! Each round makes them doubtful. A doubt ends when the node has the lock's token, which costs nothing, or
//! when it has asked the lock's home. A fault needs only the rounds that began before it did, so an answer
//! serves it however many rounds have begun since.

use super::PageUser;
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

impl PageUser {
    /// This node has all that `lock` had saved when the last round began.
    pub(super) fn vouch(&mut self, page: Page, lock: LockId) {
        let Some(cached) = self.blocks.get_mut(&page.block()) else { return };
        let was_listed = cached.delegations.is_sure_of_any();
        cached.delegations.vouch(page, lock);
        self.vouched.extend((!was_listed && cached.delegations.is_sure_of_any()).then_some(page.block()));
    }

    /// A page's delegate has answered what was asked of it after `round` began. Tells whether the round waited for that.
    pub fn handle_checked(&mut self, page: Page, lock: LockId, round: u64, cx: &Context) -> bool {
        self.block(page.block()).delegations.handle_checked(page, lock, round);
        if round == cx.counters.rounds {
            self.vouch(page, lock);
        }
        let was_rechecked = round == cx.counters.rounds && self.rechecking.remove(&page);
        if was_rechecked {
            self.outdate_unless_ready(page);
        }
        was_rechecked
    }

    /// A round has begun. A few pages that are read outside sections are checked at once, as part of the round, and stay
    /// with their workers. Otherwise every round would stop a team that reads a page of globals with a busy lock on it.
    pub fn doubt_delegations(&mut self, cx: &mut Context) {
        for block in self.vouched.drain(..) {
            let cached = self.blocks.entry(block).or_default();
            let pages = cached.delegations.doubt();
            let granted = cached.readers.iter().fold(PageSet::NONE, |all, reader| all | reader.granted);
            let read = pages & granted & cached.subscription.used() & !cached.delegations.checking;
            let rechecked: PageSet =
                block.pages(read).take(cx.job.limits.rechecked_pages - self.rechecking.len()).collect();
            self.rechecking.extend(block.pages(rechecked));
            cached.delegations.check(rechecked, cx);
            self.accounts.outdate(block, cached, pages & !rechecked);
        }
    }

    /// Whether this node's part of the round must wait for such checks.
    pub fn is_rechecking(&self) -> bool {
        planted::bug!(RoundEndsBeforeItsChecks => return false);
        !self.rechecking.is_empty()
    }

    pub(super) fn outdate_unless_ready(&mut self, page: Page) {
        let cached = self.blocks.entry(page.block()).or_default();
        let pages = PageSet::of(page) & !cached.ready();
        self.accounts.outdate(page.block(), cached, pages);
    }
}
