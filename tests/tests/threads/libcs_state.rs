//! What libc and C++'s library keep for a process is the whole program's, however the program reaches it.

use super::Program;
use lockclock_tests::{Running, Sandbox};
use std::fs;

fn program() -> Program {
    Program::with_flags("libcs_state.c", &["-fopenmp", "-fstack-protector-strong", "-U_FORTIFY_SOURCE"])
}

/// A program that is linked with a library of the same source.
fn with_library(source: &str) -> Program {
    with_library_and_flags(source, &[])
}

/// The same, with flags for both.
fn with_library_and_flags(source: &str, flags: &[&str]) -> Program {
    let (sandbox, path) = (Sandbox::new(), format!("tests/programs/threads/{source}"));
    let library = sandbox.compile(&path, &[&["-DLIBRARY", "-shared", "-fPIC"], flags].concat());
    fs::rename(library, sandbox.path("libown.so")).unwrap();
    let program =
        sandbox.compile(&path, &[&["-Wl,--no-as-needed", "-lown", "-Wl,-rpath,$ORIGIN"], flags].concat());
    Program { sandbox, name: program.file_name().unwrap().to_str().unwrap().to_owned() }
}

#[test]
fn a_change_of_user_works_once_a_stack_is_shared() {
    program().compare("", "ids").success();
}

#[test]
fn threads_that_draw_at_once_draw_the_first_numbers_of_the_sequence() {
    program().compare("", "draws").success();
}

#[test]
fn a_coroutine_can_move_to_another_thread() {
    program().compare("", "coroutines").success();
}

#[test]
fn what_libc_allocates_for_the_program_can_be_handed_on() {
    program().compare("", "results").success();
}

#[test]
fn any_thread_can_go_on_with_a_conversion() {
    program().compare("", "conversions").success();
}

#[test]
fn a_locale_outlives_its_thread_and_works_in_all() {
    program().compare("", "locales").success();
}

#[test]
fn what_one_thread_registers_with_libc_holds_for_all() {
    program().compare("", "registrations").success();
}

#[test]
fn threads_can_take_turns_at_getopt() {
    let program = Program::new("options.c");
    program.compare("", "long").success();
    program.compare("", "").success();
}

#[test]
fn what_a_thread_sets_is_not_undone_by_what_its_creator_had_set() {
    Program::new("first_changes.c").compare("", "").success();
}

#[test]
fn every_threads_fork_runs_the_programs_handlers() {
    program().compare("", "fork_handlers").success();
}

#[test]
fn the_affinity_format_knows_the_team() {
    program().compare("", "affinity").success();
}

#[test]
fn cxx_locales_hold_for_every_thread() {
    Program::new("locales.cpp").compare("", "").success();
}

#[test]
fn each_thread_has_its_own_list_in_gnus_allocator_for_threads() {
    Program::new("pooled_lists.cpp").compare("", "").success();
}

#[test]
fn a_late_thread_takes_over_the_list_of_one_that_has_ended() {
    Program::new("many_pooled_lists.cpp").compare("", "").success();
}

#[test]
fn fcloseall_flushes_the_streams_of_other_threads() {
    assert_eq!(Program::new("close_all.c").compare("", "").success(), "0, 7 bytes\n");
}

#[test]
fn fcloseall_does_not_wait_for_a_thread_that_reads() {
    assert_eq!(Program::new("close_all_beside_reader.c").compare("", "").success(), "0, 7 bytes\n");
}

#[test]
fn a_slow_handler_is_told_of_the_periods_that_its_timer_has_skipped() {
    Program::new("overruns.c").run("", "").success();
}

#[test]
fn wrappers_find_the_functions_that_share() {
    with_library("wrappers.c").compare("", "").success();
}

#[test]
fn new_gives_shared_memory_though_an_allocator_replaces_it() {
    with_library("allocator.cpp").compare("", "").success();
}

#[test]
fn a_child_has_its_parents_keys_generators_and_initialisations() {
    program().compare("", "childs_state").success();
}

