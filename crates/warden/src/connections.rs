//! What the kernel tells anyone of this machine's TCP connections, as `sock_diag(7)` describes it.

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use std::io::{self, ErrorKind};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u8 = 2;
const TCP_ESTABLISHED: u32 = 1;
/// The sizes of `nlmsghdr`, `inet_diag_sockid` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const ID_BYTES: usize = 48;
const MESSAGE_BYTES: usize = 72;

/// One that is established, as it stood at some moment.
#[derive(Clone, Copy)]
pub struct Connection {
    family: u8,
    id: [u8; ID_BYTES],
    pub user: u32,
    pub inode: u32,
    /// The bytes that its owner has written so far, and those that the other end has acknowledged.
    pub written: u64,
    acknowledged: u64,
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

impl Connection {
    /// All of them.
    pub fn all() -> io::Result<Vec<Self>> {
        let of = |family: i32| ask(family as u8, libc::NLM_F_DUMP, &[0; ID_BYTES]);
        // A kernel may lack IPv6.
        Ok([of(libc::AF_INET)?, of(libc::AF_INET6).unwrap_or_default()].concat())
    }

    /// How it stands now, unless it has ended.
    pub fn now(&self) -> Option<Self> {
        ask(self.family, 0, &self.id).ok()?.pop()
    }

    /// Whether the other end has all that had been `written` at an earlier look. That count may be too high, and never be
    /// reached: the kernel measures the queue first, and an acknowledgement may come before it counts those.
    pub fn has_delivered(&self, written: u64) -> bool {
        self.acknowledged >= written || self.acknowledged == self.written
    }

    /// From an `inet_diag_msg` and its attributes, of which one is a `tcp_info`.
    fn parse(message: &[u8]) -> Option<Self> {
        let word = |offset| field(message, offset).map(u32::from_ne_bytes);
        let mut attribute =
            message.get(MESSAGE_BYTES..).filter(|_| u32::from(message[1]) == TCP_ESTABLISHED)?;
        while u16::from_ne_bytes(field(attribute, 2)?) != u16::from(INET_DIAG_INFO) {
            let length = usize::from(u16::from_ne_bytes(field(attribute, 0)?));
            attribute = attribute.get(length.max(1).next_multiple_of(4)..)?;
        }
        let acknowledged = u64::from_ne_bytes(field(attribute, 4 + 120)?);
        let (id, written) = (field(message, 4)?, acknowledged + u64::from(word(60)?));
        Some(Self { family: message[0], id, user: word(64)?, inode: word(68)?, written, acknowledged })
    }
}

fn ask(family: u8, flags: i32, id: &[u8; ID_BYTES]) -> io::Result<Vec<Connection>> {
    let socket = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    let request: [&[u8]; 7] = [
        &((HEADER_BYTES + 8 + ID_BYTES) as u32).to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes(),
        &[0; 8],
        &[family, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1), 0],
        &(1_u32 << TCP_ESTABLISHED).to_ne_bytes(),
        id,
    ];
    send(&socket, &request.concat(), SendFlags::empty())?;
    let (mut buffer, mut found) = (vec![0; 64 << 10], Vec::new());
    loop {
        let (count, _) = rustix::io::retry_on_intr(|| recv(&socket, &mut buffer[..], RecvFlags::empty()))?;
        let mut rest = &buffer[..count];
        while let Some((length, kind)) = field(rest, 0).zip(field(rest, 4)) {
            let length = u32::from_ne_bytes(length) as usize;
            match (u16::from_ne_bytes(kind), rest.get(HEADER_BYTES..length)) {
                (SOCK_DIAG_BY_FAMILY, Some(message)) => found.extend(Connection::parse(message)),
                (kind, _) if i32::from(kind) == libc::NLMSG_DONE => return Ok(found),
                _ => return Err(ErrorKind::NotFound.into()),
            }
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
        if flags == 0 {
            return Ok(found);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_queue_has_delivered_even_a_count_that_was_too_high() {
        let with = |written| Connection {
            family: 0,
            id: [0; ID_BYTES],
            user: 0,
            inode: 0,
            written,
            acknowledged: 12,
        };
        assert!(with(12).has_delivered(24) && with(30).has_delivered(12) && !with(30).has_delivered(24));
    }
}
