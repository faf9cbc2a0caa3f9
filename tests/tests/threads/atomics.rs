//! Atomic instructions, fences and futexes, and what C++ and Rust build on them.

use super::{EVERY_CONSISTENCY, Program};

#[test]
fn every_locked_instruction_leaves_what_the_processor_would() {
    for flags in [&[][..], &["-no-pie", "-fno-pie"]] {
        Program::with_flags("atomics/instructions.c", flags).compare_under(&["auto"], "");
    }
}

#[test]
fn c11_atomics_count_exclude_and_publish() {
    let program = Program::with_flags("atomics/c11.c", &["-latomic"]);
    for part in ["counting", "list", "spin-lock", "fences", "sections", "handlers"] {
        program.compare_under(EVERY_CONSISTENCY, part);
        program.compare("--on-failure continue", part).success();
    }
}

#[test]
fn futexes_wait_wake_and_time_out() {
    Program::new("atomics/futex.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn shared_pointers_promises_and_latches_work() {
    let program = Program::with_flags("atomics/standard.cpp", &["-std=c++20"]);
    for part in ["shared-pointers", "promises", "latches", "waits", "stop-tokens"] {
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
