//! The locks of `fcntl` and `lockf` belong to a process, so a program's threads never conflict over them. Here all are taken in
//! `main`'s process, which opens the file again for that. A file that it cannot reach is locked where it is open.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, ProcessWide, is_alone, me};
use crate::base::signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::identity::Identity;
use crate::remote::opened::Opened;
use crate::remote::{self, descriptors, parked};
use libc::{F_GETLK, F_SETLK, F_SETLKW, c_int, flock};
use lockclock::runtime;
use rustix::io::Errno;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

/// More than Linux lets one process have open.
const MAX_FILES: usize = 1 << 20;

/// The files that `main` has opened in that way.
// SAFETY: zeroes are an empty list.
static LOCKED: Record<List<Identity, MAX_FILES>> = unsafe { Record::at(Place::RecordLocks) };
/// In `main`'s process: its descriptors of those, each with the access that it allows.
static STAND_INS: ProcessWide<Vec<(Identity, u32, Arc<OwnedFd>)>> = ProcessWide::new(Vec::new());

/// A `flock`, as it can be carried.
type Range = [u64; size_of::<flock>() / size_of::<u64>()];

/// Makes a call on record locks in `main`'s process, and has one that closes a file drop its locks.
pub fn emulate(call: SystemCall) -> Emulated {
    let [descriptor, second, ..] = call.arguments.map(|argument| argument as c_int);
    match call.number {
        libc::SYS_fcntl if [F_GETLK, F_SETLK, F_SETLKW].contains(&second) => {
            let result = lock(call);
            if !parked::may_keep_locks() || !descriptors::is_own(descriptor) {
                return result;
            }
            let result = result.unwrap_or_else(|| call.make_staged());
            parked::free_kept_locks();
            return Some(result);
        }
        libc::SYS_close => before_close(descriptor),
        libc::SYS_dup2 | libc::SYS_dup3 if descriptor != second => before_close(second),
        _ => {}
    }
    None
}

/// To be called before the program closes a descriptor in any way.
pub fn before_close(descriptor: c_int) {
    let may_be_listed = !is_alone() && !runtime::in_handler() && !LOCKED.glance_at(List::is_empty);
    let may_be_here = parked::may_have_any() && descriptors::is_own(descriptor);
    let Some(opened) = (may_be_listed || may_be_here).then(|| Opened::anywhere(descriptor)).flatten() else {
        return;
    };
    let file = opened.trail.identity;
    parked::note_closed(file);
    if may_be_listed && LOCKED.glance_at(|files| files.contains(&file)) {
        // Another thread may have taken them, so this one's process need not know of any.
        crate::synchronisation::publish_in_passing();
        LOCKED.with(|files| {
            files.retain(|other| *other != file);
            remote::ask(MAIN, close_stand_ins, file);
        });
    }
}

fn lock(call: SystemCall) -> Emulated {
    let [descriptor, command, ..] = call.arguments.map(|argument| argument as c_int);
    // SAFETY: the program owes the kernel a good pointer.
    let asked = unsafe { (call.arguments[2] as *mut flock).as_mut() }?;
    if runtime::in_handler() {
        return None;
    }
    loop {
        let opened = Opened::anywhere(descriptor)?;
        let (file, mut range) = (opened.trail.identity, *asked);
        if descriptors::is_own(descriptor) {
            parked::note_locked(file);
            if me() == MAIN {
                return None;
            }
        }
        if c_int::from(range.l_whence) == libc::SEEK_CUR {
            range.l_start = range.l_start.wrapping_add_unsigned(opened.offset);
            range.l_whence = libc::SEEK_SET as _;
        }
        // SAFETY: it is all integers.
        let request = (opened, command, unsafe { std::mem::transmute::<flock, Range>(range) });
        let (outcome, is_restarted) = runtime::privately(|| {
            let (outcome, _) = remote::ask_with(MAIN, lock_stand_in, request, &[], signals::is_signalled)?;
            Some((outcome?, signals::is_restarted()))
        })?;
        let (result, is_new) = outcome;
        if is_new {
            // With no room, the locks last until the program ends.
            LOCKED.announce(|files| files.contains(&file) || files.try_push(file).is_ok());
        }
        // SAFETY: as above.
        match result.map(|range| unsafe { std::mem::transmute::<Range, flock>(range) }) {
            Err(libc::EINTR) if is_restarted => continue,
            Err(error) => return Some(Err(Errno::from_raw_os_error(error))),
            Ok(found) if command == F_GETLK && c_int::from(found.l_type) == libc::F_UNLCK => {
                asked.l_type = found.l_type
            }
            Ok(found) if command == F_GETLK => *asked = found,
            Ok(_) => {}
        }
        return Some(Ok(0));
    }
}

/// In `main`'s process: makes the call on a descriptor that is like this one. Says too whether that is new.
fn lock_stand_in(
    (opened, command, mut range): (Opened, c_int, Range),
    _: &mut Vec<u8>,
) -> Option<(Result<Range, c_int>, bool)> {
    let (file, access) = (opened.trail.identity, opened.access().bits());
    // Another thread may close the file meanwhile, and the number must not go to some other.
    let (stand_in, is_new) = STAND_INS.with(|all| {
        if let Some((.., known)) = all.iter().find(|it| (it.0, it.1) == (file, access)) {
            return Some((known.clone(), false));
        }
        // To give it a higher number would take a `close`, which drops the locks that `main` has on the file.
        let reopened = Arc::new(opened.trail.follow(opened.access())?);
        parked::note_locked(file);
        all.push((file, access, reopened.clone()));
        Some((reopened, true))
    })?;
    let arguments = [stand_in.as_raw_fd() as usize, command as usize, range.as_mut_ptr().expose_provenance()];
    // SAFETY: it is the program's call, on the same file and a private copy.
    let call = unsafe { SystemCall::new(libc::SYS_fcntl, arguments) };
    let result = parked::locking(|| remote::interruptibly(|| call.make()));
    Some((result.map(|_| range).map_err(Errno::raw_os_error), is_new))
}

fn close_stand_ins(file: Identity) {
    parked::note_closed(file);
    STAND_INS.with(|all| all.retain(|(other, ..)| *other != file));
}
