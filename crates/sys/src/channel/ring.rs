//! A ring of bytes with one writer and one reader, each of which keeps its own position privately.

use super::Garbled;
use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

/// Bytes in a ring: enough for a large section's changes to be left there at once. Only what is used takes
/// memory. A longer message passes in pieces, while its sender keeps the rest.
pub(super) const RING_BYTES: usize = 2 << 20;

#[repr(C, align(64))]
pub(super) struct OwnCacheLine<T>(pub T);

#[repr(C)]
pub(super) struct Ring {
    written: OwnCacheLine<AtomicU64>,
    /// The position that lies at the start of `bytes`. The writer moves it whenever the ring is empty, so
    /// that small messages keep to the same few cache lines.
    origin: OwnCacheLine<AtomicU64>,
    read: OwnCacheLine<AtomicU64>,
    /// Not zero when the writer has more, and wants to hear of room.
    starved: OwnCacheLine<AtomicU32>,
    bytes: UnsafeCell<[u8; RING_BYTES]>,
}

// SAFETY: the two positions give each byte to one side at a time. A side that breaks this rule can only
// change the values that the other copies out.
unsafe impl Sync for Ring {}

impl Ring {
    /// Copies in as much as fits, and says how much. If that is not all, the reader will tell of room.
    pub fn write(&self, position: &mut u64, bytes: &[u8]) -> Result<usize, Garbled> {
        if self.room(*position)? < bytes.len() {
            self.starved.0.store(1, SeqCst);
        }
        let room = self.room(*position)?;
        if room == RING_BYTES {
            // The store to `written` shows it. A fence here would wait for this cache line before the bytes' were asked for.
            self.origin.0.store(*position, Relaxed);
        }
        let count = room.min(bytes.len());
        let mut from = bytes.as_ptr();
        for (piece, length) in self.pieces(*position, count) {
            // SAFETY: the pieces lie in the ring, and together are `count` long, which `bytes` has.
            unsafe {
                piece.copy_from_nonoverlapping(from, length);
                from = from.add(length);
            }
        }
        *position += count as u64;
        self.written.0.store(*position, SeqCst);
        Ok(count)
    }

    /// How many bytes a writer at `position` could write.
    pub fn room(&self, position: u64) -> Result<usize, Garbled> {
        Ok(RING_BYTES - distance(self.read.0.load(SeqCst), position)?)
    }

    /// Appends what has come to `into`, up to `most` bytes. True if the writer must be told that there is room.
    pub fn read(&self, position: &mut u64, most: usize, into: &mut Vec<u8>) -> Result<bool, Garbled> {
        let count = distance(*position, self.written.0.load(SeqCst))?.min(most);
        if count == 0 {
            return Ok(false);
        }
        into.reserve(count);
        for (piece, length) in self.pieces(*position, count) {
            // SAFETY: the pieces lie in the ring, and room for all of them was reserved.
            unsafe {
                into.as_mut_ptr().add(into.len()).copy_from_nonoverlapping(piece, length);
                into.set_len(into.len() + length);
            }
        }
        *position += count as u64;
        self.read.0.store(*position, SeqCst);
        Ok(self.starved.0.load(SeqCst) != 0 && self.starved.0.swap(0, SeqCst) != 0)
    }

    /// Whether a reader at `position` would find something.
    pub fn has_more(&self, position: u64) -> bool {
        self.written.0.load(SeqCst) != position
    }

    /// `count` bytes, at most a ring's worth, before and after the wrap.
    fn pieces(&self, position: u64, count: usize) -> [(*mut u8, usize); 2] {
        let start = self.bytes.get().cast::<u8>();
        let offset = position.wrapping_sub(self.origin.0.load(SeqCst)) as usize % RING_BYTES;
        let first = count.min(RING_BYTES - offset);
        [(start.wrapping_add(offset), first), (start, count - first)]
    }
}

fn distance(read: u64, written: u64) -> Result<usize, Garbled> {
    let distance = written.wrapping_sub(read);
    if distance <= RING_BYTES as u64 { Ok(distance as usize) } else { Err(Garbled) }
}
