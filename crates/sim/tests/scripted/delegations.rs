//! Pages that are delegated to a lock, and so are not written back at barriers.

use crate::story::{Story, TIMEOUT, after, barrier_of, write};
use lockclock_memory::Address;
use lockclock_protocol::call::Question;
use lockclock_protocol::{Epoch, LockId, WorkerId};

/// More rounds than a delegation's term.
const TERM: u64 = 70;

fn written_back_bytes(story: &Story) -> u64 {
    story.total(|it| it.written_back_bytes)
}

/// Five machines, and a page on machine 4 that is delegated to a lock on machine 3. Its first word is 4.
fn delegated() -> (Story, LockId, Address) {
    let mut story = Story::new(5, 8);
    let x = story.page_at(&[4, 0]);
    let lock = story.lock_at(&[3, 1], x);
    let mut before = 0;
    for value in 1..=4 {
        before = written_back_bytes(&story);
        story.writes(1, lock, x, value);
        story.meet_afresh(&[1]);
    }
    assert_eq!(written_back_bytes(&story), before, "the last barrier wrote nothing back");
    (story, lock, x)
}

/// Worker 2 passes a barrier that has a round, and loads without a lock.
fn looks(story: &mut Story, at: Address) -> u64 {
    story.meet_with_round(&[2]);
    story.does(2, async move |t| t.get(at).await)
}

#[test]
fn a_busy_lock_borrows_before_any_round_and_keeps_the_delegation_through_a_death() {
    let mut story = Story::new(5, 8);
    let x = story.page_at(&[4, 0]);
    let lock = story.lock_at(&[3, 1], x);
    assert_eq!(story.reads(2, lock, x), 0);
    (1..=40).for_each(|value| story.writes(1, lock, x, value));
    story.settle();
    story.writes(1, lock, x, 41);
    let before = written_back_bytes(&story);
    story.crash(0);
    story.until("it is repaired", |world| world.epoch() > Epoch::FIRST && world.is_healthy());
    assert_eq!(looks(&mut story, x), 41);
    assert_eq!(written_back_bytes(&story), before);
}

#[test]
fn a_lock_that_stays_busy_never_writes_back() {
    let (mut story, lock, x) = delegated();
    let before = written_back_bytes(&story);
    for value in 5..3 * TERM {
        story.writes(1, lock, x, value);
        assert_eq!(looks(&mut story, x), value);
    }
    assert_eq!(written_back_bytes(&story), before);
}

#[test]
fn neighbours_borrow_nothing() {
    let mut story = Story::new(5, 8);
    let x = story.page_at(&[4, 0]);
    let locks = [story.lock_at(&[3, 1], x), story.lock_at(&[2, 1], x)];
    for value in 1..=40 {
        story.writes(1, locks[0], x, value);
        story.writes(1, locks[1], after(x, 8), value);
        story.settle();
    }
    assert_eq!(written_back_bytes(&story), 0);
}

#[test]
fn a_barrier_shows_a_delegated_page_whichever_machine_dies() {
    for machine in [0, 1, 3, 4] {
        let (mut story, lock, x) = delegated();
        assert_eq!(looks(&mut story, x), 4);
        story.writes(1, lock, x, 5);
        story.crash(machine);
        assert_eq!(looks(&mut story, x), 5);
    }
}

#[test]
fn a_nested_release_on_a_delegated_page_is_seen_through_the_outer_lock() {
    for whole_machine in [false, true] {
        let (mut story, inner, x) = delegated();
        let outer = story.lock_at(&[0], after(x, 4096));
        assert_eq!(looks(&mut story, x), 4);
        story.does(1, async move |t| {
            t.lock(outer).await;
            write(&t, inner, x, 5).await;
        });
        if whole_machine {
            story.crash(1)
        } else {
            story.world.kill(WorkerId(1))
        }
        assert_eq!(story.reads(2, outer, x), 5);
    }
}

#[test]
fn a_delegation_ends_with_its_bytes_in_the_page_however_old_they_are() {
    let (mut story, lock, x) = delegated();
    story.writes(1, lock, x, 5);
    for round in 1..=2 * TERM {
        story.does(0, async move |t| t.set(after(x, 8 * round), round).await);
        story.meet_with_round(&[0, 1, 2, 3, 4]);
        story.meet_with_round(&[0]);
    }
    assert_eq!(looks(&mut story, x), 5);

    story.meet_with_round(&[2]);
    story.cut(2, 3);
    let reader = story.starts(2, async move |t| t.get(x).await);
    story.settle();
    assert!(story.is_done(&reader), "nobody asks the lock's home any more");
}

#[test]
fn other_workers_barriers_do_not_starve_a_reader_of_a_delegated_page() {
    let (mut story, lock, x) = delegated();
    story.cut(3, 2);
    let reader = story.blocks(2, async move |t| t.get(x).await);
    story.writes(1, lock, x, 5);
    story.meet_afresh(&[1]);
    story.world.mend();
    story.cut(2, 3);
    story.world.run_for(TIMEOUT / 2);
    assert!(story.is_done(&reader), "the answer is late for the new round, but the fault is older than that");

    story.world.mend();
    assert_eq!(looks(&mut story, x), 5);
}

#[test]
fn a_delegated_page_outlives_both_of_its_copies_in_turn() {
    let (mut story, lock, x) = delegated();
    story.crash(0);
    story.until("it is repaired", |world| world.epoch() > Epoch::FIRST && world.is_healthy());
    story.crash(4);
    story.until("it is repaired again", |world| world.nodes().count() == 3 && world.is_healthy());
    assert_eq!(looks(&mut story, x), 4);
    for value in 5..=9 {
        story.writes(1, lock, x, value);
        assert_eq!(looks(&mut story, x), value);
    }
}

#[test]
fn a_delegate_answers_for_a_release_that_only_its_backup_knows_to_be_saved() {
    let (mut story, lock, x) = delegated();
    story.cut(1, 3);
    story.writes(0, lock, x, 5);
    let waiter = story.blocks(2, async move |t| {
        _ = t.ask(Question::Barrier(barrier_of(&[2]))).await;
        t.get(x).await
    });
    story.starts(7, async move |t| t.get(x).await);
    story.settle();
    story.world.mend();
    assert_eq!(story.finishes(waiter), 5, "what its neighbour was told during the round must do for it too");
}
