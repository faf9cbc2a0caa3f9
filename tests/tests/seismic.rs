//! What a seismic group runs from Python, with nothing set for lockclock's sake.

use lockclock_tests::{Finished, Running, Sandbox, Signal, installed, repository, signal};
use serde_json::Value;
use std::process::Command;

const JOB: &str = "run --nodes 3 --workers-per-node 2 --on-failure restart --report report";

fn python() -> Option<String> {
    let python =
        std::env::var("DEVITO_PYTHON").unwrap_or("a Python with Devito, named by DEVITO_PYTHON".into());
    installed(&[&python]).then_some(python)
}

/// Has a command run one of the repository's scripts, in six threads.
fn start(sandbox: &Sandbox, mut command: Command, python: &str, script: &str, arguments: &str) -> Running {
    std::fs::copy(repository().join(script), sandbox.path("script.py")).unwrap();
    Running::start(with_variables(
        sandbox,
        command.args([python, "script.py"]).args(arguments.split_whitespace()),
    ))
}

fn with_variables<'a>(sandbox: &Sandbox, command: &'a mut Command) -> &'a mut Command {
    let threads = [("OMP_NUM_THREADS", "6"), ("NUMBA_NUM_THREADS", "6"), ("OPENBLAS_NUM_THREADS", "1")];
    let others = [("DEVITO_LANGUAGE", "openmp"), ("OMP_WAIT_POLICY", "passive")];
    command.env("TMPDIR", sandbox.path("")).env_remove("CC").envs(threads).envs(others)
}

#[track_caller]
fn without_warning(job: Finished) -> String {
    assert!(!job.stderr.contains("strict") && !job.stderr.contains("data race"), "{job:?}");
    job.success()
}

fn count(sandbox: &Sandbox, name: &str) -> u64 {
    let report: Value = serde_json::from_slice(&std::fs::read(sandbox.path("report")).unwrap()).unwrap();
    report["counters"][name].as_u64().unwrap()
}

/// The native run comes first, and leaves its own kernels in Devito's cache.
#[test]
fn an_inversion_in_devito_loses_a_machine_and_gives_the_native_model() {
    const SCRIPT: &str = "examples/devito/fwi.py";
    const SIZE: &str = "--shape 96 32 32 --steps 64 --shots 1 --iterations 2";
    let Some(python) = python() else { return };
    let sandbox = Sandbox::new();
    sandbox.install_compiler();
    let native = start(&sandbox, sandbox.command("env"), &python, SCRIPT, SIZE).finish().success();

    std::fs::copy(repository().join("tests/programs/python/cued.py"), sandbox.path("cued.py")).unwrap();
    let options = format!("--failure-timeout 1h --checkpoint-every 2s --name {}", sandbox.job_name());
    let mut command =
        sandbox.lockclock(&format!("{JOB} {options} -- {python} cued.py {SIZE} --result job.h5"));
    let job = Running::start(with_variables(&sandbox, &mut command));
    let await_bar = |name: &str| job.eventually(name, || job.stderr().contains(name).then_some(()));
    // A compiler cannot be undone, so the job can go back only to a checkpoint that was begun after both kernels were built.
    await_bar("gradient 2");
    let checkpoints = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    let before = job.eventually("its status", checkpoints);
    job.eventually("a new checkpoint", || checkpoints().filter(|&count| count >= before + 2));
    let node = job.eventually("a node", || sandbox.status()?["nodes"][1]["pid"].as_u64());
    std::fs::write(sandbox.path("saved"), "").unwrap();
    await_bar("gradient 3");
    signal(node as u32, Signal::KILL);
    std::fs::write(sandbox.path("killed"), "").unwrap();
    let job = job.finish();
    assert!(job.stderr.contains("restart 1:"), "{job:?}");
    assert_eq!(without_warning(job), native);
    let read = |name| std::fs::read(sandbox.path(name)).unwrap();
    assert!(read("job.h5") == read("model.h5"));
}

#[test]
fn a_migration_in_numba_gives_the_native_image() {
    const SCRIPT: &str = "examples/numba/kirchhoff.py";
    let Some(python) = python() else { return };
    let (sandbox, other) = (Sandbox::new(), Sandbox::new());
    let native = start(&other, other.command("env"), &python, SCRIPT, "16 200");
    let job = start(&sandbox, sandbox.lockclock(&format!("{JOB} --")), &python, SCRIPT, "16 200");
    assert_eq!(without_warning(job.finish()), native.finish().success());
}

#[test]
fn numba_counts_references_rightly_in_each_layer_that_it_may_pick() {
    let Some(python) = python() else { return };
    for (asked, picked) in [("default", "omp"), ("workqueue", "workqueue")] {
        let sandbox = Sandbox::new();
        let mut command = sandbox.lockclock(&format!("{JOB} --"));
        command.env("NUMBA_THREADING_LAYER", asked);
        let job = start(&sandbox, command, &python, "tests/programs/python/compiled.py", "");
        assert_eq!(without_warning(job.finish()), format!("{picked} 6 7\n"));
        let sections = count(&sandbox, "sections");
        assert!(sections < 10_000, "{sections} sections for 60,000 temporary arrays");
    }
}
