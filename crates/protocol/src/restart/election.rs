//! The members of one incarnation, and its witness, as a Raft group. The first proposal in its log is the successor.

use super::Incarnation;
use super::packed::Packed;
use crate::consensus::{self, Raft};
use raft::StateRole;
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);

/// One voter's side. Its id is one more than its place. The witness's place follows the members'.
pub struct Election {
    raft: Raft,
    next_tick: Duration,
    /// The ticks that must pass before it proposes again.
    idle_ticks: usize,
    /// Raft's messages, by their receivers' places.
    pub outbox: BTreeMap<usize, Vec<ByteBuf>>,
}

impl Election {
    pub fn new(place: usize, members: usize) -> Self {
        let seats = members + usize::from(members.is_multiple_of(2));
        let raft = consensus::start_among_many(place as u64 + 1, seats as u64);
        Self { raft, next_tick: Duration::ZERO, idle_ticks: 0, outbox: BTreeMap::new() }
    }

    pub fn handle_message(&mut self, bytes: &[u8]) {
        if !(self.has_proposal() && consensus::is_proposal(bytes)) {
            consensus::handle_message(&mut self.raft, bytes);
        }
    }

    /// Each goes to all, and only the first can count. One that a new leader lacks is taken out of the log again.
    fn has_proposal(&self) -> bool {
        self.raft.raft.raft_log.all_entries().iter().any(|entry| !entry.data.is_empty())
    }

    /// Any monitor may propose, since a leader that is cut off from one of the members may never know enough to. One with
    /// `turn` others before it does so only once in as many ticks.
    pub fn take_turn(&mut self, turn: usize) -> bool {
        let is_due = self.idle_ticks == 0;
        self.idle_ticks = if is_due { turn } else { self.idle_ticks.min(turn + 1) };
        is_due && !self.has_proposal()
    }

    /// For a member that has `turn` others before it, unless it is not to stand. Gives the successor, once that is chosen.
    pub fn advance(
        &mut self,
        turn: Option<usize>,
        proposal: Option<Incarnation>,
        now: Duration,
    ) -> Option<Incarnation> {
        if turn == Some(0) && self.raft.raft.term == 0 && self.raft.raft.state == StateRole::Follower {
            self.raft.campaign().expect("a voter may stand");
        }
        if now >= self.next_tick {
            (self.next_tick, self.idle_ticks) = (now + TICK, self.idle_ticks.saturating_sub(1));
            match turn {
                Some(turn) => consensus::tick(&mut self.raft, turn),
                None => consensus::tick_without_standing(&mut self.raft),
            }
        }
        if let Some(proposal) = proposal {
            let entry = Packed::new(&proposal).bytes().to_vec();
            self.idle_ticks += usize::from(self.raft.propose(Vec::new(), entry).is_ok());
        }
        let mut send =
            |to, message: Vec<u8>| self.outbox.entry(to as usize - 1).or_default().push(message.into());
        let mut committed = std::iter::from_fn(|| consensus::poll(&mut self.raft, &mut send)).flatten();
        // Each leader begins with an empty entry.
        committed.find_map(|entry| Packed::from_bytes(entry.data.to_vec()).unpack())
    }
}
