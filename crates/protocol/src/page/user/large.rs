//! The pages of [large sections](crate::worker), which follow their lock from owner to owner.
//!
//! A token names the pages that its last section stored to. The next node fetches and claims them in one go, and their owner
//! lends and offers them. So they cross the network once for each visit, as plain bytes, and no home sees them.
//!
//! Why it is safe. The worker's stores are unlocked writes like any others, under a grant that ends with its next request.
//! Where the pages are is only a matter of speed. Such writes may have no stamp, so none goes to a page with a lock's bytes.

use super::PageUser;
use super::state::State::{Absent, Fetching, Shared};
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Access;
use crate::wire::Claim;
use crate::wire::request::Done;
use lockclock_memory::{Block, PageMap, PageSet};

impl PageUser {
    /// Sends for the pages that a section will probably store to, and grants its worker those that are here.
    pub fn bring_large(&mut self, worker: WorkerId, large: PageMap, done: &mut Done, cx: &mut Context) {
        for (block, pages) in large.blocks() {
            let cached = self.block(block);
            if !(pages & cached.states[Absent]).is_empty() {
                // By way of another reader, they would come after their offer.
                cached.loans.wish_for_owner();
                self.request(block, PageSet::NONE, pages, true, cx);
            }
            self.claim_for_section(block, pages, cx);
        }
        self.accounts.of(worker).coming = large.clone();
        self.grant_arrived(worker, done, cx);
        (done.predicted, done.is_large) = (large, true);
    }

    /// The answer to a fault on one of those that were still on their way. They come in any order, and the worker copies
    /// each as it does.
    pub(super) fn await_large(&mut self, worker: WorkerId, cx: &mut Context) -> Option<Done> {
        let coming = &self.accounts.of(worker).coming;
        let fetching =
            |block| self.blocks.get(&block).map_or(PageSet::NONE, |cached| cached.states[Fetching]);
        planted::bug!(ForgottenBlockAwaited => coming.blocks().take(1).for_each(|(block, _)| _ = &self.blocks[&block]));
        if coming.blocks().all(|(block, pages)| (pages & !fetching(block)).is_empty()) {
            coming.blocks().for_each(|(block, _)| self.blocks.entry(block).or_default().add_waiter(worker));
            return None;
        }
        let mut done = self.take_back(worker, false, cx);
        self.grant_arrived(worker, &mut done, cx);
        Some(done)
    }

    fn grant_arrived(&mut self, worker: WorkerId, done: &mut Done, cx: &mut Context) {
        for (block, pages) in std::mem::take(&mut self.accounts.of(worker).coming).blocks() {
            let (fetching, ready) =
                (pages & self.block(block).states[Fetching], pages & self.block(block).ready());
            self.accounts.of(worker).coming.add([(block, fetching)]);
            self.grant(worker, (block, ready, Access::Read), done, cx);
            done.predicted.add([(block, ready)]);
        }
    }

    /// Claims the pages that a section is about to store to. Owned pages need neither twins nor stamps.
    pub fn claim_large(&mut self, large: &PageMap, cx: &mut Context) {
        for (block, pages) in large.blocks() {
            let whole = pages & self.block(block).whole();
            self.fill_image(block, whole, cx);
            self.claim_for_section(block, pages, cx);
        }
    }

    /// Lets a worker store to as many of the pages that are `left` as it can now, until its next request, and gives those.
    /// It waits for the claims, and for pages that have gone to another node since it copied them.
    ///
    /// Each of those answers brings the worker here again. So once it `has_asked` for all, it stops at the first block that is on its way.
    pub fn open_large(
        &mut self,
        worker: WorkerId,
        left: &mut PageMap,
        has_asked: bool,
        cx: &mut Context,
    ) -> PageMap {
        let (mut opened, mut waiting) = (PageMap::default(), Vec::new());
        while let Some((block, pages)) = left.pop_first() {
            self.open_bound(block);
            let cached = self.block(block);
            let locked = cached.locked();
            planted::bug!(SectionStoredOverLockedBytes => let locked = PageSet::NONE);
            let pages = pages & !locked;
            let ready = pages & cached.ready() & !cached.claims.pages();
            let is_on_its_way =
                ready != pages && (pages & cached.states[Absent] & !cached.claims.pages()).is_empty();
            if ready != pages {
                cached.add_waiter(worker);
                self.in_flight.watch(worker);
                self.breach(block, pages & !ready, cx);
                self.request(block, pages & !ready, PageSet::NONE, true, cx);
            }
            self.break_habit(block, ready);
            self.let_store_once(worker, block, ready, cx);
            waiting.push((block, pages & !ready));
            opened.add([(block, ready)]);
            if has_asked && is_on_its_way {
                break;
            }
        }
        left.add(waiting);
        cx.counters.pages_stored += opened.len() as u64;
        opened
    }

    fn claim_for_section(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let (homed, states) = (pages & self.claimable(block, cx), &self.blocks[&block].states);
        let shared = pages & (states[Fetching] | states[Shared]) & !cx.dead_bytes.frozen(block);
        self.claim(block, Claim { homed, shared, is_for_section: true }, cx);
    }

    /// These pages follow a lock. A worker that writes them between its sections must not keep them from leaving, nor have
    /// its node sent every section's diffs.
    pub(super) fn break_habit(&mut self, block: Block, pages: PageSet) {
        let cached = self.blocks.entry(block).or_default();
        cached.ownership.habitual &= !pages;
        cached.subscription.forget(pages);
        cached.readers.iter_mut().for_each(|reader| reader.long_writable &= !pages);
        self.accounts.close(block, cached, pages);
    }
}
