//! OpenMP: the interfaces of GCC's runtime, libgomp, and of [LLVM's](llvm), served on the job's workers.
//!
//! The compiler turns each construct into calls of its interface, which [`exports`] catches. A region runs on a
//! [`pool`] of threads that live on. They are a [`Team`], and all that passes between them goes with the team's
//! one barrier, or under its one lock. Whatever can be worked out by each thread alone is, so a region with
//! static loops takes no lock, and adds one small write to the program's own.

mod affinity;
mod allocators;
mod blind;
mod critical;
mod dealer;
mod decks;
mod exports;
mod lineage;
mod llvm;
mod locks;
mod loops;
mod members;
mod ordered;
mod originals;
mod parallel;
mod pool;
mod queries;
mod ranks;
mod refusals;
mod region;
mod schedule;
mod settings;
mod task_reductions;
mod tasks;
mod team;
mod thief;
mod worksharing;

pub use pool::dismiss_all;
pub use tasks::explain_overflow;

use crate::base::context::Solo;
use crate::base::stop;
use crate::services::thread_locals;
use crate::{heap, posted};
use libc::c_void;
use lineage::Lineage;
use lockclock_protocol::tasks::Ticket;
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
        posted::riding::beneath(|| self.run_at_top());
    }

    /// For the body of a region whose updates ride on its barriers.
    fn run_at_top(self) {
        // SAFETY: the compiler gave the two together.
        unsafe { self.0(self.1) }
    }
}

/// The clauses of the next `parallel` or `teams` construct, for an interface that gives them beforehand. Each is 0 if it has none.
#[derive(Clone, Copy, Default)]
struct Asked {
    threads: u32,
    teams: u32,
}

/// What this thread is running: its part in its innermost region, which OpenMP calls an implicit task, or an explicit one within that.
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
    is_final: bool,
    is_explicit: bool,
    /// The name of the innermost `taskgroup` around it, or 0.
    group: u64,
    /// Itself or its nearest ancestor, of the tasks that were offered to the team.
    ancestor: Ticket,
    /// Whether it has offered a child since its last `taskwait`.
    has_offered: bool,
    asked: Asked,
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
            is_final: false,
            is_explicit: false,
            group: 0,
            ancestor: Ticket::default(),
            has_offered: false,
            asked: Asked::default(),
        }
    }

    fn next_serial() -> u64 {
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        BEGUN.fetch_add(1, Relaxed) + 1
    }

    /// Tells it from all other tasks and groups of its team.
    fn name(&self) -> u64 {
        self.name_for(self.serial)
    }

    fn name_for(&self, serial: u64) -> u64 {
        serial * u64::from(self.team.size) + u64::from(self.team.number)
    }

    /// Runs `work` as this task, and then goes back to the one before.
    fn run(self, work: impl FnOnce()) {
        let outer = self.enter();
        work();
        Self::return_to(outer);
    }

    /// Begins one whose body the program calls by itself.
    fn begin(self) {
        let outer = (self.enter(), posted::riding::set_at_top(false));
        SUSPENDED.with(|suspended| suspended.push(outer));
    }

    /// Ends the last that was [begun](Self::begin).
    fn end() {
        let (outer, was_at_top) = SUSPENDED.with(Vec::pop).expect("the compiler pairs its calls");
        posted::riding::set_at_top(was_at_top);
        Self::return_to(outer);
    }

    /// Gives the task that was running.
    #[inline(always)]
    fn enter(self) -> Option<Self> {
        let serial = Self::next_serial();
        TASK.with(|task| task.replace(Self { serial, scratch: None, ..self }))
    }

    #[inline(always)]
    fn return_to(outer: Option<Self>) {
        TASK.with(|task| std::mem::replace(task, outer)?.scratch).into_iter().for_each(free);
    }
}

static TASK: Solo<Option<Task>> = Solo::new();
/// The tasks that [`Task::begin`] has suspended, and whether each was running the body of its region.
static SUSPENDED: Solo<Vec<(Option<Task>, bool)>> = Solo::new();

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
