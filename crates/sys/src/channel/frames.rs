//! Messages over a ring: each is its length and then its encoding, and may be larger than the ring.

use super::Garbled;
use super::ring::Ring;
use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = size_of::<u64>();
/// A buffer that one large message has grown beyond this is given back when it is next empty.
const KEPT_BYTES: usize = 512 << 10;
/// Bytes taken from the ring at a time, besides the rest of a message that has begun.
const GULP_BYTES: usize = 32 << 10;

/// One end's private buffer, and its place in the ring.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    done: usize,
    position: u64,
}

impl Buffer {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.done..]
    }

    fn advance(&mut self, count: usize) {
        self.done += count;
        if self.done == self.bytes.len() {
            self.bytes.clear();
            self.bytes.shrink_to(KEPT_BYTES);
            self.done = 0;
        } else if self.done > KEPT_BYTES.max(self.bytes.len() / 2) {
            self.bytes.drain(..std::mem::take(&mut self.done));
        }
    }
}

/// Messages that have not yet gone into the ring.
#[derive(Default)]
pub(super) struct Outbox(Buffer);

impl Outbox {
    pub fn push(&mut self, message: &impl Serialize) {
        let bytes = &mut self.0.bytes;
        let start = bytes.len();
        bytes.extend([0; HEADER_BYTES]);
        lockclock_memory::encode_into(message, bytes);
        let length = (bytes.len() - start - HEADER_BYTES) as u64;
        bytes[start..][..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    pub fn is_empty(&self) -> bool {
        self.0.rest().is_empty()
    }

    /// How many bytes the next flush could move.
    pub fn room(&self, ring: &Ring) -> Result<usize, Garbled> {
        ring.room(self.0.position)
    }

    /// Moves what fits into the ring. True if that was anything.
    pub fn flush(&mut self, ring: &Ring) -> Result<bool, Garbled> {
        if self.is_empty() {
            return Ok(false);
        }
        let count = ring.write(&mut self.0.position, &self.0.bytes[self.0.done..])?;
        self.0.advance(count);
        Ok(count > 0)
    }
}

/// Bytes taken from the ring, and not yet decoded. It grows with what comes, not with what a header claims.
#[derive(Default)]
pub(super) struct Inbox(Buffer);

impl Inbox {
    /// One to which this message has come.
    pub fn of(message: &impl Serialize) -> Self {
        let mut outbox = Outbox::default();
        outbox.push(message);
        Self(outbox.0)
    }

    /// Takes small messages from the ring, or one large one, which is then handled while it is in the
    /// processor's cache. True if the writer must be told that there is room.
    pub fn fill(&mut self, ring: &Ring) -> Result<bool, Garbled> {
        let starved = ring.read(&mut self.0.position, GULP_BYTES, &mut self.0.bytes)?;
        let lacking =
            |(header, body): (&_, &[u8])| (u64::from_le_bytes(*header) as usize).saturating_sub(body.len());
        match self.0.rest().split_first_chunk().map_or(0, lacking) {
            0 => Ok(starved),
            lacking => Ok(starved | ring.read(&mut self.0.position, lacking, &mut self.0.bytes)?),
        }
    }

    /// Empties the ring of a writer that has gone.
    pub fn drain(&mut self, ring: &Ring) -> Result<bool, Garbled> {
        ring.read(&mut self.0.position, usize::MAX, &mut self.0.bytes)
    }

    /// Takes all that is in a ring whose writer never leaves half a message, and drops whatever is garbled.
    pub fn take_all<M: DeserializeOwned>(&mut self, ring: &Ring) -> Vec<M> {
        let _ = self.drain(ring);
        let messages = std::iter::from_fn(|| self.pop().ok()?).collect();
        self.0.advance(self.0.rest().len());
        messages
    }

    /// Whether [`Inbox::fill`] would find anything.
    pub fn can_fill(&self, ring: &Ring) -> bool {
        ring.has_more(self.0.position)
    }

    /// The next message, if all of it has come.
    pub fn pop<M: DeserializeOwned>(&mut self) -> Result<Option<M>, Garbled> {
        let Some((header, rest)) = self.0.rest().split_first_chunk() else { return Ok(None) };
        let Some(body) = rest.get(..u64::from_le_bytes(*header) as usize) else { return Ok(None) };
        let message = postcard::from_bytes(body).map_err(|_| Garbled)?;
        self.0.advance(HEADER_BYTES + body.len());
        Ok(Some(message))
    }
}
