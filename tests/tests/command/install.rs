//! `make install`, and a first program built against what it installs.

use lockclock_tests::{Running, Sandbox, installed, repository};
use std::fs;
use std::process::Command;

#[test]
fn an_installed_copy_is_enough_to_build_and_run_a_program() {
    if !installed(&["make", "pkg-config"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let make = |goal: &str| {
        let places = [
            format!("PREFIX={}", sandbox.path("local").display()),
            format!("RELEASE={}", sandbox.path("").display()),
        ];
        Running::start(Command::new("make").args(["CARGO=true", goal]).args(places).current_dir(repository()))
            .finish()
            .success()
    };
    make("install");
    fs::copy(repository().join("tests/programs/counter.c"), sandbox.path("counter.c")).unwrap();
    let script = r#"rm lockclock liblockclock.so
        export PATH=$PWD/local/bin:$PATH PKG_CONFIG_PATH=$PWD/local/lib/pkgconfig
        cc counter.c $(pkg-config --cflags --libs lockclock)
        lockclock-cc counter.c -llockclock
        lockclock run --ranks 3 -- ./a.out 5
        mkdir own; cp -R local shared
        echo 'int speed = 0;' | lockclock-cc -x c -shared -o own/libmodel.so -
        echo 'int speed = 1;' | lockclock-cc -x c -shared -o shared/lib/libmodel.so -
        echo 'extern int speed; int main(void) { return speed; }' | lockclock-cc -x c - -Lown -lmodel -Wl,-rpath,$PWD/own,--enable-new-dtags
        shared/bin/lockclock run -- ./a.out
        shared/bin/lockclock run --ranks 2 -- ./a.out
        grep -q 'nodes.-per.-host' local/share/man/man1/lockclock-run.1
        source local/share/bash-completion/completions/lockclock
        COMP_WORDS=(lockclock r) COMP_CWORD=1; _lockclock lockclock r lockclock
        echo "${COMPREPLY[@]}""#;
    assert_eq!(sandbox.shell(script).finish().success(), "total 15\nrun\n");
    make("uninstall");
    assert_eq!(sandbox.shell("find local ! -type d").finish().success(), "");
}

#[test]
fn what_is_installed_is_what_has_just_been_built() {
    if !installed(&["make"]) {
        return;
    }
    let mut make = Command::new("make");
    make.args(["--silent", "CARGO=printenv CARGO_TARGET_DIR; true", "product"]).current_dir(repository());
    let built_in = Running::start(make.env("CARGO_TARGET_DIR", "/elsewhere")).finish().success();
    assert_eq!(built_in.trim_end(), repository().canonicalize().unwrap().join("target").to_str().unwrap());
}
