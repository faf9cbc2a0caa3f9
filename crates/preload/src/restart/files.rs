//! The system calls that a job which restarts must see: those that change files, and sleeps that a pause would end.
//!
//! The runtime's other threads use libc on the program's files too, so their calls are trapped for this alone.

use super::{REQUESTS, ask, close_untrapped, connect, effects, inherited, is_active, or_wait};
use super::{folders, locks, producers, reaping, termination};
use crate::base::context::{is_child, is_deputy};
use crate::base::signal_set::Signals;
use crate::base::spans::{Span, TO_END};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::clock;
use lockclock_sys::warden::{self, Change, FromWorker, Name, PAUSE_SIGNAL, ToWorker, encode};
use rustix::fs::{AtFlags, FileType, OFlags, fcntl_getfl, fstat, statat, tell};
use rustix::io::Errno;
use std::ffi::{OsStr, OsString};
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// These matter only on standard input, and on what else the program has inherited.
const TRANSFERS: [i64; 7] =
    [SYS_read, SYS_readv, SYS_lseek, SYS_recvfrom, SYS_recvmsg, SYS_sendto, SYS_sendmsg];

/// The connection on which any thread tells of changes, once there is one.
static SOCKET: Mutex<RawFd> = Mutex::new(-1);
/// The end of the last lease that came on it, in nanoseconds since boot.
static LEASE_END: AtomicU64 = AtomicU64::new(0);

/// The number of the next [`FromWorker::Attempt`].
static ATTEMPTS: AtomicU64 = AtomicU64::new(0);

/// The threads that are reading standard input.
static READERS: AtomicU64 = AtomicU64::new(0);

pub fn socket() -> RawFd {
    *SOCKET.lock().expect("never poisoned")
}

pub fn forget_socket() {
    *SOCKET.lock().expect("never poisoned") = -1;
    LEASE_END.store(0, Relaxed);
}

impl SystemCall {
    /// Makes it, from where it is not trapped.
    pub fn make(self) -> Result<usize, Errno> {
        let make = |call: Self| if needs_care(call) || call.sleeps() { make(call) } else { call.make_raw() };
        if is_walk(self) { folders::follow(self, make) } else { make(self) }
    }
}

/// Whether a call must be made by [`SystemCall::make`].
pub fn concerns(call: SystemCall) -> bool {
    needs_care(call) || is_walk(call)
}

fn is_walk(call: SystemCall) -> bool {
    is_active() && folders::concerns(call) && !is_child()
}

/// Whether it must be made by [`make`].
fn needs_care(call: SystemCall) -> bool {
    let may_be_extra = || inherited::has_extras() && TRANSFERS.contains(&call.number);
    let is_timed = || call.number != SYS_futex || call.arguments[3] != 0;
    is_active()
        && (effects::may_matter(call)
            || call.sleeps() && is_timed()
            || is_input(call)
            || may_be_extra()
            || producers::concerns(call)
            || reaping::concerns(call)
            || effects::is_cut_short_by_signals(call))
        && !is_child()
}

fn is_input(call: SystemCall) -> bool {
    [SYS_read, SYS_readv].contains(&call.number) && call.arguments[0] == 0
}

/// Reads standard input. The warden must know of that, in case it has no more to give.
fn read_input(call: SystemCall) -> Result<usize, Errno> {
    READERS.fetch_add(1, Relaxed);
    runtime::privately(tell_of_readers);
    let result = call.make_raw();
    READERS.fetch_sub(1, Relaxed);
    result
}

/// In a copy, the kernel makes a read again without a word, so this is called there too.
pub fn tell_of_readers() {
    if READERS.load(Relaxed) > 0 {
        with_socket(|socket| or_wait(warden::send(borrow(socket), &encode(&FromWorker::Starving))));
    }
}

