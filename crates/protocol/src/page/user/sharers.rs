//! The other nodes that have some of a block's owned pages. The owner keeps the list, and each writer has a copy.

use crate::wire::Sharer;
use crate::{Limits, NodeId};
use lockclock_memory::PageSet;
use smallvec::SmallVec;

/// What one sharer is to be told of a publication.
pub(super) struct Delivery {
    pub node: NodeId,
    /// The pages whose diffs it gets, those whose diffs are empty, and those of which it only gets notice.
    pub sent: PageSet,
    pub unchanged: PageSet,
    pub stale: PageSet,
    /// A third node writes some of the same pages.
    pub is_contested: bool,
}

/// The node that borrowed last comes last.
#[derive(Default)]
pub(super) struct Sharers(SmallVec<[Sharer; 1]>);

impl Sharers {
    fn union(&self, part: impl Fn(&Sharer) -> PageSet) -> PageSet {
        self.0.iter().fold(PageSet::NONE, |all, sharer| all | part(sharer))
    }

    /// The pages that some node has up to date.
    pub fn lent(&self) -> PageSet {
        self.union(|sharer| sharer.pages)
    }

    pub fn lent_to(&self, node: NodeId) -> PageSet {
        self.union(|sharer| if sharer.node == node { sharer.pages } else { PageSet::NONE })
    }

    /// The pages that some node may send diffs of.
    pub fn writable(&self) -> PageSet {
        self.union(|sharer| sharer.writable)
    }

    pub fn writable_by(&self, node: NodeId) -> PageSet {
        self.union(|sharer| if sharer.node == node { sharer.writable } else { PageSet::NONE })
    }

    /// The pages that some node has filled or cleared, and still has up to date although it wants no diffs of them.
    pub fn filled(&self, limits: &Limits) -> PageSet {
        self.union(|sharer| {
            let pages = sharer.writable & sharer.pages & !sharer.subscribed;
            if sharer.writable.len() > limits.edge_pages { pages } else { PageSet::NONE }
        })
    }

    pub fn writers(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|sharer| !sharer.writable.is_empty()).map(|sharer| sharer.node)
    }

    /// The part of the list that is about these pages.
    pub fn of(&self, pages: PageSet) -> impl Iterator<Item = Sharer> {
        self.0.iter().map(move |sharer| sharer.within(pages)).filter(|sharer| !sharer.is_empty())
    }

    /// Adds to what a node has. Of the pages that it is lent, it subscribes to just those that are named now.
    pub fn add(&mut self, mut sharer: Sharer) {
        if let Some(at) = self.0.iter().position(|listed| listed.node == sharer.node) {
            let listed = self.0.remove(at);
            sharer.subscribed |= listed.subscribed & !sharer.pages;
            sharer.pages |= listed.pages;
            sharer.writable |= listed.writable;
        }
        if !sharer.is_empty() {
            self.0.push(sharer);
        }
    }

    /// Lets a node write these pages. It will probably write a few at its edge again, so it is sent their diffs until it declines.
    /// Many are more often filled or cleared once.
    pub fn admit(&mut self, node: NodeId, writable: PageSet, limits: &Limits) {
        let pages = self.lent_to(node) & writable;
        let had = self.union(|sharer| if sharer.node == node { sharer.subscribed } else { PageSet::NONE });
        let is_edge = (self.writable_by(node) | writable).len() <= limits.edge_pages;
        let subscribed = if is_edge { pages } else { pages & had };
        self.add(Sharer { node, pages, subscribed, writable });
    }

    /// Changes every entry, and drops those that are then empty.
    fn change(&mut self, mut change: impl FnMut(&mut Sharer)) {
        self.0.retain(|sharer| {
            change(sharer);
            !sharer.is_empty()
        });
    }

    pub fn remove(&mut self, pages: PageSet) {
        self.change(|sharer| *sharer = sharer.within(!pages));
    }

    pub fn retain_nodes(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.0.retain(|sharer| is_kept(sharer.node));
    }

    /// A node wants only notices of these pages from now on.
    pub fn unsubscribe(&mut self, node: NodeId, pages: PageSet) {
        self.0.iter_mut().filter(|sharer| sharer.node == node).for_each(|sharer| sharer.subscribed &= !pages);
    }

    /// Some nodes no longer write these pages.
    pub fn dismiss(&mut self, pages: PageSet, is_meant: impl Fn(NodeId) -> bool) {
        self.change(|sharer| {
            if is_meant(sharer.node) {
                sharer.writable &= !pages;
            }
        });
    }

    /// Says who gets diffs of the pages that have `changed`, and who gets notice of those that count as `written`.
    /// A notice ends a loan.
    pub fn deliver(&mut self, changed: PageSet, written: PageSet, deliveries: &mut Vec<Delivery>) {
        let (mut once, mut twice) = (PageSet::NONE, PageSet::NONE);
        for sharer in &self.0 {
            twice |= once & sharer.writable;
            once |= sharer.writable;
        }
        self.change(|sharer| {
            let (sent, stale) = (changed & sharer.subscribed, written & sharer.pages & !sharer.subscribed);
            let unchanged = written & sharer.subscribed & !changed;
            sharer.pages &= !stale;
            if !(sent | unchanged | stale).is_empty() {
                let is_contested = !(sent & (twice | (once & !sharer.writable))).is_empty();
                deliveries.push(Delivery { node: sharer.node, sent, unchanged, stale, is_contested });
            }
        });
    }

    /// A borrower of all these pages, which can pass them on, so that what all nodes read leaves its owner once. Borrowers form a binary
    /// tree, which is few hops deep. For a run that `is_long` they form a chain, in which each sends only what it receives.
    pub fn relay_for(&self, reader: NodeId, pages: PageSet, is_long: bool) -> Option<NodeId> {
        // A node that asks again could be sent to one that is waiting for it.
        if !(self.lent_to(reader) & pages).is_empty() {
            return None;
        }
        let mut holders = self.0.iter().filter(|sharer| (pages & !sharer.pages).is_empty());
        let last = holders.clone().count().checked_sub(1)?;
        holders.nth(if is_long { last } else { last / 2 }).map(|sharer| sharer.node)
    }
}
