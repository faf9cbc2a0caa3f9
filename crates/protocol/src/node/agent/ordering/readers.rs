//! Who may read a page, and so must be told when it changes.
//!
//! A worker publishes its ordered stores under a [hold](super::holds). A node that is told of one is also asked to *reserve* the pages around
//! it which the publisher's node [keeps](super::writers), and does so for those that none of its workers may read. It is not told of them again.
//! If all have reserved a page and no neighbour may read it, its writer has it *alone*, and needs no private copy.
//!
//! Why it is safe. A worker that gains a reserved page stands still until its node has *cancelled* that, and then gives up its stale pages. The
//! cancellation is answered only when the publications that were kept from it are complete, and whoever had the page alone has shown its stores
//! and ceded. Neighbours wait for the same. A worker that is in a join counts as reading nothing, and gains all its pages when that ends.
//! So it is with the one page for which a worker waits.
//!
//! A reservation lapses when its page is returned to the arbiter. So the node that is granted the page need not cancel its own. None of these
//! messages belongs to an epoch, and nobody waits for a node that has left the view.
//!
//! The hold of a worker that dies ends when its death is announced. By then what it had saved or begun to publish is in its pages.

use super::arrears::Arrears;
use super::holds::{Cause, Holds};
use crate::context::{Context, Event};
use crate::wire::request::{Done, Reply};
use crate::wire::{Interruption, Mail, Message, Peer, Reservation};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, Page, PageMap, PageSet};
use std::collections::{BTreeMap, BTreeSet};

/// A page whose reservation has been cancelled is not reserved again for up to so many requests.
const REQUESTS_PER_PARDON: u64 = 1024;
/// A publication of so many pages has their readers give them up, since most were only granted in case they would be needed. That is
/// done once for each page, until a reader has met so many such publications.
const DOUBTING_PAGES: usize = 16;
const PUBLICATIONS_PER_DOUBT: u32 = 256;

#[derive(Default)]
struct Reader {
    pages: PageMap,
    doubted: PageMap,
    publications: u32,
    is_joining: bool,
    /// The page that it is waiting to have exclusively.
    wished: Option<Page>,
}

impl Reader {
    /// The pages of a block that it can read before its next answer.
    fn reads(&self, block: Block) -> PageSet {
        let wished = self.wished.filter(|page| page.block() == block).map_or(PageSet::NONE, PageSet::of);
        if self.is_joining { PageSet::NONE } else { self.pages.of(block) & !wished }
    }
}

/// The interrupt that one of this node's workers has sent.
#[derive(Default)]
struct Sent {
    told: Vec<NodeId>,
    /// The pages that those have been asked to reserve, and that the node has kept ever since.
    asked: PageMap,
}

struct Cancellation {
    node: NodeId,
    number: u64,
    pages: PageMap,
    /// The holds that must end first.
    causes: BTreeSet<Cause>,
    has_told_settled: bool,
}

#[derive(Default)]
pub(super) struct Readers {
    readers: BTreeMap<WorkerId, Reader>,
    holds: Holds,
    pub arrears: Arrears,
    sent: BTreeMap<WorkerId, Sent>,
    /// For each sender, the nodes that have yet to interrupt their workers.
    awaited: BTreeMap<WorkerId, BTreeSet<NodeId>>,
    /// What each other node has reserved for this one.
    reserved_by: BTreeMap<NodeId, PageMap>,
    /// Their cancellations that have yet to be answered.
    cancellations: Vec<Cancellation>,
    /// What this node has reserved for each other, and what it has lately cancelled.
    reserved_for: BTreeMap<NodeId, PageMap>,
    cancelled: PageMap,
    /// The pages of its cancellations that the other node may have [arrears](super::arrears) on.
    unsettled: BTreeMap<(NodeId, u64), PageMap>,
    requests_heard: u64,
    cancellations_sent: u64,
    /// The workers that have been told that others stand still for the pages which they have alone.
    reminded: BTreeSet<WorkerId>,
}

