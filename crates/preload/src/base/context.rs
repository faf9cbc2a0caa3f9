//! Which worker this process is, and whose code the calling thread is running.

use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Consistency;
use std::cell::{Cell, RefCell};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

pub const MAIN: WorkerId = WorkerId(0);
/// Whether this process is a worker of a threads program.
pub static ACTIVE: Flag = Flag::new();
/// Whether the program has ever had a thread besides `main`.
pub static THREADED: Flag = Flag::new();

thread_local! {
    pub static IS_PROGRAMS: Cell<bool> = const { Cell::new(false) };
    pub static IS_DEPUTY: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller is a threads program's own code, or a library working for it.
pub fn in_program() -> bool {
    ACTIVE.get() && IS_PROGRAMS.get() && !runtime::inside()
}

pub fn me() -> WorkerId {
    runtime::welcome().worker
}

/// Whether the job is to answer as one process would. Under any other, the program was written for this memory model.
pub fn is_posix() -> bool {
    let job = &runtime::welcome().job;
    job.consistency == Consistency::Release && !job.outlives_workers()
}

pub fn is_alone() -> bool {
    !THREADED.get()
}

/// State of the program's thread, which begins as its type's default. Its signal handlers wait while it is in use.
pub struct Solo<T>(RefCell<Option<T>>);

// SAFETY: only the program's thread uses it, and the process's first thread once that one has ended.
unsafe impl<T> Sync for Solo<T> {}

impl<T: Default> Solo<T> {
    pub const fn new() -> Self {
        Self(RefCell::new(None))
    }

    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        runtime::privately(|| work(self.0.borrow_mut().get_or_insert_default()))
    }

    /// The same, unless the caller has interrupted such a use.
    pub fn unless_in_use<R>(&self, work: impl FnOnce(&mut T) -> R) -> Option<R> {
        runtime::privately(|| Some(work(self.0.try_borrow_mut().ok()?.get_or_insert_default())))
    }
}

/// State that any thread of the process may use. Signal handlers wait for it too.
pub struct ProcessWide<T>(Mutex<T>);

impl<T> ProcessWide<T> {
    pub const fn new(state: T) -> Self {
        Self(Mutex::new(state))
    }

    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        runtime::privately(|| work(&mut self.0.lock().expect("never poisoned")))
    }
}

/// Something that is so of this process, or not. Any thread or handler may ask, but the answer orders no other access.
#[repr(transparent)]
pub struct Flag(AtomicBool);

impl Flag {
    pub const fn new() -> Self {
        Self(AtomicBool::new(false))
    }

    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: bool) {
        self.0.store(value, Relaxed);
    }

    pub fn replace(&self, value: bool) -> bool {
        self.0.swap(value, Relaxed)
    }

    /// Runs `work` with it set, and then puts it back as it was.
    pub fn during<R>(&self, work: impl FnOnce() -> R) -> R {
        let before = self.replace(true);
        let result = work();
        self.set(before);
        result
    }
}

/// Whether the calling thread is a deputy, which does other workers' RPCs.
pub fn is_deputy() -> bool {
    IS_DEPUTY.get()
}

pub static IS_RANK: AtomicBool = AtomicBool::new(false);

/// Whether this process is a rank in a job that restarts.
pub fn is_rank() -> bool {
    IS_RANK.load(SeqCst)
}

pub static IS_CHILD: Flag = Flag::new();

/// Whether this process is a worker's child, between `fork` and `exec`.
pub fn is_child() -> bool {
    IS_CHILD.get()
}
