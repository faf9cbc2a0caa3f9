//! The owner's side of a page that other nodes read: lending it, and telling them when it changes.
//!
//! Why it is safe. Every loan is made by the owner, which lists the borrower first, so no change can go untold. While a
//! worker could be writing a lent page it has a twin, and loans are made from that, so all borrowers have the same bytes.
//! A publication compares the two and waits until each borrower has had the new bytes or a notice.

use super::PageUser;
use super::in_flight::Sent;
use crate::NodeId;
use crate::context::Context;
use crate::wire::{Borrowing, Lent, ToPageUser, Update};
use lockclock_memory::{Block, Excerpts, PAGE_SIZE, Page, PageBytes, PageSet};
use smallvec::SmallVec;
use std::collections::BTreeMap;

struct Borrower {
    node: NodeId,
    pages: PageSet,
    /// Those of them whose new bytes it wants, in place of a notice.
    subscribed: PageSet,
}

/// What a node has lent of one block.
#[derive(Default)]
pub(super) struct Loans {
    /// The latest last.
    borrowers: SmallVec<[Borrower; 1]>,
    twins: BTreeMap<Page, Box<PageBytes>>,
    /// Lent pages that were closed because they did not change, and those of them that have been opened again.
    idle: PageSet,
    reopened: PageSet,
}

impl Loans {
    pub fn lent(&self) -> PageSet {
        self.borrowers.iter().fold(PageSet::NONE, |all, borrower| all | borrower.pages)
    }

    pub fn lent_to(&self, node: NodeId) -> PageSet {
        self.borrowers
            .iter()
            .find(|borrower| borrower.node == node)
            .map_or(PageSet::NONE, |borrower| borrower.pages)
    }

    fn twinned(&self) -> PageSet {
        self.twins.keys().copied().collect()
    }

    pub fn has_twins(&self, pages: PageSet) -> bool {
        !(self.twinned() & pages).is_empty()
    }

    pub fn twin(&self, page: Page) -> Option<&PageBytes> {
        self.twins.get(&page).map(Box::as_ref)
    }

    /// A worker may write these pages, so those that are lent need twins.
    pub fn make_twins(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        for page in block.pages(pages & self.lent() & !self.twinned()) {
            self.twins.insert(page, Box::new(cx.image.page(page)));
        }
    }

    /// These pages could be written for a long time, and did not change.
    pub fn note_idle(&mut self, pages: PageSet) {
        self.idle |= pages & self.lent();
    }

    /// A worker asks to write these pages. If they were idle, it stores the values that are already there, as it does
    /// in a wavefield that the wave has yet to reach. Their loans, which may have come of reading ahead, would have them
    /// compared for ever. So they count as changed once, which ends every loan but the subscribed ones.
    pub fn note_opened(&mut self, pages: PageSet) {
        self.reopened |= pages & self.idle;
        self.idle &= !pages;
    }

    /// Those of these pages that are no longer what their borrowers have.
    pub fn changed(&self, pages: PageSet, cx: &mut Context) -> PageSet {
        let twins = self.twins.iter().filter(|&(&page, _)| pages.contains(page));
        twins.filter(|&(&page, twin)| !cx.image.has(page, twin)).map(|(&page, _)| page).collect()
    }

    fn add(&mut self, node: NodeId, pages: PageSet, subscribed: PageSet) {
        let earlier = self
            .borrowers
            .iter()
            .position(|borrower| borrower.node == node)
            .map(|at| self.borrowers.remove(at));
        let (had, wanted) =
            earlier.map_or_else(Default::default, |earlier| (earlier.pages, earlier.subscribed));
        self.borrowers.push(Borrower {
            node,
            pages: had | pages,
            subscribed: (wanted & !pages) | (subscribed & pages),
        });
    }

    /// A node no longer reads these pages.
    pub fn unsubscribe(&mut self, node: NodeId, pages: PageSet) {
        if let Some(borrower) = self.borrowers.iter_mut().find(|it| it.node == node) {
            borrower.subscribed &= !pages;
        }
    }

    /// Ends every loan of these pages, and gives who had which.
    pub fn end(&mut self, pages: PageSet) -> Vec<(NodeId, PageSet)> {
        let had = self.borrowers.iter().map(|borrower| (borrower.node, borrower.pages & pages));
        let had = had.filter(|(_, pages)| !pages.is_empty()).collect();
        for borrower in &mut self.borrowers {
            (borrower.pages, borrower.subscribed) = (borrower.pages & !pages, borrower.subscribed & !pages);
        }
        self.keep_twins(PageSet::ALL);
        had
    }

