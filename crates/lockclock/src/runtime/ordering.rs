//! Ordered stores: no other worker sees a store of this one's before those that came ahead of it, and none is torn.
//!
//! In unknown code a release store is a plain move. So once a strict job's thread has [begun](begin), a store goes to a private copy of its page, and
//! the copies are [shown](show) before each call, while all that may read those pages stand still. A worker has each page that it stores
//! to exclusively until then, and shows its stores early if another waits for one. If no other may read a page, the worker has it *alone*
//! and stores to it in the image. Whoever comes to read it stands still, and *presses* the worker to show its stores.
//!
//! Why it is safe. No other worker can see a store but after such a publication. Each has all the stores since the last. When the others
//! go on it is complete, and they first give up their stale pages. So what any worker sees of this one's stores is all of them up to some
//! point, and every worker sees the same.
//!
//! Nobody waits for ever for a page. Its holder runs the program or stands still, and a reminder reaches it. Or it waits for a page, and
//! its node refuses that if need be. Or else it has [stood aside](aside).
//!
//! A program that scatters its stores comes back to the pages that it has ceded, and would fault at nearly every store. So each page that
//! is *regained* earns room for more copies, and a *grace* in which neither the timer nor a reminder has the stores shown. That ends, since a
//! page is regained only once between two showings.

use super::driver::Driver;
use super::inside::{BENEATH_HANDLER, EXEMPTION, Exemption, IS_INTERRUPTIBLE, holding_handlers, is_exempt};
use super::state::{joined, may_fault, on_private_stack, runtime, with_driver};
use super::{exempt, interrupts, mail, pause};
use lockclock_protocol::call::{Call, Question};
use lockclock_sys::channel::Mark;
use lockclock_sys::warden::Standing;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

/// A worker with so many copies shows them at its next fault. Each takes two pages of memory.
const MOST_COPIES: usize = 1024;
/// It may have so many more for each page that it has regained, up to the second number. `--cache` allows none.
const COPIES_PER_REGAINED: usize = 4;
const MOST_SCATTERED_COPIES: usize = 65_536;
/// The grace for such a page, as a multiple of the time that its fault took.
const GRACE_PER_FAULT: u64 = 4;
/// A worker may keep a page that another wants for so many times as long as it last took to show its stores. Otherwise
/// two that store to one page would do little but pass it back and forth. That counts from its latest fault, up to the longest turn.
const TURN_PER_SHOWING: u64 = 2;
const SHORTEST_TURN_NANOSECONDS: u64 = 1_000_000;
const LONGEST_TURN_NANOSECONDS: u64 = 200_000_000;

static BEFORE_SHOWING: OnceLock<fn(bool)> = OnceLock::new();
static BEFORE_CEDING: OnceLock<fn()> = OnceLock::new();
static WHILE_SHOWING: OnceLock<fn()> = OnceLock::new();
static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);
/// Whether the image may have stores from before they were ordered.
static HAS_EARLIER: AtomicBool = AtomicBool::new(false);
/// How long the worker may keep its pages, when it got the first, and when that ends. The last is zero if it has none.
static TURN_NANOSECONDS: AtomicU64 = AtomicU64::new(0);
static TURN_BEGAN: AtomicU64 = AtomicU64::new(0);
static TURN_ENDS: AtomicU64 = AtomicU64::new(0);
static GRACE_ENDS: AtomicU64 = AtomicU64::new(0);
/// How many pages it had regained at its last fault.
static REGAINED: AtomicUsize = AtomicUsize::new(0);

/// A thread's general registers, with its place in the code.
pub(super) type Registers = [i64; 17];

thread_local! {
    static AT_LAST_FAULT: Cell<Registers> = const { Cell::new([0; _]) };
    static IS_WITHHOLDING: Cell<bool> = const { Cell::new(false) };
}

/// Orders this worker's stores from now on.
pub fn begin() {
    if !has_begun() {
        HAS_EARLIER.store(true, Relaxed);
        interrupts::on_reminder(|must| if must { show_at_all_costs() } else { give_way() });
        let begin = |driver: &mut Driver| {
            // An interrupt may have done so meanwhile.
            if !HAS_BEGUN.swap(true, Relaxed) {
                driver.expect_order();
                driver.keep_stores_private();
            }
        };
        on_private_stack(|| with_driver(begin));
    }
}

/// Whether that has been done.
pub fn has_begun() -> bool {
    HAS_BEGUN.load(Relaxed)
}

/// Whether they are ordered now.
pub fn is_on() -> bool {
    has_begun() && !IS_SUSPENDED.load(Relaxed)
}

/// Leaves them unordered until the worker's next barrier or thread, before which no other worker may run the program. Those then see
/// all of them, as after any barrier.
pub fn suspend() {
    if is_on() {
        undisturbed(|| {
            cede(false);
            with_driver(|driver| driver.stop_keeping_private());
            IS_SUSPENDED.store(true, Relaxed);
        });
    }
}

/// Ends that sooner. The next showing has all the stores that were made meanwhile.
pub fn resume() {
    if IS_SUSPENDED.load(Relaxed) {
        HAS_EARLIER.store(true, Relaxed);
        order_again();
    }
}

