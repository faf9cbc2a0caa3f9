//! `taskgroup`, and the reductions that tasks take part in. Here the runtime sets each thread's copy up, and merges them all.

use super::{Source, Thread};
use crate::base::context::Solo;
use crate::heap;
use crate::openmp::exports::exports;
use crate::openmp::task_reductions::{Reductions, Variable};
use crate::openmp::{free, tasks};
use libc::{c_int, c_void};

/// No type that is reduced needs more. Each copy has so many bytes before it, of which the last says whether it has been set up.
const ALIGNMENT: usize = 64;

/// The compiler's description of one variable.
#[derive(Clone, Copy)]
#[repr(C)]
struct Item {
    shared: usize,
    /// What an initialiser knows as `omp_orig`, if that is another.
    original: usize,
    bytes: usize,
    initialise: Option<unsafe extern "C" fn(usize, usize)>,
    finalise: Option<unsafe extern "C" fn(usize)>,
    combine: unsafe extern "C" fn(usize, usize),
    flags: u32,
}

/// For each group that this thread is in: its reductions and its items, if it has any.
static GROUPS: Solo<Vec<Option<(Reductions, *mut Item)>>> = Solo::new();

extern "C" fn begin_group() {
    tasks::begin_group();
    GROUPS.with(|groups| groups.push(None));
}

unsafe extern "C" fn end_group() {
    tasks::end_group();
    let Some((reductions, items)) = GROUPS.with(Vec::pop).flatten() else { return };
    for (variable, copy) in reductions.copies() {
        // SAFETY: `register` has laid them out so, and all the group's tasks are over.
        unsafe {
            if *((copy - 1) as *const bool) {
                let item = *(variable.item as *const Item);
                (item.combine)(item.shared, copy);
                item.finalise.inspect(|finalise| finalise(copy));
            }
        }
    }
    reductions.dispose();
    free(items.cast());
}

/// Gives the innermost group these reductions.
unsafe extern "C" fn register(_: Thread, count: c_int, items: *const Item) -> Reductions {
    // SAFETY: the compiler has given so many.
    let items = unsafe { std::slice::from_raw_parts(items, count as usize) };
    let (kept, mut block_bytes) = (heap::copy_of(items), 0);
    let variables = Vec::from_iter(items.iter().enumerate().map(|(index, item)| {
        let offset = block_bytes + ALIGNMENT;
        block_bytes = offset + item.bytes.max(1).next_multiple_of(ALIGNMENT);
        Variable { original: item.shared, offset, item: kept.wrapping_add(index).addr() }
    }));
    let reductions = Reductions::describe(&variables, block_bytes, ALIGNMENT);
    GROUPS.with(|groups| {
        *groups.last_mut().expect("the compiler has begun a group") = Some((reductions, kept))
    });
    reductions
}

/// For `reduction(task, ...)`. Each member has a group of its own, which reduces into that member's copy.
unsafe extern "C" fn begin_group_with(
    _: Source,
    thread: Thread,
    _: c_int,
    count: c_int,
    items: *const Item,
) -> Reductions {
    begin_group();
    // SAFETY: it asks the same.
    unsafe { register(thread, count, items) }
}

/// A copy is set up at its first use, since only a task may know the length of an array.
unsafe extern "C" fn own_copy(_: Thread, _group: *const c_void, address: usize) -> usize {
    let (variable, copy) = Reductions::own_copy(address);
    // SAFETY: `register` has laid them out so, and only this thread uses this copy.
    unsafe {
        if !((copy - 1) as *mut bool).replace(true) {
            let item = *(variable.item as *const Item);
            let original = if item.original == 0 { item.shared } else { item.original };
            item.initialise.inspect(|initialise| initialise(copy, original));
        }
    }
    copy
}

exports! {
    begin_group: __kmpc_taskgroup;
    end_group: __kmpc_end_taskgroup, __kmpc_task_reduction_modifier_fini;
    register: __kmpc_taskred_init;
    begin_group_with: __kmpc_taskred_modifier_init;
    own_copy: __kmpc_task_reduction_get_th_data;
}
