//! A machine falls silent, and is suspended long before it could be dropped.

use crate::story::{Story, TIMEOUT, after, read};
use crate::traffic::Traffic;
use lockclock_protocol::call::Call;
use lockclock_protocol::{CondId, Machine, NodeId, Slot};
use std::collections::BTreeSet;
use std::time::Duration;

/// The machine that falls silent, and its worker.
const SILENT: u16 = 6;
const ITS_WORKER: u32 = 6;
const AIM: Duration = Duration::from_millis(250);

fn stage() -> Story {
    Story::new(8, 8)
}

fn isolate(story: &mut Story, machine: u16) {
    story.world.isolate(Machine(machine));
}

/// Worker 5 asks for a lock of its own at a silent machine, and so has that suspended.
fn suspend(story: &mut Story, machine: u16) {
    let x = story.page_at(&[0, 4]);
    let (lock, began) = (story.lock_at(&[machine], x), story.world.now());
    story.reads(5, lock, x);
    assert!(story.view().is_suspended(NodeId(machine.into())), "after {:?}", story.world.now() - began);
}

fn await_reinstatement(story: &mut Story) {
    let reversals = story.world.tally().reversals;
    story.world.mend();
    story.until("the machine is reinstated", |world| world.tally().reversals > reversals);
    story.settle();
}

/// A machine of 64 loses its power under traffic. Only locks whose tokens it had, or had asked for, keep anybody waiting.
fn others_locks_are_soon_served_without(dead: u16) {
    let mut story = Story::new(64, 64);
    let traffic = Traffic::start(&mut story, 64, 1000, Duration::from_millis(20));
    traffic.run_for(&mut story, TIMEOUT / 2);
    let view = story.view().clone();
    story.crash(dead);
    let sections = traffic.run_for(&mut story, TIMEOUT * 3 / 2);
    let (late, prompt): (Vec<_>, Vec<_>) = sections.into_iter().partition(|it| it.ended - it.began > AIM);
    let late_locks = BTreeSet::from_iter(late.iter().map(|section| section.lock));
    let place =
        |lock| view.chain(view.shard_of_lock(lock)).copies.iter().position(|it| it.node.0 == dead.into());
    for role in [Some(0), Some(1), None] {
        let of_role = prompt.iter().filter(|it| place(it.lock) == role && !late_locks.contains(&it.lock));
        println!(
            "copy {role:?}: {:?} at most",
            of_role.map(|it| it.ended - it.began).max().expect("there are some")
        );
    }
    assert!(late_locks.len() <= 3, "{late:#?}");
    assert_eq!(BTreeSet::from_iter(prompt.iter().map(|section| section.worker)).len(), 63);
    assert_eq!((story.view().members.len(), story.world.tally().suspensions), (63, 1));
}

#[test]
fn locks_are_served_within_a_quarter_of_a_second_of_a_death() {
    others_locks_are_soon_served_without(40);
}

#[test]
pub fn so_they_are_if_the_leader_and_the_registry_die() {
    others_locks_are_soon_served_without(0);
}

#[test]
pub fn an_unlock_whose_witness_and_backup_has_died_returns_as_soon() {
    let mut story = stage();
    let (x, witness) =
        (story.page_at(&[1]), story.view().witnesses_of(NodeId(1), 2).next().expect("it has one").0 as u16);
    let lock = story.lock_at(&[1, witness], x);
    story.does(1, async move |t| {
        t.lock(lock).await;
        t.set(x, 1).await;
    });
    story.writes(2, story.lock_at(&[2], x), after(x, 8), 1);
    story.crash(witness);
    let died = story.world.now();
    story.does(1, async move |t| t.unlock(lock).await);
    assert!(story.world.now() - died < AIM, "it has waited for the drop");
}

#[test]
pub fn a_suspended_holder_keeps_its_lock_and_its_section() {
    for home in [2, SILENT] {
        let mut story = stage();
        let x = story.page_at(&[0]);
        let lock = story.lock_at(&[home], x);
        story.does(ITS_WORKER, async move |t| t.lock(lock).await);
        isolate(&mut story, SILENT);
        suspend(&mut story, SILENT);
        let holder = story.blocks(ITS_WORKER, async move |t| {
            t.set(x, 1).await;
            t.unlock(lock).await;
        });
        let reader = story.blocks(1, async move |t| read(&t, lock, x).await);
        await_reinstatement(&mut story);
        story.finishes(holder);
        assert_eq!((story.finishes(reader), story.chain_of(story.view().shard_of_lock(lock))[0]), (1, home));
    }
}

#[test]
fn a_home_whose_backup_is_suspended_serves_its_own_worker() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2, SILENT], x);
    story.writes(1, lock, x, 1);
    isolate(&mut story, SILENT);
    story.writes(2, lock, x, 2);
    assert_eq!((story.reads(1, lock, x), story.view().members.len()), (2, 8));
}

#[test]
pub fn a_suspended_home_grants_its_own_worker_nothing() {
    let mut story = stage();
    isolate(&mut story, 7);
    suspend(&mut story, 7);
    await_reinstatement(&mut story);
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[SILENT], x);
    assert_eq!(story.reads(ITS_WORKER, lock, x), 0);
    story.world.run_for(AIM);
    isolate(&mut story, SILENT);
    story.writes(1, lock, x, 1);
    let reader = story.blocks(ITS_WORKER, async move |t| read(&t, lock, x).await);
    story.world.mend();
    assert_eq!(story.finishes(reader), 1);
}

