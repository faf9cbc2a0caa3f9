//! A request or a response goes in pieces. Only a few are on their way at once, so that a large one holds up no link.
//!
//! A piece is acknowledged only if a later one waits for that. So no mail is left over when an errand ends.

use serde_bytes::ByteBuf;

const PIECE_BYTES: usize = 256 << 10;
/// How many pieces may be unacknowledged.
const WINDOW: usize = 8;
pub const WINDOW_BYTES: usize = WINDOW * PIECE_BYTES;

/// What one mail between a caller and its deputy is. That is said by its last byte.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Part,
    /// A part that is to be acknowledged.
    Paced,
    Last,
    Acknowledgement,
    /// The caller wants its errand to stop sleeping. It is not answered.
    Interrupt,
}

impl Kind {
    const ALL: [Self; 5] = [Self::Part, Self::Paced, Self::Last, Self::Acknowledgement, Self::Interrupt];

    pub fn of(mail: &[u8]) -> Self {
        Self::ALL[usize::from(*mail.last().expect("the same library wrote it"))]
    }

    pub fn with(self, bytes: &[u8]) -> ByteBuf {
        [bytes, &[self as u8]].concat().into()
    }
}

/// The way to the other of the two, which keeps the order of mail.
pub trait Line {
    fn send(&mut self, mail: ByteBuf);

    /// `None` if the other has ended.
    fn receive(&mut self) -> Option<ByteBuf>;

    /// `whole` is not empty.
    fn send_whole(&mut self, whole: &[u8]) -> Option<()> {
        let count = whole.len().div_ceil(PIECE_BYTES);
        for (index, bytes) in whole.chunks(PIECE_BYTES).enumerate() {
            if index >= WINDOW {
                assert_eq!(Kind::of(&self.receive()?), Kind::Acknowledgement);
            }
            let kind = match count - index {
                1 => Kind::Last,
                ..=WINDOW => Kind::Part,
                _ => Kind::Paced,
            };
            self.send(kind.with(bytes));
        }
        Some(())
    }

    fn receive_whole(&mut self) -> Option<Vec<u8>> {
        let mut whole = Vec::new();
        loop {
            let mail = self.receive()?;
            whole.extend_from_slice(&mail[..mail.len() - 1]);
            match Kind::of(&mail) {
                Kind::Last => return Some(whole),
                Kind::Paced => self.send(Kind::Acknowledgement.with(&[])),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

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
        for length in [1, PIECE_BYTES, PIECE_BYTES + 1, WINDOW_BYTES, WINDOW_BYTES + 1, 3 * WINDOW_BYTES] {
            let (there, back) = (sync_channel(WINDOW), sync_channel(WINDOW));
            let (mut sender, mut receiver) = (End(there.0, back.1), End(back.0, there.1));
            let whole: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            std::thread::scope(|scope| {
                let (sender, whole) = (&mut sender, &whole);
                scope.spawn(move || sender.send_whole(whole));
                assert!(receiver.receive_whole().as_ref() == Some(whole));
            });
            assert!(sender.1.try_recv().is_err() && receiver.1.try_recv().is_err());
        }
    }
}
