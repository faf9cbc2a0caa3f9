//! The signals that users and schedulers send to a job, and that are meant for its program.
//!
//! All of lockclock's own processes keep them blocked. The command waits for them, and has each forwarded to `main`, or to
//! every rank. A forwarded signal names its first sender, so that a worker which has had it directly too can drop one.

use crate::warden::since_boot;
use serde::{Deserialize, Serialize};
use std::ffi::c_int;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

/// Their numbers.
pub const PASSED: [c_int; 5] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM, libc::SIGUSR1, libc::SIGUSR2];
/// Those of them that ask for an end.
pub const ENDING: [c_int; 3] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];

/// How long a signal waits before it is forwarded, so that a direct one comes first. Only the forwarded one knows when it was sent.
pub const DELAY: Duration = Duration::from_millis(50);

/// Signals that come by the two routes further apart than this are two sendings.
pub const PAIRING: Duration = Duration::from_secs(10);

/// One that has reached the command.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserSignal {
    /// One of [`PASSED`].
    pub number: c_int,
    sender: c_int,
    user: u32,
    /// Whether it is a Ctrl-C, which a terminal sends to a whole group of processes.
    is_typed: bool,
    /// Whether it is the whole job's, though only one machine has had it.
    pub is_for_job: bool,
    /// Tells it from all others that a command has had. It is 0 for one that went straight to a worker.
    pub id: u64,
}

/// How far a signal has come on its way to the program.
#[derive(Clone, Copy, PartialEq)]
#[repr(i32)]
pub enum Mark {
    /// The command has passed it on.
    Forwarded = i32::from_le_bytes(*b"lc:f"),
    /// The same, but it is not to kill the program, which has outlived it before going back, or had not begun.
    Harmless = i32::from_le_bytes(*b"lc:h"),
    /// A worker has found that it is no duplicate.
    Admitted = i32::from_le_bytes(*b"lc:a"),
}

/// The start of a sent signal's `siginfo_t`.
#[repr(C)]
pub struct Header {
    /// The signal.
    pub number: c_int,
    /// `si_errno`, which the kernel leaves 0 in its own. A `signalfd` shows it, as it does no unused word.
    pub mark: c_int,
    /// `si_code`.
    pub code: c_int,
    padding: c_int,
    /// `si_pid`.
    pub sender: c_int,
    /// `si_uid`.
    pub user: u32,
    /// When a forwarded one came to this machine, [`since_boot`]. It lies in `si_value`.
    pub second: u64,
}

impl Header {
    /// That of `info`.
    pub fn of(info: &mut libc::siginfo_t) -> &mut Self {
        // SAFETY: it is shorter, no more aligned, and all integers.
        unsafe { &mut *std::ptr::from_mut(info).cast() }
    }

    /// Whether it has this mark.
    pub fn is(&self, mark: Mark) -> bool {
        self.mark == mark as c_int
    }

    /// Replaces its mark.
    pub fn set(&mut self, mark: Mark) {
        self.mark = mark as c_int;
    }
}

fn set_of(signals: &[c_int]) -> libc::sigset_t {
    // SAFETY: all zeroes is the empty set.
    unsafe {
        let mut set = std::mem::zeroed();
        signals.iter().for_each(|&signal| _ = libc::sigaddset(&mut set, signal));
        set
    }
}

/// Of them and SIGQUIT, blocks only these in the calling thread, and so in the threads and processes that it goes on to start.
pub fn block_only(signals: &[c_int]) {
    let mut others = set_of(&PASSED);
    // SAFETY: the sets are whole, and outlive the calls.
    unsafe {
        libc::sigaddset(&mut others, libc::SIGQUIT);
        signals.iter().for_each(|&signal| _ = libc::sigdelset(&mut others, signal));
        libc::pthread_sigmask(libc::SIG_BLOCK, &set_of(signals), std::ptr::null_mut());
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &others, std::ptr::null_mut());
    }
}

