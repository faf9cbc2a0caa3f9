//! A threads program that names no mode goes back when it can, and finishes whenever it would under `stop`.

use crate::support::{await_status, kill, nodes, warden};
use lockclock_tests::{Running, Sandbox, Signal, signal};
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const NO_CHECKPOINT: &str = "no checkpoint can be taken for now";
/// Longer than a job that can go back waits for a silent machine.
const SILENCE: Duration = Duration::from_secs(8);

fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/unnamed.c", &[]);
    sandbox
}

/// Returns once the program's first line has been shown.
fn start(sandbox: &Sandbox, machines: u8, story: &str) -> (Running, Value) {
    let job =
        sandbox.start(&format!("run --name {} --nodes {machines} -- ./unnamed {story}", sandbox.job_name()));
    job.await_output("begun");
    let status = await_status(sandbox, &job, |_| true);
    (job, status)
}

/// Gives what the job has said.
fn finish(sandbox: &Sandbox, job: Running) -> String {
    fs::write(sandbox.path("stop"), "").unwrap();
    let finished = job.finish();
    let said = finished.stderr.clone();
    assert_eq!(finished.success(), "begun\ndone\n");
    said
}

fn checkpoints(status: &Value) -> u64 {
    status["restart"]["checkpoints"].as_u64().unwrap()
}

/// Returns once a checkpoint has begun and ended from now on, after which the job can go back whatever it had given up.
fn await_protection(sandbox: &Sandbox, job: &Running) -> Value {
    let before = checkpoints(&await_status(sandbox, job, |_| true));
    await_status(sandbox, job, |it| checkpoints(it) > before + 1)
}

fn silence(processes: &[u32]) {
    processes.iter().for_each(|&it| signal(it, Signal::STOP));
    std::thread::sleep(SILENCE);
    processes.iter().for_each(|&it| signal(it, Signal::CONT));
}

fn node(status: &Value, slot: usize) -> u32 {
    nodes(status)[slot]["pid"].as_u64().unwrap() as u32
}

#[test]
fn it_outlives_mains_machine() {
    let sandbox = sandbox();
    let (job, _) = start(&sandbox, 3, "hold");
    kill(&await_protection(&sandbox, &job), &[1]);
    assert!(finish(&sandbox, job).contains("127.0.0.1 was lost; going back to checkpoint"));
}

#[test]
fn and_a_node_that_hangs_on_a_machine_that_lives() {
    let sandbox = sandbox();
    let (job, _) = start(&sandbox, 3, "hold");
    signal(node(&await_protection(&sandbox, &job), 1), Signal::STOP);
    assert!(finish(&sandbox, job).contains("a node on 127.0.0.2 went silent; going back"));
}

#[test]
fn one_that_cannot_be_checkpointed_says_so_once_shows_its_output_and_outwaits_a_silence() {
    let sandbox = sandbox();
    let (job, status) = start(&sandbox, 3, "hold-a-pipe");
    job.eventually("the remark", || job.stderr().contains(NO_CHECKPOINT).then_some(()));
    silence(&[warden(&status, 3), node(&status, 2)]);
    assert_eq!(job.stderr().lines().count(), 1, "{}", job.stderr());
    assert_eq!(finish(&sandbox, job), "");
}

#[test]
fn one_or_two_machines_need_no_option_and_two_outwait_each_other() {
    let (alone, pair) = (sandbox(), sandbox());
    assert_eq!(finish(&alone, start(&alone, 1, "hold").0), "");
    let (job, status) = start(&pair, 2, "hold");
    silence(&[warden(&status, 2), node(&status, 1)]);
    assert_eq!(finish(&pair, job), "");
}

#[test]
fn a_program_that_waits_for_input_has_its_output_shown() {
    let sandbox = sandbox();
    let job = sandbox
        .shell("mkfifo input; exec ./lockclock run --checkpoint-every 1h -- ./unnamed converse < input");
    let mut input =
        job.eventually("the pipe", || fs::File::options().write(true).open(sandbox.path("input")).ok());
    for number in 1..=10 {
        writeln!(input, "{number}").unwrap();
        job.eventually("the answer", || (job.stdout().lines().count() == number).then_some(()));
    }
    drop(input);
    assert_eq!(job.finish().success(), String::from_iter((1..=10).map(|it| format!("{}\n", 2 * it))));
}

#[test]
fn a_piped_input_may_be_longer_than_what_is_kept() {
    let sandbox = sandbox();
    let run = |prefix| {
        sandbox
            .shell(&format!("yes 0123456789 | head -c 280M | {prefix} ./unnamed add-up"))
            .finish()
            .success()
    };
    assert_eq!(run("./lockclock run --nodes 1 --"), run(""));
}

