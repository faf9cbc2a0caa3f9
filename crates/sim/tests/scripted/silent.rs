//! A store that changes nothing counts towards making its page exclusive, and only that page.

use crate::story::{Story, after};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::WorkerId;

const PAGES: u64 = 12;
/// Barriers after which an unchanged page has been closed, watched and claimed.
const STEPS: u32 = 30;

/// Worker 1 stores zeroes over the zeroes of a run of pages.
struct Calm {
    story: Story,
    start: Address,
}

impl Calm {
    fn new() -> Self {
        let story = Story::new(4, 6);
        Self { start: story.page_at(&[3, 0]), story }
    }

    fn page(&self, index: u64) -> Address {
        after(self.start, index * PAGE_SIZE as u64)
    }

    fn store(&mut self, is_chosen: impl Fn(u64) -> bool) {
        for at in
            (0..PAGES).filter(|&index| is_chosen(index)).map(|index| self.page(index)).collect::<Vec<_>>()
        {
            self.story.does(1, async move |t| t.set(at, 0).await);
        }
    }

    fn step_alone(&mut self, is_chosen: impl Fn(u64) -> bool) {
        for _ in 0..STEPS {
            self.store(&is_chosen);
            self.story.meet(&[1]);
        }
    }

    fn get(&mut self, worker: u32, at: Address) -> u64 {
        self.story.does(worker, async move |t| t.get(at).await)
    }

    /// Every page but one is claimed, and `survivor` can read that one after worker 1 has died.
    #[track_caller]
    fn assert_one_page_is_kept(&mut self, survivor: u32) {
        assert_eq!(self.claimed(), PAGES - 1);

        self.story.world.kill(WorkerId(1));
        assert_eq!(self.get(survivor, self.page(5)), 0);
    }

    fn claimed(&self) -> u64 {
        self.story.total(|it| it.pages_claimed)
    }
}

#[test]
fn pages_are_claimed_before_they_change_and_then_recalled_with_the_change() {
    let mut calm = Calm::new();
    calm.step_alone(|_| true);
    assert_eq!(calm.claimed(), PAGES);

    let at = calm.page(5);
    calm.story.does(1, async move |t| t.set(at, 7).await);
    calm.story.meet(&[1, 2]);
    assert_eq!(calm.get(2, at), 7);
}

#[test]
fn a_page_among_them_that_is_not_stored_to_outlives_the_worker() {
    let mut calm = Calm::new();
    calm.store(|_| true);
    calm.step_alone(|index| index != 5);
    calm.assert_one_page_is_kept(2);
}

#[test]
fn so_does_one_that_another_worker_reads() {
    // Worker 5 is on the same node as worker 1.
    for reader in [2, 5] {
        let mut calm = Calm::new();
        for _ in 0..STEPS {
            calm.store(|_| true);
            calm.story.meet(&[1, reader]);
            calm.get(reader, calm.page(5));
        }
        calm.assert_one_page_is_kept(3);
    }
}

#[test]
fn even_if_it_read_it_only_once() {
    for reader in [2, 5] {
        let mut calm = Calm::new();
        calm.get(reader, calm.page(5));
        for _ in 0..STEPS {
            calm.store(|_| true);
            calm.story.meet(&[1, reader]);
        }
        calm.assert_one_page_is_kept(3);
    }
}

#[test]
fn and_one_that_holds_a_saved_write() {
    let mut calm = Calm::new();
    let (lock, beside) = (calm.story.lock_at(&[0], calm.page(PAGES)), after(calm.page(5), 8));
    calm.story.writes(2, lock, beside, 7);
    calm.story.meet(&[1, 2]);
    calm.step_alone(|_| true);
    assert_eq!(calm.claimed(), PAGES - 1);

    calm.story.crash(1);
    assert_eq!(calm.story.reads(0, lock, beside), 7);
}
