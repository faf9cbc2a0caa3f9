//! Debts that travel: where unlocks run ahead, a token that has a successor *carries* its node's unpaid [debts](crate::context::Debts),
//! and does not wait for them. Each names a lock, a clock and the pages that changed. The receiver makes gaps of those, and owes the debt too.
//!
//! Why it is safe. Two things hold for each loose release that a node's workers may have to see, until it is written back.
//!
//! 1. The node's pages have its bytes, or gaps for them. So a worker finds them, since it gives such pages up when it takes the lock.
//! 2. The node owes it. So the next token carries it on or waits for it, and any publication pays it.
//!
//! The receiver is thus just where it would be if one of its workers had taken that lock with a lazy grant, and had then passed the carrying
//! mutex to the new holder. Barriers, atomics, threads, bindings, eviction and checkpoints need no rule of their own for that.
//!
//! A gap is read from the lock's home, so the sender submits the releases that it names. They can be lost only with a machine, which ends
//! such a job. A token that comes with debts waits for them or carries them on even if no worker takes it.

use super::LockUser;
use crate::LockId;
use crate::context::Context;
use crate::lock::token::{Merge, NewBytes};
use crate::wire::CarriedDebt;

impl LockUser {
    /// Takes over the debts that come just ahead of a lock's token.
    pub fn take_over(&mut self, carrier: LockId, debts: Vec<CarriedDebt>, merge: Merge, cx: &mut Context) {
        for debt @ CarriedDebt { lock, through, .. } in debts {
            let releases = &self.token(lock).releases;
            if through <= releases.written_back() {
                continue;
            }
            let since = releases.clock();
            let covered = since.max(cx.debts.owed_through(lock));
            planted::bug!(OlderDebtHidesNewer if covered > lockclock_memory::Clock::ZERO => continue);
            planted::bug!(CarriedDebtLeavesNoGap => let covered = through);
            for extent in debt.pages.iter().filter(|extent| extent.through > covered) {
                merge(NewBytes::Omitted { lock, since, extent }, cx);
            }
            planted::bug!(CarriedDebtDropped => continue);
            cx.debts.take_over(debt, &cx.job.limits);
        }
        planted::bug!(UnusedTokenShedsItsDebts => return);
        self.token(carrier).note_debts(cx);
    }
}
