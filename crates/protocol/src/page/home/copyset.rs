//! Which nodes have a block's homed pages, and how those are written.
//!
//! A page that has been published three times since it came home may be claimed. Once is enough for pages that were
//! published whole, as reused memory is: they are as good as new, and may not change for a long time.

use crate::NodeId;
use crate::context::Context;
use lockclock_memory::PageSet;
use smallvec::SmallVec;

#[derive(Default)]
pub(super) struct Copyset {
    /// The pages that each node has up to date.
    cachers: SmallVec<[(NodeId, PageSet); 1]>,
    /// The pages that each node has fetched and not yet said that it has done with. A notice does not end
    /// that: a worker keeps its old copy until it synchronises, and may write it.
    users: SmallVec<[(NodeId, PageSet); 1]>,
    /// The pages that have been published at least once, twice and three times.
    published: [PageSet; 3],
}

impl Copyset {
    pub fn enter(&mut self, cx: &Context) {
        self.cachers.retain(|(node, _)| cx.view.has(*node));
        self.users.retain(|(node, _)| cx.view.has(*node));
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
        self.published.iter_mut().for_each(|published| *published &= !pages);
    }

    /// These pages have been discarded, so nobody writes an old copy.
    pub fn forget(&mut self, pages: PageSet) {
        self.unlist(pages);
        self.users.retain(|(_, used)| {
            *used &= !pages;
            !used.is_empty()
        });
    }

    /// Has every cacher of pages that have `changed` told of those, but for the node that they were written `by`.
    pub fn outdate(&mut self, changed: PageSet, by: Option<NodeId>, mut tell: impl FnMut(NodeId, PageSet)) {
        self.cachers.retain(|(node, cached)| {
            let pages = *cached & changed;
            if !pages.is_empty() && Some(*node) != by {
                *cached &= !pages;
                tell(*node, pages);
            }
            !cached.is_empty()
        });
    }

    pub fn count_publication(&mut self, changed: PageSet, is_whole: bool) {
        let [once, twice, thrice] = &mut self.published;
        *thrice |= if is_whole { changed } else { *twice & changed };
        *twice |= *once & changed;
        *once |= changed;
    }

    pub fn often_published(&self) -> PageSet {
        self.published[2]
    }

    pub fn handle_forgotten(&mut self, node: NodeId) {
        self.cachers.retain(|(cacher, _)| *cacher != node);
        self.users.retain(|(user, _)| *user != node);
    }

    pub fn is_empty(&self) -> bool {
        self.cachers.is_empty() && self.users.is_empty()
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
}

fn add(list: &mut SmallVec<[(NodeId, PageSet); 1]>, node: NodeId, pages: PageSet) {
    match list.iter_mut().find(|(listed, _)| *listed == node) {
        Some((_, had)) => *had |= pages,
        None => list.extend((!pages.is_empty()).then_some((node, pages))),
    }
}
