//! The rarer results of lock calls, and what is left after a thread's death.

use super::Program;
use lockclock_tests::{Signal, signal};

fn gives_native_result(options: &str, case: &str) {
    Program::new("lock_results.c").compare(options, case).success();
}

fn outlives_a_death(story: &str) {
    Program::new("after_a_death.c").run("--on-failure continue --failure-timeout 1h", story).success();
}

#[test]
fn a_robust_mutex_tells_its_next_holder_that_the_last_has_ended() {
    gives_native_result("", "robust");
    gives_native_result("--on-failure continue --failure-timeout 1h", "robust");
}

#[test]
fn a_mutex_that_main_holds_at_its_end_is_granted_again() {
    gives_native_result("", "main-ends");
}

#[test]
fn a_lock_stays_locked_if_its_holder_has_ended_with_part_of_the_section_saved() {
    for options in ["", "--consistency entry", "--on-failure restart"] {
        gives_native_result(options, "half-way");
        gives_native_result(options, "main-half-way");
    }
}

#[test]
fn a_wait_for_such_a_lock_is_named_as_a_deadlock() {
    let complaint = Program::new("lock_results.c").run("--consistency release", "never-unlocked").failure();
    assert!(
        complaint.contains("stays locked") && complaint.contains("every worker is blocked"),
        "{complaint}"
    );
}

#[test]
fn a_try_to_read_fails_only_for_a_writer() {
    gives_native_result("--link 20ms", "tries");
}

#[test]
fn a_write_locks_memory_may_be_reused_as_soon_as_it_is_unlocked() {
    gives_native_result("", "reused");
}

#[test]
fn a_plain_mutex_works_where_a_robust_one_was_given_up() {
    gives_native_result("", "plain-after-robust");
}

#[test]
fn string_functions_wait_for_held_back_bytes_of_their_string_and_not_for_its_neighbours() {
    let program = Program::new("short_string.c");
    for story in ["", "renames"] {
        program.compare("--on-failure continue --failure-timeout 1h", story).success();
    }
}

#[test]
fn no_string_function_waits_for_the_neighbours_of_its_string() {
    let program = Program::new("strings_beside.c");
    program.compare("--on-failure continue --failure-timeout 1h", "").success();
}

#[test]
fn a_vector_that_is_returned_has_what_was_handed_over_in_every_lane() {
    Program::new("wide_result.c").compare("--on-failure continue --failure-timeout 1h", "").success();
}

#[test]
fn a_reply_overwrites_the_dead_frames_that_its_client_holds_back() {
    let program = Program::new("lent_buffer.c");
    for story in ["", "unlocked"] {
        program.compare("--on-failure continue --failure-timeout 1h", story).success();
    }
}

#[test]
fn a_thread_that_stores_over_held_back_bytes_and_crashes_brings_no_older_value_back() {
    Program::new("handed_early.c").run("--on-failure continue --failure-timeout 1h", "crash").success();
}

#[test]
fn nor_does_one_that_is_killed_in_the_middle_of_such_a_store() {
    Program::new("handed_early.c").run("--on-failure continue --failure-timeout 1h", "killed").success();
}

#[test]
fn a_semaphore_waits_for_a_held_back_count_without_its_lock() {
    Program::new("handed_early.c").run("--on-failure continue --failure-timeout 1h", "semaphore").success();
}

#[test]
fn an_atomic_waits_for_a_held_back_word_without_its_lock() {
    Program::new("handed_early.c").run("--on-failure continue --failure-timeout 1h", "count").success();
}

#[test]
fn held_back_bytes_are_copied_rightly_to_and_from_a_local_variable() {
    let program = Program::new("local_copies.c");
    for story in ["", "reads"] {
        program.compare("--on-failure continue --failure-timeout 1h --trust local_copies.c", story).success();
    }
}

#[test]
fn a_try_takes_a_new_mutex_where_an_ended_thread_left_one_locked() {
    for options in ["", "--consistency entry", "--on-failure continue --failure-timeout 1h"] {
        gives_native_result(options, "new-after-stalled");
    }
}

#[test]
fn a_writer_that_is_preferred_gets_in_between_long_readers() {
    gives_native_result("", "preferred-writer");
}

