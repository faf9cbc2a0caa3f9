//! Bytes that are bound to a lock: who still sees them without it, whatever fails, and what binding spares.
//!
//! The scene is that of [`crate::debts`]. The oracle judges every load.

use crate::debts::{Scene, outlived, scene};
use crate::story::{Story, TIMEOUT, after, read, write};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{Consistency, Regime, SHARED_BASE};
use lockclock_sim::Weather;

/// Worker 12 goes from lock to lock, until the word and the flag are bound.
fn bind(story: &mut Story, it: Scene) {
    for value in 1..=2 {
        story.writes(12, it.guard, it.x, value);
        story.writes(12, it.mutex, it.flag, value);
        story.settle();
    }
}

fn bound() -> (Story, Scene) {
    let (mut story, it) = outlived();
    bind(&mut story, it);
    (story, it)
}

fn loose(story: &Story) -> u64 {
    story.total(|it| it.loose_releases)
}

/// A worker writes 7 to the word and then to the flag, and the first of those releases is not loose.
fn hand_over(story: &mut Story, it: Scene, worker: u32) {
    let before = loose(story);
    story.writes(worker, it.guard, it.x, 7);
    assert_eq!(loose(story), before, "the word is not bound");
    story.writes(worker, it.mutex, it.flag, 7);
}

/// Crashes a machine, and has one path cut from just before the new epoch begins.
fn crash_and_delay(story: &mut Story, machine: u16, (from, to): (u16, u16)) {
    let epoch = story.world.epoch();
    story.crash(machine);
    story.world.run_for(TIMEOUT * 9 / 10);
    story.cut(from, to);
    story.until("the view changes", |world| world.epoch() > epoch);
    story.settle();
}

/// A worker loads the word without a lock, while that path stays cut for a moment.
fn look_meanwhile(story: &mut Story, x: Address) -> u64 {
    let look = story.starts(4, async move |t| t.get(x).await);
    story.settle();
    story.world.mend();
    story.finishes(look)
}

#[test]
pub fn a_bound_word_is_seen_without_its_lock_by_a_node_that_has_had_the_token() {
    let (mut story, it) = bound();
    story.reads(5, it.guard, it.x);
    hand_over(&mut story, it, 2);
    assert_eq!(it.follow(&mut story, 4), (7, 7));
    assert_eq!(story.total(|it| it.breaches), 1);
}

#[test]
fn a_store_there_of_a_stale_copy_s_value_is_not_lost() {
    let (mut story, it) = bound();
    assert_eq!(story.reads(4, it.guard, it.x), 2);
    hand_over(&mut story, it, 2);
    story.reads(4, it.mutex, it.flag);
    story.sets(4, it.x, 2);
    story.writes(4, it.mutex, it.flag, 8);
    story.reads(2, it.mutex, it.flag);
    assert_eq!(story.reads(2, it.guard, it.x), 2);
}

/// The word's page has just been bound, and worker 4 has a copy from before that, which lacks nothing.
fn bind_after_the_write_back(is_notice_late: bool) {
    let (mut story, it) = outlived();
    story.writes(12, it.guard, it.x, 1);
    story.reads(2, it.guard, it.x);
    story.does(2, async |t| t.just(Call::Publish).await);
    story.reads(4, it.mutex, it.flag);
    assert_eq!(story.gets(4, it.x), 1);
    story.writes(2, it.mutex, it.flag, 1);
    story.reads(4, it.mutex, it.flag);
    if is_notice_late {
        story.cut(3, 2);
    }
    // Machine 6 still takes its debt to be unpaid.
    story.reads(12, LockId(after(it.flag, 1 << 30)), after(it.flag, 1 << 30));
    story.settle();
    let writer = story.starts(2, async move |t| {
        write(&t, it.guard, it.x, 7).await;
        write(&t, it.mutex, it.flag, 7).await;
    });
    story.settle();
    let follower = story.starts(4, async move |t| (read(&t, it.mutex, it.flag).await, t.get(it.x).await));
    story.settle();
    story.world.mend();
    story.finishes(writer);
    story.finishes(follower);
    assert_eq!(it.follow(&mut story, 4), (7, 7));
}

#[test]
pub fn a_new_binding_voids_older_copies() {
    bind_after_the_write_back(false);
}

#[test]
pub fn and_is_not_relied_on_until_it_has() {
    bind_after_the_write_back(true);
}

