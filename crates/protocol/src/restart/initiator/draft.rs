//! The cuts of one attempt, and the [rounds](crate::restart::rounds) of drafting between them, while the workers run and their nodes spill.
//!
//! A member does not fetch back a page that has been spilled since it was dealt, nor send one that its node is about to spill. It leaves
//! that unread, and the round's next *pass* deals it to its home. So the page crosses its link once.
//!
//! Why it is safe. Whatever is unread after the last pass counts as written at the next cut.

use super::Initiator;
use crate::restart::cut::{Occasion, deal_pages, pages_of};
use crate::restart::placement::{Fullness, compare_fullness};
use crate::restart::rounds::{Cut, Round};
use crate::restart::{Deal, Draft, Driver, Failure, Manifest, Order, Report, State};
use lockclock_memory::{PAGE_SIZE, PageMap};
use std::time::Duration;
use tracing::debug;

/// A round ends after so many passes in a row that have read nothing. The last of those waits for no spill.
const MOST_IDLE_PASSES: usize = 4;
/// The time between two passes while pages are waiting to be spilled.
const SPILLING_GAP: Duration = Duration::from_millis(400);
/// What is handed over may take one part in so many of all the machines' room.
const HANDED_SHARE: u64 = 4;

impl<D: Driver> Initiator<'_, D> {
    /// Stops the workers at a cut that is to be saved, and deals its pages. If it `may_draft`, they may first run for some time, which
    /// is added to `drafting`.
    pub(super) async fn find_last_cut(
        &mut self,
        is_last: bool,
        may_draft: bool,
        drafting: &mut Duration,
    ) -> Result<(Manifest, Vec<Report>, Vec<Deal>), Failure> {
        let (term, copies) = (self.term, self.term.rules().job.copies);
        let (mut drafted, mut run) = (PageMap::default(), Duration::ZERO);
        self.rounds.begin();
        loop {
            let start = term.now();
            let (manifest, mut reports) = self.prepare().await?;
            let is_first = drafted.is_empty();
            if is_first {
                self.compare_rooms(&reports).await?;
                self.count_machines(&reports);
            }
            if is_first && may_draft && !is_last {
                self.relieve_cramped(&mut reports).await?;
            }
            reports.iter().for_each(|it| drafted.remove(it.written.blocks()));
            let deal = |occasion| deal_pages(&reports, drafted.len(), copies, occasion);
            let cut = Cut { pause: term.now() - start, run, at_risk: term.now() - self.saved_at };
            let saved = deal(Occasion::Pause);
            let may_draft = may_draft && (is_first || !term.change(|state| is_hurried(state, is_last))?);
            let round = may_draft.then(|| self.rounds.next(&saved, &deal(Occasion::Draft), &reports, cut));
            let Some(round) = round.flatten() else {
                debug!(pages = pages_of(&saved).len(), pause = ?cut.pause, "this cut is saved");
                return Ok((manifest, reports, saved));
            };
            let _ = self.ask(Order::Go).await?;
            let (start, pages) = (term.now(), pages_of(&round.deals));
            debug!(pages = pages.len(), pause = ?cut.pause, throttles = ?round.throttles.iter().flatten().min(), "a round begins");
            drafted.add(pages.blocks());
            let outcome = self.draft(round, drafted.len(), is_last).await;
            run = term.now() - start;
            *drafting += run;
            outcome?;
        }
    }

    /// Adds what cramped machines have saved of the last checkpoint to the pages of a cut.
    async fn relieve_cramped(&self, reports: &mut [Report]) -> Result<(), Failure> {
        let members = self.term.incarnation().members.iter().zip(compare_fullness(reports));
        let cramped = Vec::from_iter(members.filter(|it| it.1 == Fullness::Cramped).map(|it| *it.0));
        if cramped.is_empty() {
            return Ok(());
        }
        let pages = reports
            .iter()
            .map(|it| (it.room.min(it.size) / HANDED_SHARE) as usize / PAGE_SIZE)
            .sum::<usize>();
        let most = pages / cramped.len() / usize::from(self.term.rules().job.copies);
        let answers = self.ask(Order::HandOver(cramped, most)).await?.map_err(Failure::Obstacle)?;
        for (report, Report { written: saved, .. }) in reports.iter_mut().zip(answers) {
            report.written.add(saved.blocks());
            // They are to be drafted whether or not a worker may write them.
            report.open.remove(saved.blocks());
        }
        Ok(())
    }

    /// Has a round's pages read. With those, the attempt has drafted so many in `all`.
    async fn draft(
        &mut self,
        Round { mut deals, throttles }: Round,
        all: usize,
        is_last: bool,
    ) -> Result<(), Failure> {
        let (term, mut left, mut idle) = (self.term, pages_of(&deals).len(), 0);
        loop {
            let draft =
                Draft { deals, throttles: throttles.clone(), awaits_spills: idle + 1 < MOST_IDLE_PASSES };
            let reports = self.ask_in_time(Order::Draft(draft), is_last).await?.map_err(Failure::Obstacle)?;
            self.rounds.note_timings(&reports);
            let unread = reports.iter().map(|it| it.unread.len()).sum();
            idle = if std::mem::replace(&mut left, unread) > unread { 0 } else { idle + 1 };
            let gap = if reports.iter().any(|it| it.awaits_spills) { SPILLING_GAP } else { Duration::ZERO };
            if left == 0
                || idle == MOST_IDLE_PASSES
                || term.watch(gap, |state| is_hurried(state, is_last).then_some(())).await?.is_some()
            {
                reports.iter().for_each(|it| self.rounds.note_unread(&it.unread));
                return Ok(());
            }
            self.gather().await?;
            let mut places = self.ask(Order::Weigh).await?.map_err(Failure::Obstacle)?;
            places.iter_mut().zip(reports).for_each(|(place, report)| place.written = report.unread);
            deals = deal_pages(&places, all - left, term.rules().job.copies, Occasion::Draft);
        }
    }
}

/// Whether the job is to stop, or a machine to leave. An attempt that `is_last` has been begun for the latter.
fn is_hurried(state: &State, is_last: bool) -> bool {
    if is_last { state.run.is_adjourning() } else { state.run.is_urgent() }
}
