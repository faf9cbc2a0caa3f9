//! Tells a machine that is starved of processor time from the program's own imbalance, and from a load that all share.
//!
//! A thread with more work runs for longer. A starved one runs no longer than the others, and waits for a core while they
//! wait for it (journal 1561).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The time between two measurements.
const WINDOW: Duration = Duration::from_secs(5);
/// A member is a straggler after so many windows in a row.
const WINDOWS: u32 = 3;
/// Without it, some core of the others may run two threads. So leaving it out pays only if it is more than twice as slow.
const MIN_SLOWDOWN: f64 = 2.5;
/// A thread that runs so many times as long as the others do has more work.
const MAX_IMBALANCE: u32 = 2;

/// How a member's busiest thread has spent one window.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// On a core.
    pub ran: Duration,
    /// Waiting for one that no other thread of the job had.
    pub waited: Duration,
}

impl Usage {
    /// The time for which it had something to do.
    pub fn busy(self) -> Duration {
        self.ran + self.waited
    }
}

/// The initiator's record.
#[derive(Default)]
pub(super) struct Stragglers {
    measured: Duration,
    /// For how many windows each place has held the others back.
    streaks: BTreeMap<usize, u32>,
}

impl Stragglers {
    pub fn since(now: Duration) -> Self {
        Self { measured: now, ..Self::default() }
    }

    /// The time until the next measurement.
    pub fn due_in(&self, now: Duration) -> Duration {
        (self.measured + WINDOW).saturating_sub(now)
    }

    /// Takes each member's usage. Gives the place of one that has just become a straggler, and how many times as slow it is.
    pub fn handle_window(&mut self, usages: &[Usage], now: Duration) -> Option<(usize, f64)> {
        let window = now - std::mem::replace(&mut self.measured, now);
        let median = |measure: fn(Usage) -> Duration| {
            let mut all = Vec::from_iter(usages.iter().filter(|it| !it.ran.is_zero()).map(|&it| measure(it)));
            all.sort_unstable();
            all.get(all.len() / 2).copied().unwrap_or(window)
        };
        let (ran, busy) = (median(|it| it.ran), median(Usage::busy));
        let slowdown = |place: usize| usages[place].busy().div_duration_f64(busy);
        // Where all wait for cores, chance makes some wait far longer than others.
        let least = MIN_SLOWDOWN * busy.div_duration_f64(ran);
        let holds_back = |&place: &usize| {
            let own = usages[place];
            own.waited > window / 3 && own.ran <= ran * MAX_IMBALANCE && slowdown(place) >= least
        };
        let lengthen = |place| (place, self.streaks.get(&place).map_or(1, |streak| streak + 1));
        self.streaks = (0..usages.len()).filter(holds_back).map(lengthen).collect();
        self.streaks
            .iter()
            .find(|&(_, &streak)| streak == WINDOWS)
            .map(|(&place, _)| (place, slowdown(place)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The places that are named in ten windows, given the hundredths of each for which the members ran and waited.
    fn named(usages: impl Fn(u32) -> [(u32, u32); 4]) -> Vec<usize> {
        let mut stragglers = Stragglers::default();
        let usage = |(ran, waited)| Usage { ran: WINDOW * ran / 100, waited: WINDOW * waited / 100 };
        let look = |window| stragglers.handle_window(&usages(window).map(usage), WINDOW * window);
        (1..=10).filter_map(look).map(|(place, _)| place).collect()
    }

    #[test]
    fn a_machine_that_waits_for_cores_while_the_others_idle_is_named_once() {
        assert_eq!(named(|_| [(10, 0), (10, 1), (10, 85), (10, 0)]), [2]);
    }

    #[test]
    fn imbalance_a_common_load_and_a_short_one_name_nobody() {
        let steady = [
            [(10, 0), (10, 0), (95, 0), (10, 0)],
            [(20, 70), (20, 75), (20, 80), (20, 60)],
            [(10, 20), (10, 20), (10, 90), (10, 20)],
            [(2, 1), (2, 1), (25, 75), (2, 1)],
            [(0, 0), (0, 0), (25, 75), (0, 0)],
            // The program deals its work as threads come free.
            [(99, 0), (99, 0), (10, 90), (99, 0)],
            // The others would be as slow with its threads.
            [(50, 0), (50, 0), (50, 50), (50, 0)],
        ];
        steady.into_iter().for_each(|usages| assert_eq!(named(|_| usages), [0; 0], "{usages:?}"));
        assert_eq!(named(|window| [(10, 0), (10, 0), (10, 85 * (window % 3).min(1)), (10, 0)]), [0; 0]);
    }
}
