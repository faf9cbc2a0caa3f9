//! Sets of signals, in the kernel's form, and the signals that a thread sends to its own process.
//!
//! On one machine, such a signal goes to any thread that has not blocked it, or that waits for it. Here the sender
//! is alone in its process, so that only works if it takes the signal itself.

use super::{is_alone, stop};
use libc::{c_int, sigset_t};
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use serde::{Deserialize, Serialize};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What the program has sent to this process since it last waited for another thread.
static SENT: AtomicU64 = AtomicU64::new(0);

/// To be told of each `kill` and `sigqueue`.
pub fn note_sent(process: c_int, signal: c_int) {
    if process == rustix::process::getpid().as_raw_pid() && (1..=64).contains(&signal) {
        SENT.fetch_or(1 << (signal - 1), Relaxed);
    }
}

/// Stops the job if the thread is about to wait for others, and has left one of those signals for them to take.
pub fn before(call: &Call) {
    let waits = matches!(call, Call::Wait { .. } | Call::Ask(Question::Join(_) | Question::Barrier(_)));
    if !waits || SENT.load(Relaxed) == 0 || is_alone() {
        return;
    }
    let mut left = SENT.swap(0, Relaxed) & Signals::pending().0;
    runtime::deferred().for_each(|signal| left = Signals(left).without(signal).0);
    if left != 0 {
        stop(format_args!(
            "sent signal {} to its own process, and left it for another thread to take. Each thread is a process of \
             its own, and gets only its own signals; wake the other with a semaphore or a condition variable",
            left.trailing_zeros() + 1
        ));
    }
}

/// A set of signals.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signals(pub u64);

impl Signals {
    /// Those that this thread has blocked.
    pub fn blocked() -> Self {
        let mut set = Self(0).into();
        // SAFETY: it is a whole set.
        unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, null(), &mut set) };
        set.into()
    }

    /// Those that have come, and are blocked.
    fn pending() -> Self {
        let mut set = Self(0).into();
        // SAFETY: it is a whole set.
        unsafe { libc::sigpending(&mut set) };
        set.into()
    }

    /// Has this thread block these, and no others.
    pub fn block(self) {
        // SAFETY: it is a whole set.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.into(), null_mut()) };
    }

    /// These without one.
    pub const fn without(self, signal: c_int) -> Self {
        Self(self.0 & !(1 << (signal - 1)))
    }
}

impl From<sigset_t> for Signals {
    fn from(set: sigset_t) -> Self {
        // SAFETY: the first word of libc's set is the kernel's whole set.
        Self(unsafe { std::mem::transmute_copy(&set) })
    }
}

impl From<Signals> for sigset_t {
    fn from(Signals(first): Signals) -> Self {
        // SAFETY: a set is sixteen words of bits.
        unsafe {
            std::mem::transmute::<[u64; 16], _>(std::array::from_fn(|word| if word == 0 { first } else { 0 }))
        }
    }
}
