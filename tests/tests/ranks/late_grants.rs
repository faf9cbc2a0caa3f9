//! A rank that exits as it is granted a mutex loses none of its stores.

use super::{MECHANISMS, run};
use lockclock_tests::{Running, Sandbox, Signal, signal};

const MODES: [&str; 2] = ["stop", "continue --failure-timeout 1h"];

#[test]
fn if_another_thread_had_asked_for_that() {
    for (mode, mechanism) in MODES.iter().zip(MECHANISMS.iter().cycle()) {
        let options = format!("--ranks 6 --on-failure {mode}");
        assert_eq!(run("late_grants", "to_another_thread", &options, mechanism).success(), "ok\n".repeat(6));
    }
}

#[test]
fn or_the_call_beneath_its_handler() {
    for (mode, is_quick) in MODES.iter().zip([0, 1, 0]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/ranks/late_grants.c", &["-llockclock"]);
        let job = Running::start(&mut sandbox.lockclock(&format!(
            "run --ranks 2 --name {} --on-failure {mode} -- ./late_grants beneath_a_handler {is_quick}",
            sandbox.job_name()
        )));
        job.eventually("the second rank to wait", || {
            let status = sandbox.status()?;
            status["activity"]
                .as_array()?
                .iter()
                .any(|it| it["waits"].to_string().contains("lock"))
                .then_some(())
        });
        signal(job.pid(), Signal::USR1);
        assert_eq!(job.finish().success(), "ok\n", "{mode}");
    }
}
