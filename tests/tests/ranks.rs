//! Ranks programs in C and Rust on a real local cluster, under both ways of finding writes.

#[path = "ranks/beside_sections.rs"]
mod beside_sections;
#[path = "ranks/guests.rs"]
mod guests;
#[path = "ranks/hand_overs.rs"]
mod hand_overs;
#[path = "ranks/late_grants.rs"]
mod late_grants;
#[path = "ranks/loaded_later.rs"]
mod loaded_later;
#[path = "ranks/many_locks.rs"]
mod many_locks;
#[path = "ranks/unwatched.rs"]
mod unwatched;
#[path = "ranks/waiting_threads.rs"]
mod waiting_threads;

use lockclock_tests::{Finished, Running, Sandbox, installed, repository};

const MECHANISMS: [&str; 2] = ["userfaultfd", "mprotect"];

/// Runs `case`, which may be followed by a number, from `tests/programs/ranks/PROGRAM.c`.
fn run(program: &str, case: &str, options: &str, mechanism: &str) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.compile(&format!("tests/programs/ranks/{program}.c"), &["-D_FORTIFY_SOURCE=2", "-llockclock"]);
    let mut command = sandbox.lockclock(&format!("run {options} -- ./{program} {case}"));
    // The first is left to be chosen, so that these tests pass where it is forbidden too.
    command.env("LOCKCLOCK_DETECTION", if mechanism == MECHANISMS[0] { "" } else { mechanism });
    Running::start(&mut command).finish()
}

fn passes(program: &str, case: &str, nodes: u32, ranks: usize) {
    for mechanism in MECHANISMS {
        let finished = run(program, case, &format!("--nodes {nodes} --ranks {ranks}"), mechanism);
        assert_eq!(finished.success(), "ok\n".repeat(ranks), "under {mechanism}");
    }
}

/// A module of tests for each program, and a test for each case: `case [size] on nodes, ranks`.
macro_rules! cases {
    ($($program:ident { $($case:ident $([$size:literal])? on $nodes:literal, $ranks:literal;)* })*) => {$(
        mod $program {$(
            #[test]
            fn $case() {
                super::passes(stringify!($program), concat!(stringify!($case) $(, " ", $size)?), $nodes, $ranks);
            }
        )*}
    )*};
}

cases! {
    regions {
        start_zeroed_at_one_address on 3, 5;
        bad_requests_harm_nothing on 3, 3;
        bytes_interleave on 3, 7;
        sparse_costs_what_is_touched [101000] on 2, 2;
        pages_of_one_writer_are_still_shared on 3, 3;
        a_section_may_be_large on 3, 4;
    }
    mutexes {
        count_exactly on 3, 6;
        refuse_while_held on 3, 5;
        keep_their_types on 3, 4;
        nest on 4, 8;
        go_hand_over_hand on 3, 6;
        are_independent on 3, 6;
        in_private_memory_are_libcs on 2, 2;
    }
    threads_and_atomics {
        atomics_lose_no_update on 3, 4;
        nor_do_those_that_are_too_large_for_an_instruction on 3, 3;
        an_atomic_flag_shows_what_came_before_it on 3, 3;
        two_threads_take_turns on 3, 3;
        a_thread_that_only_reads_changes_nothing on 2, 2;
        private_atomics_work_where_signals_are_blocked on 2, 2;
        private_atomics_work_in_contexts_and_handlers_with_full_masks on 2, 2;
        children_reset_signals_while_a_thread_sets_one on 2, 2;
        a_try_takes_a_free_mutex_while_another_thread_holds_one on 2, 1;
        threads_that_try_keep_nobody_from_a_barrier on 3, 3;
        another_threads_try_wakes_no_waiter on 2, 2;
        a_flag_is_seen_after_the_thread_that_got_its_region_has_ended on 3, 3;
        threads_that_try_count_exactly on 3, 3;
        a_thread_that_has_tried_and_needs_the_mutex_wakes_no_waiter on 2, 2;
        an_exit_keeps_what_was_stored_during_anothers_section on 3, 2;
        a_mutex_passes_on_what_was_stored_during_anothers_section on 3, 2;
        a_thread_that_has_never_faulted_loses_no_store on 3, 4;
        an_exit_leaves_no_part_of_anothers_section on 3, 8;
        an_exit_during_anothers_atomic_holds_no_rank_up on 3, 6;
        once_runs_once on 3, 6;
        c11_mutexes_keep_ranks_out on 3, 3;
        advice_and_closing_harm_nothing on 3, 3;
    }
    once {
        may_be_called_by_many_threads on 2, 2;
        two_threads_may_run_initialisers_at_once on 2, 2;
        a_mutex_passes_on_what_an_initialiser_has_written on 2, 2;
    }
    flags {
        hand_data_to_and_fro on 3, 2;
        are_shown_by_a_handler_that_returns_into_a_read on 3, 2;
        are_seen_only_after_their_data on 3, 2;
        show_what_a_section_has_written on 3, 2;
        save_no_part_of_a_section on 3, 2;
        give_a_spin_lock_back on 3, 4;
        come_before_a_load_that_follows_a_fence on 3, 2;
        are_not_lost_when_a_thread_begins on 3, 3;
        are_seen_from_within_a_section on 3, 2;
    }
    interrupted {
        calls_stay_whole on 3, 3;
        a_second_thread_sees_no_flag_before_its_data on 3, 2;
        news_still_comes_after_handlers_have_jumped on 3, 2;
        news_comes_while_the_first_thread_waits_for_a_rank on 3, 2;
        calls_stay_whole_beside_a_thread on 2, 2;
        a_thread_sees_a_flag_while_the_first_waits on 2, 2;
        a_handler_sees_a_flag_and_may_jump_out_of_a_wait on 2, 2;
        threads_are_still_cancelled on 2, 2;
        threads_are_cancelled_while_another_fails_to_exec on 2, 2;
        a_program_that_replaces_a_rank_is_not_killed on 2, 2;
        the_last_thread_ends_the_rank on 2, 2;
        signals_and_children_are_still_the_programs on 2, 2;
    }
    neighbours {
        never_disturb_each_other [40000] on 8, 64;
    }
    conditions {
        carry_a_queue on 3, 8;
        make_a_barrier_by_hand on 3, 5;
        time_out_by_either_clock on 3, 4;
        wake_before_their_deadline on 3, 5;
        barriers_serve_some_ranks on 3, 7;
    }
    files {
        rarer_calls_reach_a_region on 2, 2;
        a_futex_in_a_region_may_be_awaited on 3, 3;
        a_wait_on_a_region_may_be_called_off on 2, 2;
        move_whole_buffers on 3, 3;
        asynchronous_requests_reach_a_region on 2, 2;
        a_named_semaphore_passes_writes_on on 3, 3;
        take_paths_and_give_results on 3, 3;
    }
    kernel_locks {
        pass_writes_on on 3, 3;
        do_so_in_a_second_thread on 3, 3;
        do_so_in_many_threads_at_once on 3, 3;
        are_given_up_while_another_thread_waits_at_a_barrier on 2, 2;
    }
    signals {
        own_handlers_get_only_real_faults on 2, 2;
        may_all_be_blocked on 2, 2;
        handlers_may_touch_shared_memory on 2, 4;
        children_are_no_part_of_the_job on 2, 2;
        a_second_threads_handler_gets_the_stack_that_it_asks_for on 2, 2;
        handlers_run_on_the_stacks_that_they_ask_for on 2, 2;
    }
    lives {
        exits_publish on 3, 6;
        need_no_userfaultfd on 2, 3;
        a_handler_exits_in_a_wait on 3, 2;
        unmapping_loses_nothing on 3, 2;
        an_exit_lets_another_thread_finish_a_section_that_is_saved_in_part on 3, 7;
        an_exit_after_part_of_a_readers_section_is_saved_keeps_writers_out on 3, 2;
        an_exit_saves_the_rest_of_a_section_that_has_counted on 3, 2;
    }
}

