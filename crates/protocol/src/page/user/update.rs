//! Updates: whoever writes an owned page sends the diff straight to its owner and to the sharers that keep using it.
//!
//! Why it is safe. The list of sharers grows only while every writer is paused and has no update on its way (`owner`). So
//! an update reaches every copy, and a publication waits until each has had it. Diffs can be applied as they come, because a
//! node can overwrite a byte only once the publication that brought it is complete. A mesh relaxes this: it lets each node
//! go once that node has its own updates. A node that is still *quiesced* can then get a diff from after the barrier before
//! another writer's from before it. So until it passes, it remembers which bytes have come, and the later stamp wins.

use super::PageUser;
use super::in_flight::Sent;
use super::races::{Overwritten, find_buried};
use super::sharers::Delivery;
use super::state::State::{Fetching, Offered, Owned, Shared};
use crate::NodeId;
use crate::context::Context;
use crate::wire::{ToSharer, Update};
use lockclock_memory::{Block, EncodedDiff, Image, PAGE_SIZE, PageSet};
use std::borrow::Cow;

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
        let written = changed | cached.twins.take_reopened(pages, &cx.job.limits);
        cached.subscription.note_write(written);
        // A field that another node has cleared would be compared at every step until the wave arrives. A notice ends that loan now.
        let written =
            written | (pages & cached.ownership.habitual & cached.ownership.sharers.filled(&cx.job.limits));
        let mut deliveries = Vec::new();
        let contested = cached.sharer_lists().fold(PageSet::NONE, |all, sharers| all | sharers.writable());
        cached.sharer_lists().for_each(|sharers| sharers.deliver(changed, written, &mut deliveries));
        let sent = deliveries.iter().fold(PageSet::NONE, |all, delivery| all | delivery.sent);
        let time = cx.next_stamp();
        let (unseeing, mut overwritten) = (cached.written_unseeing(), Overwritten::default());
        let take_diff = |page| {
            let overwritten =
                (unseeing.contains(page) && cx.races.are_sought_on(page)).then_some(&mut overwritten);
            (page, cached.twins.take_diff(page, time, overwritten, cx))
        };
        let diffs: Vec<_> = block.pages(sent).map(take_diff).collect();
        cached.readers.iter_mut().for_each(|reader| reader.note_changed(changed));
        cached.twins.remove(pages & !(cached.writers() & cached.needs_twins()));
        cached.loans.overtake(changed & cached.states[Fetching], time);

        for Delivery { node, sent, unchanged, stale, is_contested } in deliveries {
            let diffs = diffs.iter().filter(|(page, _)| sent.contains(*page));
            let diff = EncodedDiff::of(diffs.map(|(page, diff)| (*page, diff)));
            cx.counters.published_bytes += diff.len() as u64;
            let id = self.send(block, Sent::Update(node, time), cx);
            let beneath = overwritten.of(self.block(block).admissions.from(node));
            let update = Update { diff, unchanged, stale, is_contested, time, beneath };
            cx.tell_sharer(node, block, ToSharer::Update(id, update));
        }
        for (page, diff) in diffs.into_iter().filter(|&(page, _)| contested.contains(page)) {
            self.block(block).rivals.note(page, cx.me, diff);
        }
    }

    /// Learns whether this node waits at a barrier that other nodes may have passed.
    pub fn set_quiesced(&mut self, is_quiesced: bool) {
        self.is_quiesced = is_quiesced;
        if !is_quiesced {
            self.recent_diffs.clear();
        }
    }

    /// Takes in another node's writes, and gives the pages whose diffs this node could do without.
    pub(super) fn handle_update(
        &mut self,
        from: NodeId,
        block: Block,
        update: &Update,
        cx: &mut Context,
    ) -> PageSet {
        cx.time = cx.time.max(update.time);
        let cached = self.blocks.entry(block).or_default();
        let (sent, states) = (update.diff.pages().collect::<PageSet>(), &cached.states);
        let (fetching, shared, owned) = (states[Fetching], states[Shared], states[Owned]);
        let (present, writers) = (shared | owned | states[Offered], cached.writers());
        cached.loans.overtake((sent | update.stale) & fetching, update.time);
        let may_be_overtaken = update.is_contested && self.is_quiesced;
        planted::bug!(OvertakenDiffApplied => let may_be_overtaken = false);
        cached.hearsay |= sent & !cached.admissions.from(from);
        let (overwritten, nothing) = (Overwritten::from(update.beneath.as_deref()), Overwritten::default());
        update.diff.for_each(|page, diff| {
            let is_overtaken = self.recent_diffs.get(&page).is_some_and(|it| it.latest() > diff.latest());
            planted::bug!(OvertakenDiffTakenForRace => let is_overtaken = false);
            let overwritten = if is_overtaken { &nothing } else { &overwritten };
            cached.find_crossed_and_unseen((from, page, diff), overwritten, &self.in_flight, cx);
            let (whole, mut diff) = (diff, Cow::Borrowed(diff));
            planted::bug!(OvertakenDiffApplied => cached.rivals.forget(PageSet::ALL));
            cached.rivals.sift(page, &mut diff);
            if update.is_contested && present.contains(page) {
                cached.rivals.note(page, from, whole.clone());
            }
            if may_be_overtaken {
                let recent = self.recent_diffs.entry(page).or_default();
                diff.to_mut().drop_covered(recent);
                recent.merge(&diff);
            }
            let diff = diff.as_ref();
            cached.ownership.merge_into_leaving(page, diff);
            if !present.contains(page) || diff.is_empty() {
                return;
            }
            planted::bug!(DiffMissesTwin => return cx.image.store(page, diff));
            cached.twins.get(page).into_iter().for_each(|twin| find_buried(page, diff, twin, cx));
            cached.twins.merge(page, diff);
            if writers.contains(page) { cx.image.store(page, diff) } else { cx.image.blend(page, diff) }
        });
        let written = sent | update.unchanged;
        let bytes = (update.diff.len() + update.unchanged.len() * PAGE_SIZE) / written.len().max(1);
        let wanted = cached.subscription.note_change(written & (shared | owned), bytes, &cx.job.limits);
        cached.ownership.note_change(written, wanted);
        let doubtful = (written & owned & !wanted) | (wanted & cached.subscription.unproven());
        self.accounts.outdate(block, cached, doubtful);
        self.expire(block, update.stale & shared, cx);
        written & !(wanted | fetching)
    }
}
