//! Disks while the job runs.

use crate::bank::{Bank, confirmed};
use lockclock_tests::{Running, eventually};
use std::fs;

const FORGIVING: &str = "--resume --on-failure continue --failure-timeout 2s --ranks 6";

/// Makes the disk of node 1 fail, and checks that the job goes on without it and has lost nothing.
#[track_caller]
fn assert_survives(harm: &str, words: &str) {
    let bank = Bank::used();
    let library = bank.sandbox.compile("tests/programs/full_disk.c", &["-shared", "-fPIC"]);
    let job = Running::start(bank.command(FORGIVING, "work").env("LD_PRELOAD", library));
    bank.await_progress(&job);
    bank.shell(harm);
    eventually("the node to give up", || job.stderr().contains(words).then_some(()));
    eventually("the job to be repaired", || {
        let status = bank.sandbox.status()?;
        (status["nodes"][1]["state"] == "down" && status["under_replicated"] == 0).then_some(())
    });
    bank.await_progress(&job);
    let saved = confirmed(&bank.sandbox.black_out(job).stdout);
    assert!(bank.count("") >= saved);
}

#[test]
fn a_full_disk_takes_its_node_out() {
    assert_survives("touch full", "cannot be written");
}

#[test]
fn a_folder_that_is_removed_takes_its_node_out() {
    assert_survives("rm -r data/node-1", "cannot be written");
}

#[test]
fn a_folder_stays_small_however_much_is_written() {
    const LIMIT: u64 = 64 << 20;
    let bank = Bank::used();
    bank.run("--resume --ranks 2", "churn").success();
    for node in 0..3 {
        let files = fs::read_dir(bank.sandbox.path(&format!("data/node-{node}"))).unwrap();
        assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() < LIMIT);
    }
    assert_eq!(bank.count(""), 60);
}
