//! Publications: finding what workers have written in the image, and passing it on.
//!
//! The node looks only at the pages that those workers may write and that are *tracked*: homed, or lent to another
//! node. So the cost follows a machine's surface, and what nobody else reads is never sent.
//!
//! Of those it skips the blocks that the worker has kept closed since its last publication. The worker closes those
//! that were costly to compare, so a halo is compared once for each rewrite, however many barriers lie between.

use super::PageUser;
use super::in_flight::Sent;
use super::state::State::Owned;
use crate::WorkerId;
use crate::context::Context;
use crate::types::job::Mode;
use crate::wire::RequestId;
use crate::wire::request::{Release, Within};
use lockclock_memory::{Block, Changes, Image, Page, PageSet, Stamp};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A homed page's twin must be put together first, so comparing it takes as long as so many lent pages.
const HOMED_COST: usize = 4;

/// What a worker publishes for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    /// To arrive at a barrier.
    Barrier,
    /// To start a thread, which will probably take over what the worker has written.
    Spawn,
    Other,
}

/// Who publishes, and what for.
pub(crate) struct Publisher {
    pub worker: WorkerId,
    /// The workers whose writes it must find.
    pub team: Vec<WorkerId>,
    pub occasion: Occasion,
}

/// A publication that is under way.
pub(super) struct Publication(Publisher, Stage);

enum Stage {
    /// These blocks are left.
    Comparing(BTreeSet<Block>),
    AwaitingAcknowledgements(RequestId),
}

impl PageUser {
    /// Begins a publication, which must find the writes of every worker of its team.
    pub fn begin_publication(&mut self, publisher: Publisher, within: &Within, cx: &Context) {
        self.begin_era();
        let mut blocks = BTreeSet::from_iter(self.unpublished.blocks().chain(self.loose.keys().copied()));
        for &member in &publisher.team {
            blocks.extend(self.accounts.of(member).watched.iter().filter(|&&block| within.contains(block)));
        }
        self.forget_filled(&publisher.team, cx);
        self.age_skipped(&publisher, &blocks, cx);
        let account = self.accounts.of(publisher.worker);
        if publisher.occasion == Occasion::Spawn {
            blocks.extend(&account.writing);
            self.cache.note_spawn();
        }
        if let Some(Publication(_, Stage::Comparing(earlier))) = account.publication.take() {
            blocks.extend(earlier);
        }
        account.publication = Some(Publication(publisher, Stage::Comparing(blocks)));
    }

    /// Begins to publish the unlocked writes that a mutex is to pass on. The worker goes on meanwhile, and only its
    /// release waits. If none of their pages is tracked and nothing is on its way, that is over at once.
    pub fn pass_on(&mut self, worker: WorkerId, within: &Within, cx: &mut Context) {
        if *within != Within::NOWHERE {
            let publisher = Publisher { worker, team: vec![worker], occasion: Occasion::Other };
            self.begin_publication(publisher, within, cx);
            self.advance_publication(worker, cx);
        }
    }

    /// Takes a worker's publication as far as it can go, and tells whether it is complete. If not, the worker becomes
    /// one of the [watchers](super::InFlight::take_watchers).
    pub fn advance_publication(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        let Some(mut publication) = self.accounts.of(worker).publication.take() else { return true };
        let mut next = Block(0);
        loop {
            let Publication(publisher, stage) = &mut publication;
            match stage {
                _ if cx.races.are_fatal() => break,
                Stage::Comparing(blocks) if self.in_flight.pages() < cx.job.limits.publishing_pages => {
                    // To wait for each block in turn would let others' claims unsettle the next meanwhile.
                    let is_settled =
                        |block: &&Block| self.blocks.get(block).is_none_or(|it| !it.is_unsettled());
                    match blocks.range(next..).find(is_settled) {
                        Some(&block) => {
                            blocks.remove(&block);
                            self.publish_block(publisher, block, cx);
                            next = block;
                        }
                        None if blocks.is_empty() => {
                            *stage = Stage::AwaitingAcknowledgements(self.in_flight.last())
                        }
                        None if next > Block(0) => next = Block(0),
                        None => break,
                    }
                }
                Stage::AwaitingAcknowledgements(last) if self.in_flight.are_done(*last) => return true,
                // The barrier itself waits for the borrowers. On a mesh, their bytes and the signals then travel together.
                Stage::AwaitingAcknowledgements(last)
                    if publisher.occasion == Occasion::Barrier
                        && self.in_flight.are_done_but_for_updates(*last) =>
                {
                    return true;
                }
                _ => break,
            }
        }
        self.accounts.of(worker).publication = Some(publication);
        self.in_flight.watch(worker);
        false
    }

