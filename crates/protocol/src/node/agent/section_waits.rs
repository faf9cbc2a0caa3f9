//! Counts the waits of workers that hold locks. Everyone who wants such a lock waits as long.

use super::Agent;
use crate::WorkerId;
use crate::context::{Context, SectionWaits};
use crate::page::{Fault, Miss, MissCause, Need};
use crate::wire::Mail;
use crate::wire::request::Done;

impl Agent {
    /// Takes a fault as far as it goes. One whose page went stale while it waited has waited twice.
    pub(super) fn counted_fault(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        cx: &mut Context,
    ) -> Option<Done> {
        let miss = matches!(fault.need, Need::InSection(_)).then(|| self.pages.miss(fault.page()));
        let done = self.answer_fault(worker, fault, cx);
        if let (Some(miss @ Miss { cause, is_unasked }), None) = (miss, &done)
            && (self.begins_wait(worker) || is_unasked)
        {
            let waits = self.waits_of(worker, cx);
            *match cause {
                MissCause::Gap => &mut waits.gap,
                MissCause::FirstUse => &mut waits.first_use,
                MissCause::Stale => &mut waits.stale,
                MissCause::Other => &mut waits.other,
            } += 1;
            self.fetch_with(worker, fault, miss, cx);
        }
        done
    }

    pub(super) fn count_release_wait(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.begins_wait(worker) {
            self.waits_of(worker, cx).release += 1;
        }
    }

    pub fn count_call(&mut self, worker: WorkerId, mail: &Mail, cx: &mut Context) {
        if matches!(mail, Mail::Request(_)) && self.locks.holds_any(worker) {
            self.waits_of(worker, cx).call += 1;
        }
    }

    fn begins_wait(&mut self, worker: WorkerId) -> bool {
        !std::mem::replace(&mut self.clients.of(worker).has_waited, true)
    }

    fn waits_of<'a>(&self, worker: WorkerId, cx: &'a mut Context) -> &'a mut SectionWaits {
        if self.locks.is_awaited(worker) {
            &mut cx.counters.awaited_waits
        } else {
            &mut cx.counters.quiet_waits
        }
    }
}