#[test]
fn a_futex_wake_counts_whom_it_has_woken() {
    program().compare("", "futex_wakes").success();
}

#[test]
fn a_deadlock_among_futexes_is_reported() {
    program().is_stopped("futex_deadlock", "deadlock");
}

#[test]
fn a_limit_on_address_space_is_named_when_it_strikes() {
    program().is_stopped("memory_limit", "own limit on address space");
}

#[test]
fn an_abort_for_want_of_memory_names_the_programs_limit() {
    program().is_stopped("exhaustion", "own limit on address space");
}

#[test]
fn a_library_that_awaits_faults_stops_the_job() {
    let program = with_library("tracker.c");
    program.is_stopped("", "has a handler for SIGSEGV");
    program.compare("", "guard").success();
}

#[test]
fn threads_that_take_turns_by_a_release_store_print_in_turn() {
    Program::new("hand_overs.c").compare("", "output").success();
}

#[test]
fn an_atomic_flag_hands_over_the_directory_the_mask_and_the_environment() {
    let program = Program::new("hand_overs.c");
    for story in ["settings", "released_settings"] {
        program.compare("", story).success();
    }
}

#[test]
fn the_signals_of_a_threads_timers_and_children_are_the_programs() {
    Program::new("signal_sources.c").compare("", "of_threads").success();
}

#[test]
fn a_signal_that_another_thread_takes_keeps_its_information() {
    Program::new("signal_sources.c").compare("", "information").success();
}

#[test]
fn a_handler_runs_in_any_wait_with_a_full_mask() {
    Program::new("signal_sources.c").compare("", "full_masks").success();
}

#[test]
fn a_timer_that_is_left_to_main_brings_its_handler() {
    Program::new("signal_sources.c").compare("", "meter").success();
}

#[test]
fn a_signal_reaches_an_idle_thread_while_main_waits_for_input() {
    Program::new("signal_sources.c").compare("", "self_pipe").success();
}

#[test]
fn a_timer_that_main_has_blocked_keeps_ticking_in_another_thread() {
    Program::new("signal_sources.c").compare("", "ticks").success();
}

#[test]
fn threads_know_each_others_numbers_names_and_stacks() {
    program().compare("", "identities").success();
}

#[test]
fn a_file_works_from_all_threads_though_malloc_is_wrapped() {
    Program::new("wrapped_malloc.c").compare("", "").success();
}

#[test]
fn a_wide_stream_converts_by_its_locale_in_every_thread() {
    Program::new("locales.cpp").compare("", "wide").success();
}

#[test]
fn wrappers_of_malloc_may_count_in_a_global_and_keep_a_header() {
    for flags in
        [&["-fno-builtin"][..], &["-fno-builtin", "-DLOCKED"], &["-fno-builtin", "-no-pie", "-fno-pie"]]
    {
        Program::with_flags("tracked_malloc.c", flags).compare("", "").success();
    }
}

#[test]
fn the_loader_starts_a_deputy_without_the_executables_stub_for_calloc() {
    Program::with_flags("stubbed_calloc.c", &["-no-pie", "-fno-pie"]).compare("", "").success();
}

#[test]
fn wrappers_of_malloc_may_list_their_blocks_and_libcs() {
    let program = Program::with_flags("listed_malloc.c", &["-fno-builtin"]);
    program.compare("", "").success();
    Program::with_flags("listed_malloc.c", &["-fno-builtin", "-DARGZ"]).compare("", "").success();
}

#[test]
fn a_line_stays_shared_though_the_programs_realloc_copies_it() {
    Program::with_flags("tracked_malloc.c", &["-fno-builtin", "-DCOPYING"]).compare("", "").success();
}

#[test]
fn the_time_of_any_threads_children_is_counted() {
    Program::new("childrens_time.c").compare("", "").success();
}

#[test]
fn a_program_with_a_sanitizer_of_memory_or_threads_is_refused() {
    for kind in ["address", "thread", "leak"] {
        Program::with_flags("childrens_time.c", &[&format!("-fsanitize={kind}")])
            .is_stopped("", &format!("without -fsanitize={kind}"));
    }
    Program::with_flags("childrens_time.c", &["-fsanitize=undefined"]).compare("", "").success();
}

