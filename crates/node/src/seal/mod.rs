//! Authenticates and encrypts what nodes send each other. It does no I/O.
//!
//! Each pair of nodes gets its keys from a Noise handshake. Either may send a *hello*, Noise's first message, which also
//! names the session that its sender has. If the two differ on that, the node in the higher slot sends an *answer*,
//! Noise's second message, while the lower only sends a hello of its own. So two handshakes never cross.
//!
//! Why a packet is accepted at most once, and only by the run of the node that it was made for:
//! - a session's keys depend on an ephemeral key from each end, and a node uses each of its own for one session at most;
//! - the lower node begins a session only on an answer to its own latest hello, and the higher only on a hello that
//!   names the session of its own latest answer, so a recording begins nothing;
//! - within a session each packet has a number of its own, which the receiver's window takes once.

pub mod introduction;
mod key;
mod noise;
mod session;
mod stream;
#[cfg(test)]
mod tests;
mod window;
mod wire;

pub use key::{JobKey, fingerprint, random};
pub use session::{OVERHEAD, Outlet};
pub use stream::{Progress, SealedStream};

use crate::version::Version;
use lockclock_protocol::Slot;
use noise::{Claims, Credentials, Kind, ReceivedHello, SentHello, Tag};
use serde::{Deserialize, Serialize};
use session::{Session, SessionId};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SLOT_BITS: u32 = 14;

/// Whom a packet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The handshake.
    Handshake,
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
        let lane =
            [Self::Handshake, Self::Link, Self::OutOfBand, Self::Preface][usize::from(label >> SLOT_BITS)];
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
    Garbage,
    /// It was seen before, or comes too late to tell.
    Replayed,
    /// No session opens it: it is forged, or one side has restarted.
    Unreadable,
    /// A hello that was made with another key.
    OtherKey,
    /// A hello from a job with other settings.
    OtherJob,
    /// A handshake that claims to come from another version or build.
    OtherVersion(Version),
}

/// What came of a genuine packet of the handshake.
#[derive(Debug, Default)]
pub struct Greeted {
    /// Whether a new session began.
    pub began: bool,
    /// The packet to send back, while either side still lacks the session.
    pub reply: Option<Vec<u8>>,
}

/// A session that this node has answered for, and that the peer has not yet shown that it has.
struct Offer {
    answer: Vec<u8>,
    session: Session,
}

#[derive(Default)]
struct Peer {
    session: Option<Box<Session>>,
    /// Repeated as it is until the session changes, so that forged packets make this node draw no new keys.
    hello: Option<Box<SentHello>>,
    /// The latest hello that was answered. A repeat of it must not lead to a second session.
    answered: Option<Tag>,
    offer: Option<Box<Offer>>,
}

impl Peer {
    fn session_id(&self) -> Option<SessionId> {
        self.session.as_ref().map(|session| session.id)
    }

    fn begin(&mut self, session: Session) {
        (self.session, self.hello) = (Some(Box::new(session)), None);
    }
}

/// One node's sessions with all the others.
pub struct Sealer {
    me: Slot,
    credentials: Credentials,
    identity: [u8; 32],
    peers: Vec<Peer>,
}

impl Sealer {
    /// A new run of the node in slot `me`. Only nodes with the same key, `identity` and build get a session.
    pub fn new(me: Slot, slots: u16, key: JobKey, identity: [u8; 32]) -> Self {
        assert!(slots <= 1 << SLOT_BITS);
        let peers = (0..slots).map(|_| Peer::default()).collect();
        Self { me, credentials: Credentials { key, version: Version::own() }, identity, peers }
    }

    /// The two nodes of a job that has no network, with a session between them.
    pub fn pair(key: &JobKey) -> (Self, Self) {
        let [mut a, mut b] = [0, 1].map(|slot| Self::new(Slot(slot), 2, key.clone(), [0; 32]));
        let mut next = Some(a.hello(b.me));
        while let Some(packet) = next {
            next = b.handle_handshake(&packet).expect("they share the key").reply;
            std::mem::swap(&mut a, &mut b);
        }
        (a, b)
    }

