//! Waits that are *adjourned* for a signal's handler. Its thread waits for another worker, who may in turn be waiting for the handler.
//!
//! The node is asked to refuse the wait. What is left of the call is then [set aside](Adjourned), the worker makes other calls, and the
//! wait is taken up again. For a mere fault, the worker can also do all that within the one call.
//!
//! Why it is safe. A waiter keeps its place in a condition variable's queue, and its arrival at a barrier stays counted. Its node notes a
//! wake-up or a passage meanwhile, so none is lost or made up. One that waits for a lock has not got it, and asks again. A
//! fault is given a private copy, as the thread could have had before it began to wait.

use super::Worker;
use super::pause::Stance;
use super::plan::Step;
use crate::types::call::{Access, Call, Memory, Outcome, Question, Refusal};
use crate::wire::request::{Done, Request};
use lockclock_memory::{Address, PageSet};
use std::collections::VecDeque;

/// What a worker has asked its node to do with its wait.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Adjourning {
    InPlace,
    /// The handler must itself sleep in a queue, or is ending the thread. So the wait ends as if it had been woken.
    OutOfQueue,
}

/// What is left of a call whose wait has been adjourned.
#[derive(Debug)]
pub struct Adjourned {
    steps: VecDeque<Step>,
    outcome: Option<Outcome>,
    deadline_passed: bool,
}

impl Adjourned {
    /// Whether the worker can make this call before it takes the wait up again.
    pub fn admits(&self, call: &Call) -> bool {
        self.steps[0].admits(call)
    }
}

impl Step {
    /// A worker has one place in a queue, and one at a barrier.
    fn admits(&self, call: &Call) -> bool {
        match self {
            Self::Sleep => !matches!(call, Call::Wait { .. } | Call::Ask(Question::Leave { .. })),
            Self::Arrive(_) | Self::AwaitTeam(_) => !matches!(call, Call::Ask(Question::Barrier(_))),
            _ => true,
        }
    }
}

impl Worker {
    /// Begins to adjourn a wait for a lock, a signal, a team or held-back bytes, if that is where its call is and `next` can be made meanwhile. Ask again
    /// after each reply, until the call has ended or [been set aside](Self::poll_adjourned).
    pub fn adjourn(&mut self, next: &Call, memory: &mut impl Memory) {
        if self.adjourning.is_some() || self.adjourns_for.is_some() {
            return;
        }
        match &self.awaited {
            None => self.handle_impatience(memory),
            Some(step @ Step::Sleep) if !step.admits(next) && !self.deadline_passed => {
                self.adjourning = Some(Adjourning::OutOfQueue);
                self.requests.push_back(Request::Cancel);
            }
            Some(step) if step.admits(next) && self.can_adjourn(step) => {
                self.adjourning = Some(Adjourning::InPlace);
                self.requests.push_back(Request::Adjourn);
            }
            _ => {}
        }
    }

    /// Has a [`Call::Sleep`] end soon, if that is the call in progress.
    pub fn make_way(&mut self) {
        if let Some(Step::Doze { makes_way: makes_way @ false, .. }) = &mut self.awaited {
            *makes_way = true;
            self.requests.push_back(Request::Adjourn);
        }
    }

    fn can_adjourn(&self, step: &Step) -> bool {
        match step {
            Step::Acquire { .. } | Step::Arrive(_) | Step::AwaitTeam(_) => {
                matches!(self.stance(), Stance::Blocked { .. })
            }
            Step::Sleep | Step::Send(_) => self.may_await_another(),
            _ => false,
        }
    }

    /// The call that has been set aside. The worker is then in none.
    pub fn poll_adjourned(&mut self) -> Option<Adjourned> {
        self.adjourned.take()
    }

    /// Goes on with such a call, in place of beginning one.
    pub fn take_up(&mut self, adjourned: Adjourned, memory: &mut impl Memory) {
        assert!(self.outcome.is_none(), "a worker makes one call at a time");
        self.windows.close_all();
        self.end_pass(memory);
        Adjourned { steps: self.steps, outcome: self.outcome, deadline_passed: self.deadline_passed } =
            adjourned;
        self.advance(memory);
    }

    /// Serves a fault beside a wait if it can be yet, and says whether it has. Ask again after each reply. A store is then
    /// [exempt](super::exclusive).
    pub fn touch_while_blocked(&mut self, at: Address, access: Access, memory: &mut impl Memory) -> bool {
        let page = at.page();
        let can_adjourn =
            matches!(self.awaited, Some(Step::Sleep | Step::Acquire { .. })) && self.adjourning.is_none();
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
        let (address, adjourning) = (self.adjourns_for.take(), self.adjourning.take());
        let is_refused = done.outcome == Err(Refusal::Busy) && (address.is_some() || adjourning.is_some());
        let is_cut_short = is_refused || adjourning == Some(Adjourning::OutOfQueue);
        // One that has been woken just now must not get its mutex while the handler runs.
        let is_woken = adjourning.is_some() && matches!(step, Step::Sleep);
        let outcome = self.outcome;
        self.finish(&step, done, memory);
        if is_cut_short {
            self.outcome = outcome;
        } else if !is_woken || self.steps.is_empty() {
            return;
        }
        if is_refused {
            self.steps.push_front(if let Step::Arrive(barrier) = step {
                Step::AwaitTeam(barrier)
            } else {
                step
            });
        }
        if let Some(address) = address {
            self.steps.push_front(Step::Send(
                Request::Fetch { address, access: Access::Read, takes_window: false, operand: None }.into(),
            ));
        } else {
            let (steps, outcome) = (std::mem::take(&mut self.steps), self.outcome.take());
            self.adjourned = Some(Adjourned { steps, outcome, deadline_passed: self.deadline_passed });
        }
    }
}
