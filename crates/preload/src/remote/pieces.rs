//! A request or a response goes in pieces, each answered before the next, so that a large one holds up no link.

use serde_bytes::ByteBuf;

const PIECE_BYTES: usize = 256 << 10;

/// One mail between a caller and its deputy.
pub enum Piece {
    /// More follows. With no bytes, it only asks for the other's next piece.
    Part(Vec<u8>),
    Last(Vec<u8>),
    /// The caller wants its errand to stop sleeping. It is not answered.
    Interrupt,
}

impl Piece {
    pub fn encode(self) -> ByteBuf {
        let (mut bytes, kind) = match self {
            Self::Part(bytes) => (bytes, 0),
            Self::Last(bytes) => (bytes, 1),
            Self::Interrupt => (Vec::new(), 2),
        };
        bytes.push(kind);
        bytes.into()
    }

    pub fn decode(mut bytes: ByteBuf) -> Self {
        match bytes.pop() {
            Some(0) => Self::Part(bytes.into_vec()),
            Some(1) => Self::Last(bytes.into_vec()),
            _ => Self::Interrupt,
        }
    }

    /// True if that makes it whole.
    pub fn add_to(self, whole: &mut Vec<u8>) -> bool {
        if let Self::Part(bytes) | Self::Last(bytes) = &self {
            whole.extend_from_slice(bytes);
        }
        matches!(self, Self::Last(_))
    }
}

/// Something that is being sent.
#[derive(Default)]
pub struct Pieces {
    whole: Vec<u8>,
    sent: usize,
}

impl Pieces {
    /// `whole` is not empty.
    pub fn of(whole: Vec<u8>) -> Self {
        Self { whole, sent: 0 }
    }

    /// Its next piece, and after the last an empty one.
    pub fn next(&mut self) -> Piece {
        let rest = &self.whole[self.sent..];
        if (1..=PIECE_BYTES).contains(&rest.len()) {
            let Self { whole, sent } = std::mem::take(self);
            return Piece::Last(whole[sent..].to_vec());
        }
        let part = rest[..rest.len().min(PIECE_BYTES)].to_vec();
        self.sent += part.len();
        Piece::Part(part)
    }
}
