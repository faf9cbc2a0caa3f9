//! Races among workers that share an image, each of which broke a draft of that design.
//! Workers 2 and 3 are on machine 1, workers 4 and 5 on machine 2, and so on.

use crate::story::{Story, after, read, write};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::call::{Barrier, Call, Question, Refusal};
use lockclock_protocol::job::{Consistency, OnFailure};
use lockclock_protocol::{Limits, WorkerId};
use std::num::NonZeroU16;

const EITHER: [OnFailure; 2] = [OnFailure::Stop, OnFailure::Continue];

#[test]
pub fn what_a_seat_has_shown_is_published_before_a_lock_leaves_the_node() {
    for on_failure in EITHER {
        // Under `release` the mutex would pass those writes on by itself.
        let mut story = Story::in_pairs_with(on_failure, |setup| setup.job.consistency = Consistency::Entry);
        let (x, flag) = (story.page_at(&[3, 0]), story.page_at(&[0, 3]));
        let lock = story.lock_at(&[0, 3], flag);
        story.sets(2, x, 7);
        story.meet(&[2, 3, 4]);
        story.meet(&[2, 3]);
        assert_eq!((story.reads(4, lock, flag), story.gets(4, x)), (0, 7));
        story.sets(2, x, 1);
        if on_failure == OnFailure::Stop {
            story.meet_on_seat(&[2, 3])
        } else {
            story.meet(&[2, 3])
        }
        story.writes(3, lock, flag, 1);
        if on_failure == OnFailure::Continue {
            story.crash(1);
        }

        assert_eq!((story.reads(4, lock, flag), story.gets(4, x)), (1, 1));
    }
}

#[test]
pub fn no_part_of_an_unsaved_section_leaves_with_a_page() {
    for rewrites in [1, 8] {
        let mut story = Story::in_pairs(OnFailure::Continue);
        let pages = [story.page_at(&[3, 0]), story.page_at(&[2, 3])];
        let lock = story.lock_at(&[0, 3], story.page_at(&[4, 3]));
        if rewrites > 1 {
            pages.into_iter().for_each(|page| story.marks(3, page));
        }
        for value in 1..=rewrites {
            pages.into_iter().for_each(|page| story.sets(3, after(page, 8), value));
            story.meet(&[3, 6]);
        }
        assert_eq!(story.total(|it| it.pages_claimed) > 0, rewrites > 1);
        story.does(2, async move |t| {
            t.lock(lock).await;
            t.set(pages[0], 5).await;
            t.set(pages[1], 5).await;
        });
        story.cut(1, 0);
        story.blocks(2, async move |t| t.unlock(lock).await);
        story.sets(3, after(pages[0], 16), 9);
        story.does(3, async |t| t.just(Call::Publish).await);
        assert_eq!(story.gets(4, after(pages[0], 16)), 9);
        story.crash(1);

        assert_eq!(pages.map(|page| story.reads(4, lock, page)), [0, 0]);
    }
}

#[test]
pub fn halves_of_two_seated_teams_fill_the_barrier_that_they_share() {
    let mut story = Story::with(3, 8, |setup| setup.job.workers_per_node = NonZeroU16::new(4).unwrap());
    let (x, barrier) = (story.page_at(&[2]), Barrier::At { address: Address(8), count: 4, instance: 0 });
    for team in [[0, 1, 2, 3], [4, 5, 6, 7]] {
        (0..2).for_each(|_| story.meet_at(barrier, &team));
    }
    assert_eq!(story.world.tally().meetings, 2, "both teams are seated");

    for (team, value) in [([0, 1, 4, 5], 1), ([2, 3, 6, 0], 2), ([0, 1, 2, 3], 3), ([4, 1, 2, 3], 4)] {
        story.sets(team[3], x, value);
        story.meet_at(barrier, &team);
        assert_eq!(story.gets(team[0], x), value);
        story.meet(&[0, 1, 2, 3, 4, 5, 6, 7]);
    }
}

#[test]
pub fn a_late_write_back_does_not_bury_a_newer_unlocked_write() {
    for on_failure in EITHER {
        let mut story = Story::in_pairs(on_failure);
        let (x, y) = (story.page_at(&[3, 0]), after(story.page_at(&[3, 0]), 8));
        let (first, second) = (story.lock_at(&[0], x), story.lock_at(&[2], x));
        story.writes(4, first, x, 1);
        assert_eq!(story.reads(2, first, x), 1);
        story.sets(2, x, 2);
        story.writes(4, second, y, 7);
        story.does(4, async |t| t.just(Call::Publish).await);
        assert_eq!(story.reads(3, second, y), 7);

        assert_eq!(story.gets(2, x), 2);
        story.meet(&[2, 4]);
        assert_eq!(story.gets(4, x), 2);
    }
}