#[test]
fn a_real_fault_still_looks_like_one() {
    let mistakes = ["null", "beyond the regions", "jump", "stack overflow", "raised", "truncated file"];
    for mechanism in MECHANISMS {
        for (number, mistake) in mistakes.into_iter().enumerate() {
            let finished = run("signals", &format!("crash {number}"), "--nodes 2 --ranks 2", mechanism);
            let signal = if mistake == "truncated file" { 7 } else { 11 };
            assert_eq!(finished.status.code(), Some(128 + signal), "{mistake}, {mechanism}: {finished:?}");
            assert!(finished.stderr.contains("rank 1"), "{finished:?}");
        }
    }
}

#[test]
fn a_rank_that_exits_at_the_barrier_does_not_stand_in_for_a_living_one() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/leavers.c");
    let job = sandbox
        .start(&format!("run --name {} --ranks 3 -- ./leavers one_exits_at_the_barrier", sandbox.job_name()));
    let await_arrival = |rank: u32| {
        lockclock_tests::eventually("a rank at the barrier", || {
            assert!(!job.stderr().contains("result"), "{}", job.stderr());
            let status = sandbox.status()?;
            let mut workers = status["activity"].as_array()?.iter();
            workers.find(|it| it["worker"] == rank && it["waits"] == "at a barrier")?["pid"].as_u64()
        })
    };
    lockclock_tests::signal(await_arrival(0) as u32, lockclock_tests::Signal::ALARM);
    await_arrival(1);
    std::fs::write(sandbox.path("go"), "").unwrap();
    assert_eq!(job.finish().success(), "ok\n".repeat(3));
}

#[test]
fn no_signal_goes_to_a_thread_of_a_rank_that_has_ended() {
    passes("leavers", "one_leaves_waiting_threads", 3, 3);
}

#[test]
fn a_handler_that_ends_a_wait_by_quick_exit_or_exec_loses_no_store() {
    for way in [1, 2] {
        passes("lives", &format!("a_handler_exits_in_a_wait {way}"), 3, 2);
    }
}

#[test]
fn an_unlock_passes_on_the_store_of_a_thread_that_has_never_faulted() {
    let job = run("bystander", "", "--ranks 2", MECHANISMS[0]);
    assert!(job.success().starts_with("RIGHT"));
}

#[test]
fn a_chain_of_locks_passes_on_what_a_thread_stored_beside_a_section() {
    for mode in ["stop", "continue"] {
        let options = format!("--ranks 3 --on-failure {mode} --failure-timeout 1h");
        assert!(run("bystander_chain", "", &options, MECHANISMS[0]).success().starts_with("RIGHT"), "{mode}");
    }
}

