//! Sight of the calls of a child that the kernel has refused a listener, by `ptrace`.
//!
//! Every call then stops twice, and no debugger can attach, so this is only for a child that must not go unseen. If the tracer
//! ends, the family runs on unseen.

use super::{Arrival, Call};
use libc::{c_int, c_uint, pid_t, ptrace_syscall_info};
use rustix::io::Errno;
use std::mem::offset_of;

/// What `PTRACE_O_TRACESYSGOOD` makes of a stop at a call.
const AT_CALL: c_int = libc::SIGTRAP | 0x80;
const OPTIONS: c_int = libc::PTRACE_O_TRACESYSGOOD
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE;

impl Arrival {
    /// Admits it, and traces it and its descendants until all have ended. The calling thread must have no children.
    ///
    /// A call that is not allowed is never made, and its thread stands still for as long as the tracer lives. If tracing is
    /// forbidden, the child is given back, and still waits.
    pub fn trace(self, mut is_allowed: impl FnMut(&Call) -> bool) -> Result<(), Self> {
        let child = self.process as pid_t;
        match request(libc::PTRACE_SEIZE, child, 0, OPTIONS as usize) {
            Ok(()) => tell(libc::PTRACE_INTERRUPT, child, 0, 0),
            Err(Errno::SRCH) => return Ok(()),
            Err(_) => return Err(self),
        }
        self.admit();
        while let Some((thread, status)) = next_stop() {
            let (signal, event) = (libc::WSTOPSIG(status), status >> 16);
            if signal == AT_CALL && call_of(thread).is_some_and(|call| !is_allowed(&call)) {
                // No call has this number.
                tell(libc::PTRACE_POKEUSER, thread, offset_of!(libc::user_regs_struct, orig_rax), usize::MAX);
            } else if event == libc::PTRACE_EVENT_STOP && signal != libc::SIGTRAP {
                tell(libc::PTRACE_LISTEN, thread, 0, 0);
            } else {
                let is_delivery = signal != AT_CALL && event == 0;
                tell(libc::PTRACE_SYSCALL, thread, 0, if is_delivery { signal as usize } else { 0 });
            }
        }
        Ok(())
    }
}

/// `None` once this thread traces nobody.
fn next_stop() -> Option<(pid_t, c_int)> {
    let mut status = 0;
    loop {
        // SAFETY: there is room for the status.
        match unsafe { libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD) } {
            -1 if last_error() == Errno::INTR => {}
            -1 => return None,
            thread if libc::WIFSTOPPED(status) => return Some((thread, status)),
            _ => {}
        }
    }
}

/// The call that a stopped thread is about to make.
fn call_of(thread: pid_t) -> Option<Call> {
    // SAFETY: it is all numbers.
    let mut info: ptrace_syscall_info = unsafe { std::mem::zeroed() };
    request(libc::PTRACE_GET_SYSCALL_INFO, thread, size_of_val(&info), &raw mut info as usize).ok()?;
    // SAFETY: every variant is all numbers.
    let entry = (info.op == libc::PTRACE_SYSCALL_INFO_ENTRY).then_some(unsafe { info.u.entry })?;
    Some(Call::new(0, thread as u32, info.arch, entry.nr as u32, entry.args))
}

/// For a request that fails only if the thread has been killed, which the next wait tells.
fn tell(what: c_uint, thread: pid_t, address: usize, data: usize) {
    let outcome = request(what, thread, address, data);
    assert!(matches!(outcome, Ok(()) | Err(Errno::SRCH)), "request {what} to a tracee: {outcome:?}");
}

fn request(what: c_uint, thread: pid_t, address: usize, data: usize) -> Result<(), Errno> {
    // SAFETY: the one request here that writes this process's memory is given the size of its buffer.
    if unsafe { libc::ptrace(what, thread, address, data) } < 0 { Err(last_error()) } else { Ok(()) }
}

fn last_error() -> Errno {
    Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)
}
