//! A job of `tests/programs/bank.c` with `--data`, and things to do to its folders.

use lockclock_tests::{Finished, Running, Sandbox, eventually};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

pub struct Bank {
    pub sandbox: Sandbox,
}

/// The greatest count that a job has printed, and so saved.
pub fn confirmed(stdout: &str) -> u64 {
    stdout.lines().filter_map(|line| line.parse().ok()).max().unwrap_or(0)
}

impl Bank {
    pub fn new() -> Self {
        let sandbox = Sandbox::new();
        sandbox.compile_ranks("tests/programs/bank.c");
        Self { sandbox }
    }

    /// One whose first job has counted to 60.
    pub fn used() -> Self {
        let bank = Self::new();
        bank.run("--ranks 3", "work 20").success();
        bank
    }

    pub fn command(&self, options: &str, task: &str) -> Command {
        let name = self.sandbox.job_name();
        self.sandbox.lockclock(&format!("run --name {name} --data data {options} -- ./bank {task}"))
    }

    pub fn start(&self, options: &str, task: &str) -> Running {
        Running::start(&mut self.command(options, task))
    }

    pub fn run(&self, options: &str, task: &str) -> Finished {
        self.start(options, task).finish()
    }

    /// Waits until a job has saved a good deal more than it has so far.
    pub fn await_progress(&self, job: &Running) {
        let lines = || job.stdout().lines().count();
        let before = lines();
        eventually("the count to go on", || (lines() > before + 200).then_some(()));
    }

    /// Resumes, checks all the data, and gives the count.
    #[track_caller]
    pub fn count(&self, options: &str) -> u64 {
        self.run(&format!("--resume --ranks 2 {options}"), "show").success().trim().parse().unwrap()
    }

    /// Runs a line of the shell in the sandbox, as the job's user.
    #[track_caller]
    pub fn shell(&self, line: &str) {
        Running::start(self.sandbox.command("sh").args(["-ec", line])).finish().success();
    }

    /// Every folder and file in the data, with its contents.
    pub fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let entries =
            |path: &PathBuf| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
        let folders: Vec<_> = entries(&self.sandbox.path("data")).collect();
        let all = folders.iter().flat_map(entries).chain(folders.clone());
        all.map(|path| (path.clone(), fs::read(path).unwrap_or_default())).collect()
    }

    /// Edits the last file of a node's log.
    pub fn edit(&self, node: usize, edit: impl FnOnce(&mut Vec<u8>)) {
        let folder = self.sandbox.path(&format!("data/node-{node}"));
        let path = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
    }

    /// Flips a bit so many thousandths of the way through a node's log, short of the mark at its end.
    pub fn flip(&self, node: usize, thousandths: usize) {
        self.edit(node, |bytes| {
            let last = bytes.iter().rposition(|&byte| byte != 0).unwrap() - 24;
            bytes[last * thousandths / 1000] ^= 0x10;
        });
    }
}
