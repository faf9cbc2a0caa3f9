//! A checkpoint's pause disturbs nothing, and a process comes back from it whatever it has loaded.

use super::*;
use lockclock_tests::{installed, repository};

const PAUSED: &str = "tests/programs/paused.c";

/// Lets a scene of `paused.c` be paused many times, and go back.
fn pause_often(options: &str, scene: &str) {
    let play = Play::on(stage_of(PAUSED), options, scene);
    for _ in 0..4 {
        await_checkpoint(&play.sandbox);
    }
    play.go_back_to_a_checkpoint().assert_right();
}

#[test]
fn no_handler_jumps_out_of_a_pause() {
    pause_often(OFTEN, "jumps");
}

#[test]
fn a_signal_that_comes_in_a_pause_may_set_a_flag_that_its_barrier_waits_for() {
    pause_often(OFTEN, "flags");
}

#[test]
fn an_executable_with_stubs_goes_back_after_loading_many_libraries_with_thread_local_data() {
    let sandbox = Sandbox::new();
    let plugin = sandbox.compile("tests/programs/counting_plugin.c", &["-shared", "-fPIC"]);
    for index in 0..24 {
        fs::copy(&plugin, sandbox.path(&format!("plugin{index}.so"))).unwrap();
    }
    fs::rename(sandbox.compile(PAUSED, &["-no-pie", "-fno-pie"]), sandbox.path("relapses")).unwrap();
    Play::on(sandbox, OFTEN, "plugins").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn the_time_in_a_pause_counts_as_slept() {
    Play::on(stage_of(PAUSED), OFTEN, "sleeps").assert_right();
}

#[test]
fn a_signal_that_comes_in_a_pause_ends_the_read_that_it_would_have_ended() {
    Play::on(stage_of(PAUSED), OFTEN, "timed_reads").assert_right();
}

#[test]
fn a_signal_that_comes_in_mains_pause_goes_to_no_other_thread() {
    Play::on(stage_of(PAUSED), OFTEN, "mains_alarms").assert_right();
}

#[test]
fn one_that_main_has_blocked_is_taken_while_each_checkpoint_waits_for_main_in_vain() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/blocked_alarm.c", &[]);
    let options = "--nodes 3 --on-failure restart --checkpoint-every 1ms --failure-timeout 1h";
    assert_eq!(sandbox.run(&format!("run {options} -- ./blocked_alarm")).success(), "rung\n");
}

fn assert_all_stood_still(play: Play) {
    fs::write(play.sandbox.path("one"), "").unwrap();
    let finished = play.job.finish();
    assert!(!finished.stderr.contains("stand still"), "{finished:?}");
    assert_eq!(finished.success(), "right\n");
}

#[test]
fn a_thread_whose_pages_take_seconds_to_come_is_waited_for() {
    let options = "--checkpoint-every 2s --copies 1 --link 1ms,400K";
    assert_all_stood_still(Play::on(stage_of(PAUSED), options, "long_faults"));
}

#[test]
fn a_machine_that_is_held_up_for_seconds_spoils_no_checkpoint() {
    let play = Play::on(stage_of(PAUSED), "--checkpoint-every 300ms", "idles");
    for _ in 0..2 {
        let node = await_checkpoint(&play.sandbox)["nodes"][1]["pid"].as_u64().unwrap() as u32;
        signal(node, Signal::STOP);
        std::thread::sleep(std::time::Duration::from_secs(2));
        signal(node, Signal::CONT);
    }
    await_checkpoint(&play.sandbox);
    assert_all_stood_still(play);
}

#[test]
fn a_thread_that_has_jumped_out_of_the_start_of_a_join_is_still_saved() {
    Play::on(stage_of(PAUSED), OFTEN, "early_jumps").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn nobody_is_kept_waiting_for_a_main_that_has_called_pthread_exit() {
    let play = Play::on(stage_of(PAUSED), OFTEN, "main_exits");
    await_words(&play.job, "the main thread has called pthread_exit");
    play.assert_right();
}

#[test]
fn a_lock_of_pythons_multiprocessing_is_saved_and_need_not_be_undone() {
    const PYTHON: &str = "/usr/bin/python3";
    for options in [OFTEN, NEVER].into_iter().filter(|_| installed(&[PYTHON])) {
        let sandbox = Sandbox::new();
        fs::copy(repository().join("tests/programs/python/held_lock.py"), sandbox.path("script.py")).unwrap();
        let job = sandbox.start(&format!(
            "run --name {} {RESTART} {options} -- {PYTHON} -B script.py",
            sandbox.job_name()
        ));
        await_words(&job, "at one");
        let play = Play { job, sandbox };
        if options == OFTEN {
            await_checkpoint(&play.sandbox);
        }
        play.go_back();
        play.assert_right();
    }
}
