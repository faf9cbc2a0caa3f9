//! Sleeping on a word of memory that two processes share.

use crate::clock;
use rustix::thread::futex;
use rustix::time::Timespec;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

/// A moment on one of the two clocks that POSIX lets a wait end by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Deadline {
    /// On the process's own [`clock`].
    Monotonic(Duration),
    /// Since the epoch of `CLOCK_REALTIME`. It follows changes to the system's time.
    Realtime(Duration),
}

impl Deadline {
    /// `span` from now.
    pub fn after(span: Duration) -> Self {
        Self::Monotonic(clock::now().saturating_add(span))
    }

    /// The time until then, or zero.
    pub fn left(self) -> Duration {
        match self {
            Self::Monotonic(moment) => moment.saturating_sub(clock::now()),
            Self::Realtime(moment) => moment.saturating_sub(clock::wall()),
        }
    }

    /// Whether its clock has reached it.
    pub fn has_passed(self) -> bool {
        self.left().is_zero()
    }

    /// Sleeps until it has passed.
    pub fn sleep(self) {
        while !self.has_passed() {
            Event::default().ticket().wait(Some(self));
        }
    }
}

/// An event count: waking costs a system call only when somebody sleeps.
///
/// A sleeper takes a [`Ticket`], looks once more for what it awaits, and then waits. A waker first makes
/// that thing visible, and then calls [`Event::wake`]. One of the two always sees the other.
#[derive(Debug, Default)]
#[repr(transparent)]
pub struct Event(AtomicU32);

/// The right to sleep until the next [`Event::wake`].
#[derive(Debug)]
#[must_use]
pub struct Ticket<'a> {
    word: &'a AtomicU32,
    seen: u32,
}

impl Event {
    const SLEEPING: u32 = 1;

    /// Announces a sleeper.
    pub fn ticket(&self) -> Ticket<'_> {
        Ticket { word: &self.0, seen: self.0.fetch_or(Self::SLEEPING, SeqCst) | Self::SLEEPING }
    }

    /// Whether [`Event::wake`] would need a system call.
    pub fn has_sleeper(&self) -> bool {
        self.0.load(SeqCst) & Self::SLEEPING != 0
    }

    /// Wakes all who hold a ticket. Of two wakers at once, one does it for both.
    pub fn wake(&self) {
        let seen = self.0.load(SeqCst);
        let advance = || self.0.compare_exchange(seen, seen.wrapping_add(1), SeqCst, SeqCst).is_ok();
        if seen & Self::SLEEPING != 0 && advance() {
            futex::wake(&self.0, futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
        }
    }
}

impl<'a> Ticket<'a> {
    /// The right to sleep on any shared word, for as long as it holds what was `seen`.
    pub fn on(word: &'a AtomicU32, seen: u32) -> Self {
        Self { word, seen }
    }

    /// Sleeps until a wake, a signal or the deadline, and does not tell which.
    pub fn wait(self, deadline: Option<Deadline>) {
        // A time that the kernel cannot hold is never reached.
        let time = |time: Duration| Timespec::try_from(time).ok();
        // Whatever has ended the sleep, the caller looks again.
        let _ = match deadline {
            Some(Deadline::Realtime(moment)) => {
                let flags = futex::Flags::CLOCK_REALTIME;
                futex::wait_bitset(self.word, flags, self.seen, time(moment).as_ref(), NonZeroU32::MAX)
            }
            _ => {
                let span = deadline.map(Deadline::left).and_then(time);
                futex::wait(self.word, futex::Flags::empty(), self.seen, span.as_ref())
            }
        };
    }
}
