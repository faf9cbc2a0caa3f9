//! Stops a job in which two ranks with regions talk through a pipe or a socket, since that passes no write on.
//!
//! It cannot be made a publication: libc's streams make their system calls unseen, and a line to a logger must not save half a section.
//!
//! Why it is safe. When a rank opens a channel, and before it first reads, writes or closes one, or has a stream on it, it tells the registry which end it has.
//! The registry ends the job when it hears of the opposite end from another rank. So whichever of the two comes second gets no further.
//! It is killed only after the other, which would else see the channel close. A named pipe is declared before it is opened, since that wakes its other end.
//! A logger, a child or a server tells it nothing. Nothing here takes a lock, since a handler may write to a pipe.

use super::kernel_locks::order_memory;
use super::locked_files::{IDENTITY, key_of, status_of};
use crate::runtime::{out_of_turn, privately};
use libc::{c_char, c_int, sockaddr, socklen_t};
use lockclock_protocol::call::{Call, End, Question};
use lockclock_sys::descendants::numbered;
use lockclock_sys::descriptor::passed_on;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Statx, fcntl_getfl, fstatfs, statfs, statx};
use rustix::net::{AddressFamily, SocketAddrAny, SocketType, getpeername, getsockname, sockopt};
use rustix::process::{Pid, getpid, getppid};
use std::ffi::CStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// The file system of the pipes that have no name.
const PIPEFS_MAGIC: i64 = 0x5049_5045;

/// Hashes of the uses that have been seen to. One that has lost its place is only seen to again.
static KNOWN: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; _];
/// The descriptors that the job's command has passed on. Only there can a pipe without a name lead to another rank.
static INHERITED: AtomicU64 = AtomicU64::new(0);

/// What a rank is about to do with a descriptor.
#[derive(Clone, Copy, Hash)]
enum Use<'a> {
    Read,
    /// A datagram may have an address of its own.
    Write(Option<&'a SocketAddrAny>),
    /// To have a pipe open both ways. It will be hung up in the end, if only by the rank's exit.
    HangUp,
    /// To have one open only for reading. No other reader can see its writers leave.
    AwaitHangUp,
}

/// To be called when a rank has been given a region.
pub(crate) fn note_inherited() {
    static IS_NOTED: AtomicBool = AtomicBool::new(false);
    if order_memory() && !IS_NOTED.swap(true, Relaxed) {
        let bits = || passed_on().filter_map(|it| 1u64.checked_shl(it.as_raw_fd() as u32)).sum();
        INHERITED.store(privately(bits), Relaxed);
        // It may have opened a named pipe before it joined.
        let open = privately(|| numbered(c"/proc/self/fd"));
        open.iter().copied().filter(|&it| is_own_named_pipe(it)).for_each(note_access);
        privately(|| drop(open));
    }
}

/// One that the rank's parent has too stays open whatever the rank does.
fn is_own_named_pipe(descriptor: c_int) -> bool {
    let is_pipe = |it: &Statx| FileType::from_raw_mode(it.stx_mode.into()).is_fifo();
    status_of(descriptor).filter(is_pipe).is_some_and(|own| {
        privately(|| {
            let parents = format!("/proc/{}/fd/{descriptor}", Pid::as_raw(getppid()));
            !statfs(format!("/proc/self/fd/{descriptor}")).is_ok_and(|it| it.f_type == PIPEFS_MAGIC)
                && !statx(CWD, parents, AtFlags::empty(), IDENTITY)
                    .is_ok_and(|it| key_of(&it) == key_of(&own))
        })
    })
}

/// To be called before a descriptor is read, or when a stream may read it.
pub fn before_reading(descriptor: c_int) {
    if order_memory() {
        declare(descriptor, Use::Read);
    }
}

/// The same for writing.
pub fn before_writing(descriptor: c_int) {
    if order_memory() {
        declare(descriptor, Use::Write(None));
    }
}

