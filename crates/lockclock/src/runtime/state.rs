//! What a process has once it is a worker, and the turns that its threads take with that.

use super::asked_stack;
use super::driver::Driver;
use super::fatal::fatal;
use super::inside::{INTERRUPT, privately};
use super::space::{self, overlaps_shared};
use lockclock_memory::Image;
use lockclock_protocol::job::{Mode, Welcome};
use lockclock_sys::channel::Line;
use lockclock_sys::futex::Event;
use lockclock_sys::pinning::Offer;
use lockclock_sys::stack::{self, Stack};
use rustix::process::getpid;
use std::cell::Cell;
use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

/// libc runs a thread's destructors up to this far above the shared part of its stack, into which calls then grow.
const SHARED_FRAMES_REACH: usize = 16 << 10;

pub(super) struct Runtime {
    pub welcome: Welcome,
    pub driver: Mutex<Driver>,
    /// What a call sleeps on.
    pub news: AtomicPtr<Event>,
    pub offer: AtomicPtr<Offer>,
    /// The image's [words of the clock](Image::clock_words), which are used without the driver.
    pub clock_words: AtomicPtr<lockclock_memory::ClockWords>,
    /// For calls made on a shared stack.
    pub stack: Stack,
    /// Tells the worker from a child of `vfork`, which has the same memory.
    pub process: AtomicI32,
}

impl Runtime {
    pub fn news(&self) -> &'static Event {
        // SAFETY: it is a line's, which is never unmapped.
        unsafe { &*self.news.load(Relaxed) }
    }

    pub fn offer(&self) -> &'static Offer {
        // SAFETY: likewise.
        unsafe { &*self.offer.load(Relaxed) }
    }

    /// Says that this is now another process, with another line and image.
    pub fn move_to(&self, line: &Line, image: &dyn Image) {
        self.clock_words.store(std::ptr::from_ref(image.clock_words()).cast_mut(), Relaxed);
        self.news.store(std::ptr::from_ref(line.news()).cast_mut(), Relaxed);
        self.offer.store(std::ptr::from_ref(line.offer()).cast_mut(), Relaxed);
        self.process.store(getpid().as_raw_pid(), Relaxed);
    }
}

pub(super) static RUNTIME: OnceLock<Runtime> = OnceLock::new();
static FORKED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Whether this thread has the driver, and so could not serve a fault of its own.
    static DRIVING: Cell<bool> = const { Cell::new(false) };
    /// Whether this thread is one of the runtime's, whose fault would have to wait for the program's call to end.
    static IS_RUNTIMES: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread could serve a fault now. If not, it is running code that uses no shared memory.
pub fn may_fault() -> bool {
    !DRIVING.get() && !IS_RUNTIMES.get()
}

/// Whether this thread has the driver. It is then inside the runtime, and on a private stack.
pub(crate) fn is_driving() -> bool {
    DRIVING.get()
}

/// Says that the calling thread will never touch shared memory.
pub fn forbid_faults() {
    IS_RUNTIMES.set(true);
}

/// Whether this process is a worker. Until it is, the runtime leaves it entirely alone.
pub fn joined() -> bool {
    RUNTIME.get().is_some() && !FORKED.load(Relaxed)
}

/// Whether this process has the memory of a worker, or of a rank's child of `fork`, but is not that process.
pub(super) fn is_child_of_vfork() -> bool {
    keeps_faults()
        && RUNTIME.get().is_some_and(|runtime| getpid().as_raw_pid() != runtime.process.load(Relaxed))
}

/// Whether the signals of faults must stay the runtime's, and unblocked. They must in a rank's child too, whose atomic
/// instructions still trap.
pub fn keeps_faults() -> bool {
    joined() || RUNTIME.get().is_some_and(|runtime| runtime.welcome.job.mode != Mode::Threads)
}

/// For a process that has joined the job, or has a thread that is joining it.
pub(super) fn runtime() -> &'static Runtime {
    if FORKED.load(Relaxed) {
        fatal(format_args!("a child made by fork is no part of the job, and cannot use its shared memory"));
    }
    RUNTIME.get().unwrap_or_else(|| privately(|| RUNTIME.wait()))
}

/// Runs in a child made by `fork`.
pub(super) extern "C" fn disown() {
    FORKED.store(true, Relaxed);
    RUNTIME.get().inspect(|runtime| runtime.process.store(getpid().as_raw_pid(), Relaxed));
    // What came while the thread was in the runtime is for the parent to serve.
    INTERRUPT.set(None);
    space::clear();
}

/// Runs `work` on a stack that is not shared, and has room: the caller's own, if that will do.
pub fn on_private_stack<T>(work: impl FnOnce() -> T) -> T {
    let spare = asked_stack::spare();
    if spare.is_none() && !overlaps_shared(stack::pointer() - SHARED_FRAMES_REACH, SHARED_FRAMES_REACH) {
        return work();
    }
    on_other_stack(spare, work)
}

fn on_other_stack<T>(spare: Option<Range<usize>>, work: impl FnOnce() -> T) -> T {
    // The two black boxes keep the compiler from using the closure and its result where they lie.
    let work = || black_box(black_box(work)());
    if let Some(spare) = spare {
        // SAFETY: it has just been given.
        return unsafe { asked_stack::run_on_spare(spare, work) };
    }
    // SAFETY: only the one user thread can have a shared stack, and it is on that stack, not on ours.
    // Panics abort wherever stacks are shared.
    unsafe { runtime().stack.run(work) }
}

pub(super) fn with_driver<T>(work: impl FnOnce(&mut Driver) -> T) -> T {
    let driver = &runtime().driver;
    privately(|| {
        DRIVING.set(true);
        let mut driver = super::closure::take(driver);
        let result = work(&mut driver);
        driver.show_stores();
        drop(driver);
        DRIVING.set(false);
        result
    })
}
