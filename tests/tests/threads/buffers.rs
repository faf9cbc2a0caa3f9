//! A stream's writes are cut where they would be natively.

use lockclock_tests::Sandbox;

#[test]
fn a_stream_has_the_buffer_that_setvbuf_gives_it() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/buffered.c", &[]);
    assert_eq!(sandbox.run("run -- ./buffered").success(), "0 30000\n".repeat(3));
}

#[test]
fn a_row_within_flockfile_stays_whole_though_its_thread_stores_to_an_atomic() {
    let program = super::Program::built_by(Sandbox::compile_marked, "locked_rows.c", &[]);
    for options in ["", "--on-failure restart --checkpoint-every 100ms --failure-timeout 60s"] {
        program.compare(options, "").success();
    }
}

#[test]
fn the_job_stops_at_once_if_that_thread_needs_the_mutex_of_one_that_waits_to_print() {
    let program = super::Program::built_by(Sandbox::compile_marked, "locked_cycle.c", &[]);
    program.is_stopped("", "stdout locked with flockfile, and waits for it");
}
