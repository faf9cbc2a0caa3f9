//! What a resumed job finds.

use crate::bank::{Bank, confirmed};

#[test]
fn every_saved_write_survives_the_death_of_all_and_the_harm_of_one_disk() {
    let bank = Bank::used();
    let harms = [
        "true",
        "rm -r data/node-0",
        "rm data/node-1/*",
        "rm -r data/node-2; mv old/node-2 data",
        "truncate -s 5000 data/node-0/*",
    ];
    for (ranks, harm) in (3..).zip(harms) {
        let job = bank.start(&format!("--resume --ranks {ranks}"), "work");
        bank.await_progress(&job);
        bank.shell("rm -rf old; cp -r data old || true");
        bank.await_progress(&job);
        let saved = confirmed(&bank.sandbox.black_out(job).stdout);
        bank.shell(harm);
        assert!(bank.count("") >= saved, "after {harm}");
    }
}

#[test]
fn one_command_serves_the_first_run_and_the_next() {
    let bank = Bank::new();
    for total in [30, 60] {
        bank.run("--resume=if-any --ranks 3", "work 10").success();
        assert_eq!(bank.count(""), total);
    }
    bank.shell("rm -r data/node-[01]");
    assert!(bank.run("--resume=if-any --ranks 3", "work 10").failure().contains("too few good disks"));
}

#[test]
fn an_unfinished_section_is_gone_and_its_lock_is_free() {
    let bank = Bank::used();
    let job = bank.start("--resume --ranks 3", "hold");
    job.await_output("holding");
    bank.sandbox.black_out(job);
    bank.run("--resume --ranks 4", "work 10").success();
    assert_eq!(bank.count(""), 100);
}

#[test]
fn the_disk_of_an_earlier_run_never_wins() {
    let bank = Bank::used();
    bank.shell("cp -r data old");
    for node in 0..3 {
        bank.run("--resume --ranks 2", "work 5").success();
        bank.shell(&format!("rm -r data/node-{node}; cp -r old/node-{node} data"));
        assert_eq!(bank.count(""), 70 + 10 * node);
    }
}

#[test]
fn a_machine_with_several_nodes_may_lose_them_all() {
    let (bank, shape) = (Bank::new(), "--nodes 4 --nodes-per-host 2");
    bank.run(&format!("{shape} --ranks 8"), "work 10").success();
    bank.shell("rm -r data/node-2 data/node-3");
    assert_eq!(bank.count(shape), 80);
    assert_eq!(bank.count(&format!("{shape} --copies 3")), 80);
}

#[test]
fn a_flipped_byte_is_reported_and_repaired() {
    let bank = Bank::used();
    for (round, thousandths) in [0, 1, 250, 500, 750, 999, 1000].into_iter().enumerate() {
        bank.flip(round % 3, thousandths);
        let job = bank.run("--resume --ranks 1", "show");
        assert!(job.stderr.contains(&format!("node {} is damaged", round % 3)), "{job:?}");
        assert_eq!(job.success(), "60\n");
    }
}

#[test]
fn a_page_that_stayed_with_a_rank_is_lost_unless_it_was_scratch() {
    let bank = Bank::used();
    for _ in 0..2 {
        assert_eq!(bank.run("--resume --ranks 2", "waves scratch").success(), "0\n0\n");
    }
    assert_eq!(bank.run("--resume --ranks 2", "waves region").success(), "0\n0\n");
    let job = bank.run("--resume --ranks 2", "waves region");
    assert!(job.stdout.is_empty() && job.failure().contains("lockclock_scratch"));
    assert_eq!(bank.count(""), 60);
}

#[test]
fn the_addresses_of_scratch_are_dealt_again_zeroed() {
    let sandbox = lockclock_tests::Sandbox::new();
    sandbox.compile_ranks("tests/programs/wavefields.c");
    for (run, megabytes) in (1..).zip([400, 400, 100, 399, 400, 7, 400]) {
        let options = "--ranks 1 --memory 1G --data data --resume=if-any";
        let finished = sandbox.run(&format!("run {options} -- ./wavefields {megabytes} result-{run}"));
        assert_eq!(finished.success(), format!("{run}\n"));
    }
}
