//! Descriptors, streams, Fortran's units and signals, used by threads that did not open or ask for them.

use super::Program;
use lockclock_tests::{Sandbox, installed};
use std::fs;

const LAYOUTS: [&str; 2] = ["", "--workers-per-node 3 --consistency entry"];

impl Program {
    fn read(&self, name: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.sandbox.path(name)).unwrap()).into()
    }
}

#[test]
fn a_descriptor_works_from_any_thread() {
    let program = Program::new("any_descriptor.c");
    for options in LAYOUTS.into_iter().chain(["--on-failure continue"]) {
        let job = program.compare(options, "");
        assert_eq!(job.stderr, "");
        job.success();
    }
    assert_eq!(program.run("", "broken-pipe").status.code(), Some(128 + 13));
}

#[test]
fn the_rarer_forms_of_a_call_reach_another_threads_file_and_its_mapping() {
    let program = Program::new("rare_calls.c");
    for options in ["", "--on-failure restart"] {
        program.compare(options, "").success();
    }
}

#[test]
fn each_write_of_a_series_is_done_when_it_returns_and_has_its_own_result() {
    let program = Program::new("write_series.c");
    for options in ["--link 2ms", "--on-failure restart --checkpoint-every 50ms"] {
        for story in ["records", "mapped", "large", "stream"] {
            program.compare(options, story).success();
        }
    }
    program.compare("", "failing");
    program.compare("--on-failure continue", "failing");
}

#[test]
fn a_stream_and_a_folder_work_from_any_thread() {
    let program = Program::new("any_stream.c");
    let run = |command: &str| {
        let printed = program.sandbox.shell(&format!("seq 300 | {command} ./any_stream")).finish().success();
        (printed, program.read("large"), program.read("adopted"))
    };
    let native = run("");
    for options in LAYOUTS {
        assert_eq!(run(&format!("./lockclock run --nodes 4 --count-main {options} --")), native);
    }
}

#[test]
fn a_signal_reaches_any_thread() {
    let program = Program::new("any_signal.c");
    LAYOUTS.into_iter().for_each(|options| _ = program.compare(options, "").success());
}

#[test]
fn a_fortran_unit_works_from_any_thread() {
    if !installed(&["gfortran"]) {
        return;
    }
    let program = Program::with_flags("any_unit.f90", &["-fopenmp"]);
    for options in LAYOUTS {
        program.compare(options, "").success();
        assert_eq!(program.read("printed.txt"), "redirected\n".repeat(8));
    }
    let job = program.compare("", "error");
    assert!(job.stderr.contains("Cannot open file 'no/such/file'"), "{}", job.stderr);
    assert_eq!(program.read("lines.txt").lines().count(), 200);
}

#[test]
fn the_environment_may_choose_fortrans_standard_units() {
    if !installed(&["gfortran"]) {
        return;
    }
    let program = Program::with_flags("chosen_units.f90", &["-fopenmp"]);
    let script = "GFORTRAN_STDOUT_UNIT=8 GFORTRAN_STDERR_UNIT=9 ./lockclock run --nodes 3 -- ./chosen_units";
    let job = program.sandbox.shell(script).finish();
    let lines = |unit| format!("{unit} 0\n{unit} 1\n{unit} 2\n");
    assert!(job.stderr.contains(&lines(9)), "{}", job.stderr);
    assert_eq!([job.success(), program.read("fort.6"), program.read("fort.0")], [8, 6, 0].map(lines));
}

#[test]
fn an_asynchronous_fortran_unit_stops_the_job() {
    if !installed(&["gfortran"]) {
        return;
    }
    let program = Program::with_flags("asynchronous.f90", &["-fopenmp"]);
    for opener in ["main", "other"] {
        program.compare("", &format!("no {opener}")).success();
        program.is_stopped(&format!("Yes {opener}"), "asynchronous='yes'");
    }
}

#[test]
fn a_file_stream_of_the_cxx_library_works_from_any_thread() {
    if installed(&["c++"]) {
        Program::new("any_fstream.cpp").compare("", "").success();
    }
}

#[test]
fn the_jobs_output_can_be_opened_by_its_name() {
    let (threads, ranks) = (Program::new("named_output.c"), Sandbox::new());
    ranks.compile("tests/programs/threads/named_output.c", &["-Wl,--no-as-needed", "-llockclock"]);
    let lines = |name| format!("{name} begins\n{name} by a stream\nby a descriptor\n");
    for options in ["", "--on-failure restart --checkpoint-every 50ms"] {
        for job in
            [threads.run(options, ""), ranks.run(&format!("run --ranks 1 {options} -- ./named_output"))]
        {
            assert_eq!(job.stderr.matches("a remark\n").count(), 2, "{job:?}");
            assert_eq!(job.success(), lines("main") + &lines("the thread") + "the end\n");
        }
    }
}

#[test]
fn a_lock_that_is_given_up_by_closing_its_file_hands_over_memory() {
    let ways = ["close", "fclose", "open_file", "duplicate", "dup2", "record", "foreign", "foreign_fclose"];
    let program = Program::new("unlocking_close.c");
    ["--on-failure stop", "--on-failure restart"].iter().for_each(|mode| program.agrees(mode, &ways));
}
