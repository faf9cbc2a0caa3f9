//! Which nodes have a block's homed pages, and so which pages one of them may claim.
//!
//! A node may claim a page that it has published three times with no other node writing it. In a job that outlives its
//! workers the page could then be lost, so no other node may be using it at all.
//! In other jobs once is enough for pages that were published whole, as reused memory is: they are as good as new, and may not change for a long time.

use crate::context::Context;
use crate::wire::{Origin, ToPageUser};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, EncodedDiff, PageSet};
use smallvec::SmallVec;

/// The pages that a node has published once, and twice, with no other node's use between.
struct Streak {
    writer: NodeId,
    /// Each worker's barriers are counted apart, or a team of three would make a streak in one step.
    stepper: Option<WorkerId>,
    once: PageSet,
    twice: PageSet,
}

#[derive(Default)]
struct Streaks(Vec<Streak>);

impl Streaks {
    fn interrupt(&mut self, pages: PageSet, except: Option<NodeId>) {
        for streak in self.0.iter_mut().filter(|streak| Some(streak.writer) != except) {
            (streak.once, streak.twice) = (streak.once & !pages, streak.twice & !pages);
        }
        self.0.retain(|streak| !streak.once.is_empty());
    }

    fn of(&mut self, writer: NodeId, stepper: Option<WorkerId>) -> &mut Streak {
        let found = self.0.iter().position(|streak| (streak.writer, streak.stepper) == (writer, stepper));
        let index = found.unwrap_or_else(|| {
            self.0.push(Streak { writer, stepper, once: PageSet::NONE, twice: PageSet::NONE });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    fn twice(&self, writer: NodeId) -> PageSet {
        let streaks = self.0.iter().filter(|streak| streak.writer == writer);
        streaks.fold(PageSet::NONE, |all, streak| all | streak.twice)
    }
}

impl Streak {
    /// Counts a publication, and gives the pages that it is at least the third of.
    fn count(&mut self, pages: PageSet) -> PageSet {
        let thrice = self.twice & pages;
        self.twice |= self.once & pages;
        self.once |= pages;
        thrice
    }
}

#[derive(Default)]
pub(super) struct Copyset {
    /// The pages that each node has up to date.
    cachers: SmallVec<[(NodeId, PageSet); 1]>,
    /// The pages that each node has fetched and not yet said that it has done with. A notice does not end
    /// that: a worker keeps its old copy until it synchronises, and may write it.
    users: SmallVec<[(NodeId, PageSet); 1]>,
    streaks: Streaks,
}

impl Copyset {
    pub fn enter(&mut self, cx: &Context) {
        self.cachers.retain(|(node, _)| cx.view.has(*node));
        self.users.retain(|(node, _)| cx.view.has(*node));
        self.streaks = Streaks::default();
    }

    pub fn list(&mut self, node: NodeId, pages: PageSet) {
        add(&mut self.cachers, node, pages);
        self.list_user(node, pages);
    }

    pub fn list_user(&mut self, node: NodeId, pages: PageSet) {
        add(&mut self.users, node, pages);
    }

    /// Lists the nodes that have borrowed some of these pages, so that they hear of the change of owner.
    pub fn list_borrowers(&mut self, borrowers: &[(NodeId, PageSet)], pages: PageSet, cx: &Context) {
        planted::bug!(BorrowersNotTold => return);
        let members = borrowers.iter().filter(|&&(node, _)| cx.view.has(node));
        members.for_each(|&(node, borrowed)| self.list(node, borrowed & pages));
    }

    /// These pages are owned, so no node has them up to date from here.
    pub fn unlist(&mut self, pages: PageSet) {
        self.cachers.iter_mut().for_each(|(_, cached)| *cached &= !pages);
        self.streaks.interrupt(pages, None);
    }

    pub fn note_read(&mut self, reader: NodeId, pages: PageSet, cx: &Context) {
        if cx.outlives_workers() {
            self.streaks.interrupt(pages, Some(reader));
        }
    }

    /// Tells every cacher but the writer, and gives those told and the pages that they had. A node that may already
    /// have the new bytes of a page stays listed for it.
    pub fn send_notices(
        &mut self,
        (block, changed): (Block, PageSet),
        writer: Option<NodeId>,
        origins: &[(NodeId, Origin)],
        notice_batch: u64,
        cx: &mut Context,
    ) -> (Vec<NodeId>, PageSet) {
        let (mut told, mut shared) = (Vec::new(), PageSet::NONE);
        self.cachers.retain(|(node, cached)| {
            let pages = *cached & changed;
            if !pages.is_empty() && Some(*node) != writer {
                let own = origins
                    .iter()
                    .filter(|(token_node, origin)| token_node == node && pages.contains(origin.page));
                let origins: Vec<Origin> = own.map(|&(_, origin)| origin).collect();
                *cached &= !pages | origins.iter().map(|origin| origin.page).collect();
                cx.tell_page_user(*node, block, ToPageUser::WriteNotice { notice_batch, pages, origins });
                told.push(*node);
                shared |= pages;
            }
            !cached.is_empty()
        });
        (told, shared)
    }

    /// Counts a publication, of whose pages other nodes had those that are `shared`. Gives those that its writer may claim.
    pub fn count_publication(
        &mut self,
        block: Block,
        (writer, stepper): (NodeId, Option<WorkerId>),
        changed: PageSet,
        shared: PageSet,
        diff: &EncodedDiff,
        cx: &mut Context,
    ) -> PageSet {
        let shared = if cx.outlives_workers() { shared } else { PageSet::NONE };
        self.streaks.interrupt(changed, Some(writer));
        self.streaks.interrupt(shared, None);
        let (streak, changed) = (self.streaks.of(writer, stepper), changed & !shared);
        if diff.is_whole() && !cx.outlives_workers() {
            (streak.once, streak.twice) = (streak.once | changed, streak.twice | changed);
        }
        planted::bug!(OwnedTooSoon => (streak.once, streak.twice) = (streak.once | changed, streak.twice | changed));
        let thrice = streak.count(changed);
        let twice = streak.twice & changed;
        thrice & self.inquire(block, twice, writer, cx)
    }

    /// Lets a node that counts the rewrites itself claim these pages, for as long as no other uses them. Gives those that none does.
    pub fn watch(&mut self, block: Block, pages: PageSet, writer: NodeId, cx: &mut Context) -> PageSet {
        let unused = self.inquire(block, pages, writer, cx);
        let streak = self.streaks.of(writer, None);
        (streak.once, streak.twice) = (streak.once | unused, streak.twice | unused);
        unused
    }

    pub fn handle_using(&mut self, node: NodeId, pages: PageSet) {
        self.users.retain(|(user, _)| *user != node);
        self.users.extend((!pages.is_empty()).then_some((node, pages)));
    }

    pub fn handle_forgotten(&mut self, node: NodeId) {
        self.cachers.retain(|(cacher, _)| *cacher != node);
        self.handle_using(node, PageSet::NONE);
    }

    pub fn is_empty(&self) -> bool {
        self.cachers.is_empty() && self.users.is_empty()
    }

    /// Gives those of these pages that could not be lost to another node's cost, and asks the users of the rest
    /// whether they still use them.
    fn inquire(&self, block: Block, pages: PageSet, writer: NodeId, cx: &mut Context) -> PageSet {
        if !cx.outlives_workers() {
            return pages;
        }
        for &(user, _) in
            self.users.iter().filter(|&&(user, used)| user != writer && !(used & pages).is_empty())
        {
            cx.tell_page_user(user, block, ToPageUser::Inquiry);
        }
        pages & !self.used_by_others(writer)
    }

    /// The pages that any of some nodes has up to date.
    pub fn cached_by(&self, is_meant: impl Fn(NodeId) -> bool) -> PageSet {
        let cachers = self.cachers.iter().filter(|&&(cacher, _)| is_meant(cacher));
        cachers.fold(PageSet::NONE, |all, &(_, pages)| all | pages)
    }

    /// The pages that any node but this one has, however old.
    pub fn used_by_others(&self, node: NodeId) -> PageSet {
        let others = self.users.iter().filter(|&&(user, _)| user != node);
        others.fold(self.cached_by(|cacher| cacher != node), |all, &(_, pages)| all | pages)
    }

    /// The written pages that a node may claim.
    pub fn claimable(&self, node: NodeId, cx: &Context) -> PageSet {
        let used = if cx.outlives_workers() { self.used_by_others(node) } else { PageSet::NONE };
        self.streaks.twice(node) & !used
    }
}

fn add(list: &mut SmallVec<[(NodeId, PageSet); 1]>, node: NodeId, pages: PageSet) {
    match list.iter_mut().find(|(listed, _)| *listed == node) {
        Some((_, had)) => *had |= pages,
        None => list.extend((!pages.is_empty()).then_some((node, pages))),
    }
}
