//! Machines that are starved of processor time, and so hold the whole job back, or that are too small for their parts.
//!
//! A member tells the initiator when its workers get little of the time that they are ready to use. How much work the program gives
//! them plays no part, so its own imbalance accuses nobody. The initiator then asks every member for its [`Pace`], since a slow
//! machine holds the job back only if the others have slowed down with it. With a queue of tasks they have not.

use super::Peer;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The time between two looks of a member at its workers.
pub const PACE_GAP: Duration = Duration::from_secs(2);
/// A machine is starved if its workers get less than this share, and stand in line for at least this part of their time.
const STARVED: f32 = 0.6;
const LEAST_DELAY: f32 = 0.35;
/// How long it must have held the job back before it is named, and drained.
const NAMING: Duration = Duration::from_secs(8);
const DRAINING: Duration = Duration::from_secs(16);
/// That is at least so many of a checkpoint's pauses, which is about what the change costs.
const PAUSES_TO_WAIT: u32 = 10;
/// A drain must make the job so many times as fast. Machines whose speeds are closer than that count as alike.
const LEAST_GAIN: f32 = 1.25;
/// Paces are averaged over so many looks.
const LOOKS: usize = 8;

/// Those with under three quarters of the median memory. If any other runs out, so would the rest, once they had its part too.
pub(super) fn undersized(mut sizes: Vec<(Peer, u64)>) -> Vec<Peer> {
    planted::bug!(SmallMachineEndsJob => return Vec::new());
    sizes.sort_by_key(|it| it.1);
    let median = sizes[(sizes.len() - 1) / 2].1;
    sizes.into_iter().filter(|it| it.1 < median / 4 * 3).map(|it| it.0).collect()
}

/// How one machine's workers have fared lately.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// The part that they have had of the processor time that they could use.
    pub share: f32,
    /// The part of their time for which they have run.
    pub work: f32,
    /// The part for which other programs have kept them, or their node, from running.
    pub delay: f32,
    /// The part of their speed that they would keep if half as many again ran there.
    pub headroom: f32,
}

impl Default for Pace {
    /// That of a machine with nothing to do.
    fn default() -> Self {
        Self { share: 1.0, work: 0.0, delay: 0.0, headroom: 1.0 }
    }
}

impl Pace {
    /// Whether the initiator is to hear of it.
    pub fn is_starved(self) -> bool {
        self.share < STARVED && self.delay >= LEAST_DELAY
    }

    /// Whether machines whose workers do so much `work` wait for this one. They then do about as much as it does, and otherwise as
    /// much as it would without its delay. The line is drawn between the two.
    fn holds_back(self, work: f32) -> bool {
        planted::bug!(StragglerBlamedThoughNobodyWaits => return true);
        work * (1.0 - self.delay).max(self.share).sqrt() <= self.work
    }

    fn mean(all: &VecDeque<Self>) -> Self {
        let mean = |part: fn(&Self) -> f32| all.iter().map(part).sum::<f32>() / all.len() as f32;
        Self {
            share: mean(|it| it.share),
            work: mean(|it| it.work),
            delay: mean(|it| it.delay),
            headroom: mean(|it| it.headroom),
        }
    }
}

/// What the initiator knows of them.
#[derive(Default)]
pub(super) struct Stragglers {
    /// Tells each member's running kernel from others.
    pub kernels: BTreeMap<Peer, u64>,
    /// When it has last asked, and each member's latest answers.
    asked: Option<Duration>,
    paces: BTreeMap<Peer, VecDeque<Pace>>,
    /// Since when each has held the job back.
    since: BTreeMap<Peer, Duration>,
    named: BTreeSet<Peer>,
}

/// What is to be done about one.
#[derive(Debug, PartialEq)]
pub(super) struct Verdict {
    pub machine: Peer,
    pub percent: u8,
    pub is_drained: bool,
}

fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f32::total_cmp);
    values[values.len() / 2]
}

