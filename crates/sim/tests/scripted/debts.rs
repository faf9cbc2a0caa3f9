//! What a mutex passes on under `release` of the writes that were made under others, and what that costs.

use crate::story::{Story, read, write};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{Consistency, OnFailure, Regime};

/// A word with its lock, and a mutex that guards nothing but a flag.
#[derive(Clone, Copy)]
pub struct Scene {
    pub x: Address,
    pub guard: LockId,
    pub flag: Address,
    pub mutex: LockId,
}

/// Seven machines with two ranks each. Machine 3 is home to the word, 4 to its lock, and 0 to the mutex and its flag.
/// Machines 5 and 6 are home to nothing of theirs. Worker 4, on machine 2, has an old copy of the word.
pub fn scene(regime: Regime) -> (Story, Scene) {
    let mut story = Story::with(7, 14, |setup| {
        setup.job.workers_per_node = 2.try_into().expect("it is not zero");
        (setup.job.consistency, setup.job.regime, setup.mortal) = (Consistency::Release, regime, false);
    });
    let (x, flag) = (story.page_at(&[3]), story.page_at(&[0]));
    let scene = Scene { x, guard: story.lock_at(&[4], x), flag, mutex: story.lock_at(&[0], flag) };
    assert_eq!(story.gets(4, x), 0);
    (story, scene)
}

pub fn outlived() -> (Story, Scene) {
    scene(OnFailure::Continue.into())
}

impl Scene {
    /// The flag, and then the word without its lock.
    pub fn follow(self, story: &mut Story, worker: u32) -> (u64, u64) {
        story.does(worker, async move |t| (read(&t, self.mutex, self.flag).await, t.get(self.x).await))
    }
}

#[test]
pub fn a_mutex_passes_on_what_was_written_under_another() {
    for regime in [Regime::Stop, Regime::RunAhead, OnFailure::Continue.into()] {
        let (mut story, it) = scene(regime);
        story.writes(2, it.guard, it.x, 7);
        story.writes(2, it.mutex, it.flag, 1);
        assert_eq!(it.follow(&mut story, 4), (1, 7));
    }
}

#[test]
pub fn and_what_its_holder_was_only_shown() {
    let (mut story, it) = outlived();
    story.writes(12, it.guard, it.x, 7);
    story.reads(2, it.guard, it.x);
    story.writes(2, it.mutex, it.flag, 1);
    assert_eq!(it.follow(&mut story, 4), (1, 7));
}

#[test]
pub fn a_publication_passes_on_what_a_neighbour_wrote_under_a_lock_that_it_never_took() {
    let (mut story, it) = scene(Regime::RunAhead);
    (0..4).for_each(|_| story.writes(2, it.mutex, it.flag, 0));
    story.writes(2, it.guard, it.x, 7);
    story.writes(2, it.mutex, it.flag, 1);
    assert_eq!(story.reads(3, it.mutex, it.flag), 1);
    story.does(3, async |t| t.just(Call::Publish).await);
    assert_eq!(story.reads(4, LockId(Address(it.mutex.0.0 + 8)), it.x), 7);
}

#[test]
fn mutexes_that_stay_on_a_node_write_nothing_back() {
    let (mut story, it) = scene(Regime::RunAhead);
    let mut alternate = |rounds: std::ops::Range<u64>| {
        for round in rounds {
            story.writes(2, it.guard, it.x, round);
            story.writes(3, it.mutex, it.flag, round);
            story.writes(2, it.mutex, it.flag, round + 100);
        }
        story.settle();
        story.total(|it| it.written_back_bytes + it.debts_paid + it.tokens)
    };
    assert_eq!(alternate(1..6), alternate(6..50));
}

#[test]
pub fn stores_to_a_freed_block_do_not_race_with_its_next_life() {
    let (mut story, it) = scene(Regime::RunAhead);
    let block = it.x..Address(it.x.0 + 8);
    // A page with a saved write stays homed.
    story.writes(4, it.guard, it.x, 1);
    story.meet_afresh(&[2, 4]);
    (0..4).for_each(|turn| story.writes(2, it.mutex, it.flag, turn));
    story.sets(2, it.x, u64::MAX / 3);
    story.cut(1, 3);
    let freed = block.clone();
    let freeing = story.starts(2, async move |t| {
        assert!(t.free(freed));
        write(&t, it.mutex, it.flag, 9).await;
        t.time()
    });
    story.settle();
    if !story.is_done(&freeing) {
        story.world.mend();
    }
    let after = story.finishes(freeing);
    let reusing = story.starts(4, async move |t| {
        t.just(Call::Rewrite { range: block, after }).await;
        t.set(it.x, u64::MAX / 5).await;
        t.just(Call::Publish).await;
    });
    story.settle();
    story.world.mend();
    story.finishes(reusing);
    story.world.run_for(crate::story::TIMEOUT);
    assert_eq!(story.gets(4, it.x), u64::MAX / 5);
}

/// Worker 12 has written the word and then set the flag. The mutex waits at machine 6's gate, since that cannot reach the word's lock.
fn gated() -> (Story, Scene) {
    let (mut story, it) = outlived();
    story.writes(12, it.guard, it.x, 7);
    story.cut(6, 4);
    // Nor can it have the word bound.
    story.cut(6, 3);
    story.writes(12, it.mutex, it.flag, 1);
    (story, it)
}

#[test]
pub fn a_token_that_dies_at_the_gate_still_passes_the_write_on() {
    let (mut story, it) = gated();
    let follower = story.blocks(4, async move |t| (read(&t, it.mutex, it.flag).await, t.get(it.x).await));
    story.crash(6);
    story.world.mend();
    assert_eq!(story.finishes(follower), (1, 7));
}

#[test]
pub fn so_does_one_that_a_new_epoch_voids_there() {
    let (mut story, it) = outlived();
    story.writes(2, it.guard, it.x, 7);
    story.crash(6);
    let epoch = story.world.epoch();
    // The word's notice cannot reach the old copy, so no write-back can end.
    story.world.run_for(crate::story::TIMEOUT * 9 / 10);
    story.cut(3, 2);
    story.starts(2, async move |t| write(&t, it.mutex, it.flag, 1).await);
    story.settle();
    let follower = story.blocks(4, async move |t| (read(&t, it.mutex, it.flag).await, t.get(it.x).await));
    story.until("the view changes", |world| world.epoch() > epoch);
    story.settle();
    story.world.mend();
    assert_eq!(story.finishes(follower), (1, 7));
}
