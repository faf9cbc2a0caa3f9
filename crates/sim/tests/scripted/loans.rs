//! Pages that a node owns from their first write, in a job that does not outlive its workers: lending, relaying,
//! subscribing and moving. Workers 2 and 3 are on machine 1, workers 4 and 5 on machine 2, and so on.

use crate::story::{Story, after};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::Epoch;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::OnFailure;

impl Story {
    /// Machine 1 owns a page whose first word is 1, and has lent it to machine 2. Its home is machine 0.
    pub fn with_a_loan() -> (Self, Address) {
        let mut story = Self::in_pairs_with(OnFailure::Stop, |setup| {
            (setup.job.limits.relayed_pages, setup.job.limits.read_ahead_pages) = (1, 1)
        });
        let x = story.page_at(&[0, 4]);
        story.sets(2, x, 1);
        story.meet(&[2, 3, 4, 5, 6, 7]);
        // Its writer lets go of the page with its next request.
        story.does(2, async |t| t.just(Call::Alive(t.id)).await);
        assert_eq!(story.gets(4, x), 1);
        assert!(story.total(|it| it.pages_lent) > 0 && story.total(|it| it.pages_surrendered) == 0);
        (story, x)
    }
}

/// Worker 2 rewrites a word, and these workers pass a barrier with it.
fn step(story: &mut Story, at: Address, value: u64, others: &[u32]) {
    story.sets(2, at, value);
    story.meet(&[&[2], others].concat());
}

#[test]
fn what_nobody_else_reads_is_never_sent() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0]);
    for value in 1..=40 {
        step(&mut story, x, value, &[3, 4]);
        assert_eq!(story.gets(3, x), value);
        story.meet(&[2, 3, 4]);
    }
    assert_eq!(story.total(|it| it.published_bytes + it.pages_lent + it.pages_surrendered), 0);
}

#[test]
pub fn a_worker_that_fills_its_share_borrows_little_of_its_neighbours() {
    const SHARE: u64 = 16 * BLOCK_PAGES;
    let mut story = Story::in_pairs(OnFailure::Stop);
    let start = story.page_at(&[0]);
    for (worker, first) in [(4, SHARE), (2, 0)] {
        story.does(worker, async move |t| {
            for page in first..first + SHARE {
                t.set(after(start, page * PAGE_SIZE as u64), 1).await;
            }
        });
        story.settle();
    }
    let lent = story.total(|it| it.pages_lent);
    assert!(lent <= BLOCK_PAGES, "{lent} pages are borrowed in vain");
}

#[test]
pub fn a_second_reader_has_the_page_from_the_first_and_its_notice_from_the_owner() {
    let (mut story, x) = Story::with_a_loan();
    story.cut(1, 3);
    assert_eq!(story.gets(6, x), 1);
    assert_eq!(story.world.epoch(), Epoch::FIRST);
    story.world.mend();
    step(&mut story, x, 2, &[6]);

    assert_eq!(story.gets(6, x), 2);
}

#[test]
fn a_halo_goes_once_to_a_node_that_reads_it_and_stops_when_it_is_no_longer_read() {
    let (mut story, x) = Story::with_a_loan();
    let sent = |story: &Story| (story.total(|it| it.published_bytes), story.total(|it| it.pages_lent));
    let steps = |story: &mut Story, values: std::ops::Range<u64>, readers: &[u32]| {
        let before = sent(story);
        for value in values {
            step(story, x, value, &[4, 5]);
            readers.iter().for_each(|&reader| assert_eq!(story.gets(reader, x), value));
            (0..9).for_each(|_| story.meet(&[2, 4, 5]));
        }
        (sent(story).0 - before.0, sent(story).1 - before.1)
    };
    steps(&mut story, 2..10, &[4, 5]);
    let (bytes, fetches) = steps(&mut story, 10..20, &[4, 5]);
    assert!(bytes > 0 && fetches == 0, "{bytes} bytes were pushed, and {fetches} pages fetched");
    steps(&mut story, 20..100, &[]);
    assert_eq!(steps(&mut story, 100..110, &[]), (0, 0));
    assert_eq!(story.gets(4, x), 109);
}

