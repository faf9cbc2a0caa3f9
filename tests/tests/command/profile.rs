//! `--profile`. Each program has one cause of slowness planted, on a link so slow that no load could hide it.

use crate::support::*;
use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, repository, signal};
use serde_json::Value;
use std::fs;

/// Compiles a program, and gives the place of its line that ends in this comment.
fn prepare(sandbox: &Sandbox, program: &str, comment: &str) -> String {
    let source = format!("tests/programs/profile/{program}.c");
    sandbox.compile(&source, &["-fopenmp"]);
    let text = fs::read_to_string(repository().join(source)).unwrap();
    format!("{program}.c:{}", 1 + text.lines().position(|line| line.ends_with(comment)).unwrap())
}

fn report(sandbox: &Sandbox) -> Value {
    serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap()
}

/// Checks that the table's first row has the planted line and its advice has those words, and gives the report.
#[track_caller]
fn assert_found(program: &str, options: &str, advice: &str) -> Value {
    let sandbox = Sandbox::new();
    let planted = prepare(&sandbox, program, "// planted");
    let mut command =
        sandbox.lockclock(&format!("run --nodes 4 --profile --report r.json {options} -- ./{program}"));
    // Ordered stores would be a second cause.
    command.env("LOCKCLOCK_TRUST", "all");
    let finished = Running::start(command.env("OMP_NUM_THREADS", "4")).finish();
    let (table, report) = (finished.stderr.clone(), report(&sandbox));
    finished.success();
    let first_row = table.lines().skip_while(|line| !line.contains("WALL")).nth(1).unwrap();
    assert!(first_row.contains(&planted) && report["profile"]["rows"][0]["place"] == planted, "{table}");
    let last_line = table.lines().last().unwrap();
    assert!(last_line.contains(advice) && report["profile"]["advice"] == last_line, "{table}");
    report
}

#[test]
fn planes_that_are_dealt_round_the_threads() {
    let report = assert_found("cyclic", "--link 2ms,100M --run-ahead", "schedule(static, 1)");
    assert_eq!(report["profile"]["rows"][0]["data"], "the allocation at cyclic.c:7");
}

#[test]
fn a_critical_in_an_inner_loop() {
    let report = assert_found("critical", "--link 2ms", "once after the loop");
    assert_eq!(report["busiest_locks"][0]["taken_at"], report["profile"]["rows"][0]["place"]);
}

#[test]
fn main_reading_a_whole_array_in_each_step() {
    assert_found(
        "scan",
        "--link 2ms,30M --on-failure restart --checkpoint-every 1h",
        "main alone goes through the allocation at scan.c:7",
    );
}

#[test]
fn steps_that_are_shorter_than_a_round_trip() {
    assert_found("short_steps", "--link 5ms", "do more between two barriers");
}

#[test]
fn frees_that_every_machine_must_hear_of() {
    let report = assert_found("frees", "--link 5ms --run-ahead --consistency auto", "allocate it once");
    assert_eq!(report["profile"]["rows"][0]["kind"], "discard");
}

#[test]
fn one_slow_machine() {
    let report = assert_found("slow_machine", "", "the others wait for 127.0.0.3");
    assert_eq!(report["profile"]["rows"][0]["slowest_host"], "127.0.0.3");
}

/// Checks that the profile has at least so many of the steps of all four threads of `./sound`, and no advice.
#[track_caller]
fn assert_sound(sandbox: &Sandbox, finished: &Finished, steps: f64) {
    let (profile, table) = (&report(sandbox)["profile"], &finished.stderr);
    let rows = profile["rows"].as_array().unwrap();
    let stepping = rows.iter().find(|row| row["place"] == "sound.c:14").expect(table);
    let number = |value: &Value| value.as_f64().unwrap();
    assert!(table.contains("up to the barrier at sound.c:14") && profile["advice"].is_null(), "{table}");
    assert!(number(&stepping["computing_s"]) > 0.4 * steps, "{table}");
    assert!(number(&profile["speedup"]) * number(&profile["wall_s"]) >= 4.0 * 0.5 * steps, "{table}");
    let sum: f64 = rows.iter().map(|row| number(&row["wall_s"])).sum();
    assert!((sum / number(&profile["wall_s"]) - 1.0).abs() < 0.1, "{table}");
}

#[test]
fn a_sound_program_gets_no_advice() {
    let sandbox = Sandbox::new();
    prepare(&sandbox, "sound", "// all the time");
    assert_sound(
        &sandbox,
        &sandbox.run("run --nodes 4 --on-failure continue --profile --report r.json -- ./sound"),
        4.0,
    );
}

/// Starts `./sound` on two machines that have a launcher each.
fn start_apart(sandbox: &Sandbox, hosts: &str, options: &str) -> [Running; 2] {
    let common = format!("run --name {} --hosts {hosts} --key-file key --profile", sandbox.job_name());
    let own = ["--host-index 0 --report r.json", "--host-index 1"];
    own.map(|own| sandbox.start(&format!("{common} {own} {options}")))
}

#[test]
fn the_first_machine_reports_for_all() {
    for mode in ["stop", "restart"] {
        let (sandbox, (_network, hosts)) = (furnished(), own_addresses(2));
        prepare(&sandbox, "sound", "// all the time");
        let [first, second] =
            start_apart(&sandbox, &hosts, &format!("--on-failure {mode} -- ./sound 2")).map(Running::finish);
        assert_sound(&sandbox, &first, 2.0);
        assert!(!second.stderr.contains("WALL"), "{}", second.stderr);
    }
}

#[test]
fn a_profile_goes_on_after_a_restart() {
    let sandbox = Sandbox::new();
    prepare(&sandbox, "sound", "// all the time");
    let options = format!("--name {} --on-failure restart --checkpoint-every 200ms", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} --profile --report r.json -- ./sound 8 25"));
    job.eventually("a checkpoint of all threads", || job.stderr().contains("step 2").then_some(()));
    signal(node_pid(&await_workers(&sandbox, 5), 0), Signal::KILL);
    let finished = job.finish();
    assert!(finished.stderr.contains("restart 1"), "{}", finished.stderr);
    assert_sound(&sandbox, &finished, 6.0);
}

#[test]
fn an_interrupted_job_still_shows_its_profile_and_summary() {
    let cases =
        [("stop", false, Signal::INT), ("restart", false, Signal::TERM), ("restart", true, Signal::INT)];
    for (mode, is_apart, interruption) in cases {
        let (sandbox, (_network, hosts)) = (furnished(), own_addresses(2));
        prepare(&sandbox, "sound", "// all the time");
        let options = format!("--summary --on-failure {mode} -- ./sound 1000");
        let mut jobs = match is_apart {
            true => Vec::from(start_apart(&sandbox, &hosts, &options)),
            false => vec![sandbox.start(&format!("run --profile --report r.json {options}"))],
        };
        eventually("the fifth step", || jobs[0].stderr().contains("step 5").then_some(()));
        signal(jobs[0].pid(), interruption);
        let finished = jobs.remove(0).finish();
        assert!(finished.stderr.contains("workers' time"), "{}", finished.stderr);
        assert_sound(&sandbox, &finished, 3.0);
    }
}
