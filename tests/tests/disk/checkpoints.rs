//! `restart` with `--data`: however a job is stopped, it can be resumed, or says what is wrong.

use crate::stoppable::{
    CHECKPOINTS, NO_CHECKPOINTS, Stoppable, assert_stopped_at, black_out, family, signal_all,
};
use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, installed, is_alive, signal};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use std::fs;
use std::io::{PipeWriter, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::thread::sleep;
use std::time::{Duration, Instant};

fn is_worker(pid: &u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it == "stoppable\n")
}

fn is_warden(pid: &u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.ends_with(b"warden\0"))
}

fn stops_and_resumes(habit: &str, stop: fn(&Running)) {
    let job = Stoppable::new(&format!("20 {habit}"));
    let running = job.start_and_rest(NO_CHECKPOINTS);
    stop(&running);
    assert_stopped_at(running.finish(), 1);
    job.assert_resumes("");
}

#[test]
fn a_program_that_keeps_running_commands_runs_none_after_its_last_checkpoint() {
    stops_and_resumes("children", |job| signal(job.pid(), Signal::TERM));
}

#[test]
fn a_schedulers_sigterm_is_kept_from_the_programs_handler() {
    for habit in ["exiting_handler", "polite_handler"] {
        stops_and_resumes(habit, |job| {
            family(job.pid()).into_iter().rev().for_each(|it| signal(it, Signal::TERM))
        });
    }
}

/// Only the workers get it, since the last checkpoint might otherwise be taken before they have.
#[test]
fn a_schedulers_sigterm_is_kept_from_its_sigwait_too() {
    stops_and_resumes("sigwait", |job| {
        family(job.pid()).into_iter().filter(is_worker).for_each(|it| signal(it, Signal::TERM))
    });
}

#[test]
fn a_thread_that_blocks_signals_is_saved_with_a_schedulers_sigterm_pending() {
    stops_and_resumes("blocked", |job| {
        family(job.pid()).into_iter().rev().for_each(|it| signal(it, Signal::TERM))
    });
}

#[test]
fn a_temporary_file_is_saved_with_the_checkpoint() {
    stops_and_resumes("tmpfile", |job| signal(job.pid(), Signal::TERM));
}

#[test]
fn the_last_checkpoint_has_a_temporary_file_that_is_too_large_for_the_others() {
    stops_and_resumes("large_tmpfile", |job| signal(job.pid(), Signal::TERM));
}

#[test]
fn the_holes_of_such_a_file_take_no_memory() {
    stops_and_resumes("sparse_tmpfile", |job| signal(job.pid(), Signal::TERM));
}

#[test]
fn sigterm_may_come_again_and_again() {
    stops_and_resumes("", |job| {
        while is_alive(job.pid()) {
            signal(job.pid(), Signal::TERM);
            sleep(Duration::from_micros(200));
        }
    });
}

/// The wardens are held back until the program has seen its child's death.
fn stop_with_child(job: &Stoppable, options: &str) -> Running {
    let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} {options}"));
    eventually("the child to run", || job.sandbox.path("waiting").exists().then_some(()));
    let wardens = Vec::from_iter(family(running.pid()).into_iter().filter(is_warden));
    wardens.iter().for_each(|&pid| signal(pid, Signal::STOP));
    signal_all(&running, Signal::TERM);
    let is_command = |pid: &u32| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it == "sh\n");
    eventually("the child to be reaped", || {
        let Some(command) = family(running.pid()).into_iter().find(is_command) else { return Some(()) };
        // A process that was born during the sweep has missed the signal, and its watched calls wait for a warden.
        // Until its `exec` it has the shell's handler, and so would outlive a SIGTERM.
        family(command).into_iter().skip(1).for_each(|late| signal(late, Signal::KILL));
        None
    });
    wardens.iter().for_each(|&pid| signal(pid, Signal::CONT));
    running
}

#[test]
fn the_death_of_a_child_by_the_schedulers_sigterm_is_not_saved() {
    let job = Stoppable::new("20 slow_child");
    assert_stopped_at(stop_with_child(&job, "--rerun-children").finish(), 0);
    job.assert_resumes("--rerun-children");
}

#[test]
fn nor_is_that_of_an_orphan_or_of_a_thread_that_has_ended_since() {
    for habit in ["orphan", "obliging_orphan", "threads_child"] {
        let job = Stoppable::new(&format!("20 {habit}"));
        let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} --rerun-children"));
        eventually("the child to run", || job.sandbox.path("waiting").exists().then_some(()));
        // The workers come first, so that the signal has come before the child fails.
        let (workers, others): (Vec<_>, _) = family(running.pid()).into_iter().partition(is_worker);
        workers.into_iter().chain(others).for_each(|it| signal(it, Signal::TERM));
        assert_stopped_at(running.finish(), 0);
        job.assert_resumes("--rerun-children");
    }
}

#[test]
fn no_worker_is_saved_while_it_passes_the_signal_on() {
    stops_and_resumes("polite_handler", |job| {
        let workers = Vec::from_iter(family(job.pid()).into_iter().filter(is_worker));
        // A flood keeps them at that for as long as it lasts.
        let start = Instant::now();
        while start.elapsed() < Duration::from_millis(500) && workers.iter().all(|&it| is_alive(it)) {
            (0..50).for_each(|_| workers.iter().for_each(|&it| signal(it, Signal::TERM)));
        }
    });
}

fn with_many_ancestors(script: &str) -> String {
    format!(
        "sh -c 'descend() {{ if [ $1 = 0 ]; then {script}; else (descend $(($1 - 1))); fi; :; }}; descend 200'"
    )
}

/// A copy that went on passing it to the warden would stop the resumed job. The sender has so many ancestors that the
/// request for a pause comes while the workers look at those.
#[test]
fn no_worker_is_saved_with_sigterm_in_its_hands() {
    for habit in ["polite_handler", "sigwait", "sigwait", "sigwait"] {
        let job = Stoppable::new(&format!("20 {habit}"));
        let running = job.start_and_rest(NO_CHECKPOINTS);
        let workers = family(running.pid()).into_iter().filter(is_worker);
        let targets: String = workers.chain([running.pid()]).map(|pid| format!(" {pid}")).collect();
        job.shell(&with_many_ancestors(&format!("kill{targets}")));
        assert_stopped_at(running.finish(), 1);
        job.assert_resumes("");
    }
}

