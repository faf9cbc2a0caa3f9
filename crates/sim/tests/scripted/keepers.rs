//! Halos whose reader is their second copy, in a job that outlives its workers. Worker 2, on machine 1, writes a page that
//! worker 4 reads, on machine 2. Its home is machine 3.

use crate::story::{Story, TIMEOUT};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::OnFailure;

const STEPS: u64 = 6;

/// A job in which a change of one word is worth a keeper.
fn stage(machines: u16, nodes_per_host: u16) -> Story {
    Story::in_pairs_with(OnFailure::Continue, |setup| {
        (setup.job.machines, setup.job.nodes_per_host) = (machines, nodes_per_host);
        setup.job.limits.kept_change_bytes = 1;
    })
}

impl Story {
    /// The page has been rewritten so often that it has a keeper. The sixth machine has no workers.
    pub fn with_a_keeper() -> (Self, Address) {
        let mut story = stage(6, 1);
        let x = story.page_at(&[3, 4]);
        (1..=STEPS).for_each(|value| step(&mut story, x, value));
        assert!(story.total(|it| it.pages_kept) > 0);
        (story, x)
    }

    fn loses(&mut self, machine: u16) {
        let epoch = self.world.epoch();
        self.crash(machine);
        self.until("it is repaired", |world| world.epoch() > epoch && world.is_healthy());
    }
}

fn step(story: &mut Story, x: Address, value: u64) {
    story.sets(2, x, value);
    story.meet(&[2, 4]);
    assert_eq!(story.gets(4, x), value);
    story.meet(&[2, 4]);
}

#[test]
pub fn a_halo_outlives_its_owner_and_then_its_keeper() {
    for machines in [[1, 2], [2, 1]] {
        let (mut story, x) = Story::with_a_keeper();
        machines.into_iter().for_each(|machine| story.loses(machine));

        assert_eq!(story.gets(0, x), STEPS);
    }
}

#[test]
fn a_halo_outlives_its_owner_at_whichever_step() {
    for steps in 1..=STEPS {
        let mut story = stage(5, 1);
        let x = story.page_at(&[3, 4]);
        (1..=steps).for_each(|value| step(&mut story, x, value));
        story.crash(1);

        assert_eq!(story.gets(0, x), steps);
    }
}

#[test]
fn the_job_stops_if_both_die_at_once() {
    let (mut story, _) = Story::with_a_keeper();
    story.crash(1);
    story.crash(2);

    assert!(story.stops().contains("data was lost"));
}

#[test]
pub fn a_reader_on_the_writer_s_machine_is_no_keeper() {
    let mut story = stage(5, 2);
    let machine_of = |story: &Story, worker| {
        let job = story.world.job();
        job.machine_of_node(job.first_workers().nth(worker).expect("it is a rank").1)
    };
    let (x, machine) = (story.page_at(&[6]), machine_of(&story, 0));
    let reader =
        (2..10).find(|&worker| machine_of(&story, worker) == machine).expect("it has two nodes") as u32;
    for value in 1..=STEPS {
        story.sets(0, x, value);
        story.meet(&[0, reader]);
        story.gets(reader, x);
        story.meet(&[0, reader]);
    }
    story.crash(machine.0);

    assert_eq!(story.gets(7, x), STEPS);
}

#[test]
pub fn a_publication_that_its_keeper_has_missed_waits_for_the_home() {
    let (mut story, x) = Story::with_a_keeper();
    let epoch = story.world.epoch();
    story.crash(5);
    story.world.run_for(TIMEOUT * 3 / 4);
    story.cut(1, 2);
    story.sets(2, x, 9);
    let publication = story.blocks(2, async |t| t.just(Call::Publish).await);
    story.until("the machine is dropped", |world| world.epoch() > epoch);
    story.cut(1, 3);
    story.settle();
    assert!(!story.is_done(&publication));
    story.world.mend();
    story.finishes(publication);
    story.until("it is repaired", |world| world.is_healthy());
    story.crash(1);

    assert_eq!(story.gets(0, x), 9);
}

#[test]
fn a_halo_that_is_no_longer_read_is_no_longer_sent() {
    let (mut story, x) = Story::with_a_keeper();
    let mut sent_after = |steps: std::ops::Range<u64>| {
        for value in steps {
            story.sets(2, x, value);
            story.meet(&[2, 4]);
        }
        story.total(|it| it.published_bytes)
    };

    assert_eq!(sent_after(10..50), sent_after(50..60));
}
