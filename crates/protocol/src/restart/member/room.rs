//! What a member gives up when its machine has too little memory for its [budget](crate::restart::budget).

use super::Member;
use crate::restart::{Claim, Driver, Failure, Host, LocalCheckpoint, Over, Peer, Report};
use lockclock_memory::PageMap;
use std::collections::BTreeSet;
use std::sync::Arc;

/// What has been given up of the last checkpoint.
pub(super) struct Concessions {
    has_dropped_shares: bool,
    /// The members that have shed their second copies.
    shedders: BTreeSet<Peer>,
    /// Whether this one had any.
    has_shed: bool,
    /// What the nodes go by.
    claim: Claim,
}

impl Concessions {
    pub fn new(is_best_effort: bool) -> Self {
        let claim = Claim::first(is_best_effort);
        Self { has_dropped_shares: false, shedders: BTreeSet::new(), has_shed: false, claim }
    }

    pub fn note_commit(&mut self) {
        *self = Self { claim: self.claim, ..Self::new(false) };
    }
}

impl<D: Driver, H: Host> Member<'_, D, H> {
    /// Tells the nodes if that has changed which they may count on.
    pub(super) fn renew_claim(&mut self) -> Result<(), Over> {
        let Concessions { has_dropped_shares, ref shedders, claim, .. } = self.concessions;
        let is_spent = has_dropped_shares || !claim.yields_first && shedders.contains(&self.term.me());
        let has_attempt = self.term.change(|state| state.run.interruptions.attempt.is_some())?;
        self.set_claim(Claim {
            wants_room: !has_dropped_shares,
            can_yield: has_attempt || !is_spent,
            ..claim
        });
        Ok(())
    }

    pub(super) fn allow_spills(&mut self, may_spill: bool) -> Result<(), Over> {
        self.set_claim(Claim { may_spill, ..self.concessions.claim });
        self.renew_claim()
    }

    /// Tells the nodes what the attempt asks of them now.
    pub(super) fn restrain(&mut self, throttle: Option<u64>, is_cutting: bool) {
        self.set_claim(Claim { throttle, is_cutting, ..self.concessions.claim });
    }

    fn set_claim(&mut self, claim: Claim) {
        if std::mem::replace(&mut self.concessions.claim, claim) != claim {
            self.host.claim(claim);
        }
    }

    /// The shared pages that it has saved of the last checkpoint.
    fn saved_pages(&self) -> PageMap {
        self.last.shares().iter().flat_map(|(_, share)| share.of(None)).map(|(page, _)| page).collect()
    }

    /// Obeys [`Order::HandOver`](crate::restart::Order::HandOver). Fewer pages than call for a draft are not worth it.
    pub(super) fn hand_over(&mut self, members: &[Peer], most: usize, report: &mut Report) {
        let saved = if members.contains(&self.term.me()) { self.saved_pages() } else { PageMap::default() };
        if (self.term.rules().job.limits.drafted_pages..=most).contains(&saved.len()) {
            self.written.add(saved.blocks());
            report.written = saved;
        }
    }

    /// The next checkpoint must read and send all that those had.
    pub(super) fn drop_shares(&mut self) -> Result<(), Failure> {
        let saved = self.saved_pages();
        planted::bug!(DroppedPagesForgotten => let saved = PageMap::default());
        self.written.add(saved.blocks());
        let empty = self.last.shares().iter().map(|(index, _)| (*index, Arc::default())).collect();
        self.last = LocalCheckpoint::new(self.last.checkpoint(), empty);
        // The parcels of a draft may be there too.
        self.term.change(|state| state.shares.remove_all(self.last.checkpoint()))?;
        self.host.return_memory();
        self.concessions.has_dropped_shares = true;
        Ok(self.renew_claim()?)
    }

    /// The holder of one of the last checkpoint's shares that never sheds it. That is its runner, unless that has had no room.
    fn keeper_of(&self, index: usize) -> Peer {
        let (incarnation, runner) = (self.term.incarnation(), self.layout[index][0]);
        let first =
            incarnation.shares.get(index).filter(|_| self.last.checkpoint() == incarnation.checkpoint);
        planted::bug!(LastCopyShed => return runner);
        first.filter(|it| !it.holders.contains(&runner)).map_or(runner, |it| it.holders[0])
    }

    /// Whether a member still has one of those shares, if it has had that.
    pub(super) fn has_kept(&self, holder: Peer, index: usize) -> bool {
        !self.concessions.shedders.contains(&holder) || self.keeper_of(index) == holder
    }

    /// Obeys [`Order::Shed`](crate::restart::Order::Shed).
    pub(super) fn shed(&mut self, members: &[Peer], report: &mut Report) -> Result<(), Over> {
        self.concessions.shedders.extend(members);
        let (me, last) = (self.term.me(), self.last.checkpoint());
        for id in (0..self.layout.len())
            .filter(|&it| !self.has_kept(me, it))
            .map(|it| (last, it))
            .collect::<Vec<_>>()
        {
            self.concessions.has_shed |= self.term.change(|state| state.shares.remove(id))?.is_some();
        }
        if members.contains(&me) {
            self.host.return_memory();
        }
        report.has_shed = self.concessions.has_shed;
        self.renew_claim()
    }

    /// While the job goes back: sheds sooner than fail for want of so many bytes. A change of machines is taken back instead.
    pub(super) fn make_room_for(&mut self, bytes: u64, report: &mut Report) -> Result<(), Failure> {
        let may_shed = !self.term.incarnation().changes.can_be_recalled();
        planted::bug!(CopiesKeptSoonerThanGoOn => let may_shed = false);
        if may_shed && self.host.afford(bytes).is_err() {
            self.shed(&[self.term.me()], report)?;
        }
        self.host.afford(bytes).map_err(Failure::Obstacle)
    }
}
