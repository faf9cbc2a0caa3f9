//! The requests about pages that a node has sent and that have not been acknowledged.
//!
//! They belong to the node and not to a worker, since one worker's publication may take along its neighbour's writes.
//! So a worker waits for all that were sent before some moment. Those that go to a home are safe to repeat in a new
//! epoch. Those that go to a sharer hold in any epoch, for as long as that node lives.

use crate::context::Context;
use crate::wire::{Claim, Pin, RequestId, Seen, Surrender, ToPageHome};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, EncodedDiff, PageSet, Stamp};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(super) enum Sent {
    Publish {
        diff: Arc<EncodedDiff>,
        oldest: Stamp,
        seen: Seen,
    },
    Claim(Claim),
    /// This node has accepted an offer, which it answers once the home knows.
    Moved {
        pages: PageSet,
        offer: (NodeId, RequestId),
    },
    /// A surrender that waits for the pages' writers to pause.
    Leaving(PageSet),
    Surrender(Arc<Surrender>),
    Pin(Pin),
    Clear(PageSet),
    /// With the stamp of its bytes.
    Update(NodeId, Stamp),
    Pause(NodeId),
    Offer(NodeId, PageSet),
}

impl Sent {
    /// The pages whose bytes it carries to their home.
    fn weight(&self) -> usize {
        self.published().map_or(self.surrendered().len(), |(diff, _)| diff.page_count())
    }

    fn published(&self) -> Option<(&EncodedDiff, Stamp)> {
        if let Self::Publish { diff, oldest, .. } = self { Some((diff, *oldest)) } else { None }
    }

    fn surrendered(&self) -> PageSet {
        match self {
            Self::Leaving(pages) => *pages,
            Self::Surrender(surrender) => surrender.pages,
            _ => PageSet::NONE,
        }
    }

    /// The sharer that is to answer it, unless the block's home is.
    fn sharer(&self) -> Option<NodeId> {
        match *self {
            Self::Update(node, _) | Self::Pause(node) | Self::Offer(node, _) => Some(node),
            _ => None,
        }
    }

    /// Sends it, if it is for the block's home.
    fn send(&self, id: RequestId, block: Block, cx: &mut Context) {
        let message = match self {
            Self::Publish { diff, seen, .. } => ToPageHome::Publish(id, diff.clone(), *seen),
            Self::Claim(claim) => ToPageHome::Claim(id, *claim),
            Self::Moved { pages, .. } => ToPageHome::Moved(id, *pages),
            Self::Surrender(surrender) => ToPageHome::Surrender(id, surrender.clone()),
            Self::Pin(pin) => ToPageHome::Pin(id, *pin),
            Self::Clear(pages) => ToPageHome::Clear(id, *pages),
            Self::Leaving(_) | Self::Update(..) | Self::Pause(_) | Self::Offer(..) => return,
        };
        cx.tell_page_home(block, message);
    }
}

#[derive(Default, getset::CopyGetters, getset::Getters)]
pub(crate) struct InFlight {
    requests: BTreeMap<RequestId, (Block, Sent)>,
    /// The updates that have yet to be acknowledged, each with its sharer.
    #[getset(get = "pub")]
    updates: BTreeMap<RequestId, NodeId>,
    by_block: BTreeSet<(Block, RequestId)>,
    /// The latest request so far.
    #[getset(get_copy = "pub")]
    last: RequestId,
    /// Pages on their way to their homes.
    #[getset(get_copy = "pub")]
    pages: usize,
    watchers: Vec<WorkerId>,
    has_progressed: bool,
}

impl InFlight {
    /// Notes a request, and sends it if it is for the block's home.
    pub(super) fn begin(&mut self, block: Block, sent: Sent, cx: &mut Context) -> RequestId {
        self.last.0 += 1;
        self.insert(self.last, block, sent, cx);
        self.last
    }

    /// The same, in place of a request that was waiting.
    pub(super) fn replace(&mut self, id: RequestId, block: Block, sent: Sent, cx: &mut Context) {
        self.finish(id);
        self.insert(id, block, sent, cx);
    }

    fn insert(&mut self, id: RequestId, block: Block, sent: Sent, cx: &mut Context) {
        sent.send(id, block, cx);
        self.pages += sent.weight();
        if let Sent::Update(node, _) = sent {
            self.updates.insert(id, node);
        }
        self.requests.insert(id, (block, sent));
        self.by_block.insert((block, id));
    }

