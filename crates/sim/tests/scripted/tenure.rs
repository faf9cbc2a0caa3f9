//! In a job that outlives its workers, a node owns only the pages that it has marked as scratch, and its death takes no
//! saved write with it.

use crate::story::{Story, after};
use lockclock_memory::{Address, Stamp};
use lockclock_protocol::call::{Call, Refusal};
use lockclock_protocol::{Epoch, WorkerId};
use lockclock_sim::program::Patience;

/// Worker 1 marks a page and rewrites it. Tells whether its node has claimed it.
fn rewrite_alone(story: &mut Story, page: Address) -> bool {
    story.marks(1, page);
    rewrite(story, page)
}

fn rewrite(story: &mut Story, page: Address) -> bool {
    for _ in 0..8 {
        story.does(1, async move |t| t.set(page, t.get(page).await + 1).await);
        story.meet(&[0, 1]);
    }
    story.total(|it| it.pages_claimed) > 0
}

#[test]
pub fn a_long_section_keeps_its_page_from_staying_with_a_node() {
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
fn a_page_that_holds_a_saved_write_is_never_claimed() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[3, 0]);
    let (lock, beside) = (story.lock_at(&[0], page), after(page, 8));
    assert!(rewrite_alone(&mut story, page));
    story.writes(2, lock, beside, 7);
    rewrite(&mut story, page);
    story.crash(1);

    assert_eq!((story.reads(0, lock, beside), story.gets(0, page)), (7, 16));
}

#[test]
pub fn a_page_that_its_writer_has_not_marked_outlives_that_node() {
    for marker in [None, Some(2)] {
        let mut story = Story::new(4, 4);
        let page = story.page_at(&[3, 0]);
        if let Some(marker) = marker {
            story.marks(marker, page);
        }
        assert!(!rewrite(&mut story, page));
        story.crash(1);

        assert_eq!(story.gets(0, page), 8);
    }
}

#[test]
fn a_page_that_another_node_writes_too_goes_home() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[3, 0]);
    assert!(rewrite_alone(&mut story, page));
    assert_eq!(story.gets(2, page), 8);
    story.sets(2, after(page, 8), 7);
    story.meet(&[0, 2]);
    story.crash(2);

    assert_eq!((story.gets(0, page), story.gets(0, after(page, 8))), (8, 7));
}

#[test]
fn a_section_that_only_might_have_written_a_lost_page_is_saved() {
    let mut story = Story::new(4, 4);
    let (page, other) = (story.page_at(&[3, 0]), story.page_at(&[0, 3]));
    let lock = story.lock_at(&[0, 3], other);
    story.marks(1, page);
    // Worker 2 stores the value that is there, so its section has a copy of the page and changes nothing in it.
    story.does(2, async move |t| {
        t.lock(lock).await;
        t.set(after(page, 8), 0).await;
        t.set(other, 7).await;
    });
    assert!(rewrite(&mut story, page));
    story.crash(1);
    story.does(2, async move |t| t.unlock(lock).await);

    assert_eq!(story.reads(0, lock, other), 7);
}

#[test]
pub fn a_page_whose_reader_has_died_is_lent_as_it_is_now() {
    let mut story = Story::new(5, 5);
    let page = story.page_at(&[3, 0]);
    assert!(rewrite_alone(&mut story, page));
    assert_eq!(story.gets(2, page), 8);
    story.crash(2);
    story.until("it is repaired", |world| world.epoch() > Epoch::FIRST && world.is_healthy());
    rewrite(&mut story, page);

    assert_eq!(story.gets(0, page), 16);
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