#[test]
pub fn an_eviction_leaves_a_page_to_the_neighbour_that_writes_it() {
    let mut story = Story::with(3, 6, |setup| {
        (setup.job.cache, setup.job.limits) = (Some(2 * PAGE_SIZE as u64), Limits::SHRUNK);
        setup.job.workers_per_node = NonZeroU16::new(2).unwrap();
    });
    let x = story.page_at(&[2]);
    story.sets(2, x, 1);
    (1..8).for_each(|block| _ = story.gets(3, after(x, block * BLOCK_PAGES * PAGE_SIZE as u64)));
    assert!(story.total(|it| it.blocks_evicted) > 0);
    story.sets(2, after(x, 8), 2);
    story.meet(&[2, 4]);

    assert_eq!((story.gets(4, x), story.gets(4, after(x, 8))), (1, 2));
}

#[test]
pub fn a_page_that_a_borrower_passes_on_is_dropped_if_its_owner_s_notice_overtakes_it() {
    let (mut story, x) = Story::with_a_loan();
    story.cut(2, 3);
    let early_reader = story.blocks(7, async move |t| t.get(after(x, 8)).await);
    story.sets(2, x, 2);
    story.meet(&[2, 6]);
    story.world.mend();
    story.finishes(early_reader);

    assert_eq!(story.gets(6, x), 2);
}

#[test]
fn a_borrower_whose_notice_is_on_its_way_serves_nobody() {
    let (mut story, x) = Story::with_a_loan();
    story.cut(1, 2);
    story.sets(2, x, 2);
    let publication = story.blocks(2, async |t| t.just(Call::Publish).await);
    assert_eq!(story.gets(6, x), 2);
    story.world.mend();
    story.finishes(publication);
}

#[test]
fn a_node_finishes_the_release_of_a_worker_that_is_killed_in_its_unlock() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let (x, y) = (story.page_at(&[3, 0]), story.page_at(&[2, 3]));
    let lock = story.lock_at(&[0, 3], x);
    story.does(2, async move |t| {
        t.lock(lock).await;
        t.set(x, 5).await;
        t.set(y, 5).await;
    });
    let neighbour = story.blocks(3, async move |t| (read(&t, lock, x).await, t.get(y).await));
    story.cut(1, 0);
    story.blocks(2, async move |t| t.unlock(lock).await);
    story.world.kill(WorkerId(2));
    story.settle();
    story.world.mend();

    assert_eq!(story.finishes(neighbour), (5, 5));
    story.crash(1);
    assert_eq!([x, y].map(|at| story.reads(4, lock, at)), [5, 5]);
}

#[test]
fn a_neighbour_never_sees_the_section_of_a_worker_that_is_killed_before_its_unlock() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[3, 0]);
    let lock = story.lock_at(&[0, 3], x);
    story.sets(2, after(x, 8), 1);
    story.does(2, async move |t| {
        t.lock(lock).await;
        t.set(x, 5).await;
    });
    assert_eq!(story.gets(3, x), 0);
    story.world.kill(WorkerId(2));

    assert_eq!([3, 4].map(|worker| story.reads(worker, lock, x)), [0, 0]);
}

#[test]
fn what_a_worker_wrote_before_its_last_barrier_outlives_its_death_at_the_next() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let (x, flag) = (story.page_at(&[3, 0]), story.page_at(&[0, 3]));
    let (lock, barrier) = (story.lock_at(&[0, 3], flag), crate::story::barrier_of(&[2, 3]));
    story.seat(&[2, 3]);
    assert_eq!(story.gets(4, x), 0);
    story.sets(2, x, 1);
    story.meet(&[2, 3]);
    story.blocks(2, async move |t| t.ask(Question::Barrier(barrier)).await);
    story.world.kill(WorkerId(2));
    story.settle();
    story.does(3, async move |t| write(&t, lock, flag, 1).await);

    assert_eq!((story.reads(4, lock, flag), story.gets(4, x)), (1, 1));
    assert_eq!(
        story.does(3, async move |t| t.ask(Question::Barrier(barrier)).await),
        Err(Refusal::OwnerDead)
    );
}
