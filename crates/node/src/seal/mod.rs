//! Authenticates and encrypts what nodes send each other. It does no I/O.
//!
//! Why a packet is accepted at most once, and only by the run of the node that it was made for:
//! - every run of a node draws a random *boot*, and a direction's key is derived from the job's key and
//!   both boots, so nothing recorded before the receiver started, in this job or another, opens;
//! - a session begins only with a hello that echoes the receiver's current challenge, and each session
//!   draws a new challenge, so an old hello cannot bring back an old session;
//! - a node's packet numbers never restart, so no nonce is used twice, and the receiver's window starts
//!   at the number in that hello.
//!
//! A sealed packet is: lane and sender (2 bytes), its number's low bits (4), AES-GCM text, tag (16).

mod hello;
mod key;
#[cfg(test)]
mod tests;
mod window;

pub use key::{JobKey, fingerprint, random};

use hello::Hello;
use lockclock_protocol::Slot;
use ring::{aead, hmac};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use window::Window;

const HEADER_BYTES: usize = 6;
const SLOT_BITS: u32 = 14;
/// What sealing adds to a packet.
pub const OVERHEAD: usize = HEADER_BYTES + aead::MAX_TAG_LEN;

type Boot = [u8; 16];
type Challenge = [u8; 16];

/// Whom a packet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The handshake.
    Hello,
    /// The protocol.
    Link,
    /// The daemons' own questions, for `status` and reports.
    OutOfBand,
    /// Nobody: it proves that a new TCP connection comes from the job.
    Preface,
}

impl Lane {
    fn label(self, from: Slot) -> [u8; 2] {
        ((self as u16) << SLOT_BITS | from.0).to_le_bytes()
    }

    /// The lane and the sender that a packet claims.
    pub fn claimed(packet: &[u8]) -> Option<(Self, Slot)> {
        let label = u16::from_le_bytes(*packet.first_chunk()?);
        let lane = [Self::Hello, Self::Link, Self::OutOfBand, Self::Preface][usize::from(label >> SLOT_BITS)];
        Some((lane, Slot(label & ((1 << SLOT_BITS) - 1))))
    }
}

/// How a packet travels. Each has numbers of its own, since one can run far ahead of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carrier {
    /// UDP.
    Datagram,
    /// TCP.
    Stream,
}

/// Why a packet was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It is no packet of lockclock's, or not for this node.
    Noise,
    /// It was seen before, or comes too late to tell.
    Replayed,
    /// No session opens it: it is forged, or one side has restarted.
    Unreadable,
    /// A hello that was signed with another key.
    OtherKey,
    /// A hello from a job with other settings, or from another version.
    OtherJob,
}

/// What came of a genuine hello.
#[derive(Debug)]
pub struct Greeted {
    /// Whether a new session began.
    pub began: bool,
    /// The hello to send back, while either side still lacks the session.
    pub answer: Option<Vec<u8>>,
}

/// The number of the next packet to one peer, for each carrier.
type Numbers = [AtomicU64; 2];

/// The sending half of a session. Any thread may use it, since each packet takes a number of its own.
pub struct Outlet {
    me: Slot,
    key: aead::LessSafeKey,
    numbers: Arc<Numbers>,
}

struct Session {
    boot: Boot,
    outlet: Arc<Outlet>,
    opening: aead::LessSafeKey,
    windows: [Window; 2],
}

struct Peer {
    challenge: Challenge,
    numbers: Arc<Numbers>,
    session: Option<Box<Session>>,
}

/// One node's sessions with all the others.
pub struct Sealer {
    me: Slot,
    boot: Boot,
    key: JobKey,
    hello_key: hmac::Key,
    identity: [u8; 32],
    peers: Vec<Peer>,
}

