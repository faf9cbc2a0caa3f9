//! A section is saved only by an unlock, in a job that outlives its workers. Whoever is handed its writes sooner waits.

use crate::story::{Story, after, barrier_of};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::{LockId, WorkerId};

/// Worker 1 has stored 42 in a section that is still open, and has then met worker 2, which had read the page before.
fn handed_over() -> (Story, LockId, Address) {
    let mut story = Story::new(5, 4);
    let item = story.page_at(&[3, 4]);
    let lock = story.lock_at(&[0, 4], after(item, 4096));
    assert_eq!(story.gets(2, item), 0);
    story.does(1, async move |t| {
        t.lock(lock).await;
        t.set(item, 42).await;
    });
    story.meet(&[1, 2]);
    (story, lock, item)
}

#[test]
pub fn a_reader_waits_for_the_unlock_but_not_for_a_neighbour() {
    let (mut story, lock, item) = handed_over();
    story.sets(2, after(item, 8), 7);
    assert_eq!(story.gets(2, after(item, 8)), 7);
    let read = story.blocks(2, async move |t| t.get(item).await);
    story.does(1, async move |t| t.unlock(lock).await);
    assert_eq!(story.finishes(read), 42);
}

#[test]
pub fn nobody_waits_for_them_once_their_page_is_freed() {
    let (mut story, lock, item) = handed_over();
    story.does(2, async move |t| t.just(Call::Discard(vec![item.page()..item.page().next()])).await);
    assert_eq!(story.gets(2, item), 0);
    story.does(1, async move |t| t.unlock(lock).await);
    assert_eq!(story.reads(3, lock, item), 0);
}

#[test]
fn a_barrier_does_not_let_half_a_section_outlive_its_holder() {
    for loses_machine in [false, true] {
        let (mut story, lock, item) = handed_over();
        let read = story.blocks(2, async move |t| t.get(item).await);
        if loses_machine {
            story.crash(1)
        } else {
            story.world.kill(WorkerId(1))
        }
        assert_eq!(story.finishes(read), 0);
        assert_eq!(story.reads(3, lock, item), 0);
    }
}

#[test]
pub fn a_reader_finds_what_was_saved_just_before_its_holder_died() {
    let (mut story, lock, item) = handed_over();
    let read = story.blocks(2, async move |t| t.get(item).await);
    let before = story.total(|counters| counters.sections);
    story.starts(1, async move |t| t.unlock(lock).await);
    story.until("the node has the release", |world| {
        world.nodes().filter_map(|(_, node)| node.engine()).map(|it| it.counters().sections).sum::<u64>()
            > before
    });
    story.world.kill(WorkerId(1));
    assert_eq!(story.finishes(read), 42);
}

#[test]
fn a_new_epoch_neither_frees_such_bytes_nor_keeps_them_for_ever() {
    let (mut story, lock, item) = handed_over();
    story.crash(3);
    story.mourns(0, 3);
    let read = story.blocks(2, async move |t| t.get(item).await);
    story.does(1, async move |t| t.unlock(lock).await);
    assert_eq!(story.finishes(read), 42);
}

#[test]
pub fn the_word_of_them_passes_through_a_seat() {
    let mut story = Story::in_pairs(lockclock_protocol::job::OnFailure::Continue);
    let item = story.page_at(&[3, 4]);
    let lock = story.lock_at(&[0, 4], after(item, 4096));
    assert_eq!(story.gets(3, item), 0);
    story.seat(&[2, 3]);
    story.does(0, async move |t| {
        t.lock(lock).await;
        t.set(item, 42).await;
        t.just(Call::Publish).await;
    });
    let arrival = story.starts(2, async move |t| t.ask(Question::Barrier(barrier_of(&[2, 3]))).await);
    let read = story.blocks(3, async move |t| {
        _ = t.ask(Question::Barrier(barrier_of(&[2, 3]))).await;
        t.get(item).await
    });
    assert!(story.finishes(arrival).is_ok());
    story.does(0, async move |t| t.unlock(lock).await);
    assert_eq!(story.finishes(read), 42);
}

#[test]
pub fn an_inner_unlock_saves_what_it_stored_to_and_no_neighbour_in_the_word() {
    let mut story = Story::new(4, 4);
    let counter = story.page_at(&[3, 0]);
    let word = after(counter, 8);
    let (outer, inner) =
        (story.lock_at(&[0], after(counter, 4096)), story.lock_at(&[3], after(counter, 8192)));
    story.does(1, async move |t| {
        t.lock(outer).await;
        t.set(counter, 0x100).await;
        t.store(word, &[5]).await;
        t.lock(inner).await;
        t.set(counter, 0x101).await;
        t.store(after(word, 1), &[1]).await;
        t.unlock(inner).await;
    });
    story.world.kill(WorkerId(1));
    assert_eq!((story.reads(2, outer, counter), story.reads(2, outer, word)), (0x101, 0x100));
}
