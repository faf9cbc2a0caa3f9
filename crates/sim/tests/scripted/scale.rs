//! Jobs of up to a thousand machines, and how their packets grow.

use crate::story::{Story, barrier_of};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Barrier, Question, Start};
use lockclock_protocol::job::{OnFailure, Place, Regime, SHARED_BASE};
use lockclock_sim::program::{Task, Thread};
use lockclock_sim::run_losing_a_rack;
use std::time::Duration;

const THREADS: u32 = 8;

/// Threads all over the machines pass a count round, with a barrier between each two steps.
fn ring(t: Thread) -> Task {
    let word = |thread: u32| Address(SHARED_BASE.0 + u64::from(thread % THREADS) * PAGE_SIZE as u64);
    Box::pin(async move {
        let others = (1..THREADS).filter(|_| t.id == WorkerId(0));
        for thread in others.clone() {
            _ = t
                .ask(Question::Spawn { start: Start { bytes: vec![1], place: Some(Place(thread * 133)) } })
                .await;
        }
        for step in 1..=8 {
            t.set(word(t.id.0), step).await;
            t.compute(Duration::from_millis(25)).await;
            _ = t.ask(Question::Barrier(barrier_of(&Vec::from_iter(0..THREADS)))).await;
            assert_eq!(t.get(word(t.id.0 + 1)).await, step);
            _ = t.ask(Question::Barrier(barrier_of(&Vec::from_iter(0..THREADS)))).await;
        }
        for thread in others {
            _ = t.ask(Question::Join(WorkerId(thread))).await;
        }
        let last = if t.id.0 == 0 {
            Question::End { status: 0, reason: None }
        } else {
            Question::Leave { value: 0 }
        };
        _ = t.ask(last).await;
    })
}

/// What the wardens send for each machine, in a job that starts, takes checkpoints, loses a rack and finishes.
fn wardens_messages(machines: u16) -> u64 {
    let tally = run_losing_a_rack(machines, ring);
    assert_eq!((tally.finished, tally.restarts), (1, 1));
    (tally.beats + tally.notes) / u64::from(machines)
}

/// The packets of a barrier of one worker on each machine, when they first meet and once they have met often.
fn packets_of_a_barrier(machines: u16, regime: Regime) -> [u64; 2] {
    // No heartbeat falls among them.
    let timeout = Duration::from_secs(60);
    let mut story = Story::unformed(machines, machines.into(), |setup| {
        (setup.job.regime, setup.job.failure_timeout, setup.mortal) = (regime, timeout, false);
    });
    story.world.run_for(Duration::from_secs(1));
    let workers = Vec::from_iter(0..machines.into());
    let packets = [(); 5].map(|()| {
        let before = story.world.tally().packets;
        story.meet_at(Barrier::At { address: Address(8), count: machines.into(), instance: 0 }, &workers);
        // Acknowledgements count too.
        story.world.run_for(Duration::from_millis(300));
        story.world.tally().packets - before
    });
    [packets[0], packets[4]]
}

fn nothing_grows_faster_than_n_log_n(machines: u16) {
    let (count, log) = (u64::from(machines), u64::from(machines.ilog2()));
    let check =
        |what, few: u64, many: u64| assert!(6 * many <= log * few, "{what}: {few} have become {many}");
    check("wardens", wardens_messages(64), wardens_messages(machines));
    let barriers = |regime| [64, machines].map(|machines| packets_of_a_barrier(machines, regime));
    let ([few_logged, logged], [few_ahead, ahead]) =
        (barriers(OnFailure::Continue.into()), barriers(Regime::RunAhead));
    check("a logged barrier", few_logged[1] * count, logged[1] * 64);
    check("a first barrier", few_ahead[0] * count, ahead[0] * 64);
    // A mesh grows in steps. It has a stage for each factor of 16, with up to 15 signals and their acknowledgements.
    assert!(ahead[1] <= 31 * log.div_ceil(4) * count, "a mesh takes {}", ahead[1]);
}

#[test]
fn a_job_of_128_machines_loses_a_rack_and_passes_barriers_in_few_packets() {
    nothing_grows_faster_than_n_log_n(128);
}

#[test]
#[ignore = "takes 3 GB and two minutes"]
fn so_does_one_of_1024() {
    nothing_grows_faster_than_n_log_n(1024);
}
