//! Owned pages that several nodes write. Workers 2 and 3 are on machine 1, workers 4 and 5 on machine 2, and so on.

use crate::story::{Story, after, barrier_of};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Consistency, OnFailure, SHARED_BASE};
use lockclock_protocol::{Epoch, LockId, Machine, Slot, WorkerId};
use lockclock_sim::program::Thread;
use std::time::Duration;

const TEAM: [u32; 3] = [2, 4, 6];

/// A page whose home is machine 0. Machine 1 owns it and writes `x`, machine 2 writes `y`, and machine 3 reads both.
struct Edge {
    story: Story,
    x: Address,
    y: Address,
}

impl Edge {
    fn steady() -> Self {
        let story = Story::in_pairs(OnFailure::Stop);
        let x = story.page_at(&[0, 4]);
        let mut edge = Self { story, x, y: after(x, 8) };
        (1..=8).for_each(|value| edge.step(value));
        edge
    }

    fn step(&mut self, value: u64) {
        self.story.sets(2, self.x, value);
        self.story.sets(4, self.y, value);
        self.story.meet(&TEAM);
        for worker in TEAM {
            assert_eq!([self.x, self.y].map(|at| self.story.gets(worker, at)), [value; 2]);
        }
        self.story.meet(&TEAM);
    }

    /// What a steady state must not add to.
    fn travels(&self) -> u64 {
        self.story.total(|it| it.pages_fetched + it.pages_moved + it.pages_surrendered + it.pages_claimed)
    }
}

async fn meet(t: &Thread) {
    t.ask(Question::Barrier(barrier_of(&TEAM))).await.expect("nobody dies");
}

async fn publish(t: Thread) {
    t.just(Call::Publish).await;
}

#[test]
fn a_page_that_two_nodes_write_stays_with_both_and_its_home_hears_nothing() {
    let mut edge = Edge::steady();
    let before = edge.travels();
    (9..200).for_each(|value| edge.step(value));
    assert_eq!(edge.travels(), before);
    assert_eq!(edge.story.total(|it| it.pages_surrendered), 0);
}

#[test]
pub fn a_new_reader_gets_the_diff_that_was_on_its_way_to_the_owner() {
    let Edge { mut story, x, y } = Edge::steady();
    story.sets(4, y, 20);
    story.cut(2, 1);
    let publication = story.blocks(4, publish);
    let reader = story.starts(8, async move |t| t.get(x).await);
    story.settle();
    story.world.mend();
    story.finishes(publication);
    story.finishes(reader);
    story.meet(&[4, 8]);

    assert_eq!(story.gets(8, y), 20);
}

#[test]
pub fn a_diff_from_after_a_barrier_does_not_overtake_one_from_before_it() {
    let Edge { mut story, y, .. } = Edge::steady();
    // With outsiders awake, the barrier would take a second exchange in any case.
    for outsider in [3, 5, 7] {
        story.blocks(outsider, async |t| t.ask(Question::Join(WorkerId(0))).await);
    }
    story.sets(4, y, 20);
    story.cut(2, 3);
    let overwriter = story.starts(2, async move |t| {
        meet(&t).await;
        t.set(y, 21).await;
        meet(&t).await;
    });
    let others = [4, 6].map(|worker| {
        story.starts(worker, async |t| {
            meet(&t).await;
            meet(&t).await;
        })
    });
    story.settle();
    story.world.mend();
    story.finishes(overwriter);
    others.into_iter().for_each(|other| story.finishes(other));

    assert_eq!(story.gets(6, y), 21);
}

#[test]
pub fn a_diff_that_is_merged_under_a_writer_does_not_come_back() {
    let Edge { mut story, x, y } = Edge::steady();
    story.sets(2, x, 20);
    story.sets(4, y, 20);
    story.does(4, publish);
    story.sets(4, y, 21);
    story.does(2, publish);
    story.meet(&TEAM);

    assert_eq!(TEAM.map(|worker| story.gets(worker, y)), [21; 3]);
}

#[test]
pub fn a_page_that_a_section_takes_home_has_the_diff_that_was_on_its_way() {
    let Edge { mut story, x, y } = Edge::steady();
    let lock = story.lock_at(&[4, 0], after(x, PAGE_SIZE as u64));
    story.sets(4, y, 20);
    story.cut(2, 1);
    let publication = story.blocks(4, publish);
    let section = story.blocks(3, async move |t| crate::story::write(&t, lock, after(x, 16), 5).await);
    story.world.mend();
    story.finishes(publication);
    story.finishes(section);
    story.meet(&[3, 4, 6, 8]);

    for reader in [6, 8] {
        assert_eq!([y, after(x, 16)].map(|at| story.gets(reader, at)), [20, 5]);
    }
}

