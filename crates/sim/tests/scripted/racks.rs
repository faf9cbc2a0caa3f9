//! Racks that fail as one.

use crate::restarts::writers;
use crate::story::Story;
use lockclock_memory::Address;
use lockclock_protocol::racks::Racks;
use lockclock_protocol::{LockId, Machine};
use lockclock_sim::{Twist, run_twisted};

const MACHINES: u16 = 12;
const RACK: u16 = 4;

/// Each machine's rank has saved its number under a lock, and in a page, that its machine keeps.
fn written(racks: Racks) -> (Story, Vec<(LockId, Address)>) {
    let mut story = Story::with(MACHINES, MACHINES.into(), |setup| setup.job.racks = racks);
    let write = |machine: u16| {
        let page = story.page_at(&[machine]);
        let lock = story.lock_at(&[machine], page);
        story.writes(machine.into(), lock, page, u64::from(machine) + 1);
        (lock, page)
    };
    let places = (0..MACHINES).map(write).collect();
    (story, places)
}

fn machines_of(rack: u16) -> std::ops::Range<u16> {
    rack * RACK..(rack + 1) * RACK
}

fn lose(story: &mut Story, rack: u16) {
    machines_of(rack).for_each(|machine| story.crash(machine));
    await_health(story, MACHINES - RACK);
}

fn await_health(story: &mut Story, members: u16) {
    story.until("all copies are in place", |world| {
        let has_all =
            |view: &lockclock_protocol::types::view::View| view.members.len() == usize::from(members);
        world.nodes().all(|(_, node)| node.view().is_some_and(has_all)) && world.is_healthy()
    });
}

fn check(story: &mut Story, places: &[(LockId, Address)], rack: u16) {
    for (&(lock, page), value) in places.iter().zip(1..) {
        assert_eq!(story.reads((rack * RACK).into(), lock, page), value);
    }
}

#[test]
pub fn the_loss_of_any_rack_loses_no_saved_write() {
    for racks in [Racks::equal(MACHINES, 3), Racks::default()] {
        for rack in 0..3 {
            let (mut story, places) = written(racks.clone());
            lose(&mut story, rack);
            check(&mut story, &places, (rack + 1) % 3);
        }
    }
}

#[test]
pub fn nor_does_that_of_a_second_once_the_first_is_back() {
    for (first, second) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let (mut story, places) = written(Racks::equal(MACHINES, 3));
        lose(&mut story, first);
        machines_of(first).for_each(|machine| story.world.restart(Machine(machine)));
        await_health(&mut story, MACHINES);
        lose(&mut story, second);
        check(&mut story, &places, 3 - first - second);
    }
}

#[test]
pub fn a_job_goes_back_after_the_loss_of_a_machine_and_then_of_a_rack() {
    let tallies = Vec::from_iter((0..30).map(|seed| run_twisted(seed, Some(Twist::RackLoss), writers)));
    assert!(tallies.iter().all(|tally| tally.finished == 1));
    assert!(tallies.iter().any(|tally| tally.faults == 2));
}
