//! Tasks, which the program fills in after the runtime has allocated them. They [run at once](crate::openmp::tasks).
//!
//! So a task runs in the thread that has made it, and its reductions can use the very variables that it names.

use super::{Source, Thread};
use crate::openmp::exports::{exports, nothing};
use crate::openmp::schedule::Iterations;
use crate::openmp::tasks::{self, Division};
use crate::openmp::{allocate, free};
use libc::c_void;

// The bits of a task's flags.
const FINAL: u32 = 1 << 1;
const HAS_DESTRUCTORS: u32 = 1 << 3;
/// With either, the task is not done when its routine returns.
const PROXY_OR_DETACH: u32 = 1 << 4 | 1 << 6;

type Routine = unsafe extern "C" fn(Thread, *mut Record);
/// Constructs a `taskloop`'s task from its pattern, and is told whether that has the last iteration.
type Duplicator = Option<unsafe extern "C" fn(*mut Record, *mut Record, i32)>;

/// A `kmp_task_t`. The task's own variables follow it, and then the addresses of its shared ones.
#[repr(C)]
struct Record {
    shared: *mut u8,
    /// A `taskwait` with `nowait` has none.
    routine: Option<Routine>,
    part: i32,
    destructors: Routine,
}

/// What lies before a record.
#[repr(C, align(64))]
struct Header {
    flags: u32,
    /// Of the record and all that follows it.
    bytes: usize,
    is_running: bool,
    /// An untied task submits itself, and returns, wherever it could move to another thread.
    goes_on: bool,
}

/// A record that has been allocated and not yet freed.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Made(*mut Record);

impl Made {
    fn new(flags: u32, bytes: usize) -> Self {
        let header = allocate(size_of::<Header>() + bytes, align_of::<Header>()).cast::<Header>();
        // SAFETY: the block has room for both.
        unsafe {
            header.write(Header { flags, bytes, is_running: false, goes_on: false });
            Self(header.add(1).cast())
        }
    }

    fn with_header<R>(self, work: impl FnOnce(&mut Header) -> R) -> R {
        // SAFETY: it lies there, and only this thread uses it.
        work(unsafe { &mut *self.0.cast::<Header>().sub(1) })
    }

    extern "C" fn begin(_: Source, _: Thread, task: Self) {
        let flags = task.with_header(|header| {
            header.is_running = true;
            header.flags
        });
        super::begin(tasks::descend(flags & FINAL != 0));
    }

    /// Runs what is left of it, and frees it.
    extern "C" fn finish(_: Source, thread: Thread, task: Self) {
        while task.with_header(|header| std::mem::take(&mut header.goes_on)) {
            // SAFETY: the program has filled it in.
            unsafe { (*task.0).routine.inspect(|routine| routine(thread, task.0)) };
        }
        task.destroy(thread);
        super::end();
        tasks::ascend();
    }

    fn destroy(self, thread: Thread) {
        if self.with_header(|header| header.flags & HAS_DESTRUCTORS != 0) {
            // SAFETY: as above.
            unsafe { ((*self.0).destructors)(thread, self.0) };
        }
        free(self.0.cast::<Header>().wrapping_sub(1).cast());
    }

    /// Another with the same bytes.
    fn copy(self) -> Self {
        let (flags, bytes) = self.with_header(|header| (header.flags, header.bytes));
        let copy = Self::new(flags, bytes);
        // SAFETY: both have that length, and the shared variables lie within it.
        unsafe {
            copy.0.cast::<u8>().copy_from_nonoverlapping(self.0.cast(), bytes);
            (*copy.0).shared = self.place_in(copy, (*self.0).shared);
        }
        copy
    }

    /// Where a copy has what this one has at `place`.
    fn place_in<T>(self, copy: Self, place: *mut T) -> *mut T {
        copy.0.wrapping_byte_add(place.addr() - self.0.addr()).cast()
    }
}

