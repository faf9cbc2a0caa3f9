//! The reading of a draft, while the workers run and their nodes spill.
//!
//! A member does not fetch back a page that has been spilled since it was dealt. It leaves that unread, and the next round deals it to its home.
//!
//! Why it is safe. Whatever is unread after the last round counts as written, and is read at the cut.

use super::Initiator;
use crate::restart::cut::{deal_pages, pages_of};
use crate::restart::{Deal, Driver, Failure, Order};
use lockclock_memory::PageMap;

/// A page is spilled only once, but it may be on its way as it is dealt again.
const MOST_ROUNDS: usize = 4;

impl<D: Driver> Initiator<'_, D> {
    /// Gives how many pages have been read, and those that each member has left unread.
    pub(super) async fn draft(
        &mut self,
        mut deals: Vec<Deal>,
        is_last: bool,
    ) -> Result<(usize, Vec<PageMap>), Failure> {
        let (all, mut round) = (pages_of(&deals).len(), 1);
        loop {
            let reports = self.ask_in_time(Order::Draft(deals), is_last).await?.map_err(Failure::Obstacle)?;
            let unread = Vec::from_iter(reports.into_iter().map(|it| it.unread));
            let drafted = all - unread.iter().map(PageMap::len).sum::<usize>();
            if drafted == all || round == MOST_ROUNDS || self.term.change(|state| state.run.is_urgent())? {
                return Ok((drafted, unread));
            }
            let mut reports = self.ask(Order::Weigh).await?.map_err(Failure::Obstacle)?;
            reports.iter_mut().zip(unread).for_each(|(report, pages)| report.written = pages);
            (deals, round) = (deal_pages(&reports, drafted, self.term.rules().job.copies), round + 1);
        }
    }
}
