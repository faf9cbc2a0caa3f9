//! Python jobs go back with the packages that they commonly use.

use super::*;
use lockclock_tests::{installed, python_with_packages, repository};

const PYTHON: &str = "/usr/bin/python3";

fn stage_for(script: &str) -> Sandbox {
    let (sandbox, programs) = (Sandbox::new(), repository().join("tests/programs/python"));
    fs::copy(programs.join(script), sandbox.path("script.py")).unwrap();
    fs::copy(programs.join("gate.py"), sandbox.path("gate.py")).unwrap();
    sandbox.install("lockclock-cc");
    sandbox
}

fn start(sandbox: &Sandbox, mut command: Command, python: &str, arguments: &str) -> Running {
    command.args([python, "-B", "script.py"]).args(arguments.split_whitespace());
    command.env("CC", sandbox.path("lockclock-cc")).env("TMPDIR", sandbox.path(""));
    command.envs([("DEVITO_LANGUAGE", "openmp"), ("OMP_NUM_THREADS", "4"), ("NUMBA_NUM_THREADS", "3")]);
    Running::start(command.env("OMP_WAIT_POLICY", "passive"))
}

/// Returns when the script is at its gate.
fn play(sandbox: Sandbox, options: &str, python: &str, arguments: &str) -> Play {
    let run = sandbox.lockclock(&format!("run --name {} {RESTART} {options} --", sandbox.job_name()));
    let job = start(&sandbox, run, python, arguments);
    await_words(&job, "at one");
    Play { job, sandbox }
}

#[test]
fn a_thread_pool_puts_off_no_checkpoint() {
    if installed(&[PYTHON]) {
        play(stage_for("pool.py"), "--checkpoint-every 1s", PYTHON, "")
            .go_back_to_a_checkpoint()
            .assert_right();
    }
}

#[test]
fn only_a_child_that_may_change_something_keeps_a_job_from_going_back() {
    for scene in ["asks", "prints", "touches", "prepares"].into_iter().filter(|_| installed(&[PYTHON])) {
        let play = play(stage_for("queries.py"), NEVER, PYTHON, scene);
        if scene == "asks" {
            play.go_back();
            play.assert_right();
        } else {
            play.assert_cannot_go_back("ran another program");
        }
    }
}

#[test]
fn the_thread_of_a_progress_bar_comes_back() {
    if let Some(python) = python_with_packages() {
        let play = play(stage_for("bar.py"), "--checkpoint-every 1s", &python, "").go_back_to_a_checkpoint();
        assert!(!play.job.stderr().contains("strict"), "{}", play.job.stderr());
        play.assert_right();
    }
}

#[test]
fn numbas_code_and_open_hdf5_and_netcdf_files_come_back() {
    if let Some(python) = python_with_packages() {
        play(stage_for("packages.py"), "--checkpoint-every 2s", &python, "")
            .go_back_to_a_checkpoint()
            .assert_right();
    }
}

#[test]
fn the_fwi_example_loses_mains_machine_and_gives_the_native_model() {
    const SIZE: &str = "--cells 48 32 32 --shots 1 --samples 8 --iterations 2";
    let Some(python) = python_with_packages() else { return };
    let (sandbox, invert) = (stage_for("gated_fwi.py"), format!("invert shots.sgy {SIZE}"));
    fs::copy(repository().join("examples/devito/fwi.py"), sandbox.path("fwi.py")).unwrap();
    let native =
        |arguments: &str| start(&sandbox, sandbox.command("env"), &python, arguments).finish().success();
    fs::write(sandbox.path("one"), "").unwrap();
    native(&format!("shoot shots.sgy {SIZE}"));
    let (output, model) = (native(&invert), fs::read(sandbox.path("model.h5")).unwrap());
    assert!(
        !output.contains("0.000000e+00") && !output.contains("nan"),
        "the wave must reach the lens: {output}"
    );
    ["one", "model.h5"].iter().for_each(|name| fs::remove_file(sandbox.path(name)).unwrap());

    let play = play(sandbox, "--nodes 4 --checkpoint-every 2s", &python, &invert);
    signal(warden(&await_checkpoint(&play.sandbox), 0), Signal::KILL);
    await_words(&play.job, "going back to checkpoint");
    play.open("one");
    let job = play.job.finish();
    assert!(job.stderr.contains("on 3 machines") && !job.stderr.contains("strict"), "{}", job.stderr);
    assert_eq!(job.success(), output);
    assert!(fs::read(play.sandbox.path("model.h5")).unwrap() == model);
}
