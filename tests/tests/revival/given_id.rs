//! A job that has gone back gives a child the process id that it had asked for before.

use super::*;
use lockclock_tests::Finished;

/// Each run has a process namespace of its own, so that the id is free. `privileges` are those of the second, as `unshare`'s options.
fn resumed(options: &str, way: &str, privileges: &str) -> (Finished, Sandbox) {
    let sandbox = stage_of("tests/programs/given_id.c");
    let run = format!("./lockclock run --name {} {RESTART} {options} --data data", sandbox.job_name());
    let contain = |privileges: &str, script: String| {
        let unshare = format!("unshare -cmp {privileges} --kill-child --mount-proc");
        sandbox.shell(&format!("exec {unshare} bash -c '{script}; exit $?'"))
    };
    let first = format!(
        "echo 9000 > /proc/sys/kernel/ns_last_pid; {run} -- ./relapses {way} < /dev/null &
         until [ -e stop ]; do sleep 0.05; done; kill $!; wait $!"
    );
    let job = contain("--keep-caps", first);
    await_words(&job, "at one");
    fs::write(sandbox.path("stop"), "").unwrap();
    assert_eq!(job.finish().status.code(), Some(143));
    fs::write(sandbox.path("one"), "").unwrap();
    (contain(privileges, format!("{run} --resume -- ./relapses {way} < /dev/null")).finish(), sandbox)
}

/// Root would get all capabilities back at `exec`.
const NONE: &str = "--map-user 1000";

#[test]
fn with_the_privilege_main_has_that_id_again() {
    assert_eq!(resumed(OFTEN, "file", "--keep-caps").0.success(), "right\n");
}

#[test]
fn without_it_the_job_stops_before_the_child_runs() {
    let ways = ["proc", "file", "variable", "spawn", "fork"].map(|way| (OFTEN, way));
    std::thread::scope(|scope| {
        for (options, way) in ways.into_iter().chain([(RANK, "spawn")]) {
            scope.spawn(move || {
                let (job, sandbox) = resumed(options, way, NONE);
                let errors = job.failure();
                assert!(errors.contains("process id until the job went back"), "{way}: {errors}");
                assert!(!sandbox.path("ran").exists(), "{way}");
            });
        }
    });
}

#[test]
fn but_not_for_a_file_that_is_named_after_the_id() {
    assert_eq!(resumed(OFTEN, "name", NONE).0.success(), "right\n");
}
