//! A job that goes back leaves the files of its script's input and output as the native program does.

use crate::support::*;
use lockclock_tests::{Sandbox, Signal, signal};
use std::fs;

fn with_program() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/closed_streams.c", &[]);
    sandbox
}

/// The script takes a line of the input before the program, and the rest after it.
fn assert_native(way: &str, meanwhile: &str) {
    let script = |run: &str, output| {
        format!(
            "seq 5 > in; {{ read line; echo $line; {meanwhile} {run} ./closed_streams {way}; cat; }} < in > {output}"
        )
    };
    for options in ["", "--ranks 1", REMOTE] {
        let sandbox = with_program();
        sandbox.shell(&(script("", "native") + "; touch hold")).finish().success();
        let run = format!(
            "./lockclock run {options} --on-failure restart --failure-timeout 60s --checkpoint-every 200ms --name {} --",
            sandbox.job_name()
        );
        let job = remote_shell(&sandbox, &script(&run, "out"));
        job.eventually("it to rest", || job.stderr().contains("ready").then_some(()));
        let count = || sandbox.status()?["restart"]["checkpoints"].as_u64();
        let before = job.eventually("a status", count);
        job.eventually("a checkpoint", || count().filter(|&count| count >= before + 2));
        signal(node_pid(&await_workers(&sandbox, 1), 1), Signal::KILL);
        job.eventually("a restart", || job.stderr().contains("going back to checkpoint").then_some(()));
        fs::remove_file(sandbox.path("hold")).unwrap();
        job.finish().success();
        let [native, out] = ["native", "out"].map(|name| fs::read_to_string(sandbox.path(name)).unwrap());
        assert_eq!(out, native, "{options}");
    }
}

#[test]
fn though_the_program_has_redirected_its_output() {
    assert_native("redirects_output", "");
}

#[test]
fn or_has_cut_and_closed_it() {
    assert_native("cuts_output", "");
}

#[test]
fn or_has_closed_its_input() {
    assert_native("closes_input", "");
}

#[test]
fn or_reads_on_by_a_duplicate() {
    assert_native("moves_input", "");
}

#[test]
fn or_rewinds_to_what_the_script_has_read_even_in_a_removed_file() {
    assert_native("rewinds", "");
    assert_native("rewinds", "rm in;");
}

#[test]
fn an_output_that_is_appended_to_is_cut_as_natively() {
    let sandbox = with_program();
    for way in ["cuts_output", "cuts_duplicate"] {
        let [native, job] = ["", "./lockclock run --on-failure restart --"].map(|run| {
            let script = format!("echo 0 > out; echo 1 | {run} ./closed_streams {way} >> out; cat -v out");
            sandbox.shell(&script).finish().success()
        });
        assert_eq!(job, native, "{way}");
    }
}

#[test]
fn so_does_filling_in_two_fields_of_what_the_script_has_printed_if_that_cannot_be_read() {
    let sandbox = with_program();
    let run = "./lockclock run --on-failure restart -- ./closed_streams fills_in";
    sandbox.shell(&format!("{{ echo '?x?'; {run}; }} < /dev/null > out")).finish().success();
    assert_eq!(fs::read_to_string(sandbox.path("out")).unwrap(), "7x9\n");
    let finished =
        sandbox.shell(&format!("chmod 200 out; {{ echo '?x?'; {run}; }} < /dev/null > out")).finish();
    sandbox.shell("chmod 600 out").finish().success();
    assert!(finished.status.code() == Some(70) && finished.stderr.contains("before the job"), "{finished:?}");
    assert_eq!(fs::read_to_string(sandbox.path("out")).unwrap(), "?x?\n");
}
