//! Which of the users' signals each worker has had.
//!
//! Why it is safe. Only the warden that passes a signal on knows whether that was before a checkpoint's cut. So it logs at each cut
//! what its workers have had, and whichever warden runs them next begins from that. An entry is logged again at every later cut, since
//! a spare, or a warden that hears of a signal late, may still be keeping it.

use super::{CheckpointId, Record, UndoLog};
use crate::WorkerId;
use std::collections::{BTreeSet, VecDeque};

/// The most signals that a warden keeps. Beyond this the oldest is forgotten, as the kernel forgets all but one of those that are pending.
pub const MAX_KEPT_SIGNALS: usize = 64;
/// Wardens may have heard of them in different orders, or missed some.
const MAX_ENTRIES: usize = 4 * MAX_KEPT_SIGNALS;

/// The ids of the latest signals, the oldest first, each with the workers that have had it.
#[derive(Default)]
pub struct SignalLedger(VecDeque<(u64, BTreeSet<WorkerId>)>);

impl SignalLedger {
    /// As of a checkpoint, as far as this log tells.
    pub fn at(log: &UndoLog, checkpoint: CheckpointId) -> Self {
        let mut ledger = Self::default();
        for record in log.records_after(checkpoint) {
            if let Record::HasHad(id, workers) = record {
                workers.iter().for_each(|&worker| ledger.add(*id, worker));
            }
        }
        ledger
    }

    /// Notes that a worker has been given a signal.
    pub fn add(&mut self, id: u64, worker: WorkerId) {
        match self.0.iter_mut().find(|it| it.0 == id) {
            Some((_, workers)) => _ = workers.insert(worker),
            None => self.0.push_back((id, [worker].into())),
        }
    }

    /// Whether a worker has had a signal under any of its ids. A sending has one for each command that it has reached.
    pub fn has(&self, ids: &BTreeSet<u64>, worker: WorkerId) -> bool {
        self.0.iter().any(|(id, workers)| ids.contains(id) && workers.contains(&worker))
    }

    /// What is to be logged at a cut, by the warden of the workers that are `is_here`. It forgets the rest.
    pub fn cut(&mut self, is_here: impl Fn(WorkerId) -> bool) -> Vec<Record> {
        self.0.iter_mut().for_each(|(_, workers)| workers.retain(|&it| is_here(it)));
        self.0.retain(|(_, workers)| !workers.is_empty());
        self.0.drain(..self.0.len().saturating_sub(MAX_ENTRIES));
        self.0.iter().map(|(id, workers)| Record::HasHad(*id, workers.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_workers_next_warden_knows_what_it_had_at_the_cut_and_no_more() {
        let (mut old, mut log, cut) = (SignalLedger::default(), UndoLog::default(), CheckpointId::default());
        old.add(7, WorkerId(0));
        old.add(7, WorkerId(1));
        log.add(cut, old.cut(|it| it == WorkerId(0)));
        old.add(8, WorkerId(0));
        let new = SignalLedger::at(&log, cut);
        assert!(new.has(&[6, 7].into(), WorkerId(0)));
        assert!(!new.has(&[7].into(), WorkerId(1)) && !new.has(&[8].into(), WorkerId(0)));
    }

    #[test]
    fn only_the_latest_are_logged() {
        let mut ledger = SignalLedger::default();
        (0..=MAX_ENTRIES as u64).for_each(|id| ledger.add(id, WorkerId(0)));
        assert_eq!(ledger.cut(|_| true).len(), MAX_ENTRIES);
        assert!(!ledger.has(&[0].into(), WorkerId(0)) && ledger.has(&[1].into(), WorkerId(0)));
    }
}
