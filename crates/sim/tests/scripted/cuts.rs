//! An atomic's change within a section is held back with it. The section is cut only once another worker has long waited for that.

use crate::story::{Errand, Story, TIMEOUT, after, barrier_of};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::disk::USUAL_SLACK;
use lockclock_protocol::job::Consistency;
use lockclock_protocol::{CondId, LockId, ShardId, WorkerId};
use lockclock_sim::program::{Patience, Thread};
use lockclock_sim::{Data, Dice, Oracle, Platter, Weather, World};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::rc::Rc;
use std::time::Duration;

/// Neither is on a machine that keeps the registry or the data.
const HOLDER: u32 = 5;
const OTHER: u32 = 6;
const SEEDS: u64 = 100;

/// Two counts with their words' locks, some plain data, and a mutex for each worker.
#[derive(Clone, Copy)]
struct Places {
    counts: [(Address, LockId); 2],
    entry: Address,
    mutexes: Address,
}

impl Places {
    fn mutex(&self, worker: u32) -> LockId {
        LockId(after(self.mutexes, 8 * u64::from(worker)))
    }

    async fn count(&self, t: &Thread, which: usize) -> u64 {
        t.count(self.counts[which].0, self.counts[which].1).await
    }
}

fn lay_out(story: &mut Story, chain: &[u16]) -> Places {
    let page = story.page_at(chain);
    story.does(0, async move |t| (0..3).for_each(|index| t.judge_alone(after(page, 4096 * index))));
    let count =
        |index: u64| (after(page, 4096 * index), story.lock_at(&chain[..1], after(page, 4096 * (4 + index))));
    Places { counts: [0, 1].map(count), entry: after(page, 2 * 4096), mutexes: after(page, 8 * 4096) }
}

/// The holder has stored an entry and counted it, in a section that is still open. The other has had both pages before.
fn counted() -> (Story, Places) {
    let mut story = Story::new(7, 7);
    let at = lay_out(&mut story, &[1, 4]);
    assert_eq!([at.counts[0].0, at.entry].map(|it| story.gets(OTHER, it)), [0, 0]);
    story.does(HOLDER, async move |t| {
        t.lock(at.mutex(HOLDER)).await;
        t.set(at.entry, 42).await;
        at.count(&t, 0).await;
    });
    (story, at)
}

fn other_counts(story: &mut Story, at: Places) -> Errand<u64> {
    story.blocks(OTHER, async move |t| at.count(&t, 0).await)
}

/// The other has waited for that, and gone on.
fn cut() -> (Story, Places) {
    let (mut story, at) = counted();
    let count = other_counts(&mut story, at);
    assert_eq!(story.finishes(count), 1);
    (story, at)
}

fn die(story: &mut Story, loses_machine: bool) {
    if loses_machine { story.crash(HOLDER as u16) } else { story.world.kill(WorkerId(HOLDER)) }
}

/// The count and the entry that the next holder of the dead one's mutex finds.
fn left_behind(story: &mut Story, at: Places) -> (u64, u64) {
    story.world.run_for(TIMEOUT * 3);
    assert_eq!(story.world.ending(), None, "the job has stopped");
    story.does(0, async move |t| {
        t.lock(at.mutex(HOLDER)).await;
        (at.count(&t, 0).await, t.get(at.entry).await)
    })
}

#[test]
fn the_next_user_of_the_word_waits_for_the_unlock() {
    let (mut story, at) = counted();
    let count = other_counts(&mut story, at);
    story.does(HOLDER, async move |t| t.unlock(at.mutex(HOLDER)).await);
    story.settle();
    assert!(story.is_done(&count));
    assert_eq!(story.finishes(count), 1);
}

#[test]
pub fn a_death_discards_a_change_that_another_waits_for() {
    for loses_machine in [false, true] {
        let (mut story, at) = counted();
        let count = story.starts(OTHER, async move |t| at.count(&t, 0).await);
        story.world.run_for(TIMEOUT / 2);
        die(&mut story, loses_machine);
        assert_eq!(left_behind(&mut story, at), (1, 0));
        assert_eq!(story.finishes(count), 0);
    }
}

#[test]
pub fn a_long_wait_for_other_bytes_cuts_nothing() {
    let (mut story, at) = counted();
    let read = story.starts(OTHER, async move |t| {
        t.just(Call::Alive(t.id)).await;
        t.get(at.entry).await
    });
    story.world.run_for(TIMEOUT * 5);
    die(&mut story, false);
    assert_eq!(left_behind(&mut story, at), (0, 0));
    assert_eq!(story.finishes(read), 0);
}

