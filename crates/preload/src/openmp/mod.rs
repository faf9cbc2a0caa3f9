//! OpenMP: the interfaces of GCC's runtime, libgomp, and of [LLVM's and Intel's](kmp), served on the job's workers.
//!
//! The compiler turns each construct into calls of one of those, which [`exports`] catches. A region runs on a
//! [`pool`] of threads that live on. They are a [`Team`], and all that passes between them goes with the team's
//! one barrier, under its one lock, or by a message to the [`dealer`]. Whatever can be worked out by each thread alone is, so a region with
//! static loops takes no lock, and adds one small write to the program's own.

mod affinity;
mod allocators;
mod dealer;
mod decks;
mod exports;
mod kmp;
mod lineage;
mod locks;
mod loops;
mod ordered;
mod parallel;
mod pool;
mod queries;
mod ranks;
mod reduction;
mod refusals;
mod region;
mod schedule;
mod settings;
mod task_reductions;
mod tasks;
mod team;
mod variables;
mod worksharing;

pub use pool::dismiss_all;
pub use tasks::explain_overflow;

use crate::base::context::Solo;
use crate::base::stop;
use crate::heap;
use crate::services::thread_locals;
use libc::c_void;
use lineage::Lineage;
use loops::Loop;
use settings::Settings;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use task_reductions::Reductions;
use team::Team;

/// The body of a construct, which the compiler has made a function of, and the variables that it uses.
#[derive(Clone, Copy)]
struct Body(Function, *mut c_void);

type Function = unsafe extern "C" fn(*mut c_void);

impl Body {
    fn run(self) {
        // SAFETY: the compiler gave the two together.
        unsafe { self.0(self.1) }
    }
}

/// What OpenMP calls an implicit task: this thread's part in its innermost region.
#[derive(Clone, Copy)]
struct Task {
    /// Tells it from this thread's other tasks.
    serial: u64,
    settings: Settings,
    lineage: Lineage,
    team: Team,
    /// The loop, or the sections, that it is working through.
    current_loop: Option<Loop>,
    /// The address of its region's body, and whether it has met a loop there that may be dealt.
    region: usize,
    has_met_loop: bool,
    /// What it has allocated for its team's last construct.
    scratch: Option<*mut c_void>,
    reductions: Reductions,
    doacross: Option<kmp::Doacross>,
    is_final: bool,
    is_explicit: bool,
}

impl Task {
    /// That of a thread outside all regions, which has these settings.
    fn initial(settings: Settings) -> Self {
        Self {
            serial: 0,
            settings,
            lineage: Lineage::default(),
            team: Team::ALONE,
            current_loop: None,
            region: 0,
            has_met_loop: false,
            scratch: None,
            reductions: Reductions::NONE,
            doacross: None,
            is_final: false,
            is_explicit: false,
        }
    }

    /// Runs `work` as this task, and then goes back to the one before.
    fn run(self, work: impl FnOnce()) {
        let outer = self.begin();
        work();
        Self::end(outer);
    }

    /// Makes it the running task, and gives the one before.
    fn begin(self) -> Option<Self> {
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        let serial = BEGUN.fetch_add(1, Relaxed) + 1;
        switch_to(Some(Self { serial, scratch: None, ..self }))
    }

    /// Ends the running task, and goes back to `outer`.
    fn end(outer: Option<Self>) {
        switch_to(outer).and_then(|task| task.scratch).into_iter().for_each(free);
    }
}

static TASK: Solo<Option<Task>> = Solo::new();

/// Gives the task that was running.
fn switch_to(next: Option<Task>) -> Option<Task> {
    TASK.with(|task| std::mem::replace(task, next))
}

/// Looks at the running task, or changes it. `work` must neither synchronise nor call the program.
fn with_task<R>(work: impl FnOnce(&mut Task) -> R) -> R {
    TASK.with(|task| work(task.get_or_insert_with(|| Task::initial(Settings::from_environment()))))
}

/// Serves a fault at `address`, if it is on the thread-local data of this thread's leader.
pub fn borrow_leaders(address: usize) -> bool {
    thread_locals::borrow(with_task(|task| task.lineage.thread_locals), address)
}

fn team() -> Team {
    with_task(|task| task.team)
}

/// Zeroed memory in the shared heap.
fn allocate(bytes: usize, alignment: usize) -> *mut c_void {
    let block = heap::allocate(bytes.max(1), alignment, true);
    block.unwrap_or_else(|| stop(format_args!("has run out of shared memory; raise --memory"))) as _
}

fn free(block: *mut c_void) {
    heap::free(block.addr());
}
