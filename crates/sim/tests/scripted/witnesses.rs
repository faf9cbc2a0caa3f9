//! Releases that only a witness has. Workers 2 and 3 are on machine 1, whose witness is machine 2.

use crate::story::{Story, after};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::OnFailure;
use lockclock_protocol::{LockId, Machine};

/// Worker 2's node keeps the token of a lock, and can no longer reach its home, which is machine 3.
fn scene() -> (Story, LockId, Address) {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[4]);
    let lock = story.lock_at(&[3, 4], x);
    (1..=5).for_each(|value| story.writes(2, lock, x, value));
    story.meet_with_round(&[2]);
    story.reads(2, lock, x);
    story.cut(1, 3);
    (story, lock, x)
}

fn await_epoch(story: &mut Story) {
    let epoch = story.world.epoch();
    story.until("the view changes", |world| world.epoch() > epoch);
    story.settle();
}

#[test]
pub fn a_witnessed_release_outlives_either_machine() {
    for machine in [1, 2] {
        let (mut story, lock, x) = scene();
        story.writes(2, lock, x, 6);
        story.crash(machine);
        story.world.mend();

        assert_eq!(story.reads(8, lock, x), 6);
    }
}

#[test]
fn the_job_stops_if_both_die() {
    let (mut story, lock, x) = scene();
    story.writes(2, lock, x, 6);
    story.crash(1);
    story.crash(2);

    assert!(story.stops().starts_with("data was lost"));
}

#[test]
pub fn a_witness_is_on_another_machine() {
    let mut story = Story::with(3, 6, |setup| setup.job.nodes_per_host = 2);
    let x = story.page_at(&[4]);
    let lock = story.lock_at(&[2, 4], x);
    (1..=5).for_each(|value| story.writes(1, lock, x, value));
    story.cut(0, 1);
    story.starts(1, async move |t| {
        t.lock(lock).await;
        t.set(x, 6).await;
        t.unlock(lock).await;
    });
    story.settle();
    story.crash(0);
    story.world.mend();

    // The oracle knows whether that unlock had returned.
    assert!(story.reads(4, lock, x) >= 5);
}

#[test]
pub fn a_witness_does_not_answer_for_an_earlier_release_that_it_lacks() {
    let (mut story, lock, x) = scene();
    let outer = story.lock_at(&[4, 0], x);
    story.blocks(2, async move |t| {
        t.lock(outer).await;
        t.lock(lock).await;
        t.set(x, 6).await;
        t.unlock(lock).await;
    });
    let later = story.blocks(3, async move |t| {
        t.lock(lock).await;
        t.set(after(x, 8), 7).await;
        t.unlock(lock).await;
    });
    story.world.mend();

    story.finishes(later);
}

#[test]
pub fn a_witness_submits_again_until_the_job_has_settled() {
    let (mut story, lock, x) = scene();
    story.writes(2, lock, x, 6);
    story.crash(1);
    story.cut(2, 3);
    await_epoch(&mut story);
    story.world.restart(Machine(1));
    await_epoch(&mut story);
    story.world.mend();

    assert_eq!(story.reads(8, lock, x), 6);
}

#[test]
pub fn a_witness_keeps_an_unsaved_release_when_the_next_one_comes() {
    let (mut story, lock, x) = scene();
    story.writes(2, lock, x, 6);
    story.writes(2, lock, after(x, 8), 7);
    story.crash(1);
    story.world.mend();

    assert_eq!([x, after(x, 8)].map(|at| story.reads(8, lock, at)), [6, 7]);
}

#[test]
pub fn a_publication_shows_a_release_that_only_the_witness_has_had() {
    let (mut story, lock, x) = scene();
    (6..=8).for_each(|value| story.writes(2, lock, x, value));
    let publication = story.blocks(2, async |t| t.just(Call::Publish).await);
    story.world.mend();
    story.finishes(publication);

    assert_eq!(story.gets(8, x), 8);
}
