//! A reader of the output that takes nothing does not keep SIGTERM from stopping the job, and a job that resumes prints nothing twice.

use lockclock_tests::{Sandbox, Signal, signal};

#[test]
fn what_a_stalled_reader_has_not_taken_comes_once_from_the_job_that_resumes() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/filter.c", &[]);
    let run =
        "./lockclock run --on-failure restart --failure-timeout 60s --checkpoint-every 200ms --data data";
    let script = format!(
        "./filter plain > native; touch hold; mkfifo pipe
        {run} -- ./filter plain > pipe &
        exec < pipe; dd bs=1 count=1 > out
        kill $!; wait $! || echo $?
        cat >> out; rm hold
        {run} --resume -- ./filter plain < /dev/null | cat >> out; cmp native out"
    );
    assert_eq!(sandbox.shell(&script).finish().success(), "143\n");
}

/// The folders are left as by a job that is killed while it shows its checkpoint's output, of which the reader has so many bytes.
fn killed_while_showing(bytes: usize) -> (Sandbox, &'static str) {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/filter.c", &[]);
    let run = "./lockclock run --on-failure restart --failure-timeout 60s --checkpoint-every 1h --data data";
    sandbox.shell("./filter plain > native; touch hold").finish().success();
    let job = sandbox.shell(&format!("exec {run} -- ./filter plain > out"));
    job.eventually("its rest", || job.stderr().contains("ready").then_some(()));
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    sandbox.shell(&format!("rm hold data/*/shown; truncate -s {bytes} out")).finish().success();
    (sandbox, run)
}

#[test]
fn a_file_shows_how_much_of_the_output_it_has() {
    for (bytes, remark) in [(0, ""), (0, "requeued"), (400_001, ""), (1_000_000, ""), (1_000_000, "requeued")]
    {
        let (sandbox, run) = killed_while_showing(bytes);
        let resume = format!("printf '{remark}' >> out; {run} --resume -- ./filter plain >> out");
        sandbox.shell(&format!("{resume}; sed s/requeued// out | cmp native")).finish().success();
    }
}

#[test]
fn of_any_other_reader_only_the_user_can_tell_that() {
    let (sandbox, run) = killed_while_showing(400_001);
    let resume =
        |options: &str| format!("set -o pipefail; {run} --resume {options} -- ./filter plain | cat >> out");
    for options in ["", "--print-from 1000001"] {
        let finished = sandbox.shell(&resume(options)).finish();
        assert!(
            finished.status.code() == Some(70) && finished.stderr.contains("between 0 and 1000000"),
            "{finished:?}"
        );
    }
    sandbox.shell(&format!("{}; cmp native out", resume("--print-from 400001"))).finish().success();
}