#[test]
fn a_timed_read_lock_does_not_time_out_among_readers() {
    Program::new("mere_readers.c").compare("--link 4ms", "").success();
}

#[test]
fn a_writer_that_has_died_keeps_no_reader_out() {
    Program::new("mere_readers.c").run("--on-failure continue --link 20ms", "death").success();
}

#[test]
fn a_new_mutex_is_free_though_the_last_at_its_address_was_left_locked() {
    gives_native_result("", "same-address");
}

#[test]
fn a_barrier_that_is_set_up_after_a_death_waits_for_all_its_members() {
    outlives_a_death("late-member");
}

#[test]
fn even_for_one_that_is_in_a_long_timed_wait() {
    outlives_a_death("timed-member");
}

#[test]
fn a_barrier_gives_up_on_a_dead_member_that_never_came_however_main_waits() {
    outlives_a_death("never-came");
    outlives_a_death("never-came-timed");
    outlives_a_death("never-came-watched");
}

#[test]
fn a_robust_mutexs_repair_is_discarded_with_its_section() {
    outlives_a_death("lost-repair");
}

#[test]
fn a_barrier_that_main_has_used_earlier_misses_a_dead_member_of_its_next_team() {
    outlives_a_death("new-team");
}

#[test]
fn a_lock_in_the_place_of_one_that_was_abandoned_is_a_new_one() {
    gives_native_result("", "abandoned");
}

#[test]
fn an_exit_handler_is_discarded_with_its_section() {
    outlives_a_death("exit");
    outlives_a_death("quick-exit");
}

#[test]
fn an_alarm_outlives_the_thread_that_has_set_it() {
    outlives_a_death("alarm");
}

#[test]
fn a_timed_lock_behind_a_writer_ends_while_a_machine_is_paused() {
    for (options, manner) in [("", "writes"), ("", "reads"), ("--on-failure continue", "reads")] {
        let Program { sandbox, name } = Program::with_flags("timed_behind_writer.c", &["-Wl,-z,now"]);
        let options = format!("--nodes 3 --name {} --failure-timeout 1h {options}", sandbox.job_name());
        let job = sandbox.start(&format!("run {options} -- ./{name} {manner}"));
        job.eventually("the writer", || job.stderr().contains("ready").then_some(()));
        let node = job.eventually("a node", || sandbox.status()?["nodes"][1]["pid"].as_u64()) as u32;
        signal(node, Signal::STOP);
        std::fs::write(sandbox.path("paused"), "").unwrap();
        job.eventually("the deadline", || job.stderr().contains("ended").then_some(()));
        signal(node, Signal::CONT);
        job.finish().success();
    }
}

#[test]
fn a_members_timed_join_does_not_break_a_barrier_of_the_living() {
    outlives_a_death("keeps-watch");
}

#[test]
fn a_section_that_creates_the_first_thread_takes_only_its_own_stores_to_the_stack_with_it() {
    outlives_a_death("first-child");
}

fn hands_over(story: &str) {
    let options = "--on-failure continue --failure-timeout 1h";
    Program::new("handing_over.c").compare(options, story).success();
}

#[test]
fn that_first_thread_does_not_wait_for_what_was_on_the_stack_before() {
    hands_over("argument");
}

#[test]
fn an_initialiser_may_wait_for_threads_that_read_what_it_has_written() {
    hands_over("initialiser");
}

#[test]
fn a_large_block_that_is_freed_unread_comes_back_as_new_to_the_section_that_filled_it() {
    hands_over("dropped-frames");
}

#[test]
fn an_unmapping_is_discarded_with_its_section() {
    outlives_a_death("half-unmapped");
}

#[test]
fn what_a_discarded_section_had_synced_is_taken_out_of_the_file() {
    outlives_a_death("half-synced");
}

#[test]
fn a_wait_for_a_futex_lock_whose_holder_has_died_stops_the_job() {
    let complaint =
        Program::new("after_a_death.c").run("--on-failure continue --failure-timeout 1h", "futex").failure();
    assert!(complaint.contains("every worker is blocked"), "{complaint}");
}
