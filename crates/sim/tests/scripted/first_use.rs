//! The first use of pages: probes, and loans of pages that are still being filled. Workers 2 and 3 are on machine 1, and so on.

use crate::story::{Story, after, barrier_of};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Consistency, OnFailure};
use lockclock_sim::program::Thread;

/// Worker 2 has stored 1 to a blank page, which its machine now owns, and has not synchronised since.
fn with_an_unshown_page() -> (Story, Address) {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0, 4]);
    story.sets(2, x, 1);
    story.settle();
    assert!(story.total(|it| it.pages_claimed) > 0);
    (story, x)
}

#[test]
fn a_page_that_is_being_filled_is_lent_as_zeroes_and_its_stores_follow() {
    let (mut story, x) = with_an_unshown_page();
    assert_eq!(story.gets(4, x), 0);
    story.sets(4, after(x, 8), 2);
    story.meet(&[2, 4, 6]);
    for worker in [2, 4, 6] {
        assert_eq!([x, after(x, 8)].map(|at| story.gets(worker, at)), [1, 2]);
    }
}

#[test]
pub fn a_page_that_is_opened_again_is_lent_with_what_has_been_published() {
    let (mut story, x) = with_an_unshown_page();
    story.meet(&[2, 4]);
    story.sets(2, after(x, 8), 2);
    assert_eq!(story.gets(4, x), 1);
}

#[test]
pub fn a_page_that_is_being_filled_is_lent_with_what_another_writer_has_published() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0, 4]);
    // Both have the page from its home, and the claim of worker 4 comes second.
    let both = [(2, x), (4, after(x, 8))].map(|(worker, at)| (worker, at, story.gets(worker, at)));
    let stores = both.map(|(worker, at, _)| story.starts(worker, async move |t| t.set(at, 1).await));
    stores.into_iter().for_each(|store| story.finishes(store));
    story.meet(&[4, 6]);
    assert_eq!(story.gets(6, after(x, 8)), 1);
}

#[test]
fn a_probe_brings_no_page_that_has_been_written() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let page = |index: u64| after(Address(lockclock_protocol::job::SHARED_BASE.0), index * PAGE_SIZE as u64);
    (100..110).for_each(|index| story.sets(2, page(index), index));
    story.meet(&[2, 4]);
    let before = story.total(|it| it.pages_fetched);
    (0..8).for_each(|index| story.sets(4, page(index), 1));
    story.settle();
    assert!(story.total(|it| it.pages_fetched) > before + 200 && story.total(|it| it.pages_lent) == 0);
    assert_eq!(story.gets(4, page(105)), 105);
}

/// Worker 4 has borrowed a page whose first word is 1. Its owner has since published a second word, of which worker 4 has heard nothing.
fn with_a_stale_loan() -> (Story, Address) {
    let (mut story, x) = Story::with_a_loan();
    story.sets(2, after(x, 8), 2);
    story.meet(&[2, 6]);
    story.settle();
    (story, x)
}

#[test]
pub fn a_worker_stores_to_a_stale_loan_without_borrowing_it_again() {
    let (mut story, x) = with_a_stale_loan();
    let lent = story.total(|it| it.pages_lent);
    story.sets(4, after(x, 16), 3);
    assert_eq!((story.gets(4, x), story.total(|it| it.pages_lent)), (1, lent));
    story.meet(&[2, 4, 6]);
    for worker in [2, 4, 6] {
        assert_eq!([0, 8, 16].map(|offset| story.gets(worker, after(x, offset))), [1, 2, 3]);
    }
}

#[test]
pub fn but_not_once_it_has_synchronised() {
    let (mut story, x) = with_a_stale_loan();
    story.meet(&[4, 6]);
    story.sets(4, after(x, 16), 3);
    assert_eq!(story.gets(4, after(x, 8)), 2);
}

#[test]
pub fn a_store_that_overtakes_a_stale_writer_s_diff_is_no_race() {
    const TEAM: [u32; 3] = [2, 4, 6];
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        (setup.job.consistency, setup.job.limits.edge_pages) = (Consistency::Release, 0)
    });
    let x = story.page_at(&[0, 4]);
    // A race on fewer bytes would only be warned of.
    let (z, words) = (after(x, 8), [2, 3, 4, 5, 6, 7, 8, 9, 10, 11].map(|index| after(x, 8 * index)));
    let [earlier, later] = [1, 2].map(|byte| u64::from_ne_bytes([byte; 8]));
    let meet = async |t: &Thread| _ = t.ask(Question::Barrier(barrier_of(&TEAM))).await;
    // The page moves to machine 3, and machine 1 subscribes.
    for value in 1..=8 {
        story.sets(2, x, value);
        story.meet(&TEAM);
        story.sets(6, z, value);
        story.meet(&TEAM);
    }
    for outsider in [3, 5, 7] {
        story.blocks(outsider, async |t| t.ask(Question::Join(WorkerId(0))).await);
    }
    words.into_iter().for_each(|word| story.sets(4, word, earlier));
    story.settle();
    story.sets(2, x, 20);
    story.does(2, async |t| t.just(Call::Publish).await);
    story.cut(2, 3);
    let members = TEAM.map(|worker| {
        story.starts(worker, async move |t| {
            meet(&t).await;
            for word in words.into_iter().filter(|_| worker == 2) {
                t.set(word, later).await;
            }
            meet(&t).await;
        })
    });
    story.settle();
    story.world.mend();
    members.into_iter().for_each(|member| story.finishes(member));
    assert_eq!(story.gets(6, words[0]), later);
}
