//! Under `restart`, a signal finds the program as ready for it as that had been before the job went back.

use crate::ending_signals::{await_lines, kill, with_answers};
use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, signal};
use std::fs;

struct Job {
    running: [Running; 1],
    sandbox: Sandbox,
}

impl Job {
    /// It ignores SIGINT at first, as a script's command in the background does.
    fn start(sandbox: Sandbox, rest: &str) -> Self {
        let name = sandbox.job_name();
        let running = sandbox.shell(&format!("exec setsid env --ignore-signal=INT ./lockclock run --name {name} --on-failure restart --checkpoint-every 1h {rest}"));
        Self { running: [running], sandbox }
    }

    fn readied(flags: &[&str], rest: &str) -> Self {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/readied.c", flags);
        Self::start(sandbox, rest)
    }

    fn says(&self, line: &str, count: usize) {
        await_lines(&self.running, line, count);
    }

    fn send(&self, name: &str) {
        kill(&self.sandbox, name, &self.running[0].pid().to_string());
    }

    /// The ids of the first machine's warden, its node and `main`.
    fn first_machine(&self) -> [String; 3] {
        let node = &await_workers(&self.sandbox, 1)["nodes"][0];
        let warden = format!("$(awk '/^PPid/ {{print $2}}' /proc/{}/status)", node["pid"]);
        [warden, node["pid"].to_string(), node["workers"][0].to_string()]
    }

    fn go_back(&self, workers: usize) {
        signal(node_pid(&await_workers(&self.sandbox, workers), 1), Signal::KILL);
    }

    fn finish(self) -> String {
        fs::write(self.sandbox.path("stop"), "").unwrap();
        let [running] = self.running;
        running.finish().success()
    }
}

#[test]
fn one_that_was_handled_waits_until_the_program_is_ready_again() {
    for (name, way) in [("INT", ""), ("TERM", "waits"), ("HUP", "twice"), ("USR1", "")] {
        let job = Job::readied(&[], &format!("--failure-timeout 60s -- ./readied {way}"));
        job.says("ready\n", 1);
        job.send(name);
        job.says("asked\n", 1);
        job.go_back(1);
        job.says("asked\n", 2);
        assert_eq!(job.finish(), "1\n", "{name}");
    }
}

#[test]
fn one_for_every_process_comes_again_once_to_each_rank() {
    let job = Job::readied(&["-DRANKS", "-llockclock"], "--failure-timeout 60s --ranks 3 -- ./readied");
    job.says("ready\n", 3);
    kill(&job.sandbox, "USR1", &format!("-{}", job.running[0].pid()));
    job.says("asked\n", 3);
    job.go_back(3);
    job.says("asked\n", 6);
    assert_eq!(job.finish(), "1\n1\n1\n");
}

#[test]
fn a_hangup_that_comes_while_the_job_goes_back_waits_too() {
    let job = Job::readied(&[], "--failure-timeout 60s -- ./readied");
    job.says("ready\n", 1);
    job.send("USR1");
    job.says("asked\n", 1);
    job.go_back(1);
    job.says("going back", 1);
    job.send("HUP");
    job.says("asked\n", 3);
    assert_eq!(job.finish(), "2\n");
}

#[test]
fn one_for_mains_process_comes_again_though_its_machine_is_lost() {
    let job = Job::readied(&[], "-- ./readied");
    job.says("ready\n", 1);
    let machine = job.first_machine();
    kill(&job.sandbox, "USR1", &machine[2]);
    job.says("asked\n", 1);
    // By now the others have been told.
    job.send("HUP");
    job.says("asked\n", 2);
    kill(&job.sandbox, "STOP", &machine.join(" "));
    job.says("asked\n", 4);
    assert_eq!(job.finish(), "2\n");
}

#[test]
fn one_that_has_no_handler_is_fatal_though_mains_machine_is_frozen() {
    let job = Job::start(with_answers(), "-- ./answers main");
    job.says("ready\n", 1);
    kill(&job.sandbox, "STOP", &job.first_machine().join(" "));
    job.send("HUP");
    assert_eq!(job.running.map(|it| it.finish().status.code()), [Some(129)]);
}

