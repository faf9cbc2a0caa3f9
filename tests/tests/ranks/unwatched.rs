//! A rank's system calls are not trapped, and some of them matter to the runtime all the same.

use super::{MECHANISMS, passes, run};
use lockclock_tests::Sandbox;

#[test]
fn a_raw_exit_leaves_a_half_saved_section_locked() {
    for mode in ["stop", "restart"] {
        let options = format!("--ranks 2 --on-failure {mode} --failure-timeout 1h");
        assert_eq!(run("unwatched", "raw_exit", &options, MECHANISMS[0]).success(), "ok\n");
    }
}

#[test]
fn one_that_passes_no_function_stops_the_job() {
    let job = run("unwatched", "raw_exit 1", "--ranks 2", MECHANISMS[0]);
    assert_eq!(job.status.code(), Some(70), "{}", job.stderr);
    assert!(job.stderr.contains("part of its section had been saved"), "{}", job.stderr);
}

#[test]
fn so_does_a_raw_exec_in_a_cut_section_of_a_job_that_outlives_its_ranks() {
    let options = "--ranks 2 --on-failure continue --failure-timeout 1h";
    let job = run("unwatched", "raw_exec", options, MECHANISMS[0]);
    assert!(job.status.code() == Some(70) && job.stderr.contains("without libc's exit"), "{job:?}");
    assert_eq!(run("unwatched", "raw_exec 1", options, MECHANISMS[0]).success(), "ok\n", "after the unlock");
    assert_eq!(run("unwatched", "raw_exec 2", options, MECHANISMS[0]).success(), "ok\n", "with no cut");
}

#[test]
fn a_store_before_a_raw_end_is_seen_or_the_job_stops() {
    let job = |case| run("unwatched", case, "--ranks 2", MECHANISMS[0]);
    assert_eq!(job("last_store").success(), "ok\n", "by libc's `syscall`");
    let job = job("last_store 1");
    let has_stopped = job.status.code() == Some(70) && job.stderr.contains("an exit_group in assembly");
    assert!(has_stopped || job.success() == "ok\n");
}

#[test]
fn a_timer_that_is_set_again_has_no_overruns_from_its_last_use() {
    passes("unwatched", "timer_set_again", 2, 1);
    passes("unwatched", "timer_set_again 1", 2, 1);
}

#[test]
fn a_closed_standard_input_is_closed_in_the_first_rank() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/ranks/unwatched.c", &["-llockclock"]);
    for mode in ["stop", "continue", "restart"] {
        let run = format!("./lockclock run --ranks 2 --on-failure {mode} --failure-timeout 1h");
        let job = sandbox.shell(&format!("{run} -- ./unwatched closed_input <&-"));
        assert_eq!(job.finish().success(), "ok\nok\n", "under {mode}");
    }
}
