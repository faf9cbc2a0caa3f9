//! Which of its functions a marked C++ library keeps for itself.

use crate::{Family, Project, for_both_families, linkers};
use lockclock_tests::installed;

for_both_families!(a_library_calls_its_own_inline_copies_but_shares_their_addresses_and_weak_defaults);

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
    int (*in_data)() = function;
    void report(int (*given)()) {
        auto *object = new Class<int>;
        printf("%d %d %d %d ", hook(), function(), object->made, object->method());
        printf("%s\n", given == function && given == in_data ? "one address" : "two addresses");
    }"#;

fn a_library_calls_its_own_inline_copies_but_shares_their_addresses_and_weak_defaults(project: &Project) {
    if !installed(&["c++"]) {
        return;
    }
    let main = "void report(int (*)()); int hook() { return function(); } int main() { report(function); }";
    project.write("library.cpp", &format!("#define OWNER 1\n{COPIES}\n{LIBRARY}"));
    project.write("program.cpp", &format!("#define OWNER 7\n{COPIES}\n{main}"));
    project.shell("lockclock c++ -c program.cpp").success();
    for flags in ["", "-flto", "-fno-plt -fcf-protection"] {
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
            let stubs = if linker == "lld" {
                "retpolineplt"
            } else if linker == "bfd" {
                "ibtplt"
            } else {
                "now"
            };
            for input in ["library.o", &format!("-s -z {stubs} -u _Z6reportPFivE all.a")] {
                let script = format!(
                    "lockclock c++ {flags} -fuse-ld={linker} -shared {input} -o library.so &&
                    lockclock c++ program.o ./library.so && ./a.out"
                );
                let ran = project.shell(&script);
                assert_eq!(ran.stdout, "7 1 1 1 one address\n", "{script}: {}", ran.stderr);
            }
        }
    }
}
