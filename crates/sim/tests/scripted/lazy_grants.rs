//! Which of a lock's bytes come with its token, when they are far more than a section changes.

use crate::story::{Story, after};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_sim::program::Thread;

const PAGES: u64 = 24;
const ENTRY_BYTES: usize = 1000;

/// A count, and on the pages after it a ring of entries.
#[derive(Clone, Copy)]
struct Ring {
    lock: LockId,
    count: Address,
}

impl Ring {
    /// Machine 3 is home to all of it, and every worker has had every page.
    fn new(story: &mut Story, workers: u32) -> Self {
        let count = story.page_at(&[3]);
        let ring = Self { lock: story.lock_at(&[3], count), count };
        for worker in 0..workers {
            story.does(worker, async move |t| {
                for page in 0..=PAGES {
                    t.get(after(count, page * PAGE_SIZE as u64)).await;
                }
            });
        }
        ring
    }

    /// Each page has four.
    fn entry(self, serial: u64) -> Address {
        after(self.count, (1 + serial / 4 % PAGES) * PAGE_SIZE as u64 + serial % 4 * ENTRY_BYTES as u64)
    }

    async fn append(self, t: &Thread) {
        t.lock(self.lock).await;
        let serial = t.get(self.count).await;
        t.store(self.entry(serial), &[1 + serial as u8; ENTRY_BYTES]).await;
        t.set(self.count, serial + 1).await;
        t.unlock(self.lock).await;
    }

    /// Worker 1 has the lock, and worker 0 has appended so many entries that the last one's page is too large to bring.
    /// The count must be there, and that page must not be stale.
    fn check_after_eight(self, story: &mut Story) {
        let received = |story: &Story| story.total(|it| it.received_bytes);
        let before = received(story);
        assert_eq!(story.gets(1, self.count), 8);
        assert_eq!(received(story), before, "the count had to be read from the lock's home");
        assert_eq!(story.gets(1, self.entry(7)) as u8, 8);
        assert!(received(story) > before, "the grant was not lazy");
    }
}

#[test]
pub fn a_lazy_grant_brings_the_count_and_names_the_rest() {
    let mut story = Story::under_entry(4, 4);
    let ring = Ring::new(&mut story, 2);
    for worker in [0, 2].repeat(4) {
        story.does(worker, async move |t| ring.append(&t).await);
        story.settle();
    }
    story.does(1, async move |t| t.lock(ring.lock).await);
    ring.check_after_eight(&mut story);
}

#[test]
pub fn so_does_a_token_that_is_passed_on() {
    let mut story = Story::under_entry(4, 4);
    let ring = Ring::new(&mut story, 2);
    (0..8).for_each(|_| story.does(0, async move |t| ring.append(&t).await));
    story.settle();
    story.does(1, async move |t| t.lock(ring.lock).await);
    ring.check_after_eight(&mut story);
}
