//! Hand-made records: for each promise some that break it, and near misses that do not.

use super::Promise::*;
use super::*;
use crate::chaos::record::{CellId, Event, Found, Version};

const A: CellId = 0;
const B: CellId = 1;
const ZERO: Version = Version { number: 0, worker: 0, step: 0, balance: 0 };

/// Version `number`, written by `worker` in its step of the same number.
fn v(number: u64, worker: u32) -> Version {
    Version { number, worker, step: number as u32, balance: 0 }
}

/// A worker's record in the making. Each line takes a microsecond.
struct Script(Record);

/// A worker on a machine of its own.
fn worker(id: u32) -> Script {
    worker_on(id, &format!("machine {id}"), 0)
}

fn worker_on(id: u32, clock: &str, time: u64) -> Script {
    Script(vec![(time, Event::Start(id, clock.to_owned()))])
}

impl Script {
    fn then(mut self, events: impl IntoIterator<Item = Event>) -> Self {
        let next = self.0.last().map_or(0, |(time, _)| time + 1);
        self.0.extend((next..).zip(events));
        self
    }

    fn finds(self, cell: CellId, found: Found) -> Self {
        self.then([Event::Lock(cell), Event::Saw(cell, found)])
    }

    fn sees(self, cell: CellId, version: Version) -> Self {
        self.finds(cell, Found::Whole(version))
    }

    fn writes(self, cell: CellId, version: Version) -> Self {
        self.then([Event::Wrote(cell, version)])
    }

    fn dies_unlocking(self) -> Self {
        self.then([Event::Unlock])
    }

    fn unlocks(self) -> Self {
        self.then([Event::Unlock, Event::Saved])
    }

    fn saves(self, cell: CellId, old: Version, new: Version) -> Self {
        self.sees(cell, old).writes(cell, new).unlocks()
    }

    fn passes(self, seat: u32, barrier: u64) -> Self {
        self.then([Event::Enter(seat, barrier), Event::Passed(barrier, false)])
    }

    fn audits(self, a: Version, b: Version) -> Self {
        self.then([Event::Audit]).sees(A, a).unlocks().sees(B, b).unlocks().then([Event::End])
    }
}

fn broken<const N: usize>(records: Records, scripts: [Script; N]) -> Vec<Promise> {
    let verdict = check(scripts.map(|script| script.0), records);
    let mut promises: Vec<_> = verdict.violations.iter().map(|violation| violation.promise).collect();
    promises.sort();
    promises.dedup();
    promises
}

#[test]
fn a_good_run_passes() {
    let first = worker(1).saves(A, ZERO, v(1, 1)).passes(1, 1).audits(v(2, 2), ZERO);
    let second = worker(2).saves(A, v(1, 1), v(2, 2)).passes(2, 1).then([Event::Note(1, 1)]);
    assert_eq!(broken(Records::Complete, [first, second]), []);
}

#[test]
fn a_saved_write_that_is_missing_at_the_end_breaks_promise_1() {
    let scripts = [worker(1).saves(A, ZERO, v(1, 1)), worker(2).audits(ZERO, ZERO)];
    assert_eq!(broken(Records::MayBeCut, scripts), [SavedWritesSurvive]);
}

#[test]
fn a_saved_write_that_another_replaced_breaks_promise_1() {
    let scripts =
        [worker(1).saves(A, ZERO, v(1, 1)), worker(2).saves(A, ZERO, v(1, 2)).audits(v(1, 2), ZERO)];
    assert_eq!(broken(Records::MayBeCut, scripts), [SavedWritesSurvive]);
}

#[test]
fn an_unlock_in_doubt_may_go_either_way() {
    for last in [ZERO, v(1, 1)] {
        let doubtful = worker(1).sees(A, ZERO).writes(A, v(1, 1)).dies_unlocking();
        let shown = worker(2).sees(A, v(1, 1));
        assert_eq!(broken(Records::Complete, [doubtful, shown, worker(3).audits(last, ZERO)]), []);
    }
}

#[test]
fn an_unlock_in_doubt_must_stay_once_its_reader_has_unlocked() {
    let doubtful = worker(1).sees(A, ZERO).writes(A, v(1, 1)).dies_unlocking();
    let reader = worker(2).sees(A, v(1, 1)).unlocks();
    assert_eq!(
        broken(Records::Complete, [doubtful, reader, worker(3).audits(ZERO, ZERO)]),
        [SavedWritesSurvive]
    );
}

#[test]
fn a_torn_cell_breaks_promise_2() {
    let scripts = [worker(1).finds(A, Found::Torn(v(1, 2))), worker(2).audits(ZERO, ZERO)];
    assert_eq!(broken(Records::MayBeCut, scripts), [AcquirersSeeWholeSections]);
}

#[test]
fn a_section_that_misses_an_earlier_one_breaks_promise_2() {
    let writer = worker(1).saves(A, ZERO, v(1, 1)).passes(1, 1).audits(v(1, 1), ZERO);
    let reader = worker(2).passes(2, 1).sees(A, ZERO).unlocks();
    assert_eq!(broken(Records::MayBeCut, [writer, reader]), [AcquirersSeeWholeSections]);
}