#[test]
fn a_thread_may_exit_near_a_checkpoint_while_its_rank_is_at_a_barrier() {
    for interval in (10..50).step_by(8) {
        let job = "--nodes 3 --ranks 6 --workers-per-node 1 --on-failure restart --failure-timeout 1h";
        let options = format!("{job} --checkpoint-every {interval}ms");
        assert!(run("watchdogs", "", &options, MECHANISMS[0]).success().starts_with("RIGHT"));
    }
}

#[test]
fn a_rust_ranks_handler_may_use_a_private_atomic_with_all_signals_blocked() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/handler_in_rust");
    assert_eq!(
        sandbox.run("run --ranks 2 -- ./handler_in_rust").success(),
        "RIGHT flag and count\n".repeat(2)
    );
}

#[test]
fn a_handler_may_touch_a_region_in_a_rust_ranks_new_thread() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/threads_handler_in_rust");
    for way in ["apart", "early", "together"] {
        let finished = sandbox.run(&format!("run --nodes 2 --ranks 2 -- ./threads_handler_in_rust {way}"));
        assert_eq!(finished.success(), "RIGHT both have ticked\n", "{way}");
    }
}

#[test]
fn a_rank_can_run_more_initialisers_than_sixteen_bits_count() {
    let options = "--nodes 1 --run-ahead --ranks 1";
    run("once", "one_word_serves_many_initialisers 65540", options, MECHANISMS[0]).success();
}

#[test]
fn a_rank_that_fails_ends_the_job_with_its_status() {
    let finished = run("lives", "one_fails 42", "--ranks 3", MECHANISMS[0]);
    assert_eq!(finished.status.code(), Some(42), "{finished:?}");
    assert!(finished.stderr.contains("rank 1") && finished.stdout.is_empty(), "{finished:?}");
}

#[test]
fn an_exit_after_part_of_a_section_is_saved_leaves_its_locks_locked() {
    let case = "an_exit_after_part_of_a_section_is_saved_leaves_its_locks_locked";
    for options in ["", "--run-ahead", "--on-failure restart", "--consistency entry"] {
        let options = format!("--nodes 3 --ranks 2 {options}");
        assert_eq!(run("lives", case, &options, MECHANISMS[0]).success(), "ok\n".repeat(2));
        let complaint = run("lives", &format!("{case} 1"), &options, MECHANISMS[1]).failure();
        assert!(complaint.contains("another has exited while it held that"), "{complaint}");
    }
}

#[test]
fn a_handlers_stores_are_discarded_with_the_section_that_an_exit_ends() {
    let case = "a_handlers_stores_are_discarded_with_the_section_that_an_exit_ends";
    for options in ["", "--on-failure continue", "--on-failure restart"] {
        let options = format!("--nodes 3 --ranks 8 --link 2ms {options}");
        assert_eq!(run("lives", case, &options, MECHANISMS[0]).success(), "ok\n".repeat(8));
    }
}

#[test]
fn a_second_threads_exec_survives_the_atomics_of_other_ranks() {
    passes("lives", "exec_amid_atomics", 3, 4);
}

#[test]
fn an_exec_stops_the_job_only_if_part_of_an_open_section_is_saved() {
    assert_eq!(run("lives", "exec_in_a_section", "--ranks 2", MECHANISMS[0]).success(), "ok\nok\n");
    for case in ["exec_in_a_section 1", "exec_in_a_section 2"] {
        let complaint = run("lives", case, "--ranks 2", MECHANISMS[0]).failure();
        assert!(complaint.contains("called exec while it held a lock"), "{complaint}");
    }
}

#[test]
fn a_post_or_a_barrier_passes_on_what_an_initialiser_has_written_under_continue() {
    let options = "--nodes 3 --ranks 2 --on-failure continue --failure-timeout 1h";
    for way in 0..3 {
        let job = run("once", &format!("an_initialiser_meets_another_rank {way}"), options, MECHANISMS[0]);
        assert_eq!(job.success(), "ok\nok\n");
    }
}

#[test]
fn a_program_started_by_itself_says_how_to_start_it() {
    let sandbox = Sandbox::new();
    let mut command = sandbox.command(sandbox.compile_ranks("tests/programs/ranks/lives.c"));
    let complaint = Running::start(command.arg("one_fails").env("LD_LIBRARY_PATH", ".")).finish().failure();
    assert_eq!(complaint.lines().count(), 1, "{complaint}");
    assert!(complaint.contains("lockclock run --ranks N -- "), "{complaint}");
}

#[test]
fn the_rust_examples_run() {
    let sandbox = Sandbox::new();
    let example = |name: &str, arguments: &str| {
        sandbox.install(&format!("examples/{name}"));
        sandbox.run(&format!("run --ranks 4 -- ./{name} {arguments}")).success()
    };
    assert_eq!(example("histogram", ""), "[100, 200, 0, 0, 200, 100, 200, 0, 0, 200]\n");
    assert_eq!(example("queue", ""), "5050\n");
    assert_eq!(example("ticks", ""), "[200, 200, 200, 200]\n");

    let text = "Plain loads and stores.\n".repeat(50_000);
    std::fs::write(sandbox.path("in"), &text).unwrap();
    example("upcase", "in out");
    assert!(std::fs::read_to_string(sandbox.path("out")).unwrap() == text.to_uppercase());
}

