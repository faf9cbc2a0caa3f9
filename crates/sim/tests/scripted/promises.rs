//! Promises 1 and 4 as they are worded, and barriers that a death has broken.

use crate::story::{Story, TIMEOUT, after, barrier_of};
use lockclock_protocol::call::{Answer, Question, Refusal, Start};
use lockclock_protocol::job::{Mode, OnFailure, Place};
use lockclock_protocol::membership::STRANDED_PATIENCE;
use lockclock_protocol::{Epoch, Machine, WorkerId};
use lockclock_sim::World;

#[test]
pub fn a_barrier_of_some_shows_what_an_outsider_has_saved() {
    let teams: [&[u32]; 2] = [&[2, 3], &[2, 4]];
    for (on_failure, team) in
        [OnFailure::Stop, OnFailure::Continue].into_iter().flat_map(|it| teams.map(|team| (it, team)))
    {
        let mut story = Story::in_pairs(on_failure);
        let x = story.page_at(&[3]);
        let lock = story.lock_at(&[4], after(x, 4096));
        for value in 1..=3 {
            assert_eq!(story.gets(2, x), value - 1);
            // By then the team has a seat or a mesh, or at least needs no round.
            (0..4).for_each(|_| story.meet(team));
            story.writes(0, lock, x, value);
            story.meet(team);
            assert_eq!(story.gets(2, x), value);
        }
    }
}

#[test]
fn so_does_it_if_the_outsider_is_on_a_machine_that_has_rejoined() {
    let mut story = Story::with(4, 1, |setup| setup.job.mode = Mode::Threads);
    let create = |story: &mut Story, place, workers| {
        let start = Start { bytes: vec![1], place: Some(Place(place)) };
        story.does(0, async |t| t.ask(Question::Spawn { start }).await).unwrap();
        story.until("the thread has started", |world| world.workers().count() == workers);
    };
    let x = story.page_at(&[1]);
    let lock = story.lock_at(&[2], after(x, 4096));
    create(&mut story, 1, 2);
    assert_eq!(story.gets(1, x), 0);
    (0..4).for_each(|_| story.meet(&[0, 1]));
    story.crash(3);
    story.until("machine 3 is dropped", |world| world.epoch() > Epoch::FIRST);
    story.world.restart(Machine(3));
    story.until("it is back", World::is_healthy);
    create(&mut story, 3, 3);
    story.writes(2, lock, x, 42);
    story.meet(&[0, 1]);
    assert_eq!(story.gets(1, x), 42);
}

#[test]
fn barriers_need_no_rounds_once_nobody_saves() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let x = story.page_at(&[3]);
    story.writes(0, story.lock_at(&[4], x), x, 1);
    story.meet(&[2, 4]);
    let rounds = story.total(|counters| counters.rounds);
    (0..10).for_each(|_| story.meet(&[2, 4]));
    assert_eq!(story.total(|counters| counters.rounds), rounds);
}

#[test]
pub fn a_split_that_parts_both_copies_from_the_voters_is_waited_out() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[3, 4]);
    let lock = story.lock_at(&[3, 4], x);
    story.writes(0, lock, x, 7);
    for machine in [3, 4].map(Machine) {
        story.world.suspect(machine);
        story.world.isolate(machine);
    }
    story.world.run_for(TIMEOUT * 5);
    story.world.mend();
    assert_eq!(story.reads(1, lock, x), 7);
}

/// The voters that are left are a bare majority, which names nobody as silent while one of their reports is late.
#[test]
pub fn last_copies_are_given_up_though_the_voters_are_sometimes_late() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[3, 4]);
    story.writes(0, story.lock_at(&[3, 4], x), x, 7);
    story.crash(3);
    story.crash(4);
    let end = story.world.now() + STRANDED_PATIENCE + TIMEOUT * 10;
    while !story.world.run_until(TIMEOUT * 4, |world| world.ending().is_some()) {
        assert!(story.world.now() < end, "the crashed machines are still waited for");
        story.world.pause(Machine(1), TIMEOUT / 4, false);
    }
    assert!(story.stops().starts_with("data was lost"));
}

#[test]
fn one_of_those_machines_is_dropped_once_the_other_is_back() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[3, 4]);
    let lock = story.lock_at(&[3, 4], x);
    story.writes(0, lock, x, 7);
    story.world.suspect(Machine(3));
    story.world.isolate(Machine(3));
    story.world.run_for(TIMEOUT / 4);
    story.crash(4);
    story.world.run_for(TIMEOUT * 5);
    story.world.mend();
    story.until("the job is repaired", World::is_healthy);
    assert_eq!(story.reads(1, lock, x), 7);
}

