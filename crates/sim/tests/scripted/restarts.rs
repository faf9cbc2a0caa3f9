//! Programs that linger where a random one seldom is when its job goes back. Each runs with many seeds' faults.

use crate::story::{barrier_of, write};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Call, Question, Start};
use lockclock_protocol::job::{Consistency, SHARED_BASE};
use lockclock_protocol::{CondId, LockId, WorkerId};
use lockclock_sim::program::{Task, Thread};
use lockclock_sim::{Harm, Twist, run_twisted, run_under};
use std::time::Duration;

const SEEDS: u64 = 200;
const ROUNDS: u64 = 20;
const WHILE: Duration = Duration::from_millis(100);

/// Each on a page of its own.
pub fn word(index: u64) -> Address {
    Address(SHARED_BASE.0 + index * PAGE_SIZE as u64)
}

/// Has `main` and one thread each do their part of every round.
pub fn pair(
    t: Thread,
    main: impl AsyncFn(&Thread, u64) + 'static,
    other: impl AsyncFn(&Thread, u64) + 'static,
) -> Task {
    Box::pin(async move {
        let is_main = t.id == WorkerId(0);
        if is_main {
            _ = t.ask(Question::Spawn { start: Start { bytes: vec![1], place: None } }).await;
        }
        for round in 1..=ROUNDS {
            if is_main { main(&t, round).await } else { other(&t, round).await }
        }
        if is_main {
            _ = t.ask(Question::Join(WorkerId(1))).await;
        }
        _ = t
            .ask(if is_main {
                Question::End { status: 0, reason: None }
            } else {
                Question::Leave { value: 0 }
            })
            .await;
    })
}

fn run_seeds(program: fn(Thread) -> Task) {
    run_seeds_under(Consistency::Release, program);
}

fn run_seeds_under(consistency: Consistency, program: fn(Thread) -> Task) {
    assert!((0..SEEDS).map(|seed| run_under(consistency, seed, None, program).restarts).sum::<u64>() > 0);
}

#[test]
pub fn an_inner_unlock_after_a_restart_saves_nothing_of_the_outer_section() {
    run_seeds_under(Consistency::Entry, |t| {
        let (outer, inner, x) = (LockId(word(0)), LockId(word(1)), word(2));
        let main = async move |t: &Thread, round| {
            t.lock(outer).await;
            t.set(x, round).await;
            t.lock(inner).await;
            t.compute(WHILE).await;
            t.unlock(inner).await;
            t.compute(WHILE).await;
            t.unlock(outer).await;
        };
        pair(t, main, async move |t, _| {
            t.lock(inner).await;
            t.get(x).await;
            t.unlock(inner).await;
            t.compute(WHILE * 3 / 2).await;
        })
    });
}

#[test]
fn a_mutex_passes_on_another_s_writes_after_a_restart() {
    run_seeds(|t| {
        let (x, cond) = (word(0), CondId(word(1)));
        let lock = |round| LockId(word(1 + round));
        let main = async move |t: &Thread, round| {
            t.lock(lock(round)).await;
            t.unlock(lock(round)).await;
            t.compute(WHILE).await;
            t.signal(cond, false).await;
            write(t, LockId(x), x, round).await;
            t.lock(lock(round)).await;
            t.set(lock(round).0, 1).await;
            t.unlock(lock(round)).await;
        };
        pair(t, main, async move |t, round| {
            let mut is_set = false;
            while !is_set {
                t.compute(WHILE / 4).await;
                t.lock(lock(round)).await;
                is_set = t.get(lock(round).0).await == 1;
                t.get(x).await;
                t.unlock(lock(round)).await;
            }
        })
    });
}

/// Each thread keeps rewriting a page of its own, and a few that it has written once.
pub fn writers(t: Thread) -> Task {
    let write = |own: u64| {
        async move |t: &Thread, round| {
            t.set(word(own), round).await;
            t.set(word(2 * round + own), round).await;
            t.compute(WHILE).await;
            t.get(word(round / 2 * 2 + own)).await;
        }
    };
    pair(t, write(0), write(1))
}

