//! Interrupts, by which one worker makes all the others give up their stale pages while their programs run.
//!
//! A worker otherwise hears of stale pages only when it synchronises, and a plain load does not. An interrupt that
//! comes while the thread is in the runtime is served as it leaves, so the program takes no step in between.

use super::inside::{INTERRUPT, IS_INTERRUPTIBLE, as_one_stay};
use super::state::{forbid_faults, joined, on_private_stack, runtime, with_driver};
use super::{exempt, holding_handlers, mail, own_time, pause, privately, turns};
use lockclock_memory::PageMap;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Mode;
use lockclock_protocol::request::Request;
use lockclock_protocol::wire::Interruption;
use lockclock_sys::channel::Interrupt;
use lockclock_sys::futex::Deadline;
use rustix::process::getpid;
use rustix::thread::gettid;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst, compiler_fence};
use std::time::Duration;

/// How soon a stand-in looks again whether another thread's call has ended: at first, and at the latest.
const FIRST_LOOK: Duration = Duration::from_micros(50);
const LAST_LOOK: Duration = Duration::from_millis(10);

static SERVE: OnceLock<fn()> = OnceLock::new();
static ON_REMINDER: OnceLock<fn(bool)> = OnceLock::new();
static ON_EXEC: OnceLock<fn(bool)> = OnceLock::new();
static ARE_IGNORED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_HOLDING: Cell<bool> = const { Cell::new(false) };
    static IS_EXCHANGING: Cell<bool> = const { Cell::new(false) };
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
    static IS_SERVING: Cell<bool> = const { Cell::new(false) };
    /// The number of the interrupt after which this thread last gave up the stale pages, though it does not take the signal.
    static CAUGHT_UP: Cell<Option<(&'static Interrupt, u32)>> = const { Cell::new(None) };
}

/// Has the calling thread run `serve` for each interrupt. Its handler of the signal must be in place, and call [`handle`].
pub fn accept(serve: fn()) {
    SERVE.get_or_init(|| serve);
    IS_INTERRUPTIBLE.set(true);
    on_private_stack(|| with_driver(|driver| driver.interrupt().accept()));
    handle();
}

/// For a rank's thread that has accepted them, and is ending.
pub fn leave_to_first_thread() {
    with_driver(|driver| driver.interrupt().leave_to_first_thread());
    handle();
}

/// The number of the latest.
pub fn latest() -> u32 {
    on_private_stack(|| with_driver(|driver| driver.interrupt().latest()))
}

/// Sends the signal once more, if another handler may have taken it.
pub fn signal_again() {
    with_driver(|driver| driver.interrupt().signal_again());
}

/// For a thread of the runtime's in a rank that has several. It gives up the stale pages for all of them, since only one takes
/// the signal. No other thread ever finds its call in progress.
pub fn stand_in() -> ! {
    forbid_faults();
    let interrupt = with_driver(|driver| driver.interrupt());
    loop {
        let ticket = interrupt.ticket();
        refresh_for_all();
        ticket.wait(None);
    }
}

/// Gives up a rank's stale pages, even while another of its threads waits for a lock or at a barrier.
fn refresh_for_all() {
    let mut rest = FIRST_LOOK;
    while !with_driver(|driver| driver.serve_for_others(Call::Alive(runtime().welcome.worker))) {
        Deadline::after(rest).sleep();
        rest = LAST_LOOK.min(2 * rest);
    }
}

/// Says whether the rank has such a thread, for which the senders of interrupts then wait. Gives what was said before.
pub fn set_stand_in(has_one: bool) -> bool {
    with_driver(|driver| driver.interrupt().set_stand_in(has_one))
}

/// Has `ignore` called with true before any thread of the rank's calls `exec`, and with false if that has failed.
pub fn on_exec(ignore: fn(bool)) {
    ON_EXEC.get_or_init(|| ignore);
}

