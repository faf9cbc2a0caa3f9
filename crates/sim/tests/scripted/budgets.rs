//! What a section may cost once a job is warm, with the default consistency. The weather is still, so every count is exact.
//!
//! Tighten a budget with each gain. A failure prints all that its test has counted.

use crate::spawns::create;
use crate::story::{Story, after, write};
use lockclock_memory::Address;
use lockclock_protocol::job::{Consistency, Mode, OnFailure, Regime, SHARED_BASE};
use lockclock_protocol::{Limits, LockId};
use lockclock_sim::program::Thread;
use lockclock_sim::{Dice, Weather};
use std::time::Duration;

const MACHINES: u16 = 8;
const LOCKS: u64 = 200;
const QUIET_LOCKS: u64 = 1000;
const RECORD_BYTES: u64 = 320;
const MUTEX_BYTES: u64 = 8;
/// Each worker's sections, before the count and within it.
const WARMING: u32 = 600;
const COUNTED: u32 = 150;

#[derive(Clone, Copy, Debug)]
enum Workload {
    /// A record for each lock, about 13 to a page.
    Packed,
    /// So many of those that a node seldom finds a lock in use, or takes it again soon.
    Quiet,
    /// The first, each in a block of its own.
    Spread,
    /// One of each lock's eight records, which lie on as many pages.
    Scatter,
    /// One lock for all.
    Hot,
    /// Each worker takes two locks of its own in turn.
    Private,
}

impl Workload {
    fn choose(self, worker: u64, turn: u32, dice: &mut Dice) -> (LockId, Address) {
        const APART: u64 = 1 << 20;
        let any = dice.roll(0..=LOCKS - 1);
        let (row, offset) = match self {
            Self::Packed => (any * (MUTEX_BYTES + RECORD_BYTES), 0),
            Self::Quiet => (dice.roll(0..=QUIET_LOCKS - 1) * (MUTEX_BYTES + RECORD_BYTES), 0),
            Self::Spread => (any * APART, 0),
            Self::Scatter => (any * APART, dice.roll(0..=7) * 8192),
            Self::Hot => (0, 0),
            Self::Private => ((2 * worker + u64::from(turn % 2)) * APART, 0),
        };
        (LockId(after(SHARED_BASE, row)), after(SHARED_BASE, row + MUTEX_BYTES + offset))
    }

    async fn run(self, t: Thread, sections: u32) {
        let mut dice = Dice::new(u64::from(t.id.0) << 32 | u64::from(sections));
        for turn in 0..sections {
            let (lock, record) = self.choose(t.id.0.into(), turn, &mut dice);
            t.lock(lock).await;
            let old = t.load(record..after(record, RECORD_BYTES)).await;
            t.store(record, &Vec::from_iter(old.iter().map(|byte| byte.wrapping_add(1)))).await;
            t.unlock(lock).await;
        }
    }
}

/// For one section. The bytes are without the headers of packets.
#[derive(Clone, Copy, Debug)]
struct Cost {
    round_trips: f64,
    packets: f64,
    bytes: f64,
}

fn sent(story: &Story) -> (u64, u64) {
    let traffic = story.world.nodes().map(|(_, node)| node.traffic());
    traffic.fold((0, 0), |(packets, bytes), it| (packets + it.packets, bytes + it.bytes))
}

/// Gives the time that the workers have taken, all together.
fn run_all(story: &mut Story, workload: Workload, sections: u32) -> Duration {
    let began = story.world.now();
    let mut errands = Vec::from_iter(
        story
            .world
            .workers()
            .map(|it| it.0)
            .collect::<Vec<_>>()
            .into_iter()
            .map(|worker| story.starts(worker, async move |t| workload.run(t, sections).await)),
    );
    let mut time = Duration::ZERO;
    while !errands.is_empty() {
        let running = errands.len();
        story.until("a worker is done", |world| {
            world.workers().filter(|&it| !world.is_idle(it)).count() < running
        });
        errands.retain(|it| !story.is_done(it));
        time += (story.world.now() - began) * (running - errands.len()) as u32;
    }
    time
}

