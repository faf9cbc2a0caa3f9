//! A job runs on with the files that it began with, though they are built or installed again.

use super::Program;
use lockclock_tests::{Sandbox, eventually};
use std::fs;

/// Has `change` done between the two shots of `two_shots.c`, and gives what the job has said.
fn between_shots(sandbox: &Sandbox, options: &str, change: impl FnOnce(&Sandbox)) -> String {
    let job = sandbox.start(&format!("run --nodes 4 {options} -- ./two_shots"));
    eventually("the first shot", || job.stderr().contains("waiting").then_some(()));
    change(sandbox);
    fs::write(sandbox.path("go"), "").unwrap();
    let job = job.finish();
    let said = job.stderr.clone();
    assert_eq!(job.success(), "total 6\n");
    said
}

fn program() -> Program {
    Program::with_flags("two_shots.c", &["-DSCALE=1"])
}

#[test]
fn new_threads_run_the_program_that_main_runs() {
    for options in ["", "--on-failure restart"] {
        between_shots(&program().sandbox, options, |sandbox| {
            sandbox.compile("tests/programs/threads/two_shots.c", &["-DSCALE=100"]);
        });
    }
}

#[test]
fn new_threads_have_the_libraries_that_main_has() {
    let build = |scale: u32, flags: &str| {
        format!(
            "echo 'int scale(void) {{ return {scale}; }}' | $CC -shared -fPIC -xc - -o lib/libscale.so {flags}"
        )
    };
    for (options, flags, change) in [
        ("", "-Wl,-soname,libscale.so", build(100, "")),
        ("--on-failure restart", "-Wl,--build-id=none", build(100, "")),
        ("", "", "rm -r lib".into()),
    ] {
        let sandbox = Sandbox::new();
        sandbox.shell(&format!("mkdir lib && {}", build(1, flags))).finish().success();
        let search = format!("-Wl,-L,{0},-rpath,{0}", sandbox.path("lib").display());
        sandbox.compile("tests/programs/threads/two_shots.c", &[&search, "-lscale"]);
        between_shots(&sandbox, options, |sandbox| _ = sandbox.shell(&change).finish().success());
    }
}

#[test]
fn a_program_that_has_been_removed_is_still_trusted() {
    let remove = |sandbox: &Sandbox| fs::remove_file(sandbox.path("two_shots")).unwrap();
    let said =
        between_shots(&Program::plain("two_shots.c", &["-DSCALE=1"]).sandbox, "--trust two_shots", remove);
    assert_eq!(said, "waiting\n");
}

#[test]
fn new_threads_have_the_lockclock_that_main_has() {
    let said = between_shots(&program().sandbox, "", |sandbox| {
        fs::remove_file(sandbox.path("liblockclock.so")).unwrap();
        fs::write(sandbox.path("liblockclock.so"), "another release").unwrap();
    });
    assert_eq!(said.contains("strict"), lockclock_tests::builds_are_plain(), "{said}");
}
