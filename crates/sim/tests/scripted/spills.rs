//! A machine that is short of memory. Workers 2 and 3 are on machine 1, workers 4 and 5 on machine 2, and so on.

use crate::spawns::create;
use crate::story::{Story, after};
use lockclock_memory::{Address, Block, Page};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{Consistency, Lack, Mode, OnFailure, Regime, SHARED_BASE};
use lockclock_protocol::restart::{Chore, Claim, Ledger};
use lockclock_protocol::{LockId, Machine, Slot};
use std::ops::Range;
use std::time::Duration;

/// Worker 2 stores a word to a page with these homes, and then its machine runs short.
fn short_after_storing(value: u64, homes: &[u16]) -> (Story, Address) {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.limits.unspilled_blocks = 0);
    let x = story.page_at(homes);
    story.sets(2, x, value);
    story.sets(2, x.page().next().start(), value);
    story.settle();
    story.world.run_short(Slot(1), 1000);
    story.settle();
    (story, x)
}

/// A worker is told to give pages up with one answer, and is known to have done so at its next request.
fn lets_go(story: &mut Story, worker: u32) {
    (0..2).for_each(|_| story.does(worker, async |t| t.just(Call::Alive(t.id)).await));
}

#[test]
fn a_spilled_page_keeps_what_was_written_before_and_since() {
    let (mut story, x) = short_after_storing(1, &[0, 4]);
    assert!(story.total(|it| it.pages_spilled) > 0);
    story.sets(2, after(x, 8), 2);
    lets_go(&mut story, 2);
    story.meet(&[2, 4]);
    assert_eq!((story.gets(4, x), story.gets(4, after(x, 8)), story.gets(2, x)), (1, 2, 1));
}

#[test]
fn a_page_is_not_spilled_to_its_own_machine() {
    let (story, _) = short_after_storing(1, &[0, 1]);
    assert_eq!(story.total(|it| it.pages_surrendered), 0);
}

#[test]
fn nothing_more_is_spilled_of_what_a_worker_does_not_let_go_of() {
    let (mut story, x) = short_after_storing(1, &[0, 4]);
    story.world.run_short(Slot(1), 0);
    let y = story.page_at(&[2, 4]);
    story.sets(2, y, 1);
    story.settle();
    assert_eq!(story.gets(2, x), 1);
    // The worker is asked for the page that it has read again, which is enough this time, and makes no call.
    story.world.run_short(Slot(1), 1);
    story.settle();
    let spilled = story.total(|it| it.pages_spilled);
    story.world.run_short(Slot(1), 1000);
    story.settle();
    assert_eq!(story.total(|it| it.pages_spilled), spilled);

    lets_go(&mut story, 2);
    story.world.run_short(Slot(1), 1000);
    story.settle();
    assert!(story.total(|it| it.pages_spilled) > spilled);
}

#[test]
fn zeroes_are_freed_without_a_message_and_a_late_store_is_kept() {
    let (mut story, x) = short_after_storing(0, &[0, 4]);
    story.sets(2, x, 1);
    assert_eq!(story.total(|it| it.zeroes_freed), 0);
    lets_go(&mut story, 2);
    assert!(story.total(|it| it.zeroes_freed) > 0 && story.total(|it| it.pages_surrendered) == 0);
    story.meet(&[2, 4]);
    assert_eq!(story.gets(4, x), 1);
}

#[test]
fn a_lent_page_that_is_closed_early_is_compared_though_a_neighbour_may_still_write_it() {
    let (mut story, x) = short_after_storing(0, &[0, 4]);
    story.world.run_short(Slot(1), 0);
    assert_eq!(story.gets(4, x), 0);
    story.sets(3, after(x, 8), 0);
    story.sets(2, x, 1);
    lets_go(&mut story, 2);
    story.meet(&[2, 4]);
    assert_eq!(story.gets(4, x), 1);
}