fn measure(workload: Workload, regime: Regime, mode: Mode) -> Cost {
    let mut story = Story::with(MACHINES, if mode == Mode::Threads { 1 } else { MACHINES.into() }, |setup| {
        (setup.job.mode, setup.job.regime, setup.job.consistency) = (mode, regime, Consistency::Release);
        (setup.job.limits, setup.mortal) = (Limits::default(), false);
        setup.job.copies = if regime == Regime::RunAhead { 1 } else { 2 };
    });
    if mode == Mode::Threads {
        story.does(0, async |t| create(&t, u32::from(MACHINES) - 1).await);
        story.settle();
    }
    count(&mut story, workload, WARMING)
}

fn count(story: &mut Story, workload: Workload, warming: u32) -> Cost {
    run_all(story, workload, warming);
    let before = sent(story);
    let (time, now) = (run_all(story, workload, COUNTED), sent(story));
    let each = |all: f64| all / (f64::from(COUNTED) * story.world.workers().count() as f64);
    Cost {
        round_trips: each(time.div_duration_f64(2 * Weather::STILL.latency)),
        packets: each((now.0 - before.0) as f64),
        bytes: each((now.1 - before.1) as f64),
    }
}

/// The budgets are of round trips, packets and bytes: where unlocks are saved, and where they run ahead.
fn costs_at_most(workload: Workload, saved: [f64; 3], ahead: [f64; 3]) {
    let (mut counts, mut is_within) = (String::new(), true);
    for (regime, [round_trips, packets, bytes]) in
        [(OnFailure::Continue.into(), saved), (Regime::RunAhead, ahead)]
    {
        for mode in [Mode::Ranks(MACHINES.into()), Mode::Threads] {
            let cost = measure(workload, regime, mode);
            is_within &= cost.round_trips <= round_trips && cost.packets <= packets && cost.bytes <= bytes;
            counts += &format!("\n{regime:?}, {mode:?}: {cost:.2?}");
        }
    }
    assert!(is_within, "{workload:?} is over its budget of {saved:?} and {ahead:?}:{counts}");
}

#[test]
fn packed_records() {
    costs_at_most(Workload::Packed, [2.3, 6.6, 1520.0], [1.3, 4.2, 820.0]);
}

#[test]
fn spread_records() {
    costs_at_most(Workload::Spread, [2.3, 6.6, 1520.0], [1.3, 4.2, 820.0]);
}

#[test]
fn scattered_records() {
    costs_at_most(Workload::Scatter, [3.15, 9.5, 2260.0], [2.1, 7.0, 1500.0]);
}

#[test]
fn a_hot_lock() {
    costs_at_most(Workload::Hot, [4.2, 5.7, 1160.0], [3.3, 4.1, 670.0]);
}

#[test]
fn private_locks() {
    costs_at_most(Workload::Private, [1.1, 2.2, 420.0], [0.05, 0.1, 15.0]);
}

/// Sixteen workers take quiet locks in a job of so many `machines`.
fn quiet_cost(machines: u16) -> Cost {
    let mut story = Story::with(machines, 16, |setup| {
        (setup.job.consistency, setup.mortal) = (Consistency::Release, false);
        // A thousand locks stand for a million.
        setup.job.limits = Limits { revisit_sections: 4, ..Limits::default() };
    });
    count(&mut story, Workload::Quiet, WARMING / 2)
}

#[test]
fn a_quiet_lock_takes_four_hops_and_no_more_bytes_among_more_nodes() {
    let [few, many] = [16, 256].map(quiet_cost);
    assert!(few.round_trips <= 2.0 && few.packets <= 5.2 && few.bytes <= 1420.0, "{few:.2?}");
    assert!(many.round_trips <= 2.1 && many.bytes <= few.bytes * 1.15, "{many:.2?}, against {few:.2?}");
}

