//! Threads mode: an unmodified POSIX threads program, each of whose threads is a worker process.
//!
//! Every worker loads the same program at the same addresses. [`start`] shares its globals and the heap, and
//! runs `main`, or a thread's routine, in a second thread of the process: the *program's thread*. The first
//! thread only waits for it. All that the program does is then seen in one of three ways: as a fault, as a
//! call of one of our stand-ins, or as a system call in the [`trap`].

pub(crate) mod atomics;
mod children;
mod commons;
mod exit;
mod fortran;
mod handles;
pub(crate) mod heap;
mod image;
mod join;
mod keys;
mod layout;
mod libraries;
mod lifecycle;
mod mappings;
mod once;
mod output;
mod plots;
mod private_guard;
mod program;
mod random;
mod remote;
pub mod restart;
pub(crate) mod serial;
mod signals;
pub(crate) mod solitude;
mod stack;
mod stalled;
mod start;
pub(crate) mod streams;
mod surroundings;
mod trampolines;
mod trap;

pub(crate) use libraries::reach;
pub(crate) use lifecycle::spawn;
pub(crate) use stack::{is_still_private, thread_local_pages};
pub(crate) use stalled::{is_stalled, revive};
pub(crate) use surroundings::machines;

use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::Ending;
use std::cell::{Cell, RefCell};
use std::fmt::Arguments;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub(crate) const MAIN: WorkerId = WorkerId(0);

/// Whether this process is a worker of a threads program.
static ACTIVE: AtomicBool = AtomicBool::new(false);
/// Whether the program has ever had a thread besides `main`.
static THREADED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_PROGRAMS: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller is a threads program's own code, or a library working for it.
pub(crate) fn in_program() -> bool {
    ACTIVE.load(Relaxed) && IS_PROGRAMS.get() && !runtime::inside()
}

/// Hands a call on to libc's own function, unless it was made [`in_program`].
macro_rules! program_or_libc {
    ($name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?) => {
        if !$crate::threads::in_program() {
            #[allow(unused_unsafe)]
            // SAFETY: our caller has promised what libc's function asks.
            return unsafe { lockclock::next!(fn $name($($type),*) $(-> $result)?)($($argument),*) };
        }
    };
}
use program_or_libc;

fn me() -> WorkerId {
    runtime::welcome().worker
}

fn is_alone() -> bool {
    !THREADED.load(Relaxed)
}

/// To be told of each call that the program's synchronisation makes, before it is made.
pub(crate) fn before(call: &Call) {
    if in_program() {
        atomics::kept::give_up_for(call);
        output::before(call);
        heap::before(call);
        streams::discard_all();
        atomics::spinning::note_progress();
    }
}

/// Ends the job, because the program has asked for something that cannot work.
pub(crate) fn stop(reason: Arguments) -> ! {
    let reason = Some(format!("{} {reason}", runtime::welcome().job.name_of(me())));
    output::flush_own();
    let _ = runtime::call(Call::Ask(Question::End { status: Ending::FAILED, reason }));
    unreachable!("the end of the job is never answered")
}

/// State of the program's thread. Its signal handlers wait while it is in use.
pub(crate) struct Solo<T>(RefCell<T>);

// SAFETY: only the program's thread uses it, and the process's first thread once that one has ended.
unsafe impl<T> Sync for Solo<T> {}

impl<T> Solo<T> {
    pub const fn new(state: T) -> Self {
        Self(RefCell::new(state))
    }

    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        runtime::privately(|| work(&mut self.0.borrow_mut()))
    }
}
