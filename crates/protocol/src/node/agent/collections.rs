//! Collections: a worker has every node publish for all its workers, since [counting sections](crate::worker) have not.
//!
//! Why it is safe. A node begins its publication after the request has come, and so after every section that the asker has seen.
//! It answers when that is complete. Asking again does no harm, so a new epoch begins each collection anew.

use super::Agent;
use super::client::{Publication, Sequel};
use crate::context::Context;
use crate::page::Occasion;
use crate::wire::request::{Within, WriteBack};
use crate::wire::{Collecting, Message};
use crate::{NodeId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Collections {
    /// For each worker here that has asked, the nodes that have yet to answer.
    unheard: BTreeMap<WorkerId, BTreeSet<NodeId>>,
    /// Those who wait for this node's publication.
    askers: Vec<(NodeId, WorkerId)>,
}

impl Collections {
    pub fn begin(&mut self, worker: WorkerId, cx: &mut Context) {
        cx.broadcast(&Message::Collect(worker, Collecting::Publish));
        self.unheard.insert(worker, cx.view.nodes().collect());
    }

    pub fn is_under_way(&self, worker: WorkerId) -> bool {
        self.unheard.contains_key(&worker)
    }

    pub fn expects(&self, from: NodeId, worker: WorkerId, message: Collecting) -> bool {
        message == Collecting::Publish || self.unheard.get(&worker).is_some_and(|it| it.contains(&from))
    }

    pub fn enter(&mut self, cx: &mut Context) {
        std::mem::take(self).unheard.into_keys().for_each(|worker| self.begin(worker, cx));
    }
}

impl Agent {
    pub(super) fn handle_collect(
        &mut self,
        from: NodeId,
        worker: WorkerId,
        message: Collecting,
        cx: &mut Context,
    ) {
        if message == Collecting::Publish {
            let (occasion, write_back, within) = (Occasion::Other, WriteBack::Nothing, Within::Anywhere);
            planted::bug!(CollectionFindsNothing => let within = Within::NOWHERE);
            let publication = Publication { occasion, write_back, within, sequel: Sequel::Answer };
            self.begin_publication(WorkerId::COLLECTOR, &publication, cx);
            return self.collections.askers.push((from, worker));
        }
        let unheard = self.collections.unheard.get_mut(&worker).expect("only a collection is answered");
        unheard.remove(&from);
        if unheard.is_empty() {
            self.collections.unheard.remove(&worker);
            // The worker may have died meanwhile.
            if self.clients.get(worker).is_some() {
                self.advance(worker, cx);
            }
        }
    }

    pub(super) fn answer_collections(&mut self, cx: &mut Context) {
        if !self.collections.askers.is_empty() && self.pages.advance_publication(WorkerId::COLLECTOR, cx) {
            for (node, worker) in self.collections.askers.drain(..) {
                cx.send(node, Message::Collect(worker, Collecting::Published));
            }
        }
    }
}
