//! The system calls that a job which restarts must see: those that change files, and sleeps that a pause would end.
//!
//! The runtime's other threads use libc on the program's files too, so their calls are trapped for this alone.

mod changes;
mod claims;
mod detours;
mod gates;
mod inputs;
mod line;
mod listings;
mod looks;
mod offsets;
mod own_output;
pub mod process_id;
mod sleeps;
mod stakes;
mod writes;

pub use inputs::{before_mapping, before_publishing};
pub use line::{connect_early, copies, forget_socket, hold_lease, socket};
pub use own_output::{change_length, gather_output, measure_output, with_output_file};
pub use sleeps::outlast_pauses;
pub use stakes::tell_of_waits;
pub use writes::{Stores, storing, write_own};

use super::{
    close_untrapped, effects, folders, inherited, inodes, is_active, locks, producers, reaping, termination,
};
use crate::base::asked_variables;
use crate::base::context::{is_child, is_deputy};
use crate::base::signal_set::Signals;
use crate::base::signalfd;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::base::system_calls::Deed;
use changes::{change_of, is_refused_rename, moved_by, reading, takes_nothing, use_of_extras};
use libc::*;
use line::{Verdict, announce, ask_for_lease, drawn_before, note_drawn, notify, tell_warden};
use lockclock::runtime::{self, pause};
use lockclock_sys::warden::{self, Change, FromWorker, Name, PAUSE_SIGNAL};
use rustix::fs::{AtFlags, FileType, fstat, statat};
use rustix::io::Errno;
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The number of the next [`FromWorker::Attempt`].
static ATTEMPTS: AtomicU64 = AtomicU64::new(0);

/// The threads that are reading standard input.
static READERS: AtomicU64 = AtomicU64::new(0);

impl SystemCall {
    /// Makes it, from where it is not trapped.
    pub fn make(self) -> Result<usize, Errno> {
        offsets::before(self);
        let make = |call: Self| {
            let result = if needs_care(call) || call.sleeps() { make(call) } else { call.make_raw() };
            looks::note_wait(call, result);
            stakes::after_making(call, result);
            result
        };
        let make = |call| if looks::concerns(call) { looks::make(call, make) } else { make(call) };
        let make = |call| if signalfd::concerns(call) { signalfd::make(call, make) } else { make(call) };
        let make = |call| if is_walk(call) { folders::follow(call, make) } else { make(call) };
        let result = own_output::make(self, make);
        let result = result.inspect(|&result| inputs::after(self, result));
        // SAFETY: it has succeeded.
        result.inspect(|&result| unsafe { inodes::renumber(self, result) })
    }
}

/// Whether a call must be made by [`SystemCall::make`].
pub fn concerns(call: SystemCall) -> bool {
    inputs::concerns(call)
        || needs_care(call)
        || is_walk(call)
        || looks::concerns(call)
        || offsets::concerns(call)
        || own_output::concerns(call)
        || signalfd::concerns(call)
        || inodes::concerns(call)
}

/// To be told of each system call.
pub fn before_call(call: SystemCall) {
    looks::note_request(call);
    inputs::note_closing(call);
    if is_active() && !runtime::inside() && !is_child() {
        looks::before_call(call);
        inputs::before_call(call);
        stakes::before_call(call);
        // The program may end without another checkpoint, and what it writes may follow from those.
        let may_show = || call.number == SYS_exit_group || call.outlet().is_some();
        if asked_variables::has_new() && super::termination::adjourns() && may_show() {
            runtime::privately(tell_of_variables);
        }
    }
}

/// To be called as the worker prepares for a checkpoint or leaves the job.
pub fn before_checkpoint() {
    looks::before_checkpoint();
    stakes::before_checkpoint();
    detours::before_checkpoint();
    tell_of_variables();
}

fn tell_of_variables() {
    let marks = asked_variables::take();
    if !marks.is_empty() {
        line::query(&FromWorker::Variables(marks));
    }
}

fn is_walk(call: SystemCall) -> bool {
    is_active() && folders::concerns(call) && !is_child()
}

/// Whether it must be made by [`make`].
fn needs_care(call: SystemCall) -> bool {
    let may_be_extra = || inherited::has_extras() && moved_by(call).next().is_some();
    let is_timed = || call.number != SYS_futex || call.arguments[3] != 0;
    is_active()
        && (effects::may_matter(call)
            || call.sleeps() && is_timed()
            || is_input(call)
            || may_be_extra()
            || producers::concerns(call)
            || reaping::concerns(call)
            || !inputs::is_known_read(call) && effects::is_cut_short_by_signals(call))
        && !is_child()
}

