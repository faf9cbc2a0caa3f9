//! The device and inode numbers that open files had before a restart.
//!
//! HDF5 and libgfortran note them as they open a file, and find an open file by its numbers. A file that has come back as a copy, or
//! is seen from another machine, has others, and another file may have been given the old ones. So every `stat` of the program's shows
//! the two pairs exchanged.
//!
//! Why it is safe. Exchanges leave different files with different numbers, and one file with the same. All the workers of a threads
//! program make the same ones, which each has been told before it runs. No pause comes between a call and its renumbering.

use super::is_active;
use crate::base::context::{is_child, is_deputy};
use crate::base::system_call::SystemCall;
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::warden::{Numbers, Renumbered};
use rustix::io::Errno;
use std::path::Path;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
struct Aliases {
    files: Vec<Renumbered>,
    /// In their order.
    exchanges: Vec<(Numbers, Numbers)>,
}

/// It takes no lock, since a thread may be halted anywhere.
static CURRENT: AtomicPtr<Aliases> = AtomicPtr::new(std::ptr::null_mut());

fn current() -> Option<&'static Aliases> {
    // SAFETY: they are never changed or freed.
    unsafe { CURRENT.load(SeqCst).as_ref() }
}

fn exchanged(exchanges: &[(Numbers, Numbers)], real: Numbers) -> Numbers {
    exchanges.iter().fold(real, |it, &(one, other)| {
        if it == one {
            other
        } else if it == other {
            one
        } else {
            it
        }
    })
}

/// Those that a file with these is to be shown with.
pub fn shown(real: Numbers) -> Numbers {
    current().map_or(real, |it| exchanged(&it.exchanges, real))
}

/// The files that this worker knows to have other numbers than they had.
pub fn files() -> Vec<Renumbered> {
    current().map(|it| it.files.clone()).unwrap_or_default()
}

/// To be called in a copy, with its own open files. Of two entries for one file, the later counts.
pub fn replace(files: Vec<Renumbered>) {
    let mut exchanges = Vec::new();
    for file in &files {
        exchanges.extend(Some((exchanged(&exchanges, file.real), file.shown)).filter(|it| it.0 != it.1));
    }
    CURRENT.store(Box::leak(Box::new(Aliases { files, exchanges })), SeqCst);
}

/// Adds the files of other workers, whose machines may have other numbers for the same file systems.
pub fn adopt(others: &[Renumbered]) {
    let own = files();
    let as_seen_here = |file: &Renumbered| {
        // The program may have renamed or removed it since.
        let device = Path::new(&file.path).ancestors().find_map(|it| rustix::fs::stat(it).ok())?.st_dev;
        Some(Renumbered { real: (device, file.real.1), ..file.clone() })
    };
    let others = Vec::from_iter(others.iter().filter(|it| !own.contains(it)).filter_map(as_seen_here));
    if !others.is_empty() {
        replace([others, own].concat());
    }
}

/// The argument in which a call leaves a file's status.
fn place_of(call: SystemCall) -> Option<usize> {
    match call.number {
        SYS_stat | SYS_lstat | SYS_fstat => Some(1),
        SYS_newfstatat => Some(2),
        SYS_statx => Some(4),
        _ => None,
    }
}

/// Whether a call must be made by way of [`make`]. It is so before any restart too, since the checkpoint may come next.
pub fn concerns(call: SystemCall) -> bool {
    is_active() && place_of(call).is_some() && (!runtime::inside() || is_deputy()) && !is_child()
}

/// Has `real` make such a call. Its pointers must be private.
pub fn make(call: SystemCall, real: impl FnOnce(SystemCall) -> Result<usize, Errno>) -> Result<usize, Errno> {
    let place = call.arguments[place_of(call).expect("it is such a call")];
    // SAFETY: a call that has succeeded has filled the structure.
    let renumber = |_: &usize| unsafe {
        if call.number == SYS_statx {
            let mut it = (place as *const statx).read_unaligned();
            let device;
            (device, it.stx_ino) = shown((makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino));
            (it.stx_dev_major, it.stx_dev_minor) = (major(device), minor(device));
            (place as *mut statx).write_unaligned(it);
        } else {
            let mut it = (place as *const stat).read_unaligned();
            (it.st_dev, it.st_ino) = shown((it.st_dev, it.st_ino));
            (place as *mut stat).write_unaligned(it);
        }
    };
    pause::forbidden(|| real(call).inspect(renumber))
}
