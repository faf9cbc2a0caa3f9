//! What a checkpoint must hold, and what changes for the oracle when a job goes back to one.

use super::Oracle;
use super::history::Knowledge;
use lockclock_memory::{PAGE_SIZE, Page, PageBytes};
use lockclock_protocol::call::Call;
use std::collections::{BTreeMap, BTreeSet};

impl Oracle {
    /// Checks a checkpoint of this moment, with the workers' unsent writes on top. It must have every write that any
    /// worker knows of, and nothing else. A page that is missing is all zeroes.
    pub(crate) fn check_checkpoint(&self, pages: &BTreeMap<Page, PageBytes>) {
        let mut known = Knowledge::default();
        self.workers.iter().for_each(|worker| known.learn(&worker.known));
        // The program checks the others itself, also after going back.
        let judged = pages.keys().copied().filter(|page| !self.unjudged.contains(page));
        for page in BTreeSet::from_iter(self.history.pages().chain(judged)) {
            let bytes = pages.get(&page).unwrap_or(&[0; PAGE_SIZE]);
            self.check(format_args!("a checkpoint has"), page.start(), bytes, &known);
        }
    }

    /// Becomes the judge of a job that goes on from this moment. Each worker is started again, and each wait on a
    /// condition variable may return once without a signal. No other promise changes.
    pub(crate) fn restart(&mut self) {
        for worker in &mut self.workers {
            worker.node = None;
            if let Some(&Call::Wait { cond, .. }) = worker.call.as_ref().map(|pending| &pending.call) {
                *self.wakeups.entry(cond).or_default() += 1;
            }
        }
        (self.tenures, self.tally) = Default::default();
    }
}
