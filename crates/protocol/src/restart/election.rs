//! The members of one incarnation, and its witness, as a Raft group. The first proposal in its log is the successor.

use super::Incarnation;
use crate::consensus::{self, Raft};
use raft::StateRole;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);

/// One voter's side. Its id is one more than its place. The witness's place follows the members'.
pub struct Election {
    raft: Raft,
    next_tick: Duration,
    /// The ticks that must pass before it proposes again.
    idle_ticks: usize,
    /// Raft's messages, each with its receiver's place.
    pub outbox: Vec<(usize, Vec<u8>)>,
}

impl Election {
    pub fn new(place: usize, members: usize) -> Self {
        let seats = members + usize::from(members.is_multiple_of(2));
        let raft = consensus::start(place as u64 + 1, 1..=seats as u64, usize::MAX);
        Self { raft, next_tick: Duration::ZERO, idle_ticks: 0, outbox: Vec::new() }
    }

    pub fn handle_message(&mut self, bytes: &[u8]) {
        consensus::handle_message(&mut self.raft, bytes);
    }

    /// Any member may propose, since a leader that is cut off from one of the others may never know enough to. But each
    /// proposal goes to all, so a member with `turn` others before it does so only once in as many ticks.
    pub fn take_turn(&mut self, turn: usize) -> bool {
        let is_due = self.idle_ticks == 0;
        self.idle_ticks = if is_due { turn } else { self.idle_ticks.min(turn + 1) };
        is_due
    }

    /// For a member that has `turn` others before it which it can hear. Gives the successor, once that is chosen.
    pub fn advance(
        &mut self,
        turn: usize,
        proposal: Option<Incarnation>,
        now: Duration,
    ) -> Option<Incarnation> {
        if turn == 0 && self.raft.raft.term == 0 && self.raft.raft.state == StateRole::Follower {
            self.raft.campaign().expect("a voter may stand");
        }
        if now >= self.next_tick {
            (self.next_tick, self.idle_ticks) = (now + TICK, self.idle_ticks.saturating_sub(1));
            consensus::tick(&mut self.raft, turn);
        }
        if let Some(proposal) = proposal {
            let entry = postcard::to_stdvec(&proposal).expect("a vector has room for it");
            self.idle_ticks += usize::from(self.raft.propose(Vec::new(), entry).is_ok());
        }
        let mut send = |to, message| self.outbox.push((to as usize - 1, message));
        let mut committed = std::iter::from_fn(|| consensus::poll(&mut self.raft, &mut send)).flatten();
        // Each leader begins with an empty entry.
        committed.find_map(|entry| postcard::from_bytes(&entry.data).ok())
    }

    pub fn take_messages_for(&mut self, place: usize) -> Vec<Vec<u8>> {
        self.outbox.extract_if(.., |(to, _)| *to == place).map(|(_, message)| message).collect()
    }
}
