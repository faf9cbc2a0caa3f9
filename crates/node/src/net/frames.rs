//! Packets on a byte stream, each behind its length.

use std::io::{self, Read};

const LENGTH_BYTES: usize = size_of::<u32>();

/// What comes before a frame of so many bytes.
pub fn length(bytes: usize) -> [u8; LENGTH_BYTES] {
    (bytes as u32).to_le_bytes()
}

/// Appends to `stream` the frame that `write` appends to it.
pub fn append(stream: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = stream.len();
    stream.extend_from_slice(&[0; LENGTH_BYTES]);
    write(stream);
    let length = length(stream.len() - start - LENGTH_BYTES);
    stream[start..][..LENGTH_BYTES].copy_from_slice(&length);
}

/// Bytes read from a stream and not yet taken as frames.
#[derive(Default)]
pub struct Frames {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
}

impl Frames {
    /// Reads once, and says how many bytes came. Call it only when [`Self::pop`] has no more.
    pub fn fill(&mut self, mut stream: impl Read) -> io::Result<usize> {
        /// The buffer starts this small, and doubles each time that a read fills it.
        const FIRST_BYTES: usize = 64;
        /// It grows past this only for a single frame.
        const AMPLE_BYTES: usize = 512 << 10;

        let was_full = self.end == self.buffer.len();
        self.buffer.copy_within(self.start..self.end, 0);
        (self.start, self.end) = (0, self.end - self.start);
        if was_full && self.buffer.len() < AMPLE_BYTES.max(self.end + 1) {
            self.buffer.resize(FIRST_BYTES.max(self.buffer.len() * 2), 0);
        }
        let count = stream.read(&mut self.buffer[self.end..])?;
        self.end += count;
        Ok(count)
    }

    /// The next whole frame. One that claims more than `limit` bytes is an error.
    pub fn pop(&mut self, limit: usize) -> io::Result<Option<&mut [u8]>> {
        let unread = &mut self.buffer[self.start..self.end];
        let Some((length, rest)) = unread.split_first_chunk_mut() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > limit {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(rest.get_mut(..length).inspect(|_| self.start += LENGTH_BYTES + length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let mut random = fastrand::Rng::with_seed(1);
        let sent: Vec<_> = (0..200).map(|index| vec![index; random.usize(..1 << (index % 21))]).collect();
        let mut stream = Vec::new();
        sent.iter().for_each(|frame| append(&mut stream, |out| out.extend(frame)));
        let (mut frames, mut rest, mut received) = (Frames::default(), &stream[..], Vec::new());
        while frames.fill((&mut rest).take(random.u64(1..100_000))).unwrap() > 0 {
            while let Some(frame) = frames.pop(1 << 20).unwrap() {
                received.push(frame.to_vec());
            }
        }
        assert!(received == sent);
    }
}