#[test]
fn a_program_may_do_anything_to_its_outputs_file_and_is_protected_again_afterwards() {
    let sandbox = sandbox();
    let script = |prefix: &str, file| format!("(echo before; {prefix} ./unnamed edit; echo after) > {file}");
    let job = sandbox.shell(&script(
        &format!("./lockclock run --checkpoint-every 300ms --name {} --", sandbox.job_name()),
        "out",
    ));
    job.eventually("the edits", || fs::read(sandbox.path("out")).ok().filter(|it| it.ends_with(b"begun\n")));
    kill(&await_protection(&sandbox, &job), &[1]);
    fs::write(sandbox.path("stop"), "").unwrap();
    assert!(job.finish().stderr.contains("127.0.0.1 was lost; going back to checkpoint"));
    sandbox.shell(&(script("", "native") + "; cmp out native")).finish().success();
}

/// No checkpoint comes between the looks and the loss. A drain takes the one that ends the loan.
#[test]
fn one_that_only_looks_at_that_file_stays_protected() {
    let sandbox = sandbox();
    let script = |prefix: &str, file| format!("(echo before; {prefix} ./unnamed look; echo after) > {file}");
    let run = format!("./lockclock run --nodes 4 --checkpoint-every 1h --name {} --", sandbox.job_name());
    let job = sandbox.shell(&script(&run, "out"));
    let out = || fs::read_to_string(sandbox.path("out")).unwrap_or_default();
    job.eventually("the edit", || out().ends_with("begun\n").then_some(()));
    sandbox.start(&format!("drain --name {} 127.0.0.4", sandbox.job_name())).finish().success();
    fs::write(sandbox.path("look"), "").unwrap();
    job.eventually("the looks", || sandbox.path("looked").exists().then_some(()));
    assert_eq!(out(), "before\nbegun\n");
    kill(&await_status(&sandbox, &job, |_| true), &[2]);
    job.eventually("the loss", || job.stderr().contains("was lost").then_some(()));
    fs::write(sandbox.path("stop"), "").unwrap();
    job.finish().success();
    sandbox.shell(&(script("", "native") + "; cmp out native")).finish().success();
}

/// The machines' `/proc/meminfo` is a file, which says for a while that 4% is free.
#[test]
fn a_checkpoint_gives_its_memory_to_the_program_and_the_next_is_whole() {
    let sandbox = sandbox();
    let meminfo = fs::File::create(sandbox.path("meminfo")).unwrap();
    let set_free = |free: u64| {
        meminfo
            .write_all_at(format!("MemTotal: 65536 kB\nMemAvailable: {free:12} kB\n").as_bytes(), 0)
            .unwrap()
    };
    set_free(1 << 20);
    let job = sandbox.shell(&format!(
        "exec unshare -cm --keep-caps sh -c 'mount --bind meminfo /proc/meminfo && \
         exec ./lockclock run --name {} --checkpoint-every 300ms -- ./unnamed hold'",
        sandbox.job_name()
    ));
    job.await_output("begun");
    await_protection(&sandbox, &job);
    set_free(2600);
    job.eventually("the remark", || job.stderr().contains(NO_CHECKPOINT).then_some(()));
    set_free(1 << 20);
    kill(&await_protection(&sandbox, &job), &[2]);
    assert!(finish(&sandbox, job).contains("127.0.0.2 was lost; going back to checkpoint"));
}

#[test]
fn a_program_that_kills_itself_ends_with_its_output_and_its_status() {
    let sandbox = sandbox();
    for story in ["kill", "kill-by-raise", "kill-by-child"] {
        let finished = sandbox.start(&format!("run --nodes 3 -- ./unnamed {story}")).finish();
        let said = &finished.stderr;
        assert_eq!((finished.status.code(), &*finished.stdout), (Some(137), "begun\n"), "{story}: {said}");
        assert!(!said.contains("going back"), "{story}: {said}");
    }
}

#[test]
fn a_node_in_a_long_turn_is_slow_and_not_dead() {
    let sandbox = sandbox();
    let holder = sandbox.compile_plain("tests/programs/long_turn.c", &[]);
    let (job, _) = start(&sandbox, 3, "hold");
    let node = node(&await_protection(&sandbox, &job), 1);
    let held =
        sandbox.command(holder).args([node.to_string(), SILENCE.as_secs().to_string()]).status().unwrap();
    let said = finish(&sandbox, job);
    assert!(matches!(held.code(), Some(0 | 77)) && !said.contains("silent"), "{held}: {said}");
}
