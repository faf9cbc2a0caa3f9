//! Large sections, whose pages follow their lock where unlocks run ahead.
//!
//! Workers 0 and 1 are on machine 0, 2 and 3 on machine 1, and so on.

use crate::story::{Errand, Story, after};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{OnFailure, Regime};
use lockclock_protocol::{LockId, Machine, Slot, WorkerId};
use lockclock_sim::program::Thread;
use std::time::Duration;

const PAGES: u64 = 20;
/// The bytes of each page that the lock guards.
const LENGTH: usize = 400;

/// A lock, and the pages that it guards.
#[derive(Clone, Copy)]
struct Image(LockId, Address);

impl Image {
    fn page(self, index: u64) -> Address {
        after(self.1, index * PAGE_SIZE as u64)
    }

    /// Adds one to every byte.
    async fn add(self, t: &Thread) {
        for page in (0..PAGES).map(|index| self.page(index)) {
            let old = t.load(page..after(page, LENGTH as u64)).await;
            t.store(page, &[old[0] + 1; LENGTH]).await;
        }
    }

    async fn stack(self, t: Thread) {
        t.lock(self.0).await;
        self.add(&t).await;
        t.unlock(self.0).await;
    }

    /// Has the workers stack at once.
    fn stack_by(self, story: &mut Story, workers: impl IntoIterator<Item = u32>) {
        let start = |worker| story.starts(worker, async move |t| self.stack(t).await);
        Vec::from_iter(workers.into_iter().map(start)).into_iter().for_each(|errand| story.finishes(errand));
    }

    /// Has a worker begin a section and add to the image.
    fn open_by(self, story: &mut Story, worker: u32) {
        story.does(worker, async move |t| {
            t.lock(self.0).await;
            self.add(&t).await;
        });
    }
}

fn with_an_image() -> (Story, Image) {
    let story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        (setup.job.regime, setup.job.limits.large_pages) = (Regime::RunAhead, 16);
    });
    let start = story.page_at(&[4]);
    let lock = story.lock_at(&[3], story.page_at(&[3]));
    (story, Image(lock, start))
}

fn low_byte(word: u64) -> u8 {
    word as u8
}

#[test]
fn an_image_crosses_the_network_once_for_each_visit_and_never_goes_home() {
    let (mut story, image) = with_an_image();
    for _ in 0..3 {
        image.stack_by(&mut story, 0..10);
        story.meet_with_round(&Vec::from_iter(0..10));
    }

    assert!(story.total(|it| it.pages_lent) <= 3 * 5 * PAGES);
    let other_ways = |it: &lockclock_protocol::node::engine::Counters| {
        it.changed_bytes + it.published_bytes + it.written_back_bytes + it.pages_surrendered
    };
    assert_eq!(story.total(other_ways), 0);
    assert_eq!(low_byte(story.gets(9, image.page(PAGES - 1))), 30);
}

#[test]
fn a_worker_that_writes_the_image_between_its_sections_does_not_hold_it_back() {
    let (mut story, image) = with_an_image();
    let everyone = Vec::from_iter(0..10);
    for _ in 0..4 {
        story.does(0, async move |t| image.add(&t).await);
        story.meet(&everyone);
        story.meet(&everyone);
        image.stack_by(&mut story, (0..10).rev());
        story.meet(&everyone);
    }

    assert_eq!(story.total(|it| it.published_bytes + it.pages_surrendered), 0);
}

#[test]
fn a_section_whose_pages_are_taken_from_under_it_has_them_back_and_releases_nothing() {
    let (mut story, image) = with_an_image();
    image.stack_by(&mut story, [2]);
    image.open_by(&mut story, 2);
    for page in 0..PAGES {
        story.sets(4, after(image.page(page), 2048), 1);
    }
    story.does(4, async |t| t.just(Call::Publish).await);
    assert!(story.total(|it| it.pages_moved) > 0);
    story.does(2, async move |t| t.unlock(image.0).await);

    assert_eq!(story.total(|it| it.changed_bytes), 0);
    assert_eq!(low_byte(story.reads(6, image.0, image.page(5))), 2);
}