#[test]
fn a_ranks_last_writes_are_published_however_it_ends_and_its_libraries_count() {
    let (sandbox, source) = (Sandbox::new(), "tests/programs/ranks/last_writes.c");
    let library = sandbox.compile(source, &["-DLIBRARY", "-shared", "-fPIC"]);
    std::fs::rename(library, sandbox.path("liblast.so")).unwrap();
    sandbox.compile(source, &["-llockclock", "-llast", "-Wl,-rpath,$ORIGIN"]);
    let run = |ending| sandbox.run(&format!("run --ranks 3 -- ./last_writes {ending}"));
    for ending in ["quick_exit", "exec", "library"] {
        assert_eq!(run(ending).success(), "42 42\n", "{ending}");
        let wrapped = format!("./lockclock run --ranks 3 -- sh -c './last_writes {ending}; true'");
        assert_eq!(sandbox.shell(&wrapped).finish().success(), "42 42\n", "{ending}");
    }
    assert_eq!(run("abort").status.code(), Some(128 + 6));
}

#[test]
fn atomics_cut_no_call_short_in_jobs_that_go_on_after_a_failure() {
    for policy in ["continue", "restart"] {
        let options = format!("--ranks 2 --on-failure {policy} --failure-timeout 1h");
        for case in ["calls_stay_whole", "a_handler_sees_a_flag_and_may_jump_out_of_a_wait"] {
            assert_eq!(run("interrupted", case, &options, MECHANISMS[0]).success(), "ok\nok\n", "{policy}");
        }
    }
}

#[test]
fn a_waiter_wakes_while_a_thread_that_has_tried_keeps_its_mutex() {
    passes("threads_and_atomics", "a_thread_that_has_tried_and_needs_the_mutex_wakes_no_waiter 1", 2, 2);
}

#[test]
fn a_rank_that_ends_beside_an_endless_section_is_stopped() {
    let case = "an_exit_keeps_what_was_stored_during_anothers_section 1";
    let job = run("threads_and_atomics", case, "--ranks 1", MECHANISMS[0]);
    assert_eq!(job.status.code(), Some(70), "{}", job.stderr);
    assert!(job.stderr.contains("let that thread unlock first"), "{}", job.stderr);
}

#[test]
fn ranks_that_share_a_node_see_two_atomic_stores_in_one_order() {
    let options = "--ranks 4 --workers-per-node 2";
    let job = run("threads_and_atomics", "all_see_two_atomic_stores_in_one_order", options, MECHANISMS[0]);
    assert_eq!(job.success(), "ok\n".repeat(4));
}

#[test]
fn so_they_do_in_a_job_that_outlives_them() {
    for mode in ["--on-failure continue", "--data saved"] {
        let options = format!("--ranks 4 --workers-per-node 2 {mode} --failure-timeout 1h");
        let job =
            run("threads_and_atomics", "all_see_two_atomic_stores_in_one_order", &options, MECHANISMS[0]);
        assert_eq!(job.success(), "ok\n".repeat(4));
    }
}

#[test]
fn release_stores_hand_data_over_in_a_job_that_outlives_its_ranks() {
    for mode in ["--on-failure continue", "--data saved"] {
        let options = format!("--ranks 2 {mode} --failure-timeout 1h");
        for case in [
            "hand_data_to_and_fro",
            "are_seen_only_after_their_data",
            "give_a_spin_lock_back",
            "come_before_a_load_that_follows_a_fence",
            "show_what_a_section_has_written",
            "save_no_part_of_a_section",
        ] {
            assert_eq!(run("flags", case, &options, MECHANISMS[0]).success(), "ok\nok\n", "{case} {mode}");
        }
    }
}

#[test]
fn a_rank_that_dies_as_it_stores_keeps_no_page_from_the_others() {
    let options = "--ranks 7 --link 10ms --on-failure continue --failure-timeout 1h";
    assert_eq!(
        run("flags", "go_on_after_their_writers_deaths", options, MECHANISMS[0]).success(),
        "ok\nok\n"
    );
}

#[test]
fn a_second_thread_hears_of_an_atomic_while_the_first_waits_for_a_rank() {
    passes("interrupted", "news_comes_while_the_first_thread_waits_for_a_rank 1", 3, 2);
}

#[test]
fn a_locked_instruction_on_a_local_variable_is_a_fence() {
    passes("flags", "come_before_a_load_that_follows_a_fence 90", 3, 2);
}

#[test]
fn ranks_that_die_within_their_atomics_hold_nobody_up() {
    let options = "--ranks 7 --link 10ms --on-failure continue --failure-timeout 1h";
    let job = run("threads_and_atomics", "the_others_are_killed_as_they_count", options, MECHANISMS[0]);
    assert_eq!(job.success(), "ok\n");
}

#[test]
fn a_call_once_that_throws_within_a_section_passes_that_sections_writes_on() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/thrown_once.cpp");
    assert_eq!(sandbox.run("run --ranks 2 -- ./thrown_once").success(), "42\n");
}

#[test]
fn large_atomics_keep_other_ranks_out_though_libatomic_comes_first() {
    let sandbox = Sandbox::new();
    let flags = ["-Wl,--no-as-needed", "-latomic", "-llockclock"];
    sandbox.compile("tests/programs/ranks/threads_and_atomics.c", &flags);
    let run = "run --ranks 3 -- ./threads_and_atomics nor_do_those_that_are_too_large_for_an_instruction";
    assert_eq!(sandbox.run(run).success(), "ok\n".repeat(3));
}

