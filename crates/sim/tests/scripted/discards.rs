//! Pages that are discarded, while bytes of their last life are still about. Workers 2 and 3 are on machine 1, workers 4
//! and 5 on machine 2, and so on.

use crate::story::{Story, TIMEOUT, after};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Question, Start};
use lockclock_protocol::job::{Mode, OnFailure, Place};
use lockclock_protocol::{Epoch, LockId, Machine};
use lockclock_sim::World;
use lockclock_sim::program::Thread;

async fn discard(t: &Thread, page: Address) {
    assert!(t.free(page..page.page().next().start()), "the story has a race");
    let pages = page.page()..page.page().next();
    t.just(Call::Discard(vec![pages])).await;
}

impl Story {
    fn discards(&mut self, worker: u32, page: Address) {
        self.does(worker, async move |t| discard(&t, page).await);
    }

    /// A lock, whose home is machine 3, keeps a byte of a page that worker 2 has since discarded.
    fn with_dead_bytes() -> (Self, Address, LockId) {
        let mut story = Self::in_pairs(OnFailure::Continue);
        let x = story.page_at(&[0]);
        let lock = story.lock_at(&[3], story.page_at(&[2]));
        story.writes(4, lock, x, 7);
        assert_eq!(story.reads(2, lock, x), 7);
        story.discards(2, x);
        (story, x, lock)
    }
}

#[test]
fn a_discard_sends_no_bytes_and_the_next_writer_owns_the_page() {
    let (mut story, x) = Story::with_a_loan();
    let sent = |story: &Story| story.total(|it| it.published_bytes + it.pages_lent + it.pages_surrendered);
    let before = sent(&story);
    story.discards(6, x);
    story.meet(&[6, 8]);
    story.sets(8, after(x, 8), 2);
    story.meet(&[6, 8]);

    assert_eq!((story.gets(8, x), sent(&story)), (0, before));
    assert_eq!(story.total(|it| it.pages_discarded), 2);
}

#[test]
fn a_page_that_no_other_node_has_had_is_discarded_without_a_message() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0]);
    story.sets(2, x, 1);
    story.settle();
    story.world.isolate(Machine(1));
    story.discards(2, x);

    assert_eq!((story.gets(2, x), story.world.epoch()), (0, Epoch::FIRST));
}

#[test]
fn a_discard_waits_for_a_claim_that_leaves_the_page_with_its_node() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0]);
    story.does(2, async move |t| {
        t.set(x, 1).await;
        discard(&t, x).await;
    });
    story.settle();
    story.world.isolate(Machine(1));
    story.sets(2, after(x, 8), 2);

    assert_eq!((story.gets(2, x), story.total(|it| it.pages_claimed)), (0, 1));
}

#[test]
pub fn a_discard_reaches_the_sharers_of_its_own_node_s_page() {
    let (mut story, x) = Story::with_a_loan();
    story.discards(2, x);
    story.meet(&[2, 4]);

    assert_eq!(story.gets(4, x), 0);
}

#[test]
pub fn a_grant_does_not_bring_back_the_bytes_of_a_discarded_page() {
    let (mut story, x, lock) = Story::with_dead_bytes();

    assert_eq!(story.reads(8, lock, x), 0);
    story.writes(8, lock, x, 7);
    assert_eq!(story.reads(0, lock, x), 7);
}

#[test]
pub fn an_outer_section_does_not_bring_back_the_bytes_of_a_discarded_page() {
    let mut story = Story::with(3, 1, |setup| {
        (setup.job.mode, setup.job.regime, setup.mortal) = (Mode::Threads, OnFailure::Stop.into(), false)
    });
    let (x, locks) = (story.page_at(&[1]), story.page_at(&[2]));
    let (outer, inner) = (story.lock_at(&[1], locks), story.lock_at(&[2], locks));
    let start = Start { bytes: vec![1], place: Some(Place(0)) };
    story.does(0, async |t| t.just(Call::Ask(Question::Spawn { start })).await);
    story.until("the thread has started", |world| world.workers().count() == 2);
    story.does(1, async move |t| t.lock(outer).await);
    story.writes(1, inner, x, 7);
    assert_eq!(story.reads(0, inner, x), 7);
    story.discards(0, x);
    story.sets(0, after(x, 8), 1);
    story.settle();
    story.does(1, async move |t| t.unlock(outer).await);

    assert_eq!(story.gets(0, x), 0);
}