/// Whether this process ignores a signal, as the programs that it starts then do at first.
pub fn is_ignored(signal: c_int) -> bool {
    // SAFETY: all zeroes is a valid `sigaction`, and with no new action the call only writes the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Takes a signal that is pending for this thread or its process.
pub fn take_pending(signal: c_int) -> Option<libc::siginfo_t> {
    let (set, no_time) = (1_u64 << (signal - 1), libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: all zeroes is valid information, and all three outlive the call.
    unsafe {
        let mut info = std::mem::zeroed();
        let taken = libc::syscall(libc::SYS_rt_sigtimedwait, &set, &mut info, &no_time, size_of::<u64>());
        (taken > 0).then_some(info)
    }
}

/// Makes it pending for this process. A thread may send the kernel's own codes only to its own number.
pub fn put_back(info: &libc::siginfo_t) {
    let own = rustix::thread::gettid().as_raw_pid();
    // SAFETY: the information is whole, and outlives the call.
    unsafe { libc::syscall(libc::SYS_rt_sigqueueinfo, own, info.si_signo, info) };
}

/// Whether a process is in its terminal's foreground group, and had begun by this time [`since_boot`].
fn was_in_foreground(process: c_int, time: Duration) -> bool {
    /// Fields of `/proc/PID/stat`, as proc(5) numbers them. The second is negative without a terminal, and then cannot be read.
    const GROUP_FOREGROUND_AND_START: [usize; 3] = [5, 8, 22];
    const TICK: Duration = Duration::from_millis(10);
    let status = crate::ancestry::status_of(process, GROUP_FOREGROUND_AND_START);
    status.is_some_and(|[group, foreground, start]| {
        group == foreground && TICK.mul_f64(start as f64 + 1.0) < time
    })
}

impl UserSignal {
    /// Waits for the next of these. Every thread of this process must have them blocked.
    pub fn wait(signals: &[c_int]) -> Self {
        // SAFETY: all zeroes is a valid one.
        let mut info = unsafe { std::mem::zeroed() };
        // SAFETY: both outlive the call, which fails only if it is interrupted.
        while unsafe { libc::sigwaitinfo(&set_of(signals), &mut info) } < 0 {}
        let &mut Header { number, sender, user, code, .. } = Header::of(&mut info);
        let id = RandomState::new().hash_one(since_boot());
        Self {
            number,
            sender,
            user,
            is_typed: number == libc::SIGINT && code == libc::SI_KERNEL,
            is_for_job: false,
            id,
        }
    }

    /// One that a process of this user's has sent.
    pub fn sent_by(number: c_int, sender: u32) -> Self {
        Self {
            number,
            sender: sender as c_int,
            user: rustix::process::getuid().as_raw(),
            is_typed: false,
            is_for_job: false,
            id: 0,
        }
    }

    /// The same, as it is for workers that have another terminal.
    #[must_use]
    pub fn elsewhere(self) -> Self {
        Self { is_typed: false, ..self }
    }

    /// Whether the other is the same signal from the same sender.
    pub fn is_like(self, other: Self) -> bool {
        self == Self { id: self.id, ..other }
    }

    /// The process that has sent it, or 0 for the kernel.
    pub fn sender(self) -> u32 {
        self.sender as u32
    }

    /// The same, from a sender that speaks for the whole job.
    #[must_use]
    pub fn for_job(self) -> Self {
        Self { is_for_job: true, ..self }
    }

    /// Whether it is the program's, whatever other machines have had. Otherwise this machine may be shutting down.
    pub fn is_decisive(self) -> bool {
        self.is_for_job || !self.asks_for_end()
    }

    /// Whether it is one of [`ENDING`].
    pub fn asks_for_end(self) -> bool {
        ENDING.contains(&self.number)
    }

    /// Sends on one that came to this machine at this time [`since_boot`], unless it must wait. Were it merged with a pending
    /// duplicate, it would be dropped with that. A process that has ended takes no signal, and that is no error.
    pub fn try_send(self, process: c_int, mark: Mark, came: Duration) -> bool {
        if self.is_typed && mark == Mark::Forwarded && was_in_foreground(process, came) {
            // A rank that does not use the runtime could not tell the duplicate.
            return true;
        } else if since_boot() < came + DELAY || self.is_listed(process, "ShdPnd:") == Some(true) {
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

    /// Whether the kernel would discard it.
    pub fn is_ignored_by(self, process: c_int) -> bool {
        self.is_listed(process, "SigIgn:") == Some(true)
    }

    fn is_listed(self, process: c_int, label: &str) -> Option<bool> {
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        let set = status.lines().find_map(|line| line.strip_prefix(label))?;
        Some(u64::from_str_radix(set.trim(), 16).ok()? >> (self.number - 1) & 1 == 1)
    }
}
