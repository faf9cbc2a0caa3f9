//! Which node runs which worker.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, installed};

/// The number of workers on each node, once so many run.
fn shares(sandbox: &Sandbox, workers: usize) -> Vec<usize> {
    let status = await_workers(sandbox, workers);
    let nodes = status["nodes"].as_array().unwrap();
    nodes.iter().map(|node| node["workers"].as_array().unwrap().len()).collect()
}

#[test]
fn ranks_are_dealt_several_at_a_time() {
    let sandbox = furnished();
    let options = format!("--name {} --workers-per-node 3 --ranks 11", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./counter stop"));
    assert_eq!(shares(&sandbox, 11), [5, 3, 3]);
    stop(&sandbox);
    job.finish().success();
}

#[test]
fn main_is_counted_only_on_request() {
    for (option, expected) in [("", [3, 2, 1]), ("--count-main", [2, 2, 2])] {
        let sandbox = furnished();
        sandbox.compile("tests/programs/threads/idle.c", &[]);
        let options = format!("--name {} --workers-per-node 2 {option}", sandbox.job_name());
        let _job = sandbox.start(&format!("run {options} -- ./idle 5"));
        assert_eq!(shares(&sandbox, 6), expected);
    }
}

#[test]
fn machines_that_differ_each_get_workers_for_their_own_cores() {
    let jobs = |job: &str| {
        let sandbox = furnished();
        let name = sandbox.job_name();
        let script = format!(
            "ip address add 192.0.2.1/24 dev lo
            cores() {{ python3 -c \"import os; print(*sorted(os.sched_getaffinity(0))[-$1:], sep=',')\"; }}
            run='./lockclock run --name {name} --hosts 192.0.2.1,192.0.2.2 --key-file key --host-index'
            unset OMP_NUM_THREADS
            WORD=first taskset -c $(cores 1) $run 0 {job} &
            WORD=second taskset -c $(cores 2) $run 1 {job}
            wait $!"
        );
        sandbox.compile("tests/programs/openmp/places.c", &["-fopenmp"]);
        let mut lines = Vec::from_iter(isolated(&sandbox, &script).success().lines().map(String::from));
        lines.sort();
        lines
    };
    let ranks = jobs("--ranks 5 --tag-output -- printenv WORD");
    assert_eq!(ranks, ["[0] first", "[1] second", "[2] second", "[3] first", "[4] second"]);
    assert_eq!(jobs("-- ./places"), ["a b b "]);
}

#[test]
fn pythons_packages_are_told_of_every_machines_cores() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let (sandbox, port) = (Sandbox::new(), free_ports());
    sandbox.write_key("key", [7; 32]);
    let script = "import os; print(int(os.environ['OMP_NUM_THREADS']) // len(os.sched_getaffinity(0)))";
    let jobs = [0, 1].map(|index| {
        let options =
            format!("--hosts 127.0.0.1,127.0.0.2 --host-index {index} --port {port} --key-file key");
        let mut command = sandbox.lockclock(&format!("run {options} -- /usr/bin/python3 -c"));
        Running::start(command.arg(script).env_remove("OMP_NUM_THREADS"))
    });
    assert_eq!(jobs.map(|job| job.finish().success()), ["2\n", ""]);
}
