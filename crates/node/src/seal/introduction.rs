//! Tells the far end of a [`SealedStream`](super::SealedStream) why its handshake has failed.
//!
//! That handshake cannot tell a wrong key from another job or build, and a node's hello can. So one is sent, on a connection
//! of its own. It is never answered, so a stranger learns nothing by it.

use super::noise::{Claims, Credentials};
use super::{JobKey, Lane, Refusal};
use crate::net::Contact;
use crate::version::Version;
use lockclock_protocol::Slot;
use rustix::net::{RecvFlags, recv};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

/// How such a connection begins. A sealed one begins with the length of its first piece, which is between 1 and 255.
const MARK: [u8; 2] = [0; 2];
const MAX_BYTES: u64 = 256;

fn credentials(key: &JobKey) -> Credentials {
    Credentials { key: key.clone(), version: Version::own() }
}

/// Introduces this `machine` of the job with this `identity`.
pub fn send(
    to: SocketAddr,
    machine: u16,
    key: &JobKey,
    identity: [u8; 32],
    patience: Duration,
) -> io::Result<()> {
    let hello =
        credentials(key).write_hello(Slot(machine), &Claims { to: Slot(machine), identity, session: None });
    TcpStream::connect_timeout(&to, patience)?.write_all(&[&MARK[..], &hello.packet].concat())
}

/// The machine that a connection introduces, and how that differs. Nothing is read of one that does not.
pub fn read(
    stream: &TcpStream,
    key: &JobKey,
    identity: [u8; 32],
    patience: Duration,
) -> io::Result<Option<(u16, Contact)>> {
    let (mut first, mut bytes) = ([u8::MAX], Vec::new());
    stream.set_read_timeout(Some(patience))?;
    rustix::io::retry_on_intr(|| recv(stream, &mut first, RecvFlags::PEEK))?;
    if first[0] != MARK[0] {
        return Ok(None);
    }
    stream.take(MAX_BYTES).read_to_end(&mut bytes)?;
    let packet = bytes.strip_prefix(&MARK).unwrap_or_default();
    let (own, (_, from)) = (credentials(key), Lane::claimed(packet).ok_or(io::ErrorKind::InvalidData)?);
    let contact = match own.parse(from, packet).and_then(|(_, message)| own.read_hello(from, message)) {
        Ok(hello) if hello.claims.identity != identity => Contact::OtherJob,
        Err(Refusal::OtherKey) => Contact::OtherKey,
        Err(Refusal::OtherVersion(version)) => Contact::OtherVersion(version),
        _ => return Err(io::ErrorKind::InvalidData.into()),
    };
    Ok(Some((from.0, contact)))
}
