//! Tasks. The program asks for a task's memory, fills that in, and hands it back to be run.

use super::{Source, Thread, own_thread};
use crate::openmp::exports::{exports, nothing};
use crate::openmp::schedule::Iterations;
use crate::openmp::tasks::{self, Clauses, Dependence, Grain};
use crate::openmp::{Body, allocate, free};
use libc::{c_int, c_void};

// The bits of a task's flags.
const FINAL: u32 = 1 << 1;
const HAS_DESTRUCTOR: u32 = 1 << 3;
const DETACH: u32 = 1 << 6;
// And those of a dependence's.
const ONLY_READS: u8 = 1;
const ALL_MEMORY: u8 = 1 << 7;

type Entry = unsafe extern "C" fn(Thread, Descriptor);
/// Copies a task's private variables, and tells the copy whether it has the loop's last iteration.
type Duplicator = Option<unsafe extern "C" fn(Descriptor, Descriptor, c_int)>;

/// How the compiler's part of a task begins. Its private variables follow, and then the pointers to its shared ones.
#[repr(C)]
struct Fields {
    shared: *mut c_void,
    entry: Entry,
    part: c_int,
    destructor: Entry,
}

/// Our part, which lies before that.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Header {
    flags: u32,
    own_bytes: usize,
    shared_bytes: usize,
    has_begun: bool,
    /// An `untied` task returns at each point where it might change threads, and hands itself back first.
    has_more: bool,
}

#[derive(Clone, Copy)]
#[repr(transparent)]
struct Descriptor(*mut Fields);

#[repr(C)]
struct Depend {
    address: usize,
    bytes: usize,
    flags: u8,
}

impl Descriptor {
    fn new(header: Header, entry: Entry) -> Self {
        let bytes = size_of::<Header>() + header.own_bytes + header.shared_bytes;
        let block = allocate(bytes, align_of::<Header>()).cast::<Header>();
        // SAFETY: the block has room for all of it.
        unsafe {
            block.write(header);
            let task = Self(block.add(1).cast());
            (&raw mut (*task.0).entry).write(entry);
            task.point_to_shared();
            task
        }
    }

    fn header<'a>(self) -> &'a mut Header {
        // SAFETY: it lasts until the task is over, and one thread uses it at a time.
        unsafe { &mut *self.0.cast::<Header>().sub(1) }
    }

    fn point_to_shared(self) {
        // SAFETY: as above.
        unsafe { (*self.0).shared = self.0.byte_add(self.header().own_bytes).cast() }
    }

    fn entry(self) -> Entry {
        // SAFETY: as above.
        unsafe { (*self.0).entry }
    }

    fn make(self, may_defer: bool, dependences: &[Dependence]) {
        unsafe extern "C" fn run(task: *mut c_void) {
            let task = Descriptor(task.cast());
            (task.header().has_begun, task.header().has_more) = (true, true);
            task.finish();
        }
        let is_final = self.header().flags & FINAL != 0;
        tasks::make(Clauses { site: self.entry() as usize, may_defer, is_final, dependences }, |_| {
            Body(run, self.0.cast())
        });
    }

    /// Runs whatever is left of it, and frees it.
    fn finish(self) {
        // SAFETY: the compiler has made both functions for this task.
        unsafe {
            while std::mem::take(&mut self.header().has_more) {
                self.entry()(own_thread(), self);
            }
            if self.header().flags & HAS_DESTRUCTOR != 0 {
                ((*self.0).destructor)(own_thread(), self);
            }
        }
        free(std::ptr::from_mut(self.header()).cast());
    }
}

extern "C" fn create(
    _: Source,
    _: Thread,
    flags: u32,
    bytes: usize,
    shared_bytes: usize,
    entry: Entry,
) -> Descriptor {
    if flags & DETACH != 0 {
        tasks::refuse_detach();
    }
    let own_bytes = bytes.next_multiple_of(align_of::<u128>());
    Descriptor::new(Header { flags, own_bytes, shared_bytes, has_begun: false, has_more: false }, entry)
}

extern "C" fn submit(_: Source, _: Thread, task: Descriptor) -> c_int {
    if task.header().has_begun {
        task.header().has_more = true;
    } else {
        task.make(true, &[]);
    }
    0
}