/// Calls that, unless this is a child. Tells whether it has.
pub(crate) fn ignore_for_exec(begins: bool) -> bool {
    let is_rank = || joined() && getpid().as_raw_pid() == runtime().process.load(SeqCst);
    ON_EXEC.get().filter(|_| is_rank()).inspect(|ignore| ignore(begins)).is_some()
}

/// Says whether the signal is ignored. The thread that would take it then loads as the others do.
pub fn set_ignored(are_ignored: bool) {
    ARE_IGNORED.store(are_ignored, SeqCst);
}

/// For the signal's handler.
pub fn handle() {
    INTERRUPT.set(Some(take_chance));
    take_chance();
    ON_REMINDER.get().inspect(|give_way| give_way(false));
}

/// Has `give_way` run after each of those signals, since a reminder that a page is wanted comes in the same way. It is told whether the
/// thread is standing still, and must then cede.
pub(super) fn on_reminder(give_way: fn(bool)) {
    // An interrupt may call this too, and would wait for ever for a cell that its own thread is filling.
    privately(|| ON_REMINDER.get_or_init(|| give_way));
}

/// Serves an interrupt that nobody has sent, now or as the thread leaves the runtime.
pub fn serve_soon() {
    IS_WANTED.set(true);
    handle();
}

/// Runs `work`, which shows the program nothing that another's hold hides, and only then stands still for any. So workers that
/// queue for one word's lock do not each wait for the whole publication of the one before.
pub fn after<T>(work: impl FnOnce() -> T) -> T {
    let was = IS_SERVING.replace(true);
    compiler_fence(SeqCst);
    let result = work();
    IS_SERVING.set(was);
    take_chance();
    result
}

/// Runs `load` on pages that are fresh as of the latest interrupt, and while no other worker's hold is under way. `None` if one has begun
/// meanwhile. That can happen only to a rank's thread which does not take the signal.
pub fn between<T>(load: impl FnOnce() -> T) -> Option<T> {
    if IS_INTERRUPTIBLE.get() && !ARE_IGNORED.load(SeqCst) {
        return Some(load()).filter(|_| !ARE_IGNORED.load(SeqCst));
    }
    let is_latest = |&(interrupt, number): &(&Interrupt, u32)| interrupt.latest() == number;
    let (interrupt, number) = CAUGHT_UP.get().filter(is_latest).unwrap_or_else(catch_up);
    let value = load();
    is_latest(&(interrupt, number)).then_some(value)
}

#[cold]
fn catch_up() -> (&'static Interrupt, u32) {
    let interrupt = with_driver(|driver| driver.interrupt());
    let number = privately(|| interrupt.await_end_of_hold());
    refresh_for_all();
    CAUGHT_UP.set(Some((interrupt, number)));
    (interrupt, number)
}

/// For a rank's thread that is about to leave, and so reads no more. Its leaving may end the job, after which no call is answered.
pub(super) fn serve_no_more() {
    IS_SERVING.set(true);
    compiler_fence(SeqCst);
}

/// Whether the calling thread would serve one now. It does not while it serves another, nor once it has begun to leave.
pub fn are_served() -> bool {
    !IS_SERVING.get()
}

/// Returns when no other worker's program can take another step before it has served an interrupt.
pub fn send() {
    // A checkpoint has no mail in it.
    undisturbed(|| pause::forbidden(|| exchange(Interruption::Refresh)));
}

/// Runs `publish` while no other worker's program can take a step, so that each sees all of it or none. It must not wait for
/// anything that one of those programs holds. If the caller dies, they go on once that is announced.
pub fn holding_others(publish: impl FnOnce()) {
    holding_readers(|| None, publish);
}

/// The same, but if `pages` can tell which it will change, only the workers that may read those stand still.
pub(super) fn holding_readers(pages: impl FnOnce() -> Option<PageMap>, publish: impl FnOnce()) {
    unstoppably(|| {
        pause::forbidden(|| {
            let pages = pages();
            let has_readers = pages.as_ref().is_none_or(|pages| !pages.is_empty());
            if has_readers {
                exchange(Interruption::Hold(pages));
            }
            IS_HOLDING.set(true);
            exempt::during(publish);
            IS_HOLDING.set(false);
            if has_readers {
                mail::post(Request::Interrupt(Interruption::Resume));
            }
        })
    });
}

