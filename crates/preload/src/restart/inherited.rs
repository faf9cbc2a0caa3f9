//! The descriptors that a worker had from its start. Their other ends, or their offsets, lie outside the job.

use crate::base::context::Flag;
use crate::base::stop;
use crate::base::system_call::{SystemCall, borrow};
use lockclock_sys::warden::NODES_FILES;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Stat, fstat};
use rustix::io::{FdFlags, fcntl_getfd, ioctl_fionread, retry_on_intr};
use rustix::process::{Pid, getpid};
use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::os::fd::RawFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The job's three streams, and any pipes, sockets and terminals of its launcher's, as the process had them from the start. A copy has its own in their place.
static STREAMS: Mutex<Vec<(RawFd, Identity)>> = Mutex::new(Vec::new());
/// The files, pipes and sockets besides the three streams that the job's command was given, and whether there are any.
static EXTRAS: Mutex<Vec<(RawFd, Identity)>> = Mutex::new(Vec::new());
static HAS_EXTRAS: Flag = Flag::new();
/// The inode of standard input, if that is a pipe, or else zero.
static INPUT_PIPE: AtomicU64 = AtomicU64::new(0);
/// Which command gave them.
static COMMAND: Mutex<String> = Mutex::new(String::new());

/// The files that it was given, has since had to open for itself, and has yet to use. For each inode and descriptor, the command and
/// the number under which that gave it.
static PARTED: Mutex<BTreeMap<(u64, RawFd), (String, RawFd)>> = Mutex::new(BTreeMap::new());
pub static HAS_PARTED: Flag = Flag::new();

/// How far each pipe or socket among them has been read here, by the number that it had. The wardens know of other workers' reads.
static PROGRESS: Mutex<BTreeMap<RawFd, Progress>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Default)]
struct Progress {
    has_ended: bool,
    /// That was another command's, and this one's begins anew.
    is_replaced: bool,
}

pub type Identity = (u64, u64);

/// All that the process has open now.
pub fn open_files() -> Vec<(RawFd, Stat)> {
    let numbers = lockclock_sys::descendants::numbered(c"/proc/self/fd");
    numbers.into_iter().filter_map(|number| Some((number, fstat(borrow(number)).ok()?))).collect()
}

pub fn identity(status: &Stat) -> Identity {
    (status.st_dev, status.st_ino)
}

/// Whether a descriptor has one offset with one of this or another process, if the kernel will say.
pub fn compare(own: RawFd, process: Pid, its: RawFd) -> Option<bool> {
    const KCMP_FILE: i32 = 0;
    let arguments = [getpid().as_raw_pid(), process.as_raw_pid(), KCMP_FILE, own, its].map(|it| it as usize);
    // SAFETY: it takes no pointer.
    unsafe { SystemCall::new(libc::SYS_kcmp, arguments) }.make_raw().ok().map(|order| order == 0)
}

/// To be called when the process begins, and when it has become a copy.
pub fn note() {
    let is_stream =
        |status: &Stat| matches!(FileType::from_raw_mode(status.st_mode), FileType::Fifo | FileType::Socket);
    let is_terminal = |number, status: &Stat| {
        FileType::from_raw_mode(status.st_mode).is_char_device() && borrow(number).is_terminal()
    };
    let files = open_files().into_iter().filter(|(number, status)| {
        *number <= libc::STDERR_FILENO || is_stream(status) || is_terminal(*number, status)
    });
    *STREAMS.lock().expect("never poisoned") =
        files.map(|(number, status)| (number, identity(&status))).collect();
    INPUT_PIPE.store(pipe_inode(libc::STDIN_FILENO).unwrap_or(0), Relaxed);
    let is_extra = |(number, status): &(RawFd, Stat)| {
        let name = rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new());
        let is_nodes = name.is_ok_and(|name| name.to_bytes().starts_with(NODES_FILES.as_bytes()));
        let is_file = FileType::from_raw_mode(status.st_mode).is_file() && !is_nodes;
        let outlives_exec = fcntl_getfd(borrow(*number)) == Ok(FdFlags::empty());
        *number > libc::STDERR_FILENO && (is_file || is_stream(status)) && outlives_exec
    };
    let extras: Vec<_> =
        open_files().into_iter().filter(is_extra).map(|it| (it.0, identity(&it.1))).collect();
    HAS_EXTRAS.set(!extras.is_empty());
    *EXTRAS.lock().expect("never poisoned") = extras;
}

fn pipe_inode(file: RawFd) -> Option<u64> {
    fstat(borrow(file)).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_fifo()).map(|it| it.st_ino)
}

/// Whether a descriptor is standard input, or another for its pipe, as `/dev/stdin` gives.
pub fn is_input(file: RawFd) -> bool {
    let input = INPUT_PIPE.load(Relaxed);
    file == libc::STDIN_FILENO || input != 0 && pipe_inode(file) == Some(input)
}

/// Whether this command has resumed the job of the one that is known.
pub fn is_resumed_by(command: &str) -> bool {
    COMMAND.lock().expect("never poisoned").split(' ').nth(1) != command.split(' ').nth(1)
}

/// Notes that a copy has opened for itself, as `file`, what that command had given it under this number.
pub fn note_parted(inode: u64, file: RawFd, command: &str, number: RawFd) {
    PARTED.lock().expect("never poisoned").insert((inode, file), (command.into(), number));
    HAS_PARTED.set(true);
}

