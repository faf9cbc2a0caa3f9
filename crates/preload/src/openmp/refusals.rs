//! What is not served. The command refuses a program that uses it, but cannot see into the program's libraries.

use super::exports::exports;
use crate::base::stop;

extern "C" fn target() {
    stop(format_args!(
        "met an OpenMP `target` region, but a device cannot use shared memory; build without it"
    ));
}

/// No code runs on a device, so all data stays on the host, as it does natively where there is none.
extern "C" fn move_no_data() {}

extern "C" fn old_compiler() {
    stop(format_args!("began an OpenMP region that was compiled before GCC 4.9; build it with a newer one"));
}

exports! {
    target: GOMP_target, GOMP_target_ext;
    move_no_data: GOMP_target_data, GOMP_target_data_ext, GOMP_target_end_data, GOMP_target_enter_exit_data,
        GOMP_target_update, GOMP_target_update_ext;
    old_compiler: GOMP_parallel_start, GOMP_parallel_sections_start, GOMP_parallel_loop_static_start,
        GOMP_parallel_loop_dynamic_start, GOMP_parallel_loop_guided_start, GOMP_parallel_loop_runtime_start;
}
