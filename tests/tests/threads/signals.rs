//! Signals reach threads, and end their waits, as they do in one process.

use super::Program;

#[test]
fn every_signal_ends_a_poll_of_other_threads_descriptors() {
    Program::new("interrupted.c").compare("", "polls").success();
}

#[test]
fn a_signal_that_such_a_poll_blocks_does_not_end_it() {
    Program::new("interrupted.c").compare("", "masks").success();
}

#[test]
fn a_wait_for_any_child_is_interrupted_but_not_by_the_end_that_it_awaits() {
    Program::new("interrupted.c").compare("", "children").success();
}

#[test]
fn a_thread_is_told_of_the_signals_that_are_pending_for_the_program() {
    Program::new("interrupted.c").compare("", "pending").success();
}

#[test]
fn an_event_loop_that_unblocks_a_signal_is_given_it() {
    Program::new("passed_on.c").compare("", "event_loop").success();
}

#[test]
fn a_handler_can_reap_the_child_of_another_thread() {
    Program::new("passed_on.c").compare("", "reaper").success();
}

#[test]
fn main_takes_the_signal_that_a_thread_sends_to_the_program() {
    for options in ["", "--on-failure restart --data data --checkpoint-every 1h"] {
        Program::new("passed_on.c").compare(options, "woken_by_kill").success();
    }
}

#[test]
fn the_programs_own_sigterm_reaches_another_thread_and_does_not_stop_the_job() {
    Program::new("passed_on.c").compare("--on-failure restart --data data", "own_sigterm").success();
}

#[test]
fn a_threads_timer_goes_on_ticking_for_another() {
    Program::new("passed_on.c").compare("", "ticks").success();
}

#[test]
fn a_signal_that_is_put_off_is_not_lost_to_a_thread_that_stays_in_its_wait() {
    let program = Program::new("passed_on.c");
    for story in
        ["slow_input", "put_off_in_join", "put_off_in_read", "put_off_in_wait", "put_off_beside_idler"]
    {
        program.compare("", story).success();
    }
}

#[test]
fn what_a_handler_stores_in_a_sleeping_thread_is_seen() {
    let program = Program::new("passed_on.c");
    program.compare("", "put_off_in_sleep").success();
    program.compare("", "sleeper").success();
}

fn converse_in_every_wait(options: &str, story: &str) {
    let program = Program::new("adjourned.c");
    for wait in ["mutex", "condition", "barrier", "read", "join"] {
        assert_eq!(program.run(options, &format!("{story} {wait}")).success(), "done\n", "{wait}");
    }
}

#[test]
fn a_timers_handler_sees_and_is_seen_in_every_wait() {
    converse_in_every_wait("--consistency release", "timer");
}

#[test]
fn so_is_the_handler_of_a_single_signal() {
    converse_in_every_wait("--consistency release", "sent");
}

#[test]
fn a_handlers_atomics_work_in_every_wait_though_stores_are_not_ordered() {
    converse_in_every_wait("--on-failure continue", "atomics");
}

#[test]
fn every_wait_ends_under_a_fast_timer_whose_handler_stores() {
    converse_in_every_wait("--consistency release", "fast");
}

#[test]
fn a_handler_can_use_semaphores_and_exit_in_every_wait() {
    converse_in_every_wait("", "post");
    converse_in_every_wait("", "exit");
}

#[test]
fn a_handler_can_signal_another_thread_while_its_own_is_at_a_barrier() {
    Program::new("adjourned.c").compare("--consistency release", "forward barrier").success();
}

#[test]
fn barriers_that_handlers_adjourn_are_passed_once_and_in_step() {
    let program = Program::new("adjourned.c");
    for options in
        ["--consistency release", "--workers-per-node 6", "--on-failure restart --checkpoint-every 200ms"]
    {
        program.compare(options, "meetings 5000").success();
    }
}

#[test]
fn a_signal_that_its_thread_blocks_for_good_reaches_a_main_that_waits() {
    let program = Program::new("passed_on.c");
    for story in ["blocked_beside_read", "blocked_beside_join"] {
        program.compare("", story).success();
    }
}

#[test]
fn a_thread_that_is_given_a_timers_signal_sees_what_was_stored_before_that_was_set() {
    Program::new("ordinary_handlers.c").compare("--consistency release", "armed").success();
}

#[test]
fn a_repeating_timer_that_has_just_run_out_can_be_moved_to_another_thread() {
    Program::new("ordinary_handlers.c").compare("", "moved").success();
}

#[test]
fn code_after_a_jump_out_of_a_handler_is_ordinary_code() {
    Program::new("ordinary_handlers.c").compare("", "jumped").success();
}

#[test]
fn no_jump_out_of_a_handler_leaves_an_interrupt_unserved() {
    Program::new("ordinary_handlers.c").compare("--consistency release --link 1ms", "slices").success();
}