impl Stragglers {
    /// Whether a complaint calls for every member's pace. Machines that share their cores gain nothing from each other.
    pub fn wants_paces(&self, now: Duration) -> bool {
        let first = self.kernels.values().next();
        self.asked.is_none_or(|it| now >= it + PACE_GAP * 3 / 4)
            && self.kernels.values().any(|it| Some(it) != first)
    }

    /// Takes those. The job began with so many `machines`, and its checkpoints have this `pause`.
    pub fn handle_paces(
        &mut self,
        paces: impl Iterator<Item = (Peer, Pace)>,
        machines: u16,
        pause: Duration,
        now: Duration,
    ) -> Vec<Verdict> {
        if self.asked.replace(now).is_some_and(|it| now >= it + 3 * PACE_GAP) {
            (self.paces, self.since) = Default::default();
        }
        for (peer, pace) in paces {
            let latest = self.paces.entry(peer).or_default();
            latest.push_front(pace);
            latest.truncate(LOOKS);
        }
        let mut all = Vec::from_iter(self.paces.iter().map(|(&peer, it)| (peer, Pace::mean(it))));
        all.sort_by(|one, other| one.1.share.total_cmp(&other.1.share));
        let (culprits, rest) = all.split_at(self.count_culprits(&all));
        self.since.retain(|peer, _| culprits.iter().any(|it| it.0 == *peer));
        let spans = culprits.iter().map(|it| now - *self.since.entry(it.0).or_insert(now));
        let Some(span) = spans.min().filter(|&it| it >= NAMING) else { return Vec::new() };
        // Without them the job would go at the next slowest's pace, less what their threads take from those that get them.
        let after = rest[0].1.share * median(rest.iter().map(|it| it.1.headroom));
        let is_drained = after >= culprits[0].1.share * LEAST_GAIN
            && 2 * rest.len() > machines.into()
            && span >= DRAINING.max(pause * PAUSES_TO_WAIT);
        let news = culprits.iter().filter(|it| self.named.insert(it.0) || is_drained);
        news.map(|&(machine, pace)| Verdict { machine, percent: (100.0 * pace.share) as u8, is_drained })
            .collect()
    }