/// Makes a call that [`needs_care`]. Its pointers must be private.
fn make(call: SystemCall) -> Result<usize, Errno> {
    if call.sleeps() {
        return outlast_pauses(call, |call| Some(termination::sleep(call))).expect("it is made here");
    } else if reaping::concerns(call) {
        return reaping::wait(call, tell_warden);
    } else if !effects::may_matter(call)
        && !effects::is_cut_short_by_signals(call)
        && runtime::privately(|| use_of_extras(call).next().is_none())
    {
        return if is_input(call) { read_input(call) } else { make_plainly(call) };
    }
    // A pause would begin a new interval of the log, which knows nothing of this change. Even a request for one would
    // cut a write to a pipe short.
    let is_programs = !runtime::inside() || is_deputy();
    let make = || {
        if is_refused_rename(call) {
            return Err(Errno::EXIST);
        } else if runtime::privately(|| takes_nothing(call)) {
            return Err(Errno::NOENT);
        } else if source_of(call)
            .is_some_and(|file| runtime::privately(|| inherited::is_used_up(file, drawn_before)))
        {
            return Ok(0);
        }
        let read = || is_programs.then(|| reading(call)).flatten();
        let changes = || use_of_extras(call).chain(read()).chain(change_of(call));
        let mut attempt = None;
        let announce = |change: Change| match change.is_contestable() {
            true => {
                ask_for_lease(&FromWorker::Attempt(*attempt.insert(ATTEMPTS.fetch_add(1, Relaxed)), change))
            }
            false => announce(change),
        };
        match runtime::privately(|| changes().map(announce).last()) {
            None => return make_plainly(call),
            Some(Verdict::IsMade) => return Ok(0),
            Some(Verdict::IsHidden) => return Err(Errno::NOENT),
            Some(Verdict::MayBeMade) => hold_lease(),
        }
        let result = make_in_two_steps(call).unwrap_or_else(|| make_plainly(call));
        if let Some(number) = attempt {
            runtime::privately(|| conclude(number, call, result));
        }
        if let (Some(file), Ok(count)) = (source_of(call), result) {
            runtime::privately(|| inherited::note_read(file, count == 0, note_drawn));
        }
        result
    };
    Signals(0).with(PAUSE_SIGNAL).during(SIG_BLOCK, || pause::forbidden(make))
}

/// Tells the warden whether another program may have come before an attempt.
fn conclude(number: u64, call: SystemCall, result: Result<usize, Errno>) {
    if matches!(result, Err(Errno::EXIST | Errno::NOENT | Errno::NOTEMPTY | Errno::ADDRINUSE))
        || result.is_err() && locks::may_try(call)
    {
        ask_for_lease(&FromWorker::Refused(number));
    } else {
        with_socket(|socket| or_wait(warden::send(borrow(socket), &encode(&FromWorker::Kept(number)))));
    }
}

/// Makes a call, and tells the warden if it finds the end of another program's pipe or socket.
fn make_plainly(call: SystemCall) -> Result<usize, Errno> {
    let result = call.make_raw();
    if let Some(suspicion) = producers::suspicion(call, result) {
        tell_warden(&FromWorker::ChildFailed(suspicion, warden::since_boot()));
    }
    result
}

/// Makes a call that cuts a file which it finds by name. Finding it can wait for long, as for a file server, and the
/// kernel would take that up again after a freeze. So the lease is checked once more when the file is open.
fn make_in_two_steps(call: SystemCall) -> Emulated {
    let [first, second, third, fourth, ..] = call.arguments;
    let (directory, path, flags, mode, length) = match call.number {
        SYS_open => (AT_FDCWD as usize, first, second as c_int, third, 0),
        SYS_openat => (first, second, third as c_int, fourth, 0),
        SYS_creat => (AT_FDCWD as usize, first, O_WRONLY | O_CREAT | O_TRUNC, second, 0),
        SYS_truncate if second as i64 >= 0 => {
            (AT_FDCWD as usize, first, O_WRONLY | O_TRUNC | O_CLOEXEC, 0, second as u64)
        }
        _ => return None,
    };
    let folder = if (directory as c_int) < 0 { rustix::fs::CWD } else { borrow(directory as c_int) };
    let name = call.text(usize::from(call.number == SYS_openat))?;
    let is_file =
        statat(folder, name, AtFlags::empty()).map(|it| FileType::from_raw_mode(it.st_mode).is_file());
    if flags & (O_TRUNC | O_PATH) != O_TRUNC || flags & O_ACCMODE == O_RDONLY || is_file == Ok(false) {
        return None;
    }
    // SAFETY: the path is the program's own, and the other arguments are numbers.
    let open = unsafe { SystemCall::new(SYS_openat, [directory, path, (flags & !O_TRUNC) as usize, mode]) };
    Some(open.make_raw().and_then(|number| {
        // SAFETY: it has just been opened, and nothing else knows of it.
        let file = unsafe { OwnedFd::from_raw_fd(number as RawFd) };
        hold_lease();
        // One that has just been made needs no cut.
        let is_new = flags & O_CREAT != 0 && is_file.is_err() && fstat(&file).is_ok_and(|it| it.st_size == 0);
        let cut = if is_new { Ok(()) } else { rustix::fs::ftruncate(&file, length) };
        if cut.is_ok() && call.number != SYS_truncate {
            return Ok(file.into_raw_fd() as usize);
        }
        close_untrapped(file);
        cut.map(|()| 0)
    }))
}

