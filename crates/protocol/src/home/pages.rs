//! A block's home: who caches its pages, the notices they are owed, and its exclusive pages.
//!
//! Why it is safe. A page is served only from confirmed bytes, and whoever is served is listed. A write is
//! acknowledged only when every node listed has had a notice, of it and of every write before it. The list
//! is not replicated: when a shard changes primary, every node takes all its pages as noticed. A page is
//! exclusive only once that is confirmed, and nothing reads or writes it until it has been surrendered.

use super::Then;
use super::chain::Chains;
use super::loans::Folders;
use super::sheaf::{BYGONE, Sheaf};
use crate::engine::Context;
use crate::message::{Message, Op, Owner, PageWrite, Source, ToPageHome, ToPageUser, ToSteward};
use crate::registry::Ask;
use crate::request::Surrender;
use crate::{NodeId, ShardId, WorkerId};
use lockclock_memory::{Block, Changes, Page, PageSet};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[derive(Default)]
struct Listing {
    cachers: SmallVec<[(NodeId, PageSet); 1]>,
    /// The pages that each node has fetched and not yet said that it has done with. A notice does not end
    /// that: a worker keeps its old copy until it synchronises, and may write it.
    users: SmallVec<[(NodeId, PageSet); 1]>,
    /// Pages published once, and twice, since any node last fetched them or had them.
    once: PageSet,
    twice: PageSet,
    /// Pages on their way to being exclusive, asked back, and on their way back.
    reserved: PageSet,
    recalled: PageSet,
    surrendered: PageSet,
    /// Requests that wait for exclusive pages.
    parked: Vec<(NodeId, ToPageHome)>,
    /// The publications that are logged and not yet confirmed, oldest first.
    coming: VecDeque<Coming>,
}

/// A publication whose notices left with it, so that they travel while it is being replicated.
struct Coming {
    /// The pages that other nodes had.
    shared: PageSet,
    /// Fetches of those pages. Were they served now, they would only need another notice.
    fetches: Vec<(NodeId, ToPageHome)>,
}

/// The notices of one write, and the acknowledgement that waits for them.
struct Wave {
    number: u64,
    unheard: Vec<NodeId>,
    acknowledgement: Option<(NodeId, Message)>,
}

#[derive(Default)]
pub(super) struct Pages {
    listings: FxHashMap<Block, Listing>,
    waves: BTreeMap<ShardId, VecDeque<Wave>>,
    last_wave: u64,
    folders: Folders,
}

impl Pages {
    pub fn enter(&mut self, cx: &mut Context) {
        self.listings.retain(|&block, listing| {
            let Listing { mut cachers, mut users, .. } = std::mem::take(listing);
            cachers.retain(|(node, _)| cx.view.has(*node));
            users.retain(|(node, _)| cx.view.has(*node));
            *listing = Listing { cachers, users, ..Listing::default() };
            cx.is_primary(cx.view.shard_of_block(block))
        });
        self.waves.retain(|&shard, waves| {
            waves.retain_mut(|wave| {
                wave.acknowledgement = None;
                wave.unheard.retain(|&node| cx.view.has(node));
                !wave.unheard.is_empty()
            });
            cx.is_primary(shard) && !waves.is_empty()
        });
    }

    pub fn last_wave(&self) -> u64 {
        self.last_wave
    }

    /// Whether every notice through this wave has been acknowledged.
    pub fn has_noticed(&self, number: u64) -> bool {
        self.waves.values().filter_map(VecDeque::front).all(|wave| wave.number > number)
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        block: Block,
        message: ToPageHome,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        match message {
            ToPageHome::Noticed { wave } => {
                self.handle_noticed(cx.view.shard_of_block(block), wave, from, cx)
            }
            ToPageHome::Using(pages) => self.listing(block).handle_using(from, pages),
            ToPageHome::Fetch { need, ahead, .. }
                if let Some(coming) = self.last_coming(block, need | ahead) =>
            {
                coming.fetches.push((from, message))
            }
            _ => self.serve(from, block, message, chains, cx),
        }
    }

    fn last_coming(&mut self, block: Block, pages: PageSet) -> Option<&mut Coming> {
        self.listings.get_mut(&block)?.coming.iter_mut().rfind(|coming| !(coming.shared & pages).is_empty())
    }