/// The same for `sendto`.
///
/// # Safety
/// `to` must be null, or have that length.
pub(super) unsafe fn before_sending(descriptor: c_int, to: *const sockaddr, length: socklen_t) {
    if order_memory() {
        let lengths = size_of::<libc::sa_family_t>()..=size_of::<libc::sockaddr_storage>();
        let is_address = !to.is_null() && lengths.contains(&(length as usize));
        // SAFETY: the caller's promise.
        let to = is_address.then(|| unsafe { SocketAddrAny::read(to.cast(), length) });
        declare(descriptor, Use::Write(to.as_ref()));
    }
}

/// To be called before a path is opened with these flags, from this folder.
///
/// # Safety
/// `path` must be null, or a string in private memory.
pub unsafe fn before_opening(folder: c_int, path: *const c_char, flags: c_int) {
    let end = match flags & (libc::O_ACCMODE | libc::O_PATH) {
        libc::O_RDONLY => End::First,
        libc::O_WRONLY => End::Second,
        _ => return,
    };
    if path.is_null() || !order_memory() {
        return;
    }
    // SAFETY: the caller's promise.
    let path = unsafe { CStr::from_ptr(path) };
    // SAFETY: asking about one that is not open only fails.
    let folder = if folder < 0 { CWD } else { unsafe { BorrowedFd::borrow_raw(folder) } };
    if let Ok(status) = statx(folder, path, AtFlags::STATX_DONT_SYNC, IDENTITY)
        && FileType::from_raw_mode(status.stx_mode.into()).is_fifo()
        && !statfs(path).is_ok_and(|it| it.f_type == PIPEFS_MAGIC)
    {
        out_of_turn::make(&Call::Ask(Question::Channel { name: name_of_pipe(&status), end }));
    }
}

fn access_of(descriptor: c_int) -> Option<OFlags> {
    // SAFETY: asking about one that is not open only fails.
    let file = (descriptor >= 0).then(|| unsafe { BorrowedFd::borrow_raw(descriptor) })?;
    Some(fcntl_getfl(file).ok()? & (OFlags::RWMODE | OFlags::PATH))
}

/// To be called when a descriptor has been opened, and before it is closed or shut down. The other end can wait for each.
pub fn note_descriptor(descriptor: c_int) {
    if order_memory() && descriptor >= 0 {
        // SAFETY: asking about one that is not open only fails.
        let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
        if sockopt::socket_type(file) == Ok(SocketType::STREAM) {
            declare(descriptor, Use::Read);
        } else if !is_inherited(descriptor) {
            note_access(descriptor);
        }
    }
}

/// Fortran opens a logger's pipe for reading too, so one that is open both ways counts as read or written only when it is.
fn note_access(descriptor: c_int) {
    match access_of(descriptor) {
        Some(OFlags::RDONLY) => declare(descriptor, Use::Read),
        Some(OFlags::WRONLY) => declare(descriptor, Use::Write(None)),
        Some(OFlags::RDWR) => declare(descriptor, Use::HangUp),
        _ => {}
    }
}

fn is_inherited(descriptor: c_int) -> bool {
    INHERITED.load(Relaxed).checked_shr(descriptor as u32).is_some_and(|bits| bits & 1 == 1)
}

fn declare(descriptor: c_int, usage: Use) {
    let Some(status) = status_of(descriptor) else { return };
    let kind = FileType::from_raw_mode(status.stx_mode.into());
    if !kind.is_fifo() && (!kind.is_socket() || matches!(usage, Use::HangUp)) {
        return;
    }
    // A rank that has gone back is another process, and its job has another registry.
    let key = hash((key_of(&status), usage, getpid()));
    let place = &KNOWN[key as usize % KNOWN.len()];
    if place.load(Relaxed) == key {
        return;
    }
    // SAFETY: it has just been found open.
    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
    let found = if kind.is_socket() {
        // One that has no address or peer yet is looked at again.
        let Ok(found) = end_of_socket(file, usage) else { return };
        found
    } else {
        let may_be_shared =
            is_inherited(descriptor) || !fstatfs(file).is_ok_and(|it| it.f_type == PIPEFS_MAGIC);
        if may_be_shared && matches!(usage, Use::Read) && access_of(descriptor) == Some(OFlags::RDONLY) {
            declare(descriptor, Use::AwaitHangUp);
        }
        // Hanging up is a channel of its own, so that ranks may all read a queue that they have open both ways.
        let is_hang_up = matches!(usage, Use::HangUp | Use::AwaitHangUp);
        may_be_shared.then(|| (name_of_pipe(&status) ^ u64::from(is_hang_up), usage.end()))
    };
    if let Some((name, end)) = found {
        out_of_turn::make(&Call::Ask(Question::Channel { name, end }));
    }
    place.store(key, Relaxed);
}

