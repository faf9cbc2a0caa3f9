//! A token's part in a [try](crate::lock::tries): asking the home, and answering its probes.

use super::{Token, Whereabouts};
use crate::context::Context;
use crate::wire::{Probe, ToLockHome, ToLockUser, Trier, Visit};
use crate::{LockId, WorkerId};

impl Token {
    pub(super) fn send_try(&self, lock: LockId, cx: &mut Context) {
        let is_in_line = self.whereabouts == Whereabouts::Asked;
        cx.tell_lock_home(
            lock,
            ToLockHome::Try(Trier { node: cx.me, token_request: self.token_request(), is_in_line }),
        );
    }

    pub fn handle_probe(&mut self, lock: LockId, probe: Probe, cx: &mut Context) {
        let Probe { trier, visit, is_first } = probe;
        if self.is_biased {
            return self.tries.parked.push(probe);
        }
        let is_busy = self.is_in_demand();
        planted::bug!(TryRefusedByAPlace
            => let is_busy = is_busy || (self.is_current(visit) && self.is_coming()));
        planted::bug!(TryWaitsForAHolder => let is_first = true);
        if is_busy {
            cx.tell_lock_user(trier.node, lock, ToLockUser::Busy(trier.token_request.visit));
        } else if !self.is_current(visit) {
            cx.tell_lock_home(lock, ToLockHome::Passed(visit, trier));
        } else if self.whereabouts == Whereabouts::Here {
            self.give_back(lock, cx);
            cx.tell_lock_home(lock, ToLockHome::Try(trier));
        } else if is_first {
            self.tries.parked.push(probe);
        } else {
            cx.tell_lock_home(lock, ToLockHome::Vacant(trier));
        }
    }

    /// Looks again at the probes that wait here, once this node's own workers have had their chance.
    pub fn resume_probes(&mut self, lock: LockId, cx: &mut Context) {
        for probe in std::mem::take(&mut self.tries.parked) {
            self.handle_probe(lock, probe, cx);
        }
    }

    /// Gives the workers whose tries have failed.
    pub fn handle_busy(&mut self, visit: Visit) -> Vec<WorkerId> {
        if !self.is_current(visit) {
            return Vec::new();
        }
        if self.whereabouts == Whereabouts::Tried {
            self.whereabouts = Whereabouts::Away;
        }
        self.tries.take_refused()
    }
}
