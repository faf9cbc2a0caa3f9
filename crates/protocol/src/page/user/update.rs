//! Updates: whoever writes an owned page sends the diff straight to its owner and to the sharers that keep using it.
//!
//! Why it is safe. The list of sharers grows only while every writer is paused and has no update on its way (`owner`). So
//! an update reaches every copy, and a publication waits until each has had it. These diffs have no stamps, and are
//! applied as they come. That keeps their order, because a node can overwrite a byte only once the publication that
//! brought it is complete. A barrier relaxes this: it lets each node go once that node has its own updates. One node could
//! then overwrite a byte before a third has it, so such *contested* updates are acknowledged before their writer arrives.

use super::PageUser;
use super::in_flight::Sent;
use super::sharers::Delivery;
use super::state::State::{Fetching, Offered, Owned, Shared};
use crate::NodeId;
use crate::context::Context;
use crate::wire::{RequestId, ToSharer, Update};
use lockclock_memory::{Block, EncodedDiff, PageSet};

impl PageUser {
    /// Compares those of these pages that have twins, and tells the other nodes that have them of the changes.
    pub(super) fn update_sharers(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let pages = pages & cached.twins.pages();
        if pages.is_empty() {
            return;
        }
        cx.counters.pages_compared += pages.len() as u64;
        let changed = cached.twins.changed(pages, &mut *cx.image);
        let written = changed | cached.twins.take_reopened(pages);
        let mut deliveries = Vec::new();
        cached.sharer_lists().for_each(|sharers| sharers.deliver(changed, written, &mut deliveries));
        let sent = deliveries.iter().fold(PageSet::NONE, |all, delivery| all | delivery.sent);
        let diffs: Vec<_> =
            block.pages(sent).map(|page| (page, cached.twins.take_diff(page, &mut *cx.image))).collect();
        cached.readers.iter_mut().for_each(|reader| reader.note_changed(changed));
        cached.twins.remove(pages & !(cached.writers() & cached.needs_twins()));
        let time = cx.time;
        cached.loans.overtake(changed & cached.states[Fetching], time);

        for Delivery { node, sent, stale, is_contested } in deliveries {
            let diffs = diffs.iter().filter(|(page, _)| sent.contains(*page));
            let diff = EncodedDiff::of(diffs.map(|(page, diff)| (*page, diff)));
            cx.counters.published_bytes += diff.len() as u64;
            // An arrival that can outlive its node must not overtake bytes that only this node has.
            let may_trail = !is_contested && !cx.job.outlives_workers();
            let id = self.send(block, Sent::Update { node, may_trail }, cx);
            cx.tell_sharer(node, block, ToSharer::Update(id, Update { diff, stale, time }));
        }
    }

    /// Takes in another node's writes, and answers with the pages whose diffs this node could do without.
    pub(super) fn handle_update(
        &mut self,
        (writer, id): (NodeId, RequestId),
        block: Block,
        update: &Update,
        cx: &mut Context,
    ) {
        cx.time = cx.time.max(update.time);
        let cached = self.blocks.entry(block).or_default();
        let (sent, states) = (update.diff.pages().collect::<PageSet>(), &cached.states);
        let (fetching, shared, owned) = (states[Fetching], states[Shared], states[Owned]);
        let (present, writers) = (shared | owned | states[Offered], cached.writers());
        cached.loans.overtake((sent | update.stale) & fetching, update.time);
        update.diff.for_each(|page, diff| {
            cached.ownership.merge_into_leaving(page, diff);
            if !present.contains(page) {
                return;
            }
            planted::bug!(DiffMissesTwin => return cx.image.store(page, diff));
            cached.twins.merge(page, diff);
            if writers.contains(page) { cx.image.store(page, diff) } else { cx.image.blend(page, diff) }
        });
        let bytes = update.diff.len() / sent.len().max(1);
        let wanted = cached.subscription.note_change(sent & shared, bytes, &cx.job.limits);
        self.accounts.outdate(block, cached, wanted & cached.subscription.unproven());
        self.expire(block, update.stale & shared, cx);
        let kept = self.weigh_ownership(block, sent & owned, cx);
        cx.tell_sharer(writer, block, ToSharer::Answer(id, sent & !(wanted | kept | fetching)));
    }
}
