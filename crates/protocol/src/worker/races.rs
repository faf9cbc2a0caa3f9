//! The data races that a worker can prove, under `release`, as it takes unlocked writes from a private copy to the image.
//!
//! Why it is safe. A copy is brought up to date at each synchronisation, so its twin has every store that is ordered before the
//! worker's. None that is ordered after can be in the image until the worker's is. So whatever else has changed those bytes races.

use super::Worker;
use crate::types::call::Memory;
use crate::types::job::Consistency;
use crate::wire::request::Request;
use lockclock_memory::{Page, PageDiff};

impl Worker {
    /// Whether to keep what the next diff of a copy was written over. A second diff may have been written over a later twin.
    pub(super) fn wants_twin_of(&self, page: Page) -> bool {
        planted::bug!(StaleCopyUnseen => return false);
        self.consistency == Consistency::Release
            && !self.expects_order
            && !self.writes.in_section()
            && self.writes.unlocked.get(page).is_none()
    }

    /// Tells the node if a diff that is about to go to the image would bury stores which its copy lacked.
    pub(super) fn find_buried(&mut self, page: Page, diff: &PageDiff, memory: &mut impl Memory) {
        let Some(twin) = self.writes.beneath.remove(&page) else { return };
        let clash = diff.clash_with_stores(&twin, &memory.image().busy_page(page));
        self.requests.extend(clash.map(|clash| Request::Raced(page, clash)));
    }
}