#[test]
fn a_hangup_that_follows_sigterm_does_not_cost_the_last_checkpoint() {
    for target in ["", "-"] {
        let options = "--failure-timeout 60s --data saved";
        let job = Job::readied(&[], &format!("{options} -- ./readied"));
        job.says("ready\n", 1);
        let Job { running: [running], sandbox } = job;
        let target = format!("{target}{}", running.pid());
        sandbox.shell(&format!("kill -TERM -- {target}; kill -HUP -- {target} || true")).finish().success();
        let finished = running.finish();
        assert!(finished.stderr.contains("stopped at checkpoint 1"), "{finished:?}");
        assert_eq!(Job::start(sandbox, &format!("{options} --resume -- ./readied")).finish(), "0\n");
    }
}

fn wavering(way: &str) -> Job {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/wavering.c", &[]);
    Job::start(sandbox, &format!("--failure-timeout 60s -- ./wavering {way}"))
}

#[test]
fn one_that_the_program_has_outlived_never_kills_it() {
    for (way, first, second) in [("ignores", &["HUP", "USR2"][..], "USR2"), ("late", &["HUP"], "USR1")] {
        let job = wavering(way);
        job.says("before middle\n", 1);
        first.iter().for_each(|name| job.send(name));
        job.says("asked\n", 1);
        fs::write(job.sandbox.path("middle"), "").unwrap();
        job.says("before stop\n", 1);
        job.send(second);
        job.says("asked\n", 2);
        job.go_back(1);
        job.says("before stop\n", 2);
        // Two of one kind may be merged.
        job.says("asked\n", if way == "late" { 4 } else { 3 });
        job.finish();
    }
}

#[test]
fn sigterm_does_not_wait_for_ever_for_a_handler_that_never_comes_again() {
    let job = wavering("once");
    job.says("waiting\n", 1);
    kill(&job.sandbox, "WINCH", &job.first_machine()[2]);
    job.says("before stop\n", 1);
    job.send("USR2");
    job.says("asked\n", 1);
    job.go_back(1);
    job.says("waiting\n", 2);
    job.send("TERM");
    assert_eq!(job.running.map(|it| it.finish().status.code()), [Some(143)]);
}

#[test]
fn several_that_wait_for_the_handler_do_not_become_one() {
    let job = Job::readied(&[], "--failure-timeout 60s -- ./readied");
    job.says("ready\n", 1);
    for count in 1..=5 {
        job.send("USR1");
        job.says("asked\n", count);
    }
    job.go_back(1);
    job.says("asked\n", 10);
    assert_eq!(job.finish(), "5\n");
}

/// The warden is held back, so that it hears neither of the handler nor of the signal before the death.
#[test]
fn a_warning_that_had_reached_nobody_waits_for_a_handler_that_no_warden_had_seen() {
    let job = Job::readied(&[], "--failure-timeout 60s -- ./readied");
    job.says("begun\n", 1);
    let [warden, _, main] = job.first_machine();
    kill(&job.sandbox, "STOP", &format!("{main} {warden}"));
    job.send("USR1");
    kill(&job.sandbox, "KILL", &main);
    kill(&job.sandbox, "CONT", &warden);
    job.says("asked\n", 1);
    assert_eq!(job.finish(), "1\n");
}

#[test]
fn one_that_was_handled_comes_again_though_the_program_takes_fewer_steps() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/readied.c", &[]);
    fs::write(sandbox.path("unevenly"), "").unwrap();
    let job = Job::start(sandbox, "--failure-timeout 60s -- ./readied unevenly");
    job.says("ready\n", 1);
    fs::remove_file(job.sandbox.path("unevenly")).unwrap();
    job.send("USR1");
    job.says("asked\n", 1);
    job.go_back(1);
    job.says("asked\n", 2);
    assert_eq!(job.finish(), "1\n");
}
