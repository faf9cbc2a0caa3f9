//! System calls that never reach the kernel.

use crate::Program;

#[test]
fn a_call_outside_the_scope_stops_the_job_with_its_name() {
    Program::new("refused_calls.c").is_stopped("165", "called mount, which");
}

#[test]
fn io_uring_and_calls_that_are_not_listed_are_absent() {
    let program = Program::new("refused_calls.c");
    for (name, number) in [("io_uring_setup", "425"), ("setxattrat", "463"), ("none", "100000")] {
        assert_eq!(program.run("", number).success(), "ENOSYS\n", "{name}");
    }
}
