//! Hands open files from one worker to another on the same machine, where both then have one offset and one set of locks.
//!
//! They go through a socket with a random name. Any user could connect to that, so each end checks whose the other is.

use crate::base::context::Flag;
use crate::base::system_call::SystemCall;
use libc::c_int;
use lockclock_sys::descriptor::FIRST_PRIVATE;
use rustix::io::{Errno, Result, fcntl_dupfd_cloexec};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags,
    SocketType, accept_with, bind, connect, listen, sendmsg, socket_with,
};
use serde::{Deserialize, Serialize};
use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};

const FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);
/// Every worker of a machine may leave a parcel before the first is taken.
const BACKLOG: c_int = 4096;

/// The system calls that a handover takes, beyond those that any program makes.
pub const CALLS: [i64; 8] = {
    use libc::*;
    [SYS_socket, SYS_bind, SYS_listen, SYS_accept4, SYS_connect, SYS_getsockopt, SYS_sendmsg, SYS_recvmsg]
};
/// Whether a seccomp filter in this process may kill it for one of those. It is then as if on a machine of its own.
pub static IS_FORBIDDEN: Flag = Flag::new();

/// The name of an [`Inbox`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Name([u8; 16]);

/// Where other workers may leave files.
pub struct Inbox(OwnedFd);

/// A connection to an inbox, at either end. Neither ever waits.
pub struct Parcel(OwnedFd);

/// An inbox that is emptied by a child, with a number to keep each parcel under in turn. So it takes two, however many there are.
pub struct Parcels(Inbox, Parcel);

/// A copy of a descriptor under a number that the program does not expect.
pub fn lift(file: impl AsFd) -> Result<OwnedFd> {
    fcntl_dupfd_cloexec(file, FIRST_PRIVATE)
}

fn socket() -> Result<OwnedFd> {
    if IS_FORBIDDEN.get() {
        return Err(Errno::PERM);
    }
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, FLAGS, None)?;
    // The program may have lowered its limit.
    Ok(lift(&socket).unwrap_or(socket))
}

fn is_own_users(connection: &OwnedFd) -> bool {
    socket_peercred(connection).is_ok_and(|peer| peer.uid == rustix::process::geteuid())
}

impl Inbox {
    pub fn open() -> Result<(Self, Name)> {
        let (socket, mut name) = (socket()?, Name([0; _]));
        rustix::rand::getrandom(&mut name.0, rustix::rand::GetRandomFlags::empty())?;
        bind(&socket, &SocketAddrUnix::new_abstract_name(&name.0)?)?;
        listen(&socket, BACKLOG)?;
        Ok((Self(socket), name))
    }

    /// What has been left there by now.
    pub fn collect(self) -> Result<Parcel> {
        loop {
            let connection = accept_with(&self.0, FLAGS)?;
            if is_own_users(&connection) {
                drop(self);
                return lift(connection).map(Parcel);
            }
        }
    }
}

impl Parcels {
    pub fn open() -> Result<(Self, Name)> {
        let (inbox, name) = Inbox::open()?;
        let place = Parcel(lift(&inbox.0)?);
        Ok((Self(inbox, place), name))
    }

    /// Goes on to the next, if there is one. It allocates nothing, and calls nothing of libc's.
    pub fn next(&self) -> Option<&Parcel> {
        let Self(inbox, place) = self;
        loop {
            let connection = accept_with(&inbox.0, FLAGS).ok()?;
            let (is_wanted, number) = (is_own_users(&connection), connection.into_raw_fd() as usize);
            let arguments = [number, place.0.as_raw_fd() as usize, libc::O_CLOEXEC as usize];
            // SAFETY: both descriptors are ours, and neither call takes a pointer.
            unsafe {
                let is_placed = is_wanted && SystemCall::new(libc::SYS_dup3, arguments).make_raw().is_ok();
                _ = SystemCall::new(libc::SYS_close, [number]).make_raw();
                if is_placed {
                    return Some(place);
                }
            }
        }
    }
}

impl Parcel {
    /// It fails if the inbox is on another machine.
    pub fn to(name: Name) -> Result<Self> {
        let socket = socket()?;
        connect(&socket, &SocketAddrUnix::new_abstract_name(&name.0)?)?;
        if is_own_users(&socket) { Ok(Self(socket)) } else { Err(Errno::PERM) }
    }

    /// Adds a file, with the number that it is to have.
    pub fn add(&self, file: BorrowedFd, number: c_int) -> Result<()> {
        let (mut space, files) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(&self.0, &[IoSlice::new(&number.to_ne_bytes())], &mut control, SendFlags::NOSIGNAL).map(drop)
    }

    /// Takes the next out, under the lowest free number. It allocates nothing, and calls nothing of libc's.
    pub fn take(&self) -> Option<(OwnedFd, c_int)> {
        let mut number = [0; size_of::<c_int>()];
        Some((lockclock_sys::descriptor::receive_file(&self.0, &mut number)?, c_int::from_ne_bytes(number)))
    }
}
