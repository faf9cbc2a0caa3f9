//! A program that has gone back may name its own entry of `/proc` by the process id that it had at first. So may a thread by the
//! [id](super::thread_ids) that it is shown.

use crate::base::signals::{is_own_thread, mains_process, own_process, programs_thread};
use crate::base::signature::Argument;
use crate::base::system_call::{Emulated, SystemCall};
use libc::*;
use lockclock::interpose::Use;
use std::io::Write;

/// Longer names are not of the process's own entries.
const MAX_NAME: usize = 256;

/// Whether the kernel has given this id to a thread or a child of this process. Then that is what the program means by it.
pub(super) fn is_dealt_again(id: pid_t) -> bool {
    is_own_thread(id) || is_child(id)
}

/// Whether this process has such a child, which nobody has waited for.
pub fn is_child(id: pid_t) -> bool {
    let peek = (WEXITED | WNOHANG | WNOWAIT | __WALL) as usize;
    // SAFETY: it takes no pointer but null.
    let wait = unsafe { SystemCall::new(SYS_waitid, [P_PID as usize, id as usize, 0, peek]) };
    wait.make_raw().is_ok()
}

/// Does a call on a name below `/proc`, if that has the id which the program is `shown`.
pub fn make_on(call: SystemCall, shown: pid_t, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let index = call.signature().iter().position(|it| matches!(it, Argument::Pointer(Use::Text)))?;
    let name = call.text(index)?.to_bytes().strip_prefix(b"/proc/")?;
    let is_first_id = |part: &[u8]| str::from_utf8(part).is_ok_and(|it| it.parse() == Ok(shown));
    let mut real = [0; MAX_NAME];
    let (mut rest, mut before, mut is_changed) = (&mut real[..MAX_NAME - 1], None, false);
    rest.write_all(b"/proc").ok()?;
    for part in name.split(|&byte| byte == b'/') {
        let id = match before.replace(part) {
            None if shown == mains_process() => Some(own_process()),
            None | Some(b"task") => Some(programs_thread()),
            Some(_) => None,
        };
        match id.filter(|_| is_first_id(part)) {
            Some(id) => write!(rest, "/{id}").inspect(|()| is_changed = true),
            None => rest.write_all(b"/").and_then(|()| rest.write_all(part)),
        }
        .ok()?;
    }
    // SAFETY: the name ends with a zero, and outlives the call.
    (is_changed && !is_dealt_again(shown))
        .then(|| unsafe { call.with(index, real.as_ptr().expose_provenance()) })
        .map(|call| make(call).unwrap_or_else(|| call.make_staged()))
}
