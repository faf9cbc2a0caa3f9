//! Tasks. Each runs at once, in the thread that makes it, which meets every dependence and leaves nothing to wait for.

use super::exports::{exports, nothing};
use super::schedule::{Iterations, share};
use super::task_reductions::Reductions;
use super::team::Team;
use super::{Body, Function, Task, allocate, free, team, with_task};
use crate::base::stop;
use libc::c_void;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

// The bits of a task's flags.
const FINAL: u32 = 1 << 1;
const UPWARDS: u32 = 1 << 8;
const GRAINSIZE: u32 = 1 << 9;
const REDUCTION: u32 = 1 << 12;
const DETACH: u32 = 1 << 13;
const STRICT: u32 = 1 << 14;

/// A stack that overflows within so many tasks has probably been filled by those.
const DEEP: usize = 100;

/// How many tasks this thread is within.
static DEPTH: AtomicUsize = AtomicUsize::new(0);

/// To be told when the thread's stack has overflowed.
pub fn explain_overflow() {
    if let depth @ DEEP.. = DEPTH.load(Relaxed) {
        stop(format_args!(
            "ran out of stack within {depth} OpenMP tasks, since each runs at once in the task that makes it; make them \
             in a loop, or raise `ulimit -s` and OMP_STACKSIZE"
        ));
    }
}

/// A child of the running task, which is about to run.
pub(super) fn descend(is_final: bool) -> Task {
    DEPTH.fetch_add(1, Relaxed);
    with_task(|parent| Task { is_final: parent.is_final || is_final, is_explicit: true, ..*parent })
}

/// To be told when that has ended.
pub fn ascend() {
    DEPTH.fetch_sub(1, Relaxed);
}

pub fn refuse_detached() -> ! {
    stop(format_args!(
        "made an OpenMP task with `detach`, but tasks run at once here; wait for the event inside the task"
    ));
}

/// How a `taskloop` asks to be divided.
#[derive(Clone, Copy)]
pub enum Division {
    /// Into so many, or 0 if it does not say.
    Tasks(u64),
    /// Into parts of at least so many iterations.
    Grain(u64),
    /// Of just so many, but for the last.
    StrictGrain(u64),
}

impl Division {
    /// The [bounds](Iterations::bounds) of each task.
    pub fn parts(self, iterations: Iterations) -> impl Iterator<Item = [u64; 2]> {
        let count = iterations.count;
        let tasks = match self {
            Self::Tasks(0) | Self::Grain(0) | Self::StrictGrain(0) => 1,
            Self::Tasks(tasks) => tasks,
            Self::Grain(grain) => (count / grain).max(1),
            Self::StrictGrain(grain) => count.div_ceil(grain),
        };
        (0..tasks.min(count)).map(move |task| match self {
            Self::StrictGrain(grain @ 1..) => iterations.bounds(task * grain..(task + 1) * grain),
            _ => iterations.bounds(share(count, tasks, task)),
        })
    }
}

/// Makes a task's own copy of its variables, where copying their bytes will not do.
type Constructor = Option<unsafe extern "C" fn(*mut c_void, *mut c_void)>;

/// What tasks are made from.
struct Template {
    body: Body,
    constructor: Constructor,
    bytes: usize,
    alignment: usize,
    flags: u32,
}

impl Template {
    /// Runs one. That of a `taskloop` finds its `bounds` first among its variables.
    fn run(&self, bounds: Option<[u64; 2]>) {
        let Body(function, original) = self.body;
        let is_copied = self.constructor.is_some() || bounds.is_some();
        let variables = if is_copied { allocate(self.bytes, self.alignment) } else { original };
        // SAFETY: the compiler has described the variables, and a copy has room for them.
        unsafe {
            match self.constructor {
                Some(construct) => construct(variables, original),
                None if is_copied => variables.copy_from(original, self.bytes),
                None => {}
            }
            bounds.inspect(|&bounds| variables.cast::<[u64; 2]>().write(bounds));
        }
        descend(self.flags & FINAL != 0).run(|| Body(function, variables).run());
        ascend();
        if is_copied {
            free(variables);
        }
    }

    /// Runs a `taskloop`. `size` is its `grainsize` or its `num_tasks`, or 0.
    fn run_loop(&self, iterations: Iterations, size: u64) {
        if self.flags & REDUCTION != 0 {
            // SAFETY: they follow the two bounds.
            unsafe { self.body.1.cast::<Reductions>().add(2).read() }.register(team().size, Team::ALONE);
        }
        let division = match self.flags & (GRAINSIZE | STRICT) {
            0 | STRICT => Division::Tasks(size),
            GRAINSIZE => Division::Grain(size),
            _ => Division::StrictGrain(size),
        };
        division.parts(iterations).for_each(|bounds| self.run(Some(bounds)));
    }
}

extern "C" fn task(
    function: Function,
    data: *mut c_void,
    constructor: Constructor,
    bytes: usize,
    alignment: usize,
    _may_be_deferred: bool,
    flags: u32,
) {
    if flags & DETACH != 0 {
        refuse_detached();
    }
    Template { body: Body(function, data), constructor, bytes, alignment, flags }.run(None);
}

extern "C" fn taskloop<const SIGNED: bool>(
    function: Function,
    data: *mut c_void,
    constructor: Constructor,
    bytes: usize,
    alignment: usize,
    flags: u32,
    size: u64,
    _priority: i32,
    first: u64,
    end: u64,
    step: u64,
) {
    let iterations = match SIGNED {
        true => Iterations::signed(first as i64, end as i64, step as i64),
        false => Iterations::unsigned(flags & UPWARDS != 0, first, end, step),
    };
    Template { body: Body(function, data), constructor, bytes, alignment, flags }.run_loop(iterations, size);
}

exports! {
    task: GOMP_task;
    taskloop::<true>: GOMP_taskloop;
    taskloop::<false>: GOMP_taskloop_ull;
    nothing: GOMP_taskwait, GOMP_taskwait_depend, GOMP_taskwait_depend_nowait, GOMP_taskyield,
        GOMP_taskgroup_start, GOMP_taskgroup_end;
}