fn name_of_pipe(status: &Statx) -> u64 {
    hash((kernel(), key_of(status)))
}

impl Use<'_> {
    fn end(self) -> End {
        if matches!(self, Self::Read | Self::AwaitHangUp) { End::First } else { End::Second }
    }
}

/// What both ends of a socket call it, and which of them this is. None if it cannot lead to another rank.
fn end_of_socket(socket: BorrowedFd, usage: Use) -> rustix::io::Result<Option<(u64, End)>> {
    let (own, peer) = (getsockname(socket)?, || getpeername(socket)?.ok_or(rustix::io::Errno::NOTCONN));
    if sockopt::socket_type(socket)? == SocketType::DGRAM {
        // A receiver may listen at every address of its machine, so it is known by its port alone.
        let receiver = match usage {
            Use::Write(to) => to.cloned().map_or_else(peer, Ok)?,
            _ => own,
        };
        let name = match internet(&receiver) {
            Some(address) => (address.port() != 0).then(|| hash(address.port())),
            None => path_of(&receiver).map(|path| hash((kernel(), path))),
        };
        return Ok(name.map(|name| (name, usage.end())));
    }
    let peer = peer()?;
    Ok(if let (Some(own), Some(peer)) = (internet(&own), internet(&peer)) {
        Some(connection(own.ip().is_loopback().then(kernel), own, peer))
    } else if path_of(&own).or(path_of(&peer)).is_some() {
        // A path may be relative, and a server has many clients.
        process_at(socket).map(|peer| connection(Some(kernel()), getpid().as_raw_pid(), peer))
    } else {
        None
    })
}

/// A connection's name, which is the same from either side, and this side's end.
fn connection<T: Ord + Hash>(kernel: Option<u64>, own: T, peer: T) -> (u64, End) {
    if own < peer {
        (hash((kernel, own, peer)), End::First)
    } else {
        (hash((kernel, peer, own)), End::Second)
    }
}

fn internet(address: &SocketAddrAny) -> Option<SocketAddr> {
    let address = SocketAddr::try_from(address.clone()).ok()?;
    Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
}

/// The name of a local socket, if it has one, without the zeroes that may pad it.
fn path_of(address: &SocketAddrAny) -> Option<&[u8]> {
    // SAFETY: so many of its bytes are set.
    let bytes = unsafe { std::slice::from_raw_parts(address.as_ptr().cast(), address.addr_len() as usize) };
    let path: &[u8] = bytes.get(size_of::<libc::sa_family_t>()..)?;
    let length = match path.first()? {
        0 => path.len(),
        _ => path.iter().position(|&byte| byte == 0).unwrap_or(path.len()),
    };
    (address.address_family() == AddressFamily::UNIX).then_some(&path[..length])
}

/// The process at a local socket's other end, unless that is in another namespace.
fn process_at(socket: BorrowedFd) -> Option<i32> {
    let (mut peer, mut length) =
        (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as socklen_t);
    // SAFETY: the option fills just such a record. It cannot fail for a connected socket, so `errno` stays.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut peer).cast(),
            &mut length,
        )
    };
    (peer.pid != 0).then_some(peer.pid)
}

/// Tells this running kernel from other machines'. Emulated machines have the same, as they have the same pipes.
fn kernel() -> u64 {
    let mut id = [0; 36];
    let file = rustix::fs::open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty());
    // Without it, names that must also have the same inode and time, or ports, are taken for one.
    let _ = file.and_then(|file| rustix::io::read(file, &mut id));
    hash(id)
}

fn hash(things: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(things)
}