extern "C" fn make(
    _: Source,
    _: Thread,
    flags: u32,
    own: usize,
    shared: usize,
    routine: Option<Routine>,
) -> Made {
    if flags & PROXY_OR_DETACH != 0 {
        tasks::refuse_detached();
    }
    let own = own.next_multiple_of(align_of::<u128>());
    let task = Made::new(flags, own + shared);
    // SAFETY: every record has these two fields.
    unsafe { ((*task.0).shared, (*task.0).routine) = (task.0.cast::<u8>().add(own), routine) };
    task
}

extern "C" fn submit(source: Source, thread: Thread, task: Made) -> i32 {
    let is_running = task.with_header(|header| {
        header.goes_on = true;
        header.is_running
    });
    if !is_running {
        Made::begin(source, thread, task);
        Made::finish(source, thread, task);
    }
    0
}

/// Defines a `taskloop`, whose `pattern` has its bounds at those two places. `kind` says whether `size` is its grain or its number of tasks.
macro_rules! taskloops {
    ($($name:ident($($strict:ident)?);)*) => {$(
        unsafe extern "C" fn $name(
            source: Source, thread: Thread, pattern: Made, _may_be_deferred: i32, lower: *mut u64, upper: *mut u64, step: i64,
            _has_no_group: i32, kind: i32, size: u64, $($strict: i32,)? duplicate: Duplicator,
        ) {
            let division = match kind {
                1 $(if $strict != 0 => Division::StrictGrain(size), 1)? => Division::Grain(size),
                2 => Division::Tasks(size),
                _ => Division::Tasks(0),
            };
            // SAFETY: the compiler has given those.
            unsafe { run_loop(source, thread, pattern, [lower, upper], step, division, duplicate) }
        }
    )*};
}

taskloops! {
    taskloop();
    modified_taskloop(is_strict);
}

unsafe fn run_loop(
    source: Source,
    thread: Thread,
    pattern: Made,
    places: [*mut u64; 2],
    step: i64,
    division: Division,
    duplicate: Duplicator,
) {
    // SAFETY: the places lie in the pattern, and so in each copy.
    unsafe {
        // The bounds may be of either signedness, so only their distance counts.
        let [first, last] = places.map(|place| place.read());
        let distance = i128::from(last.wrapping_sub(first) as i64);
        let all = Iterations::inclusive(first.into(), i128::from(first) + distance, step.into());
        for [first, end] in division.parts(all) {
            let task = pattern.copy();
            pattern.place_in(task, places[0]).write(first);
            pattern.place_in(task, places[1]).write(end.wrapping_sub(all.step));
            duplicate.inspect(|duplicate| duplicate(task.0, pattern.0, (end == all.end).into()));
            submit(source, thread, task);
        }
    }
    pattern.destroy(thread);
}

extern "C" fn own_copy(_: Thread, _group: *mut c_void, variable: *mut c_void) -> *mut c_void {
    variable
}

exports! {
    make: __kmpc_omp_task_alloc;
    submit: __kmpc_omp_task, __kmpc_omp_task_with_deps, __kmpc_omp_task_parts;
    Made::begin: __kmpc_omp_task_begin_if0;
    Made::finish: __kmpc_omp_task_complete_if0;
    taskloop: __kmpc_taskloop;
    modified_taskloop: __kmpc_taskloop_5;
    own_copy: __kmpc_task_reduction_get_th_data;
    nothing: __kmpc_omp_taskwait, __kmpc_omp_taskwait_51, __kmpc_omp_taskwait_deps_51, __kmpc_omp_wait_deps, __kmpc_omp_taskyield,
        __kmpc_taskgroup, __kmpc_end_taskgroup, __kmpc_omp_reg_task_with_affinity, __kmpc_taskred_init, __kmpc_task_reduction_init,
        __kmpc_taskred_modifier_init, __kmpc_task_reduction_modifier_init, __kmpc_task_reduction_modifier_fini;
}
