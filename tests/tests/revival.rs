//! `--on-failure restart`: what a process has when it is brought back, and what it has done that cannot be taken back.

#[path = "revival/childrens_inputs.rs"]
mod childrens_inputs;
#[path = "revival/exposure.rs"]
mod exposure;
#[path = "revival/file_locks.rs"]
mod file_locks;
#[path = "revival/given_id.rs"]
mod given_id;
#[path = "revival/inherited_offsets.rs"]
mod inherited_offsets;
#[path = "revival/inputs.rs"]
mod inputs;
#[path = "revival/large_files.rs"]
mod large_files;
#[path = "revival/looks.rs"]
mod looks;
#[path = "revival/mapped_inputs.rs"]
mod mapped_inputs;
#[path = "revival/pauses.rs"]
mod pauses;
#[path = "revival/progress_files.rs"]
mod progress_files;
#[path = "revival/queues.rs"]
mod queues;
#[path = "revival/random_writes.rs"]
mod random_writes;
#[path = "revival/shared_files.rs"]
mod shared_files;
#[path = "revival/surroundings.rs"]
mod surroundings;
#[path = "revival/undoing.rs"]
mod undoing;
#[path = "revival/watched_children.rs"]
mod watched_children;

use lockclock_tests::{Running, Sandbox, Signal, eventually, is_alive, signal};
use lockclock_workloads::chaos::Network;
use serde_json::Value;
use std::fs;
use std::process::{Command, Stdio};
use std::rc::Rc;

const RESTART: &str = "--on-failure restart --failure-timeout 20s";
const OFTEN: &str = "--checkpoint-every 100ms";
const NEVER: &str = "--checkpoint-every 1h";
const RANK: &str = "--ranks 1 --checkpoint-every 100ms";

/// A job that plays a scene of `relapses.c`.
struct Play {
    job: Running,
    sandbox: Sandbox,
}

fn stage() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/relapses.c", &["-lrt"]);
    sandbox
}

/// With another program in the place of `relapses`.
fn stage_of(source: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    fs::rename(sandbox.compile(source, &[]), sandbox.path("relapses")).unwrap();
    sandbox
}

fn await_restart_status(sandbox: &Sandbox, is_so: impl Fn(&Value) -> bool) -> Value {
    let is_up =
        |status: &Value| status["nodes"][1]["pid"].is_u64() && status["nodes"][0]["workers"][0].is_u64();
    eventually("the job's status", || sandbox.status().filter(|it| is_up(it) && is_so(&it["restart"])))
}

/// Waits for a checkpoint that is begun from now on.
fn await_checkpoint(sandbox: &Sandbox) -> Value {
    let count = |restart: &Value| restart["checkpoints"].as_u64().unwrap();
    let before = count(&await_restart_status(sandbox, |_| true)["restart"]);
    await_restart_status(sandbox, |restart| count(restart) >= before + 2)
}

fn await_words(job: &Running, words: &str) {
    job.eventually(words, || job.stderr().contains(words).then_some(()));
}

fn warden(status: &Value, slot: usize) -> u32 {
    let node = fs::read_to_string(format!("/proc/{}/status", status["nodes"][slot]["pid"])).unwrap();
    node.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap().parse().unwrap()
}

impl Play {
    fn start(options: &str, scene: &str) -> Self {
        Self::on(stage(), options, scene)
    }

    /// Returns when the scene is at its first gate.
    fn on(sandbox: Sandbox, options: &str, scene: &str) -> Self {
        let job = sandbox
            .start(&format!("run --name {} {RESTART} {options} -- ./relapses {scene}", sandbox.job_name()));
        await_words(&job, "at one");
        Self { job, sandbox }
    }

    /// Stops a job that has `--data` at a last checkpoint.
    fn adjourn(self) -> Sandbox {
        signal(self.job.pid(), Signal::TERM);
        assert_eq!(self.job.finish().status.code(), Some(143));
        self.sandbox
    }

