//! The oracle must refuse a breach of each promise, and accept what the memory model leaves open.

use lockclock_memory::Address;
use lockclock_protocol::call::{Access, Answer, Barrier, Call, Question, Refusal};
use lockclock_protocol::job::{Consistency, Job, Mode, OnFailure};
use lockclock_protocol::{CondId, LockId, NodeId, WorkerId};
use lockclock_sim::Oracle;
use std::time::Duration;

const ANN: WorkerId = WorkerId(0);
const BOB: WorkerId = WorkerId(1);
const A: LockId = LockId(Address(8));
const B: LockId = LockId(Address(16));
const X: Address = Address(100);
const BARRIER: Call = Call::Ask(Question::Barrier(Barrier::All));

fn oracle() -> Oracle {
    Oracle::new(&Job {
        machines: 3,
        nodes_per_host: 1,
        workers_per_node: std::num::NonZeroU16::MIN,
        count_main: true,
        copies: 2,
        mode: Mode::Ranks(2),
        consistency: Consistency::Entry,
        regime: OnFailure::Continue.into(),
        failure_timeout: Duration::from_secs(1),
        memory: 1 << 20,
        cache: None,
        limits: Default::default(),
        racks: Default::default(),
        crews: Default::default(),
    })
}

fn call(oracle: &mut Oracle, worker: WorkerId, call: Call) {
    oracle.begin(worker, &call);
    oracle.end(worker, Ok(Answer::Done));
}

/// Ann holds these locks, and has stored 1 in X and in each lock's mark.
fn ann_wrote_under(locks: &[LockId]) -> Oracle {
    let mut oracle = oracle();
    locks.iter().for_each(|&lock| call(&mut oracle, ANN, Call::Lock(lock)));
    locks.iter().map(|lock| lock.0).chain([X]).for_each(|at| assert!(oracle.store(ANN, at, 1)));
    oracle
}

fn ann_died_unlocking(locks: &[LockId]) -> Oracle {
    let mut oracle = ann_wrote_under(locks);
    oracle.begin(ANN, &Call::Unlock(locks[0]));
    oracle.die(ANN);
    oracle
}

fn bob_finds(oracle: &mut Oracle, lock: LockId, mark: u64) {
    call(oracle, BOB, Call::Lock(lock));
    oracle.resolve(BOB, lock, mark);
    call(oracle, BOB, Call::Unlock(lock));
}

#[test]
#[should_panic(expected = "two holders")]
fn a_lock_has_one_holder() {
    call(&mut ann_wrote_under(&[A]), BOB, Call::Lock(A));
}

#[test]
#[should_panic(expected = "which nobody held or waited for")]
fn a_waiter_that_has_given_up_is_no_cause_for_a_try_to_fail() {
    let mut oracle = oracle();
    oracle.begin(ANN, &Call::Lock(A));
    oracle.end(ANN, Err(Refusal::TimedOut));
    oracle.begin(BOB, &Call::TryLock(A));
    oracle.end(BOB, Err(Refusal::Busy));
}

/// Ann and Bob are both trying a free lock, and Bob has failed.
fn bob_lost_a_race() -> Oracle {
    let mut oracle = oracle();
    [ANN, BOB].into_iter().for_each(|worker| oracle.begin(worker, &Call::TryLock(A)));
    oracle.end(BOB, Err(Refusal::Busy));
    oracle
}

#[test]
fn a_try_may_fail_before_its_rival_hears_that_it_has_won() {
    bob_lost_a_race().end(ANN, Ok(Answer::Done));
}

#[test]
#[should_panic(expected = "which nobody held or waited for")]
fn one_of_two_tries_gets_a_free_lock() {
    bob_lost_a_race().end(ANN, Err(Refusal::Busy));
}

#[test]
#[should_panic(expected = "wrong byte")]
fn a_saved_write_outlives_its_writer() {
    let mut oracle = ann_wrote_under(&[A]);
    call(&mut oracle, ANN, Call::Unlock(A));
    oracle.die(ANN);
    call(&mut oracle, BOB, Call::Lock(A));
    oracle.load(BOB, X, &[0]);
}

