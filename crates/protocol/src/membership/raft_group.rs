//! Raft, which puts view changes in one order, and does nothing else.
//!
//! A process that starts again votes only after it has copied the log as a learner. The log is never cut: a failure
//! adds a few hundred bytes to it.

use super::configuration::{Configuration, ViewChange, first_voters};
use super::control_message::{CONTROL_MESSAGE_BYTES, ControlMessage};
use super::step::Step;
use crate::NodeId;
use crate::consensus::{self, Raft};
use crate::types::job::Job;
use protobuf::Message as _;
use raft::StateRole;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType};
use tracing::debug;

/// Something that the leader puts to the vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proposal {
    ViewChange(ViewChange),
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
}

/// A node that is copying the log in order to vote.
#[derive(Clone, Copy, Debug)]
pub struct Learner {
    pub node: NodeId,
    pub caught_up: bool,
}

pub struct RaftGroup {
    me: NodeId,
    raft: Raft,
    /// How many view changes have been applied from the log. The configuration may have learned more from other
    /// nodes.
    view_changes: usize,
    voters: Vec<NodeId>,
}

impl RaftGroup {
    pub fn new(me: NodeId, job: &Job) -> Self {
        let voters = first_voters(job);
        let mut raft =
            consensus::start(raft_id(me), voters.iter().copied().map(raft_id), CONTROL_MESSAGE_BYTES);
        if voters[0] == me {
            raft.campaign().expect("a voter may stand");
        }
        Self { me, raft, view_changes: 0, voters }
    }

    pub fn leader(&self) -> Option<NodeId> {
        (self.raft.raft.leader_id != raft::INVALID_ID).then(|| node_id(self.raft.raft.leader_id))
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Whether this node leads, and `configuration` is exactly what its log says. Only then does it propose, so
    /// a proposal that passes is applied to the very configuration that it was made for.
    pub fn may_propose(&self, configuration: &Configuration) -> bool {
        let log = &self.raft.raft.raft_log;
        self.leads()
            && log.applied == log.last_index()
            && self.view_changes == configuration.view_changes().len()
    }

    pub fn learner(&self) -> Option<Learner> {
        let raft = &self.raft.raft;
        let id = *raft.prs().conf().learners().iter().min()?;
        Some(Learner { node: node_id(id), caught_up: raft.prs().get(id)?.matched >= raft.raft_log.committed })
    }

    pub fn propose(&mut self, proposal: &Proposal) {
        debug!(?proposal, "proposing, as the leader");
        let mut change = |change_type, node| {
            let change = ConfChange { change_type, node_id: raft_id(node), ..ConfChange::default() };
            self.raft.propose_conf_change(Vec::new(), change)
        };
        let proposed = match *proposal {
            Proposal::AddLearner(node) => change(ConfChangeType::AddLearnerNode, node),
            Proposal::Promote(node) => change(ConfChangeType::AddNode, node),
            Proposal::Remove(node) => change(ConfChangeType::RemoveNode, node),
            Proposal::ViewChange(ref view_change) => self.raft.propose(Vec::new(), view_change.encode()),
        };
        proposed.expect("a leader may propose");
    }

    pub fn handle_tick(&mut self) {
        let turn = self.voters.iter().position(|&voter| voter == self.me).unwrap_or_default();
        consensus::tick(&mut self.raft, turn);
    }

    pub fn handle_message(&mut self, bytes: &[u8]) {
        consensus::handle_message(&mut self.raft, bytes);
    }

    /// Sends what Raft has to say, and adds what it has committed to the configuration.
    pub fn drive(&mut self, step: &mut Step) {
        let from = self.me;
        while let Some(committed) = consensus::poll(&mut self.raft, |to, message| {
            step.send(node_id(to), ControlMessage::Raft { from, to: node_id(to), message })
        }) {
            for view_change in committed.iter().filter_map(|entry| self.apply(entry)).collect::<Vec<_>>() {
                step.configuration.learn(self.view_changes, view_change);
                self.view_changes += 1;
            }
            // A voter can be elected while its own removal is in the log. Raft would then let it lead for ever.
            if self.leads() && !self.voters.contains(&self.me) {
                self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
            }
        }
    }

    fn apply(&mut self, entry: &Entry) -> Option<ViewChange> {
        if entry.entry_type == EntryType::EntryNormal {
            let is_view_change = !entry.data.is_empty();
            return is_view_change.then(|| postcard::from_bytes(&entry.data).expect("a leader encoded it"));
        }
        let change = ConfChange::parse_from_bytes(&entry.data).expect("a leader encoded it");
        let state = self.raft.apply_conf_change(&change).expect("some voter always remains");
        let mut voters: Vec<NodeId> = state.voters.into_iter().map(node_id).collect();
        voters.sort_unstable();
        (voters != self.voters).then(|| {
            self.voters.clone_from(&voters);
            ViewChange::Voters(voters)
        })
    }
}

/// Raft keeps 0 for "nobody".
fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn node_id(raft_id: u64) -> NodeId {
    NodeId((raft_id - 1) as u32)
}
