//! Whether a cut is to be saved, or followed by another round of drafting.
//!
//! A round reads, while the workers run, what they had written by the last cut. The next cut has only what they have written since.
//! So the rounds shrink, as when a virtual machine is moved, unless the program rewrites the same pages, which are then *hot* and left
//! for the pause, or fills new ones as fast as they are read, in which case it is *throttled*.
//!
//! Why it is safe. This only chooses pages. Whatever no round reads is still reported as written at the last cut.

use super::cut::pages_of;
use super::{Deal, Report};
use lockclock_memory::{PAGE_SIZE, PageMap};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Reading [`drafted_pages`](crate::Limits::drafted_pages) is never expected to take less than this, which makes 200 MB/s.
const LEAST_DRAFT: Duration = Duration::from_millis(333);
/// Until a link has been timed, it is taken to be so many times slower.
const UNTIMED_LINK: u32 = 16;
/// It is timed by no less than one part in so many of those pages.
const SAMPLE_SHARE: usize = 16;
/// A pause of this length is not worth another round: the slowest of many machines takes several times as long. Nor is one of so many times what the cut itself has taken.
const SHORT_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_PER_CUT: u32 = 2;
/// The last cut is saved however long that takes.
const MOST_ROUNDS: usize = 10;
/// A program that outruns the rounds is throttled once so much of its work is at risk, to one part in so many of their pace.
const THROTTLING_RISK: Duration = Duration::from_secs(30);
const THROTTLED_SHARE: f64 = 4.0;

/// How long a member has taken over some pages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    /// How many.
    pub pages: usize,
    /// How long.
    pub time: Duration,
}

/// What one member has done of a draft.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    /// The pages that it has saved itself.
    pub kept: Timing,
    /// Those that it has sent to other savers.
    pub passed: Timing,
}

/// What to do between two cuts.
#[derive(Debug)]
pub(super) struct Round {
    pub deals: Vec<Deal>,
    /// For each member that is throttled, the bytes that a node of its may first touch in a second.
    pub throttles: Vec<Option<u64>>,
}

/// What the initiator knows of a cut, besides its reports.
#[derive(Clone, Copy, Default)]
pub(super) struct Cut {
    /// How long the workers have stood still for it.
    pub pause: Duration,
    /// How long they had run since the one before, if that was of the same attempt.
    pub run: Duration,
    /// The age of the last checkpoint.
    pub at_risk: Duration,
}

/// Plans the rounds of one incarnation's attempts.
pub(super) struct Rounds {
    least_pages: usize,
    /// Each member's latest that were long enough to go by.
    timings: Vec<Timings>,
    /// The pages that it has been of no use to draft, and that every interval since has written.
    hot: PageMap,
    /// The rounds that this attempt has had, and the deals of the last.
    count: usize,
    last: Vec<Deal>,
    /// The pages of all those rounds.
    drafted: PageMap,
    is_throttling: bool,
}

/// These deals, with the pages that `choose` leaves of each.
fn restrict(deals: &[Deal], choose: impl Fn(&PageMap) -> PageMap) -> Vec<Deal> {
    deals.iter().map(|deal| deal.iter().map(|(&saver, pages)| (saver, choose(pages))).collect()).collect()
}

fn within(pages: &PageMap, others: &PageMap) -> PageMap {
    let mut both = PageMap::default();
    both.add(pages.blocks().map(|(block, pages)| (block, pages & others.of(block))));
    both
}

fn without(pages: &PageMap, others: &PageMap) -> PageMap {
    let mut rest = PageMap::default();
    rest.add(pages.blocks().map(|(block, pages)| (block, pages & !others.of(block))));
    rest
}

fn count(deal: &Deal) -> usize {
    deal.values().map(PageMap::len).sum()
}

/// Whether `part` is at least three quarters of `whole`.
fn is_most(part: Duration, whole: Duration) -> bool {
    part * 4 >= whole * 3
}

impl Rounds {
    pub fn new(members: usize, least_pages: usize) -> Self {
        let (hot, count, last, drafted, is_throttling) = Default::default();
        Self {
            least_pages,
            timings: vec![Timings::default(); members],
            hot,
            count,
            last,
            drafted,
            is_throttling,
        }
    }

    /// An attempt begins.
    pub fn begin(&mut self) {
        (self.count, self.last, self.drafted, self.is_throttling) = Default::default();
    }

