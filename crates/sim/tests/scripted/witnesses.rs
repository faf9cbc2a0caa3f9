//! Releases that only a witness has. Workers 2 and 3 are on machine 1, whose witness is machine 0.

use crate::story::{Story, after, write};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::OnFailure;
use lockclock_protocol::{LockId, Machine, NodeId};

/// Worker 2's node keeps the token of a lock, and can no longer reach its home, which is machine 3.
fn scene() -> (Story, LockId, Address) {
    scene_of(2, 3)
}

fn scene_of(worker: u32, home: u16) -> (Story, LockId, Address) {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let x = story.page_at(&[4]);
    let lock = story.lock_at(&[home, 4], x);
    (1..=5).for_each(|value| story.writes(worker, lock, x, value));
    story.meet_with_round(&[worker]);
    story.reads(worker, lock, x);
    story.cut(worker as u16 / 2, home);
    (story, lock, x)
}

fn await_epoch(story: &mut Story) {
    let epoch = story.world.epoch();
    story.until("the view changes", |world| world.epoch() > epoch);
    story.settle();
}

#[test]
pub fn a_witnessed_release_outlives_either_machine() {
    for machine in [1, 0] {
        let (mut story, lock, x) = scene();
        story.writes(2, lock, x, 6);
        story.crash(machine);
        story.world.mend();

        assert_eq!(story.reads(8, lock, x), 6);
    }
}

#[test]
fn the_job_stops_if_both_die() {
    let (mut story, lock, x) = scene();
    story.writes(2, lock, x, 6);
    story.crash(1);
    story.crash(0);

    assert!(story.stops().starts_with("data was lost"));
}

#[test]
pub fn a_witness_is_on_another_machine() {
    let mut story = Story::with(3, 6, |setup| setup.job.nodes_per_host = 2);
    let x = story.page_at(&[4]);
    let lock = story.lock_at(&[2, 4], x);
    (1..=5).for_each(|value| story.writes(1, lock, x, value));
    story.cut(0, 1);
    story.starts(1, async move |t| {
        t.lock(lock).await;
        t.set(x, 6).await;
        t.unlock(lock).await;
    });
    story.settle();
    story.crash(0);
    story.world.mend();

    // The oracle knows whether that unlock had returned.
    assert!(story.reads(4, lock, x) >= 5);
}

/// Worker 2 has written under a lock that nobody has used before, and can no longer reach its home.
fn in_a_section() -> (Story, LockId, Address) {
    in_a_section_with(2)
}

fn in_a_section_with(copies: u8) -> (Story, LockId, Address) {
    let mut story = Story::in_pairs_with(OnFailure::Continue, |setup| setup.job.copies = copies);
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[3, 4], x);
    story.writes(8, lock, x, 5);
    story.does(2, async move |t| {
        t.lock(lock).await;
        t.set(x, 6).await;
    });
    story.cut(1, 3);
    (story, lock, x)
}

#[test]
fn a_quiet_lock_s_release_outlives_its_holder_witness_home_or_backup() {
    for machine in [1, 0, 3, 4] {
        let (mut story, lock, x) = in_a_section();
        let unlock = story.starts(2, async move |t| t.unlock(lock).await);
        story.settle();
        assert!(story.is_done(&unlock), "the unlock waits for the home");
        story.crash(machine);
        story.world.mend();

        assert_eq!(story.reads(4, lock, x), 6);
    }
}

#[test]
pub fn an_unlock_waits_for_the_witness() {
    let (mut story, lock, _) = in_a_section();
    story.cut(1, 0);
    let unlock = story.blocks(2, async move |t| t.unlock(lock).await);
    story.world.mend();

    story.finishes(unlock);
}

#[test]
pub fn a_nested_release_that_only_the_witness_has_is_seen_through_the_outer_lock() {
    let (mut story, lock, x) = in_a_section();
    let (y, other) = (after(x, 8), story.lock_at(&[4, 2], x));
    story.does(2, async move |t| {
        t.lock(other).await;
        t.set(y, 7).await;
        t.unlock(lock).await;
    });
    story.crash(1);

    assert_eq!(story.reads(4, other, y), 7);
}

