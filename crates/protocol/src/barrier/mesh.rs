//! A mesh: the nodes of one team, which pass its barrier among themselves, with no log and no coordinator.
//!
//! They go through numbered *exchanges*, each a dissemination barrier (`stages`). A node *enters* one when all its members
//! have arrived, and *completes* it when it has heard that all nodes have entered, and has had the updates meant for it.
//!
//! Why it is safe. An entry is never taken back, so if one node completes an exchange, all do. A node *closes* the mesh by
//! naming an exchange that it has not entered, which none can then complete. Every node therefore lets its members
//! through the same meetings, and takes those that are left to the registry.
//!
//! A node may let its members go while another still lacks some updates. Nobody can tell, because no worker of that node
//! synchronises meanwhile: it is *sealed*. If some node has outsiders that are awake, it cannot be sealed, and then the
//! meeting takes a second exchange, which each node enters once it has its updates.

use super::stages::{Stage, stages};
use crate::context::Context;
use crate::types::call::Barrier;
use crate::wire::{Founding, MeshId, Message, News, ToCoordinator, ToMesh};
use crate::{NodeId, WorkerId};
use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// In exchange 0, which shows that every node has been told of the mesh.
    Greeting,
    /// It has yet to enter the exchange.
    Gathering,
    Arrived {
        is_sealed: bool,
    },
    /// In a meeting's second exchange.
    Confirming,
}

/// What a node has heard of one exchange.
#[derive(Default)]
struct Heard {
    /// The stage of each signal.
    signals: Vec<u8>,
    fences: BTreeSet<NodeId>,
    news: News,
}

pub(super) struct Mesh {
    id: MeshId,
    pub barrier: Barrier,
    pub nodes: Vec<NodeId>,
    pub members: Vec<WorkerId>,
    pub gathered: Vec<WorkerId>,
    stages: Vec<Stage>,
    phase: Phase,
    exchange: u64,
    /// The stage whose signals it has sent, and waits for.
    stage: usize,
    /// Of this exchange, and of the next. No node can be further ahead.
    heard: [Heard; 2],
    /// The first exchange that is known never to complete.
    end: u64,
    meetings: u64,
}

impl Mesh {
    pub fn new(Founding { id, barrier, nodes, members }: Founding, cx: &mut Context) -> Self {
        let machine_of = |&node: &NodeId| cx.job.machine_of_node(node);
        let machines: Vec<_> = nodes.chunk_by(|one, other| machine_of(one) == machine_of(other)).collect();
        let mut mesh = Self {
            id,
            barrier,
            stages: stages(&machines, cx.me, cx.job.limits.widest_stage),
            nodes,
            members,
            gathered: Vec::new(),
            phase: Phase::Greeting,
            exchange: 0,
            stage: 0,
            heard: Default::default(),
            end: u64::MAX,
            meetings: 0,
        };
        mesh.enter(Phase::Greeting, cx);
        mesh
    }

    /// Whether this node speaks for the mesh, and has the serial waiter of each meeting.
    pub fn is_first(&self, cx: &Context) -> bool {
        self.nodes[0] == cx.me
    }

    /// Whether all this node's members have come, and it has yet to [arrive](Self::arrive).
    pub fn is_full(&self) -> bool {
        self.phase == Phase::Gathering && self.gathered.len() == self.members.len() && !self.is_over()
    }

    pub fn is_sealed(&self) -> bool {
        self.phase == Phase::Arrived { is_sealed: true }
    }

    /// Enters an exchange, while the updates to these `borrowers`, which are nodes of the mesh, are still on their way.
    pub fn arrive(&mut self, borrowers: BTreeSet<NodeId>, has_outsiders: bool, cx: &mut Context) {
        let news = &mut self.heard[0].news;
        news.has_outsiders |= has_outsiders;
        for borrower in borrowers {
            news.updates.insert((cx.me, borrower));
            cx.send(borrower, Message::Mesh(self.id, ToMesh::Fence { exchange: self.exchange }));
        }
        self.enter(Phase::Arrived { is_sealed: !has_outsiders }, cx);
    }

    fn enter(&mut self, phase: Phase, cx: &mut Context) {
        (self.phase, self.stage) = (phase, 0);
        self.signal(cx);
    }