/// Gives those two once, unless this descriptor is known to have another offset, as one has that the program has opened by name.
pub fn take_parted(file: RawFd) -> Option<(String, RawFd)> {
    let (inode, mut all) = (inode_of(file)?, PARTED.lock().expect("never poisoned"));
    all.extract_if((inode, 0)..=(inode, RawFd::MAX), |&key, _| may_share(file, key)).next().map(|it| it.1)
}

/// The descriptors for which [`take_parted`] would give something, each with that number.
pub fn all_parted() -> Vec<(RawFd, RawFd)> {
    let files = if HAS_PARTED.get() { open_files() } else { Vec::new() };
    let all = PARTED.lock().expect("never poisoned");
    let with_number = |(file, status): (RawFd, Stat)| {
        let mut alike = all.range((status.st_ino, 0)..=(status.st_ino, RawFd::MAX));
        alike.find(|it| may_share(file, *it.0)).map(|(_, &(_, number))| (file, number))
    };
    files.into_iter().filter_map(with_number).collect()
}

fn inode_of(file: RawFd) -> Option<u64> {
    fstat(borrow(file)).ok().map(|it| it.st_ino)
}

/// Whether a descriptor for this inode may have the offset of what was opened as `its`.
fn may_share(file: RawFd, (inode, its): (u64, RawFd)) -> bool {
    inode_of(its) != Some(inode) || compare(file, getpid(), its) != Some(false)
}

/// Notes which command has started the process. Gives that of the one of which it is a copy, unless this has its place.
pub fn note_command(command: String) -> Option<String> {
    let mut known = COMMAND.lock().expect("never poisoned");
    let earlier = std::mem::replace(&mut *known, command);
    if earlier != *known {
        PROGRESS.lock().expect("never poisoned").values_mut().for_each(|it| it.is_replaced = true);
    }
    (earlier.split(' ').next() != known.split(' ').next()).then_some(earlier)
}

/// The number under which the command was given what is open as `file`, if that is a pipe or socket.
fn number_of_stream(file: RawFd) -> Option<RawFd> {
    kind_of_extra(file).filter(|kind| !kind.is_file())?;
    let status = fstat(borrow(file)).ok()?;
    extras().into_iter().find(|it| it.1 == identity(&status)).map(|it| it.0)
}

/// To be called before a read. Tells whether that is to find the end, which another command's pipe had come to. The job stops if
/// it had not. A process that has not read it asks whether it was `drawn_before` by another.
pub fn is_used_up(file: RawFd, drawn_before: fn(RawFd) -> Option<bool>) -> bool {
    let Some(number) = number_of_stream(file) else { return false };
    let own = PROGRESS.lock().expect("never poisoned").get(&number).copied();
    let others = || drawn_before(number).map(|has_ended| Progress { has_ended, is_replaced: true });
    let progress = own.or_else(others).unwrap_or_default();
    if progress.is_replaced && !progress.has_ended {
        stop(format_args!(
            "read on in the pipe or socket on descriptor {number}, but had read its start under another command; give it a \
             file there, or use standard input"
        ));
    }
    progress.is_replaced
}

/// Whether a pipe or socket has no bytes, and will get none.
fn is_at_end(file: RawFd) -> bool {
    let (file, at_once) = (borrow(file), Timespec::default());
    let mut ready = [PollFd::new(&file, PollFlags::RDHUP)];
    let is_closed = retry_on_intr(|| poll(&mut ready, Some(&at_once))).is_ok_and(|count| count > 0);
    is_closed && ioctl_fionread(file) == Ok(0)
}

/// To be called after a read. One that gives no bytes may only have asked for none.
pub fn note_read(file: RawFd, has_ended: bool, note_drawn: fn(RawFd, bool)) {
    if let Some(number) = number_of_stream(file).filter(|_| !has_ended || is_at_end(file)) {
        let now = Progress { has_ended, is_replaced: false };
        let before = PROGRESS.lock().expect("never poisoned").insert(number, now);
        if before.is_none_or(|it| it.has_ended != has_ended) {
            note_drawn(number, has_ended);
        }
    }
}

/// What the job's command was given besides the three streams, by the numbers that it had.
pub fn extras() -> Vec<(RawFd, Identity)> {
    EXTRAS.lock().expect("never poisoned").clone()
}

/// Notes that one of the job's streams has been given another file.
pub fn note_replaced(old: Identity, new: Identity) {
    STREAMS.lock().expect("never poisoned").iter_mut().filter(|it| it.1 == old).for_each(|it| it.1 = new);
}

/// The three streams and the launcher's, by the numbers that they had.
pub fn streams() -> Vec<(RawFd, Identity)> {
    STREAMS.lock().expect("never poisoned").clone()
}

/// Whether the job's command was given more than the three streams.
pub fn has_extras() -> bool {
    HAS_EXTRAS.get()
}

/// The kind of what is open as `file`, if it is one of those.
pub fn kind_of_extra(file: RawFd) -> Option<FileType> {
    let status = has_extras().then(|| fstat(borrow(file)))?.ok()?;
    let is_extra = EXTRAS.lock().expect("never poisoned").iter().any(|it| it.1 == identity(&status));
    is_extra.then(|| FileType::from_raw_mode(status.st_mode))
}

/// Whether it is the job's standard input, output or error.
pub fn is_standard(status: &Stat) -> bool {
    streams().iter().any(|&(number, it)| number <= libc::STDERR_FILENO && it == identity(status))
}