#[test]
fn the_locks_and_wide_atomics_of_openmp_keep_other_ranks_out() {
    let sandbox = Sandbox::new();
    for flags in [&["-fopenmp", "-llockclock"][..], &["-fopenmp", "-O0", "-lgomp", "-llockclock"]] {
        sandbox.compile("tests/programs/ranks/hybrid.c", flags);
        for case in ["wide_updates_are_atomic", "locks_exclude", "a_team_may_reduce_within_a_section"] {
            for policy in ["stop", "continue"] {
                let run =
                    format!("run --ranks 3 --on-failure {policy} --failure-timeout 1h -- ./hybrid {case}");
                assert_eq!(sandbox.run(&run).success(), "ok\n".repeat(3), "{case}, {policy}, {flags:?}");
            }
        }
    }
}

#[test]
fn the_atomics_of_a_library_that_is_loaded_after_the_region_lose_no_update() {
    let (sandbox, source) = (Sandbox::new(), "tests/programs/ranks/late_library.c");
    let library = sandbox.compile(source, &["-DLIBRARY", "-shared", "-fPIC"]);
    std::fs::rename(library, sandbox.path("liblate.so")).unwrap();
    sandbox.compile(source, &["-llockclock"]);
    for policy in ["stop", "restart"] {
        let run =
            format!("run --ranks 3 --on-failure {policy} --failure-timeout 1h -- ./late_library counts");
        assert_eq!(sandbox.run(&run).success(), "ok\n".repeat(3), "{policy}");
    }
}

#[test]
fn a_ranks_thread_loses_no_store_at_anothers_large_unlock() {
    let case = "a_thread_loses_no_store_at_anothers_large_unlock";
    assert_eq!(run("threads_and_atomics", case, "--ranks 1 --run-ahead", MECHANISMS[0]).success(), "ok\n");
}

#[test]
fn a_new_barrier_in_cleared_memory_knows_of_no_death() {
    let options = "--ranks 3 --on-failure continue --failure-timeout 1h";
    let job = run("dying", "a_new_barrier_in_cleared_memory_knows_of_no_death", options, MECHANISMS[0]);
    assert_eq!(job.success(), "ok\nok\n");
}

#[test]
fn a_flag_shows_what_a_team_mate_has_written_in_a_section() {
    let case = "show_what_a_team_mate_has_written_in_a_section";
    assert_eq!(
        run("flags", case, "--ranks 4 --workers-per-node 2", MECHANISMS[0]).success(),
        "ok\n".repeat(4)
    );
}

#[test]
fn a_ranks_release_store_is_seen_after_its_data_by_a_load_that_looks_once() {
    let job = run("unpolled", "look_once", "--ranks 2 --consistency release", MECHANISMS[0]);
    assert_eq!(job.success(), "ok\nok\n");
}

#[test]
fn a_dead_writer_keeps_no_timed_reader_out() {
    let options = "--ranks 5 --on-failure continue --failure-timeout 1h";
    let job = run("dying", "a_dead_writer_keeps_no_timed_reader_out", options, MECHANISMS[0]);
    assert_eq!(job.success(), "ok\n".repeat(4));
}

#[test]
fn many_dead_writers_keep_no_timed_reader_out() {
    let options = "--ranks 12 --on-failure continue --failure-timeout 1h";
    assert_eq!(run("dying", "nor_do_many", options, MECHANISMS[0]).success(), "ok\n".repeat(4));
}

#[test]
fn a_new_barrier_in_cleared_memory_knows_no_old_member() {
    let options = "--ranks 3 --on-failure continue --failure-timeout 1h";
    let job = run("dying", "a_new_barrier_in_cleared_memory_knows_no_old_member", options, MECHANISMS[0]);
    assert_eq!(job.success(), "ok\nok\n");
}

#[test]
fn a_rank_may_pin_its_memory() {
    for case in ["may_be_pinned", "may_be_pinned 1"] {
        assert_eq!(run("flags", case, "--ranks 2 --memory 64M", MECHANISMS[0]).success(), "ok\nok\n");
    }
}

#[test]
fn a_rank_may_end_as_its_thread_begins_its_first_atomic() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/unpolled.c");
    let job = "run --ranks 16 --on-failure continue --failure-timeout 1h -- ./unpolled most_leave_a_thread_counting";
    (0..12).for_each(|_| assert_eq!(sandbox.run(job).success(), "ok\n".repeat(16)));
}

#[test]
fn flags_hand_data_over_in_a_job_that_takes_checkpoints() {
    let options = "--ranks 2 --on-failure restart --checkpoint-every 100ms --failure-timeout 1h";
    assert_eq!(run("flags", "hand_data_to_and_fro", options, MECHANISMS[0]).success(), "ok\nok\n");
}

#[test]
fn an_endless_section_goes_with_a_rank_that_has_written_nothing_else() {
    let job = run(
        "threads_and_atomics",
        "an_exit_leaves_no_part_of_anothers_section 1",
        "--ranks 2",
        MECHANISMS[0],
    );
    assert_eq!(job.success(), "ok\nok\n");
}

