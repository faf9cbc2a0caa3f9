//! Machines change while the program has a file open that others use too.

use crate::support::{await_status, kill};
use lockclock_tests::{Running, Sandbox};
use rustix::fs::{FlockOperation, fcntl_lock, flock};
use std::fs::{self, File};
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

fn start(options: &str, how: &str) -> (Sandbox, Running) {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/open_files.c", &[]);
    sandbox.shell("echo old > data").finish().success();
    let name = sandbox.job_name();
    let job = sandbox
        .start(&format!("run --name {name} --nodes 3 --on-failure restart {options} -- ./open_files {how}"));
    await_words(&job, "ready");
    (sandbox, job)
}

fn await_words(job: &Running, words: &str) {
    job.eventually(words, || job.stderr().contains(words).then_some(()));
}

fn drain(sandbox: &Sandbox, host: u8) -> Running {
    sandbox.start(&format!("drain --name {} 127.0.0.{host}", sandbox.job_name()))
}

fn finish(sandbox: &Sandbox, job: Running) {
    fs::write(sandbox.path("go"), "").unwrap();
    assert_eq!(job.finish().success(), "right\n");
}

/// Appends a line to the file as soon as it has that locked. Returns once it waits for that.
fn start_rival(sandbox: &Sandbox, job: &Running, is_posix: bool) -> thread::JoinHandle<()> {
    let mut file = File::options().append(true).open(sandbox.path("data")).unwrap();
    let inode = format!(":{} ", rustix::fs::fstat(&file).unwrap().st_ino);
    let rival = thread::spawn(move || {
        let lock = if is_posix { fcntl_lock::<&File> } else { flock::<&File> };
        lock(&file, FlockOperation::LockExclusive).unwrap();
        file.write_all(b"other\n").unwrap();
    });
    let waits = |line: &str| line.contains("->") && line.contains(&inode);
    job.eventually("the rival", || {
        fs::read_to_string("/proc/locks").unwrap().lines().any(waits).then_some(())
    });
    rival
}

#[test]
fn a_drain_waits_for_a_section_that_another_program_waits_for() {
    for (how, host) in [("append,wait", 3), ("append,try", 1), ("append,posix", 3)] {
        let (sandbox, job) = start("", how);
        let rival = start_rival(&sandbox, &job, how.contains("posix"));
        let _drain = drain(&sandbox, host);
        await_words(&job, "until the program has unlocked");
        finish(&sandbox, job);
        rival.join().unwrap();
        assert_eq!(fs::read_to_string(sandbox.path("data")).unwrap(), "old\nbegin\nend\nother\n");
    }
}

#[test]
fn but_not_for_a_lock_that_is_held_for_good() {
    for (how, host) in [("try", 1), ("append,try", 3)] {
        let (sandbox, job) = start("", how);
        drain(&sandbox, host).finish().success();
        finish(&sandbox, job);
    }
}

#[test]
fn after_a_loss_the_job_does_not_go_on_with_a_record_that_another_has_torn() {
    let (sandbox, job) = start("--checkpoint-every 1s", "append,wait");
    // That takes a checkpoint within the section.
    drain(&sandbox, 2).finish().success();
    sandbox.run(&format!("add --name {} 127.0.0.2", sandbox.job_name())).success();
    let rival = start_rival(&sandbox, &job, false);
    kill(&await_status(&sandbox, &job, |_| true), &[3]);
    rival.join().unwrap();
    fs::write(sandbox.path("go"), "").unwrap();
    assert!(job.finish().failure().contains("it was locked, and is not as long as it was"));
    assert_eq!(fs::read_to_string(sandbox.path("data")).unwrap(), "old\nbegin\nother\n");
}

#[test]
fn an_open_input_may_grow_or_be_rewritten_during_a_drain() {
    for (how, grows, host) in [("read", true, 3), ("read", false, 1), ("map", true, 3), ("map", true, 1)] {
        let ((sandbox, job), is_over) = (start("", how), AtomicBool::new(false));
        let mut file = File::options().write(true).append(grows).open(sandbox.path("data")).unwrap();
        let drained = thread::scope(|scope| {
            scope.spawn(|| {
                for count in (0_u64..).take_while(|_| !is_over.load(Relaxed)).take(100_000) {
                    std::io::Seek::rewind(&mut file).and_then(|()| write!(file, "{count}")).unwrap();
                    thread::sleep(std::time::Duration::from_millis(1));
                }
            });
            (drain(&sandbox, host).finish(), is_over.store(true, Relaxed)).0
        });
        finish(&sandbox, job);
        drained.success();
    }
}