/// Whether the caller is within [`holding_others`] or [`send`]. A node would answer two interrupts of one worker's only once.
pub(super) fn is_interrupting() -> bool {
    IS_HOLDING.get() || IS_EXCHANGING.get()
}

fn exchange(kind: Interruption) {
    IS_EXCHANGING.set(true);
    compiler_fence(SeqCst);
    mail::post(Request::Interrupt(kind));
    mail::await_interrupted();
    compiler_fence(SeqCst);
    IS_EXCHANGING.set(false);
}

/// Has the program's handlers wait. In a threads program a process's first thread runs none of those, and must hear that the job has ended.
pub(super) fn undisturbed(work: impl FnOnce()) {
    let runs_none = runtime().welcome.job.mode == Mode::Threads && gettid() == getpid();
    if runs_none { work() } else { holding_handlers(work) }
}

/// The same while other workers stand still. A rank's exit must wait too.
fn unstoppably(work: impl FnOnce()) {
    if turns::enrol().is_some() { holding_handlers(|| turns::to_its_end(work)) } else { undisturbed(work) }
}

fn take_chance() {
    compiler_fence(SeqCst);
    while INTERRUPT.get().is_some() && !pause::is_at_work() && !IS_SERVING.get() {
        // A handler that ran half way through would find some pages fresh and others stale.
        undisturbed(|| own_time::uncounted(serve_one));
    }
}

fn serve_one() {
    if IS_SERVING.replace(true) {
        return;
    }
    INTERRUPT.set(None);
    pause::forbidden(|| {
        let interrupt = on_private_stack(|| with_driver(|driver| driver.interrupt()));
        if interrupt.take() | IS_WANTED.replace(false) {
            // Whoever it stands still for may be standing still for it.
            while !privately(|| interrupt.await_leave()) {
                ON_REMINDER.get().expect("only a worker whose stores are ordered has pages")(true);
            }
            // Its call may wait for another thread's, which a load must not hold up meanwhile.
            SERVE.get().inspect(|&serve| as_one_stay(serve));
        }
    });
    IS_SERVING.set(false);
    compiler_fence(SeqCst);
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;
    use std::arch::asm;
    use std::sync::atomic::AtomicI32;

    /// How long a child may take before it counts as hung.
    const HANG_SECONDS: u32 = 120;

    static STEPS_LEFT: AtomicI32 = AtomicI32::new(0);

    extern "C" fn after_instruction(_: i32) {
        if STEPS_LEFT.fetch_sub(1, SeqCst) == 0 && !pause::is_at_work() {
            on_reminder(drop);
        }
    }

    /// Has a child do that after so many instructions of the same call. False if that has fewer.
    fn interrupt_after(steps: i32) -> bool {
        let mut status = 0;
        // SAFETY: the child takes no lock that another thread could hold, and changes no flag but the one that traps each instruction.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                STEPS_LEFT.store(steps, SeqCst);
                libc::alarm(HANG_SECONDS);
                asm!("pushfq", "bts qword ptr [rsp], 8", "popfq");
                on_reminder(drop);
                asm!("pushfq", "btr qword ptr [rsp], 8", "popfq");
                libc::syscall(libc::SYS_exit_group, i32::from(STEPS_LEFT.load(SeqCst) >= 0));
            }
            assert!(child > 0 && libc::waitpid(child, &mut status, 0) == child);
        }
        assert!(libc::WIFEXITED(status), "signal {status} ended a child that was interrupted after {steps}");
        status == 0
    }

    #[test]
    fn an_interrupt_may_begin_to_order_stores_while_its_thread_does() {
        // SAFETY: no other test takes that signal.
        unsafe { libc::signal(libc::SIGTRAP, (after_instruction as *const ()).addr()) };
        assert!((0..).take_while(|&steps| interrupt_after(steps)).count() > 10);
    }
}