    fn serve(
        &mut self,
        from: NodeId,
        block: Block,
        message: ToPageHome,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let shard = cx.view.shard_of_block(block);
        let listing = self.listings.entry(block).or_default();
        let sheaf = chains.store(shard).sheaf(block);
        let away = sheaf.owned() | listing.reserved;
        let (need, ahead) = wants(&message, sheaf);
        if !(need & away).is_empty() {
            listing.parked.push((from, message));
            return listing.recall(block, need, ahead, sheaf, cx);
        }
        let horizon = cx.horizon;
        let write =
            |changes, source| Op::Write(PageWrite { block, changes, source, lenders: Vec::new(), horizon });
        let (op, then) = match message {
            ToPageHome::Fetch { have, .. } => {
                let (asked, given) = (need | ahead, (need | ahead) & !away);
                listing.list(from, given);
                let (version, changes) = (sheaf.version(), sheaf.read(block, given, &have));
                let lenders =
                    block.pages(given).filter_map(|page| Some((page, sheaf.lender(page)?))).collect();
                return cx.tell_page_user(
                    from,
                    block,
                    ToPageUser::Fetched { asked, given, version, changes, lenders },
                );
            }
            ToPageHome::Publish(ticket, changes) => {
                let shared = self.begin_wave(block, need, Some(from), cx);
                self.listing(block).coming.push_back(Coming { shared, fetches: Vec::new() });
                self.acknowledge(shard, cx);
                (write(changes, Source::Publication(from)), Then::Published(from, ticket))
            }
            ToPageHome::Fold(changes, wishes) => {
                let lenders = self.folders.decide(&wishes, sheaf, chains.unconfirmed(shard));
                let lent = lenders.iter().filter_map(|&(page, lender)| Some((page, lender?))).collect();
                let write = PageWrite { block, changes, source: Source::Fold, lenders, horizon };
                (Op::Write(write), Then::Send(from, Message::PageUser(block, ToPageUser::Folded(lent))))
            }
            ToPageHome::Claim(ticket, worker, pages) => {
                let writing = |op: &Op| matches!(op, Op::Write(write) if write.block == block);
                let pages = pages & listing.claimable(from, cx) & !sheaf.saved() & !away;
                let pages = if chains.unconfirmed(shard).any(writing) { PageSet::NONE } else { pages };
                listing.reserved |= pages;
                let claimed = Message::PageUser(block, ToPageUser::Claimed(ticket, pages));
                (Op::Own(block, pages, Owner { worker, node: from }), Then::Send(from, claimed))
            }
            ToPageHome::Surrender(ticket, worker, surrender) => {
                let (pages, changes) = compare(&surrender, Owner { worker, node: from }, sheaf);
                listing.surrendered |= pages;
                (write(Arc::new(changes), Source::Surrender(pages)), Then::Send(from, Message::Done(ticket)))
            }
            ToPageHome::Lost(worker, pages) => {
                let lost = listing.give_up(pages, sheaf);
                return block.pages(lost).take(1).for_each(|page| stop_for_loss(page, worker, cx));
            }
            ToPageHome::Noticed { .. } | ToPageHome::Using(_) => return,
        };
        chains.append(shard, op, Some(then), cx);
    }

    /// A write has been confirmed, and has changed these pages.
    pub fn handle_written(
        &mut self,
        write: &PageWrite,
        changed: PageSet,
        then: Option<Then>,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let (block, shard) = (write.block, cx.view.shard_of_block(write.block));
        let writer = if let Source::Publication(node) = write.source { Some(node) } else { None };
        let shared = self.begin_wave(block, changed, writer, cx);
        let acknowledgement = match then {
            Some(Then::Published(node, ticket)) => {
                let listing = self.listing(block);
                let came = listing.coming.pop_front().expect("it was logged in this epoch");
                let offer = listing.count_publication(changed, shared | came.shared)
                    & !chains.store(shard).sheaf(block).saved();
                let offer = listing.inquire(block, offer, node, cx);
                for (from, fetch) in came.fetches {
                    self.serve(from, block, fetch, chains, cx);
                }
                Some((node, Message::PageUser(block, ToPageUser::Published { ticket, offer })))
            }
            Some(Then::Send(node, message)) => Some((node, message)),
            _ => None,
        };
        let wave = self.waves.entry(shard).or_default().back_mut().expect("it has just begun");
        wave.acknowledgement = acknowledgement;
        if let Source::Surrender(pages) = write.source {
            let listing = self.listing(block);
            listing.recalled &= !pages;
            listing.surrendered &= !pages;
            self.retry(block, chains, cx);
        }
        self.acknowledge(shard, cx);
    }

