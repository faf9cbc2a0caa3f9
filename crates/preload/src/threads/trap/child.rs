//! What the trap does about children: it watches one on its way to `exec`, and refuses one that goes elsewhere.

use super::{Emulated, SystemCall};
use crate::threads::program::{environ, strings};
use crate::threads::{output, stop};
use libc::c_char;
use lockclock::runtime;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// In a child: where it tells its parent that it has come to `exec`.
static TO_PARENT: OnceLock<OwnedFd> = OnceLock::new();
static TRIED_EXEC: AtomicBool = AtomicBool::new(false);

/// Makes this process a worker's child, which is to write to `to_parent` when it comes to `exec`.
pub fn begin(to_parent: OwnedFd) {
    TO_PARENT.get_or_init(|| to_parent);
}

/// Whether this process is a worker's child.
pub fn is_child() -> bool {
    TO_PARENT.get().is_some()
}

/// Sees each system call of a child. One that waits has work of its own, unless `exec` has failed.
pub fn watch(call: SystemCall) -> Emulated {
    use libc::*;
    let to_parent = TO_PARENT.get().filter(|_| !TRIED_EXEC.load(Relaxed))?;
    #[allow(non_upper_case_globals)]
    match call.number {
        SYS_close if call.arguments[0] as c_int == to_parent.as_raw_fd() => return Some(Ok(0)),
        // Closing all descriptors ends this conversation, and is done only on the way to `exec`.
        SYS_execve | SYS_execveat | SYS_close_range => {
            TRIED_EXEC.store(true, Relaxed);
            let _ = rustix::io::write(to_parent, b"!");
        }
        SYS_read | SYS_clock_nanosleep | SYS_nanosleep | SYS_pause | SYS_rt_sigsuspend | SYS_wait4
        | SYS_poll | SYS_pselect6 | SYS_accept | SYS_recvfrom | SYS_futex | SYS_sched_yield => {
            runtime::at_once(EXIT_FAILURE)
        }
        _ => {}
    }
    None
}

/// Stops the job for a `fork` that is not followed by `exec`.
pub fn refuse_fork() -> ! {
    stop(format_args!(
        "called fork without exec, or its child used much shared memory first. A child process cannot share the \
         program's memory; use a thread, or posix_spawn"
    ))
}

/// Makes a list of strings present, for a child that will read it.
///
/// # Safety
/// As for [`strings`].
pub unsafe fn fetch_strings(list: *const *const c_char) {
    // SAFETY: the caller's promise.
    unsafe { strings(list) }.for_each(|text| _ = std::hint::black_box(text));
}

/// Prepares for a child that runs in this process's memory until it calls `exec`.
pub fn before_spawn() {
    output::flush_own();
    // SAFETY: it is such a list.
    unsafe { fetch_strings(environ.cast()) };
}
