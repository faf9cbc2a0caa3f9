//! The pages of atomic words: opening one for a worker that has a [token](crate::token), and taking in what a home has served.

use super::PageUser;
use crate::WorkerId;
use crate::context::Context;
use crate::types::atomic::Atomic;
use crate::wire::Served;
use crate::wire::request::Done;
use lockclock_memory::PageSet;

impl PageUser {
    /// An answer that acquires, and lets the worker make this access in the image, even in a section. `None` if it must wait for the page.
    ///
    /// It comes with the pages that are opened. A batch waits only for its first, since all might never be up to date at once.
    pub fn open_word(
        &mut self,
        worker: WorkerId,
        atomic: &Atomic,
        cx: &mut Context,
    ) -> Option<(Done, PageSet)> {
        let page = atomic.address.page();
        let (block, pages) = (page.block(), atomic.pages());
        let ready = pages & self.block(block).ready();
        if !ready.contains(page) {
            self.block(block).add_waiter(worker);
            self.request(block, pages, PageSet::NONE, true, cx);
            return None;
        }
        let mut done = self.take_back(worker, true, cx);
        self.grant(worker, (block, ready, atomic.operation.access()), &mut done, cx);
        planted::bug!(BatchUpdatesStalePage => let ready = pages);
        Some((done, ready))
    }

    /// Lets workers here load the word plainly. Workers elsewhere can once it has been published from here.
    pub fn merge_served(&mut self, atomic: &Atomic, served: Served, cx: &mut Context) {
        let page = atomic.address.page();
        let (block, pages) = (page.block(), PageSet::of(page));
        let Some(bytes) = cx.dead_bytes.living(page, &served.bytes).filter(|it| !it.is_empty()) else {
            return;
        };
        let bytes = bytes.into_owned();
        self.make_homed(block, pages, cx);
        self.end_blanks(block, pages);
        self.block(block).merge(page, &bytes, cx);
        if !served.is_noticed {
            self.unpublished.add_served(atomic.range(), bytes);
        }
        self.recharge(block, cx);
    }
}
