//! Bytes that a worker has [handed over but not saved](crate::worker), as every node knows them.
//!
//! Why it is safe. The hand-over waits until every node has noted the bytes, and a node names their pages in its next answer
//! to each of its workers. So whoever learns of the hand-over asks before it uses them. Their worker takes them off the list
//! only once they are saved and published. Its end takes them off too, and that is made known only after a round, which
//! publishes whatever it had saved.

use crate::context::Context;
use crate::types::byte_set::HeldBytes;
use crate::types::call::Handed;
use crate::wire::{HoldingBack, Message};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Address, Page, Stamp};
use std::collections::BTreeMap;
use std::ops::Range;

type Bytes = BTreeMap<Page, HeldBytes>;

/// What one of this node's workers holds back.
#[derive(Default)]
struct Own {
    bytes: Bytes,
    /// Each node, once for every message that it has yet to note. A new epoch's may still be on its way at the next change.
    unheard: Vec<NodeId>,
}

impl Own {
    fn await_notes(&mut self, from: impl IntoIterator<Item = NodeId>) {
        self.unheard.extend(from);
    }

    fn hear(&mut self, from: NodeId) {
        self.unheard
            .iter()
            .position(|&node| node == from)
            .inspect(|&index| _ = self.unheard.swap_remove(index));
    }
}

#[derive(Default)]
pub(super) struct HeldBack {
    known: BTreeMap<WorkerId, Bytes>,
    own: BTreeMap<WorkerId, Own>,
}

impl HeldBack {
    /// Tells every node of a change by one of this node's workers.
    pub fn announce(&mut self, worker: WorkerId, pages: Vec<(Page, HeldBytes)>, cx: &mut Context) {
        let own = self.own.entry(worker).or_default();
        apply(&mut own.bytes, pages.clone());
        own.await_notes(cx.view.nodes());
        // Whoever hears of these bytes and stores over them must stamp that later.
        cx.time =
            pages.iter().flat_map(|(_, held)| &held.written).fold(cx.time, |time, it| time.max(it.latest()));
        cx.broadcast(&Message::HeldBack(worker, HoldingBack::Changed(pages)));
    }

    pub fn is_announced(&self, worker: WorkerId) -> bool {
        self.own.get(&worker).is_none_or(|own| own.unheard.is_empty())
    }

    /// The last change may have been dropped, and a node may have joined.
    pub fn enter(&mut self, cx: &mut Context) {
        for (&worker, own) in &mut self.own {
            own.unheard = cx.view.nodes().collect();
            cx.broadcast(&Message::HeldBack(worker, HoldingBack::All(Vec::from_iter(own.bytes.clone()))));
        }
    }

    /// Takes a message, and gives the pages of which this node's other workers must now be told.
    pub fn handle_message(
        &mut self,
        (from, worker): (NodeId, WorkerId),
        message: HoldingBack,
        has_retired: bool,
        cx: &mut Context,
    ) -> Vec<Page> {
        let pages = match message {
            HoldingBack::Changed(pages) => pages,
            HoldingBack::All(pages) => {
                self.known.remove(&worker);
                pages
            }
            HoldingBack::Noted => {
                self.own.entry(worker).and_modify(|own| own.hear(from));
                self.own.retain(|_, own| !(own.bytes.is_empty() && own.unheard.is_empty()));
                return Vec::new();
            }
        };
        cx.send(from, Message::HeldBack(worker, HoldingBack::Noted));
        if has_retired {
            return Vec::new();
        }
        let news = pages.iter().filter(|(_, held)| !held.set.is_empty()).map(|&(page, _)| page).collect();
        apply(self.known.entry(worker).or_default(), pages);
        self.known.retain(|_, bytes| !bytes.is_empty());
        news
    }

    /// A worker has left or died. Tells whether it had held anything back.
    pub fn forget(&mut self, worker: WorkerId) -> bool {
        self.own.remove(&worker);
        self.known.remove(&worker).is_some()
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.known.values().flat_map(Bytes::keys).copied()
    }

    /// What others than `worker` hold back of a page.
    pub fn from(&self, worker: WorkerId, page: Page) -> impl Iterator<Item = &HeldBytes> {
        self.known
            .iter()
            .filter(move |&(&holder, _)| holder != worker)
            .filter_map(move |(_, it)| it.get(&page))
    }

    /// What others than `worker` hold back of an aligned word.
    pub fn handed(&self, worker: WorkerId, word: Address) -> Handed {
        let mut bytes = [None; Handed::BYTES];
        for held in self.from(worker, word.page()) {
            let values = held.values();
            for (byte, at) in
                bytes.iter_mut().zip(word.offset()..).filter(|&(_, at)| held.set.meets(at..at + 1))
            {
                match (*byte, values.as_ref().map(|values| values[at])) {
                    (None, Some(value)) => *byte = Some(value),
                    _ => return Handed::Untold,
                }
            }
        }
        Handed::of(bytes)
    }

    /// Whether `worker` may use these bytes, which lie within a page, and have been overwritten at the time `since`.
    pub fn allows(&self, worker: WorkerId, range: &Range<Address>, since: Stamp) -> bool {
        planted::bug!(HeldBackBytesRead => return true);
        let offsets = range.start.offset()..range.start.offset() + (range.end.0 - range.start.0) as usize;
        !self.from(worker, range.start.page()).any(|held| held.meets(offsets.clone(), since))
    }
}

fn apply(all: &mut Bytes, changes: Vec<(Page, HeldBytes)>) {
    for (page, bytes) in changes {
        if bytes.set.is_empty() {
            all.remove(&page)
        } else {
            all.insert(page, bytes)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_needs_an_answer_of_its_own() {
        let mut own = Own::default();
        own.await_notes([NodeId(0), NodeId(1)]);
        own.hear(NodeId(0));
        own.await_notes([NodeId(0), NodeId(1)]);
        [0, 1].into_iter().for_each(|node| own.hear(NodeId(node)));
        assert_eq!(own.unheard, [NodeId(1)]);
    }
}
