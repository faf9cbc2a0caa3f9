//! What the memory model promises of each kind of failure, one at a time.

use crate::story::{Story, TIMEOUT, read, write};
use lockclock_protocol::call::Question;
use lockclock_protocol::{Machine, WorkerId};
use lockclock_sim::World;

#[test]
fn a_holder_paused_past_its_lease_never_saves_its_section() {
    let mut story = Story::new(4, 4);
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2], x);
    story.writes(1, lock, x, 1);
    story.does(1, async move |t| {
        t.lock(lock).await;
        t.set(x, 2).await;
    });
    story.world.suspect(Machine(1));
    story.world.pause(Machine(1), TIMEOUT * 4, true);
    let unlock = story.starts(1, async move |t| t.unlock(lock).await);

    assert_eq!(story.reads(3, lock, x), 1);
    story.until("the paused node is expelled", |world| !world.is_up(Machine(1)));
    assert!(!story.is_done(&unlock));
    assert_eq!(story.reads(2, lock, x), 1);
}

#[test]
pub fn a_node_that_is_cut_off_grants_nothing_once_its_lease_is_out() {
    let mut story = Story::new(4, 4);
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2], x);
    (1..=10).for_each(|value| story.writes(1, lock, x, value));
    story.world.suspect(Machine(1));
    story.world.isolate(Machine(1));
    story.writes(3, lock, x, 11);

    story.blocks(1, async move |t| t.lock(lock).await);
}

#[test]
fn a_pause_shorter_than_the_timeout_kills_nobody() {
    let mut story = Story::new(3, 3);
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2], x);
    for machine in 0..3 {
        story.world.pause(Machine(machine), TIMEOUT * 9 / 10, true);
        story.writes(machine.into(), lock, x, machine.into());
        story.world.run_for(TIMEOUT * 2);
    }
    assert_eq!(story.world.tally().views, 0);
}

#[test]
fn a_minority_blocks() {
    let mut story = Story::new(3, 3);
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[0], x);
    story.writes(0, lock, x, 1);
    story.crash(1);
    story.crash(2);
    story.world.run_for(TIMEOUT);
    let reader = story.blocks(0, async move |t| read(&t, lock, x).await);
    story.world.run_for(TIMEOUT * 10);
    assert!(!story.is_done(&reader));
}

#[test]
fn a_living_holder_does_not_notice_that_its_home_died() {
    let mut story = Story::new(4, 3);
    let x = story.page_at(&[3]);
    let lock = story.lock_at(&[3], x);
    story.does(1, async move |t| {
        t.lock(lock).await;
        t.set(x, 1).await;
    });
    let waiter = story.blocks(2, async move |t| read(&t, lock, x).await);
    story.crash(3);
    story.until("the job is repaired", World::is_healthy);
    assert!(!story.is_done(&waiter));

    story.does(1, async move |t| t.unlock(lock).await);
    assert_eq!(story.finishes(waiter), 1);
}

#[test]
fn an_unlock_waits_for_the_backup() {
    let mut story = Story::new(4, 4);
    let x = story.page_at(&[3]);
    let lock = story.lock_at(&[0, 2], x);
    story.cut(0, 2);
    let section = story.blocks(1, async move |t| write(&t, lock, x, 1).await);
    story.crash(0);
    story.finishes(section);
    assert_eq!(story.reads(3, lock, x), 1);
}

#[test]
fn a_machine_that_comes_back_empty_serves_only_what_it_has_copied() {
    let mut story = Story::new(3, 1);
    let x = story.page_at(&[1, 2]);
    let lock = story.lock_at(&[1, 2], x);
    for (value, machine) in (1..).zip([1, 2, 1, 2]) {
        story.writes(0, lock, x, value);
        story.crash(machine);
        story.world.restart(Machine(machine));
        assert_eq!(story.reads(0, lock, x), value);
        story.until("the job is repaired", World::is_healthy);
    }
}

#[test]
fn thirteen_of_sixteen_machines_die_one_after_another() {
    let mut story = Story::new(16, 16);
    let data: Vec<_> = (0..16).map(|home| story.page_at(&[home])).collect();
    let locks: Vec<_> = (0..16).map(|home| story.lock_at(&[home], data[usize::from(home)])).collect();
    for machine in 0..13 {
        story.writes(machine.into(), locks[usize::from(machine)], data[usize::from(machine)], 7);
        story.crash(machine);
        story.until("the job is repaired", World::is_healthy);
    }
    (0..13).for_each(|index| assert_eq!(story.reads(15, locks[index], data[index]), 7));
}

#[test]
fn losing_both_copies_stops_the_job_and_a_third_copy_saves_it() {
    for (copies, backup) in [(2, 4), (3, 3)] {
        let mut story = Story::with(6, 6, |setup| setup.job.copies = copies);
        let x = story.page_at(&[1, backup]);
        let lock = story.lock_at(&[1, backup], x);
        story.writes(0, lock, x, 1);
        story.crash(1);
        story.crash(backup);
        if copies == 2 {
            assert!(story.stops().contains("machines [1, 4]"));
        } else {
            assert_eq!(story.reads(2, lock, x), 1);
        }
    }
}

#[test]
fn nodes_forget_workers_that_have_died_or_left() {
    let mut story = Story::new(4, 12);
    let page = story.page_at(&[3, 0]);
    let lock = story.lock_at(&[0], page);
    for worker in 1..12 {
        story.writes(worker, lock, page, worker.into());
        if worker % 2 == 1 {
            assert!(story.does(worker, async |t| t.ask(Question::Leave { value: 0 }).await).is_ok());
        }
        // A story's process does not exit by itself when it has left.
        story.world.kill(WorkerId(worker));
        story.settle();
    }
    let engines = story.world.nodes().filter_map(|(_, node)| node.engine());
    assert_eq!(engines.map(|engine| engine.workers_known()).sum::<usize>(), 1);
    assert_eq!(story.reads(0, lock, page), 11);
}
