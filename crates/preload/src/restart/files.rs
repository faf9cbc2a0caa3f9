//! The system calls that a job which restarts must see: those that change files, and sleeps that a pause would end.
//!
//! The runtime's other threads use libc on the program's files too, so their calls are trapped for this alone.

use super::{REQUESTS, ask, borrow, connect, inherited, is_active, or_wait};
use crate::threads::base::context::is_child;
use crate::threads::base::system_call::{Emulated, SystemCall, vectors};
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::warden::{self, Change, FromWorker, Name, PAUSE_SIGNAL, ToWorker, encode};
use rustix::fs::{AtFlags, FileType, OFlags, fcntl_getfl, fstat, statat, tell};
use rustix::io::Errno;
use std::ffi::{CStr, OsStr};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const CHANGES: [i64; 34] = [
    SYS_write,
    SYS_writev,
    SYS_pwrite64,
    SYS_pwritev,
    SYS_pwritev2,
    SYS_sendfile,
    SYS_copy_file_range,
    SYS_splice,
    SYS_ftruncate,
    SYS_fallocate,
    SYS_truncate,
    SYS_open,
    SYS_openat,
    SYS_openat2,
    SYS_creat,
    SYS_unlink,
    SYS_unlinkat,
    SYS_rmdir,
    SYS_rename,
    SYS_renameat,
    SYS_renameat2,
    SYS_mkdir,
    SYS_mkdirat,
    SYS_symlink,
    SYS_symlinkat,
    SYS_link,
    SYS_linkat,
    SYS_mknod,
    SYS_mknodat,
    SYS_chmod,
    SYS_fchmodat,
    SYS_fchmod,
    SYS_socket,
    SYS_io_uring_setup,
];
/// These matter only on standard input, and on what else the program has inherited.
const TRANSFERS: [i64; 7] =
    [SYS_read, SYS_readv, SYS_lseek, SYS_recvfrom, SYS_recvmsg, SYS_sendto, SYS_sendmsg];
/// The kernel makes none of these again after a handler.
const SLEEPS: [i64; 13] = [
    SYS_nanosleep,
    SYS_clock_nanosleep,
    SYS_poll,
    SYS_ppoll,
    SYS_select,
    SYS_pselect6,
    SYS_epoll_wait,
    SYS_epoll_pwait,
    SYS_epoll_pwait2,
    SYS_pause,
    SYS_rt_sigsuspend,
    SYS_rt_sigtimedwait,
    SYS_futex,
];

/// The connection on which any thread tells of changes, once there is one.
static SOCKET: Mutex<RawFd> = Mutex::new(-1);
/// The end of the last lease that came on it, in nanoseconds since boot.
static LEASE_END: AtomicU64 = AtomicU64::new(0);

pub fn socket() -> RawFd {
    *SOCKET.lock().expect("never poisoned")
}

pub fn forget_socket() {
    *SOCKET.lock().expect("never poisoned") = -1;
    LEASE_END.store(0, Relaxed);
}

impl SystemCall {
    /// Makes it, from where it is not trapped.
    ///
    /// # Safety
    /// As the kernel asks.
    pub unsafe fn make(self) -> Result<usize, Errno> {
        // SAFETY: the caller's promise.
        unsafe { if concerns(self) { make(self) } else { self.make_raw() } }
    }
}

/// Whether a call must be made by [`make`].
pub fn concerns(call: SystemCall) -> bool {
    let may_be_extra = || inherited::has_extras() && TRANSFERS.contains(&call.number);
    let is_timed = || call.number != SYS_futex || call.arguments[3] != 0;
    is_active()
        && (CHANGES.contains(&call.number)
            || SLEEPS.contains(&call.number) && is_timed()
            || is_input(call)
            || may_be_extra())
        && !is_child()
}

fn is_input(call: SystemCall) -> bool {
    [SYS_read, SYS_readv, SYS_lseek].contains(&call.number) && call.arguments[0] == 0
}

