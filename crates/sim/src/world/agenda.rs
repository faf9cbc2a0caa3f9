//! True time, and what is due to happen.

use std::collections::BTreeMap;
use std::time::Duration;

/// Events in order of time, and then of scheduling.
pub struct Agenda<E> {
    now: Duration,
    scheduled: u64,
    due: BTreeMap<(Duration, u64), E>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, scheduled: 0, due: BTreeMap::new() }
    }

    /// The time since the world began.
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn at(&mut self, time: Duration, event: E) {
        self.scheduled += 1;
        self.due.insert((time.max(self.now), self.scheduled), event);
    }

    pub fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// When the next event is due.
    pub fn peek(&self) -> Option<Duration> {
        self.due.first_key_value().map(|((time, _), _)| *time)
    }

    /// Moves time on to the next event, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Duration) -> Option<E> {
        let next = self.due.first_entry().filter(|next| next.key().0 <= limit);
        self.now = next.as_ref().map_or(limit.max(self.now), |next| next.key().0);
        next.map(|next| next.remove())
    }
}