#[test]
fn half_a_transfer_breaks_promise_2_even_without_its_writers_record() {
    let debit = Version { balance: -5, ..v(1, 1) };
    assert_eq!(broken(Records::MayBeCut, [worker(2).audits(debit, ZERO)]), [AcquirersSeeWholeSections]);
}

#[test]
fn half_a_transfer_that_was_overwritten_breaks_promise_2() {
    let mover = worker(1).sees(A, ZERO).sees(B, ZERO).writes(A, v(1, 1)).writes(B, v(1, 1)).dies_unlocking();
    let other = worker(2).saves(B, ZERO, v(1, 2)).audits(v(1, 1), v(1, 2));
    assert_eq!(broken(Records::Complete, [mover, other]), [AcquirersSeeWholeSections]);
}

#[test]
fn a_draft_breaks_promise_3() {
    let scripts = [worker(1).finds(A, Found::Draft(v(1, 3))), worker(2).audits(ZERO, ZERO)];
    assert_eq!(broken(Records::MayBeCut, scripts), [UnfinishedSectionsVanish]);
}

#[test]
fn a_section_that_was_never_unlocked_breaks_promise_3_unless_its_record_may_be_cut() {
    let scripts = || [worker(1).sees(A, ZERO).writes(A, v(1, 1)), worker(2).audits(v(1, 1), ZERO)];
    assert_eq!(broken(Records::Complete, scripts()), [UnfinishedSectionsVanish]);
    assert_eq!(broken(Records::MayBeCut, scripts()), []);
}

#[test]
fn a_write_saved_after_its_worker_was_known_dead_breaks_promise_3() {
    let zombie = worker(1).saves(A, ZERO, v(1, 1));
    let witness = worker(2).then([Event::Dead(1)]).sees(A, ZERO).unlocks().audits(v(1, 1), ZERO);
    assert_eq!(broken(Records::MayBeCut, [zombie, witness]), [UnfinishedSectionsVanish]);
}

#[test]
fn an_old_cell_after_a_barrier_breaks_promise_4() {
    let writer = worker(1).saves(A, ZERO, v(1, 1)).passes(1, 1).audits(v(1, 1), ZERO);
    let reader = worker(2).passes(2, 1).then([Event::Peeked(A, Found::Whole(ZERO))]);
    assert_eq!(broken(Records::MayBeCut, [writer, reader]), [BarriersPublish]);
}

#[test]
fn an_old_note_after_a_barrier_breaks_promise_4() {
    let writer = worker(1).passes(1, 1).passes(1, 2).audits(ZERO, ZERO);
    let reader = worker(2).passes(2, 1).passes(2, 2).then([Event::Note(1, 1)]);
    assert_eq!(broken(Records::MayBeCut, [writer, reader]), [BarriersPublish]);
}

#[test]
fn a_barrier_that_tells_only_some_of_a_death_breaks_promise_4() {
    let told = worker(2).then([Event::Enter(2, 1), Event::Passed(1, true)]);
    assert_eq!(
        broken(Records::MayBeCut, [worker(1).passes(1, 1).audits(ZERO, ZERO), told]),
        [BarriersPublish]
    );
}

#[test]
fn a_stale_grant_breaks_promise_5_though_its_holder_never_unlocks() {
    let writer = worker_on(1, "shared", 0).saves(A, ZERO, v(1, 1)).audits(v(1, 1), ZERO);
    let cut_off = worker_on(2, "shared", 1000).sees(A, ZERO);
    assert_eq!(broken(Records::MayBeCut, [writer, cut_off]), [NothingStaleIsServed]);
}

#[test]
fn the_clocks_of_two_machines_are_never_compared() {
    let writer = worker_on(1, "slow", 0).saves(A, ZERO, v(1, 1)).audits(v(1, 1), ZERO);
    let earlier = worker_on(2, "fast", 1000).sees(A, ZERO).unlocks();
    assert_eq!(broken(Records::MayBeCut, [writer, earlier]), []);
}

#[test]
fn missing_records_leave_gaps_but_no_violation() {
    let survivor = worker(1).saves(A, ZERO, v(1, 1)).saves(A, v(7, 9), v(8, 1)).audits(v(12, 9), ZERO);
    assert_eq!(broken(Records::MayBeCut, [survivor, Script(Vec::new())]), []);
}

#[test]
fn a_job_that_nobody_finished_made_no_progress() {
    assert_eq!(broken(Records::Complete, [worker(1).saves(A, ZERO, v(1, 1))]), [Progress]);
    assert_eq!(broken(Records::Complete, []), [Progress]);
}

#[test]
fn a_page_must_be_as_its_writer_filled_it() {
    let judge = |event| broken(Records::Complete, [worker(0).then([event]).audits(ZERO, ZERO)]);
    assert_eq!(judge(Event::Plot(1, 8, 8)), []);
    assert_eq!(judge(Event::Plot(1, 8, 3)), [SavedWritesSurvive]);
    assert_eq!(judge(Event::Stepped(1, 5, 3)), [BarriersPublish]);
}
