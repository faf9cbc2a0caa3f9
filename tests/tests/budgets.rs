//! What each yardstick may cost in each mode, in counts that do not depend on how busy the machine is.
//!
//! After a gain, run this with `--nocapture` a few times, and copy the largest of what it prints into the table.

use lockclock_tests::{Running, Sandbox};
use serde_json::Value;

/// The most that a job has been seen to count, on four nodes of four workers. A count that does not repeat is `-`.
const BUDGETS: &str = "
    program    mode       requests  publications  messages  kilobytes  protections  round_trips
    survey     restart        1400          2600     16000       7000         6500            -
    survey     stop           1600          4800     46000      13000        14000            -
    survey     continue       1800          4600     45000      56000        16000            -
    gradient   restart        2700           200      8500       3300         4400          100
    gradient   stop           2900           190     12500       3500         4600          150
    solver     restart        4300          4500     21000      29000        18000          400
    solver     stop           4200          4500     21000      29000        18000          550
    wave       restart         940          1700      5300      18000         1500          110
    wave       stop            910          1700      5500      18000         1500          160
    wave       continue        780          1700     16000     240000         4200          580
    model      restart        1100            90      2400     110000         1200           58
    model      stop            880            91      2900     110000          940           88
    model      continue        760            89      2200     140000          810          130
    migrate    restart        1400           100         -       9000         5200          120
    migrate    stop           1500           140         -      18000         5200          170
";

/// Where the report has each column, and its unit.
const COUNTS: [(&str, u64); 6] = [
    ("/counters/faults", 1),
    ("/counters/publications", 1),
    ("/counters/messages", 1),
    ("/wire_bytes", 1000),
    ("/counters/protection_changes", 1),
    ("/round_trips", 1),
];

/// A count fails above this share of its budget, which leaves room for races and none for a doubling.
const MOST_PERCENT: u64 = 150;

/// No checkpoint is taken and no machine is given up, since either would depend on the time.
fn options_of(mode: &str) -> String {
    let checkpoints = if mode == "restart" { "--checkpoint-every 1h" } else { "" };
    format!("--nodes 4 --workers-per-node 4 --on-failure {mode} --failure-timeout 1h {checkpoints}")
}

/// `model` has none, and checks itself.
fn answer_of(output: &str) -> [Value; 2] {
    let answer: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap_or_default();
    ["ok", "digest"].map(|key| answer[key].clone())
}

fn keeps_its_budgets(program: &str, flags: &[&str], arguments: &str) {
    let sandbox = Sandbox::new();
    let path = sandbox.compile_marked(&format!("benchmarks/{program}.c"), &[flags, &["-O3", "-lm"]].concat());
    let mut native = sandbox.command(path);
    native.env("OMP_NUM_THREADS", "2").args(arguments.split(' '));
    let expected = answer_of(&Running::start(&mut native).finish().success());
    let table = Vec::from_iter(BUDGETS.trim().lines().map(|row| Vec::from_iter(row.split_whitespace())));
    let rows = Vec::from_iter(table.iter().filter(|row| row[0] == program));
    assert!(!rows.is_empty(), "the table lacks {program}");
    let mut excesses = Vec::new();
    for row in rows {
        let run = format!("run {} --report report.json -- ./{program} {arguments}", options_of(row[1]));
        let job = Running::start(sandbox.lockclock(&run).env("OMP_NUM_THREADS", "16")).finish();
        assert_eq!(answer_of(&job.success()), expected, "{run}");
        let report: Value =
            serde_json::from_slice(&std::fs::read(sandbox.path("report.json")).unwrap()).unwrap();
        let counts =
            COUNTS.map(|(path, unit)| report.pointer(path).and_then(Value::as_u64).expect(path) / unit);
        let columns = || table[0].iter().zip(row).skip(2).zip(counts);
        let found =
            String::from_iter(columns().map(|((name, _), count)| format!("{count:0$}", name.len() + 2)));
        println!("    {program:11}{:9}{found}", row[1]);
        for ((name, budget), count) in columns().filter(|((_, budget), _)| **budget != "-") {
            if count * 100 > budget.parse::<u64>().unwrap() * MOST_PERCENT {
                excesses.push(format!("{program} under {}: {count} {name} for a budget of {budget}", row[1]));
            }
        }
    }
    assert!(excesses.is_empty(), "{}", excesses.join("\n"));
}

#[test]
fn survey() {
    keeps_its_budgets("survey", &[], "--threads 16 --shots 4 --steps 40 --area 256 --aperture 32 --depth 80");
}

#[test]
fn gradient() {
    keeps_its_budgets("gradient", &["-fopenmp"], "--shots 32 --batch 16 --samples 32");
}

#[test]
fn solver() {
    keeps_its_budgets("solver", &["-fopenmp"], "--planes 130 --side 64 --steps 40");
}

#[test]
fn wave() {
    keeps_its_budgets("wave", &[], "--threads 16 --planes 256 --side 32 --steps 100");
}

#[test]
fn model() {
    keeps_its_budgets("model", &[], "--threads 16 --megabytes 32 --hold-s 0");
}

#[test]
fn migrate() {
    keeps_its_budgets("migrate", &["-fopenmp"], "--frequencies 32 --traces 512 --work 10");
}
