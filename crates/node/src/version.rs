//! Which lockclock this process is. Only processes of one version and one build may work together.

use crate::seal::fingerprint;
use lockclock_protocol::wire;
use object::Object;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::File;
use std::path::Path;
use std::sync::LazyLock;

/// A version of the protocol, and one build of it. Its encoding begins every handshake, and must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The protocol's version.
    pub protocol: u16,
    /// As [`build_of`] says of the executable.
    pub build: [u8; 8],
}

impl Version {
    /// That of the running executable, even if its file has been replaced since it started.
    pub fn own() -> Self {
        static BUILD: LazyLock<[u8; 8]> = LazyLock::new(|| build_of("/proc/self/exe".as_ref()));
        Self { protocol: wire::VERSION, build: *BUILD }
    }
}

/// The start of a file's build ID, which the linker derives from its contents, or else of a hash of those. Zero if the
/// file cannot be read.
pub fn build_of(path: &Path) -> [u8; 8] {
    let hash = || fingerprint(&std::fs::read(path).ok()?).first_chunk().copied();
    build_id(path).or_else(hash).unwrap_or_default()
}

fn build_id(path: &Path) -> Option<[u8; 8]> {
    let file = object::ReadCache::new(File::open(path).ok()?);
    object::File::parse(&file).ok()?.build_id().ok()??.first_chunk().copied()
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "protocol {}, build {:016x}", self.protocol, u64::from_be_bytes(self.build))
    }
}
