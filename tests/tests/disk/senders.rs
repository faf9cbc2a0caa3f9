//! With `--data`, a SIGTERM is the program's only if its sender is known to be one of the job's processes.

use crate::stoppable::family;
use lockclock_tests::{Sandbox, eventually};

const RUN: &str = "./lockclock run --count-main --on-failure restart --rerun-children --data data --checkpoint-every 1h --failure-timeout 60s";

#[test]
fn that_of_a_threads_script_on_another_node_reaches_the_handler() {
    for arguments in ["by-a-thread", "by-a-thread to-main", "by-a-thread to-that-thread"] {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/terminated.c", &["-fatomic-volatile"]);
        let outcome = sandbox.shell(&format!("{RUN} -- ./terminated {arguments}")).finish();
        assert_eq!(outcome.success(), "signal 15\n");
    }
}

#[test]
fn that_of_an_outsider_who_has_gone_does_not_though_a_script_is_busy_and_cannot_be_followed() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/terminated.c", &[]);
    sandbox.compile("tests/programs/without_perf.c", &[]);
    let job = sandbox.shell(&format!("exec ./without_perf {RUN} -- ./terminated"));
    eventually("the script", || sandbox.path("reaped").exists().then_some(()));
    let is_main =
        |pid: &u32| std::fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"terminated\n");
    let main = family(job.pid()).into_iter().find(is_main).unwrap();
    let send =
        format!("sh -c 'kill {main}'; rm reaped; until [ -e reaped ]; do sleep 0.01; done; touch sent");
    sandbox.shell(&send).finish().success();
    let stopped = job.finish();
    assert_eq!(stopped.status.code(), Some(143), "{stopped:?}");
    assert_eq!(
        sandbox.shell(&format!("touch resumed; {RUN} --resume -- ./terminated")).finish().success(),
        "signal 0\n"
    );
}
