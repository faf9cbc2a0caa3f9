//! In a strict job, nodes keep pages for their writers, and tell only those that may read them.

use super::Program;
use lockclock_tests::{Sandbox, eventually, signal};
use rustix::process::Signal;
use serde_json::Value;

fn compile() -> Sandbox {
    Program::new("atomics/kept_pages.c").sandbox
}

/// Runs a story, and gives the job's counters.
fn run(options: &str, story: &str) -> impl Fn(&str) -> u64 + use<> {
    let sandbox = compile();
    let job =
        format!("run --consistency release --strict --report report.json {options} -- ./kept_pages {story}");
    assert_eq!(sandbox.run(&job).success(), "done\n");
    let report: Value = serde_json::from_slice(&std::fs::read(sandbox.path("report.json")).unwrap()).unwrap();
    move |name| report["counters"][name].as_u64().unwrap()
}

#[test]
fn threads_that_share_nothing_with_other_nodes_seldom_ask_or_interrupt_those() {
    // Each of the four shows its stores three times in each of 300 steps.
    let count = run("--nodes 3 --workers-per-node 2", "steps");
    for name in ["interrupts_sent", "wishes_sent"] {
        assert!(count(name) < 400, "{name}: {}", count(name));
    }
}

#[test]
fn a_thread_that_scatters_over_its_own_table_seldom_asks_for_a_page() {
    // It comes to most of 8,192 pages between any two of its 100 system calls.
    let count = run("--nodes 3 --count-main", "scatter");
    assert!(count("wishes") < 30_000, "{}", count("wishes"));
}

#[test]
fn the_first_reader_of_a_page_sees_its_writers_stores_in_order() {
    for options in ["--nodes 3", "--nodes 3 --workers-per-node 2", "--nodes 3 --on-failure restart"] {
        let _counters = run(options, "hand-over");
    }
}

#[test]
fn threads_that_want_each_others_pages_at_once_all_go_on() {
    for options in ["--nodes 4", "--nodes 2 --workers-per-node 2"] {
        let _counters = run(options, "cross");
    }
}

/// Kills a node while four threads contend for a page, and has them go on until they have done so many times more.
fn contend(options: &str, victim: usize, is_ready: impl Fn(&Value) -> bool) -> String {
    let sandbox = compile();
    let name = sandbox.job_name();
    let job = sandbox.start(&format!(
        "run --consistency release --strict --name {name} {options} -- ./kept_pages contend"
    ));
    let wishes = |status: &Value| status["counters"]["wishes_sent"].as_u64().unwrap_or(0);
    let first = eventually("contention", || sandbox.status().filter(|it| wishes(it) > 50 && is_ready(it)));
    let pid = &first["nodes"][victim]["pid"];
    signal(pid.as_u64().unwrap() as u32, Signal::KILL);
    let is_gone = |status: &Value| {
        status["nodes"].as_array().unwrap().iter().all(|node| node["pid"] != *pid || node["state"] == "down")
    };
    let later = eventually("the loss", || sandbox.status().filter(is_gone));
    eventually("more contention", || sandbox.status().filter(|it| wishes(it) > wishes(&later) + 100));
    std::fs::write(sandbox.path("enough"), "").unwrap();
    job.finish().success()
}

#[test]
fn a_page_still_has_one_writer_in_a_new_epoch() {
    assert_eq!(
        contend("--nodes 5 --failure-timeout 10s", 4, |status| status["under_replicated"] == 0),
        "done\n"
    );
}

#[test]
fn a_page_still_has_one_writer_after_the_arbiter_has_died() {
    let has_checkpoints = |status: &Value| status["restart"]["checkpoints"].as_u64() >= Some(2);
    assert_eq!(
        contend("--nodes 4 --on-failure restart --checkpoint-every 200ms", 0, has_checkpoints),
        "done\n"
    );
}
