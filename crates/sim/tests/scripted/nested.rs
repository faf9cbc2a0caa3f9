//! What an inner mutex does with writes made under an outer lock.

use crate::story::{Story, after, read};
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::{Consistency, OnFailure};

/// Worker 1 writes under an outer lock and passes an inner one. Gives what worker 2 then finds under the inner.
fn handed_over(on_failure: OnFailure, consistency: Consistency) -> u64 {
    let mut story = Story::with(4, 4, |setup| {
        (setup.job.regime, setup.job.consistency) = (on_failure.into(), consistency)
    });
    let item = story.page_at(&[3, 0]);
    let (outer, inner) = (story.lock_at(&[0], after(item, 4096)), story.lock_at(&[3], after(item, 8192)));
    assert_eq!(story.reads(2, inner, item), 0);
    story.does(1, async move |t| {
        t.lock(outer).await;
        t.set(item, 42).await;
        t.lock(inner).await;
        t.unlock(inner).await;
    });
    if on_failure == OnFailure::Stop {
        return story.reads(2, inner, item);
    }
    let reading = story.blocks(2, async move |t| read(&t, inner, item).await);
    story.world.kill(WorkerId(1));
    assert_eq!(story.reads(3, outer, item), 0, "the dead worker's section is discarded");
    story.finishes(reading)
}

#[test]
fn it_saves_the_outer_section_so_far() {
    assert_eq!(handed_over(OnFailure::Stop, Consistency::Release), 42);
}

#[test]
fn but_not_under_entry() {
    assert_eq!(handed_over(OnFailure::Stop, Consistency::Entry), 0);
}

#[test]
fn nor_in_a_job_that_outlives_its_workers() {
    assert_eq!(handed_over(OnFailure::Continue, Consistency::Release), 0);
}
