//! A job that runs until it is told to end, and whose output and files are then compared with a native run's.

use lockclock_tests::{Finished, Running, Sandbox, Signal, repository, signal};
use serde_json::Value;
use std::fs;
use std::io::Write;

const RESTART: &str = "--on-failure restart --failure-timeout 10s --checkpoint-every 300ms";
const STEPS: u32 = 40;

/// It runs `unwary`, which takes a step for each line of its input.
pub struct Fleet {
    pub job: Running,
    pub sandbox: Sandbox,
    input: fs::File,
    lines: u32,
}

impl Fleet {
    pub fn start(options: &str) -> Self {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/unwary.c", &[]);
        let native = format!(
            "mkdir native cluster; mkfifo input; cd native; seq {STEPS} | ../unwary {STEPS} > output || true"
        );
        sandbox.shell(&native).finish().success();
        let run = format!("../lockclock run --name {} {RESTART} {options}", sandbox.job_name());
        fs::copy(repository().join("tests/scripts/remote_shell.sh"), sandbox.path("remote_shell.sh"))
            .unwrap();
        let run = format!("env LOCKCLOCK_SSH='env -C .. bash remote_shell.sh' {run}");
        let job = sandbox.shell(&format!("cd cluster; exec {run} -- ../unwary {STEPS} < ../input > output"));
        let input = fs::File::options().write(true).open(sandbox.path("input")).unwrap();
        Self { job, sandbox, input, lines: 0 }
    }

    /// Lets the program take so many more steps.
    pub fn feed(&mut self, count: u32) {
        for _ in 0..count {
            self.lines += 1;
            writeln!(self.input, "{}", self.lines).unwrap();
        }
    }

    /// Lets it take some, waits for a checkpoint that has them, and lets it begin some more. Gives the job's status.
    pub fn advance(&mut self) -> Value {
        self.feed(3);
        let line = format!(" {}\n", self.lines);
        let output = self.sandbox.path("cluster/output");
        let is_shown = |text: String| {
            text.split_inclusive('\n').any(|it| !it.starts_with("thread") && it.ends_with(&line))
        };
        self.job.eventually("a checkpoint", || fs::read_to_string(&output).is_ok_and(is_shown).then_some(()));
        let status = self.status(|_| true);
        self.feed(3);
        status
    }

    pub fn status(&self, is_so: impl Fn(&Value) -> bool) -> Value {
        await_status(&self.sandbox, &self.job, is_so)
    }

    /// Runs `drain` or `add` for the machine whose address ends in this number.
    pub fn steer(&self, verb: &str, host: u8) -> Finished {
        self.sandbox.run(&format!("{verb} --name {} 127.0.0.{host}", self.sandbox.job_name()))
    }

    /// Gives what the job has said.
    pub fn finish(mut self) -> String {
        self.feed(STEPS - self.lines);
        drop(self.input);
        let Finished { status, stderr, .. } = self.job.finish();
        assert_eq!(status.code(), Some(3), "{stderr}");
        self.sandbox.shell("diff -r native cluster").finish().success();
        stderr
    }
}

pub fn await_status(sandbox: &Sandbox, job: &Running, is_so: impl Fn(&Value) -> bool) -> Value {
    let is_whole = |status: &Value| {
        nodes(status).iter().all(|it| it["pid"].is_u64()) && status["nodes"][0]["workers"][0].is_u64()
    };
    job.eventually("the job's status", || sandbox.status().filter(|it| is_whole(it) && is_so(it)))
}

pub fn nodes(status: &Value) -> &[Value] {
    status["nodes"].as_array().unwrap()
}

/// The last numbers of the members' addresses, in order, each with its count of workers.
pub fn members(status: &Value) -> Vec<(u8, usize)> {
    let member = |node: &Value| {
        let host = node["host"].as_str().unwrap().rsplit('.').next().unwrap().parse().unwrap();
        (host, node["workers"].as_array().unwrap().len())
    };
    Vec::from_iter(std::collections::BTreeSet::from_iter(nodes(status).iter().map(member)))
}

/// The process of the warden whose machine's address ends in this number.
pub fn warden(status: &Value, host: u8) -> u32 {
    let node = nodes(status).iter().find(|it| it["host"] == format!("127.0.0.{host}")).unwrap();
    let facts = fs::read_to_string(format!("/proc/{}/status", node["pid"])).unwrap();
    facts.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap().parse().unwrap()
}

/// Kills them at one moment, as far as the others can tell.
pub fn kill(status: &Value, hosts: &[u8]) {
    let wardens = Vec::from_iter(hosts.iter().map(|&host| warden(status, host)));
    for sign in [Signal::STOP, Signal::KILL] {
        wardens.iter().for_each(|&warden| signal(warden, sign));
    }
}