/// To be told before the runtime itself stores these bytes of a file, or at its offset. No pause may come between.
pub fn before_write(file: RawFd, offset: Option<u64>, length: usize) {
    if is_active() {
        let tell = move || {
            runtime::privately(|| {
                bytes(Span { descriptor: file, offset, length: length as u64 }, 0).map(announce)
            })
        };
        if runtime::on_private_stack(tell).is_some() {
            hold_lease();
        }
    }
}

/// To be told before the program makes a change that is no such call.
pub fn before(change: Change) {
    if is_active() {
        if matches!(change, Change::Spawn) {
            effects::note_spawning();
            if termination::adjourns() {
                tell_warden(&FromWorker::Spawning(crate::base::signals::own_thread()));
            }
            if termination::misses_ends() {
                tell_warden(&FromWorker::UnwatchedChild);
            }
        }
        runtime::privately(|| announce(change));
        hold_lease();
    }
}

/// To be told before the loader opens a library for the program, which going back would load again.
pub fn before_loading(call: SystemCall) {
    if is_active()
        && !is_child()
        && let Some(change) = reading(call)
    {
        tell_warden(&FromWorker::Change(change));
    }
}

/// Tells the warden of the links on the way to the program and its libraries, which going back to the start would follow again.
pub fn tell_of_code() {
    // SAFETY: the kernel has left this string on the first stack.
    let program = unsafe { std::ffi::CStr::from_ptr(getauxval(AT_EXECFN) as *const c_char) };
    let objects = crate::base::image::objects();
    let libraries = objects.iter().skip(1).filter(|it| !it.is_this_library()).map(|it| it.path());
    for path in libraries.chain([std::ffi::OsStr::from_bytes(program.to_bytes()).as_ref()]) {
        if !warden::is_systems(path) && path.canonicalize().is_ok_and(|real| real != path) {
            let name = Name { directory: AT_FDCWD, path: path.into(), follows: true };
            tell_warden(&FromWorker::Change(Change::Follow(name)));
        }
    }
}

/// Tells the warden something, with no pause or handler meanwhile.
fn tell_warden(message: &FromWorker) {
    let tell = || pause::forbidden(|| runtime::privately(|| _ = ask_for_lease(message)));
    Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, tell);
}

/// The files that going back has made anew, each with its old inode and its new.
pub fn copies() -> Vec<(OsString, [u64; 2])> {
    let fetch = || {
        let mut copies = Vec::new();
        with_socket(|socket| match ask(socket, &encode(&FromWorker::AskCopies)) {
            ToWorker::Copies(all) => copies = all,
            _ => unreachable!("there is no other answer"),
        });
        copies
    };
    pause::forbidden(|| runtime::on_private_stack(|| runtime::privately(fetch)))
}

/// If any worker has read this inherited descriptor of an earlier command, whether that came to its end.
fn drawn_before(number: RawFd) -> Option<bool> {
    let mut before = None;
    with_socket(|socket| match ask(socket, &encode(&FromWorker::AskDrawn(number))) {
        ToWorker::DrawnBefore(answer) => before = answer,
        _ => unreachable!("there is no other answer"),
    });
    before
}

