//! Debts that travel with a token, where unlocks run ahead: what they pass on, and what a move of the token then costs.

use crate::debts::{Scene, scene};
use crate::story::{Story, after, read, write};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{OnFailure, Regime};
use lockclock_sim::program::{Patience, Thread};
use lockclock_sim::{Dice, Weather};
use std::time::Duration;

/// Worker 2, on machine 1, has written the word, and holds the mutex with the flag set. The word can be neither written back nor bound.
fn unpayable(regime: Regime) -> (Story, Scene) {
    let (mut story, it) = scene(regime);
    story.writes(2, it.guard, it.x, 7);
    story.cut(4, 3);
    story.cut(1, 3);
    story.does(2, async move |t| {
        t.lock(it.mutex).await;
        t.set(it.flag, 1).await;
    });
    (story, it)
}

/// Has worker 2 unlock the mutex while another waits for it, and gives what that one's task does, without any write-back.
fn hand_over<T: 'static>(
    story: &mut Story,
    it: Scene,
    worker: u32,
    task: impl AsyncFnOnce(Thread) -> T + 'static,
) -> T {
    let follower = story.blocks(worker, task);
    story.does(2, async move |t| t.unlock(it.mutex).await);
    story.settle();
    assert!(story.is_done(&follower), "the token has waited at the gate");
    assert_eq!(story.total(|it| it.written_back_bytes), 1, "only the word has left, and in vain");
    story.finishes(follower)
}

#[test]
pub fn a_token_does_not_wait_for_the_debts_that_it_carries() {
    let (mut story, it) = unpayable(Regime::RunAhead);
    let follow = async move |t: Thread| (read(&t, it.mutex, it.flag).await, t.get(it.x).await);
    assert_eq!(hand_over(&mut story, it, 4, follow), (1, 7));
}

#[test]
fn unless_a_release_could_die_while_the_job_goes_on() {
    let (mut story, it) = unpayable(OnFailure::Continue.into());
    let follower = story.blocks(4, async move |t| (read(&t, it.mutex, it.flag).await, t.get(it.x).await));
    story.does(2, async move |t| t.unlock(it.mutex).await);
    story.settle();
    assert!(!story.is_done(&follower));
    story.world.mend();
    assert_eq!(story.finishes(follower), (1, 7));
}

/// Worker 10, on machine 5, has read the flag, and never the word.
fn relayed() -> (Story, Scene) {
    let (mut story, it) = unpayable(Regime::RunAhead);
    assert_eq!(hand_over(&mut story, it, 10, async move |t| read(&t, it.mutex, it.flag).await), 1);
    (story, it)
}

#[test]
pub fn a_third_node_passes_them_on_with_another_mutex() {
    let (mut story, it) = relayed();
    let other = Scene { mutex: story.lock_at(&[6], it.flag), flag: after(it.flag, 8), ..it };
    story.writes(10, other.mutex, other.flag, 1);
    assert_eq!(other.follow(&mut story, 4), (1, 7));
}

#[test]
pub fn or_pays_them_as_it_publishes() {
    let (mut story, it) = relayed();
    let publication = story.starts(10, async |t| t.just(Call::Publish).await);
    story.settle();
    if !story.is_done(&publication) {
        story.world.mend();
    }
    story.finishes(publication);
    assert_eq!(story.reads(4, story.lock_at(&[6], it.flag), it.x), 7);
}

#[test]
pub fn a_token_that_no_worker_takes_keeps_its_debts() {
    let (mut story, it) = unpayable(Regime::RunAhead);
    let brief = Patience::For(Duration::from_millis(1));
    assert!(story.does(10, async move |t| t.call(Call::Lock(it.mutex), brief).await.is_err()));
    let follow = async move |t: Thread| (read(&t, it.mutex, it.flag).await, t.get(it.x).await);
    assert_eq!(hand_over(&mut story, it, 4, follow), (1, 7));
}

/// The hops from an unlock to the next node's turn, when the holder has written a word under each of so many other locks.
fn hops_to_move(debts: u64) -> u32 {
    let (mut story, it) = scene(Regime::RunAhead);
    let cell = move |index: u64| (LockId(after(it.x, 2048 + 8 * index)), after(it.x, 8 * index));
    story.does(2, async move |t| t.lock(it.mutex).await);
    let follower = story.blocks(4, async move |t| t.lock(it.mutex).await);
    // All are unlocked at one moment, so no debt is paid before the outer token leaves.
    story.does(2, async move |t| {
        for (lock, word) in (0..debts).map(cell) {
            t.lock(lock).await;
            t.get(word).await;
        }
    });
    let unlocked = story.world.now();
    story.starts(2, async move |t| {
        for (lock, word) in (0..debts).map(cell).rev() {
            t.set(word, 8).await;
            t.unlock(lock).await;
        }
        t.unlock(it.mutex).await;
    });
    story.finishes(follower);
    let hops = (story.world.now() - unlocked).div_duration_f64(Weather::STILL.latency).round() as u32;
    (0..debts).map(cell).for_each(|(_, word)| assert_eq!(story.gets(4, word), 8));
    hops
}

#[test]
fn a_token_moves_in_one_hop_unless_it_would_carry_too_much() {
    assert_eq!([1, 64].map(hops_to_move), [1, 1]);
    assert!(hops_to_move(65) > 1);
}

/// Eight nodes queue for a hub. Each also writes a packed cell under one of many locks that nobody waits for.
#[test]
fn a_debt_stops_travelling_soon_after_it_is_paid() {
    const TURNS: u64 = 100;
    let mut story = Story::with(8, 8, |setup| {
        (setup.job.regime, setup.job.copies, setup.mortal) = (Regime::RunAhead, 1, false);
    });
    let cells = story.page_at(&[0]);
    let work = async move |t: Thread| {
        let mut dice = Dice::new(t.id.0.into());
        for turn in 0..TURNS {
            let depot = |index: u64| LockId(Address(cells.0 + (1 << 20) + 8 * index));
            t.lock(depot(0)).await;
            // A cell's guard keeps changing, so it cannot be bound.
            write(&t, depot(dice.roll(1..=1000)), after(cells, 8 * dice.roll(0..=99)), turn).await;
            t.unlock(depot(0)).await;
        }
    };
    let errands = Vec::from_iter((0..8).map(|worker| story.starts(worker, work)));
    errands.into_iter().for_each(|errand| story.finishes(errand));
    let (carried, loose) = (story.total(|it| it.debts_carried), story.total(|it| it.loose_releases));
    assert!((loose / 2..3 * loose).contains(&carried), "{carried} were carried for {loose} releases");
}