#[test]
pub fn a_token_that_is_held_through_one_suspension_is_known_in_the_next() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[SILENT], x);
    story.does(ITS_WORKER, async move |t| t.lock(lock).await);
    isolate(&mut story, SILENT);
    suspend(&mut story, SILENT);
    await_reinstatement(&mut story);
    isolate(&mut story, SILENT);
    suspend(&mut story, SILENT);
    story.blocks(1, async move |t| t.lock(lock).await);
}

#[test]
pub fn a_machine_that_has_missed_two_epochs_may_have_any_token_of_its_own() {
    let stage = || {
        let mut story = stage();
        let lock = story.lock_at(&[SILENT], story.page_at(&[0]));
        story.does(ITS_WORKER, async move |t| t.lock(lock).await);
        isolate(&mut story, 7);
        suspend(&mut story, 7);
        story.world.mend();
        (story, lock)
    };
    let ((mut rehearsal, _), (mut story, lock)) = (stage(), stage());
    rehearsal.until("the other machine is reinstated", |world| world.tally().reversals == 1);
    // It is accused before that epoch, and suspended after it.
    story.world.run_for(rehearsal.world.now() - story.world.now() - Duration::from_millis(95));
    isolate(&mut story, SILENT);
    let taker = story.starts(1, async move |t| t.lock(lock).await);
    story.world.run_for(2 * AIM);
    assert_eq!((story.world.tally().reversals, story.world.tally().suspensions), (1, 2));
    assert!(!story.is_done(&taker));
}

#[test]
pub fn a_write_waits_for_every_node_that_had_the_page_from_the_suspended_home() {
    let mut story = Story::with(8, 16, |setup| setup.job.nodes_per_host = 2);
    let (x, flag) = (story.page_at(&[12]), story.page_at(&[0]));
    let lock = story.lock_at(&[12], flag);
    assert_eq!(story.gets(13, x), 0);
    isolate(&mut story, SILENT);
    story.reads(1, lock, flag);
    let writer = story.blocks(1, async move |t| {
        t.set(x, 1).await;
        t.just(Call::Publish).await;
    });
    story.world.mend_around(Slot(12));
    story.world.run_for(AIM);
    assert!(!story.is_done(&writer), "a node still has the old page");
    story.world.mend();
    story.finishes(writer);
}

#[test]
fn nothing_is_lost_if_the_backup_dies_while_it_stands_in() {
    let mut story = stage();
    let x = story.page_at(&[SILENT]);
    let (y, chain) = (after(x, 8), story.chain_of(story.view().shard_of_block(x.page().block())));
    let (lock, worker) = (story.lock_at(&chain, x), u32::from(chain[1] == 0));
    story.writes(worker, lock, x, 1);
    story.world.run_for(AIM);
    isolate(&mut story, SILENT);
    story.writes(worker, lock, y, 2);
    assert_eq!((story.view().members.len(), story.world.tally().suspensions), (8, 1));
    story.crash(chain[1]);
    story.world.mend();
    assert_eq!([x, y].map(|at| story.reads(ITS_WORKER, lock, at)), [1, 2]);
}

#[test]
pub fn a_primary_that_comes_back_as_the_backup_takes_the_others_log() {
    let mut story = stage();
    let x = story.page_at(&[SILENT]);
    let (y, chain) = (after(x, 8), story.chain_of(story.view().shard_of_block(x.page().block())));
    let lock = story.lock_at(&chain, x);
    story.sets(ITS_WORKER, y, 2);
    isolate(&mut story, SILENT);
    let publisher = story.blocks(ITS_WORKER, async |t| t.just(Call::Publish).await);
    story.writes(1, lock, x, 1);
    story.world.run_for(AIM);
    story.world.mend();
    story.finishes(publisher);
    // With the next release the witness forgets that one, so only the chain has it.
    story.world.run_for(TIMEOUT);
    story.writes(1, story.lock_at(&[0], x), after(x, 16), 3);
    await_reinstatement(&mut story);
    assert_eq!(story.reads(2, lock, x), 1);
}

#[test]
pub fn a_waiter_sleeps_through_a_suspension_and_is_woken_by_its_signal() {
    let mut story = stage();
    let x = story.page_at(&[0]);
    let (lock, cond) = (story.lock_at(&[2], x), CondId(story.lock_at(&[SILENT], x).0));
    let waiter = story.blocks(1, async move |t| {
        t.lock(lock).await;
        t.just(Call::Wait { cond, lock, publishes: true }).await;
        t.unlock(lock).await;
    });
    isolate(&mut story, SILENT);
    suspend(&mut story, SILENT);
    story.world.mend();
    story.world.run_for(TIMEOUT);
    assert!(story.view().is_suspended(NodeId(SILENT.into())) && !story.is_done(&waiter));
    story.does(3, async move |t| t.signal(cond, false).await);
    story.finishes(waiter);
}

#[test]
pub fn a_machine_that_keeps_pausing_is_soon_left_alone() {
    let mut story = stage();
    let traffic = Traffic::start(&mut story, 8, 256, Duration::from_millis(20));
    for _ in 0..12 {
        story.world.pause(Machine(SILENT), Duration::from_millis(200), true);
        traffic.run_for(&mut story, TIMEOUT * 5 / 2);
    }
    let suspensions = story.world.tally().suspensions;
    assert!((1..=3).contains(&suspensions), "it was suspended {suspensions} times");
}

#[test]
fn a_pause_that_keeps_no_lock_waiting_costs_no_epoch() {
    let mut story = stage();
    story.world.pause(Machine(SILENT), TIMEOUT / 2, true);
    story.meet(&[0, 1, 2, 3, 4, 5, 6, 7]);
    assert_eq!(story.world.tally().views, 0);
}