#[test]
fn a_rust_rank_that_counts_by_an_atomic_in_a_region_is_stopped() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/atomic_in_rust");
    assert_eq!(sandbox.run("run --ranks 3 -- ./atomic_in_rust locked").success(), "3\n".repeat(3));
    let job = sandbox.run("run --ranks 3 -- ./atomic_in_rust");
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{job:?}");
    assert!(job.stderr.contains("atomic instruction on a region"), "{job:?}");
}

#[test]
fn a_rust_ranks_atomic_is_seen_on_a_page_that_is_open_already() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/atomic_on_open_page");
    let under_mutex = sandbox.run("run --ranks 3 -- ./atomic_on_open_page control");
    assert_eq!(under_mutex.success(), "RIGHT 100 shots were done, of 100\n".repeat(3));
    let job = sandbox.run("run --ranks 3 -- ./atomic_on_open_page");
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{job:?}");
    assert!(job.stderr.contains("atomic instruction on a region"), "{job:?}");
}

#[test]
fn a_timed_lock_takes_a_free_mutex_however_long_its_publication_lasts() {
    let options = "--nodes 3 --ranks 2 --link 1ms,20M --on-failure continue --failure-timeout 1h";
    run(
        "threads_and_atomics",
        "a_timed_lock_takes_a_free_mutex_after_many_writes 80",
        options,
        MECHANISMS[0],
    )
    .success();
}

#[test]
fn two_threads_of_a_rank_may_both_use_a_watched_page() {
    for mechanism in MECHANISMS {
        let options = "--ranks 2 --on-failure continue --failure-timeout 1h";
        let job = run("threads_and_atomics", "a_thread_reads_beside_nested_sections", options, mechanism);
        assert_eq!(job.success(), "ok\nok\n", "under {mechanism}");
    }
}

#[test]
fn one_threads_step_shows_another_no_stale_bytes() {
    let options = "--ranks 2 --consistency release --on-failure continue --failure-timeout 1h";
    let case = "a_thread_that_reads_beside_held_back_bytes_uncovers_none";
    assert_eq!(run("threads_and_atomics", case, options, MECHANISMS[0]).success(), "ok\nok\n");
}

#[test]
fn ranks_with_several_threads_wait_only_for_the_held_back_bytes_that_they_use() {
    for mechanism in MECHANISMS {
        let options = "--ranks 2 --on-failure continue --failure-timeout 1h --trust held_back.c";
        let job = run("held_back", "threads_wait_only_for_the_bytes_that_they_use", options, mechanism);
        assert_eq!(job.success(), "ok\nok\n", "under {mechanism}");
    }
}

#[test]
fn news_of_held_back_bytes_does_not_make_a_step_wait_for_its_neighbours() {
    let options = "--nodes 3 --ranks 2 --on-failure continue --failure-timeout 1h --trust held_back.c";
    let job = run("held_back", "news_of_a_neighbour_stops_no_step", options, MECHANISMS[0]);
    assert_eq!(job.success(), "ok\nok\n");
}

#[test]
fn nothing_of_a_section_outlives_its_holder_by_a_stray_store_or_a_long_inner_section() {
    let options = "--ranks 2 --workers-per-node 2 --on-failure continue --failure-timeout 1h";
    for case in [
        "a_stray_store_goes_with_it",
        "a_long_inner_section_saves_no_neighbour",
        "a_late_store_of_an_inner_section_is_seen_exactly",
    ] {
        assert_eq!(run("dying", case, options, MECHANISMS[0]).success(), "ok\n", "{case}");
    }
}

#[test]
fn a_rust_rank_is_not_given_the_half_section_of_one_that_has_exited() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/left_guard");
    for mode in ["stop", "restart"] {
        assert_eq!(
            sandbox.run(&format!("run --ranks 2 --on-failure {mode} -- ./left_guard")).success(),
            "None\n"
        );
    }
}

#[test]
fn a_rust_rank_may_lend_a_guard_to_threads_and_lock_during_a_panic() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/lent_guard");
    assert_eq!(sandbox.run("run --ranks 3 -- ./lent_guard").success(), "33 30\n");
}

#[test]
fn ranks_that_find_different_builds_of_a_library_in_different_folders_are_stopped() {
    let sandbox = Sandbox::new();
    for (folder, factor) in [("old", 2), ("same", 2), ("new", 3)] {
        let build = format!(
            "mkdir {folder} && echo 'int factor = {factor};' | $CC -shared -xc - -o {folder}/libmodel.so"
        );
        sandbox.shell(&build).finish().success();
    }
    let old = format!("-L{}", sandbox.path("old").display());
    sandbox
        .compile("tests/programs/ranks/mutexes.c", &["-llockclock", "-Wl,--no-as-needed", &old, "-lmodel"]);
    let run = |other: &str| {
        let choice = format!("mkdir {other}/taken 2>/dev/null && d=old || d={other}");
        let rank = format!("{choice}; LD_LIBRARY_PATH=$d:$LD_LIBRARY_PATH exec ./mutexes count_exactly");
        sandbox.shell(&format!("./lockclock run --ranks 2 -- sh -c '{rank}'")).finish()
    };
    assert_eq!(run("same").success(), "ok\nok\n");
    let complaint = run("new").failure();
    assert!(complaint.contains("libmodel.so differs"), "{complaint}");
}

