//! The packets that test a path between two machines, or go round it.

use crate::{Slot, Time};
use serde::{Deserialize, Serialize};

/// Their first byte, which starts no other packet.
const MARK: u8 = 0x81;

/// A packet about a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal<'a> {
    /// Sent at this time.
    Ping(Time),
    /// The answer, with the same time and by the same path.
    Pong(Time),
    /// A link's packet, a ping or a pong, on its way to or from the member that passes it on.
    Detour {
        /// Whose it is.
        from: Slot,
        /// Whom it is for.
        to: Slot,
        /// The packet.
        packet: &'a [u8],
    },
    /// The sender's link to the receiver is stuck, so both are to try their links to third machines.
    Stuck,
}

impl<'a> Signal<'a> {
    pub(super) fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![MARK]).expect("a signal can be encoded")
    }

    /// Nothing, if the packet is of another kind.
    pub fn decode(packet: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(packet.strip_prefix(&[MARK])?).ok()
    }
}