    fn resume(sandbox: Sandbox, options: &str, scene: &str) -> Self {
        let run =
            format!("run --name {} {RESTART} {options} --resume -- ./relapses {scene}", sandbox.job_name());
        Self { job: sandbox.start(&run), sandbox }
    }

    fn await_times(&self, words: &str, times: usize) {
        self.job.eventually(words, || (self.job.stderr().matches(words).count() >= times).then_some(()));
    }

    fn open(&self, gate: &str) {
        fs::write(self.sandbox.path(gate), "").unwrap();
    }

    fn kill_a_node(&self) {
        let status = await_restart_status(&self.sandbox, |_| true);
        signal(status["nodes"][1]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    }

    fn go_back(&self) {
        let next = self.job.stderr().matches("going back").count() + 1;
        self.kill_a_node();
        await_words(&self.job, &format!("restart {next}:"));
    }

    fn go_back_to_a_checkpoint(self) -> Self {
        await_checkpoint(&self.sandbox);
        self.go_back();
        self
    }

    #[track_caller]
    fn assert_right(self) -> Sandbox {
        self.open("one");
        assert_eq!(self.job.finish().success(), "right\n");
        self.sandbox
    }

    #[track_caller]
    fn assert_cannot_go_back(self, words: &str) {
        self.kill_a_node();
        self.job.eventually("the job's verdict", || self.job.stderr().contains(" back to ").then_some(()));
        assert!(self.job.stderr().contains(words), "{}", self.job.stderr());
        assert_eq!(self.job.finish().status.code(), Some(70));
    }
}

#[test]
fn a_command_in_the_background_puts_checkpoints_off() {
    let play = Play::start(OFTEN, "background");
    await_words(&play.job, "runs in the background");
    await_words(&play.job, "--rerun-children lets it go back");
    play.assert_right();
}

#[test]
fn a_section_that_was_saved_in_part_before_the_checkpoint_keeps_its_lock_when_its_thread_ends() {
    for consistency in ["release", "entry"] {
        let play = Play::start(&format!("{OFTEN} --consistency {consistency}"), "half_section");
        play.go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn an_event_loop_is_saved_unless_a_byte_is_on_its_way() {
    let start = |options, scene| Play::on(stage_of("tests/programs/event_loop.c"), options, scene);
    for options in [OFTEN, RANK] {
        start(options, "").go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
    let play = start(OFTEN, "busy");
    await_words(&play.job, "has a socket open");
    play.assert_right();
}

#[test]
fn a_pipe_of_which_the_job_has_both_ends_comes_back_with_its_bytes() {
    for (options, scene) in [(OFTEN, "threads"), (OFTEN, ""), (RANK, ""), (RANK, "threads")] {
        let play = Play::on(stage_of("tests/programs/own_pipes.c"), options, scene);
        play.go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn pythons_pool_of_threads_goes_on_after_sigterm() {
    let sandbox = Sandbox::new();
    let script = "import os, time
from multiprocessing.pool import ThreadPool
with ThreadPool(2) as pool:
    first = pool.map(abs, [-1, -2])
    os.write(2, b'at one')
    while not os.path.exists('one'): time.sleep(0.01)
    print(first + pool.map(abs, [-3, -4]))";
    fs::write(sandbox.path("pool.py"), script).unwrap();
    let run = format!("run {RESTART} {NEVER} --data data --resume=if-any -- /usr/bin/python3 pool.py");
    let job = sandbox.start(&run);
    await_words(&job, "at one");
    let sandbox = Play { job, sandbox }.adjourn();
    fs::write(sandbox.path("one"), "").unwrap();
    let finished = sandbox.run(&run);
    assert!(!finished.stderr.contains("at one"), "{finished:?}");
    assert_eq!(finished.success(), "[1, 2, 3, 4]\n");
}

#[test]
fn a_rank_keeps_its_process_id() {
    Play::start(RANK, "own_id").go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
}

#[test]
fn threads_keep_theirs_if_any_had_asked_for_it_and_otherwise_take_mains_new_one() {
    for scene in ["early", "late"] {
        let play = Play::on(stage_of("tests/programs/own_id.c"), OFTEN, scene);
        play.go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_ranks_second_thread_may_lock_a_file() {
    let job = stage().run(&format!("run {RESTART} {NEVER} --ranks 2 -- ./relapses locked_log"));
    assert_eq!(job.success(), "right\nright\n");
}

#[test]
fn ranks_that_wait_on_a_futex_in_a_region_are_saved_and_woken() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/latch.c");
    let options = format!("--name {} {RESTART} {OFTEN} --nodes 4 --ranks 3", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./latch"));
    await_words(&job, "at one");
    Play { job, sandbox }.go_back_to_a_checkpoint().assert_right();
}

#[test]
fn its_child_knows_it_by_that_and_any_program_does_if_it_had_never_asked() {
    for scene in ["early_id", "late_id"] {
        Play::start(RANK, scene).go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_signal_reaches_a_ranks_thread_whose_id_was_read_before_going_back() {
    Play::start(RANK, "slow_poke").go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
}

/// The job has a process namespace of its own each time, in which the rank may choose the next id.
#[test]
fn a_thread_or_child_that_is_given_a_ranks_first_id_gets_its_own_signals() {
    let sandbox = stage();
    let run = format!("./lockclock run --name {} {RESTART} {RANK} --data data", sandbox.job_name());
    let contain = |script: String| {
        sandbox.shell(&format!(
            "exec unshare -cmp --keep-caps --kill-child --mount-proc bash -c '{script}; exit $?'"
        ))
    };
    let job = contain(format!(
        "echo 9000 > /proc/sys/kernel/ns_last_pid; {run} -- ./relapses id_dealt_again < /dev/null &
         until [ -e stop ]; do sleep 0.05; done; kill $!; wait $!"
    ));
    await_words(&job, "at one");
    fs::write(sandbox.path("stop"), "").unwrap();
    assert_eq!(job.finish().status.code(), Some(143));
    fs::write(sandbox.path("one"), "").unwrap();
    let job = contain(format!("{run} --resume -- ./relapses id_dealt_again < /dev/null"));
    assert_eq!(job.finish().success(), "right\n");
}

#[test]
fn ranks_that_take_turns_by_flags_go_back_to_their_checkpoints() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/flags.c");
    let options = format!("--name {} {RESTART} {OFTEN} --nodes 4 --ranks 2", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./flags go_on_taking_turns"));
    let play = Play { job, sandbox }.go_back_to_a_checkpoint();
    await_checkpoint(&play.sandbox);
    assert!(play.job.stderr().contains("going back to checkpoint"), "{}", play.job.stderr());
    play.open("enough");
    assert_eq!(play.job.finish().success(), "ok\nok\n");
}

#[test]
fn a_ranks_libraries_are_constructed_once() {
    let sandbox = Sandbox::new();
    let source = r#"#include <stdio.h>
        __attribute__((constructor)) static void begin(void) { FILE *log = fopen("log", "a"); fputs("once", log); fclose(log); }"#;
    fs::write(sandbox.path("opener.c"), source).unwrap();
    sandbox.shell("$CC -shared -fPIC opener.c -o libopener.so").finish().success();
    sandbox.compile("tests/programs/relapses.c", &["-lrt", "-Wl,--no-as-needed,-rpath,$ORIGIN", "-lopener"]);
    let sandbox = Play::on(sandbox, RANK, "plain").go_back_to_a_checkpoint().assert_right();
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "once");
}

/// The job has a mount namespace of its own, in which the loader's cache is a file of the test's.
#[test]
fn a_process_comes_back_though_the_loaders_cache_has_grown() {
    for options in [OFTEN, RANK] {
        let sandbox = stage();
        let run =
            format!("./lockclock run --name {} {RESTART} {options} -- ./relapses plain", sandbox.job_name());
        let mount = "cp /etc/ld.so.cache cache && mount --bind cache /etc/ld.so.cache";
        let job = sandbox.shell(&format!("exec unshare -cm --keep-caps sh -c '{mount} && exec {run}'"));
        await_words(&job, "at one");
        sandbox.shell("head -c 3000000 /dev/zero >> cache").finish().success();
        Play { job, sandbox }.go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_job_goes_back_though_lockclock_has_been_installed_again() {
    let play = Play::start(OFTEN, "plain");
    let install = "for file in lockclock liblockclock.so; do cp $file new; mv -f new $file; done";
    play.sandbox.shell(install).finish().success();
    play.go_back_to_a_checkpoint().assert_right();
}

#[test]
fn the_name_of_a_socket_is_taken_back() {
    let play = Play::start(NEVER, "listener");
    play.go_back();
    eventually("it to listen again", || {
        (play.job.stderr().matches("at one").count() == 2 || play.job.stderr().contains("line "))
            .then_some(())
    });
    play.assert_right();
}

#[test]
fn whatever_is_not_known_to_be_harmless_is_not_done_twice() {
    let scenes = [("queue", "message queue"), ("device", "/dev/ptmx"), ("asynchronous", "io_submit")];
    for (scene, words) in scenes {
        Play::start(NEVER, scene).assert_cannot_go_back(words);
    }
    // Only a rank's unknown calls reach the kernel.
    Play::start(&format!("--ranks 1 {NEVER}"), "unheard_of").assert_cannot_go_back("call 9999");
}

#[test]
fn a_named_semaphore_is_not_taken_twice() {
    let play = Play::start(OFTEN, "semaphore");
    play.open("one");
    await_checkpoint(&play.sandbox);
    play.open("two");
    await_words(&play.job, "at three");
    let said = play.job.stderr();
    let name = said.lines().find_map(|line| line.strip_prefix("took /")).unwrap();
    fs::remove_file(format!("/dev/shm/sem.{name}")).unwrap();
    play.assert_cannot_go_back("mapped a file that it may write");
}

#[test]
fn checkpoints_cut_no_call_short() {
    let finished = stage().run(&format!("run {RESTART} --checkpoint-every 10ms -- ./relapses long_calls"));
    assert_eq!(finished.success(), "right\n");
}

#[test]
fn no_checkpoint_finds_a_thread_holding_the_locales_lock() {
    let mut play = Play::start("--checkpoint-every 10ms", "locales");
    for _ in 0..8 {
        play = play.go_back_to_a_checkpoint();
    }
    play.assert_right();
}

#[test]
fn a_thread_in_sigwait_gets_its_signal_after_a_restart() {
    Play::start(OFTEN, "signal_thread").go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_signal_that_is_pending_for_a_ranks_second_thread_puts_checkpoints_off() {
    let play = Play::start(RANK, "pending_signal");
    await_words(&play.job, "has a signal pending");
    play.assert_right();
}

#[test]
fn a_profiled_thread_comes_back_within_its_section() {
    for _ in 0..3 {
        let sandbox = Sandbox::new();
        fs::rename(sandbox.compile("tests/programs/littered.c", &["-O0"]), sandbox.path("relapses")).unwrap();
        Play::on(sandbox, &format!("{OFTEN} --profile"), "").go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_rank_that_crashes_in_the_middle_of_a_line_loses_none_of_it() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/broken_off.c");
    for (manner, signal) in [("", Signal::ABORT), ("fault", Signal::SEGV)] {
        let run = format!("ulimit -c 0; ./lockclock run --ranks 2 {RESTART} -- ./broken_off {manner}");
        let job = sandbox.shell(&run).finish();
        assert_eq!(job.stdout.trim_end(), "began\nstep 7 of 9", "{}", job.stderr);
        assert_eq!(job.status.code(), Some(128 + signal.as_raw()), "{}", job.stderr);
    }
}

#[test]
fn a_ranks_shared_mapping_is_still_shared() {
    Play::start(RANK, "sealed_mapping").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn mappings_that_take_no_memory_take_none_in_a_checkpoint_or_after_it() {
    let play = Play::start(RANK, "vast_mappings");
    let figures =
        fs::read_to_string(format!("/proc/{}/status", warden(&await_checkpoint(&play.sandbox), 0))).unwrap();
    let peak = figures.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    assert!(peak.unwrap().parse::<u64>().unwrap() < 500 << 10, "{figures}");
    play.go_back();
    play.assert_right();
    // Only now, since a warden that read this device to its end would never stop.
    let sandbox = stage();
    fs::write(sandbox.path("with zeroes"), "").unwrap();
    Play::on(sandbox, RANK, "vast_mappings").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_rank_that_has_raised_its_stack_limit_comes_back() {
    Play::start(RANK, "raised_stack").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_reader_whose_input_was_lost_with_the_first_machine_is_stopped() {
    let (sandbox, network) = (stage(), Network::loopback(3, Rc::new(|program| Command::new(program))));
    sandbox.write_key("key", sandbox.job_name());
    let hosts = Vec::from_iter(network.addresses().iter().map(ToString::to_string)).join(",");
    let [first, others @ ..] = [0, 1, 2].map(|index| {
        let place =
            format!("--name {} --hosts {hosts} --host-index {index} --key-file key", sandbox.job_name());
        let run = format!("run {place} --on-failure restart {OFTEN} -- ./relapses reader");
        Running::start(sandbox.lockclock(&run).stdin(Stdio::piped()))
    });
    await_words(&first, "at one");
    await_checkpoint(&sandbox);
    signal(first.pid(), Signal::KILL);
    assert!(others.map(|job| job.finish().failure()).concat().contains("standard input was lost"));
}

#[test]
fn a_program_that_reads_more_input_than_is_kept_is_stopped_however_it_reads() {
    let script = format!("head -c 280M /dev/zero | ./lockclock run {RESTART} -- cksum /dev/stdin");
    assert!(Sandbox::new().shell(&script).finish().failure().contains("keeps 256 MB"));
}

#[test]
fn a_streams_flags_and_a_file_of_the_processs_own_come_back() {
    Play::start(OFTEN, "descriptors").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn processor_time_and_the_present_core_are_right_after_a_restart() {
    Play::start(OFTEN, "processor_time").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_ranks_processor_time_goes_on_after_a_restart() {
    Play::start(RANK, "processor_time").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_repeating_timer_that_has_just_run_out_goes_on_after_a_restart() {
    Play::start(OFTEN, "expired_timer").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_thread_that_has_jumped_out_of_a_join_is_still_saved() {
    Play::start(OFTEN, "left_join").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn no_handler_runs_while_a_rank_is_saved() {
    Play::start(RANK, "alarms").go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_checked_mutex_that_a_wait_has_let_go_puts_no_checkpoint_off() {
    Play::start(RANK, "idle_helper").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_threads_lines_keep_their_tag() {
    let play = Play::start(&format!("{OFTEN} --tag-output"), "speaker").go_back_to_a_checkpoint();
    play.open("one");
    assert_eq!(play.job.finish().success(), "[1] after\n[0] right\n");
}

#[test]
fn a_reader_that_waits_holds_the_program_back() {
    let sandbox = stage();
    let reader = "until [ -e one ]; do sleep 0.1; done; tail -n 1";
    let job = sandbox.shell(&format!("./lockclock run {RESTART} {OFTEN} -- ./relapses flood | ({reader})"));
    await_words(&job, "at one");
    let count = || fs::metadata(sandbox.path("count")).unwrap().len();
    eventually("the program to wait", || {
        let before = count();
        assert!(before < 400, "it has printed {before} MB that nobody has read");
        std::thread::sleep(std::time::Duration::from_secs(5));
        (before > 0 && count() == before).then_some(())
    });
    Play { job, sandbox }.assert_right();
}

#[test]
fn checkpoints_go_on_after_a_thread_has_used_mains_files() {
    Play::start(OFTEN, "errands").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_handler_that_runs_just_before_fork_does_not_hide_the_child() {
    let play = Play::start(&format!("{OFTEN} --link 2ms"), "late_fork");
    await_checkpoint(&play.sandbox);
    play.open("one");
    play.job.eventually("the child too", || (play.job.stderr().matches("at two").count() == 2).then_some(()));
    play.assert_cannot_go_back("ran another program");
}

#[test]
fn checkpoints_go_on_after_a_fork_though_a_handler_has_been_left_by_a_jump() {
    Play::start(OFTEN, "fork_after_jump").go_back_to_a_checkpoint().assert_right();
}

/// The test keeps the file open, so that its copy cannot be given the same inode.
#[test]
fn fortran_finds_the_unit_of_a_file_that_has_come_back_as_a_copy() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/inquiry.f90", &[]);
    let job = sandbox.start(&format!("run --name {} {RESTART} {OFTEN} -- ./inquiry", sandbox.job_name()));
    await_words(&job, "at one");
    let (_held, play) = (fs::File::open(sandbox.path("work")).unwrap(), Play { job, sandbox });
    await_checkpoint(&play.sandbox);
    play.open("one");
    await_words(&play.job, "at two");
    play.go_back();
    play.open("two");
    assert_eq!(play.job.finish().success(), "17\n");
}

#[test]
fn a_folder_that_has_come_back_as_a_copy_is_not_taken_for_a_link() {
    for (options, scene) in [(RANK, "named_folder"), (OFTEN, "named_folder"), (OFTEN, "opened_folder")] {
        let play = Play::start(options, scene);
        // This keeps its inode from being dealt again.
        let _first = fs::File::open(play.sandbox.path("step")).unwrap();
        await_checkpoint(&play.sandbox);
        play.open("one");
        await_words(&play.job, "at two");
        play.go_back();
        play.open("two");
        play.assert_right();
    }
}

#[test]
fn sigterm_for_a_child_that_has_just_been_forked_does_not_stop_the_job() {
    Play::start(&format!("{RANK} --data data"), "hasty_kills").assert_right();
}

#[test]
fn a_password_is_not_taken_for_standard_input() {
    if !lockclock_tests::installed(&["script"]) {
        return;
    }
    let sandbox = stage();
    let run = format!(
        "./lockclock run --name {} {RESTART} {NEVER} --ranks 1 -- ./relapses password",
        sandbox.job_name()
    );
    let keys = "for word in secret me; do until [ -e $word ] || [ ! -e relapses ]; do sleep 0.05; done; echo $word; done";
    let job = sandbox.shell(&format!("({keys}) | script -qec '{run}' /dev/null"));
    job.await_output("Password:");
    let rank = await_restart_status(&sandbox, |_| true)["nodes"][0]["workers"][0].clone();
    let sleeps = || fs::read_to_string(format!("/proc/{rank}/stat")).unwrap().contains(") S ");
    eventually("the read", || sleeps().then_some(()));
    fs::write(sandbox.path("secret"), "").unwrap();
    job.await_output("Name:");
    fs::write(sandbox.path("me"), "").unwrap();
    assert!(job.finish().success().contains("right"));
}

/// Processes that are stopped, and that are killed when this is dropped.
struct Frozen(Vec<u32>);

impl Drop for Frozen {
    fn drop(&mut self) {
        self.0.iter().for_each(|&pid| signal(pid, Signal::KILL));
    }
}

#[test]
fn a_frozen_machines_lock_on_a_file_is_waited_for() {
    for (options, scene) in [("", "whole_lock"), ("--ranks 1", "record_lock")] {
        let sandbox = stage();
        sandbox.shell("touch shot").finish().success();
        let options = format!("--nodes 4 --on-failure restart --failure-timeout 5s {NEVER} {options}");
        let job =
            sandbox.start(&format!("run --name {} {options} -- ./relapses {scene}", sandbox.job_name()));
        let play = Play { job, sandbox };
        play.open("one");
        await_words(&play.job, "at two");
        let status = await_restart_status(&play.sandbox, |_| true);
        let [node, worker] = [&status["nodes"][0]["pid"], &status["nodes"][0]["workers"][0]];
        let frozen =
            Frozen(vec![warden(&status, 0), node.as_u64().unwrap() as u32, worker.as_u64().unwrap() as u32]);
        frozen.0.iter().for_each(|&pid| signal(pid, Signal::STOP));
        let count = |words| play.job.stderr().matches(words).count();
        let has_tried_again = || count("at two") + count("line ") > 1;
        eventually("the loss", || (count("shot is still locked") > 0 || has_tried_again()).then_some(()));
        drop(frozen);
        play.open("two");
        play.assert_right();
    }
}

fn has_only_stopped_threads(pid: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.all(|it| fs::read_to_string(it.path().join("stat")).is_ok_and(|stat| stat.contains(") T ")))
}

/// Each scene with a claim, and how another program makes the same.
const RIVALS: [(&str, &str); 4] =
    [("file", "touch claim"), ("folder", "mkdir claim"), ("rename", "mv task its"), ("removal", "rm task")];

/// The job's claim waits for a warden that is stopped, and another program takes the task meanwhile. `fail` is given the
/// job's status, has that warden go on, and has the job go back.
fn loses_a_claim(rivals: &[(&str, &str)], timeout: &str, fail: fn(&Play, &Value)) {
    for (scene, rival) in rivals {
        let sandbox = stage();
        sandbox.shell("echo work > task").finish().success();
        let options = format!("--on-failure restart --failure-timeout {timeout} --data data {NEVER}");
        let run = format!("run --name {} {options} -- ./relapses claim_{scene}", sandbox.job_name());
        let play = Play { job: sandbox.start(&run), sandbox };
        await_words(&play.job, "at one");
        let has_all =
            |status: &Value| status["nodes"][2]["pid"].is_u64() && status["nodes"][1]["pid"].is_u64();
        let status = eventually("the job's status", || play.sandbox.status().filter(has_all));
        signal(warden(&status, 1), Signal::STOP);
        eventually("the warden to stop", || has_only_stopped_threads(warden(&status, 1)).then_some(()));
        play.open("one");
        let is_logged =
            || play.sandbox.shell("grep -qrE \"$PWD/(claim|task)\" data/machine-2").finish().status;
        eventually("the claim's record", || is_logged().success().then_some(()));
        play.sandbox.shell(rival).finish().success();
        fail(&play, &status);
        play.open("two");
        assert_eq!(play.job.finish().success(), "lost\nright\n", "{scene}");
    }
}

#[test]
fn a_claim_that_another_program_has_won_is_not_undone() {
    loses_a_claim(&RIVALS, "200s", |play, status| {
        signal(warden(status, 1), Signal::CONT);
        await_words(&play.job, "at two");
        play.go_back();
    });
}

#[test]
fn nor_is_one_that_it_has_made_while_the_job_waited_for_a_dead_machine() {
    loses_a_claim(&RIVALS, "15s", |play, status| {
        signal(warden(status, 1), Signal::KILL);
        await_words(&play.job, "restart 1:");
    });
}

#[test]
fn nor_is_one_that_the_job_was_about_to_make_when_it_failed() {
    loses_a_claim(&RIVALS, "200s", |play, status| {
        let (stopped, node) =
            (warden(status, 1), |slot: usize| status["nodes"][slot]["pid"].as_u64().unwrap() as u32);
        signal(node(2), Signal::KILL);
        eventually("main's node to be ended", || (!is_alive(node(0))).then_some(()));
        signal(stopped, Signal::CONT);
        await_words(&play.job, "restart 1:");
    });
}

#[test]
fn nor_is_a_file_or_folder_that_a_machine_was_about_to_make_when_it_was_lost() {
    loses_a_claim(&RIVALS[..2], "15s", |play, status| {
        let stopped = warden(status, 1);
        signal(warden(status, 0), Signal::KILL);
        signal(stopped, Signal::CONT);
        await_words(&play.job, "restart 1:");
    });
}

#[test]
fn a_claim_that_the_job_has_won_has_the_mode_that_it_asked_for() {
    for (scene, mode) in [("file", "644\n"), ("folder", "755\n")] {
        let run = format!("./lockclock run {RESTART} {NEVER} -- ./relapses claim_{scene}");
        let sandbox = stage();
        let job = sandbox.shell(&format!("umask 22; touch one two; {run}; stat -c %a claim"));
        assert_eq!(job.finish().success(), format!("won\nright\n{mode}"));
    }
}

#[test]
fn a_worker_finds_the_jobs_status_after_resume() {
    let options = format!("{NEVER} --data data");
    let Play { job, sandbox } = Play::start(&options, "status");
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    let job = sandbox.start(&format!("run {RESTART} {options} --resume -- ./relapses status"));
    Play { job, sandbox }.assert_right();
}

#[test]
fn a_mapped_file_may_come_from_a_backup_that_has_its_time() {
    let options = format!("{NEVER} --data data");
    let Play { job, sandbox } = Play::start(&options, "mapped_volume");
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    let resume = format!("run {RESTART} {options} --resume -- ./relapses mapped_volume");
    sandbox.shell("mv volume old; cp old volume; touch -d yesterday volume").finish().success();
    assert!(sandbox.run(&resume).failure().contains("is not the same file"));
    sandbox.shell("touch -r old volume").finish().success();
    let sandbox = Play { job: sandbox.start(&resume), sandbox }.assert_right();
    assert_eq!(fs::read_to_string(sandbox.path("volume")).unwrap(), "abc");
}

#[test]
fn ranks_whose_threads_fill_one_file_are_resumed() {
    let run = format!("run {RESTART} {NEVER} --ranks 6 --data data");
    for _ in 0..4 {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/late_writers.c", &[]);
        let job = sandbox.start(&format!("{run} -- ./late_writers"));
        job.eventually("all to write", || (job.stderr().matches("writing").count() == 6).then_some(()));
        signal(job.pid(), Signal::TERM);
        assert_eq!(job.finish().status.code(), Some(143));
        fs::write(sandbox.path("enough"), "").unwrap();
        sandbox.run(&format!("{run} --resume -- ./late_writers")).success();
    }
}

#[test]
fn so_are_ranks_of_which_one_has_a_thread_that_empties_files() {
    let run = format!("run {RESTART} {NEVER} --nodes 3 --ranks 3 --data data");
    // The signal is aimed at the time in which a file's old bytes go to the log. The job must be resumed wherever it falls.
    for delay in [30, 60, 100, 150].map(std::time::Duration::from_millis) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/emptier.c", &[]);
        sandbox.shell("truncate -s 16M old-{0..3}").finish().success();
        let job = sandbox.start(&format!("{run} -- ./emptier"));
        job.eventually("it to begin", || job.stderr().contains("ready").then_some(()));
        fs::write(sandbox.path("go"), "").unwrap();
        std::thread::sleep(delay);
        signal(job.pid(), Signal::TERM);
        assert_eq!(job.finish().status.code(), Some(143));
        fs::write(sandbox.path("enough"), "").unwrap();
        sandbox.run(&format!("{run} --resume -- ./emptier")).success();
    }
}
