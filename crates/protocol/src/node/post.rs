//! Carries mail between workers.
//!
//! Why it is safe. Mail changes no state that a failure could make wrong, so it holds in any epoch, and links neither
//! lose, repeat nor reorder it while both nodes live. Each node remembers whom its workers have had mail with. When
//! either of such a pair ends, or its node leaves the view, the other is told [`Mail::Gone`]. So nobody waits for ever.

use crate::context::{Context, Event};
use crate::wire::request::Reply;
use crate::wire::{Mail, Message, Peer};
use crate::{NodeId, WorkerId};
use std::collections::BTreeMap;

/// How far one of this node's workers has come.
#[derive(Clone, Copy)]
pub(crate) enum Presence {
    /// Its creator can hear of it before its own node does.
    Expected,
    Running,
    Ended,
}

#[derive(Default)]
pub(crate) struct Post {
    /// For a worker of this node and another that it has had mail with, the other's node.
    contacts: BTreeMap<(WorkerId, WorkerId), NodeId>,
    /// Mail for workers that are [`Presence::Expected`]. Each sender soon waits for a response, which keeps this short.
    early: Vec<(Peer, WorkerId, Mail)>,
}

impl Post {
    /// Takes mail from one of this node's workers.
    pub fn send(&mut self, from: WorkerId, to: Peer, mail: Mail, cx: &mut Context) {
        if !cx.view.has(to.node) {
            return deliver(to, from, Mail::Gone, cx);
        }
        self.contacts.insert((from, to.worker), to.node);
        cx.send(to.node, Message::Mail { from, to: to.worker, mail });
    }

    /// Takes mail for one of this node's workers.
    pub fn receive(&mut self, from: Peer, to: WorkerId, mail: Mail, presence: Presence, cx: &mut Context) {
        match (presence, mail) {
            (Presence::Expected, mail) => self.early.push((from, to, mail)),
            (_, Mail::Gone) => {
                if self.contacts.remove(&(to, from.worker)).is_some() {
                    deliver(from, to, Mail::Gone, cx);
                }
            }
            (Presence::Running, mail) => {
                self.contacts.insert((to, from.worker), from.node);
                deliver(from, to, mail, cx);
            }
            (Presence::Ended, _) => {
                cx.send(from.node, Message::Mail { from: to, to: from.worker, mail: Mail::Gone })
            }
        }
    }

    /// Tries the early mail again, since workers may have started.
    pub fn handle_facts(&mut self, presence: impl Fn(WorkerId) -> Presence, cx: &mut Context) {
        for (from, to, mail) in std::mem::take(&mut self.early) {
            self.receive(from, to, mail, presence(to), cx);
        }
    }

    pub fn handle_exit(&mut self, worker: WorkerId, cx: &mut Context) {
        let its = (worker, WorkerId(0))..=(worker, WorkerId(u32::MAX));
        for ((from, to), node) in self.contacts.extract_if(its, |_, _| true) {
            cx.send(node, Message::Mail { from, to, mail: Mail::Gone });
        }
    }

    /// In a new epoch, tells of the workers that went with their nodes.
    pub fn enter(&mut self, cx: &mut Context) {
        self.early.retain(|(from, ..)| cx.view.has(from.node));
        let lost: Vec<_> = self.contacts.extract_if(.., |_, node| !cx.view.has(*node)).collect();
        for ((own, worker), node) in lost {
            deliver(Peer { worker, node }, own, Mail::Gone, cx);
        }
    }
}

fn deliver(from: Peer, worker: WorkerId, mail: Mail, cx: &mut Context) {
    cx.emit(Event::Reply { worker, reply: Reply::Mail(from, mail) });
}
