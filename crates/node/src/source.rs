//! The things that can wake a node's event loop.

use lockclock_protocol::{Slot, WorkerId};
use mio::Token;

/// What an event is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A worker has left something to read.
    Bell,
    /// One of the node's other threads has.
    Thread,
    Datagrams,
    Listener,
    /// A packet that `--link` has held back is due.
    Delayed,
    Incoming(u32),
    Outgoing(Slot),
    /// A worker's process has ended.
    Exit(WorkerId),
}

impl From<Source> for Token {
    fn from(source: Source) -> Self {
        let (kind, index) = match source {
            Source::Bell => (0, 0),
            Source::Datagrams => (1, 0),
            Source::Listener => (2, 0),
            Source::Incoming(id) => (3, id),
            Source::Outgoing(slot) => (4, slot.0.into()),
            Source::Exit(worker) => (5, worker.0),
            Source::Delayed => (6, 0),
            Source::Thread => (7, 0),
        };
        Self(kind << u32::BITS | index as usize)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Self {
        let index = token as u32;
        match token >> u32::BITS {
            0 => Self::Bell,
            1 => Self::Datagrams,
            2 => Self::Listener,
            3 => Self::Incoming(index),
            4 => Self::Outgoing(Slot(index as u16)),
            5 => Self::Exit(WorkerId(index)),
            6 => Self::Delayed,
            _ => Self::Thread,
        }
    }
}
