//! Claims: a node tells a page's home that its workers write the page outside any lock. They do not wait for the answer.
//!
//! If the page has an owner, the home passes the claim on, and the node becomes a [writer](super::writer). Otherwise the
//! node becomes the owner, if the home had said that the page could be claimed.
//!
//! Why it is safe. The home's log says who owns a page, and the home keeps the page as it was when it was first claimed. So
//! ownership only puts off a diff, which the home makes at the surrender. A claim is taken up only if the page's frame has
//! been left alone since it was asked for. Otherwise, or if an epoch ends before the answer, it is *disclaimed*.

use super::PageUser;
use super::in_flight::Sent;
use super::state::State::{Cached, Offered, Owned};
use crate::context::Context;
use crate::wire::{Claim, Claimed, Surrender};
use lockclock_memory::{Block, PageSet};
use std::sync::Arc;

/// A node's claims on one block's pages.
#[derive(Default)]
pub(super) struct Claims {
    /// The homed pages that their home would let this node own.
    pub invited: PageSet,
    /// The claims that have yet to be answered.
    open: Claim,
    /// Those of the homed pages among them whose frames have changed since.
    disturbed: PageSet,
}

impl Claims {
    pub fn pages(&self) -> PageSet {
        self.open.pages()
    }

    pub fn disturb(&mut self, pages: PageSet) {
        self.disturbed |= pages & self.open.homed;
    }

    pub fn end(&mut self, pages: PageSet) {
        self.open = self.open.without(pages);
        self.disturbed &= !pages;
    }
}

impl PageUser {
    pub fn owned(&self, block: Block) -> PageSet {
        self.blocks.get(&block).map_or(PageSet::NONE, |cached| cached.states[Owned])
    }

    /// Claims the pages that workers here write, unless this node has the right already or their home would refuse.
    pub(super) fn claim_written(&mut self, block: Block, cx: &mut Context) {
        let cached = self.block(block);
        let shared = cached.twins.pages() & !cached.states[Owned] & !cached.admissions.pages();
        let homed = cached.claims.invited & cached.writers();
        if (homed | shared).is_empty() {
            return;
        }
        let ownable = self.scratch.ownable(block, cx) & !cx.dead_bytes.frozen(block);
        let homed = homed & self.claimable(block, cx);
        self.make_homed(block, shared & !ownable, cx);
        self.claim(block, Claim { homed, shared: shared & ownable, is_for_section: false }, cx);
    }

    /// The homed pages that this node could own.
    pub(super) fn claimable(&self, block: Block, cx: &Context) -> PageSet {
        let ownable = self.scratch.ownable(block, cx) & !cx.dead_bytes.frozen(block);
        let invited = self.blocks[&block].claims.invited;
        invited & ownable & self.same_as_at_home(block) & !self.in_flight.surrendering(block)
    }

    pub(super) fn claim(&mut self, block: Block, claim: Claim, cx: &mut Context) {
        let claims = &mut self.block(block).claims;
        let claim = claim.without(claims.pages());
        if !claim.pages().is_empty() {
            claims.invited &= !claim.pages();
            claims.open.homed |= claim.homed;
            claims.open.shared |= claim.shared;
            self.send(block, Sent::Claim(claim), cx);
        }
    }

    /// The homed pages in the image whose frames have nothing that their home lacks.
    pub(super) fn same_as_at_home(&self, block: Block) -> PageSet {
        let cached = &self.blocks[&block];
        cached.imaged & !cached.locked() & !self.unsent(block)
    }

    pub(super) fn handle_claimed(&mut self, block: Block, claimed: &Claimed, cx: &mut Context) {
        cx.time = cx.time.max(claimed.time);
        let ownable = self.scratch.ownable(block, cx);
        let cached = self.block(block);
        let intact = cached.claims.open.homed & !cached.claims.disturbed & ownable;
        let taken = cached.states.change(claimed.granted & intact, Cached, Owned);
        cached.claims.end(claimed.granted | claimed.refused);
        cached.ownership.private |= taken & claimed.private;
        cached.ownership.inherited |=
            block.pages(taken).filter(|&page| cached.twin(page) != [0; _]).collect();
        cached.take_up(taken);
        cx.counters.pages_claimed += taken.len() as u64;
        let homed =
            claimed.refused & !(cached.states[Owned] | cached.states[Offered] | cached.admissions.pages());
        let homed = homed & cached.twins.pages();
        self.make_homed(block, homed, cx);
        self.disclaim(block, claimed.granted & !taken, cx);
        self.in_flight.note_progress();
        self.recharge(block, cx);
    }

    /// Tells the home that this node never took these pages up, in case its log says that it did. The home would then
    /// no longer list this node's copies.
    fn disclaim(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        if !pages.is_empty() {
            self.invalidate(block, pages);
            self.send(block, Sent::Surrender(Arc::new(Surrender { pages, ..Surrender::default() })), cx);
        }
    }

    /// The answers to the last epoch's claims may be lost.
    pub(super) fn renew_claims(&mut self, block: Block, cx: &mut Context) {
        let claims = &mut self.block(block).claims;
        let homed = claims.open.homed;
        claims.end(PageSet::ALL);
        self.disclaim(block, homed, cx);
        self.claim_written(block, cx);
    }
}
