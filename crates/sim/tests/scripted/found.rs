//! Bugs that random seeds found. A seed's meaning changes with the protocol, so each is kept as a story.

use crate::overwrites::{HOLDER, STORER, handed_over};
use crate::story::{Story, TIMEOUT, after, barrier_of, read, write};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::call::{Call, Question, Refusal};
use lockclock_protocol::job::Consistency;
use lockclock_protocol::{Epoch, WorkerId};
use lockclock_sim::program::{Patience, Thread};
use std::time::Duration;

/// Every moment at which a message can arrive in the first `hops` of a still network.
fn moments(hops: u64) -> impl Iterator<Item = Duration> {
    (0..hops).map(|hop| Duration::from_micros(50 + 100 * hop))
}

#[test]
fn unlocked_bytes_that_an_inner_section_carries_do_not_save_the_outer_one() {
    let mut story = Story::new(4, 4);
    let x = story.page_at(&[0]);
    let (outer, inner) = (story.lock_at(&[2], x), story.lock_at(&[3], x));
    story.does(1, async move |t| {
        t.set(x, 1).await;
        t.lock(outer).await;
        t.set(x, 2).await;
        write(&t, inner, after(x, 64), 3).await;
    });
    story.world.kill(WorkerId(1));
    assert_ne!(story.reads(2, outer, x), 2);
}

#[test]
fn a_publication_inside_two_sections_saves_both_or_neither() {
    for moment in moments(8) {
        let mut story = Story::new(4, 4);
        let (x, y) = (story.page_at(&[0]), after(story.page_at(&[0]), 64));
        let (outer, inner) = (story.lock_at(&[2], x), story.lock_at(&[3], x));
        story.does(1, async move |t| {
            t.lock(outer).await;
            t.set(x, 1).await;
            t.lock(inner).await;
            t.set(y, 1).await;
        });
        story.starts(1, async |t| t.just(Call::Publish).await);
        story.world.run_for(moment);
        story.world.kill(WorkerId(1));
        assert_eq!(story.reads(2, outer, x), story.reads(2, inner, y));
    }
}

#[test]
fn a_page_whose_claim_was_cut_short_by_a_new_epoch_does_not_go_stale_for_ever() {
    for (rounds, moment) in (2..5).flat_map(|rounds| moments(10).map(move |moment| (rounds, moment))) {
        let mut story = Story::new(4, 3);
        let x = story.page_at(&[0, 3]);
        let rewrite = async move |t: Thread| {
            t.set(x, t.get(x).await + 1).await;
            _ = t.ask(Question::Barrier(barrier_of(&[1]))).await;
        };
        (0..rounds).for_each(|_| story.does(1, rewrite));
        let last = story.starts(1, rewrite);
        story.world.run_for(moment);
        story.crash(3);
        story.finishes(last);

        story.does(2, async move |t| t.set(after(x, 8), 7).await);
        story.meet(&[1, 2]);
        assert_eq!(story.does(1, async move |t| t.get(after(x, 8)).await), 7);
    }
}

#[test]
fn a_token_that_came_back_ahead_of_a_lost_release_waits_for_recovery() {
    let mut story = Story::with(7, 7, |setup| setup.job.copies = 3);
    let x = story.page_at(&[4]);
    let (a, b) = (story.lock_at(&[0], x), story.lock_at(&[3], x));
    story.does(5, async move |t| {
        t.lock(a).await;
        write(&t, b, x, 1).await;
    });
    story.blocks(6, async move |t| read(&t, a, x).await);
    story.cut(5, 0);
    story.blocks(5, async move |t| t.unlock(a).await);
    story.crash(5);
    story.crash(6);

    let reader = story.blocks(1, async move |t| read(&t, a, x).await);
    story.world.run_for(TIMEOUT * 9 / 10);
    story.cut(3, 4);
    story.until("the dead are dropped", |world| world.epoch() > Epoch::FIRST);
    story.settle();
    story.world.mend();
    assert_eq!(story.finishes(reader), 1, "what was saved through B is seen through A too");
}

#[test]
fn a_broken_barrier_waits_for_all_its_survivors_though_an_outsider_died_too() {
    let mut story = Story::new(5, 5);
    let (x, barrier) = (story.page_at(&[0]), barrier_of(&[0, 1, 2, 3]));
    story.meet(&[0, 1, 2, 3]);
    [3, 4].into_iter().for_each(|worker| story.world.kill(WorkerId(worker)));
    story.settle();
    let meet = async move |t: Thread| (t.ask(Question::Barrier(barrier)).await, t.get(x).await);
    let early = [0, 1].map(|worker| story.blocks(worker, meet));
    story.does(2, async move |t| t.set(x, 7).await);
    let last = story.starts(2, meet);
    for errand in early.into_iter().chain([last]) {
        assert_eq!(story.finishes(errand), (Err(Refusal::OwnerDead), 7));
    }
}

/// Found on real processes. The answer to the publication took back the copy, and the handler's byte was kept for later.
#[test]
fn a_handlers_store_just_before_a_section_does_not_overwrite_it() {
    let mut story = Story::with(4, 8, |setup| {
        (setup.job.consistency, setup.job.cache) = (Consistency::Release, Some(2 * PAGE_SIZE as u64));
        setup.job.limits.least_blocks = 1;
    });
    story.world.publish_eagerly(WorkerId(0));
    let (tally, other) = (story.page_at(&[1, 2]), story.page_at(&[3]));
    let lock = story.lock_at(&[1, 2], tally);
    (1..=8).for_each(|value| story.writes(0, lock, tally, value));
    story.sets(0, other, 1);
    story.cut(0, 3);
    let section = story.blocks(0, async move |t| write(&t, lock, tally, 10).await);
    story.world.store_in_handler(WorkerId(0), tally, 9);
    for chain in [[0, 1], [0, 2], [1, 0], [2, 0], [2, 1]] {
        story.gets(4, story.page_at(&chain));
    }

    story.world.mend();
    story.finishes(section);
    assert_eq!(story.reads(0, lock, tally), 10);
}

/// A worker that has overwritten held-back bytes ends each watched access by taking all its unlocked writes to the image.
#[test]
fn a_watched_load_waits_for_the_page_of_a_store_whose_copy_was_taken_back() {
    let (mut story, lock, item) = handed_over(false);
    let other = story.page_at(&[0, 4]);
    let own_lock = story.lock_at(&[0, 4], other);
    story.sets(STORER, item, 3);
    (1..=8).for_each(|value| story.writes(STORER, own_lock, other, value));
    story.sets(STORER, other, 9);
    story.does(0, async move |t| {
        t.set(after(other, 64), 1).await;
        t.just(Call::Publish).await;
    });
    story.does(STORER, async |t| t.call(Call::Alive(WorkerId(0)), Patience::Endless).await).unwrap();

    let began = story.world.now();
    assert_eq!(story.gets(STORER, after(item, 64)), 0);
    assert!(story.world.now() > began, "it had nothing to fetch");
    story.does(HOLDER, async move |t| t.unlock(lock).await);
    story.meet(&[0, HOLDER, STORER]);
    assert_eq!([item, other, after(other, 64)].map(|at| story.gets(0, at)), [3, 9, 1]);
}
