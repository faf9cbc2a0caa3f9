//! Threads may hand work over through a pipe, a socket, an `eventfd`, a signal or a file's lock, and leave the data in memory. So
//! what tells another thread something publishes first, and what may have been told something then looks for news.

use crate::base::context::{MAIN, is_alone, me};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::remote::descriptors::{is_channel, regular};
use crate::services::mappings::outsiders;
use crate::synchronisation::{publish_in_passing, refresh};
use libc::*;
use lockclock::interpose::kernel_locks;
use lockclock::runtime;
use rustix::fs::{AtFlags, CWD, FileType, statat};

/// Whether it may both tell and hear, at a lock, a semaphore or a queue that the kernel keeps, and is made where its descriptor is.
fn is_meeting(call: SystemCall) -> bool {
    call.deed() == Deed::Meet || call.deed() == Deed::Lock && !is_on_programs_lock(call)
}

/// Such a lock is the whole program's, but keeps out a thread that asks for an open file's.
fn is_on_programs_lock(call: SystemCall) -> bool {
    call.number == SYS_fcntl && [F_SETLK, F_SETLKW].contains(&(call.arguments[1] as c_int))
}

/// The descriptor through which it tells something, if that is a channel.
fn mouth(call: SystemCall) -> Option<c_int> {
    call.outlet().or_else(|| call.ended())
}

/// Whether a call could last for as long as another thread, or the user, does nothing.
pub fn may_wait(call: SystemCall) -> bool {
    let descriptor = call.arguments[0] as c_int;
    waits_on_any_file(call) || is_transfer(call) && descriptor >= 0 && regular(descriptor).is_none()
}

/// Whether a call opens a named pipe, which waits for its other end.
pub fn may_open_pipe(call: SystemCall) -> bool {
    let has_folder = [SYS_openat, SYS_openat2].contains(&call.number);
    let Some(path) = (call.deed() == Deed::Open).then(|| call.text(has_folder.into())).flatten() else {
        return false;
    };
    let folder = if has_folder && call.arguments[0] as c_int != AT_FDCWD {
        borrow(call.arguments[0] as c_int)
    } else {
        CWD
    };
    let mut copy = [0; PATH_MAX as usize];
    let Some(name) = copy.get_mut(..path.count_bytes()) else { return false };
    name.copy_from_slice(path.to_bytes());
    let name = &*name;
    statat(folder, name, AtFlags::empty()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo())
}

/// Whether a signal could cut a call short or fail it, on some kind of file.
pub fn may_be_cut_short(call: SystemCall) -> bool {
    waits_on_any_file(call) || is_transfer(call) || call.deed() == Deed::Open || call.number == SYS_ioctl
}

fn is_transfer(call: SystemCall) -> bool {
    use Deed::*;
    matches!(call.deed(), Read { .. } | Write { .. } | Receive | Send | Shutdown | Close(0))
}

fn waits_on_any_file(call: SystemCall) -> bool {
    use Deed::*;
    match call.deed() {
        AwaitEvent | Sleep | Wait | Meet | Copy | Toil => true,
        Lock => call.number != SYS_fcntl || [F_SETLKW, F_OFD_SETLKW].contains(&(call.arguments[1] as c_int)),
        Resize => call.number == SYS_fallocate,
        Read { .. }
        | Write { .. }
        | Receive
        | Send
        | Shutdown
        | Close(_)
        | Seek
        | Sync
        | SyncAll
        | Open
        | Examine
        | Date
        | Alter
        | Create
        | Remove
        | Rename
        | Signal
        | Nothing => false,
    }
}

/// Whether a thread that is found asleep in such a call is likely to stay there. Its pointers are not followed.
pub fn lasts(call: SystemCall) -> bool {
    use Deed::*;
    matches!(call.deed(), AwaitEvent | Sleep | Wait | Receive | Read { is_positioned: false })
}

/// To be told of a call that is made here. True if it must be followed by a [`refresh`].
pub fn before(call: SystemCall) -> bool {
    if is_alone() {
        return false;
    } else if mouth(call).is_some_and(is_channel) || is_meeting(call) {
        publish_in_passing();
    }
    call.awaits_event() || is_meeting(call) || call.inlet().is_some_and(is_channel)
}

/// The same for a call on another thread's descriptor, of which it is not known whether it is a channel.
pub fn before_foreign(call: SystemCall) {
    if mouth(call).is_some_and(|descriptor| descriptor > STDERR_FILENO) || is_meeting(call) {
        publish_in_passing();
    }
}

/// To be told of each call in the process that has its descriptor. Any thread may later close that.
pub fn note_lock(call: SystemCall) {
    if call.deed() == Deed::Lock {
        runtime::on_private_stack(move || kernel_locks::note_lock(call.arguments[0] as c_int));
    }
}

/// Has `make` make a call, and hands memory over if it may give up or take a file's lock without being a [meeting](is_meeting).
pub fn with_file_locks(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    note_lock(call);
    // Only `main` knows whether a standard descriptor's file has been locked.
    let may_unlock = |descriptor| {
        (0..=STDERR_FILENO).contains(&descriptor) && me() != MAIN
            || runtime::on_private_stack(move || kernel_locks::may_unlock(descriptor, || true))
    };
    if is_alone() {
        return make(call);
    } else if is_on_programs_lock(call) {
        publish_in_passing();
        let result = make(call).unwrap_or_else(|| call.make_staged());
        refresh();
        return Some(result);
    } else if call.ended().is_some_and(may_unlock) {
        publish_in_passing();
    }
    make(call)
}

/// Has `make` make a call. If that locks or unlocks a file, its mappings are kept in step with other programs'.
pub fn with_other_lockers(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let locks = call.deed() == Deed::Lock;
    let Some(file) = locks.then(|| outsiders::LockedFile::of(call.arguments[0] as c_int)).flatten() else {
        return make(call);
    };
    file.write_back();
    let result = make(call).unwrap_or_else(|| call.make_staged());
    if result.is_ok() {
        file.catch_up();
    }
    Some(result)
}
