//! POSIX's ordering: a write under one lock, and a hand-over by any other way.

use crate::story::{Story, after, barrier_of, read, write};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Consistency, OnFailure, Regime};
use lockclock_protocol::{CondId, LockId, WorkerId};
use lockclock_sim::World;
use lockclock_sim::program::{Patience, Thread};
use std::num::NonZeroU16;
use std::time::Duration;

const REGIMES: [Regime; 3] = [Regime::RunAhead, Regime::Stop, Regime::OutliveWorkers(OnFailure::Continue)];

/// The writer and its neighbour are on machine 0, and the reader on machine 1. Machine 3 is home to the data alone.
const WRITER: u32 = 0;
const NEIGHBOUR: u32 = 1;
const READER: u32 = 2;

#[derive(Clone, Copy)]
struct Scene {
    data: Address,
    guard: LockId,
    flag: Address,
    baton: LockId,
}

/// The reader has a copy of the data's page.
fn scene(regime: Regime) -> (Story, Scene) {
    let mut story = Story::with(5, 4, |setup| {
        (setup.job.regime, setup.job.consistency) = (regime, Consistency::Release);
        (setup.job.dealing, setup.mortal) = (NonZeroU16::new(2).expect("it is not zero").into(), false);
    });
    let (data, flag) = (story.page_at(&[3]), story.page_at(&[2]));
    let scene = Scene { data, guard: story.lock_at(&[4], data), flag, baton: story.lock_at(&[2], flag) };
    assert_eq!(story.gets(READER, data), 0);
    (story, scene)
}

/// The reader's machine hears nothing of the data's home while the writer's section is handed to its neighbour, and from
/// there to the reader. Once it does, the reader must find the write.
fn hand_over(
    give: impl AsyncFnOnce(&Thread, Scene) + Copy + 'static,
    take: impl AsyncFnOnce(&Thread, Scene) + Copy + 'static,
) {
    for regime in REGIMES {
        let (mut story, scene @ Scene { data, guard, flag, .. }) = scene(regime);
        let local = story.lock_at(&[0], flag);
        // A barrier that has to show saved writes would otherwise first wait for every machine.
        story.writes(WRITER, local, after(flag, 8), 1);
        story.gets(WRITER, data);
        // The token then stays until it is wanted.
        (0..4).for_each(|_| _ = story.reads(NEIGHBOUR, scene.baton, flag));
        let reader = story.starts(READER, async move |t| {
            take(&t, scene).await;
            t.get(data).await
        });
        story.settle();
        story.cut(3, 1);
        story.starts(WRITER, async move |t| {
            write(&t, guard, data, 1).await;
            write(&t, local, after(flag, 8), 2).await;
        });
        story.starts(NEIGHBOUR, async move |t| {
            while read(&t, local, after(flag, 8)).await != 2 {
                t.compute(Duration::from_millis(1)).await;
            }
            give(&t, scene).await;
        });
        story.settle();
        story.world.mend();
        assert_eq!(story.finishes(reader), 1, "{regime:?}");
    }
}

async fn raise_flag(t: &Thread, scene: Scene) {
    write(t, scene.baton, scene.flag, 1).await;
}

async fn await_flag(t: &Thread, scene: Scene) {
    while read(t, scene.baton, scene.flag).await == 0 {
        t.compute(Duration::from_millis(3)).await;
    }
}

#[test]
pub fn a_token_that_goes_home_does_not_overtake_another_lock_s_write() {
    hand_over(raise_flag, await_flag);
}

#[test]
pub fn a_token_that_is_passed_on_does_not_overtake_another_lock_s_write() {
    let slowly = async |t: &Thread, scene: Scene| {
        t.lock(scene.baton).await;
        t.set(scene.flag, 1).await;
        t.compute(Duration::from_millis(6)).await;
        t.unlock(scene.baton).await;
    };
    hand_over(slowly, await_flag);
}

#[test]
pub fn a_token_that_is_tried_for_does_not_overtake_another_lock_s_write() {
    let try_late = async |t: &Thread, scene: Scene| {
        t.compute(Duration::from_millis(50)).await;
        if t.call(Call::TryLock(scene.baton), Patience::Endless).await.is_ok() {
            let is_raised = t.get(scene.flag).await > 0;
            t.unlock(scene.baton).await;
            if is_raised {
                return;
            }
        }
        await_flag(t, scene).await;
    };
    hand_over(raise_flag, try_late);
}

