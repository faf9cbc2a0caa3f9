//! Marked code makes a call for every access by which it could synchronise. `spy.c` serves the calls.

use crate::{Family, Project, for_both_families, linkers};
use lockclock_tests::installed;

for_both_families!(
    atomics_fences_and_volatile_are_calls,
    so_they_are_in_cxx,
    an_assignment_to_a_whole_volatile_object_is_seen,
    so_is_a_volatile_member_of_a_returned_object,
    volatile_stays_plain_when_asked,
    a_pause_is_no_access,
    a_response_file_may_ask_for_that,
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

#[test]
fn a_fortran_file_is_unknown_if_gfortran_hides_a_volatile_access() {
    if !installed(&["gfortran"]) {
        return;
    }
    let project = Project::new(Family::Gcc);
    let build = |flags: &str, body: &str| {
        let module = "module board; integer :: plain, near; integer, volatile :: flag, flags(500)
            integer, volatile, allocatable :: done(:); integer, volatile, pointer :: far
            type box; integer :: part; integer, allocatable :: parts(:); end type; type(box), volatile :: whole; end";
        project.write("tell.f90", &format!("{module}\nsubroutine tell(n); use board; {body}; end"));
        project.shell(&format!("lockclock fc {flags} -fopenmp -shared -fPIC tell.f90")).success();
        project.unmarked("a.out").unwrap()
    };
    for hidden in [
        "done(n) = 1",
        "far = 1",
        "volatile :: n; n = 1",
        "whole%parts(n) = 1",
        "volatile :: plain; plain = 1",
        "integer, volatile :: own(n); own(1) = 1",
        "character(4), volatile, save :: word; word = 'go'",
        "read *, n, flag",
        "read *, (flags(i), i = 1, n)",
        "namelist /all/ flag; read (*, nml=all)",
        "associate (mine => flags(n)); mine = 1; end associate",
        "integer, volatile :: own; call lend(own)\n!$omp parallel\nown = 1\n!$omp end parallel\ncontinue",
    ] {
        assert_eq!(build("-O2", hidden), ["tell.f90"], "{hidden}");
    }
    assert_eq!(build("-O2 -flto", "done(n) = 1"), ["tell.f90"]);
    assert!(build("-fno-atomic-volatile", "done(n) = 1").is_empty());
    assert!(
        build("-O0", "class(*) :: n; select type (n); type is (integer); print *, n; end select").is_empty()
    );
    let shown =
        "integer, volatile :: own; flags = 0; flags(n) = flag; whole%part = plain; call lend(flag, flags(n))
        !$omp parallel\nown = flag + near\n!$omp end parallel\nread *, plain; print *, flag";
    assert!(["-O0", "-O3 -g -fcheck=all"].iter().all(|flags| build(flags, shown).is_empty()));
}

#[test]
fn the_search_for_those_leaves_the_compilers_other_outputs_whole() {
    if installed(&["gfortran"]) {
        let project = Project::new(Family::Gcc);
        project.write("tell.f90", "subroutine announce; end");
        assert!(
            project
                .shell("lockclock fc -fstack-usage -c tell.f90; cat tell.su")
                .success()
                .contains("announce")
        );
    }
}

#[test]
fn a_hidden_volatile_is_found_if_another_file_has_declared_it() {
    if !installed(&["gfortran"]) {
        return;
    }
    let project = Project::new(Family::Gcc);
    project.write("board.f90", "module board; integer :: plain; character(4), volatile :: word; end");
    project.write("flags.inc", "character(4), volatile, save :: own");
    for (body, is_marked) in
        [("include 'flags.inc'\nown = 'go'", false), ("word = 'go'", false), ("plain = 1", true)]
    {
        project.write("tell.f90", &format!("subroutine tell\nuse board\n{body}\nend"));
        project.shell("gfortran -fsyntax-only board.f90; lockclock fc -shared -fPIC tell.f90").success();
        assert_eq!(project.unmarked("a.out").unwrap().is_empty(), is_marked, "{body}");
    }
}

fn an_assignment_to_a_whole_volatile_object_is_seen(project: &Project) {
    project.shell(SPY).success();
    for flags in ["-O0 -g", "-O2 -fPIC", "-Os", "-O2 -flto", "-O1 -mcmodel=large"] {
        is_seen(project, &format!("cc {flags} blocks.c"));
    }
}

#[test]
fn but_not_one_to_a_local_variable_that_is_not_lent() {
    let project = Project::new(Family::Gcc);
    for (body, has_call) in [
        ("volatile long own[64] = {0}; return own[i];", false),
        ("volatile char own[50000] = {0}; return own[i];", false),
        ("struct box own = box; return own.at[i];", false),
        ("volatile char own[500] = {0}; return lend(own);", true),
        ("static volatile struct box own; own = plain; return i;", true),
        ("box = plain; { struct box box = plain; box.at[i] = 1; return box.at[1]; }", true),
    ] {
        let head =
            "volatile struct box { char at[50000]; } box; struct box plain; int lend(volatile char *);";
        project.write("own.c", &format!("{head} int part(int i) {{ {body} }}"));
        let assembly = project.shell("lockclock cc -O2 -S -o - own.c").success();
        assert_eq!(assembly.contains("__atomic_store"), has_call, "{body}");
    }
}

fn so_is_a_volatile_member_of_a_returned_object(project: &Project) {
    if installed(&["c++"]) {
        project.shell(SPY).success();
        ["-O0", "-O2"]
            .iter()
            .for_each(|level| is_seen(project, &format!("c++ -std=c++17 {level} returned.cpp")));
    }
}

#[test]
fn a_link_does_not_overrule_a_file_whose_volatile_is_atomic() {
    let project = Project::new(Family::Gcc);
    project.write("flag.c", "volatile int flag; int part(void) { flag = 1; return 7; }");
    for (own, has_call) in [("-fatomic-volatile", true), ("-fno-atomic-volatile", false)] {
        let script = format!(
            "lockclock cc -flto -c main.c; lockclock cc -flto {own} -c flag.c
            lockclock cc -flto -fno-atomic-volatile main.o flag.o; nm -D a.out"
        );
        assert_eq!(project.shell(&script).success().contains("__atomic_store_4"), has_call);
        assert_eq!(project.unmarked("a.out"), Some(vec![]));
    }
}

fn a_response_file_may_ask_for_that(project: &Project) {
    project.write("flag.c", "TYPE flag; void set(void) { flag = sizeof WORD; }");
    project.write("outer", r#"'-DTYPE=volatile int' @inner -DWORD=\"a\ #b\""#);
    project.write("inner", "-O2\n-fno-atomic-volatile");
    let assembly = project.shell("lockclock cc @outer -S -o - flag.c").success();
    assert!(assembly.contains("$5, flag") && !assembly.contains("__atomic_store"), "{assembly}");
}

fn a_pause_is_no_access(project: &Project) {
    project.write(
        "pause.c",
        "void back_off(int *turns) { for (int i = 0; i < *turns; i++) __builtin_ia32_pause(); }",
    );
    let assembly = project.shell("lockclock cc -O2 -S -o - pause.c").success();
    assert!(!assembly.contains("__atomic_store"), "{assembly}");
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
