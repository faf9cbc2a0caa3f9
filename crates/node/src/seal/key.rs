//! The job's secret.

use ring::{digest, rand};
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

/// A job's secret. Whoever has it can join the job and so read its memory.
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

    pub(super) fn bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl std::fmt::Debug for JobKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("JobKey(..)")
    }
}