    /// Takes the answers to an [`Order::Draft`](super::Order::Draft).
    pub fn note_timings(&mut self, reports: &[Report]) {
        let least = self.least_pages.div_ceil(SAMPLE_SHARE);
        for (known, Report { timings: new, .. }) in self.timings.iter_mut().zip(reports) {
            let pairs = [(&mut known.kept, new.kept), (&mut known.passed, new.passed)];
            pairs.into_iter().filter(|it| it.1.pages >= least).for_each(|(known, new)| *known = new);
        }
    }

    /// The round has ended without these pages. That the next cut has them does not show that they were written again.
    pub fn note_unread(&mut self, unread: &PageMap) {
        self.last.iter_mut().flat_map(Deal::values_mut).for_each(|pages| pages.remove(unread.blocks()));
        self.drafted.remove(unread.blocks());
    }

    /// How long one member would take over its deal.
    fn forecast_for(&self, place: usize, deal: &Deal) -> Duration {
        let (Timings { kept, passed }, least) =
            (self.timings[place], LEAST_DRAFT.div_f64(self.least_pages as f64));
        let for_each = |timing: Timing, untimed: Duration| match timing.pages {
            0 => untimed,
            pages => least.max(timing.time.div_f64(pages as f64)),
        };
        let own = deal.get(&place).map_or(0, PageMap::len);
        for_each(kept, least).mul_f64(own as f64)
            + for_each(passed, least * UNTIMED_LINK).mul_f64((count(deal) - own) as f64)
    }

    fn forecast(&self, deals: &[Deal]) -> Duration {
        deals.iter().enumerate().map(|(place, deal)| self.forecast_for(place, deal)).max().unwrap_or_default()
    }

    /// The round that is to follow a cut, unless that is to be saved. Its pages would then be dealt as in `saved`, and in a draft as
    /// in `drafted`.
    pub fn next(&mut self, saved: &[Deal], drafted: &[Deal], reports: &[Report], cut: Cut) -> Option<Round> {
        self.find_hot(&pages_of(saved));
        let unavoidable = self.forecast(&restrict(saved, |pages| within(pages, &self.hot)));
        let short = SHORT_PAUSE.max(cut.pause * PAUSE_PER_CUT).max(unavoidable / 2);
        let deals = restrict(drafted, |pages| without(pages, &self.hot));
        let deals = match self.forecast(&restrict(saved, |pages| without(pages, &self.hot))) {
            _ if self.count == MOST_ROUNDS => return None,
            _ if self.count > 0 && self.last.iter().all(|deal| count(deal) == 0) => return None,
            forecast if forecast >= short => deals,
            _ if self.count == 0 => self.still_part(&deals, reports)?,
            _ => return None,
        };
        let pages = pages_of(&deals);
        if self.count > 0 && is_most(self.forecast(&deals), self.forecast(&self.last)) {
            // A throttle holds only first touches.
            if 2 * within(&pages, &self.drafted).len() > pages.len() {
                return None;
            }
            self.is_throttling |= cut.at_risk >= THROTTLING_RISK;
        }
        self.drafted.add(pages.blocks());
        let throttle = |(place, deal): (usize, &Deal)| {
            let last = self.last.get(place).filter(|_| self.is_throttling)?;
            let time = self.forecast_for(place, deal);
            // A member that had little to read in the last round has not shown its pace.
            let pace =
                (count(deal) as f64 / time.as_secs_f64()).max(count(last) as f64 / cut.run.as_secs_f64());
            (time >= short).then(|| (pace * PAGE_SIZE as f64 / THROTTLED_SHARE) as u64)
        };
        let throttles = deals.iter().enumerate().map(throttle).collect();
        (self.count, self.last) = (self.count + 1, deals.clone());
        Some(Round { deals, throttles })
    }

    /// Takes the pages of a cut.
    fn find_hot(&mut self, written: &PageMap) {
        if self.count == 0 {
            return self.hot = within(&self.hot, written);
        }
        let rewritten = restrict(&self.last, |pages| within(pages, written));
        // One slow member says nothing about the others' pages.
        for (again, _) in rewritten.iter().zip(&self.last).filter(|it| 4 * count(it.0) >= 3 * count(it.1)) {
            again.values().for_each(|pages| self.hot.add(pages.blocks()));
        }
    }