#[test]
fn a_handler_in_a_join_sees_no_flag_before_its_data() {
    let program = Program::new("ordinary_handlers.c");
    let job =
        program.sandbox.run(&format!("run --nodes 3 --consistency release -- ./{} watched", program.name));
    assert_eq!(job.success(), "done\n");
}

#[test]
fn a_timer_whose_handler_posts_leaves_its_thread_time_to_run() {
    let program = Program::new("ordinary_handlers.c");
    for story in ["posts", "made_posts"] {
        program.compare("--link 2ms", story).success();
    }
}

#[test]
fn a_handler_that_spins_sees_and_is_seen_above_a_read_of_another_threads_pipe() {
    Program::new("ordinary_handlers.c").compare("--consistency release", "spins").success();
}

#[test]
fn a_condition_wait_that_is_woken_beneath_a_handler_leaves_the_mutex_free() {
    let program = Program::new("ordinary_handlers.c");
    for story in ["woken_after_post", "woken_first"] {
        program.compare("", story).success();
    }
}

#[test]
fn a_mapping_shows_what_a_child_wrote_however_that_is_reaped() {
    Program::new("ordinary_handlers.c").compare("", "reaped").success();
}

#[test]
fn the_signal_of_a_trap_reaches_its_handler_if_a_thread_sends_it_to_the_program() {
    let program = Program::new("own_signals.c");
    for options in ["", "--on-failure restart --data data --checkpoint-every 1h"] {
        assert_eq!(program.compare(options, "traps").success(), "1\n2\n3\n");
    }
}

#[test]
fn a_handler_sees_the_section_from_which_a_thread_has_signalled_the_program() {
    assert_eq!(
        Program::new("own_signals.c").compare("--on-failure continue", "in_section").success(),
        "42\n"
    );
}

#[test]
fn a_script_that_outlasts_its_thread_signals_its_group_once_under_nohup() {
    let Program { sandbox, name } = Program::new("own_signals.c");
    let script = format!("setsid -w nohup ./lockclock run --nodes 3 -- ./{name} to_group");
    assert_eq!(sandbox.shell(&script).finish().success(), "1\n");
}

#[test]
fn a_handler_that_forks_repeats_no_line() {
    let output = Program::new("own_signals.c").run("", "forks").success();
    assert!(output.lines().enumerate().all(|(index, line)| line.parse() == Ok(index)));
}

#[test]
fn a_limit_on_processor_time_counts_the_other_threads() {
    let program = Program::new("time_limit.c");
    program.compare("", "").success();
    program.compare("", "repeat").success();
    program.is_stopped("create", "CLOCK_PROCESS_CPUTIME_ID");
}

fn with_stream_timeout() -> lockclock_tests::Sandbox {
    let sandbox = lockclock_tests::Sandbox::new();
    sandbox.compile("tests/programs/threads/stream_timeout.c", &[]);
    sandbox
}

#[test]
fn a_handler_runs_while_its_thread_waits_to_read_or_lock_a_stream() {
    let sandbox = with_stream_timeout();
    for way in ["fgets", "flockfile"] {
        assert_eq!(sandbox.run(&format!("run -- ./stream_timeout {way}")).success(), "line\n");
    }
}

#[test]
fn going_back_into_a_handler_whose_frames_are_gone_stops_the_job() {
    assert!(with_stream_timeout().run("run -- ./stream_timeout contexts").failure().contains("swapcontext"));
}

#[test]
fn siginterrupt_changes_the_action_and_later_ones() {
    Program::new("actions.c").compare("", "interrupt").success();
}

#[test]
fn a_thread_that_keeps_setting_a_handler_asks_nobody_and_still_sees_changes() {
    Program::new("actions.c").compare("--link 10ms", "repeat").success();
}

#[test]
fn a_handler_runs_while_its_thread_waits_to_write_to_a_stream() {
    let sandbox = with_stream_timeout();
    for way in ["fputs", "fprintf", "fseek"] {
        assert_eq!(sandbox.run(&format!("run -- ./stream_timeout {way}")).success(), "live\n");
    }
}

#[test]
fn an_alarm_that_main_has_blocked_outlives_the_thread_that_has_set_it() {
    Program::new("outlived_signals.c").run("--on-failure continue --failure-timeout 60s", "alarm").success();
}

#[test]
fn a_signal_from_within_a_section_that_may_be_discarded_wakes_main() {
    Program::new("outlived_signals.c")
        .run("--on-failure continue --failure-timeout 60s", "section")
        .success();
}

#[test]
fn handlers_run_on_the_stacks_that_they_ask_for() {
    let program = Program::with_flags("asked_stack.c", &["-D_FORTIFY_SOURCE=2"]);
    for options in ["", "--strict", "--consistency entry", "--on-failure continue", "--on-failure restart"] {
        program.compare(options, "").success();
    }
}