#[test]
pub fn a_section_overwrites_what_its_worker_stored_to_another_node_s_page() {
    let story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.consistency = Consistency::Entry);
    let x = story.page_at(&[0, 4]);
    let (mut edge, lock) = (Edge { x, y: after(x, 8), story }, LockId(after(x, 4096)));
    (1..=8).for_each(|value| edge.step(value));
    edge.story.sets(4, edge.y, 20);
    edge.story.writes(4, lock, edge.y, 21);
    edge.story.meet(&TEAM);

    assert_eq!(edge.story.gets(6, edge.y), 21);
}

#[test]
fn two_first_writers_of_a_fresh_page_leave_it_owned() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[0, 4]);
    let words = [x, after(x, 8)];
    assert_eq!([2, 4].map(|worker| story.gets(worker, x)), [0, 0]);
    let writers =
        [(2, words[0]), (4, words[1])].map(|(w, at)| story.starts(w, async move |t| t.set(at, 7).await));
    writers.into_iter().for_each(|writer| story.finishes(writer));
    story.meet(&TEAM);

    assert_eq!(words.map(|at| story.gets(6, at)), [7, 7]);
    assert_eq!(story.total(|it| it.pages_surrendered), 0);
}

#[test]
pub fn a_page_moves_with_its_readers_once_its_owner_has_long_stopped_writing_it() {
    let mut edge = Edge::steady();
    for value in 9..200 {
        edge.story.sets(4, edge.y, value);
        edge.story.meet(&TEAM);
        assert_eq!(edge.story.gets(6, edge.y), value);
        edge.story.meet(&TEAM);
    }
    assert!(edge.story.total(|it| it.pages_moved) > 0);
    assert_eq!(edge.story.gets(2, edge.y), 199);
}

#[test]
pub fn a_page_does_not_move_to_an_heir_that_lacks_a_diff() {
    let story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.limits.unspilled_blocks = 0);
    let x = story.page_at(&[1]);
    let mut edge = Edge { story, x, y: after(x, 8) };
    edge.step(1);
    let Edge { mut story, x, y } = edge;
    story.sets(4, y, 20);
    story.cut(2, 3);
    let publication = story.blocks(4, publish);
    // The owner evicts the page, and so has done with it. It does not spill it, since it is also its home.
    story.world.run_short(Slot(1), 1000);
    (0..2).for_each(|_| story.does(2, async |t| t.just(Call::Alive(t.id)).await));
    story.world.run_short(Slot(1), 0);
    story.sets(6, after(x, 16), 1);
    story.settle();
    let reader = story.starts(8, async move |t| t.get(x).await);
    story.settle();
    story.world.mend();
    story.finishes(publication);
    story.finishes(reader);
    story.meet(&[4, 8]);

    assert_eq!(story.gets(8, y), 20);
}

#[test]
pub fn a_recall_that_finds_the_page_gone_is_sent_again_to_its_heir() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[3, 4]);
    let lock = story.lock_at(&[4, 0], after(x, PAGE_SIZE as u64));
    story.sets(2, x, 1);
    story.meet(&TEAM);
    [4, 8].into_iter().for_each(|reader| _ = story.gets(reader, x));
    story.meet(&TEAM);
    story.meet(&TEAM);
    // The heir's claim gets to the home, and its word that it has taken the page does not.
    story.world.pause(Machine(1), Duration::from_millis(40), false);
    story.sets(4, after(x, 8), 2);
    story.settle();
    story.cut(2, 3);
    story.settle();
    let section = story.starts(8, async move |t| {
        crate::story::write(&t, lock, after(x, 16), 3).await;
        publish(t).await;
    });
    (0..3).for_each(|_| story.settle());
    story.world.mend();
    story.finishes(section);
    story.meet(&[2, 4, 8]);

    assert_eq!([0, 8, 16].map(|offset| story.gets(2, after(x, offset))), [1, 2, 3]);
}

#[test]
fn a_diff_on_its_way_outlives_the_page_s_home() {
    let Edge { mut story, y, .. } = Edge::steady();
    story.leave(&[0, 1]);
    story.sets(4, y, 20);
    story.cut(2, 1);
    let publication = story.blocks(4, publish);
    story.crash(0);
    story.world.mend();
    story.finishes(publication);
    story.until("the home is dropped", |world| world.epoch() > Epoch::FIRST);
    story.meet(&TEAM);

    assert_eq!(TEAM.map(|worker| story.gets(worker, y)), [20; 3]);
}

