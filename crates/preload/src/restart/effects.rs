//! What each system call means for a job that may go back.
//!
//! Why it is safe. A call is harmless only if [the table](system_calls) says so: its effects end with the process, or a checkpoint
//! keeps them, or a checkpoint is put off while they last. [`files`](super::files) undoes the calls that change files.
//! A lost machine's processes may not have ended, so going back waits for their [`locks`].
//! Every other call is irreversible, so that a failure stops the job where it would have done something twice.

use super::{identity, inherited, locks, producers};
use crate::base::context::{Flag, is_deputy};
use crate::base::signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::system_calls::{self, Deed, Effect};
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{Change, KILLED_ITSELF, Name};
use rustix::fs::{AtFlags, FileType, OFlags, Stat, fcntl_getfl, fstat, major, minor, statat};
use rustix::net::sockopt::{Timeout, socket_timeout, socket_type};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::cell::Cell;
use std::ffi::OsStr;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

/// The calls that ask whether something is there, each with the place of its path. A directory comes before that.
const LOOKS: [(i64, usize); 7] = [
    (SYS_stat, 0),
    (SYS_lstat, 0),
    (SYS_access, 0),
    (SYS_newfstatat, 1),
    (SYS_statx, 1),
    (SYS_faccessat, 1),
    (SYS_faccessat2, 1),
];
/// Those besides `open` by which a symbolic link decides what the program does from then on.
const FOLLOWERS: [i64; 3] = [SYS_chdir, SYS_readlink, SYS_readlinkat];
/// The bit of an `ioctl`'s request by which it gives the kernel data.
const IOCTL_WRITES: usize = 1 << 30;
/// The major number of `/dev/null` and its like, their minor numbers, and the numbers of `/dev/tty`.
const MEMORY_DEVICES: u32 = 1;
const STATELESS_DEVICES: [u32; 5] = [3, 5, 7, 8, 9];
const OWN_TERMINAL: (u32, u32) = (5, 0);
/// No signal cuts a shorter request for random bytes short.
const WHOLE_RANDOM_BYTES: usize = 256;
/// How the names of the sockets begin at which libc looks names up, and logs. It does no harm to do either again.
const LIBCS_SERVICES: [&str; 5] =
    ["/var/run/nscd/", "/run/nscd/", "/run/systemd/", "/var/lib/sss/", "/dev/log"];

/// Whether the process has been confined in a way that its copy would not be.
static IS_CONFINED: Flag = Flag::new();
/// Whether the warden has a directory to hide, which going back could not remove.
pub static HIDES: Flag = Flag::new();
/// The threads that have announced a child, and may have yet to start it.
static SPAWNERS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static IS_SPAWNING: Cell<bool> = const { Cell::new(false) };
    static SPAWNS_IN_HANDLER: Cell<bool> = const { Cell::new(false) };
    static IS_UNRECORDED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, whose changes need not be undone.
pub fn unrecorded<R>(work: impl FnOnce() -> R) -> R {
    runtime::holding_handlers(|| {
        let before = IS_UNRECORDED.replace(true);
        let result = work();
        IS_UNRECORDED.set(before);
        result
    })
}

/// Whether the call may change anything that outlives the process, or that a checkpoint cannot keep.
pub fn may_matter(call: SystemCall) -> bool {
    let request = call.arguments[1];
    match system_calls::row(call.number).effect {
        _ if IS_UNRECORDED.get() => false,
        Effect::Repeatable if FOLLOWERS.contains(&call.number) => !runtime::inside() || is_deputy(),
        Effect::Repeatable if locks::may_try(call) => !runtime::inside() || is_deputy(),
        Effect::Repeatable => HIDES.get() && LOOKS.iter().any(|it| it.0 == call.number) && !runtime::inside(),
        Effect::Judged if call.deed() == Deed::Send => call.destinations().next().is_some(),
        Effect::Judged if call.signals_own_thread() => kills_itself(call),
        Effect::Judged if call.number == SYS_ioctl => request & IOCTL_WRITES != 0,
        _ => true,
    }
}

fn irreversible(what: &str) -> Option<Change> {
    Some(Change::Irreversible(what.into()))
}

fn talking(what: &str) -> Option<Change> {
    producers::note_socket();
    irreversible(what)
}

/// What the warden must hear of a call that is not among those that change files.
pub fn change_of(call: SystemCall) -> Option<Change> {
    match system_calls::row(call.number).effect {
        Effect::Repeatable => look(call).or_else(|| locks::change_of(call)),
        Effect::Undone => None,
        Effect::Judged => judge(call),
        // A deputy takes a directory of its own before each call that needs one, and so does in a copy too.
        Effect::Confining if call.number == SYS_unshare && is_deputy() => None,
        Effect::Confining if identity::changes_nothing(call) => None,
        Effect::Confining => {
            IS_CONFINED.set(true);
            identity::estrangement(call).and_then(irreversible)
        }
        Effect::Irreversible(what) if [SYS_accept, SYS_accept4].contains(&call.number) => talking(what),
        Effect::Irreversible(what) => irreversible(what),
        Effect::Unknown => irreversible(&format!("made system call {}", call.number)),
    }
}