#[test]
pub fn writers_that_have_evicted_a_page_do_not_keep_each_other_from_publishing() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.limits.unspilled_blocks = 0);
    let (x, writers) = (story.page_at(&[0, 4]), [4, 6, 8]);
    story.sets(2, x, 1);
    story.meet(&[2, 4, 6, 8]);
    lets_go(&mut story, 2);
    writers.into_iter().for_each(|writer| _ = story.gets(writer, x));
    // Their claims wait while their machines run short.
    (2..=4).for_each(|machine| story.cut(machine, 0));
    writers.into_iter().for_each(|writer| story.sets(writer, after(x, 8 * u64::from(writer)), 2));
    (2..=4).for_each(|slot| story.world.run_short(Slot(slot), 1000));
    story.world.mend();
    story.settle();
    let before = story.world.tally().packets;
    story.settle();
    assert!(story.total(|it| it.pages_moved) == 0, "a writer has kept its copy");
    assert!(story.world.tally().packets < before + 50, "the claims and the offers do not end");
    story.meet(&[2, 4, 6, 8]);

    assert_eq!(writers.map(|writer| story.gets(2, after(x, 8 * u64::from(writer)))), [2; 3]);
}

#[test]
fn a_load_can_have_two_pages_at_once_though_a_sleeper_keeps_all_the_other_blocks() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.limits.unspilled_blocks = 1);
    let (kept, x) = ([[0, 4], [2, 4]].map(|homes| story.page_at(&homes)), story.page_at(&[3, 4]));
    kept.into_iter().for_each(|page| story.sets(3, page, 1));
    story.world.run_short(Slot(1), 1000);
    story.settle();
    kept.into_iter().for_each(|page| _ = story.gets(3, page));
    let mut load = |address| {
        story.world.run_short(Slot(1), 1000);
        story.gets(2, address);
        story.total(|it| it.faults)
    };
    load(x);
    let faults = load(x.page().next().start());

    assert_eq!(load(x), faults);
}

/// Worker 3's fresh locks bring on sweeps, whose write-back waits for a machine that stands still.
#[test]
pub fn a_sweep_keeps_a_token_that_was_used_while_it_waited() {
    let mut story = Story::in_pairs_with(OnFailure::Continue, |setup| {
        (setup.job.limits.entry_bytes, setup.job.consistency) = (0, Consistency::Entry)
    });
    let (x, y) = (story.page_at(&[0, 2]), story.page_at(&[2, 0]));
    let (quick, slow) = (story.lock_at(&[0, 2], x), story.lock_at(&[3, 4], y));
    for value in 1..=12 {
        story.writes(3, slow, y, value);
        let fresh =
            Vec::from_iter((0..4).map(|page| story.lock_at(&[2, 0], after(y, (4 * value + page) << 12))));
        story.world.pause(Machine(3), Duration::from_millis(70), false);
        let sweeper = story.starts(3, async move |t| {
            for lock in fresh {
                t.lock(lock).await;
                t.unlock(lock).await;
            }
        });
        story.settle();
        story.writes(2, quick, x, value);
        story.finishes(sweeper);
        story.does(2, async |t| t.just(Call::Publish).await);

        assert_eq!(story.reads(8, LockId(after(x, 8)), x), value);
    }
}

/// A machine of a gigabyte, in a job that has named no mode, with so many megabytes free and so many in its warden.
fn lack(free: u64, wardens: u64) -> Lack {
    let ledger = Ledger { size: 1 << 30, free: free << 20, keep_free: None, owed: 0, wardens: wardens << 20 };
    ledger.lack(Claim::first(true), ledger.is_crowded(Claim::first(true)))
}

