//! Barriers whose team is all on one node. Workers 2 and 3 are on machine 1.

use crate::story::{Story, after, barrier_of};
use lockclock_memory::Address;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question, Refusal};
use lockclock_protocol::job::{Consistency, OnFailure, Regime};
use lockclock_sim::program::Patience;

/// Elsewhere any unlock that has written takes every team from its seat, for one meeting.
fn running_ahead() -> Story {
    Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.regime = Regime::RunAhead)
}

#[test]
fn a_team_keeps_its_seat_while_outsiders_unlocks_run_ahead() {
    let mut story = running_ahead();
    let (x, y) = (story.page_at(&[3]), story.page_at(&[0]));
    let lock = story.lock_at(&[0], y);
    story.seat(&[2, 3]);
    for step in 1..=100 {
        story.writes(4, lock, y, step);
        story.sets(2, x, step);
        story.meet_on_seat(&[2, 3]);
        assert_eq!(story.gets(3, x), step);
        story.meet_on_seat(&[2, 3]);
    }
    assert_eq!(story.total(|it| it.published_bytes), 0);
}

#[test]
pub fn a_member_that_has_used_a_lock_brings_its_team_what_was_saved_before() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        (setup.job.regime, setup.job.consistency) = (Regime::RunAhead, Consistency::Entry)
    });
    let (x, flag) = (story.page_at(&[3]), story.page_at(&[0]));
    let (first, second) = (story.lock_at(&[0], x), story.lock_at(&[2], x));
    story.seat(&[2, 3]);
    assert_eq!(story.gets(3, x), 0);
    story.writes(4, first, x, 5);
    story.writes(4, second, flag, 1);
    assert_eq!(story.reads(2, second, flag), 1);
    story.meet(&[2, 3]);

    assert_eq!(story.gets(3, x), 5);
    story.meet_on_seat(&[2, 3]);
}

/// Worker 2 writes a word under a lock, and then meets worker 3 on their seat. Worker 4 has an old copy.
fn seated_after_a_lock() -> (Story, Address) {
    let mut story = running_ahead();
    let x = story.page_at(&[3]);
    let lock = story.lock_at(&[0], x);
    story.seat(&[2, 3]);
    story.meet(&[3, 4]);
    assert_eq!((story.gets(3, x), story.gets(4, x)), (0, 0));
    let rounds = story.total(|it| it.rounds);
    for value in 1..=5 {
        story.writes(2, lock, x, value);
        story.meet_on_seat(&[2, 3]);
        assert_eq!(story.gets(3, x), value);
        story.meet_on_seat(&[2, 3]);
    }
    assert_eq!(story.total(|it| it.rounds), rounds);
    (story, x)
}

#[test]
pub fn what_a_member_wrote_under_a_lock_is_passed_on_by_another_ones_barrier() {
    let (mut story, x) = seated_after_a_lock();
    story.meet(&[3, 4]);

    assert_eq!(story.gets(4, x), 5);
}

#[test]
pub fn and_by_its_publication_after_a_failed_try() {
    let (mut story, x) = seated_after_a_lock();
    let held = story.lock_at(&[2], x);
    story.does(6, async move |t| t.lock(held).await);
    story.does(3, async move |t| {
        assert_eq!(t.call(Call::TryLock(held), Patience::Endless).await, Err(Refusal::Busy));
        t.just(Call::Publish).await;
    });
    story.does(4, async |t| t.just(Call::Alive(t.id)).await);

    assert_eq!(story.gets(4, x), 5);
}

#[test]
pub fn a_member_passes_on_what_another_barrier_has_shown_it() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[3]);
    story.seat(&[2, 3]);
    assert_eq!(story.gets(3, x), 0);
    story.sets(4, x, 5);
    story.meet(&[2, 4]);
    story.meet_on_seat(&[2, 3]);

    assert_eq!(story.gets(3, x), 5);
}

#[test]
fn a_seat_shows_the_saved_writes_of_a_worker_that_has_ended_died_or_waits_in_a_join() {
    for end in [Some(Question::Leave { value: 0 }), Some(Question::Join(WorkerId(2))), None] {
        let mut story = Story::in_pairs(OnFailure::Continue);
        let x = story.page_at(&[3]);
        let lock = story.lock_at(&[0], x);
        story.seat(&[2, 3]);
        assert_eq!(story.gets(3, x), 0);
        story.writes(4, lock, x, 5);
        match end {
            Some(question) => _ = story.starts(4, async move |t| t.just(Call::Ask(question)).await),
            None => story.world.kill(WorkerId(4)),
        }
        story.settle();
        story.meet(&[2, 3]);

        assert_eq!(story.gets(3, x), 5);
    }
}

#[test]
fn a_member_s_death_breaks_the_barrier_for_one_that_waits_on_the_seat() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[3, 0]);
    story.seat(&[2, 3]);
    story.sets(3, after(x, 8), 7);
    let waiter = story.blocks(3, async |t| t.ask(Question::Barrier(barrier_of(&[2, 3]))).await);
    story.world.kill(WorkerId(2));

    assert_eq!(story.finishes(waiter), Err(Refusal::OwnerDead));
    story.crash(1);
    assert_eq!(story.gets(4, after(x, 8)), 7, "a broken barrier still publishes");
}
