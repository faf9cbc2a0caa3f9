//! Has the linker give the command a build ID, by which nodes know that they are the same build, and puts the compiler
//! wrappers' one-word names beside it.

use std::path::PathBuf;
use std::{env, fs};

const SCRIPT: &str = "one-word.sh";

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,--build-id=sha1");
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rerun-if-changed={SCRIPT}");

    // Cargo allows no binary to be called `lockclock-c++`. `OUT_DIR` is `PROFILE/build/PACKAGE/out`.
    let profile = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it")).join("../../..");
    for name in include_str!("one-word.names").lines() {
        if let Err(error) = fs::copy(SCRIPT, profile.join(name)) {
            println!("cargo::warning=cannot put {name} beside the command: {error}");
        }
    }
}