fn order_again() {
    undisturbed(|| {
        IS_SUSPENDED.store(false, Relaxed);
        with_driver(|driver| driver.keep_stores_private());
    });
}

fn undisturbed(work: impl FnOnce()) {
    on_private_stack(|| holding_handlers(|| pause::forbidden(work)));
}

/// Whether the worker has stores in private copies that it has not passed on. In a section, those are all its stores.
pub fn has_private_stores() -> bool {
    on_private_stack(|| with_driver(|driver| driver.has_private_stores()))
}

/// Shows all workers this one's stores, if those are ordered, and cedes their pages. A [handler](super::handlers) first adjourns the
/// wait that it has interrupted.
pub fn show() {
    if is_on() && !interrupts::is_interrupting() && !IS_WITHHOLDING.get() {
        // A handler that ran after the publication would store to a page that is about to be ceded.
        interrupts::undisturbed(show_and_cede);
    }
}

fn show_and_cede() {
    let may_be_anywhere = EXEMPTION.get() != Exemption::Runtime;
    // Only a publication drops copies, and stores that change nothing make them too.
    let is_due = || {
        with_driver(|driver| {
            let has_too_many = driver.worker().has_many_copies();
            !driver.is_in_call() && (has_too_many || HAS_EARLIER.load(Relaxed) || driver.has_private_stores())
        })
    };
    let pages = || (!HAS_EARLIER.swap(false, Relaxed)).then(|| with_driver(|it| it.privately_stored()));
    let accompany = || _ = WHILE_SHOWING.get().inspect(|send| withholding(send));
    let publish = || {
        super::call(Call::Show).expect("a publication is never refused");
        accompany();
    };
    on_private_stack(|| {
        exempt::during(|| {
            finish_fault();
            with_driver(|driver| driver.close_alone());
            let has_stores = |driver: &Driver| HAS_EARLIER.load(Relaxed) || driver.has_private_stores();
            if BENEATH_HANDLER.get() > 0 && with_driver(|driver| driver.is_in_call() && has_stores(driver)) {
                end_interrupted_call();
            }
            if is_due() || with_driver(|it| !it.is_in_call() && it.worker().has_exclusive_pages()) {
                BEFORE_CEDING.get().inspect(|send| withholding(send));
            }
            if is_due() {
                BEFORE_SHOWING.get().inspect(|send| withholding(|| send(may_be_anywhere)));
            }
            if is_due() {
                let began = Mark::clock();
                interrupts::holding_readers(pages, publish);
                let turn = TURN_PER_SHOWING * Mark::clock().saturating_sub(began);
                TURN_NANOSECONDS.store(turn.min(LONGEST_TURN_NANOSECONDS), Relaxed);
            } else {
                accompany();
            }
            cede(false);
        })
    });
}

/// For another thread of the worker's process: returns once the stores that the worker has made so far have been shown.
pub fn await_showing() {
    let turn = || (TURN_ENDS.load(Relaxed) != 0).then(|| TURN_BEGAN.load(Relaxed));
    let first = turn();
    while is_on() && (HAS_EARLIER.load(Relaxed) || first.is_some() && turn() == first) {
        std::thread::sleep(std::time::Duration::from_nanos(SHORTEST_TURN_NANOSECONDS));
    }
}

/// Has `send` pass on what must be out before any store is seen, since each could be a flag. It is told whether the thread may be
/// anywhere in the program, and not at a call or a system call.
pub fn before_showing(send: fn(bool)) {
    BEFORE_SHOWING.get_or_init(|| send);
}

/// The same for what the worker may have stored in its own bytes of shared pages. It may soon lack those, so `send` is run even if
/// there is nothing to show.
pub fn before_ceding(send: fn()) {
    BEFORE_CEDING.get_or_init(|| send);
}

/// Has `send` pass on what nobody may get without the stores, nor miss with them. They are published by then, and not yet seen.
/// It must wait for no program.
pub fn while_showing(send: fn()) {
    WHILE_SHOWING.get_or_init(|| send);
}

/// Whether this thread is [`withholding`] its stores.
pub fn is_withholding() -> bool {
    IS_WITHHOLDING.get()
}

/// Runs `send`, which passes on such a thing, with no store shown meanwhile. The worker keeps its pages, so `send` must not wait
/// for another's program until it has [stopped](stop_withholding) that.
pub fn withholding<T>(send: impl FnOnce() -> T) -> T {
    if !is_on() || !IS_INTERRUPTIBLE.get() {
        return send();
    }
    holding_handlers(|| {
        let was = IS_WITHHOLDING.replace(true);
        let result = exempt::during(send);
        IS_WITHHOLDING.set(was && IS_WITHHOLDING.get());
        result
    })
}

/// Shows the stores after all.
pub fn stop_withholding() {
    if IS_WITHHOLDING.replace(false) {
        show();
    }
}

fn show_at_all_costs() {
    IS_WITHHOLDING.set(false);
    show();
}

