//! A stalled path between two machines, and the way round it.

use crate::story::{Story, TIMEOUT};
use lockclock_protocol::{Epoch, Machine};

fn detours(story: &Story) -> u64 {
    story.world.nodes().map(|(_, node)| node.traffic().overhead.detours).sum()
}

#[test]
fn a_section_is_saved_round_a_stalled_path() {
    // From the worker's machine to the home and back, from the home to the backup, from that to the worker's.
    for stalled in [&[(1, 3)][..], &[(3, 1)], &[(1, 3), (3, 1)], &[(3, 4)], &[(4, 1)]] {
        let mut story = Story::new(5, 5);
        let x = story.page_at(&[0, 2]);
        let lock = story.lock_at(&[3, 4], x);
        stalled.iter().for_each(|&(from, to)| story.world.stall(Machine(from), Machine(to)));
        let began = story.world.now();
        (1..=20).for_each(|value| story.writes(1, lock, x, value));
        assert!(story.world.now() - began < TIMEOUT / 5, "{stalled:?} held up the sections");
        assert_eq!(story.reads(2, lock, x), 20);

        story.world.mend();
        story.world.run_for(TIMEOUT / 2);
        let so_far = detours(&story);
        (21..=40).for_each(|value| story.writes(1, lock, x, value));
        story.world.run_for(TIMEOUT * 3);
        assert_eq!((detours(&story), story.world.epoch()), (so_far, Epoch::FIRST));
    }
}

#[test]
fn a_path_that_stays_dead_costs_one_of_its_machines() {
    let mut story = Story::new(5, 5);
    let x = story.page_at(&[0, 2]);
    let lock = story.lock_at(&[3, 4], x);
    [1, 3].into_iter().for_each(|machine| story.world.suspect(Machine(machine)));
    story.world.stall(Machine(1), Machine(3));
    story.writes(1, lock, x, 7);
    story.until("one is dropped", |world| world.nodes().count() == 4 && world.is_healthy());
    assert_eq!(story.reads(2, lock, x), 7);
}