    /// How many of `all`, from the slowest on, the others wait for. Several that are alike count together, if they are a minority.
    fn count_culprits(&self, all: &[(Peer, Pace)]) -> usize {
        let starved = all.iter().take_while(|it| it.1.is_starved()).count();
        planted::bug!(AnyStarvedMachineBlamed => return starved.min(1));
        // Where many are starved, the rest may only be idle.
        if starved == 0 || 2 * starved >= all.len() {
            return 0;
        }
        let (slowest, sound) = (all[0], &all[starved..]);
        let has_other_cores = sound.iter().any(|it| self.kernels[&it.0] != self.kernels[&slowest.0]);
        if !has_other_cores || !slowest.1.holds_back(median(sound.iter().map(|it| it.1.work))) {
            return 0;
        }
        // To leave out some would gain little while the next is nearly as slow.
        (1..=starved).find(|&count| all[count].1.share >= 2.0 * all[count - 1].1.share).unwrap_or_else(|| {
            if sound[0].1.share >= all[starved - 1].1.share * LEAST_GAIN { starved } else { 0 }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A job of so many machines, whose first have these `shares`. Undisturbed, its workers run for the `busy` part of their time.
    #[derive(Clone, Copy)]
    struct Scene<'a> {
        machines: u16,
        shares: &'a [f32],
        busy: f32,
        has_barriers: bool,
        headroom: f32,
        kernels: u64,
    }

    const STENCIL: Scene =
        Scene { machines: 6, shares: &[], busy: 1.0, has_barriers: true, headroom: 0.5, kernels: u64::MAX };

    impl Scene<'_> {
        fn pace(self, machine: u16) -> Pace {
            let share = self.shares.get(usize::from(machine)).copied().unwrap_or(1.0);
            let pacer =
                if self.has_barriers { self.shares.iter().copied().fold(1.0, f32::min) } else { share };
            let work = self.busy / (self.busy / pacer + 1.0 - self.busy);
            Pace { share, work, delay: work / share - work, headroom: self.headroom }
        }

        /// When each verdict comes, on which machine, and whether that is drained. Nothing is asked at the `spared` looks.
        fn verdicts_without(self, spared: std::ops::Range<u32>) -> Vec<(u64, u16, bool)> {
            let peers = || (0..self.machines).map(|machine| Peer { machine, ..Peer::default() });
            let kernels = peers().map(|it| (it, u64::from(it.machine) % self.kernels)).collect();
            let (mut all, mut found) = (Stragglers { kernels, ..Stragglers::default() }, Vec::new());
            for now in (0..15).filter(|look| !spared.contains(look)).map(|look| PACE_GAP * look) {
                if all.wants_paces(now) && !found.iter().any(|it: &(_, _, bool)| it.2) {
                    let paces = peers().map(|it| (it, self.pace(it.machine)));
                    let said = all.handle_paces(paces, self.machines, Duration::ZERO, now);
                    found.extend(said.iter().map(|it| (now.as_secs(), it.machine.machine, it.is_drained)));
                }
            }
            found
        }

        fn verdicts(self) -> Vec<(u64, u16, bool)> {
            self.verdicts_without(0..0)
        }
    }

    #[test]
    fn a_starved_machine_is_named_and_then_drained_if_that_pays() {
        assert_eq!(Scene { shares: &[0.05], ..STENCIL }.verdicts(), [(8, 0, false), (16, 0, true)]);
        assert_eq!(Scene { shares: &[0.5], ..STENCIL }.verdicts(), [(8, 0, false)]);
        assert_eq!(
            Scene { shares: &[0.5], headroom: 1.0, ..STENCIL }.verdicts(),
            [(8, 0, false), (16, 0, true)]
        );
    }

    #[test]
    fn none_is_named_while_nobody_waits_for_it_however_idle_the_others_are() {
        for (busy, share) in
            [1.0, 0.35, 0.1].into_iter().flat_map(|busy| [0.02, 0.2, 0.5].map(|it| (busy, it)))
        {
            let queue = Scene { machines: 64, shares: &[share], busy, has_barriers: false, ..STENCIL };
            assert_eq!(queue.verdicts(), [], "{busy} {share}");
        }
        assert_eq!(Scene { shares: &[0.2], busy: 0.35, ..STENCIL }.verdicts().len(), 2);
    }

    #[test]
    fn two_that_are_alike_go_together() {
        let both = [(8, 0, false), (8, 1, false), (16, 0, true), (16, 1, true)];
        assert_eq!(Scene { shares: &[0.1, 0.12], ..STENCIL }.verdicts(), both);
    }

    #[test]
    fn a_drain_counts_on_the_next_slowest_though_that_is_not_starved() {
        assert_eq!(Scene { shares: &[0.3], ..STENCIL }.verdicts().len(), 2);
        assert_eq!(Scene { shares: &[0.3, 0.65], ..STENCIL }.verdicts(), [(8, 0, false)]);
        assert_eq!(Scene { shares: &[0.55, 0.62], ..STENCIL }.verdicts(), []);
    }

    #[test]
    fn one_that_has_recovered_begins_anew() {
        assert_eq!(Scene { shares: &[0.05], ..STENCIL }.verdicts_without(3..8), [(24, 0, false)]);
    }

    #[test]
    fn none_is_named_if_many_are_starved_or_all_share_their_cores() {
        assert_eq!(Scene { shares: &[0.05; 3], ..STENCIL }.verdicts(), []);
        assert_eq!(Scene { shares: &[0.05], kernels: 1, ..STENCIL }.verdicts(), []);
    }
}
