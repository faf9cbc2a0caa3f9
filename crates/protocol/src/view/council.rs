//! Raft, which puts decrees in one order, and does nothing else.
//!
//! Its log is in memory. That is safe because a process that starts again is another node, with another
//! id, and votes only after it has copied the log as a learner. The log is never cut: a failure adds a
//! few hundred bytes to it.

use super::note::{NOTE_BYTES, Note, Outbox};
use super::roster::{Decree, Roster, first_voters};
use crate::NodeId;
use crate::job::Job;
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message};
use raft::storage::MemStorage;
use raft::{Config, RawNode, StateRole};

/// Ticks without a leader after which the first voter stands. Each further voter waits one more: fixed
/// turns instead of random ones, so that a run can be replayed.
const ELECTION_TICKS: usize = 6;
const ELECTION_TURNS: usize = 8;

/// Something that the leader puts to the vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Motion {
    Decree(Decree),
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

pub struct Council {
    me: NodeId,
    raft: RawNode<MemStorage>,
    /// The decrees applied from the log. The roster may have more, by hearsay.
    decrees: usize,
    voters: Vec<NodeId>,
}

impl Council {
    pub fn new(me: NodeId, job: &Job) -> Self {
        let config = Config {
            id: raft_id(me),
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS,
            max_election_tick: ELECTION_TICKS + ELECTION_TURNS,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: NOTE_BYTES as u64,
            max_inflight_msgs: 16,
            ..Config::default()
        };
        let voters = first_voters(job);
        let log = MemStorage::new_with_conf_state((voters.iter().copied().map(raft_id), []));
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = RawNode::new(&config, log, &silence).expect("the configuration is valid");
        if voters[0] == me {
            raft.campaign().expect("a voter may stand");
        }
        Self { me, raft, decrees: 0, voters }
    }

    pub fn leader(&self) -> Option<NodeId> {
        (self.raft.raft.leader_id != raft::INVALID_ID).then(|| node_id(self.raft.raft.leader_id))
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Whether this node leads, and `roster` is exactly what its log says. Only then does it propose, so
    /// a motion that passes is applied to the very roster that it was made for.
    pub fn may_propose(&self, roster: &Roster) -> bool {
        let log = &self.raft.raft.raft_log;
        self.leads() && log.applied == log.last_index() && self.decrees == roster.decrees().len()
    }

    pub fn learner(&self) -> Option<Learner> {
        let raft = &self.raft.raft;
        let id = *raft.prs().conf().learners().iter().min()?;
        Some(Learner { node: node_id(id), caught_up: raft.prs().get(id)?.matched >= raft.raft_log.committed })
    }

    pub fn propose(&mut self, motion: &Motion) {
        let mut change = |change_type, node| {
            let change = ConfChange { change_type, node_id: raft_id(node), ..ConfChange::default() };
            self.raft.propose_conf_change(Vec::new(), change)
        };
        let proposed = match *motion {
            Motion::AddLearner(node) => change(ConfChangeType::AddLearnerNode, node),
            Motion::Promote(node) => change(ConfChangeType::AddNode, node),
            Motion::Remove(node) => change(ConfChangeType::RemoveNode, node),
            Motion::Decree(ref decree) => self.raft.propose(Vec::new(), decree.encode()),
        };
        proposed.expect("a leader may propose");
    }

    pub fn handle_tick(&mut self) {
        let turn = self.voters.iter().position(|&voter| voter == self.me).unwrap_or_default();
        self.raft.raft.set_randomized_election_timeout(ELECTION_TICKS + turn);
        self.raft.tick();
    }

    pub fn handle_message(&mut self, bytes: &[u8]) {
        if let Ok(message) = Message::parse_from_bytes(bytes) {
            // Raft refuses answers from nodes that it has removed, and nothing follows from that.
            self.raft.step(message).ok();
        }
    }

    /// Sends what Raft has to say, and adds what it has committed to `roster`.
    pub fn drive(&mut self, roster: &mut Roster, outbox: &mut Outbox) {
        while self.raft.has_ready() {
            let mut ready = self.raft.ready();
            let mut messages = ready.take_messages();
            messages.extend(ready.take_persisted_messages());
            let mut log = self.raft.store().wl();
            log.append(ready.entries()).expect("memory takes any entry");
            if let Some(state) = ready.hs() {
                log.set_hardstate(state.clone());
            }
            drop(log);
            let mut committed = ready.take_committed_entries();
            let mut rest = self.raft.advance_append(ready);
            messages.extend(rest.take_messages());
            committed.extend(rest.take_committed_entries());
            for decree in committed.iter().filter_map(|entry| self.apply(entry)).collect::<Vec<_>>() {
                roster.learn(self.decrees, decree);
                self.decrees += 1;
            }
            self.raft.advance_apply();
            for message in messages {
                let (to, message) = (node_id(message.to), message.write_to_bytes().expect("Raft made it"));
                outbox.push_back((roster.job().slot_of(to), Note::Raft { from: self.me, to, message }));
            }
            // A voter can be elected while its removal is in the log. Raft would let it lead for ever.
            if self.leads() && !self.voters.contains(&self.me) {
                self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
            }
        }
    }

    fn apply(&mut self, entry: &Entry) -> Option<Decree> {
        if entry.entry_type == EntryType::EntryNormal {
            let is_decree = !entry.data.is_empty();
            return is_decree.then(|| postcard::from_bytes(&entry.data).expect("a leader encoded it"));
        }
        let change = ConfChange::parse_from_bytes(&entry.data).expect("a leader encoded it");
        let state = self.raft.apply_conf_change(&change).expect("some voter always remains");
        let mut voters: Vec<NodeId> = state.voters.into_iter().map(node_id).collect();
        voters.sort_unstable();
        (voters != self.voters).then(|| {
            self.voters.clone_from(&voters);
            Decree::Voters(voters)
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
