//! Machines that are starved of processor time, and so hold the whole job back, or that are too small for their parts.
//!
//! A member tells the initiator what part of the time that its workers were ready to use they have had, if that is little. How much
//! work the program gives them plays no part, so its own imbalance accuses nobody.

use super::Peer;
use std::collections::BTreeMap;
use std::time::Duration;

/// The time between two looks of a member at its workers.
pub const PACE_GAP: Duration = Duration::from_secs(2);
/// A machine is starved if its workers have had less than this, in percent.
pub const STARVED: u8 = 60;
/// Its threads may halve the speed of those that take them, so it is drained only below this.
const HOPELESS: u8 = 40;
/// How long it must have been so before it is named, and drained.
const NAMING: Duration = Duration::from_secs(8);
const DRAINING: Duration = Duration::from_secs(16);
/// That is at least so many of a checkpoint's pauses, which is about what the change costs.
const PAUSES_TO_WAIT: u32 = 10;

/// Those with under three quarters of the median memory. If any other runs out, so would the rest, once they had its part too.
pub(super) fn undersized(mut sizes: Vec<(Peer, u64)>) -> Vec<Peer> {
    planted::bug!(SmallMachineEndsJob => return Vec::new());
    sizes.sort_by_key(|it| it.1);
    let median = sizes[(sizes.len() - 1) / 2].1;
    sizes.into_iter().filter(|it| it.1 < median / 4 * 3).map(|it| it.0).collect()
}

/// One machine's run of complaints.
struct Starving {
    since: Duration,
    last: Duration,
    /// Their sum and their number.
    percents: (u32, u32),
    is_named: bool,
}

impl Starving {
    fn percent(&self) -> u8 {
        (self.percents.0 / self.percents.1) as u8
    }
}

/// What the initiator knows of them.
#[derive(Default)]
pub(super) struct Stragglers {
    /// Tells each member's running kernel from others.
    pub kernels: BTreeMap<Peer, u64>,
    starving: BTreeMap<Peer, Starving>,
}

/// What is to be done about one.
#[derive(Debug, PartialEq)]
pub(super) struct Verdict {
    pub machine: Peer,
    pub percent: u8,
    pub is_drained: bool,
}

impl Stragglers {
    /// Takes a complaint. The job began with so many `machines`, and its checkpoints have this `pause`.
    pub fn handle_complaint(
        &mut self,
        from: Peer,
        percent: u8,
        machines: u16,
        pause: Duration,
        now: Duration,
    ) -> Option<Verdict> {
        self.starving.retain(|_, it| now < it.last + 3 * PACE_GAP);
        let new = Starving { since: now, last: now, percents: (0, 0), is_named: false };
        let count = self.starving.len() + usize::from(!self.starving.contains_key(&from));
        // Machines that share their cores gain nothing from each other, and where many are starved, the rest may only be idle.
        let is_better =
            |(peer, kernel)| !self.starving.contains_key(peer) && Some(kernel) != self.kernels.get(&from);
        let stands_out = 3 * count <= self.kernels.len() && self.kernels.iter().any(is_better);
        // Without it the job would go at the next slowest's pace, or at half that if that one took some of its threads.
        let next =
            self.starving.iter().filter(|it| *it.0 != from).map(|it| it.1.percent()).min().unwrap_or(100);
        planted::bug!(AnyStarvedMachineBlamed => let stands_out = true);
        planted::bug!(AnyStarvedMachineBlamed => let next = 100);
        let run = self.starving.entry(from).or_insert(new);
        (run.last, run.percents) = (now, (run.percents.0 + u32::from(percent), run.percents.1 + 1));
        let (span, percent) = (now - run.since, run.percent());
        let leaves_most = 2 * self.kernels.len().saturating_sub(count) > machines.into();
        let is_drained = percent < HOPELESS
            && percent < next / 2
            && leaves_most
            && span >= DRAINING.max(pause * PAUSES_TO_WAIT);
        let is_news = stands_out
            && percent <= next
            && span >= NAMING
            && (!std::mem::replace(&mut run.is_named, true) || is_drained);
        is_news.then_some(Verdict { machine: from, percent, is_drained })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first verdicts on six machines, of which some complain at each look but the `spared` ones.
    fn verdicts(kernels: u64, starved: u16, percent: u8, spared: std::ops::Range<u32>) -> Vec<(u64, bool)> {
        let peer = |machine| Peer { machine, ..Peer::default() };
        let kernels = (0..6).map(|it| (peer(it), u64::from(it) % kernels)).collect();
        let (mut all, mut found) = (Stragglers { kernels, ..Stragglers::default() }, Vec::new());
        for now in (0..15).filter(|look| !spared.contains(look)).map(|look| PACE_GAP * look) {
            let said =
                (0..starved).filter_map(|it| all.handle_complaint(peer(it), percent, 6, Duration::ZERO, now));
            found.extend(said.map(|it| (now.as_secs(), it.is_drained)));
        }
        found.into_iter().take(2).collect()
    }

    #[test]
    fn a_starved_machine_is_named_and_then_drained_if_that_pays() {
        assert_eq!(verdicts(6, 1, 5, 0..0), [(8, false), (16, true)]);
        assert_eq!(verdicts(6, 1, 50, 0..0), [(8, false)]);
    }

    #[test]
    fn none_is_drained_while_another_is_about_as_slow() {
        let peer = |machine| Peer { machine, ..Peer::default() };
        for (next, is_drained) in [(25, false), (50, true)] {
            let kernels = (0..64).map(|it| (peer(it), it.into())).collect();
            let (mut all, mut found) = (Stragglers { kernels, ..Stragglers::default() }, Vec::new());
            for now in (0..30).map(|look| PACE_GAP * look) {
                for (machine, percent) in [(1, next), (2, 15), (3, 55)] {
                    found.extend(all.handle_complaint(peer(machine), percent, 64, Duration::ZERO, now));
                }
            }
            assert_eq!(found.last(), Some(&Verdict { machine: peer(2), percent: 15, is_drained }));
            assert!(found.iter().all(|it| it.machine == peer(2)));
        }
    }

    #[test]
    fn one_that_has_recovered_begins_anew() {
        assert_eq!(verdicts(6, 1, 5, 3..8), [(24, false)]);
    }

    #[test]
    fn none_is_named_if_many_are_starved_or_all_share_their_cores() {
        assert_eq!(verdicts(6, 3, 5, 0..0), []);
        assert_eq!(verdicts(1, 1, 5, 0..0), []);
    }
}
