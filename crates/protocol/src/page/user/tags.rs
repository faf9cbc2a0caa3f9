//! Tags at a node: POSIX's ordering between locks, without writing one back before the next is taken.
//!
//! A *tag* says that a lock may have bytes for a page which the page's [home](crate::page::home) lacks. A node asks for one
//! with its first release of that lock on that page, and need tell nobody of later ones until the home takes that *licence* back.
//! Every node that caches the page is told of the tag. There it is *fresh* while the lock's token is at that node, and
//! from the token's departure, or the tag's first notice, until the next synchronisation arrives. Otherwise it is *stale*,
//! and the page is not ready until the tag has been *pulled*.
//!
//! Why it is safe. Let a write under a lock happen before an access at another node. The chain between them leaves the
//! writer's node through the gate, and so after every cacher has heard of the tag. Its last link is a synchronisation that
//! arrives at the reader's node. After that, the tag is fresh there only if the token has come, which brought the write.
//! A node that was no cacher is told of the tag with the page, and takes it as stale unless it has the token.
//!
//! A synchronisation counts only if it can have followed the write. Lamport time never falls along such a chain, so a token whose
//! last release is earlier than a tag, or than the departure of that tag's token, leaves the tag fresh. A pipe or a file
//! carries no time, so a node that has heard by such a way, or from such a node, takes every synchronisation to follow everything.