#[test]
fn a_barrier_whose_users_all_live_is_not_broken_with_anothers() {
    let mut story = Story::new(4, 3);
    story.meet(&[0, 1]);
    story.world.kill(WorkerId(2));
    let leader = story.blocks(1, async |t| t.ask(Question::Barrier(barrier_of(&[0, 1]))).await);
    let with_helper = story.does(0, async |t| t.ask(Question::Barrier(barrier_of(&[0, 2]))).await);
    assert_eq!(with_helper, Err(Refusal::OwnerDead));
    story.settle();
    assert!(!story.is_done(&leader));
    assert!(story.does(0, async |t| t.ask(Question::Barrier(barrier_of(&[0, 1]))).await).is_ok());
    assert!(matches!(story.finishes(leader), Ok(Answer::Passed { .. })));
}

#[test]
pub fn a_node_that_falls_idle_sends_home_the_pages_that_it_took_over() {
    let mut story =
        Story::with(4, 3, |setup| (setup.job.regime, setup.mortal) = (OnFailure::Stop.into(), false));
    let x = story.page_at(&[2, 0]);
    story.sets(0, x, 42);
    story.does(0, async |t| _ = t.ask(Question::SavedPrivately).await);
    for step in 1..=20 {
        story.meet(&[0, 1]);
        story.sets(1, after(x, 8), step);
    }
    assert!(story.total(|counters| counters.pages_moved) > 0);
    story.does(1, async |t| _ = t.ask(Question::Leave { value: 0 }).await);
    story.crash(1);
    story.until("the job is repaired", World::is_healthy);
    assert_eq!(story.gets(0, x), 42);
    assert!(story.world.ending().is_none());
}

#[test]
fn a_node_that_had_written_anothers_page_may_die_once_it_is_idle() {
    let mut story =
        Story::with(4, 3, |setup| (setup.job.regime, setup.mortal) = (OnFailure::Stop.into(), false));
    let x = story.page_at(&[3, 0]);
    for step in 1..=20 {
        story.sets(1, x, step);
        if step > 5 {
            story.sets(2, after(x, 2048), step);
        }
        story.meet(&[1, 2]);
    }
    story.does(2, async |t| _ = t.ask(Question::Leave { value: 0 }).await);
    story.crash(2);
    story.until("the job is repaired", World::is_healthy);
    story.meet(&[0, 1]);
    assert_eq!(story.gets(0, after(x, 2048)), 20);
}

#[test]
fn a_page_that_is_no_longer_scratch_outlives_its_node() {
    let mut story = Story::new(4, 4);
    let x = story.page_at(&[3, 0]);
    story.marks(1, x);
    for step in 1..=12 {
        if step == 6 {
            assert!(story.total(|counters| counters.pages_claimed) > 0);
            story.does(1, async move |t| _ = t.ask(Question::UnmarkScratch(x.page()..x.page().next())).await);
        }
        story.sets(1, x, step);
        story.meet(&[1, 2]);
    }
    story.crash(1);
    story.mourns(2, 1);
    assert_eq!(story.gets(2, x), 12);
}

#[test]
fn a_section_is_not_copied_for_each_lock_that_its_dead_worker_held() {
    const LOCKS: u64 = 64;
    let mut story = Story::new(4, 4);
    let x = story.page_at(&[3, 0]);
    let lock = move |number| lockclock_protocol::LockId(after(x, 8192 + 8 * number));
    story.does(1, async move |t| {
        for number in 0..LOCKS {
            t.lock(lock(number)).await;
        }
        t.store(x, &[7; 4096]).await;
    });
    story.starts(1, async move |t| t.unlock(lock(LOCKS - 1)).await);
    story.until("the node has the release", |world| {
        world.nodes().filter_map(|(_, node)| node.engine()).any(|engine| engine.counters().sections > 0)
    });
    story.world.kill(WorkerId(1));
    story.mourns(2, 1);
    story.settle();
    assert_eq!(story.reads(2, lock(0), x), u64::from_le_bytes([7; 8]));
    let repeated = story.total(|counters| counters.received_bytes);
    assert!(repeated < 4096, "its next holder was sent {repeated} bytes with the lock");
}

#[test]
pub fn what_a_team_on_one_node_has_published_outlives_that_node() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[3, 4]);
    for step in 1..=5 {
        story.sets(2, x, step);
        story.meet(&[2, 3]);
    }
    story.crash(1);
    story.mourns(0, 2);
    assert_eq!(story.gets(0, x), 5);
}

#[test]
fn a_machine_that_is_a_little_late_after_an_outage_is_not_dropped() {
    let mut story = Story::new(4, 4);
    (0..4).for_each(|machine| story.world.isolate(Machine(machine)));
    story.world.run_for(TIMEOUT * 4);
    story.world.mend();
    story.world.isolate(Machine(3));
    story.world.run_for(TIMEOUT * 9 / 10);
    story.world.mend();
    story.world.run_for(TIMEOUT * 4);
    assert_eq!(story.world.tally().views, 0);
}