#[test]
pub fn a_write_beside_a_lock_s_span_is_loose() {
    let (mut story, it) = bound();
    it.follow(&mut story, 4);
    bind(&mut story, it);
    hand_over(&mut story, it, 2);
    let (y, before) = (after(it.x, 1000), loose(&story));
    story.writes(2, it.guard, y, 7);
    assert_eq!(loose(&story), before + 1, "it was taken for bound");
    story.writes(2, it.mutex, it.flag, 8);
    assert_eq!(story.does(4, async move |t| (read(&t, it.mutex, it.flag).await, t.get(y).await)), (8, 7));
}

#[test]
pub fn a_breach_waits_for_a_release_that_has_yet_to_reach_its_home() {
    let (mut story, it) = scene(Regime::RunAhead);
    bind(&mut story, it);
    story.does(2, async move |t| {
        t.lock(it.guard).await;
        t.set(it.x, 7).await;
    });
    story.cut(1, 4);
    story.does(2, async move |t| t.unlock(it.guard).await);
    story.writes(2, it.mutex, it.flag, 7);
    story.reads(4, it.mutex, it.flag);
    assert_eq!(look_meanwhile(&mut story, it.x), 7);
}

#[test]
pub fn a_lock_repeats_what_another_has_saved_on_its_page() {
    let (mut story, it) = bound();
    let y = after(it.x, 8);
    story.reads(4, it.guard, it.x);
    story.does(3, async move |t| t.lock(it.guard).await);
    story.does(2, async move |t| {
        t.lock(it.mutex).await;
        t.set(y, 7).await;
    });
    story.does(3, async move |t| t.unlock(it.guard).await);
    story.does(2, async move |t| {
        t.lock(it.guard).await;
        t.unlock(it.mutex).await;
        t.unlock(it.guard).await;
    });
    assert_eq!(story.reads(4, it.guard, y), 7);
}

/// Worker 12 holds the word's lock, and has saved 7 there through the mutex. Worker 4 has heard of that by a third lock.
fn saved_through_the_mutex() -> (Story, Scene) {
    let (mut story, it) = outlived();
    let (relay, more) = (story.lock_at(&[1], it.flag), after(it.flag, PAGE_SIZE as u64));
    story.writes(12, it.mutex, more, 1);
    story.writes(12, it.mutex, it.flag, 9);
    story.writes(12, it.guard, it.x, 1);
    story.reads(12, it.mutex, it.flag);
    story.reads(12, relay, after(it.x, 1 << 30));
    story.settle();
    story.does(12, async move |t| {
        t.lock(it.guard).await;
        t.lock(it.mutex).await;
        // With so many pages, the mutex's next holder fetches none ahead, and so is not asked at a breach.
        for word in [it.x, it.flag, more] {
            t.set(word, 7).await;
        }
        t.unlock(it.mutex).await;
    });
    story.reads(2, it.mutex, it.flag);
    for worker in [2, 4] {
        story.does(worker, async move |t| {
            t.lock(relay).await;
            t.unlock(relay).await;
        });
    }
    (story, it)
}

#[test]
pub fn a_breach_finds_bytes_that_only_an_inner_lock_has_carried() {
    let (mut story, it) = saved_through_the_mutex();
    assert_eq!(story.gets(4, it.x), 7);
}

#[test]
pub fn it_does_so_though_their_writer_has_died() {
    let (mut story, it) = saved_through_the_mutex();
    crash_and_delay(&mut story, 6, (5, 0));
    assert_eq!(look_meanwhile(&mut story, it.x), 7);
}

#[test]
pub fn a_breach_finds_what_only_a_dead_node_had_written() {
    let (mut story, it) = bound();
    story.crash(6);
    story.mourns(4, 12);
    assert_eq!(it.follow(&mut story, 4), (2, 2));
}

#[test]
pub fn a_bound_word_outlives_its_page_s_home() {
    let (mut story, it) = bound();
    hand_over(&mut story, it, 2);
    story.crash(3);
    story.mourns(4, 6);
    assert_eq!(it.follow(&mut story, 4), (7, 7));
}

