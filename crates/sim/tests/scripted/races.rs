//! Races, most of which broke an early draft of the design.

use crate::story::{Story, after, barrier_of, read, write};
use lockclock_memory::Address;
use lockclock_protocol::call::{Answer, Call, Question};
use lockclock_protocol::job::Regime;
use lockclock_protocol::{ShardId, WorkerId};
use lockclock_sim::program::Thread;

#[test]
fn a_token_carries_a_release_that_its_maker_never_got_to_the_home() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[4]);
    let lock = story.lock_at(&[0, 4], x);
    story.does(1, async move |t| {
        t.lock(lock).await;
        t.set(x, 5).await;
    });
    let next = story.blocks(2, async move |t| t.lock(lock).await);
    story.cut(1, 0);
    story.blocks(1, async move |t| t.unlock(lock).await);
    assert!(story.is_done(&next), "the token goes straight to the next node");
    story.crash(1);

    assert_eq!(story.does(2, async move |t| t.get(x).await), 5);
    story.does(2, async move |t| t.unlock(lock).await);
    assert_eq!(story.reads(3, lock, x), 5);
}

#[test]
fn a_primary_dies_with_the_releaser_before_the_backup_has_the_release() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[4]);
    let lock = story.lock_at(&[0, 1], x);
    story.writes(0, lock, x, 4);
    story.cut(0, 1);
    story.blocks(0, async move |t| write(&t, lock, x, 5).await);
    let acquirer = story.starts(2, async move |t| read(&t, lock, x).await);
    let folder = story.starts(3, async move |t| {
        _ = t.ask(Question::Barrier(barrier_of(&[3]))).await;
        t.get(x).await
    });
    story.settle();
    story.crash(0);

    let (shown, written_back) = (story.finishes(acquirer), story.finishes(folder));
    let kept = story.reads(4, lock, x);
    assert_eq!(kept, shown, "what an acquirer saw and went on from is saved");
    assert!(written_back <= kept, "what was written back into the page is saved");
}

#[test]
pub fn a_release_waits_for_the_unsaved_one_that_its_maker_was_shown() {
    let mut story = Story::new(5, 7);
    let (x, y) = (story.page_at(&[4]), after(story.page_at(&[4]), 8));
    let (a, b) = (story.lock_at(&[0, 4], x), story.lock_at(&[2, 3], x));
    story.does(1, async move |t| {
        t.lock(a).await;
        t.set(x, 5).await;
    });
    story.blocks(6, async move |t| {
        t.lock(a).await;
        write(&t, b, y, t.get(x).await).await;
    });
    story.cut(1, 0);
    story.blocks(1, async move |t| t.unlock(a).await);
    let watcher = story.blocks(3, async move |t| read(&t, b, y).await);
    story.crash(1);

    assert_eq!(story.finishes(watcher), 0, "B must not show what was derived from a release that is lost");
    assert_eq!(story.reads(3, a, x), 0);
}

#[test]
fn a_nested_release_saves_whole_words() {
    let mut story = Story::new(4, 4);
    let (x, apart) = (story.page_at(&[0]), after(story.page_at(&[0]), 8));
    let (a, b) = (story.lock_at(&[2], x), story.lock_at(&[3], x));
    story.writes(0, a, x, 0x00ff);
    story.does(1, async move |t| {
        t.lock(a).await;
        t.set(x, 0x0100).await;
        t.set(apart, 7).await;
        write(&t, b, x, 0x0101).await;
    });
    story.world.kill(WorkerId(1));

    assert_eq!(story.reads(2, a, x), 0x0101);
    assert_eq!(story.reads(2, a, apart), 0, "what was written under the outer lock alone is discarded");
    assert_eq!(story.reads(3, b, x), 0x0101);
}

#[test]
fn a_write_back_does_not_restore_the_old_bytes_of_a_reused_block() {
    let mut story = Story::new(4, 4);
    let block = story.page_at(&[0]);
    let (lock, range) = (story.lock_at(&[3], block), block..after(block, 8));
    (1..=200).for_each(|value| story.writes(1, lock, block, value << 8));
    let freed = story.does(1, async |t| t.time());
    assert!(story.does(2, async |t| t.time()) < freed);
    story.does(2, async move |t| {
        t.just(Call::Rewrite { range, after: freed }).await;
        t.set(block, 0).await;
    });

    story.meet(&[0, 1, 2, 3]);
    (0..4).for_each(|worker| assert_eq!(story.does(worker, async move |t| t.get(block).await), 0));
}

#[test]
pub fn a_block_that_is_reused_within_a_section_keeps_the_bytes_that_equal_its_old_ones() {
    let mut story = Story::new(4, 4);
    let (block, elsewhere) = (story.page_at(&[0]), story.page_at(&[2]));
    let (lock, depot) = (story.lock_at(&[3], block), story.lock_at(&[2], elsewhere));
    story.does(1, async move |t| {
        t.lock(lock).await;
        t.set(block, 7).await;
        write(&t, depot, elsewhere, 1).await;
        t.just(Call::Rewrite { range: block..after(block, 8), after: t.time() }).await;
        t.set(block, 7).await;
        t.unlock(lock).await;
    });

    assert_eq!((story.gets(1, block), story.reads(2, lock, block)), (7, 7));
}

