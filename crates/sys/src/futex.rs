//! Sleeping on a word of memory that two processes share.

use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

/// A moment on one of the two clocks that POSIX lets a wait end by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Deadline {
    /// Since the epoch of `CLOCK_MONOTONIC`.
    Monotonic(Duration),
    /// Since the epoch of `CLOCK_REALTIME`. It follows changes to the system's time.
    Realtime(Duration),
}

impl Deadline {
    /// `span` from now.
    pub fn after(span: Duration) -> Self {
        Self::Monotonic(now(ClockId::Monotonic).saturating_add(span))
    }

    /// The time until then, or zero.
    pub fn left(self) -> Duration {
        match self {
            Self::Monotonic(moment) => moment.saturating_sub(now(ClockId::Monotonic)),
            Self::Realtime(moment) => moment.saturating_sub(now(ClockId::Realtime)),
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

fn now(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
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
        let (flags, moment) = match deadline {
            None => (futex::Flags::empty(), None),
            Some(Deadline::Monotonic(moment)) => (futex::Flags::empty(), Some(moment)),
            Some(Deadline::Realtime(moment)) => (futex::Flags::CLOCK_REALTIME, Some(moment)),
        };
        let moment = moment.and_then(|moment| Timespec::try_from(moment).ok());
        let _ = futex::wait_bitset(self.word, flags, self.seen, moment.as_ref(), NonZeroU32::MAX);
    }
}