    fn signal(&self, cx: &mut Context) {
        for &node in self.stages.get(self.stage).into_iter().flat_map(|stage| &stage.targets) {
            let (exchange, stage, news) = (self.exchange, self.stage as u8, self.heard[0].news.clone());
            cx.send(node, Message::Mesh(self.id, ToMesh::Signal { exchange, stage, news }));
        }
    }

    pub fn handle_signal(&mut self, exchange: u64, stage: u8, mut news: News) {
        if let Some(heard) = self.heard_of(exchange) {
            heard.signals.push(stage);
            heard.news.updates.append(&mut news.updates);
            heard.news.has_outsiders |= news.has_outsiders;
        }
    }

    pub fn handle_fence(&mut self, exchange: u64, from: NodeId) {
        self.heard_of(exchange).map(|heard| heard.fences.insert(from));
    }

    fn heard_of(&mut self, exchange: u64) -> Option<&mut Heard> {
        self.heard.get_mut(usize::try_from(exchange.checked_sub(self.exchange)?).ok()?)
    }

    /// Goes as far as what has been heard allows. Gives the members, if they have passed the barrier.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Vec<WorkerId>> {
        while self.phase != Phase::Gathering && !self.is_over() && self.has_heard_all(cx) {
            self.heard.swap(0, 1);
            let news = std::mem::take(&mut self.heard[1]).news;
            let needs_confirming = news.has_outsiders && !news.updates.is_empty();
            planted::bug!(MeshIgnoresOutsiders => let needs_confirming = false);
            self.exchange += 1;
            match std::mem::replace(&mut self.phase, Phase::Gathering) {
                Phase::Greeting => {}
                Phase::Arrived { .. } if needs_confirming && self.is_over() => {}
                Phase::Arrived { .. } if needs_confirming => self.enter(Phase::Confirming, cx),
                _ => return Some(self.pass(cx)),
            }
        }
        None
    }

    /// Sends the signals that are due. A dropped owner's fence is not needed, since its loans have ended.
    fn has_heard_all(&mut self, cx: &mut Context) -> bool {
        while let Some(stage) = self.stages.get(self.stage) {
            let signals = self.heard[0].signals.iter().filter(|&&stage| usize::from(stage) == self.stage);
            if signals.count() < stage.sources {
                return false;
            }
            self.stage += 1;
            self.signal(cx);
        }
        planted::bug!(MeshOvertakesUpdates => return true);
        let Heard { news, fences, .. } = &self.heard[0];
        let is_awaited =
            |&(owner, borrower): &_| borrower == cx.me && !fences.contains(&owner) && cx.view.has(owner);
        !news.updates.iter().any(is_awaited)
    }

    fn pass(&mut self, cx: &mut Context) -> Vec<WorkerId> {
        self.meetings += 1;
        if self.is_first(cx) && self.meetings.is_multiple_of(cx.job.limits.barriers_per_round.into()) {
            cx.tell_coordinator(ToCoordinator::Stepped);
        }
        std::mem::take(&mut self.gathered)
    }

    /// Enters no further exchange, and completes none from `end` on. Tells whether that ends the mesh sooner than was known.
    pub fn close(&mut self, end: u64) -> bool {
        let has_entered = self.phase != Phase::Gathering;
        planted::bug!(MeshEntryTakenBack => let has_entered = self.phase == Phase::Greeting);
        let end = end.min(self.end).min(self.exchange + u64::from(has_entered));
        std::mem::replace(&mut self.end, end) > end
    }

    /// Whether no more members will pass here. Nobody waits for a greeting.
    pub fn is_over(&self) -> bool {
        self.end <= self.exchange || (self.end != u64::MAX && self.phase == Phase::Greeting)
    }

    /// Passes on the end, by the way that signals take. Gives the nodes that were told.
    pub fn announce_end(&self, cx: &mut Context) -> Vec<NodeId> {
        let targets: Vec<_> = self
            .stages
            .iter()
            .flat_map(|stage| &stage.targets)
            .copied()
            .filter(|&node| cx.view.has(node))
            .collect();
        for &node in &targets {
            cx.send(node, Message::Mesh(self.id, ToMesh::Closed { end: self.end }));
        }
        targets
    }

    /// Tells the coordinator how well the mesh has paid.
    pub fn report(&self, cx: &mut Context) {
        if self.is_first(cx) {
            cx.tell_coordinator(ToCoordinator::MeshClosed { barrier: self.barrier, meetings: self.meetings });
        }
    }
}
