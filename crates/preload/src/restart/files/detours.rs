//! Calls that make a name, or change a mode or a time, go there by way of a bin of the warden's. Going back removes the bins, so a machine
//! that was frozen as it entered such a call, and wakes when the job has gone on without it, finds no way to the name.
//!
//! A file server's client may have the bin in its cache, or send its request again. There they go by way of [`gates`].
//! Where neither will do, the log says for how long the call is under way.

use super::gates;
use super::line::{ask_for_lease, hold_lease, notify, query};
use crate::base::context::ProcessWide;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{Change, FromWorker, Name, ToWorker};
use rustix::fs::{AtFlags, CWD, FileType, OFlags, Stat, fcntl_getfl, statat};
use rustix::io::Errno;
use rustix::process::geteuid;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

/// The name of a directory. Dropping a copy frees nothing, so that needs no care.
type Directory = Arc<[u8]>;
/// A device, an inode, a mode and a group.
type Folder = (u64, u64, u32, u32);

/// What the warden has answered since the checkpoint. For each device, a name for the root, and whether it is sure to keep a late call out.
static WAYS: ProcessWide<BTreeMap<u64, Option<(Directory, bool)>>> = ProcessWide::new(BTreeMap::new());
static GATES: ProcessWide<BTreeMap<Folder, Option<Directory>>> = ProcessWide::new(BTreeMap::new());

/// What keeps a call out, if it comes late.
#[derive(Default)]
enum Fence {
    /// Its way, or else it needs none.
    #[default]
    Way,
    Gate(Directory),
    /// It changes a regular file, which going back would replace.
    Inode,
    /// Its name is taken, so the warden is likely to answer it.
    Refusal,
    /// It opens a file that is there, and does so without `O_CREAT`, since going back may remove that. It is cut in a second step.
    Opening,
    Nothing,
}

/// How one call is to be made. Dropping this says that it is over.
#[derive(Default)]
pub(super) struct Detour {
    way: Option<Directory>,
    fence: Fence,
    number: u64,
    /// Whether the warden has been told that nothing fences it.
    is_unfenced: Cell<bool>,
}

impl Detour {
    /// To be called before the change is announced. `number` gives one that no other call has.
    pub(super) fn of(change: &Change, number: impl FnOnce() -> u64) -> Self {
        let Some((name, found, is_new)) = subject(change) else { return Self::default() };
        if name.follows && !is_new && !matches!(change, Change::Mode(_)) {
            // This only opens what is there. Linux may refuse `O_CREAT` on any but the user's own file, and must then be asked.
            let is_own =
                FileType::from_raw_mode(found.st_mode).is_file() && found.st_uid == geteuid().as_raw();
            return Self {
                way: None,
                fence: if is_own { Fence::Opening } else { Fence::Way },
                number: 0,
                is_unfenced: false.into(),
            };
        }
        let way = way_to(name, &found);
        let fence = match (&way, change) {
            (Some((_, true)), _) => Fence::Way,
            (Some(_), Change::Creation(_) | Change::Removal(Name { follows: true, .. })) if is_new => {
                gate_for(name, &found).map_or(Fence::Nothing, Fence::Gate)
            }
            (_, Change::Mode(Name { follows: true, .. }))
                if FileType::from_raw_mode(found.st_mode).is_file() =>
            {
                Fence::Inode
            }
            (_, Change::Creation(_) | Change::Directory(_)) if !is_new => Fence::Refusal,
            _ => Fence::Nothing,
        };
        let detour = Self { way: way.map(|it| it.0), fence, number: number(), is_unfenced: false.into() };
        if let Fence::Nothing = detour.fence {
            detour.tell_unfenced();
        }
        detour
    }

    fn tell_unfenced(&self) {
        self.is_unfenced.set(true);
        notify(&FromWorker::Unfenced(self.number));
    }

    /// Nothing, if the call has yet to be made. The log then says so, unless its way fences it.
    fn make_fenced(&self, call: SystemCall) -> Emulated {
        let is_by_descriptor = call.number == SYS_fchmod
            || [SYS_utimensat, SYS_futimesat].contains(&call.number) && call.arguments[1] == 0;
        let outcome = match &self.fence {
            Fence::Way | Fence::Nothing => return None,
            Fence::Opening => return open_without_making(call),
            Fence::Refusal => None,
            Fence::Gate(gate) => changed_name(call).and_then(|it| gates::make(call, it, gate, self.number)),
            Fence::Inode if is_by_descriptor => Some(call.make_raw()),
            Fence::Inode if call.number == SYS_fchmodat2 && call.arguments[3] as c_int != 0 => None,
            Fence::Inode => changed_name(call).and_then(|it| gates::alter(call, it, hold_lease)),
        };
        if outcome.is_none() {
            self.tell_unfenced();
            ask_for_lease(&FromWorker::Flush);
            hold_lease();
        }
        outcome
    }
}

