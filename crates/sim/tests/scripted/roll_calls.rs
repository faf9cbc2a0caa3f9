//! Epochs of jobs that are too large for a message from each node to each.

use crate::story::Story;

/// For each node, from the decision to drop a dead machine until every copy is repaired. Heartbeats are among them.
fn packets_for_an_epoch(machines: u16) -> u64 {
    let mut story = Story::with(machines, 2, |setup| setup.job.limits.neighbourhood_bits = 10);
    let packets = |story: &Story| story.world.nodes().map(|(_, node)| node.traffic().packets).sum::<u64>();
    let epoch = story.world.epoch();
    story.crash(machines - 1);
    story.until("the view changes", |world| world.epoch() > epoch);
    let before = packets(&story);
    story.until("all is repaired", |world| world.is_healthy());
    story.settle();
    (packets(&story) - before) / u64::from(machines)
}

#[test]
fn a_nodes_packets_for_an_epoch_do_not_grow_with_the_job() {
    let [some, many] = [40, 160].map(packets_for_an_epoch);
    assert!(many <= some + some / 4, "{some} among 40 machines, and {many} among 160");
}

/// The holder's machine keeps no copy for the lock's home, so only its report makes the home wait for it.
#[test]
pub fn a_home_waits_for_the_locks_that_a_member_carries_over() {
    const HOME: u16 = 10;
    let mut story = Story::new(40, 40);
    let x = story.page_at(&[HOME]);
    let lock = story.lock_at(&[HOME], x);
    story.does((HOME + 1).into(), async move |t| t.lock(lock).await);
    let rival = story.blocks(HOME.into(), async move |t| t.lock(lock).await);
    story.cut(HOME + 1, HOME);
    let epoch = story.world.epoch();
    story.crash(5);
    story.until("the view changes", |world| world.epoch() > epoch);
    story.settle();
    assert!(!story.is_done(&rival), "two workers have the lock");
    story.world.mend();
    story.does((HOME + 1).into(), async move |t| t.unlock(lock).await);
    story.finishes(rival);
}
