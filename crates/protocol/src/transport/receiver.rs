//! The receiving half of a link: puts segments in order, finds the messages in them, and decides when to acknowledge.

use super::framing::Framer;
use super::packet::{Ack, Flags, Packet};
use super::rtt_estimator::RttEstimator;
use super::sender::WINDOW_SEGMENTS;
use crate::Time;
use std::collections::BTreeMap;

/// After so many segments an acknowledgement is sent at once, so that one-way traffic never fills the sender's
/// window.
const ACK_EVERY: usize = WINDOW_SEGMENTS / 8;

#[derive(Debug, Default)]
pub struct Receiver {
    next: u64,
    /// Segments that came out of order: at most the sender's window.
    early: BTreeMap<u64, Vec<u8>>,
    /// The start of a message whose end has not come.
    partial: Vec<u8>,
    framer: Framer,
    unacknowledged: usize,
    ack_at: Option<Time>,
    owed: Flags,
}

impl Receiver {
    /// Whether this is a segment that has not come before, and that there is room for.
    pub fn lacks(&self, sequence: u64) -> bool {
        (self.next..self.next + WINDOW_SEGMENTS as u64).contains(&sequence)
            && !self.early.contains_key(&sequence)
    }

    pub fn is_used(&self) -> bool {
        self.next > 0 || !self.early.is_empty()
    }

    pub fn handle_packet(
        &mut self,
        packet: &Packet,
        now: Time,
        rtt: &mut RttEstimator,
        mut deliver: impl FnMut(&[u8]),
    ) {
        if packet.flags.contains(Flags::ASK) {
            self.owed |= Flags::ANSWER;
            self.ack_at = Some(now);
        }
        let Some((sequence, bytes)) = packet.segment.filter(|&(sequence, _)| self.lacks(sequence)) else {
            return;
        };
        if packet.flags.contains(Flags::RESENT) {
            self.owed |= Flags::MENDED;
            rtt.handle_loss();
        }
        if sequence == self.next {
            self.consume(bytes, &mut deliver);
            while let Some(bytes) = self.early.remove(&self.next) {
                self.consume(&bytes, &mut deliver);
            }
        } else {
            self.early.insert(sequence, bytes.to_vec());
        }
        self.unacknowledged += 1;
        let gap = !self.early.is_empty() && !packet.flags.contains(Flags::BEHIND_BULK);
        if gap || self.unacknowledged >= ACK_EVERY || rtt.hurried {
            self.ack_at = Some(now);
        } else {
            self.ack_at.get_or_insert(now + rtt.ack_delay);
        }
    }

    fn consume(&mut self, bytes: &[u8], deliver: &mut impl FnMut(&[u8])) {
        self.next += 1;
        if self.partial.is_empty() {
            self.partial = self.framer.take_whole(bytes, deliver).to_vec();
        } else {
            self.partial.extend_from_slice(bytes);
            let rest = self.framer.take_whole(&self.partial, deliver);
            if rest.len() < self.partial.len() {
                self.partial = rest.to_vec();
            }
        }
    }

    /// When an acknowledgement must leave, even in a packet of its own.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.ack_at
    }

    /// Makes an acknowledgement that is owed due now.
    pub fn hurry(&mut self, now: Time) {
        self.ack_at = self.ack_at.and(Some(now));
    }

    /// The acknowledgement for a packet that is leaving.
    pub fn take_ack(&mut self) -> (Ack, Flags) {
        self.unacknowledged = 0;
        self.ack_at = None;
        let near = self.early.keys().map(|sequence| sequence - self.next - 1).take_while(|&bit| bit < 64);
        let beyond = near.fold(0, |beyond, bit| beyond | 1 << bit);
        (Ack { next: self.next, beyond }, std::mem::take(&mut self.owed))
    }
}