fn look(call: SystemCall) -> Option<Change> {
    let &(_, index) = LOOKS.iter().find(|it| it.0 == call.number)?;
    let path = call.text(index).filter(|path| !path.is_empty())?;
    let directory = if index == 0 { AT_FDCWD } else { call.arguments[0] as RawFd };
    Some(Change::Look(Name { directory, path: OsStr::from_bytes(path.to_bytes()).into(), follows: false }))
}

fn judge(call: SystemCall) -> Option<Change> {
    let [first, second, ..] = call.arguments;
    match call.number {
        SYS_socket if [AF_UNIX, AF_NETLINK].contains(&(first as c_int)) => None,
        SYS_socket => talking("used the network"),
        SYS_bind => bind(first as RawFd, local_name(call.places(1).next()?)?),
        _ if call.deed() == Deed::Send => {
            let is_libcs =
                |name: &[u8]| LIBCS_SERVICES.iter().any(|service| name.starts_with(service.as_bytes()));
            if call.destinations().filter_map(local_name).all(is_libcs) {
                None
            } else {
                talking("talked to a local service")
            }
        }
        SYS_ioctl => {
            let kind = FileType::from_raw_mode(fstat(borrow(first as RawFd)).ok()?.st_mode);
            let is_change = (kind.is_file() || kind.is_dir()) && second & IOCTL_WRITES != 0;
            if is_change { irreversible("cloned a file, or changed it by ioctl") } else { None }
        }
        SYS_chown | SYS_fchown | SYS_lchown | SYS_fchownat => {
            if changes_owner(call)? {
                irreversible("changed a file's owner")
            } else {
                None
            }
        }
        _ if kills_itself(call) => irreversible(KILLED_ITSELF),
        SYS_tgkill | SYS_rt_tgsigqueueinfo if call.arguments[2] as c_int == 0 => None,
        _ if second as c_int == 0 || is_own(first as pid_t) => None,
        _ => irreversible("signalled another program"),
    }
}

fn kills_itself(call: SystemCall) -> bool {
    let signal = match call.number {
        SYS_kill | SYS_rt_sigqueueinfo => call.arguments[1],
        SYS_tgkill | SYS_rt_tgsigqueueinfo => call.arguments[2],
        _ => return false,
    };
    signal as c_int == SIGKILL
        && [signals::own_process(), signals::own_thread()].contains(&(call.arguments[0] as pid_t))
}

/// Whether a `chown` can do anything. As root, SQLite gives each journal the owner that it has already. `None` if there is no such file.
fn changes_owner(call: SystemCall) -> Option<bool> {
    let [first, second, third, fourth, fifth, _] = call.arguments;
    let folder = || if first as c_int == AT_FDCWD { rustix::fs::CWD } else { borrow(first as RawFd) };
    let (status, user, group) = match call.number {
        SYS_fchown if (first as c_int) < 0 => return None,
        SYS_fchown => (fstat(borrow(first as RawFd)), second, third),
        SYS_chown => (statat(rustix::fs::CWD, call.text(0)?, AtFlags::empty()), second, third),
        SYS_lchown => (statat(rustix::fs::CWD, call.text(0)?, AtFlags::SYMLINK_NOFOLLOW), second, third),
        _ if first as c_int == -1 => return Some(true),
        _ => (statat(folder(), call.text(1)?, AtFlags::from_bits_retain(fifth as u32)), third, fourth),
    };
    let status = status.ok()?;
    let differs = |wanted: usize, now| ![uid_t::MAX, now].contains(&(wanted as uid_t));
    let has_bits_to_lose =
        status.st_mode & (S_ISUID | S_ISGID) != 0 && !FileType::from_raw_mode(status.st_mode).is_dir();
    Some(differs(user, status.st_uid) || differs(group, status.st_gid) || has_bits_to_lose)
}

/// The name in an address, if that is of a socket on this machine.
fn local_name(address: &[u8]) -> Option<&[u8]> {
    address.strip_prefix(&(AF_UNIX as sa_family_t).to_ne_bytes())
}

/// A connection is seen when it is accepted, but a datagram could come unseen.
fn bind(socket: RawFd, name: &[u8]) -> Option<Change> {
    if socket_type(borrow(socket)).ok()? == rustix::net::SocketType::DGRAM {
        return irreversible("served another program");
    }
    let path = name.split(|&byte| byte == 0).next().filter(|path| !path.is_empty())?;
    Some(Change::Creation(Name { directory: AT_FDCWD, path: OsStr::from_bytes(path).into(), follows: false }))
}

