//! Barriers whose team is all on this node, and which the worker passes on a [seat](crate::barrier::seat).
//!
//! Why it is safe. The team shares the image, so each member sees the others' unlocked writes at once. Other nodes do
//! not, so the worker must then have the node publish for its team before it synchronises in any other way.
//! A member that has so synchronised may know of saved writes that only a round can bring. It goes to the registry.
//!
//! Where published bytes must outlive the node, the worker's output could tell of them before they had left it. So one that has
//! written sits only if it [may defer](crate::types::call::Call::MayDefer) them, and it then leaves a debt on the seat. Whoever passes such a seat
//! [owes](Worker::owes_publication) a publication, and makes that at once unless it may defer too.

use super::Worker;
use super::plan::Step;
use crate::barrier::seat::{Arrival, Fate, Seat};
use crate::types::call::{Answer, Barrier, Memory};
use crate::wire::request::{Pass, Request};

#[derive(Default)]
pub(super) struct Meetings {
    /// Each with the count of invalidations that the worker has acted on.
    seats: Vec<(Barrier, Seat, u32)>,
    /// Where it waits, and for which barrier.
    pub waiting: Option<(Arrival, Barrier)>,
    pub must_publish: bool,
    /// Since its last barrier it has held no lock and joined no thread.
    pub has_only_stepped: bool,
    /// Its next barrier, or the one that it is at, need not send its writes to two machines.
    pub may_defer: bool,
    /// It has passed a seat with a debt since its last publication.
    pub owes: bool,
    /// It will come straight back from its next barrier.
    pub stays: bool,
    /// How it passed its last.
    pub pass: Pass,
    /// That was the second of two at once, and needed no word from its node.
    pub has_skipped: bool,
}

impl Meetings {
    /// Takes the node's word on which seats the worker has.
    pub fn set_seats(&mut self, seats: &[(Barrier, Seat)]) {
        let seen =
            |barrier, seat| self.seats.iter().find(|old| (old.0, old.1) == (barrier, seat)).map(|old| old.2);
        self.seats =
            seats.iter().map(|&(barrier, seat)| (barrier, seat, seen(barrier, seat).unwrap_or(0))).collect();
    }
}

impl Worker {
    /// Whether it must publish before anything that it does leaves the job's memory.
    pub fn owes_publication(&self) -> bool {
        self.meetings.owes
    }

    /// Arrives at a barrier, on its seat if that can be.
    pub(super) fn meet(&mut self, barrier: Barrier, memory: &mut impl Memory) {
        let has_unsent = self.sections_stay_whole && (self.has_written || self.meetings.owes);
        let must_send = has_unsent && !self.meetings.may_defer;
        planted::bug!(SeatKeepsPublishedBytes => let must_send = false);
        let may_sit = !self.writes.in_section() && !must_send;
        let seat = self.meetings.seats.iter().find(|seat| seat.0 == barrier && may_sit);
        planted::bug!(SeatTakenAfterLock => self.meetings.has_only_stepped |= seat.is_some());
        let fate = match (barrier, seat) {
            (Barrier::At { count, .. }, Some((_, seat, _))) if self.meetings.has_only_stepped => {
                if has_unsent && self.meetings.may_defer {
                    seat.note_debt(memory.image());
                }
                seat.arrive(count, memory.image())
            }
            _ => Fate::Closed,
        };
        self.follow(fate, barrier);
    }

    /// Looks at the seat that the worker waits on, if any.
    pub(super) fn look_at_seat(&mut self, memory: &mut impl Memory) {
        if let Some((arrival, barrier)) = self.meetings.waiting.take() {
            self.follow(arrival.fate(memory.image()), barrier);
        }
    }

    fn follow(&mut self, fate: Fate, barrier: Barrier) {
        match fate {
            Fate::Waiting(arrival) => self.meetings.waiting = Some((arrival, barrier)),
            Fate::Closed => {
                self.meetings.may_defer = false;
                self.steps.push_front(Step::Arrive(barrier));
            }
            Fate::Passed { serial } => {
                self.outcome = Some(Ok(Answer::Passed { serial }));
                (self.meetings.must_publish, self.meetings.stays) = (true, false);
                self.steps.push_front(Step::LeaveSeat(barrier));
            }
        }
    }

    /// After a meeting, gives up the pages that the node has learned to be stale, if there are any.
    pub(super) fn leave_seat(&mut self, barrier: Barrier, memory: &mut impl Memory) -> Option<Request> {
        let (_, seat, seen) = self.meetings.seats.iter_mut().find(|seat| seat.0 == barrier)?;
        self.meetings.owes |= self.sections_stay_whole && seat.has_debt(memory.image());
        if !std::mem::take(&mut self.meetings.may_defer) && self.meetings.owes {
            self.steps.push_front(Step::PassOnTeam);
        }
        let invalidations = seat.invalidations(memory.image());
        planted::bug!(SeatIgnoresInvalidations => let invalidations = *seen);
        if std::mem::replace(seen, invalidations) != invalidations {
            return Some(Request::Refresh);
        }
        self.refresh_copies(memory);
        None
    }
}
