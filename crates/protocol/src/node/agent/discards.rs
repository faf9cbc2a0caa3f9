//! Discards: pages become as new at every node, in two passes, and none of their bytes is sent.
//!
//! First every node *freezes* the pages. It forgets what it has of them, gives up those that it owns, and has its home
//! clear them. It answers with its time, once all that it had on its way has arrived. Then every node *thaws* them, and
//! keeps the latest of those times as their tombstone.
//!
//! Why it is safe. While pages are frozen at a node, it takes in no bytes for them, and neither borrows nor claims them. So
//! when all have answered, no node and no home has any, and only locks can still bring some. Each of those was stamped
//! before some node answered, so the tombstone refuses it. A worker must ask its node before it uses a thawed page, so its
//! writes are stamped later. Nobody uses the pages until the discard is over, so a new epoch may begin it again.

use crate::context::Context;
use crate::node::home::Home;
use crate::page::PageUser;
use crate::wire::{Discarding, Message, RequestId};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Page, PageMap};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A discard that one of this node's workers has begun.
struct Discard {
    pages: Vec<Range<Page>>,
    is_thawing: bool,
    /// The nodes that have yet to answer in this pass.
    unheard: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(super) struct Discards {
    begun: BTreeMap<WorkerId, Discard>,
    /// The freezes that this node has yet to answer, each with the last request that must be acknowledged first.
    unanswered: Vec<(NodeId, WorkerId, RequestId)>,
    /// The frozen pages that workers here had. A program that works in batches will soon want the same again, and they cost
    /// no bytes to fetch.
    used: BTreeMap<WorkerId, PageMap>,
}

impl Discards {
    pub fn is_under_way(&self, worker: WorkerId) -> bool {
        self.begun.contains_key(&worker)
    }

    pub fn expects(&self, from: NodeId, worker: WorkerId, message: &Discarding, cx: &Context) -> bool {
        let awaits = |is_thawing| {
            self.begun
                .get(&worker)
                .is_some_and(|it| it.is_thawing == is_thawing && it.unheard.contains(&from))
        };
        match message {
            Discarding::Freeze(_) => !cx.dead_bytes.is_frozen_for(worker),
            Discarding::Frozen(_) => awaits(false),
            Discarding::Thaw(_) => cx.dead_bytes.is_frozen_for(worker),
            Discarding::Thawed => awaits(true),
        }
    }

    /// Pages that no other node has ever had are cleared on the spot, and stay here.
    pub fn begin(&mut self, worker: WorkerId, dead: &[Range<Page>], pages: &mut PageUser, cx: &mut Context) {
        let others = pages.clear_private(dead, cx);
        if !others.is_empty() {
            self.ask_to_freeze(worker, others, cx);
        }
    }

    fn ask_to_freeze(&mut self, worker: WorkerId, pages: Vec<Range<Page>>, cx: &mut Context) {
        cx.broadcast(&Message::Discard(worker, Discarding::Freeze(pages.clone())));
        self.begun.insert(worker, Discard { pages, is_thawing: false, unheard: cx.view.nodes().collect() });
    }

    pub fn enter(&mut self, cx: &mut Context) {
        for (worker, discard) in std::mem::take(self).begun {
            self.ask_to_freeze(worker, discard.pages, cx);
        }
    }

    /// Takes a message about a worker's discard, and tells whether that is now over.
    pub fn handle_message(
        &mut self,
        (from, worker): (NodeId, WorkerId),
        message: Discarding,
        pages: &mut PageUser,
        home: &Home,
        cx: &mut Context,
    ) -> bool {
        match message {
            Discarding::Freeze(dead) => {
                let homed = home.known_within(&dead, cx);
                cx.dead_bytes.freeze(worker, &dead);
                self.used.insert(worker, pages.let_go(&dead, cx));
                pages.clear_at_home(&homed, cx);
                self.unanswered.push((from, worker, pages.in_flight.last()));
                self.answer_freezes(pages, cx);
                false
            }
            Discarding::Frozen(time) => {
                cx.time = cx.time.max(time);
                self.hear(from, worker, cx)
            }
            // Workers may have read ahead into the frozen pages, and must come for the node's time before they write them.
            Discarding::Thaw(time) => {
                cx.time = cx.time.max(time);
                pages.let_go(&cx.dead_bytes.thaw(worker, time), cx);
                pages.prefetch(&self.used.remove(&worker).unwrap_or_default(), cx);
                cx.send(from, Message::Discard(worker, Discarding::Thawed));
                false
            }
            Discarding::Thawed => self.hear(from, worker, cx),
        }
    }

    pub fn answer_freezes(&mut self, pages: &PageUser, cx: &mut Context) {
        let is_due = |&mut (.., last): &mut (_, _, RequestId)| {
            planted::bug!(FreezeAnsweredEarly => return true);
            pages.in_flight.are_done(last)
        };
        for (node, worker, _) in self.unanswered.extract_if(.., is_due) {
            cx.send(node, Message::Discard(worker, Discarding::Frozen(cx.time)));
        }
    }

    /// Notes a node's answer, and tells whether the discard is over.
    fn hear(&mut self, from: NodeId, worker: WorkerId, cx: &mut Context) -> bool {
        let discard = self.begun.get_mut(&worker).expect("only a discard is answered");
        discard.unheard.remove(&from);
        if !discard.unheard.is_empty() {
            return false;
        }
        if discard.is_thawing {
            self.begun.remove(&worker);
            return true;
        }
        (discard.is_thawing, discard.unheard) = (true, cx.view.nodes().collect());
        cx.broadcast(&Message::Discard(worker, Discarding::Thaw(cx.time)));
        false
    }
}
