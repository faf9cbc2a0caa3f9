//! A link is marked only if all the code that went into it is.

use crate::{Family, Project, for_both_families, linkers};
use lockclock_tests::installed;

for_both_families!(
    each_linker_names_an_unmarked_object_or_archive,
    link_time_optimisation_hides_no_unmarked_input,
    a_partial_link_hides_none,
    a_plain_link_has_no_verdict,
    assembly_that_may_synchronise_is_named,
    ordinary_cxx_is_marked,
);

fn each_linker_names_an_unmarked_object_or_archive(project: &Project) {
    let inputs = "mkdir 'plain (old)' thin
        lockclock cc -c main.c part.c
        $PLAIN -c part.c -o 'plain (old)/part.o'
        echo 'int unused(void) { return 0; }' | $PLAIN -c -xc - -o unused.o
        echo 'int table[] = {1};' | $PLAIN -c -xc - -o table.o
        ar rc libmixed.a unused.o part.o
        ar rc 'plain (old)/libplain.a' plain*/part.o
        ar qc libtwins.a plain*/part.o part.o; ranlib libtwins.a
        ar rcT thin/libmixed.a unused.o part.o
        ar rcT thin/libplain.a plain*/part.o";
    project.shell(inputs).success();
    for &linker in linkers() {
        let links = |inputs, unmarked: &[&str]| {
            project.builds(&format!("lockclock cc -fuse-ld={linker} main.o {inputs}"), unmarked);
        };
        links("part.o table.o -Wl,--gc-sections -s; strip a.out", &[]);
        links("part.o unused.o -Wl,--gc-sections -s; strip a.out", &["unused.o"]);
        links("-no-pie -L. -lmixed", &[]);
        links("-Wl,--whole-archive libmixed.a -Wl,--no-whole-archive", &["libmixed.a"]);
        links("plain*/libplain.a", &["libplain.a"]);
        links("libtwins.a", &["libtwins.a"]);
        links("thin/libmixed.a", &[]);
        links("thin/libplain.a", &[if linker == "bfd" { "part.o" } else { "libplain.a" }]);
    }
}

fn link_time_optimisation_hides_no_unmarked_input(project: &Project) {
    let inputs = "lockclock cc -O2 -flto -c main.c part.c; $PLAIN -O2 -flto -c part.c -o plain.o
        ar rc libpart.a part.o; ar rc libplain.a plain.o";
    project.shell(inputs).success();
    for &linker in linkers() {
        let link = format!("lockclock cc -O2 -flto -fuse-ld={linker} main.o");
        match (project.family, linker) {
            // lld cannot read GCC's intermediate code.
            (Family::Gcc, "lld") => {}
            (Family::Clang, "gold") => _ = project.builds(&format!("{link} plain.o"), &["the linker"]),
            _ => {
                project.builds(&format!("{link} libpart.a"), &[]);
                project.builds(&format!("{link} plain.o"), &["plain.o"]);
                project.builds(&format!("{link} libplain.a"), &["libplain.a"]);
            }
        }
    }
}

fn a_partial_link_hides_none(project: &Project) {
    project
        .shell("lockclock cc -c main.c part.c; $PLAIN -c part.c -o plain.o; strip -x plain.o -o bare.o")
        .success();
    project.shell("echo '.globl part; part: movl $7, %eax; ret' | as --noexecstack -o nameless.o").success();
    for (joining, unmarked) in [
        ("lockclock cc -r main.o part.o", &[][..]),
        ("lockclock cc -r main.o plain.o", &["plain.o"]),
        ("ld -r main.o plain.o", &["both.o"]),
        ("ld -r main.o bare.o", &["both.o"]),
        ("ld -r main.o part.o", &[]),
        ("ld -r main.o nameless.o", &["both.o"]),
        ("lockclock cc -r main.o -o first.o; ld -r first.o nameless.o", &["both.o"]),
    ] {
        project.builds(&format!("{joining} -o both.o; lockclock cc both.o"), unmarked);
    }
}

fn a_plain_link_has_no_verdict(project: &Project) {
    project.shell("lockclock cc -c main.c part.c; $PLAIN main.o part.o -latomic; ./a.out").success();
    assert_eq!(project.unmarked("a.out"), None);
}

#[test]
fn a_link_that_would_never_find_the_runtime_is_not_marked() {
    Project::new(Family::Gcc)
        .builds("lockclock cc -no-pie main.c part.c -Wl,-z,nodynamic-undefined-weak", &["a.out"]);
}

fn assembly_that_may_synchronise_is_named(project: &Project) {
    project.write("store.c", r#"void set(int *flag) { __asm__ volatile("movl $1, %0" : "=m"(*flag)); }"#);
    project.write("store.S", "#define ONE 1\n.globl set\nset: movl $(ONE), (%rdi)\nret");
    project.write("harmless.s", ".globl ticks\nticks: rdtsc\nret\n.data\n.long 5");
    project.write(
        "usual.c",
        r#"#include <cpuid.h>
        unsigned usual(unsigned *word) {
            unsigned a, b, c, d;
            __get_cpuid(1, &a, &b, &c, &d);
            __asm__ volatile("pause; lock; xaddl %0, %1" : "+r"(a), "+m"(*word) :: "memory");
            return a;
        }"#,
    );
    project.builds("lockclock cc -O2 main.c part.c usual.c harmless.s", &[]);
    for (source, flags) in [("store.c", ""), ("store.c", "-flto -rdynamic"), ("store.S", "-pipe")] {
        let said = project.builds(&format!("lockclock cc {flags} main.c part.c {source}"), &[source]);
        assert!(
            said.contains(&format!("lockclock: {source} is not marked, since it has assembly")),
            "{said}"
        );
    }
}

fn ordinary_cxx_is_marked(project: &Project) {
    if !installed(&["c++"]) {
        return;
    }
    let source = "#include <future>\n#include <iostream>
        int main() {
            auto zero = std::make_shared<int>();
            std::cout << std::async(std::launch::deferred, [=] { static std::string text; return text; }).get();
            try { throw *zero; } catch (int thrown) { return thrown; }
        }";
    project.write("usual.cpp", source);
    assert_eq!(project.builds("lockclock c++ -O2 -c usual.cpp; lockclock c++ -pthread usual.o", &[]), "");
    project.builds("lockclock c++ -pthread -static-libstdc++ -static-libgcc usual.o", &["libstdc++.a"]);
    project
        .builds("lockclock c++ -pthread -static usual.o", &["a.out", "libatomic.a", "libc.a", "libstdc++.a"]);
}
