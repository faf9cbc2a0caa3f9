//! The ways in to the decoders that are private to this crate, for the fuzzer.

use crate::membership::ControlMessage;
use crate::transport::Links;
use crate::types::job::Job;
use crate::{NodeId, Slot, Time};
use protobuf::Message as _;

/// Decodes a packet of the view's, and any message of Raft's inside it.
pub fn control_message(packet: &[u8]) {
    if let Some(ControlMessage::Raft { message, .. }) = ControlMessage::decode(packet) {
        let _ = raft::prelude::Message::parse_from_bytes(&message);
    }
}

/// Gives packets to a node that has something to send itself, from each of the job's other nodes in turn.
pub fn links<'a>(job: &Job, packets: impl Iterator<Item = &'a [u8]>) {
    const PACKET_LIMIT: usize = 64;
    const MICROS_APART: u64 = 5_000;
    let mut links = Links::new(NodeId(0), job, PACKET_LIMIT);
    links.set_members((0..job.slots()).map(|slot| job.node_in(Slot(slot), 0)));
    for ((index, packet), peer) in (1..).zip(packets).zip((1..job.slots()).cycle().map(Slot)) {
        let now = Time(index * MICROS_APART);
        links.send(job.node_in(peer, 0), packet);
        links.handle_timeout(now);
        while links.poll_transmit(now).is_some() {}
        let _ = links.handle_packet(peer, packet, now, |_, _| {});
    }
}
