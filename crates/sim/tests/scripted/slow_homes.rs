//! A machine that runs only now and then, in a job whose workers keep writing records.

use crate::story::{Story, after, write};
use lockclock_protocol::job::SHARED_BASE;
use lockclock_protocol::types::view::View;
use lockclock_protocol::{Epoch, LockId, Machine, NodeId};
use lockclock_sim::Dice;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

const MACHINES: u16 = 12;
const SLOW: u16 = 7;
const LOCKS: u64 = 100;

/// Its workers take a lock in every `gap`, until the flag is set.
fn at_work(gap: Duration) -> (Story, Rc<Cell<bool>>) {
    let mut story = Story::with(MACHINES, MACHINES.into(), |setup| {
        (setup.job.limits.paced_heartbeats, setup.job.limits.sections_before_deposits) = (4, 0);
    });
    let is_over = Rc::new(Cell::new(false));
    for worker in 0..MACHINES.into() {
        let is_over = is_over.clone();
        story.starts(worker, async move |t| {
            let mut dice = Dice::new(worker.into());
            while !is_over.get() {
                let row = after(SHARED_BASE, dice.roll(0..=LOCKS - 1) * 512);
                write(&t, LockId(row), after(row, 8), dice.roll(1..=u64::MAX - 1)).await;
                t.compute(gap).await;
            }
        });
    }
    (story, is_over)
}

/// Slows the machine until that epoch, but for two seconds at most.
fn starve_until(story: &mut Story, epoch: Epoch) {
    for _ in 0..100 {
        if story.world.epoch() < epoch {
            // It runs for long enough to send a heartbeat, but not to hear the answer.
            story.world.pause(Machine(SLOW), Duration::from_micros(19_900), true);
            story.world.run_for(Duration::from_millis(20));
        }
    }
}

fn finish(story: &mut Story, is_over: &Cell<bool>) {
    is_over.set(true);
    story.until("all is well", |world| world.is_healthy() && world.workers().all(|it| world.is_idle(it)));
    let reader = story.world.workers().next().expect("some live");
    for row in (0..LOCKS).map(|row| after(SHARED_BASE, row * 512)) {
        story.reads(reader.0, LockId(row), after(row, 8));
    }
}

fn fatal_pairs(view: &View) -> BTreeSet<BTreeSet<NodeId>> {
    view.chains.iter().map(|chain| chain.copies.iter().map(|copy| copy.node).collect()).collect()
}

fn shards_led(view: &View, node: NodeId) -> usize {
    view.shards().filter(|&shard| view.primary(shard) == node).count()
}

#[test]
pub fn a_slow_machine_stops_being_a_home() {
    let (mut story, is_over) = at_work(Duration::from_millis(8));
    let before = story.view().clone();
    starve_until(&mut story, Epoch(3));
    finish(&mut story, &is_over);

    let view = story.view();
    assert_eq!((view.epoch, view.members.len()), (Epoch(3), MACHINES.into()));
    assert_eq!([&before, view].map(|it| shards_led(it, NodeId(SLOW.into()))), [8, 0]);
    assert!(view.nodes().all(|node| shards_led(view, node) < 16));
    assert!(fatal_pairs(view).is_subset(&fatal_pairs(&before)), "some pair of deaths is newly fatal");
}

#[test]
fn but_not_in_a_job_that_seldom_takes_a_lock() {
    let (mut story, _) = at_work(Duration::from_millis(200));
    starve_until(&mut story, Epoch(2));
    assert_eq!(story.world.epoch(), Epoch::FIRST);
}

/// The oracle judges the reads.
#[test]
fn no_write_is_lost_if_the_old_home_its_heir_or_the_backup_dies_meanwhile() {
    for position in 0..3 {
        let (mut story, is_over) = at_work(Duration::from_millis(8));
        starve_until(&mut story, Epoch(2));
        let moving = story.view().chains.iter().find(|chain| chain.copies.len() == 3).expect("a shard moves");
        let dead = moving.copies[position].node.0 as u16;
        story.crash(dead);
        story.until("it is dropped", |world| {
            world.workers().count() < MACHINES.into() && world.epoch() > Epoch(2)
        });
        finish(&mut story, &is_over);
    }
}