/// Likewise. A copy would only go on dying.
#[test]
fn nor_with_a_signal_that_is_about_to_kill_it() {
    for (which, options) in [("HUP", ""), ("USR1", ""), ("HUP", "--ranks 1"), ("USR1", "--ranks 1")] {
        let job = Stoppable::new("20");
        let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} {options}"));
        let main = eventually("main", || job.sandbox.status()?["nodes"][0]["workers"][0].as_u64());
        let signals = format!("kill -{which} {main}; kill {}", running.pid());
        job.shell(&with_many_ancestors(&format!("{signals}; while kill -0 {main}; do sleep 0.01; done")));
        running.finish().failure();
        job.assert_resumes(options);
    }
}

#[test]
fn sigterm_is_kept_from_a_program_whose_handler_has_been_reset() {
    for options in ["", "--ranks 1"] {
        let job = Stoppable::new("20 spent_handler");
        let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} {options}"));
        family(running.pid()).into_iter().filter(is_worker).for_each(|it| signal(it, Signal::TERM));
        assert_stopped_at(running.finish(), 1);
        job.assert_resumes(options);
    }
}

/// The job cannot go back, so it must say so. A try counts only if it is over within the time for which a child's end is put
/// down to the signal.
#[test]
fn a_child_that_nobody_waits_for_is_not_forgotten_if_it_has_handled_the_signal_first() {
    for habit in ["tidy_orphan", "unwatched_child"] {
        let finished = eventually("a try that is quick enough", || {
            let job = Stoppable::new(&format!("20 {habit}"));
            job.shell("rm tidy");
            let running = job.start_and_rest(NO_CHECKPOINTS);
            let named = || fs::read_to_string(job.sandbox.path("tidy")).ok()?.trim().parse().ok();
            let (command, start) = (eventually("the command to run", named), Instant::now());
            signal(command, Signal::TERM);
            eventually("its end", || (!is_alive(command)).then_some(()));
            signal_all(&running, Signal::TERM);
            let finished = running.finish();
            Some(finished)
                .filter(|it| start.elapsed() < Duration::from_secs(2) || it.status.code() == Some(70))
        });
        assert!(finished.stderr.contains("cannot be resumed: the program ran another"), "{finished:?}");
    }
}

/// Likewise.
#[test]
fn nor_is_the_end_of_a_named_pipe_saved() {
    let finished = eventually("a try that is quick enough", || {
        let job = Stoppable::new("20 named_pipe");
        job.shell("mkfifo pipe");
        let running = job.start_and_rest(NO_CHECKPOINTS);
        let (writer, start) = (fs::File::create(job.sandbox.path("pipe")).unwrap(), Instant::now());
        drop(writer);
        running.eventually("its end", || running.stderr().contains("it has ended").then_some(()));
        signal_all(&running, Signal::TERM);
        let finished = running.finish();
        Some(finished).filter(|it| start.elapsed() < Duration::from_secs(2) || it.status.code() == Some(70))
    });
    assert!(finished.stderr.contains("cannot be resumed: the program opened the pipe"), "{finished:?}");
}

#[test]
fn nor_is_that_of_a_socket() {
    let job = Stoppable::new("20 service");
    let service = std::os::unix::net::UnixListener::bind(job.sandbox.path("service")).unwrap();
    fs::set_permissions(job.sandbox.path("service"), fs::Permissions::from_mode(0o777)).unwrap();
    let running = job.start_and_rest(NO_CHECKPOINTS);
    let line = service.accept().unwrap();
    signal_all(&running, Signal::TERM);
    drop(line);
    let said = running.finish().failure();
    assert!(said.contains("cannot be resumed: the program talked to a local service"), "{said}");
}

#[test]
fn nor_is_that_of_a_child_whose_handler_exits_with_0() {
    let job = Stoppable::new("20 obliging_child");
    assert_stopped_at(stop_with_child(&job, "--rerun-children").finish(), 0);
    job.assert_resumes("--rerun-children");
}

/// `cat` stands for Slurm, which takes a task's output although `srun` has been killed.
#[test]
fn output_that_slurm_would_relay_after_sigterm_is_kept_for_the_next_job() {
    let job = Stoppable::new("20");
    let command = job.command(NO_CHECKPOINTS);
    let step = "ENVIRONMENT=BATCH SLURM_JOB_ID=7 SLURM_STEP_ID=4294967290";
    let running = job
        .sandbox
        .shell(&format!("cd cluster; {step} sh -c 'echo $$ > ../pid; exec {command}' | cat > /dev/null"));
    job.await_rest(&running);
    signal(job.shell("cat pid").trim().parse().unwrap(), Signal::TERM);
    let said = running.finish().stderr;
    assert!(said.contains("are kept for --resume") && said.contains("stopped at checkpoint 1"), "{said}");
    job.assert_resumes("");
}

const STACKER: &str = "run --on-failure restart --failure-timeout 30s --data data";

/// Has `stop` end a job that has read a part of its input, and resumes it with all.
fn stops_while_it_reads(stop: fn(&Running, &mut Option<PipeWriter>)) {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/stacker.c", &[]);
    let (reader, mut writer) = std::io::pipe().unwrap();
    let job = Running::start(sandbox.lockclock(&format!("{STACKER} -- ./stacker")).stdin(reader));
    writer.write_all(b"1\n").unwrap();
    job.eventually("it to read", || job.stderr().contains("1 so far").then_some(()));
    let mut writer = Some(writer);
    stop(&job, &mut writer);
    let stopped = job.finish();
    assert!(stopped.status.code() == Some(143) && !stopped.stderr.contains("cut short"), "{stopped:?}");
    let resumed = sandbox.shell(&format!("seq 3 | ./lockclock {STACKER} --resume -- ./stacker"));
    assert_eq!(resumed.finish().success(), "6\n");
}

#[test]
fn the_end_of_input_whose_producer_sigterm_has_killed_is_not_saved() {
    stops_while_it_reads(|job, producer| {
        // The wardens are held back until the command has had time to pass that end on.
        let wardens = Vec::from_iter(family(job.pid()).into_iter().filter(is_warden));
        sleep(Duration::from_millis(100));
        signal(job.pid(), Signal::STOP);
        wardens.iter().for_each(|&it| signal(it, Signal::STOP));
        *producer = None;
        [Signal::TERM, Signal::CONT].into_iter().for_each(|it| signal(job.pid(), it));
        sleep(Duration::from_millis(100));
        wardens.iter().for_each(|&it| signal(it, Signal::CONT));
    });
}