/// # Safety
/// Each list must be as long as its count.
unsafe fn dependences(lists: [(c_int, *const Depend); 2]) -> Vec<Dependence> {
    // SAFETY: the caller's promise.
    let all = lists
        .into_iter()
        .flat_map(|(count, list)| (0..count as usize).map(move |it| unsafe { &*list.add(it) }));
    Vec::from_iter(all.map(|it| match it.flags & ALL_MEMORY {
        0 => Dependence { address: it.address, writes: it.flags != ONLY_READS },
        _ => Dependence::ALL_MEMORY,
    }))
}

unsafe extern "C" fn submit_after(
    _: Source,
    _: Thread,
    task: Descriptor,
    count: c_int,
    list: *const Depend,
    more_count: c_int,
    more: *const Depend,
) -> c_int {
    // SAFETY: the compiler has given so many.
    task.make(true, &unsafe { dependences([(count, list), (more_count, more)]) });
    0
}

unsafe extern "C" fn wait_for(
    _: Source,
    _: Thread,
    count: c_int,
    list: *const Depend,
    more_count: c_int,
    more: *const Depend,
) {
    // SAFETY: the compiler has given so many.
    tasks::await_dependences(&unsafe { dependences([(count, list), (more_count, more)]) });
}

/// The program calls the body of a task with `if(false)` by itself.
extern "C" fn begin_undeferred(_: Source, _: Thread, task: Descriptor) {
    task.header().has_begun = true;
    tasks::begin_undeferred(task.header().flags & FINAL != 0);
}

extern "C" fn end_undeferred(_: Source, _: Thread, task: Descriptor) {
    task.finish();
    tasks::end_undeferred();
}

/// Makes copies of `pattern`, in which `first` and `last` lie.
unsafe extern "C" fn taskloop(
    _: Source,
    _: Thread,
    pattern: Descriptor,
    may_defer: c_int,
    first: *const u64,
    last: *const u64,
    step: i64,
    has_no_group: c_int,
    clause: c_int,
    size: u64,
    is_strict: c_int,
    duplicate: Duplicator,
) {
    // SAFETY: both lie in the pattern.
    let [from, to] = unsafe { [*first, *last] }.map(u64::cast_signed);
    let iterations =
        Iterations::inclusive(from.into(), i128::from(from) + i128::from(to.wrapping_sub(from)), step);
    let grain = match clause {
        1 => Grain::Iterations { size, is_strict: is_strict != 0 },
        2 => Grain::Tasks(size),
        _ => Grain::Tasks(0),
    };
    tasks::in_group_if(has_no_group == 0, || {
        for bounds in grain.parts(iterations) {
            let task = Descriptor::new(*pattern.header(), pattern.entry());
            // SAFETY: the two have one layout, for which the compiler has made the duplicator.
            unsafe {
                task.0
                    .cast::<u8>()
                    .copy_from(pattern.0.cast(), task.header().own_bytes + task.header().shared_bytes);
                task.point_to_shared();
                for (place, value) in [first, last].into_iter().zip(iterations.first_and_last(bounds)) {
                    task.0.byte_add(place.addr() - pattern.0.addr()).cast::<u64>().write(value);
                }
                duplicate.inspect(|duplicate| duplicate(task, pattern, iterations.ends_with(bounds).into()));
            }
            task.make(may_defer != 0, &[]);
        }
        pattern.finish();
    });
}

unsafe extern "C" fn loose_taskloop(
    source: Source,
    thread: Thread,
    pattern: Descriptor,
    may_defer: c_int,
    first: *const u64,
    last: *const u64,
    step: i64,
    has_no_group: c_int,
    clause: c_int,
    size: u64,
    duplicate: Duplicator,
) {
    // SAFETY: it asks the same.
    unsafe {
        taskloop(
            source,
            thread,
            pattern,
            may_defer,
            first,
            last,
            step,
            has_no_group,
            clause,
            size,
            0,
            duplicate,
        )
    }
}

exports! {
    create: __kmpc_omp_task_alloc, __kmpc_omp_target_task_alloc;
    submit: __kmpc_omp_task;
    submit_after: __kmpc_omp_task_with_deps;
    wait_for: __kmpc_omp_wait_deps, __kmpc_omp_taskwait_deps_51;
    begin_undeferred: __kmpc_omp_task_begin_if0;
    end_undeferred: __kmpc_omp_task_complete_if0;
    taskloop: __kmpc_taskloop_5;
    loose_taskloop: __kmpc_taskloop;
    tasks::await_children: __kmpc_omp_taskwait;
    tasks::refuse_detach: __kmpc_task_allow_completion_event;
    nothing: __kmpc_omp_taskyield, __kmpc_omp_reg_task_with_affinity;
}
