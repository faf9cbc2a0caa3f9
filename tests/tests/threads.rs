//! Unmodified threads programs on four nodes, each compared with a native run of the same binary.

#[path = "threads/atomics.rs"]
mod atomics;
#[path = "threads/buffers.rs"]
mod buffers;
#[path = "threads/discarded.rs"]
mod discarded;
#[path = "threads/endings.rs"]
mod endings;
#[path = "threads/failures.rs"]
mod failures;
#[path = "threads/files.rs"]
mod files;
#[path = "threads/inner_stores.rs"]
mod inner_stores;
#[path = "threads/kept_pages.rs"]
mod kept_pages;
#[path = "threads/libcs_state.rs"]
mod libcs_state;
#[path = "threads/long_sections.rs"]
mod long_sections;
#[path = "threads/mapped_files.rs"]
mod mapped_files;
#[path = "threads/mapped_signs.rs"]
mod mapped_signs;
#[path = "threads/marked_atomics.rs"]
mod marked_atomics;
#[path = "threads/memory.rs"]
mod memory;
#[path = "threads/one_process.rs"]
mod one_process;
#[path = "threads/output_file.rs"]
mod output_file;
#[path = "threads/rebuilt.rs"]
mod rebuilt;
#[path = "threads/refused_calls.rs"]
mod refused_calls;
#[path = "threads/section_calls.rs"]
mod section_calls;
#[path = "threads/signals.rs"]
mod signals;
#[path = "threads/stacks.rs"]
mod stacks;

use lockclock_tests::{Finished, Running, Sandbox, eventually, installed};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

/// A compiled program of `tests/programs/threads`.
struct Program {
    sandbox: Sandbox,
    name: String,
}

impl Program {
    fn new(source: &str) -> Self {
        Self::with_flags(source, &[])
    }

    fn with_flags(source: &str, flags: &[&str]) -> Self {
        Self::built_by(Sandbox::compile, source, flags)
    }

    /// Built by the plain compiler, so that its atomics are instructions.
    fn plain(source: &str, flags: &[&str]) -> Self {
        Self::built_by(Sandbox::compile_plain, source, flags)
    }

    fn built_by(compile: fn(&Sandbox, &str, &[&str]) -> PathBuf, source: &str, flags: &[&str]) -> Self {
        let sandbox = Sandbox::new();
        let source = format!("tests/programs/threads/{source}");
        let path = if source.ends_with(".rs") {
            sandbox.compile_rust(&source)
        } else {
            compile(&sandbox, &source, flags)
        };
        Self { sandbox, name: path.file_name().unwrap().to_str().unwrap().to_owned() }
    }

    fn run(&self, options: &str, arguments: &str) -> Finished {
        self.sandbox.run(&format!("run --nodes 4 --count-main {options} -- ./{} {arguments}", self.name))
    }

    fn run_natively(&self, arguments: &str) -> Finished {
        let mut command = self.sandbox.command(self.sandbox.path(&self.name));
        Running::start(command.args(arguments.split_whitespace())).finish()
    }

    /// Asserts that the job prints and exits as the native run does. The job runs last.
    #[track_caller]
    fn compare(&self, options: &str, arguments: &str) -> Finished {
        let (native, job) = (self.run_natively(arguments), self.run(options, arguments));
        assert_eq!((job.status, &job.stdout), (native.status, &native.stdout), "{options}: {}", job.stderr);
        job
    }

    #[track_caller]
    fn compare_under(&self, consistencies: &[&str], arguments: &str) {
        for consistency in consistencies {
            self.compare(&format!("--consistency {consistency}"), arguments).success();
        }
    }

    #[track_caller]
    fn is_stopped(&self, arguments: &str, reason: &str) {
        let complaint = self.run("", arguments).failure();
        assert!(complaint.contains(reason), "{arguments}: {complaint}");
    }
}

const EVERY_CONSISTENCY: &[&str] = &["entry", "release"];

#[test]
fn threads_are_created_joined_and_detached_by_any_thread() {
    Program::new("lifecycle.c").compare("", "").success();
}

#[test]
fn many_threads_live_at_once() {
    Program::new("many.c").compare("", "100").success();
}

