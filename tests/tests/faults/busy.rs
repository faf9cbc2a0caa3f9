//! Nodes that reserve cores and leave their sending to a thread, while machines pause and die.

use lockclock_tests::{Sandbox, Signal, eventually, signal};

/// Returns once the nodes' send threads have sent some more, and gives a node's process.
fn await_threads(sandbox: &Sandbox, slot: usize) -> u32 {
    let sent = || {
        let status = sandbox.status()?;
        Some((status["counters"]["send_thread_batches"].as_u64()?, status["nodes"][slot]["pid"].as_u64()?))
    };
    let mut least = u64::MAX;
    eventually("the send threads to send", || {
        // The count begins again when a job goes back.
        let (count, pid) = sent()?;
        least = least.min(count);
        (count > least + 200).then_some(pid as u32)
    })
}

fn with_a_pause_and_a_death(on_failure: &str) -> String {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/threads/busy_rows.c");
    let name = sandbox.job_name();
    let job = sandbox.start(&format!(
        "run --nodes 4 --workers-per-node 3 --busy-nodes --failure-timeout 5s --name {name} {on_failure} -- ./busy_rows"
    ));
    let has_all = |node: &serde_json::Value| node["workers"].as_array().is_some_and(|it| it.len() >= 3);
    eventually("the threads to start", || {
        sandbox.status()?["nodes"].as_array()?.iter().all(has_all).then_some(())
    });
    let paused = await_threads(&sandbox, 1);
    signal(paused, Signal::STOP);
    std::thread::sleep(std::time::Duration::from_millis(100));
    signal(paused, Signal::CONT);
    signal(await_threads(&sandbox, 2), Signal::KILL);
    job.eventually("the death to be noticed", || job.stderr().contains("machine").then_some(()));
    await_threads(&sandbox, 0);
    std::fs::write(sandbox.path("stop"), "").unwrap();
    job.finish().success()
}

#[test]
fn the_other_threads_go_on_with_all_their_writes_and_cores() {
    assert_eq!(with_a_pause_and_a_death("--on-failure continue"), "9 threads ended\n");
}

#[test]
fn or_the_job_goes_back() {
    assert_eq!(
        with_a_pause_and_a_death("--on-failure restart --checkpoint-every 300ms"),
        "12 threads ended\n"
    );
}
