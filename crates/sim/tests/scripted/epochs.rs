//! What it costs to start a job and to enter an epoch, and what the roll call must wait for.

use crate::story::{Story, TIMEOUT, read, write};
use lockclock_protocol::{Epoch, Machine};

/// The packets for each node with which a job starts, and those with which it gets over a death. Heartbeats are taken off.
fn packets_for_each_node(machines: u16) -> [u64; 2] {
    let mut story = Story::unformed(machines, 1, |_| {});
    let mut packets_in = |timeouts, crash: Option<u16>| {
        let before = story.world.tally().packets;
        crash.into_iter().for_each(|machine| story.crash(machine));
        story.world.run_for(TIMEOUT * timeouts);
        story.world.tally().packets - before
    };
    let [start, idle, death] = [packets_in(2, None), packets_in(2, None), packets_in(2, Some(machines - 3))];
    assert_eq!(story.view().members.len(), usize::from(machines) - 1);
    story.meet_afresh(&[0]);
    let packets = [start - idle, death - idle];
    println!("{machines} nodes: {packets:?}");
    packets.map(|packets| packets.div_ceil(machines.into()))
}

fn packets_grow_no_faster_than_n_log_n(machines: u16) {
    let (few, many) = (packets_for_each_node(64), packets_for_each_node(machines));
    let most = few.map(|few| few * u64::from(machines.ilog2()) / u64::from(64u16.ilog2()));
    assert!(many[0] <= most[0] && many[1] <= most[1], "{few:?} have become {many:?}");
}

#[test]
fn starting_and_entering_an_epoch_stay_cheap_among_256_nodes() {
    packets_grow_no_faster_than_n_log_n(256);
}

#[test]
#[ignore = "takes 3 GB"]
fn starting_and_entering_an_epoch_stay_cheap_among_1024_nodes() {
    packets_grow_no_faster_than_n_log_n(1024);
}

#[test]
pub fn a_home_waits_for_a_report_that_the_roll_call_has_overtaken() {
    let mut story = Story::new(8, 4);
    let x = story.page_at(&[0]);
    let lock = story.lock_at(&[2], x);
    story.does(1, async move |t| t.lock(lock).await);
    story.crash(7);
    story.world.run_for(TIMEOUT);
    story.world.cut(Machine(1), Machine(2));
    story.until("the machine is dropped", |world| world.epoch() > Epoch::FIRST);
    let reader = story.blocks(3, async move |t| read(&t, lock, x).await);
    story.world.mend();
    story.does(1, async move |t| {
        t.set(x, 1).await;
        t.unlock(lock).await;
    });
    assert_eq!(story.finishes(reader), 1);
    story.does(3, async move |t| write(&t, lock, x, 2).await);
}
