//! `lockclock cc`, `c++` and `fc`. What they build is run natively here.

mod accesses;
mod binding;
mod tools;
mod verdicts;

use lockclock_marking::note;
use lockclock_tests::{Finished, Sandbox, installed, repository};
use std::fs;

#[derive(Clone, Copy, PartialEq)]
enum Family {
    Gcc,
    Clang,
}

/// A folder with the wrappers, the files of `tests/programs/compiler`, and `main.c`, which needs `part.c`.
struct Project {
    sandbox: Sandbox,
    family: Family,
}

impl Project {
    fn new(family: Family) -> Self {
        let sandbox = Sandbox::new();
        include_str!("../../../crates/cli/one-word.names").lines().for_each(|name| sandbox.install(name));
        for file in fs::read_dir(repository().join("tests/programs/compiler")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), sandbox.path("").join(file.file_name())).unwrap();
        }
        let project = Self { sandbox, family };
        project.write("main.c", "int part(void);\nint main(void) { return part() - 7; }");
        project.write("part.c", "static int word = 7;\nint part(void) { return __atomic_load_n(&word, 2); }");
        project
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.sandbox.path(name), format!("{text}\n")).unwrap();
    }

    /// Runs a script, in which `$PLAIN` is the C compiler that is wrapped.
    fn shell(&self, script: &str) -> Finished {
        let compilers = match self.family {
            Family::Gcc => "PLAIN=${LOCKCLOCK_CC:-cc}",
            Family::Clang => "PLAIN=clang LOCKCLOCK_CC=clang LOCKCLOCK_CXX=clang++",
        };
        self.sandbox.shell(&format!("export PATH=$PWD:$PATH {compilers}\n{script}")).finish()
    }

    /// The inputs that the verdict of a file lists, if it has one.
    fn unmarked(&self, name: &str) -> Option<Vec<String>> {
        let verdict = note::verdict(&*fs::read(self.sandbox.path(name)).unwrap())?;
        Some(verdict.into_iter().map(|part| part.input).collect())
    }

    /// Asserts that `script` builds an `a.out` that runs, and whose verdict lists just `unmarked`. Gives the compiler's remarks.
    #[track_caller]
    fn builds(&self, script: &str, unmarked: &[&str]) -> String {
        let built = self.shell(&format!("rm -f a.out\n{script}\n./a.out"));
        assert!(built.status.success(), "{script}: {}", built.stderr);
        assert_eq!(self.unmarked("a.out").expect(script), unmarked, "{script}");
        built.stderr
    }
}

fn linkers() -> &'static [&'static str] {
    if installed(&["ld.gold", "ld.lld"]) { &["bfd", "gold", "lld"] } else { &["bfd"] }
}

/// Makes each function of a [`Project`] a test for GCC, and another for clang.
macro_rules! for_both_families {
    ($($test:ident),* $(,)?) => {
        mod gcc {$(
            #[test]
            fn $test() {
                super::$test(&crate::Project::new(crate::Family::Gcc));
            }
        )*}
        mod clang {$(
            #[test]
            fn $test() {
                if lockclock_tests::installed(&["clang"]) {
                    super::$test(&crate::Project::new(crate::Family::Clang));
                }
            }
        )*}
    };
}
use for_both_families;
