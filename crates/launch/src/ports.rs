//! Keeps the jobs that start from one machine from choosing the same ports.
//!
//! Trying a port is not enough. A job that restarts lets go of its nodes' ports at every restart, and has none of them
//! between choosing them and starting its wardens.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

/// How many ports are claimed with one descriptor.
const BLOCK: u16 = 8;

/// Other jobs choose none of some ports while this is kept. The kernel ends it with its process.
#[derive(Default)]
pub struct Claim {
    _names: Vec<UnixDatagram>,
}

impl Claim {
    /// Claims the ports of `addresses`, unless another job has claimed any.
    pub fn of(addresses: &[SocketAddr]) -> Option<Self> {
        let mut names = Vec::new();
        for block in BTreeSet::from_iter(addresses.iter().map(|address| address.port() / BLOCK)) {
            let name = net::SocketAddr::from_abstract_name(format!("lockclock-ports-{}", block * BLOCK));
            match name.and_then(|name| UnixDatagram::bind_addr(&name)) {
                Ok(socket) => names.push(socket),
                Err(error) if error.kind() == ErrorKind::AddrInUse => return None,
                // Where such names are forbidden, no job has one.
                Err(_) => {}
            }
        }
        Some(Self { _names: names })
    }
}
