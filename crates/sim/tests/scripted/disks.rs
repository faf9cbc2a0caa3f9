//! Jobs with `--data`.

use crate::story::{Story, TIMEOUT, write};
use lockclock_protocol::Machine;
use lockclock_protocol::disk::afresh::{self, Kind, Listing, Objection, UsedFolder};
use lockclock_protocol::disk::{Opening, USUAL_SLACK};
use lockclock_sim::{Data, Dice, Oracle, Platter, World};
use std::cell::Cell;
use std::rc::Rc;

/// Three machines with slow disks, and two ranks that are not on the last.
fn with_disks(platters: &[Platter; 3], earlier: Option<Oracle>) -> Story {
    Story::formed(world_of(platters, earlier), 2)
}

fn world_of(platters: &[Platter; 3], earlier: Option<Oracle>) -> World {
    let data = Data {
        platters: platters.into(),
        earlier,
        repairs: false,
        slack: USUAL_SLACK,
        latency: TIMEOUT / 100,
        fuse: u64::MAX,
    };
    World::with_data(Story::setup(3, 2), Dice::new(0), Box::new(|_| None), Some(data))
}

fn without_the_last_machine(platters: &[Platter; 3]) -> Story {
    let mut story = with_disks(platters, None);
    story.crash(2);
    story.world.run_for(TIMEOUT * 3);
    story
}

/// Random programs have mostly ended when a machine comes back. Here both copies have unsynced changes then.
#[test]
fn a_machine_that_joins_while_disks_are_busy_leaves_every_log_readable() {
    // A rehearsal shows which shards the joiner takes over, as their primary and as their backup.
    let mut story = without_the_last_machine(&Default::default());
    story.world.restart(Machine(2));
    story.until("the machine is back", |world| world.is_healthy());
    story.world.run_for(TIMEOUT);
    let places = [[2, 0], [1, 2]].map(|chain| {
        let x = story.page_at(&chain);
        (story.lock_at(&chain, x), x)
    });
    for missing in 0..3 {
        let mut platters = <[Platter; 3]>::default();
        let mut story = without_the_last_machine(&platters);
        let is_over = Rc::new(Cell::new(false));
        let writers = [0, 1].map(|rank| {
            let (is_over, (lock, x)) = (is_over.clone(), places[rank]);
            story.starts(rank as u32, async move |t| {
                let mut count = 0;
                while !is_over.get() {
                    count += 1;
                    write(&t, lock, x, count).await;
                }
                count
            })
        });
        story.world.restart(Machine(2));
        story.until("the machine is back", |world| world.is_healthy());
        story.world.run_for(TIMEOUT);
        is_over.set(true);
        let counts = writers.map(|writer| story.finishes(writer));
        assert!(places.iter().all(|it| story.chain_of(story.view().shard_of_lock(it.0)).contains(&2)));

        platters[missing] = Platter::default();
        let mut story = with_disks(&platters, Some(story.world.into_oracle()));
        assert_eq!(story.world.tally().damaged_disks, 0);
        assert_eq!(places.map(|(lock, x)| story.reads(1, lock, x)), counts);
    }
}

/// The kill comes before any other node has heard of the last write.
#[test]
pub fn a_folder_from_just_before_a_kill_is_not_trusted_alone() {
    for (old, lost, is_refused) in
        [(&[1][..], &[2][..], true), (&[1, 2], &[], true), (&[1], &[], false), (&[], &[2], false)]
    {
        let mut platters = <[Platter; 3]>::default();
        let mut story = with_disks(&platters, None);
        let x = story.page_at(&[1, 2]);
        let lock = story.lock_at(&[1, 2], x);
        story.writes(0, lock, x, 1);
        story.world.run_for(TIMEOUT);
        let copies = platters.each_ref().map(Platter::copy);
        story.writes(1, lock, x, 2);
        let earlier = story.world.into_oracle();
        old.iter().for_each(|&index: &usize| platters[index] = copies[index].clone());
        lost.iter().for_each(|&index: &usize| platters[index] = Platter::default());
        let mut world = world_of(&platters, Some(earlier));
        world.run_until(TIMEOUT * 20, |world| world.workers().next().is_some() || world.ending().is_some());
        match world.ending().and_then(|it| it.reason.as_ref()) {
            Some(refusal) => assert!(is_refused && refusal.contains("which are copies"), "{refusal}"),
            None => assert_eq!(Story::formed(world, 2).reads(0, lock, x), 2, "a saved write is lost"),
        }
    }
}

/// Gives the refusal, or else the job once it has begun.
fn begin(platters: &[Platter; 3], earlier: Option<Oracle>) -> Result<Story, String> {
    let mut world = world_of(platters, earlier);
    world.run_until(TIMEOUT * 20, |world| world.workers().next().is_some() || world.ending().is_some());
    world.ending().and_then(|it| it.reason.clone()).map_or_else(|| Ok(Story::formed(world, 2)), Err)
}

#[test]
pub fn one_old_disk_is_not_trusted_though_its_run_had_lost_a_machine() {
    let platters = <[Platter; 3]>::default();
    let first = without_the_last_machine(&platters).world.into_oracle();
    let mut story = with_disks(&[Platter::default(), platters[1].clone(), platters[2].clone()], Some(first));
    let x = story.page_at(&[1, 2]);
    let lock = story.lock_at(&[1, 2], x);
    story.writes(0, lock, x, 1);
    let third = begin(
        &[platters[0].clone(), Platter::default(), Platter::default()],
        Some(story.world.into_oracle()),
    );
    assert!(third.is_err_and(|it| it.contains("too few good disks")), "a saved write is lost");
}

#[test]
pub fn no_job_starts_afresh_beside_a_folder_that_one_machine_has_under_another_number() {
    for (machine, kind) in [(0, Kind::Regions), (2, Kind::Regions), (1, Kind::Checkpoints)] {
        let mut platters = <[Platter; 3]>::default();
        platters[machine].beside = Listing::Used(UsedFolder { kind, number: 7, is_readable: true });
        let outcome = begin(&platters, None);
        assert!(
            outcome.is_err_and(|it| it.contains(&format!("{}7", kind.prefix()))),
            "it has started afresh"
        );
        assert!(platters.iter().all(|it| it.changes.get() == 0));
    }
}

#[test]
pub fn nor_does_one_that_may_be_new_without_an_answer_from_every_machine() {
    let answers = || [("a".into(), Some(Listing::Unused)), ("b".into(), None)];
    let if_any = Opening { resume: true, may_be_new: true, repair: false };
    let verdict = afresh::decide(Kind::Checkpoints, if_any, answers());
    assert!(verdict == Err(Objection::Unheard("b".into())), "it has started afresh");
    assert_eq!(afresh::decide(Kind::Checkpoints, Opening::default(), answers()), Ok(()));
}
