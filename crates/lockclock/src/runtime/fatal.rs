//! Complaints and abrupt ends, which need nothing else of the runtime to be in working order.

use super::inside::privately;
use libc::c_int;
use lockclock_memory::PAGE_SIZE;
use std::fmt::Arguments;
use std::io::Write;

/// The exit status of a worker that the runtime ends.
pub(super) const FATAL_STATUS: i32 = 70;

/// Ends this worker with one line on standard error. What it has not saved is discarded.
pub fn fatal(reason: Arguments) -> ! {
    warn(reason);
    privately(|| at_once(FATAL_STATUS))
}

/// The same for a worker that can allocate nothing. `line` is written as it is.
pub fn fatal_without_memory(line: &'static str) -> ! {
    privately(|| {
        // There is nowhere else to say it.
        let _ = rustix::io::write(std::io::stderr(), line.as_bytes());
        at_once(FATAL_STATUS)
    })
}

/// Writes one line on standard error, without the locks and buffers of libc.
pub fn warn(message: Arguments) {
    let mut line = privately(|| Vec::with_capacity(PAGE_SIZE));
    let _ = writeln!(line, "lockclock: {message}");
    let _ = rustix::io::write(std::io::stderr(), &line);
}

/// Ends the process, and tells nobody.
pub fn at_once(status: c_int) -> ! {
    loop {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}
