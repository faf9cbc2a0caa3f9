//! `--profile`. Each program has one cause of slowness planted, and its row must have the time that the link or its sleep takes.
//!
//! That row must lead the table, and get the advice. A busy machine can add time to any row, so the queue keeps cores free for these.

use crate::support::*;
use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, repository, signal};
use serde_json::Value;
use std::fs;

const MIB: f64 = (1 << 20) as f64;

/// Compiles a program, and gives the place of its line that ends in this comment.
fn prepare(sandbox: &Sandbox, program: &str, comment: &str) -> String {
    let source = format!("tests/programs/profile/{program}.c");
    sandbox.compile(&source, &["-fopenmp"]);
    let text = fs::read_to_string(repository().join(source)).unwrap();
    format!("{program}.c:{}", 1 + text.lines().position(|line| line.ends_with(comment)).unwrap())
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

/// A job's profile, as reported and as printed.
struct Profiled {
    report: Value,
    table: String,
}

impl Profiled {
    /// Checks that the rows are in order and add up, and that the table ends with the report's advice.
    #[track_caller]
    fn read(sandbox: &Sandbox, finished: &Finished) -> Self {
        let report = serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap();
        let job = Self { report, table: finished.stderr.clone() };
        let (table, places) = (&job.table, job.rows().split_last().unwrap().1);
        assert!(places.is_sorted_by_key(|row| -number(&row["lost_s"])), "{table}");
        let wall_s: f64 = job.rows().iter().map(|row| number(&row["wall_s"])).sum();
        assert!((wall_s / job.figure("wall_s") - 1.0).abs() < 0.1, "{table}");
        let printed = table.lines().skip_while(|line| !line.contains("times the speed")).nth(1);
        assert!(job.advice().is_none_or(|advice| printed == Some(advice)), "{table}");
        job
    }

    fn figure(&self, name: &str) -> f64 {
        number(&self.report["profile"][name])
    }

    fn advice(&self) -> Option<&str> {
        self.report["profile"]["advice"].as_str()
    }

    fn rows(&self) -> &[Value] {
        self.report["profile"]["rows"].as_array().unwrap()
    }

    #[track_caller]
    fn row(&self, kind: &str, place: &str) -> &Value {
        self.rows().iter().find(|row| row["kind"] == kind && row["place"] == place).expect(&self.table)
    }

    /// The seconds that all threads have computed.
    fn work(&self) -> f64 {
        self.figure("speedup") * self.figure("wall_s")
    }

    /// Checks that the row has at least so many seconds in these columns, leads the table, and has advice with those words.
    #[track_caller]
    fn assert_found(&self, row: &Value, columns: &[&str], least_s: f64, advice: &str) {
        let table = &self.table;
        let waited: f64 = columns.iter().map(|&column| number(&row[column])).sum();
        assert!(waited >= least_s, "{row}\n{table}");
        assert_eq!(*row, self.rows()[0], "{table}");
        let first_row = table.lines().skip_while(|line| !line.contains("WALL")).nth(1).unwrap();
        assert!(first_row.contains(row["place"].as_str().unwrap()), "{table}");
        assert!(self.advice().is_some_and(|it| it.contains(advice)), "{table}");
    }
}

/// Runs a program, and gives its profile and the row of that kind for its planted line.
#[track_caller]
fn run_planted(program: &str, options: &str, kind: &str) -> (Profiled, Value) {
    let sandbox = Sandbox::new();
    let planted = prepare(&sandbox, program, "// planted");
    let mut command =
        sandbox.lockclock(&format!("run --nodes 4 --profile --report r.json {options} -- ./{program}"));
    // Ordered stores would be a second cause.
    command.env("LOCKCLOCK_TRUST", "all");
    let finished = Running::start(command.env("OMP_NUM_THREADS", "4")).finish();
    let job = Profiled::read(&sandbox, &finished);
    finished.success();
    let row = job.row(kind, &planted).clone();
    (job, row)
}

#[test]
fn planes_that_are_dealt_round_the_threads() {
    let (job, row) = run_planted("cyclic", "--link 2ms,100M --run-ahead", "region");
    assert!(row["data"] == "the allocation at cyclic.c:7" && row["passes"] == 12.0, "{row}");
    assert!(number(&row["bytes"]) > 24.0 * MIB, "{row}");
    job.assert_found(&row, &["faults_s", "barrier_s"], 0.3, "schedule(static, 1)");
}

#[test]
fn a_critical_in_an_inner_loop() {
    let (job, row) = run_planted("critical", "--link 2ms", "call");
    assert!(job.report["busiest_locks"][0]["taken_at"] == row["place"] && row["passes"] == 100.0, "{row}");
    job.assert_found(&row, &["locks_s"], 0.2, "once after the loop");
}

#[test]
fn main_reading_a_whole_array_in_each_step() {
    let options = "--link 2ms,30M --on-failure restart --checkpoint-every 1h --failure-timeout 60s";
    let (job, row) = run_planted("scan", options, "serial_fault");
    // Most steps' pages come with the barrier before, and not by faults.
    assert!(row["data"] == "the allocation at scan.c:7" && number(&row["bytes"]) > 32.0 * MIB, "{row}");
    let advice = "main alone goes through the allocation at scan.c:7";
    job.assert_found(&row, &["faults_s", "barrier_s"], 0.5, advice);
}

#[test]
fn steps_that_are_shorter_than_a_round_trip() {
    let (job, row) = run_planted("short_steps", "--link 5ms", "region");
    assert!(row["passes"] == 150.0 && number(&row["barrier_s"]) >= 0.4, "{row}");
    job.assert_found(&row, &["barrier_s"], 0.4, "do more between two barriers");
}

#[test]
fn frees_that_every_machine_must_hear_of() {
    let (job, row) = run_planted("frees", "--link 5ms --run-ahead", "discard");
    job.assert_found(&row, &["faults_s"], 0.5, "allocate it once");
}

#[test]
fn an_atomic_in_an_inner_loop() {
    let (job, row) = run_planted("atomic", "--link 4ms", "atomic");
    job.assert_found(&row, &["locks_s", "faults_s"], 0.2, "for the atomic at atomic.c:8");
}

#[test]
fn one_thread_with_more_work() {
    let (job, row) = run_planted("uneven", "", "region");
    assert!(row["passes"] == 5.0 && number(&row["wall_s"]) >= 1.5, "{row}");
    assert_eq!(row["slowest_host"], "127.0.0.3");
    job.assert_found(&row, &["imbalance_s"], 0.65, "some threads have more work");
}

#[test]
fn one_slow_machine() {
    let (job, row) = run_planted("slow_machine", "", "region");
    assert!(row["slowest_host"] == "127.0.0.3" && row["is_host_slow"] == true, "{row}\n{}", job.table);
    assert!(job.advice().is_some_and(|it| it.contains("the others wait for 127.0.0.3")), "{}", job.table);
}

/// Checks that the profile has at least so many of the steps of all four threads of `./sound`, and no advice.
#[track_caller]
fn assert_sound(sandbox: &Sandbox, finished: &Finished, steps: f64) {
    let job = Profiled::read(sandbox, finished);
    let (table, stepping) = (&job.table, job.row("barrier", "sound.c:14"));
    assert!(table.contains("up to the barrier at sound.c:14"), "{table}");
    assert!(number(&stepping["computing_s"]) > 0.4 * steps && job.work() >= 4.0 * 0.5 * steps, "{table}");
    assert!(job.advice().is_none(), "{table}");
}

#[test]
fn a_sound_program_gets_no_advice() {
    let sandbox = Sandbox::new();
    prepare(&sandbox, "sound", "// all the time");
    let options = "--on-failure continue --failure-timeout 60s --profile --report r.json";
    assert_sound(&sandbox, &sandbox.run(&format!("run --nodes 4 {options} -- ./sound")), 4.0);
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
