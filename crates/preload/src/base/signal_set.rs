//! Sets of signals, in the kernel's form.

use super::system_call::SystemCall;
use libc::{c_int, sigset_t};
use serde::{Deserialize, Serialize};
use std::ptr::{null, null_mut};

/// The signals that a program may use.
pub const SIGNALS: std::ops::RangeInclusive<c_int> = 1..=64;

/// A set of signals.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signals(pub u64);

impl Signals {
    /// Every signal but those by which the runtime sees faults and system calls.
    pub const ALL_BUT_TRAPS: Self =
        Self(!0).without(libc::SIGSYS).without(libc::SIGSEGV).without(libc::SIGBUS);

    /// Those that this thread has blocked.
    pub fn blocked() -> Self {
        let mut set = Self(0).into();
        // SAFETY: it is a whole set.
        unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, null(), &mut set) };
        set.into()
    }

    /// Those that have come to this thread or its process, and are blocked. The trap would answer for the whole program.
    pub fn pending() -> Self {
        let mut set = Self(0);
        let arguments = [(&raw mut set.0).expose_provenance(), size_of::<u64>()];
        // SAFETY: it is a whole set.
        unsafe { SystemCall::new(libc::SYS_rt_sigpending, arguments) }.make_raw().expect("it is private");
        set
    }

    /// Has this thread block these, and no others.
    pub fn block(self) {
        // SAFETY: it is a whole set.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.into(), null_mut()) };
    }

    /// The same, even for those that libc keeps for itself. It gives the ones that were blocked.
    pub fn block_exactly(self) -> Self {
        self.change_mask(libc::SIG_SETMASK)
    }

    /// `sigprocmask`, unseen by the trap and by libc. It gives the ones that were blocked.
    pub fn change_mask(self, how: c_int) -> Self {
        let mut old = Self(0);
        let sets = [(&raw const self.0).expose_provenance(), (&raw mut old.0).expose_provenance()];
        let arguments = [how as usize, sets[0], sets[1], size_of::<u64>()];
        // SAFETY: both are whole sets.
        unsafe { SystemCall::new(libc::SYS_rt_sigprocmask, arguments) }.make_raw().expect("they are private");
        old
    }

    /// Runs `work` with the mask so changed.
    pub fn during<R>(self, how: c_int, work: impl FnOnce() -> R) -> R {
        let blocked = self.change_mask(how);
        let result = work();
        blocked.block_exactly();
        result
    }

    pub fn has(self, signal: c_int) -> bool {
        self.without(signal).0 != self.0
    }

    pub fn with(self, signal: c_int) -> Self {
        Self(self.0 | 1 << (signal - 1))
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