fn page(number: u64) -> Address {
    after(SHARED_BASE, number * PAGE_SIZE as u64)
}

/// Stores to the same word of one page in every eight, through so many blocks.
fn write_rows(story: &mut Story, worker: u32, blocks: u64) {
    for number in (0..blocks * BLOCK_PAGES).step_by(8) {
        story.sets(worker, after(page(number), u64::from(worker) * 8), number + 1);
    }
}

#[test]
fn rows_that_were_dealt_round_a_team_go_to_the_node_that_works_on_them() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let last = 3 * BLOCK_PAGES;
    write_rows(&mut story, 2, 4);
    write_rows(&mut story, 4, 4);
    let sweep = |story: &mut Story, value| {
        story.meet(&TEAM);
        (last..last + BLOCK_PAGES).for_each(|number| story.sets(6, page(number), value));
    };
    (1..40).for_each(|value| sweep(&mut story, value));
    let published = story.total(|it| it.published_bytes);
    (40..43).for_each(|value| sweep(&mut story, value));
    assert_eq!(story.total(|it| it.published_bytes), published);
    story.meet(&TEAM);
    assert_eq!([0, 16, 32].map(|offset| story.gets(2, after(page(last), offset))), [42, last + 1, last + 1]);
}

#[test]
fn a_lost_page_between_the_rows_holds_nobody_up() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    story.sets(8, page(BLOCK_PAGES + 3), 1);
    story.leave(&[8, 9]);
    story.crash(4);
    write_rows(&mut story, 2, 3);
}

/// Eight workers on four machines take turns to write one word of every row, and publish it.
#[test]
fn narrow_rows_stay_homed_though_their_pages_are_published_many_times() {
    const ROWS: u64 = 24;
    let mut story = Story::in_pairs(OnFailure::Stop);
    let (x, workers) = (story.page_at(&[0]), [2, 3, 4, 5, 6, 7, 8, 9]);
    let word = move |row: u64, worker: u32| after(x, 512 + row * 22_016 + 8 * u64::from(worker));
    for worker in workers {
        (0..ROWS).for_each(|row| story.sets(worker, word(row, worker), 1));
        story.does(worker, async |t| t.just(Call::Publish).await);
    }
    story.meet(&workers);

    assert!((0..ROWS).all(|row| story.gets(2, word(row, 9)) == 1));
    assert_eq!((story.total(|it| it.pages_claimed), story.total(|it| it.pages_surrendered)), (2, 0));
}

/// Worker 2 has stepped on a page with its `owner`, has stored to it once more, and is then cut off from that one.
/// Gives the team, and the word.
fn with_a_diff_that_cannot_reach(owner: u16) -> (Story, [u32; 3], Address) {
    let mut story =
        Story::with(5, 4, |setup| (setup.job.regime, setup.mortal) = (OnFailure::Stop.into(), false));
    let (x, team) = (story.page_at(&[0, 4]), [1, 2, 3]);
    let y = after(x, 8);
    for value in 1..=8 {
        story.sets(owner.into(), x, value);
        story.sets(2, y, value);
        story.meet(&team);
    }
    story.sets(2, y, 9);
    story.cut(2, owner);
    (story, team, y)
}

#[test]
pub fn a_page_is_not_lent_without_the_diff_that_died_with_its_writer() {
    let (mut story, team, y) = with_a_diff_that_cannot_reach(1);
    let meet = async move |t: Thread| t.ask(Question::Barrier(barrier_of(&team))).await;
    let _writers = [1, 2].map(|worker| story.starts(worker, meet));
    assert!(story.does(3, meet).is_ok());
    story.crash(2);
    let reader = story.blocks(3, async move |t| t.get(y).await);

    story.stops();
    assert!(!story.is_done(&reader));
}

#[test]
pub fn an_owner_does_not_pass_a_barrier_without_the_diff_that_died_with_its_writer() {
    let (mut story, team, _) = with_a_diff_that_cannot_reach(3);
    let meet = async move |t: Thread| t.ask(Question::Barrier(barrier_of(&team))).await;
    // It signals only the first node, which releases the others.
    story.does(2, async |t| t.just(Call::Stay).await);
    let _others = [1, 2].map(|worker| story.starts(worker, meet));
    let owner = story.blocks(3, meet);
    story.crash(2);

    story.stops();
    assert!(!story.is_done(&owner));
}