#[test]
fn a_lock_keeps_written_back_bytes_until_every_cache_has_had_its_notice() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[0, 4]);
    let lock = story.lock_at(&[3, 4], x);
    assert_eq!(story.does(2, async move |t| t.get(x).await), 0);
    story.writes(1, lock, x, 5);
    story.cut(0, 2);
    let write_back = story.blocks(1, async |t| t.just(Call::Publish).await);
    let acquirer = story.starts(2, async move |t| read(&t, lock, x).await);
    story.settle();
    story.world.mend();

    assert_eq!(story.finishes(acquirer), 5);
    story.finishes(write_back);
}

/// Worker 1 marks a page as scratch and rewrites it, so that its node owns it.
fn monopolise(story: &mut Story, page: Address) {
    story.marks(1, page);
    for value in 1..=6 {
        story.does(1, async move |t| t.set(page, value).await);
        story.meet(&[1, 2]);
    }
    assert_eq!(story.total(|it| it.pages_claimed), 1);
}

#[test]
fn a_new_page_home_knows_that_the_page_was_owned_by_a_dead_node() {
    let mut story = Story::new(4, 4);
    let page = story.page_at(&[1]);
    monopolise(&mut story, page);
    story.crash(1);

    let reader = story.starts(2, async move |t| t.get(page).await);
    assert!(story.stops().contains("page"));
    assert!(!story.is_done(&reader), "old data is never served");
}

#[test]
fn a_new_page_home_finds_the_living_owner_and_the_caches() {
    let mut story = Story::new(4, 3);
    let (page, cached) = (story.page_at(&[3]), after(story.page_at(&[3]), 4096));
    monopolise(&mut story, page);
    assert_eq!(story.does(2, async move |t| t.get(cached).await), 0);
    story.crash(3);

    story.does(0, async move |t| t.set(cached, 9).await);
    story.meet(&[0, 2]);
    assert_eq!(story.does(2, async move |t| (t.get(page).await, t.get(cached).await)), (6, 9));
}

#[test]
fn the_root_of_a_barrier_dies_having_answered_some_waiters() {
    let mut story = Story::new(5, 5);
    let root = story.chain_of(ShardId::REGISTRY)[0];
    let waiters: Vec<u32> = (0..5).filter(|&worker| worker != u32::from(root)).collect();
    let barrier = barrier_of(&waiters);
    let arrive = async move |t: Thread| t.ask(Question::Barrier(barrier)).await;
    let errands: Vec<_> = waiters.iter().map(|&worker| story.starts(worker, arrive)).collect();
    let rounds = |node: &lockclock_protocol::node::Node| node.engine().map(|engine| engine.counters().rounds);
    story.until("the round has begun", |world| world.nodes().all(|(_, node)| rounds(node) == Some(1)));
    story.cut(root, waiters[0] as u16);
    story.settle();
    assert!(!story.is_done(&errands[0]) && story.is_done(&errands[1]));
    story.crash(root);

    let outcomes: Vec<_> = errands.into_iter().map(|errand| story.finishes(errand)).collect();
    let count = |serial| outcomes.iter().filter(|&&outcome| outcome == Ok(Answer::Passed { serial })).count();
    assert_eq!((count(true), count(false)), (1, 3));
}

#[test]
fn a_team_sees_an_outsider_s_write_that_a_member_has_heard_of_through_another_lock() {
    // Where an unlock waits to be saved, it also waits for the coordinator, and every barrier then shows it.
    let mut story = Story::with(4, 4, |setup| (setup.job.regime, setup.mortal) = (Regime::RunAhead, false));
    let x = story.page_at(&[1]);
    let (lock, other) = (story.lock_at(&[2], x), story.lock_at(&[3], x));
    assert_eq!(story.does(1, async move |t| t.get(x).await), 0);
    (0..4).for_each(|_| story.meet(&[1]));
    story.cut(3, 0);
    story.writes(3, lock, x, 5);
    story.writes(3, other, after(x, 8), 1);
    let team = story.starts(1, async move |t| {
        assert_eq!(read(&t, other, after(x, 8)).await, 1);
        _ = t.ask(Question::Barrier(barrier_of(&[1]))).await;
        t.get(x).await
    });
    story.settle();
    story.world.mend();

    assert_eq!(story.finishes(team), 5);
}

#[test]
pub fn releases_that_are_saved_as_one_are_nested_if_any_of_them_is() {
    let mut story = Story::under_entry(5, 12);
    let (x, y) = (story.page_at(&[0]), after(story.page_at(&[0]), 8));
    let (outer, inner) = (story.lock_at(&[2], x), story.lock_at(&[3, 4], x));
    story.does(1, async move |t| t.lock(inner).await);
    story.blocks(6, async move |t| write(&t, inner, y, 2).await);
    let last = story.blocks(11, async move |t| {
        t.lock(outer).await;
        write(&t, inner, x, 3).await;
    });
    story.cut(4, 1);
    story.blocks(1, async move |t| {
        t.set(y, 1).await;
        t.unlock(inner).await;
    });
    story.world.mend();
    story.finishes(last);
    story.crash(1);

    assert_eq!(story.reads(2, outer, x), 3);
}
