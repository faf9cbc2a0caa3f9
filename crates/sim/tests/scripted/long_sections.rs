//! A call in a long section costs what has changed since the last, and not all that the section has done.

use crate::story::{Story, after, read, write};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{OnFailure, SHARED_BASE};
use lockclock_protocol::{LockId, WorkerId};
use lockclock_sim::program::Thread;

const LOCK: LockId = LockId(SHARED_BASE);
/// More than a worker compares at each synchronisation.
const MANY: u64 = 200;

fn page(index: u64) -> Address {
    after(SHARED_BASE, (1 << 20) + index * PAGE_SIZE as u64)
}

async fn synchronise(t: &Thread) {
    t.just(Call::Alive(t.id)).await;
}

/// Worker 0 has written many pages under its lock, and has synchronised since. Worker 1 is its neighbour.
fn in_long_section() -> Story {
    let mut story = Story::in_pairs(OnFailure::Stop);
    story.does(0, async |t| {
        t.judge_alone(page(7));
        t.lock(LOCK).await;
        for index in 0..MANY {
            t.set(page(index), 1).await;
        }
    });
    story
}

fn sees_the_store_of(writer: u32) {
    let (mut story, word) = (in_long_section(), after(page(7), 64));
    for value in 1..5 {
        story.does(0, async |t| synchronise(&t).await);
        story.does(writer, async move |t| {
            t.set(word, value).await;
            t.just(Call::Publish).await;
        });
        // If the page has gone stale, this has the node fetch it again before the section asks.
        story.does(1, async |t| synchronise(&t).await);
        story.gets(1, word);
        story.does(0, async |t| synchronise(&t).await);
        assert_eq!(story.gets(0, word), value, "it has missed a store");
    }
}

#[test]
pub fn it_sees_what_a_neighbour_has_published() {
    sees_the_store_of(1);
}

#[test]
pub fn and_what_another_node_has() {
    sees_the_store_of(4);
}

/// Asserts that ten times the `steps` make worker 0 look at pages no more than fifteen times as often.
fn grows_evenly(on_failure: OnFailure, step: impl AsyncFn(&Thread, u64) + Copy + 'static) {
    let [few, many] = [MANY, 10 * MANY].map(|steps| {
        let mut story = Story::in_pairs(on_failure);
        story.does(0, async move |t| {
            t.lock(LOCK).await;
            for index in 0..steps {
                t.set(page(index), 1).await;
                step(&t, index).await;
            }
        });
        story.world.looks_of(WorkerId(0))
    });
    assert!(many <= 15 * few, "{on_failure:?}: {few} looks at pages have become {many}");
}

#[test]
fn a_synchronisation_looks_only_at_what_has_changed() {
    for on_failure in [OnFailure::Stop, OnFailure::Continue] {
        grows_evenly(on_failure, async |t, _| synchronise(t).await);
    }
}

#[test]
fn so_does_the_use_of_a_freed_block() {
    for on_failure in [OnFailure::Stop, OnFailure::Continue] {
        grows_evenly(on_failure, async |t, index| {
            let range = page(index + 1)..after(page(index + 1), 48);
            t.judge_alone(range.start);
            t.just(Call::Rewrite { range, after: t.time() }).await;
        });
    }
}

fn inner(index: u64) -> LockId {
    LockId(after(SHARED_BASE, 4096 + 8 * index))
}

#[test]
fn and_a_lock_that_is_taken_and_kept() {
    grows_evenly(OnFailure::Stop, async |t, index| t.lock(inner(index)).await);
}

/// Worker 0 is in a section that a death would discard. It has handed a word over at an inner unlock, and then another.
fn handed_over_twice() -> Story {
    let mut story = Story::in_pairs(OnFailure::Continue);
    story.does(0, async |t| {
        t.lock(LOCK).await;
        for index in [0, 5] {
            t.set(page(index), 42).await;
            t.lock(inner(0)).await;
            t.unlock(inner(0)).await;
        }
    });
    story
}

#[test]
pub fn each_hand_over_holds_back_what_is_new_until_the_unlock() {
    let mut story = handed_over_twice();
    let reading = story.starts(4, async |t| read(&t, inner(0), page(5)).await);
    story.settle();
    story.does(0, async |t| t.unlock(LOCK).await);
    assert_eq!(story.finishes(reading), 42);
}

#[test]
fn a_hand_over_looks_only_at_the_pages_that_have_changed() {
    let [few, many] = [20, 200].map(|steps| {
        let mut story = Story::in_pairs(OnFailure::Continue);
        story.does(0, async |t| t.lock(LOCK).await);
        for index in 0..steps {
            story.does(0, async move |t| {
                t.set(page(index), 1).await;
                write(&t, inner(0), after(SHARED_BASE, 8192), index).await;
            });
        }
        story.world.worker(WorkerId(0)).pages_considered()
    });
    assert!(many <= 15 * few, "{few} pages have become {many}");
}