/// Shows this worker's stores, and then runs `work`, which may sleep until another worker has done something.
pub fn aside<T>(work: impl FnOnce() -> T) -> T {
    if !is_on() || !joined() || !may_fault() {
        return work();
    }
    exempt::during(|| {
        show();
        work()
    })
}

/// For a thread that will run no more of the program: it cedes its pages, whatever becomes of its stores, and takes no more.
pub fn retire() {
    if is_on() && !interrupts::is_interrupting() {
        EXEMPTION.set(Exemption::Runtime);
        on_private_stack(|| {
            finish_fault();
            cede(true);
        });
    }
}

/// As [`pause::settle`], and leaves the worker no page for which another could wait.
pub fn settle(is_settling: &mut impl FnMut(bool)) -> Standing {
    let standing = pause::settle(is_settling);
    IS_WITHHOLDING.set(false);
    if !with_driver(|driver| driver.worker().has_exclusive_pages()) {
        return standing;
    }
    show();
    pause::settle(is_settling)
}

/// A handler may have interrupted a call for which the worker keeps its pages, or that is to bring one.
fn finish_fault() {
    if with_driver(|driver| driver.is_in_passing_call()) {
        end_interrupted_call();
    }
}

fn end_interrupted_call() {
    super::call(Call::Alive(runtime().welcome.worker)).expect("it is never refused");
}

fn cede(is_retiring: bool) {
    TURN_ENDS.store(0, Relaxed);
    GRACE_ENDS.store(0, Relaxed);
    REGAINED.store(0, Relaxed);
    interrupts::undisturbed(|| {
        pause::forbidden(|| with_driver(|driver| driver.cede(is_retiring)).into_iter().for_each(mail::post))
    });
}

/// Shows this worker's stores if another waits for one of their pages, and its turn is over. A signal's handler may call it.
pub fn give_way() {
    let is_over = || (1..=Mark::clock()).contains(&TURN_ENDS.load(Relaxed));
    let may_show =
        is_on() && IS_INTERRUPTIBLE.get() && EXEMPTION.get() != Exemption::Runtime && !pause::is_busy();
    if may_show {
        let interrupt = on_private_stack(|| with_driver(|driver| driver.interrupt()));
        if interrupt.is_pressed() || interrupt.is_reminded() && !is_exempt() && is_over() && !has_grace() {
            show();
        }
    }
}

/// For a timer's handler: shows them, unless it has interrupted the runtime or another handler.
pub fn show_in_passing() {
    if is_in_program() && !has_grace() {
        show();
    }
}

/// Whether the worker has yet to make use of the pages that it has regained.
pub fn has_grace() -> bool {
    GRACE_ENDS.load(Relaxed) != 0 && Mark::clock() < GRACE_ENDS.load(Relaxed)
}

fn is_in_program() -> bool {
    is_on() && !is_exempt() && !pause::is_busy()
}

/// To be called before a fault is served. A thread whose registers have not changed has yet to use the page that it last got.
pub(super) fn before_fault(registers: Registers) {
    if is_on() && !is_exempt() && AT_LAST_FAULT.replace(registers) != registers {
        give_way();
    }
}

/// To be called afterwards, with the time when it began. The first page earns no grace, since the worker may have queued for it.
pub(super) fn after_fault(began: u64) {
    if !is_on() {
        return;
    }
    let (has_pages, regained) = with_driver(|it| (it.worker().has_exclusive_pages(), it.worker().regained()));
    let has_regained = REGAINED.swap(regained, Relaxed) < regained;
    let (now, is_first) = (Mark::clock(), TURN_ENDS.load(Relaxed) == 0);
    if is_first {
        TURN_BEGAN.store(now, Relaxed);
    }
    if has_pages {
        let ends = now + TURN_NANOSECONDS.load(Relaxed).max(SHORTEST_TURN_NANOSECONDS);
        TURN_ENDS.store(ends.min(TURN_BEGAN.load(Relaxed) + LONGEST_TURN_NANOSECONDS), Relaxed);
    }
    if has_regained && !is_first {
        let earned = GRACE_PER_FAULT * Mark::clock().saturating_sub(began);
        GRACE_ENDS.store(GRACE_ENDS.load(Relaxed).max(began) + earned, Relaxed);
    }
}

fn most_copies() -> usize {
    match runtime().welcome.job.cache {
        Some(_) => MOST_COPIES,
        None => (MOST_COPIES + COPIES_PER_REGAINED * REGAINED.load(Relaxed)).min(MOST_SCATTERED_COPIES),
    }
}

/// Has `make` make a call, after showing the worker's stores. Those that pass no store on, and wait for nobody, need nothing.
pub(super) fn around<T>(call: Call, make: impl FnOnce(Call) -> T) -> T {
    match call {
        Call::Ask(Question::Barrier(_) | Question::Spawn { .. }) if IS_SUSPENDED.load(Relaxed) => {
            exempt::during(|| {
                order_again();
                make(call)
            })
        }
        _ if !is_on() => make(call),
        Call::Alive(_) | Call::Stay => make(call),
        Call::Touch { .. } => {
            if with_driver(|driver| driver.worker().copies()) >= most_copies() {
                show();
            }
            make(call)
        }
        _ => aside(|| make(call)),
    }
}