#[test]
pub fn the_next_home_waits_for_its_write_back() {
    let (mut story, mut it) = outlived();
    let next_home = story.chain_of(story.view().shard_of_block(it.x.page().block()))[1];
    let home = if next_home == 5 { 4 } else { 5 };
    it.guard = story.lock_at(&[home], it.x);
    bind(&mut story, it);
    hand_over(&mut story, it, 2);
    story.reads(4, it.mutex, it.flag);
    crash_and_delay(&mut story, 3, (if next_home == 1 { 6 } else { 1 }, home));
    assert_eq!(look_meanwhile(&mut story, it.x), 7);
}

#[test]
pub fn a_section_that_outlasts_that_home_is_loose() {
    let (mut story, it) = bound();
    story.does(2, async move |t| {
        t.lock(it.guard).await;
        t.set(it.x, 7).await;
    });
    story.crash(3);
    story.mourns(4, 6);
    story.gets(4, it.x);
    story.does(2, async move |t| t.unlock(it.guard).await);
    story.writes(2, it.mutex, it.flag, 7);
    assert_eq!(it.follow(&mut story, 4), (7, 7));
}

/// Twelve records in blocks of their own, each with its lock before it.
fn records(story: &Story) -> Vec<(LockId, Address)> {
    let first = story.page_at(&[1]);
    let start = |record: u64| after(first, (1 << 30) + record * 67 * PAGE_SIZE as u64);
    (0..12).map(|record| (LockId(start(record)), after(start(record), 8))).collect()
}

/// What some rounds of a habit cost once it has settled: loose releases, breaches, bytes written back and pages fetched.
fn cost_of(story: &mut Story, mut turn: impl FnMut(&mut Story, u32, usize, u64)) -> [u64; 4] {
    let mut rounds = |rounds: std::ops::Range<u64>| {
        for round in rounds {
            for record in 0..12 {
                turn(story, [2, 4, 8][(round as usize + record) % 3], record, round);
            }
        }
        story.settle();
        [
            loose(story),
            story.total(|it| it.breaches),
            story.total(|it| it.written_back_bytes),
            story.total(|it| it.pages_fetched),
        ]
    };
    let (before, now) = (rounds(1..13), rounds(13..19));
    std::array::from_fn(|index| now[index] - before[index])
}

#[test]
fn records_move_with_their_locks_alone_also_after_a_scan_or_a_death() {
    let (mut story, _) = outlived();
    let records = records(&story);
    let mut count = 0;
    let mut update = |story: &mut Story, worker, record: usize, _| {
        count += 1;
        story.writes(worker, records[record].0, records[record].1, count);
    };
    assert_eq!(cost_of(&mut story, &mut update), [0; 4]);

    story.meet_afresh(&[2, 4, 8]);
    records.iter().for_each(|&(_, word)| _ = story.gets(4, word));
    assert!(story.total(|it| it.breaches) >= 8, "it can have kept only a third of the tokens");
    assert_eq!(cost_of(&mut story, &mut update), [0; 4]);

    story.crash(3);
    story.mourns(4, 6);
    assert_eq!(cost_of(&mut story, &mut update), [0; 4]);
}

#[test]
fn so_they_do_beside_a_private_mutex() {
    let (mut story, it) = outlived();
    let records = records(&story);
    let cost = cost_of(&mut story, |story, worker, record, round| {
        let own = after(it.flag, (1 << 20) * u64::from(worker));
        story.writes(worker, LockId(own), after(own, 8), round * 12 + record as u64);
        story.writes(worker, records[record].0, records[record].1, round);
    });
    assert_eq!(cost, [0; 4]);
}

#[test]
fn and_beside_a_mutex_that_all_take() {
    let (mut story, it) = outlived();
    let records = records(&story);
    let cost = cost_of(&mut story, |story, worker, record, round| {
        story.writes(worker, it.mutex, it.flag, round * 12 + record as u64);
        story.writes(worker, records[record].0, records[record].1, round);
    });
    assert_eq!(cost, [0; 4]);
}

#[test]
fn and_two_at_a_time() {
    let (mut story, _) = outlived();
    let records = records(&story);
    let cost = cost_of(&mut story, |story, worker, record, round| {
        let pair = [records[record], records[(record + 1 + round as usize % 2) % 12]];
        story.does(worker, async move |t| {
            for (lock, _) in pair {
                t.lock(lock).await;
            }
            for (_, word) in pair {
                t.set(word, t.get(word).await + 1).await;
            }
            for (lock, _) in pair.into_iter().rev() {
                t.unlock(lock).await;
            }
        });
    });
    assert_eq!(cost, [0; 4]);
}

