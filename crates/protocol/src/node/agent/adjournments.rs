//! Waits that a worker [adjourns](crate::worker::Adjourned) while it makes other requests.
//!
//! Why it is safe. A worker whose arrival is counted may run only once it has no mesh, since a mesh takes its members to be asleep.
//! Its arrival is then the registry's, and is sent again in a new epoch. Its answer is kept here until the worker asks for it. The registry
//! keeps one answer for each worker, so another question waits for that one, and has the arrival *withdrawn* to hasten it. If it was
//! withdrawn before its team had met, the worker arrives again. An arrival whose deadline has passed is withdrawn in the same way, and is refused.

use super::Agent;
use super::client::{Publication, Sequel, Task};
use crate::barrier::Wishes;
use crate::context::Context;
use crate::registry::Ask;
use crate::types::call::{Question, Refusal};
use crate::wire::ToCoordinator;
use crate::wire::request::{Done, Pass};
use crate::{LockId, WorkerId};

impl Agent {
    pub(super) fn adjourn(&mut self, worker: WorkerId, cx: &mut Context) {
        let client = self.clients.of(worker);
        match client.task {
            Task::Acquire(lock) => {
                client.place = self.locks.place_of(worker, lock).map(|place| (lock, place));
                self.locks.withdraw(worker, lock);
            }
            Task::Sleep(_) | Task::AwaitBytes(_) => {}
            Task::Publish(Publication { sequel: ref mut sequel @ Sequel::Acquire { .. }, .. })
            | Task::Publishing(ref mut sequel @ Sequel::Acquire { .. }) => {
                return *sequel = Sequel::Refuse(Refusal::Busy);
            }
            Task::Publish(Publication { sequel: Sequel::Arrive(..), .. })
            | Task::Publishing(Sequel::Arrive(..))
            | Task::Answer(Question::Barrier(_)) => return client.is_adjourning = true,
            _ => return,
        }
        self.reply(worker, Err(Refusal::Busy), Done::default(), cx);
    }

    /// A worker has asked for a lock. If it had adjourned its wait for that, it has no more ahead of it than it had then. Under a
    /// fast timer it would otherwise never come to the front.
    pub(super) fn restore_place(&mut self, worker: WorkerId, lock: LockId) {
        if let Some((_, place)) = self.clients.of(worker).place.take_if(|&mut (left, _)| left == lock) {
            self.locks.move_up(worker, lock, place);
        }
    }

    /// Answers a worker that waits for its team again, if that has met.
    pub(super) fn await_team(&mut self, worker: WorkerId, cx: &mut Context) {
        let client = self.clients.of(worker);
        let (barrier, answer) = client.adjourned.take().expect("only such a worker may ask");
        client.task = Task::Answer(Question::Barrier(barrier));
        match answer {
            None => {}
            Some(Err(Refusal::Busy)) => {
                self.arrive(worker, barrier, Wishes { needs_round: true, staying: 0 }, cx)
            }
            Some(outcome) => self.pass(barrier, vec![(worker, outcome)], Pass::Single, cx),
        }
    }

    /// Tells whether a worker's question must wait for the answer to its adjourned arrival, and if so has that withdrawn.
    pub(super) fn must_withdraw(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        let Some((barrier, None)) = self.clients.of(worker).adjourned else { return false };
        let is_withdrawn = self.withdraw(worker, cx);
        if is_withdrawn {
            self.clients.of(worker).adjourned = Some((barrier, Some(Err(Refusal::Busy))));
        }
        !is_withdrawn
    }

    /// Takes back an arrival that no mesh has. False if the registry has it, which will refuse it as busy unless the team has met.
    pub(super) fn withdraw(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        let is_unsent = self.arrivals.is_unsent(worker);
        planted::bug!(WithdrawnArrivalCounts if self.clients.of(worker).is_withdrawing => return true);
        if is_unsent {
            self.arrivals.withdraw(worker);
        } else {
            // It may be sent more than once, as it must be in a new epoch.
            let number = self.clients.of(worker).asked;
            cx.tell_coordinator(ToCoordinator::Asks(vec![Ask::Withdraw(worker, number)]));
        }
        is_unsent
    }
}
