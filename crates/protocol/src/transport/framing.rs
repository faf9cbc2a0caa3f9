//! How messages lie in a link's stream. It is *front coded*: a message leaves out the first bytes that it has in common
//! with the one before. Those name its lock, block or shard, which is often the same.
//!
//! ```text
//! message = 8 * length of the rest + bytes left out, the rest
//! ```

use super::packet::{put_number, take_number};

/// The most bytes that are left out.
const HEAD_BYTES: usize = 7;
/// A longer message leaves nothing out, so that its receiver need not copy it.
const SHORT_BYTES: usize = 1024;

/// One end of a stream, which remembers how the last message began.
#[derive(Debug, Default)]
pub struct Framer {
    head: [u8; HEAD_BYTES],
}

impl Framer {
    /// Appends a message to the stream, and tells how many of its bytes that took.
    pub fn put(&mut self, message: &[u8], stream: &mut Vec<u8>) -> usize {
        let common = self.head.iter().zip(message).take_while(|(last, next)| last == next).count();
        let (left_out, rest) = message.split_at(if message.len() <= SHORT_BYTES { common } else { 0 });
        put_number(stream, (rest.len() * (HEAD_BYTES + 1) + left_out.len()) as u64);
        stream.extend_from_slice(rest);
        self.remember(message);
        rest.len()
    }

    /// Delivers the whole messages at the front of `stream`, and returns the rest.
    pub fn take_whole<'a>(&mut self, mut stream: &'a [u8], deliver: &mut impl FnMut(&[u8])) -> &'a [u8] {
        let mut joined = Vec::new();
        while let Some((left_out, rest, after)) = split_message(stream) {
            if left_out > 0 {
                joined.clear();
                joined.reserve(HEAD_BYTES + rest.len().max(SHORT_BYTES - HEAD_BYTES));
                joined.extend_from_slice(&self.head[..left_out]);
                joined.extend_from_slice(rest);
            }
            let message = if left_out > 0 { &joined } else { rest };
            self.remember(message);
            deliver(message);
            stream = after;
        }
        stream
    }

    fn remember(&mut self, message: &[u8]) {
        self.head.iter_mut().zip(message).for_each(|(last, next)| *last = *next);
    }
}

/// If the first message is whole: how many bytes it leaves out, its other bytes, and what follows it.
fn split_message(mut stream: &[u8]) -> Option<(usize, &[u8], &[u8])> {
    let number = take_number(&mut stream)? as usize;
    let (rest, after) = stream.split_at_checked(number / (HEAD_BYTES + 1))?;
    Some((number % (HEAD_BYTES + 1), rest, after))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn messages_that_begin_alike_come_out_as_they_went_in(
            messages in vec(prop_oneof![vec(0..2_u8, 0..12), vec(0..1_u8, SHORT_BYTES - 1..SHORT_BYTES + 3)], 0..20),
        ) {
            let (mut sender, mut stream, mut received) = (Framer::default(), Vec::new(), Vec::new());
            messages.iter().for_each(|message| _ = sender.put(message, &mut stream));
            let rest = Framer::default().take_whole(&stream, &mut |message| received.push(message.to_vec()));
            prop_assert_eq!((rest, received), (&[][..], messages));
        }
    }
}