#[test]
fn and_though_each_is_read_just_after_its_unlock() {
    let (mut story, _) = outlived();
    let records = records(&story);
    let cost = cost_of(&mut story, |story, worker, record, round| {
        story.writes(worker, records[record].0, records[record].1, round);
        assert_eq!(story.gets(worker, records[record].1), round);
    });
    assert_eq!(cost, [0; 4]);
}

#[test]
fn a_lock_that_is_used_alone_binds_nothing_and_writes_nothing_back() {
    let (mut story, it) = outlived();
    let cost = cost_of(&mut story, |story, worker, record, round| {
        story.writes(worker, it.guard, it.x, round * 12 + record as u64);
    });
    assert_eq!(cost, [72, 0, 0, 0]);
}

#[test]
fn a_page_that_is_always_wanted_without_its_lock_is_breached_ever_more_rarely() {
    let (mut story, it) = outlived();
    for value in 1..=300 {
        story.writes(2, it.guard, it.x, value);
        story.writes(2, it.mutex, it.flag, value);
        story.does(12, async move |t| (read(&t, it.mutex, it.flag).await, t.get(it.x).await));
    }
    assert!((2..=6).contains(&story.total(|it| it.breaches)), "{}", story.total(|it| it.breaches));
}

#[test]
fn a_scan_has_bound_pages_breached_before_it_fetches_them() {
    const PAGES: u64 = 1024;
    let mut story = Story::with(4, 4, |setup| {
        (setup.job.consistency, setup.job.regime, setup.job.copies) =
            (Consistency::Release, Regime::RunAhead, 1);
    });
    let record = |index: u64| after(SHARED_BASE, index * PAGE_SIZE as u64);
    for turn in 0..3 * PAGES {
        let index = turn * 389 % PAGES;
        story.writes(1 + (turn % 3) as u32, LockId(record(index)), after(record(index), 8), turn / PAGES + 1);
    }
    story.meet_with_round(&[0, 1, 2, 3]);
    let (began, fetched) = (story.world.now(), story.total(|it| it.pages_fetched));
    assert!((0..PAGES).all(|index| story.gets(0, after(record(index), 8)) == 3));
    let trips = (story.world.now() - began).div_duration_f64(2 * Weather::STILL.latency);
    let (breaches, fetched) = (story.total(|it| it.breaches), story.total(|it| it.pages_fetched) - fetched);
    assert!(breaches > PAGES * 9 / 10, "only {breaches} were bound");
    assert!(fetched < PAGES * 8 / 5 && trips < 32.0, "{fetched} pages came, in {trips} round trips");
}

#[test]
pub fn a_lock_with_many_bound_blocks_opens_only_those_that_are_used() {
    const BLOCKS: u64 = 100;
    let (mut story, it) = bound();
    let word = |block| after(SHARED_BASE, (1 << 32) + block * BLOCK_PAGES * PAGE_SIZE as u64);
    for (value, worker) in [(1, 12), (2, 12), (3, 4)] {
        for block in 0..BLOCKS {
            story.writes(worker, it.guard, word(block), value);
            story.writes(worker, it.mutex, it.flag, value);
            story.settle();
        }
    }
    let costs = |story: &Story| (loose(story), story.total(|it| it.blocks_followed));
    [12, 4, 12].into_iter().for_each(|worker| story.writes(worker, it.guard, word(0), 4 + u64::from(worker)));
    let before = costs(&story);
    for value in 5..15 {
        story.writes(4, it.guard, word(7), value);
        story.writes(12, it.guard, word(7), value + 100);
    }
    let (loose, followed) = (costs(&story).0 - before.0, costs(&story).1 - before.1);
    assert!(
        loose == 0 && followed < 2 * BLOCKS,
        "20 hand-overs looked at {followed} blocks, and {loose} were loose"
    );
    // An old debt's write-back would bring the new bytes too.
    story.meet_with_round(&[4, 12]);
    for (reader, writer, block) in [(4, 12, 20), (12, 4, 30)] {
        for (worker, value) in [(reader, 1), (writer, 2), (reader, 3), (writer, 4)] {
            story.writes(worker, it.guard, word(block), value);
        }
        story.writes(writer, it.mutex, it.flag, block);
        story.reads(reader, it.mutex, it.flag);
        assert_eq!(story.gets(reader, word(block)), 4);
    }
}
