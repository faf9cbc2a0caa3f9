//! The turns that one node's workers take with a busy lock.

use crate::story::{Story, write};

#[test]
fn an_unlock_returns_while_the_next_holder_keeps_the_lock() {
    let mut story = Story::new(3, 9);
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[2, 1], x);
    story.does(0, async move |t| t.lock(lock).await);
    let first = story.blocks(3, async move |t| write(&t, lock, x, 1).await);
    let holder = story.blocks(6, async move |t| t.lock(lock).await);
    let other_node = story.blocks(1, async move |t| write(&t, lock, x, 2).await);
    story.does(0, async move |t| t.unlock(lock).await);
    story.finishes(holder);
    story.finishes(first);
    assert!(!story.is_done(&other_node));

    story.crash(0);
    story.finishes(other_node);
    assert_eq!(story.reads(2, lock, x), 2);
}

#[test]
fn a_node_in_line_is_not_sent_bytes_that_its_token_will_overwrite() {
    let mut story = Story::with(4, 4, |setup| setup.mortal = false);
    let x = story.page_at(&[3]);
    let lock = story.lock_at(&[3, 1], x);
    story.writes(0, lock, x, 1);
    story.writes(1, lock, x, 2);
    story.settle();
    story.does(0, async move |t| t.lock(lock).await);

    let received = story.total(|counters| counters.received_bytes);
    let newcomer = story.blocks(2, async move |t| write(&t, lock, x, 4).await);
    assert_eq!(story.total(|counters| counters.received_bytes), received);
    story.does(0, async move |t| t.unlock(lock).await);
    story.finishes(newcomer);
    assert_eq!(story.reads(3, lock, x), 4);
}
