//! SIGUSR1 and SIGUSR2, which mean something only to the program.
//!
//! All of lockclock's own processes keep them blocked. The command waits for them, and has each forwarded to `main`, or to
//! every rank. A forwarded signal names its first sender, so that a worker which has had it directly too can drop one.

use crate::warden::since_boot;
use serde::{Deserialize, Serialize};
use std::ffi::c_int;
use std::time::Duration;

/// Their numbers.
pub const BOTH: [c_int; 2] = [libc::SIGUSR1, libc::SIGUSR2];

/// How long a signal waits before it is forwarded, so that a direct one comes first. Only the forwarded one knows when it was sent.
pub const DELAY: Duration = Duration::from_millis(50);

/// One that has reached the command.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UserSignal {
    /// Which of the two.
    pub number: c_int,
    sender: c_int,
    user: u32,
}

/// How far a signal has come on its way to the program.
#[derive(Clone, Copy, PartialEq)]
#[repr(u64)]
pub enum Mark {
    /// The command has passed it on.
    Forwarded = u64::from_le_bytes(*b"lc:fward"),
    /// The same, but late: the program may have gone back to before it had a handler.
    Replayed = u64::from_le_bytes(*b"lc:again"),
    /// A worker has found that it is no duplicate.
    Admitted = u64::from_le_bytes(*b"lc:admit"),
}

/// The start of a sent signal's `siginfo_t`. The kernel carries `mark` along with the rest, and leaves it 0 in its own.
#[repr(C)]
pub struct Header {
    /// The signal.
    pub number: c_int,
    error: c_int,
    /// `si_code`.
    pub code: c_int,
    padding: c_int,
    /// `si_pid`.
    pub sender: c_int,
    user: u32,
    /// When a forwarded one came to this machine, [`since_boot`]. It lies in `si_value`.
    pub second: u64,
    mark: u64,
}

impl Header {
    /// That of `info`.
    pub fn of(info: &mut libc::siginfo_t) -> &mut Self {
        // SAFETY: it is shorter, no more aligned, and all integers.
        unsafe { &mut *std::ptr::from_mut(info).cast() }
    }

    /// Whether it has this mark.
    pub fn is(&self, mark: Mark) -> bool {
        self.mark == mark as u64
    }

    /// Replaces its mark.
    pub fn set(&mut self, mark: Mark) {
        self.mark = mark as u64;
    }
}

fn both() -> libc::sigset_t {
    // SAFETY: all zeroes is the empty set, and both numbers are signals.
    unsafe {
        let mut set = std::mem::zeroed();
        BOTH.into_iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal));
        set
    }
}

/// Blocks or unblocks them in the calling thread, and so in the threads and processes that it goes on to start.
pub fn set_blocked(is_blocked: bool) {
    let how = if is_blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
    // SAFETY: the set is whole, and outlives the call.
    unsafe { libc::pthread_sigmask(how, &both(), std::ptr::null_mut()) };
}

impl UserSignal {
    /// Waits for the next. Every thread of this process must have them blocked.
    pub fn wait() -> Self {
        // SAFETY: all zeroes is a valid one.
        let mut info = unsafe { std::mem::zeroed() };
        // SAFETY: both outlive the call, which fails only if it is interrupted.
        while unsafe { libc::sigwaitinfo(&both(), &mut info) } < 0 {}
        let &mut Header { number, sender, user, .. } = Header::of(&mut info);
        Self { number, sender, user }
    }

    /// Sends on one that came to this machine at this time [`since_boot`], unless it must wait. Were it merged with a pending
    /// duplicate, it would be dropped with that. A process that has ended takes no signal, and that is no error.
    pub fn try_send(self, process: c_int, mark: Mark, came: Duration) -> bool {
        if since_boot() < came + DELAY || self.is_pending_in(process) == Some(true) {
            return false;
        }
        // SAFETY: all zeroes is a valid one.
        let mut info = unsafe { std::mem::zeroed() };
        let header = Header::of(&mut info);
        (header.number, header.code) = (self.number, libc::SI_QUEUE);
        (header.sender, header.user) = (self.sender, self.user);
        header.second = came.as_secs();
        header.set(mark);
        // SAFETY: the information is whole, and outlives the call.
        unsafe { libc::syscall(libc::SYS_rt_sigqueueinfo, process, self.number, &raw const info) };
        true
    }

    fn is_pending_in(self, process: c_int) -> Option<bool> {
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"))?;
        Some(u64::from_str_radix(pending.trim(), 16).ok()? >> (self.number - 1) & 1 == 1)
    }
}
