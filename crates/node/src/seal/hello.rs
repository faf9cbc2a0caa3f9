//! The one message of the handshake. It is signed with the job's key, and holds no secret.

use super::{Boot, Challenge, Lane, Refusal};
use lockclock_protocol::Slot;
use ring::hmac;
use serde::{Deserialize, Serialize};

/// Tells a hello under another key from noise.
const MAGIC: &[u8] = b"lockclock";
const SIGNATURE_BYTES: usize = 32;

/// What one node tells another of itself, and of what it has heard from the other.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub to: Slot,
    /// A hash of all that the job's nodes must agree on.
    pub identity: [u8; 32],
    pub boot: Boot,
    /// For the receiver to echo.
    pub challenge: Challenge,
    /// The receiver's challenge, if this answers a hello.
    pub echo: Option<Challenge>,
    /// The run of the receiver that the sender has a session with.
    pub knows: Option<Boot>,
    /// The sender's next packet number on each carrier.
    pub numbers: [u64; 2],
}

impl Hello {
    pub fn sign(&self, from: Slot, key: &hmac::Key) -> Vec<u8> {
        let head = [&Lane::Hello.label(from)[..], MAGIC].concat();
        let mut bytes = postcard::to_extend(self, head).expect("a hello can be encoded");
        bytes.extend_from_slice(hmac::sign(key, &bytes).as_ref());
        bytes
    }

    pub fn verify(bytes: &[u8], key: &hmac::Key) -> Result<Self, Refusal> {
        let (signed, signature) = bytes.split_last_chunk::<SIGNATURE_BYTES>().ok_or(Refusal::Noise)?;
        let body = signed.get(size_of::<u16>()..).and_then(|rest| rest.strip_prefix(MAGIC));
        let body = body.ok_or(Refusal::Noise)?;
        hmac::verify(key, signed, signature).map_err(|_| Refusal::OtherKey)?;
        postcard::from_bytes(body).map_err(|_| Refusal::OtherJob)
    }
}
