//! Calls that take a name away go there by way of a bin of the warden's. Going back removes the bins, so a machine that was frozen as it
//! entered such a call, and wakes when the job has gone on without it, finds no way to the name.

use super::line::hold_lease;
use crate::base::system_call::SystemCall;
use libc::*;
use lockclock::runtime;
use rustix::io::Errno;

/// Makes a `rename`, an `unlink` or an `rmdir` by this `way`, which leads to the root.
pub(super) fn make(call: SystemCall, way: &[u8]) -> Result<usize, Errno> {
    let names: &[(Option<usize>, usize)] = match call.number {
        SYS_unlink | SYS_rmdir => &[(None, 0)],
        SYS_unlinkat => &[(Some(0), 1)],
        SYS_rename => &[(None, 0), (None, 1)],
        SYS_renameat | SYS_renameat2 => &[(Some(0), 1), (Some(2), 3)],
        _ => &[],
    };
    let lengthen = |&(directory, index): &(Option<usize>, usize)| {
        let name = call.text(index).ok_or(Errno::FAULT)?.to_bytes_with_nul();
        let start = match (name[0], directory.map_or(AT_FDCWD, |it| call.arguments[it] as c_int)) {
            (0, _) => return Err(Errno::NOENT),
            (b'/', _) => String::new(),
            (_, AT_FDCWD) => "proc/thread-self/cwd/".into(),
            (_, directory) => format!("proc/thread-self/fd/{directory}/"),
        };
        Ok((index, [way, start.as_bytes(), name].concat()))
    };
    let names = names.iter().map(lengthen).collect::<Result<Vec<_>, _>>()?;
    // SAFETY: a string takes the place of a string, and outlives the call.
    let call =
        names.iter().fold(call, |call, it| unsafe { call.with(it.0, it.1.as_ptr().expose_provenance()) });
    call.make_raw()
}

/// The same, but if that fails it makes the call as it is, which alone can give its error.
pub(super) fn make_anyhow(call: SystemCall, way: Vec<u8>) -> Result<usize, Errno> {
    runtime::privately(move || make(call, &way)).or_else(|_| {
        hold_lease();
        call.make_raw()
    })
}
