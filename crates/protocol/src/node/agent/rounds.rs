//! Rounds that a team on a seat has [deferred](crate::types::past), and the requests that must wait for them after all.
//!
//! Why it is safe. The pages that a token names as published are *withheld* from its holder, and from every team that the holder
//! then meets on a seat. A member that is still at its locks keeps them until its own next barrier, for which it must come to the node. They are taken back like stale ones, and granted again only once their round is over. A worker
//! waits for all such rounds before it can be heard by any way other than a token.

use super::Agent;
use super::client::Task;
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::{Answer, Question, Refusal};
use crate::types::past::RoundNumber;
use crate::wire::ToCoordinator;
use crate::wire::request::{Request, WriteBack};
use lockclock_memory::Page;
use tracing::debug;

/// A worker has given up pages until this round is over, and will probably want them again.
fn foresee_round(round: RoundNumber, cx: &mut Context) {
    if round > cx.rounds.foreseen.max(cx.rounds.asked) {
        cx.rounds.foreseen = round;
        cx.tell_coordinator(ToCoordinator::ForeseeRound(round));
    }
}

/// Asks for a round, unless that has been done, and tells whether it is over.
pub(super) fn await_round(round: RoundNumber, cx: &mut Context) -> bool {
    if round > cx.rounds.over.max(cx.rounds.asked) {
        cx.rounds.asked = round;
        cx.tell_coordinator(ToCoordinator::NeedRound(round));
    }
    round <= cx.rounds.over
}

impl Agent {
    /// A worker that has used locks wants to meet its team on a seat.
    pub(super) fn defer_round(&mut self, worker: WorkerId, cx: &mut Context) {
        let lacking = self.locks.defer_round(worker, cx);
        let is_deferred = lacking.is_some();
        debug!(worker = worker.0, is_deferred, "a worker that has used locks comes to its seat");
        if let Some(ranges) = &lacking {
            planted::bug!(HeardPagesKept => let ranges = &Default::default());
            self.pages.withhold(worker, ranges, cx);
        }
        self.pages.withhold_at_barrier(worker, cx);
        let withheld = self.pages.withheld(worker).clone();
        if let Some(round) = withheld.round_for(Page(0)..Page::END, &cx.rounds) {
            foresee_round(round, cx);
        }
        let team = if is_deferred { self.team_of(worker) } else { Vec::new() };
        for member in team {
            planted::bug!(WithheldOnlyFromTheHolder => continue);
            if self.locks.has_used_locks(member) {
                self.pages.withhold_later(member, &withheld, cx);
            } else {
                self.pages.withhold(member, &withheld, cx);
            }
            // Each must come for the node's time, so that what it writes is stamped later than what it has been shown.
            self.barriers.note_stale_pages(member, cx);
        }
        let pages = self.pages.take_back(worker, true, cx);
        self.reply(worker, if is_deferred { Ok(Answer::Done) } else { Err(Refusal::Busy) }, pages, cx);
    }

    /// The last round that has been deferred and concerns what a worker may have seen, unless it is over.
    pub(super) fn deferred_round(&mut self, worker: WorkerId, cx: &Context) -> Option<RoundNumber> {
        let all = [self.locks.owed(), self.pages.withheld(worker)];
        all.into_iter().filter_map(|ranges| ranges.round_for(Page(0)..Page::END, &cx.rounds)).max()
    }

    /// The round that must be over before a request can be begun.
    pub(super) fn round_before(
        &mut self,
        worker: WorkerId,
        request: &Request,
        cx: &Context,
    ) -> Option<RoundNumber> {
        let pages = match request {
            Request::Fetch { page, .. } => *page..page.next(),
            Request::Rewrite { range, .. } => range.start.page()..range.end.page().next(),
            Request::Publish { write_back: WriteBack::Used { except: None }, .. }
            | Request::Spawn { .. }
            | Request::Signal { .. }
            | Request::Ask { question: Question::Leave { .. }, .. } => {
                planted::bug!(PublicationLeavesRoundDeferred => return None);
                return self.deferred_round(worker, cx);
            }
            _ => return None,
        };
        self.pages.withheld(worker).round_for(pages, &cx.rounds)
    }

    pub(super) fn handle_round_over(&mut self, round: RoundNumber, cx: &mut Context) {
        cx.rounds.over = cx.rounds.over.max(round);
        if cx.rounds.asked > RoundNumber::default() {
            for worker in self.clients.select(|client| matches!(client.task, Task::Round(..))) {
                self.advance(worker, cx);
            }
        }
    }
}
