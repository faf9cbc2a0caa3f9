//! The runtime's own file descriptors, in a process that belongs to someone else.

use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_getfd, fcntl_setfd, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::Uid;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Where the runtime keeps its descriptors: above those of most programs, below the usual limit of 1,024.
pub const FIRST_PRIVATE: RawFd = 1000;

/// A bit for each of the first of those numbers.
static RUNTIMES: AtomicU64 = AtomicU64::new(0);

/// The descriptors besides the three streams that this process's children inherit. It is for a process that opens no such
/// descriptor itself, and closes none.
pub fn passed_on() -> impl Iterator<Item = BorrowedFd<'static>> {
    let numbers =
        crate::descendants::numbered(c"/proc/self/fd").into_iter().filter(|&it| it > libc::STDERR_FILENO);
    // SAFETY: asking about one that has been closed only fails, and those that are kept stay open.
    let files = numbers.map(|number| unsafe { BorrowedFd::borrow_raw(number) });
    files.filter(|file| fcntl_getfd(file) == Ok(FdFlags::empty()))
}

/// The user at the other end of a local socket. rustix's `socket_peercred` fails for a peer in another namespace of ids, whose id reads as 0.
pub fn peers_user(socket: impl AsFd) -> io::Result<Uid> {
    peer_of(socket).map(|it| Uid::from_raw(it.uid))
}

/// Its process, unless that lies outside this one's namespace.
pub fn peers_process(socket: impl AsFd) -> Option<rustix::process::Pid> {
    rustix::process::Pid::from_raw(peer_of(socket).ok()?.pid)
}

fn peer_of(socket: impl AsFd) -> io::Result<libc::ucred> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (number, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&peer) as libc::socklen_t);
    // SAFETY: the kernel writes no more than that length.
    match unsafe {
        libc::getsockopt(number, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut length)
    } {
        0 => Ok(peer),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Renumbers a descriptor, so that the program's own are numbered as they would be without lockclock.
pub fn out_of_the_way(file: OwnedFd) -> OwnedFd {
    let moved = fcntl_dupfd_cloexec(&file, FIRST_PRIVATE).unwrap_or_else(|_| {
        fcntl_setfd(&file, FdFlags::CLOEXEC).expect("it is open");
        file
    });
    RUNTIMES.fetch_or(bit_of(moved.as_raw_fd()), Relaxed);
    moved
}

/// Whether a descriptor has been moved [out of the way](out_of_the_way). A worker keeps those for life.
pub fn is_runtimes(file: RawFd) -> bool {
    RUNTIMES.load(Relaxed) & bit_of(file) != 0
}

fn bit_of(file: RawFd) -> u64 {
    u32::try_from(file.saturating_sub(FIRST_PRIVATE))
        .ok()
        .and_then(|place| 1_u64.checked_shl(place))
        .unwrap_or(0)
}

/// Sends one byte, and a descriptor with it.
pub fn send_file(socket: BorrowedFd, file: BorrowedFd) -> io::Result<()> {
    let files = [file];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// Takes some bytes, and the descriptor that came with them. It allocates nothing, and calls nothing of libc's.
pub fn receive_file(socket: impl AsFd, bytes: &mut [u8]) -> Option<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    retry_on_intr(|| recvmsg(&socket, &mut [IoSliceMut::new(bytes)], &mut control, RecvFlags::CMSG_CLOEXEC))
        .ok()?;
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else { return None };
    files.next()
}

/// Has the kernel keep so many bytes for the readers of standard output and error, as far as those are pipes and it allows that.
pub fn widen_output(bytes: usize) {
    for stream in [libc::STDOUT_FILENO, libc::STDERR_FILENO] {
        // SAFETY: neither takes a pointer.
        unsafe {
            if usize::try_from(libc::fcntl(stream, libc::F_GETPIPE_SZ)).is_ok_and(|size| size < bytes) {
                libc::fcntl(stream, libc::F_SETPIPE_SZ, bytes);
            }
        }
    }
}

/// Whether a write to standard output or standard error would wait for its reader.
pub fn is_output_full() -> bool {
    [libc::STDOUT_FILENO, libc::STDERR_FILENO].into_iter().any(|fd| {
        let mut stream = libc::pollfd { fd, events: libc::POLLOUT, revents: 0 };
        // SAFETY: it is one whole entry.
        unsafe { libc::syscall(libc::SYS_poll, &raw mut stream, 1, 0) == 0 }
    })
}