/// Makes a call on standard input. That is a pipe even if the job was given a file, and `rewind` reports no failure.
unsafe fn use_input(call: SystemCall) -> Result<usize, Errno> {
    static HAS_WARNED: AtomicBool = AtomicBool::new(false);
    if call.number != SYS_lseek {
        let starving = |socket| or_wait(warden::send(borrow(socket), &encode(&FromWorker::Starving)));
        runtime::privately(|| with_socket(starving));
    }
    // SAFETY: the caller's promise.
    let result = unsafe { call.make_raw() };
    if result == Err(Errno::SPIPE)
        && call.arguments[2] as c_int == SEEK_SET
        && !HAS_WARNED.swap(true, Relaxed)
    {
        runtime::warn(format_args!(
            "the program tried to seek in standard input, which is a pipe in a job that restarts; if it reads its input \
             twice, have it open the file by name"
        ));
    }
    result
}

/// Makes a call that [`concerns`] the warden.
///
/// # Safety
/// The call's pointers must be null, or good and private.
pub unsafe fn make(call: SystemCall) -> Result<usize, Errno> {
    // SAFETY: the caller's promise.
    unsafe {
        if SLEEPS.contains(&call.number) {
            return outlast_pauses(call, |call| Some(call.make_raw())).expect("it is made here");
        } else if !CHANGES.contains(&call.number)
            && runtime::privately(|| use_of_extras(call).next().is_none())
        {
            return if is_input(call) { use_input(call) } else { call.make_raw() };
        }
        // A pause would begin a new interval of the log, which knows nothing of this change. Even a request for one would
        // cut a write to a pipe short.
        let make = || {
            let changes = || use_of_extras(call).chain(change_of(call));
            if runtime::privately(|| changes().map(announce).count()) > 0 {
                hold_lease();
            }
            call.make_raw()
        };
        undisturbed(|| pause::forbidden(make))
    }
}

/// Runs `work` while the signal that asks for a pause waits.
fn undisturbed<T>(work: impl FnOnce() -> T) -> T {
    let change_mask = |how: c_int, signals: u64| {
        let mut old = 0_u64;
        let arguments =
            [how as usize, &raw const signals as usize, &raw mut old as usize, size_of::<u64>(), 0, 0];
        // SAFETY: both sets are private. It is made directly, since the trap keeps that signal open.
        let _ = unsafe { SystemCall { number: SYS_rt_sigprocmask, arguments }.make_raw() };
        old
    };
    let blocked = change_mask(SIG_BLOCK, 1 << (PAUSE_SIGNAL - 1));
    let result = work();
    change_mask(SIG_SETMASK, blocked);
    result
}

/// To be told before the runtime itself stores these bytes of a file, or at its offset. No pause may come between.
pub fn before_write(file: RawFd, offset: Option<u64>, length: usize) {
    if is_active() {
        let tell = move || runtime::privately(|| bytes(file, offset, length as u64).map(announce));
        if runtime::on_private_stack(tell).is_some() {
            hold_lease();
        }
    }
}

/// To be told before the program makes a change that is no call of [`CHANGES`].
pub fn before(change: Change) {
    if is_active() {
        runtime::privately(|| announce(change));
        hold_lease();
    }
}

/// Returns only while the warden's lease lasts. It is the last step before a change that has been announced, since the
/// machine may have been frozen, and given up, while the warden's answer was on its way.
pub fn hold_lease() {
    while is_active() && warden::since_boot().as_nanos() >= LEASE_END.load(Relaxed).into() {
        runtime::on_private_stack(|| runtime::privately(|| ask_for_lease(&FromWorker::Renew)));
    }
}

fn with_socket(work: impl FnOnce(RawFd)) {
    let mut socket = SOCKET.lock().expect("never poisoned");
    if *socket < 0 {
        *socket = connect();
    }
    work(*socket);
}

fn announce(change: Change) {
    ask_for_lease(&FromWorker::Change(change));
}

fn ask_for_lease(message: &FromWorker) {
    with_socket(|socket| {
        let ToWorker::Lease(end) = ask(socket, &encode(message)) else {
            unreachable!("it is the one answer")
        };
        LEASE_END.store(end.as_nanos() as u64, Relaxed);
    });
}

