//! A job of `tests/programs/stoppable.c` with `restart` and `--data`, beside a native run to compare it with.

use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, is_alive, signal};
use std::fs;

pub const NO_CHECKPOINTS: &str = "--checkpoint-every 1h";
pub const CHECKPOINTS: &str = "--checkpoint-every 100ms";

pub struct Stoppable {
    pub sandbox: Sandbox,
    arguments: String,
}

/// A process and all that descends from it, parents first.
pub fn family(pid: u32) -> Vec<u32> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String = tasks.flat_map(|task| fs::read_to_string(task.path().join("children"))).collect();
    [pid].into_iter().chain(lists.split_whitespace().flat_map(|it| family(it.parse().unwrap()))).collect()
}

/// Signals every process, as a scheduler does.
pub fn signal_all(job: &Running, which: Signal) {
    family(job.pid()).into_iter().for_each(|pid| signal(pid, which));
}

/// Kills every process so that none sees another die.
pub fn black_out(job: Running) {
    let mut stopped = Vec::new();
    while let Some(pid) = family(job.pid()).into_iter().find(|pid| !stopped.contains(pid)) {
        signal(pid, Signal::STOP);
        stopped.push(pid);
    }
    stopped.into_iter().rev().for_each(|pid| signal(pid, Signal::KILL));
    job.finish();
}

impl Stoppable {
    pub fn new(arguments: &str) -> Self {
        let this = Self { sandbox: Sandbox::new(), arguments: arguments.into() };
        this.sandbox.compile("tests/programs/stoppable.c", &[]);
        this.shell(&format!(
            "mkdir native cluster; touch go; cd native; ../stoppable {arguments} > output; rm ../go"
        ));
        this
    }

    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        self.sandbox.shell(script).finish().success()
    }

    /// The words that start it, in the folder `cluster`.
    pub fn command(&self, options: &str) -> String {
        let (name, arguments) = (self.sandbox.job_name(), &self.arguments);
        format!(
            "../lockclock run --name {name} --on-failure restart --failure-timeout 30s --data ../data {options} -- ../stoppable {arguments}"
        )
    }

    pub fn start(&self, options: &str) -> Running {
        self.sandbox.shell(&format!("cd cluster; exec {} >> output", self.command(options)))
    }

    #[track_caller]
    pub fn await_rest(&self, job: &Running) {
        eventually("the program to rest", || {
            (job.stderr().contains("resting") || !is_alive(job.pid())).then_some(())
        });
        assert!(job.stderr().contains("resting"), "{}", job.stderr());
    }

    /// Starts it, and waits until it rests half way.
    #[track_caller]
    pub fn start_and_rest(&self, options: &str) -> Running {
        let job = self.start(options);
        self.await_rest(&job);
        job
    }

    /// Waits for a checkpoint that is begun after this call, and whose output has been shown.
    pub fn await_checkpoint(&self) {
        let count = || self.sandbox.status()?["restart"]["checkpoints"].as_u64();
        let before = eventually("the job's status", count);
        eventually("checkpoints", || count().filter(|&count| count >= before + 3));
    }

    /// One that has been stopped half way by SIGTERM.
    pub fn stopped(arguments: &str) -> Self {
        let this = Self::new(arguments);
        let job = this.start_and_rest(NO_CHECKPOINTS);
        signal(job.pid(), Signal::TERM);
        assert_stopped_at(job.finish(), 1);
        this
    }

    /// Resumes it, to end as the native run did. Gives what it said.
    #[track_caller]
    pub fn assert_resumes(&self, options: &str) -> String {
        self.shell("touch go");
        let finished = self.start(&format!("--resume {options}")).finish();
        let said = finished.stderr.clone();
        finished.success();
        self.shell("diff -r native cluster");
        said
    }

    /// Runs it, to be refused with these words and with no change to its files or its folders.
    #[track_caller]
    pub fn assert_refused(&self, options: &str, words: &str) {
        let state =
            || self.shell("find cluster data | sort; find cluster data -type f | sort | xargs md5sum");
        let (before, said) = (state(), self.start(options).finish().failure());
        assert!(said.contains(words), "{said}");
        assert_eq!(state(), before);
    }
}

#[track_caller]
pub fn assert_stopped_at(finished: Finished, checkpoint: u32) {
    let advice = format!("stopped at checkpoint {checkpoint}; run the same command with --resume");
    assert!(finished.status.code() == Some(143) && finished.stderr.contains(&advice), "{finished:?}");
}