    /// A worker that has written so much of others' memory, as `main` does when it clears a field for each shot, would otherwise
    /// subscribe to all of it the second time. Such a run is streamed in any case.
    fn forget_filled(&mut self, team: &[WorkerId], cx: &Context) {
        for &worker in team {
            let account = self.accounts.of(worker);
            if std::mem::take(&mut account.borrowed_to_write) <= cx.job.limits.filled_pages {
                continue;
            }
            for block in &account.writing {
                let Some(cached) = self.blocks.get_mut(block) else { continue };
                let written = cached.find_reader(worker).map_or(PageSet::NONE, |reader| reader.writable);
                cached.subscription.forget(written & !cached.states[Owned] & !cached.subscription.pages());
            }
        }
    }

    /// A block that is not `compared` costs nothing, so the worker keeps its right to write there for longer.
    fn age_skipped(&mut self, publisher: &Publisher, compared: &BTreeSet<Block>, cx: &Context) {
        let account = self.accounts.of(publisher.worker);
        (account.publications, account.lone_loads, account.lone_probes) = (account.publications + 1, 0, 0);
        (account.last_lone, account.guesses) = (None, 0);
        if account.publications.is_multiple_of(cx.job.limits.skips_per_comparison.into()) {
            let skipped: Vec<_> = account.watched.difference(compared).copied().collect();
            skipped.into_iter().for_each(|block| self.close_idle(publisher, block, cx));
        }
    }

    fn publish_block(&mut self, publisher: &Publisher, block: Block, cx: &mut Context) {
        let &Publisher { worker, ref team, .. } = publisher;
        let (loose, publication) = (self.loose.remove(&block), self.accounts.of(worker).publications);
        let cached = self.block(block);
        let members = cached.readers.iter().filter(|reader| team.contains(&reader.worker));
        let pages = members.fold(PageSet::NONE, |all, reader| all | reader.writable | reader.retiring);
        let abandoned = loose.map_or(PageSet::NONE, |loose| loose | !cached.writers());
        let cost = (pages & cached.twins.pages()).len() + HOMED_COST * (pages & cached.imaged).len();
        let reader = cached.readers.iter_mut().find(|reader| reader.worker == worker);
        if reader.is_some_and(|reader| reader.spend(cost, publication, cx.job.limits.costly_pages)) {
            self.accounts.of(worker).costly.push(block);
        }
        self.update_sharers(block, pages | abandoned, cx);
        self.capture(block, pages, cx);
        self.send_unpublished(block, cx);
        self.close_idle(publisher, block, cx);
    }

    pub(super) fn send_unpublished(&mut self, block: Block, cx: &mut Context) {
        if let Some((diff, oldest, seen)) = self.unpublished.take(block) {
            cx.counters.published_bytes += diff.len() as u64;
            self.send(block, Sent::Publish { diff: Arc::new(diff), oldest, seen }, cx);
        }
    }

    pub(super) fn send(&mut self, block: Block, sent: Sent, cx: &mut Context) -> RequestId {
        self.block(block).requests += 1;
        self.in_flight.begin(block, sent, cx)
    }

    /// Takes back the right to write the pages that a worker seems to have done with.
    ///
    /// A tracked page is compared at every publication for as long as it can be written. An owned page is free until
    /// it is lent, when it needs a twin. So it is closed once, at its first publication, in case it was only being filled.
    fn close_idle(&mut self, &Publisher { worker, occasion, .. }: &Publisher, block: Block, cx: &Context) {
        let (cached, account) = (self.blocks.entry(block).or_default(), self.accounts.of(worker));
        let tracked = cached.tracked();
        let patience =
            if cached.imaged.is_empty() { cached.twins.patience() } else { cx.job.limits.idle_publications };
        let Some(reader) = cached.readers.iter_mut().find(|reader| reader.worker == worker) else {
            account.watched.remove(&block);
            return;
        };
        let mut closing =
            if occasion == Occasion::Spawn { PageSet::ALL } else { !tracked & !reader.long_writable };
        reader.long_writable |= reader.writable;
        reader.publications += 1;
        if reader.publications >= patience {
            let idle = tracked & reader.writable & !std::mem::take(&mut reader.changed);
            cached.twins.note_idle(idle);
            closing |= idle;
            reader.publications = 0;
        }
        closing &= reader.writable;
        account.closing.extend((!closing.is_empty()).then_some((block, closing)));
        if ((reader.writable | reader.retiring) & tracked).is_empty() {
            account.watched.remove(&block);
        }
    }