/// The command is stopped, so that the signal is sure to come in time.
#[test]
fn nor_is_what_it_wrote_as_it_died() {
    stops_while_it_reads(|job, producer| {
        let wardens = Vec::from_iter(family(job.pid()).into_iter().filter(is_warden));
        sleep(Duration::from_millis(100));
        wardens.iter().for_each(|&it| signal(it, Signal::STOP));
        signal(job.pid(), Signal::STOP);
        producer.take().unwrap().write_all(b"9\n").unwrap();
        [Signal::TERM, Signal::CONT].into_iter().for_each(|it| signal(job.pid(), it));
        sleep(Duration::from_millis(100));
        wardens.iter().for_each(|&it| signal(it, Signal::CONT));
    });
}

#[test]
fn a_sigterm_that_is_kept_from_the_program_interrupts_no_read() {
    stops_while_it_reads(|job, _| {
        sleep(Duration::from_millis(100));
        let is_stacker =
            |pid: &u32| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it == "stacker\n");
        family(job.pid()).into_iter().filter(is_stacker).for_each(|it| signal(it, Signal::TERM));
    });
}

#[test]
fn but_its_own_sigterm_does() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/stacker.c", &[]);
    sandbox.run(&format!("{STACKER} -- ./stacker own")).success();
}

/// A try counts only if it is over within the time for which a child's failure is put down to the signal.
#[test]
fn nor_is_the_failure_of_a_child_that_has_handled_it_first() {
    for habit in ["tidy_child", "tidy_grandchild"] {
        let (job, command) = eventually("a try that is quick enough", || {
            let job = Stoppable::new(&format!("20 {habit}"));
            job.shell("rm tidy");
            let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} --rerun-children"));
            let named = || fs::read_to_string(job.sandbox.path("tidy")).ok()?.trim().parse().ok();
            let (command, start) = (eventually("the command to run", named), Instant::now());
            signal(command, Signal::TERM);
            running.eventually("its failure", || running.stderr().contains("it has failed").then_some(()));
            family(running.pid()).into_iter().filter(is_worker).for_each(|it| signal(it, Signal::TERM));
            let finished = running.finish();
            let counts = start.elapsed() < Duration::from_secs(2) || finished.stderr.contains("checkpoint 0");
            counts.then(|| (assert_stopped_at(finished, 0), (job, command)).1)
        });
        job.shell("touch go");
        job.start("--resume --rerun-children").finish().success();
        // The first run's note of its id is not made again, so that alone stays aside.
        assert_eq!(job.shell("cat cluster/.lockclock-aside-*/*/saved"), format!("{command}\n"));
        job.shell("rm -r cluster/.lockclock-aside-*; diff -r native cluster");
    }
}

#[test]
fn a_sigterm_from_a_child_that_has_gone_reaches_the_programs_handler() {
    // Otherwise nothing can show whose grandchild a sender was, once it has been reaped.
    let job = Stoppable::new(if may_follow() { "20 watchdog" } else { "20 watchdog children_only" });
    job.shell("touch go");
    job.start(NO_CHECKPOINTS).finish().success();
}

#[test]
fn a_sigterm_from_an_outsider_that_has_gone_is_kept_from_a_program_with_a_child() {
    keeps_an_outsiders_sigterm("20 late_handler");
}

#[test]
fn so_it_is_if_that_child_has_had_children_before() {
    keeps_an_outsiders_sigterm("20 late_beside_script");
}

/// Whether a user may follow its own processes with `perf_event_open`.
fn may_follow() -> bool {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/may_follow.c", &[]);
    sandbox.shell("./may_follow").finish().status.success()
}

#[test]
fn or_keeps_running_commands() {
    if may_follow() {
        keeps_an_outsiders_sigterm("20 late_beside_loop");
    }
}

#[test]
fn a_sigterm_from_the_programs_own_timer_in_the_background_reaches_its_handler() {
    if may_follow() {
        let job = Stoppable::new("20 background_timer");
        job.shell("touch go");
        job.start(NO_CHECKPOINTS).finish().success();
    }
}

fn keeps_an_outsiders_sigterm(arguments: &str) {
    let job = Stoppable::new(arguments);
    let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} --rerun-children"));
    let parent_of_cat = |pid: &u32| {
        let is_cat = |it: &u32| fs::read_to_string(format!("/proc/{it}/comm")).is_ok_and(|it| it == "cat\n");
        is_worker(pid) && family(*pid).iter().any(is_cat)
    };
    let main = eventually("the child to run", || family(running.pid()).into_iter().find(parent_of_cat));
    // A script that keeps running commands is to finish one after the signal.
    let pause =
        if arguments.contains("loop") { "rm reaped; until [ -e reaped ]; do sleep 0.01; done" } else { ":" };
    job.shell(&format!("sh -c 'kill {main}'; {pause}; touch sent"));
    let stopped = running.finish();
    assert_eq!(stopped.status.code(), Some(143), "{stopped:?}");
    job.assert_resumes("--rerun-children");
}

#[test]
fn a_status_that_a_command_gave_just_before_sigterm_is_saved() {
    stops_and_resumes("question", |job| {
        family(job.pid()).into_iter().filter(is_worker).for_each(|it| signal(it, Signal::TERM))
    });
}

#[test]
fn a_job_that_cannot_be_resumed_does_not_say_that_it_can() {
    let finished = stop_with_child(&Stoppable::new("20 slow_child"), "").finish();
    assert_eq!(finished.status.code(), Some(70), "{finished:?}");
    assert!(finished.stderr.contains("cannot be resumed: the program ran another program"), "{finished:?}");
}

#[test]
fn sigterm_while_workers_are_brought_back_stops_the_job_as_usual() {
    let job = Stoppable::stopped("20");
    for _ in 0..5 {
        let running = job.start("--resume");
        while is_alive(running.pid()) && !family(running.pid()).iter().any(is_worker) {}
        signal_all(&running, Signal::TERM);
        let finished = running.finish();
        assert_eq!(finished.status.code(), Some(143), "{finished:?}");
    }
    job.assert_resumes("");
}

#[test]
fn a_signal_that_kills_a_worker_leaves_the_checkpoint() {
    let job = Stoppable::new("20");
    let running = job.start_and_rest(CHECKPOINTS);
    job.await_checkpoint();
    signal(
        eventually("main", || job.sandbox.status()?["nodes"][0]["workers"][0].as_u64()) as u32,
        Signal::HUP,
    );
    let said = running.finish().failure();
    assert!(said.contains("--resume goes on from checkpoint"), "{said}");
    assert!(job.assert_resumes("").contains("going back to checkpoint"));
}

