//! Marked code makes a call for every access by which it could synchronise. `spy.c` serves the calls.

use crate::{Family, Project, for_both_families, linkers};
use lockclock_tests::installed;

for_both_families!(
    atomics_fences_and_volatile_are_calls,
    so_they_are_in_cxx,
    volatile_stays_plain_when_asked,
    a_library_keeps_to_its_own_inline_functions,
);

/// The symbol that stands for the runtime is only preloaded, so that the linker does not see it.
const SPY: &str = "cc -O1 -shared -fPIC spy.c -o libspy.so
    echo 'void __lockclock_serves_atomics(void) {}' | cc -shared -xc - -o runtime.so";

#[track_caller]
fn is_seen(project: &Project, command: &str) {
    project.builds(
        &format!("lockclock {command} -L. -lspy -Wl,-rpath,$PWD; export LD_PRELOAD=./runtime.so"),
        &[],
    );
}

fn atomics_fences_and_volatile_are_calls(project: &Project) {
    project.shell(SPY).success();
    for flags in [
        "-O0 -g",
        "-O2 -fPIC -fstack-protector-all -fstack-clash-protection",
        "-O3 -march=native -mprefer-vector-width=512 -g",
        "-Os -fno-pie -no-pie -fno-asynchronous-unwind-tables",
        "-O2 -flto",
        "-O1 -mcmodel=large -fverbose-asm -save-temps -fno-omit-frame-pointer",
    ] {
        is_seen(project, &format!("cc {flags} accesses.c"));
    }
    project.shell("lockclock cc -fno-pie -c accesses.c").success();
    for linker in linkers() {
        is_seen(project, &format!("cc -no-pie -fuse-ld={linker} accesses.o"));
    }
}

/// The checks of `spy.c`'s counts are left out, and a call would crash.
#[test]
fn without_the_runtime_the_instructions_themselves_run() {
    let project = Project::new(Family::Gcc);
    project.write(
        "page.c",
        "static _Alignas(64) char page[4096]; void *remote = page; int last_came_through() { return 1; }",
    );
    let build = r"sed -E 's/\b(calls|last_order)\(\)( .= \w+)?/1/g' accesses.c > native.c
        lockclock cc -w -O2 -no-pie native.c page.c -Wl,--defsym=__atomic_load_4=0,--defsym=__atomic_fetch_add_8=0";
    project.builds(build, &[]);
}

fn so_they_are_in_cxx(project: &Project) {
    if installed(&["c++"]) {
        project.shell(SPY).success();
        is_seen(project, "c++ -O2 -g -x c++ accesses.c");
    }
}

#[test]
fn so_they_are_in_fortran() {
    if installed(&["gfortran"]) {
        let project = Project::new(Family::Gcc);
        project.shell(SPY).success();
        is_seen(&project, "fc -O0 -fopenmp flags.f90");
        is_seen(&project, "fc -O3 -fopenmp -flto flags.f90");
    }
}

fn volatile_stays_plain_when_asked(project: &Project) {
    project.write("flag.c", "volatile int flag; void set(void) { flag = 1; }");
    let calls = |flags| {
        project.shell(&format!("lockclock cc {flags} -S -o - flag.c")).success().contains("__atomic_store_4")
    };
    assert!(!calls("-fno-atomic-volatile"));
    assert!(calls("-fno-atomic-volatile -fatomic-volatile"));
}

fn a_library_keeps_to_its_own_inline_functions(project: &Project) {
    if !installed(&["c++"]) {
        return;
    }
    project.shell(&format!("{SPY}; c++ -shared -fPIC -DNAME=plain inline.cpp -o libplain.so")).success();
    for linker in linkers() {
        let marked =
            format!("lockclock c++ -fuse-ld={linker} -shared -fPIC -DNAME=marked inline.cpp -o libmarked.so");
        project.shell(&marked).success();
        assert_eq!(project.unmarked("libmarked.so"), Some(vec![]));
        is_seen(project, "c++ -DPROGRAM inline.cpp -L. -Wl,--no-as-needed -lplain -lmarked");
    }
}
