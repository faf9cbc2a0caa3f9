//! What is not served. The command refuses a program that uses it, but cannot see into the program's libraries.

use super::exports::exports;
use crate::base::stop;

extern "C" fn target() {
    stop(format_args!(
        "met an OpenMP `target` construct, but a device cannot use shared memory; build without it"
    ));
}

extern "C" fn old_compiler() {
    stop(format_args!("began an OpenMP region that was compiled before GCC 4.9; build it with a newer one"));
}

exports! {
    target: GOMP_target, GOMP_target_ext, GOMP_target_data, GOMP_target_data_ext, GOMP_target_enter_exit_data;
    old_compiler: GOMP_parallel_start, GOMP_parallel_sections_start, GOMP_parallel_loop_static_start,
        GOMP_parallel_loop_dynamic_start, GOMP_parallel_loop_guided_start, GOMP_parallel_loop_runtime_start;
}
