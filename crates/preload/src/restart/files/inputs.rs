//! Inputs that grow while they are open. The warden knows only the bytes that a file had when it was opened, so it hears again after a
//! read that may have got others. It hashes those before the program can use them. A load from a mapping is no call, so it also hears
//! how far each mapping reaches.
//!
//! The record of a reading waits in the warden, which is told before another worker can hear of that reading. That one could tell the
//! user, who may then edit the file.

use super::line::tell_warden;
use crate::base::context::{Flag, ProcessWide, is_alone, is_child, is_deputy, is_rank};
use crate::base::system_call::{SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::restart::{inherited, is_active};
use lockclock::runtime;
use lockclock_sys::warden::{Change, FromWorker, Name};
use rustix::fs::{AtFlags, CWD, FileType, Stat, fstat, statat};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Whenever so many have been added, those that are not open are forgotten.
const BETWEEN_SWEEPS: usize = 4096;

/// The length that each had when the warden last heard of it, by inode. Devices differ from machine to machine.
static LENGTHS: ProcessWide<BTreeMap<u64, i64>> = ProcessWide::new(BTreeMap::new());
/// A bit for each of the first descriptors that has been read as an input, and not closed since. It saves the looks before the next read.
static LATELY: AtomicU64 = AtomicU64::new(0);
/// Whether the warden has heard of a reading since the worker last published.
static HAS_READ: Flag = Flag::new();

/// To be called when the warden has heard of a reading.
pub(super) fn after_telling() {
    super::looks::note_unlogged();
    // Nothing calls `before_publishing` for a rank, a plain flag, or the thread that a deputy serves.
    if is_rank() || is_deputy() || runtime::ordering::is_on() && !is_alone() {
        tell_warden(&FromWorker::Publishing);
    } else {
        HAS_READ.set(true);
    }
}

/// To be called before a thread synchronises.
pub fn before_publishing() {
    if HAS_READ.get() && !is_child() {
        HAS_READ.set(false);
        runtime::on_private_stack(|| tell_warden(&FromWorker::Publishing));
    }
}

/// To be called before the warden hears that this name is opened for reading.
pub(super) fn before_opening(name: &Name) {
    let start = if name.directory < 0 { CWD } else { borrow(name.directory) };
    let Some(status) = statat(start, &name.path, AtFlags::empty()).ok().filter(is_file) else { return };
    LENGTHS.with(|all| {
        if !all.contains_key(&status.st_ino) && (all.len() + 1) % BETWEEN_SWEEPS == 0 {
            let open = BTreeSet::from_iter(inherited::open_files().into_iter().map(|it| it.1.st_ino));
            all.retain(|inode, _| open.contains(inode));
        }
        all.insert(status.st_ino, status.st_size);
    });
}

fn is_file(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode).is_file()
}

fn source_of(call: SystemCall) -> Option<RawFd> {
    let source = match call.deed() {
        Deed::Read { .. } => Some(call.arguments[0] as RawFd),
        Deed::Copy => call.source().map(|it| it.descriptor),
        _ => None,
    };
    source.filter(|_| is_programs())
}

fn is_programs() -> bool {
    is_active() && (!runtime::inside() || is_deputy()) && !is_child()
}

fn bit_of(file: RawFd) -> u64 {
    1_u64.checked_shl(file as u32).unwrap_or(0)
}

/// For an input: its status, and whether its length has changed.
fn look_at(file: RawFd) -> Option<(Stat, bool)> {
    let status = fstat(borrow(file)).ok().filter(is_file)?;
    LENGTHS.with(|all| all.get(&status.st_ino).copied()).map(|length| (status, length != status.st_size))
}

/// Whether it reads what is known to be an input, and so a file.
pub(super) fn is_known_read(call: SystemCall) -> bool {
    matches!(call.deed(), Deed::Read { .. }) && LATELY.load(Relaxed) & bit_of(call.arguments[0] as RawFd) != 0
}

/// To be told of each of the process's calls.
pub(super) fn note_closing(call: SystemCall) {
    let closed = if call.number == libc::SYS_close_range { !0 } else { call.ended().map_or(0, bit_of) };
    if LATELY.load(Relaxed) & closed != 0 {
        LATELY.fetch_and(!closed, Relaxed);
    }
}

/// Whether a call must be followed by [`after`].
pub(super) fn concerns(call: SystemCall) -> bool {
    source_of(call).is_some_and(|file| is_known_read(call) || look_at(file).is_some())
}

/// To follow a call that has succeeded, with this result.
pub(super) fn after(call: SystemCall, result: usize) {
    let Some(file) = source_of(call) else { return };
    let is_input = if result > 0 { follow(file) } else { look_at(file).is_some() };
    match (is_input, LATELY.load(Relaxed) & bit_of(file) != 0) {
        (true, false) => _ = LATELY.fetch_or(bit_of(file), Relaxed),
        (false, true) => _ = LATELY.fetch_and(!bit_of(file), Relaxed),
        _ => {}
    }
}

/// To be told of each of the program's calls.
pub(super) fn before_call(call: SystemCall) {
    let [start, length, third, flags, file, offset] = call.arguments;
    match call.number {
        libc::SYS_mmap if flags as libc::c_int & libc::MAP_ANONYMOUS == 0 => {
            let end = (offset as u64).saturating_add(length as u64);
            let is_news = |(status, has_changed): (Stat, bool)| has_changed || end > status.st_size as u64;
            if look_at(file as RawFd).is_some_and(is_news) {
                before_mapping(|| Some((format!("/proc/self/fd/{file}").into(), end)));
            }
        }
        // Only a file's mapping has such a link, which does not tell its offset.
        libc::SYS_mremap if third > length => before_mapping(|| {
            let end = start.checked_add(length)?.checked_next_multiple_of(lockclock_memory::PAGE_SIZE)?;
            let path = rustix::fs::readlink(format!("/proc/self/map_files/{start:x}-{end:x}"), Vec::new());
            Some((OsString::from_vec(path.ok()?.into_bytes()), u64::MAX))
        }),
        _ => {}
    }
}

/// To be called before the program maps a file to read it. `describe` gives its name, and the offset at which the mapping ends.
pub fn before_mapping(describe: impl FnOnce() -> Option<(OsString, u64)>) {
    let tell = || {
        let (path, end) = describe()?;
        let name = Name { directory: libc::AT_FDCWD, path, follows: true };
        tell_warden(&FromWorker::Change(Change::Mapping(name, end)));
        Some(())
    };
    if is_active() && !is_child() && runtime::privately(tell).is_some() {
        after_telling();
    }
}

/// Tells the warden if this is an input whose length has changed. Gives whether it is an input.
fn follow(file: RawFd) -> bool {
    let Some((status, has_changed)) = look_at(file) else { return false };
    if has_changed {
        runtime::privately(|| {
            let name = Name {
                directory: libc::AT_FDCWD,
                path: format!("/proc/self/fd/{file}").into(),
                follows: true,
            };
            tell_warden(&FromWorker::Change(Change::Read(name)));
        });
        LENGTHS.with(|all| all.insert(status.st_ino, status.st_size));
        after_telling();
    }
    true
}