#[test]
#[should_panic(expected = "wrong byte")]
fn a_dead_holders_writes_are_never_seen() {
    let mut oracle = ann_wrote_under(&[A]);
    oracle.die(ANN);
    call(&mut oracle, BOB, Call::Lock(A));
    oracle.load(BOB, X, &[1]);
}

#[test]
fn an_unlock_in_doubt_may_go_either_way() {
    for saved in [0, 1] {
        let mut oracle = ann_died_unlocking(&[A]);
        bob_finds(&mut oracle, A, saved.into());
        oracle.load(BOB, X, &[saved]);
    }
}

#[test]
#[should_panic(expected = "wrong byte")]
fn a_section_is_never_partial() {
    let mut oracle = ann_died_unlocking(&[A]);
    bob_finds(&mut oracle, A, 1);
    oracle.load(BOB, X, &[0]);
}

#[test]
#[should_panic(expected = "without its last saved release")]
fn a_transfer_is_the_same_through_either_lock() {
    let mut oracle = ann_died_unlocking(&[A, B]);
    bob_finds(&mut oracle, A, 1);
    bob_finds(&mut oracle, B, 0);
}

#[test]
#[should_panic(expected = "after its node was dropped")]
fn a_dropped_node_saves_nothing() {
    let mut oracle = ann_wrote_under(&[A]);
    oracle.die(ANN);
    call(&mut oracle, ANN, Call::Unlock(A));
}

#[test]
#[should_panic(expected = "wrong byte")]
fn a_barrier_shows_unlocked_writes() {
    let mut oracle = ann_wrote_under(&[]);
    oracle.begin(ANN, &BARRIER);
    oracle.begin(BOB, &BARRIER);
    oracle.end(BOB, Ok(Answer::Passed { serial: true }));
    oracle.load(BOB, X, &[0]);
}

#[test]
#[should_panic(expected = "before all had come")]
fn a_barrier_waits_for_all() {
    let mut oracle = oracle();
    oracle.begin(ANN, &BARRIER);
    oracle.end(ANN, Ok(Answer::Passed { serial: true }));
}

#[test]
#[should_panic(expected = "no signal and no failure")]
fn no_wake_up_is_spurious() {
    call(&mut ann_wrote_under(&[A]), ANN, Call::Wait { cond: CondId(X), lock: A, publishes: true });
}

#[test]
fn a_racing_load_may_see_either_value_and_a_racing_store_is_held_back() {
    let mut oracle = ann_wrote_under(&[]);
    oracle.load(BOB, X, &[0]);
    oracle.load(BOB, X, &[1]);
    assert!(!oracle.store(BOB, X, 2));
}

#[test]
fn only_a_page_that_a_node_has_marked_as_scratch_may_die_with_it() {
    let dies_with_ann = |mut oracle: Oracle, marker: Option<WorkerId>| {
        [ANN, BOB].into_iter().for_each(|worker| oracle.start(worker, NodeId(worker.0)));
        if let Some(marker) = marker {
            call(&mut oracle, marker, Call::Ask(Question::MarkScratch(X.page()..X.page().next())));
        }
        oracle.touch(ANN, X.page(), Access::Write);
        oracle.die(ANN);
        assert!(!oracle.may_be_lost(X.page()), "the page stays with her node");
        oracle.lose_node(NodeId(ANN.0));
        oracle.may_be_lost(X.page())
    };
    assert!(dies_with_ann(oracle(), Some(ANN)));
    assert!(!dies_with_ann(oracle(), Some(BOB)));
    assert!(!dies_with_ann(oracle(), None));

    let mut saved = ann_wrote_under(&[A]);
    call(&mut saved, ANN, Call::Unlock(A));
    assert!(!dies_with_ann(saved, Some(ANN)));
}