use super::PageUser;
use super::in_flight::Sent;
use super::state::State::{Absent, Cached};
use crate::LockId;
use crate::context::Context;
use crate::wire::{Fetched, Pull, Tagged};
use lockclock_memory::{BLOCK_PAGES, Block, Changes, Page, PageMap, PageSet, Stamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// One lock's tag in one block.
#[derive(Clone, Copy, Default, PartialEq)]
struct Tag {
    /// The pages that the node has been told of, and those of them on which it may lack bytes that it must show.
    pages: PageSet,
    stale: PageSet,
    /// The pages on which its releases need not be told of.
    licensed: PageSet,
}

/// A block's tags.
#[derive(Default, getset::CopyGetters)]
pub(super) struct Tags {
    by_lock: BTreeMap<LockId, Tag>,
    /// The pages that have stale tags, and how many each has. Empty until there is one.
    #[getset(get_copy = "pub")]
    stale: PageSet,
    stale_counts: Vec<u32>,
    /// The pages on which a new tag would probably be pulled before its lock came here again.
    contested: PageSet,
}

/// The blocks in which each lock has a tag.
#[derive(Default)]
pub(super) struct TaggedBlocks(FxHashMap<LockId, SmallVec<[Block; 2]>>);

impl Tag {
    /// Of the pages that have been `given`, it is now on these. Where it was fresh, it still is.
    fn replace(&mut self, given: PageSet, pages: PageSet, is_fresh: bool) {
        let stale = if is_fresh { PageSet::NONE } else { pages & given & (self.stale | !self.pages) };
        self.pages = (self.pages & !given) | (pages & given);
        self.stale = (self.stale & !given) | stale;
    }
}

impl Tags {
    /// The bytes that they take, here and in the list of their blocks.
    pub fn cost(&self) -> usize {
        2 * self.by_lock.len() * size_of::<(LockId, Tag, Block)>() + size_of_val(&self.stale_counts[..])
    }

    /// The contested pages, or all if a quarter are known to be. A node learns that of a page only by fetching it.
    pub fn probably_contested(&self) -> PageSet {
        if self.contested.len() >= BLOCK_PAGES as usize / 4 { PageSet::ALL } else { self.contested }
    }

    fn of(&self, lock: LockId) -> Tag {
        self.by_lock.get(&lock).copied().unwrap_or_default()
    }

    /// The locks that have tags on any of these pages.
    fn on(&self, pages: PageSet) -> impl Iterator<Item = LockId> {
        self.by_lock.iter().filter(move |(_, tag)| !(tag.pages & pages).is_empty()).map(|(&lock, _)| lock)
    }

    fn count_stale(&mut self, block: Block, before: PageSet, after: PageSet) {
        for page in block.pages((before & !after) | (after & !before)) {
            self.stale_counts.resize(BLOCK_PAGES as usize, 0);
            let count = &mut self.stale_counts[(page.0 % BLOCK_PAGES) as usize];
            *count = if after.contains(page) { *count + 1 } else { *count - 1 };
            self.stale =
                if *count > 0 { self.stale | PageSet::of(page) } else { self.stale & !PageSet::of(page) };
        }
    }
}

impl TaggedBlocks {
    fn of(&self, lock: LockId) -> SmallVec<[Block; 2]> {
        self.0.get(&lock).cloned().unwrap_or_default()
    }

    fn remove(&mut self, lock: LockId, block: Block) {
        let blocks = self.0.entry(lock).or_default();
        blocks.retain(|other| *other != block);
        if blocks.is_empty() {
            self.0.remove(&lock);
        }
    }

    /// The node is forgetting a block, with these tags.
    pub fn forget(&mut self, block: Block, tags: &Tags) {
        tags.by_lock.keys().for_each(|&lock| self.remove(lock, block));
    }
}

impl PageUser {
    /// The one way by which a tag changes. Workers give up the pages that it makes stale when they next synchronise.
    fn change_tag(&mut self, block: Block, lock: LockId, change: impl FnOnce(&mut Tag)) {
        let cached = self.blocks.entry(block).or_default();
        let before = cached.tags.of(lock);
        let mut tag = before;
        change(&mut tag);
        if tag == before {
            return;
        }
        cached.tags.count_stale(block, before.stale, tag.stale);
        if tag == Tag::default() {
            cached.tags.by_lock.remove(&lock);
            self.tagged_blocks.remove(lock, block);
        } else if cached.tags.by_lock.insert(lock, tag).is_none() {
            self.tagged_blocks.0.entry(lock).or_default().push(block);
        }
        self.accounts.outdate(block, cached, tag.stale & !before.stale);
    }

    /// Asks for the tags that a release needs, and for which this node has no licence. If it is the `last` before its token
    /// leaves, a tag on a contested page would serve no other release, so the bytes are *written through* instead.
    pub fn tag(&mut self, lock: LockId, changes: &Changes, is_last: bool, cx: &mut Context) {
        let is_licensed = |page: Page| {
            self.blocks.get(&page.block()).is_some_and(|it| it.tags.of(lock).licensed.contains(page))
        };
        let unlicensed: PageMap = changes.pages().filter(|&page| !is_licensed(page)).collect();
        // Published bytes cannot be lost with their section.
        let may_write_through = is_last && !cx.job.outlives_workers();
        for (block, pages) in unlicensed.blocks() {
            let through =
                if may_write_through { pages & self.block(block).tags.contested } else { PageSet::NONE };
            self.write_through(block, through, changes, cx);
            let pages = pages & !through;
            if !pages.is_empty() {
                self.change_tag(block, lock, |tag| tag.licensed |= pages);
                let id = self.send(block, Sent::Tag(Tagged { lock, pages, since: cx.next_stamp() }), cx);
                cx.gate.begin_tag(id);
                cx.counters.tags += 1;
            }
        }
    }

    fn write_through(&mut self, block: Block, pages: PageSet, changes: &Changes, cx: &mut Context) {
        let living = |page| Some((page, cx.dead_bytes.living(page, changes.get(page)?)?.into_owned()));
        let bytes: Changes = block.pages(pages).filter_map(living).collect();
        if let Some(oldest) = bytes.iter().filter_map(|(_, diff)| diff.oldest()).min() {
            cx.counters.written_back_bytes += bytes.len() as u64;
            let sent = Sent::Publish { diff: Arc::new((&bytes).into()), oldest, is_for_tag: true };
            let id = self.send(block, sent, cx);
            planted::bug!(TokenOvertakesWriteThrough => return);
            cx.gate.begin_tag(id);
        }
    }

    /// Gives up this node's licences for a lock, and gives their blocks.
    pub fn retire_tags(&mut self, lock: LockId) -> SmallVec<[Block; 2]> {
        let mut blocks = self.tagged_blocks.of(lock);
        blocks.retain(|block| !self.blocks[block].tags.of(lock).licensed.is_empty());
        blocks.iter().for_each(|&block| self.end_licence(block, lock, PageSet::ALL));
        blocks
    }

    /// A tag has just been made. No write under it has passed a gate yet.
    pub(super) fn handle_new_tag(
        &mut self,
        block: Block,
        Tagged { lock, pages, since }: Tagged,
        cx: &mut Context,
    ) {
        if self.blocks.contains_key(&block) {
            self.change_tag(block, lock, |tag| tag.pages |= pages);
            planted::bug!(NewTagStaysFresh => return);
            cx.gate.note_fresh_tag(lock, since);
        }
    }

    /// Takes in all the tags of the pages that have just been `given`.
    pub(super) fn replace_tags(&mut self, block: Block, given: PageSet, fetched: &Fetched, cx: &mut Context) {
        let contested = &mut self.block(block).tags.contested;
        *contested = (*contested & !given) | fetched.contested;
        let mut ended = BTreeSet::from_iter(self.block(block).tags.on(given));
        for &Tagged { lock, pages, since } in &fetched.tags {
            ended.remove(&lock);
            let is_fresh = cx.gate.has_token(lock) || since > cx.gate.horizon();
            planted::bug!(FetchedTagIgnored => let is_fresh = true);
            if is_fresh {
                cx.gate.note_fresh_tag(lock, since);
            }
            self.change_tag(block, lock, |tag| tag.replace(given, pages, is_fresh));
        }
        for lock in ended {
            self.change_tag(block, lock, |tag| tag.replace(given, PageSet::NONE, true));
        }
    }

    /// The home is pulling a tag. The node goes on heeding it until it has fetched the pages again.
    pub fn end_licence(&mut self, block: Block, lock: LockId, pages: PageSet) {
        planted::bug!(LicenceOutlivesItsTag => return);
        if self.blocks.contains_key(&block) {
            self.change_tag(block, lock, |tag| tag.licensed &= !pages);
        }
    }

    /// A token has come, so the node has all of its lock's bytes, or gaps for them.
    pub fn freshen_tags(&mut self, lock: LockId, cx: &mut Context) {
        cx.gate.note_arrival(lock);
        for block in self.tagged_blocks.of(lock) {
            self.change_tag(block, lock, |tag| tag.stale = PageSet::NONE);
        }
    }

    /// A synchronisation has arrived, which follows no release later than `time`.
    pub fn expire_tags(&mut self, time: Stamp, cx: &mut Context) {
        for lock in cx.gate.synchronise(time) {
            for block in self.tagged_blocks.of(lock) {
                self.change_tag(block, lock, |tag| tag.stale = tag.pages);
            }
        }
    }

    /// Gives what a fetch must pull to make these pages ready, and takes the pages that need it as absent.
    pub(super) fn begin_pull(&mut self, block: Block, wanted: PageSet, cx: &Context) -> Option<Box<Pull>> {
        let cached = self.block(block);
        let pages = wanted & cached.tags.stale;
        cached.states.change(pages, Cached, Absent);
        let pages = pages & cached.states[Absent];
        let spared = || cached.tags.on(pages).filter(|&lock| cx.gate.has_token(lock)).collect();
        (!pages.is_empty()).then(|| Box::new(Pull { pages, spared: spared() }))
    }

    /// A new epoch ends all tags. Homes serve no page until every lock has been written back.
    pub(super) fn end_tags(&mut self, block: Block) {
        let tags = std::mem::take(&mut self.block(block).tags);
        self.tagged_blocks.forget(block, &tags);
        planted::bug!(EpochKeepsTaggedPages => return);
        self.invalidate(
            block,
            tags.by_lock.values().fold(PageSet::NONE, |all, it| all | it.pages | it.licensed),
        );
    }
}
