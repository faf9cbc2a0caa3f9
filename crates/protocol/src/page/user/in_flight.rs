//! The requests about pages that a node has sent and that have not been acknowledged.
//!
//! They belong to the node and not to a worker, since one worker's publication may take along its neighbour's writes.
//! So a worker waits for all that were sent before some moment. Each is safe to repeat in a new epoch.

use crate::context::Context;
use crate::wire::{Claim, RequestId, Surrender, ToPageHome};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, EncodedDiff, PageSet, Stamp};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(super) enum Sent {
    Publish {
        diff: Arc<EncodedDiff>,
        oldest: Stamp,
    },
    Surrender(Arc<Surrender>),
    Pin(PageSet),
    Claim(Claim),
    /// To a node that has borrowed pages.
    Update(NodeId),
}

impl Sent {
    /// The pages whose bytes it carries to their home.
    fn weight(&self) -> usize {
        match self {
            Self::Publish { diff, .. } => diff.page_count(),
            Self::Surrender(surrender) => surrender.pages.len(),
            Self::Pin(_) | Self::Claim(_) | Self::Update(_) => 0,
        }
    }

    fn send(&self, id: RequestId, block: Block, cx: &mut Context) {
        match self {
            Self::Publish { diff, .. } => cx.tell_page_home(block, ToPageHome::Publish(id, diff.clone())),
            Self::Surrender(surrender) => {
                cx.tell_page_home(block, ToPageHome::Surrender(id, surrender.clone()))
            }
            Self::Pin(pages) => cx.tell_page_home(block, ToPageHome::Pin(id, *pages)),
            Self::Claim(claim) => cx.tell_page_home(block, ToPageHome::Claim(id, *claim)),
            Self::Update(_) => {}
        }
    }
}

#[derive(Default)]
pub(super) struct InFlight {
    requests: BTreeMap<RequestId, (Block, Sent)>,
    claims: BTreeSet<RequestId>,
    updates: BTreeMap<RequestId, NodeId>,
    by_block: BTreeSet<(Block, RequestId)>,
    last: RequestId,
    pages: usize,
    watchers: Vec<WorkerId>,
    has_progressed: bool,
}

impl InFlight {
    /// Notes a request, and sends it if it is for the block's home.
    pub fn begin(&mut self, block: Block, sent: Sent, cx: &mut Context) -> RequestId {
        self.last.0 += 1;
        sent.send(self.last, block, cx);
        self.pages += sent.weight();
        self.claims.extend(matches!(sent, Sent::Claim(_)).then_some(self.last));
        if let Sent::Update(borrower) = sent {
            self.updates.insert(self.last, borrower);
        }
        self.requests.insert(self.last, (block, sent));
        self.by_block.insert((block, self.last));
        self.last
    }

    pub fn has(&self, id: RequestId, block: Block) -> bool {
        self.by_block.contains(&(block, id))
    }

    pub fn claim(&self, id: RequestId, block: Block) -> Option<Claim> {
        match self.requests.get(&id) {
            Some(&(asked, Sent::Claim(claim))) if asked == block => Some(claim),
            _ => None,
        }
    }

    /// Takes out a request that has been acknowledged.
    pub fn finish(&mut self, id: RequestId) -> Sent {
        let (block, sent) = self.requests.remove(&id).expect("a request is acknowledged once");
        self.claims.remove(&id);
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

    /// A block's pages that have bytes on their way to their home.
    pub fn publishing(&self, block: Block) -> PageSet {
        let pages = |sent: &Sent| {
            if let Sent::Publish { diff, .. } = sent { diff.pages().collect() } else { PageSet::NONE }
        };
        self.about(block).fold(PageSet::NONE, |all, sent| all | pages(sent))
    }

    /// Whether some borrower of a block's pages has yet to hear of a change.
    pub fn is_updating(&self, block: Block) -> bool {
        self.being_updated(block).next().is_some()
    }

    /// The borrowers that have yet to acknowledge an update of a block.
    pub fn being_updated(&self, block: Block) -> impl Iterator<Item = NodeId> {
        self.about(block).filter_map(|sent| if let Sent::Update(node) = *sent { Some(node) } else { None })
    }

    /// The latest request so far.
    pub fn last(&self) -> RequestId {
        self.last
    }

    /// Pages on their way to their homes.
    pub fn pages(&self) -> usize {
        self.pages
    }

    pub fn are_done(&self, through: RequestId) -> bool {
        self.requests.first_key_value().is_none_or(|(&id, _)| id > through)
    }

    /// The same, for the requests that went to homes.
    pub fn homes_are_done(&self, through: RequestId) -> bool {
        self.requests.range(..=through).all(|(_, (_, sent))| matches!(sent, Sent::Update(_)))
    }

    /// The updates that have yet to be acknowledged, each with its borrower.
    pub fn updates(&self) -> &BTreeMap<RequestId, NodeId> {
        &self.updates
    }

    pub fn claims_are_done(&self, through: RequestId) -> bool {
        self.claims.first().is_none_or(|&id| id > through)
    }

    /// The earliest stamp among the bytes on their way.
    pub fn oldest(&self) -> Option<Stamp> {
        let oldest = |(_, sent): &(Block, Sent)| {
            if let Sent::Publish { oldest, .. } = sent { Some(*oldest) } else { None }
        };
        self.requests.values().filter_map(oldest).min()
    }

    /// Has a worker look again once another request is acknowledged.
    pub fn watch(&mut self, worker: WorkerId) {
        self.watchers.extend((!self.watchers.contains(&worker)).then_some(worker));
    }

    pub fn take_watchers(&mut self) -> Vec<WorkerId> {
        if std::mem::take(&mut self.has_progressed) { std::mem::take(&mut self.watchers) } else { Vec::new() }
    }

    /// Sends the requests for homes again, and gives the block of each that is void. Every loan has ended with the
    /// epoch, so no update is needed. A claim asks for nothing more: if it was granted, the pages are recalled.
    pub fn enter(&mut self, cx: &mut Context) -> Vec<Block> {
        self.updates.clear();
        let void = self.requests.extract_if(.., |_, (_, sent)| matches!(sent, Sent::Update(_)));
        let void = void.map(|(id, (block, _))| (block, id)).inspect(|key| _ = self.by_block.remove(key));
        let void = void.map(|(block, _)| block).collect();
        for (&id, (block, sent)) in &mut self.requests {
            if let Sent::Claim(claim) = sent {
                *claim = Claim { pages: PageSet::NONE, from: None, is_reclaim: false };
            }
            sent.send(id, *block, cx);
        }
        void
    }
}
