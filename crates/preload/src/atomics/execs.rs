//! A rank ignores the signal of interrupts during an `exec`, since one would kill the new program. libc cancels threads by the same.
//!
//! Why no cancellation is discarded. None is sent during an `exec`, and no `exec` begins while one is being sent or is on its way.

use super::thread_status::ThreadStatus;
use crate::base::actions;
use crate::base::context::ProcessWide;
use lockclock::runtime::{self, cancellation, interrupts};
use lockclock_sys::channel::INTERRUPT_SIGNAL;
use lockclock_sys::futex::Deadline;
use std::time::Duration;

/// The time between two looks at the other threads.
const POLL: Duration = Duration::from_micros(200);
/// How long a running thread is given to take the signal, which it may have blocked for good.
const PATIENCE: Duration = Duration::from_secs(10);

struct Calls {
    execs: u32,
    /// The handler, and whether there was a stand-in, before the first of those.
    handler: usize,
    had_stand_in: bool,
    /// The calls of `pthread_cancel` that are under way or waiting, and whether there has been any since the last `exec`.
    cancels: u32,
    has_cancelled: bool,
}

static CALLS: ProcessWide<Calls> = ProcessWide::new(Calls {
    execs: 0,
    handler: libc::SIG_IGN,
    had_stand_in: false,
    cancels: 0,
    has_cancelled: false,
});

impl Calls {
    fn swap_handler(&mut self) {
        actions::change_action(INTERRUPT_SIGNAL, |it| std::mem::swap(&mut it.handler, &mut self.handler));
    }

    /// False if a cancellation must come first.
    fn begin_exec(&mut self) -> bool {
        if self.execs == 0 {
            // A child of `fork` has only a copy of the count.
            if self.cancels > 0 && runtime::joined() {
                return false;
            }
            if std::mem::take(&mut self.has_cancelled) {
                cancellation::put_off(|_| await_delivery());
            }
            interrupts::set_ignored(true);
            self.swap_handler();
            self.had_stand_in = interrupts::set_stand_in(false);
        }
        self.execs += 1;
        true
    }

    fn end_exec(&mut self) {
        self.execs -= 1;
        if self.execs == 0 {
            interrupts::set_stand_in(self.had_stand_in);
            self.swap_handler();
            interrupts::signal_again();
            interrupts::set_ignored(false);
        }
    }
}

/// Has `exec` replace the program, or fail.
pub fn ignoring_interrupts<T>(exec: impl FnOnce() -> T) -> T {
    ignore_interrupts(true);
    let failure = exec();
    ignore_interrupts(false);
    failure
}

/// Begins or ends that, for one of any number of calls that are under way.
pub(super) fn ignore_interrupts(begins: bool) {
    runtime::holding_handlers(|| if begins { until(Calls::begin_exec) } else { CALLS.with(Calls::end_exec) });
}

/// Runs `cancel` between two of those. The caller's own cancellation waits, or it would stay counted.
pub(super) fn between<T>(cancel: impl FnOnce() -> T) -> T {
    let counted = || {
        CALLS.with(|it| it.cancels += 1);
        until(|it| it.execs == 0);
        let result = cancel();
        CALLS.with(|it| (it.cancels, it.has_cancelled) = (it.cancels - 1, true));
        result
    };
    cancellation::put_off(|_| runtime::holding_handlers(counted))
}

fn until(is_over: fn(&mut Calls) -> bool) {
    while !CALLS.with(is_over) {
        Deadline::after(POLL).sleep();
    }
}

/// To ignore a signal discards it where it is pending. So the threads that it has woken must run first.
fn await_delivery() {
    let (deadline, me) = (Deadline::after(PATIENCE), rustix::thread::gettid().as_raw_pid() as usize);
    let is_about_to_take = |status: ThreadStatus| {
        status.signals("SigPnd:").is_some_and(|pending| pending >> (INTERRUPT_SIGNAL - 1) & 1 == 1)
            && status.field("State:") == Some("(running)")
            && status.number() != Some(me)
    };
    for thread in ThreadStatus::folders() {
        while ThreadStatus::of(&thread).is_some_and(is_about_to_take) && !deadline.has_passed() {
            Deadline::after(POLL).sleep();
        }
    }
}
