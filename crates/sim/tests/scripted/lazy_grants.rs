//! Which of a lock's bytes come with its token, when they are far more than a section changes.

use crate::story::{Errand, Story, after, read};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::{Epoch, LockId};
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
        self.append_and_unlock(t).await;
    }

    async fn append_and_unlock(self, t: &Thread) {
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

/// Machines 0 and 2 have the first two places in the queue, and worker 1 has not had the last 12 entries. If it `has_waited`, two of
/// its sections have read old entries while another node waited. Gives the errand of worker 2, which appends one.
fn queue_of_two(has_waited: bool) -> (Story, Ring, Errand<()>) {
    let mut story = Story::under_entry(7, 7);
    let ring = Ring::new(&mut story, 3);
    let append_twelve = |story: &mut Story| {
        (0..12).for_each(|_| story.does(0, async move |t| ring.append(&t).await));
        story.settle();
    };
    for round in 0..2 {
        append_twelve(&mut story);
        story.does(1, async move |t| t.lock(ring.lock).await);
        let other = story.blocks(2, async move |t| ring.append(&t).await);
        story.gets(1, if has_waited { ring.entry(13 * round + 4) } else { ring.count });
        story.does(1, async move |t| t.unlock(ring.lock).await);
        story.finishes(other);
    }
    story.does(0, async move |t| t.lock(ring.lock).await);
    // The tokens of places that were given before the home heard of the wish are light.
    let wish = story.blocks(1, async move |t| _ = read(&t, ring.lock, ring.count).await);
    story.does(0, async move |t| t.unlock(ring.lock).await);
    story.finishes(wish);
    append_twelve(&mut story);
    story.does(0, async move |t| t.lock(ring.lock).await);
    let second = story.blocks(2, async move |t| ring.append(&t).await);
    (story, ring, second)
}

/// Worker 1 asks for the lock, and both places before it append an entry. `meanwhile` is called when the token has left them.
/// Gives how often it then waits, to read every entry since its last section.
fn waits_in_third_place(has_waited: bool, is_cut: bool, meanwhile: impl FnOnce(&mut Story)) -> u64 {
    let (mut story, ring, second) = queue_of_two(has_waited);
    if is_cut {
        story.cut(3, 1);
    }
    let third = story.blocks(1, async move |t| t.lock(ring.lock).await);
    story.does(0, async move |t| ring.append_and_unlock(&t).await);
    story.finishes(second);
    story.settle();
    assert_eq!(story.is_done(&third), !is_cut, "it went on without its catch-up");
    meanwhile(&mut story);
    story.finishes(third);
    let waits = |story: &Story| story.total(|it| it.awaited_waits.gap + it.quiet_waits.gap);
    let before = waits(&story);
    assert_eq!(story.gets(1, ring.count), 40);
    (26..40).for_each(|serial| assert_eq!(story.gets(1, ring.entry(serial)) as u8, 1 + serial as u8));
    waits(&story) - before
}

#[test]
fn a_node_that_has_waited_for_bytes_is_sent_them_while_it_is_in_line() {
    assert_eq!(waits_in_third_place(true, false, |_| {}), 0);
}

#[test]
fn and_no_other_is() {
    let (mut story, ring, _) = queue_of_two(false);
    let before = story.total(|it| it.received_bytes);
    story.blocks(1, async move |t| t.lock(ring.lock).await);
    assert!(story.total(|it| it.received_bytes) < before + 4 * ENTRY_BYTES as u64);
}

#[test]
pub fn a_token_that_overtakes_its_catch_up_waits_for_it() {
    assert_eq!(waits_in_third_place(true, true, |story| story.world.mend()), 0);
}

#[test]
fn and_both_may_be_lost_with_their_epoch() {
    for machine in [0, 2, 3, 6] {
        waits_in_third_place(true, true, |story| {
            story.crash(machine);
            story.until("a new epoch begins", |world| world.epoch() > Epoch::FIRST);
            story.world.mend();
        });
    }
}

#[test]
fn a_catch_up_outlasts_a_token_that_is_lost() {
    let (mut story, ring, second) = queue_of_two(true);
    let third = story.blocks(1, async move |t| ring.append(&t).await);
    story.crash(0);
    story.finishes(second);
    story.finishes(third);
    story.does(1, async move |t| t.lock(ring.lock).await);
    assert_eq!(story.gets(1, ring.count), 40);
    (26..40).for_each(|serial| assert_eq!(story.gets(1, ring.entry(serial)) as u8, 1 + serial as u8));
}
