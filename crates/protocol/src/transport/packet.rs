//! A link's packets: a header of five to seven bytes as a rule, then at most one segment of the stream.

/// The most that a header can take.
pub const HEADER_ROOM: usize = 41;

bitflags::bitflags! {
    /// A packet's first byte. Its top bit is always clear, which tells a link's packets from all others.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Flags: u8 {
        /// Acknowledge at once.
        const ASK = 1;
        /// This answers an [`ASK`](Self::ASK), which shows that the path works both ways.
        const ANSWER = 1 << 1;
        /// The segment has been sent before.
        const RESENT = 1 << 2;
        /// The sender of this packet has had a retransmission that it did not have before, so the loss was real.
        const MENDED = 1 << 3;
        /// An earlier bulk segment is still on its way by TCP, so a gap before this segment does not mean a loss.
        const BEHIND_BULK = 1 << 4;
        const HAS_BEYOND = 1 << 5;
        const HAS_GENERATIONS = 1 << 6;
    }
}

impl Flags {
    /// These flags if `condition` holds, else none.
    pub fn when(self, condition: bool) -> Self {
        if condition { self } else { Self::empty() }
    }
}

/// What has arrived from the other side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// The first segment that is missing.
    pub next: u64,
    /// Bit `i` is set if segment `next + 1 + i` has arrived.
    pub beyond: u64,
}

/// One packet. Sequence numbers never wrap, so no packet is too late to be recognised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet<'a> {
    pub flags: Flags,
    /// The incarnations of the sender and the receiver: how often their slots have been taken anew. They are left out
    /// of the header if both are zero.
    pub generations: (u32, u32),
    pub ack: Ack,
    /// A sequence number and its piece of the stream.
    pub segment: Option<(u64, &'a [u8])>,
}

impl<'a> Packet<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(HEADER_ROOM + self.segment.map_or(0, |(_, bytes)| bytes.len()));
        let flags = self.flags
            | Flags::HAS_GENERATIONS.when(self.generations != (0, 0))
            | Flags::HAS_BEYOND.when(self.ack.beyond != 0);
        out.push(flags.bits());
        if flags.contains(Flags::HAS_GENERATIONS) {
            put_number(&mut out, self.generations.0.into());
            put_number(&mut out, self.generations.1.into());
        }
        put_number(&mut out, self.ack.next);
        if flags.contains(Flags::HAS_BEYOND) {
            put_number(&mut out, self.ack.beyond);
        }
        if let Some((sequence, bytes)) = self.segment {
            put_number(&mut out, sequence);
            out.extend_from_slice(bytes);
        }
        out
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&flags, mut rest) = bytes.split_first()?;
        let flags = Flags::from_bits_retain(flags);
        let rest = &mut rest;
        let generations = if flags.contains(Flags::HAS_GENERATIONS) {
            (take_number(rest)?.try_into().ok()?, take_number(rest)?.try_into().ok()?)
        } else {
            (0, 0)
        };
        let next = take_number(rest)?;
        let beyond = if flags.contains(Flags::HAS_BEYOND) { take_number(rest)? } else { 0 };
        let segment = if rest.is_empty() { None } else { Some((take_number(rest)?, *rest)) };
        Some(Self { flags, generations, ack: Ack { next, beyond }, segment })
    }
}

/// Appends a varint.
pub fn put_number(out: &mut Vec<u8>, number: u64) {
    lockclock_memory::encode_into(&number, out);
}

/// Takes a varint off the front, if a whole one is there.
pub fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(number)
}