/// Has the wardens keep that for the job that resumes.
fn note_drawn(number: RawFd, has_ended: bool) {
    ask_for_lease(&FromWorker::Drawn(number, has_ended));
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

/// What the warden says of a change.
enum Verdict {
    MayBeMade,
    IsMade,
    IsHidden,
}

fn announce(change: Change) -> Verdict {
    ask_for_lease(&FromWorker::Change(change))
}

fn ask_for_lease(message: &FromWorker) -> Verdict {
    let mut verdict = Verdict::MayBeMade;
    with_socket(|socket| match ask(socket, &encode(message)) {
        ToWorker::Lease(end) => LEASE_END.store(end.as_nanos() as u64, Relaxed),
        ToWorker::Made => verdict = Verdict::IsMade,
        ToWorker::Hidden => verdict = Verdict::IsHidden,
        _ => unreachable!("there is no other answer"),
    });
    verdict
}

/// Has `make` make a sleep again for as long as only a pause or an interrupt ends it, with what is left of its time.
pub fn outlast_pauses(mut call: SystemCall, make: impl Fn(SystemCall) -> Emulated) -> Emulated {
    let mut left = [0_u64; 2];
    let left = &raw mut left;
    let length = match call.number {
        SYS_nanosleep => Some(0),
        SYS_clock_nanosleep if call.arguments[1] == 0 => Some(2),
        _ => None,
    };
    if let Some(index) = length.filter(|index| call.arguments[index + 1] == 0) {
        // SAFETY: it has the form of a `timespec`, and outlives the call.
        call = unsafe { call.with(index + 1, left.addr()) };
    }
    loop {
        let before = (REQUESTS.load(Relaxed), runtime::signals_relayed(), clock::now());
        let result = make(call);
        if result != Some(Err(Errno::INTR))
            || REQUESTS.load(Relaxed) == before.0
            || runtime::signals_relayed() != before.1
        {
            return result;
        }
        // SAFETY: as above, and the kernel has written what is left of a sleep's length.
        call = unsafe {
            match length {
                Some(index) => call.with(index, call.arguments[index + 1]),
                None => shortened(call, clock::now().saturating_sub(before.2), left),
            }
        };
    }
}

/// Takes the time that has been `spent` off a timeout that the kernel does not count down.
///
/// # Safety
/// `left` must be good for as long as the result is used, since the new timeout may lie there.
unsafe fn shortened(call: SystemCall, spent: Duration, left: *mut [u64; 2]) -> SystemCall {
    let index = match call.number {
        SYS_poll | SYS_rt_sigtimedwait => 2,
        SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => 3,
        SYS_futex if call.arguments[1] as c_int & FUTEX_CMD_MASK == FUTEX_WAIT => 3,
        _ => return call,
    };
    // SAFETY: the caller's promise.
    unsafe {
        match (call.words(index), call.arguments[index] as c_int) {
            (Some([seconds, part]), _) => {
                let rest = Duration::new(seconds, part as u32).saturating_sub(spent);
                left.write([rest.as_secs(), rest.subsec_nanos().into()]);
                call.with(index, left.addr())
            }
            (None, milliseconds @ 1..) => {
                call.with(index, (milliseconds as usize).saturating_sub(spent.as_millis() as usize))
            }
            (None, _) => call,
        }
    }
}

/// The descriptor from which a call takes bytes, if that could be a pipe or socket.
fn source_of(call: SystemCall) -> Option<RawFd> {
    [SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg, SYS_splice]
        .contains(&call.number)
        .then_some(call.arguments[0] as RawFd)
}

/// What a call does to a file, pipe or socket that the job's command was given besides its three streams.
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

/// A call that finds nothing changes nothing, and another program may be about to put a file there.
fn exists(name: &Name) -> bool {
    let directory = if name.directory < 0 { rustix::fs::CWD } else { borrow(name.directory) };
    statat(directory, &name.path, AtFlags::empty()).err() != Some(Errno::NOENT)
}

/// The change that writing these bytes makes, if the descriptor is that of a file. A checkpoint has all of one without a name.
/// The `flags` are those of `pwritev2`.
fn bytes(Span { descriptor: file, offset, length }: Span, flags: c_int) -> Option<Change> {
    let status = fstat(borrow(file)).ok()?;
    if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
        return None;
    } else if status.st_nlink == 0 {
        let is_inherited = inherited::kind_of_extra(file).is_some();
        return is_inherited
            .then(|| Change::Irreversible("changed an inherited file that has no name".into()));
    }
    let appends = fcntl_getfl(borrow(file)).ok()?.contains(OFlags::APPEND) || flags & RWF_APPEND != 0;
    if appends && flags & RWF_NOAPPEND == 0 && ![0, TO_END].contains(&length) {
        let end = status.st_size as u64;
        return Some(Change::Append(file, end..end.saturating_add(length)));
    }
    let start = offset.or_else(|| tell(borrow(file)).ok())?;
    Some(Change::Bytes(file, start..start.saturating_add(length)))
}

