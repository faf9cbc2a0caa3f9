//! Other people's programs, as a distribution installs them. Each must give the bytes of its native run.

use lockclock_tests::{Sandbox, installed};

/// `command` may read `text`, which is 1.8 MB, and writes to standard output.
fn compare(command: &str) {
    if !installed(&[command.split(' ').next().unwrap()]) {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.shell(&format!("seq 270000 | rev > text; {command} > native; test -s native")).finish().success();
    for options in ["--nodes 3", "--nodes 2 --workers-per-node 3 --run-ahead"] {
        let script = format!("./lockclock run {options} -- {command} > job; cmp native job");
        sandbox.shell(&script).finish().success();
    }
}

#[test]
fn lbzip2() {
    compare("lbzip2 -n3 -1 < text");
}

/// It counts lines under one mutex and reads the count under another, which only the order of its stores makes safe.
#[test]
fn sort() {
    let job = "./lockclock run --nodes 4 --consistency release -- sort --parallel=4 text > job";
    let script = format!("seq 270000 | rev > text; export LC_ALL=C; {job} && sort text | cmp - job");
    Sandbox::new().shell(&script).finish().success();
}

#[test]
fn x264() {
    compare("x264 --threads 8 --quiet --demuxer raw --input-res 160x288 --frames 16 --muxer raw -o - text");
}

#[test]
fn xz() {
    compare("xz -T3 -1 --block-size=300K -c text");
}

#[test]
fn zstd() {
    compare("zstd -T3 -B512K -c text");
}
