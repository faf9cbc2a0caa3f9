//! How long a log may wait for its thread's next synchronisation.
//!
//! To settle one publishes all that its thread has written, stops every other thread, and has those fetch their stale pages again.
//! So the delay grows with both costs, which keeps each to a few hundredths of the time. Only speed depends on it.

use std::time::Duration;

const SHORTEST: Duration = Duration::from_secs(5);
const LONGEST: Duration = Duration::from_secs(64);
/// All threads stand still for about five round trips whenever one of them settles.
const FOR_EACH_THREAD: Duration = Duration::from_millis(500);

/// That of one log.
#[derive(Clone, Copy, Default)]
pub struct Delay {
    /// When its first update was posted.
    begun: Duration,
    /// The rest that the thread's unpublished writes call for, and the longest since then. An arrival at a barrier publishes those, but
    /// the others pay for that only when they are interrupted.
    rest: Duration,
    longest_rest: Duration,
}

impl Delay {
    /// For a log that has just had its first update.
    pub fn new(now: Duration) -> Self {
        Self { begun: now, ..Self::default() }
    }

    /// The time since then. The clock is another machine's if the job has gone back.
    pub fn age(&self, now: Duration) -> Duration {
        now.abs_diff(self.begun)
    }

    /// Takes how long the thread should compute before it publishes what it has written by now.
    pub fn note_rest(&mut self, rest: Duration) {
        (self.rest, self.longest_rest) = (rest, rest.max(self.longest_rest));
    }

    /// Whether one that waits for a [round](super::Round) must be settled, though nobody is known to poll. The others may need
    /// as long again as its thread had `computed`, and without them the rest of its merge takes a turn at a lock.
    pub fn has_outlasted(&self, now: Duration, computed: Duration) -> bool {
        self.age(now) >= LONGEST.max(computed)
    }

    /// Whether the log must be settled, in a job that has cores for so many threads. One that `has_poller` may be waiting for it, so
    /// the others' costs count for nothing there.
    pub fn is_over(&self, now: Duration, threads: u32, has_poller: bool) -> bool {
        let wanted = if has_poller { self.rest } else { self.longest_rest.max(FOR_EACH_THREAD * threads) };
        self.age(now) >= wanted.clamp(SHORTEST, LONGEST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that a log waits, after its thread's writes have called for these rests.
    fn seconds(rests: &[u64], threads: u32, has_poller: bool) -> u64 {
        let mut delay = Delay::new(Duration::from_secs(1000));
        rests.iter().for_each(|&rest| delay.note_rest(Duration::from_secs(rest)));
        (0..).find(|age| delay.is_over(Duration::from_secs(1000 + age), threads, has_poller)).unwrap()
    }

    #[test]
    fn it_grows_with_the_writes_and_the_threads_up_to_a_bound() {
        assert_eq!(
            [seconds(&[], 10, false), seconds(&[30], 10, false), seconds(&[], 64, false)],
            [5, 30, 32]
        );
        assert_eq!([seconds(&[1000], 1, false), seconds(&[], u32::MAX, false)], [64, 64]);
    }

    #[test]
    fn a_publication_shortens_it_only_for_a_poller() {
        assert_eq!(seconds(&[30, 0], 4, false), 30);
        assert_eq!([seconds(&[30], 256, true), seconds(&[30, 0], 256, true)], [30, 5]);
    }
}
