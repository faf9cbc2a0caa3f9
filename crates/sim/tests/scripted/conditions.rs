//! Waits and signals whose variable's home is slow to answer, and data that a mutex hands over.

use crate::story::{Story, TIMEOUT, after, write};
use lockclock_memory::Address;
use lockclock_protocol::call::{Answer, Call, Refusal};
use lockclock_protocol::job::Regime;
use lockclock_protocol::{CondId, LockId};
use lockclock_sim::program::{Patience, Thread};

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

    async fn lock_and_signal(self, t: &Thread) {
        t.lock(self.lock).await;
        self.signal_and_unlock(t).await;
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

#[test]
fn a_signal_does_not_overtake_the_wait_before_it() {
    let (mut story, monitor) = stage(false);
    story.blocks(1, async move |t| monitor.lock_and_signal(&t).await);
    story.cut(0, HOME);
    let waiter = story.blocks(0, async move |t| monitor.wait_and_unlock(&t).await);
    story.world.mend();
    story.finishes(waiter);
}

#[test]
fn a_signal_after_the_unlock_does_not_overtake_the_wait_before_it() {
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
fn a_wait_does_not_overtake_the_signal_before_it() {
    let (mut story, monitor) = stage(false);
    let waiter = story.blocks(1, async move |t| {
        t.lock(monitor.lock).await;
        monitor.wait_and_unlock(&t).await;
    });
    story.cut(0, HOME);
    let signaller = story.blocks(0, async move |t| monitor.signal_and_unlock(&t).await);
    story.world.mend();
    story.finishes(signaller);
    story.world.run_for(TIMEOUT);
    assert!(!story.is_done(&waiter), "a signal woke a worker that began to wait after it");
}

#[test]
fn a_wait_that_its_home_never_heard_of_is_made_again_in_the_next_epoch() {
    let (mut story, monitor) = stage(false);
    story.blocks(1, async move |t| monitor.lock_and_signal(&t).await);
    story.crash(HOME);
    let waiter = story.blocks(0, async move |t| monitor.wait_and_unlock(&t).await);
    story.finishes(waiter);
}

#[test]
fn what_a_mutex_has_handed_over_is_there_for_the_lock_that_takes_it_on() {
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

#[test]
fn a_signal_for_nobody_is_refused_while_somebody_waits_and_wakes_nobody() {
    let (mut story, monitor) = stage(false);
    let look = async move |t: &Thread| t.call(Call::SignalNobody(monitor.cond), Patience::Endless).await;
    story.does(1, async move |t| assert_eq!(look(&t).await, Ok(Answer::Done)));
    let waiter = story.blocks(0, async move |t| monitor.wait_and_unlock(&t).await);
    for _ in 0..2 {
        story.does(1, async move |t| assert_eq!(look(&t).await, Err(Refusal::Busy)));
    }
    story.does(1, async move |t| monitor.lock_and_signal(&t).await);
    story.finishes(waiter);
    story.does(1, async move |t| assert_eq!(look(&t).await, Ok(Answer::Done)));
}
