//! Bytes that the node publishes by itself, with the stamps that their worker has given them.

use super::PageUser;
use crate::context::Context;
use crate::wire::RequestId;
use lockclock_memory::{Block, Changes};
use std::collections::BTreeSet;

/// Such a publication. It belongs to no worker, so it must be [advanced](PageUser::advance_stamped) after each input.
pub(crate) struct Stamped {
    unsent: BTreeSet<Block>,
    /// The last request that must be acknowledged, once all are sent.
    last: Option<RequestId>,
}

impl PageUser {
    /// Merges bytes into this node's pages, and begins to send them to their homes as unlocked writes are.
    pub fn publish_stamped(&mut self, changes: &Changes, cx: &mut Context) -> Stamped {
        for (page, diff) in changes.iter() {
            if let Some(living) = cx.dead_bytes.living(page, diff) {
                self.merge_unlocked(page, living.into_owned(), cx);
            }
        }
        Stamped { unsent: changes.pages().map(|page| page.block()).collect(), last: None }
    }

    /// Tells whether they are on all their copies, and every node that has their pages has been told.
    pub fn advance_stamped(&mut self, stamped: &mut Stamped, cx: &mut Context) -> bool {
        while let Some(&block) = stamped.unsent.first() {
            if self.in_flight.pages() >= cx.job.limits.publishing_pages || self.block(block).is_unsettled() {
                return false;
            }
            stamped.unsent.pop_first();
            self.send_unpublished(block, cx);
        }
        self.in_flight.are_done(*stamped.last.get_or_insert(self.in_flight.last()))
    }
}
