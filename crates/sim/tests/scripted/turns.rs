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
