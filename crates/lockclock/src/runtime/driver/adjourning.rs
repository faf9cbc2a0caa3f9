//! The calls that are set aside while a thread's [handler](crate::runtime::handlers) makes its own, or another thread of its rank does.

use super::{Current, Driver, Turn, or_abort};
use crate::runtime::census;
use crate::runtime::inside::{BENEATH_HANDLER, thread_tag};
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::restart::BarrierName;
use lockclock_protocol::worker::Adjourned;
use lockclock_sys::channel::{Hints, State};
use lockclock_sys::futex::Deadline;
use std::time::Duration;

/// How long a barrier stays aside for other threads.
const ABSENCE: Duration = Duration::from_millis(2);

pub(super) struct SetAside {
    call: Current,
    rest: Adjourned,
    mark: Option<State>,
    /// When its thread may take it up, if it has made way for another.
    due: Option<Deadline>,
}

impl Driver {
    pub fn has_set_aside(&self) -> bool {
        !self.set_aside.is_empty()
    }

    /// Those of the call in progress, and of the calls that are set aside.
    pub(super) fn awaited_barriers(&self) -> impl Iterator<Item = BarrierName> {
        self.current.iter().chain(self.set_aside.iter().map(|it| &it.call)).filter_map(|call| call.barrier)
    }

    /// The number of the call in progress.
    pub fn current_call(&self) -> Option<u64> {
        self.current.as_ref().map(|call| call.number)
    }

    /// Lets other threads adjourn this call, if it is a barrier in progress. Tells whether that is new.
    pub fn open_barrier(&mut self, number: u64) -> bool {
        let call = self.current.as_mut().filter(|call| call.number == number && call.is_barrier);
        let is_new = call.is_some_and(|call| !std::mem::replace(&mut call.is_open, true));
        if is_new {
            self.line.news().wake();
        }
        is_new
    }

    /// Whether this call has been set aside, and its own thread may go on with it.
    pub(super) fn is_due(&self, number: u64) -> bool {
        self.set_aside.iter().any(|it| it.call.number == number && it.due.is_none_or(Deadline::has_passed))
    }

    /// When a thread whose call another has set aside must look again. The call that is in its way may end with no reply.
    pub(super) fn next_look(&self, turn: &Turn) -> Option<Deadline> {
        let is_aside = |number| self.set_aside.iter().any(|it| it.call.number == number);
        matches!(*turn, Turn::Begun(number) if is_aside(number)).then(|| Deadline::after(ABSENCE))
    }

    /// Goes on with this call, if it has been set aside and no other is in progress. Tells whether it has.
    pub fn take_up(&mut self, number: u64) -> bool {
        let has = self.make_current(number);
        if has {
            or_abort(self.exchange());
        }
        has
    }

    fn make_current(&mut self, number: u64) -> bool {
        let index = self.set_aside.iter().position(|it| it.call.number == number);
        let Some(index) = index.filter(|_| self.current.is_none()) else { return false };
        let SetAside { call, rest, mark, .. } = self.set_aside.remove(index);
        if let Some(marks) = &mut self.marks {
            marks.take_up(mark, &mut self.line);
        }
        self.line.show(Hints { has_deadline: call.deadline.is_some(), site: 0 });
        self.current = Some(Current { complaint: None, ..call });
        self.worker.set_exempt(false);
        self.worker.take_up(rest, &mut self.memory);
        true
    }

    /// Nothing is sent yet, so it can be adjourned in another way before its node answers.
    pub(super) fn take_up_last(&mut self) {
        self.set_aside.last().map(|it| it.call.number).map(|number| self.make_current(number));
    }

    pub(super) fn set_aside(&mut self, rest: Adjourned) {
        let call = self.current.take().expect("only a call is adjourned");
        let (mark, due) = (
            self.marks.as_mut().and_then(|it| it.set_aside()),
            call.is_open.then(|| Deadline::after(ABSENCE)),
        );
        self.set_aside.push(SetAside { call, rest, mark, due });
        self.memory.unseal_all();
    }

    /// Whether this call can be made ahead of all those.
    pub(super) fn admits(&self, call: &Call) -> bool {
        self.set_aside.iter().all(|it| it.rest.admits(call))
    }

    /// Whether the caller is a handler that has interrupted the call in progress, a rank's stand-in or a thread beside an open barrier, and need not wait for that.
    pub(super) fn may_adjourn_for(&self, call: &Call) -> bool {
        let is_handler = BENEATH_HANDLER.get() > 0 && self.current.as_ref().is_some_and(|it| it.is_programs);
        let is_open = self.current.as_ref().is_some_and(|it| it.is_open);
        (is_handler || self.is_ranks_handler(call) || is_open || self.is_between_others) && self.admits(call)
    }

    /// Whether the caller has interrupted its own thread's call, and that takes no interrupts. A mere fault is served beside the wait.
    fn is_ranks_handler(&self, call: &Call) -> bool {
        let is_own = |it: &Current| it.thread == thread_tag() && !it.is_programs && !it.is_barrier;
        census::is_rank() && self.current.as_ref().is_some_and(is_own) && !matches!(call, Call::Touch { .. })
    }

    /// Whether this is an arrival that cannot begin before the barrier in progress is over.
    pub fn is_second_arrival(&self, turn: &Turn) -> bool {
        matches!(turn, Turn::Waiting(Call::Ask(Question::Barrier(_)), _))
            && self.current.as_ref().is_some_and(|it| it.is_barrier)
    }
}