/// Has `make` make a sleep again for as long as only a pause ends it, with what is left of its time.
///
/// # Safety
/// The call's pointers must be null or good.
pub unsafe fn outlast_pauses(mut call: SystemCall, make: impl Fn(SystemCall) -> Emulated) -> Emulated {
    let mut left = timespec { tv_sec: 0, tv_nsec: 0 };
    let is_relative = call.number == SYS_clock_nanosleep && call.arguments[1] == 0;
    let length =
        [(call.number == SYS_nanosleep, 0), (is_relative, 2)].into_iter().find(|it| it.0).map(|it| it.1);
    if let Some(index) = length.filter(|index| call.arguments[index + 1] == 0) {
        call.arguments[index + 1] = &raw mut left as usize;
    }
    loop {
        let before = (REQUESTS.load(Relaxed), runtime::signals_relayed(), warden::since_boot());
        let result = make(call);
        if result != Some(Err(Errno::INTR))
            || REQUESTS.load(Relaxed) == before.0
            || runtime::signals_relayed() != before.1
        {
            return result;
        }
        length.inspect(|&index| call.arguments[index] = call.arguments[index + 1]);
        // SAFETY: the caller's promise.
        unsafe { shorten(&mut call, warden::since_boot().saturating_sub(before.2), &mut left) };
    }
}

/// Takes the time that has been `spent` off a timeout that the kernel does not count down. The new one may lie in `left`.
#[allow(non_upper_case_globals)]
unsafe fn shorten(call: &mut SystemCall, spent: Duration, left: &mut timespec) {
    let (index, is_milliseconds) = match call.number {
        SYS_poll => (2, true),
        SYS_epoll_wait | SYS_epoll_pwait => (3, true),
        SYS_rt_sigtimedwait => (2, false),
        SYS_epoll_pwait2 => (3, false),
        SYS_futex if call.arguments[1] as c_int & FUTEX_CMD_MASK == FUTEX_WAIT => (3, false),
        _ => return,
    };
    let timeout = &mut call.arguments[index];
    if is_milliseconds && *timeout as c_int > 0 {
        *timeout = (*timeout as u32 as usize).saturating_sub(spent.as_millis() as usize);
    } else if !is_milliseconds && *timeout != 0 {
        // SAFETY: the kernel has just read it.
        let whole = unsafe { *(*timeout as *const timespec) };
        let rest = Duration::new(whole.tv_sec as u64, whole.tv_nsec as u32).saturating_sub(spent);
        *left = timespec { tv_sec: rest.as_secs() as _, tv_nsec: rest.subsec_nanos().into() };
        *timeout = std::ptr::from_mut(left) as usize;
    }
}

/// What a call does to a file, pipe or socket that the job's command was given besides its three streams.
#[allow(non_upper_case_globals)]
fn use_of_extras(call: SystemCall) -> impl Iterator<Item = Change> {
    let indices: &[usize] = match call.number {
        SYS_sendfile => &[0, 1],
        SYS_copy_file_range | SYS_splice => &[0, 2],
        SYS_write | SYS_writev => &[0],
        number if TRANSFERS.contains(&number) => &[0],
        _ => &[],
    };
    indices.iter().map(move |&index| call.arguments[index] as RawFd).filter_map(|file| {
        Some(match inherited::kind_of_extra(file)? {
            FileType::RegularFile => Change::InheritedOffset(file),
            _ => Change::Irreversible("used a pipe or socket that it inherited".into()),
        })
    })
}

/// Whether another program may be at the other end of what has this name. No checkpoint is taken while that is open.
fn is_pipe(name: &Name) -> bool {
    let directory = if name.directory < 0 { rustix::fs::CWD } else { borrow(name.directory) };
    statat(directory, &name.path, AtFlags::empty())
        .is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo() && !inherited::is_standard(&it))
}

