//! The locks of `fcntl` and `lockf` belong to a process, so a program's threads never conflict over them. Here all are taken in
//! `main`'s process, which opens the file again for that. A file that it cannot reach is locked where it is open.

use super::forward;
use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, ProcessWide, is_alone, me};
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::identity::Identity;
use crate::remote::opened::Opened;
use crate::remote::{self, descriptors};
use libc::{F_GETLK, F_SETLK, F_SETLKW, c_int, flock};
use lockclock::runtime;
use rustix::io::Errno;
use std::os::fd::{AsRawFd, OwnedFd};

/// More than Linux lets one process have open.
const MAX_FILES: usize = 1 << 20;

/// The files that `main` has opened in that way.
// SAFETY: zeroes are an empty list.
static LOCKED: Record<List<Identity, MAX_FILES>> = unsafe { Record::at(Place::RecordLocks) };
/// In `main`'s process: its descriptors of those, each with the access that it allows.
static STAND_INS: ProcessWide<Vec<(Identity, u32, OwnedFd)>> = ProcessWide::new(Vec::new());

/// Makes a call on record locks in `main`'s process, and has a `close` drop the locks of its file.
pub fn emulate(call: SystemCall) -> Emulated {
    let [descriptor, command, ..] = call.arguments.map(|argument| argument as c_int);
    match call.number {
        _ if is_alone() || runtime::in_handler() => None,
        libc::SYS_fcntl if [F_GETLK, F_SETLK, F_SETLKW].contains(&command) => lock(call, descriptor),
        libc::SYS_close if !LOCKED.glance_at(List::is_empty) => {
            let file = Opened::anywhere(descriptor)?.trail.identity;
            if LOCKED.glance_at(|files| files.contains(&file)) {
                LOCKED.with(|files| {
                    files.retain(|other| *other != file);
                    remote::ask(MAIN, close_stand_ins, file);
                });
            }
            None
        }
        _ => None,
    }
}

fn lock(call: SystemCall, descriptor: c_int) -> Emulated {
    // SAFETY: the program owes the kernel a good pointer.
    let asked = unsafe { (call.arguments[2] as *mut flock).as_mut() }?;
    if descriptors::owner_of(descriptor).unwrap_or_else(me) == MAIN {
        return None;
    }
    loop {
        let opened = Opened::anywhere(descriptor)?;
        let mut range = *asked;
        if c_int::from(range.l_whence) == libc::SEEK_CUR {
            (range.l_whence, range.l_start) =
                (libc::SEEK_SET as _, range.l_start.wrapping_add_unsigned(opened.offset));
        }
        let file = opened.trail.identity;
        let (stand_in, is_new) = remote::ask(MAIN, find_stand_in, opened)??;
        if is_new {
            LOCKED.announce(|files| files.contains(&file) || files.try_push(file).is_ok()).then_some(())?;
        }
        // SAFETY: it is the same call on the same file, and the copy outlives it.
        let there = unsafe { call.with(0, stand_in as usize).with(2, (&raw mut range).expose_provenance()) };
        match forward::make_unchecked(MAIN, there)? {
            // Another thread's `close` has taken the stand-in away meanwhile.
            Err(Errno::BADF) if remote::ask(MAIN, descriptors::is_open, stand_in) == Some(false) => {}
            Ok(_) if call.arguments[1] as c_int == F_GETLK => {
                *asked = if c_int::from(range.l_type) == libc::F_UNLCK {
                    flock { l_type: range.l_type, ..*asked }
                } else {
                    range
                };
                return Some(Ok(0));
            }
            result => return Some(result),
        }
    }
}

/// In `main`'s process: gives a descriptor that is like this one, and whether that is new.
fn find_stand_in(opened: Opened) -> Option<(c_int, bool)> {
    let (file, access) = (opened.trail.identity, opened.access().bits());
    STAND_INS.with(|all| {
        if let Some((.., known)) = all.iter().find(|it| (it.0, it.1) == (file, access)) {
            return Some((known.as_raw_fd(), false));
        }
        // To give it a higher number would take a `close`, which drops the locks that `main` has on the file.
        let reopened = opened.trail.follow(opened.access())?;
        let number = reopened.as_raw_fd();
        all.push((file, access, reopened));
        Some((number, true))
    })
}

fn close_stand_ins(file: Identity) {
    STAND_INS.with(|all| all.retain(|(other, ..)| *other != file));
}