    fn listing(&mut self, block: Block) -> &mut Listing {
        self.listings.entry(block).or_default()
    }

    /// Sends notices to every cacher of these pages but their writer, and gives the pages that those had.
    fn begin_wave(
        &mut self,
        block: Block,
        pages: PageSet,
        writer: Option<NodeId>,
        cx: &mut Context,
    ) -> PageSet {
        self.last_wave += 1;
        let number = self.last_wave;
        let (unheard, shared) = self.listing(block).send_notices(block, pages, writer, number, cx);
        let waves = self.waves.entry(cx.view.shard_of_block(block)).or_default();
        waves.push_back(Wave { number, unheard, acknowledgement: None });
        shared
    }

    /// It is confirmed that these pages are exclusive.
    pub fn handle_owned(&mut self, block: Block, pages: PageSet, chains: &mut Chains, cx: &mut Context) {
        let listing = self.listings.entry(block).or_default();
        listing.reserved &= !pages;
        listing.cachers.iter_mut().for_each(|(_, cached)| *cached &= !pages);
        self.retry(block, chains, cx);
    }

    fn retry(&mut self, block: Block, chains: &mut Chains, cx: &mut Context) {
        for (from, message) in std::mem::take(&mut self.listings.entry(block).or_default().parked) {
            self.handle(from, block, message, chains, cx);
        }
    }

    fn handle_noticed(&mut self, shard: ShardId, number: u64, from: NodeId, cx: &mut Context) {
        let Some(waves) = self.waves.get_mut(&shard) else { return };
        if let Ok(index) = waves.binary_search_by_key(&number, |wave| wave.number) {
            waves[index].unheard.retain(|&node| node != from);
            self.acknowledge(shard, cx);
        }
    }

    fn acknowledge(&mut self, shard: ShardId, cx: &mut Context) {
        let Some(waves) = self.waves.get_mut(&shard) else { return };
        while let Some(wave) = waves.pop_front_if(|wave| wave.unheard.is_empty()) {
            if let Some((node, message)) = wave.acknowledgement {
                cx.send(node, message);
            }
        }
    }
}

impl Listing {
    fn list(&mut self, node: NodeId, pages: PageSet) {
        self.once &= !pages;
        self.twice &= !pages;
        for list in [&mut self.cachers, &mut self.users] {
            match list.iter_mut().find(|(listed, _)| *listed == node) {
                Some((_, had)) => *had |= pages,
                None => list.push((node, pages)),
            }
        }
    }

    fn handle_using(&mut self, node: NodeId, pages: PageSet) {
        self.users.retain(|(user, _)| *user != node);
        self.users.extend((!pages.is_empty()).then_some((node, pages)));
    }

