//! Bypasses: a page that one section wants, out of the blue, is sent to its worker and kept out of the image.
//!
//! The section would make a private copy of it in any case. To go through the image costs a page of memory there, and
//! a system call for each merge, which pays only if the page or its neighbours are wanted again soon.
//!
//! Why it is safe. The page is ready and not in the image, so its frame has all that the worker must see.
//! It counts as granted and taken back in one answer: it lingers until the worker has left its sections. The worker drops such a
//! copy at its next unlock or synchronisation, so it never needs to hear that the page is stale.

use super::PageUser;
use crate::WorkerId;
use crate::context::Context;
use crate::wire::request::{Bypass, Done};
use lockclock_memory::{Page, PageSet};

impl PageUser {
    /// Adds a ready page, as a bypass, to the answer for a worker that is in a section, unless a grant would be better.
    pub(super) fn bypass(&mut self, worker: WorkerId, page: Page, done: &mut Done, cx: &Context) -> bool {
        let (block, cached) = (page.block(), self.blocks.entry(page.block()).or_default());
        let is_in_image = (cached.imaged | cached.plain()).contains(page);
        let asks_again = cached.find_reader(worker).is_some_and(|reader| reader.lingering.contains(page));
        let place = |page: u64| page as usize % cx.job.limits.recent_bypasses;
        self.bypassed.resize(cx.job.limits.recent_bypasses, Page::END);
        let is_near = (page.0.saturating_sub(1)..page.0 + 2).any(|near| self.bypassed[place(near)].0 == near);
        if is_in_image || asks_again || is_near {
            return false;
        }
        self.bypassed[place(page.0)] = page;

        let (offset, bytes) = cached.frames.get(&page).map_or((0, &[][..]), |frame| frame.bytes.span());
        done.bypasses.push(Bypass { page, offset: offset as u16, bytes: bytes.to_vec() });
        cached.used = Some(cx.counters.faults);
        cached.reader(worker).lingering |= PageSet::of(page);
        self.accounts.of(worker).note_bypass(block);
        self.recharge(block, cx);
        true
    }
}
