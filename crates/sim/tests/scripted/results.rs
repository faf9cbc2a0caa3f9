//! Threads' results: how they are written, and how they reach `main`. Each thread has a machine of its own.

use crate::spawns::create;
use crate::story::{Errand, Story, after, barrier_of};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Call, Outcome, Question};
use lockclock_protocol::job::{Mode, Regime};

const PAGE: u64 = PAGE_SIZE as u64;
const TEAM: [u32; 3] = [0, 1, 2];

fn with_a_team() -> (Story, Address) {
    let mut story = Story::with(5, 1, |setup| {
        (setup.job.mode, setup.job.regime, setup.mortal) = (Mode::Threads, Regime::RunAhead, false);
    });
    story.does(0, async |t| create(&t, 2).await);
    story.settle();
    let start = story.page_at(&[4]);
    (story, start)
}

/// So many words at even distances.
#[derive(Clone, Copy)]
struct Column(Address, u64, u64);

impl Column {
    fn words(self) -> impl Iterator<Item = Address> {
        let Self(first, rows, stride) = self;
        (0..rows).map(move |row| after(first, row * stride))
    }

    fn add_by(self, story: &mut Story, worker: u32) {
        story.does(worker, async move |t| {
            for word in self.words() {
                t.set(word, t.get(word).await + 1).await;
            }
        });
    }

    /// Has `main` add the words up. Gives the pages that had to be fetched for that.
    fn sum(self, story: &mut Story) -> u64 {
        let before = story.total(|it| it.pages_fetched);
        assert_eq!(self.words().map(|word| story.gets(0, word)).sum::<u64>(), self.1);
        story.total(|it| it.pages_fetched) - before
    }
}

/// The team meets, and its last thread is late.
fn meet_with_a_straggler(story: &mut Story) {
    let arrive = |story: &mut Story, worker| -> Errand<Outcome> {
        let errand = story.starts(worker, async |t| t.ask(Question::Barrier(barrier_of(&TEAM))).await);
        story.settle();
        errand
    };
    for errand in TEAM.map(|worker| arrive(story, worker)) {
        story.finishes(errand).unwrap();
    }
}

#[test]
fn interleaved_results_reach_main_while_it_waits_for_a_straggler() {
    let (mut story, start) = with_a_team();
    let columns = [0, 1].map(|worker| Column(after(start, 512 + 2 * PAGE * worker), 200, 5 * PAGE));
    columns[0].add_by(&mut story, 0);
    columns[1].add_by(&mut story, 1);
    meet_with_a_straggler(&mut story);

    let middle = Column(after(columns[1].0, 40 * 5 * PAGE), 20, 5 * PAGE);
    assert_eq!(middle.sum(&mut story), 0);
}

#[test]
fn a_part_that_main_summed_in_the_last_batch_reaches_it_while_it_waits() {
    const PAGES: u64 = 512;
    let (mut story, start) = with_a_team();
    let part = Column(start, PAGES, PAGE);
    let early = [(); 2].map(|()| {
        part.add_by(&mut story, 1);
        let before = story.total(|it| it.pages_lent);
        meet_with_a_straggler(&mut story);
        let early = story.total(|it| it.pages_lent) - before;
        part.sum(&mut story);
        story.does(0, async move |t| {
            let end = after(start, PAGES * PAGE);
            assert!(t.free(start..end), "the story has a race");
            let pages = start.page()..end.page();
            t.just(Call::Discard(vec![pages])).await;
        });
        story.meet(&TEAM);
        early
    });

    assert!(early[0] == 0 && early[1] >= PAGES * 3 / 4, "{early:?}");
}

#[test]
fn a_sum_into_a_column_asks_for_each_row_once() {
    let (mut story, start) = with_a_team();
    Column(after(start, 512), 400, 5 * PAGE).add_by(&mut story, 1);

    let faults = story.total(|it| it.faults);
    assert!(faults <= 40, "{faults}");
}

#[test]
fn pages_that_only_seem_interleaved_stay_with_their_one_writer() {
    const PAGES: u64 = 300;
    let (mut story, start) = with_a_team();
    let skipping = Column(after(start, 2000), PAGES, PAGE);
    skipping.words().for_each(|word| story.sets(1, word, 1));
    story.meet(&TEAM);

    assert_eq!(story.total(|it| it.published_bytes), 0);
}

#[test]
fn a_thread_that_fills_its_slab_borrows_nothing_of_the_next() {
    const PAGES: u64 = 200;
    let (mut story, start) = with_a_team();
    Column(after(start, PAGES * PAGE), PAGES, PAGE).add_by(&mut story, 2);
    story.settle();
    Column(start, PAGES, PAGE).add_by(&mut story, 1);
    story.settle();

    assert_eq!(story.total(|it| it.pages_lent), 0);
}
