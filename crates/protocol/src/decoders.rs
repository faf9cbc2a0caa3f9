//! The ways in to the decoders that are private to this crate, for the fuzzer.

use crate::job::Job;
use crate::link::Links;
use crate::view::Note;
use crate::{NodeId, Slot, Time};
use protobuf::Message as _;

/// Decodes a packet of the view's, and any message of Raft's inside it.
pub fn note(packet: &[u8]) {
    if let Some(Note::Raft { message, .. }) = Note::decode(packet) {
        let _ = raft::prelude::Message::parse_from_bytes(&message);
    }
}

/// Gives packets to one end of a link that has something to send itself.
pub fn link<'a>(job: &Job, packets: impl Iterator<Item = &'a [u8]>) {
    const PACKET_LIMIT: usize = 64;
    const MICROS_APART: u64 = 5_000;
    let mut links = Links::new(NodeId(0), job, PACKET_LIMIT);
    links.set_members([NodeId(0), NodeId(1)].into_iter());
    for (index, packet) in (1..).zip(packets) {
        let now = Time(index * MICROS_APART);
        links.send(NodeId(1), packet);
        links.handle_timeout(now);
        while links.poll_transmit(now).is_some() {}
        let _ = links.handle_packet(Slot(1), packet, now, |_, _| {});
    }
}