/// Whether a process is this one, or a child of it. The number of the calling thread names this one too.
fn is_own(process: pid_t) -> bool {
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let is_child = || Pid::from_raw(process).is_some_and(|pid| waitid(WaitId::Pid(pid), peek).is_ok());
    [signals::own_process(), signals::own_thread()].contains(&process) || process > 0 && is_child()
}

fn is_stateless(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode).is_char_device()
        && major(status.st_rdev) == MEMORY_DEVICES
        && STATELESS_DEVICES.contains(&minor(status.st_rdev))
}

/// The change that opening this makes, if it is a pipe or a device: what passes through those cannot be taken back.
/// Writing to the user's terminal is like writing to standard error.
pub fn opening(name: &Name, flags: c_int) -> Option<Change> {
    let directory = if name.directory < 0 { rustix::fs::CWD } else { borrow(name.directory) };
    let status = statat(directory, &name.path, AtFlags::empty()).ok()?;
    let is_remark =
        (major(status.st_rdev), minor(status.st_rdev)) == OWN_TERMINAL && flags & O_ACCMODE == O_WRONLY;
    let what = match FileType::from_raw_mode(status.st_mode) {
        _ if flags & O_PATH != 0 || is_stateless(&status) || is_remark => return None,
        FileType::Fifo if inherited::is_standard(&status) => return None,
        FileType::Fifo => {
            producers::note_opening(&status);
            "pipe"
        }
        FileType::CharacterDevice | FileType::BlockDevice => "device",
        _ => return None,
    };
    (!inherited::is_standard(&status))
        .then(|| Change::Irreversible(format!("opened the {what} {}", name.path.display())))
}

/// The change that a mapping makes, if stores to it could reach a file, or a named semaphore.
pub fn mapping(call: SystemCall) -> Option<Change> {
    let [_, _, _, flags, file, _] = call.arguments;
    let is_shared = call.number == SYS_mmap && flags as c_int & (MAP_SHARED | MAP_ANONYMOUS) == MAP_SHARED;
    let may_write = || fcntl_getfl(borrow(file as RawFd)).is_ok_and(|flags| flags.contains(OFlags::RDWR));
    if is_shared && !IS_UNRECORDED.get() && may_write() {
        irreversible("mapped a file that it may write")
    } else {
        None
    }
}

/// Whether the kernel would end the call early for a signal, though its handler asks for calls to be made again.
pub fn is_cut_short_by_signals(call: SystemCall) -> bool {
    let [file, second, third, fourth, ..] = call.arguments;
    let has_timeout = |which| socket_timeout(borrow(file as RawFd), which).is_ok_and(|it| it.is_some());
    match call.number {
        SYS_getrandom => second > WHOLE_RANDOM_BYTES,
        SYS_read | SYS_readv | SYS_pread64 => {
            fstat(borrow(file as RawFd)).is_ok_and(|status| match FileType::from_raw_mode(status.st_mode) {
                FileType::Socket => has_timeout(Timeout::Recv),
                _ => is_stateless(&status) && (call.number == SYS_readv || third > WHOLE_RANDOM_BYTES),
            })
        }
        SYS_recvfrom => fourth as c_int & MSG_WAITALL != 0 || has_timeout(Timeout::Recv),
        SYS_recvmsg => third as c_int & MSG_WAITALL != 0 || has_timeout(Timeout::Recv),
        SYS_recvmmsg => has_timeout(Timeout::Recv),
        SYS_sendto | SYS_sendmsg | SYS_sendmmsg => has_timeout(Timeout::Send),
        _ => false,
    }
}

/// To be called when the thread has announced a child. A checkpoint now would drop that record, and not see the child.
pub fn note_spawning() {
    if !IS_SPAWNING.replace(true) {
        SPAWNS_IN_HANDLER.set(runtime::in_handler());
        SPAWNERS.fetch_add(1, SeqCst);
    }
}

/// To be called at each of a thread's system calls. Any after the one that starts a child shows that to be over, except
/// those of a pause or a handler that comes between, or that let a handler in.
pub fn note_call(number: i64, stack_pointer: usize) {
    let is_between =
        || runtime::inside() || runtime::is_in_handler(stack_pointer) && !SPAWNS_IN_HANDLER.get();
    if IS_SPAWNING.get() && ![SYS_rt_sigreturn, SYS_rt_sigprocmask].contains(&number) && !is_between() {
        IS_SPAWNING.set(false);
        SPAWNERS.fetch_sub(1, SeqCst);
    }
}

/// To be told before the process takes a filter or rules, by whatever call, or from the thread that has created it.
pub fn note_confinement() {
    IS_CONFINED.set(true);
}

/// Whether the process may have given up rights that its warden has.
pub fn is_confined() -> bool {
    IS_CONFINED.get()
}

/// What the process has done that stands in the way of a checkpoint.
pub fn obstacle() -> Option<&'static str> {
    if IS_CONFINED.get() {
        Some("has changed its user, its root, its privileges or its namespaces")
    } else {
        (SPAWNERS.load(SeqCst) > 0).then_some("has a child process")
    }
}
