//! Which of its functions a marked C++ library keeps for itself.

use crate::{Family, Project, for_both_families, linkers};
use lockclock_tests::installed;

for_both_families!(a_program_replaces_a_librarys_weak_default_but_not_its_inline_copies);

/// The program's copies give other numbers than the library's, to show which ran.
const COPIES: &str = "#include <atomic>
    extern std::atomic<int> zero;
    inline int function() { return zero + OWNER; }
    template <class T> struct Class {
        T made;
        Class() : made(zero + OWNER) {}
        virtual T method() { return zero + OWNER; }
    };
    template struct Class<int>;";

const LIBRARY: &str = r#"#include <cstdio>
    std::atomic<int> zero;
    __attribute__((weak)) int hook() { return OWNER; }
    void report() {
        auto *object = new Class<int>;
        printf("%d %d %d %d\n", hook(), function(), object->made, object->method());
    }"#;

fn a_program_replaces_a_librarys_weak_default_but_not_its_inline_copies(project: &Project) {
    if !installed(&["c++"]) {
        return;
    }
    let main = "void report(); int hook() { return function(); } int main() { report(); }";
    project.write("library.cpp", &format!("#define OWNER 1\n{COPIES}\n{LIBRARY}"));
    project.write("program.cpp", &format!("#define OWNER 7\n{COPIES}\n{main}"));
    project.shell("lockclock c++ -c program.cpp").success();
    for flags in ["", "-flto"] {
        project
            .shell(&format!("lockclock c++ {flags} -fPIC -c library.cpp; ar rc all.a library.o"))
            .success();
        for &linker in linkers() {
            // lld cannot read GCC's intermediate code, and gold does not list clang's.
            if let ("-flto", Family::Gcc, "lld") | ("-flto", Family::Clang, "gold") =
                (flags, project.family, linker)
            {
                continue;
            }
            for input in ["library.o", "-u _Z6reportv all.a"] {
                let script = format!(
                    "lockclock c++ {flags} -fuse-ld={linker} -shared {input} -o library.so &&
                    lockclock c++ program.o ./library.so && ./a.out"
                );
                let ran = project.shell(&script);
                assert_eq!(ran.stdout, "7 1 1 1\n", "{script}: {}", ran.stderr);
            }
        }
    }
}
