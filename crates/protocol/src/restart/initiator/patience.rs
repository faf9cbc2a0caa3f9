//! How long the workers that stand still are kept waiting for the rest.
//!
//! One that is blocked on another, as in a `recv` on its socket, never stands still, and then the wait should be short. But on a narrow
//! link or a starved machine they are only slow. So the job waits while there is a sign of progress, for the failure timeout in all.

use crate::restart::Census;
use std::time::Duration;

/// How long the job waits with no sign of progress.
pub(super) const PAUSE_PATIENCE: Duration = Duration::from_secs(1);
/// That must also be so many censuses, since a worker's last RPC crosses the same links and machines as they do.
const IDLE_CENSUSES: u32 = 8;
/// However long they take, the job may always have so many: one that asks, and two that agree.
const LEAST_CENSUSES: u32 = 3;
/// With `--data` a growing undo log is progress too, for so long in all.
const LOGGING_PATIENCE: Duration = Duration::from_secs(20);

/// The wait for one pause.
pub(super) struct Patience {
    start: Duration,
    /// How long it lasts with no progress, and with that.
    least: Duration,
    most: Duration,
    censuses: u32,
    /// The time of the last progress, and the censuses until then.
    progress: (Duration, u32),
    /// The most workers that have stood still, and the undo log's length.
    standing: usize,
    logged: usize,
    logged_at: Duration,
}

impl Patience {
    pub fn new(now: Duration, least: Duration, failure_timeout: Duration) -> Self {
        let most = failure_timeout.max(least);
        Self {
            start: now,
            least,
            most,
            censuses: 0,
            progress: (now, 0),
            standing: 0,
            logged: 0,
            logged_at: now,
        }
    }

    /// Takes a census that allows no checkpoint yet.
    pub fn handle_census(&mut self, census: &Census, now: Duration) {
        self.censuses += 1;
        if census.has_settling || census.standing.len() > self.standing {
            self.progress = (now, self.censuses);
        }
        self.standing = self.standing.max(census.standing.len());
    }

    /// A worker whose call waits in line for the disks cannot stand still, but that line is getting shorter.
    pub fn handle_log(&mut self, records: usize, now: Duration) {
        if std::mem::replace(&mut self.logged, records) < records && now - self.start < LOGGING_PATIENCE {
            self.logged_at = now;
        }
    }

    pub fn has_run_out(&self, now: Duration) -> bool {
        let is_idle = now - self.progress.0 >= self.least && self.censuses - self.progress.1 >= IDLE_CENSUSES;
        let is_overdue = now - self.start >= self.most && self.censuses >= LEAST_CENSUSES;
        (is_idle || is_overdue) && now - self.logged_at >= self.least
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkerId;

    /// When the wait ends, in milliseconds, if a census takes `gap` of those. `find` gives those that stand, and whether one settles.
    fn end(gap: u64, find: impl Fn(u64) -> (u64, bool), logged: impl Fn(u64) -> u64) -> u64 {
        let mut patience = Patience::new(Duration::ZERO, PAUSE_PATIENCE, Duration::from_secs(5));
        let has_run_out = |&time: &u64| {
            let (now, (standing, has_settling)) = (Duration::from_millis(time), find(time));
            let mut census = Census::default();
            census.standing.extend((0..standing).map(|it| (WorkerId(it as _), None)));
            census.has_settling = has_settling;
            patience.handle_census(&census, now);
            patience.handle_log(logged(time) as usize, now);
            patience.has_run_out(now)
        };
        (1..).map(|it| it * gap).find(has_run_out).expect("it is endless")
    }

    #[test]
    fn a_blocked_worker_is_waited_for_briefly_and_a_slow_one_for_the_failure_timeout() {
        assert_eq!(end(10, |_| (3, false), |_| 0), 1010);
        assert_eq!(end(10, |time| (3 - time / 10 % 2, false), |_| 0), 1020);
        assert_eq!(end(10, |time| (3, time <= 2000), |_| 0), 3000);
        assert_eq!(end(10, |_| (3, true), |_| 0), 5000);
        assert_eq!(end(10, |time| (time / 500, false), |_| 0), 5000);
        assert_eq!(end(10, |_| (3, false), |time| time), 20990);
    }

    #[test]
    fn slow_censuses_do_not_use_up_the_wait() {
        assert_eq!(end(400, |_| (3, false), |_| 0), 3600);
        assert_eq!(end(6000, |_| (3, false), |_| 0), 18000);
    }
}
