//! What libc and C++'s library keep for a process is the whole program's, however the program reaches it.

use super::Program;
use lockclock_tests::Sandbox;
use std::fs;

fn program() -> Program {
    Program::with_flags("libcs_state.c", &["-fopenmp", "-fstack-protector-strong", "-U_FORTIFY_SOURCE"])
}

/// A program that is linked with a library of the same source.
fn with_library(source: &str) -> Program {
    let (sandbox, path) = (Sandbox::new(), format!("tests/programs/threads/{source}"));
    let library = sandbox.compile(&path, &["-DLIBRARY", "-shared", "-fPIC"]);
    fs::rename(library, sandbox.path("libown.so")).unwrap();
    let program = sandbox.compile(&path, &["-Wl,--no-as-needed", "-lown", "-Wl,-rpath,$ORIGIN"]);
    Program { sandbox, name: program.file_name().unwrap().to_str().unwrap().to_owned() }
}

#[test]
fn a_change_of_user_works_once_a_stack_is_shared() {
    program().compare_under(&["auto", "release"], "ids");
}

#[test]
fn threads_that_draw_at_once_draw_the_first_numbers_of_the_sequence() {
    program().compare_under(&["auto", "release"], "draws");
}

#[test]
fn a_coroutine_can_move_to_another_thread() {
    program().compare_under(&["auto", "release"], "coroutines");
}

#[test]
fn what_libc_allocates_for_the_program_can_be_handed_on() {
    program().compare_under(&["auto", "release"], "results");
}

#[test]
fn any_thread_can_go_on_with_a_conversion() {
    program().compare_under(&["auto", "release"], "conversions");
}

#[test]
fn a_locale_outlives_its_thread_and_works_in_all() {
    program().compare_under(&["auto", "release"], "locales");
}

#[test]
fn what_one_thread_registers_with_libc_holds_for_all() {
    program().compare_under(&["auto", "release"], "registrations");
}

#[test]
fn every_threads_fork_runs_the_programs_handlers() {
    program().compare_under(&["auto", "release"], "fork_handlers");
}

#[test]
fn the_affinity_format_knows_the_team() {
    program().compare_under(&["auto", "release"], "affinity");
}

#[test]
fn cxx_locales_hold_for_every_thread() {
    Program::new("locales.cpp").compare_under(&["auto", "release"], "");
}

#[test]
fn wrappers_find_the_functions_that_share() {
    with_library("wrappers.c").compare("", "").success();
}

#[test]
fn new_gives_shared_memory_though_an_allocator_replaces_it() {
    with_library("allocator.cpp").compare("", "").success();
}