#[test]
fn so_does_the_programs_own_failure() {
    let job = Stoppable::stopped("20");
    job.shell("touch fail go");
    assert_eq!(job.start("--resume").finish().status.code(), Some(5));
    job.shell("rm fail");
    job.assert_resumes("");
}

/// A job whose machines, after a checkpoint, seem to have so many kilobytes, and almost none of them free.
///
/// It has a mount namespace of its own, in which `/proc/meminfo` is a file of the test's.
fn short_of_memory(size: u64) -> (Stoppable, Running) {
    let job = Stoppable::new("20");
    let meminfo = |size: u64, free: u64| format!("MemTotal: {size:12} kB\nMemAvailable: {free:12} kB\n");
    fs::write(job.sandbox.path("meminfo"), meminfo(16 << 20, 15_000_000)).unwrap();
    let script = format!("mount --bind ../meminfo /proc/meminfo && exec {}", job.command(CHECKPOINTS));
    let running =
        job.sandbox.shell(&format!("cd cluster; exec unshare -cm --keep-caps sh -c '{script}' > output"));
    job.await_rest(&running);
    job.await_checkpoint();
    let file = fs::File::options().write(true).open(job.sandbox.path("meminfo")).unwrap();
    file.write_all_at(meminfo(size, 100).as_bytes(), 0).unwrap();
    (job, running)
}

#[test]
fn so_does_a_stop_for_lack_of_memory() {
    let (job, running) = short_of_memory(4096);
    assert!(running.finish().failure().contains("out of memory"));
    job.assert_resumes("--nodes 5");
}

#[test]
fn memory_that_other_programs_have_taken_stops_no_job() {
    let (job, running) = short_of_memory(16 << 20);
    eventually("the shortage to be seen", || running.stderr().contains("memory").then_some(()));
    job.shell("touch go");
    running.finish().success();
    job.shell("diff -r native cluster");
}

/// A script by which no more heritage can be written to these machines' folders, even by root.
fn obstruct(machines: &str) -> String {
    format!("for it in {machines}; do until mkdir data/machine-$it/heritage.new; do :; done; done 2>&-")
}

fn start_impatient(job: &Stoppable, options: &str) -> Running {
    let command = job.command(&format!("{CHECKPOINTS} {options}")).replace("-timeout 30s", "-timeout 3s");
    job.sandbox.shell(&format!("cd cluster; exec {command} >> output"))
}

#[test]
fn a_job_goes_on_without_a_machine_that_cannot_write_its_folder_and_is_resumed_without_it() {
    for machine in ["0", "2"] {
        let job = Stoppable::new("20");
        let running = start_impatient(&job, "");
        job.await_rest(&running);
        job.shell(&obstruct(machine));
        running.eventually("it to go on", || running.stderr().contains("on 2 machines").then_some(()));
        job.await_checkpoint();
        signal(running.pid(), Signal::TERM);
        assert_eq!(running.finish().status.code(), Some(143));
        job.shell("touch go");
        let finished = start_impatient(&job, "--resume").finish();
        assert!(finished.stderr.contains("so that machine leaves the job"), "{finished:?}");
        finished.success();
        job.shell("diff -r native cluster");
    }
}

#[test]
fn but_stops_with_the_reason_if_too_many_cannot() {
    for machines in ["1 2", "0 1 2"] {
        let job = Stoppable::stopped("20");
        job.shell(&obstruct(machines));
        let said = job.start("--resume").finish().failure();
        assert!(said.contains("cannot write to --data") && said.lines().count() == 1, "{said}");
        job.shell("rmdir data/*/heritage.new");
        job.assert_resumes("");
    }
}

