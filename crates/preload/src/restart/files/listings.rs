//! Listing a directory as it was: without what others have added, and with what they have removed. No stash is ever listed.

use crate::base::context::ProcessWide;
use crate::base::system_call::{SystemCall, borrow};
use libc::dirent64;
use lockclock_sys::warden::STASH_PREFIX;
use rustix::fs::tell;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::ffi::{CStr, OsStr, OsString};
use std::mem::offset_of;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;

const LENGTH: usize = offset_of!(dirent64, d_reclen);
const NAME: usize = offset_of!(dirent64, d_name);

/// The names that have changed, each with the `d_type` that it had, if it was there and has yet to be listed.
type Changes = BTreeMap<OsString, Option<u8>>;

/// Those of the last listing on each descriptor.
static LISTINGS: ProcessWide<BTreeMap<RawFd, Changes>> = ProcessWide::new(BTreeMap::new());

/// Makes the first `getdents64` of a listing.
pub(super) fn begin(call: SystemCall, changes: Changes) -> Result<usize, Errno> {
    let file = call.arguments[0] as RawFd;
    LISTINGS.with(|all| drop(if changes.is_empty() { all.remove(&file) } else { all.insert(file, changes) }));
    go_on(call)
}

/// Makes any other.
pub(super) fn go_on(call: SystemCall) -> Result<usize, Errno> {
    let file = call.arguments[0] as RawFd;
    loop {
        let filled = call.make_raw()?;
        let Some(buffer) = call.places(1).next() else { return Ok(filled) };
        let kept = LISTINGS.with(|all| match all.get_mut(&file) {
            None => Ok(leave_out(&mut buffer[..filled], &Changes::new())),
            Some(changes) if filled > 0 => Ok(leave_out(&mut buffer[..filled], changes)),
            Some(changes) => add_removed(buffer, changes, tell(borrow(file))?),
        })?;
        if kept > 0 || filled == 0 {
            return Ok(kept);
        }
    }
}

/// Gives the length of the entries that are left.
fn leave_out(entries: &mut [u8], changes: &Changes) -> usize {
    let (mut start, mut kept) = (0, 0);
    while start < entries.len() {
        let length = usize::from(u16::from_ne_bytes([entries[start + LENGTH], entries[start + LENGTH + 1]]));
        let name = CStr::from_bytes_until_nul(&entries[start + NAME..]).expect("the kernel ends each name");
        if !name.to_bytes().starts_with(STASH_PREFIX.as_bytes())
            && !changes.contains_key(OsStr::from_bytes(name.to_bytes()))
        {
            entries.copy_within(start..start + length, kept);
            kept += length;
        }
        start += length;
    }
    kept
}

/// Writes the next entry that has been removed, if there is one, and gives its length.
fn add_removed(buffer: &mut [u8], changes: &mut Changes, end: u64) -> Result<usize, Errno> {
    while let Some(next) = changes.first_entry() {
        let Some(kind) = *next.get() else {
            next.remove();
            continue;
        };
        let length = (NAME + next.key().len() + 1).next_multiple_of(align_of::<dirent64>());
        let room = buffer.get_mut(..length).ok_or(Errno::INVAL)?;
        // libc skips an entry whose inode is 0.
        let (inode, (name, _)) = (u64::MAX.to_ne_bytes(), next.remove_entry());
        let mut entry =
            [&inode[..], &end.to_ne_bytes(), &(length as u16).to_ne_bytes(), &[kind], name.as_bytes()]
                .concat();
        entry.resize(length, 0);
        room.copy_from_slice(&entry);
        return Ok(length);
    }
    Ok(0)
}
