//! Tells the far end of a [`SealedStream`](super::SealedStream) why its handshake has failed.
//!
//! That handshake cannot tell a wrong key from another job or build, and a node's hello can. So one is sent, on a connection
//! of its own. It is never answered, so a stranger learns nothing by it.

use super::noise::{Claims, Credentials};
use super::{JobKey, Lane, Refusal};
use crate::net::Contact;
use crate::version::Version;
use lockclock_protocol::Slot;

fn credentials(key: &JobKey) -> Credentials {
    Credentials { key: key.clone(), version: Version::own() }
}

/// What introduces this `machine` of the job with this `identity`.
pub fn write(machine: u16, key: &JobKey, identity: [u8; 32]) -> Vec<u8> {
    credentials(key).write_hello(Slot(machine), &Claims { to: Slot(machine), identity, session: None }).packet
}

/// The machine that a packet introduces, and how that differs.
pub fn read(packet: &[u8], key: &JobKey, identity: [u8; 32]) -> Option<(u16, Contact)> {
    let (own, (_, from)) = (credentials(key), Lane::claimed(packet)?);
    let contact = match own.parse(from, packet).and_then(|(_, message)| own.read_hello(from, message)) {
        Ok(hello) if hello.claims.identity != identity => Contact::OtherJob,
        Err(Refusal::OtherKey) => Contact::OtherKey,
        Err(Refusal::OtherVersion(version)) => Contact::OtherVersion(version),
        _ => return None,
    };
    Some((from.0, contact))
}
