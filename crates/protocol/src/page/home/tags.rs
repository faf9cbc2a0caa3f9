//! A block's [tags](crate::page::user), at their home: the locks that may have bytes for its pages, and how those are pulled.
//!
//! ```text
//!  reader        page's home        licensed nodes        lock's home
//!    |--- Fetch ---->|----- Untag ------->|------ Submit ----->|
//!    |               |<---- Untagged -----|                    |
//!    |               |------------------ Pull ---------------->|
//!    |<-- Fetched ---|<---------------- Pulled ----------------|
//! ```
//!
//! Why it is safe. A tag is acknowledged only when every cacher has answered its notice, and all earlier ones. A tagged page has
//! no owner. The tag is dropped only when each node that could release under it has given that up and named its clock, and
//! the lock's saved bytes through those clocks are in the page. No step waits for a holder, or at a gate.
//!
//! Tags are not logged. In a new epoch every lock is written back instead, and until then no page is served and no token granted.

use super::AtBlock;
use crate::context::Context;
use crate::replication::chain::Then;
use crate::wire::{Message, Op, PageWrite, RequestId, Source, Tagged, ToLockHome, ToPageUser};
use crate::{LockId, NodeId};
use lockclock_memory::{Block, Clock, EncodedDiff, PageSet, Stamp};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
struct Tag {
    pages: PageSet,
    /// The time of the first release under it.
    since: Stamp,
    /// The nodes that have asked for it, but for those that have retired, and a clock that covers the releases of those.
    licensed: SmallVec<[NodeId; 2]>,
    retired: Clock,
}

/// A pull that is under way.
struct Pulling {
    pages: PageSet,
    /// The pages that its asker waits for. They get no new tag meanwhile, or it might wait for ever.
    held: PageSet,
    unheard: SmallVec<[NodeId; 2]>,
    through: Clock,
}

#[derive(Default, getset::CopyGetters)]
pub(super) struct Tags {
    by_lock: BTreeMap<LockId, Tag>,
    pulls: BTreeMap<LockId, Pulling>,
    /// The pages that some request has had to pull.
    #[getset(get_copy = "pub")]
    contested: PageSet,
}

impl Pulling {
    fn ask_if_due(&self, block: Block, lock: LockId, cx: &mut Context) {
        if self.unheard.is_empty() {
            cx.tell_lock_home(lock, ToLockHome::Pull { block, pages: self.pages, through: self.through });
        }
    }
}

impl Tags {
    pub fn is_empty(&self) -> bool {
        self.by_lock.is_empty()
    }

    pub fn pages(&self) -> PageSet {
        self.by_lock.values().fold(PageSet::NONE, |all, tag| all | tag.pages)
    }

    /// Each lock that has a tag on any of these pages, with those pages.
    pub fn on(&self, pages: PageSet) -> Vec<Tagged> {
        let tags = self.by_lock.iter().map(|(&lock, tag)| Tagged {
            lock,
            pages: tag.pages & pages,
            since: tag.since,
        });
        tags.filter(|tagged| !tagged.pages.is_empty()).collect()
    }

    /// These pages have been discarded, and their next life may be another.
    pub fn forget(&mut self, pages: PageSet) {
        self.contested &= !pages;
    }

    /// Whether a new tag on these pages must wait for a pull.
    pub fn hold_up(&self, pages: PageSet) -> bool {
        planted::bug!(TagLostInAPull => return false);
        self.pulls.values().any(|pull| !(pull.held & pages).is_empty())
    }
}

