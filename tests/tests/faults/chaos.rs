//! Short rounds of `lockclock chaos`.

use lockclock_tests::Sandbox;

fn passes(sandbox: &Sandbox, options: &str) {
    let report = sandbox.run(&format!("chaos --failure-timeout 2s --keep records {options}")).success();
    assert!(report.contains("PASSED"), "{report}");
}

#[test]
fn the_promises_hold_through_kills_and_pauses() {
    let kinds = "kill-worker,kill-machine,reboot,long-pause";
    passes(&Sandbox::new(), &format!("--seed 1 --workers 15 --faults 4 --kinds {kinds}"));
}

#[test]
fn the_promises_hold_through_partitions() {
    let kinds = "cut,cut-incoming,cut-outgoing,cut-link";
    passes(&Sandbox::new(), &format!("--seed 2 --workers 15 --faults 4 --kinds {kinds}"));
}

#[test]
fn the_promises_hold_for_plain_threads() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/chaos_threads.c", &[]);
    let kinds = "kill-worker,kill-machine,reboot";
    passes(&sandbox, &format!("--threads ./chaos_threads --seed 3 --workers 10 --faults 3 --kinds {kinds}"));
}

#[test]
fn the_promises_hold_through_blackouts() {
    passes(&Sandbox::new(), "--seed 3 --machines 4 --workers 12 --faults 2 --kinds reboot --blackouts 5");
}

#[test]
fn the_workload_and_the_checker_run_by_themselves() {
    let sandbox = Sandbox::new();
    sandbox.run("run --ranks 6 -- ./lockclock chaos worker --records records --seconds 1").success();
    sandbox.run("chaos check --complete records").success();

    let record = sandbox.path("records/worker-0.record");
    let lines = std::fs::read_to_string(&record).unwrap();
    std::fs::write(&record, lines.replacen('\n', "\n\n", 1)).unwrap();
    assert!(sandbox.run("chaos check --complete records").failure().contains("line 2 cannot be read"));

    std::fs::write(&record, &lines[..lines.len() / 2]).unwrap();
    std::fs::remove_file(sandbox.path("records/worker-1.record")).unwrap();
    sandbox.run("chaos check records").success();

    std::fs::write(&record, lines.replacen("whole", "torn", 1)).unwrap();
    let verdict = sandbox.run("chaos check records");
    assert!(!verdict.status.success() && verdict.stdout.contains("BROKEN"), "{verdict:?}");
}

#[test]
fn a_program_that_fails_with_no_fault_is_not_passed() {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.path("input"), "").unwrap();
    let finished = sandbox.run("chaos restart --machines 4 --faults 1 cat input");
    assert!(finished.stdout.contains("cat: input"), "{finished:?}");
    assert!(finished.failure().contains("it runs in an empty folder"));
}
