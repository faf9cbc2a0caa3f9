//! The thread's [posted updates](lockclock_protocol::posted): when one may be posted, and when the log must be settled.
//!
//! Only an OpenMP program's threads post, since all its atomics have one lock. They do so outside sections and handlers, and not in a strict job.

mod notices;
mod own_thread;
mod pen;
mod reading;
pub mod sections;

pub use notices::{begin_first_section, commons, is_taken, note_poller};
pub use own_thread::{OwnThread, rounding, run};
pub use pen::__lockclock_post_quickly;

use super::{kept, off_shared_stack, runs, ticks};
use crate::base::context::{ACTIVE, Flag, IS_PROGRAMS, MAIN, Solo, me};
use crate::base::{image, layout, single_thread};
use crate::{heap, synchronisation};
use lockclock::runtime::{self, Deadline, withheld};
use lockclock_marking::note;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::call::{Access, Call};
use lockclock_protocol::posted::{self, Delay, Log, Update};
use lockclock_protocol::{Limits, LockId};
use lockclock_sys::clock;
use std::ffi::CStr;
use std::time::Duration;

/// A log that its own thread's accesses end sooner than this has not paid.
const SHORT_LIFE: Duration = Duration::from_millis(10);
/// After so many of those, a thread posts no atomics until its team's next barrier. They are then made in [runs].
const MOST_SHORT_LIVES: u8 = 4;
/// More than the runtime's frames take of the program's stack.
const RUNTIMES_FRAMES: usize = 4 * PAGE_SIZE;

/// Whether the log has anything. Every atomic load, call and system call asks.
static HAS_LOG: Flag = Flag::new();
/// Whether the services are passing on what must come before it. Their own calls do not settle it.
static IS_PASSING_ON: Flag = Flag::new();
/// Whether the program may ask which exceptions a thread's arithmetic has raised. A posted update raises none.
static TESTS_EXCEPTIONS: Flag = Flag::new();
static STATE: Solo<State> = Solo::new();

struct State {
    log: Log,
    /// The updates of the additive section that is open, if one is. It cannot be settled halfway.
    section: Log,
    /// That section, if it is a merge.
    merge: Option<sections::Merge>,
    /// Whether the pen's updates are that one's.
    is_pen_sections: bool,
    delay: Delay,
    short_lives: u8,
}

impl Default for State {
    fn default() -> Self {
        let limits = runtime::welcome().job.limits;
        let (log, section) = (Log::new(limits), Log::new(Limits { posted_bytes: usize::MAX, ..limits }));
        Self { log, section, merge: None, is_pen_sections: false, delay: Delay::default(), short_lives: 0 }
    }
}

impl State {
    /// Has the pen take the next updates of this page, if they need nothing else. A handler may have interrupted the pen.
    fn open_pen(&mut self, page: Page, is_sections: bool) {
        if !runtime::in_handler() && rounding().is_some() {
            if std::mem::replace(&mut self.is_pen_sections, is_sections) != is_sections {
                pen::forget_pages();
            }
            pen::open(page, is_sections);
        }
    }
}

/// The state, with all that the pen has taken.
fn with_state<R>(work: impl FnOnce(&mut State) -> R) -> R {
    STATE.with(|state| {
        pen::drain(if state.is_pen_sections { &mut state.section } else { &mut state.log });
        work(state)
    })
}

/// Posts an atomic update, unless it must be made now. `stack` is the program's stack pointer.
#[inline(always)]
pub fn post(update: &Update, stack: usize) -> bool {
    let is_aligned = update.address.0.is_multiple_of(update.kind.bytes() as u64);
    let page = update.address.page();
    let post_freely = |state: &mut State| {
        let is_free = !state.log.is_full() && state.log.takes_freely(page);
        if is_free {
            state.log.post(update);
            state.open_pen(page, false);
        }
        is_free
    };
    is_aligned && (has_log() && with_state(post_freely) || post_slowly(*update, stack))
}

#[inline(always)]
fn has_log() -> bool {
    HAS_LOG.get() && IS_PROGRAMS.get()
}

