//! Records that move with their locks alone still have POSIX's answer when they are lent through something else.

use lockclock_tests::{Sandbox, Signal, eventually, signal};
use serde_json::Value;
use std::fs;

const SOURCE: &str = "tests/programs/threads/lent_records.c";
/// Records that share pages, and records that do not.
const STRIDES: [u32; 2] = [384, 8192];

fn threads() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &["-lm"]);
    sandbox
}

fn ranks() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &["-DRANKS", "-llockclock", "-lm"]);
    sandbox
}

/// Runs a job that must be right, and gives its counters.
#[track_caller]
fn run(sandbox: &Sandbox, options: &str, way: &str, stride: u32) -> Value {
    let common = "--nodes 3 --failure-timeout 1h --report report";
    let job = sandbox.run(&format!("run {common} {options} -- ./lent_records {way} {stride}"));
    assert!(
        job.status.success() && job.stdout == "RIGHT\n" && !job.stderr.contains("data race"),
        "{options} {way} {stride}: {job:?}"
    );
    serde_json::from_slice::<Value>(&fs::read(sandbox.path("report")).unwrap()).unwrap()["counters"].take()
}

fn lend_by_a_mutex(sandbox: &Sandbox, options: &str) {
    for stride in STRIDES {
        let counters = run(sandbox, options, "mutex", stride);
        assert!(counters["breaches"].as_u64().unwrap() > 0, "nothing that was bound was lent: {counters}");
    }
    run(sandbox, options, "chain", 8192);
}

#[test]
fn threads_lend_records_in_a_job_that_stops() {
    lend_by_a_mutex(&threads(), "--on-failure stop");
}

#[test]
fn auto_is_another_name_for_release() {
    run(&threads(), "--consistency auto", "mutex", STRIDES[0]);
}

#[test]
fn threads_lend_records_in_a_job_that_goes_back() {
    lend_by_a_mutex(&threads(), "--on-failure restart --checkpoint-every 300ms");
}

#[test]
fn threads_lend_records_in_a_job_that_continues() {
    lend_by_a_mutex(&threads(), "--on-failure continue");
}

#[test]
fn ranks_lend_records() {
    let sandbox = ranks();
    for mode in ["--run-ahead", "--on-failure continue"] {
        lend_by_a_mutex(&sandbox, &format!("--ranks 6 {mode}"));
    }
}

#[test]
fn ranks_with_threads_lend_records() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &["-DRANKS", "-DTHREADED", "-llockclock", "-lm"]);
    for mode in ["--run-ahead", "--on-failure continue"] {
        lend_by_a_mutex(&sandbox, &format!("--ranks 3 {mode}"));
    }
}

#[test]
fn records_are_lent_by_every_other_means() {
    let sandbox = threads();
    let ways = ["semaphore", "try", "rwlock", "condition", "atomic", "thread"];
    for (way, stride) in ways.into_iter().zip(STRIDES.into_iter().cycle()) {
        run(&sandbox, "--run-ahead", way, stride);
    }
}

/// Kills a machine that has workers, tokens and bound pages, once all are under way.
fn outlive_a_machine(sandbox: &Sandbox, options: &str, stride: u32) {
    let (name, cue) = (sandbox.job_name(), format!("cue{stride}"));
    let job = sandbox.start(&format!(
        "run --nodes 4 --name {name} --failure-timeout 10s {options} -- ./lent_records mutex {stride} {cue}"
    ));
    job.eventually("the workers are under way", || job.stderr().contains("under way").then_some(()));
    let pid = eventually("the node's process", || sandbox.status()?["nodes"][2]["pid"].as_u64());
    signal(pid as u32, Signal::KILL);
    fs::write(sandbox.path(&cue), "").unwrap();
    let job = job.finish();
    assert!(job.status.success() && job.stdout == "RIGHT\n" && !job.stderr.contains("data race"), "{job:?}");
}

#[test]
fn ranks_lend_records_while_a_machine_dies() {
    let sandbox = ranks();
    STRIDES
        .into_iter()
        .for_each(|stride| outlive_a_machine(&sandbox, "--ranks 8 --on-failure continue", stride));
}

#[test]
fn threads_lend_records_while_a_machine_dies() {
    let sandbox = threads();
    outlive_a_machine(&sandbox, "--on-failure continue", 8192);
    outlive_a_machine(&sandbox, "--on-failure restart --checkpoint-every 300ms", 384);
}

fn bytes_sent(report: &Value) -> u64 {
    report["bytes_by_purpose"].as_object().unwrap().values().filter_map(Value::as_u64).sum()
}

