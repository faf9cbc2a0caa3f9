//! Unlocks that run ahead, locks that are biased to a worker, and tokens that are asked for on a guess.
//!
//! Workers 2 and 3 are on machine 1. A packet takes 100 µs, and nothing else takes any time.

use crate::story::{Story, after, read, write};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Call, Refusal};
use lockclock_protocol::job::{Consistency, OnFailure, Regime};
use lockclock_protocol::{LockId, Machine, WorkerId};
use lockclock_sim::program::Patience;
use std::time::Duration;

const ROUND_TRIP: Duration = Duration::from_micros(200);
const WHILE: Duration = Duration::from_millis(100);

/// Worker 2 has a bias on the lock, which guards the word at the address.
fn with_a_bias() -> (Story, LockId, Address) {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.regime = Regime::RunAhead);
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[2], x);
    (1..=5).for_each(|value| story.writes(2, lock, x, value));
    story.settle();
    (story, lock, x)
}

#[test]
fn sections_under_a_biased_lock_go_on_while_the_node_stands_still() {
    let (mut story, lock, x) = with_a_bias();
    story.world.pause(Machine(1), WHILE, false);
    let start = story.world.now();
    (6..=20).for_each(|value| story.writes(2, lock, x, value));

    assert_eq!(story.world.now(), start);
    assert_eq!(story.reads(4, lock, x), 20);
}

#[test]
fn a_bias_is_revoked_without_its_worker_s_help() {
    let (mut story, lock, x) = with_a_bias();
    story.world.pause_worker(WorkerId(2), 5 * WHILE);
    let start = story.world.now();

    assert_eq!(story.reads(3, lock, x), 5);
    assert!(story.world.now() - start < WHILE);
}

#[test]
fn a_try_fails_only_while_a_biased_lock_is_held() {
    let tries = |story: &mut Story, worker, lock| {
        story.does(worker, async move |t| t.call(Call::TryLock(lock), Patience::Endless).await)
    };
    for trier in [3, 4] {
        let (mut story, lock, _) = with_a_bias();
        assert!(tries(&mut story, trier, lock).is_ok());

        let (mut story, lock, _) = with_a_bias();
        story.does(2, async move |t| t.lock(lock).await);
        assert_eq!(tries(&mut story, trier, lock), Err(Refusal::Busy));
    }
}

#[test]
pub fn an_acquire_of_a_biased_lock_shows_what_has_been_published() {
    let (mut story, lock, _) = with_a_bias();
    let y = story.page_at(&[3]);
    (0..3).for_each(|_| assert_eq!(story.reads(2, lock, y), 0));
    story.sets(4, y, 7);
    story.does(4, async |t| t.just(Call::Publish).await);

    assert_eq!(story.reads(2, lock, y), 7);
}

#[test]
pub fn a_round_waits_for_a_posted_release_whose_page_has_yet_to_get_home() {
    let (mut story, lock, x) = with_a_bias();
    let y = story.page_at(&[3]);
    story.sets(2, y, 1);
    story.settle();
    story.writes(2, lock, x, 6);
    story.settle();
    story.world.pause(Machine(3), WHILE, true);
    story.writes(2, lock, y, 2);
    story.meet_with_round(&[0, 1]);

    assert_eq!(story.gets(0, y), 2);
}

/// The first release waits since too many locks have run ahead. That is over by the time that another node asks for the lock.
#[test]
fn a_lock_that_is_wanted_as_a_posted_release_is_committed_is_not_left_held() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        // Under `release` the wait for the other lock would be at the gate.
        setup.job.consistency = Consistency::Entry;
        (setup.job.regime, setup.job.limits.locks_ahead) = (Regime::RunAhead, 1)
    });
    let [x, y, owned] = [2, 3, 4].map(|machine| story.page_at(&[machine]));
    let (lock, other) = (story.lock_at(&[2], x), story.lock_at(&[3], y));
    story.sets(3, owned, 1);
    story.writes(3, other, y, 1);
    story.settle();
    (1..=20).for_each(|value| story.writes(2, lock, x, value));
    story.does(2, async |t| t.just(Call::Publish).await);
    story.does(2, async move |t| {
        t.lock(lock).await;
        t.set(x, 21).await
    });
    story.does(3, async move |t| {
        t.lock(other).await;
        t.set(y, 2).await
    });
    story.cut(1, 2);
    story.world.pause(Machine(3), WHILE, false);
    story.does(3, async move |t| t.unlock(other).await);
    story.does(2, async move |t| t.unlock(lock).await);
    story.world.collect(WorkerId(2));
    story.world.run_for(2 * WHILE);
    story.does(2, async move |t| {
        t.lock(lock).await;
        t.set(x, 22).await
    });
    // The node gives a page up, which freezes the bias. So its word will not count the next release.
    story.writes(3, other, owned, 2);
    story.world.collect(WorkerId(3));
    story.settle();
    let unlock = story.blocks(2, async move |t| t.unlock(lock).await);
    let reader = story.blocks(4, async move |t| read(&t, lock, x).await);
    story.world.mend();

    story.finishes(unlock);
    assert_eq!(story.finishes(reader), 22);
    assert_eq!(story.reads(2, lock, x), 22);
}

#[test]
pub fn a_write_back_waits_for_a_release_that_the_token_has_overtaken() {
    let (mut story, lock, x) = with_a_bias();
    story.cut(1, 2);
    story.writes(2, lock, x, 6);
    story.writes(6, lock, after(x, 8), 7);
    let publication = story.blocks(6, async |t| t.just(Call::Publish).await);
    story.world.mend();
    story.finishes(publication);

    assert_eq!([x, after(x, 8)].map(|at| story.gets(8, at)), [6, 7]);
}

#[test]
fn a_machine_that_dies_with_a_release_stops_the_job_before_its_lock_is_granted() {
    let (mut story, lock, x) = with_a_bias();
    story.writes(2, lock, x, 6);
    story.crash(1);
    let reader = story.starts(4, async move |t| t.lock(lock).await);

    assert!(story.stops().contains("rank 2"));
    assert!(!story.is_done(&reader));
}

#[test]
fn the_death_of_a_machine_without_workers_ends_the_job_too() {
    let mut story = Story::with(4, 2, |setup| setup.job.regime = Regime::RunAhead);
    assert!(story.view().chains.iter().all(|chain| chain.copies.len() == 1));
    story.crash(3);

    assert!(story.stops().contains("--on-failure restart"));
}

/// Eight rows of an array, each with sixteen locks of eight records. Four rows have the same locks.
#[test]
fn a_tile_of_a_thousand_sections_waits_for_few_round_trips() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.regime = Regime::RunAhead);
    let locks = story.page_at(&[2]);
    let start = story.world.now();
    story.does(2, async move |t| {
        for (row, record) in (0..8).flat_map(|row| (0..128).map(move |record| (row, record))) {
            let lock = LockId(after(locks, (row / 4 * 144 + record / 8) * 48));
            write(&t, lock, after(locks, (100 + row * 90) * PAGE_SIZE as u64 + record * 320), 1).await;
        }
    });

    let round_trips = (story.world.now() - start).div_duration_f32(ROUND_TRIP);
    assert!(round_trips <= 20.0, "{round_trips}");
}
