//! Stores to a mapping reach its file before anything that another program could take as a sign.

use lockclock_tests::{Sandbox, Signal, signal};
use std::fs;

fn gives_store(sandbox: &Sandbox, arguments: &str) {
    let job = sandbox.start(&format!("run -- ./mapped_signs {arguments}"));
    job.eventually(arguments, || fs::read(sandbox.path("data")).ok()?.ends_with(b"x").then_some(()));
    signal(job.pid(), Signal::KILL);
    job.finish();
    fs::remove_file(sandbox.path("data")).unwrap();
}

#[test]
fn every_kind_of_sign_follows_the_stores() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/mapped_signs.c", &[]);
    for sign in ["print", "stream", "write", "name", "unlock", "close", "signal", "wait"] {
        ["4", "4096 thread"].into_iter().for_each(|rest| gives_store(&sandbox, &format!("{sign} {rest}")));
    }
}

#[test]
fn so_does_output_in_a_strict_job() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain("tests/programs/threads/mapped_signs.c", &[]);
    ["print 4", "print 4 thread"].into_iter().for_each(|arguments| gives_store(&sandbox, arguments));
}