/// Each record is used only six times, so this counts the cost of binding it too. Without bindings a section sends 1,200 bytes.
#[test]
fn an_acquirer_is_not_sent_its_record_s_page() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/one_word.c", &["-llockclock"]);
    sandbox.run("run --nodes 3 --ranks 3 --report report -- ./one_word").success();
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
    let bytes = bytes_sent(&report);
    assert_eq!(report["sections"], 12_000);
    assert!(
        bytes / 12_000 < 1000 && report["counters"]["loose_releases"].as_u64().unwrap() < 6000,
        "{report}"
    );
}

/// `bytes` are what an iteration sends under `entry`, where no lock is written back. With no bindings all releases would be loose.
#[track_caller]
fn habit_stays_bound(habit: &str, bytes: u64, most_loose: f64) {
    const ITERATIONS: u64 = 1000;
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/habits.c", &[]);
    for stride in [320, 8192] {
        let options = "--nodes 4 --on-failure continue --failure-timeout 1h --report report";
        let job = sandbox.run(&format!("run {options} -- ./habits {habit} {stride} {ITERATIONS}"));
        assert_eq!(job.success(), "RIGHT\n");
        let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
        let sent = bytes_sent(&report) / (4 * ITERATIONS);
        let loose =
            report["counters"]["loose_releases"].as_f64().unwrap() / report["sections"].as_f64().unwrap();
        assert!(sent < bytes * 3 / 2 && loose < most_loose, "{habit} {stride}: {sent} bytes, {loose} loose");
    }
}

#[test]
fn a_key_may_be_read_before_its_lock() {
    habit_stays_bound("key", 660, 0.25);
}

#[test]
fn a_private_mutex_may_be_used_between_records() {
    habit_stays_bound("private", 860, 0.15);
}

#[test]
fn two_records_may_be_locked_at_a_time() {
    habit_stays_bound("nested", 2060, 0.15);
}

#[test]
fn records_may_have_read_write_locks() {
    habit_stays_bound("rwlock", 2150, 0.2);
    habit_stays_bound("rwlocks", 2350, 0.2);
}

/// Gives the debts that tokens have carried in a job of `gossip.c`, which must be right.
fn debts_carried(options: &str) -> u64 {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/threads/gossip.c", &[]);
    let common = "--nodes 5 --failure-timeout 1h --report report";
    assert_eq!(sandbox.run(&format!("run {common} {options} -- ./gossip 10 80")).success(), "RIGHT\n");
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
    report["counters"]["debts_carried"].as_u64().unwrap()
}

#[test]
fn news_that_goes_from_lock_to_lock_is_true_where_tokens_carry_debts() {
    assert!(debts_carried("--run-ahead --link 1ms") > 0);
    assert!(debts_carried("--on-failure restart --checkpoint-every 300ms --link 1ms") > 0);
}

/// Runs a program whose cells of two bytes each have a lock, and gives the share of its sections that were loose.
#[track_caller]
fn loose_with_small_cells(sandbox: &Sandbox, options: &str, habit: &str) -> f64 {
    let common = "--nodes 3 --failure-timeout 1h --report report";
    let job = sandbox.run(&format!("run {common} {options} -- ./small_cells {habit} 6 800"));
    assert!(job.status.success() && job.stdout == "RIGHT\n" && !job.stderr.contains("data race"), "{job:?}");
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
    assert!(report["counters"]["bookings"].as_u64().unwrap() > 0, "no page was sealed: {report}");
    report["counters"]["loose_releases"].as_f64().unwrap() / report["sections"].as_f64().unwrap()
}

fn small_cells() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/small_cells.c", &[]);
    sandbox
}

/// With spans alone, three quarters would be loose.
#[test]
fn cells_of_two_bytes_are_bound_among_cells_that_have_no_lock() {
    let sandbox = small_cells();
    for options in ["--on-failure continue", "--on-failure restart --checkpoint-every 300ms"] {
        let loose = loose_with_small_cells(&sandbox, options, "plain");
        assert!(loose < 0.2, "{options}: {loose} of the sections were loose");
    }
}

#[test]
fn and_are_seen_without_their_locks() {
    let sandbox = small_cells();
    loose_with_small_cells(&sandbox, "--on-failure continue", "retire");
    loose_with_small_cells(&sandbox, "--run-ahead", "retire");
    loose_with_small_cells(&sandbox, "--on-failure restart --checkpoint-every 300ms", "phases");
}
