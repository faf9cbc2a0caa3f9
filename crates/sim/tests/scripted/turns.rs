//! The turns that one node's workers take with a busy lock.

use crate::story::{Errand, Story, write};
use lockclock_memory::Address;
use lockclock_protocol::job::{Consistency, Regime};
use lockclock_protocol::{LockId, WorkerId};
use lockclock_sim::Weather;
use std::ops::Range;
use std::time::Duration;

#[test]
fn an_unlock_returns_while_the_next_holder_keeps_the_lock() {
    let mut story = Story::new(3, 9);
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[2, 1], x);
    story.does(0, async move |t| t.lock(lock).await);
    let first = story.blocks(3, async move |t| write(&t, lock, x, 1).await);
    let holder = story.blocks(6, async move |t| t.lock(lock).await);
    let other_node = story.blocks(1, async move |t| write(&t, lock, x, 2).await);
    story.does(0, async move |t| t.unlock(lock).await);
    story.finishes(holder);
    story.finishes(first);
    assert!(!story.is_done(&other_node));

    story.crash(0);
    story.finishes(other_node);
    assert_eq!(story.reads(2, lock, x), 2);
}

#[test]
fn a_node_in_line_is_not_sent_bytes_that_its_token_will_overwrite() {
    let mut story = Story::with(4, 4, |setup| setup.mortal = false);
    let x = story.page_at(&[3]);
    let lock = story.lock_at(&[3, 1], x);
    story.writes(0, lock, x, 1);
    story.writes(1, lock, x, 2);
    story.settle();
    story.does(0, async move |t| t.lock(lock).await);

    let received = story.total(|counters| counters.received_bytes);
    let newcomer = story.blocks(2, async move |t| write(&t, lock, x, 4).await);
    assert_eq!(story.total(|counters| counters.received_bytes), received);
    story.does(0, async move |t| t.unlock(lock).await);
    story.finishes(newcomer);
    assert_eq!(story.reads(3, lock, x), 4);
}

/// Twelve workers wait on machine 0, and then four on machine 1. The token is at the first, whose worker 0 holds it.
/// The errand is the first waiter's on machine 1.
fn long_lines() -> (Story, LockId, Address, Errand<()>) {
    let mut story = Story::with(3, 17, |setup| {
        (setup.job.workers_per_node, setup.job.limits.turns_per_visit) = (13.try_into().unwrap(), 32)
    });
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[2, 1], x);
    story.does(0, async move |t| t.lock(lock).await);
    let mut waits =
        Vec::from_iter((1..17).map(|worker| story.blocks(worker, async move |t| t.lock(lock).await)));
    (story, lock, x, waits.remove(12))
}

/// Has the holders unlock one after another, each having counted itself.
fn take_turns(story: &mut Story, lock: LockId, x: Address, holders: Range<u32>) {
    for holder in holders {
        story.settle();
        story.does(holder, async move |t| {
            assert_eq!(t.get(x).await, u64::from(holder));
            t.set(x, u64::from(holder) + 1).await;
            t.unlock(lock).await
        });
    }
    story.settle();
}

#[test]
fn the_next_node_wakes_its_first_waiters_during_the_last_turns() {
    let (mut story, lock, x, _) = long_lines();
    let woken = |story: &Story| Vec::from_iter((13..17).filter(|&it| story.world.is_next(WorkerId(it))));
    take_turns(&mut story, lock, x, 0..3);
    assert_eq!(woken(&story), []);
    take_turns(&mut story, lock, x, 3..4);
    assert_eq!(woken(&story), [13, 14, 15]);
    take_turns(&mut story, lock, x, 4..13);
    assert_eq!(woken(&story), [14, 15, 16]);
    take_turns(&mut story, lock, x, 13..17);
}

#[test]
fn they_have_their_turns_though_the_node_that_said_so_dies() {
    let (mut story, lock, x, first) = long_lines();
    take_turns(&mut story, lock, x, 0..6);
    story.crash(0);
    story.finishes(first);
    assert_eq!(story.does(13, async move |t| t.get(x).await), 6);
}

#[test]
pub fn a_token_that_others_always_take_first_goes_home_and_costs_each_two_hops() {
    let mut story =
        Story::with(4, 4, |setup| (setup.job.consistency, setup.mortal) = (Consistency::Entry, false));
    let x = story.page_at(&[3]);
    let lock = story.lock_at(&[3], x);
    for turn in 0..60 {
        story.writes(turn % 3, lock, x, turn.into());
        story.settle();
    }
    let asked = story.world.now();
    story.does(0, async move |t| t.lock(lock).await);
    assert_eq!(story.world.now() - asked, 2 * Weather::STILL.latency, "it takes a hop more");
}

/// Six nodes of four workers take one lock over and over, with a `pause` between. Gives the sections and the hops of each visit.
fn visits(pause: Duration) -> (f64, f64) {
    const WORKERS: u32 = 24;
    let mut story = Story::with(7, WORKERS, |setup| {
        (setup.job.workers_per_node, setup.mortal) = (4.try_into().unwrap(), false);
        (setup.job.regime, setup.job.copies) = (Regime::RunAhead, 1);
    });
    let x = story.page_at(&[6]);
    let lock = story.lock_at(&[6], x);
    for worker in 0..WORKERS {
        story.starts(worker, async move |t| {
            for turn in 0..400 {
                write(&t, lock, x, turn).await;
                t.compute(pause).await;
            }
        });
    }
    let [(first, began), (last, ended)] = [60, 180].map(|tokens| {
        while story.total(|it| it.tokens) < tokens {
            story.world.run_for(Weather::STILL.latency / 2);
        }
        (story.total(|it| it.sections), story.world.now())
    });
    ((last - first) as f64 / 120.0, (ended - began).div_duration_f64(120 * Weather::STILL.latency))
}

#[test]
pub fn a_token_lingers_for_workers_that_come_straight_back() {
    let (turns, _) = visits(Weather::STILL.latency / 20);
    assert!(turns >= 30.0, "a visit has too few turns: {turns}");
}

#[test]
pub fn but_seldom_for_those_that_do_not() {
    let (turns, hops) = visits(Weather::STILL.latency * 3 / 2);
    assert!(hops < 1.15, "the token lingers in vain: {hops} hops for {turns} turns");
}
