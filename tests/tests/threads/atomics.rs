//! Atomic instructions, fences and futexes, and what C++ and Rust build on them.

use super::{EVERY_CONSISTENCY, Program};
use lockclock_tests::{Signal, eventually, installed, signal};
use std::collections::{BTreeMap, BTreeSet};

#[test]
fn every_locked_instruction_leaves_what_the_processor_would() {
    for flags in [&[][..], &["-no-pie", "-fno-pie"]] {
        Program::with_flags("atomics/instructions.c", flags).compare("", "").success();
    }
}

/// Runs parts of `c11.c` in the ways that change how an atomic is served.
fn compare_c11(parts: &[&str]) {
    let program = Program::with_flags("atomics/c11.c", &["-latomic"]);
    for part in parts {
        for options in ["", "--consistency release", "--workers-per-node 3", "--on-failure continue"] {
            let job = program.compare(options, part);
            assert_eq!(job.stderr, "", "{part} {options}");
            job.success();
        }
    }
}

#[test]
fn atomics_of_any_size_lose_no_change() {
    compare_c11(&["counting", "large", "sections", "handlers", "lent-stack"]);
}

#[test]
fn atomics_and_fences_publish() {
    compare_c11(&["list", "fences", "from-a-section"]);
}

#[test]
fn spin_locks_exclude_however_they_are_given_back() {
    compare_c11(&["spin-lock", "plain-unlock", "printing"]);
}

#[test]
fn neither_a_failed_swap_nor_a_forked_child_holds_others_up() {
    compare_c11(&["no-retry", "child"]);
}

#[test]
fn a_forked_child_leaves_interrupts_to_its_parent() {
    Program::new("atomics/forks.c").compare("", "").success();
}

