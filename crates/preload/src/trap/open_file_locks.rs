//! The locks of `flock` and `F_OFD_SETLK` keep one program's threads apart. But with `nolock`, `local_lock` or most of FUSE, each
//! machine grants them without asking the others. So a thread that has been granted one then asks the job's other holders.
//!
//! Why it is safe. Threads ask one at a time, and each enrols as it does. Of two with locks that conflict, the later to ask finds the
//! other's. It gives its own up before the next may ask, so they do not both give way.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, is_alone, me};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::base::{signals, stop};
use crate::remote::coherence::locks::{self, File};
use crate::remote::coherence::{self, lockers};
use crate::remote::{self, descriptors};
use crate::synchronisation;
use libc::{F_OFD_SETLK, F_OFD_SETLKW, F_SETLK, F_SETLKW, LOCK_NB, LOCK_UN, SYS_fcntl, SYS_flock, c_int};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use std::ops::Range;
use std::time::Duration;

/// With so many, those that hold no lock any more are struck off. If all do, one more stops the job.
const MAX_HOLDERS: usize = 1 << 16;
/// A thread that waits for another machine's lock sleeps twice as long each time, within these bounds.
const NAPS: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(50);

/// The workers whose processes may hold such a lock on a file. `main`'s always may.
// SAFETY: zeroes are an empty list.
static HOLDERS: Record<List<(File, WorkerId), MAX_HOLDERS>> = unsafe { Record::at(Place::OpenFileLocks) };

/// Has `make` make a call, and again if it has been granted a `flock` that a thread holds on another machine.
pub fn across_machines(call: SystemCall, make: impl Fn(SystemCall) -> Emulated) -> Emulated {
    let [descriptor, command, ..] = call.arguments.map(|argument| argument as c_int);
    let is_flock = call.number == SYS_flock && command & LOCK_UN == 0;
    let is_of_range = call.number == SYS_fcntl && [F_OFD_SETLK, F_OFD_SETLKW].contains(&command);
    let may_ask = || !runtime::in_handler() || runtime::handlers::may_call();
    if !(is_flock || is_of_range) || is_alone() || runtime::welcome().job.machines == 1 || !may_ask() {
        return make(call);
    }
    let mut nap = NAPS.start;
    loop {
        let result = make(call).unwrap_or_else(|| call.make_staged());
        if result.is_err() || confirm(descriptor) {
            return Some(result);
        } else if command & LOCK_NB != 0 {
            return Some(Err(Errno::WOULDBLOCK));
        }
        synchronisation::before_rpc();
        let sleep = || (Deadline::after(nap).sleep(), signals::is_signalled() && !signals::is_restarted()).1;
        if runtime::privately(sleep) {
            return Some(Err(Errno::INTR));
        }
        nap = NAPS.end.min(nap * 2);
    }
}

/// Has `make` make a call, and stops the job if that has been granted a lock which a child may hold on another machine.
pub fn beside_children(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let [descriptor, command, ..] = call.arguments.map(|argument| argument as c_int);
    let is_programs = call.number == SYS_fcntl && [F_SETLK, F_SETLKW].contains(&command);
    let is_open_files = call.number == SYS_flock && command & LOCK_UN == 0
        || call.number == SYS_fcntl && [F_OFD_SETLK, F_OFD_SETLKW].contains(&command);
    if !(is_programs || is_open_files) || is_alone() || !coherence::is_in_use() {
        return make(call);
    }
    let result = make(call).unwrap_or_else(|| call.make_staged());
    let owner = descriptors::owner_of(descriptor).unwrap_or(me());
    if result.is_ok()
        && (is_programs && me() != MAIN || owner != me() || coherence::may_share_with_children())
        && !runtime::in_handler()
        && let Some((file, _)) = remote::try_ask(owner, locks::through, descriptor).flatten()
        && remote::try_ask(if is_programs { MAIN } else { owner }, lockers::has_contested, file) == Some(true)
    {
        stop(format_args!("has been granted a lock that a child {}", lockclock_sys::watcher::locks::REFUSAL));
    }
    Some(result)
}

/// False if the descriptor's `flock` has had to be given up.
fn confirm(descriptor: c_int) -> bool {
    let owner = descriptors::owner_of(descriptor).unwrap_or(me());
    let Some((file, own)) = remote::try_ask(owner, locks::through, descriptor).flatten() else { return true };
    let held_by = |(file, worker)| remote::try_ask(worker, locks::on, file).unwrap_or_default();
    let is_kept = HOLDERS.with(|holders| {
        let mut others = if owner == MAIN { Vec::new() } else { held_by((file, MAIN)) };
        let is_full = holders.is_full();
        holders.retain(|&mut holder| {
            let is_asked = holder != (file, owner) && (holder.0 == file || is_full);
            let held = if is_asked { held_by(holder) } else { return holder != (file, owner) };
            others.extend(held.iter().filter(|_| holder.0 == file));
            !held.is_empty()
        });
        if owner != MAIN && holders.try_push((file, owner)).is_err() {
            stop(format_args!("has locked one of more than {MAX_HOLDERS} files on a network's file system"));
        }
        match own.iter().find(|it| others.iter().any(|other| it.conflicts_with(other))) {
            None => return true,
            Some(lock) if lock.is_flock => {}
            // The kernel has merged it with the earlier ones, so it cannot be taken back.
            Some(_) => stop(format_args!(
                "has been granted an F_OFD_SETLK lock that a thread holds on another machine, since this file system keeps each \
                 machine's locks apart; mount it without nolock or local_lock, or use flock"
            )),
        }
        remote::try_ask(owner, |it| flock(borrow(it), FlockOperation::Unlock).is_ok(), descriptor);
        false
    });
    if is_kept {
        // The last holder may have published, and given it up, since the kernel granted it.
        synchronisation::refresh();
    }
    is_kept
}