#[test]
fn a_running_jobs_folders_are_not_resumed() {
    let job = Stoppable::stopped("20");
    let running = job.start(&format!("--resume {NO_CHECKPOINTS}"));
    eventually("it to run", || job.sandbox.status()?["nodes"][0]["workers"][0].as_u64());
    // Its folders stay as they are once it has logged that it polls its gate. Only that record and the checkpoint's premises lack the gate's real name.
    let polls = r#"count() { grep -aoF "$1" $log | wc -l; }
        for log in data/*/heritage; do echo $(($(count cluster/../go) - $(count "$(pwd -P)/go"))); done | sort -u"#;
    eventually("it to poll", || (job.shell(polls) == "2\n").then_some(()));
    job.assert_refused("--resume", "in use by a running job");
    job.shell("touch go");
    running.finish().success();
    job.shell("diff -r native cluster");
}

#[test]
fn a_start_that_is_refused_changes_nothing() {
    let job = Stoppable::stopped("20");
    job.shell("rm -r data/machine-1");
    job.assert_refused("--nodes 4", "give --resume");
    job.assert_resumes("");
}

#[test]
fn a_job_is_resumed_without_the_folder_of_the_machine_that_showed_its_output() {
    let job = Stoppable::new("20");
    let running = job.start_and_rest(CHECKPOINTS);
    job.await_checkpoint();
    signal(running.pid(), Signal::TERM);
    running.finish().failure();
    job.shell("rm -r data/machine-0");
    job.assert_resumes("");
}

#[test]
fn a_file_that_is_missing_or_shorter_is_named() {
    let job = Stoppable::stopped("20");
    job.shell("mv cluster/log .");
    job.assert_refused("--resume", "log is missing");
    job.shell("head -n 1 log > cluster/log");
    job.assert_refused("--resume", "log has ");
    job.shell("cp log cluster");
    job.assert_resumes("");
}

#[test]
fn so_is_one_that_was_written_after_a_child_had_run() {
    let job = Stoppable::stopped("20 first_child");
    job.shell("rm cluster/log");
    job.assert_refused("--resume", "log is missing");
    job.shell(&format!("touch go; cd cluster; LOCKCLOCK_TRUST_FILES=1 {}", job.command("--resume")));
}

#[test]
fn a_backup_is_not_resumed_with_files_that_have_moved_on() {
    let job = Stoppable::stopped("20");
    job.shell("cp -a data backup; cp cluster/traces .");
    job.assert_resumes("");
    job.shell("rm -r data; mv backup data; mv traces cluster");
    job.assert_refused("--resume", "put it back as the job left it");
}

#[test]
fn a_job_is_resumed_on_fewer_machines_and_then_again() {
    let job = Stoppable::new("20");
    let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} --nodes 6"));
    signal(running.pid(), Signal::TERM);
    assert_stopped_at(running.finish(), 1);
    let running = job.start(&format!("--resume {NO_CHECKPOINTS} --nodes 3"));
    eventually("it to run", || job.sandbox.status()?["nodes"][0]["workers"][0].as_u64());
    black_out(running);
    assert_eq!(job.shell("find data/machine-[345] -name 'share*'"), "");
    job.assert_resumes("--nodes 3");
}

#[test]
fn a_job_keeps_to_its_folders_when_another_takes_their_name() {
    let job = Stoppable::stopped("20");
    job.shell("mv data stopped; mkdir other");
    let script = format!("cd other; exec {}", job.command(NO_CHECKPOINTS));
    let other = job.sandbox.shell(&script);
    job.await_rest(&other);
    job.shell("mv data earlier; mv stopped data");
    signal(other.pid(), Signal::TERM);
    assert_stopped_at(other.finish(), 1);
    job.assert_resumes("");
}

/// One machine is killed before the last is started, so the job begins with a restart.
#[test]
fn a_used_folder_is_refused_though_a_machine_fails_as_the_job_forms() {
    let job = Stoppable::stopped("20");
    job.sandbox.write_key("key", format!("the key of {}", job.sandbox.job_name()));
    let port = std::net::TcpListener::bind("127.0.8.1:0").unwrap().local_addr().unwrap().port();
    let start = |index| {
        let place = format!(
            "--hosts 127.0.8.1,127.0.8.2,127.0.8.3 --port {port} --key-file ../key --host-index {index}"
        );
        let command = job.command(&place).replace("timeout 30s", "timeout 8s");
        job.sandbox.shell(&format!("mkdir -p other; cd other; exec {command}"))
    };
    job.shell("touch go");
    let (first, second) = (start(0), start(1));
    sleep(Duration::from_secs(2));
    drop(second);
    for machine in [start(2), first] {
        machine.finish().failure();
    }
    job.assert_resumes("");
}

#[test]
fn one_command_starts_a_job_and_resumes_it_but_never_replaces_a_checkpoint() {
    let job = Stoppable::new("20");
    let running = job.start_and_rest(&format!("{NO_CHECKPOINTS} --resume=if-any"));
    signal(running.pid(), Signal::TERM);
    assert_eq!(running.finish().status.code(), Some(143));
    job.shell("cp -a data whole; rm -r data/machine-[01] data/machine-2/heritage");
    assert!(job.start("--resume=if-any").finish().failure().contains("lost or damaged"));
    job.shell("rm -r data; mv whole data; rm -r data/machine-0; touch go");
    let finished = job.start("--resume=if-any").finish();
    assert!(finished.stderr.contains("going back to checkpoint"), "{finished:?}");
    finished.success();
    job.shell("diff -r native cluster");
}

#[test]
fn a_job_is_not_resumed_if_the_first_machines_command_lacks_the_option() {
    let job = Stoppable::stopped("20");
    job.sandbox.write_key("key", format!("the key of {}", job.sandbox.job_name()));
    let port = std::net::TcpListener::bind("127.0.9.1:0").unwrap().local_addr().unwrap().port();
    let start = |(index, option)| {
        let place = format!(
            "--hosts 127.0.9.1,127.0.9.2,127.0.9.3 --port {port} --key-file ../key --host-index {index} {option}"
        );
        job.sandbox.shell(&format!("cd cluster; exec {} >> output", job.command(&place)))
    };
    job.shell("touch go");
    let said = [(0, ""), (1, "--resume"), (2, "--resume")].map(start).map(|it| it.finish().failure());
    assert!(said[0].contains("the command on 127.0.9.1 lacks --resume"), "{said:?}");
    job.assert_resumes("");
}

/// Another user could, and might listen there later.
#[test]
fn nor_while_something_else_has_the_name_of_its_status_socket() {
    let job = Stoppable::new("20");
    let running = job.start_and_rest(NO_CHECKPOINTS);
    let worker = family(running.pid()).into_iter().find(is_worker).unwrap();
    let name =
        job.shell(&format!("grep -z ^LOCKCLOCK_STATUS= /proc/{worker}/environ | tr -d '\\0' | cut -d= -f2"));
    signal(running.pid(), Signal::TERM);
    assert_stopped_at(running.finish(), 1);
    let squatter =
        rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)
            .unwrap();
    let address = SocketAddrUnix::new_abstract_name(name.trim().as_bytes()).unwrap();
    eventually("the name to be free", || rustix::net::bind(&squatter, &address).ok());
    job.shell("touch go");
    let said = job.start("--resume").finish().failure();
    assert!(said.contains("has taken the name of the job's status socket"), "{said}");
    drop(squatter);
    job.assert_resumes("");
}

#[test]
fn a_program_that_ends_itself_by_sigterm_shows_its_output() {
    let job = Stoppable::new("20");
    job.shell("touch quit go");
    let finished = job.start(NO_CHECKPOINTS).finish();
    assert!(finished.status.code() == Some(143) && !finished.stderr.contains("stopped at"), "{finished:?}");
    assert_eq!(job.shell("tail -n 1 cluster/output"), "quitting\n");
}

#[test]
fn standard_input_is_waited_for_as_long_as_it_takes_to_come_again() {
    let sandbox = Sandbox::new();
    let run = "./lockclock run --on-failure restart --failure-timeout 30s --data data";
    assert_eq!(sandbox.shell(&format!("echo model | {run} -- cat")).finish().success(), "model\n");
    let slowly = "until [ -e go ]; do sleep 0.1; done; echo model";
    let running = sandbox.shell(&format!("({slowly}) | {run} --resume -- cat"));
    let waits = || {
        running.stderr().contains("waiting for the standard input") || running.stderr().contains("another")
    };
    eventually("it to wait", || waits().then_some(()));
    fs::write(sandbox.path("go"), "").unwrap();
    running.finish().success();
}

/// The second run has no terminal.
#[test]
fn keys_that_the_program_has_not_read_need_not_be_typed_again() {
    if installed(&["script"]) {
        let job = Stoppable::new("20");
        let command =
            format!("echo $$ > ../pid; exec {} >> output 2> ../errors", job.command(NO_CHECKPOINTS));
        let keys = "echo ls; until [ -e ../go ] || grep -qs stopped ../errors; do sleep 0.05; done";
        let running = job.sandbox.shell(&format!("cd cluster; ({keys}) | script -qc '{command}' /dev/null"));
        eventually("the program to rest", || {
            fs::read_to_string(job.sandbox.path("errors")).ok().filter(|it| it.contains("resting"))
        });
        signal(job.shell("cat pid").trim().parse().unwrap(), Signal::TERM);
        running.finish();
        job.assert_resumes("");
    }
}

#[test]
fn a_job_is_resumed_in_a_container_with_another_host_name() {
    for is_saved in [true, false] {
        let job = if is_saved { Stoppable::stopped("20") } else { Stoppable::new("20") };
        if !is_saved {
            black_out(job.start_and_rest(NO_CHECKPOINTS));
        }
        let command = job.command("--resume");
        job.shell(&format!("touch go; cd cluster; unshare -cu --keep-caps sh -c 'hostname another && exec {command}' >> output"));
        job.shell("diff -r native cluster");
    }
}

#[test]
fn a_used_folder_is_refused_under_whatever_number() {
    let job = Stoppable::stopped("20");
    job.shell("for old in 0 1 2; do mv data/machine-$old data/machine-1$old; mkdir -m 700 data/machine-$old; done; touch go");
    assert!(job.start("").finish().failure().contains("give --resume"));
}

#[test]
fn a_checkpoint_that_cannot_be_read_is_not_replaced_though_one_machine_has_nothing() {
    let job = Stoppable::stopped("20");
    job.shell(
        "cp -a data whole; for file in data/*/heritage data/*/share-*; do echo junk > $file; done; touch go",
    );
    job.assert_refused("--resume=if-any --nodes 4", "unreadable, lost or damaged");
    job.shell("rm -r data; mv whole data");
    job.assert_resumes("--nodes 4");
}

#[test]
fn ranks_do_not_start_afresh_beside_checkpoints() {
    let job = Stoppable::stopped("20");
    for option in ["", "--resume", "--resume=if-any"] {
        let finished = job.sandbox.run(&format!("run --ranks 1 --data data {option} -- ./stoppable 20"));
        assert!(finished.failure().contains("resume it with --on-failure restart"));
    }
    assert_eq!(job.shell("ls data | grep -v machine- | wc -l"), "0\n");
}

#[test]
fn a_backup_does_not_print_again_what_the_job_has_printed_since() {
    let job = Stoppable::stopped("20");
    job.shell("cp -a data backup; cp -a cluster files");
    job.assert_resumes("");
    job.shell("rm -r data; mv backup data; mv cluster/output later; rm -r cluster; cp -a files cluster; cp later cluster/output");
    job.assert_refused("--resume", "output has grown since that was made");
    job.shell("cp files/output cluster");
    job.assert_resumes("");
}

#[test]
fn a_job_that_had_ended_says_that_it_is_not_run_again() {
    let job = Stoppable::stopped("20");
    job.assert_resumes("");
    let said = job.assert_resumes("");
    assert!(said.contains("had already ended with 0") && !said.contains("going back"), "{said}");
}

/// `strace` has one sync of the undo log take longer than the failure timeout.
#[test]
fn a_machine_is_not_missed_while_it_writes_the_undo_log() {
    if installed(&["strace"]) {
        let job = Stoppable::new("20");
        let log = job.sandbox.path("data/machine-1/heritage");
        let delay =
            format!("-e trace=fdatasync -e inject=fdatasync:delay_enter=15s:when=3 -P {}", log.display());
        let command = job.command(NO_CHECKPOINTS).replace("timeout 30s", "timeout 10s");
        let script =
            format!("touch go; cd cluster; strace -f --seccomp-bpf -o /dev/null {delay} {command} > output");
        let finished = job.sandbox.shell(&script).finish();
        assert!(finished.status.success() && !finished.stderr.contains("restart"), "{finished:?}");
    }
}

/// With no checkpoint, the undo log has only the length of the file, which is appended to.
#[test]
fn a_missing_file_is_not_made_again_out_of_zeroes() {
    let job = Stoppable::new("20");
    job.shell("echo old > cluster/log");
    black_out(job.start_and_rest(NO_CHECKPOINTS));
    job.shell("rm cluster/log");
    job.assert_refused("--resume", "log is missing, and had 4 bytes");
}

/// A file system may have stored a file's new length, and not yet its bytes, when the power fails.
#[test]
fn zeroes_at_the_end_of_every_undo_log_are_an_entry_that_was_never_written() {
    let job = Stoppable::stopped("20");
    job.shell("for log in data/*/heritage; do truncate -s +300 $log; done");
    job.assert_resumes("");
}

