//! Atomics that are calls, as in the code that `lockclock cc` builds. `litmus.rs` has the tests of their order.

use super::{EVERY_CONSISTENCY, Program};
use lockclock_tests::{Sandbox, Signal, eventually, installed, signal};

const CONTINUE: &str = "--on-failure continue --failure-timeout 1h";

fn marked(source: &str, flags: &[&str]) -> Program {
    Program::built_by(Sandbox::compile_marked, &format!("atomics/{source}"), flags)
}

#[test]
fn every_function_of_libatomics_gives_what_its_own_would() {
    let program = marked("calls.c", &["-latomic"]);
    for options in ["", "--strict"] {
        program.compare(options, "").success();
    }
}

#[test]
fn operations_that_change_no_shared_word_take_no_lock() {
    let program = marked("quiet.c", &[]);
    program.compare("--report report.json", "").success();
    let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert!(report["sections"].as_u64().unwrap() < 100, "{report}");
}

#[test]
fn statics_initialisers_and_assembly_hand_data_over() {
    if !installed(&["c++"]) {
        return;
    }
    let program = marked("hand_overs.cpp", &["-std=c++17"]);
    for options in ["--consistency entry", "--workers-per-node 2", CONTINUE] {
        let job = program.compare(options, "");
        assert_eq!((job.stdout.as_str(), job.stderr.as_str()), ("0 stale\n", ""), "{options}");
    }
}

#[test]
fn an_assignment_to_a_whole_volatile_struct_hands_data_over() {
    let program = marked("whole_note.c", &["-fatomic-volatile"]);
    for options in ["", CONTINUE] {
        program.compare(options, "").success();
    }
}

#[test]
fn openmps_atomic_reads_and_writes_hand_data_over() {
    marked("turns.c", &["-fopenmp"]).compare_under(EVERY_CONSISTENCY, "");
    if installed(&["gfortran"]) {
        marked("turns_in_fortran.f90", &["-fopenmp"]).compare_under(EVERY_CONSISTENCY, "");
    }
}

#[test]
fn a_flag_that_joins_a_run_of_atomics_hands_output_over() {
    let program = marked("printed_turns.c", &["-fopenmp", "-fatomic-volatile"]);
    for manner in ["atomics", "volatile"] {
        program.compare("", manner).success();
    }
}

#[test]
fn a_flag_hands_settings_over() {
    if installed(&["c++"]) {
        marked("flagged_format.cpp", &[]).compare("", "").success();
    }
}

#[test]
fn no_store_outlives_its_dead_holder() {
    let program = marked("dead_holder.c", &["-fatomic-volatile"]);
    for manner in ["fence", "mfence", "volatile", "atomic"] {
        let expected = "died 1, accounts 100 and 0, transfers 0, attempts 0\n";
        assert_eq!(program.run(CONTINUE, manner).success(), expected, "{manner}");
    }
}

#[test]
fn a_volatile_store_in_a_section_that_could_be_discarded_is_seen_after_the_unlock() {
    marked("dead_holder.c", &["-fatomic-volatile"]).compare(CONTINUE, "polled").success();
}

#[test]
fn a_section_does_not_wait_for_a_paused_holder_of_another_lock_on_its_page() {
    let Program { sandbox, .. } = marked("paused_holder.c", &[]);
    let job = sandbox.start("run --nodes 3 --count-main --on-failure stop -- ./paused_holder");
    let holder = eventually("the holder's id", || job.stdout().strip_suffix('\n')?.parse().ok());
    signal(holder, Signal::STOP);
    std::fs::write(sandbox.path("go"), "").unwrap();
    job.eventually("the other section", || job.stdout().contains("updated").then_some(()));
    signal(holder, Signal::CONT);
    job.finish().success();
}

fn race_with_handler(program: &Program) {
    for activity in ["sleeps", "joins", "waits", "stores"] {
        for period in [100, 3000] {
            program.compare("", &format!("{activity} {period}")).success();
        }
    }
    program
        .compare("--on-failure restart --checkpoint-every 100ms --failure-timeout 1h", "waits 1000")
        .success();
}

#[test]
fn a_handlers_store_is_not_mixed_with_another_threads() {
    race_with_handler(&marked("racing_handler.c", &[]));
}

#[test]
fn nor_is_it_in_a_strict_job() {
    race_with_handler(&Program::plain("atomics/racing_handler.c", &[]));
}
