//! What an answer does to the worker's pages: drops the stale ones, and puts in those that it shows.

use super::Worker;
use super::frames::protect;
use crate::types::call::{Access, Memory};
use crate::wire::request::Contents;
use lockclock_memory::{Block, PAGE_SIZE, Page, PageBytes, PageSet};

impl Worker {
    /// Renews pages while the worker waits at a barrier, except those that a signal handler has written meanwhile.
    ///
    /// The horizon does not wait for a worker that is at a barrier, so a stamp made now could lose to the very byte
    /// that the handler overwrote. Such a page is compared once the answer has brought the time.
    pub(super) fn show_halo(
        &mut self,
        block: Block,
        mut shown: Vec<(Page, Contents)>,
        memory: &mut impl Memory,
    ) {
        let pages: PageSet = shown.iter().map(|&(page, _)| page).collect();
        let open = block.pages(pages & self.frames.opened(block));
        let written: PageSet = open.filter(|&page| self.frames.has_changed(page, memory)).collect();
        self.overdue.extend((!written.is_empty()).then_some((block, written)));
        shown.retain(|&(page, _)| !written.contains(page));
        self.show(&[(block, pages & !written)], shown, |_| Access::Read, memory);
    }

    /// Takes the handler's writes from those pages, and drops them.
    pub(super) fn discard_overdue(&mut self, memory: &mut impl Memory) {
        while let Some(stale) = self.overdue.pop() {
            self.show(&[stale], Vec::new(), |_| Access::Read, memory);
        }
    }

    /// A page that is both stale and shown keeps its memory, which is far cheaper than a new page.
    pub(super) fn show(
        &mut self,
        stale: &[(Block, PageSet)],
        mut shown: Vec<(Page, Contents)>,
        access: impl Fn(Page) -> Access,
        memory: &mut impl Memory,
    ) {
        for &(block, pages) in stale {
            for page in block.pages(pages & self.frames.opened(block)) {
                self.time = self.time.next(self.id.0);
                self.writes.bind(page, self.frames.changes(page, self.time, memory));
            }
            self.surrender_exclusive(block, pages, memory);
        }
        // Without stamps a page cannot be merged with the worker's own bytes. A fault will ask properly.
        shown.retain(|(page, contents)| {
            memory.covers(*page) && (contents.rivals.is_some() || self.writes.on(*page).is_none())
        });
        shown.sort_by_key(|&(page, _)| page);

        let mut renewed = Vec::new();
        for &(block, pages) in stale {
            let from_block = &shown[shown.partition_point(|(page, _)| page.block() < block)..];
            let again = from_block.iter().map(|&(page, _)| page).take_while(|page| page.block() == block);
            let again = pages & again.collect();
            self.frames.discard(block, pages & !again, memory);
            renewed.extend(block.pages(again).filter(|&page| self.frames.is_present(page)));
        }
        renewed.sort_unstable();

        protect(renewed.iter().copied().filter(|&page| !self.frames.is_open(page)), Access::Write, memory);
        for (page, contents) in shown {
            let is_renewed = renewed.binary_search(&page).is_ok();
            if is_renewed || !self.frames.is_present(page) {
                let access = if self.frames.is_open(page) { Access::Write } else { access(page) };
                if let (Some(bytes), None) = (contents.image.as_whole(), &contents.rivals) {
                    self.frames.fill(page, bytes, access, memory);
                } else {
                    let bytes = self.with_own_writes(page, contents);
                    self.frames.fill(page, &bytes, access, memory);
                }
            }
        }
        renewed.retain(|&page| !self.frames.is_open(page));
        protect(renewed.into_iter(), Access::Read, memory);
    }

    fn with_own_writes(&mut self, page: Page, contents: Contents) -> PageBytes {
        let mut bytes = [0; PAGE_SIZE];
        contents.image.write_to(&mut bytes);
        if let (Some(mut rivals), Some(own)) = (contents.rivals, self.writes.on(page)) {
            self.writes.drop_superseded(page, &rivals);
            rivals.merge(&own);
            rivals.write_to(&mut bytes);
        }
        bytes
    }
}
