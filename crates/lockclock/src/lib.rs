//! Shared memory across a cluster, through plain loads and stores.
//!
//! `lockclock run --ranks N -- PROGRAM` starts N copies of a program. They share named regions, and the
//! [`Mutex`]es, [`Condvar`]s and [`Barrier`]s in them. What a rank writes while it holds a mutex is on two
//! machines when the unlock returns, and is seen by whoever locks that mutex next. What it writes outside
//! any is seen after the next [`barrier()`]. `docs/reference/MEMORY_MODEL.md` has the exact rules.
//!
//! ```no_run
#![doc = include_str!("../examples/histogram.rs")]
//! ```
//!
//! A rank has one thread that uses shared memory, which is why none of these types is `Sync`. Regions can
//! be read from and written to files and sockets like any other memory.

// For what `derive(Shareable)` writes.
extern crate self as lockclock;

mod barrier;
mod condvar;
#[doc(hidden)]
mod format_15;
mod heap;
#[doc(hidden)]
pub mod interpose;
mod marked;
mod mutex;
mod panics;
mod region;
pub mod runtime;
mod shareable;

pub use barrier::{Barrier, barrier};
pub use condvar::Condvar;
pub use heap::Heap;
pub use lockclock_derive::Shareable;
pub use lockclock_protocol::call::Refusal as Error;
pub use mutex::{Mutex, MutexGuard, RawMutex};
pub use region::{mark_scratch, region, scratch, shared, shared_slice};
pub use shareable::Shareable;

use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question};
use lockclock_protocol::job::Mode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// This process's rank, from 0 to [`ranks`] - 1.
///
/// Like most functions here, it ends the process with a message if `lockclock run` did not start it.
pub fn rank() -> u32 {
    runtime::welcome().worker.0
}

/// How many ranks the job started with.
pub fn ranks() -> u32 {
    match runtime::welcome().job.mode {
        Mode::Ranks(count) => count,
        Mode::Threads => {
            runtime::fatal(format_args!("this program uses ranks; give `lockclock run` --ranks N"))
        }
    }
}

/// False once `rank` is known to be dead, so that nothing more of it can be saved, or if there is no such rank.
///
/// A program that asks this counts as one that [handles deaths](handles_deaths).
pub fn alive(rank: u32) -> bool {
    static HAS_ASKED: AtomicBool = AtomicBool::new(false);
    if rank < ranks() && !HAS_ASKED.swap(true, Relaxed) {
        runtime::call(Call::Ask(Question::HandlesDeaths)).expect("any program may say so");
    }
    rank < ranks() && runtime::call(Call::Alive(WorkerId(rank))) == Ok(Answer::Alive(true))
}

/// Says that the program can go on without a worker that has died, as `--on-failure continue` asks of it.
/// Without this a thread's death ends the job, and a rank's gives it a status other than 0. Outside a job it does nothing.
pub fn handles_deaths() {
    // A threads program's runtime is the one in `liblockclock.so`, and not this crate's.
    // SAFETY: the symbol is null, or the function that the header declares.
    unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"lockclock_handles_deaths".as_ptr());
        if let Some(say) = std::mem::transmute::<*mut libc::c_void, Option<extern "C" fn()>>(symbol) {
            return say();
        }
    }
    runtime::handle_deaths();
}
