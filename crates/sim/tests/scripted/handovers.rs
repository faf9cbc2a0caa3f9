//! Unlocked writes that a plain mutex passes on.

use crate::story::{Story, read, write};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::job::Regime;

/// A buffer, and two mutexes with a flag each. Machine 3 is home to the buffer alone.
fn scene(run_ahead: bool) -> (Story, Address, [(LockId, Address); 2]) {
    let story = Story::with(5, 5, |setup| {
        (setup.job.regime, setup.mortal) = (if run_ahead { Regime::RunAhead } else { Regime::Stop }, false);
        // A page that is a private copy is looked at by every release anyway.
        setup.job.limits.copies_between_sections = 0;
    });
    let (buffer, flags) = (story.page_at(&[3]), [story.page_at(&[0]), story.page_at(&[4])]);
    let flags = flags.map(|flag| (story.lock_at(&[0], flag), flag));
    (story, buffer, flags)
}

#[test]
fn a_buffer_follows_a_chain_of_plain_mutexes_to_a_worker_that_had_an_old_copy() {
    let (mut story, buffer, [(first, one), (second, other)]) = scene(false);
    for round in 1..=8 {
        assert_eq!(story.gets(4, buffer), round - 1);
        story.sets(1, buffer, round);
        story.writes(1, first, one, round);
        story.reads(2, first, one);
        story.writes(2, second, other, round);
        story.reads(4, second, other);
    }
}

#[test]
pub fn a_mutex_does_not_overtake_the_buffer_that_it_hands_over() {
    let (mut story, buffer, [(lock, flag), _]) = scene(false);
    story.sets(1, buffer, 1);
    story.writes(1, lock, flag, 1);
    assert_eq!(story.gets(2, buffer), 1);
    story.cut(1, 2);
    story.cut(3, 2);
    story.sets(1, buffer, 2);
    story.starts(1, async move |t| write(&t, lock, flag, 2).await);
    story.world.run_for(std::time::Duration::from_millis(2));
    let reader = story.starts(2, async move |t| (read(&t, lock, flag).await, t.get(buffer).await));
    story.settle();
    story.world.mend();
    assert_eq!(story.finishes(reader), (2, 2));
}

#[test]
pub fn a_biased_mutex_passes_on_a_buffer_that_was_lent_meanwhile() {
    let (mut story, buffer, [(lock, flag), _]) = scene(true);
    for round in 1..=8 {
        story.sets(1, buffer, round);
        story.writes(1, lock, flag, round);
        story.settle();
    }
    assert_eq!(story.gets(2, buffer), 8);
    story.sets(1, buffer, 9);
    story.writes(1, lock, flag, 9);
    assert_eq!((story.reads(2, lock, flag), story.gets(2, buffer)), (9, 9));
}

#[test]
fn a_buffer_that_nobody_else_has_costs_a_mutex_nothing() {
    let (mut story, buffer, [(lock, flag), _]) = scene(false);
    for round in 1..=8 {
        story.sets(1, buffer, round);
        story.writes(1, lock, flag, round);
    }
    assert_eq!(story.total(|it| it.published_bytes), 0);
    assert_eq!((story.reads(2, lock, flag), story.gets(2, buffer)), (8, 8));
}