impl Readers {
    /// Whether there is no hold, no cancellation to answer and no write-back to see to.
    pub fn is_idle(&self) -> bool {
        self.holds.is_empty() && self.cancellations.is_empty() && self.arrears.is_idle()
    }

    pub fn add(&mut self, worker: WorkerId, cx: &mut Context) {
        self.readers.insert(worker, Reader::default());
        self.gain(worker, &PageMap::default(), cx);
    }

    pub fn forget(&mut self, worker: WorkerId, cx: &mut Context) {
        self.readers.remove(&worker);
        self.awaited.remove(&worker);
        self.sent.remove(&worker);
        self.cede(worker, cx);
    }

    pub fn note_join(&mut self, worker: WorkerId) {
        self.readers.entry(worker).and_modify(|reader| reader.is_joining = true);
    }

    pub fn note_wish(&mut self, worker: WorkerId, page: Page) {
        self.readers.entry(worker).and_modify(|reader| reader.wished = Some(page));
    }

    /// To be told of each answer, before its worker is.
    pub fn note_answer(&mut self, worker: WorkerId, done: &Done, cx: &mut Context) {
        let Some(reader) = self.readers.get_mut(&worker) else { return };
        let mut gained = PageMap::default();
        gained.add(done.granted.iter().map(|grant| (grant.block, grant.pages)));
        reader.pages.remove(done.stale.iter().copied());
        reader.pages.add(gained.blocks());
        if let Some(page) = reader.wished.take().filter(|&page| reader.pages.contains(page)) {
            gained.add_run(page..page.next());
        }
        if std::mem::take(&mut reader.is_joining) {
            gained = reader.pages.clone();
        }
        if !gained.is_empty() {
            self.gain(worker, &gained, cx);
        }
    }

    fn gain(&mut self, worker: WorkerId, gained: &PageMap, cx: &mut Context) {
        for (&node, reserved) in &mut self.reserved_for {
            let mut pages = PageMap::default();
            pages.add(gained.blocks().map(|(block, pages)| (block, pages & reserved.of(block))));
            if !pages.is_empty() {
                reserved.remove(pages.blocks());
                self.cancelled.add(pages.blocks());
                self.cancellations_sent += 1;
                self.holds.add(Cause::Cancelling(node, self.cancellations_sent), Some(&pages));
                self.unsettled.insert((node, self.cancellations_sent), pages.clone());
                cx.send(node, Message::Reservation(Reservation::Cancel(self.cancellations_sent, pages)));
            }
        }
        Vec::from_iter(self.holds.on(gained)).into_iter().for_each(|it| self.holds.hold(it, worker, cx));
    }

    /// Gives the pages that each reader is to give up, so that their writer may have them alone unless they are asked for again.
    pub fn doubt(&mut self, writer: WorkerId, pages: &PageMap) -> Vec<(WorkerId, PageMap)> {
        let is_large = pages.len() >= DOUBTING_PAGES;
        let readers =
            self.readers.iter_mut().filter(|(id, it)| is_large && **id != writer && it.pages.meets(pages));
        let doubt = |(&worker, reader): (&WorkerId, &mut Reader)| {
            reader.publications = (reader.publications + 1) % PUBLICATIONS_PER_DOUBT;
            if reader.publications == 0 {
                reader.doubted = PageMap::default();
            }
            let mut doubted = PageMap::default();
            doubted
                .add(pages.blocks().map(|(at, it)| (at, it & reader.pages.of(at) & !reader.doubted.of(at))));
            reader.doubted.add(doubted.blocks());
            (worker, doubted)
        };
        readers.map(doubt).collect()
    }

    pub fn readable(&self, worker: WorkerId, block: Block) -> PageSet {
        self.readers.get(&worker).map_or(PageSet::NONE, |reader| reader.pages.of(block))
    }

