//! Arrays whose rows are dealt round a team, as OpenMP's `schedule(static, 1)` deals them, and which are then cut into slabs.
//!
//! Each node then writes a page or two in every few, and most pages have two writers. Owning those would cost several round
//! trips for each row. So a worker that leaves such a trail claims nothing, and has all the pages before it sent home
//! and fetched, in whole blocks. Only those that it touches get into the image.
//!
//! Homed pages are costly in every later step, so a node that comes to write the whole of a block *reclaims* it at once.

use super::PageUser;
use crate::WorkerId;
use crate::context::Context;
use crate::wire::Claim;
use lockclock_memory::{Block, Page, PageSet};

/// How far back a trail is followed. Half of it is fetched ahead.
const TRAIL_BLOCKS: u64 = 48;
/// Nodes that all write the whole of a block would otherwise take it from each other for ever.
const MOST_RECLAIMS: u8 = 2;

impl PageUser {
    /// How many blocks lead up to `block` of which the worker writes some pages and not all, if those make many runs.
    pub(super) fn trail(&self, worker: WorkerId, block: Block, cx: &Context) -> Option<u64> {
        let written = |back| {
            let reader = self.blocks.get(&Block(block.0.checked_sub(back)?))?.find_reader(worker)?;
            Some(reader.writable).filter(|&pages| !pages.is_empty() && pages != PageSet::ALL)
        };
        let trail = (1..=TRAIL_BLOCKS).map_while(written);
        let (blocks, runs) =
            trail.fold((0, 0), |(blocks, runs), pages| (blocks + 1, runs + pages.run_count()));
        (runs >= cx.job.limits.interleaved_runs && cx.job.cache.is_none()).then_some(blocks)
    }

    /// Asks for the pages from this one on, as homed pages.
    pub(super) fn bring_interleaved(&mut self, page: Page, trail: u64, cx: &mut Context) {
        let end = Block(page.block().0 + 1 + trail / 2).start().min(Page::END);
        for (block, pages) in Block::covering(page..end) {
            let borrowed = pages & self.block(block).borrowed.pages();
            self.make_homed(block, borrowed, cx);
            let lacking = pages & !self.block(block).ready();
            // Only needed pages are recalled. But a fetch fails if one of those is lost, so a fault needs just its own.
            let need = if block == page.block() { lacking & PageSet::of(page) } else { lacking };
            self.request(block, need, lacking, false, cx);
        }
    }

    /// Claims a block's homed pages, whoever wrote them before, if this node's workers now write all the block.
    pub(super) fn reclaim(&mut self, block: Block, cx: &mut Context) {
        let cached = &self.blocks[&block];
        let ownership = &cached.ownership;
        let homed = !(ownership.owned | ownership.claiming);
        if cached.writers() != PageSet::ALL || ownership.reclaims >= MOST_RECLAIMS {
            return;
        }
        let pages = self.same_as_at_home(block, homed);
        self.block(block).ownership.reclaims += u8::from(!pages.is_empty());
        self.claim(block, Claim { pages, from: None, is_reclaim: true }, cx);
    }
}
