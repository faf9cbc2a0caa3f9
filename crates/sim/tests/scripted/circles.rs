//! Teams that meet without the registry, and what can cut a meeting short.

use crate::golden::golden;
use crate::story::{Errand, Story, TIMEOUT, after, barrier_of, read};
use lockclock_memory::Address;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Outcome, Question, Refusal};
use lockclock_sim::program::Thread;
use std::time::Duration;

/// Workers that each keep a number on one page, and read one another's.
struct Team {
    members: Vec<u32>,
    page: Address,
    step: u64,
}

impl Team {
    /// Steps until it is a circle, and once more.
    fn form(story: &mut Story, members: &[u32]) -> Self {
        let mut team = Self { members: members.to_vec(), page: story.page_at(&[0]), step: 0 };
        while meetings(story) == 0 {
            assert!(team.step < 20, "the team did not become a circle");
            team.step(story);
        }
        team
    }

    fn cell(&self, worker: u32, step: u64) -> Address {
        after(self.page, 16 * u64::from(worker) + 8 * (step % 2))
    }

    /// Each member's outcome will be that of the barrier, and the least number that it then sees.
    fn begin_step(&mut self, story: &mut Story) -> Vec<Errand<(Outcome, u64)>> {
        self.step += 1;
        let (step, barrier) = (self.step, barrier_of(&self.members));
        let cells: Vec<Address> = self.members.iter().map(|&member| self.cell(member, step)).collect();
        let begin = |&member: &u32| {
            let (own, cells) = (self.cell(member, step), cells.clone());
            story.starts(member, async move |t: Thread| {
                t.set(own, step).await;
                let (outcome, mut least) = (t.ask(Question::Barrier(barrier)).await, step);
                for cell in cells {
                    least = least.min(t.get(cell).await);
                }
                (outcome, least)
            })
        };
        self.members.iter().map(begin).collect()
    }

    fn step(&mut self, story: &mut Story) {
        for errand in self.begin_step(story) {
            let (outcome, least) = story.finishes(errand);
            assert_eq!((outcome.is_ok(), least), (true, self.step));
        }
    }
}

fn meetings(story: &Story) -> u64 {
    story.total(|it| it.meetings)
}

#[test]
fn the_golden_meeting() {
    let mut story = Story::with(4, 4, |setup| setup.mortal = false);
    let mut team = Team::form(&mut story, &[2, 3]);
    golden("circle", &mut story, |story| team.step(story));
}

#[test]
fn a_circle_steps_without_the_registry_or_the_page_s_home() {
    let mut story = Story::new(5, 5);
    let mut team = Team::form(&mut story, &[2, 3]);
    let (began, before) = (story.world.now(), meetings(&story));
    [2, 3].into_iter().for_each(|machine| story.cut(machine, 0));
    (0..10).for_each(|_| team.step(&mut story));
    assert_eq!((meetings(&story), story.world.now() < began + TIMEOUT), (before + 20, true));
}

#[test]
fn a_circle_sees_what_an_outsider_has_saved() {
    let mut story = Story::new(5, 5);
    let x = after(story.page_at(&[0]), 8192);
    let lock = story.lock_at(&[1], x);
    assert_eq!(story.does(2, async move |t| t.get(x).await), 0);
    story.does(4, async move |t| t.lock(lock).await);
    let mut team = Team::form(&mut story, &[2, 3]);
    story.does(4, async move |t| {
        t.set(x, 5).await;
        t.unlock(lock).await;
    });
    team.step(&mut story);
    assert_eq!(story.does(2, async move |t| t.get(x).await), 5);
}

#[test]
fn an_outsider_s_acquire_shows_what_a_circle_has_published() {
    let mut story = Story::new(5, 5);
    let team = Team::form(&mut story, &[2, 3]);
    let lock = story.lock_at(&[1], team.page);
    assert_eq!(story.reads(4, lock, team.cell(3, team.step)), team.step);
}

#[test]
fn a_witness_keeps_what_a_team_on_one_machine_has_published() {
    let mut story = Story::new(5, 10);
    let team = Team::form(&mut story, &[2, 7]);
    let (lock, cell) = (story.lock_at(&[1], team.page), team.cell(7, team.step));
    story.crash(2);
    assert_eq!(story.does(4, async move |t| read(&t, lock, cell).await), team.step);
}

#[test]
fn a_death_is_announced_only_when_the_dead_worker_s_steps_are_at_home() {
    let mut story = Story::new(5, 5);
    let team = Team::form(&mut story, &[2, 3]);
    let cell = team.cell(3, team.step);
    story.crash(3);
    let seen = story.does(4, async move |t| (t.ask(Question::Join(WorkerId(3))).await, t.get(cell).await));
    assert_eq!(seen, (Err(Refusal::OwnerDead), team.step));
}

#[test]
fn survivors_hear_the_same_though_a_last_arrival_reached_only_one() {
    for deaf in [2, 3] {
        let mut story = Story::new(5, 5);
        let mut team = Team::form(&mut story, &[2, 3, 4]);
        story.cut(4, deaf);
        let errands = team.begin_step(&mut story);
        story.settle();
        story.crash(4);
        let heard: Vec<_> = errands.into_iter().take(2).map(|errand| story.finishes(errand)).collect();
        assert_eq!(heard[0].0.is_ok(), heard[1].0.is_ok());
        assert!(heard.iter().all(|&(outcome, least)| outcome.is_err() || least == team.step), "{heard:?}");
    }
}

#[test]
fn a_meeting_that_the_dead_have_passed_is_passed_by_all() {
    let mut story = Story::new(5, 5);
    let mut team = Team::form(&mut story, &[2, 3]);
    let errands = team.begin_step(&mut story);
    // Each has the other's arrival on its way, and only one will hear that its own has come.
    story.world.run_for(Duration::from_micros(50));
    story.cut(3, 2);
    story.settle();
    assert!(!story.is_done(&errands[0]) && story.is_done(&errands[1]));
    story.crash(3);
    let (outcome, least) = story.finishes(errands.into_iter().next().expect("it has members"));
    assert_eq!((outcome.is_ok(), least), (true, team.step));
}

#[test]
fn the_job_stops_if_every_machine_of_a_circle_dies_at_once() {
    let mut story = Story::new(24, 24);
    let chains: Vec<Vec<u16>> = story.view().shards().map(|shard| story.keepers(shard)).collect();
    let shares_no_shard =
        |&other: &u16| !chains.iter().any(|chain| chain.contains(&23) && chain.contains(&other));
    let other = (5..23).find(shares_no_shard).expect("some two machines share no shard");
    Team::form(&mut story, &[other.into(), 23]);
    story.crash(other);
    story.crash(23);
    assert!(story.stops().contains("a team's latest writes"));
}
