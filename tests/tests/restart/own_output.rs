//! Output that is needed before its checkpoint is due.

use super::{await_status, kill_mains_machine};
use lockclock_tests::{Running, Sandbox, eventually};
use std::fs;

fn start(sandbox: &Sandbox, way: &str) -> Running {
    let options = format!("--name {} --on-failure restart --checkpoint-every 1h", sandbox.job_name());
    sandbox.shell(&format!("./lockclock run {options} --failure-timeout 10s -- ./own_output {way} > log"))
}

fn assert_whole_log(sandbox: &Sandbox) {
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "a line\n".repeat(8));
}

#[test]
fn a_program_and_its_children_find_in_its_outputs_file_all_that_it_has_printed() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/own_output.c", &[]);
    for way in ["stat", "open", "descriptor", "child"] {
        start(&sandbox, way).finish().success();
        assert_whole_log(&sandbox);
    }
}

#[test]
fn a_job_does_not_go_back_behind_output_that_it_has_shown_so() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/own_output.c", &[]);
    fs::write(sandbox.path("hold"), "").unwrap();
    let job = start(&sandbox, "stat");
    eventually("the last line", || job.stderr().contains("ready").then_some(()));
    kill_mains_machine(&await_status(&sandbox, "main", |_| true));
    let job = job.finish();
    assert_eq!(job.status.code(), Some(70), "{}", job.stderr);
    assert!(job.stderr.contains("looked at the file that takes its output"), "{}", job.stderr);
    assert_whole_log(&sandbox);
}

/// A regular checkpoint may come first, so the dialogue goes on until an early one has been asked for.
#[test]
fn a_dialogue_through_pipes_does_not_wait_for_regular_checkpoints() {
    let sandbox = Sandbox::new();
    let script = "export LOCKCLOCK_LOG=debug
        coproc ./lockclock run --on-failure restart --failure-timeout 1h -- sed -u s/^/x/ 2>log
        job=$COPROC_PID
        for n in $(seq 20); do
            echo $n >&${COPROC[1]}; read answer <&${COPROC[0]}; [ $answer = x$n ]
            if [ $n -gt 2 ] && grep -q 'waiting for an answer' log; then echo hastened; break; fi
        done
        eval \"exec ${COPROC[1]}>&-\"; wait $job";
    assert_eq!(sandbox.shell(script).finish().success(), "hastened\n");
}