#[test]
pub fn nothing_is_spilled_to_leave_room_for_checkpoints() {
    let mut story = Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.limits.unspilled_blocks = 0);
    let (own, foreign) = (story.page_at(&[0, 4]), story.page_at(&[0, 1]));
    story.sets(2, own, 1);
    story.sets(4, foreign, 2);
    story.meet(&[2, 4]);
    story.gets(2, foreign);
    for (free, wardens) in [(200, 0), (60, 300), (40, 300)] {
        story.world.lack(Slot(1), lack(free, wardens));
        story.settle();
    }
    assert_eq!(story.total(|it| it.pages_spilled), 0, "pages are spilled sooner than under `stop`");
    assert_eq!(story.total(|it| it.blocks_evicted), 1);
    lets_go(&mut story, 2);
    story.world.lack(Slot(1), lack(40, 0));
    story.settle();
    assert!(story.total(|it| it.pages_spilled) > 0);
}

#[test]
pub fn a_first_touch_waits_while_the_warden_makes_room() {
    let mut story = Story::in_pairs(OnFailure::Stop);
    let (old, new) = (story.page_at(&[0, 4]), story.page_at(&[0, 1]));
    story.sets(2, old, 1);
    story.world.lack(Slot(1), lack(40, 300));
    story.sets(2, old, 2);
    let errand = story.starts(2, async move |t| t.set(new, 3).await);
    story.settle();
    assert!(story.has_no_result(&errand), "a worker fills a crowded machine");
    story.world.lack(Slot(1), lack(340, 0));
    story.finishes(errand);
}

/// `main` fills many blocks, and its machine wants so many pages back. Gives how many are spilled, and how many could be.
fn spilled_of_a_model(wanted: usize) -> (u64, u64) {
    const PAGES: u64 = 32 * 64;
    let mut story = Story::with(4, 1, |setup| {
        (setup.job.mode, setup.job.regime, setup.job.copies) = (Mode::Threads, Regime::RunAhead, 1);
        (setup.job.limits.unspilled_blocks, setup.job.limits.spilling_pages) = (0, 64);
    });
    let cell = |index: u64| after(SHARED_BASE, index << 12);
    (0..PAGES).for_each(|index| story.sets(0, cell(index), index + 1));
    story.settle();
    story.world.run_short(Slot(0), wanted);
    story.settle();
    story.world.run_short(Slot(0), 0);
    story.does(0, async |t| create(&t, 1).await);
    story.settle();
    let spilled = story.total(|it| it.pages_spilled);
    assert!((0..PAGES).all(|index| story.gets(1, cell(index)) == index + 1));
    let home = |index: u64| story.chain_of(story.view().shard_of_block(cell(index).page().block()));
    (spilled, (0..PAGES).filter(|&index| home(index) != [0]).count() as u64)
}

#[test]
fn a_model_that_has_overfilled_mains_machine_is_spread_over_its_homes() {
    let (spilled, all) = spilled_of_a_model(900);
    assert!(all > 1200 && spilled >= all, "{spilled} of {all}");
}

#[test]
fn but_not_for_a_slight_shortage() {
    let (spilled, _) = spilled_of_a_model(400);
    assert!((1..500).contains(&spilled), "{spilled}");
}

const MODEL_BLOCKS: u64 = 64;

/// Four machines, of which the first runs `main` and spills one block at a time.
fn lone_main() -> Story {
    Story::with(4, 1, |setup| {
        (setup.job.mode, setup.job.regime, setup.job.copies) = (Mode::Threads, Regime::RunAhead, 1);
        (setup.job.limits.unspilled_blocks, setup.job.limits.spilling_pages) = (0, 64);
    })
}

fn model_block(index: u64) -> Block {
    after(SHARED_BASE, index << 18).page().block()
}

fn fill(story: &mut Story, blocks: Range<u64>) {
    let pages = model_block(blocks.start).start().0..model_block(blocks.end).start().0;
    pages.for_each(|page| story.sets(0, Page(page).start(), page));
    story.settle();
}

fn look(story: &mut Story, slot: u16, lack: Lack) {
    story.world.lack(Slot(slot), lack);
    lets_go(story, 0);
    story.settle();
}

fn is_homed_at(story: &Story, block: Block, node: u16) -> bool {
    story.chain_of(story.view().shard_of_block(block)) == [node]
}