/// Machine 1 is a lock's home too, and its release reaches neither its witness nor its backup. Machine 2 builds on that.
#[test]
pub fn a_witness_is_sent_the_unsafe_releases_that_a_token_has_brought() {
    let mut story = Story::with(10, 10, |setup| {
        (setup.job.limits.shards_per_slot, setup.job.limits.fewest_shards) = (1, 1);
        // So that the home grants its own worker the token without asking its backup.
        setup.job.limits.machines_to_reorder = u16::MAX;
    });
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[1], x);
    story.writes(1, lock, x, 5);
    let chains = story.view().shards().map(|shard| story.chain_of(shard)).filter(|chain| chain.contains(&1));
    let partners = Vec::from_iter(chains.flatten().filter(|&machine| machine != 1));
    partners.into_iter().for_each(|machine| story.cut(1, machine));
    story.blocks(1, async move |t| write(&t, lock, x, 6).await);
    story.writes(2, lock, after(x, 8), 7);
    [1, 2].into_iter().for_each(|machine| story.crash(machine));

    assert_eq!([x, after(x, 8)].map(|at| story.reads(0, lock, at)), [6, 7]);
}

/// Worker 2's token goes straight on to worker 4, who then holds it. Its home has heard of no release.
fn after_a_pass() -> (Story, LockId, Address) {
    let (mut story, lock, x) = in_a_section();
    story.world.mend();
    let acquire = story.blocks(4, async move |t| t.lock(lock).await);
    story.does(2, async move |t| t.unlock(lock).await);
    story.finishes(acquire);
    (story, lock, x)
}

#[test]
pub fn a_token_s_next_node_submits_what_it_was_passed() {
    let (mut story, lock, x) = after_a_pass();
    story.does(4, async move |t| t.unlock(lock).await);
    story.world.run_for(crate::story::TIMEOUT);

    assert_eq!(story.reads(8, lock, x), 6);
}

#[test]
pub fn a_node_that_submits_what_it_has_passed_on_does_not_jump_the_queue() {
    let (mut story, lock, x) = after_a_pass();
    let section = story.starts(3, async move |t| write(&t, lock, x, 7).await);
    // The token comes home, since its node is not told who follows.
    story.cut(3, 2);
    story.starts(2, async |t| t.just(Call::Publish).await);
    story.starts(4, async move |t| t.unlock(lock).await);
    story.world.run_for(crate::story::TIMEOUT / 4);
    story.world.mend();
    story.finishes(section);

    assert_eq!(story.reads(8, lock, x), 7);
}

#[test]
pub fn a_witness_submits_again_until_the_job_has_settled() {
    let (mut story, lock, x) = scene_of(6, 1);
    story.writes(6, lock, x, 6);
    story.crash(3);
    story.cut(2, 1);
    await_epoch(&mut story);
    story.world.restart(Machine(3));
    await_epoch(&mut story);
    story.world.mend();

    assert_eq!(story.reads(8, lock, x), 6);
}

#[test]
pub fn a_witness_keeps_an_unsaved_release_when_the_next_one_comes() {
    let (mut story, lock, x) = scene();
    story.writes(2, lock, x, 6);
    story.writes(2, lock, after(x, 8), 7);
    story.crash(1);
    story.world.mend();

    assert_eq!([x, after(x, 8)].map(|at| story.reads(8, lock, at)), [6, 7]);
}

#[test]
pub fn a_publication_shows_a_release_that_only_the_witness_has_had() {
    let (mut story, lock, x) = scene();
    (6..=8).for_each(|value| story.writes(2, lock, x, value));
    let publication = story.blocks(2, async |t| t.just(Call::Publish).await);
    story.world.mend();
    story.finishes(publication);

    assert_eq!(story.gets(8, x), 8);
}

#[test]
fn with_three_copies_a_release_outlives_its_holder_and_any_other_machine() {
    for other in [0, 2, 3, 4] {
        let (mut story, lock, x) = in_a_section_with(3);
        let unlock = story.starts(2, async move |t| t.unlock(lock).await);
        story.settle();
        assert!(story.is_done(&unlock), "the unlock waits for the home");
        [1, other].into_iter().for_each(|machine| story.crash(machine));

        assert_eq!(story.reads(if other == 4 { 0 } else { 8 }, lock, x), 6);
    }
}

#[test]
pub fn with_three_copies_an_unlock_waits_for_both_witnesses() {
    let (mut story, lock, _) = in_a_section_with(3);
    let NodeId(last) = story.view().witnesses_of(NodeId(1), 3).last().expect("it has two");
    story.cut(1, last as u16);
    let unlock = story.blocks(2, async move |t| t.unlock(lock).await);
    story.world.mend();

    story.finishes(unlock);
}
