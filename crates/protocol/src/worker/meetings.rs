//! Barriers whose team is all on this node, and which the worker passes on a [seat](crate::barrier::seat).
//!
//! Why it is safe. The team shares the image, so each member sees the others' unlocked writes at once. Other nodes do
//! not, so the worker must then have the node publish for its team before it synchronises in any other way.
//! A member that has so synchronised may know of saved writes that only a round can bring. It goes to the registry.
//!
//! But not where unlocks run ahead and nodes keep debts. There, all that a member knows of is in its node's pages, or has made them stale,
//! once the node has taken in its posted releases. So it only tells the node. Each member then pays the node's debts at its next publication,
//! and has a round at its next barrier that is not on a seat.

use super::Worker;
use super::plan::Step;
use crate::barrier::seat::{Arrival, Fate, Seat};
use crate::types::call::{Answer, Barrier, Memory};
use crate::wire::request::{Pass, Request, Within, WriteBack};

#[derive(Default)]
pub(super) struct Meetings {
    /// Each with the count of invalidations that the worker has acted on.
    seats: Vec<(Barrier, Seat, u32)>,
    /// Where it waits, and for which barrier.
    pub waiting: Option<(Arrival, Barrier)>,
    pub must_publish: bool,
    /// Unlocks run ahead, so that a seat may be taken after a lock.
    pub sits_after_locks: bool,
    /// It has passed such a seat since it last had its node's debts paid.
    pub may_owe: bool,
    /// Since its last barrier it has held no lock and joined no thread.
    pub has_only_stepped: bool,
    /// It will come straight back from its next barrier.
    pub stays: bool,
    /// How it passed its last.
    pub pass: Pass,
    /// That was the second of two at once, and needed no word from its node.
    pub has_skipped: bool,
}

impl Meetings {
    pub fn new(sits_after_locks: bool) -> Self {
        Self { sits_after_locks, ..Self::default() }
    }

    /// Takes the node's word on which seats the worker has.
    pub fn set_seats(&mut self, seats: &[(Barrier, Seat)]) {
        let seen =
            |barrier, seat| self.seats.iter().find(|old| (old.0, old.1) == (barrier, seat)).map(|old| old.2);
        self.seats =
            seats.iter().map(|&(barrier, seat)| (barrier, seat, seen(barrier, seat).unwrap_or(0))).collect();
    }
}

impl Worker {
    /// Arrives at a barrier, on its seat if that can be.
    pub(super) fn meet(&mut self, barrier: Barrier, memory: &mut impl Memory) {
        // Where published bytes must outlive the node, its output could tell of them before they had left it.
        let must_send = self.sections_stay_whole && self.has_written;
        planted::bug!(SeatKeepsPublishedBytes => let must_send = false);
        let may_sit = !self.writes.in_section() && !must_send;
        let seat = self.meetings.seats.iter().find(|seat| seat.0 == barrier && may_sit);
        planted::bug!(SeatTakenAfterLock => self.meetings.has_only_stepped |= seat.is_some());
        let is_open = seat.is_some_and(|(_, seat, _)| !seat.is_closed(memory.image()));
        if is_open && !self.meetings.has_only_stepped && self.meetings.sits_after_locks && self.is_gated() {
            self.meetings.has_only_stepped = true;
            self.steps.push_front(Step::Meet(barrier));
            self.steps.push_front(Step::Send(Request::Sit.into()));
            let publish = Request::Publish { write_back: WriteBack::Nothing, within: Within::NOWHERE };
            return self.steps.push_front(Step::Send(publish.into()));
        }
        let fate = match (barrier, seat) {
            (Barrier::At { count, .. }, Some((_, seat, _))) if self.meetings.has_only_stepped => {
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
            Fate::Closed => self.steps.push_front(Step::Arrive(barrier)),
            Fate::Passed { serial } => {
                self.outcome = Some(Ok(Answer::Passed { serial }));
                (self.meetings.must_publish, self.meetings.stays) = (true, false);
                self.meetings.may_owe = self.meetings.sits_after_locks;
                planted::bug!(SeatedDebtsUnpaid => self.meetings.may_owe = false);
                self.steps.push_front(Step::LeaveSeat(barrier));
            }
        }
    }

    /// After a meeting, gives up the pages that the node has learned to be stale, if there are any.
    pub(super) fn leave_seat(&mut self, barrier: Barrier, memory: &mut impl Memory) -> Option<Request> {
        let (_, seat, seen) = self.meetings.seats.iter_mut().find(|seat| seat.0 == barrier)?;
        let invalidations = seat.invalidations(memory.image());
        planted::bug!(SeatIgnoresInvalidations => let invalidations = *seen);
        if std::mem::replace(seen, invalidations) != invalidations {
            return Some(Request::Refresh);
        }
        self.refresh_copies(memory);
        None
    }
}
