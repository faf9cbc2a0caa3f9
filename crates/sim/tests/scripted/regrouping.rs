//! Machines that leave and come in good order, and more deaths than there are copies. The fleet checks on which machines each job ends.

use crate::restarts::{pair, word};
use lockclock_sim::program::{Task, Thread};
use lockclock_sim::{Fallback, Tally, Twist, run_twisted};
use std::time::Duration;

const SEEDS: u64 = 10;

/// It takes half a minute.
fn slow_writers(t: Thread) -> Task {
    let write = |own: u64| {
        async move |t: &Thread, round| {
            t.set(word(2 * round + own), round).await;
            t.compute(Duration::from_millis(1500)).await;
            t.get(word(round / 2 * 2 + own)).await;
        }
    };
    pair(t, write(0), write(1))
}

fn run(twist: Twist) -> Tally {
    (0..SEEDS).map(|seed| run_twisted(seed, Some(twist), slow_writers)).fold(Tally::default(), |a, b| a + b)
}

#[test]
pub fn a_drained_machine_leaves_at_once_and_no_work_is_lost() {
    let tally = run(Twist::Drain(1));
    assert_eq!((tally.finished, tally.restarts), (SEEDS, SEEDS));
}

#[test]
pub fn so_does_one_that_is_shut_down_in_a_job_with_disks() {
    let tally = run(Twist::Shutdown);
    assert_eq!((tally.finished, tally.restarts), (SEEDS, SEEDS));
}

#[test]
pub fn so_do_most_machines_though_they_have_every_copy_of_some_shares() {
    assert_eq!(run(Twist::Drain(3)).finished, SEEDS, "a job has not finished");
}

#[test]
pub fn a_machine_that_the_job_cannot_do_without_stays() {
    assert_eq!(run(Twist::Indispensable).finished, SEEDS, "a job has not finished");
}

#[test]
pub fn a_machine_that_comes_back_is_given_work() {
    assert_eq!(run(Twist::Return).finished, SEEDS);
}

#[test]
pub fn starved_machines_are_drained_if_they_are_a_minority() {
    assert_eq!([3, 2, 1].map(|count| run(Twist::Starved(count)).finished), [SEEDS; 3]);
}

#[test]
pub fn but_not_while_nobody_waits_for_them() {
    assert_eq!(run(Twist::StarvedAlone).finished, SEEDS);
}

#[test]
pub fn a_small_machine_that_runs_out_of_memory_leaves() {
    assert_eq!(run(Twist::Undersized).finished, SEEDS);
}

#[test]
pub fn a_job_that_loses_both_copies_goes_back_to_its_disks_or_its_start_if_it_can() {
    let finished = [Fallback::Disk, Fallback::Start].map(|it| run(Twist::DoubleLoss(it)).finished);
    assert_eq!(finished, [SEEDS; 2]);
    assert!(run(Twist::DoubleLoss(Fallback::None)).stopped > 0);
}
