//! The signal handlers of a threads program, or of a rank that takes interrupts, which run as ordinary code of its thread even while that waits.
//!
//! A handler takes [interrupts], so it sees what any running thread would. Its first call, be that for an interrupt, a fault or a store,
//! adjourns the call that it has interrupted, which is taken up again when it returns. A thread that waits would not show what its
//! handler has stored, so that is done as the handler returns.
//!
//! Why it is safe. A call passes on the stores that it finds, and does not show them. So where they are ordered, no handler runs from the
//! showing before a call until that waits for another worker, or is over. What is left of a call after its wait passes none on.
//!
//! Why nobody waits for ever. To show stores can take longer than a timer's period, and one handler would then follow another for good. So
//! after each time there is a *rest*, in which they are only owed. The [`alarm`] ends that, or else the wait's own end. Only a handler
//! that returns with a page to a call has no rest, and that call goes on between handlers. A timer whose handler is slow by its own calls or faults
//! is [postponed](super::overruns). So is one whose handler keeps ceding the page that its thread has just got, since it waits for that fault too.

use super::driver::Driver;
use super::inside::{IS_INTERRUPTIBLE, putting_off, serve_interrupts};
use super::state::{is_child_of_vfork, joined, on_private_stack, runtime, with_driver};
use super::{alarm, exempt, interrupts, ordering, pause, signals};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Mode;
use lockclock_sys::channel::Mark;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A rest is so many times as long as the showing before it, within these bounds.
const REST_PER_SHOWING: u64 = 4;
const SHORTEST_REST_NANOSECONDS: u64 = 1_000_000;
const LONGEST_REST_NANOSECONDS: u64 = 200_000_000;

static UNBLOCK_INTERRUPTS: OnceLock<fn()> = OnceLock::new();
static SURROUND: OnceLock<fn(&dyn Fn())> = OnceLock::new();
static PUBLISHES: AtomicBool = AtomicBool::new(false);
static IS_TOLD: AtomicBool = AtomicBool::new(false);
static REST_ENDS: AtomicU64 = AtomicU64::new(0);
/// How many of a rank's handlers in a row have come during a rest, and how many of those pass their stores on all the same.
static RESTS_SKIPPED: AtomicU64 = AtomicU64::new(0);
const MAX_RESTS_SKIPPED: u64 = 16;

thread_local! {
    static IS_WAITING: Cell<bool> = const { Cell::new(false) };
    static OWES_INTERRUPT: Cell<bool> = const { Cell::new(false) };
}

/// Has handlers run so from now on. The signal of interrupts is blocked during a trapped system call, and `unblock` must end that.
pub fn begin(unblock: fn()) {
    UNBLOCK_INTERRUPTS.get_or_init(|| unblock);
}

/// Has `surround` given each handler to run.
pub fn surround(surround: fn(&dyn Fn())) {
    SURROUND.get_or_init(|| surround);
}

/// Has this process's handlers pass their stores on even if those are not ordered. It is about to take a signal in the place of a thread
/// that will look for them without synchronising.
pub fn always_publish() {
    PUBLISHES.store(true, Relaxed);
}

/// Has the next handler give up its stale pages first. Another thread is sending a signal, and unless stores are ordered, no interrupt
/// need have followed what that has published.
pub fn expect_news() {
    IS_TOLD.store(true, Relaxed);
}

/// If the caller is in a handler, has an interrupt served as that returns. The last has left something to be done outside it.
pub fn interrupt_afterwards() {
    OWES_INTERRUPT.set(signals::in_handler());
}

/// Whether the calling handler can make a call without waiting for the one that it has interrupted.
pub fn may_call() -> bool {
    applies() && !pause::is_at_work() && !interrupts::is_interrupting()
}

/// A handler that is refused a page must show its stores, which it cannot beside a call that it cannot adjourn. A rank has no alarm to cede by.
fn may_ask_for_pages() -> bool {
    let is_between_calls = || !interrupts::is_interrupting() && !with_driver(|driver| driver.is_in_call());
    ordering::is_on()
        && runtime().welcome.job.mode == Mode::Threads
        && (may_call() || on_private_stack(is_between_calls))
}

/// Whether the handler would return with a page to a call that waits. Neither a checkpoint nor an exit could have that ceded.
fn would_wait_with_pages() -> bool {
    let would =
        |it: &mut Driver| it.worker().has_exclusive_pages() && (it.is_in_call() || it.has_set_aside());
    on_private_stack(|| with_driver(would))
}

fn applies() -> bool {
    UNBLOCK_INTERRUPTS.get().is_some() && IS_INTERRUPTIBLE.get() && joined() && !is_child_of_vfork()
}

