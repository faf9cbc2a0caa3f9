//! A library that is closed and loaded again begins anew just where it does natively.

use lockclock_tests::{Sandbox, installed};
use std::fs;

const SOURCE: &str = "tests/programs/libraries/lives.cc";

/// `h` is a helper of `a` and `b`. `u` uses it without being linked with it, and `o` has a thread-local object.
fn with_libraries() -> Sandbox {
    let sandbox = Sandbox::new();
    let linked = ["-DHELPER=h", "-lh", "-Wl,-rpath,$ORIGIN"];
    for (name, flags) in
        [("h", &[][..]), ("a", &linked), ("b", &linked), ("u", &["-DHELPER=h"]), ("o", &["-DOBJECT"])]
    {
        let library =
            sandbox.compile(SOURCE, &[&["-shared", "-fPIC", &format!("-DNAME={name}")], flags].concat());
        fs::rename(library, sandbox.path(&format!("lib{name}.so"))).unwrap();
    }
    sandbox.compile(SOURCE, &["-fopenmp", "-ldl"]);
    sandbox
}

#[test]
fn libraries_live_as_long_as_they_do_natively() {
    if !installed(&["c++"]) {
        return;
    }
    let sandbox = with_libraries();
    for (what, story) in [
        ("the thread-local data of a pool", "+h =h -h +h =h"),
        ("a helper goes with its plugin", "+a =a -a +a =a -a +b =b"),
        ("a helper stays for another plugin", "+a +b =a -a +a =a -a =b -b +h =h"),
        ("a helper that was opened first", "+h +a -h =a -a +a =a"),
        ("a global library", "gh =h -h gh =h -h"),
        ("a global library that another is bound to", "gh +u =u -h =u -u gh =h"),
        ("a global library in which a search has succeeded", "gh sh -h gh =h"),
        ("handlers for fork", "+h f -h f +h f"),
        ("thread-local objects that live", "+o =o -o +o =o"),
        ("thread-local objects that have been destroyed", "+o to -o +o to"),
    ] {
        let native = sandbox.shell(&format!("./lives {story}")).finish().success();
        assert_eq!(sandbox.run(&format!("run -- ./lives {story}")).success(), native, "{what}");
    }
}

#[test]
fn a_symbol_of_a_closed_global_library_stops_the_job() {
    if installed(&["c++"]) {
        let complaint = with_libraries().run("run -- ./lives gh -h sh").failure();
        assert!(complaint.contains("without RTLD_GLOBAL"), "{complaint}");
    }
}

#[test]
fn a_fortran_plugin_begins_anew_with_its_units_and_random_numbers() {
    if !installed(&["c++", "gfortran"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let library = sandbox.compile("tests/programs/libraries/counting_solver.f90", &["-shared", "-fPIC"]);
    fs::rename(library, sandbox.path("librenewed.so")).unwrap();
    sandbox.compile("tests/programs/libraries/renewed.c", &["-ldl"]);
    let native = sandbox.shell("./renewed fortran; cat solver.log").finish().success();
    let script = "rm solver.log; ./lockclock run -- ./renewed fortran; cat solver.log";
    assert_eq!(sandbox.shell(script).finish().success(), native);

    fs::rename(sandbox.path("librenewed.so"), sandbox.path("libshot.so")).unwrap();
    sandbox.compile(SOURCE, &["-fopenmp", "-ldl"]);
    let complaint = sandbox.run("run -- ./lives +shot tshot -shot +shot").failure();
    assert!(complaint.contains("-lgfortran"), "{complaint}");
}