#[test]
fn an_image_that_a_writer_has_once_held_back_follows_its_lock_again() {
    let (mut story, image) = with_an_image();
    let everyone = Vec::from_iter(0..10);
    image.stack_by(&mut story, [2]);
    for page in 0..PAGES {
        story.sets(3, after(image.page(page), 2048), 1);
    }
    image.stack_by(&mut story, [4, 6]);
    story.meet(&everyone);
    story.meet(&everyone);
    image.stack_by(&mut story, [2, 8, 4, 6]);
    let before = story.total(|it| it.published_bytes);
    image.stack_by(&mut story, 0..10);

    assert!(before > 0);
    assert_eq!(story.total(|it| it.published_bytes), before);
}

#[test]
fn nobody_sees_a_large_section_that_is_still_open() {
    let (mut story, image) = with_an_image();
    image.stack_by(&mut story, [2, 3]);
    image.open_by(&mut story, 2);

    assert_eq!([3, 4].map(|worker| low_byte(story.gets(worker, image.page(5)))), [2, 2]);
}

#[test]
pub fn the_next_holder_gives_up_a_copy_that_it_read_during_a_large_section() {
    let (mut story, image) = with_an_image();
    image.stack_by(&mut story, [2]);
    image.open_by(&mut story, 2);
    story.gets(4, image.page(5));
    story.does(2, async move |t| t.unlock(image.0).await);

    assert_eq!(low_byte(story.reads(4, image.0, image.page(5))), 2);
}

#[test]
fn a_large_section_overwrites_what_a_small_one_has_left_with_the_lock() {
    let (mut story, image) = with_an_image();
    image.stack_by(&mut story, [2]);
    story.writes(4, image.0, image.page(5), 7);
    image.stack_by(&mut story, [6]);
    story.meet_with_round(&Vec::from_iter(0..10));

    assert_eq!(low_byte(story.gets(8, image.page(5))), 8);
}

#[test]
pub fn a_page_that_has_a_locks_bytes_is_released_with_stamps_and_not_stored() {
    let (mut story, image) = with_an_image();
    story.writes(2, image.0, image.page(5), 7);
    image.stack_by(&mut story, [2]);

    assert_eq!(story.total(|it| it.pages_stored), PAGES - 1, "a page with stamps is stored");
    assert_eq!(low_byte(story.reads(6, image.0, image.page(5))), 8);
}

#[test]
pub fn a_lock_whose_holder_dies_with_its_section_half_stored_is_never_granted() {
    let (mut story, image) = with_an_image();
    image.stack_by(&mut story, [2]);
    story.writes(2, image.0, image.page(5), 7);
    image.open_by(&mut story, 2);
    let waiter = story.blocks(3, async move |t| t.lock(image.0).await);
    let before = story.total(|it| it.pages_stored);
    let _: Errand<()> = story.starts(2, async move |t| t.unlock(image.0).await);
    story.until("the store is allowed", |world| {
        let engines = world.nodes().filter_map(|(_, node)| node.engine());
        engines.map(|engine| engine.counters().pages_stored).sum::<u64>() > before
    });
    // The coordinator is on machine 0, so the job has yet to end.
    story.world.pause(Machine(0), Duration::from_millis(100), false);
    story.world.kill(WorkerId(2));
    story.settle();

    assert!(!story.is_done(&waiter));
    story.stops();
}

#[test]
pub fn a_section_fetches_again_the_pages_that_were_spilled_before_it_used_them() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| {
        let limits = &mut setup.job.limits;
        (limits.large_pages, limits.unspilled_blocks, limits.entry_bytes) = (16, 0, 0);
        setup.job.regime = Regime::RunAhead;
    });
    let image = Image(story.lock_at(&[3], story.page_at(&[3])), story.page_at(&[4]));
    image.open_by(&mut story, 4);
    let next = story.blocks(2, async move |t| t.lock(image.0).await);
    story.does(4, async move |t| t.unlock(image.0).await);
    story.finishes(next);
    story.settle();
    // A neighbour's locks bring on sweeps, which forget the block once it is bare.
    for lock in (1..=100).map(|index| LockId(after(image.0.0, 8 * index))) {
        story.world.run_short(Slot(1), 1000);
        story.does(3, async move |t| {
            t.lock(lock).await;
            t.unlock(lock).await;
        });
    }
    story.world.run_short(Slot(1), 0);
    assert!(story.total(|it| it.blocks_forgotten) > 0);
    story.does(2, async move |t| image.add(&t).await);
    story.does(2, async move |t| t.unlock(image.0).await);

    assert_eq!(low_byte(story.reads(6, image.0, image.page(5))), 2);
}
