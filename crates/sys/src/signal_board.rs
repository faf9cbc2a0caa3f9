//! What a worker shows its warden of the program's dealings with [users' signals](crate::user_signal).
//!
//! A handler can take no lock and may have interrupted any message, so the worker only stores there, and the warden reads its memory.

use crate::user_signal::PASSED;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU32};

/// Something that a program does to get ready for a signal.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    /// It sets the signal's action.
    Action,
    /// It blocks the signal.
    Block,
    /// It takes that back.
    Unblock,
}

/// How often it has set one signal's action, and 1 if it has that blocked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps(pub [u8; 2]);

impl Steps {
    /// Whether there are fewer of some kind than are `expected`.
    pub fn lack(self, expected: Self) -> bool {
        self.0.iter().zip(expected.0).any(|(&own, its)| own < its)
    }
}

/// What is shown of one signal.
#[repr(C)]
pub struct Entry {
    steps: [AtomicU8; 2],
    direct: AtomicU16,
    sender: AtomicU32,
    /// Whether the program has one for it.
    pub has_handler: AtomicBool,
    /// Whether one waits. Another would be merged with it, and the warden sends it again if the program has not caught up in time.
    pub is_waiting: AtomicBool,
}

impl Entry {
    /// A program that takes more does so around each piece of its work, and need not take as many if it is run again.
    const MOST_STEPS: u8 = 8;

    /// Counts a step.
    pub fn add_step(&self, step: Step) {
        let next = |count| (count < Self::MOST_STEPS).then_some(count + 1);
        match step {
            Step::Action => _ = self.steps[0].fetch_update(SeqCst, SeqCst, next),
            _ => self.steps[1].store((step == Step::Block).into(), SeqCst),
        }
    }

    /// Whether the signal would not kill the program now.
    pub fn is_ready(&self) -> bool {
        self.has_handler.load(SeqCst) || self.steps[1].load(SeqCst) > 0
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
                has_handler: AtomicBool::new(false),
                is_waiting: AtomicBool::new(false),
            }
        }
        Self([const { entry() }; _])
    }

    /// A copy of the one that a process has at this address.
    pub fn read(pid: u32, address: u64) -> io::Result<Self> {
        let mut bytes = [0_u8; size_of::<Self>()];
        File::open(format!("/proc/{pid}/mem"))?.read_exact_at(&mut bytes, address)?;
        let flags = [offset_of!(Entry, has_handler), offset_of!(Entry, is_waiting)];
        bytes.chunks_mut(size_of::<Entry>()).for_each(|entry| flags.iter().for_each(|&at| entry[at] &= 1));
        // SAFETY: it is all integers, but for those.
        Ok(unsafe { bytes.as_ptr().cast::<Self>().read_unaligned() })
    }
}
