//! A lock's waiters, whose pages go stale while they wait.

use crate::story::{Story, after, write};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::call::{Call, Refusal};
use lockclock_protocol::{LockId, WorkerId};
use lockclock_sim::program::Patience;
use std::time::Duration;

const BLOCKS: u64 = 6;

/// Worker 0 holds a lock. Worker 1 has old copies of pages, each in a block of its own.
fn behind() -> (Story, LockId, Vec<Address>) {
    let mut story = Story::new(4, 4);
    let start = story.page_at(&[3]);
    let lock = story.lock_at(&[2], start);
    let pages: Vec<_> =
        (1..=BLOCKS).map(|block| after(start, block * BLOCK_PAGES * PAGE_SIZE as u64)).collect();
    for &page in &pages {
        story.does(1, async move |t| t.get(after(page, 64)).await);
    }
    story.does(0, async move |t| t.lock(lock).await);
    (story, lock, pages)
}

fn publish(story: &mut Story, pages: &[Address]) {
    for &page in pages {
        story.does(3, async move |t| t.set(page, 3).await);
    }
    story.does(3, async |t| t.just(Call::Publish).await);
}

fn has_any(story: &Story, pages: &[Address]) -> bool {
    pages.iter().any(|page| story.world.has_page(WorkerId(1), page.page()))
}

#[test]
fn a_waiter_has_no_stale_page_when_its_turn_comes() {
    let (mut story, lock, pages) = behind();
    let waiter = story.blocks(1, async move |t| t.lock(lock).await);
    publish(&mut story, &pages);
    assert!(has_any(&story, &pages));

    story.does(0, async move |t| t.unlock(lock).await);
    story.finishes(waiter);
    assert!(!has_any(&story, &pages));
    pages.into_iter().for_each(|page| assert_eq!(story.does(1, async move |t| t.get(page).await), 3));
}

#[test]
fn it_keeps_what_it_wrote_on_them_even_if_it_gives_up() {
    for gives_up in [false, true] {
        let (mut story, lock, pages) = behind();
        let (unlocked, locked) = (after(pages[0], 8), after(pages[1], 8));
        let outer = story.lock_at(&[0], pages[2]);
        let waiter = story.blocks(1, async move |t| {
            t.set(unlocked, 7).await;
            t.lock(outer).await;
            t.set(locked, 8).await;
            t.call(Call::Lock(lock), Patience::For(Duration::from_millis(300))).await
        });
        publish(&mut story, &pages);
        story.blocks(2, async move |t| write(&t, lock, lock.0, 1).await);
        assert!(!story.is_done(&waiter));
        if !gives_up {
            story.does(0, async move |t| t.unlock(lock).await);
        }
        assert_eq!(story.finishes(waiter).err(), gives_up.then_some(Refusal::TimedOut));

        assert_eq!([unlocked, locked].map(|at| story.does(1, async move |t| t.get(at).await)), [7, 8]);
        story.does(1, async move |t| t.unlock(outer).await);
        story.meet(&[1, 3]);
        story.crash(1);
        assert_eq!([unlocked, locked].map(|at| story.reads(3, outer, at)), [7, 8]);
    }
}
