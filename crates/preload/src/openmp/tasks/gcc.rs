//! Tasks, as GCC calls for them.

use super::{Clauses, Dependence, Grain};
use crate::openmp::exports::{exports, nothing};
use crate::openmp::schedule::Iterations;
use crate::openmp::task_reductions::Reductions;
use crate::openmp::{Body, Function, allocate, free, team};
use libc::c_void;

// The bits of a task's flags.
const FINAL: u32 = 1 << 1;
const DEPEND: u32 = 1 << 3;
const UPWARDS: u32 = 1 << 8;
const GRAINSIZE: u32 = 1 << 9;
const MAY_DEFER: u32 = 1 << 10;
const NO_GROUP: u32 = 1 << 11;
const REDUCTION: u32 = 1 << 12;
const DETACH: u32 = 1 << 13;
const STRICT: u32 = 1 << 14;
/// The kind of a dependence object that only reads.
const IN: usize = 1;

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
    /// Makes one. That of a `taskloop` finds its `bounds` first among its variables.
    fn make(&self, bounds: Option<[u64; 2]>, dependences: &[Dependence]) {
        let (may_defer, is_final) = (self.flags & MAY_DEFER != 0, self.flags & FINAL != 0);
        super::make(Clauses { site: self.body.0 as usize, may_defer, is_final, dependences }, |must_last| {
            if must_last || self.constructor.is_some() || bounds.is_some() {
                self.copy(bounds)
            } else {
                self.body
            }
        });
    }

    /// A body with its own copy of the variables, which it frees.
    fn copy(&self, bounds: Option<[u64; 2]>) -> Body {
        unsafe extern "C" fn run(block: *mut c_void) {
            // SAFETY: the block begins with the body.
            unsafe { block.cast::<Body>().read() }.run();
            free(block);
        }
        let (Body(function, original), gap) = (self.body, self.alignment.max(size_of::<Body>()));
        let block = allocate(gap + self.bytes, gap);
        // SAFETY: the compiler has described the variables, and the block has room for them.
        unsafe {
            let variables = block.byte_add(gap);
            block.cast::<Body>().write(Body(function, variables));
            match self.constructor {
                Some(construct) => construct(variables, original),
                None if self.bytes > 0 => variables.copy_from(original, self.bytes),
                None => {}
            }
            bounds.inspect(|&bounds| variables.cast::<[u64; 2]>().write(bounds));
        }
        Body(run, block)
    }

    /// Makes those of a `taskloop`. `size` is its `grainsize` or its `num_tasks`, or 0.
    fn make_loop(&self, iterations: Iterations, size: u64) {
        if self.flags & REDUCTION != 0 {
            // SAFETY: they follow the two bounds.
            unsafe { self.body.1.cast::<Reductions>().add(2).read() }.register(team().size);
        }
        let grain = match self.flags & GRAINSIZE {
            0 => Grain::Tasks(size),
            _ => Grain::Iterations { size, is_strict: self.flags & STRICT != 0 },
        };
        super::in_group_if(self.flags & NO_GROUP == 0, || {
            grain.parts(iterations).for_each(|bounds| self.make(Some(bounds), &[]));
        });
    }
}

/// Reads a `depend` clause. Its counts come first. Then come the addresses that are written, those that are read, and the objects.
///
/// # Safety
/// It must be the compiler's list.
unsafe fn dependences(list: *const usize) -> Vec<Dependence> {
    // SAFETY: the caller's promise.
    let word = |index| unsafe { *list.add(index) };
    let (first, count, written, plain) = match word(0) {
        0 => (5, word(1), word(2) + word(3), word(2) + word(3) + word(4)),
        count => (2, count, word(1), count),
    };
    Vec::from_iter((0..count).map(|index| {
        if index < plain {
            return Dependence { address: word(first + index), writes: index < written };
        }
        // SAFETY: an object is an address and a kind.
        let [address, kind] = unsafe { *(word(first + index) as *const [usize; 2]) };
        Dependence { address, writes: kind != IN }
    }))
}

unsafe extern "C" fn task(
    function: Function,
    data: *mut c_void,
    constructor: Constructor,
    bytes: usize,
    alignment: usize,
    may_defer: bool,
    flags: u32,
    depend: *const usize,
) {
    if flags & DETACH != 0 {
        super::refuse_detach();
    }
    // SAFETY: the flag says that there is a list.
    let dependences = if flags & DEPEND != 0 { unsafe { dependences(depend) } } else { Vec::new() };
    let flags = flags | if may_defer { MAY_DEFER } else { 0 };
    Template { body: Body(function, data), constructor, bytes, alignment, flags }.make(None, &dependences);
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
    Template { body: Body(function, data), constructor, bytes, alignment, flags }.make_loop(iterations, size);
}

unsafe extern "C" fn wait_for(depend: *const usize) {
    // SAFETY: it is the compiler's list.
    super::await_dependences(&unsafe { dependences(depend) });
}

exports! {
    task: GOMP_task;
    taskloop::<true>: GOMP_taskloop;
    taskloop::<false>: GOMP_taskloop_ull;
    super::await_children: GOMP_taskwait;
    wait_for: GOMP_taskwait_depend, GOMP_taskwait_depend_nowait;
    super::begin_group: GOMP_taskgroup_start;
    super::end_group: GOMP_taskgroup_end;
    nothing: GOMP_taskyield;
}
