//! The owner's side of a page: lending it, admitting other writers, and giving it up.
//!
//! Why it is safe. Writers send their diffs by their own copies of the owner's list. So before the owner changes that list,
//! it *pauses* them, and each answers once all its updates have been acknowledged. Every copy is then the same as the
//! owner's twin. The owner makes the changes, and *resumes* each writer with the new list. A page that has no other
//! writer is lent at once.
//!
//! A page is offered only to a writer, when no worker here can write it, and no bytes go with it. The heir accepts only if
//! its copy is up to date, and says so only once the home's log names it. Until then the page is used by nobody here.

use super::PageUser;
use super::in_flight::Sent;
use super::sharers::Sharers;
use super::state::State::{Absent, Offered, Owned};
use crate::NodeId;
use crate::context::Context;
use crate::wire::{Borrowing, RequestId, Resume, Sharer, Surrender, ToPageUser, ToSharer};
use lockclock_memory::{Block, Excerpts, Image, Page, PageBytes, PageDiff, PageSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A change to the list of sharers.
pub(super) enum Change {
    Lend(NodeId, Borrowing),
    Admit(NodeId, PageSet),
    Surrender(RequestId, PageSet),
}

/// What a node keeps as the owner of some of a block's pages.
#[derive(Default)]
pub(super) struct Ownership {
    pub sharers: Sharers,
    /// The owned pages that no other node has ever had.
    pub private: PageSet,
    /// The pages that had bytes before they came to be owned here. `main` may have saved some of those.
    pub inherited: PageSet,
    /// The pages that workers here have come back to write, and so did not merely fill.
    pub habitual: PageSet,
    /// The changes that wait for the writers, and the writers that have been asked to pause.
    changes: Vec<Change>,
    paused: Vec<NodeId>,
    /// The master copies of the pages that will go home once the writers have paused.
    leaving: BTreeMap<Page, Box<PageBytes>>,
    /// The pages whose last offer was declined, and that nobody has written since. Each offer has the other writers claim
    /// its pages again, so writers with old copies would otherwise be offered them in turn for ever.
    declined: PageSet,
    /// The pages that will go home then with no bytes, since they have been discarded.
    dead: PageSet,
    /// A writer that has been dropped from a mesh, which may have let others pass while its last diffs were on their way here.
    /// No other barrier does that, and a mesh is dissolved here only once all its diffs have come.
    lost_writer: Option<NodeId>,
}

impl Ownership {
    pub fn is_changing(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Another node has written these owned pages, of which workers here still use those that are `wanted`.
    pub fn note_change(&mut self, pages: PageSet, wanted: PageSet) {
        self.declined &= !pages;
        self.habitual &= !pages | wanted;
    }

    pub fn merge_into_leaving(&mut self, page: Page, diff: &PageDiff) {
        planted::bug!(LeavingPageMissesDiff => return);
        self.leaving.entry(page).and_modify(|bytes| diff.write_to(bytes));
    }

    /// What came by way of the home in the last epoch will be asked again.
    pub fn enter(&mut self, cx: &Context) {
        self.changes.retain(|change| matches!(change, Change::Surrender(..)));
        self.paused.retain(|&node| cx.view.has(node));
        let lost_writer =
            self.sharers.writers().find(|&node| !cx.view.has(node) && cx.meshed.contains(&node));
        planted::bug!(LentWithoutLostDiff => let lost_writer = None);
        self.lost_writer = self.lost_writer.or(lost_writer);
        self.sharers.retain_nodes(|node| cx.view.has(node));
    }
}

impl PageUser {
    /// The home has passed on a request for pages that its log names this node for.
    pub(super) fn handle_change(&mut self, block: Block, change: Change, cx: &mut Context) {
        let cached = self.block(block);
        let busy = cached.ownership.sharers.writable() | cached.states[Offered];
        planted::bug!(LentWithoutPause => let busy = cached.states[Offered]);
        match change {
            Change::Lend(reader, borrowing)
                if (borrowing.pages & busy).is_empty() && cached.ownership.lost_writer.is_none() =>
            {
                self.lend(block, reader, borrowing, cx)
            }
            _ => {
                cached.ownership.changes.push(change);
                self.make_changes(block, cx);
            }
        }
    }

    /// Pauses the writers if changes are waiting, and makes those once nothing about the block is on its way.
    pub(super) fn make_changes(&mut self, block: Block, cx: &mut Context) {
        let ownership = &mut self.block(block).ownership;
        if !ownership.is_changing() && ownership.paused.is_empty() {
            return;
        }
        if let Some(writer) = ownership.lost_writer.filter(|_| ownership.is_changing()) {
            return cx.stop_for_loss(block.start(), writer);
        }
        let running: Vec<_> =
            ownership.sharers.writers().filter(|it| !ownership.paused.contains(it)).collect();
        ownership.paused.extend(&running);
        for writer in running {
            let id = self.send(block, Sent::Pause(writer), cx);
            cx.tell_sharer(writer, block, ToSharer::Pause(id));
        }
        if self.in_flight.is_sharing(block) {
            return;
        }

        let ownership = &mut self.block(block).ownership;
        let mut claims: BTreeMap<_, _> =
            ownership.paused.drain(..).map(|node| (node, PageSet::NONE)).collect();
        for change in std::mem::take(&mut ownership.changes) {
            match change {
                Change::Lend(reader, borrowing) => self.lend(block, reader, borrowing, cx),
                Change::Admit(writer, pages) => {
                    let cached = self.block(block);
                    cached.ownership.private &= !pages;
                    cached.ownership.sharers.admit(writer, pages & cached.states[Owned], &cx.job.limits);
                    let shown = pages;
                    planted::bug!(SharedPageLentBlank => let shown = PageSet::NONE);
                    cached.unshown.remove(shown);
                    *claims.entry(writer).or_default() |= pages;
                }
                Change::Surrender(id, pages) => self.send_home(block, id, pages, cx),
            }
        }
        let offers: Vec<_> =
            claims.iter().map(|(&node, &pages)| self.offer(block, node, pages, cx)).collect();
        for ((writer, claimed), offer) in claims.into_iter().zip(offers) {
            let sharers = &self.block(block).ownership.sharers;
            let pages = sharers.writable_by(writer);
            let sharers = sharers.of(pages).filter(|sharer| sharer.node != writer).collect();
            let resume = Resume { pages, sharers, claimed, offer, epoch: cx.view.epoch, time: cx.time };
            cx.tell_sharer(writer, block, ToSharer::Resume(Box::new(resume)));
        }
    }

    fn lend(&mut self, block: Block, reader: NodeId, borrowing: Borrowing, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let (asked, time) = (borrowing.pages, cx.next_stamp());
        let (given, written) = (asked & cached.states[Owned], asked & cached.writers());
        let sharers = &mut cached.ownership.sharers;
        let changing = written | cached.twins.pages() | sharers.writable() | borrowing.subscribed;
        let may_relay = (asked & (changing | !given)).is_empty()
            && !borrowing.is_direct
            && asked.len() >= cx.job.limits.relayed_pages
            && !self.in_flight.is_updating(block);
        let relay = if may_relay { sharers.relay_for(reader, asked, borrowing.is_long) } else { None };
        sharers.add(Sharer::reader(reader, given, borrowing.subscribed));
        planted::bug!(RelayedReaderUnlisted if relay.is_some() => sharers.retain_nodes(|node| node != reader));
        cached.ownership.private &= !given;
        if let Some(relay) = relay {
            return cx.tell_page_user(relay, block, ToPageUser::Relay { reader, pages: asked, time });
        }
        cached.hide_unshown(block, given, self.era);
        cached.twins.make(block, given & written, &mut self.buffer, &mut *cx.image);
        self.accounts.expose(block, cached, given);
        self.send_lent(block, (reader, asked, time), given, cx);
    }

    /// Offers a writer those of the pages that it has `claimed` which this node has done with. It subscribes to the
    /// others, and so finds out when it has done with those.
    fn offer(
        &mut self,
        block: Block,
        heir: NodeId,
        claimed: PageSet,
        cx: &mut Context,
    ) -> Option<(RequestId, PageSet)> {
        let cached = self.blocks.entry(block).or_default();
        let used = cached.writers() | cached.ownership.habitual | cached.subscription.pages();
        cached.subscription.begin(claimed & used & cached.states[Owned]);
        let unused = claimed & !used;
        planted::bug!(OfferedUnderAWriter => let unused = claimed);
        let pages = unused & cached.ownership.sharers.lent_to(heir) & !cached.ownership.declined;
        let pages =
            cached.states.change(pages & !cached.twins.changed(pages, &mut *cx.image), Owned, Offered);
        if pages.is_empty() {
            return None;
        }
        cx.freeze_biases();
        cached.twins.remove(pages);
        cached.ownership.sharers.dismiss(pages, |node| node != heir);
        self.accounts.outdate(block, cached, pages);
        Some((self.send(block, Sent::Offer(heir, pages), cx), pages))
    }

    /// An heir has `taken` some of the pages that it was `offered`.
    pub(super) fn handle_taken(&mut self, block: Block, offered: PageSet, taken: PageSet) {
        let cached = self.block(block);
        cached.states.change(taken, Offered, Absent);
        cached.states.change(offered, Offered, Owned);
        cached.ownership.declined |= offered & !taken;
        planted::bug!(DeclinedPageOfferedAgain => cached.ownership.declined = PageSet::NONE);
        cached.ownership.sharers.remove(taken);
        cached.ownership.leaving.retain(|&page, _| !taken.contains(page));
        cached.ownership.dead &= !taken;
    }

    /// Makes owned pages homed. Workers that are writing them go on, and what they write after this snapshot is
    /// published like any other write to a homed page.
    ///
    /// Only the pages that are `kept` get frames. The others must be evicted at once.
    pub(super) fn surrender(&mut self, block: Block, pages: PageSet, kept: PageSet, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let pages = cached.states.change(pages, Owned, Absent) | cached.states.change(pages, Offered, Absent);
        if pages.is_empty() {
            return;
        }
        cx.freeze_biases();
        cx.counters.pages_surrendered += pages.len() as u64;
        for (page, now) in block.pages(pages).zip(cx.image.gather(block, pages, &mut self.buffer)) {
            if kept.contains(page) {
                cached.make_provisional(page, now, cx);
            }
            cached.ownership.leaving.insert(page, Box::new(*now));
        }
        cached.twins.remove(pages);
        self.accounts.expose(block, cached, pages);
        self.accounts.outdate(block, cached, pages);
        self.begin_leaving(block, pages, cx);
    }

    /// The node's last worker is leaving.
    pub fn send_inherited_home(&mut self, cx: &mut Context) {
        let inherited =
            self.blocks.iter_mut().map(|(&block, it)| (block, std::mem::take(&mut it.ownership.inherited)));
        for (block, pages) in Vec::from_iter(inherited.filter(|(_, pages)| !pages.is_empty())) {
            self.surrender(block, pages, PageSet::ALL, cx);
            self.recharge(block, cx);
        }
    }

    /// Like a surrender, for pages that have been discarded. Their sharers need no notice, since each has that from the discard.
    pub(super) fn disown(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.block(block);
        let pages = cached.states.change(pages, Owned, Absent) | cached.states.change(pages, Offered, Absent);
        if !pages.is_empty() {
            cx.freeze_biases();
            cached.ownership.dead |= pages;
            self.begin_leaving(block, pages, cx);
        }
    }

    fn begin_leaving(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        self.block(block).ownership.private &= !pages;
        let id = self.send(block, Sent::Leaving(pages), cx);
        self.handle_change(block, Change::Surrender(id, pages), cx);
    }

    /// Sends home those of these pages that no heir has taken meanwhile. The home gives their sharers notice.
    fn send_home(&mut self, block: Block, id: RequestId, pages: PageSet, cx: &mut Context) {
        let ownership = &mut self.blocks.entry(block).or_default().ownership;
        let (mut changed, mut contents) =
            (PageSet::NONE, Excerpts::with_room((pages & !ownership.dead).len()));
        for (page, bytes) in ownership.leaving.extract_if(.., |&page, _| pages.contains(page)) {
            changed |= PageSet::of(page);
            contents.add(page, &bytes);
        }
        let sharers = ownership.sharers.of(changed).map(|sharer| (sharer.node, sharer.pages)).collect();
        let pages = changed | (pages & ownership.dead);
        ownership.dead &= !pages;
        ownership.sharers.remove(pages);
        let surrender = Surrender { pages, changed, contents, sharers };
        self.in_flight.replace(id, block, Sent::Surrender(Arc::new(surrender)), cx);
    }
}
