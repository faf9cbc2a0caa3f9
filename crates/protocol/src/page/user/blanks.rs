//! Blank pages: a page that nobody has written costs no memory to read.
//!
//! To map a hole of the image would fill it. So in a block of which the image has nothing yet, but for what a scan has fetched, the worker maps the kernel's
//! page of zeroes instead.
//!
//! Why it is safe. Such a mapping misses what is stored to the image, as a private copy does. But nothing is stored there before the
//! page has a frame or is put into the image. Either makes the grant stale, so the worker gives it up when it next synchronises.

use super::PageUser;
use super::block::CachedBlock;
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Access;
use crate::wire::request::{Done, Grant};
use lockclock_memory::{Block, Image, PageSet, runs};

impl CachedBlock {
    /// The ready pages that have neither bytes nor memory.
    pub(super) fn blank(&self) -> PageSet {
        self.whole() & !self.resident & !self.framed()
    }

    pub(super) fn framed(&self) -> PageSet {
        self.frames.keys().copied().collect()
    }
}

impl PageUser {
    /// Lets a worker read as blank those of these pages that can be, and gives them.
    pub(super) fn grant_blank(
        &mut self,
        worker: WorkerId,
        (block, pages): (Block, PageSet),
        done: &mut Done,
        cx: &mut Context,
    ) -> PageSet {
        let cached = self.blocks.entry(block).or_default();
        let scanned = if cached.loans.is_long { cached.framed() } else { PageSet::NONE };
        let blank =
            if (cached.resident & !scanned).is_empty() { pages & cached.blank() } else { PageSet::NONE };
        if !blank.is_empty() {
            // A section makes its copy of such a page from the image all the same.
            let cleared = blank;
            planted::bug!(BlankPageUnprepared => let cleared = PageSet::NONE);
            runs(block.pages(cleared)).for_each(|run| cx.image.prepare(run));
            cached.used = Some(cx.counters.faults);
            let reader = cached.reader(worker);
            (reader.granted, reader.blank) = (reader.granted | blank, reader.blank | blank);
            self.accounts.of(worker).blocks.insert(block);
            done.granted.push(Grant { block, pages: blank, access: Access::Read, is_blank: true });
            self.recharge(block, cx);
        }
        blank
    }

    /// These pages are about to have bytes or memory.
    pub(super) fn end_blanks(&mut self, block: Block, pages: PageSet) {
        planted::bug!(BlankPageKept => return);
        let cached = self.blocks.entry(block).or_default();
        let granted = cached.readers.iter().fold(PageSet::NONE, |all, reader| all | reader.blank);
        self.accounts.outdate(block, cached, pages & granted);
    }
}