#[test]
pub fn a_holder_may_wait_in_any_way_for_one_that_needs_its_change() {
    for manner in ["lock", "barrier", "signal", "word"] {
        let (mut story, at) = counted();
        let (mutex, spare) = (at.mutex(OTHER), at.mutex(0));
        let (cond, barrier) = (CondId(spare.0), Question::Barrier(barrier_of(&[HOLDER, OTHER])));
        story.does(OTHER, async move |t| {
            t.lock(mutex).await;
            at.count(&t, 1).await;
        });
        let meeting = barrier.clone();
        let wait = story.blocks(HOLDER, async move |t| match manner {
            "lock" => t.lock(mutex).await,
            "barrier" => t.just(Call::Ask(meeting)).await,
            "word" => assert_eq!(at.count(&t, 1).await, 1),
            _ => {
                t.lock(spare).await;
                t.just(Call::Wait { cond, lock: spare, publishes: true }).await;
            }
        });
        let found = story.does(OTHER, async move |t| {
            let found = (at.count(&t, 0).await, t.get(at.entry).await);
            t.unlock(mutex).await;
            if manner == "barrier" {
                t.just(Call::Ask(barrier)).await
            } else {
                t.signal(cond, true).await
            }
            found
        });
        story.finishes(wait);
        // In a cycle of two words either section may be the one that is cut.
        assert_eq!(found, (1, 42), "{manner}");
    }
}

#[test]
pub fn the_holder_sees_later_changes_and_its_unlock_undoes_none() {
    let (mut story, at) = cut();
    assert_eq!(story.does(HOLDER, async move |t| at.count(&t, 0).await), 2, "it found its own change");
    // A section that is cut holds nothing more.
    let count = story.starts(OTHER, async move |t| at.count(&t, 0).await);
    story.settle();
    assert!(story.is_done(&count));
    assert_eq!(story.finishes(count), 3);
    story.does(HOLDER, async move |t| t.unlock(at.mutex(HOLDER)).await);
    assert_eq!(left_behind(&mut story, at), (4, 42));
}

#[test]
fn a_death_in_a_section_that_is_cut_stops_the_job_and_nobody_is_granted_its_lock() {
    for loses_machine in [false, true] {
        let (mut story, at) = cut();
        let next = story.blocks(0, async move |t| t.lock(at.mutex(HOLDER)).await);
        die(&mut story, loses_machine);
        assert!(story.stops().contains("cannot be discarded"));
        assert!(story.has_no_result(&next));
    }
}

#[test]
fn so_does_a_worker_that_leaves_there_before_it_has_heard_of_the_cut() {
    let (mut story, at) = cut();
    let next = story.blocks(0, async move |t| t.lock(at.mutex(HOLDER)).await);
    story.starts(HOLDER, async |t| t.just(Call::Ask(Question::Leave { value: 0 })).await);
    assert!(story.stops().contains("cannot be discarded"));
    assert!(story.has_no_result(&next));
}

#[test]
pub fn a_cut_lasts_until_all_that_was_published_is_saved() {
    let (mut story, at) = cut();
    story.writes(HOLDER, at.mutex(0), at.counts[1].0, 7);
    story.settle();
    die(&mut story, false);
    assert!(story.stops().contains("cannot be discarded"));
}

#[test]
pub fn a_machine_may_die_as_soon_as_the_unlock_has_returned() {
    let (mut story, at) = cut();
    let registry = story.chain_of(ShardId::REGISTRY)[0];
    // The holder then knows that it holds nothing back, so its unlock need not tell every node.
    story.reads(HOLDER, at.mutex(0), at.entry);
    let unlock = story.starts(HOLDER, async move |t| t.unlock(at.mutex(HOLDER)).await);
    assert!(story.chain_of(story.view().shard_of_lock(at.mutex(HOLDER))).iter().all(|&it| it != registry));
    story.cut(HOLDER as u16, registry);
    story.settle();
    if !story.is_done(&unlock) {
        story.world.mend();
    }
    story.finishes(unlock);
    story.crash(HOLDER as u16);
    assert_eq!(left_behind(&mut story, at), (2, 42));
}

