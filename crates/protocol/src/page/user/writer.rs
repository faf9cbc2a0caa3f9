//! A sharer's side of writing a page that another node owns. A store takes nothing away from the owner.
//!
//! A worker stores at once, and its node makes a twin and [claims](super::claim) the page. The owner then *admits* the node
//! as a writer, and gives it the list of sharers. If the owner has done with the page, it offers the page itself.
//!
//! Why it is safe. A node sends no diff of a page unless it is admitted and not paused, and it stays admitted for as long
//! as it has a twin. If the page moves or goes home, the owner leaves it out when it resumes the node, which claims it again.

use super::PageUser;
use super::in_flight::Sent;
use super::sharers::Sharers;
use super::state::State::{Absent, Cached, Owned, Shared};
use crate::NodeId;
use crate::context::Context;
use crate::wire::{RequestId, Resume, Sharer, ToSharer};
use lockclock_memory::{Block, PageSet};

/// The right to send diffs of some pages of one owner.
struct Admission {
    owner: NodeId,
    pages: PageSet,
    /// With the owner among them.
    sharers: Sharers,
    is_paused: bool,
}

/// A node's rights to write one block's pages.
#[derive(Default)]
pub(super) struct Admissions {
    admissions: Vec<Admission>,
    /// The owners that wait to hear that this node has paused.
    unanswered: Vec<(NodeId, RequestId)>,
}

impl Admissions {
    pub fn pages(&self) -> PageSet {
        self.admissions.iter().fold(PageSet::NONE, |all, admission| all | admission.pages)
    }

    pub fn from(&self, owner: NodeId) -> PageSet {
        self.admissions.iter().find(|admission| admission.owner == owner).map_or(PageSet::NONE, |it| it.pages)
    }

    pub fn is_paused(&self) -> bool {
        self.admissions.iter().any(|admission| admission.is_paused) || !self.unanswered.is_empty()
    }

    pub fn lists(&mut self) -> impl Iterator<Item = &mut Sharers> {
        self.admissions.iter_mut().map(|admission| &mut admission.sharers)
    }

    pub fn remove(&mut self, pages: PageSet) {
        self.admissions.retain_mut(|admission| {
            admission.pages &= !pages;
            admission.sharers.remove(pages);
            !admission.pages.is_empty()
        });
    }

    /// A node wants no more diffs of these pages. An owner must have them all the same.
    pub fn unsubscribe(&mut self, node: NodeId, pages: PageSet) {
        let others = self.admissions.iter_mut().filter(|admission| admission.owner != node);
        others.for_each(|admission| admission.sharers.unsubscribe(node, pages));
    }

    pub fn pause(&mut self, owner: NodeId, id: RequestId) {
        self.unanswered.push((owner, id));
        self.admissions.iter_mut().for_each(|admission| admission.is_paused |= admission.owner == owner);
    }

    fn resume(&mut self, owner: NodeId, pages: PageSet, listed: &[Sharer]) {
        self.remove(pages | self.from(owner));
        if !pages.is_empty() {
            let mut sharers = Sharers::default();
            listed.iter().for_each(|&sharer| sharers.add(sharer));
            sharers.add(Sharer { node: owner, pages, subscribed: pages, writable: pages });
            self.admissions.push(Admission { owner, pages, sharers, is_paused: false });
        }
    }

    pub fn enter(&mut self, cx: &Context) {
        self.admissions.retain(|admission| cx.view.has(admission.owner));
        self.lists().for_each(|sharers| sharers.retain_nodes(|node| cx.view.has(node)));
    }
}

impl PageUser {
    /// Once this node has no update of the block on its way, tells the owners that have paused it which pages it still writes.
    pub(super) fn answer_pauses(&mut self, block: Block, cx: &mut Context) {
        let is_updating = self.in_flight.is_updating(block);
        planted::bug!(PausedWithUpdateOnItsWay => let is_updating = false);
        let cached = self.block(block);
        if is_updating {
            return;
        }
        for (owner, id) in std::mem::take(&mut cached.admissions.unanswered) {
            let unused = cached.admissions.from(owner) & cached.states[Absent] & !cached.twins.pages();
            cached.admissions.remove(unused);
            cx.tell_sharer(owner, block, ToSharer::Answer(id, cached.admissions.from(owner)));
        }
    }

    pub(super) fn handle_resume(&mut self, owner: NodeId, block: Block, resume: &Resume, cx: &mut Context) {
        cx.time = cx.time.max(resume.time);
        let sharers: Vec<Sharer> = resume.sharers.iter().copied().filter(|it| cx.view.has(it.node)).collect();
        let cached = self.block(block);
        cached.admissions.resume(owner, resume.pages, &sharers);
        if resume.epoch == cx.view.epoch {
            cached.claims.end(resume.claimed);
            if resume.pages.len() <= cx.job.limits.edge_pages {
                cached.subscription.begin(resume.claimed & resume.pages & cached.states[Shared]);
            }
            self.make_plain(block, resume.claimed & resume.pages, cx);
        }
        if let Some((id, offered)) = resume.offer {
            self.accept(block, (owner, id), offered, &sharers, cx);
        }
        self.claim_written(block, cx);
        self.in_flight.note_progress();
    }

    /// Another node came to own these pages while workers here were writing copies from their home. The frames become twins,
    /// unless they have stamped bytes that the home lacks. Those will bring their pages home again.
    fn make_plain(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let pages = pages & self.same_as_at_home(block);
        let cached = self.blocks.entry(block).or_default();
        let written = pages & cached.writers();
        planted::bug!(LostFirstWrite => cached.twins.make(block, written, &mut self.buffer, &mut *cx.image));
        block
            .pages(written & !cached.twins.pages())
            .for_each(|page| cached.twins.insert(page, &cached.twin(page)));
        cached.states.change(written, Cached, Absent);
        cached.drop_frames(written);
        self.accounts.outdate(block, cached, written);
        self.recharge(block, cx);
    }

    /// Takes over those of the offered pages that this node has up to date, with their sharers.
    fn accept(
        &mut self,
        block: Block,
        (owner, id): (NodeId, RequestId),
        offered: PageSet,
        sharers: &[Sharer],
        cx: &mut Context,
    ) {
        let pages = offered & !self.in_flight.surrendering(block) & self.scratch.ownable(block, cx);
        let cached = self.block(block);
        let pages = cached.states.change(pages, Shared, Owned);
        if pages.is_empty() {
            return cx.tell_sharer(owner, block, ToSharer::Answer(id, pages));
        }
        planted::bug!(HeirForgetsSharers => let sharers = &sharers[..0]);
        sharers.iter().for_each(|sharer| cached.ownership.sharers.add(sharer.within(pages)));
        cached.take_up(pages);
        cached.ownership.habitual |= pages;
        cached.ownership.inherited |= pages;
        cx.counters.pages_moved += pages.len() as u64;
        self.send(block, Sent::Moved { pages, offer: (owner, id) }, cx);
        self.recharge(block, cx);
    }
}