#[test]
fn a_barrier_does_not_overtake_a_neighbour_s_write() {
    let meet = async |t: &Thread, _| _ = t.ask(Question::Barrier(barrier_of(&[NEIGHBOUR, READER]))).await;
    hand_over(meet, meet);
}

#[test]
pub fn a_signal_does_not_overtake_a_neighbour_s_write() {
    let signal = async |t: &Thread, scene: Scene| {
        t.signal(CondId(scene.flag), false).await;
    };
    let wait = async |t: &Thread, scene: Scene| {
        t.lock(scene.baton).await;
        t.just(Call::Wait { cond: CondId(scene.flag), lock: scene.baton, publishes: true }).await;
        t.unlock(scene.baton).await;
    };
    hand_over(signal, wait);
}

#[test]
pub fn an_exit_does_not_overtake_a_neighbour_s_write() {
    let leave = async |t: &Thread, _| _ = t.ask(Question::Leave { value: 0 }).await;
    let join = async |t: &Thread, _| _ = t.ask(Question::Join(WorkerId(NEIGHBOUR))).await;
    hand_over(leave, join);
}

#[test]
pub fn a_worker_that_is_told_behind_its_node_s_back_sees_what_was_published() {
    for regime in REGIMES {
        let (mut story, Scene { data, guard, flag, baton }) = scene(regime);
        for round in 1..=3 {
            story.writes(WRITER, guard, data, round);
            story.writes(WRITER, baton, flag, round);
            story.reads(NEIGHBOUR, baton, flag);
            story.does(NEIGHBOUR, async |t| t.just(Call::Publish).await);
            story.does(READER, async |t| t.just(Call::Alive(t.id)).await);
            assert_eq!(story.gets(READER, data), round, "{regime:?}");
        }
    }
}

#[test]
fn a_holder_that_is_frozen_for_ever_delays_no_other_lock_on_its_page() {
    for regime in REGIMES {
        let (mut story, Scene { data, guard, flag, baton }) = scene(regime);
        story.writes(WRITER, guard, data, 1);
        story.writes(WRITER, baton, flag, 1);
        story.does(WRITER, async move |t| {
            t.lock(guard).await;
            t.set(after(data, 8), 2).await;
        });
        for (round, worker) in (2..).zip([READER, NEIGHBOUR, 3, READER]) {
            story.writes(worker, baton, after(data, 16), round);
            assert_eq!([0, 8].map(|offset| story.gets(worker, after(data, offset))), [1, 0], "{regime:?}");
        }
    }
}

#[test]
pub fn the_write_is_found_whichever_home_dies_before_it_is_read() {
    for (regime, machine) in REGIMES[1..].iter().flat_map(|&regime| [2, 3, 4].map(|it| (regime, it))) {
        let (mut story, Scene { data, guard, flag, baton }) = scene(regime);
        for round in 1..=2 {
            story.writes(WRITER, guard, data, round);
            story.writes(WRITER, baton, flag, round);
            assert_eq!(story.reads(READER, baton, flag), round);
            if round == 1 {
                story.crash(machine);
                story.until("it is dropped", |world| world.epoch().0 > 1);
            }
            assert_eq!(story.gets(READER, data), round, "{regime:?}, machine {machine}");
        }
    }
}

#[test]
pub fn a_page_is_not_read_between_the_end_of_its_tag_and_the_write_back() {
    let (mut story, Scene { data, guard, .. }) = scene(Regime::Stop);
    story.writes(WRITER, guard, data, 1);
    story.settle();
    story.crash(2);
    let reader_has_entered = |world: &World| {
        world.nodes().any(|(slot, node)| slot.0 == 1 && node.view().is_some_and(|view| view.epoch.0 > 1))
    };
    story.until("the reader's node is in the new epoch", reader_has_entered);
    // As if it had been told by a pipe, by one who had the write from a third lock.
    let found = story.does(READER, async move |t| {
        t.just(Call::Alive(t.id)).await;
        t.get(data).await
    });
    assert_eq!(found, 1);
}

