//! Seals and opens packets with the keys that one handshake made.
//!
//! A sealed packet is: lane and sender (2 bytes), its number's low bits (4), AES-GCM text, tag (16).
//! Noise's own transport messages are not used: they end at 64 KB, and `snow` cannot seal them in place.

use super::window::Window;
use super::{Carrier, Lane, Refusal};
use lockclock_protocol::Slot;
use ring::aead;
use snow::HandshakeState;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const HEADER_BYTES: usize = 6;
/// What sealing adds to a packet.
pub const OVERHEAD: usize = HEADER_BYTES + aead::MAX_TAG_LEN;

/// The start of the handshake's hash, which depends on both ephemeral keys.
pub type SessionId = [u8; 16];

/// The sending half of a session. Any thread may use it, since each packet takes a number of its own.
pub struct Outlet {
    me: Slot,
    key: aead::LessSafeKey,
    /// The number of the next packet, for each carrier.
    numbers: [AtomicU64; 2],
}

/// Both directions between this node and one peer.
pub struct Session {
    pub id: SessionId,
    pub outlet: Arc<Outlet>,
    opening: aead::LessSafeKey,
    windows: [Window; 2],
}

fn nonce(lane: Lane, carrier: Carrier, number: u64) -> aead::Nonce {
    let mut bytes = [lane as u8, carrier as u8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    aead::Nonce::assume_unique_for_key(bytes)
}

fn cipher(secret: [u8; 32]) -> aead::LessSafeKey {
    let key = aead::UnboundKey::new(&aead::AES_128_GCM, &secret[..aead::AES_128_GCM.key_len()]);
    aead::LessSafeKey::new(key.expect("the length is right"))
}

impl Outlet {
    /// Appends the sealed form of `text` to `out`.
    pub fn seal(&self, lane: Lane, carrier: Carrier, text: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0; HEADER_BYTES]);
        out.extend_from_slice(text);
        let (header, tag) = self.seal_in_place(lane, carrier, &mut out[start + HEADER_BYTES..]);
        out[start..][..HEADER_BYTES].copy_from_slice(&header);
        out.extend_from_slice(tag.as_ref());
    }

    /// Encrypts `text`, and gives what must come before and after it.
    pub fn seal_in_place(
        &self,
        lane: Lane,
        carrier: Carrier,
        text: &mut [u8],
    ) -> ([u8; HEADER_BYTES], aead::Tag) {
        let number = self.numbers[carrier as usize].fetch_add(1, Relaxed);
        let ([a, b], [c, d, e, f]) = (lane.label(self.me), (number as u32).to_le_bytes());
        let tag = self.key.seal_in_place_separate_tag(nonce(lane, carrier, number), aead::Aad::empty(), text);
        ([a, b, c, d, e, f], tag.expect("no packet is too long for AES-GCM"))
    }
}

impl Session {
    /// The session of a finished handshake. Making a second one of the same handshake would repeat its nonces.
    pub fn new(me: Slot, noise: &mut HandshakeState) -> Self {
        assert!(noise.is_handshake_finished());
        let (first, second) = noise.dangerously_get_raw_split();
        let (mine, theirs) = if noise.is_initiator() { (first, second) } else { (second, first) };
        Self {
            id: *noise.get_handshake_hash().first_chunk().expect("the hash has 32 bytes"),
            outlet: Arc::new(Outlet { me, key: cipher(mine), numbers: Default::default() }),
            opening: cipher(theirs),
            windows: [Window::starting_at(0); 2],
        }
    }

    /// Opens a sealed packet in place, and gives its text.
    pub fn open<'a>(
        &mut self,
        lane: Lane,
        carrier: Carrier,
        packet: &'a mut [u8],
    ) -> Result<&'a [u8], Refusal> {
        let (&mut [_, _, low @ ..], sealed) =
            packet.split_first_chunk_mut::<HEADER_BYTES>().ok_or(Refusal::Garbage)?;
        let window = &mut self.windows[carrier as usize];
        let number = window.fresh(u32::from_le_bytes(low)).ok_or(Refusal::Replayed)?;
        let opened = self.opening.open_in_place(nonce(lane, carrier, number), aead::Aad::empty(), sealed);
        let text = opened.map_err(|_| Refusal::Unreadable)?;
        window.record(number);
        Ok(text)
    }
}
