//! Disks while the job runs.

use crate::bank::{Bank, confirmed};
use lockclock_tests::{Running, Sandbox, eventually, is_alive};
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
    job.eventually("the node to give up", || job.stderr().contains(words).then_some(()));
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

#[test]
fn so_it_does_with_large_sections() {
    const LIMIT: u64 = (3 * 60 + 64) << 20;
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/large_image.c");
    let job = sandbox.start("run --ranks 1 --data data -- ./large_image");
    let size = |node| {
        let files = fs::read_dir(sandbox.path(&format!("data/node-{node}"))).into_iter().flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|it| it.len()).sum::<u64>()
    };
    eventually("the job to end", || {
        (0..3).map(size).for_each(|size| assert!(size <= LIMIT, "a folder has {} MB", size >> 20));
        (!is_alive(job.pid())).then_some(())
    });
    job.finish().success();
}