    /// Whether this request awaits an answer from that sharer or, if none is named, from the block's home.
    pub fn awaits(&self, id: RequestId, block: Block, sharer: Option<NodeId>) -> bool {
        self.requests.get(&id).is_some_and(|(asked, sent)| {
            *asked == block && sent.sharer() == sharer && !matches!(sent, Sent::Leaving(_))
        })
    }

    /// Takes out a request that has been acknowledged.
    pub(super) fn finish(&mut self, id: RequestId) -> Sent {
        let (block, sent) = self.requests.remove(&id).expect("a request is acknowledged once");
        self.updates.remove(&id);
        self.by_block.remove(&(block, id));
        self.pages -= sent.weight();
        self.has_progressed = true;
        sent
    }

    fn about(&self, block: Block) -> impl Iterator<Item = &Sent> {
        let ids = self.by_block.range((block, RequestId(0))..(block.next(), RequestId(0)));
        ids.map(|(_, id)| &self.requests[id].1)
    }

    /// A block's pages that have stamped bytes on their way to their home.
    pub fn publishing(&self, block: Block) -> PageSet {
        self.about(block).filter_map(Sent::published).flat_map(|(diff, _)| diff.pages()).collect()
    }

    /// A block's pages that are on their way back to their home.
    pub fn surrendering(&self, block: Block) -> PageSet {
        self.about(block).fold(PageSet::NONE, |all, sent| all | sent.surrendered())
    }

    /// Whether some sharer of a block's pages has yet to hear of a change.
    pub fn is_updating(&self, block: Block) -> bool {
        self.about(block).any(|sent| matches!(sent, Sent::Update(..)))
    }

    /// Whether a sharer has yet to answer the update of a block whose bytes have this stamp.
    pub fn is_unanswered(&self, block: Block, sharer: NodeId, stamp: Stamp) -> bool {
        self.about(block)
            .any(|sent| matches!(*sent, Sent::Update(node, time) if (node, time) == (sharer, stamp)))
    }

    /// Whether some sharer of a block's pages has yet to answer, or their home has yet to hear of a move.
    pub fn is_sharing(&self, block: Block) -> bool {
        self.about(block).any(|sent| sent.sharer().is_some() || matches!(sent, Sent::Moved { .. }))
    }

    pub fn are_done(&self, through: RequestId) -> bool {
        self.requests.first_key_value().is_none_or(|(&id, _)| id > through)
    }

    /// The same, but for updates.
    pub fn are_done_but_for_updates(&self, through: RequestId) -> bool {
        self.requests.range(..=through).all(|(_, (_, sent))| matches!(sent, Sent::Update(..)))
    }

    /// The earliest stamp among the bytes on their way.
    pub fn oldest(&self) -> Option<Stamp> {
        self.requests.values().filter_map(|(_, sent)| Some(sent.published()?.1)).min()
    }

    /// Whether every request through this one is acknowledged. If not, the worker becomes a watcher.
    pub fn await_through(&mut self, worker: WorkerId, through: RequestId) -> bool {
        if !self.are_done(through) {
            self.watch(worker);
        }
        self.are_done(through)
    }

    /// Has a worker look again once another request is acknowledged.
    pub fn watch(&mut self, worker: WorkerId) {
        if !self.watchers.contains(&worker) {
            self.watchers.push(worker);
        }
    }

    /// Something else has come that a publication may have waited for.
    pub fn note_progress(&mut self) {
        self.has_progressed = true;
    }

    /// The workers that wait for requests to be acknowledged, if some have been.
    pub fn take_watchers(&mut self) -> Vec<WorkerId> {
        if std::mem::take(&mut self.has_progressed) { std::mem::take(&mut self.watchers) } else { Vec::new() }
    }

    /// Sends the requests for homes again, and gives those whose sharers have been dropped, each with the pages that it
    /// offered. A claim or a clearing now asks for nothing, but is still acknowledged only after the notices that it caused.
    pub fn enter(&mut self, cx: &mut Context) -> Vec<(Block, RequestId, PageSet)> {
        let mut orphans = Vec::new();
        for (&id, (block, sent)) in &mut self.requests {
            match sent {
                Sent::Claim(claim) => *claim = Claim::default(),
                Sent::Clear(pages) => *pages = PageSet::NONE,
                _ => {}
            }
            sent.send(id, *block, cx);
            if sent.sharer().is_some_and(|node| !cx.view.has(node)) {
                let offered = if let Sent::Offer(_, pages) = *sent { pages } else { PageSet::NONE };
                orphans.push((*block, id, offered));
            }
        }
        orphans
    }
}