#[test]
pub fn a_write_back_does_not_bring_back_the_bytes_of_a_discarded_page() {
    let (mut story, x, _) = Story::with_dead_bytes();
    story.meet_with_round(&[2, 8]);

    assert_eq!(story.gets(8, x), 0);
}

#[test]
pub fn a_node_that_joins_later_refuses_the_bytes_of_a_discarded_page() {
    let mut story = Story::under_entry(3, 2);
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[0, 1], story.page_at(&[1]));
    story.writes(1, lock, x, 7);
    story.discards(1, x);
    story.crash(2);
    story.until("machine 2 is dropped", |world| world.epoch() > Epoch::FIRST);
    story.world.restart(Machine(2));
    story.until("it is back", World::is_healthy);
    story.world.run_for(TIMEOUT * 4);
    assert_eq!(story.chain_of(story.view().shard_of_block(x.page().block()))[0], 2, "it is the home again");
    story.meet_with_round(&[1, 0]);

    assert_eq!(story.gets(0, x), 0);
}

/// The publication waits at its home until the page is back from its owner, long after the home has frozen it.
#[test]
pub fn a_publication_that_is_on_its_way_does_not_outlast_a_discard() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[0, 4]);
    story.sets(4, x, 1);
    story.meet(&[4, 5, 2]);
    story.cut(0, 4);
    let discarding = story.blocks(2, async move |t| discard(&t, x).await);
    story.world.mend();
    story.finishes(discarding);

    assert_eq!(story.gets(2, x), 0);
}

#[test]
pub fn a_loan_that_is_on_its_way_does_not_outlast_a_discard() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0, 4]);
    story.sets(2, x, 1);
    story.meet(&[2, 6]);
    story.cut(1, 2);
    let reader = story.blocks(4, async move |t| t.get(x).await);
    story.discards(6, x);
    story.world.mend();
    story.finishes(reader);
    story.meet(&[4, 6]);

    assert_eq!(story.gets(4, x), 0);
}

#[test]
fn a_discard_that_a_death_cuts_short_is_made_again_and_brings_back_a_lost_page() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[0, 4]);
    story.marks(4, x);
    story.sets(4, x, 1);
    story.meet(&[2, 4]);
    story.crash(2);
    story.discards(2, x);

    assert!(story.world.epoch() > Epoch::FIRST);
    assert_eq!(story.gets(2, x), 0);
}

#[test]
pub fn a_reader_of_a_discarded_page_s_zeroes_sees_its_first_write() {
    for writer in [5, 6] {
        let (mut story, x) = Story::with_a_loan();
        story.discards(2, x);
        story.meet(&[2, 4, writer]);
        assert_eq!(story.gets(4, x), 0);
        story.meet(&[4, writer]);
        story.sets(writer, x, 2);
        story.meet(&[4, writer]);

        assert_eq!(story.gets(4, x), 2);
    }
}

#[test]
pub fn of_two_first_writers_of_a_discarded_page_neither_loses_its_bytes() {
    let (mut story, x) = Story::with_a_loan();
    story.discards(2, x);
    story.meet(&[2, 4, 6]);
    assert_eq!([4, 6].map(|worker| story.gets(worker, x)), [0; 2]);
    story.meet(&[2, 4, 6]);
    let writers =
        [(4, x), (6, after(x, 8))].map(|(it, at)| story.starts(it, async move |t| t.set(at, 2).await));
    writers.into_iter().for_each(|writer| story.finishes(writer));
    story.meet(&[2, 4, 6]);

    assert_eq!([x, after(x, 8)].map(|at| story.gets(2, at)), [2; 2]);
}

#[test]
pub fn a_section_finds_zeroes_in_a_page_whose_memory_has_yet_to_be_given_back() {
    let (mut story, x) = Story::with_a_loan();
    let lock = story.lock_at(&[3], story.page_at(&[2]));
    story.discards(2, x);
    story.meet(&[2, 4]);
    assert_eq!(story.gets(4, x), 0);

    let section = async move |t: Thread| {
        t.lock(lock).await;
        t.set(after(x, 8), 1).await;
        t.get(x).await
    };
    assert_eq!(story.does(4, section), 0);
}