impl AtBlock<'_> {
    /// Makes a tag on pages that are homed.
    pub(super) fn tag(&mut self, from: NodeId, id: RequestId, Tagged { lock, pages, since }: Tagged) {
        let notice_batch = self.home.notice_batches.last() + 1;
        let (block, (entry, _, cx)) = (self.block, self.parts());
        let tag = entry.tags.by_lock.entry(lock).or_default();
        let (is_new, added) = (tag.pages.is_empty(), pages & !tag.pages);
        (tag.pages, tag.since) = (tag.pages | pages, if is_new { since } else { since.min(tag.since) });
        if !tag.licensed.contains(&from) {
            tag.licensed.push(from);
        }
        planted::bug!(CachersNotToldOfTag => let added = PageSet::NONE);
        let cachers = Vec::from_iter(entry.copyset.cachers_of(added).filter(|&node| node != from));
        for &node in &cachers {
            cx.tell_page_user(
                node,
                block,
                ToPageUser::TagNotice { notice_batch, tagged: Tagged { lock, pages: added, since } },
            );
        }
        self.home.notice_batches.begin(self.shard, cachers);
        let answer = Message::PageUser(block, ToPageUser::Acknowledged(id, PageSet::NONE));
        self.home.notice_batches.then_send(self.shard, from, answer);
        self.home.notice_batches.advance(self.shard, self.cx);
        if is_new {
            self.home.recent_tags.push_back((block, lock));
            self.retire_oldest_tag();
        }
    }

    /// A tag is pulled unasked once its home has made so many later ones.
    fn retire_oldest_tag(&mut self) {
        if self.home.recent_tags.len() <= self.cx.job.limits.tags_per_home {
            return;
        }
        let (block, lock) = self.home.recent_tags.pop_front().expect("there are too many");
        let Some(entry) = self.home.directory.get(&block) else { return };
        if entry.tags.pulls.contains_key(&lock) {
            self.home.recent_tags.push_back((block, lock));
        } else if let Some(&Tag { pages, .. }) = entry.tags.by_lock.get(&lock) {
            self.home.at(block, self.chains, self.cx).begin_pull(lock, pages, pages);
        }
    }

    /// Whether these pages have no tags but those that are `spared`. If they have, the parked requests are tried again
    /// whenever a pull has ended.
    pub(super) fn pull(&mut self, held: PageSet, spared: &[LockId]) -> bool {
        let mut tags = self.entry().tags.on(held);
        tags.retain(|tagged| !spared.contains(&tagged.lock));
        for &Tagged { lock, pages, .. } in &tags {
            self.entry().tags.contested |= pages;
            match self.entry().tags.pulls.get_mut(&lock) {
                Some(pull) => pull.held |= held,
                None => self.begin_pull(lock, pages, held),
            }
        }
        tags.is_empty()
    }

    fn begin_pull(&mut self, lock: LockId, pages: PageSet, held: PageSet) {
        let (block, (entry, _, cx)) = (self.block, self.parts());
        let Tag { ref licensed, retired, .. } = entry.tags.by_lock[&lock];
        licensed.iter().for_each(|&node| cx.tell_page_user(node, block, ToPageUser::Untag(lock, pages)));
        let pull = Pulling { pages, held, unheard: licensed.clone(), through: retired };
        pull.ask_if_due(block, lock, cx);
        entry.tags.pulls.insert(lock, pull);
        cx.counters.pulls += 1;
    }

    /// A tag that no node may release under is pulled at once, before anybody has to wait for that.
    pub(super) fn handle_retire(&mut self, from: NodeId, lock: LockId, clock: Clock) {
        let tags = &mut self.entry().tags;
        let Some(tag) = tags.by_lock.get_mut(&lock) else { return };
        tag.licensed.retain(|node| *node != from);
        tag.retired = tag.retired.max(clock);
        if tag.licensed.is_empty() && !tags.pulls.contains_key(&lock) {
            let pages = tag.pages;
            self.begin_pull(lock, pages, pages);
        }
    }

    pub(super) fn handle_untagged(&mut self, from: NodeId, lock: LockId, clock: Clock) {
        let (block, (entry, _, cx)) = (self.block, self.parts());
        let Some(pull) = entry.tags.pulls.get_mut(&lock) else { return };
        pull.unheard.retain(|node| *node != from);
        planted::bug!(PullOvertakesRelease => let clock = Clock::ZERO);
        pull.through = pull.through.max(clock);
        pull.ask_if_due(block, lock, cx);
    }

    pub(super) fn handle_pulled(&mut self, lock: LockId, changes: Arc<EncodedDiff>) {
        if changes.page_count() == 0 {
            return self.end_pull(lock);
        }
        let (block, low_watermark) = (self.block, self.cx.low_watermark);
        let write = PageWrite { block, changes, source: Source::WriteBack, low_watermark };
        self.log(Op::Write(write), Then::Pulled(lock));
    }

    /// The pulled bytes are in their pages.
    pub(super) fn end_pull(&mut self, lock: LockId) {
        let Tags { by_lock, pulls, .. } = &mut self.entry().tags;
        let (Some(pull), Some(tag)) = (pulls.remove(&lock), by_lock.get_mut(&lock)) else { return };
        tag.pages &= !pull.pages;
        if tag.pages.is_empty() {
            by_lock.remove(&lock);
        }
        self.retry();
    }
}
