//! What a worker shows its warden of the program's dealings with [users' signals](crate::user_signal).
//!
//! A handler can take no lock and may have interrupted any message, so the worker only stores there, and the warden reads its memory.

use crate::user_signal::PASSED;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32};

/// Something that a program does to get ready for a signal.
#[derive(Clone, Copy)]
pub enum Step {
    /// It sets the signal's action.
    Action,
    /// It blocks the signal.
    Block,
}

/// How many of each kind it has taken for one signal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps(pub [u8; 2]);

impl Steps {
    /// Whether there are fewer of some kind than are `expected`.
    pub fn lack(self, expected: Self) -> bool {
        self.join(expected) != self
    }

    /// The greater number of each kind.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self([0, 1].map(|kind| self.0[kind].max(other.0[kind])))
    }
}

/// What is shown of one signal.
#[repr(C)]
pub struct Entry {
    steps: [AtomicU8; 2],
    direct: AtomicU16,
    sender: AtomicU32,
}

impl Entry {
    /// A program that takes more does so around each piece of its work, and need not take as many if it is run again.
    const MOST_STEPS: u8 = 8;

    /// Counts a step.
    pub fn add_step(&self, step: Step) {
        let next = |count| (count < Self::MOST_STEPS).then_some(count + 1);
        let _ = self.steps[step as usize].fetch_update(SeqCst, SeqCst, next);
    }

    /// Those that have been counted.
    pub fn steps(&self) -> Steps {
        Steps(self.steps.each_ref().map(|count| count.load(SeqCst)))
    }

    /// Counts a signal that another process has sent straight to this one.
    pub fn add_direct(&self, sender: u32) {
        self.sender.store(sender, SeqCst);
        self.direct.fetch_add(1, SeqCst);
    }

    /// How many those are, and who has sent the last.
    pub fn direct(&self) -> (u16, u32) {
        (self.direct.load(SeqCst), self.sender.load(SeqCst))
    }
}

/// An entry for each of [`PASSED`].
#[repr(C)]
pub struct Board(pub [Entry; PASSED.len()]);

impl Board {
    /// One that has counted nothing.
    pub const fn blank() -> Self {
        const fn entry() -> Entry {
            Entry {
                steps: [const { AtomicU8::new(0) }; _],
                direct: AtomicU16::new(0),
                sender: AtomicU32::new(0),
            }
        }
        Self([const { entry() }; _])
    }

    /// A copy of the one that a process has at this address.
    pub fn read(pid: u32, address: u64) -> io::Result<Self> {
        let mut bytes = [0_u8; size_of::<Self>()];
        File::open(format!("/proc/{pid}/mem"))?.read_exact_at(&mut bytes, address)?;
        // SAFETY: it is all integers.
        Ok(unsafe { bytes.as_ptr().cast::<Self>().read_unaligned() })
    }
}
