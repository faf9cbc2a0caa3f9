//! The roll call, by which a node learns that it has all that the members carry over into an epoch.
//!
//! Most nodes have nothing for most others. So each ends its report only to its *addressees*, and names those to the registry's
//! primary. When all have answered, that tells each node how many reports to expect. This takes two messages for each node,
//! besides those that travel with the reports themselves.
//!
//! Why it is safe. A member answers only once it is in the epoch. Its addressees are all to whom it has sent anything on entering,
//! and all to whom a message that holds in any epoch may still be on its way. So with the last report that a node expects, it
//! knows as much as if every member had sent one.
//!
//! While some nodes are suspended, the same is first done without them.

use crate::context::Context;
use crate::wire::{Attendance, Message, Roll};
use crate::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// What is known of the members of one [`Attendance`].
#[derive(Default)]
struct Count {
    /// How many have ended their reports to this node, and how many will.
    reported: u32,
    expected: Option<u32>,
    /// At the registry's primary: how many have answered, and how many of those have addressed each node.
    answered: usize,
    reports: BTreeMap<NodeId, u32>,
}

#[derive(Default)]
pub(crate) struct RollCall {
    reported: BTreeSet<NodeId>,
    answered: BTreeSet<NodeId>,
    counts: [Count; 2],
}

/// Those that a member counts for, the fullest first.
fn attendances(node: NodeId, cx: &Context) -> &'static [Attendance] {
    if cx.view.is_suspended(node) {
        &[Attendance::Full]
    } else {
        &[Attendance::Full, Attendance::Unsuspended]
    }
}

impl RollCall {
    /// Ends this node's reports, and answers. It has so many of the registry's `facts`.
    pub fn answer(facts: u32, cx: &mut Context) -> Self {
        let addressees = cx.addressees();
        addressees.iter().for_each(|&node| cx.send_once_synced(node, Message::Roll(Roll::Reported)));
        let answer = Roll::Present { facts, addressees, tombstones: cx.dead_bytes.tombstones() };
        cx.send_once_synced(cx.view.primary(ShardId::REGISTRY), Message::Roll(answer));
        Self::default()
    }

    /// A member reports once, and answers once.
    pub fn expects(&self, from: NodeId, message: &Roll) -> bool {
        match message {
            Roll::Reported => !self.reported.contains(&from),
            Roll::Present { .. } => !self.answered.contains(&from),
            Roll::Called { .. } => true,
        }
    }

    /// Gives the members that are now known to be in the epoch, and to have said all that they carry over.
    pub fn handle(&mut self, from: NodeId, message: Roll, cx: &mut Context) -> Option<Attendance> {
        match message {
            Roll::Reported => {
                self.reported.insert(from);
                attendances(from, cx).iter().for_each(|&it| self.counts[it as usize].reported += 1);
            }
            Roll::Present { addressees, tombstones, .. } => {
                cx.learn_tombstones(tombstones);
                self.handle_answer(from, &addressees, cx);
            }
            Roll::Called { attendance, reports, tombstones } => {
                cx.learn_tombstones(tombstones);
                self.counts[attendance as usize].expected = Some(reports);
            }
        }
        [Attendance::Full, Attendance::Unsuspended].into_iter().find(|&attendance| {
            let Count { reported, expected, .. } = &mut self.counts[attendance as usize];
            expected.take_if(|expected| reported >= expected).is_some()
        })
    }

    fn handle_answer(&mut self, from: NodeId, addressees: &[NodeId], cx: &mut Context) {
        self.answered.insert(from);
        for &attendance in attendances(from, cx) {
            let count = &mut self.counts[attendance as usize];
            count.answered += 1;
            addressees.iter().for_each(|&node| *count.reports.entry(node).or_default() += 1);
            let excused =
                if attendance == Attendance::Full { &[][..] } else { &cx.view.reordering.suspended };
            if count.answered + excused.len() < cx.view.members.len() {
                continue;
            }
            let tombstones = cx.dead_bytes.tombstones();
            for node in Vec::from_iter(cx.view.nodes().filter(|node| !excused.contains(node))) {
                let (reports, tombstones) =
                    (count.reports.get(&node).copied().unwrap_or(0), tombstones.clone());
                cx.send(node, Message::Roll(Roll::Called { attendance, reports, tombstones }));
            }
            return;
        }
    }
}