#[inline(never)]
fn post_slowly(update: Update, stack: usize) -> bool {
    let word = update.address.0 as usize;
    if !ACTIVE.get() || !runs::have_one_lock() || !super::is_contested(word) {
        return false;
    }
    off_shared_stack(move || {
        let is_shy = with_state(|state| state.short_lives >= MOST_SHORT_LIVES);
        let page = update.address.page();
        if is_shy || !may_post() {
            return false;
        }
        let (is_polled, has_polled_word) = notices::polled(update.address);
        if is_polled || !make_ready() {
            return false;
        }
        // No interrupt may settle the log in between.
        runtime::privately(|| {
            withhold(page, stack).then(|| {
                with_state(|state| {
                    state.log.post(&update);
                    if has_polled_word {
                        state.log.attend(page);
                    }
                });
                withheld::amend(page, |bytes| update.apply_to(bytes));
                note_log();
            })
        })
        .is_some()
    })
}

/// Notes whether the executable tests for exceptions, or a library that posts. Others, such as NumPy, test only their own arithmetic.
/// The wrapper leaves a note where code reads the flags by itself.
pub fn note_libraries() {
    const TESTS: [&CStr; 6] = [
        c"fegetenv",
        c"feholdexcept",
        c"fetestexcept",
        c"fegetexceptflag",
        c"__ieee_exceptions_MOD_ieee_get_flag",
        c"__ieee_exceptions_MOD_ieee_get_status",
    ];
    let is_such = |(index, file): (usize, &image::Object)| {
        let has_note =
            || note::in_segments(file.notes(), note::TESTS_EXCEPTIONS).is_some_and(|it| !it.is_empty());
        (index == 0 || file.imports(c"__lockclock_post") || file.imports(c"__lockclock_post_word"))
            && TESTS.iter().any(|name| file.imports(name))
            || has_note()
    };
    runtime::privately(|| {
        let files = image::objects();
        TESTS_EXCEPTIONS.set(files.iter().enumerate().any(is_such));
        reading::ARE_POSSIBLE.set(files.iter().any(|file| file.imports(c"__lockclock_post_judge")));
    });
}

/// For a thread that is about to publish, and to take a lock whose sections others might post. Tells whether that is its first time.
pub fn before_first_section(name: LockId) -> bool {
    let is_first = notices::is_first_section(name);
    if is_first {
        reading::close(name);
        run(commons().names.before_first_section(name, &mut OwnThread));
    }
    is_first
}

/// Whether a thread that has company may post now.
fn may_post() -> bool {
    let is_free = || kept::has_one() || runtime::inspect(|worker| worker.held().next().is_none());
    // Between regions `main` may become single at any unlock.
    (me() != MAIN || single_thread::is_leading())
        && !TESTS_EXCEPTIONS.get()
        && ticks::are_running()
        && !runtime::in_handler()
        && !runtime::ordering::has_begun()
        && (HAS_LOG.get() || is_free())
}

/// Does what must come before an update is added to the log. False if it cannot be after all.
fn make_ready() -> bool {
    kept::give_up();
    if with_state(|state| state.log.is_full()) {
        settle();
    }
    if !HAS_LOG.get() {
        // The log may be settled where no service can be called.
        synchronisation::before_joining_run();
        return may_post();
    }
    true
}

/// The thread could not run without the pages of its present frames.
fn withhold(page: Page, stack: usize) -> bool {
    let start = page.start().0 as usize;
    let has_frames = (stack.saturating_sub(RUNTIMES_FRAMES)..=stack).contains(&start);
    withheld::on_fault(serve_fault);
    !has_frames && !layout::VIEWS.contains(&start) && withheld::add(page)
}

fn note_log() {
    if !HAS_LOG.replace(true) {
        with_state(|state| state.delay = Delay::new(clock::now()));
    }
}

/// The log, for a caller that holds the program's handlers off until that is empty.
pub fn take_log() -> Log {
    with_state(|state| {
        HAS_LOG.set(false);
        pen::forget_pages();
        std::mem::replace(&mut state.log, Log::new(runtime::welcome().job.limits))
    })
}

/// Keeps the memory of one that has been emptied.
pub fn return_log(log: Log) {
    assert!(log.is_empty() && !HAS_LOG.get(), "nothing is posted while the log is away");
    with_state(|state| state.log = log);
}

/// To be told of each barrier of the thread's team, after which it has another chance to make its logs pay.
pub fn before_barrier() {
    if has_log() {
        note_rest();
    }
    with_state(|state| state.short_lives = state.short_lives.min(MOST_SHORT_LIVES - 1));
}

