//! Machines with different numbers of cores, each with its own command under `taskset`.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};
use std::fs;

/// Starts a machine with each of these numbers of cores. All take theirs from the same four, so a computer with fewer gives none.
fn start(sandbox: &Sandbox, hosts: &str, cores: [usize; 4], rest: &str) -> Option<[Running; 4]> {
    let allowed = allowed_cores();
    sandbox.compile("tests/programs/openmp/own_cores.c", &["-fopenmp"]);
    let options = format!("--name {} --hosts {hosts} --key-file key", sandbox.job_name());
    let machine = |index: usize| {
        let own = allowed[..cores[index]].join(",");
        sandbox.shell(&format!("exec taskset -c {own} ./lockclock run {options} --host-index {index} {rest}"))
    };
    (std::thread::available_parallelism().unwrap().get() >= 4).then(|| [0, 1, 2, 3].map(machine))
}

fn assert_prints(cores: [usize; 4], options: &str, expected: &str) {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(4));
    let Some(machines) = start(&sandbox, &hosts, cores, &format!("{options} -- ./own_cores")) else { return };
    assert_eq!(machines.map(|it| it.finish().success()).concat(), expected, "{options}");
}

#[test]
fn each_machine_gets_a_thread_for_each_of_its_cores() {
    for mode in ["--on-failure stop", "--on-failure restart"] {
        assert_prints([4, 2, 1, 1], mode, "8 processors, 0 dissenters: 4 4 4 4 2 2 1 1\n");
        assert_prints([1, 1, 2, 4], mode, "8 processors, 0 dissenters: 1 1 2 2 4 4 4 4\n");
    }
}

#[test]
fn a_given_number_holds_for_all_and_leaves_the_count_alone() {
    assert_prints([4, 2, 1, 1], "--workers-per-node 2", "8 processors, 0 dissenters: 4 4 2 2 1 1 1 1\n");
}

/// Kills the second of machines with 1, 1, 2 and 4 cores, when there are so many checkpoints. Gives the output.
fn after_a_loss(checkpoint_every: &str, checkpoints: u64) -> Option<String> {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(4));
    fs::write(sandbox.path("hold"), "").unwrap();
    let rest = format!(
        "--on-failure restart --failure-timeout 10s --checkpoint-every {checkpoint_every} -- ./own_cores hold"
    );
    let [first, lost, third, fourth] = start(&sandbox, &hosts, [1, 1, 2, 4], &rest)?;
    eventually("the team", || first.stderr().contains("ready").then_some(()));
    let taken = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    // One may have been under way before the team began.
    let before = eventually("the status", taken);
    eventually("checkpoints", || taken().filter(|&now| now >= before + checkpoints));
    signal(lost.pid(), Signal::KILL);
    eventually("the restart", || first.stderr().contains("going back").then_some(()));
    fs::remove_file(sandbox.path("hold")).unwrap();
    Some([first, third, fourth].map(|it| it.finish().success()).concat())
}

#[test]
fn a_job_that_goes_back_to_its_start_counts_the_machines_that_are_left() {
    let Some(output) = after_a_loss("1h", 0) else { return };
    assert_eq!(output, "7 processors, 0 dissenters: 1 2 2 4 4 4 4\n");
}

#[test]
fn after_a_checkpoint_the_count_stays_and_a_lost_thread_joins_the_largest_machine() {
    let Some(output) = after_a_loss("200ms", 2) else { return };
    assert_eq!(output, "8 processors, 0 dissenters: 1 4 2 2 4 4 4 4\n");
}