#[test]
fn stacks_are_dealt_again_only_when_their_threads_have_ended() {
    let program = Program::new("generations.c");
    program.compare("--shrunk-limits", "650").success();
    let complaint = Program::new("many.c").run("--shrunk-limits", "201").failure();
    assert!(complaint.contains("no room for its stack"), "{complaint}");
}

#[test]
fn every_ending_has_its_status_and_its_output() {
    let program = Program::new("endings.c");
    for ending in ["return", "exit"] {
        program.compare("", ending);
        assert_eq!(fs::read_to_string(program.sandbox.path("unclosed.txt")).unwrap(), "never closed\n");
    }
    program.compare("", "raw");
    program.compare("", "pthread_exit");
}

#[test]
fn once_runs_once_and_keys_are_destroyed() {
    Program::new("once_and_keys.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn destructors_run_at_the_end_of_a_thread_whose_stack_is_shared() {
    Program::new("last_destructors.c").compare("", "").success();
}

#[test]
fn what_a_thread_sets_for_the_process_holds_for_all_threads() {
    let program = Program::new("process_wide.c");
    for story in ["at-its-end", "through-a-pipe", "words", "ignored-late", "handled-late"] {
        program.compare("", story).success();
    }
    if installed(&["c++"]) {
        let job = Program::with_flags("hooks.cpp", &["-std=c++17"]).compare("", "");
        assert!(job.stderr.is_empty(), "{}", job.stderr);
        job.success();
    }
}

#[test]
fn a_flag_that_unmarked_code_polls_hands_over_the_locale_and_the_time_zone() {
    for flags in [&[][..], &["-no-pie", "-fno-pie"], &["-DOWN_MALLOC"]] {
        let program = Program::plain("flagged_settings.c", flags);
        for way in ["spin", "sleep", "yield", "libc", "allocating"] {
            program.compare("", way).success();
        }
    }
}

#[test]
fn a_flag_that_unmarked_code_sets_hands_over_settings_and_unlocked_output() {
    let program = Program::plain("flagged_variables.cpp", &[]);
    for way in ["settings", "handler", "inline", "called", "unsynced"] {
        program.compare("", way).success();
    }
}

#[test]
fn globals_stack_and_surroundings_are_shared_however_the_program_is_linked() {
    for flags in [&[][..], &["-no-pie", "-fno-pie"], &["-Wl,-z,now"], &["-Wl,-z,norelro"]] {
        Program::with_flags("globals.c", flags).compare("", "-o value").success();
    }
}

#[test]
fn a_mutex_may_lie_on_a_stack_that_is_not_yet_shared() {
    Program::new("own_stack.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn libraries_may_lie_where_an_unlimited_stack_puts_them() {
    let Program { sandbox, .. } = Program::new("many.c");
    let script = "ulimit -s hard; ./lockclock run --nodes 4 -- ./many 4";
    assert_eq!(Running::start(sandbox.command("bash").args(["-c", script])).finish().success(), "6\n");
}

#[test]
fn an_array_on_the_stack_of_main_is_lent_without_being_copied() {
    let Program { sandbox, .. } = Program::new("deep_stack.c");
    let script = "ulimit -s 200000; ./lockclock run --on-failure restart -- ./deep_stack";
    Running::start(sandbox.command("bash").args(["-c", script])).finish().success();
}

#[test]
fn a_system_call_survives_the_recall_of_its_page() {
    Program::new("recalled.c").compare("", "").success();
}

#[test]
fn the_heap_is_shared() {
    Program::new("heap.c").compare("", "").success();
}

#[test]
fn what_libc_keeps_for_the_process_is_good_in_every_thread() {
    Program::new("statics.c").compare("", "").success();
}

#[test]
fn a_vast_block_costs_only_what_is_touched() {
    assert_eq!(Program::new("vast.c").run("", "").success(), "123456 once\n".repeat(2));
}

#[test]
fn memory_that_nobody_has_written_costs_none_to_read() {
    let program = Program::new("unwritten.c");
    for on_failure in ["stop", "continue", "restart"] {
        program.compare(&format!("--on-failure {on_failure}"), "1").success();
    }
}

#[test]
fn reused_blocks_hold_only_their_new_values() {
    Program::new("list.c").compare_under(EVERY_CONSISTENCY, "");
    Program::new("queue.c").compare("", "").success();
}

#[test]
fn a_block_that_is_dealt_again_within_a_section_keeps_its_bytes() {
    Program::new("churn.c").compare("", "").success();
}

#[test]
fn a_word_that_a_team_has_published_is_seen_under_the_mutex_that_announces_it() {
    Program::new("announced.c").compare("--workers-per-node 2", "").success();
}

#[test]
fn a_barrier_made_by_hand_has_no_wake_up_too_few_or_too_many() {
    Program::new("exact_wakes.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn mutexes_spin_locks_and_semaphores_exclude() {
    Program::new("locks.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn readers_share_and_writers_exclude() {
    Program::new("rwlock.c").compare_under(EVERY_CONSISTENCY, "");
}

#[test]
fn publishing_mutexes_pass_on_unlocked_writes() {
    let program = Program::new("handoff.c");
    program.compare("", "").success();
    program.compare("--consistency release --on-failure continue", "polling").success();
}

#[test]
fn plain_mutexes_pass_on_unlocked_writes() {
    let program = Program::new("handoff.c");
    for options in ["", "--run-ahead", "--workers-per-node 2 --on-failure restart", "--on-failure continue"] {
        program.compare(options, "polling").success();
    }
}

#[test]
fn an_inner_publishing_mutex_hands_over_what_was_written_under_an_outer_lock() {
    let program = Program::new("outer_lock.c");
    for outer in ["mutex", "reader", "writer"] {
        program.compare("", outer).success();
    }
}

#[test]
fn no_call_lets_half_a_section_outlive_its_holder() {
    let program = Program::new("half_section.c");
    for call in ["post", "barrier", "create", "queue", "once", "dlopen"] {
        let job = program
            .run("--on-failure continue --failure-timeout 1h --trust libresolv", &format!("{call} dies"));
        assert_eq!(job.success(), "100 100\n", "{call}");
    }
    discarded::is_stopped_unanswered(
        program.run("--on-failure continue --failure-timeout 1h", "atomic dies"),
    );
}

#[test]
fn whoever_is_handed_writes_that_are_held_back_waits_for_just_those() {
    let program = Program::new("half_section.c");
    for call in ["post", "barrier", "atomic", "create", "queue"] {
        program.compare("--on-failure continue --failure-timeout 1h", &format!("{call} lives")).success();
    }
}

#[test]
fn a_consumer_that_waits_for_held_back_bytes_keeps_no_producer_from_its_queue() {
    let job = Program::new("queue_under_mutex.c").run("--on-failure continue --failure-timeout 1h", "");
    assert_eq!(job.success(), "36\n");
}

#[test]
fn the_result_of_a_large_atomic_goes_with_a_dead_holders_section() {
    let job = Program::new("large_result.c").run("--on-failure continue --failure-timeout 1h", "");
    assert_eq!(job.success(), "0 0 0 0\n");
    let job = Program::new("large_result.c").run("--on-failure continue --failure-timeout 1h", "lives");
    assert_eq!(job.success(), "1 7 7 8\n");
}

#[test]
fn large_frames_are_as_before_the_section_in_which_their_thread_creates_its_first_and_dies() {
    let job = Program::new("large_frames.c").run("--on-failure continue --failure-timeout 1h", "");
    assert_eq!(job.success(), "0 wrong\n");
}

#[test]
fn an_inner_unlock_saves_the_bytes_that_it_stored_to_and_not_their_neighbours() {
    let job = Program::new("shared_word.c").run("--on-failure continue --failure-timeout 1h", "");
    assert_eq!(job.success(), "100000001 100 1 010 xxxxxxxxxxxxxxxxxxxx. 0\n");
}

#[test]
fn a_job_that_outlives_its_threads_stops_if_such_writes_are_needed_before_the_outer_unlock() {
    let program = Program::new("outer_lock.c");
    let job = program.run("--on-failure continue", "mutex");
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{job:?}");
    assert!(job.stderr.contains("the write to item, which is held back"), "{job:?}");
    assert_eq!(program.compare("--on-failure continue", "inside").stderr, "");
}

#[test]
fn mappings_are_shared_and_reach_their_files() {
    let program = Program::new("mappings.c");
    program.run("", "").success();
    let file = |name| fs::read(program.sandbox.path(name)).unwrap();
    assert!(file("unsynced.bin") == file("output.bin"));
    program.compare("", "").success();
}

#[test]
fn a_shared_mapping_writes_back_only_its_stores_and_all_of_them() {
    let program = Program::new("mapped_files.c");
    for story in ["slices", "syncs", "calls", "renamed", "made-writable", "inherited", "unsynced"] {
        program.compare("", story).success();
    }
    program.run("", "abrupt").success();
    assert_eq!(fs::read(program.sandbox.path("mapped.bin")).unwrap()[0], b'X');
    assert!(program.run("--on-failure stop", "out-of-reach").failure().contains("renamed"));
    program.compare("", "out-of-reach").success();
}

#[test]
fn a_synced_byte_stays_in_the_file_though_a_neighbour_wrote_it_back() {
    Program::new("synced_by_all.c").run("--workers-per-node 3", "").success();
}

#[test]
fn a_byte_that_is_synced_within_a_section_stays_in_the_file() {
    let program = Program::new("kept_in_file.c");
    for what in ["sections", "handed-on", "stored-again", "death"] {
        program.run("--on-failure continue --workers-per-node 2", what).success();
    }
}

#[test]
fn a_write_back_does_not_undo_a_pwrite_over_an_earlier_store() {
    Program::new("kept_in_file.c").run("", "overwritten").success();
}

#[test]
fn a_mapping_shows_what_other_threads_wrote_to_its_file_before_they_heard_of_it() {
    let program = Program::new("kept_in_file.c");
    for options in ["", "--on-failure continue --workers-per-node 2"] {
        program.run(options, "late").success();
    }
}

#[test]
fn what_is_left_in_a_system_calls_unused_registers_does_no_harm() {
    Program::new("leftovers.c").compare("", "").success();
}

#[test]
fn threads_that_still_sync_do_not_undo_the_last_stores_before_exit() {
    let program = Program::new("kept_in_file.c");
    for _ in 0..5 {
        program.run("", "exit").success();
        assert_eq!(fs::read(program.sandbox.path("mapped.bin")).unwrap(), [255; 4096]);
    }
}

#[test]
fn msync_saves_no_part_of_a_section_whose_thread_then_dies() {
    Program::new("mapped_files.c").run("--on-failure continue", "death").success();
}

#[test]
fn two_mappings_of_one_file_agree() {
    let program = Program::new("mapped_files.c");
    for story in ["views", "head", "halos", "renamed-halo", "grown", "one-page"] {
        let job = program.compare("", story);
        assert_eq!(job.stderr, "", "{story}");
        job.success();
    }
}

#[test]
fn tagged_lines_bear_the_number_of_their_thread() {
    assert!(Program::new("output.c").run("--tag-output", "").success().contains("[3] line 2"));
}

#[test]
fn a_mapping_that_is_unmapped_in_pieces_is_freed() {
    Program::new("mapped_files.c").compare("--memory 64M", "pieces").success();
}

#[test]
fn no_two_threads_have_the_same_descriptor() {
    Program::new("descriptors.c").compare("", "").success();
}

#[test]
fn what_cannot_be_done_in_the_owners_process_stops_the_job() {
    let program = Program::new("descriptors.c");
    for usage in ["write", "close", "chown", "select", "fork"] {
        program.compare("", usage).success();
    }
    for misuse in ["replace", "spawn", "fork-pipe"] {
        program.is_stopped(misuse, "belongs to thread 1");
    }
    program.is_stopped("semaphore", "named semaphore");
    program.is_stopped("fork-semaphore", "unlinked semaphore");
    program.is_stopped("segment", "System V segment");
}

#[test]
fn system_calls_are_made_once_on_any_shared_memory() {
    Program::new("system_calls.c").compare("--cache 8M", "").success();
}

#[test]
fn output_is_in_order_and_in_whole_lines_and_calls() {
    let job = Program::new("output.c").compare("", "");
    assert_eq!(job.stderr.lines().filter(|line| *line == "write in pieces").count(), 1200, "{}", job.stderr);
}

#[test]
fn random_numbers_come_from_one_sequence() {
    Program::new("random.c").compare("", "").success();
}

#[test]
fn other_programs_and_signal_handlers_run() {
    Program::new("children.c").compare("", "").success();
}

#[test]
fn a_handlers_writes_outlast_the_pages_that_come_while_its_thread_is_at_a_barrier() {
    let program = Program::new("handlers.c");
    program.compare("", "late").success();
    program.compare("", "recalled").success();
}

#[test]
fn random_programs_with_signal_handlers_read_only_what_they_planned() {
    let Program { sandbox, .. } = Program::new("phases.c");
    for seed in 1..=8 {
        let mechanism = if seed % 2 == 0 { "mprotect" } else { "" };
        let job =
            sandbox.shell(&format!("LOCKCLOCK_DETECTION={mechanism} ./lockclock run -- ./phases {seed}"));
        assert_eq!(job.finish().success(), "all was as planned\n");
    }
}

#[test]
fn a_handler_can_end_the_wait_that_it_interrupts() {
    let program = Program::new("signals.c");
    for case in ["own-wait", "interrupted", "many-posts", "printing", "join", "exit", "sigset", "taken-later"]
    {
        program.compare("", case).success();
    }
}

#[test]
fn a_handler_gets_its_pages_while_its_thread_waits_and_the_wait_goes_on() {
    for story in ["signal", "timed", "lock"] {
        for options in ["", "--run-ahead", "--on-failure continue"] {
            Program::new("handler_in_wait.c").run(options, story).success();
        }
    }
}

#[test]
fn a_signal_that_is_left_for_another_thread_is_taken_by_it() {
    Program::new("signals.c").compare("", "sigwait").success();
}

#[test]
fn a_thread_is_told_of_the_guard_below_its_stack() {
    Program::new("guard.c").compare("", "").success();
}

#[test]
fn owned_pages_give_way_when_mappings_run_out() {
    let Program { sandbox, .. } = Program::new("crowded.c");
    let job = sandbox.shell("LOCKCLOCK_DETECTION=mprotect ./lockclock run -- ./crowded").finish();
    assert_eq!(job.success(), "copied\n");
}

#[test]
fn one_barrier_takes_back_more_pages_than_there_can_be_mappings() {
    Program::new("riddled.c").compare("", "").success();
}

#[test]
fn the_runtime_does_not_call_through_the_executable_s_stubs() {
    Program::with_flags("addresses.c", &["-no-pie", "-fno-pie"]).compare("", "").success();
}

#[test]
fn the_cpp_library_works() {
    if !installed(&["c++"]) {
        return;
    }
    Program::with_flags("standard.cpp", &["-std=c++17"]).compare("", "").success();
}

/// The tasks write 256 MB in all, within the `pthread_once` by which their futures are set.
#[test]
fn what_a_task_of_std_async_writes_for_itself_is_not_sent() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::with_flags("async_tasks.cpp", &["-std=c++17"]);
    for on_failure in ["stop", "restart"] {
        program.compare(&format!("--on-failure {on_failure} --report report.json"), "").success();
        let sent = wire_bytes(&program);
        assert!(lockclock_tests::builds_are_plain() || sent < 32 << 20, "{sent} bytes with {on_failure}");
    }
}

#[test]
fn a_c_program_may_load_a_cpp_library() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::new("host.c");
    program.sandbox.compile("tests/programs/threads/plugin.cpp", &["-shared", "-fPIC"]);
    program.compare("", "./plugin").success();
}

#[test]
fn a_dead_thread_leaves_nothing_held_or_half_done() {
    let program = Program::new("deaths.c");
    assert_eq!(
        program.run("--on-failure continue", "").success(),
        "join: Owner died\nbarrier: Owner died\nsaved 1, block 5, attempts 1\n"
    );
    program.is_stopped("", "thread 1");
}

#[test]
fn a_program_that_has_not_said_that_it_handles_deaths_ends_with_the_first() {
    let job = Program::new("unaware.c").run("--on-failure continue", "");
    assert_eq!(job.stdout, "");
    let complaint = job.failure();
    assert!(complaint.contains("thread 1") && complaint.contains("--on-failure restart"), "{complaint}");
}

#[test]
fn a_job_that_goes_on_after_deaths_names_each_and_ends_with_a_caveat() {
    let job = Program::new("unaware.c").run("--on-failure continue", "claims");
    let expected = [
        "lockclock: thread 1 on node 1 was killed by signal 9 (SIGKILL)",
        "lockclock: thread 2 on node 2 was killed by signal 11 (SIGSEGV, segmentation fault)",
        "lockclock: 2 workers died, so the answer is right only if the program handles deaths",
    ];
    assert_eq!(job.stderr.lines().collect::<Vec<_>>(), expected);
    assert_eq!(job.success(), "sum 50\n");
}

#[test]
fn a_machine_that_dies_with_the_only_copy_of_a_page_ends_the_job_at_once() {
    let sandbox = Program::new("orphaned_page.c").sandbox;
    let options = format!(
        "--nodes 4 --count-main --on-failure stop --failure-timeout 2s --name {}",
        sandbox.job_name()
    );
    let job = sandbox.start(&format!("run {options} -- ./orphaned_page"));
    let node = eventually("the thread's process to be gone", || {
        let node = &sandbox.status()?["nodes"][1];
        node["pid"].as_u64().filter(|_| job.stderr().contains("ready") && node["workers"][0].is_null())
    });
    lockclock_tests::signal(node as u32, lockclock_tests::Signal::KILL);
    let complaint = job.finish().failure();
    assert!(complaint.contains("node 1 kept the only copy"), "{complaint}");
}

#[test]
fn malloc_deals_no_page_that_has_died_with_a_node() {
    let program = Program::new("bequest.c");
    // A claim waits until the pages' former users have answered, which takes no fixed number of steps.
    let run = |block: &str, pages: u64| {
        let sandbox = &program.sandbox;
        let options = format!("--nodes 4 --count-main --on-failure continue --name {}", sandbox.job_name());
        let job = sandbox.start(&format!("run {options} -- ./bequest {block}"));
        eventually("the claim", || {
            sandbox.status()?["counters"]["pages_claimed"].as_u64().filter(|&claimed| claimed >= pages)
        });
        fs::write(sandbox.path("enough"), "").unwrap();
        let job = job.finish();
        fs::remove_file(sandbox.path("enough")).unwrap();
        job
    };
    for (block, pages) in [("large", 300_000 / 4096), ("small", 1), ("neighbour", 1)] {
        assert_eq!(run(block, pages).success(), "the heir wrote 7\n", "{block}");
    }
    let complaint = run("dangling", 1).failure();
    assert!(complaint.contains("kept its only copy"), "{complaint}");
}

#[test]
fn a_buffer_that_system_calls_only_might_have_written_outlives_its_thread() {
    assert_eq!(
        Program::new("untouched.c").run("--on-failure continue", "").success(),
        "1048576 bytes kept\n"
    );
}

#[test]
fn a_barrier_that_lacked_threads_works_once_they_have_been_created() {
    let job = Program::new("latecomer.c").run("--on-failure continue", "");
    assert_eq!(job.success(), "alone: Owner died\ntogether: Success\n");
}

#[test]
fn a_section_that_spans_the_first_signal_holds_no_write_back() {
    let program = Program::new("overlap.c");
    assert_eq!(program.compare("", "").stderr, "");
    assert_eq!(program.compare("--on-failure continue", "").stderr, "");
}

#[test]
fn writes_that_were_published_before_the_first_signal_earn_no_warning() {
    assert_eq!(Program::new("two_uses.c").compare("--on-failure continue", "").stderr, "");
}

#[test]
fn a_crash_is_reported_without_a_guess_at_its_cause() {
    let complaint = Program::new("impossible.c").run("", "crash").failure();
    assert!(complaint.trim_end().ends_with("(SIGSEGV, segmentation fault)"), "{complaint}");
}

#[test]
fn what_cannot_work_stops_the_job_with_its_reason() {
    let program = Program::new("impossible.c");
    program.is_stopped("memory-stream", "work only in the thread that made them");
    program.is_stopped("wide-stream", "wide characters");
    program.compare("", "redirect").success();
    program.is_stopped("mapped-stream", "FILE of a file that is also mapped");
    program.is_stopped("mapped-handler", "mapped file in a signal handler");
    assert!(
        program.run("--on-failure continue", "mapped-section").failure().contains("while it held a lock")
    );
    program.compare("", "flockfile").success();
    assert!(program.run("--strict", "flockfile").failure().contains("stdout locked with flockfile"));
    program.is_stopped("protection", "handler for SIGSEGV");
    program.is_stopped("cancel", "pthread_cancel");
    program.is_stopped("fork", "fork without exec");
    program.is_stopped("thread-local", "stack or thread-local data");
    program.is_stopped("code", "executable mapping");
    assert_eq!(program.run("", "crash").status.code(), Some(128 + 11));
}

#[test]
fn programs_that_cannot_work_are_refused() {
    Program::with_flags("many.c", &["-static"]).is_stopped("1", "without -static");
    let setuid = Program::new("many.c");
    fs::set_permissions(setuid.sandbox.path("many"), fs::Permissions::from_mode(0o4755)).unwrap();
    setuid.is_stopped("1", "setuid");
}

#[test]
fn programs_cannot_tell_that_their_unlocks_run_ahead() {
    for source in ["locks.c", "list.c", "rwlock.c"] {
        let program = Program::new(source);
        for options in ["--run-ahead", "--run-ahead --workers-per-node 3 --shrunk-limits"] {
            program.compare(options, "").success();
        }
    }
}

#[test]
fn running_ahead_is_refused_where_saved_writes_are_relied_on() {
    let sandbox = Sandbox::new();
    for options in ["--on-failure continue", "--ranks 2 --data saved"] {
        let complaint = sandbox.run(&format!("run --run-ahead {options} -- /bin/true")).failure();
        assert!(complaint.contains("--run-ahead lets an unlock return"), "{complaint}");
    }
}

/// The batches have 400 MB in all, of which only what is read ahead into another thread's part should move.
#[test]
fn memory_that_is_freed_and_allocated_again_is_zeroes_and_is_not_sent() {
    let program = Program::new("batches.c");
    for on_failure in ["stop", "restart"] {
        program.compare(&format!("--on-failure {on_failure} --report report.json"), "4 100").success();
        let sent = wire_bytes(&program);
        assert!(sent < 200 << 20, "the batches sent {sent} bytes with {on_failure}");
    }
    program.compare("--on-failure continue", "4 20").success();
}

fn wire_bytes(program: &Program) -> u64 {
    let report = fs::read(program.sandbox.path("report.json")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&report).unwrap()["wire_bytes"].as_u64().unwrap()
}

#[test]
fn many_locks_freed_scratch_and_large_blocks_send_about_what_is_kept() {
    let program = Program::new("cliffs.c");
    for (pattern, most_megabytes) in
        [("lock_all", 60), ("freed_scratch", 20), ("large_blocks", 20), ("vast_blocks", 1)]
    {
        for on_failure in ["stop", "continue"] {
            // Where stores are ordered, a long section is passed on in parts, with what it will yet free.
            let job = format!(
                "LOCKCLOCK_TRUST=all ./lockclock run --nodes 4 --count-main --on-failure {on_failure} \
                 --report report.json -- ./cliffs {pattern}"
            );
            assert_eq!(
                program.sandbox.shell(&job).finish().success(),
                program.run_natively(pattern).success()
            );
            let sent = wire_bytes(&program);
            assert!(sent < most_megabytes << 20, "{pattern} with {on_failure} sent {sent} bytes");
        }
    }
}

#[test]
fn a_plain_mutex_hands_over_what_its_holder_has_set_for_the_process() {
    Program::new("steps.c").compare("", "").success();
}

#[test]
fn a_thread_that_cannot_enter_the_working_directory_stops_the_job_if_it_needs_that() {
    let program = Program::new("process_wide.c");
    program.compare("", "astray").success();
    program.is_stopped("astray-and-opening", "every machine needs the working directory");
}