fn nonce(lane: Lane, carrier: Carrier, number: u64) -> aead::Nonce {
    let mut bytes = [lane as u8, carrier as u8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    aead::Nonce::assume_unique_for_key(bytes)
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

impl Sealer {
    /// A new run of the node in slot `me`. Only nodes with the same key and `identity` get a session.
    pub fn new(me: Slot, slots: u16, key: JobKey, identity: [u8; 32]) -> Self {
        assert!(slots <= 1 << SLOT_BITS);
        let peer = |_| Peer { challenge: random(), numbers: Arc::default(), session: None };
        let peers = (0..slots).map(peer).collect();
        Self { me, boot: random(), hello_key: key.for_hellos(), key, identity, peers }
    }

    /// The two nodes of a job that has no network, with a session between them.
    pub fn pair(key: &JobKey) -> (Self, Self) {
        let [mut a, mut b] = [0, 1].map(|slot| Self::new(Slot(slot), 2, key.clone(), [0; 32]));
        let mut hello = Some(a.hello(b.me));
        while let Some(packet) = hello {
            hello = b.handle_hello(&packet).expect("they share the key").answer;
            std::mem::swap(&mut a, &mut b);
        }
        (a, b)
    }

    /// Whether packets for `to` can be sealed.
    pub fn has_session(&self, to: Slot) -> bool {
        self.peers[usize::from(to.0)].session.is_some()
    }

    /// A hello that starts a handshake, or mends one.
    pub fn hello(&self, to: Slot) -> Vec<u8> {
        self.hello_echoing(to, None)
    }

    fn hello_echoing(&self, to: Slot, echo: Option<Challenge>) -> Vec<u8> {
        let Peer { challenge, ref numbers, ref session } = self.peers[usize::from(to.0)];
        let numbers = numbers.each_ref().map(|number| number.load(Relaxed));
        let knows = session.as_ref().map(|session| session.boot);
        Hello { to, identity: self.identity, boot: self.boot, challenge, echo, knows, numbers }
            .sign(self.me, &self.hello_key)
    }

    /// The lane and the other node of this job that a packet claims to come from.
    pub fn sender(&self, packet: &[u8]) -> Option<(Lane, Slot)> {
        Lane::claimed(packet).filter(|&(_, from)| from != self.me && usize::from(from.0) < self.peers.len())
    }

    /// Takes a packet of [`Lane::Hello`].
    pub fn handle_hello(&mut self, packet: &[u8]) -> Result<Greeted, Refusal> {
        let (_, from) = self.sender(packet).ok_or(Refusal::Noise)?;
        let hello = Hello::verify(packet, &self.hello_key)?;
        if hello.identity != self.identity {
            return Err(Refusal::OtherJob);
        } else if hello.to != self.me {
            return Err(Refusal::Noise);
        }
        let peer = &mut self.peers[usize::from(from.0)];
        let known = peer.session.as_ref().is_some_and(|session| session.boot == hello.boot);
        let began = !known && hello.echo == Some(peer.challenge);
        if began {
            let (mine, theirs) = ((self.me, self.boot), (from, hello.boot));
            peer.challenge = random();
            peer.session = Some(Box::new(Session {
                boot: hello.boot,
                outlet: Arc::new(Outlet {
                    me: self.me,
                    key: self.key.for_packets(mine, theirs),
                    numbers: peer.numbers.clone(),
                }),
                opening: self.key.for_packets(theirs, mine),
                windows: hello.numbers.map(Window::starting_at),
            }));
        }
        let settled = (known || began) && hello.knows == Some(self.boot);
        Ok(Greeted { began, answer: (!settled).then(|| self.hello_echoing(from, Some(hello.challenge))) })
    }

    /// Appends the sealed form of `text` to `out`. There must be a session.
    pub fn seal(&mut self, to: Slot, lane: Lane, carrier: Carrier, text: &[u8], out: &mut Vec<u8>) {
        self.outlet(to).expect("the caller checked for a session").seal(lane, carrier, text, out);
    }

    /// What seals packets for `to`, until it restarts.
    pub fn outlet(&self, to: Slot) -> Option<&Arc<Outlet>> {
        self.peers[usize::from(to.0)].session.as_ref().map(|session| &session.outlet)
    }

    /// Opens a sealed packet in place, and gives its text.
    pub fn open<'a>(&mut self, carrier: Carrier, packet: &'a mut [u8]) -> Result<&'a [u8], Refusal> {
        let (lane, from) = self.sender(packet).ok_or(Refusal::Noise)?;
        let (&mut [_, _, low @ ..], sealed) =
            packet.split_first_chunk_mut::<HEADER_BYTES>().ok_or(Refusal::Noise)?;
        let session = self.peers[usize::from(from.0)].session.as_mut().ok_or(Refusal::Unreadable)?;
        let window = &mut session.windows[carrier as usize];
        let number = window.fresh(u32::from_le_bytes(low)).ok_or(Refusal::Replayed)?;
        let opened = session.opening.open_in_place(nonce(lane, carrier, number), aead::Aad::empty(), sealed);
        let text = opened.map_err(|_| Refusal::Unreadable)?;
        window.record(number);
        Ok(text)
    }
}

/// Measures how long this processor takes to seal and open a packet of so many bytes, at best.
pub fn round_trip_cost(bytes: usize) -> Duration {
    const BATCH: u32 = 100;
    let (mut a, mut b) = Sealer::pair(&JobKey::fresh());
    let (text, mut packet) = (vec![0; bytes], Vec::new());
    let batch = |_| {
        let start = Instant::now();
        for _ in 0..BATCH {
            packet.clear();
            a.seal(b.me, Lane::Link, Carrier::Datagram, &text, &mut packet);
            b.open(Carrier::Datagram, &mut packet).expect("they have a session");
        }
        start.elapsed() / BATCH
    };
    (0..20).map(batch).min().unwrap_or_default()
}