#[test]
fn a_standard_input_that_is_too_long_to_keep_must_be_the_same_file() {
    let sandbox = Sandbox::new();
    sandbox.shell("truncate -s 300M monday tuesday; echo 1 >> monday; echo 22 >> tuesday").finish().success();
    let run = |words: &str| {
        let run = "./lockclock run --on-failure restart --failure-timeout 30s --nodes 2 --data data";
        sandbox.shell(&format!("{run} {words}")).finish()
    };
    assert!(run("-- tail -c 2 < monday").success().ends_with("1\n"));
    assert!(run("--resume -- tail -c 2 < tuesday").failure().contains("another standard input"));
    assert_eq!(run("--resume -- tail -c 2 < monday").success(), "");
}

/// Opening a named pipe takes until the test lets it end.
#[test]
fn a_machine_is_not_missed_while_it_reads_its_folder() {
    let job = Stoppable::stopped("20");
    job.shell("mkfifo data/machine-1/share-slow; touch go");
    let running = job.start("--resume");
    sleep(Duration::from_secs(10));
    job.shell("exec 3> data/machine-1/share-slow");
    let finished = running.finish();
    assert!(!finished.stderr.contains("still waiting"), "{finished:?}");
    finished.success();
}

#[test]
fn a_file_that_cannot_be_synced_stops_the_job_and_leaves_the_checkpoint_before() {
    if installed(&["strace"]) {
        let job = Stoppable::stopped("20");
        let strace =
            "strace -f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:error=EIO -P $PWD/traces";
        let script = format!("touch go; cd cluster; {strace} {} >> output", job.command("--resume"));
        let said = job.sandbox.shell(&script).finish().failure();
        assert!(said.contains("traces cannot be synced"), "{said}");
        job.assert_resumes("");
    }
}

