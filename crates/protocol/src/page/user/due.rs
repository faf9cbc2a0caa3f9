//! Granting the pages that a waiting section will need, each as soon as it is valid.
//!
//! A page that many locks write is valid only for moments. If each had to be so at its own fault, a section would wait again for
//! those that had gone stale while it waited for another.
//!
//! Why it is safe. All that a section must see was in its pages before its acquire was answered. So a page that has been ready since
//! will do until the worker next synchronises, as for any grant. The worker hears of such a grant with the answer to a fault. Until
//! then its node takes it back silently, at any other request or any interrupt, since either may bring a later write into its due.

use super::PageUser;
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Access;
use crate::wire::request::{Done, Grant};
use lockclock_memory::{Block, Page, PageMap, PageSet};
use std::collections::BTreeMap;

#[derive(Default)]
struct Due {
    /// The pages that are on their way.
    awaited: PageMap,
    /// Those that have been granted, of which the worker has yet to hear.
    untold: PageMap,
}

/// Only workers whose sections have had to wait have an entry.
#[derive(Default)]
pub(super) struct Dues(BTreeMap<WorkerId, Due>);

impl PageUser {
    pub(super) fn granted_to(&self, worker: WorkerId, block: Block) -> PageSet {
        let reader = self.blocks.get(&block).and_then(|cached| cached.find_reader(worker));
        reader.map_or(PageSet::NONE, |reader| reader.granted)
    }

    /// Sends for those of these pages that a worker lacks.
    pub fn bring_due(&mut self, worker: WorkerId, mut pages: PageMap, cx: &mut Context) {
        pages.remove(Vec::from_iter(pages.blocks().map(|(it, _)| (it, self.granted_to(worker, it)))));
        if pages.is_empty() {
            return;
        }
        self.bring_up_to_date(pages.blocks(), cx);
        self.dues.0.entry(worker).or_default().awaited.add(pages.blocks());
        pages.blocks().for_each(|(block, _)| self.grant_due_to(worker, block, cx));
    }

    /// Some of a block's pages may have become valid.
    pub fn grant_due(&mut self, block: Block, cx: &mut Context) {
        let waiting = self.dues.0.iter().filter(|(_, due)| !due.awaited.of(block).is_empty());
        for worker in Vec::from_iter(waiting.map(|(&worker, _)| worker)) {
            self.grant_due_to(worker, block, cx);
        }
    }

    /// A page that is not in the image is left to its fault, for which a [bypass](super::bypasses) may be cheaper.
    fn grant_due_to(&mut self, worker: WorkerId, block: Block, cx: &mut Context) {
        planted::bug!(ValidPageAwaitsItsFault => return);
        let imaged = self.blocks.get(&block).map_or(PageSet::NONE, |cached| cached.imaged);
        let wanted = self.dues.0[&worker].awaited.of(block) & imaged & !self.granted_to(worker, block);
        let pages = self.ready_for(worker, block, wanted);
        self.grant(worker, (block, pages, Access::Read), &mut Done::default(), cx);
        let due = self.dues.0.get_mut(&worker).expect("it awaits pages");
        due.awaited.remove([(block, pages)]);
        due.untold.add([(block, pages)]);
    }

    /// Whether a worker has been granted this page, and does not know.
    pub fn is_untold(&self, worker: WorkerId, page: Page) -> bool {
        self.dues.0.get(&worker).is_some_and(|due| due.untold.contains(page))
            && self.still_granted(worker, page.block()).contains(page)
    }

    /// Such grants end like any others, and a fault may have turned one into that of a blank page.
    fn still_granted(&self, worker: WorkerId, block: Block) -> PageSet {
        planted::bug!(EarlyGrantOutlastsAcquire => return PageSet::ALL);
        let reader = self.blocks.get(&block).and_then(|cached| cached.find_reader(worker));
        reader.map_or(PageSet::NONE, |reader| reader.granted & !reader.blank)
    }

    /// Adds such grants to the answer to a fault, unless that takes them back.
    pub fn tell_due(&mut self, worker: WorkerId, done: &mut Done) {
        let Some(due) = self.dues.0.get_mut(&worker) else { return };
        for (block, pages) in std::mem::take(&mut due.untold).blocks() {
            let pages = pages & self.still_granted(worker, block);
            if !pages.is_empty() {
                done.granted.push(Grant { block, pages, access: Access::Read, is_blank: false });
            }
        }
    }

    /// Takes them back, and makes no more.
    pub fn end_due(&mut self, worker: WorkerId) {
        planted::bug!(EarlyGrantOutlastsAcquire => return);
        let Some(due) = self.dues.0.remove(&worker) else { return };
        for (block, pages) in due.untold.blocks() {
            let readers = self.blocks.get_mut(&block).into_iter().flat_map(|cached| &mut cached.readers);
            readers.filter(|reader| reader.worker == worker).for_each(|reader| reader.granted &= !pages);
        }
    }

    /// The same for every worker.
    pub fn end_dues(&mut self) {
        Vec::from_iter(self.dues.0.keys().copied()).into_iter().for_each(|worker| self.end_due(worker));
    }
}
