//! Jobs with `--data`.

use crate::story::{Story, TIMEOUT, write};
use lockclock_protocol::Machine;
use lockclock_protocol::disk::USUAL_SLACK;
use lockclock_sim::{Data, Dice, Oracle, Platter, World};
use std::cell::Cell;
use std::rc::Rc;

/// Three machines with slow disks, and two ranks that are not on the last.
fn with_disks(platters: &[Platter; 3], earlier: Option<Oracle>) -> Story {
    let data = Data {
        platters: platters.into(),
        earlier,
        slack: USUAL_SLACK,
        latency: TIMEOUT / 100,
        fuse: u64::MAX,
    };
    let world = World::with_data(Story::setup(3, 2), Dice::new(0), Box::new(|_| None), Some(data));
    let mut story = Story { world };
    story.until("the job forms", |world| world.workers().count() == 2 && world.is_healthy());
    story
}

/// Found on real processes. The joiner's empty copies go between a primary and a backup that has unsynced changes.
#[test]
pub fn a_machine_that_joins_while_disks_are_busy_leaves_every_log_readable() {
    let mut platters = <[Platter; 3]>::default();
    let mut story = with_disks(&platters, None);
    story.crash(2);
    story.world.run_for(TIMEOUT * 3);
    let x = story.page_at(&[0, 1]);
    let lock = story.lock_in(story.view().shards().last().expect("there are shards"), x);
    let is_over = Rc::new(Cell::new(false));
    let seen = is_over.clone();
    let writer = story.starts(0, async move |t| {
        let mut count = 0;
        while !seen.get() {
            count += 1;
            write(&t, lock, x, count).await;
        }
        count
    });
    story.world.restart(Machine(2));
    story.until("the machine is back", |world| world.is_healthy());
    story.world.run_for(TIMEOUT);
    is_over.set(true);
    let count = story.finishes(writer);
    assert_eq!(story.chain_of(story.view().shard_of_lock(lock))[0], 2);

    platters[2] = Platter::default();
    let mut story = with_disks(&platters, Some(story.world.into_oracle()));
    assert_eq!((story.world.tally().damaged_disks, story.reads(1, lock, x)), (0, count));
}
