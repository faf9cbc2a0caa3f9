//! Atomic instructions, fences and futexes, and what C++ and Rust build on them.

use super::{EVERY_CONSISTENCY, Program};
use lockclock_tests::eventually;

#[test]
fn every_locked_instruction_leaves_what_the_processor_would() {
    for flags in [&[][..], &["-no-pie", "-fno-pie"]] {
        Program::with_flags("atomics/instructions.c", flags).compare_under(&["auto"], "");
    }
}

#[test]
fn c11_atomics_count_exclude_and_publish() {
    let program = Program::with_flags("atomics/c11.c", &["-latomic"]);
    for part in
        "counting list spin-lock plain-unlock fences sections handlers large lent-stack no-retry child"
            .split(' ')
    {
        for options in
            ["--consistency entry", "--consistency release", "--workers-per-node 3", "--on-failure continue"]
        {
            let job = program.compare(options, part);
            assert_eq!(job.stderr, "", "{part} {options}");
            job.success();
        }
    }
}

#[test]
fn futexes_wait_wake_and_time_out() {
    Program::new("atomics/futex.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn shared_pointers_promises_and_latches_work() {
    let program = Program::with_flags("atomics/standard.cpp", &["-std=c++20"]);
    for part in ["shared-pointers", "promises", "latches", "waits", "stop-tokens", "atomic-pointers"] {
        program.compare_under(&["auto", "release"], part);
    }
}

#[test]
fn rusts_own_threads_locks_and_channels_work() {
    let program = Program::new("atomics/standard_threads.rs");
    for part in ["mutex", "condvar", "channels", "others", "panics"] {
        program.compare_under(&["auto"], part);
    }
}

#[test]
fn atomics_that_cannot_be_found_are_warned_of_by_function() {
    let program = Program::with_flags("atomics/c11.c", &["-latomic", "-fno-asynchronous-unwind-tables"]);
    let complaint = program.run("", "nothing").stderr;
    assert!(complaint.contains("unwind tables") && complaint.contains("exclude"), "{complaint}");
    assert!(
        !Program::with_flags("atomics/c11.c", &["-latomic"]).run("", "nothing").stderr.contains("atomic")
    );
}

#[test]
fn a_thread_that_polls_sees_what_has_been_published() {
    let program = Program::new("atomics/spinning.c");
    for rest in ["busily", "yielding", "sleeping"] {
        assert_eq!(program.compare("", &format!("answered {rest}")).stderr, "");
    }
}

#[test]
fn a_thread_that_spins_for_long_is_named_with_its_line() {
    let program = Program::new("atomics/spinning.c");
    let source = include_str!("../../programs/threads/atomics/spinning.c");
    let job = program.sandbox.start("run --nodes 4 -- ./spinning unanswered");
    for (thread, mark) in [(2, "/* busily */"), (3, "/* yielding */")] {
        let line = 1 + source.lines().position(|line| line.ends_with(mark)).unwrap();
        let words = format!("thread {thread} has been spinning at spinning.c:{line} ");
        eventually(&words, || job.stderr().contains(&words).then_some(()));
    }
    std::fs::write(program.sandbox.path("answer"), "").unwrap();
    let job = job.finish();
    assert_eq!(job.stderr.matches("spinning at").count(), 2, "{}", job.stderr);
    job.success();
}