/// Runs a call that passes stores on, and the showing before it. If it `may_wait` for another worker, handlers run then.
pub(super) fn around_call<T>(may_wait: bool, call: impl FnOnce() -> T) -> T {
    putting_off(ordering::is_on() && IS_INTERRUPTIBLE.get(), || if may_wait { waiting(call) } else { call() })
}

/// Runs `work`, which may sleep until another worker has done something.
pub fn waiting<T>(work: impl FnOnce() -> T) -> T {
    let was = IS_WAITING.replace(true);
    pay();
    let result = work();
    IS_WAITING.set(was);
    pay();
    result
}

/// Runs one of the program's handlers, which may never return.
pub(super) fn run(handler: &dyn Fn()) {
    if !applies() {
        return handler();
    }
    let was_waiting = IS_WAITING.replace(false);
    pause::over_call(|is_over_call| {
        let call = is_over_call.then(|| on_private_stack(|| with_driver(|it| it.current_call()))).flatten();
        UNBLOCK_INTERRUPTS.get().inspect(|unblock| unblock());
        if !ordering::is_on() && IS_TOLD.swap(false, Relaxed) {
            interrupts::serve_soon();
        }
        serve_interrupts();
        if may_ask_for_pages() {
            exempt::end_for_handler();
        }
        SURROUND.get().map_or_else(handler, |surround| surround(handler));
        IS_WAITING.set(was_waiting);
        // It may have forked.
        if joined() {
            if OWES_INTERRUPT.take() {
                interrupts::serve_soon();
            }
            pass_on_soon(was_waiting);
            call.inspect(|&call| _ = on_private_stack(move || with_driver(|driver| driver.take_up(call))));
            if is_over_call {
                // Its owner may be about to sleep for an answer that has been taken.
                runtime().news().wake();
            }
        }
    });
}

/// For a thread that has left its handlers by a jump, and so the short call or the join beneath them too. It would count as busy for good,
/// and neither show its stores in passing nor pause. A longer wait may not be left so, and stays as if the handler were still running.
pub(super) fn after_jump() {
    if !pause::was_interrupted() {
        return;
    }
    if with_driver(|driver| driver.may_leave_call()) {
        super::call(Call::Alive(runtime().welcome.worker)).expect("it is never refused");
    }
    if with_driver(|driver| !driver.is_in_call() && !driver.has_set_aside()) {
        pause::forget_interrupted();
    }
}

/// For a timer's handler that has interrupted one of the program's: passes that one's stores on, and shows it the news.
pub fn catch_up() {
    if may_call() {
        pass_on();
        interrupts::serve_soon();
    }
}

fn pass_on_soon(is_waiting: bool) {
    let is_needed = if ordering::is_on() { is_waiting } else { PUBLISHES.load(Relaxed) };
    if !is_needed {
        // The thread runs on, and shows them as it does its own.
        alarm::clear();
        return;
    }
    // After a restart the clock may be another machine's.
    let rest =
        REST_ENDS.load(Relaxed).checked_sub(Mark::clock()).filter(|&it| it <= LONGEST_REST_NANOSECONDS);
    let rest = rest.unwrap_or(0);
    if runtime().welcome.job.mode != Mode::Threads {
        // A rank has no signal for an alarm, so it rests only in a storm. What that leaves goes with its next handler or call.
        let skipped = if rest == 0 { 0 } else { RESTS_SKIPPED.load(Relaxed).saturating_add(1) };
        RESTS_SKIPPED.store(skipped, Relaxed);
        if skipped <= MAX_RESTS_SKIPPED && may_call() {
            pass_on();
        }
    } else if !may_call() {
        alarm::set(Duration::from_nanos(rest.max(SHORTEST_REST_NANOSECONDS)));
    } else if rest == 0 || would_wait_with_pages() || !alarm::set(Duration::from_nanos(rest)) {
        alarm::clear();
        pass_on();
    }
}

/// Passes on what is owed, so that the alarm disturbs no later wait.
fn pay() {
    if alarm::is_owed() && may_call() && alarm::clear() {
        pass_on();
    }
}

pub(super) fn pass_on() {
    let began = Mark::clock();
    // A handler that interrupts this leaves its stores to the alarm.
    REST_ENDS.store(began + LONGEST_REST_NANOSECONDS, Relaxed);
    if ordering::is_on() {
        ordering::show();
    } else {
        super::call(Call::PublishAroundSections).expect("a publication is never refused");
        interrupts::send();
    }
    let now = Mark::clock();
    let rest = REST_PER_SHOWING * now.saturating_sub(began);
    REST_ENDS.store(now + rest.clamp(SHORTEST_REST_NANOSECONDS, LONGEST_REST_NANOSECONDS), Relaxed);
}
