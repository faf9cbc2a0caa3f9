//! Which lockclock this process is. Only processes of one version and one build may work together.

use lockclock_protocol::wire;
use object::Object;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::File;
use std::sync::LazyLock;

/// A version of the protocol, and one build of it. Its encoding begins every handshake, and must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The protocol's version.
    pub protocol: u16,
    /// The start of the executable's build ID, which the linker derives from its contents. Zero if it has none.
    pub build: [u8; 8],
}

impl Version {
    /// That of the running executable, even if its file has been replaced since it started.
    pub fn own() -> Self {
        static BUILD: LazyLock<[u8; 8]> = LazyLock::new(|| build_id().unwrap_or_default());
        Self { protocol: wire::VERSION, build: *BUILD }
    }
}

fn build_id() -> Option<[u8; 8]> {
    let executable = object::ReadCache::new(File::open("/proc/self/exe").ok()?);
    object::File::parse(&executable).ok()?.build_id().ok()??.first_chunk().copied()
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "protocol {}, build {:016x}", self.protocol, u64::from_be_bytes(self.build))
    }
}