#[test]
fn a_page_moves_to_its_next_writer_and_its_other_borrowers_are_told() {
    let (mut story, x) = Story::with_a_loan();
    assert_eq!(story.gets(6, x), 1);
    story.sets(4, x, 2);
    story.meet(&[2, 4, 6]);

    assert_eq!([2, 6].map(|worker| story.gets(worker, x)), [2, 2]);
    assert!(story.total(|it| it.pages_moved) > 0 && story.total(|it| it.pages_surrendered) == 0);
}

#[test]
fn a_write_at_the_home_waits_for_a_borrower_that_its_owner_has_yet_to_reach() {
    let (mut story, x) = Story::with_a_loan();
    let (lock, y) = (story.lock_at(&[3], after(x, 4096)), after(x, 8));
    story.sets(2, x, 2);
    story.cut(1, 2);
    story.blocks(2, async |t| t.just(Call::Publish).await);
    let writer = story.blocks(6, async move |t| {
        crate::story::write(&t, lock, y, 3).await;
        t.just(Call::Publish).await;
    });
    story.world.mend();
    story.finishes(writer);

    assert_eq!(story.reads(4, lock, y), 3);
}

#[test]
fn an_owner_that_has_written_since_the_loan_keeps_the_page() {
    let (mut story, x) = Story::with_a_loan();
    story.sets(2, x, 2);
    story.does(2, async |t| t.just(Call::Alive(t.id)).await);
    story.sets(4, after(x, 8), 3);
    story.meet(&[2, 4, 6]);

    assert_eq!((story.gets(6, x), story.gets(6, after(x, 8))), (2, 3));
    assert_eq!(story.total(|it| it.pages_moved), 0);
}

#[test]
pub fn a_page_stays_with_an_owner_that_is_still_writing_it() {
    let (mut story, x) = Story::with_a_loan();
    step(&mut story, x, 2, &[4]);
    assert_eq!(story.gets(4, x), 2);
    story.sets(4, after(x, 8), 3);
    story.settle();
    step(&mut story, x, 4, &[4, 6]);

    assert_eq!((story.gets(6, x), story.gets(6, after(x, 8))), (4, 3));
    assert_eq!(story.total(|it| it.pages_moved), 0);
}

#[test]
fn a_page_that_two_nodes_write_in_turn_stops_moving() {
    let (mut story, x) = Story::with_a_loan();
    for value in 2..40 {
        story.sets([4, 2][value as usize % 2], x, value);
        story.meet(&[2, 4]);
    }
    assert!(story.total(|it| it.pages_moved) <= 2);
    assert_eq!(story.gets(4, x), 39);
}

#[test]
fn a_loan_outlives_the_page_s_home_and_the_borrower_that_was_to_pass_it_on() {
    for machine in [0, 2] {
        let (mut story, x) = Story::with_a_loan();
        story.leave(&[2 * machine, 2 * machine + 1]);
        story.crash(machine as u16);
        assert_eq!(story.gets(6, x), 1);
        step(&mut story, x, 2, &[6]);

        assert_eq!(story.gets(6, x), 2);
    }
}

/// Nothing tells a page's home of a saved write until that is written back, so the page can be claimed meanwhile.
#[test]
fn a_page_that_dies_with_its_finished_writers_node_stops_the_job_before_anyone_touches_it() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0, 4]);
    let lock = story.lock_at(&[3, 4], story.page_at(&[3]));
    story.writes(4, lock, x, 5);
    story.sets(2, after(x, 8), 1);
    story.leave(&[2, 3]);
    story.crash(1);
    assert!(story.stops().contains("only copy"));
}

#[test]
fn a_machine_that_had_nothing_of_its_own_is_done_without() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0, 4]);
    let lock = story.lock_at(&[1, 4], story.page_at(&[3]));
    story.writes(2, lock, x, 5);
    story.leave(&[2, 3]);
    story.crash(1);
    assert_eq!(story.reads(6, lock, x), 5);
}

impl Story {
    /// These workers end, so that the job can do without their machine.
    pub fn leave(&mut self, workers: &[u32]) {
        for &worker in workers {
            self.starts(worker, async |t| t.ask(Question::Leave { value: 0 }).await);
        }
        self.settle();
    }
}
