//! Steady traffic for a story: every worker adds to counters under their locks, at its own pace, and notes how long it waits.

use crate::story::{Story, after};
use lockclock_protocol::LockId;
use lockclock_protocol::job::SHARED_BASE;
use lockclock_sim::Dice;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

/// One critical section.
#[derive(Clone, Copy, Debug)]
pub struct Section {
    pub worker: u32,
    pub lock: LockId,
    /// When it was due, when its worker came to it, and when its unlock returned.
    pub due: Duration,
    pub began: Duration,
    pub ended: Duration,
}

#[derive(Default)]
pub struct Traffic {
    now: Cell<Duration>,
    pub sections: RefCell<Vec<Section>>,
}

impl Traffic {
    /// Has so many workers each take one of so many locks at every `gap`. The oracle checks the counters.
    pub fn start(story: &mut Story, workers: u32, locks: u64, gap: Duration) -> Rc<Self> {
        let traffic = Rc::new(Self::default());
        traffic.now.set(story.world.now());
        for worker in 0..workers {
            let (traffic, mut dice) = (traffic.clone(), Dice::new(worker.into()));
            story.starts(worker, async move |t| {
                let mut due = traffic.now.get() + dice.up_to(gap);
                loop {
                    t.compute(due.saturating_sub(traffic.now.get())).await;
                    let (lock, began) =
                        (LockId(after(SHARED_BASE, 64 * dice.roll(1..=locks))), traffic.now.get());
                    t.lock(lock).await;
                    let counter = after(lock.0, 48);
                    t.set(counter, t.get(counter).await + 1).await;
                    t.unlock(lock).await;
                    traffic.sections.borrow_mut().push(Section {
                        worker,
                        lock,
                        due,
                        began,
                        ended: traffic.now.get(),
                    });
                    due += gap;
                }
            });
        }
        traffic
    }

    /// Lets time pass, and gives the sections that end in it.
    pub fn run_for(&self, story: &mut Story, time: Duration) -> Vec<Section> {
        story.world.run_until(time, |world| {
            self.now.set(world.next_event_at());
            false
        });
        self.sections.take()
    }
}

/// The time from when a section was due until its end, that so many in a hundred stay within.
pub fn percentile(sections: &[Section], percent: usize) -> Duration {
    let mut waits = Vec::from_iter(sections.iter().map(|section| section.ended.saturating_sub(section.due)));
    waits.sort_unstable();
    waits[(waits.len() - 1) * percent / 100]
}