#[test]
pub fn a_token_that_a_new_epoch_finds_at_the_gate_does_not_overtake_the_write() {
    for delay in (500..1500).step_by(20).map(Duration::from_millis) {
        let (mut story, Scene { data, flag, .. }) = scene(Regime::Stop);
        let (guard, baton) = (story.lock_at(&[0, 2], data), story.lock_at(&[2, 0], flag));
        story.writes(WRITER, baton, flag, 1);
        story.gets(WRITER, data);
        story.crash(4);
        story.world.run_for(delay);
        story.cut(3, 1);
        story.writes(WRITER, guard, data, 1);
        story.writes(WRITER, baton, flag, 2);
        let reader = story.starts(READER, async move |t| read(&t, baton, data).await);
        story.settle();
        story.world.mend();
        assert_eq!(story.finishes(reader), 1, "{delay:?} after the crash");
    }
}

#[test]
fn locks_that_stay_on_their_nodes_tag_once_and_write_nothing_back() {
    for regime in REGIMES {
        let (mut story, Scene { data, guard, flag, baton }) = scene(regime);
        for round in 1..=20 {
            story.writes(WRITER, guard, data, round);
            story.writes(WRITER, baton, flag, round);
        }
        let counts = [story.total(|it| it.tags), story.total(|it| it.pulls + it.written_back_bytes)];
        assert_eq!(counts, [2, 0], "{regime:?}");
    }
}

#[test]
fn a_page_that_several_locks_take_turns_on_is_written_through() {
    let (mut story, Scene { data, guard, baton, .. }) = scene(Regime::Stop);
    story.writes(WRITER, guard, data, 1);
    let mut turns = |rounds: std::ops::Range<u64>| {
        for round in rounds {
            // Neither node comes to keep a token.
            let (first, second) = if round % 2 == 0 { (WRITER, READER) } else { (READER, WRITER) };
            story.writes(first, guard, data, round);
            story.writes(second, baton, after(data, 8), round);
        }
        story.total(|it| it.pulls)
    };
    assert_eq!(turns(2..4), turns(4..7));
}

#[test]
pub fn what_a_worker_was_told_behind_its_node_s_back_goes_on_with_its_mutex() {
    let mut story = Story::with(5, 3, |setup| {
        (setup.job.regime, setup.job.consistency, setup.mortal) =
            (Regime::RunAhead, Consistency::Release, false);
    });
    let (data, flag, own) = (story.page_at(&[3]), story.page_at(&[1]), story.page_at(&[0]));
    let (guard, baton) = (story.lock_at(&[0], data), story.lock_at(&[1], flag));
    story.gets(2, data);
    for round in 1..=20 {
        story.sets(0, own, round);
        story.does(0, async |t| t.just(Call::Publish).await);
    }
    story.writes(0, guard, data, 1);
    story.settle();
    // Worker 0 tells worker 1, whose node has heard nothing of its time.
    story.does(1, async |t| t.just(Call::Alive(t.id)).await);
    story.reads(1, baton, flag);
    assert_eq!(story.reads(2, baton, data), 1);
}

#[test]
fn a_tag_that_is_retired_at_a_barrier_waits_for_a_neighbour_s_last_release() {
    for delay in (0..2000).step_by(50).map(Duration::from_micros) {
        let (mut story, Scene { data, guard, flag, baton }) = scene(Regime::RunAhead);
        (1..=4).for_each(|round| story.writes(WRITER, guard, data, round));
        let meet = async |t: Thread| t.ask(Question::Barrier(barrier_of(&[WRITER, 3]))).await;
        let members = [WRITER, 3].map(|worker| story.starts(worker, meet));
        story.world.run_for(delay);
        story.cut(0, 4);
        let section = story.starts(NEIGHBOUR, async move |t| write(&t, guard, data, 5).await);
        story.settle();
        story.world.mend();
        members.into_iter().for_each(|member| _ = story.finishes(member));
        story.finishes(section);
        story.writes(NEIGHBOUR, baton, flag, 1);
        assert_eq!(story.reads(READER, baton, data), 5, "{delay:?} after the arrivals");
    }
}
