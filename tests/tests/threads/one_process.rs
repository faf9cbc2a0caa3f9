//! What a process keeps is the whole program's, though each thread is a process.

use super::Program;

#[test]
fn any_thread_can_read_or_call_off_a_timer() {
    Program::new("one_process.c").compare("", "timers").success();
}

#[test]
fn another_threads_periodic_timer_that_starts_in_the_past_keeps_its_phase_and_count() {
    Program::new("one_process.c").compare("", "late_timers").success();
}

#[test]
fn the_programs_processor_time_is_that_of_all_its_threads() {
    Program::new("one_process.c").compare("", "processor_time").success();
}

#[test]
fn threads_have_the_programs_limits_and_default_attributes() {
    Program::new("one_process.c").compare("", "limits").success();
}

#[test]
fn the_generators_can_be_switched_and_given_other_parameters() {
    Program::new("one_process.c").compare("", "generators").success();
}

#[test]
fn all_that_a_static_result_points_to_can_be_handed_on() {
    Program::new("one_process.c").compare("", "results").success();
}

#[test]
fn a_wait_for_any_child_finds_those_of_other_threads() {
    Program::new("one_process.c").compare("", "any_child").success();
}

#[test]
fn the_kernels_semaphores_hand_data_over() {
    Program::new("one_process.c").compare("", "named_semaphores").success();
}

#[test]
fn dladdr_and_select_answer_alike_in_every_thread() {
    Program::new("one_process.c").compare("", "small_calls").success();
}

#[test]
fn a_program_that_has_changed_its_root_starts_no_thread_outside() {
    let Program { sandbox, .. } = Program::new("one_process.c");
    let complaint = sandbox.shell("unshare -r ./lockclock run -- ./one_process own_root").finish().failure();
    assert!(complaint.contains("has changed its root directory"), "{complaint}");
}

#[test]
fn a_thread_is_confined_as_its_creator_is() {
    let program = Program::new("confined.c");
    for story in ["filters", "all_at_first", "rules"] {
        program.compare("", story).success();
    }
}

#[test]
fn a_confined_thread_starts_children_by_calls_that_are_allowed() {
    let program = Program::new("confined.c");
    for story in ["no_sockets", "heir"] {
        program.compare("", story).success();
    }
}

#[test]
fn a_child_that_cannot_be_handed_the_jobs_file_still_prints_there_after_a_seek() {
    let sandbox = Program::new("confined.c").sandbox;
    let job = sandbox.shell("./lockclock run --nodes 3 -- ./confined late_child >file && cat file");
    assert_eq!(job.finish().success(), "child\n");
}

#[test]
fn a_filter_for_all_threads_binds_those_that_run_already() {
    Program::new("confined.c").compare("", "all_at_last").success();
}

#[test]
fn a_program_that_is_built_for_gprof_runs() {
    Program::with_flags("one_process.c", &["-pg"]).compare("", "processor_time").success();
}

#[test]
fn a_list_of_addresses_and_an_obstack_can_be_handed_on() {
    Program::new("one_process.c").compare("", "allocations").success();
}

#[test]
fn a_signal_that_main_has_blocked_or_not_stayed_for_goes_to_another_thread() {
    let program = Program::new("one_process.c");
    for story in ["blocked_signal", "late_signal"] {
        program.compare("", story).success();
    }
}

#[test]
fn a_signal_that_main_puts_off_is_not_lost_to_an_idle_thread() {
    Program::new("one_process.c").compare("", "put_off_signal").success();
}

#[test]
fn an_exclusive_fopen_fails_though_its_thread_has_closed_a_standard_descriptor() {
    Program::new("one_process.c").compare("", "claimed_file").success();
}

#[test]
fn a_child_that_waits_for_its_parent_before_exec_stops_the_job() {
    Program::new("one_process.c").is_stopped("waiting_child", "its child waited for something first");
}

#[test]
fn a_threads_signalfd_shows_the_signals_that_are_sent_to_the_program() {
    Program::new("one_process.c").compare("", "signal_file").success();
}

#[test]
fn a_signal_under_another_mutex_publishes() {
    Program::new("signal_under_another_mutex.c").compare("", "").success();
}
