//! In a job that outlives its workers, a node must not come to own a page that another may still write. Its death
//! would take a saved write with it.

use crate::story::{Story, after, barrier_of};
use lockclock_memory::{Address, Stamp};
use lockclock_protocol::call::{Call, Question, Refusal};
use lockclock_protocol::job::OnFailure;
use lockclock_protocol::{Epoch, WorkerId};
use lockclock_sim::program::Patience;

/// Worker 1 rewrites a page between barriers with worker 0, often enough for its node to claim it. Tells whether it has.
fn rewrite_alone(story: &mut Story, page: Address) -> bool {
    for _ in 0..8 {
        story.does(1, async move |t| t.set(page, t.get(page).await + 1).await);
        story.meet(&[0, 1]);
    }
    has_claimed(story)
}

fn has_claimed(story: &Story) -> bool {
    story.total(|it| it.pages_claimed) > 0
}

#[test]
fn a_long_section_keeps_its_page_from_staying_with_a_node() {
    // Worker 5 is on the same node as the page's rewriter.
    for (other, home_dies) in [(2, false), (5, false), (2, true)] {
        let mut story = Story::new(4, 6);
        let page = story.page_at(&[3, 0]);
        let (lock, beside) = (story.lock_at(&[0], page), after(page, 8));
        story.does(other, async move |t| {
            t.lock(lock).await;
            t.set(beside, 7).await;
        });
        if home_dies {
            story.crash(3);
            story.until("it is repaired", |world| world.epoch() > Epoch::FIRST && world.is_healthy());
        }
        rewrite_alone(&mut story, page);
        story.does(other, async move |t| t.unlock(lock).await);
        story.crash(1);

        assert_eq!(story.reads(0, lock, beside), 7);
    }
}

#[test]
fn so_do_unpublished_writes_to_a_copy_that_has_been_discarded() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[3, 0]);
    let (lock, beside) = (story.lock_at(&[0], after(page, 4096)), after(page, 8));
    story.does(2, async move |t| t.set(beside, 7).await);
    story.does(1, async move |t| t.set(page, 1).await);
    story.meet(&[0, 1]);
    story.reads(2, lock, lock.0);
    rewrite_alone(&mut story, page);
    story.crash(1);

    story.does(2, async |t| t.just(Call::Publish).await);
    assert_eq!(story.reads(0, lock, beside), 7);
}

#[test]
fn another_node_s_use_of_an_old_copy_starts_the_count_of_barriers_again() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[3, 0]);
    story.does(2, async move |t| t.get(page).await);
    assert!(!rewrite_alone(&mut story, page));
    story.does(2, async move |t| t.get(page).await);
    story.meet(&[2, 3]);
    story.does(1, async move |t| t.set(page, 99).await);
    story.meet(&[0, 1]);
    story.crash(1);

    assert_eq!(story.does(0, async move |t| t.get(page).await), 99);
}

#[test]
fn an_owned_page_outlives_the_worker_that_wrote_it() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[3, 0]);
    assert!(rewrite_alone(&mut story, page));
    story.world.kill(WorkerId(1));
    story.mourns(2, 1);

    assert_eq!(story.does(2, async move |t| t.get(page).await), 8);
}

#[test]
fn a_lost_page_refuses_reuse_and_still_stops_a_load() {
    let mut story = Story::new(4, 4);
    let before = story.page_at(&[3, 0]);
    let page = after(before, 4096);
    assert!(rewrite_alone(&mut story, page));
    story.crash(1);

    let reuse = Call::Rewrite { range: before..after(page, 8192), after: Stamp::ZERO };
    let outcome = story.does(2, async |t| t.call(reuse, Patience::Endless).await);
    assert_eq!(outcome, Err(Refusal::Lost(page.page())));
    story.starts(2, async move |t| t.get(page).await);
    assert!(story.stops().contains("kept its only copy"));
}

#[test]
fn a_page_is_claimed_once_its_other_user_has_let_go_of_it() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[3, 0]);
    story.does(2, async move |t| t.set(after(page, 8), 7).await);
    assert!(!rewrite_alone(&mut story, page));
    // The first barrier takes the page back, and the worker's next request shows that it has let go.
    (0..2).for_each(|_| story.meet(&[2, 3]));
    assert!(rewrite_alone(&mut story, page));
}

#[test]
fn a_page_that_is_rewritten_only_now_and_then_outlives_its_writer() {
    let rhythms: [(&[u64], bool); 5] = [
        (&[0, 4, 8], true),
        (&[0, 5, 10, 15, 20], false),
        (&[0, 1, 10, 11, 20, 21], false),
        (&[0, 10, 20, 21], false),
        (&[0, 10, 20, 21, 22], true),
    ];
    for (rewrites, is_steady) in rhythms {
        let mut story = Story::new(4, 4);
        let page = story.page_at(&[3, 0]);
        for barrier in 0..25 {
            if rewrites.contains(&barrier) {
                story.does(1, async move |t| t.set(page, barrier + 1).await);
            }
            story.meet(&[0, 1]);
        }
        assert_eq!(has_claimed(&story), is_steady, "{rewrites:?}");
        if !is_steady {
            story.crash(1);
            assert_eq!(story.does(2, async move |t| t.get(page).await), rewrites[rewrites.len() - 1] + 1);
        }
    }
}

#[test]
pub fn a_page_that_is_published_before_its_barrier_is_claimed_at_its_fourth_rewrite() {
    // The steps, the step before which another node reads the page, and whether each step also writes after it has published.
    for (steps, read, writes_again) in
        [(3, 0, false), (4, 0, false), (4, 0, true), (6, 4, false), (5, 4, true)]
    {
        let mut story = Story::new(4, 4);
        let page = story.page_at(&[3, 0]);
        story.meet(&[0, 1]);
        for step in 1..=steps {
            if step == read {
                story.gets(2, page);
            }
            story.sets(1, page, step);
            story.does(1, async |t| t.just(Call::Publish).await);
            if step == read {
                (0..2).for_each(|_| story.meet(&[2, 3]));
            }
            if step < steps {
                writes_again.then(|| story.sets(1, after(page, 8), step));
                story.meet(&[0, 1]);
            }
        }
        story.settle();
        assert_eq!(has_claimed(&story), (steps, read) == (4, 0), "{steps} steps, read before {read}");
        if !has_claimed(&story) {
            story.crash(1);
            assert_eq!(story.gets(2, page), steps);
        }
    }
}

#[test]
fn two_steps_of_two_neighbours_are_not_three_rewrites() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let page = story.page_at(&[3, 0]);
    let barrier = barrier_of(&[2, 3, 4]);
    for step in 1..=5 {
        // Before the third step another node reads the page, so only two steps count.
        if step == 3 {
            story.gets(4, page);
        }
        let mut errands = Vec::new();
        for worker in [4, 2, 3] {
            errands.push(story.starts(worker, async move |t| {
                if step != 3 && worker != 4 {
                    t.set(after(page, 8 * u64::from(worker)), step).await;
                }
                t.ask(Question::Barrier(barrier)).await
            }));
            story.settle();
        }
        errands.into_iter().for_each(|errand| assert!(story.finishes(errand).is_ok()));
    }
    story.crash(1);

    assert_eq!([16, 24].map(|offset| story.gets(6, after(page, offset))), [5, 5]);
}
