//! How the members of a large job learn that all have reported in a new epoch, without a message from each to each.
//!
//! A member announces the epoch only to those to whom it sends something, and reports only to them and to the coordinator. It tells the
//! coordinator who those are. Once all have done so, the coordinator tells each member how many have had nothing to say to it.
//!
//! Why it is safe. A report proves that all which its sender had sent before has been handled. One by proxy stands for a member that has
//! sent nothing in this epoch, and of whose earlier messages all are acknowledged. The tombstones and the Lamport time come by the coordinator.

use super::Context;
use crate::wire::Message;
use crate::{NodeId, ShardId};
use lockclock_memory::{Page, Stamp};
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::Range;

#[derive(Default)]
pub(crate) struct RollCall {
    /// The members to which this node has yet to announce the epoch. In a small job there are none.
    unannounced: FxHashSet<NodeId>,
    /// Those that may have yet to get a message of the last epoch.
    pub unacknowledged: Vec<NodeId>,
    /// At the coordinator: how many members have said whom they have told, and how many have told each.
    answers: usize,
    told: FxHashMap<NodeId, usize>,
}

impl Context {
    /// With `--data` a report waits for the disk, and what must come before it may do so too.
    fn has_roll_call(&self) -> bool {
        self.view.members.len() > self.job.limits.acquainted_nodes && self.log_writer.is_none()
    }

    /// To be called before anything is sent in a new epoch.
    pub fn announce_epoch(&mut self) {
        let mut told = std::mem::take(&mut self.roll_call).unacknowledged;
        if !self.has_roll_call() {
            return self.broadcast(&Message::Entered(self.view.epoch));
        }
        told.extend(self.outbox.iter().map(|it| it.0));
        self.roll_call.unannounced = self.view.nodes().filter(|&it| it != self.me).collect();
        told.into_iter().for_each(|node| self.announce_epoch_to(node));
    }

    pub(super) fn announce_epoch_to(&mut self, node: NodeId) {
        if !self.roll_call.unannounced.is_empty() && self.roll_call.unannounced.remove(&node) {
            self.outbox.push((node, Message::Entered(self.view.epoch)));
        }
    }

    /// Sends this node's report, once it has sent all that it carries over.
    pub fn report(&mut self, report: &Message) {
        if !self.has_roll_call() {
            return self.broadcast_once_synced(report);
        }
        let coordinator = self.view.primary(ShardId::REGISTRY);
        let is_told = |node: &NodeId| *node == coordinator || !self.roll_call.unannounced.contains(node);
        let told = Vec::from_iter(self.view.nodes().filter(is_told));
        planted::bug!(ReportOnlyByProxy => let told = vec![coordinator]);
        told.iter().for_each(|&node| self.send(node, report.clone()));
        self.send(coordinator, Message::ReportedTo(told));
    }

    /// Takes those of a report.
    pub fn learn_tombstones(&mut self, tombstones: Vec<(Range<Page>, Stamp)>) {
        planted::bug!(JoinerLacksTombstones => let tombstones = Vec::new());
        self.time = tombstones.iter().fold(self.time, |latest, &(_, time)| latest.max(time));
        self.dead_bytes.learn(tombstones);
    }

    /// At the coordinator, which has had that member's report.
    pub fn handle_reported_to(&mut self, told: Vec<NodeId>) {
        told.into_iter().for_each(|node| *self.roll_call.told.entry(node).or_default() += 1);
        self.roll_call.answers += 1;
        if self.roll_call.answers != self.view.members.len() {
            return;
        }
        let (told, tombstones) = (std::mem::take(&mut self.roll_call.told), self.dead_bytes.tombstones());
        for node in Vec::from_iter(self.view.nodes()) {
            let members = self.view.members.len().saturating_sub(told.get(&node).copied().unwrap_or(0));
            if members > 0 {
                self.send(node, Message::ReportedByProxy { members, tombstones: tombstones.clone() });
            }
        }
    }
}
