//! Programs with shared libraries, on four nodes, each compared with a native run.

use lockclock_tests::{Running, Sandbox, has_libraries, installed};
use std::fs;
use std::process::Command;

/// Builds the two libraries with these flags, and a program with its own.
fn compare(program: &str, library_flags: &[&str], program_flags: &[&str]) {
    if !installed(&["c++"]) {
        return;
    }
    let sandbox = Sandbox::new();
    for (source, name, needs) in [("base.c", "libbase.so", "-lc"), ("tally.cpp", "libtally.so", "-lbase")] {
        let flags = [&["-shared", "-fPIC", "-Wl,-rpath,$ORIGIN", needs], library_flags].concat();
        let built = sandbox.compile(&format!("tests/programs/libraries/{source}"), &flags);
        fs::rename(built, sandbox.path(name)).unwrap();
    }
    let path = sandbox.compile(&format!("tests/programs/libraries/{program}"), program_flags);
    // The command adds its own folder to the loader's, so it must not lie beside the libraries.
    let folder = Sandbox::new();
    let output = |command: &mut Command| {
        sandbox.shell("mkdir -p brief").finish().success();
        Running::start(command).finish().success()
    };
    let mut job = folder.lockclock("run --nodes 4 --count-main --");
    job.arg(&path).current_dir(sandbox.path(""));
    assert_eq!(output(&mut job), output(&mut sandbox.command(&path)));
}

#[test]
fn the_globals_of_linked_libraries_are_shared() {
    compare("linked.c", &[], &["-ltally", "-lbase", "-Wl,-rpath,$ORIGIN"]);
}

#[test]
fn a_loaded_library_reaches_threads_that_cannot_see_its_file() {
    compare("loaded.c", &[], &["-ldl", "-Wl,-rpath,$ORIGIN/brief"]);
}

#[test]
fn so_does_one_from_an_older_linker() {
    let flags = ["-Wl,-z,norelro,-z,max-page-size=0x200000,-z,noseparate-code,--hash-style=sysv"];
    compare("loaded.c", &flags, &["-ldl", "-Wl,-rpath,$ORIGIN/brief"]);
}

#[test]
fn loading_a_changed_library_again_stops_the_job() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/libraries/base.c", &["-shared", "-fPIC"]);
    sandbox.compile("tests/programs/libraries/reloaded.c", &["-ldl"]);
    let complaint = sandbox.run("run -- ./reloaded").failure();
    assert!(complaint.contains("loaded twice") && complaint.contains("after it had changed"), "{complaint}");
}

/// `own_data`, and the library that it loads.
fn with_own_data() -> Sandbox {
    let sandbox = Sandbox::new();
    let library = sandbox.compile("tests/programs/libraries/own_data.c", &["-fopenmp", "-shared", "-fPIC"]);
    fs::rename(library, sandbox.path("libown_data.so")).unwrap();
    sandbox.compile("tests/programs/libraries/own_data.c", &["-fopenmp", "-ldl"]);
    sandbox
}

#[test]
fn a_loaded_librarys_thread_local_data_is_each_threads_own_and_stops_the_job_if_another_uses_it() {
    let sandbox = with_own_data();
    assert_eq!(sandbox.run("run -- ./own_data").success(), "10\n");
    let complaint = sandbox.run("run -- ./own_data copy").failure();
    assert!(complaint.contains("thread-local data"), "{complaint}");
}

#[test]
fn a_thread_that_jumps_into_a_library_that_it_has_not_loaded_can_be_profiled() {
    let sandbox = with_own_data();
    assert_eq!(sandbox.run("run --profile -- ./own_data").success(), "10\n");
}

#[test]
fn installed_libraries_share_their_globals_but_openblas_may_not_start_threads() {
    if !has_libraries(&["fftw3", "gsl", "openblas"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let flags = ["-lfftw3_threads", "-lfftw3", "-lgsl", "-lopenblas"];
    let path = sandbox.compile("tests/programs/libraries/installed.c", &flags);
    let native = Running::start(&mut sandbox.command(path)).finish().success();
    assert_eq!(sandbox.run("run --nodes 4 -- ./installed").success(), native);
    let complaint = sandbox.run("run --nodes 4 -- ./installed 2").failure();
    assert!(complaint.contains("do not call openblas_set_num_threads"), "{complaint}");
}

#[test]
fn the_threads_of_tbb_stop_the_job() {
    if installed(&["c++"]) && has_libraries(&["tbb"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/libraries/stealing.cpp", &["-ltbb"]);
        let complaint = sandbox.run("run -- ./stealing").failure();
        assert!(complaint.contains("had TBB start threads"), "{complaint}");
    }
}
