//! A reader of the output that takes nothing does not keep SIGTERM from stopping the job.

use lockclock_tests::Sandbox;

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