#[test]
fn a_job_is_not_restarted_because_word_of_its_end_is_slow() {
    for seed in 0..SEEDS / 10 {
        let tally = run_twisted(seed, Some(Twist::SlowEnd), writers);
        assert_eq!((tally.finished, tally.faults), (1, 0), "seed {seed}");
    }
}

#[test]
fn a_node_that_is_killed_before_it_has_told_of_the_end_has_failed() {
    for seed in 0..SEEDS / 10 {
        let tally = run_twisted(seed, Some(Twist::KillAtEnd), writers);
        assert_eq!((tally.finished, tally.faults), (1, 1), "seed {seed}");
    }
}

#[test]
pub fn a_checkpoint_outlives_the_only_member_that_took_its_commit() {
    let run = |seed| run_twisted(seed, Some(Twist::LoneCommit), writers);
    let tallies = Vec::from_iter((0..SEEDS / 10).map(run));
    assert!(tallies.iter().all(|tally| tally.finished == 1));
    assert!(tallies.iter().any(|tally| tally.faults == 2));
}

#[test]
pub fn a_machine_that_was_dropped_brings_back_the_last_copy_of_a_share() {
    let run = |seed| run_twisted(seed, Some(Twist::SecondLoss), writers);
    let tallies = Vec::from_iter((0..SEEDS / 10).map(run));
    assert!(tallies.iter().all(|tally| tally.finished == 1));
    assert!(tallies.iter().any(|tally| tally.faults == 2));
}

#[test]
fn a_job_of_three_machines_outlives_a_second_fault_once_the_first_machine_is_back() {
    for harm in [Harm::Crash, Harm::Pause, Harm::Isolation, Harm::Cut, Harm::Outage, Harm::Loss] {
        let run = |seed| run_twisted(seed, Some(Twist::AfterReturn(harm)), writers);
        let tallies = Vec::from_iter((0..SEEDS / 10).map(run));
        assert!(tallies.iter().all(|tally| tally.finished == 1), "{harm:?}");
        assert!(tallies.iter().any(|tally| tally.faults == 2), "{harm:?}");
    }
}

#[test]
pub fn a_job_goes_on_with_fewer_copies_where_memory_is_short() {
    assert!(
        (0..SEEDS).map(|seed| run_twisted(seed, Some(Twist::Shortage), writers).restarts).sum::<u64>() > 0
    );
}

#[test]
pub fn one_crowded_machine_stops_no_job() {
    let restarts = |seed| run_twisted(seed, Some(Twist::Crowded(seed as u16 % 4)), writers).restarts;
    assert!((0..SEEDS).map(restarts).sum::<u64>() > 0);
}

/// The leader may have left two meetings while the other's release is still on its way.
#[test]
pub fn a_checkpoint_does_not_split_two_meetings_that_are_passed_at_once() {
    run_seeds(|t| {
        let meet = async |t: &Thread| _ = t.ask(Question::Barrier(barrier_of(&[0, 1]))).await;
        let main = async move |t: &Thread, round| {
            for region in 0..8 {
                meet(t).await;
                t.set(word(region % 2), 8 * round + region).await;
                meet(t).await;
                t.compute(WHILE / 100).await;
            }
        };
        pair(t, main, async move |t, _| {
            for region in 0..8 {
                t.just(Call::Stay).await;
                meet(t).await;
                meet(t).await;
                t.get(word(region % 2)).await;
            }
        })
    });
}

#[test]
pub fn a_job_whose_log_and_output_have_no_room_stops_only_if_it_has_given_up_going_back() {
    for is_named in [true, false] {
        let all = Vec::from_iter(
            (0..SEEDS).map(|seed| run_twisted(seed, Some(Twist::Cramped { is_named }), writers)),
        );
        assert!(
            all.iter().any(|it| it.finished > 0 && it.restarts > 0) && all.iter().any(|it| it.stopped > 0)
        );
    }
}

#[test]
pub fn a_job_that_has_named_no_mode_stops_only_if_it_has_given_up_going_back() {
    let all = Vec::from_iter((0..SEEDS).map(|seed| run_twisted(seed, Some(Twist::Unnamed), writers)));
    assert!(all.iter().any(|it| it.finished > 0 && it.restarts > 0) && all.iter().any(|it| it.stopped > 0));
}
