//! Which teams the coordinator gives a [mesh](super::mesh).
//!
//! A team that has met twice running at a barrier, the second time without a round, will probably go on so. POSIX lets any
//! thread come to any barrier, though. So whoever then arrives there by way of the registry has the mesh closed.

use crate::context::Context;
use crate::types::call::Barrier;
use crate::types::job::Mode;
use crate::wire::{Founding, FromCoordinator, MeshId, Message};
use crate::{NodeId, WorkerId};
use std::collections::BTreeMap;

/// Barriers whose last meetings are remembered. With more, their meshes are closed, and all are learned again.
const REMEMBERED_BARRIERS: usize = 4096;
/// A mesh that is closed after fewer meetings has cost more than it saved.
const PAYING_MEETINGS: u64 = 2;
/// The most meetings in a row that a team can be made to pass through the registry before it has a mesh.
const MOST_DOUBT: u32 = 64;

/// What the coordinator has seen of one barrier.
#[derive(Default)]
struct History {
    /// Who was at the last meeting, and at how many in a row before it that had no round.
    team: Vec<(NodeId, WorkerId)>,
    repeats: u32,
    /// How many such meetings go by before a mesh is founded.
    doubt: u32,
    /// The mesh that it may have, with one of its nodes.
    mesh: Option<(MeshId, NodeId)>,
}

impl History {
    fn close(&mut self, cx: &mut Context) {
        if let Some((id, node)) = self.mesh.take() {
            cx.send(node, Message::FromCoordinator(FromCoordinator::CloseMesh(id)));
        }
    }
}

#[derive(Default)]
pub(crate) struct Planner {
    histories: BTreeMap<Barrier, History>,
    founded: u64,
}

impl Planner {
    /// A worker has come to the registry for this barrier.
    pub fn handle_arrival(&mut self, barrier: Barrier, cx: &mut Context) {
        planted::bug!(MeshIgnoresStrangers => return);
        self.histories.get_mut(&barrier).into_iter().for_each(|history| history.close(cx));
    }

    pub fn handle_closed(&mut self, barrier: Barrier, meetings: u64) {
        if let Some(history) = self.histories.get_mut(&barrier) {
            history.repeats = 0;
            history.doubt =
                if meetings < PAYING_MEETINGS { (2 * history.doubt + 2).min(MOST_DOUBT) } else { 0 };
        }
    }

    /// A team is about to be let through. The meeting `is_plain` if it needed no round, and nobody else waits there.
    pub fn handle_meeting(
        &mut self,
        barrier: Barrier,
        mut team: Vec<(NodeId, WorkerId)>,
        is_plain: bool,
        cx: &mut Context,
    ) {
        team.sort_unstable();
        let is_whole = match barrier {
            Barrier::All => cx.job.mode != Mode::Threads,
            Barrier::At { count, .. } => team.len() == count as usize,
        };
        if cx.job.outlives_workers() || !is_whole || team.iter().all(|(node, _)| *node == team[0].0) {
            return;
        }
        if self.histories.len() >= REMEMBERED_BARRIERS {
            std::mem::take(&mut self.histories).into_values().for_each(|mut history| history.close(cx));
        }
        let history = self.histories.entry(barrier).or_default();
        let is_repeat = is_plain && history.team == team;
        history.repeats = if is_repeat { history.repeats.saturating_add(1) } else { 0 };
        history.team = team;
        if history.repeats > history.doubt {
            self.founded += 1;
            let id = MeshId { epoch: cx.view.epoch, number: self.founded };
            history.close(cx);
            history.mesh = Some((id, history.team[0].0));
            found(id, barrier, &history.team, cx);
        }
    }
}

fn found(id: MeshId, barrier: Barrier, team: &[(NodeId, WorkerId)], cx: &mut Context) {
    let shares = || team.chunk_by(|one, other| one.0 == other.0);
    let nodes: Vec<NodeId> = shares().map(|share| share[0].0).collect();
    for share in shares() {
        let members = share.iter().map(|&(_, member)| member).collect();
        let founding = Founding { id, barrier, nodes: nodes.clone(), members };
        cx.send(share[0].0, Message::FromCoordinator(FromCoordinator::FoundMesh(founding)));
    }
}
