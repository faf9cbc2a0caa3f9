//! The faults of a signal's handler whose thread waits for another worker, who may in turn be waiting for the handler.
//!
//! Why it is safe. The handler is given a private copy, as the thread could have had before it began to wait. If the page must be
//! fetched, the wait is *adjourned* for that and then taken up again. A waiter keeps its place in a condition variable's queue, and its node notes a
//! wake-up meanwhile, so none is lost or made up. One that waits for a lock only loses its place. A barrier cannot be adjourned.

use super::Worker;
use super::pause::Stance;
use super::plan::Step;
use crate::types::call::{Access, Memory, Refusal};
use crate::wire::request::{Done, Request};
use lockclock_memory::{Address, PageSet};

/// How far a handler's wish to hear of stale pages has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum News {
    #[default]
    NotWanted,
    Adjourning,
    Asked,
}

impl Worker {
    /// Adjourns a wait on a condition variable to hear of stale pages, for a handler that is about to run. False if it is in no such
    /// wait. One for a lock is left alone, since under a fast timer it would always lose its place.
    pub fn ask_for_news(&mut self) -> bool {
        let may_ask = matches!(self.awaited, Some(Step::Sleep))
            && matches!(self.stance(), Stance::Blocked { .. })
            && self.adjourns_for.is_none()
            && !self.awaits_news();
        if may_ask {
            self.news = News::Adjourning;
            self.requests.push_back(Request::Adjourn);
        }
        may_ask
    }

    /// Whether it has neither heard those yet, nor been woken.
    pub fn awaits_news(&self) -> bool {
        self.news != News::NotWanted
    }

    /// Serves such a fault if it can be yet, and says whether it has. Ask again after each reply. A store is then
    /// [exempt](super::exclusive).
    pub fn touch_while_blocked(&mut self, at: Address, access: Access, memory: &mut impl Memory) -> bool {
        let page = at.page();
        let can_adjourn = matches!(self.awaited, Some(Step::Sleep | Step::Acquire { .. }));
        // A rank that exits at a barrier could not publish a copy.
        if !matches!(self.stance(), Stance::Blocked { .. }) || !(can_adjourn || self.keeps_stores_private) {
            return false;
        }
        self.copy(page.block(), PageSet::of(page), access, memory);
        if self.copies.has(page) {
            memory.guard(page, false);
            return true;
        }
        if can_adjourn && !self.mappings.allows(page, Access::Read) && self.adjourns_for.replace(at).is_none()
        {
            self.requests.push_back(Request::Adjourn);
        }
        false
    }

    /// Takes the answer to a step, which may only say that it has been adjourned.
    pub(super) fn finish_or_adjourn(&mut self, step: Step, done: Done, memory: &mut impl Memory) {
        let (outcome, is_refused) = (self.outcome, done.outcome == Err(Refusal::Busy));
        self.finish(&step, done, memory);
        let (address, news) = (self.adjourns_for.take(), std::mem::take(&mut self.news));
        if news == News::Asked {
            self.drop_unsifted(memory);
            self.refresh_copies(memory);
        }
        if !is_refused || address.is_none() && news != News::Adjourning {
            return;
        }
        self.outcome = outcome;
        self.steps.push_front(step);
        if let Some(address) = address {
            self.steps.push_front(Step::Send(Request::Fetch { address, access: Access::Read }.into()));
        }
        if news == News::Adjourning {
            self.news = News::Asked;
            self.steps.push_front(Step::Send(Request::Refresh.into()));
        }
    }
}