#[test]
fn a_rank_that_is_killed_fails_the_job_unless_the_program_handles_deaths() {
    let options = "--nodes 3 --ranks 3 --on-failure continue --failure-timeout 1h";
    let job = run("threads_and_atomics", "the_last_is_killed_unnoticed", options, MECHANISMS[0]);
    assert_eq!((job.status.code(), &*job.stdout), (Some(137), "ok\nok\n"), "{job:?}");
    run("threads_and_atomics", "the_last_is_killed_unnoticed 1", options, MECHANISMS[0]).success();
}

#[test]
fn ranks_with_different_builds_of_a_library_are_stopped() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/plugin_user.c");
    let build = "echo 'int factor = 2;' | $CC -shared -xc - -o plugin.so && echo 'int factor = 3;' | $CC -shared -xc - -o other.so";
    sandbox.shell(build).finish().success();
    sandbox.run("run --ranks 2 -- ./plugin_user loads").success();
    let complaint = sandbox.run("run --ranks 2 -- ./plugin_user loads 1").failure();
    assert!(complaint.contains("./plugin.so differs"), "{complaint}");
}

#[test]
fn a_rank_that_protects_a_region_and_awaits_the_faults_is_stopped() {
    let complaint =
        run("threads_and_atomics", "advice_and_closing_harm_nothing 1", "--ranks 2", MECHANISMS[0]).failure();
    assert!(complaint.contains("called mprotect on a region"), "{complaint}");
}

#[test]
fn a_rank_that_is_killed_behind_a_script_has_died() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/threads_and_atomics.c");
    let mut command = sandbox.lockclock("run --ranks 3 -- sh -c");
    let complaint = Running::start(command.arg("./threads_and_atomics the_last_is_killed_in_the_job; true"))
        .finish()
        .failure();
    assert!(complaint.contains("rank 2") && complaint.contains("without leaving"), "{complaint}");
}

#[test]
fn a_dead_ranks_locks_are_freed_though_its_script_runs_on() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/lives.c");
    let mut command = sandbox.lockclock("run --ranks 3 --on-failure continue --failure-timeout 1h -- sh -c");
    let job = Running::start(command.arg("./lives one_is_killed_in_a_section || exec sleep 3600")).finish();
    assert!(job.stderr.contains("rank 1") && job.stderr.contains("without leaving"), "{job:?}");
    assert_eq!(job.success(), "ok\nok\n");
}

#[test]
fn a_script_may_run_on_after_its_rank_has_left() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/lives.c");
    let mut command = sandbox.lockclock("run --ranks 2 -- sh -c");
    let job = Running::start(command.arg("./lives unmapping_loses_nothing > /dev/null; sleep 4; echo after"));
    assert_eq!(job.finish().success(), "after\nafter\n");
}

#[test]
fn a_script_may_run_on_for_longer_than_any_patience_of_the_jobs() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/lives.c");
    let mut command = sandbox.lockclock("run --ranks 2 --failure-timeout 3s -- sh -c");
    let job =
        Running::start(command.arg("./lives unmapping_loses_nothing > /dev/null; sleep 17; echo after"));
    assert_eq!(job.finish().success(), "after\nafter\n");
}

#[test]
fn a_scripts_failure_after_its_rank_has_left_is_the_jobs() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/lives.c");
    let mut command = sandbox.lockclock("run --ranks 2 -- sh -c");
    let job = Running::start(command.arg("./lives unmapping_loses_nothing; exit 3")).finish();
    assert!(
        job.status.code() == Some(3) && job.stderr.contains("its script exited with status 3"),
        "{job:?}"
    );
}

#[test]
fn ranks_that_exit_just_after_each_others_atomics_leave_their_scripts_to_go_on() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/last_count.c");
    for _ in 0..40 {
        let mut command = sandbox.lockclock("run --ranks 6 -- sh -c");
        let job = Running::start(command.arg("./last_count && echo after"));
        assert_eq!(job.finish().success(), "after\n".repeat(6));
    }
}

#[test]
fn a_rank_that_replaces_a_regions_pages_is_stopped() {
    for (size, call) in [(1, "mmap with MAP_FIXED"), (2, "mremap")] {
        let job = run("lives", &format!("unmapping_loses_nothing {size}"), "--ranks 2", MECHANISMS[0]);
        let complaint = job.failure();
        assert!(complaint.contains(&format!("called {call} on a region")), "{complaint}");
    }
}

#[test]
fn ranks_work_alike_when_only_a_library_of_theirs_needs_lockclock() {
    let sandbox = Sandbox::new();
    for (program, case) in [
        ("threads_and_atomics", "two_threads_take_turns"),
        ("threads_and_atomics", "c11_mutexes_keep_ranks_out"),
        ("threads_and_atomics", "private_atomics_work_where_signals_are_blocked"),
        ("conditions", "carry_a_queue"),
        ("files", "move_whole_buffers"),
    ] {
        let flags = ["-shared", "-fPIC", "-llockclock", "-Wl,-z,now", "-Wl,-z,relro"];
        sandbox.compile(&format!("tests/programs/ranks/{program}.c"), &flags);
        let build = format!("mv {program} libwork.so && echo | $CC -xc - -o thin -L. -lwork -Wl,-rpath,$PWD");
        sandbox.shell(&build).finish().success();
        assert_eq!(sandbox.run(&format!("run --ranks 4 -- ./thin {case}")).success(), "ok\n".repeat(4));
    }
}