    /// The pages of a block that this node's workers may read, but for one of them.
    fn read_here(&self, block: Block, but: Option<WorkerId>) -> PageSet {
        let others = self.readers.iter().filter(|&(&worker, _)| Some(worker) != but);
        others.fold(PageSet::NONE, |all, (_, reader)| all | reader.reads(block))
    }

    fn reserved(&self, node: NodeId, block: Block) -> PageSet {
        self.reserved_by.get(&node).map_or(PageSet::NONE, |pages| pages.of(block))
    }

    /// The pages of a block that no other worker of the job can read without this node's knowledge.
    pub fn unread(&self, worker: WorkerId, block: Block, cx: &Context) -> PageSet {
        let others = cx.view.nodes().filter(|&node| node != cx.me);
        others.fold(!self.read_here(block, Some(worker)), |all, node| all & self.reserved(node, block))
    }

    /// Lets a worker have such pages alone, until it cedes.
    pub fn leave_alone(&mut self, worker: WorkerId, pages: &PageMap, cx: &mut Context) {
        if !pages.is_empty() {
            self.holds.add(Cause::Alone(worker), Some(pages));
            self.warn_waiters(pages, Some(worker), cx);
        }
    }

    /// Interrupts those who have some of these pages, and count as not reading them while they wait. A signal's handler then has their wait
    /// answered before it runs.
    fn warn_waiters(&self, pages: &PageMap, but: Option<WorkerId>, cx: &mut Context) {
        let waiters =
            self.readers.iter().filter(|&(&worker, it)| Some(worker) != but && it.pages.meets(pages));
        waiters.for_each(|(&worker, _)| self.holds.interrupt(worker, cx));
    }

    pub fn cede(&mut self, worker: WorkerId, cx: &mut Context) {
        self.reminded.remove(&worker);
        self.end(Cause::Alone(worker), cx);
    }

    /// The workers for whose ceding others stand still.
    pub fn pressed(&self) -> impl Iterator<Item = WorkerId> {
        let is_awaited = |cause| self.cancellations.iter().any(|it| it.causes.contains(&cause));
        self.holds.iter().filter_map(move |(cause, _, holds_any)| match cause {
            Cause::Alone(worker) if holds_any || is_awaited(cause) => Some(worker),
            _ => None,
        })
    }

    /// Reminds those, perhaps `again`.
    pub fn remind(&mut self, again: bool, cx: &mut Context) {
        for worker in Vec::from_iter(self.pressed()) {
            if self.reminded.insert(worker) || again {
                cx.emit(Event::Remind { worker, is_urgent: true });
            }
        }
    }

    /// How many nodes have been told of a worker's hold, with its own. Zero if it has none.
    pub fn nodes_told(&self, worker: WorkerId) -> usize {
        self.sent.get(&worker).map_or(0, |sent| sent.told.len())
    }

    pub fn note_granted(&mut self, pages: &PageMap) {
        self.reserved_for.values_mut().for_each(|reserved| reserved.remove(pages.blocks()));
    }

    pub fn note_returned(&mut self, pages: &PageMap) {
        let asked = self.sent.values_mut().map(|sent| &mut sent.asked);
        asked.chain(self.reserved_by.values_mut()).for_each(|it| it.remove(pages.blocks()));
    }

