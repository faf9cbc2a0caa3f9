//! Records that share a page, and that workers use through windows. The oracle judges every load.

use crate::restarts::pair;
use crate::story::{Story, after, write};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{Consistency, OnFailure, Regime, SHARED_BASE};
use lockclock_protocol::{LockId, WorkerId};
use lockclock_sim::program::{Task, Thread};
use lockclock_sim::run_restarting;
use std::time::Duration;

const ROWS: u64 = 4;
/// It lies between two rows, and no lock guards it.
const KEY: Address = Address(SHARED_BASE.0 + 200);

fn lock(row: u64) -> LockId {
    LockId(after(SHARED_BASE, 256 * row))
}

fn word(row: u64) -> Address {
    after(lock(row).0, 8)
}

/// Four ranks have gone through all the rows, until each word is bound to its lock.
fn packed(regime: Regime) -> Story {
    let mut story = Story::with(4, 4, |setup| {
        (setup.job.consistency, setup.job.regime, setup.mortal) = (Consistency::Release, regime, false);
    });
    for turn in 0..12 * ROWS {
        story.writes((turn / ROWS % 4) as u32, lock(turn % ROWS), word(turn % ROWS), turn + 1);
        story.settle();
    }
    story
}

/// Likewise with two ranks on each node, of which the first node's have had no turn.
fn packed_in_pairs() -> Story {
    let mut story = Story::with(4, 8, |setup| {
        setup.job.workers_per_node = 2.try_into().expect("it is not zero");
        (setup.job.consistency, setup.job.regime, setup.mortal) =
            (Consistency::Release, Regime::RunAhead, false);
    });
    for turn in 0..12 * ROWS {
        story.writes(2 + (turn / ROWS % 3) as u32 * 2, lock(turn % ROWS), word(turn % ROWS), turn + 1);
        story.settle();
    }
    story
}

/// Runs a part of a story, in which no page may be breached.
fn within_windows<T>(story: &mut Story, part: impl FnOnce(&mut Story) -> T) -> T {
    let before = story.total(|it| it.breaches + it.loose_releases);
    let result = part(story);
    assert_eq!(story.total(|it| it.breaches + it.loose_releases), before, "a window was not enough");
    result
}

#[test]
pub fn a_window_that_is_opened_again_has_the_sections_own_stores() {
    let seen = within_windows(&mut packed(OnFailure::Continue.into()), |story| {
        story.does(1, async |t| {
            t.lock(lock(0)).await;
            t.set(word(0), 77).await;
            t.just(Call::Alive(t.id)).await;
            let seen = t.get(word(0)).await;
            t.unlock(lock(0)).await;
            seen
        })
    });
    assert_eq!(seen, 77);
}

#[test]
pub fn an_inner_section_s_window_leaves_out_the_outer_one_s_bytes() {
    let mut story = packed(OnFailure::Continue.into());
    within_windows(&mut story, |story| {
        story.does(1, async |t| {
            t.lock(lock(0)).await;
            t.set(word(0), 77).await;
            t.lock(lock(1)).await;
            t.set(word(1), 5).await;
        })
    });
    story.does(1, async |t| {
        t.set(word(0), 77).await;
        t.unlock(lock(1)).await;
    });
    story.world.kill(WorkerId(1));
    assert_eq!(story.reads(2, lock(1), word(0)), 77);
}

#[test]
pub fn a_window_does_not_outlast_an_acquire() {
    let (mut story, mutex) = (packed(OnFailure::Continue.into()), LockId(after(SHARED_BASE, 1 << 30)));
    assert_eq!(within_windows(&mut story, |story| story.gets(1, KEY)), 0);
    story.sets(2, KEY, 5);
    story.writes(2, mutex, mutex.0, 1);
    assert_eq!(story.reads(1, mutex, KEY), 5);
}

/// The second meeting is on a seat, where the node says nothing.
#[test]
pub fn nor_a_barrier() {
    let mut story = packed_in_pairs();
    story.seat(&[0, 1]);
    assert_eq!(within_windows(&mut story, |story| story.gets(0, KEY)), 0);
    story.sets(1, KEY, 5);
    story.meet(&[0, 1]);
    assert_eq!(story.gets(0, KEY), 5);
}

#[test]
fn a_biased_lock_keeps_its_window() {
    let mut story = packed(Regime::RunAhead);
    let count = async |t: Thread| {
        for value in 100..120 {
            write(&t, lock(1), word(1), value).await;
        }
    };
    story.does(1, count);
    let faults = story.total(|it| it.faults);
    within_windows(&mut story, |story| story.does(1, count));
    assert_eq!(story.total(|it| it.faults), faults);
    assert_eq!(story.reads(2, lock(1), word(1)), 119);
}

fn publishes(story: &mut Story, worker: u32) {
    story.does(worker, async |t| t.just(Call::Publish).await);
}

/// Worker 0 has a bias on its lock, and a window that takes in [`KEY`].
fn biased_with_a_window() -> Story {
    let mut story = packed_in_pairs();
    // A debt's payment would bring a notice of its own.
    [2, 4, 6].into_iter().for_each(|worker| publishes(&mut story, worker));
    story.does(0, async |t| {
        for value in 100..120 {
            write(&t, lock(1), word(1), value).await;
        }
    });
    assert_eq!(within_windows(&mut story, |story| story.reads(0, lock(1), KEY)), 0);
    story
}

#[test]
pub fn but_not_once_another_node_has_published_there() {
    let mut story = biased_with_a_window();
    story.sets(2, KEY, 5);
    publishes(&mut story, 2);
    assert_eq!(story.reads(0, lock(1), KEY), 5);
}

/// The neighbour has just let all the other locks go, so it may have the whole page without a breach.
#[test]
pub fn or_its_own_node_has() {
    let mut story = biased_with_a_window();
    within_windows(&mut story, |story| {
        story.does(1, async |t| {
            for row in [0, 2, 3] {
                t.lock(lock(row)).await;
            }
            for row in [0, 2, 3] {
                t.unlock(lock(row)).await;
            }
            t.set(KEY, 5).await;
            t.just(Call::Publish).await;
        })
    });
    assert_eq!(story.reads(0, lock(1), KEY), 5);
}

#[test]
pub fn a_checkpoint_has_what_was_stored_in_windows() {
    fn program(t: Thread) -> Task {
        let count = |first: u64| {
            async move |t: &Thread, _| {
                for row in (first..first + 2 * ROWS).map(|it| it % ROWS) {
                    t.lock(lock(row)).await;
                    t.set(word(row), t.get(word(row)).await + 1).await;
                    t.unlock(lock(row)).await;
                    t.compute(Duration::from_millis(10)).await;
                }
            }
        };
        pair(t, count(0), count(2))
    }
    assert!((0..40).map(|seed| run_restarting(seed, program).restarts).sum::<u64>() > 0);
}

#[test]
fn a_page_whose_other_bytes_are_read_step_after_step_stops_being_bound() {
    let mut story = packed(Regime::RunAhead);
    let mut faults = 0;
    for turn in 0..10 * ROWS {
        story.writes((turn / ROWS % 3) as u32, lock(turn % ROWS), word(turn % ROWS), turn + 100);
        story.settle();
        let before = story.total(|it| it.faults);
        story.does(3, async |t| {
            for _ in 0..20 {
                t.just(Call::Alive(t.id)).await;
                t.get(KEY).await;
            }
        });
        faults += story.total(|it| it.faults) - before;
    }
    assert!(faults < 2 * 10 * ROWS, "{faults} faults in {} steps", 20 * 10 * ROWS);
}