/// The name that a call has at this index.
fn name_in(call: SystemCall, directory: usize, path: usize, follows: bool) -> Option<Name> {
    let mut path = PathBuf::from(OsStr::from_bytes(call.text(path)?.to_bytes()));
    // A deputy may be in its caller's directory, and the warden looks in the process's. One that is gone has no file to change.
    if is_deputy() && directory as RawFd == AT_FDCWD && path.is_relative() {
        path = std::env::current_dir().ok()?.join(path);
    }
    Some(Name { directory: directory as RawFd, path: path.into(), follows })
}

/// Whether it is a rename that must not replace what is there. To record that would have another program's file put back.
fn is_refused_rename(call: SystemCall) -> bool {
    let is_there = |index: usize| {
        let directory = call.arguments[index - 1] as RawFd;
        let directory = if directory < 0 { rustix::fs::CWD } else { borrow(directory) };
        call.text(index).is_some_and(|path| statat(directory, path, AtFlags::SYMLINK_NOFOLLOW).is_ok())
    };
    call.number == SYS_renameat2
        && call.arguments[4] as c_uint == RENAME_NOREPLACE
        && is_there(1)
        && is_there(3)
}

/// The file that a call opens in order to read it, or else the name whose links it uses, unless that is the system's.
fn reading(call: SystemCall) -> Option<Change> {
    let [a, b, c, ..] = call.arguments;
    let link = |directory, path| {
        name_in(call, directory, path, true).filter(|it| !warden::is_systems(it.path.as_ref()) && is_link(it))
    };
    let (directory, path, flags) = match call.number {
        SYS_open => (AT_FDCWD as usize, 0, b as c_int),
        SYS_openat => (a, 1, c as c_int),
        SYS_openat2 => (a, 1, call.words::<1>(2)?[0] as c_int),
        SYS_chdir => (AT_FDCWD as usize, 0, O_DIRECTORY),
        SYS_readlink => return link(AT_FDCWD as usize, 0).map(Change::Follow),
        SYS_readlinkat => return link(a, 1).map(Change::Follow),
        _ => return None,
    };
    let is_read = flags & O_ACCMODE != O_WRONLY && flags & (O_TRUNC | O_EXCL | O_PATH | O_DIRECTORY) == 0;
    // These are announced as changes.
    if !is_read && flags & (O_CREAT | O_TRUNC) != 0 {
        return None;
    }
    let name = name_in(call, directory, path, true)
        .filter(|it| !warden::is_systems(it.path.as_ref()) && exists(it))?;
    Some(if is_read { Change::Read(name) } else { Change::Follow(name) })
}

fn is_link(Name { directory, path, .. }: &Name) -> bool {
    let directory = if *directory < 0 { rustix::fs::CWD } else { borrow(*directory) };
    statat(directory, path, AtFlags::SYMLINK_NOFOLLOW)
        .is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_symlink())
}