/// The job has a mount namespace of its own, with a file system that it is not seen to use, and that cannot be synced.
fn run_beside_a_bad_disk(options: &str, arguments: &str, variables: &str) -> Finished {
    let habit = if arguments == "scribbler" { "" } else { "first_child" };
    let job = Stoppable::new(&format!("20 {habit} {arguments}"));
    let strace = "strace -f --seccomp-bpf -o /dev/null -e trace=syncfs -e inject=syncfs:error=EIO -P \"$PWD/other disk\"";
    let script = format!("mount -t tmpfs none other*; {variables} {strace} {}", job.command(options));
    let folders = "touch go; cd cluster; mkdir 'other disk'; ln -s 'other disk' images";
    job.sandbox.shell(&format!("{folders}; unshare -cm --keep-caps sh -c '{script}'")).finish()
}

#[test]
fn after_a_child_every_disk_is_synced() {
    if installed(&["strace"]) {
        for (arguments, variables) in [("images", ""), ("--to=images/new", ""), ("", "SCRATCH=images")] {
            let said = run_beside_a_bad_disk(CHECKPOINTS, arguments, variables).failure();
            assert!(said.contains("other disk cannot be synced"), "{said}");
        }
    }
}

#[test]
fn the_fault_of_a_disk_that_nothing_names_gets_one_warning() {
    if installed(&["strace"]) {
        let finished = run_beside_a_bad_disk(NO_CHECKPOINTS, "", "");
        assert_eq!(finished.stderr.matches("other disk cannot be synced").count(), 1, "{finished:?}");
        finished.success();
    }
}

#[test]
fn but_it_stops_the_job_if_a_child_has_written_there() {
    if installed(&["strace"]) {
        let said = run_beside_a_bad_disk(NO_CHECKPOINTS, "scribbler", "").failure();
        assert!(said.contains("other disk cannot be synced"), "{said}");
    }
}

/// Stops jobs by SIGTERM and by killing every process, `LOCKCLOCK_STOPS` times in all.
#[test]
fn jobs_that_are_stopped_at_random_moments_end_as_natively() {
    let mut stops_left: u32 = std::env::var("LOCKCLOCK_STOPS").map_or(12, |it| it.parse().unwrap());
    let mut chance = fastrand::Rng::with_seed(lockclock_tests::seed());
    let mut random = |bound: u64| chance.u64(..bound);
    while stops_left > 0 {
        let habit = ["", "blocked", "tmpfile", "polite_handler"][random(4) as usize];
        let (job, mut story) = (Stoppable::new(&format!("300 {habit}")), vec![habit.to_owned()]);
        let options = format!("--checkpoint-every {}ms", 1 + random(300));
        let first = job.start(&options);
        eventually("output", || {
            fs::metadata(job.sandbox.path("cluster/output")).ok().filter(|it| it.len() > 0)
        });
        job.shell("touch go");
        let (mut running, mut may_repeat) = (first, false);
        let finished = loop {
            let (start, delay, how) = (Instant::now(), Duration::from_millis(random(900)), random(3));
            while start.elapsed() < delay && is_alive(running.pid()) {
                sleep(Duration::from_millis(1));
            }
            if stops_left == 0 || !is_alive(running.pid()) {
                break running.finish();
            }
            stops_left -= 1;
            story.push(format!("stop {how} after {delay:?}, having said {:?}", running.stderr()));
            may_repeat |= how == 0;
            match how {
                0 => black_out(running),
                _ => {
                    if how == 1 {
                        signal(running.pid(), Signal::TERM)
                    } else {
                        signal_all(&running, Signal::TERM)
                    }
                    let finished = running.finish();
                    // The signal may come before the command has a handler.
                    assert!(
                        matches!(finished.status.code(), None | Some(0 | 143)),
                        "{finished:?} {story:#?}"
                    );
                }
            }
            running = job.start(&format!("--resume {options}"));
        };
        assert!(finished.status.success(), "{finished:?} {story:#?}");
        // Output that was being shown as every process died comes again.
        let output = if may_repeat { "awk '!seen[$0]++'" } else { "cat" };
        let script = format!(
            "diff -r -x output native cluster; diff <({output} native/output) <({output} cluster/output)"
        );
        let compared = job.sandbox.shell(&script).finish();
        assert!(compared.status.success(), "{compared:?} {story:#?}");
    }
}

#[test]
fn a_job_is_not_resumed_into_the_output_file_that_the_shell_has_emptied() {
    let job = Stoppable::new("20");
    let start =
        |options: &str| job.sandbox.shell(&format!("cd cluster; exec {} > output", job.command(options)));
    let running = start(NO_CHECKPOINTS);
    job.await_rest(&running);
    signal(running.pid(), Signal::TERM);
    assert!(running.finish().failure().contains("with >>"));
    job.shell("cp cluster/output kept; touch go");
    assert!(start("--resume").finish().failure().contains("has been emptied"));
    job.shell("cp kept cluster/output");
    job.assert_resumes("");
}

/// Slurm's part is played by a script that passes the output on, and an `scontrol` that knows that script.
#[test]
fn nor_into_one_that_takes_the_output_of_srun() {
    let job = Stoppable::new("20");
    job.shell(
        r#"mkdir bin; cd bin
        printf '#!/bin/sh\necho BatchFlag=0 SrunHost:Pid=$(uname -n):$SRUN\n' > scontrol
        printf '#!/bin/bash\nset -o pipefail; SRUN=$$ "$@" | cat\n' > srun
        chmod +x scontrol srun"#,
    );
    let step = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NODELIST=all SLURM_LOCALID=0 SLURM_NODEID=0";
    let start = |options: &str| {
        let command = job.command(&format!("--nodes 3 {options}"));
        job.sandbox
            .shell(&format!("export PATH=$PWD/bin:$PATH {step}; cd cluster; exec srun {command} > output"))
    };
    let running = start(NO_CHECKPOINTS);
    job.await_rest(&running);
    let is_command = |pid: &u32| {
        fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.starts_with(b"../lockclock\0run"))
    };
    signal(family(running.pid()).into_iter().find(is_command).unwrap(), Signal::TERM);
    assert!(running.finish().failure().contains("with >>"));
    job.shell("cp cluster/output kept; touch go");
    assert!(start("--resume").finish().failure().contains("has been emptied"));
    job.shell("cp kept cluster/output");
    job.assert_resumes("");
}

fn start_behind(job: &Stoppable, options: &str, way: &str) -> lockclock_tests::Running {
    let command = format!("(echo $BASHPID > ../pid; exec {})", job.command(options));
    job.sandbox.shell(&format!("set -o pipefail; cd cluster; {command} {way}"))
}

