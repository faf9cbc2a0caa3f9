//! What a job that has named `restart` does when a machine has too little memory for its [budget](crate::restart::budget).
//!
//! It keeps its checkpoint. It has a full machine spill if the others have room, and gives up second copies sooner than stop.
//!
//! Why it is safe. All members agree on one holder of each share that never sheds it. They all learn who has shed before the next
//! attempt begins, so nobody is sent the difference from a share that it no longer has.

use super::Initiator;
use crate::restart::budget::{machines_needed, would_spills_help};
use crate::restart::{Driver, Order, Over, Peer, Remark, Report};
use lockclock_memory::{PAGE_SIZE, PageMap};

impl<D: Driver> Initiator<'_, D> {
    /// Takes reports that have each machine's size and room.
    pub(super) async fn compare_rooms(&mut self, reports: &[Report]) -> Result<(), Over> {
        let machines = Vec::from_iter(reports.iter().map(|it| (it.size, it.room)));
        let may_spill = would_spills_help(&machines, self.allows_spills);
        self.allow_spills(may_spill && !self.term.rules().is_best_effort).await
    }

    /// Takes the answers to [`Order::Prepare`].
    pub(super) fn count_machines(&mut self, reports: &[Report]) {
        let (mut written, copies) = (PageMap::default(), self.term.rules().job.copies.into());
        reports.iter().for_each(|report| written.add(report.written.blocks()));
        let size = reports.iter().map(|it| it.size).sum::<u64>() / reports.len() as u64;
        self.machines_needed =
            machines_needed(size, copies, self.manifest.cost.bytes_kept, (written.len() * PAGE_SIZE) as u64);
    }

    async fn allow_spills(&mut self, is_so: bool) -> Result<(), Over> {
        if std::mem::replace(&mut self.allows_spills, is_so) != is_so {
            let _ = self.ask(Order::AllowSpills(is_so)).await?;
        }
        Ok(())
    }

    /// Answers the members that have said that they are crowded.
    pub(super) async fn make_room(&mut self) -> Result<(), Over> {
        if self.term.rules().is_best_effort {
            return self.give_memory_up().await;
        }
        let crowded = self.term.change(|state| std::mem::take(&mut state.run.crowded))?;
        if !crowded.is_empty() {
            self.allow_spills(false).await?;
            self.shed(crowded.into_iter().collect()).await?;
            self.yield_holdings().await?;
        }
        Ok(())
    }

    /// Takes the answers to [`Order::Launch`], during which a member sheds by itself.
    pub(super) async fn note_launch(&mut self, reports: &[Report]) -> Result<(), Over> {
        let members = self.term.incarnation().members.iter().zip(reports);
        let short = Vec::from_iter(members.filter(|it| it.1.has_shed).map(|it| *it.0));
        if short.is_empty() { Ok(()) } else { self.shed(short).await }
    }

    async fn shed(&mut self, members: Vec<Peer>) -> Result<(), Over> {
        let has_shed = self.ask(Order::Shed(members)).await?.iter().flatten().any(|it| it.has_shed);
        if has_shed && self.short_of_copies.replace(self.manifest.id) != Some(self.manifest.id) {
            self.term.say(Remark::FewerCopies);
        }
        Ok(())
    }
}
