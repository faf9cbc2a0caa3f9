//! Python programs on four nodes, each compared with a native run.

use lockclock_tests::{Running, Sandbox, installed, repository};
use std::process::Command;

/// Each run has a folder of its own, so that the job has to compile its kernels itself.
fn compare(python: &str, script: &str, arguments: &[&str]) {
    if !installed(&[python]) {
        return;
    }
    let start = |command: fn(&Sandbox) -> Command| {
        let sandbox = Sandbox::new();
        std::fs::copy(repository().join(script), sandbox.path("script.py")).unwrap();
        let mut command = command(&sandbox);
        command.args([python, "script.py"]).args(arguments).env("TMPDIR", sandbox.path(""));
        sandbox.install("lockclock-cc");
        command.env("CC", sandbox.path("lockclock-cc"));
        (Running::start(command.envs([("DEVITO_LANGUAGE", "openmp"), ("OMP_NUM_THREADS", "6")])), sandbox)
    };
    let (native, _folder) = start(|sandbox| sandbox.command("env"));
    let (job, _other_folder) = start(|sandbox| sandbox.lockclock("run --nodes 4 --"));
    let job = job.finish();
    assert!(!job.stderr.contains("strict"), "{}", job.stderr);
    assert_eq!(job.success(), native.finish().success());
}

fn devito() -> String {
    std::env::var("DEVITO_PYTHON").unwrap_or("a Python with Devito, named by DEVITO_PYTHON".into())
}

#[test]
fn pythons_own_threads_work() {
    compare("/usr/bin/python3", "tests/programs/python/threads.py", &[]);
}

#[test]
fn threads_share_the_locks_of_multiprocessing() {
    compare("/usr/bin/python3", "tests/programs/python/pool.py", &[]);
}

#[test]
fn a_child_runs_python_before_its_exec() {
    compare("/usr/bin/python3", "tests/programs/python/children.py", &[]);
}

#[test]
fn the_devito_example_draws_the_same_wave() {
    compare(&devito(), "examples/devito/shot.py", &["48", "80"]);
}

#[test]
fn numpy_and_devitos_kernels_take_turns_with_their_arrays() {
    compare(&devito(), "tests/programs/python/shots.py", &[]);
}
