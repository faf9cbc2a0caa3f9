//! A request or a response goes in pieces. Only a few are on their way at once, so that a large one holds up no link.
//!
//! A piece is acknowledged only if a later one waits for that. So no mail is left over when an RPC ends.

use serde_bytes::ByteBuf;
use std::collections::VecDeque;

const PIECE_BYTES: usize = 256 << 10;
/// How many pieces may be unacknowledged.
const WINDOW: usize = 8;

/// What one mail between a caller and its deputy is. That is said by its last byte.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Part,
    /// A part that is to be acknowledged.
    Paced,
    Last,
    Acknowledgement,
    /// The caller wants its RPC to stop sleeping. It is not answered.
    Interrupt,
    /// It is no part of an RPC, and is not for a deputy.
    Note,
    /// Nor is this, which is about the [token](super::coherence) of a file.
    Token,
    /// A whole request that needs no deputy, since it never sleeps.
    Brief,
}

impl Kind {
    const ALL: [Self; 8] = [
        Self::Part,
        Self::Paced,
        Self::Last,
        Self::Acknowledgement,
        Self::Interrupt,
        Self::Note,
        Self::Token,
        Self::Brief,
    ];

    pub fn of(mail: &[u8]) -> Self {
        Self::ALL[usize::from(*mail.last().expect("the same library wrote it"))]
    }

    pub fn with(self, mut bytes: Vec<u8>) -> ByteBuf {
        bytes.push(self as u8);
        bytes.into()
    }
}

/// A request or a response. Its `head` is encoded, and its `bulk` is any bytes that are too many to be worth copying into that.
pub struct Message {
    pub head: Vec<u8>,
    pub bulk: Vec<u8>,
}

/// The way to the other of the two, which keeps the order of mail.
pub trait Line {
    fn send(&mut self, mail: ByteBuf);

    /// `None` if the other has ended.
    fn receive(&mut self) -> Option<ByteBuf>;

    /// The bulk goes first, so that it can stay where it arrives. It is read only as its turn comes.
    fn send_whole(&mut self, head: &[u8], bulk: &[&[u8]]) -> Option<()> {
        let head_bytes = head.len().to_ne_bytes();
        let mut parts: VecDeque<_> = bulk.iter().copied().chain([head, &head_bytes]).collect();
        let bytes: usize = parts.iter().map(|part| part.len()).sum();
        let count = bytes.div_ceil(PIECE_BYTES);
        for index in 0..count {
            let mut piece = Vec::with_capacity(bytes.min(PIECE_BYTES) + 1);
            while piece.len() < PIECE_BYTES
                && let Some(part) = parts.pop_front()
            {
                let (now, later) = part.split_at(part.len().min(PIECE_BYTES - piece.len()));
                piece.extend_from_slice(now);
                if !later.is_empty() {
                    parts.push_front(later);
                }
            }
            if index >= WINDOW {
                assert_eq!(Kind::of(&self.receive()?), Kind::Acknowledgement);
            }
            let kind = match count - index {
                1 => Kind::Last,
                ..=WINDOW => Kind::Part,
                _ => Kind::Paced,
            };
            self.send(kind.with(piece));
        }
        Some(())
    }

    fn receive_whole(&mut self) -> Option<Message> {
        let mut bulk = Vec::new();
        loop {
            let mail = self.receive()?;
            bulk.extend_from_slice(&mail[..mail.len() - 1]);
            match Kind::of(&mail) {
                Kind::Last => break,
                Kind::Paced => self.send(Kind::Acknowledgement.with(Vec::new())),
                _ => {}
            }
        }
        let (rest, &head_bytes) = bulk.split_last_chunk().expect("the same library wrote it");
        let head = rest[rest.len() - usize::from_ne_bytes(head_bytes)..].to_vec();
        bulk.truncate(rest.len() - head.len());
        Some(Message { head, bulk })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

    const WINDOW_BYTES: usize = WINDOW * PIECE_BYTES;

    struct End(SyncSender<ByteBuf>, Receiver<ByteBuf>);

    impl Line for End {
        fn send(&mut self, mail: ByteBuf) {
            self.0.try_send(mail).expect("no more than a window is on its way");
        }

        fn receive(&mut self) -> Option<ByteBuf> {
            self.1.recv().ok()
        }
    }

    #[test]
    fn a_whole_of_any_length_arrives_within_the_window_and_leaves_no_mail() {
        for length in [9, PIECE_BYTES, PIECE_BYTES + 1, WINDOW_BYTES, WINDOW_BYTES + 1, 3 * WINDOW_BYTES] {
            let (there, back) = (sync_channel(WINDOW), sync_channel(WINDOW));
            let (mut sender, mut receiver) = (End(there.0, back.1), End(back.0, there.1));
            let whole: Vec<u8> = (size_of::<usize>()..length).map(|index| (index % 251) as u8).collect();
            std::thread::scope(|scope| {
                let (sender, (bulk, head)) = (&mut sender, whole.split_at(whole.len() / 2));
                scope.spawn(move || {
                    sender.send_whole(head, &[&bulk[..bulk.len() / 3], &[], &bulk[bulk.len() / 3..]])
                });
                assert!(receiver.receive_whole().is_some_and(|it| it.head == head && it.bulk == bulk));
            });
            assert!(sender.1.try_recv().is_err() && receiver.1.try_recv().is_err());
        }
    }
}
