//! Workers that synchronise through a token which their node has. Workers 2 and 3 are on machine 1.

use crate::story::{Story, after};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::call::{Answer, Atomic, Call, Operation};
use lockclock_protocol::job::{Consistency, OnFailure, Regime, SHARED_BASE};
use lockclock_sim::program::Patience;

fn running_ahead() -> Story {
    Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.regime = Regime::RunAhead)
}

/// Adds to a word, and gives what was there.
fn adds(story: &mut Story, worker: u32, address: Address, value: u128) -> u128 {
    makes(story, worker, address, Operation::Add(value))
}

fn makes(story: &mut Story, worker: u32, address: Address, operation: Operation) -> u128 {
    let call = Call::Atomic(Atomic::new(address, 8, operation));
    let outcome = story.does(worker, async move |t| t.call(call, Patience::Endless).await);
    let Ok(Answer::Found(found)) = outcome else { panic!("{worker} got {outcome:?}") };
    found
}

fn publishes(story: &mut Story, worker: u32) {
    story.does(worker, async |t| t.just(Call::Publish).await);
}

#[test]
pub fn a_worker_publishes_what_it_has_acquired_from_a_neighbour() {
    let mut story = running_ahead();
    let (x, flag) = (story.page_at(&[3]), story.page_at(&[0]));
    let lock = story.lock_at(&[0], story.page_at(&[4]));
    for round in 1..=4 {
        story.sets(2, x, round);
        adds(&mut story, 2, flag, 1);
        assert_eq!(makes(&mut story, 3, flag, Operation::Load), round.into());
        publishes(&mut story, 3);
        story.writes(4, lock, lock.0, round);
        assert_eq!(story.gets(4, x), round);
    }
}

#[test]
pub fn a_worker_that_acquires_from_a_neighbour_gives_up_its_stale_pages() {
    let mut story = running_ahead();
    let (x, flag) = (story.page_at(&[3]), story.page_at(&[0]));
    let lock = story.lock_at(&[0], story.page_at(&[4]));
    for round in 1..=4 {
        story.sets(4, x, round);
        publishes(&mut story, 4);
        story.writes(2, lock, lock.0, round);
        adds(&mut story, 2, flag, 1);
        assert_eq!(makes(&mut story, 3, flag, Operation::Load), round.into());
        assert_eq!(story.gets(3, x), round);
        story.meet_afresh(&[3, 4]);
    }
}

#[test]
pub fn a_workers_copies_are_refreshed_once_a_neighbour_has_a_permit_too() {
    let x = SHARED_BASE;
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        (setup.job.regime, setup.unshareable) = (Regime::RunAhead, vec![x.page()]);
    });
    for round in 1..=12 {
        let flag = after(x, round * BLOCK_PAGES * PAGE_SIZE as u64);
        adds(&mut story, 2, flag, 0);
        assert_eq!(story.gets(2, x), round - 1);
        adds(&mut story, 2, flag, 0);
        story.sets(3, x, round);
        adds(&mut story, 3, flag, 1);
        assert_eq!(makes(&mut story, 2, flag, Operation::Load), 1);
        assert_eq!(story.gets(2, x), round);
    }
}

#[test]
pub fn a_contended_word_that_was_set_under_a_lock_has_that_value() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        (setup.job.regime, setup.job.consistency) = (Regime::RunAhead, Consistency::Release);
    });
    let (contended, other) = (story.page_at(&[3]), story.page_at(&[0]));
    let (word, first, second) =
        (after(contended, 64), story.lock_at(&[0], other), story.lock_at(&[1], other));
    for worker in [2, 4, 2, 4] {
        adds(&mut story, worker, contended, 1);
    }
    assert!(story.total(|it| it.atomics_served) > 0);
    story.writes(8, first, word, 5);
    story.writes(8, second, other, 1);
    assert_eq!(story.reads(2, second, other), 1);
    assert_eq!(adds(&mut story, 2, word, 1), 5);
}
