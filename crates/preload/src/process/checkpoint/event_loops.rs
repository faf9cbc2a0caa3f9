//! What an idle event loop has open, as Python's `asyncio` does for good: an epoll set, and a pair of sockets by which it is woken.

use crate::base::system_call::borrow;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl, fstat};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};

/// The descriptors that an epoll set watches, each with its events and its data.
pub struct Interests(Vec<(RawFd, u32, u64)>);

impl Interests {
    /// Nothing if any has a state that the kernel does not tell, or has lost its number.
    pub fn capture(set: RawFd) -> Option<Self> {
        // As in `tfd: 5 events: 19 data: 5 pos:0 ino:61af sdev:7`.
        let parse = |line: &str| {
            let [_, number, _, events, _, data, _, inode, ..] = Vec::from_iter(line.split_whitespace())[..]
            else {
                return None;
            };
            let hex = |text| u64::from_str_radix(text, 16).ok();
            let (number, events) = (number.parse().ok()?, hex(events)? as u32);
            let is_plain = events & (EventFlags::ET | EventFlags::ONESHOT).bits() == 0;
            let is_open = fstat(borrow(number)).ok()?.st_ino == hex(inode.strip_prefix("ino:")?)?;
            (is_plain && is_open).then_some((number, events, hex(data)?))
        };
        let about = std::fs::read_to_string(format!("/proc/self/fdinfo/{set}")).ok()?;
        about.lines().filter(|it| it.starts_with("tfd:")).map(parse).collect::<Option<_>>().map(Self)
    }

    pub fn empty_set() -> Result<OwnedFd, Errno> {
        epoll::create(CreateFlags::CLOEXEC)
    }

    /// All descriptors must be open again.
    pub fn add_to(&self, set: BorrowedFd) -> Result<(), Errno> {
        self.0.iter().try_for_each(|&(number, events, data)| {
            epoll::add(set, borrow(number), EventData::new_u64(data), EventFlags::from_bits_retain(events))
        })
    }
}

/// One of a pair of stream sockets that are as they were made, and have nothing to be read.
pub struct End {
    pub inode: u64,
    /// That of the other.
    pub peer: u64,
    flags: OFlags,
}

impl End {
    pub fn capture(socket: BorrowedFd, inode: u64) -> Option<Self> {
        let flags = fcntl_getfl(socket).ok().filter(|it| !it.contains(OFlags::ASYNC))?;
        let is_as_new = ioctl_fionread(socket) == Ok(0)
            && options_of(socket)? == options_of(Self::pair().ok()?.0.as_fd())?;
        Some(Self { inode, peer: is_as_new.then(|| peer_of(inode))??, flags })
    }

    pub fn pair() -> Result<(OwnedFd, OwnedFd), Errno> {
        rustix::net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)
    }

    /// Makes one of a new pair like this.
    pub fn shape(&self, socket: BorrowedFd) -> Result<(), Errno> {
        fcntl_setfl(socket, self.flags)
    }
}

fn options_of(socket: BorrowedFd) -> Option<impl PartialEq + use<>> {
    Some((
        (
            sockopt::socket_domain(socket).ok()?,
            sockopt::socket_type(socket),
            sockopt::socket_passcred(socket),
        ),
        [Timeout::Recv, Timeout::Send].map(|it| sockopt::socket_timeout(socket, it)),
        sockopt::socket_send_buffer_size(socket),
    ))
}

/// The inode at the other end of a local socket, if that has no name and has not been shut down. See `sock_diag(7)`.
fn peer_of(inode: u64) -> Option<u64> {
    const BY_FAMILY: u32 = 20;
    const SHOW_NAME_AND_PEER: u32 = 1 | 4;
    /// The heads of two attributes, which are a length and a type.
    const PEER: u32 = 8 | 2 << 16;
    const SHUTDOWN: u32 = 5 | 6 << 16;
    let (kind, family, any) =
        (BY_FAMILY | (libc::NLM_F_REQUEST as u32) << 16, libc::AF_UNIX as u32, u32::MAX);
    let request = [40, kind, 0, 0, family, any, inode.try_into().ok()?, SHOW_NAME_AND_PEER, any, any];
    let kernel = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::RAW,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )
    .ok()?;
    rustix::net::send(&kernel, request.map(u32::to_le_bytes).as_flattened(), SendFlags::empty()).ok()?;
    let mut answer = [[0; 4]; 12];
    rustix::net::recv(&kernel, answer.as_flattened_mut(), RecvFlags::DONTWAIT).ok()?;
    // A name would come first.
    match answer.map(u32::from_le_bytes) {
        [_, BY_FAMILY, .., PEER, peer, SHUTDOWN, 0] => Some(peer.into()),
        _ => None,
    }
}
