//! How well one warden has heard the others lately. A *lapse* is a gap of several beats.
//!
//! A machine with a bad link is seldom silent for a whole failure timeout at more than one other, and that alone does not
//! say which of the two is at fault. But it has lapses at most of them.
//!
//! Why it is safe. Lapses decide only who is left out of a successor, and how soon. No lease depends on them.

use super::Peer;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// Beats in each failure timeout, and the longest time between two.
const BEATS: u32 = 10;
const MAX_BEAT_GAP: Duration = Duration::from_millis(250);
/// A gap is a lapse if it has room for more beats than this.
const LAPSE_BEATS: u32 = 5;
/// A machine's lapses are forgotten after so many failure timeouts without another.
const MEMORY_TIMEOUTS: u32 = 10;
/// The most machines whose lapses a vote names, so that it does not grow with the job. It names the worst.
const MAX_NAMED: usize = 8;
/// The most failure timeouts for which a network counts as healing. A link that comes and goes would make that for ever.
const MAX_HEALING_TIMEOUTS: u32 = 3;

/// The time between a warden's regular beats.
pub fn beat_gap(timeout: Duration) -> Duration {
    (timeout / BEATS).min(MAX_BEAT_GAP)
}

/// Those of one warden's that no vote has counted yet.
#[derive(Default)]
pub struct Lapses {
    timeout: Duration,
    /// The sum of each machine's, and when its last ended.
    sums: BTreeMap<Peer, (Duration, Duration)>,
    /// When a vote last counted them. One that was under way then is not held against the same machine again.
    counted: Duration,
    /// When the first and the last came back, of links that did so within a failure timeout of each other.
    healing: Option<(Duration, Duration)>,
    /// When any last did, in whichever incarnation.
    last_healed: Option<Duration>,
    /// How often a link to this warden has come back.
    pub healed_links: u64,
}

impl Lapses {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, ..Self::default() }
    }

    /// A member's beat has come, so long after its last.
    pub fn note_beat(&mut self, from: Peer, gap: Duration, now: Duration) {
        if self.is_lapse(gap, now) {
            self.sums.insert(from, (self.sum(from, gap, now), now));
        }
        if gap > self.timeout / 2 {
            self.healed_links += 1;
            self.note_healed_link(now);
        }
    }

    /// A link has come back, here or elsewhere.
    pub fn note_healed_link(&mut self, now: Duration) {
        self.last_healed = Some(now);
        let ongoing = self.healing.filter(|&(_, last)| now < last + self.timeout);
        self.healing = Some((ongoing.map_or(now, |(first, _)| first), now));
    }

    /// A successor has been chosen, so what heals from now on is of another outage.
    pub fn end_healing(&mut self) {
        self.healing = None;
    }

    /// Whether more links are likely to come back soon. After an outage they do so one by one, as TCP tries each again.
    pub fn is_healing(&self, now: Duration) -> bool {
        self.healing.is_some_and(|(first, last)| {
            now < last + self.timeout && now < first + self.timeout * MAX_HEALING_TIMEOUTS
        })
    }

    /// Whether a link has come back so lately that it may well stall again.
    pub fn is_flapping(&self, now: Duration) -> bool {
        self.last_healed.is_some_and(|last| now < last + self.timeout * MAX_HEALING_TIMEOUTS)
    }

    /// Whether none has ended since the last count.
    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    /// Moves them into a vote's list of the members that have been heard `worst`, given the time since each one's last beat.
    pub fn count(&mut self, worst: &mut Vec<(Peer, Duration)>, gaps: &[(Peer, Duration)], now: Duration) {
        let earlier = |peer| worst.iter().find(|it| it.0 == peer).map_or(Duration::ZERO, |it| it.1);
        let sums = gaps.iter().map(|&(peer, gap)| (peer, earlier(peer) + self.sum(peer, gap, now)));
        *worst = sums.filter(|(_, sum)| !sum.is_zero()).collect();
        worst.sort_by_key(|&(_, sum)| Reverse(sum));
        worst.truncate(MAX_NAMED);
        (self.sums, self.counted) = (BTreeMap::new(), now);
    }

    /// Whether a gap that has lasted until now has become one since the last count.
    fn is_lapse(&self, gap: Duration, now: Duration) -> bool {
        let excess = gap.saturating_sub(beat_gap(self.timeout) * LAPSE_BEATS);
        !excess.is_zero() && self.counted + excess <= now
    }

    /// With a gap that has lasted until now.
    fn sum(&self, peer: Peer, gap: Duration, now: Duration) -> Duration {
        let earlier =
            self.sums.get(&peer).filter(|(_, end)| now < *end + gap + self.timeout * MEMORY_TIMEOUTS);
        earlier.map_or(Duration::ZERO, |(sum, _)| *sum)
            + if self.is_lapse(gap, now) { gap } else { Duration::ZERO }
    }
}
