//! How often a section waits for a page, with its lock held. The weather is still, so every count is exact.

use crate::story::{Story, after};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::job::{Lack, OnFailure, Regime, SHARED_BASE};
use lockclock_protocol::{Limits, LockId, Slot, WorkerId};
use lockclock_sim::program::Thread;
use lockclock_sim::{Dice, Weather};

const MACHINES: u16 = 9;
const CREW: u32 = 4;
/// The last machine's workers only begin rounds.
const WORKERS: u32 = (MACHINES as u32 - 1) * CREW;
const PAGE: u64 = PAGE_SIZE as u64;
const REGIMES: [fn() -> Regime; 2] = [|| Regime::RunAhead, || OnFailure::Continue.into()];

const LOCK: LockId = LockId(SHARED_BASE);
const COUNT: Address = Address(SHARED_BASE.0 + 8);
const DATA: Address = Address(SHARED_BASE.0 + (1 << 20));

#[derive(Clone, Copy, Debug)]
enum Program {
    /// Appends an entry to a ring, and reads an earlier one if it `looks_back`.
    Ring { looks_back: bool },
    /// Changes one of so many patches, which lie so many pages apart.
    Patches { count: u64, apart: u64 },
}

/// Adds one to each of so many bytes.
async fn change(t: &Thread, at: Address, length: u64) {
    let old = t.load(at..after(at, length)).await;
    t.store(at, &Vec::from_iter(old.iter().map(|byte| byte.wrapping_add(1)))).await;
}

impl Program {
    async fn section(self, t: &Thread, dice: &mut Dice) {
        const ENTRY: u64 = 192;
        const ENTRIES: u64 = 2048;
        t.lock(LOCK).await;
        let count = t.get(COUNT).await;
        t.set(COUNT, count + 1).await;
        match self {
            Self::Ring { looks_back } => {
                change(t, after(DATA, count % ENTRIES * ENTRY), ENTRY).await;
                if looks_back {
                    t.get(after(DATA, dice.roll(0..=count.min(ENTRIES - 1)) * ENTRY)).await;
                }
            }
            Self::Patches { count, apart } => {
                change(t, after(DATA, dice.roll(0..=count - 1) * apart * PAGE), 256).await
            }
        }
        t.unlock(LOCK).await;
        // Its next turn then comes with the token's next visit.
        t.compute(Weather::STILL.latency).await;
    }
}

/// For one section.
#[derive(Debug)]
struct Cost {
    waits: f64,
    /// Of locks, that nodes were sent.
    bytes: f64,
    pages: f64,
    /// Those that came to the node.
    faults: f64,
}

fn story(regime: Regime) -> Story {
    Story::with(MACHINES, WORKERS + CREW, |setup| {
        setup.job.workers_per_node = (CREW as u16).try_into().expect("it is not zero");
        (setup.job.regime, setup.job.limits, setup.mortal) = (regime, Limits::default(), false);
        setup.job.copies = if regime == Regime::RunAhead { 1 } else { 2 };
    })
}

/// Has each worker make so many sections. Meanwhile come so many `rounds`, each of which writes the lock back as a checkpoint does.
fn run(story: &mut Story, program: Program, sections: u32, rounds: u64) -> Cost {
    let counts = |story: &Story| {
        let waits = story.total(|it| it.awaited_waits.for_pages() + it.quiet_waits.for_pages());
        [
            waits,
            story.total(|it| it.received_bytes),
            story.total(|it| it.pages_fetched),
            story.total(|it| it.faults),
        ]
    };
    let (before, first, all) = (counts(story), story.total(|it| it.sections), u64::from(sections * WORKERS));
    for worker in 0..WORKERS {
        story.starts(worker, async move |t| {
            let mut dice = Dice::new(first << 8 | u64::from(worker));
            for _ in 0..sections {
                program.section(&t, &mut dice).await;
            }
        });
    }
    for round in 1..=rounds {
        while story.total(|it| it.sections) < first + all * round / (rounds + 1) {
            story.world.run_for(Weather::STILL.latency);
        }
        story.meet_with_round(&[WORKERS]);
    }
    story.until("all are done", |world| (0..WORKERS).all(|it| world.is_idle(WorkerId(it))));
    let now = counts(story);
    let [waits, bytes, pages, faults] = [0, 1, 2, 3].map(|it| (now[it] - before[it]) as f64 / all as f64);
    Cost { waits, bytes, pages, faults }
}

fn costs(program: Program, rounds: u64) -> [Cost; 2] {
    let costs = REGIMES.map(|regime| {
        let mut story = story(regime());
        run(&mut story, program, 8, 0);
        run(&mut story, program, 40, rounds)
    });
    println!("{program:?} with {rounds} rounds: {costs:.3?}");
    costs
}

fn waits_less_than(most: f64, program: Program, rounds: u64) {
    assert!(costs(program, rounds).iter().all(|cost| cost.waits < most), "holders wait for pages");
}

const PATCHES: Program = Program::Patches { count: 20, apart: 19 };

#[test]
pub fn the_holder_of_a_busy_lock_finds_its_pages_there() {
    waits_less_than(0.01, PATCHES, 0);
}

#[test]
pub fn also_those_that_a_write_back_has_voided() {
    waits_less_than(0.04, PATCHES, 20);
}

#[test]
fn so_it_is_with_a_ring_that_sections_look_back_into() {
    [0, 20].into_iter().for_each(|rounds| waits_less_than(0.05, Program::Ring { looks_back: true }, rounds));
}

#[test]
pub fn and_its_holder_seldom_has_to_ask_its_node_for_a_page() {
    let costs = costs(Program::Ring { looks_back: true }, 0);
    assert!(costs.iter().all(|cost| cost.faults < 0.05), "holders ask page by page");
}

#[test]
fn a_machine_that_wants_room_for_checkpoints_still_fetches_ahead() {
    let mut story = story(Regime::RunAhead);
    (0..MACHINES).for_each(|it| story.world.lack(Slot(it), Lack { wanted: 1 << 20, ..Lack::default() }));
    run(&mut story, PATCHES, 8, 0);
    assert!(run(&mut story, PATCHES, 40, 8).waits < 0.04, "holders wait for pages");
}

#[test]
fn a_ring_that_nobody_reads_is_not_fetched() {
    let costs = costs(Program::Ring { looks_back: false }, 8);
    assert!(costs.iter().all(|cost| cost.pages < 1.25 && cost.bytes < 1750.0), "pages are fetched in vain");
}

#[test]
fn nor_is_a_table_that_sections_are_scattered_over() {
    let costs = costs(Program::Patches { count: 4000, apart: 2 }, 0);
    assert!(costs.iter().all(|cost| cost.pages < 1.2 && cost.bytes < 2100.0), "pages are fetched in vain");
}
