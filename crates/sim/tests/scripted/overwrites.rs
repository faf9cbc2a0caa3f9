//! A thread stores over bytes that another has handed over and holds back. It does not wait, and its store takes effect once or never.

use crate::spawns::{create, threads_program};
use crate::story::{Story, after};
use lockclock_memory::Address;
use lockclock_protocol::call::Question;
use lockclock_protocol::{LockId, WorkerId};

pub const HOLDER: u32 = 1;
pub const STORER: u32 = 2;

/// The holder has stored 2 over a 1 in a section that is still open, and has then met the storer.
pub fn handed_over(is_scratch: bool) -> (Story, LockId, Address) {
    let mut story = threads_program();
    story.does(0, async |t| t.ask(Question::HandlesDeaths).await).unwrap();
    story.does(0, async |t| create(&t, 2).await);
    story.settle();
    let item = story.page_at(&[3, 4]);
    let lock = story.lock_at(&[0, 4], after(item, 4096));
    if is_scratch {
        story.marks(STORER, item);
    }
    story.sets(STORER, item, 1);
    story.meet(&[0, HOLDER, STORER]);
    story.does(HOLDER, async move |t| {
        t.lock(lock).await;
        t.set(item, 2).await;
    });
    story.meet(&[HOLDER, STORER]);
    (story, lock, item)
}

#[test]
pub fn a_store_of_the_value_from_before_the_section_counts() {
    for is_scratch in [false, true] {
        let (mut story, lock, item) = handed_over(is_scratch);
        story.sets(STORER, item, 1);
        story.does(HOLDER, async move |t| t.unlock(lock).await);
        story.meet(&[0, HOLDER, STORER]);
        assert_eq!((story.reads(0, lock, item), story.world.tally().overwrites), (1, 1));
    }
}

#[test]
pub fn a_kill_at_any_moment_of_the_store_leaves_the_saved_write_or_the_store() {
    let mut found = Vec::new();
    for events in 0.. {
        let (mut story, lock, item) = handed_over(false);
        let store = story.starts(STORER, async move |t| t.set(item, 3).await);
        let mut left = 0..events;
        story.until("the moment has come", |_| left.next().is_none());
        let was_done = story.is_done(&store);
        story.world.kill(WorkerId(STORER));
        story.mourns(0, STORER);
        story.does(HOLDER, async move |t| t.unlock(lock).await);
        found.push(story.reads(0, lock, item));
        if was_done {
            break;
        }
    }
    found.dedup();
    assert_eq!(found, [2, 3]);
}

#[test]
fn the_holders_answer_to_the_store_is_not_undone() {
    let (mut story, lock, item) = handed_over(false);
    story.sets(STORER, item, 3);
    story.meet_afresh(&[HOLDER, STORER]);
    story.does(HOLDER, async move |t| {
        assert_eq!(t.get(item).await, 3);
        t.set(item, 4).await;
        t.unlock(lock).await;
    });
    story.meet(&[0, HOLDER, STORER]);
    assert_eq!((story.reads(0, lock, item), story.gets(STORER, item)), (4, 4));
}
