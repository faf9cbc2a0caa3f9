//! All locks are free after `--resume`, whatever their bytes say.

use lockclock_tests::Sandbox;

/// On a slow link a reader waits so long for the others to pass that it asks whether there is a writer.
#[test]
fn a_writer_of_the_last_run_keeps_no_reader_out() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/lost_writer.c");
    let run = format!("run --name {} --ranks 4 --data data --failure-timeout 1h", sandbox.job_name());
    let job = sandbox.start(&format!("{run} -- ./lost_writer"));
    job.await_output("ready");
    sandbox.black_out(job);
    assert_eq!(
        sandbox.run(&format!("{run} --resume --link 20ms -- ./lost_writer read")).success(),
        "0\n".repeat(4)
    );
}
