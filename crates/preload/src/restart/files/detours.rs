//! Calls that make a name, or change a mode or a time, go there by way of a bin of the warden's. Going back removes the bins, so a machine
//! that was frozen as it entered such a call, and wakes when the job has gone on without it, finds no way to the name.
//!
//! Where there is no bin, or a file server's client may have that in its cache, the log says for how long the call is under way.

use super::line::{hold_lease, notify, query};
use crate::base::context::ProcessWide;
use crate::base::system_call::{SystemCall, borrow};
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{Change, FromWorker, ToWorker};
use rustix::fs::{AtFlags, CWD, OFlags, fcntl_getfl, statat};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

/// A name for the root, and whether it is sure to keep a late call out. Dropping a copy frees nothing, so that needs no care.
type Way = (Arc<[u8]>, bool);

/// What the warden has answered for each device since the checkpoint.
static WAYS: ProcessWide<BTreeMap<u64, Option<Way>>> = ProcessWide::new(BTreeMap::new());

/// How one call is to be made. Dropping this says that it is over.
#[derive(Default)]
pub(super) struct Detour {
    way: Option<Arc<[u8]>>,
    /// Its number, if nothing fences it.
    unfenced: Option<u64>,
}

impl Detour {
    /// To be called before the change is announced. `number` gives one that no other call has.
    pub(super) fn of(change: &Change, number: impl FnOnce() -> u64) -> Self {
        let Some(way) = way_for(change) else { return Self::default() };
        let unfenced = way.as_ref().is_none_or(|it| !it.1).then(number);
        unfenced.into_iter().for_each(|number| notify(&FromWorker::Unfenced(number)));
        Self { way: way.map(|it| it.0), unfenced }
    }
}

impl Drop for Detour {
    fn drop(&mut self) {
        if let Some(number) = self.unfenced {
            runtime::privately(|| notify(&FromWorker::Returned(number)));
            super::looks::note_unlogged();
        }
    }
}

pub(super) fn before_checkpoint() {
    WAYS.with(BTreeMap::clear);
}

/// Nothing, if a change needs no way to the root. Otherwise that way, if it can have one.
fn way_for(change: &Change) -> Option<Option<Way>> {
    use Change::{Creation, Directory, Link, Mode, Move, Removal};
    let (Creation(name) | Directory(name) | Mode(name) | Removal(name) | Link(_, name) | Move(name, _)) =
        change
    else {
        return None;
    };
    let (start, path) =
        (if name.directory < 0 { CWD } else { borrow(name.directory) }, Path::new(&name.path));
    let device =
        match statat(start, path, if name.follows { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW }) {
            // This only opens what is there. It is cut in a second step.
            Ok(_) if name.follows && !matches!(change, Mode(_)) => return None,
            Ok(it) => it.st_dev,
            Err(_) => statat(start, path.parent()?.join("."), AtFlags::empty()).ok()?.st_dev,
        };
    WAYS.with(|all| all.get(&device).cloned()).or_else(|| {
        let ToWorker::Way(way) = query(&FromWorker::AskWay(name.clone())) else {
            unreachable!("there is no other answer")
        };
        let way = way.map(|(way, is_fence)| (way.into_encoded_bytes().into(), is_fence));
        Some(WAYS.with(|all| all.entry(device).or_insert(way).clone()))
    })
}

/// Nothing, for a call that has no name to lengthen.
fn make_by(call: SystemCall, way: &[u8]) -> Option<Result<usize, Errno>> {
    let [first, second, third, fourth, ..] = call.arguments;
    let by_descriptor = |number, rest: [usize; 2]| {
        fcntl_getfl(borrow(first as c_int)).ok().filter(|it| !it.contains(OFlags::PATH))?;
        let name = [way, format!("proc/thread-self/fd/{}\0", first as c_int).as_bytes()].concat();
        // SAFETY: the name is a string that outlives the call, and the rest is the program's own.
        Some(
            unsafe {
                SystemCall::new(
                    number,
                    [AT_FDCWD as usize, name.as_ptr().expose_provenance(), rest[0], rest[1]],
                )
            }
            .make_raw(),
        )
    };
    let (directory, index) = match call.number {
        SYS_fchmod => return by_descriptor(SYS_fchmodat, [second, 0]),
        SYS_utimensat if second == 0 && fourth as c_int == 0 => {
            return by_descriptor(SYS_utimensat, [third, 0]);
        }
        SYS_open | SYS_creat | SYS_mkdir | SYS_mknod | SYS_chmod | SYS_utime | SYS_utimes => (AT_FDCWD, 0),
        SYS_unlink | SYS_rmdir | SYS_rename => (AT_FDCWD, 0),
        SYS_symlink | SYS_link => (AT_FDCWD, 1),
        SYS_openat | SYS_mkdirat | SYS_mknodat | SYS_fchmodat | SYS_fchmodat2 | SYS_utimensat
        | SYS_futimesat => (first as c_int, 1),
        SYS_unlinkat | SYS_renameat | SYS_renameat2 => (first as c_int, 1),
        SYS_symlinkat => (second as c_int, 2),
        SYS_linkat => (third as c_int, 3),
        _ => return None,
    };
    let name = call.text(index).filter(|it| !it.is_empty())?.to_bytes_with_nul();
    let start = match directory {
        _ if name[0] == b'/' => String::new(),
        AT_FDCWD => "proc/thread-self/cwd/".into(),
        _ => format!("proc/thread-self/fd/{directory}/"),
    };
    let name = [way, start.as_bytes(), name].concat();
    // SAFETY: a string takes the place of a string, and outlives the call.
    Some(unsafe { call.with(index, name.as_ptr().expose_provenance()) }.make_raw())
}

/// Makes a call by its way, if it has one. If that may be why it fails, it is made `as_it_is`, which alone can give its error.
pub(super) fn make(
    call: SystemCall,
    detour: &Detour,
    as_it_is: impl FnOnce(SystemCall) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    match detour.way.as_ref().and_then(|way| runtime::privately(|| make_by(call, way))) {
        Some(Err(
            Errno::NOENT | Errno::NAMETOOLONG | Errno::LOOP | Errno::ACCESS | Errno::NOTDIR | Errno::STALE,
        )) => {
            hold_lease();
            as_it_is(call)
        }
        Some(result) => result,
        None => as_it_is(call),
    }
}
