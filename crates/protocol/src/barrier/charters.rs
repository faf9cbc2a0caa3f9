//! Which teams may meet as [circles](crate::node::agent).
//!
//! Why it is safe. A circle is proposed with a round that begins after its members' last arrival, and chartered
//! only if every node was quiet in that round, and so has pledged to end it before its next lock call.

use crate::context::Context;
use crate::registry::CircleId;
use crate::types::call::Barrier;
use crate::wire::{Charter, Seat};
use crate::{NodeId, WorkerId};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// The nodes of a circle's members. Each sends every arrival to all the others.
const MOST_NODES: usize = 4;
const MOST_MEMBERS: usize = 32;
/// The nodes of a job that has circles. Each asks every circle before its first lock call.
const MOST_JOB_NODES: usize = 64;

/// Whether a barrier's workers could ever be a circle. With `--data`, a publication waits for the disks.
pub(crate) fn may_form_circle(barrier: Barrier, cx: &Context) -> bool {
    let small = match barrier {
        Barrier::All => cx.view.members.len() <= MOST_NODES,
        Barrier::At { count, .. } => {
            count as usize <= MOST_MEMBERS && cx.view.members.len() <= MOST_JOB_NODES
        }
    };
    small && cx.log_writer.is_none()
}

/// The waiters that would like to be in a circle.
#[derive(Default)]
pub(crate) struct Wishes {
    seats: FxHashMap<WorkerId, (Barrier, Seat)>,
    proposed: u64,
}

impl Wishes {
    pub fn add(&mut self, barrier: Barrier, seat: Seat) {
        self.seats.insert(seat.worker, (barrier, seat));
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.seats.remove(&worker);
    }

    /// A charter for the `count` workers that have just filled a barrier, if they all wish for one.
    pub fn propose(&mut self, barrier: Barrier, count: usize, cx: &Context) -> Option<Charter> {
        let wishes = self.seats.extract_if(|_, (wished, _)| *wished == barrier);
        let mut seats: Vec<Seat> = wishes.map(|(_, (_, seat))| seat).collect();
        seats.sort_unstable_by_key(|seat| seat.worker);
        let nodes: BTreeSet<NodeId> = seats.iter().map(|seat| seat.node).collect();
        if seats.len() != count || count > MOST_MEMBERS || nodes.len() > MOST_NODES {
            return None;
        }
        let nodes = with_witnesses(nodes.into_iter().collect(), cx)?;
        self.proposed += 1;
        Some(Charter { id: CircleId(cx.view.epoch, self.proposed), barrier, seats, nodes })
    }
}

/// Adds the next nodes of other machines, until there are as many machines as a page has copies.
fn with_witnesses(mut nodes: Vec<NodeId>, cx: &Context) -> Option<Vec<NodeId>> {
    let machine = |node| cx.job.machine_of(cx.job.slot_of(node));
    let mut machines: BTreeSet<_> = nodes.iter().copied().map(machine).collect();
    let mut others: Vec<NodeId> = cx.view.nodes().collect();
    let first = others.iter().position(|node| Some(node) == nodes.first())?;
    others.rotate_left(first);
    let mut others = others.into_iter();
    while machines.len() < usize::from(cx.job.copies) {
        nodes.push(others.find(|&node| machines.insert(machine(node)))?);
    }
    Some(nodes)
}