/// The change that writing so many bytes makes, if the descriptor is that of a file with a name.
fn bytes(file: RawFd, offset: Option<u64>, length: u64) -> Option<Change> {
    let status = fstat(borrow(Some(file).filter(|&file| file >= 0)?)).ok()?;
    (FileType::from_raw_mode(status.st_mode) == FileType::RegularFile && status.st_nlink > 0).then_some(())?;
    let appends = fcntl_getfl(borrow(file)).ok()?.contains(OFlags::APPEND) && length != u64::MAX;
    let start = if appends { status.st_size as u64 } else { offset.or_else(|| tell(borrow(file)).ok())? };
    Some(Change::Bytes(file, start..start.saturating_add(length)))
}

#[allow(non_upper_case_globals)]
unsafe fn change_of(call: SystemCall) -> Option<Change> {
    let [a, b, c, d, e, _] = call.arguments;
    // SAFETY: the caller's pointers are null or good.
    let name = |directory: usize, path: usize, follows| unsafe {
        let path = OsStr::from_bytes(CStr::from_ptr((path as *const c_char).as_ref()?).to_bytes()).into();
        Some(Name { directory: directory as RawFd, path, follows })
    };
    // SAFETY: as above.
    let (total, word) = (
        || unsafe { vectors(b, c) }.map(|it| it.iov_len as u64).sum(),
        |at: usize| unsafe { (at as *const u64).as_ref().copied() },
    );
    let open = |name: Option<Name>, flags: usize| match flags as c_int {
        _ if name.as_ref().is_some_and(is_pipe) => {
            name.map(|it| Change::Irreversible(format!("opened the pipe {}", it.path.display())))
        }
        flags if flags & O_TRUNC != 0 => name.map(Change::Removal),
        flags => name.filter(|_| flags & O_CREAT != 0).map(Change::Creation),
    };
    let (here, file) = (AT_FDCWD as usize, a as RawFd);
    match call.number {
        SYS_write => bytes(file, None, c as u64),
        SYS_writev => bytes(file, None, total()),
        SYS_pwrite64 => bytes(file, Some(d as u64), c as u64),
        SYS_pwritev | SYS_pwritev2 => bytes(file, (d != usize::MAX).then_some(d as u64), total()),
        SYS_sendfile => bytes(file, None, d as u64),
        SYS_copy_file_range | SYS_splice => bytes(c as RawFd, word(d), e as u64),
        SYS_ftruncate => bytes(file, Some(b as u64), u64::MAX),
        SYS_fallocate if b as c_int & !FALLOC_FL_KEEP_SIZE != 0 => bytes(file, Some(c as u64), u64::MAX),
        SYS_fallocate | SYS_fchmod => bytes(file, Some(0), 0),
        SYS_open => open(name(here, a, true), b),
        SYS_openat => open(name(a, b, true), c),
        SYS_openat2 => open(name(a, b, true), word(c)? as usize),
        SYS_creat => open(name(here, a, true), O_TRUNC as usize),
        SYS_truncate => name(here, a, true).map(Change::Removal),
        SYS_unlink | SYS_rmdir => name(here, a, false).map(Change::Removal),
        SYS_unlinkat => name(a, b, false).map(Change::Removal),
        SYS_rename => Some(Change::Move(name(here, a, false)?, name(here, b, false)?)),
        SYS_renameat | SYS_renameat2 if call.number == SYS_renameat || e as c_uint & RENAME_EXCHANGE == 0 => {
            Some(Change::Move(name(a, b, false)?, name(c, d, false)?))
        }
        SYS_mkdir | SYS_mknod => name(here, a, false).map(Change::Creation),
        SYS_mkdirat | SYS_mknodat => name(a, b, false).map(Change::Creation),
        SYS_chmod => name(here, a, true).map(Change::Mode),
        SYS_fchmodat => name(a, b, true).map(Change::Mode),
        SYS_symlink => name(here, b, false).map(Change::Creation),
        SYS_symlinkat => name(b, c, false).map(Change::Creation),
        SYS_socket if ![AF_INET, AF_INET6].contains(&(a as c_int)) => None,
        SYS_socket => Some(Change::Irreversible("used the network".into())),
        SYS_io_uring_setup => Some(Change::Irreversible("used io_uring".into())),
        number if TRANSFERS.contains(&number) => None,
        _ => Some(Change::Irreversible("made a hard link, or exchanged two names,".into())),
    }
}