    /// Even a short pause is worth one round for the pages that no worker has the right to write, if some member has many.
    fn still_part(&self, deals: &[Deal], reports: &[Report]) -> Option<Vec<Deal>> {
        let mut open = PageMap::default();
        reports.iter().for_each(|report| open.add(report.open.blocks()));
        Some(restrict(deals, |pages| without(pages, &open)))
            .filter(|deals| deals.iter().any(|deal| count(deal) >= self.least_pages))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::Page;
    use std::ops::Range;

    fn megabytes(range: Range<u64>) -> PageMap {
        let mut pages = PageMap::default();
        pages.add_run(Page(range.start * 256)..Page(range.end * 256));
        pages
    }

    fn rounds() -> Rounds {
        Rounds::new(2, crate::Limits::USUAL.drafted_pages)
    }

    /// The first member has these megabytes, all of which it can write, for this saver. Gives how many it is to draft, and its throttle.
    fn plan(rounds: &mut Rounds, range: Range<u64>, saver: usize, cut: Cut) -> Option<(usize, Option<u64>)> {
        let deals = [Deal::from([(saver, megabytes(range.clone()))]), Deal::new()];
        let reports = [Report { open: megabytes(range), ..Report::default() }, Report::default()];
        rounds.next(&deals, &deals, &reports, cut).map(|it| (count(&it.deals[0]) / 256, it.throttles[0]))
    }

    #[test]
    fn rounds_go_on_until_the_pause_would_be_short() {
        let (mut rounds, cut) = (rounds(), Cut::default());
        assert_eq!(plan(&mut rounds, 0..4000, 0, cut), Some((4000, None)));
        assert_eq!(plan(&mut rounds, 4000..5000, 0, cut), Some((1000, None)));
        assert_eq!(plan(&mut rounds, 5000..5080, 0, cut), None);
    }

    #[test]
    fn what_must_cross_a_link_counts_by_that_links_pace() {
        let (mut rounds, cut) = (rounds(), Cut::default());
        assert!(plan(&mut rounds, 0..20, 1, cut).is_some());
        let passed = Timing { pages: 20 * 256, time: Duration::from_millis(400) };
        rounds.note_timings(&[Report {
            timings: Timings { passed, ..Timings::default() },
            ..Report::default()
        }]);
        assert!(plan(&mut rounds, 20..80, 1, cut).is_some());
        assert!(plan(&mut rounds, 80..100, 1, cut).is_none());
    }

    #[test]
    fn pages_that_are_rewritten_all_the_time_are_drafted_in_vain_only_once() {
        let (mut rounds, cut) = (rounds(), Cut::default());
        assert!(plan(&mut rounds, 0..1000, 0, cut).is_some());
        assert_eq!(plan(&mut rounds, 0..1000, 0, cut), None);
        rounds.begin();
        assert_eq!(plan(&mut rounds, 0..1500, 0, cut), Some((500, None)));
        rounds.begin();
        assert_eq!(plan(&mut rounds, 2000..2001, 0, cut), None);
        rounds.begin();
        assert_eq!(plan(&mut rounds, 0..1000, 0, cut), Some((1000, None)));
    }

    #[test]
    fn a_program_that_outruns_the_rounds_is_throttled_once_much_is_at_risk() {
        let (mut rounds, seconds) = (rounds(), Duration::from_secs);
        let cut = |at_risk| Cut { at_risk: seconds(at_risk), run: seconds(4), ..Cut::default() };
        assert_eq!(plan(&mut rounds, 0..1000, 0, cut(20)), Some((1000, None)));
        assert_eq!(plan(&mut rounds, 1000..2000, 0, cut(25)), Some((1000, None)));
        assert_eq!(plan(&mut rounds, 2000..3000, 0, cut(30)), Some((1000, Some((1000 << 20) / 16))));
        assert!(plan(&mut rounds, 3000..3250, 0, cut(35)).is_some_and(|it| it.1.is_some()));
    }

    #[test]
    fn rounds_that_go_round_a_ring_end_once_they_stop_shrinking() {
        let (mut rounds, cut) = (rounds(), Cut { at_risk: THROTTLING_RISK, ..Cut::default() });
        assert_eq!(plan(&mut rounds, 0..2000, 0, cut), Some((2000, None)));
        assert_eq!(plan(&mut rounds, 0..500, 0, cut), Some((500, None)));
        assert_eq!(plan(&mut rounds, 500..1000, 0, cut), None);
    }

    #[test]
    fn the_rounds_end_whatever_the_program_does() {
        let mut rounds = rounds();
        let is_drafted =
            |it: &u64| plan(&mut rounds, it * 1000..(it + 1) * 1000, 0, Cut::default()).is_some();
        assert_eq!((0..100).take_while(is_drafted).count(), MOST_ROUNDS);
    }
}