fn with_usual_limits(machines: u16) -> Story {
    Story::with(machines, machines.into(), |setup| {
        (setup.job.consistency, setup.job.limits, setup.mortal) =
            (Consistency::Release, Limits::default(), false);
    })
}

#[test]
fn a_page_that_is_fetched_ahead_for_its_mutex_is_bound_at_once() {
    const RECORDS: u64 = 1024;
    let mut story = with_usual_limits(4);
    for turn in 0..RECORDS {
        // Each is new. At even distances, pages would be fetched as a row, before their locks are asked for.
        let lock = after(SHARED_BASE, (turn * (turn + 1) / 2 % RECORDS) << 20);
        story.writes((turn % 4) as u32, LockId(lock), after(lock, MUTEX_BYTES), turn + 1);
    }
    let loose = story.total(|it| it.loose_releases);
    assert!(loose < RECORDS / 4, "{loose} releases were loose");
}

#[test]
fn an_array_of_records_is_bound_a_page_at_a_time() {
    let mut story = with_usual_limits(MACHINES);
    run_all(&mut story, Workload::Packed, COUNTED);
    let loose = story.total(|it| it.loose_releases);
    assert!(loose < LOCKS / 2, "{loose} releases were loose");
}

#[test]
fn a_token_serves_all_who_were_waiting_when_it_came() {
    const CREW: u32 = 40;
    let mut story = Story::with(3, 3 * CREW, |setup| {
        setup.job.workers_per_node = (CREW as u16).try_into().expect("it is not zero");
    });
    let (lock, word) = (LockId(SHARED_BASE), after(SHARED_BASE, MUTEX_BYTES));
    story.does(0, async move |t| t.lock(lock).await);
    let section = async move |t: Thread| write(&t, lock, word, t.id.0.into()).await;
    let mut waiters = Vec::from_iter((CREW..2 * CREW).map(|worker| story.starts(worker, section)));
    story.settle();
    waiters.push(story.blocks(2 * CREW, section));
    let before = story.total(|it| it.tokens);
    story.does(0, async move |t| t.unlock(lock).await);
    waiters.into_iter().for_each(|waiter| story.finishes(waiter));
    assert_eq!(story.total(|it| it.tokens), before + 2);
}

/// As an imaging code stacks: each turn takes a ticket, and adds to a tile of its own under many locks, whose bytes share pages.
#[test]
fn tiles_that_take_many_sections_between_two_payments_bind_nothing() {
    const PATCHES: u64 = 24;
    const BRICKS: u64 = 16;
    let mut story = Story::with(4, 4, |setup| {
        (setup.job.consistency, setup.job.regime, setup.job.copies) =
            (Consistency::Release, Regime::RunAhead, 1);
        (setup.job.limits, setup.mortal) = (Limits::default(), false);
    });
    let (queue, image) = (LockId(SHARED_BASE), after(SHARED_BASE, 1 << 20));
    for turn in 0..12 {
        story.does(turn as u32 % 4, async move |t| {
            write(&t, queue, after(queue.0, 8), turn + 1).await;
            for brick in turn * PATCHES * BRICKS..(turn + 1) * PATCHES * BRICKS {
                let lock = LockId(after(SHARED_BASE, 4096 + brick / BRICKS * MUTEX_BYTES));
                write(&t, lock, after(image, 160 * brick), 1).await;
            }
            write(&t, queue, after(queue.0, 16), turn + 1).await;
        });
        story.settle();
    }
    story.meet_with_round(&[0, 1, 2, 3]);
    assert!((0..12 * PATCHES * BRICKS).step_by(7).all(|brick| story.gets(0, after(image, 160 * brick)) == 1));
    assert!(story.total(|it| it.debts_paid) >= 11 * PATCHES);
    assert!(story.total(|it| it.breaches) < 10, "of 180 pages, more than the first few were bound");
}