/// Whether the log, which [`take_log`] has given, must be applied without waiting for a barrier.
pub fn is_due(log: &Log) -> bool {
    has_waited_enough() || is_wanted(log)
}

/// The same for one that waits for a round, and has done so since the thread had computed for that long.
pub fn is_due_at_round(log: &Log, computed: Duration) -> bool {
    let may_be_awaited = notices::has_poller() || !notices::polled_words().is_empty();
    may_be_awaited && has_waited_enough()
        || note_rest().has_outlasted(clock::now(), computed)
        || is_wanted(log)
}

fn is_wanted(log: &Log) -> bool {
    notices::polled_words().iter().any(|&word| log.updates(word)) || log.names().any(is_taken)
}

/// Frees the memory that the logs keep for later updates.
pub fn shrink() {
    with_state(|State { log, section, .. }| [log, section].into_iter().for_each(Log::shrink));
}

/// Tells the log's delay how much the thread has written, and gives it.
fn note_rest() -> Delay {
    let rest = ticks::least_rest();
    with_state(|state| {
        state.delay.note_rest(rest);
        state.delay
    })
}

fn has_waited_enough() -> bool {
    note_rest().is_over(clock::now(), runtime::welcome().job.places(), notices::has_poller())
}

/// Applies the log, if the caller is the program's thread and has one. That calls no service.
#[inline]
pub fn settle() {
    #[cold]
    fn apply() {
        if !runtime::inside() {
            heap::before(&Call::Publish);
        }
        // A tick may have come first.
        let mut log = take_log();
        if !log.is_empty() {
            run(posted::settle(&mut log, commons(), &mut OwnThread));
        }
        return_log(log);
    }
    if has_log() {
        off_shared_stack(apply);
    }
}

/// The same where services may be called, so that what the thread has printed or written comes first.
pub fn settle_in_order() {
    if has_log() && !IS_PASSING_ON.get() {
        off_shared_stack(|| IS_PASSING_ON.during(synchronisation::before_joining_run));
        settle();
    }
}

fn note_short_life() {
    with_state(|state| {
        let is_short = state.delay.age(clock::now()) < SHORT_LIFE;
        state.short_lives = if is_short { state.short_lives.saturating_add(1) } else { 0 };
    });
}

/// To be told of each atomic load of a thread's, before it is made.
#[inline(always)]
pub fn before_load(word: usize) {
    #[cold]
    fn look(word: usize) {
        if super::is_worker() && runtime::is_shared(word) {
            if HAS_LOG.get() {
                note_short_life();
                settle_in_order();
            }
            notices::sample(word);
        }
    }
    if HAS_LOG.get() || notices::wants_sample() {
        look(word);
    }
}

/// To be told of each system call. The thread may be about to wait, or to tell another something.
pub fn before_system_call() {
    notices::ask_for_sample();
    if !IS_PASSING_ON.get() {
        settle();
    }
}

/// To be told of each tick that finds the thread in the program's code.
pub fn tick() {
    notices::ask_for_sample();
    if has_log() {
        let polled = notices::polled_words();
        let (is_polled, names) = with_state(|State { log, .. }| {
            (polled.iter().any(|&word| log.updates(word)), Vec::from_iter(log.names()))
        });
        if has_waited_enough() || is_polled || names.into_iter().any(is_taken) {
            settle_in_order();
        }
    }
}

/// To be told of each block that the program frees. Its next user must not get the updates.
pub fn before_free(block: usize) {
    if has_log()
        && let Some(range) = heap::block_around(block)
    {
        let pages = Address(range.start as u64).page()..Address(range.end as u64 - 1).page().next();
        if with_state(|state| state.log.has_any(&pages)) {
            settle();
        }
    }
}

fn serve_fault(page: Page, access: Access) {
    if !IS_PROGRAMS.get() {
        // A library's own thread waits until the program's has settled.
        Deadline::after(Duration::from_millis(1)).sleep();
    } else if access == Access::Write {
        note_short_life();
        settle();
    } else {
        runtime::privately(|| {
            let runs = with_state(|state| state.log.show(page));
            pen::forget_pages();
            withheld::show(page, |bytes| own_thread::replay(&runs, bytes));
        });
    }
}
