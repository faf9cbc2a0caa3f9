//! Barriers, `critical`, `single`, `master`, `flush` and reductions.

use super::{Source, Thread};
use crate::openmp::exports::{exports, nothing};
use crate::openmp::{critical, locks, team, worksharing};
use crate::posted::riding;
use libc::{c_int, c_void};
use std::arch::naked_asm;

extern "C" fn is_leader() -> c_int {
    team().is_leader().into()
}

extern "C" fn begin_single() -> c_int {
    worksharing::start_single().into()
}

extern "C" fn is_member(_: Source, _: Thread, number: u32) -> c_int {
    (team().number == number).into()
}

/// Ends a `single` that has `copyprivate`. The leader keeps its variables until all have copied them.
unsafe extern "C" fn copy_leaders(
    _: Source,
    _: Thread,
    _bytes: usize,
    own: *mut c_void,
    copy: unsafe extern "C" fn(*mut c_void, *mut c_void),
) {
    match worksharing::start_copying_single() {
        leaders if leaders.is_null() => worksharing::end_copying_single(own),
        // SAFETY: the compiler has made it for two such lists.
        leaders => unsafe { copy(own, leaders) },
    }
    worksharing::barrier();
}

/// It leaves no frame, since the section's code is read from the return address.
#[unsafe(naked)]
extern "C" fn begin_critical(_: Source, _: Thread, name: *mut c_void) {
    naked_asm!("mov rdi, rdx", "jmp {}", sym critical::begin_named)
}

extern "C" fn end_critical(_: Source, _: Thread, name: *const c_void) {
    locks::unset(name);
}

#[unsafe(naked)]
extern "C" fn flush() {
    const SEQ_CST: c_int = 5;
    naked_asm!("mov edi, {}", "jmp {}@PLT", const SEQ_CST, sym crate::atomics::atomic_thread_fence)
}

/// Tells the thread to merge its copies with the originals, under the lock, unless they ride on the barrier that follows. So the list
/// of pointers into its stack that it has passed is not used.
extern "C" fn begin_merge() -> c_int {
    if riding::has_merge() {
        return 0;
    }
    locks::begin_atomic();
    1
}

extern "C" fn end_merge_and_wait() {
    locks::end_atomic();
    worksharing::barrier();
}

exports! {
    worksharing::barrier: __kmpc_barrier, __kmpc_cancel_barrier;
    is_leader: __kmpc_master;
    is_member: __kmpc_masked;
    begin_single: __kmpc_single;
    copy_leaders: __kmpc_copyprivate;
    begin_critical: __kmpc_critical, __kmpc_critical_with_hint;
    end_critical: __kmpc_end_critical;
    flush: __kmpc_flush;
    begin_merge: __kmpc_reduce, __kmpc_reduce_nowait;
    end_merge_and_wait: __kmpc_end_reduce;
    locks::begin_atomic: __kmpc_atomic_start;
    locks::end_atomic: __kmpc_end_reduce_nowait, __kmpc_atomic_end;
    nothing: __kmpc_end_master, __kmpc_end_masked, __kmpc_end_single, __kmpc_scope, __kmpc_end_scope, __kmpc_cancel,
        __kmpc_cancellationpoint;
}