#[test]
fn python_ranks_that_load_lockclock_with_ctypes_lose_no_update() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox = Sandbox::new();
    std::fs::copy(repository().join("tests/programs/ranks/through_ctypes.py"), sandbox.path("rank.py"))
        .unwrap();
    let source = "int lock(void *it) { return pthread_mutex_lock(it); } int unlock(void *it) { return pthread_mutex_unlock(it); }";
    let build = format!("echo '{source}' | $CC -include pthread.h -shared -fPIC -xc - -o liblater.so");
    sandbox.shell(&build).finish().success();
    for mode in ["stop", "restart"] {
        let job = sandbox.run(&format!("run --ranks 3 --on-failure {mode} -- /usr/bin/python3 rank.py"));
        assert_eq!(job.success(), "150\n".repeat(3));
    }
}

#[test]
fn python_ranks_may_declare_libcs_functions_before_their_first_region() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox = Sandbox::new();
    std::fs::copy(repository().join("tests/programs/ranks/declared_early.py"), sandbox.path("rank.py"))
        .unwrap();
    let run = |mode, order| {
        sandbox.run(&format!("run --ranks 3 --on-failure {mode} -- /usr/bin/python3 rank.py {order}"))
    };
    for (mode, order) in [("stop", "loaded"), ("restart", "loaded"), ("restart", "declared")] {
        assert_eq!(run(mode, order).success(), "150\n".repeat(3));
    }
    let complaint = run("stop", "declared").failure();
    assert!(complaint.contains("libc's own function for a lock in a region"), "{complaint}");
}

#[test]
fn the_second_threads_of_ranks_see_atomics_in_one_order() {
    let job = run("unpolled", "two_readers_agree", "--nodes 2 --ranks 4", MECHANISMS[0]);
    assert_eq!(job.success(), "ok\n".repeat(4));
}

#[test]
fn so_do_second_threads_in_a_job_that_outlives_its_ranks() {
    let options = "--nodes 2 --ranks 4 --on-failure continue --failure-timeout 1h";
    assert_eq!(run("unpolled", "two_readers_agree", options, MECHANISMS[0]).success(), "ok\n".repeat(4));
}

#[test]
fn under_release_a_flag_that_is_stored_in_a_section_is_seen_after_its_data() {
    let run = |sandbox: &Sandbox, job: &str| {
        sandbox.run(&format!("run --nodes 3 --consistency release --failure-timeout 1h {job}")).success();
    };
    let (ranks, threads) = (Sandbox::new(), Sandbox::new());
    ranks.compile("tests/programs/checked_twice.c", &["-DRANKS", "-llockclock"]);
    run(&ranks, "--ranks 6 -- ./checked_twice");
    run(&ranks, "--ranks 6 --on-failure continue -- ./checked_twice");
    threads.compile("tests/programs/checked_twice.c", &[]);
    run(&threads, "--on-failure continue -- ./checked_twice");
}

#[test]
fn a_wait_for_held_back_bytes_keeps_their_holder_from_no_atomic() {
    let options = "--nodes 3 --ranks 3 --on-failure continue --failure-timeout 1h --trust held_back.c";
    for case in
        ["an_atomic_that_waits_for_its_word_stops_no_other", "nor_does_a_thread_that_waits_beside_an_atomic"]
    {
        assert_eq!(run("held_back", case, options, MECHANISMS[0]).success(), "ok\n".repeat(3), "{case}");
    }
}

#[test]
fn a_files_lock_passes_writes_on_in_rust_and_in_any_mode() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/file_lock");
    for mode in ["stop", "continue", "restart"] {
        let options = format!("--nodes 3 --ranks 3 --on-failure {mode} --failure-timeout 1h");
        assert_eq!(sandbox.run(&format!("run {options} -- ./file_lock")).success(), "150\n", "under {mode}");
        for case in ["pass_writes_on", "are_given_up_by_closing_another_descriptor"] {
            let job = run("kernel_locks", case, &options, MECHANISMS[0]);
            assert_eq!(job.success(), "ok\n".repeat(3), "{case} under {mode}");
        }
    }
}

#[test]
fn a_rust_rank_that_takes_libcs_lock_in_a_region_is_stopped() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/c_in_rust");
    assert_eq!(sandbox.run("run --ranks 2 -- ./c_in_rust").success(), "0\n0\n");
    let complaint = sandbox.run("run --ranks 2 -- ./c_in_rust shared").failure();
    assert!(complaint.contains("called pthread_mutex_lock in a region"), "{complaint}");
}

#[test]
fn a_long_text_in_a_region_is_printed_whole() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/files.c");
    let printed = sandbox.run("run --nodes 2 --ranks 2 --cache 8M -- ./files print_a_long_text").success();
    assert_eq!(printed, "ok\n".repeat(2));
}

#[test]
fn a_script_that_dies_with_its_node_fails_the_job() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/last_count.c");
    let mut command = sandbox.lockclock("run --ranks 1 -- sh -c");
    let job =
        Running::start(command.arg("./last_count; sleep 2; kill -KILL $PPID; exec sleep 1000")).finish();
    assert_eq!(job.status.code(), Some(70), "{job:?}");
}
