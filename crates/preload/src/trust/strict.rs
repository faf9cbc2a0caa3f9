//! Turning a job strict, which [orders](ordering) the stores of all its threads for good.
//!
//! Why it is safe. The thread that is to run unknown code first notes that in a record, and publishes while all others stand still. Each
//! looks at the record before its program's next step, and so does a thread that starts later. What they have stored until then, in sections
//! too, was no atomic's value, and is shown together with their first ordered stores. Only an atomic update that was under way could still
//! be mixed with a plain store to its word, so those are waited for.

use super::{gates, reentry};
use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, ProcessWide, is_alone};
use crate::base::stop_with;
use crate::remote;
use crate::services::output;
use lockclock::runtime::{self, Deadline, ordering};
use lockclock_marking::class::Unknown;
use lockclock_protocol::call::Call;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// A longer line is cut short.
const LINE_BYTES: usize = 2 * libc::PATH_MAX as usize;
/// How often a thread is asked whether its update has ended.
const POLL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
enum Stage {
    Unordered,
    Turning,
    /// Unknown code may run.
    Complete,
}

#[repr(C)]
struct Strictness {
    stage: Stage,
    /// What the user has yet to be told.
    line: List<u8, LINE_BYTES>,
}

// SAFETY: zeroes are the first stage, and an empty list.
static JOBS: Record<Strictness> = unsafe { Record::at(Place::Strictness) };
static IS_COMPLETE: Flag = Flag::new();
/// Code for which this process is to turn the job strict as soon as it can.
static OWED: ProcessWide<Option<Unknown>> = ProcessWide::new(None);
static IS_OWED: Flag = Flag::new();
/// Whether this thread is in an atomic update that began with its stores unordered, and whether its latest was such a one.
static IS_UPDATING: AtomicBool = AtomicBool::new(false);
static WAS_UNORDERED: Flag = Flag::new();

/// Whether this thread may run any code.
pub(super) fn is_complete() -> bool {
    IS_COMPLETE.get()
}

/// Follows a job that is known to be strict.
pub(super) fn begin() {
    ordering::begin();
    crate::heap::fresh::forget_all();
    IS_COMPLETE.set(true);
    gates::remove_files();
    reentry::survey();
}

/// Ends a job that cannot be strict, before it runs this code.
pub(super) fn refuse(code: &Unknown) -> ! {
    stop_with(runtime::privately(|| code.refusal()))
}

/// Returns once this code may run.
pub(super) fn turn(code: &Unknown) {
    if is_complete() {
        return;
    } else if runtime::welcome().job.outlives_workers() {
        refuse(code);
    }
    runtime::holding_handlers(|| {
        if JOBS.glance_at(|job| job.stage) != Stage::Complete {
            JOBS.with(|job| {
                if job.stage == Stage::Unordered {
                    job.stage = Stage::Turning;
                    job.line.extend(code.notice().bytes().take(LINE_BYTES));
                }
            });
            tell();
            ordering::begin();
            if !is_alone() {
                runtime::call(Call::Publish).expect("a publication is never refused");
                // This thread may have followed another, and so have shown its stores only to their readers.
                runtime::interrupts::send();
                await_updates();
            }
            JOBS.with(|job| job.stage = Stage::Complete);
        }
        begin();
    });
}

fn await_updates() {
    // A run of updates keeps its lock, whose name is odd, and is published when that goes.
    fn is_updating((): ()) -> bool {
        let has_run = || runtime::inspect(|worker| worker.held().any(|lock| !lock.0.0.is_multiple_of(2)));
        IS_UPDATING.load(SeqCst) || WAS_UNORDERED.get() && has_run()
    }
    let mut threads = remote::others();
    loop {
        let answers = remote::ask_all(threads, is_updating, (), None);
        threads = answers.into_iter().filter(|(_, it)| *it == Some(true)).map(|(thread, _)| thread).collect();
        if threads.is_empty() {
            return;
        }
        ordering::aside(|| Deadline::after(POLL).sleep());
    }
}

/// Makes an atomic update. Unless stores are ordered, the thread takes no interrupt until it is done. Where they are, it must be able to
/// cede its pages.
pub fn around_update<T>(mut update: impl FnMut() -> T) -> T {
    if ordering::has_begun() {
        WAS_UNORDERED.set(false);
        return update();
    }
    IS_UPDATING.store(true, SeqCst);
    WAS_UNORDERED.set(true);
    // An interrupt may have come since.
    let result = runtime::interrupts::after(|| (!ordering::has_begun()).then(&mut update));
    IS_UPDATING.store(false, SeqCst);
    result.unwrap_or_else(update)
}

/// Has the job turn strict for this code at the next [`settle`].
pub(super) fn owe(code: Unknown) {
    OWED.with(|owed| _ = owed.get_or_insert(code));
    IS_OWED.set(true);
}

pub(super) fn is_owed() -> bool {
    IS_OWED.get()
}

pub(super) fn settle() {
    if IS_OWED.replace(false)
        && let Some(code) = OWED.with(Option::take)
    {
        turn(&code);
    }
}

/// To be called after each interrupt.
pub fn follow() {
    if !ordering::has_begun() && !is_alone() && JOBS.glance_at(|job| job.stage) != Stage::Unordered {
        ordering::begin();
        crate::heap::fresh::forget_all();
    }
    settle();
}

/// Tells the user, if nobody has. A process whose standard error the program has redirected leaves that to the next new thread.
pub(super) fn tell() {
    let is_jobs =
        || rustix::fs::fstat(std::io::stderr()).ok().map(|it| it.st_ino) == output::jobs_inodes()[1];
    if JOBS.glance_at(|job| !job.line.is_empty()) && runtime::privately(is_jobs) {
        let line = JOBS.with(|job| Vec::from_iter(job.line.drain(..)));
        if !line.is_empty() {
            runtime::privately(|| runtime::warn(format_args!("{}", String::from_utf8_lossy(&line))));
        }
    }
}