    /// Sends a worker's interrupt to the nodes that it may concern. Once all have carried it out, the sender gets an empty response in its
    /// own name. It gets none for the end of a hold.
    pub fn interrupt(&mut self, sender: WorkerId, kind: Interruption, kept: &PageMap, cx: &mut Context) {
        let mut sent = Sent { told: cx.view.nodes().collect(), asked: PageMap::default() };
        if let Interruption::Hold(Some(pages)) = &kind {
            let lacks =
                |node| pages.blocks().any(|(block, it)| !(it & !self.reserved(node, block)).is_empty());
            sent.told.retain(|&node| node == cx.me || lacks(node));
            sent.asked.add(pages.blocks().map(|(block, _)| (block, kept.of(block))));
        } else if kind == Interruption::Resume {
            sent = self.sent.remove(&sender).unwrap_or(sent);
            (sent.asked, sent.told) =
                (PageMap::default(), sent.told.into_iter().filter(|&it| cx.view.has(it)).collect());
        }
        cx.counters.interrupts_sent += u64::from(kind != Interruption::Resume && sent.told.len() > 1);
        for &node in &sent.told {
            if node != cx.me && !sent.asked.is_empty() {
                cx.send(node, Message::Reservation(Reservation::Ask(sender, sent.asked.clone())));
            }
            cx.send(node, Message::Interrupt(sender, kind.clone()));
        }
        if kind != Interruption::Resume {
            self.awaited.insert(sender, sent.told.iter().copied().collect());
        }
        if let Interruption::Hold(_) = kind {
            self.sent.insert(sender, sent);
        }
    }

    /// Carries out an interrupt. Some of this node's workers are `waiting` for an answer.
    pub fn handle_interrupt(
        &mut self,
        sender: Peer,
        kind: Interruption,
        waiting: &[WorkerId],
        cx: &mut Context,
    ) {
        let cause = Cause::Showing(sender.worker);
        let others = self.readers.iter().filter(|&(&worker, _)| worker != sender.worker);
        match kind {
            Interruption::Refresh => others.for_each(|(&worker, _)| self.holds.interrupt(worker, cx)),
            Interruption::Hold(pages) => {
                self.holds.add(cause, pages.as_ref());
                let concerned =
                    others.filter(|(_, reader)| pages.as_ref().is_none_or(|it| it.meets(&reader.pages)));
                concerned.for_each(|(&worker, _)| self.holds.hold(cause, worker, cx));
            }
            Interruption::Resume => return self.resume(sender.worker, waiting, cx),
        }
        cx.emit(Event::Interrupted(sender));
    }

    /// Whether a worker, here or elsewhere, has a hold.
    pub fn is_showing(&self, worker: WorkerId) -> bool {
        self.holds.iter().any(|(cause, ..)| cause == Cause::Showing(worker))
    }

    /// Ends that.
    pub fn resume(&mut self, sender: WorkerId, waiting: &[WorkerId], cx: &mut Context) {
        // The answer to one that waits may have a page that was asked for before the publication.
        let waiting = self.readers.keys().filter(|&&worker| worker != sender && waiting.contains(&worker));
        waiting.for_each(|&worker| self.holds.interrupt(worker, cx));
        self.end(Cause::Showing(sender), cx);
    }

    pub fn handle_interrupted(&mut self, node: NodeId, sender: WorkerId, cx: &mut Context) {
        self.awaited.entry(sender).and_modify(|awaited| _ = awaited.remove(&node));
        self.answer_senders(cx);
    }

    fn answer_senders(&mut self, cx: &mut Context) {
        for (worker, _) in self.awaited.extract_if(.., |_, awaited| awaited.is_empty()) {
            let reply = Reply::Mail(Peer { worker, node: cx.me }, Mail::Response(Default::default()));
            cx.emit(Event::Reply { worker, reply });
        }
    }