/// The blocks that `main`'s node has spilled since the last time.
fn take_spilled(story: &mut Story) -> Vec<Block> {
    story.world.do_local_chore(Slot(0), Chore::TakeSpilled).spilled.blocks().map(|it| it.0).collect()
}

/// `main` is given so many pages, on a machine of 8,192 that has 1,000,000 to spare, and fills some. Gives how many blocks are spread.
fn spread_of_an_allocation(pages: u64) -> usize {
    let (mut story, first) = (lone_main(), SHARED_BASE.page());
    story.does(0, async move |t| t.just(Call::Allocated(first..Page(first.0 + pages))).await);
    fill(&mut story, 0..MODEL_BLOCKS);
    look(&mut story, 0, Lack { size: 8192, spare: 1_000_000, ..Lack::default() });
    take_spilled(&mut story).len()
}

#[test]
pub fn a_model_that_cannot_fit_is_spread_while_its_machine_still_has_room() {
    assert!(spread_of_an_allocation(2_000_000) > 0, "the link lies idle");
    assert_eq!(spread_of_an_allocation(900_000), 0);
}

#[test]
pub fn spreading_rests_during_a_cut_and_then_sends_first_what_the_draft_awaits() {
    let (mut story, short) = (lone_main(), Lack { wanted: 10_000, needed: 10_000, ..Lack::default() });
    fill(&mut story, 0..MODEL_BLOCKS);
    look(&mut story, 0, short);
    look(&mut story, 0, Lack::default());
    fill(&mut story, MODEL_BLOCKS..2 * MODEL_BLOCKS);
    take_spilled(&mut story);
    look(&mut story, 0, Lack { needed: 0, rests: true, ..short });
    assert_eq!(take_spilled(&mut story), [], "pages move during a cut");
    let leaving = story.world.do_local_chore(Slot(0), Chore::Locate).leaving;
    let last = leaving.pages().last().expect("some are waiting");
    story.world.do_local_chore(Slot(0), Chore::Expedite([last].into_iter().collect()));
    story.world.lack(Slot(0), Lack::default());
    assert_eq!(take_spilled(&mut story), [last.block()], "what the draft awaits does not go first");
}

#[test]
pub fn a_throttled_worker_waits_until_it_has_paid_for_what_it_has_filled() {
    let (mut story, allowing) = (lone_main(), |pages| Lack { allowance: Some(pages), ..Lack::default() });
    look(&mut story, 0, allowing(0));
    story.sets(0, SHARED_BASE, 1);
    let errand = story.starts(0, async |t| t.set(model_block(4096).start().start(), 2).await);
    story.settle();
    assert!(story.has_no_result(&errand), "a worker outruns its throttle");
    story.world.lack(Slot(0), allowing(10_000));
    story.finishes(errand);
}

#[test]
pub fn a_home_that_is_short_is_spared_until_the_job_would_end() {
    let (mut story, short) = (lone_main(), Lack { wanted: 10_000, needed: 10_000, ..Lack::default() });
    let spilled_to = |story: &mut Story| {
        let blocks = take_spilled(story);
        [1, 2].map(|node| blocks.iter().filter(|&&it| is_homed_at(story, it, node)).count())
    };
    look(&mut story, 1, Lack { deficit: 1, ..Lack::default() });
    fill(&mut story, 0..MODEL_BLOCKS);
    look(&mut story, 0, short);
    let [to_short, to_roomy] = spilled_to(&mut story);
    assert!(to_short <= 2 && to_roomy > 8, "{to_short} blocks are spilled to a short home");
    look(&mut story, 0, Lack { is_dire: true, ..short });
    assert!(spilled_to(&mut story)[0] > 8);
    fill(&mut story, MODEL_BLOCKS..2 * MODEL_BLOCKS);
    look(&mut story, 0, short);
    assert_eq!(spilled_to(&mut story)[0], 0);
    look(&mut story, 1, Lack::default());
    look(&mut story, 0, short);
    assert!(spilled_to(&mut story)[0] > 8);
}