impl Drop for Detour {
    fn drop(&mut self) {
        if self.is_unfenced.get() {
            runtime::privately(|| notify(&FromWorker::Returned(self.number)));
            super::looks::note_unlogged();
        }
    }
}

/// Nothing, if the file has gone. The lease is then looked at again, since going back may be the reason.
fn open_without_making(call: SystemCall) -> Emulated {
    let index = [SYS_open, SYS_openat].iter().position(|&it| it == call.number)? + 1;
    // SAFETY: flags are only a number.
    let outcome = unsafe { call.with(index, call.arguments[index] & !(O_CREAT as usize)) }.make_raw();
    if outcome == Err(Errno::NOENT) { (hold_lease(), None).1 } else { Some(outcome) }
}

pub(super) fn before_checkpoint() {
    WAYS.with(BTreeMap::clear);
    GATES.with(BTreeMap::clear);
}

/// Nothing, if a change needs no detour. Otherwise its name, what has that or else its folder, and whether it is free.
fn subject(change: &Change) -> Option<(&Name, Stat, bool)> {
    use Change::{Creation, Directory, Link, Mode, Move, Removal};
    let (Creation(name) | Directory(name) | Mode(name) | Removal(name) | Link(_, name) | Move(name, _)) =
        change
    else {
        return None;
    };
    let (start, path) =
        (if name.directory < 0 { CWD } else { borrow(name.directory) }, Path::new(&name.path));
    match statat(start, path, if name.follows { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW }) {
        Ok(it) => Some((name, it, false)),
        Err(_) => Some((name, statat(start, path.parent()?.join("."), AtFlags::empty()).ok()?, true)),
    }
}

fn way_to(name: &Name, found: &Stat) -> Option<(Directory, bool)> {
    WAYS.with(|all| all.get(&found.st_dev).cloned()).unwrap_or_else(|| {
        let ToWorker::Way(way) = query(&FromWorker::AskWay(name.clone())) else {
            unreachable!("there is no other answer")
        };
        let way = way.map(|(way, is_fence)| (way.into_encoded_bytes().into(), is_fence));
        WAYS.with(|all| all.entry(found.st_dev).or_insert(way).clone())
    })
}

fn gate_for(name: &Name, folder: &Stat) -> Option<Directory> {
    let key = (folder.st_dev, folder.st_ino, folder.st_mode, folder.st_gid);
    GATES.with(|all| all.get(&key).cloned()).unwrap_or_else(|| {
        // A link that leads nowhere is in this folder, and its file would be made in another.
        let ToWorker::Gate(gate) = query(&FromWorker::AskGate(Name { follows: false, ..name.clone() }))
        else {
            unreachable!("there is no other answer")
        };
        GATES.with(|all| all.entry(key).or_insert(gate.map(|it| it.into_encoded_bytes().into())).clone())
    })
}

/// The directory of the name that a call makes or changes, and the index of its path.
fn changed_name(call: SystemCall) -> Option<(c_int, usize)> {
    let [first, second, third, ..] = call.arguments;
    Some(match call.number {
        SYS_open | SYS_creat | SYS_mkdir | SYS_mknod | SYS_chmod | SYS_utime | SYS_utimes => (AT_FDCWD, 0),
        SYS_unlink | SYS_rmdir | SYS_rename => (AT_FDCWD, 0),
        SYS_symlink | SYS_link => (AT_FDCWD, 1),
        SYS_openat | SYS_mkdirat | SYS_mknodat | SYS_fchmodat | SYS_fchmodat2 | SYS_utimensat
        | SYS_futimesat => (first as c_int, 1),
        SYS_unlinkat | SYS_renameat | SYS_renameat2 => (first as c_int, 1),
        SYS_symlinkat => (second as c_int, 2),
        SYS_linkat => (third as c_int, 3),
        _ => return None,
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
        _ => changed_name(call)?,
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
    if let Some(outcome) = runtime::privately(|| detour.make_fenced(call)) {
        return outcome;
    }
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