#[test]
fn a_child_may_make_a_thread_before_exec_but_not_wait_for_it() {
    let program = Program::new("before_exec.c");
    program.compare("", "helper").success();
    program.is_stopped("awaited_helper", "its child waited for something");
}

#[test]
fn a_child_can_use_a_locale_that_its_thread_never_has() {
    Program::new("before_exec.c").compare("", "locale").success();
}

#[test]
fn a_child_can_have_libc_read_its_files() {
    Program::new("before_exec.c").compare("", "reads").success();
}

#[test]
fn a_program_that_polls_knows_its_place_in_standard_output() {
    let program = Program::new("sized_records.c");
    let run = |launcher: &str| {
        program.sandbox.shell(&format!("{launcher} ./{} > file && cat file", program.name)).finish().success()
    };
    assert_eq!(run("./lockclock run --nodes 3 --"), run(""));
}

#[test]
fn a_child_can_use_locks_whose_memory_was_not_cleared() {
    Program::new("before_exec.c").compare("", "locks").success();
}

#[test]
fn a_child_inherits_the_files_of_every_thread() {
    let program = Program::new("before_exec.c");
    program.compare("", "files").success();
    program.is_stopped("pipe", "could not inherit");
}

/// Every system that has `grep` has that library.
#[test]
fn a_pattern_that_is_to_be_machine_code_works_in_every_thread() {
    Program::with_flags("patterns.c", &["-l:libpcre2-8.so.0"]).compare("", "").success();
}

#[test]
fn a_file_may_have_code_after_its_variables() {
    with_library_and_flags("split_code.c", &["-Wl,--section-start=.hot=0x200000"]).compare("", "").success();
}

#[test]
fn a_call_that_prints_to_a_full_disk_fails() {
    Program::new("full_output.c").compare("", "").success();
}

#[test]
fn the_loaders_complaint_outlasts_the_first_call_of_any_function() {
    Program::with_flags("complaints.c", &["-fno-builtin"]).compare("", "").success();
}

#[test]
fn a_timer_that_is_set_again_has_no_overruns_of_its_last_use() {
    Program::new("timer_anew.c").compare("", "").success();
}

#[test]
fn nor_has_a_timer_such_overruns_if_another_thread_or_a_rank_sets_it() {
    Program::new("timer_anew.c").compare("", "other").success();
    let Program { sandbox, name } = Program::with_flags("timer_anew.c", &["-DRANK", "-llockclock"]);
    assert_eq!(sandbox.run(&format!("run --nodes 3 --ranks 1 -- ./{name}")).success(), "0\n");
}

#[test]
fn the_runtime_calls_none_of_the_programs_functions_that_have_libcs_names() {
    let program = Program::with_flags("namesakes.c", &["-fno-builtin"]);
    for options in ["", "--on-failure restart --data data --checkpoint-every 1h"] {
        assert_eq!(program.compare(options, "").success(), "3003003 7\n");
    }
}

#[test]
fn nor_does_it_call_a_librarys_namesakes_or_take_their_calls() {
    let sandbox = Sandbox::new();
    let library = sandbox.compile("tests/programs/threads/namesakes_library.c", &["-shared", "-fPIC"]);
    let flags = [library.to_str().unwrap()];
    for flags in [&flags[..], &[flags[0], "-no-pie", "-fno-pie", "-Wl,-z,now"]] {
        let program = Program::with_flags("namesakes_user.c", flags);
        for options in ["", "--on-failure restart"] {
            assert_eq!(program.compare(options, "").success(), "3006003 1.5\n");
        }
    }
}