fn is_input(call: SystemCall) -> bool {
    matches!(call.deed(), Deed::Read { .. }) && call.inlet().is_some_and(inherited::is_input)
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
        notify(&FromWorker::Starving);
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
        } else if let Some(error) = runtime::privately(|| takes_nothing(call)) {
            return Err(filters_answer(call).unwrap_or(error));
        } else if call
            .taken_from()
            .is_some_and(|file| runtime::privately(|| inherited::is_used_up(file, drawn_before)))
        {
            return Ok(0);
        }
        let read = || is_programs.then(|| reading(call)).flatten();
        let changes =
            || use_of_extras(call).chain(read()).chain(changes::pointing(call)).chain(change_of(call));
        let (mut attempt, mut marked, mut write, mut detour) = (None, None, None, Default::default());
        let announce = |change: Change| {
            let is_reading = matches!(change, Change::Read(_));
            if let Change::Read(name) = &change {
                inputs::before_opening(name);
            }
            let flags = change.is_contestable().then(|| claims::flags_for_warden(call, &change)).flatten();
            if flags.is_none() {
                detour = detours::Detour::of(&change, || ATTEMPTS.fetch_add(1, Relaxed));
            }
            match change.is_contestable() {
                true => {
                    marked = claims::marked(call, &change);
                    let number = *attempt.insert(ATTEMPTS.fetch_add(1, Relaxed));
                    ask_for_lease(&FromWorker::Attempt { number, change, can_mark: marked.is_some(), flags })
                }
                false if change.is_write() => {
                    let (announced, verdict) = writes::Write::announce(call, change);
                    write = Some(announced);
                    verdict
                }
                false => {
                    let verdict = announce(change);
                    if is_reading {
                        inputs::after_telling();
                    }
                    verdict
                }
            }
        };
        match runtime::privately(|| changes().map(announce).last()) {
            None => return make_plainly(call),
            Some(Verdict::IsMade) => return Ok(0),
            Some(Verdict::IsTaken) => {
                return Err(if call.number == SYS_bind { Errno::ADDRINUSE } else { Errno::EXIST });
            }
            Some(Verdict::IsHidden) => return Err(Errno::NOENT),
            Some(Verdict::MayBeMade | Verdict::IsToBeFlushed) => marked = None,
            Some(Verdict::IsToBeMarked) => {}
            Some(Verdict::HasEnded(result)) => {
                looks::note_unlogged();
                return result;
            }
        }
        hold_lease();
        let call = marked.unwrap_or(call);
        let has_found_nothing = write.as_ref().is_some_and(|it| it.finds_nothing);
        let mut result = make_in_two_steps(call, &detour, has_found_nothing)
            .unwrap_or_else(|| detours::make(call, &detour, make_plainly));
        // Until the log has its end, the loss of this machine may stop the job.
        drop(detour);
        if let Some(write) = write {
            result = runtime::privately(|| write.conclude(result));
        }
        if let Some(number) = attempt {
            runtime::privately(|| conclude(number, call, result));
        }
        if let (Some(_), Ok(result)) = (marked, result) {
            // The warden answers this once it has logged the outcome.
            runtime::privately(|| (ask_for_lease(&FromWorker::Renew), claims::unmark(call, result)));
        }
        if let (Some(file), Ok(count)) = (call.taken_from(), result) {
            runtime::privately(|| inherited::note_read(file, count == 0, note_drawn));
        }
        result
    };
    Signals(0).with(PAUSE_SIGNAL).during(SIG_BLOCK, || pause::forbidden(make))
}

/// The error that a seccomp filter gives for a removal or a rename. It sees no names, so the call is made without one.
fn filters_answer(call: SystemCall) -> Option<Errno> {
    let name = usize::from([SYS_unlinkat, SYS_renameat, SYS_renameat2].contains(&call.number));
    // SAFETY: the kernel refuses a null name.
    effects::is_confined()
        .then(|| unsafe { call.with(name, 0) }.make_raw().err())?
        .filter(|&it| it != Errno::FAULT)
}

/// Tells the warden whether another program may have come before an attempt, or may do what this one must not.
fn conclude(number: u64, call: SystemCall, result: Result<usize, Errno>) {
    if matches!(
        result,
        Err(Errno::EXIST | Errno::NOENT | Errno::NOTEMPTY | Errno::ADDRINUSE | Errno::ACCESS | Errno::PERM)
    ) || result.is_err() && locks::may_try(call)
    {
        ask_for_lease(&FromWorker::Refused(number));
    } else {
        notify(&FromWorker::Kept(number));
    }
}

/// Makes a call, and tells the warden if it finds the end of another program's pipe or socket.
fn make_plainly(call: SystemCall) -> Result<usize, Errno> {
    let unread_end = producers::suspicion_before(call);
    let result = call.make_raw();
    if let Some(suspicion) = unread_end.or_else(|| producers::suspicion(call, result)) {
        tell_warden(&FromWorker::ChildFailed(suspicion, warden::since_boot()));
    }
    result
}

/// Makes a call that cuts a file which it finds by name. Finding it can wait for long, as for a file server, and the
/// kernel would take that up again after a freeze. So the lease is checked once more when the file is open.
fn make_in_two_steps(call: SystemCall, detour: &detours::Detour, has_found_nothing: bool) -> Emulated {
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
    Some(detours::make(open, detour, SystemCall::make_raw).and_then(|number| {
        // SAFETY: it has just been opened, and nothing else knows of it.
        let file = unsafe { OwnedFd::from_raw_fd(number as RawFd) };
        hold_lease();
        let cut = match has_found_nothing {
            // One that has just been made needs no cut.
            true if flags & O_CREAT != 0 && fstat(&file).is_ok_and(|it| it.st_size == 0) => Ok(()),
            true => writes::cut(number as RawFd, length),
            false => rustix::fs::ftruncate(&file, length),
        };
        if cut.is_ok() && call.number != SYS_truncate {
            return Ok(file.into_raw_fd() as usize);
        }
        close_untrapped(file);
        cut.map(|()| 0)
    }))
}

/// To follow such stores, if the file may be on a network's file system. A frozen machine would send them when it wakes.
pub fn after_stores(file: RawFd) -> Result<(), Errno> {
    if is_active() { writes::flush(file).map(drop) } else { Ok(()) }
}

/// To be told before the program makes a change that is no such call.
pub fn before(mut change: Change) {
    if is_active() {
        if matches!(change, Change::Spawn) {
            change = runtime::privately(|| super::watched::prepare(line::query));
            effects::note_spawning();
            runtime::privately(super::untouched::lend);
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
        if !warden::is_installed(path) && path.canonicalize().is_ok_and(|real| real != path) {
            let name = Name { directory: AT_FDCWD, path: path.into(), follows: true };
            tell_warden(&FromWorker::Change(Change::Follow(name)));
        }
    }
}
