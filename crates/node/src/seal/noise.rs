//! The two messages of a Noise handshake with a pre-shared key, and how each lies in a packet.
//!
//! A packet is: lane and sender (2 bytes), [`MAGIC`], a [`Header`], and the Noise message. A hello's prologue covers
//! all that it has in the clear, and an answer is good only for the hello that it was made for.

use super::session::{Session, SessionId};
use super::{JobKey, Lane, Refusal};
use crate::version::Version;
use lockclock_protocol::Slot;
use serde::{Deserialize, Serialize};
use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
use snow::{Builder, HandshakeState};

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// Tells a handshake under another key from garbage.
const MAGIC: &[u8] = b"lockclock";
/// Room for either Noise message.
const MAX_MESSAGE: usize = 128;

/// The authentication tag that ends a hello, and so names it.
pub type Tag = [u8; 16];

/// What follows the sender's version in the clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Noise's first message.
    Hello,
    /// Noise's second message, for the hello that is named.
    Answer(Tag),
}

type Header = (Version, Kind);

/// What a hello says. It is encrypted under the job's key alone, so it holds no secret.
#[derive(Debug, Serialize, Deserialize)]
pub struct Claims {
    pub to: Slot,
    /// A hash of all that the job's nodes must agree on.
    pub identity: [u8; 32],
    /// The session that the sender has with the receiver.
    pub session: Option<SessionId>,
}

/// What a node must have in common with another, in order to understand its handshakes.
pub struct Credentials {
    pub key: JobKey,
    pub version: Version,
}

/// A hello of this node's, with the ephemeral key that its answer needs.
pub struct SentHello {
    pub packet: Vec<u8>,
    noise: HandshakeState,
}

/// A hello that a holder of the job's key made, though perhaps long ago.
pub struct ReceivedHello {
    pub claims: Claims,
    pub tag: Tag,
    noise: HandshakeState,
}

impl Credentials {
    fn head(&self, from: Slot, kind: Kind) -> Vec<u8> {
        let start = [&Lane::Handshake.label(from)[..], MAGIC].concat();
        postcard::to_extend::<Header, _>(&(self.version, kind), start).expect("a header can be encoded")
    }

    /// Splits a packet into its kind and its Noise message.
    pub fn parse<'a>(&self, from: Slot, packet: &'a [u8]) -> Result<(Kind, &'a [u8]), Refusal> {
        let body = packet.get(size_of::<u16>()..).and_then(|rest| rest.strip_prefix(MAGIC));
        let (version, rest) =
            body.and_then(|it| postcard::take_from_bytes(it).ok()).ok_or(Refusal::Garbage)?;
        if version != self.version {
            return Err(Refusal::OtherVersion(version));
        }
        let (kind, _) = postcard::take_from_bytes(rest).map_err(|_| Refusal::Garbage)?;
        Ok((kind, packet.strip_prefix(&self.head(from, kind)[..]).ok_or(Refusal::Garbage)?))
    }

    /// Begins a handshake, with a new ephemeral key.
    pub fn write_hello(&self, me: Slot, claims: &Claims) -> SentHello {
        let head = self.head(me, Kind::Hello);
        let mut noise = builder(&self.key, &head).build_initiator().expect("the pattern is supported");
        let claims = postcard::to_stdvec(claims).expect("claims can be encoded");
        SentHello { packet: write(&mut noise, head, &claims), noise }
    }

    /// Checks a hello. That takes no Diffie-Hellman operation, so forged ones cost little.
    pub fn read_hello(&self, from: Slot, message: &[u8]) -> Result<ReceivedHello, Refusal> {
        if message.len() > MAX_MESSAGE {
            return Err(Refusal::Garbage);
        }
        let tag = *message.last_chunk().ok_or(Refusal::Garbage)?;
        let head = self.head(from, Kind::Hello);
        let mut noise = builder(&self.key, &head).build_responder().expect("the pattern is supported");
        let mut text = [0; MAX_MESSAGE];
        let length = noise.read_message(message, &mut text).map_err(|_| Refusal::OtherKey)?;
        let claims = postcard::from_bytes(&text[..length]).map_err(|_| Refusal::OtherJob)?;
        Ok(ReceivedHello { claims, tag, noise })
    }

    /// Gives the answer to a hello, and the session that it makes if it arrives.
    pub fn write_answer(&self, me: Slot, mut hello: ReceivedHello) -> (Vec<u8>, Session) {
        let packet = write(&mut hello.noise, self.head(me, Kind::Answer(hello.tag)), &[]);
        (packet, Session::new(me, &mut hello.noise))
    }
}

impl SentHello {
    /// Ends the handshake, if `message` is a genuine answer to this hello. If not, another may still come.
    pub fn read_answer(&mut self, me: Slot, to: Tag, message: &[u8]) -> Result<Session, Refusal> {
        if !self.packet.ends_with(&to) {
            return Err(Refusal::Replayed);
        }
        self.noise.read_message(message, &mut []).map_err(|_| Refusal::Unreadable)?;
        Ok(Session::new(me, &mut self.noise))
    }
}

pub(super) fn builder<'a>(key: &'a JobKey, prologue: &'a [u8]) -> Builder<'a> {
    let primitives = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
    let builder =
        Builder::with_resolver(PATTERN.parse().expect("the pattern is valid"), Box::new(primitives));
    builder.psk(0, key.bytes()).and_then(|it| it.prologue(prologue)).expect("each is set once")
}

fn write(noise: &mut HandshakeState, mut head: Vec<u8>, text: &[u8]) -> Vec<u8> {
    let mut message = [0; MAX_MESSAGE];
    let length = noise.write_message(text, &mut message).expect("it is our turn, and the message fits");
    head.extend_from_slice(&message[..length]);
    head
}