    /// A worker is about to take a lock, and may have `written` these pages. Stamps its writes, so that they lose to
    /// all that follows its section. False if they must be published first: they are too many to keep, they lie on another
    /// node's page and cannot be stamped, or a stamp would spoil a claim that is on its way.
    pub fn stamp_writes(&mut self, written: &[(Block, PageSet)], cx: &mut Context) -> bool {
        let mut homed = 0;
        for (block, pages) in written {
            let Some(cached) = self.blocks.get(block) else { continue };
            let foreign = cached.twins.pages() & !cached.states[Owned];
            planted::bug!(SharersWritesStampedLate => let foreign = PageSet::NONE);
            homed += (*pages & cached.imaged).len();
            if !(*pages & (foreign | cached.claims.pages())).is_empty()
                || homed > cx.job.limits.publishing_pages
            {
                return false;
            }
        }
        written.iter().for_each(|&(block, pages)| _ = self.capture(block, pages, cx));
        true
    }

    /// Takes out of a release the bytes of pages that no other node has ever had, such as those of `main`'s frames, and
    /// stores them in the image, so that the pages stay owned. No other lock's release may repeat them later.
    ///
    /// Whoever wants such a page must ask this node. Only `main`'s node does this, since no job outlives that one.
    pub fn keep_private_writes(&mut self, changes: &mut Changes, cx: &mut Context) {
        let has_main = || cx.job.first_workers().all(|(_, node)| node == cx.me);
        if cx.job.mode != Mode::Threads || cx.job.outlives_workers() || !has_main() {
            return;
        }
        let is_private = |page: &Page| {
            self.blocks.get(&page.block()).is_some_and(|it| it.ownership.private.contains(*page))
        };
        for page in Vec::from_iter(changes.pages().filter(is_private)) {
            let diff = changes.remove(page).expect("the page was listed");
            cx.time = cx.time.max(diff.latest());
            planted::bug!(DeadBytesKeptPrivately => cx.image.store(page, &diff));
            if let Some(living) = cx.dead_bytes.living(page, &diff) {
                cx.image.store(page, &living);
            }
        }
    }

    /// Has the next publication send these bytes of a release to their pages, with the stamps that they have.
    pub fn count_as_unlocked(&mut self, changes: Changes) {
        changes.into_iter().for_each(|(page, diff)| self.unpublished.add(page, diff, None));
    }

    /// Adds to a release the unpublished bytes of the pages that its section could have stored to, and gives the last
    /// request that must be acknowledged before the release is made.
    ///
    /// A twin cannot see a store of the value that was already there. If a worker here put that value there, unlocked,
    /// nobody else has it. And a saved write needs the bytes around it to be as safe as itself.
    pub fn prepare_release(&mut self, release: &mut Release, cx: &mut Context) -> RequestId {
        let Release { lock, changes, opened, .. } = release;
        opened.iter().for_each(|&page| self.unpublished.carry(page, *lock, changes));
        self.pin(opened, changes, cx);
        let mut must_wait = false;
        for &mut page in opened {
            let (block, pages) = (page.block(), PageSet::of(page));
            if changes.get(page).is_some() {
                self.make_homed(block, pages, cx);
            }
            self.update_sharers(block, pages & self.owned(block), cx);
            must_wait |= self.block(block).requests > 0;
        }
        if must_wait { self.in_flight.last() } else { RequestId::default() }
    }

    /// The earliest stamp among the unlocked writes that are not yet at their homes.
    pub fn oldest(&self) -> Option<Stamp> {
        self.unpublished.oldest().into_iter().chain(self.in_flight.oldest()).min()
    }
}
