//! Reading the entries of a folder. The warden is told, and after going back it names those that have come too late.

use super::effects::HIDES;
use crate::base::context::is_deputy;
use crate::base::signal_set::Signals;
use crate::base::system_call::{SystemCall, borrow};
use lockclock::runtime::{self, pause};
use rustix::io::Errno;
use std::ffi::OsString;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;

/// Where a `linux_dirent64` has its own length, and its name.
const LENGTH_AT: usize = 16;
const NAME_AT: usize = 19;

/// Whether a call must be made by [`read`].
pub fn concerns(call: SystemCall) -> bool {
    call.number == libc::SYS_getdents64 && (!runtime::inside() || is_deputy())
}

/// Makes the call, whose buffer must be private. `ask` gives the names to leave out, in order.
pub fn read(call: SystemCall, ask: fn(RawFd, bool) -> Vec<OsString>) -> Result<usize, Errno> {
    let folder = call.arguments[0] as RawFd;
    let is_start = folder >= 0 && rustix::fs::tell(borrow(folder)) == Ok(0);
    if !is_start && !HIDES.get() {
        return call.make_raw();
    }
    let read = || {
        let late = ask(folder, is_start);
        loop {
            let length @ 1.. = call.make_raw()? else { return Ok(0) };
            // SAFETY: the kernel has just written so many bytes there, and the caller waits.
            let entries = unsafe { std::slice::from_raw_parts_mut(call.arguments[1] as *mut u8, length) };
            if let kept @ 1.. = omit(entries, &late) {
                return Ok(kept);
            }
        }
    };
    Signals::ALL_BUT_TRAPS.during(libc::SIG_BLOCK, || pause::forbidden(|| runtime::privately(read)))
}

/// Moves the other entries together, and gives their length.
fn omit(entries: &mut [u8], names: &[OsString]) -> usize {
    let (mut kept, mut at) = (0, 0);
    while at < entries.len() {
        let end =
            at + usize::from(u16::from_ne_bytes([entries[at + LENGTH_AT], entries[at + LENGTH_AT + 1]]));
        let name = entries[at + NAME_AT..end].split(|&byte| byte == 0).next().unwrap_or_default();
        if names.binary_search_by(|it| it.as_bytes().cmp(name)).is_err() {
            entries.copy_within(at..end, kept);
            kept += end - at;
        }
        at = end;
    }
    kept
}
