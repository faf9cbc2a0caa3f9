//! Which nodes have a block's pages, and so which pages one of them may claim.

use crate::NodeId;
use crate::context::Context;
use crate::wire::ToPageUser;
use lockclock_memory::{Block, PageSet};
use smallvec::SmallVec;

#[derive(Default)]
pub(super) struct Copyset {
    /// The pages that each node has up to date.
    cachers: SmallVec<[(NodeId, PageSet); 1]>,
    /// The pages that each node has fetched and not yet said that it has done with. A notice does not end
    /// that: a worker keeps its old copy until it synchronises, and may write it.
    users: SmallVec<[(NodeId, PageSet); 1]>,
    /// Pages published once, and twice, since any node last fetched them or had them.
    once: PageSet,
    twice: PageSet,
}

impl Copyset {
    pub fn enter(&mut self, cx: &Context) {
        self.cachers.retain(|(node, _)| cx.view.has(*node));
        self.users.retain(|(node, _)| cx.view.has(*node));
        (self.once, self.twice) = Default::default();
    }

    pub fn list(&mut self, node: NodeId, pages: PageSet) {
        self.once &= !pages;
        self.twice &= !pages;
        for list in [&mut self.cachers, &mut self.users] {
            match list.iter_mut().find(|(listed, _)| *listed == node) {
                Some((_, had)) => *had |= pages,
                None => list.push((node, pages)),
            }
        }
    }

    /// These pages are exclusive, so no node has them up to date.
    pub fn unlist(&mut self, pages: PageSet) {
        self.cachers.iter_mut().for_each(|(_, cached)| *cached &= !pages);
    }

    /// Tells every cacher but the writer, and gives those told and the pages that they had.
    pub fn send_notices(
        &mut self,
        block: Block,
        changed: PageSet,
        writer: Option<NodeId>,
        notice_batch: u64,
        cx: &mut Context,
    ) -> (Vec<NodeId>, PageSet) {
        let (mut told, mut shared) = (Vec::new(), PageSet::NONE);
        self.cachers.retain(|(node, cached)| {
            let pages = *cached & changed;
            if !pages.is_empty() && Some(*node) != writer {
                cx.tell_page_user(*node, block, ToPageUser::WriteNotice { notice_batch, pages });
                told.push(*node);
                shared |= pages;
                *cached &= !pages;
            }
            !cached.is_empty()
        });
        (told, shared)
    }

    /// Gives the pages that have now been published twice running with no other node using them.
    pub fn count_publication(&mut self, changed: PageSet, shared: PageSet) -> PageSet {
        planted::bug!(ExclusiveTooSoon => self.once |= changed);
        self.twice = (self.twice | (self.once & changed)) & !shared;
        self.once = (self.once | changed) & !shared;
        self.twice & changed
    }

    pub fn handle_using(&mut self, node: NodeId, pages: PageSet) {
        self.users.retain(|(user, _)| *user != node);
        self.users.extend((!pages.is_empty()).then_some((node, pages)));
    }

    pub fn handle_forgotten(&mut self, node: NodeId, using: PageSet) {
        self.cachers.retain(|(cacher, _)| *cacher != node);
        self.handle_using(node, using);
    }

    pub fn is_empty(&self) -> bool {
        self.cachers.is_empty() && self.users.is_empty()
    }

    /// The nodes besides `node` that may yet write some pages. That matters only if those could be lost.
    fn other_users(&self, node: NodeId, cx: &Context) -> impl Iterator<Item = (NodeId, PageSet)> + use<'_> {
        let matters = cx.outlives_workers();
        self.users.iter().copied().filter(move |&(user, _)| matters && user != node)
    }

    /// Gives those of these pages that only `node` uses, and asks the users of the rest whether they still do.
    pub fn inquire(&self, block: Block, pages: PageSet, node: NodeId, cx: &mut Context) -> PageSet {
        let mut free = pages;
        for (user, used) in self.other_users(node, cx).filter(|&(_, used)| !(used & pages).is_empty()) {
            cx.tell_page_user(user, block, ToPageUser::Inquiry);
            free &= !used;
        }
        free
    }

    /// The pages that any of some nodes has up to date.
    pub fn cached_by(&self, is_meant: impl Fn(NodeId) -> bool) -> PageSet {
        let cachers = self.cachers.iter().filter(|&&(cacher, _)| is_meant(cacher));
        cachers.fold(PageSet::NONE, |all, &(_, pages)| all | pages)
    }

    /// The pages that `node` alone has, and has up to date.
    pub fn claimable(&self, node: NodeId, cx: &Context) -> PageSet {
        let cached = self.cached_by(|cacher| cacher != node);
        let used = self.other_users(node, cx).fold(cached, |all, (_, pages)| all | pages);
        self.twice & self.cached_by(|cacher| cacher == node) & !used
    }
}
