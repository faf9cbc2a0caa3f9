//! A section whose pages have all gone stale waits for them once.

use crate::story::{Story, TIMEOUT, after};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use lockclock_protocol::{LockId, Machine};
use lockclock_sim::program::Thread;

const HOMES: [u16; 3] = [2, 3, 4];

/// A record with a field on a page of each of those machines. Its lock's home is another.
struct Record {
    story: Story,
    lock: LockId,
    fields: [Address; 3],
}

async fn count(t: &Thread, fields: &[Address]) {
    for &field in fields {
        t.set(field, t.get(field).await + 1).await;
    }
}

impl Record {
    fn new() -> Self {
        let story = Story::with(7, 7, |setup| setup.mortal = false);
        let fields = HOMES.map(|home| story.page_at(&[home]));
        Self { lock: story.lock_at(&[5], story.page_at(&[6])), story, fields }
    }

    fn waits(&self) -> u64 {
        self.story.total(|it| it.awaited_waits.for_pages() + it.quiet_waits.for_pages())
    }

    /// A whole section, which is then written back. Gives how often it waited.
    fn section(&mut self, worker: u32) -> u64 {
        let (before, lock, fields) = (self.waits(), self.lock, self.fields);
        self.story.does(worker, async move |t| {
            t.lock(lock).await;
            count(&t, &fields).await;
            t.unlock(lock).await;
            t.just(Call::Publish).await;
        });
        self.waits() - before
    }

    /// Another lock of the same home.
    fn other_lock(&self, index: u64) -> LockId {
        self.story.lock_at(&[5], after(self.story.page_at(&[6]), index * PAGE_SIZE as u64))
    }

    fn beside(&self, field: usize) -> Address {
        after(self.fields[field], PAGE_SIZE as u64 / 2)
    }

    /// Worker 6 counts beside a field and publishes that, so that its page is stale everywhere else.
    fn void(&mut self, field: usize) {
        let beside = self.beside(field);
        self.story.does(6, async move |t| {
            count(&t, &[beside]).await;
            t.just(Call::Publish).await;
        });
    }

    /// Worker 0 has had all the pages in its image, and holds the lock. An inner acquire has then taken them all back.
    fn held_with_stale_pages() -> Self {
        let mut record = Self::new();
        let (lock, inner) = (record.lock, record.other_lock(1));
        (0..3).for_each(|_| _ = record.section(0));
        // A notice has the pages of a worker's last section fetched again at once.
        record.story.writes(0, inner, after(inner.0, 8), 1);
        record.story.does(0, async move |t| t.lock(lock).await);
        (0..3).for_each(|field| record.void(field));
        record.story.does(0, async move |t| t.lock(inner).await);
        record
    }
}

#[test]
pub fn a_node_that_is_new_to_a_lock_waits_once_for_all_its_pages() {
    let mut record = Record::new();
    assert_eq!(record.section(0), 3);
    for worker in [1, 6, 0, 1] {
        assert!(record.section(worker) <= 1, "it waits page by page");
    }
}

#[test]
pub fn a_page_that_has_come_serves_though_it_goes_stale_before_its_fault() {
    let mut record = Record::held_with_stale_pages();
    let (before, fields) = (record.waits(), record.fields);
    record.story.world.cut(Machine(HOMES[0]), Machine(0));
    let section = record.story.blocks(0, async move |t| count(&t, &fields).await);
    (1..3).for_each(|field| record.void(field));
    record.story.world.mend();
    record.story.finishes(section);
    assert_eq!(record.waits() - before, 1, "it waits page by page");
}

#[test]
pub fn but_not_beyond_the_next_acquire() {
    let mut record = Record::held_with_stale_pages();
    let (first, beside, last) = (record.fields[0], record.beside(1), record.other_lock(2));
    record.story.world.cut(Machine(HOMES[1]), Machine(0));
    record.story.gets(0, first);
    record.story.world.mend();
    record.story.world.run_for(TIMEOUT / 4);
    record.void(1);
    record.story.reads(6, last, beside);
    assert_eq!(record.story.reads(0, last, beside), 2);
}

#[test]
pub fn a_record_that_straddles_two_pages_is_waited_for_once() {
    let mut record = Record::new();
    let mut waits = |index: u64, order: [u64; 2]| {
        // At even distances, they would be fetched as rows.
        let start = after(record.fields[0], (index.pow(2) << 20) + PAGE_SIZE as u64 - 200);
        record.lock = record.other_lock(index);
        record.fields = [order[0], order[1], order[1] + 8].map(|offset| after(start, offset));
        let waits = record.section(0);
        record.fields[0] = record.story.page_at(&[HOMES[0]]);
        waits
    };
    for (first, order) in [(1, [0, 400]), (5, [400, 0])] {
        waits(first, order);
        assert!((first + 1..first + 4).all(|index| waits(index, order) <= 1), "it waits page by page");
    }
}
