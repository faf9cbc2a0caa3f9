//! Reads the whole job's traffic counters at both ends of the window.

use super::window::{Window, sleep_until};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::thread::JoinHandle;

/// Bytes that nodes sent to each other, packet headers included. A part of `lockclock status --json`.
#[derive(Deserialize)]
pub struct Wire {
    pub wire_bytes: u64,
    pub bytes_by_purpose: BTreeMap<String, u64>,
    nodes_reporting: u32,
}

impl Wire {
    fn read() -> Option<Self> {
        let address = SocketAddr::from_abstract_name(std::env::var("LOCKCLOCK_STATUS").ok()?).ok()?;
        serde_json::from_reader(std::io::BufReader::new(UnixStream::connect_addr(&address).ok()?)).ok()
    }

    /// Nothing, if a node has taken its counters to the grave.
    fn since(mut self, earlier: &Self) -> Option<Self> {
        self.wire_bytes = self.wire_bytes.checked_sub(earlier.wire_bytes)?;
        for (purpose, bytes) in &mut self.bytes_by_purpose {
            *bytes = bytes.checked_sub(earlier.bytes_by_purpose.get(purpose).copied().unwrap_or(0))?;
        }
        (self.nodes_reporting == earlier.nodes_reporting).then_some(self)
    }
}

/// A thread of its own, since the worker may be deep in a wait when the moment comes. It touches no
/// shared memory.
pub struct Meter(JoinHandle<Option<Wire>>);

impl Meter {
    pub fn start(window: Window) -> Self {
        Self(std::thread::spawn(move || {
            sleep_until(window.start);
            let before = Wire::read()?;
            sleep_until(window.end);
            Wire::read()?.since(&before)
        }))
    }

    pub fn finish(self) -> Option<Wire> {
        self.0.join().ok()?
    }
}
