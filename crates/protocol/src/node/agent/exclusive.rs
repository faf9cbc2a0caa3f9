//! One writer at a time for each page, among the workers whose [stores are ordered](crate::worker).
//!
//! The registry's primary is the *arbiter*. It knows who has each page, and queues those who want it. A worker cedes all
//! its pages at once, when it has shown its stores, and is reminded of that while anybody waits for one.
//!
//! Why it is safe. The arbiter grants only pages that nobody has. In a new epoch it forgets all, and each node says again what its
//! workers have, ahead of its report. No wish is looked at until every node has reported. A worker that has any page is refused
//! and never queued, so no two wait for each other.

use crate::context::{Context, Event};
use crate::wire::{Message, Peer, ToArbiter, ToWriter, Wish};
use crate::{NodeId, WorkerId};
use lockclock_memory::Page;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// What one of this node's workers has, and has asked for.
#[derive(Default)]
struct Writer {
    pages: Vec<Range<Page>>,
    wish: Option<Wish>,
}

#[derive(Default)]
pub(super) struct Writers(BTreeMap<WorkerId, Writer>);

impl Writers {
    pub fn ask(&mut self, worker: WorkerId, wish: Wish, cx: &mut Context) {
        self.0.entry(worker).or_default().wish = Some(wish.clone());
        cx.send_home(Message::Arbiter(worker, ToArbiter::Want(wish)));
    }

    /// A worker gives up its pages, or has ended.
    pub fn cede(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.0.remove(&worker).is_some() {
            cx.send_home(Message::Arbiter(worker, ToArbiter::Cede));
        }
    }

    pub fn enter(&mut self, cx: &mut Context) {
        for (&worker, Writer { pages, wish }) in &self.0 {
            cx.send_home(Message::Arbiter(worker, ToArbiter::Holding(pages.clone())));
            if let Some(wish) = wish {
                cx.send_home(Message::Arbiter(worker, ToArbiter::Want(wish.clone())));
            }
        }
    }

    /// Gives the answer to the worker's wish, if this is that. A worker that has ended has none.
    pub fn handle(&mut self, worker: WorkerId, message: ToWriter, cx: &mut Context) -> Option<Range<Page>> {
        let writer = self.0.get_mut(&worker)?;
        let ToWriter::Granted(pages) = message else {
            cx.emit(Event::Remind(worker));
            return None;
        };
        writer.wish.take()?;
        writer.pages.push(pages.clone());
        Some(pages)
    }
}

#[derive(Default)]
pub(super) struct Arbiter {
    holders: BTreeMap<Page, WorkerId>,
    writers: BTreeMap<WorkerId, (NodeId, Vec<Range<Page>>)>,
    /// The oldest first.
    waiters: Vec<(Peer, Wish)>,
}

impl Arbiter {
    pub fn handle(&mut self, peer: Peer, message: ToArbiter, cx: &mut Context) {
        match message {
            ToArbiter::Holding(runs) => runs.into_iter().for_each(|pages| self.note(peer, pages)),
            ToArbiter::Want(wish) if self.try_grant(peer, &wish, cx) => {}
            ToArbiter::Want(wish) if self.writers.contains_key(&peer.worker) => {
                answer(peer, wish.needed.start..wish.needed.start, cx)
            }
            ToArbiter::Want(wish) => {
                self.remind([&wish], cx);
                self.waiters.push((peer, wish));
            }
            ToArbiter::Cede => {
                let runs = self.writers.remove(&peer.worker).into_iter().flat_map(|(_, runs)| runs);
                runs.flat_map(each).for_each(|page| _ = self.holders.remove(&page));
                for (waiter, wish) in std::mem::take(&mut self.waiters) {
                    if waiter != peer && !self.try_grant(waiter, &wish, cx) {
                        self.waiters.push((waiter, wish));
                    }
                }
            }
        }
    }

    /// Grants a wish unless another has one of its pages, or already waits for one.
    fn try_grant(&mut self, peer: Peer, wish: &Wish, cx: &mut Context) -> bool {
        let is_free = |page: &Page| match self.holders.get(page) {
            Some(&holder) => holder == peer.worker,
            None => !self.waiters.iter().any(|(_, earlier)| earlier.needed.contains(page)),
        };
        let Wish { ref needed, ahead } = *wish;
        let free = each(needed.start..Page(needed.end.0 + u64::from(ahead))).take_while(is_free).count();
        let pages = needed.start..Page(needed.start.0 + free as u64);
        if pages.end < needed.end {
            return false;
        }
        self.note(peer, pages.clone());
        answer(peer, pages, cx);
        true
    }

    fn note(&mut self, peer: Peer, pages: Range<Page>) {
        if !pages.is_empty() {
            self.holders.extend(each(pages.clone()).map(|page| (page, peer.worker)));
            self.writers.entry(peer.worker).or_insert((peer.node, Vec::new())).1.push(pages);
        }
    }

    fn remind<'a>(&self, wishes: impl IntoIterator<Item = &'a Wish>, cx: &mut Context) {
        let pages = wishes.into_iter().flat_map(|wish| each(wish.needed.clone()));
        for &holder in BTreeSet::from_iter(pages.filter_map(|page| self.holders.get(&page))) {
            cx.send(self.writers[&holder].0, Message::Writer(holder, ToWriter::Wanted));
        }
    }

    pub fn wants_tick(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// A holder may not have been able to act on the last reminder, or may have got its page since.
    pub fn handle_tick(&self, cx: &mut Context) {
        self.remind(self.waiters.iter().map(|(_, wish)| wish), cx);
    }
}

fn answer(to: Peer, pages: Range<Page>, cx: &mut Context) {
    cx.send(to.node, Message::Writer(to.worker, ToWriter::Granted(pages)));
}

fn each(pages: Range<Page>) -> impl Iterator<Item = Page> {
    (pages.start.0..pages.end.0).map(Page)
}
