//! A file that takes a job's output is *hidden* if the workers have a socket in its place, for the sake of whole lines or tags.
//!
//! The name of the socket's other end says so. To borrow the file for one call, a worker sends a byte among its output, and
//! with that a socket for the answer. So the answer comes when all earlier output has been dealt with.

use crate::descriptor::send_file;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{read, retry_on_intr};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, SocketAddrUnix,
    SocketFlags, SocketType, bind, getpeername, recv, recvmsg, send, socketpair,
};
use std::io::{self, ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

/// Whether a hidden file can be borrowed.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// The socket's reader writes to it at once, and adds nothing.
    Near,
    /// It is on another machine, or the output is held or tagged on its way.
    Far,
}

impl Reach {
    fn prefix(self) -> &'static str {
        if self == Self::Near { "lockclock-near-file-" } else { "lockclock-far-file-" }
    }

    /// Names the reader's end of the socket.
    pub fn announce(self, reader: BorrowedFd, unique: u64) -> io::Result<()> {
        let name = format!("{}{unique:016x}", self.prefix());
        Ok(bind(reader, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?)
    }

    /// That of the file which a descriptor hides, if any.
    pub fn behind(socket: BorrowedFd) -> Option<Self> {
        let peer = SocketAddrUnix::try_from(getpeername(socket).ok()??).ok()?;
        let name = peer.abstract_name()?;
        [Self::Near, Self::Far].into_iter().find(|it| name.starts_with(it.prefix().as_bytes()))
    }
}

/// What the file is borrowed for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// A call that changes neither its bytes nor where the next will go.
    Look,
    /// Any other. All output must then lie where it would if each write had gone straight there.
    Change,
}

/// The answer.
pub struct Loan {
    /// It has one offset with the command's.
    pub file: OwnedFd,
    /// How many bytes of unfinished lines have yet to follow that.
    pub held_bytes: u64,
}

/// Asks for the file, without allocating. `None` if that is refused.
pub fn borrow(socket: BorrowedFd, purpose: Purpose) -> io::Result<Option<Loan>> {
    let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    send(&ours, &[purpose as u8], SendFlags::NOSIGNAL)?;
    while let Err(error) = send_file(socket, theirs.as_fd()) {
        if error.kind() != ErrorKind::WouldBlock {
            return Err(error);
        }
        retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::OUT)], None))?;
    }
    drop(theirs);
    let (mut held_bytes, mut space) = ([0; 8], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    if retry_on_intr(|| read(&ours, &mut held_bytes))? < held_bytes.len() {
        return Ok(None);
    }
    let mut control = RecvAncillaryBuffer::new(&mut space);
    retry_on_intr(|| {
        recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let file = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut files)) => files.next(),
        _ => None,
    };
    Ok(Some(Loan { file: file.ok_or(rustix::io::Errno::MFILE)?, held_bytes: u64::from_ne_bytes(held_bytes) }))
}

/// Answers the worker that has sent this socket. `prepare` gives the bytes that are still held, or refuses.
pub fn lend(
    asker: OwnedFd,
    file: BorrowedFd,
    prepare: impl FnOnce(Purpose) -> Option<u64>,
) -> io::Result<()> {
    let mut purpose = [0];
    recv(&asker, &mut purpose, RecvFlags::DONTWAIT)?;
    match prepare(if purpose == [Purpose::Change as u8] { Purpose::Change } else { Purpose::Look }) {
        Some(held_bytes) => {
            send(&asker, &held_bytes.to_ne_bytes(), SendFlags::NOSIGNAL)?;
            send_file(asker.as_fd(), file)
        }
        // A child of the worker's may have this end open too.
        None => Ok(rustix::net::shutdown(&asker, rustix::net::Shutdown::Write)?),
    }
}
