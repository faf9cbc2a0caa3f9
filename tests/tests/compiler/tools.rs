//! The wrappers stand in for a compiler wherever build tools use one.

use crate::{Family, Project, for_both_families};
use lockclock_tests::installed;

for_both_families!(
    each_way_to_name_the_inputs_marks,
    what_builds_nothing_is_as_without_the_wrapper,
    errors_are_the_compilers_own,
    make_finds_the_header_and_rebuilds_nothing,
);

fn each_way_to_name_the_inputs_marks(project: &Project) {
    project.write("common.h", "#include <stdio.h>");
    for script in [
        "lockclock cc -std=c89 -pedantic -Wall -Wextra -Werror main.c part.c",
        "cat main.c part.c | lockclock-cc -pipe -x c -",
        "echo main.c part.c -o a.out > words; lockclock cc @words",
        "lockclock cc -S main.c part.c; lockclock cc -c -x assembler - -o part.o < part.s; lockclock cc main.s part.o",
        "lockclock cc common.h; lockclock cc -Werror=invalid-pch -include common.h main.c part.c",
        "lockclock cc -shared -fPIC part.c -o libpart.so; lockclock cc main.c ./libpart.so",
        "mkdir 'a, b'; cp lockclock lockclock-cc 'a, b'; ln -s a,*/lockclock-cc other; ./other -flto main.c part.c",
    ] {
        assert_eq!(project.builds(script, &[]), "", "{script}");
    }
    assert_eq!(project.unmarked("libpart.so"), Some(vec![]));
}

fn what_builds_nothing_is_as_without_the_wrapper(project: &Project) {
    for arguments in [
        "-dumpversion",
        "--version | tail -n +2",
        "-E main.c",
        "-M main.c",
        "-fsyntax-only main.c",
        "-dM -E -xc /dev/null",
        "main.c part.c -o /dev/null",
    ] {
        let said = |compiler| project.shell(&format!("{compiler} {arguments}")).success();
        assert_eq!(said("lockclock cc"), said("$PLAIN"), "{arguments}");
    }
    assert!(project.shell("lockclock cc -Wl,--version").success().starts_with("GNU ld"));
}

fn errors_are_the_compilers_own(project: &Project) {
    project.write("wrong.c", "int wrong = missing;");
    for (arguments, words) in
        [("-c wrong.c", "undeclared"), ("main.c", "undefined reference"), ("absent.c", "absent.c")]
    {
        let failed =
            project.shell(&format!("mkdir -p scratch; TMPDIR=$PWD/scratch lockclock cc {arguments} -o made"));
        assert_eq!(failed.status.code(), Some(1));
        assert!(failed.stderr.contains(words) && !failed.stderr.contains("lockclock:"), "{}", failed.stderr);
        assert_eq!(project.shell("find . -name made -o -path './scratch/*'").success(), "");
    }
}

fn make_finds_the_header_and_rebuilds_nothing(project: &Project) {
    if !installed(&["make"]) {
        return;
    }
    project.write("rank.c", "#include <lockclock.h>\nint main(void) { return lockclock_ranks() - 2; }");
    project.write("Makefile", "CFLAGS = -MD\nLDLIBS = -llockclock\nrank: rank.o\n-include rank.d");
    project.shell("make CC='lockclock cc'; make --question; lockclock run --ranks 2 -- ./rank").success();
    assert_eq!(project.unmarked("rank"), Some(vec![]));
}

#[test]
fn cmake_builds_a_program_of_three_languages() {
    if installed(&["cmake", "make", "c++", "gfortran"]) {
        let project = Project::new(Family::Gcc);
        project
            .shell("CC=lockclock-cc CXX=lockclock-c++ FC=lockclock-fc cmake -B out; cmake --build out")
            .success();
        assert_eq!(project.shell("out/mixed").success(), "3\n");
        assert_eq!(project.unmarked("out/mixed"), Some(vec![]));
        assert_eq!(project.unmarked("out/libtwo.so"), Some(vec![]));
    }
}

#[test]
fn the_named_compiler_may_have_arguments_or_be_the_wrapper_itself() {
    let project = Project::new(Family::Gcc);
    project.builds(
        "echo 'int main() { return ZERO; }' | LOCKCLOCK_CC='env cc -DZERO=\"1 - 1\"' lockclock cc -xc -",
        &[],
    );
    project.builds("LOCKCLOCK_CC=lockclock-cc lockclock cc main.c part.c", &[]);
    project.builds("ln -s lockclock-cc cc; cc main.c part.c", &[]);
    for (compiler, words) in
        [("gcc", "leads back to this wrapper"), ("absent", "LOCKCLOCK_CC"), ("perl", "neither GCC nor clang")]
    {
        let said = project
            .shell(&format!("ln -sf lockclock-cc gcc; LOCKCLOCK_CC={compiler} lockclock cc main.c"))
            .failure();
        assert!(said.contains(words), "{said}");
    }
}

#[test]
fn clangs_openmp_for_libgomp_is_refused() {
    if installed(&["clang"]) {
        let said = Project::new(Family::Clang).shell("lockclock cc -fopenmp=libgomp -c main.c").failure();
        assert!(said.contains("one thread would run"), "{said}");
    }
}
