//! `--check`.

use lockclock_tests::{Finished, Sandbox, repository};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;

/// Gives the job, and what its report says of the check.
fn check(program: &str, flag: &str, options: &str) -> (Finished, Value) {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(&format!("tests/programs/check/{program}.c"), &[flag]);
    let job = sandbox.run(&format!("run --nodes 3 --check --report r.json {options} -- ./{program}"));
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap();
    (job, report["check"].clone())
}

/// The places of a program's lines that end in this comment.
fn lines(program: &str, comment: &str) -> Vec<String> {
    let text = fs::read_to_string(repository().join(format!("tests/programs/check/{program}.c"))).unwrap();
    let numbered = text.lines().zip(1..).filter(|(line, _)| line.ends_with(comment));
    numbered.map(|(_, number)| format!("{program}.c:{number}")).collect()
}

/// Checks that the races are on this data, each at its own one of the marked lines, and that there are no others.
#[track_caller]
fn assert_races(program: &str, (job, check): (Finished, Value), data: &[&str]) {
    let mut found = BTreeSet::new();
    for race in check["races"].as_array().unwrap() {
        let name = race["data"].as_str().unwrap();
        assert!(
            data.contains(&name) && job.stderr.contains(&format!("data race on {name},")),
            "{}",
            job.stderr
        );
        let certain = race["writers"].as_array().unwrap().iter().filter(|it| it["certain"] == true);
        found.extend(certain.map(|writer| (name, writer["line"].as_str().unwrap().to_owned())));
    }
    let expected = BTreeSet::from_iter(data.iter().copied().zip(lines(program, "// races")));
    assert_eq!(found, expected, "{}", job.stderr);
    job.success();
}

#[test]
fn races_are_named_by_their_data_and_their_lines() {
    let image = format!("the allocation at {}", lines("racy", "// allocates")[0]);
    let data = ["`counter`", "`flag`", &image, "a local variable", "`guarded`"];
    for options in ["--on-failure stop", "--on-failure restart"] {
        assert_races("racy", check("racy", "-fopenmp", options), &data);
    }
}

#[test]
fn ranks_race_on_a_region() {
    let region = format!("the allocation at {}", lines("ranks", "// allocates")[0]);
    assert_races("ranks", check("ranks", "-llockclock", "--ranks 3"), &[&region]);
}

#[test]
fn every_kind_of_synchronisation_orders_writes() {
    for options in ["--on-failure stop", "--on-failure restart", "--run-ahead --workers-per-node 2"] {
        let (job, check) = check("ordered", "-fopenmp", options);
        assert_eq!(check, json!({"strict": false, "races": []}), "{options}: {}", job.stderr);
        assert!(job.stderr.contains("--check found no data race"), "{}", job.stderr);
        assert_eq!(job.success(), "45 45 1504\n");
    }
}

#[test]
fn a_strict_job_says_that_it_was_not_checked() {
    let (job, check) = check("racy", "-fopenmp", "--strict");
    assert_eq!(check, json!({"strict": true, "races": []}), "{}", job.stderr);
    assert!(job.stderr.contains("could check nothing after that"), "{}", job.stderr);
    job.success();
}