    /// Whether packets for `to` can be sealed.
    pub fn has_session(&self, to: Slot) -> bool {
        self.peers[to.index()].session.is_some()
    }

    /// A hello that starts a handshake, or mends one. It does no harm to a session that both ends have.
    pub fn hello(&mut self, to: Slot) -> Vec<u8> {
        let peer = &mut self.peers[to.index()];
        let claims = Claims { to, identity: self.identity, session: peer.session_id() };
        peer.hello.get_or_insert_with(|| self.credentials.write_hello(self.me, &claims).into()).packet.clone()
    }

    /// The lane and the other node of this job that a packet claims to come from.
    pub fn sender(&self, packet: &[u8]) -> Option<(Lane, Slot)> {
        Lane::claimed(packet).filter(|&(_, from)| from != self.me && from.index() < self.peers.len())
    }

    /// Takes a packet of [`Lane::Handshake`].
    pub fn handle_handshake(&mut self, packet: &[u8]) -> Result<Greeted, Refusal> {
        let (_, from) = self.sender(packet).ok_or(Refusal::Garbage)?;
        match self.credentials.parse(from, packet)? {
            (Kind::Hello, message) => self.handle_hello(from, self.credentials.read_hello(from, message)?),
            (Kind::Answer(to), message) => self.handle_answer(from, to, message),
        }
    }

    fn handle_hello(&mut self, from: Slot, hello: ReceivedHello) -> Result<Greeted, Refusal> {
        let Claims { to, identity, session: theirs } = hello.claims;
        if identity != self.identity {
            return Err(Refusal::OtherJob);
        } else if to != self.me {
            return Err(Refusal::Garbage);
        }
        let peer = &mut self.peers[from.index()];
        if theirs.is_some() && theirs == peer.session_id() {
            return Ok(Greeted::default());
        } else if from > self.me {
            return Ok(Greeted { began: false, reply: Some(self.hello(from)) });
        } else if let Some(offer) = peer.offer.take_if(|offer| theirs == Some(offer.session.id)) {
            peer.begin(offer.session);
            return Ok(Greeted { began: true, reply: None });
        }
        if peer.answered.replace(hello.tag) != Some(hello.tag) {
            let (answer, session) = self.credentials.write_answer(self.me, hello);
            peer.offer = Some(Box::new(Offer { answer, session }));
        }
        Ok(Greeted { began: false, reply: peer.offer.as_ref().map(|offer| offer.answer.clone()) })
    }

    /// Begins the session, and says so with a new hello.
    fn handle_answer(&mut self, from: Slot, to: Tag, message: &[u8]) -> Result<Greeted, Refusal> {
        if from <= self.me {
            return Err(Refusal::Replayed);
        }
        let peer = &mut self.peers[from.index()];
        let hello = peer.hello.as_mut().ok_or(Refusal::Replayed)?;
        let session = hello.read_answer(self.me, to, message)?;
        peer.begin(session);
        Ok(Greeted { began: true, reply: Some(self.hello(from)) })
    }

    /// Appends the sealed form of `text` to `out`. There must be a session.
    pub fn seal(&mut self, to: Slot, lane: Lane, carrier: Carrier, text: &[u8], out: &mut Vec<u8>) {
        self.outlet(to).expect("the caller checked for a session").seal(lane, carrier, text, out);
    }

    /// What seals packets for `to`, until it restarts.
    pub fn outlet(&self, to: Slot) -> Option<&Arc<Outlet>> {
        self.peers[to.index()].session.as_ref().map(|session| &session.outlet)
    }

    /// Opens a sealed packet in place, and gives its text.
    pub fn open<'a>(&mut self, carrier: Carrier, packet: &'a mut [u8]) -> Result<&'a [u8], Refusal> {
        let (lane, from) = self.sender(packet).ok_or(Refusal::Garbage)?;
        self.peers[from.index()].session.as_mut().ok_or(Refusal::Unreadable)?.open(lane, carrier, packet)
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