#[test]
fn a_library_that_wraps_libc_gets_the_programs_calls_and_none_of_the_runtimes() {
    for flags in [&["-w", "-fno-builtin"][..], &["-w", "-fno-builtin", "-Wl,-z,now"]] {
        let program = with_library_and_flags("tracing.c", flags);
        for options in ["", "--on-failure restart"] {
            assert_eq!(program.compare(options, "").success(), "120 30 30 1 7 1.5 1\n");
        }
        let mut preloaded = program.sandbox.lockclock(&format!("run -- ./{}", program.name));
        let job = Running::start(preloaded.env("LD_PRELOAD", "./libown.so"));
        assert_eq!(job.finish().success(), "120 30 30 1 7 1.5 1\n");
    }
}

#[test]
fn so_it_does_in_ranks_wherever_it_is_linked() {
    let Program { sandbox, .. } = with_library_and_flags("tracing.c", &["-w", "-fno-builtin"]);
    for [first, second] in [["-lown", "-llockclock"], ["-llockclock", "-lown"]] {
        let flags = ["-w", "-fno-builtin", "-fPIC", "-DRANK", first, second, "-Wl,-rpath,$ORIGIN"];
        sandbox.compile_marked("tests/programs/threads/tracing.c", &flags);
        for mode in ["stop", "restart"] {
            let job = sandbox.run(&format!("run --ranks 3 --on-failure {mode} --trust own -- ./tracing"));
            assert_eq!(job.success(), "120 10 10 1 7 1.5 1\n".repeat(3), "{first}, under {mode}");
        }
    }
}

#[test]
fn a_namesake_that_has_a_version_gets_no_calls_that_ask_for_libcs() {
    let sandbox = Sandbox::new();
    let script = sandbox.path("versions");
    std::fs::write(&script, "PLAYER_1 { global: play; }; PLAYER_2 { global: *; } PLAYER_1;").unwrap();
    let versions = format!("-Wl,--version-script={}", script.display());
    let library =
        sandbox.compile("tests/programs/threads/versioned_library.c", &["-shared", "-fPIC", &versions]);
    let stranger = sandbox.compile("tests/programs/threads/versioned_stranger.c", &["-shared", "-fPIC"]);
    let flags = [library.to_str().unwrap(), stranger.to_str().unwrap()];
    for flags in [&flags[..], &[flags[0], flags[1], "-no-pie", "-fno-pie", "-Wl,-z,now"]] {
        assert_eq!(
            Program::with_flags("versioned_user.c", flags).compare("", "").success(),
            "120 140 0\n-1\n"
        );
    }
}

#[test]
fn every_thread_complains_and_logs_under_the_programs_name() {
    for flags in [&[][..], &["-D_FORTIFY_SOURCE=2", "-fPIC"]] {
        let program = Program::with_flags("libcs_globals.c", flags);
        assert_eq!(program.compare("", "names").stderr, program.run_natively("names").stderr);
    }
}

#[test]
fn the_errors_of_all_threads_are_counted() {
    let program = Program::new("libcs_globals.c");
    for consistency in super::EVERY_CONSISTENCY {
        assert_eq!(program.run(&format!("--consistency {consistency}"), "count").stdout, "6\n");
    }
}

#[test]
fn threads_take_turns_at_the_lists_of_users_and_groups() {
    Program::new("libcs_globals.c").compare("", "accounts").success();
}

#[test]
fn the_step_of_lcong48_holds_for_a_state_of_any_threads_own() {
    Program::new("libcs_globals.c").compare("", "step").success();
}

#[test]
fn the_words_of_a_standard_stream_are_the_whole_programs() {
    Program::new("stream_words.cpp").compare("", "").success();
}

#[test]
fn a_thread_closes_anothers_converter_though_free_is_wrapped() {
    Program::with_flags("marked_malloc.c", &["-fno-builtin"]).compare("", "converter").success();
}

#[test]
fn libcs_blocks_are_dealt_again_without_a_publication_though_malloc_is_wrapped() {
    let program = Program::with_flags("marked_malloc.c", &["-fno-builtin"]);
    program.run("--consistency release --report report.json", "patterns").success();
    let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let publications = report["waits"]["publication"]["count"].as_u64().unwrap();
    // It was six for each of a thousand patterns, and is about 160.
    assert!(publications < 3000, "{publications}");
}
