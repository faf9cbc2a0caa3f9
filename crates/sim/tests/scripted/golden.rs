//! Every message of the common paths, kept in `tests/golden/`, so that a change of protocol is reviewed as a diff.
//!
//! `UPDATE_EXPECT=1 cargo test -p lockclock-sim golden` rewrites the files.

use crate::story::{Story, after, read, write};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::OnFailure;
use lockclock_protocol::{CondId, WorkerId};
use lockclock_sim::trace::{self, Actor};
use std::cell::RefCell;
use std::fmt::Write;
use std::rc::Rc;
use tracing::Level;

fn stage() -> Story {
    Story::with(4, 4, |setup| setup.mortal = false)
}

/// Compares what programs do and nodes hear during `scene` with the file of that name.
pub fn golden(name: &str, story: &mut Story, scene: impl FnOnce(&mut Story)) {
    story.settle();
    let (start, account) = (story.world.now(), Rc::new(RefCell::new(String::new())));
    let sink = account.clone();
    trace::follow(move |line| {
        if line.level == Level::TRACE || (line.level == Level::INFO && !matches!(line.actor, Actor::Node(_)))
        {
            _ = writeln!(
                sink.borrow_mut(),
                "{:>6} µs {:3} {}",
                (line.time - start).as_micros(),
                line.actor,
                line.text
            );
        }
    });
    scene(story);
    story.world.run_for(std::time::Duration::from_millis(1));
    let file = format!("{}/tests/golden/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    expect_test::expect_file![file].assert_eq(&account.borrow());
}

#[test]
fn a_quiet_lock() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2, 3], x);
    story.reads(1, lock, x);
    story.writes(0, lock, x, 1);
    golden("quiet-lock", &mut story, |story| story.writes(1, lock, x, 2));
}

#[test]
fn a_busy_lock() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2, 3], x);
    story.reads(1, lock, x);
    story.does(0, async move |t| {
        t.lock(lock).await;
        t.set(x, 1).await;
    });
    golden("busy-lock", &mut story, |story| {
        let waiter = story.blocks(1, async move |t| write(&t, lock, x, 2).await);
        story.does(0, async move |t| t.unlock(lock).await);
        story.finishes(waiter);
    });
}

#[test]
fn a_private_lock() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2, 3], x);
    (1..10).for_each(|value| story.writes(1, lock, x, value));
    golden("private-lock", &mut story, |story| story.writes(1, lock, x, 10));
}

#[test]
fn a_lazy_grant() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2, 3], x);
    for page in 0..30 {
        story.does(0, async move |t| {
            t.lock(lock).await;
            t.store(after(x, page * PAGE_SIZE as u64), &[1; 100]).await;
            t.unlock(lock).await;
        });
    }
    story.reads(3, lock, x);
    golden("lazy-grant", &mut story, |story| _ = story.reads(1, lock, after(x, 7 * PAGE_SIZE as u64)));
}

#[test]
fn a_barrier() {
    let mut story = stage();
    let (x, y) = (story.page_at(&[0, 1]), after(story.page_at(&[0, 1]), 8));
    let lock = story.lock_at(&[2, 3], x);
    story.writes(1, lock, x, 1);
    story.does(3, async move |t| t.set(y, 2).await);
    golden("barrier", &mut story, |story| {
        story.meet(&[1, 3]);
        story.does(3, async move |t| t.get(x).await);
    });
}

#[test]
fn a_condition_variable() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let (lock, cond) = (story.lock_at(&[2, 3], x), CondId(story.lock_at(&[3], x).0));
    let hand_over = move |story: &mut Story| {
        let waiter = story.blocks(1, async move |t| {
            t.lock(lock).await;
            t.just(Call::Wait { cond, lock, publishes: true }).await;
            t.unlock(lock).await;
        });
        story.does(0, async move |t| t.signal(cond, false).await);
        story.finishes(waiter);
    };
    hand_over(&mut story);
    golden("condition-variable", &mut story, hand_over);
}

#[test]
fn an_owned_page_is_recalled() {
    let mut story = stage();
    let x = story.page_at(&[0, 3]);
    let lock = story.lock_at(&[2], x);
    story.marks(1, x);
    for value in 1..=6 {
        story.does(1, async move |t| t.set(x, value).await);
        story.meet(&[1, 2]);
    }
    golden("recall", &mut story, |story| story.writes(2, lock, x, 7));
}

#[test]
fn a_seat() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    story.seat(&[2, 3]);
    golden("seat", &mut story, |story| story.meet(&[2, 3]));
}

#[test]
fn a_mesh() {
    let (mut story, x) = Story::with_a_mesh(&[2, 3, 4, 5], 4);
    story.sets(2, x, 5);
    golden("mesh", &mut story, |story| story.meet(&[2, 3, 4, 5]));
}

#[test]
fn a_relayed_loan_and_a_move() {
    let (mut story, x) = Story::with_a_loan();
    golden("relay-and-move", &mut story, |story| story.sets(6, x, 2));
}

#[test]
fn a_holder_is_killed() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2, 3], x);
    story.does(1, async move |t| t.lock(lock).await);
    let waiter = story.blocks(0, async move |t| read(&t, lock, x).await);
    golden("holder-killed", &mut story, |story| {
        story.world.kill(WorkerId(1));
        story.finishes(waiter);
    });
}
