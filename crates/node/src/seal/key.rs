//! The job's secret, and the keys that are derived from it.

use super::Boot;
use lockclock_protocol::Slot;
use ring::{aead, digest, hkdf, hmac, rand};
use serde::{Deserialize, Serialize};

/// Bytes from the kernel's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    rand::SecureRandom::fill(&rand::SystemRandom::new(), &mut bytes).expect("the kernel gives random bytes");
    bytes
}

/// A SHA-256 hash.
pub fn fingerprint(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// A job's secret. Whoever has it can join the job and read its memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobKey([u8; 32]);

impl JobKey {
    /// A secret that nobody has had before.
    pub fn fresh() -> Self {
        Self(random())
    }

    /// The secret that a key file's contents stand for.
    pub fn from_contents(contents: &[u8]) -> Self {
        Self(fingerprint(contents))
    }

    pub(super) fn for_hellos(&self) -> hmac::Key {
        let key = self.extract();
        key.expand(&[b"hello"], hmac::HMAC_SHA256).expect("the length is valid").into()
    }

    /// The key of one direction between two runs of two nodes.
    pub(super) fn for_packets(&self, from: (Slot, Boot), to: (Slot, Boot)) -> aead::LessSafeKey {
        let key = self.extract();
        let info: [&[u8]; _] = [b"packets", &from.0.0.to_le_bytes(), &from.1, &to.0.0.to_le_bytes(), &to.1];
        aead::LessSafeKey::new(key.expand(&info, &aead::AES_128_GCM).expect("the length is valid").into())
    }

    fn extract(&self) -> hkdf::Prk {
        hkdf::Salt::new(hkdf::HKDF_SHA256, b"lockclock 1").extract(&self.0)
    }
}

impl std::fmt::Debug for JobKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("JobKey(..)")
    }
}
