//! Barriers, and the blocks that one thread runs at a time or alone: `critical`, the merging of reductions, `single` and `masked`.

use super::{Source, Thread};
use crate::atomics::posted;
use crate::base::image;
use crate::openmp::exports::{call_site, exports, nothing};
use crate::openmp::worksharing::{barrier, runner_of_single};
use crate::openmp::{locks, team};
use libc::c_void;
use lockclock::runtime;
use std::arch::naked_asm;

/// Has the thread merge its own copies, with plain stores.
const MERGE_PLAINLY: i32 = 1;

/// Marked code makes this call even for a section that it has been allowed to [post](posted::sections).
extern "C" fn begin_critical(_: Source, _: Thread, name: *const c_void) {
    if !posted::sections::is_open() {
        locks::begin_section(name);
    }
}

extern "C" fn end_critical(_: Source, _: Thread, name: *const c_void) {
    locks::end_section(name);
}

extern "C" fn begin_merge() -> i32 {
    if !posted::sections::is_open() {
        locks::begin_atomic();
    }
    MERGE_PLAINLY
}

extern "C" fn end_merge_and_wait() {
    locks::end_atomic();
    barrier();
}

extern "C" fn wait() -> i32 {
    barrier().into()
}

extern "C" fn is_leader() -> i32 {
    team().is_leader().into()
}

extern "C" fn is_chosen(_: Source, _: Thread, filter: u32) -> i32 {
    (team().number == filter).into()
}

/// The call does not say whether `copyprivate` follows, and only the leader's variables are sure to be in the others' reach. So it runs
/// every `single` of a file that has that clause.
extern "C" fn begin_single() -> i32 {
    let may_copy = || {
        runtime::privately(|| {
            image::around(call_site()).is_none_or(|file| file.imports(c"__kmpc_copyprivate"))
        })
    };
    let runner = Some(runner_of_single()).filter(|&runner| runner != 0 && !may_copy());
    (runner.unwrap_or(0) == team().number).into()
}

/// The leader has run the `single`. Its `variables` must last until all have copied them.
unsafe extern "C" fn copy_leaders(
    _: Source,
    _: Thread,
    _bytes: usize,
    variables: *mut c_void,
    copy: unsafe extern "C" fn(*mut c_void, *mut c_void),
) {
    let leaders = team().broadcast(|| variables);
    if !team().is_leader() {
        // SAFETY: the compiler has made that function for two such lists.
        unsafe { copy(variables, leaders) };
    }
    barrier();
}

/// The fence must see the program's own frame.
#[unsafe(naked)]
unsafe extern "C" fn flush() {
    naked_asm!("mov edi, 5", "jmp {}", sym crate::atomics::atomic_thread_fence)
}

exports! {
    wait: __kmpc_barrier, __kmpc_cancel_barrier;
    begin_critical: __kmpc_critical, __kmpc_critical_with_hint;
    end_critical: __kmpc_end_critical;
    begin_merge: __kmpc_reduce, __kmpc_reduce_nowait;
    locks::end_atomic: __kmpc_end_reduce_nowait;
    end_merge_and_wait: __kmpc_end_reduce;
    begin_single: __kmpc_single;
    is_leader: __kmpc_master;
    is_chosen: __kmpc_masked;
    copy_leaders: __kmpc_copyprivate;
    flush: __kmpc_flush;
    nothing: __kmpc_end_single, __kmpc_end_master, __kmpc_end_masked, __kmpc_scope, __kmpc_end_scope, __kmpc_cancel,
        __kmpc_cancellationpoint;
}
