//! A job that has gone back gives a child the process id that it had asked for before.

use super::*;

/// Each run has a process namespace of its own, in which it has the privilege and the id is free.
#[test]
fn with_the_privilege_main_has_that_id_again() {
    let sandbox = stage_of("tests/programs/given_id.c");
    let run = format!("./lockclock run --name {} {RESTART} {OFTEN} --data data", sandbox.job_name());
    let contain = |script: String| {
        sandbox.shell(&format!(
            "exec unshare -cmp --keep-caps --kill-child --mount-proc bash -c '{script}; exit $?'"
        ))
    };
    let job = contain(format!(
        "echo 9000 > /proc/sys/kernel/ns_last_pid; {run} -- ./relapses < /dev/null &
         until [ -e stop ]; do sleep 0.05; done; kill $!; wait $!"
    ));
    await_words(&job, "at one");
    fs::write(sandbox.path("stop"), "").unwrap();
    assert_eq!(job.finish().status.code(), Some(143));
    fs::write(sandbox.path("one"), "").unwrap();
    assert_eq!(contain(format!("{run} --resume -- ./relapses < /dev/null")).finish().success(), "right\n");
}
