//! A lock keeps no history: however much a worker missed, it catches up with one record's bytes.

use lockclock_tests::Sandbox;
use std::fs::File;

const RECORD_BYTES: u64 = 320;

/// What the job has sent so far, apart from what goes on by itself or depends on the timing.
fn protocol_bytes(sandbox: &Sandbox) -> u64 {
    let status = sandbox.status().unwrap();
    let purposes = status["bytes_by_purpose"].as_object().unwrap().iter();
    purposes
        .filter(|(purpose, _)| !["membership", "link", "resent"].contains(&purpose.as_str()))
        .map(|(_, bytes)| bytes.as_u64().unwrap())
        .sum()
}

#[test]
fn a_sleeper_catches_up_with_one_record() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/sleeper.c");
    let job =
        sandbox.start(&format!("run --nodes 5 --ranks 5 --name {} -- ./sleeper 2000", sandbox.job_name()));
    job.await_output("all done");
    let before = protocol_bytes(&sandbox);
    File::create(sandbox.path("wake")).unwrap();
    job.await_output("caught up with 8000");
    let sent = protocol_bytes(&sandbox) - before;
    File::create(sandbox.path("end")).unwrap();
    job.finish().success();
    println!("catching up with 8,000 sections took {sent} bytes");
    assert!(sent < 2 * RECORD_BYTES, "catching up took {sent} bytes");
}
