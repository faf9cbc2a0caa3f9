//! Machines of different speeds under steady traffic.

use crate::story::Story;
use crate::traffic::{Traffic, percentile};
use lockclock_protocol::job::Regime;
use lockclock_protocol::{Epoch, Machine};
use std::rc::Rc;
use std::time::Duration;

const MACHINES: u16 = 8;
const SECOND: Duration = Duration::from_secs(1);
/// What a packet takes on a machine that is about half busy, and on one of half its speed.
const FAST: Duration = Duration::from_micros(550);
const SLOW: Duration = Duration::from_micros(1100);
/// The time between two sections of one worker.
const BUSY: Duration = Duration::from_millis(105);
const IDLE: Duration = Duration::from_secs(4);

/// Machine 6 has a speed of its own.
fn stage(others: Duration, sixth: Duration, gap: Duration) -> (Story, Rc<Traffic>) {
    let workers = 16 * u32::from(MACHINES);
    let mut story = Story::with(MACHINES, workers, |setup| {
        (setup.job.regime, setup.mortal) = (Regime::Stop, false);
        // These machines are far slower than real ones.
        setup.job.limits.busy_shard_requests = 5;
    });
    for machine in 0..MACHINES {
        story.world.slow_down(Machine(machine), if machine == 6 { sixth } else { others });
    }
    let traffic = Traffic::start(&mut story, workers, 256, gap);
    (story, traffic)
}

fn shards_led_by(story: &Story, machine: u16) -> usize {
    story.view().shards().filter(|&shard| story.chain_of(shard)[0] == machine).count()
}

#[test]
fn a_machine_that_falls_behind_is_relieved_until_it_keeps_up() {
    let (mut story, traffic) = stage(FAST, SLOW, BUSY);
    let mut seconds = Vec::new();
    for _ in 0..16 {
        let sections = traffic.run_for(&mut story, SECOND);
        seconds.push((percentile(&sections, 99), shards_led_by(&story, 6)));
    }
    println!("{seconds:?}");
    let (worst, (last, led)) = (seconds.iter().max().expect("time has passed").0, seconds[15]);
    assert!(last < Duration::from_millis(50) && worst > 4 * last, "{seconds:?}");
    assert!(led < 8 && seconds[11].1 == led, "{seconds:?}");
}

#[test]
fn nothing_moves_while_all_machines_keep_up_or_the_locks_are_idle() {
    for setting @ (others, sixth, gap) in [(FAST, FAST, BUSY), (FAST, 4 * SLOW, IDLE)] {
        let (mut story, traffic) = stage(others, sixth, gap);
        traffic.run_for(&mut story, 6 * SECOND);
        assert_eq!(story.world.epoch(), Epoch::FIRST, "{setting:?}");
    }
}

/// The queue stands at whichever machine has most to do, so that one is relieved though all are alike.
#[test]
fn a_job_that_overloads_all_its_machines_comes_to_rest_no_slower() {
    let (mut story, traffic) = stage(SLOW, SLOW, BUSY);
    let spells = [(); 8].map(|()| (traffic.run_for(&mut story, 3 * SECOND).len(), story.world.epoch().0));
    println!("{spells:?}");
    assert!(spells[7].1 == spells[5].1 && spells[7].0 >= spells[1].0 * 95 / 100, "{spells:?}");
}

#[test]
pub fn no_shard_goes_back_to_a_machine_that_has_been_relieved() {
    let (mut story, traffic) = stage(FAST, 2 * SLOW, BUSY);
    traffic.run_for(&mut story, 4 * SECOND);
    story.world.slow_down(Machine(6), FAST);
    story.world.slow_down(Machine(2), 2 * SLOW);
    traffic.run_for(&mut story, 2 * SECOND);
    let led = shards_led_by(&story, 6);
    traffic.run_for(&mut story, 12 * SECOND);
    assert!(led < 8 && shards_led_by(&story, 2) < 4);
    assert_eq!(shards_led_by(&story, 6), led, "it has been given shards again");
}

/// Among many machines some are always behind for a moment.
#[test]
fn a_large_job_is_stopped_only_for_a_machine_that_stays_behind() {
    let mut story = Story::with(32, 128, |setup| {
        (setup.job.regime, setup.mortal) = (Regime::Stop, false);
        setup.job.limits.busy_shard_requests = 0;
    });
    let traffic = Traffic::start(&mut story, 128, 256, 2 * SECOND);
    // This machine has little to do, so no queue outlasts its slowness.
    let (machine, share) = (Machine(10), shards_led_by(&story, 10));
    for _ in 0..3 {
        story.world.slow_down(machine, 2 * SLOW);
        traffic.run_for(&mut story, 4 * SECOND);
        story.world.slow_down(machine, Duration::ZERO);
        traffic.run_for(&mut story, 3 * SECOND);
    }
    assert_eq!(story.world.epoch(), Epoch::FIRST);
    story.world.slow_down(machine, 2 * SLOW);
    traffic.run_for(&mut story, 12 * SECOND);
    assert_eq!(story.world.epoch().0, Epoch::FIRST.0 + 1);
    assert!(shards_led_by(&story, machine.0) < share);
}
