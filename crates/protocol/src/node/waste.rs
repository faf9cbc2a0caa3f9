//! When a home asks for a round that no barrier needs, since what it keeps has outgrown the data.
//!
//! Two things grow until a round. A lock keeps each byte that was ever written under it, though other locks have later values or
//! the same ones. And a diff tells its bytes' stamps apart until the low watermark has passed them.
//!
//! A round makes all nodes fetch their pages again. So there is none for locks that each keep only their own data, however much.

use crate::context::Context;
use crate::replication::chain::Chains;
use crate::store::LockState;
use crate::wire::ToCoordinator;
use lockclock_memory::{Changes, Page, PageDiff};
use std::collections::BTreeMap;

/// About what a diff takes besides its footprint, and what each of its layers takes of that.
const DIFF_BYTES: usize = 128;
const LAYER_BYTES: usize = 64;
/// So many diffs stand for all.
const SAMPLES: usize = 64;
/// A home may waste one part in so many of what a node may spend on entries, and at least so many bytes.
const ALLOWED_SHARE: u64 = 128;
const LEAST_ALLOWED: u64 = 64 << 10;

/// What has come to a home since its last round.
#[derive(Default)]
pub(super) struct Waste {
    /// The bytes that saves have brought, and at how many the locks are next looked at.
    intake: usize,
    due: usize,
    /// Each may have left a layer in its page.
    page_writes: usize,
    has_asked: bool,
}

impl Waste {
    pub fn note_save(&mut self, changes: &Changes, chains: &Chains, cx: &mut Context) {
        self.intake += changes.iter().map(|(_, diff)| cost(diff)).sum::<usize>();
        if !self.has_asked && self.intake >= self.due.max(allowance(cx)) {
            let stores = cx.own_shards().map(|shard| chains.store(shard));
            let locks = Vec::from_iter(stores.flat_map(|it| it.dirty().map(|lock| it.lock_state(lock))));
            let (total, wasted) = estimate(&locks);
            self.due = self.intake + allowance(cx).max(total) / 2;
            self.ask_if(wasted > allowance(cx).max(total / 2), cx);
        }
    }

    pub fn note_writes(&mut self, pages: usize, cx: &mut Context) {
        self.page_writes += pages;
        self.ask_if(self.page_writes * LAYER_BYTES > allowance(cx), cx);
    }

    fn ask_if(&mut self, is_due: bool, cx: &mut Context) {
        if is_due && !std::mem::replace(&mut self.has_asked, true) {
            cx.tell_coordinator(ToCoordinator::RoundIsDue);
        }
    }
}

fn allowance(cx: &Context) -> usize {
    (cx.job.limits.entry_bytes / ALLOWED_SHARE).max(LEAST_ALLOWED) as usize
}

fn cost(diff: &PageDiff) -> usize {
    DIFF_BYTES + diff.footprint()
}

/// The bytes that these locks take, and how many of those hold nothing that a page would.
fn estimate(locks: &[&LockState]) -> (usize, usize) {
    let count: usize = locks.iter().map(|it| it.changes().page_count()).sum();
    let stride = count.div_ceil(SAMPLES).max(1);
    let (mut samples, mut total, mut passed) = (BTreeMap::<Page, Vec<_>>::new(), 0, 0_usize);
    for (index, lock) in locks.iter().enumerate() {
        for (page, diff) in
            lock.changes().iter().skip(passed.next_multiple_of(stride) - passed).step_by(stride)
        {
            total += cost(diff);
            // The other lock of a nested release may have another home.
            if !lock.has_nested_bytes() {
                samples.entry(page).or_default().push((index, diff.clone()));
            }
        }
        passed += lock.changes().page_count();
    }
    for (index, changes) in locks.iter().map(|it| it.changes()).enumerate() {
        let pages: Vec<Page> = if changes.page_count() < SAMPLES {
            changes.pages().collect()
        } else {
            samples.keys().copied().collect()
        };
        for (page, later) in pages.into_iter().filter_map(|page| Some((page, changes.get(page)?))) {
            let others = samples.get_mut(&page).into_iter().flatten().filter(|(owner, _)| *owner != index);
            others.for_each(|(_, sample)| sample.drop_covered(later));
        }
    }
    let live = samples.values().flatten().map(|(_, sample)| sample).filter(|it| !it.is_empty());
    let needed: usize = live.map(|it| DIFF_BYTES + LAYER_BYTES + it.span().1.len()).sum();
    (total * stride, total.saturating_sub(needed) * stride)
}
