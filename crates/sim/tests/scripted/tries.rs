//! Tries of a lock whose queue has places that nobody waits in any more.

use crate::story::{Errand, Story};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Outcome, Refusal};
use lockclock_sim::program::{Patience, Thread};
use std::time::Duration;

/// More machines than the home queues, so the last of them wait in the pool.
const MACHINES: u32 = 9;
/// Its node has never asked for the lock.
const OUTSIDER: u32 = MACHINES - 1;

async fn try_lock(t: Thread, lock: LockId) -> Outcome {
    t.call(Call::TryLock(lock), Patience::Endless).await
}

/// Worker 0 holds the lock, and a worker of every machine but the outsider's has waited for it and given up.
fn abandoned_queue() -> (Story, LockId) {
    let mut story = Story::new(MACHINES as u16, 2 * MACHINES);
    let lock = story.lock_at(&[2, 5], story.page_at(&[2]));
    story.does(0, async move |t| t.lock(lock).await);
    for worker in 1..OUTSIDER {
        let patience = Patience::For(Duration::from_millis(1));
        let outcome = story.does(worker, async move |t| t.call(Call::Lock(lock), patience).await);
        assert_eq!(outcome, Err(Refusal::TimedOut));
    }
    (story, lock)
}

fn starts_try(story: &mut Story, worker: u32, lock: LockId) -> Errand<Outcome> {
    story.starts(worker, async move |t| try_lock(t, lock).await)
}

fn tries(story: &mut Story, worker: u32, lock: LockId) -> Outcome {
    story.does(worker, async move |t| try_lock(t, lock).await)
}

#[test]
pub fn a_free_lock_is_taken_while_its_token_visits_those_who_gave_up() {
    for trier in 0..MACHINES {
        let (mut story, lock) = abandoned_queue();
        story.does(0, async move |t| t.unlock(lock).await);
        assert!(tries(&mut story, trier, lock).is_ok(), "worker {trier} was refused");
    }
}

#[test]
fn a_holder_ahead_of_those_who_gave_up_refuses_every_try() {
    let (mut story, lock) = abandoned_queue();
    for trier in 1..2 * MACHINES {
        assert_eq!(tries(&mut story, trier, lock), Err(Refusal::Busy));
    }
}

#[test]
fn a_try_does_not_wait_behind_a_worker_that_takes_up_an_abandoned_place() {
    for trier in [4, OUTSIDER - 1, OUTSIDER] {
        let (mut story, lock) = abandoned_queue();
        story.cut(0, 1);
        story.does(0, async move |t| t.unlock(lock).await);
        let attempt = story.blocks(trier, async move |t| try_lock(t, lock).await);
        let holder = story.blocks(3, async move |t| t.lock(lock).await);
        story.world.mend();
        story.finishes(holder);
        assert_eq!(story.finishes(attempt), Err(Refusal::Busy));
    }
}

#[test]
fn a_refusal_counts_only_for_the_tries_that_began_before_it() {
    for early in [4, OUTSIDER] {
        let (mut story, lock) = abandoned_queue();
        story.cut(0, early as u16);
        let refused = story.blocks(early, async move |t| try_lock(t, lock).await);
        story.does(0, async move |t| t.unlock(lock).await);
        let late = starts_try(&mut story, early + MACHINES, lock);
        story.world.mend();
        assert!(story.finishes(refused).is_ok() != story.finishes(late).is_ok());
    }
}

#[test]
fn a_try_outlives_the_node_that_the_token_is_on_its_way_to() {
    for trier in [4, OUTSIDER] {
        let (mut story, lock) = abandoned_queue();
        story.crash(3);
        story.does(0, async move |t| t.unlock(lock).await);
        assert!(tries(&mut story, trier, lock).is_ok());
    }
}