/// Whether a call would remove or rename what is not there. It must then not be made, since another program may put a file
/// there first, of which the log would have nothing.
fn takes_nothing(call: SystemCall) -> bool {
    let name = match call.number {
        SYS_unlink | SYS_rmdir | SYS_rename => name_in(call, AT_FDCWD as usize, 0, false),
        SYS_unlinkat | SYS_renameat | SYS_renameat2 => name_in(call, call.arguments[0], 1, false),
        _ => None,
    };
    name.is_some_and(|Name { directory, path, .. }| {
        let directory = if directory < 0 { rustix::fs::CWD } else { borrow(directory) };
        statat(directory, &path, AtFlags::SYMLINK_NOFOLLOW).err() == Some(Errno::NOENT)
    })
}

fn change_of(call: SystemCall) -> Option<Change> {
    if let Some(span) = call.target() {
        return bytes(span, if call.number == SYS_pwritev2 { call.arguments[5] as c_int } else { 0 });
    }
    let [a, b, c, d, e, _] = call.arguments;
    let name = |directory, path, follows| name_in(call, directory, path, follows);
    let open = |name: Option<Name>, flags: usize| {
        let (name, flags) = (name?, flags as c_int);
        effects::opening(&name, flags).or(match flags {
            // This never touches what is there, whatever else it asks for.
            _ if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => {
                Some(Change::Creation(Name { follows: false, ..name }))
            }
            _ if flags & O_TRUNC != 0 => {
                (flags & O_CREAT != 0 || exists(&name)).then_some(Change::Removal(name))
            }
            _ if flags & O_CREAT != 0 => Some(Change::Creation(name)),
            _ => None,
        })
    };
    let (here, own_link) = (AT_FDCWD as usize, || format!("/proc/self/fd/{}", a as RawFd).into());
    match call.number {
        SYS_fchmod => Some(Change::Mode(Name { directory: AT_FDCWD, path: own_link(), follows: true })),
        SYS_open => open(name(here, 0, true), b),
        SYS_openat => open(name(a, 1, true), c),
        SYS_openat2 => open(name(a, 1, true), call.words::<1>(2)?[0] as usize),
        SYS_creat => open(name(here, 0, true), (O_WRONLY | O_CREAT | O_TRUNC) as usize),
        SYS_truncate => name(here, 0, true).filter(exists).map(Change::Removal),
        SYS_unlink | SYS_rmdir => name(here, 0, false).map(Change::Removal),
        SYS_unlinkat => name(a, 1, false).map(Change::Removal),
        SYS_rename => Some(Change::Move(name(here, 0, false)?, name(here, 1, false)?)),
        SYS_renameat | SYS_renameat2 if call.number == SYS_renameat || e as c_uint & RENAME_EXCHANGE == 0 => {
            Some(Change::Move(name(a, 1, false)?, name(c, 3, false)?))
        }
        SYS_mkdir => name(here, 0, false).map(Change::Directory),
        SYS_mkdirat => name(a, 1, false).map(Change::Directory),
        SYS_mknod => name(here, 0, false).map(Change::Creation),
        SYS_mknodat => name(a, 1, false).map(Change::Creation),
        SYS_utimensat | SYS_futimesat if b == 0 => {
            Some(Change::Mode(Name { directory: AT_FDCWD, path: own_link(), follows: true }))
        }
        SYS_utimensat => name(a, 1, d as c_int & AT_SYMLINK_NOFOLLOW == 0).map(Change::Mode),
        SYS_futimesat => name(a, 1, true).map(Change::Mode),
        SYS_chmod | SYS_utime | SYS_utimes => name(here, 0, true).map(Change::Mode),
        SYS_fchmodat2 if d as c_int & AT_EMPTY_PATH != 0 && call.text(1)?.is_empty() => {
            Some(Change::Mode(Name { directory: AT_FDCWD, path: own_link(), follows: true }))
        }
        SYS_fchmodat | SYS_fchmodat2 => name(a, 1, true).map(Change::Mode),
        SYS_symlink => name(here, 1, false).map(Change::Creation),
        SYS_symlinkat => name(b, 2, false).map(Change::Creation),
        SYS_renameat2 => Some(Change::Irreversible("exchanged two names".into())),
        _ => effects::change_of(call),
    }
}