    /// Drops the borrowers that have nothing, and the twins of pages that are not lent or not among `pages`.
    fn keep_twins(&mut self, pages: PageSet) {
        self.borrowers.retain(|borrower| !borrower.pages.is_empty());
        let kept = pages & self.lent();
        self.twins.retain(|&page, _| kept.contains(page));
    }

    /// The latest borrower of all these pages, which can pass them on. Each does so about once, so what all nodes read
    /// flows down a chain, and leaves its owner once.
    fn relay_for(&self, reader: NodeId, pages: PageSet) -> Option<NodeId> {
        // A node that asks again could be sent to one that is waiting for it.
        let is_new = (self.lent_to(reader) & pages).is_empty();
        let has_all = |borrower: &&Borrower| (pages & !borrower.pages).is_empty();
        self.borrowers.iter().rfind(has_all).filter(|_| is_new).map(|borrower| borrower.node)
    }
}

impl PageUser {
    /// The home has passed on a fetch of pages that the log names this node for.
    pub(super) fn handle_lend(
        &mut self,
        block: Block,
        reader: NodeId,
        borrowing: Borrowing,
        cx: &mut Context,
    ) {
        let asked = borrowing.pages;
        let unknown = asked & !self.block(block).ownership.owned;
        self.surrender(block, unknown, cx);
        let cached = self.blocks.entry(block).or_default();
        let (given, written) = (asked & !unknown, asked & cached.writers());
        let is_still =
            written.is_empty() && !cached.loans.has_twins(asked) && borrowing.subscribed.is_empty();
        let may_relay =
            is_still && given == asked && !borrowing.is_direct && asked.len() >= cx.job.limits.relayed_pages;
        let relay =
            cached.loans.relay_for(reader, asked).filter(|_| may_relay && !self.in_flight.is_updating(block));
        cached.ownership.private &= !given;
        cached.loans.add(reader, given, borrowing.subscribed);
        planted::bug!(RelayedReaderUnlisted if relay.is_some() => cached.loans.borrowers.truncate(cached.loans.borrowers.len() - 1));
        if let Some(relay) = relay {
            return cx.tell_page_user(relay, block, ToPageUser::Relay(reader, asked));
        }
        cached.loans.make_twins(block, written, cx);
        self.accounts.expose(block, cached, given);
        self.send_lent(block, reader, cx.me, (asked, given), cx);
    }

    /// Sends a reader the pages `given`, as their `owner` last told of them.
    pub(super) fn send_lent(
        &mut self,
        block: Block,
        reader: NodeId,
        owner: NodeId,
        (asked, given): (PageSet, PageSet),
        cx: &mut Context,
    ) {
        let loans = &self.blocks.entry(block).or_default().loans;
        let mut contents = Excerpts::with_room(given.len());
        for (page, now) in block.pages(given).zip(cx.image.gather(block, given, &mut self.buffer)) {
            contents.add(page, &[0; PAGE_SIZE], loans.twin(page).unwrap_or(now));
        }
        cx.counters.pages_lent += given.len() as u64;
        cx.tell_page_user(
            reader,
            block,
            ToPageUser::Lent(Lent { asked, given, owner, contents, time: cx.time }),
        );
    }

    /// Compares those of these pages that are lent, and tells their borrowers of the changes.
    pub(super) fn update_borrowers(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let pages = pages & cached.loans.twinned();
        if pages.is_empty() {
            return;
        }
        cx.counters.pages_compared += pages.len() as u64;
        let (changed, loans) = (cached.loans.changed(pages, cx), &mut cached.loans);
        let now = cx.image.gather(block, changed, &mut self.buffer);
        let compared = || block.pages(changed).zip(now);
        let written = changed | (loans.reopened & pages);
        loans.reopened &= !pages;
        let mut updates = Vec::new();
        for borrower in &mut loans.borrowers {
            let wanted = borrower.subscribed;
            let (sent, stale) = (changed & wanted, written & borrower.pages & !wanted);
            if (sent | stale).is_empty() {
                continue;
            }
            let mut contents = Excerpts::with_room(sent.len());
            for (page, now) in compared().filter(|&(page, _)| sent.contains(page)) {
                contents.add(page, &loans.twins[&page], now);
            }
            borrower.pages &= !stale;
            updates.push((borrower.node, contents, stale));
        }
        for (page, now) in compared() {
            loans.twins.entry(page).and_modify(|twin| twin.copy_from_slice(now));
        }
        cached.readers.iter_mut().for_each(|reader| reader.note_changed(changed));
        cached.loans.keep_twins(!pages | cached.writers());
        for (node, contents, stale) in updates {
            cx.counters.published_bytes += contents.len() as u64;
            let id = self.send(block, Sent::Update(node), cx);
            cx.tell_page_user(node, block, ToPageUser::Update(Update { id, contents, stale }));
        }
    }
}
