//! The `kmp_` functions, and the second names that libomp's headers give some of OpenMP's own.

use super::{Source, Thread};
use crate::base::stop;
use crate::openmp::exports::{exports, nothing};
use crate::openmp::{locks, queries, with_task};
use libc::{c_char, c_int, c_void};
use rustix::process::{Resource, getrlimit};
use std::ffi::CStr;

/// What libomp takes for a stack that has no limit.
const USUAL_STACK: usize = 8 << 20;

extern "C" fn set_stack(bytes: usize) {
    with_task(|task| task.settings.stack_bytes = Some(bytes));
}

extern "C" fn set_narrow_stack(bytes: c_int) {
    set_stack(bytes as usize);
}

extern "C" fn set_stack_in_fortran<T: Copy + TryInto<usize>>(bytes: &T) {
    set_stack((*bytes).try_into().unwrap_or(USUAL_STACK));
}

extern "C" fn stack() -> usize {
    let usual = || getrlimit(Resource::Stack).current.map_or(USUAL_STACK, |bytes| bytes as usize);
    with_task(|task| task.settings.stack_bytes).unwrap_or_else(usual)
}

/// libomp's own variables say how threads wait and where they run, which the job decides.
unsafe extern "C" fn set_defaults(variables: *const c_char) {
    // SAFETY: it is a C string.
    let variables = unsafe { CStr::from_ptr(variables) }.to_string_lossy();
    let is_obeyed = |it: &&str| it.contains("STACKSIZE") || it.trim_start().starts_with("OMP_");
    let is_ignored =
        |it: &&str| ["OMP_PLACES", "OMP_PROC_BIND", "OMP_WAIT_POLICY"].iter().any(|name| it.contains(name));
    if let Some(variable) = variables.split('|').filter(is_obeyed).find(|it| !is_ignored(it)) {
        stop(format_args!(
            "gave {variable} to kmp_set_defaults, which is not served; put it in the environment"
        ));
    }
}

/// Defines functions for locks that have the usual two arguments first.
macro_rules! on_locks {
    ($($name:ident $(-> $result:ty)?: $($export:ident),+;)*) => {$(
        extern "C" fn $name(_: Source, _: Thread, lock: *const c_void) $(-> $result)? {
            locks::$name(lock)
        }
        exports! { $name: $($export),+; }
    )*};
}

on_locks! {
    set_up: __kmpc_init_lock, __kmpc_init_lock_with_hint, __kmpc_init_nest_lock, __kmpc_init_nest_lock_with_hint;
    set: __kmpc_set_lock;
    set_nestable: __kmpc_set_nest_lock;
    test -> c_int: __kmpc_test_lock;
    test_nestable -> c_int: __kmpc_test_nest_lock;
    unset: __kmpc_unset_lock, __kmpc_unset_nest_lock;
}

exports! {
    queries::omp_set_num_threads: ompc_set_num_threads;
    queries::omp_set_dynamic: ompc_set_dynamic;
    queries::omp_set_nested: ompc_set_nested;
    queries::omp_set_max_active_levels: ompc_set_max_active_levels;
    queries::set_schedule: ompc_set_schedule;
    queries::omp_get_ancestor_thread_num: ompc_get_ancestor_thread_num;
    queries::omp_get_team_size: ompc_get_team_size;
    set_stack: kmp_set_stacksize_s, kmpc_set_stacksize_s;
    set_narrow_stack: kmp_set_stacksize, kmpc_set_stacksize;
    set_stack_in_fortran::<usize>: kmp_set_stacksize_s_;
    set_stack_in_fortran::<c_int>: kmp_set_stacksize_;
    stack: kmp_get_stacksize, kmp_get_stacksize_s, kmp_get_stacksize_, kmp_get_stacksize_s_;
    set_defaults: kmp_set_defaults, kmpc_set_defaults;
    nothing: __kmpc_destroy_lock, __kmpc_destroy_nest_lock, kmp_set_blocktime, kmp_set_blocktime_, kmpc_set_blocktime,
        kmp_get_blocktime, kmp_get_blocktime_, kmp_set_library_throughput, kmp_set_library_throughput_, kmp_set_library_turnaround,
        kmp_set_library_turnaround_, kmp_set_warnings_on, kmp_set_warnings_on_, kmp_set_warnings_off, kmp_set_warnings_off_,
        kmp_set_disp_num_buffers, kmp_set_disp_num_buffers_, kmpc_set_disp_num_buffers, kmp_get_cancellation_status;
}
