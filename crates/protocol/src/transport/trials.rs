//! Trials: when a link is stuck, finds out whether one of its ends is at fault, such as a port that drops large packets.
//!
//! Heartbeats and pings are small, and an idle link carries nothing. So both ends of a link that has been stuck for a while
//! send a full packet to some third machines, each of which sends one back. A faulty machine then has several stuck links and
//! a sound one has only the first, which is what the voters go by.

use super::{Links, Signal};
use crate::{NodeId, Slot};

/// How a trial's message begins, and its echo. No message of the protocol begins with either.
const TRIAL: &[u8] = b"\xFF\xFF\xFFtrial";
const ECHO: &[u8] = b"\xFF\xFF\xFFecho";
/// The third machines that each end tries.
const WITNESSES: usize = 2;
/// The share of the failure timeout for which a link is stuck before that.
const STUCK_DIVISOR: u32 = 4;

/// What a message that has come is.
#[derive(PartialEq)]
pub(super) enum Kind {
    Trial,
    Echo,
    Other,
}

pub(super) fn kind_of(message: &[u8]) -> Kind {
    match message {
        _ if message.starts_with(TRIAL) => Kind::Trial,
        _ if message.starts_with(ECHO) => Kind::Echo,
        _ => Kind::Other,
    }
}

impl Links {
    /// A retry to this peer is due. Begins the trials, once each time that its link is stuck.
    pub(super) fn suspect(&mut self, slot: Slot) {
        let Some(link) = &mut self.by_slot[slot.index()] else { return };
        let is_stuck = link.sender.unanswered() > self.job.failure_timeout / STUCK_DIVISOR;
        if is_stuck && !std::mem::replace(&mut link.is_suspect, true) {
            self.signal(slot, None, Signal::Stuck);
            self.try_others(slot);
        } else if !is_stuck {
            link.is_suspect = false;
        }
    }

    /// Sends a full packet to machines other than this one and that of `suspect`.
    pub(super) fn try_others(&mut self, suspect: Slot) {
        let mut machines = vec![self.job.machine_of_node(self.me), self.job.machine_of(suspect)];
        let (before, after) = self.by_slot.split_at(self.job.slot_of(self.me).index());
        let mut witnesses = Vec::new();
        for link in after.iter().chain(before).flatten().filter(|link| !link.is_suspect) {
            let machine = self.job.machine_of_node(link.peer);
            if witnesses.len() < WITNESSES && !machines.contains(&machine) {
                machines.push(machine);
                witnesses.push(link.peer);
            }
        }
        witnesses.into_iter().for_each(|peer| self.fill_a_packet(peer, TRIAL));
    }

    pub(super) fn echo(&mut self, peer: NodeId) {
        self.fill_a_packet(peer, ECHO);
    }

    /// The filling is noise, which cannot be compressed.
    fn fill_a_packet(&mut self, peer: NodeId, start: &[u8]) {
        let noise = std::iter::successors(Some(1_u32), |state| {
            Some(state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223))
        });
        let message = Vec::from_iter(
            start.iter().copied().chain(noise.map(|state| state.to_be_bytes()[0]).take(self.room)),
        );
        self.overhead.header_bytes += self.send(peer, &message) as u64;
    }
}
