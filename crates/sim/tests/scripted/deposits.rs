//! Witnessed releases of tokens that go home. Machine 0 shares shards with machines 3 and 4, and with no other.

use crate::story::{Story, after, write};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::job::Consistency;
use lockclock_sim::Weather;
use std::time::Duration;

const MACHINES: u16 = 7;
/// Chains whose home is, and is not, a partner of machine 0.
const NEAR: [u16; 2] = [4, 1];
const FAR: [u16; 2] = [1, 5];

fn scene(chain: [u16; 2], workers_each: u32) -> (Story, LockId, Address) {
    let mut story = Story::with(MACHINES, u32::from(MACHINES) * workers_each, |setup| {
        (setup.job.limits.sections_before_deposits, setup.job.consistency) = (0, Consistency::Release);
    });
    let x = story.page_at(&[6]);
    let lock = story.lock_at(&chain, x);
    story.writes(0, lock, x, 1);
    story.world.run_for(Duration::from_millis(250));
    (story, lock, x)
}

fn hops_of(story: &mut Story, action: impl FnOnce(&mut Story)) -> u128 {
    let began = story.world.now();
    action(story);
    (story.world.now() - began).as_nanos() / Weather::STILL.latency.as_nanos()
}

#[test]
fn a_section_takes_four_hops() {
    for chain in [NEAR, FAR] {
        let (mut story, lock, x) = scene(chain, 1);
        assert_eq!(hops_of(&mut story, |story| story.writes(0, lock, x, 2)), 4);
    }
}

#[test]
fn no_lock_waits_for_the_failure_timeout_of_its_backup_or_of_a_witness() {
    for dead in [5, 3] {
        let (mut story, lock, x) = scene(FAR, 1);
        let epoch = story.world.epoch();
        story.crash(dead);
        for (value, worker) in (2..).zip([0, 6, 0, 6]) {
            story.writes(worker, lock, x, value);
        }
        assert_eq!(story.world.epoch(), epoch);
    }
}

#[test]
fn a_deposit_outlives_any_one_machine() {
    for (chain, machine) in [NEAR, FAR].into_iter().flat_map(|chain| [0, 1, 3, 4, 5].map(|it| (chain, it))) {
        let (mut story, lock, x) = scene(chain, 1);
        story.cut(chain[0], chain[1]);
        story.writes(0, lock, x, 2);
        story.crash(machine);
        story.world.mend();

        assert_eq!(story.reads(2, lock, x), 2);
    }
}

#[test]
pub fn and_both_its_node_and_a_home_that_is_no_partner() {
    let (mut story, lock, x) = scene(FAR, 1);
    story.cut(1, 5);
    story.writes(0, lock, x, 2);
    story.crash(0);
    story.crash(1);
    story.world.mend();

    assert_eq!(story.reads(2, lock, x), 2);
}

#[test]
fn the_job_stops_if_a_node_dies_with_the_home_that_was_its_witness() {
    let (mut story, lock, x) = scene(NEAR, 1);
    story.cut(4, 1);
    story.writes(0, lock, x, 2);
    story.crash(0);
    story.crash(4);

    assert!(story.stops().starts_with("data was lost"));
}

/// The token brings machine 0 a release that nobody else but its maker has, and both die.
#[test]
pub fn no_witness_answers_without_the_release_that_came_with_the_token() {
    for chain in [NEAR, FAR] {
        let (mut story, lock, x) = scene(chain, 1);
        story.does(2, async move |t| {
            t.lock(lock).await;
            t.set(x, 2).await;
        });
        let later = story.blocks(0, async move |t| write(&t, lock, after(x, 8), 3).await);
        story.cut(2, chain[0]);
        story.starts(2, async move |t| t.unlock(lock).await);
        story.settle();
        let has_returned = story.is_done(&later);
        story.crash(0);
        story.crash(2);
        story.world.mend();

        let found = [x, after(x, 8)].map(|at| story.reads(6, lock, at));
        assert_eq!(found, if has_returned { [2, 3] } else { [1, 0] });
        assert_eq!(has_returned, chain == FAR);
    }
}

/// A token waits at the gate, and serves sections until its node decides to keep it. Their witness is then no longer the home.
#[test]
pub fn a_new_witness_gets_what_the_last_has_not_answered_for() {
    const WORKERS: u32 = 24;
    let (mut story, lock, x) = scene(NEAR, WORKERS);
    let y = story.page_at(&[2]);
    let owed = story.lock_at(&[2], y);
    story.writes(0, owed, y, 1);
    story.cut(0, 2);
    story.does(0, async move |t| t.lock(lock).await);
    story.cut(0, 4);
    story.starts(0, async move |t| {
        t.set(x, 2).await;
        t.unlock(lock).await;
    });
    let has_returned = |turn: u32| {
        story.world.run_for(Duration::from_millis(1));
        let section = async move |t| write(&t, lock, after(x, 8), turn.into()).await;
        let errand = story.starts(turn * u32::from(MACHINES), section);
        story.world.run_for(Duration::from_millis(1));
        story.is_done(&errand)
    };
    let last = (1..WORKERS).map(has_returned).position(|it| it).expect("the token is kept") as u64 + 1;
    story.crash(0);
    story.world.mend();

    assert_eq!([x, after(x, 8)].map(|at| story.reads(6, lock, at)), [2, last]);
}

#[test]
pub fn a_deposit_waits_for_no_company_once_a_worker_waits_for_it() {
    let (mut story, lock, x) = scene(FAR, 1);
    let inner = story.lock_at(&[0], x);
    story.writes(0, lock, x, 2);
    story.does(0, async move |t| t.lock(lock).await);
    let hops = hops_of(&mut story, |story| story.writes(0, inner, after(x, 8), 3));
    assert!(hops <= 6, "an inner section took {hops} hops");
}
