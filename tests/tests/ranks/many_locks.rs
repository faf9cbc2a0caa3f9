//! What locks cost each other, and their nodes.

use super::{MECHANISMS, run};

#[test]
fn a_buffer_that_passes_from_lock_to_lock_fills_no_node() {
    let case = "a_buffer_that_passes_from_lock_to_lock_fills_no_node";
    assert_eq!(run("many_locks", case, "--ranks 2", MECHANISMS[0]).success(), "ok\nok\n");
}

#[test]
fn a_holder_that_is_stopped_delays_no_other_lock() {
    for mode in ["stop", "continue"] {
        let options = format!("--ranks 4 --on-failure {mode} --failure-timeout 1h");
        let job = run("many_locks", "a_holder_that_is_stopped_delays_no_other_lock", &options, MECHANISMS[0]);
        assert_eq!(job.success(), "ok\n".repeat(4), "{mode}");
    }
}

/// Under `release` the file that wakes the sleeper would bring the record.
#[test]
fn a_sleeper_catches_up_with_one_record() {
    for mechanism in MECHANISMS {
        let job = run(
            "sleeper",
            "catches_up_with_one_record 1001",
            "--nodes 4 --ranks 4 --consistency entry",
            mechanism,
        );
        assert_eq!(job.success(), "ok\n".repeat(4), "under {mechanism}");
    }
}