#[test]
fn no_ticket_is_drawn_twice_when_a_machine_dies() {
    let Program { sandbox, .. } = Program::new("atomics/tickets.c");
    let options = format!("--nodes 4 --count-main --on-failure continue --name {}", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./tickets"));
    let draw_more = || {
        let goal = job.stdout().lines().count() + 500;
        eventually("more tickets", || (job.stdout().lines().count() > goal).then_some(()));
    };
    draw_more();
    signal(sandbox.status().unwrap()["nodes"][1]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    job.eventually("the deaths", || job.stderr().contains("thread 5").then_some(()));
    draw_more();
    std::fs::write(sandbox.path("enough"), "").unwrap();

    let output = job.finish().success();
    let mut lines: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (label, number) in output.lines().map(|line| line.split_once(' ').unwrap()) {
        lines.entry(label).or_default().push(number.parse().unwrap());
    }
    let (dead, next) = (lines.remove("dead").unwrap(), lines.remove("next").unwrap()[0]);
    assert_eq!(dead, [0, 4]);
    assert!(lines.values().all(|drawn| drawn.is_sorted()), "{output}");
    let drawn: BTreeSet<_> = lines.values().flatten().collect();
    assert_eq!(drawn.len(), lines.values().flatten().count(), "{output}");
    // A thread may have died with a ticket that it had not yet printed.
    assert!(drawn.last() < Some(&&next) && next - drawn.len() <= dead.len(), "{output}");
}

#[test]
fn atomics_work_in_a_library_that_threads_load() {
    let program = Program::new("atomics/host.c");
    program.sandbox.compile("tests/programs/threads/atomics/counter.c", &["-shared", "-fPIC"]);
    program.compare("", "./counter").success();
}

#[test]
fn futexes_wait_wake_and_time_out() {
    Program::new("atomics/futex.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn shared_pointers_promises_and_latches_work() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::with_flags("atomics/standard.cpp", &["-std=c++20"]);
    for part in ["shared-pointers", "promises", "latches", "waits", "stop-tokens", "atomic-pointers"] {
        program.compare("", part).success();
    }
}

/// Runs parts of `quick_paths.cpp`, whose instructions differ with the optimisation.
fn compare_quick_paths(parts: &[&str]) {
    if !installed(&["c++"]) {
        return;
    }
    for optimisation in ["-O0", "-O2"] {
        let program = Program::with_flags("atomics/quick_paths.cpp", &["-std=c++20", optimisation]);
        for part in parts {
            for options in ["", "--workers-per-node 2"] {
                program.compare(options, part).success();
            }
        }
    }
}

#[test]
fn a_last_owner_and_a_ready_future_see_what_was_written_without_waiting() {
    compare_quick_paths(&["last-owner", "ready-futures"]);
}

#[test]
fn a_mutex_publishes_once_it_has_met_a_condition_variable_any() {
    compare_quick_paths(&["any-mutex", "any-shared-mutex"]);
}

#[test]
fn rusts_own_threads_locks_and_channels_work() {
    let program = Program::new("atomics/standard_threads.rs");
    for part in ["mutex", "condvar", "channels", "bulky", "others", "panics"] {
        program.compare("", part).success();
        program.compare("--workers-per-node 2", part).success();
    }
}

#[test]
fn atomics_are_found_in_code_without_unwind_tables() {
    const NO_TABLES: &str = "-fno-asynchronous-unwind-tables";
    Program::with_flags("atomics/c11.c", &["-latomic", NO_TABLES]).compare("", "counting").success();
    let program = Program::new("atomics/host.c");
    program.sandbox.compile("tests/programs/threads/atomics/counter.c", &["-shared", "-fPIC", NO_TABLES]);
    program.compare("", "./counter").success();
}

#[test]
fn a_thread_that_polls_sees_what_has_been_published() {
    let program = Program::new("atomics/spinning.c");
    for rest in ["busily", "yielding", "sleeping"] {
        assert_eq!(program.compare("", &format!("answered {rest}")).stderr, "");
    }
}

#[test]
fn a_thread_that_sees_a_flag_by_a_plain_load_sees_what_it_guards() {
    let program = Program::new("atomics/flagged.c");
    for manner in ["store yielding", "store busily", "addition yielding", "fence yielding", "move yielding"] {
        for options in ["--workers-per-node 2", "--on-failure restart"] {
            program.compare(options, manner).success();
        }
    }
}

#[test]
fn a_thread_that_spins_for_long_is_named_with_its_line() {
    let program = Program::plain("atomics/spinning.c", &[]);
    let source = include_str!("../../programs/threads/atomics/spinning.c");
    let job = program.sandbox.start("run --nodes 4 --trust spinning -- ./spinning unanswered");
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

#[test]
fn a_thread_that_counts_while_it_polls_sees_the_store() {
    Program::new("atomics/flagged.c").compare("", "store counting").success();
}

#[test]
fn an_atomic_in_an_inner_loop_is_named_with_its_line() {
    let program = Program::new("atomics/crawling.c");
    let source = include_str!("../../programs/threads/atomics/crawling.c");
    let line = 1 + source.lines().position(|line| line.ends_with("/* here */")).unwrap();
    let job = program.sandbox.start("run --nodes 2 --count-main -- ./crawling");
    let words = format!("most of all at crawling.c:{line}.");
    eventually(&words, || job.stderr().contains(&words).then_some(()));
    std::fs::write(program.sandbox.path("enough"), "").unwrap();
    job.finish().success();
}

#[test]
fn a_program_that_polls_has_its_stores_seen_in_order() {
    let program = Program::plain("atomics/released.c", &[]);
    for story in ["flag", "spin-lock"] {
        program.compare("", story).success();
    }
    program
        .compare("--on-failure restart --checkpoint-every 200ms --workers-per-node 2", "spin-lock")
        .success();
}

#[test]
fn so_it_has_under_continue() {
    let program = Program::new("atomics/released.c");
    for story in ["flag", "spin-lock"] {
        program.compare("--on-failure continue --failure-timeout 1h --trust released.c", story).success();
    }
    run_unpolled("--nodes 3 --count-main --on-failure continue --failure-timeout 1h", "look");
}

#[test]
fn a_move_in_assembly_that_a_fence_follows_is_seen_after_earlier_stores() {
    let Program { sandbox, .. } = Program::new("atomics/released.c");
    sandbox.run("run --nodes 3 --count-main -- ./released move-and-fence").success();
}

#[test]
fn atomics_are_found_in_code_that_is_mixed_with_data_and_the_data_is_left_alone() {
    Program::new("atomics/handwritten.c").compare("", "").success();
}

#[test]
fn a_store_that_a_fence_follows_within_a_section_is_whole_and_seen_at_once() {
    Program::new("atomics/fences_in_sections.c")
        .compare("--on-failure continue --failure-timeout 60s", "")
        .success();
}

#[test]
fn a_locked_instruction_on_the_stack_is_a_fence() {
    Program::new("atomics/other_fences.c").compare("", "").success();
}

#[test]
fn membarrier_is_not_offered_and_stops_the_job() {
    let job =
        Program::new("atomics/other_fences.c").sandbox.run("run --nodes 3 -- ./other_fences membarrier");
    assert_eq!(job.stdout, "it is not offered\n");
    assert!(job.failure().contains("called membarrier"));
}

#[test]
fn all_readers_see_sequentially_consistent_stores_in_one_order() {
    let Program { sandbox, .. } = Program::new("atomics/two_readers.c");
    sandbox.shell("LOCKCLOCK_TRUST=all ./lockclock run --nodes 4 -- ./two_readers").finish().success();
}

#[test]
fn so_they_do_any_atomic_change_though_each_shares_a_node_with_a_writer() {
    let Program { sandbox, .. } = Program::new("atomics/two_readers.c");
    for (mode, manner) in [("stop", "add"), ("stop", "swap"), ("continue", "store"), ("continue", "add")] {
        let options = format!("--nodes 3 --workers-per-node 2 --on-failure {mode} --failure-timeout 1h");
        let job = format!("LOCKCLOCK_TRUST=all ./lockclock run {options} -- ./two_readers {manner}");
        sandbox.shell(&job).finish().success();
    }
}

/// A marked build, and a plain one, whose job is strict.
fn both_builds(source: &str) -> [Program; 2] {
    [Program::new(source), Program::plain(source, &[])]
}

/// Runs a story of a program that has no loop which polls. With `continue`, a plain build would be refused.
fn run_unpolled(options: &str, story: &str) {
    let builds = if options.contains("continue") { 1 } else { 2 };
    for Program { sandbox, .. } in &both_builds("atomics/unpolled.c")[..builds] {
        sandbox.run(&format!("run --consistency release {options} -- ./unpolled {story}")).success();
    }
}

#[test]
fn a_release_store_is_seen_after_its_data_by_a_load_that_looks_once() {
    run_unpolled("--nodes 3 --count-main", "look");
}

#[test]
fn racing_atomic_stores_leave_one_of_their_values_and_the_bytes_beside_them() {
    for options in ["--nodes 3", "--workers-per-node 2", "--on-failure restart --checkpoint-every 100ms"] {
        run_unpolled(options, "words");
    }
}

#[test]
fn an_exchange_takes_a_whole_release_store_under_continue() {
    run_unpolled("--nodes 4 --count-main --on-failure continue --failure-timeout 1h", "mailbox");
}

#[test]
fn an_atomic_store_and_an_add_come_in_some_order() {
    run_unpolled("--nodes 3 --count-main", "add");
}

#[test]
fn a_count_that_is_read_under_another_mutex_is_seen_after_its_items() {
    run_unpolled("--nodes 3 --workers-per-node 2 --strict", "count");
}

#[test]
fn atomics_in_generated_code_lose_no_update() {
    run_unpolled("--nodes 3", "generated");
}

#[test]
fn a_page_comes_from_its_last_writer_whatever_that_is_doing() {
    run_unpolled("--nodes 3 --count-main", "waits");
    for remedy in ["--strict", "--races warn"] {
        run_unpolled(&format!("--nodes 3 --count-main {remedy}"), "straddle");
    }
}

#[test]
fn threads_that_take_turns_by_release_stores_print_in_turn_though_no_loop_is_known_to_poll() {
    for program in both_builds("atomics/handed_over.c") {
        for story in ["lines", "words", "ticket"] {
            program.compare("--consistency release", story).success();
        }
    }
}

#[test]
fn a_flag_hands_over_a_stream_that_has_been_rewound() {
    for program in both_builds("atomics/handed_over.c") {
        program.compare("--consistency release", "stream").success();
    }
}

fn compare_handlers_stores(story: &str) {
    for program in both_builds("atomics/handlers_stores.c") {
        program.compare("--consistency release", story).success();
    }
}

#[test]
fn a_flag_that_a_handler_sets_during_a_join_is_seen() {
    compare_handlers_stores("flag");
}

#[test]
fn a_handlers_store_during_a_join_is_seen_before_its_write_to_a_pipe() {
    compare_handlers_stores("pipe");
}

#[test]
fn a_thread_that_has_jumped_out_of_a_handler_shows_its_stores_and_cedes_its_pages() {
    compare_handlers_stores("jump");
}

#[test]
fn stores_that_are_scattered_over_many_pages_come_to_an_end() {
    compare_handlers_stores("scatter");
}

#[test]
fn a_handler_sees_new_values_during_a_join() {
    let program = Program::new("atomics/handlers_stores.c");
    program
        .sandbox
        .run("run --consistency release --nodes 3 --count-main -- ./handlers_stores watch")
        .success();
}

#[test]
fn a_handler_sees_new_values_during_a_wait_on_a_condition_variable() {
    let program = Program::new("atomics/handlers_stores.c");
    program
        .sandbox
        .run("run --consistency release --nodes 3 --count-main -- ./handlers_stores watch-in-wait")
        .success();
}