/// Stops a job whose output goes `through` other programs to its file.
fn stopped_behind(through: &str) -> Stoppable {
    let job = Stoppable::new("20");
    let running = start_behind(&job, CHECKPOINTS, through);
    job.await_rest(&running);
    job.await_checkpoint();
    job.shell("kill $(cat pid)");
    assert_eq!(running.finish().status.code(), Some(143));
    job.shell("cp cluster/output kept; touch go");
    job
}

/// Resumes such a job in the same way, and then `rightly`.
fn is_not_resumed_behind(through: &str, rightly: &str) -> Stoppable {
    let job = stopped_behind(through);
    assert!(
        start_behind(&job, "--resume", through).finish().failure().contains("output had the job's output")
    );
    job.shell("cp kept cluster/output");
    start_behind(&job, "--resume", rightly).finish().success();
    job
}

#[test]
fn nor_if_the_two_commands_reach_that_file_in_different_ways() {
    for (first, second) in [("> output", "| tee output"), ("| sed s/$/./ > output", "> output")] {
        let finished = start_behind(&stopped_behind(first), "--resume", second).finish();
        assert!(finished.failure().contains("output had the job's output"));
    }
}

#[test]
fn but_it_is_once_its_log_has_been_renamed() {
    for (way, header) in
        [(">> output", "echo resumed > output"), ("> output", ":"), ("| tee -a output > ../screen", ":")]
    {
        let job = stopped_behind(way);
        job.shell(&format!("cd cluster; mv output output.1; {header}"));
        start_behind(&job, "--resume", way).finish().success();
        job.shell("cat cluster/output.1 cluster/output | grep -vx resumed | cmp native/output");
    }
}

#[test]
fn unless_that_has_been_cut_or_an_older_copy_has_taken_its_place() {
    for change in [
        "truncate -s -1 output.1; : > output",
        "head -c -1 output.1 > output",
        "cp output.1 copy; rm output.1",
    ] {
        let job = stopped_behind(">> output");
        job.shell(&format!("cd cluster; mv output output.1; {change}"));
        assert!(
            start_behind(&job, "--resume", ">> output").finish().failure().contains("has been emptied"),
            "{change}"
        );
    }
}

#[test]
fn but_it_is_behind_a_filter_that_had_written_nothing() {
    let filter = "| sed -n /absent/p > output";
    start_behind(&stopped_behind(filter), "--resume", filter).finish().success();
}

#[test]
fn a_damaged_note_of_the_outputs_length_is_not_taken_for_zero() {
    let filter = "| tac > output";
    let job = stopped_behind(filter);
    job.shell("truncate -cs 0 data/output-length-*");
    assert!(
        start_behind(&job, "--resume", filter).finish().failure().contains("output had the job's output")
    );
}

#[test]
fn nor_into_one_that_tee_has_emptied() {
    is_not_resumed_behind("| tee output > ../screen", "| tee -a output > ../screen")
        .shell("diff -r native cluster");
}

#[test]
fn nor_into_one_that_a_filter_fills() {
    is_not_resumed_behind("| cat | gzip > output", "| cat | gzip >> output")
        .shell("zcat < cluster/output | cmp native/output");
}

/// Nothing shows that this reader belongs to the pipeline, as nothing does of another machine's `srun` or `ssh`.
#[test]
fn nor_into_one_whose_writer_cannot_be_seen() {
    is_not_resumed_behind(
        "| cat /dev/fd/3 3<&0 < /dev/null > output",
        "| cat /dev/fd/3 3<&0 < /dev/null >> output",
    )
    .shell("diff -r native cluster");
}

#[test]
fn a_program_whose_name_is_not_utf_8_is_saved_and_resumed() {
    let job = Stoppable::new("20");
    let start = |options: &str| {
        let command = job.command(options).replace("../stoppable", "../$'\\xe9'/stoppable");
        job.sandbox.shell(&format!("cd cluster; exec {command} >> output"))
    };
    job.shell("mkdir $'\\xe9'; cp stoppable $'\\xe9'");
    let running = start(NO_CHECKPOINTS);
    job.await_rest(&running);
    signal(running.pid(), Signal::TERM);
    assert_stopped_at(running.finish(), 1);
    job.shell("touch go");
    start("--resume").finish().success();
    job.shell("diff -r native cluster");
}

/// Checkpoints follow each other so closely that the signal nearly always comes during one.
#[test]
fn a_last_checkpoint_is_taken_though_the_output_of_the_one_before_is_kept_back() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/relapses.c", &["-lrt"]);
    for turn in 0..8 {
        let options = format!("--failure-timeout 60s --checkpoint-every 1ms --data data{turn}");
        let command = format!("./lockclock run --on-failure restart {options} -- ./relapses chatter");
        let step = "ENVIRONMENT=BATCH SLURM_JOB_ID=7 SLURM_STEP_ID=4294967290";
        let running = sandbox.shell(&format!("{step} exec {command}"));
        running.await_output("20\n");
        signal(running.pid(), Signal::TERM);
        assert_eq!(running.finish().status.code(), Some(143));
    }
}

#[test]
fn output_whose_reader_sigterm_has_ended_is_kept_for_the_next_job() {
    let job = Stoppable::new("20");
    let command = job.command(NO_CHECKPOINTS);
    let running =
        job.sandbox.shell(&format!("cd cluster; exec {command} > >(exec >&- 2>&- <&-; touch ../gone)"));
    job.await_rest(&running);
    eventually("the reader to go", || job.sandbox.path("gone").exists().then_some(()));
    signal(running.pid(), Signal::TERM);
    assert_stopped_at(running.finish(), 1);
    job.assert_resumes("");
}

/// A machine that has become the first since the backup has a count of bytes shown, which the backup does not overwrite.
#[test]
fn a_later_count_of_output_is_not_taken_for_that_of_a_backup() {
    let job = Stoppable::stopped("20");
    job.shell("mkdir backup; cp -a data cluster backup");
    job.assert_resumes("");
    job.shell("mv data/machine-0/shown .; rm -r data cluster; cp -a backup/* .; mv shown data/machine-1");
    job.assert_resumes("");
}

#[test]
fn what_tail_has_written_at_a_stop_must_be_kept() {
    is_not_resumed_behind("| tail -n 9999 > output", "| tail -n 9999 >> output");
}
