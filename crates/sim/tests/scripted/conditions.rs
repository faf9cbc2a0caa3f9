//! Waits and signals that are tied to their mutex's release: the next holder starts before the variable's home has answered.

use crate::story::{Errand, Story, TIMEOUT, after, write};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Regime;
use lockclock_protocol::{CondId, LockId, Machine};
use lockclock_sim::program::Thread;

/// The machine of the mutex and the variable. It has no worker.
const HOME: u16 = 4;

#[derive(Clone, Copy)]
struct Monitor {
    lock: LockId,
    cond: CondId,
    x: Address,
}

impl Monitor {
    async fn wait_and_unlock(self, t: &Thread) {
        t.just(Call::Wait { cond: self.cond, lock: self.lock, publishes: true }).await;
        t.unlock(self.lock).await;
    }

    async fn signal_and_unlock(self, t: &Thread) {
        t.signal(self.cond, false).await;
        t.unlock(self.lock).await;
    }
}

/// Worker 0 holds a mutex that publishes, and all workers have the page that it guards.
fn stage(run_ahead: bool) -> (Story, Monitor) {
    let mut story = Story::with(5, 4, |setup| {
        (setup.job.regime, setup.mortal) = (if run_ahead { Regime::RunAhead } else { Regime::Stop }, false)
    });
    let x = story.page_at(&[3]);
    let lock = story.lock_at(if run_ahead { &[HOME] } else { &[HOME, 1] }, x);
    let monitor = Monitor { lock, cond: CondId(lock.0), x };
    for worker in 0..4 {
        story.does(worker, async move |t| {
            t.lock(lock).await;
            t.set(x, u64::from(worker) + 1).await;
            monitor.signal_and_unlock(&t).await;
        });
        story.settle();
    }
    story.does(0, async move |t| t.lock(lock).await);
    story.settle();
    (story, monitor)
}

fn lines_up(story: &mut Story, worker: u32, monitor: Monitor) -> Errand<()> {
    story.blocks(worker, async move |t| t.lock(monitor.lock).await)
}

fn has_the_mutex(story: &Story, locker: &Errand<()>) {
    assert!(story.is_done(locker), "the mutex waited for the variable's home");
}

#[test]
pub fn a_signal_does_not_overtake_the_wait_before_it() {
    let (mut story, monitor) = stage(false);
    let locker = lines_up(&mut story, 1, monitor);
    story.cut(0, HOME);
    let waiter = story.blocks(0, async move |t| monitor.wait_and_unlock(&t).await);
    has_the_mutex(&story, &locker);
    story.starts(1, async move |t| monitor.signal_and_unlock(&t).await);
    story.settle();
    story.world.mend();
    story.finishes(waiter);
}

#[test]
pub fn a_signal_after_the_unlock_does_not_overtake_the_wait_before_it() {
    for run_ahead in [false, true] {
        let (mut story, monitor) = stage(run_ahead);
        story.blocks(1, async move |t| {
            t.lock(monitor.lock).await;
            t.unlock(monitor.lock).await;
            t.signal(monitor.cond, false).await;
        });
        story.cut(0, HOME);
        let waiter = story.blocks(0, async move |t| monitor.wait_and_unlock(&t).await);
        story.world.mend();
        story.finishes(waiter);
    }
}

#[test]
pub fn a_wait_does_not_overtake_the_signal_before_it() {
    let (mut story, monitor) = stage(false);
    let locker = lines_up(&mut story, 1, monitor);
    story.cut(0, HOME);
    let signaller = story.blocks(0, async move |t| monitor.signal_and_unlock(&t).await);
    has_the_mutex(&story, &locker);
    let waiter = story.blocks(1, async move |t| monitor.wait_and_unlock(&t).await);
    story.world.mend();
    story.finishes(signaller);
    story.world.run_for(TIMEOUT);
    assert!(!story.is_done(&waiter), "a signal woke a worker that began to wait after it");
}

#[test]
pub fn requests_that_wait_for_one_release_are_served_in_the_order_of_their_sections() {
    let (mut story, monitor) = stage(false);
    let (first, second) = (lines_up(&mut story, 1, monitor), lines_up(&mut story, 2, monitor));
    story.cut(0, HOME);
    story.cut(1, HOME);
    story.blocks(0, async move |t| {
        t.set(monitor.x, 9).await;
        t.unlock(monitor.lock).await;
    });
    has_the_mutex(&story, &first);
    let waiter = story.blocks(1, async move |t| monitor.wait_and_unlock(&t).await);
    has_the_mutex(&story, &second);
    story.blocks(2, async move |t| monitor.signal_and_unlock(&t).await);
    story.world.mend_from(Machine(1));
    story.world.run_for(TIMEOUT / 5);
    story.world.mend();
    story.finishes(waiter);
}

#[test]
pub fn a_wait_that_its_home_never_heard_of_ends_with_the_epoch() {
    let (mut story, monitor) = stage(false);
    let locker = lines_up(&mut story, 1, monitor);
    story.crash(HOME);
    let waiter = story.blocks(0, async move |t| monitor.wait_and_unlock(&t).await);
    has_the_mutex(&story, &locker);
    story.blocks(1, async move |t| monitor.signal_and_unlock(&t).await);
    story.finishes(waiter);
}

#[test]
pub fn what_a_mutex_has_handed_over_is_written_back_for_the_lock_that_takes_it_on() {
    let (mut story, monitor) = stage(false);
    let Monitor { lock, x, .. } = monitor;
    let (other, unrelated) = (story.lock_at(&[2], x), story.lock_at(&[3], x));
    let elsewhere = story.page_at(&[1]);
    story.does(0, async move |t| {
        t.set(after(x, 8), 0x0101).await;
        t.unlock(lock).await;
        write(&t, unrelated, elsewhere, 1).await;
        write(&t, other, after(x, 8), 0x0102).await;
    });
    assert_eq!(story.reads(2, other, after(x, 8)), 0x0102);
}
