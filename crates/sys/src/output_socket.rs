//! Whole lines and tags need to know who wrote what, so several ranks, and workers with `--tag-output`, print to a socket. If that
//! leads to a file it has a name, by which any descriptor of it can be recognised, also after a checkpoint.

use rustix::io::Errno;
use rustix::net::{SocketAddrUnix, bind, getsockname};
use std::os::fd::AsFd;

/// How its abstract name begins. Nothing listens there.
pub const NAME: &str = "lockclock-output-file-";

/// Says that the workers' socket leads to a file. No other may have the same `nonce`.
pub fn name(socket: impl AsFd, nonce: u64) -> Result<(), Errno> {
    bind(socket, &SocketAddrUnix::new_abstract_name(format!("{NAME}{nonce:016x}").as_bytes())?)
}

/// Whether one of this process's own descriptors is such a socket.
pub fn leads_to_file(descriptor: impl AsFd) -> bool {
    let address = getsockname(descriptor).and_then(SocketAddrUnix::try_from);
    address.is_ok_and(|it| it.abstract_name().is_some_and(|name| name.starts_with(NAME.as_bytes())))
}