/// The other has waited for nearly long enough, and then the holder's node cannot reach the primary of this chain for a while.
fn cut_without(chain_of: impl Fn(&Story, Places) -> Vec<u16>) -> (Story, Errand<u64>, u16) {
    let (mut story, at) = counted();
    let read = story.starts(OTHER, async move |t| {
        t.just(Call::Alive(t.id)).await;
        t.get(at.counts[0].0).await
    });
    story.world.run_for(Duration::from_millis(950));
    let primary = chain_of(&story, at)[0];
    story.cut(HOLDER as u16, primary);
    story.world.run_for(Duration::from_millis(200));
    assert!(!story.is_done(&read), "the other went on");
    (story, read, primary)
}

#[test]
pub fn nobody_goes_on_from_a_cut_that_the_registry_has_not_logged() {
    let (mut story, read, _) = cut_without(|story, _| story.chain_of(ShardId::REGISTRY));
    story.world.mend();
    assert_eq!(story.finishes(read), 1);
}

#[test]
pub fn nobody_goes_on_before_the_change_is_in_its_page() {
    let (mut story, read, _) = cut_without(|_, _| vec![1]);
    story.world.mend();
    assert_eq!(story.finishes(read), 1);
}

#[test]
pub fn a_cut_outlasts_the_registrys_machine() {
    let (mut story, read, registry) = cut_without(|story, _| story.chain_of(ShardId::REGISTRY));
    story.crash(registry);
    assert_eq!(story.finishes(read), 1);
}

#[test]
fn a_death_while_the_cut_is_being_logged_is_outlived() {
    let (mut story, read, _) = cut_without(|story, _| story.chain_of(ShardId::REGISTRY));
    die(&mut story, false);
    story.settle();
    story.world.mend();
    assert_eq!(story.finishes(read), 0);
}

fn with_disks(platters: &[Platter; 3], earlier: Option<Oracle>, repairs: bool) -> World {
    let (platters, latency) = (platters.into(), TIMEOUT / 1000);
    let data = Data { platters, earlier, repairs, slack: USUAL_SLACK, latency, fuse: u64::MAX };
    let mut world = World::with_data(Story::setup(3, 2), Dice::new(0), Box::new(|_| None), Some(data));
    world.run_until(TIMEOUT * 20, |world| world.workers().next().is_some() || world.ending().is_some());
    world
}

#[test]
pub fn data_with_a_cut_section_opens_only_for_repair() {
    for (is_cut, is_unlocked) in [(false, false), (true, false), (true, true)] {
        let platters = Default::default();
        let mut story = Story::formed(with_disks(&platters, None, false), 2);
        let at = lay_out(&mut story, &[1]);
        story.does(1, async move |t| {
            t.lock(at.mutex(1)).await;
            at.count(&t, 0).await;
        });
        if is_cut {
            story.does(0, async move |t| at.count(&t, 0).await);
        }
        story.sets(1, at.entry, 42);
        if is_unlocked {
            story.does(1, async move |t| t.unlock(at.mutex(1)).await);
        }
        let mut world = with_disks(&platters, Some(story.world.into_oracle()), false);
        if is_cut && !is_unlocked {
            let refusal =
                world.ending().and_then(|it| it.reason.clone()).expect("half a section was resumed");
            assert!(refusal.contains("rank 1 was in a critical section") && refusal.contains("--repair"));
            world = with_disks(&platters, Some(world.into_oracle()), true);
        }
        let mut story = Story::formed(world, 2);
        let found = [at.counts[0].0, at.entry].map(|it| story.reads(0, at.mutex(1), it));
        assert_eq!(found, [2 * u64::from(is_cut), 42 * u64::from(is_unlocked)]);
    }
}

/// What the workers of a random job have done, as far as they have lived to say.
#[derive(Default)]
struct Record {
    /// Who has drawn each ticket of each count, latest last.
    drawn: BTreeMap<(usize, u64), Vec<u32>>,
    /// Each worker's tickets whose unlocks have not returned.
    open: BTreeMap<u32, Vec<(usize, u64)>>,
    saved: Vec<(usize, u64)>,
}