    /// The nodes besides `node` that may yet write some pages. That matters only if those could be lost.
    fn other_users(&self, node: NodeId, cx: &Context) -> impl Iterator<Item = (NodeId, PageSet)> + use<'_> {
        let matters = cx.outlives_workers();
        self.users.iter().copied().filter(move |&(user, _)| matters && user != node)
    }

    /// Gives those of these pages that only `node` uses, and asks the users of the rest whether they still do.
    fn inquire(&self, block: Block, pages: PageSet, node: NodeId, cx: &mut Context) -> PageSet {
        let mut free = pages;
        for (user, used) in self.other_users(node, cx).filter(|&(_, used)| !(used & pages).is_empty()) {
            cx.tell_page_user(user, block, ToPageUser::Inquiry);
            free &= !used;
        }
        free
    }

    /// Tells every cacher but the writer, and gives those told and the pages that they had.
    fn send_notices(
        &mut self,
        block: Block,
        changed: PageSet,
        writer: Option<NodeId>,
        wave: u64,
        cx: &mut Context,
    ) -> (Vec<NodeId>, PageSet) {
        let (mut told, mut shared) = (Vec::new(), PageSet::NONE);
        self.cachers.retain(|(node, cached)| {
            let pages = *cached & changed;
            if !pages.is_empty() && Some(*node) != writer {
                cx.tell_page_user(*node, block, ToPageUser::Notice { wave, pages });
                told.push(*node);
                shared |= pages;
                *cached &= !pages;
            }
            !cached.is_empty()
        });
        (told, shared)
    }

    /// Gives the pages that have now been published twice running with no other node using them.
    fn count_publication(&mut self, changed: PageSet, shared: PageSet) -> PageSet {
        self.twice = (self.twice | (self.once & changed)) & !shared;
        self.once = (self.once | changed) & !shared;
        self.twice & changed
    }

    /// The pages that `node` alone has, and has up to date.
    fn claimable(&self, node: NodeId, cx: &Context) -> PageSet {
        let cached = |mine: bool| {
            let cachers = self.cachers.iter().filter(|(cacher, _)| (*cacher == node) == mine);
            cachers.fold(PageSet::NONE, |all, &(_, pages)| all | pages)
        };
        let used = self.other_users(node, cx).fold(cached(false), |all, (_, pages)| all | pages);
        self.twice & cached(true) & !used
    }

    /// Recalled pages will not come. Gives those that are needed: the rest were only read ahead, and harm nobody
    /// until they are recalled again.
    fn give_up(&mut self, pages: PageSet, sheaf: &Sheaf) -> PageSet {
        let lost = pages & self.recalled & !self.surrendered;
        let needed =
            self.parked.iter().fold(PageSet::NONE, |all, (_, message)| all | wants(message, sheaf).0);
        self.recalled &= !lost | needed;
        lost & needed
    }

    /// Asks for the needed pages back, and for what their owners have of those read ahead.
    fn recall(&mut self, block: Block, need: PageSet, ahead: PageSet, sheaf: &Sheaf, cx: &mut Context) {
        for page in block.pages(need) {
            let Some(owner) = sheaf.owner(page) else { continue };
            let wanted = (need | ahead) & !self.recalled & !self.surrendered;
            if !wanted.contains(page) {
                continue;
            }
            if owner.node == BYGONE {
                return stop_for_bygone(page, owner.worker, cx);
            }
            if !cx.view.has(owner.node) {
                return stop_for_loss(page, owner.worker, cx);
            }
            let pages = block.pages(wanted).filter(|&page| sheaf.owner(page) == Some(owner)).collect();
            self.recalled |= pages;
            cx.tell_page_user(owner.node, block, ToPageUser::Recall(owner.worker, pages));
        }
    }
}

/// The pages that a request cannot do without, and those that it reads ahead.
fn wants(message: &ToPageHome, sheaf: &Sheaf) -> (PageSet, PageSet) {
    match message {
        ToPageHome::Fetch { need, ahead, .. } => (*need, *ahead),
        // A page that was lost before the job was resumed stays lost, and stops only those who touch it.
        ToPageHome::Fold(changes, _) if !sheaf.owned().is_empty() => {
            (changes.pages().collect::<PageSet>() & !sheaf.bygone(), PageSet::NONE)
        }
        ToPageHome::Publish(_, changes) | ToPageHome::Fold(changes, _) => {
            (changes.pages().collect(), PageSet::NONE)
        }
        _ => Default::default(),
    }
}

/// The surrendered pages that are still that owner's, and what it wrote on them.
fn compare(surrender: &Surrender, owner: Owner, sheaf: &Sheaf) -> (PageSet, Changes) {
    let owned = |page: &Page| sheaf.owner(*page) == Some(owner);
    let contents = surrender.contents.iter().filter(|(page, _)| owned(page));
    let diffs =
        contents.filter_map(|(page, bytes)| Some((*page, sheaf.diff(*page, bytes.first_chunk()?, owner))));
    (surrender.block.pages(surrender.pages).filter(owned).collect(), diffs.collect())
}

fn stop_for_bygone(page: Page, worker: WorkerId, cx: &mut Context) {
    let reason = format!(
        "data was lost: the page at {:#x} was used, but {} of an earlier job kept its only copy; a page that one \
         worker rewrites barrier after barrier is not saved, so take such memory from lockclock_scratch",
        page.start().0,
        cx.job.name_of(worker),
    );
    cx.tell_steward(ToSteward::Asks(vec![Ask::Stop(reason)]));
}

fn stop_for_loss(page: Page, worker: WorkerId, cx: &mut Context) {
    let reason = format!(
        "data was lost: the page at {:#x} was used, but {} kept its only copy and has died; a page that one \
         worker rewrites barrier after barrier stays with that worker, so use fresh memory after its death",
        page.start().0,
        cx.job.name_of(worker),
    );
    cx.tell_steward(ToSteward::Asks(vec![Ask::Stop(reason)]));
}