    pub fn handle_reservation(&mut self, from: NodeId, message: Reservation, cx: &mut Context) {
        match message {
            Reservation::Ask(sender, asked) => {
                self.requests_heard += 1;
                if self.requests_heard.is_multiple_of(REQUESTS_PER_PARDON) {
                    self.cancelled = PageMap::default();
                }
                let unread = |block| !self.read_here(block, None) & !self.cancelled.of(block);
                let mut pages = PageMap::default();
                pages.add(asked.blocks().map(|(block, pages)| (block, pages & unread(block))));
                if !pages.is_empty() {
                    self.reserved_for.entry(from).or_default().add(pages.blocks());
                    self.warn_waiters(&pages, None, cx);
                    cx.send(from, Message::Reservation(Reservation::Made(sender, pages)));
                }
            }
            // It comes ahead of the answer to the hold, so the sender has sent no other since.
            Reservation::Made(sender, pages) => {
                let Some(Sent { asked, .. }) = self.sent.get(&sender) else { return };
                let still_kept = pages.blocks().map(|(block, pages)| (block, pages & asked.of(block)));
                self.reserved_by.entry(from).or_default().add(still_kept);
            }
            Reservation::Assumed(pages) => self.reserved_for.entry(from).or_default().add(pages.blocks()),
            Reservation::Cancel(number, pages) => {
                self.reserved_by.entry(from).or_default().remove(pages.blocks());
                let is_kept_from_it = |cause: &Cause| match cause {
                    Cause::Showing(sender) => {
                        self.sent.get(sender).is_some_and(|it| !it.told.contains(&from))
                    }
                    Cause::Alone(_) => true,
                    Cause::Cancelling(..) => false,
                };
                let causes = self.holds.on(&pages).filter(is_kept_from_it).collect();
                self.cancellations.push(Cancellation {
                    node: from,
                    number,
                    pages,
                    causes,
                    has_told_settled: false,
                });
            }
            Reservation::Settled(number) => _ = self.unsettled.remove(&(from, number)),
            Reservation::Cancelled(number) => {
                self.unsettled.remove(&(from, number));
                self.holds.end(Cause::Cancelling(from, number), cx)
            }
        }
    }

    fn end(&mut self, cause: Cause, cx: &mut Context) {
        self.holds.end(cause, cx);
        self.cancellations.iter_mut().for_each(|it| _ = it.causes.remove(&cause));
    }

    pub fn answer_cancellations(&mut self, cx: &mut Context) {
        self.cancellations.retain_mut(|it| {
            if self.arrears.delay(&it.pages) {
                return true;
            }
            if it.causes.is_empty() {
                cx.send(it.node, Message::Reservation(Reservation::Cancelled(it.number)));
            } else if !std::mem::replace(&mut it.has_told_settled, true) {
                cx.send(it.node, Message::Reservation(Reservation::Settled(it.number)));
            }
            !it.causes.is_empty()
        });
    }

    /// Whether an answer grants a page that may lack bytes which have been shown.
    pub fn is_unsettled(&self, done: &Done) -> bool {
        let has = |pages: &PageMap| done.granted.iter().any(|it| !(pages.of(it.block) & it.pages).is_empty());
        self.unsettled.values().any(has)
    }

    /// A node that has just joined has reserved nothing, and has heard of no hold. It has no worker before all have reported.
    pub fn enter(&mut self, cx: &mut Context) {
        self.reserved_by.retain(|&node, _| cx.view.has(node));
        self.unsettled.retain(|&(node, _), _| cx.view.has(node));
        self.reserved_for.retain(|&node, _| cx.view.has(node));
        self.cancellations.retain(|it| cx.view.has(it.node));
        self.awaited.values_mut().for_each(|awaited| awaited.retain(|&node| cx.view.has(node)));
        self.answer_senders(cx);
        let (mut assumed, mut unanswerable) = (PageMap::default(), Vec::new());
        for (cause, pages, _) in self.holds.iter() {
            match cause {
                Cause::Cancelling(node, _) => unanswerable.extend((!cx.view.has(node)).then_some(cause)),
                Cause::Showing(sender) if !self.sent.contains_key(&sender) => {}
                Cause::Showing(_) | Cause::Alone(_) => {
                    assumed.add(pages.into_iter().flat_map(PageMap::blocks))
                }
            }
        }
        assumed.add(self.arrears.blocks());
        unanswerable.into_iter().for_each(|cause| self.holds.end(cause, cx));
        for node in Vec::from_iter(cx.view.nodes().filter(|&node| node != cx.me && !assumed.is_empty())) {
            cx.send(node, Message::Reservation(Reservation::Assumed(assumed.clone())));
        }
    }
}