/// Draws tickets of both counts in either order and enters them, in sections that may wait for each other's mutexes.
async fn draw_tickets(t: Thread, at: Places, mut dice: Dice, record: Rc<RefCell<Record>>) {
    let me = t.id.0;
    for _ in 0..6 {
        t.lock(at.mutex(me)).await;
        for _ in 0..dice.roll(1..=3) {
            let which = dice.index(2);
            let ticket = at.count(&t, which).await;
            record.borrow_mut().drawn.entry((which, ticket)).or_default().push(me);
            record.borrow_mut().open.entry(me).or_default().push((which, ticket));
            t.store(after(at.entry, 2 * ticket + which as u64), &[1 + me as u8]).await;
            if me > 1 && dice.chance(15) {
                let wait = t.call(Call::Lock(at.mutex(me - 1)), Patience::Endless).await;
                assert!(wait.is_ok());
                t.unlock(at.mutex(me - 1)).await;
            }
        }
        t.compute(dice.up_to(Duration::from_millis(300))).await;
        t.unlock(at.mutex(me)).await;
        let saved = record.borrow_mut().open.remove(&me);
        record.borrow_mut().saved.extend(saved.into_iter().flatten());
        t.compute(dice.up_to(Duration::from_millis(300))).await;
    }
}

/// Tells whether the job has stopped.
fn random_job(seed: u64) -> bool {
    let mut dice = Dice::new(seed);
    let mut setup = Story::setup(5, 5);
    setup.job.consistency = dice.pick(&[Consistency::Entry, Consistency::Release, Consistency::Release]);
    (setup.weather, setup.signals) = (Weather::draw(&mut dice), dice.pick(&[0, 20]));
    let shares_nodes = dice.chance(30);
    setup.job.workers_per_node = NonZeroU16::MIN.saturating_add(2 * u16::from(shares_nodes));
    setup.shortages = dice.pick(&[0, 0, 5]);
    let mut story = Story::formed(World::new(setup, dice.fork(), Box::new(|_| None)), 5);
    let (at, record) = (lay_out(&mut story, &[1]), Rc::new(RefCell::new(Record::default())));
    for worker in 1..5 {
        let (dice, record) = (dice.fork(), record.clone());
        story.starts(worker, async move |t| draw_tickets(t, at, dice, record).await);
    }
    let victim = dice.roll(1..=4) as u32;
    story.world.run_for(dice.up_to(TIMEOUT * 8));
    if !shares_nodes && dice.chance(50) {
        story.crash(victim as u16)
    } else {
        story.world.kill(WorkerId(victim))
    }
    let is_over = |world: &World| world.ending().is_some() || world.workers().all(|it| world.is_idle(it));
    assert!(story.world.run_until(TIMEOUT * 300, is_over), "seed {seed} hangs{}", story.world.describe());
    story.world.run_for(TIMEOUT * 5);
    let open = record.borrow().open.get(&victim).cloned().unwrap_or_default();
    if let Some(ending) = story.world.ending() {
        let is_for_cut = ending.reason.as_ref().is_some_and(|it| it.contains("cannot be discarded"));
        assert!(is_for_cut && !open.is_empty(), "seed {seed}: {ending:?}");
        return true;
    }
    let (counts, entries) = story.does(0, async move |t| {
        for worker in 1..5 {
            t.lock(at.mutex(worker)).await;
            t.unlock(at.mutex(worker)).await;
        }
        ([at.count(&t, 0).await, at.count(&t, 1).await], t.load(at.entry..after(at.entry, 256)).await)
    });
    let record = record.borrow();
    for (which, ticket) in (0..128).flat_map(|ticket| [(0, ticket), (1, ticket)]) {
        let drawers = record.drawn.get(&(which, ticket)).map_or(&[][..], Vec::as_slice);
        let is_dealt = ticket < counts[which];
        let expected = drawers.last().filter(|_| is_dealt).map_or(0, |&worker| 1 + worker as u8);
        assert_eq!(entries[2 * ticket as usize + which], expected, "seed {seed}: ticket {which}, {ticket}");
        assert!(!is_dealt || expected != 0, "seed {seed}: a count has outlived its section");
        assert!(is_dealt || !record.saved.contains(&(which, ticket)), "seed {seed}: a saved count is lost");
        assert!(
            drawers.iter().rev().skip(1).all(|&it| it == victim),
            "seed {seed}: a ticket was dealt twice"
        );
    }
    false
}

#[test]
fn under_any_weather_a_death_leaves_whole_sections_or_stops_the_job() {
    let stopped = (0..SEEDS).filter(|&seed| random_job(seed)).count() as u64;
    assert!(0 < stopped && stopped < SEEDS / 2, "{stopped} jobs have stopped");
}
