//! The [meshes](super::mesh) that a node is part of.
//!
//! A mesh keeps no log, so it could not tell a team of a death. Only a job that ends with any of its workers has meshes. A
//! node whose members have all left may still be dropped, so they leave only once all that it has sent has been received.

use super::mesh::{Mesh, Passage, Wishes};
use crate::context::Context;
use crate::types::call::Barrier;
use crate::wire::{Founding, MeshId, Message, RequestId, ToMesh};
use crate::{NodeId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// What has become of some members' arrivals.
pub(crate) enum MeshEvent {
    Passed(Passage),
    /// They must go to the registry.
    Closed {
        waiting: Vec<WorkerId>,
    },
}

#[derive(Default)]
pub(crate) struct Meshes {
    meshes: BTreeMap<MeshId, Mesh>,
    by_member: BTreeMap<(WorkerId, Barrier), MeshId>,
    latest: Option<MeshId>,
    /// Messages that have overtaken the founding of their mesh.
    early: Vec<(NodeId, MeshId, ToMesh)>,
    /// The meshes that may be able to advance, and those of them whose end is to be announced.
    ready: BTreeSet<MeshId>,
    closing: BTreeSet<MeshId>,
    /// Those whose members have all come, each with the last request about pages at that time.
    full: BTreeMap<MeshId, RequestId>,
    quiesced: Option<MeshId>,
    /// The nodes that have yet to note an end, once for each time that they were told.
    unnoted: Vec<NodeId>,
    /// The workers that wait for that, or for the node to stop being quiesced.
    watchers: BTreeSet<WorkerId>,
}

impl Meshes {
    /// Joins a new mesh. It is closed at once unless it `is_whole`, with all of this node's members still running.
    pub fn found(&mut self, founding: Founding, is_whole: bool, cx: &mut Context) {
        let id = founding.id;
        self.by_member.extend(founding.members.iter().map(|&member| ((member, founding.barrier), id)));
        self.meshes.insert(id, Mesh::new(founding, cx));
        self.latest = Some(id);
        self.ready.insert(id);
        for (from, id, message) in std::mem::take(&mut self.early) {
            self.take_message(from, id, message, cx);
        }
        if !is_whole {
            self.close(id);
        }
    }

    pub fn handle_message(&mut self, from: NodeId, id: MeshId, message: ToMesh, cx: &mut Context) {
        if let ToMesh::Closed { .. } = message {
            cx.send(from, Message::Mesh(id, ToMesh::Noted));
        }
        self.take_message(from, id, message, cx);
    }

    fn take_message(&mut self, from: NodeId, id: MeshId, message: ToMesh, cx: &Context) {
        match (message, self.meshes.get_mut(&id)) {
            (ToMesh::Noted, _) => {
                self.unnoted.iter().position(|&node| node == from).map(|at| self.unnoted.swap_remove(at));
            }
            (message, None) if id.epoch == cx.view.epoch && Some(id) > self.latest => {
                self.early.push((from, id, message))
            }
            (_, None) => {}
            (ToMesh::Signal { exchange, stage, news }, Some(mesh)) => {
                mesh.handle_signal(exchange, stage, news)
            }
            (ToMesh::Stay { exchange, news }, Some(mesh)) => mesh.handle_stay(exchange, news),
            (ToMesh::Release { exchange, news, is_double }, Some(mesh)) => {
                mesh.handle_release(exchange, news, is_double)
            }
            (ToMesh::Marker { exchange }, Some(mesh)) => mesh.handle_marker(exchange, from),
            (ToMesh::Closed { end }, Some(_)) => self.close_at(id, end),
        }
        self.ready.insert(id);
    }

    /// Takes a worker's arrival, if it has a mesh for that barrier.
    pub fn gather(&mut self, worker: WorkerId, barrier: Barrier, wishes: Wishes) -> bool {
        let Some(&id) = self.by_member.get(&(worker, barrier)) else { return false };
        self.meshes.entry(id).and_modify(|mesh| mesh.gather(worker, wishes));
        self.ready.insert(id);
        true
    }

    pub fn handle_round_over(&mut self, id: MeshId) {
        self.meshes.entry(id).and_modify(Mesh::handle_round_over);
        self.ready.insert(id);
    }

    /// Enters an exchange for each mesh whose members have all come, once no node outside it lacks their updates.
    /// `updates` are those that have not been acknowledged, and `awake` counts the workers that could synchronise.
    pub fn arrive(&mut self, updates: &BTreeMap<RequestId, NodeId>, awake: usize, cx: &mut Context) {
        self.full.retain(|&id, &mut through| {
            let Some(mesh) = self.meshes.get_mut(&id).filter(|mesh| mesh.is_full()) else { return false };
            let borrowers: BTreeSet<_> = updates.range(..=through).map(|(_, &node)| node).collect();
            let must_wait = !borrowers.iter().all(|node| mesh.nodes.contains(node));
            planted::bug!(MeshForgetsOtherBorrowers => let must_wait = false);
            if !must_wait {
                mesh.arrive(borrowers, awake > mesh.members.len(), cx);
                self.quiesced = self.quiesced.or(mesh.is_quiesced().then_some(id));
                self.ready.insert(id);
            }
            must_wait
        });
    }

    pub fn wants_tick(&self) -> bool {
        self.meshes.values().any(Mesh::is_in_serial_phase)
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.meshes.values_mut().for_each(|mesh| mesh.handle_tick(cx));
    }

    /// The nodes of all its meshes.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.meshes.values().flat_map(|mesh| &mesh.nodes).copied()
    }

    pub fn is_quiesced(&self) -> bool {
        self.quiesced.is_some()
    }

    pub fn wants_to_arrive(&self) -> bool {
        !self.full.is_empty()
    }

    /// Whether there may be something to [poll](Self::poll), and so for the watchers to look at.
    pub fn is_stirred(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take_watchers(&mut self) -> BTreeSet<WorkerId> {
        std::mem::take(&mut self.watchers)
    }

    /// The next thing that follows from what the meshes have heard. `last` is the node's latest request about pages.
    pub fn poll(&mut self, last: RequestId, cx: &mut Context) -> Option<MeshEvent> {
        while let Some(id) = self.ready.pop_first() {
            let Some(mesh) = self.meshes.get_mut(&id) else { continue };
            let passed = mesh.advance(cx);
            self.quiesced.take_if(|&mut quiesced| quiesced == id && (!mesh.is_quiesced() || mesh.is_over()));
            if let Some(passage) = passed {
                self.ready.insert(id);
                return Some(MeshEvent::Passed(passage));
            }
            if self.closing.remove(&id) || mesh.is_over() {
                self.unnoted.extend(mesh.announce_end(cx));
            }
            if mesh.is_over() {
                return self.dissolve(id, cx);
            } else if mesh.is_full() {
                self.full.entry(id).or_insert(last);
            }
        }
        None
    }

    fn dissolve(&mut self, id: MeshId, cx: &mut Context) -> Option<MeshEvent> {
        let mesh = self.meshes.remove(&id)?;
        mesh.report(cx);
        mesh.members.iter().for_each(|&member| _ = self.by_member.remove(&(member, mesh.barrier)));
        Some(MeshEvent::Closed { waiting: mesh.gathered })
    }

    pub fn close(&mut self, id: MeshId) {
        self.close_at(id, u64::MAX);
    }

    fn close_at(&mut self, id: MeshId, end: u64) {
        if self.meshes.get_mut(&id).is_some_and(|mesh| mesh.close(end)) {
            self.closing.insert(id);
            self.ready.insert(id);
        }
    }

    fn of(&self, worker: WorkerId) -> impl Iterator<Item = MeshId> {
        let later = self.by_member.range((worker, Barrier::All)..);
        later.take_while(move |((member, _), _)| *member == worker).map(|(_, &id)| id)
    }

    /// Closes the meshes of a worker that is ending. Tells whether the other nodes need nothing more of this one for them.
    /// If they do, the worker becomes a watcher.
    pub fn release(&mut self, worker: WorkerId) -> bool {
        let meshes: Vec<_> = self.of(worker).collect();
        meshes.iter().for_each(|&id| self.close(id));
        planted::bug!(LeavesBeforeItsSignals => self.unnoted.clear());
        let is_free = meshes.is_empty() && self.unnoted.is_empty();
        self.watchers.extend((!is_free).then_some(worker));
        is_free
    }

    /// Tells whether a worker that is not at a barrier may run. If this node is quiesced, the worker becomes a watcher, and
    /// the mesh is closed, since some member may be waiting for that worker.
    pub fn may_run(&mut self, worker: WorkerId) -> bool {
        planted::bug!(QuiescenceIgnored => return true);
        self.watchers.extend(self.quiesced.map(|_| worker));
        self.quiesced.inspect(|&id| self.close(id)).is_none()
    }

    /// A new epoch has a new coordinator, which could not tell the old meshes of a stranger.
    pub fn enter(&mut self, cx: &Context) {
        self.early.clear();
        self.unnoted.retain(|&node| cx.view.has(node));
        self.meshes.values_mut().for_each(Mesh::forget_question);
        for id in Vec::from_iter(self.meshes.keys().copied()) {
            self.close(id);
            self.ready.insert(id);
        }
    }
}
