//! Halos in a job that outlives its workers. They go by way of their homes.

use crate::story::{Story, after, barrier_of};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Consistency, SHARED_BASE};
use lockclock_sim::program::Thread;

const PAGE: u64 = PAGE_SIZE as u64;
const HALO_PAGES: u64 = 48;
/// Steps after which the halo is known as one, and the page beyond it is owned.
const STEADY: u64 = 10;

/// Worker 1 rewrites a halo and then a page of its own in the next block. Worker 2 reads the halo.
struct Stencil {
    story: Story,
    halo: Address,
}

impl Stencil {
    fn steady() -> Self {
        Self::steady_on(4)
    }

    fn steady_on(machines: u16) -> Self {
        Self::steady_in(Story::new(machines, 4))
    }

    fn steady_in(mut story: Story) -> Self {
        let halo = story.page_at(&[3, 0]);
        story.marks(1, after(halo, BLOCK_PAGES * PAGE));
        let mut stencil = Self { story, halo };
        for step in 1..=STEADY {
            stencil.write(step);
            stencil.meet_and_read(step);
        }
        stencil
    }

    fn write(&mut self, step: u64) {
        let halo = self.halo;
        self.story.does(1, async move |t| {
            for page in (0..HALO_PAGES).chain([BLOCK_PAGES]) {
                t.set(after(halo, page * PAGE), step).await;
            }
        });
    }

    /// Goes back to the halo, and writes a second word in each page.
    fn revisit(&mut self) {
        let halo = self.halo;
        self.story.does(1, async move |t| {
            for page in 0..HALO_PAGES {
                t.set(after(halo, page * PAGE + 8), 1).await;
            }
        });
    }

    fn meet_and_read(&mut self, step: u64) {
        let halo = self.halo;
        self.story.meet(&[1, 2]);
        self.story.does(2, async move |t| read(&t, halo, step).await);
        self.story.meet(&[1, 2]);
    }

    fn published(&self) -> u64 {
        self.story.total(|it| it.published_bytes)
    }
}

async fn read(t: &Thread, halo: Address, step: u64) {
    for page in 0..HALO_PAGES {
        assert_eq!(t.get(after(halo, page * PAGE)).await, step);
    }
}

#[test]
fn a_halo_leaves_once_and_the_page_beyond_it_stays() {
    let mut stencil = Stencil::steady();
    let before = stencil.published();
    stencil.write(STEADY + 1);
    stencil.meet_and_read(STEADY + 1);
    assert_eq!(stencil.published() - before, HALO_PAGES);
}

#[test]
fn a_publication_waits_for_its_halo_though_its_home_dies() {
    let mut stencil = Stencil::steady();
    stencil.story.cut(1, 3);
    stencil.write(STEADY + 1);
    let publication = stencil.story.blocks(1, async |t| t.just(Call::Publish).await);
    stencil.story.crash(3);
    stencil.story.finishes(publication);
    stencil.meet_and_read(STEADY + 1);
}

#[test]
fn a_halo_outlives_its_writer_and_its_reader() {
    for machines in [[1, 2], [2, 1]] {
        let Stencil { story, halo } = &mut Stencil::steady_on(6);
        for machine in machines {
            let epoch = story.world.epoch();
            story.crash(machine);
            story.until("it is repaired", |world| world.epoch() > epoch && world.is_healthy());
        }
        assert_eq!(story.gets(0, *halo), STEADY);
    }
}

#[test]
fn a_section_takes_along_what_is_not_yet_published() {
    // Under `release` the unlock would wait for the publication.
    let mut stencil =
        Stencil::steady_in(Story::with(4, 4, |setup| setup.job.consistency = Consistency::Entry));
    let (halo, lock) = (stencil.halo, stencil.story.lock_at(&[0, 2], stencil.halo));
    stencil.story.cut(1, 3);
    stencil.write(STEADY + 1);
    stencil.story.writes(1, lock, halo, STEADY + 1);
    assert_eq!(stencil.story.reads(2, lock, halo), STEADY + 1);
}

#[test]
fn a_halo_that_changes_while_its_reader_waits_is_shown_whole() {
    let mut stencil = Stencil::steady();
    let halo = stencil.halo;
    let reader = stencil.story.blocks(2, async move |t| {
        t.ask(Question::Barrier(barrier_of(&[1, 2]))).await.expect("nobody dies");
        read(&t, halo, 21).await;
        read(&t, after(halo, 8), 1).await;
    });
    stencil.write(21);
    stencil.story.settle();
    stencil.revisit();
    stencil
        .story
        .does(1, async |t| t.ask(Question::Barrier(barrier_of(&[1, 2]))).await)
        .expect("nobody dies");
    stencil.story.finishes(reader);
}

#[test]
fn a_page_that_is_opened_among_owned_ones_is_still_watched() {
    const RUN_PAGES: u64 = 512;
    let mut story = Story::new(4, 4);
    let (start, lock) = (SHARED_BASE, LockId(after(SHARED_BASE, RUN_PAGES * PAGE)));
    let (edge, inside) = (after(start, BLOCK_PAGES * PAGE), after(start, PAGE + 8));
    let mark = Question::MarkScratch(start.page()..lock.0.page());
    story.does(1, async |t| t.just(Call::Ask(mark)).await);
    let sweep = async move |t: Thread, step| {
        for page in 0..RUN_PAGES {
            let at = after(start, page * PAGE);
            if page % BLOCK_PAGES == 0 { _ = t.get(at).await } else { t.set(at, step).await }
        }
    };
    for step in 1..=STEADY {
        story.does(1, async move |t| sweep(t, step).await);
        story.meet(&[0, 1]);
    }
    assert!(story.total(|it| it.pages_claimed) > 0);
    story.does(1, async move |t| t.set(edge, 7).await);
    story.meet(&[0, 1]);
    story.does(1, async move |t| sweep(t, 0).await);
    story.writes(1, lock, inside, 9);
    story.writes(1, lock, after(edge, 8), 8);
    assert_eq!([after(edge, 8), inside].map(|at| story.reads(2, lock, at)), [8, 9]);

    story.meet(&[1, 2]);
    assert_eq!(story.does(2, async move |t| t.get(edge).await), 7);
}
