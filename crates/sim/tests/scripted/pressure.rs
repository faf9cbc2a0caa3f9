//! Attempts at checkpoints that are hastened or cancelled, and copies that are given up, for want of memory or of time.

use crate::restarts::{pair, word};
use crate::story::barrier_of;
use lockclock_protocol::call::{Call, Question};
use lockclock_sim::program::{Task, Thread};
use lockclock_sim::{Tally, Twist, run_twisted};
use std::time::Duration;

/// Each thread writes a few new blocks in each round, and the other then reads them, so that they can be drafted.
fn hoarders(t: Thread, rest: Duration) -> Task {
    let fill = |own: u64| {
        async move |t: &Thread, round| {
            for block in 0..3 {
                t.set(word(64 * (2 * block + own) + round), round).await;
            }
            _ = t.ask(Question::Barrier(barrier_of(&[0, 1]))).await;
            for block in 0..3 {
                t.get(word(64 * (2 * block + 1 - own) + round)).await;
            }
            t.compute(rest).await;
        }
    };
    pair(t, fill(0), fill(1))
}

/// Each thread keeps writing new pages and some of its older ones, which it may clear, with no call in between.
fn rewriters(t: Thread) -> Task {
    let fill = |own: u64| {
        async move |t: &Thread, round: u64| {
            t.just(Call::Allocated(word(2048 * own).page()..word(2048 * (own + 1)).page())).await;
            for step in 0..12 {
                let (newest, older) = (12 * round + step, (7 * step + round) % (12 * round + step + 1));
                t.set(word(2048 * own + 8 * newest), 1 + round).await;
                t.set(word(2048 * own + 8 * older), step % 3).await;
                t.compute(Duration::from_millis(1 << (step % 6))).await;
            }
        }
    };
    pair(t, fill(0), fill(1))
}

fn run(seeds: u64, twist: Twist, program: fn(Thread) -> Task) -> Tally {
    (0..seeds).map(|seed| run_twisted(seed, Some(twist), program)).fold(Tally::default(), |a, b| a + b)
}

fn run_pressed(is_named: bool) {
    let tally = run(150, Twist::Pressed { is_named }, |t| hoarders(t, Duration::from_millis(100)));
    assert!(tally.finished > 0 && tally.restarts > 0 && tally.checkpoints > 0);
}

#[test]
pub fn a_crowded_machine_gives_up_an_attempt_and_then_its_second_copies() {
    run_pressed(true);
}

#[test]
pub fn or_its_checkpoint_if_the_job_has_named_no_mode() {
    run_pressed(false);
}

#[test]
pub fn pages_that_change_between_rounds_are_saved_again_and_a_full_machine_puts_nothing_off() {
    let tally = run(40, Twist::Rounds, rewriters);
    assert!(tally.finished > 0 && tally.restarts > 0 && tally.checkpoints > 0);
}

#[test]
pub fn a_job_whose_checkpoint_cannot_be_sent_stops_in_time_at_the_one_before() {
    assert_eq!(run(10, Twist::Stuck, |t| hoarders(t, Duration::from_secs(2))).finished, 10);
}
