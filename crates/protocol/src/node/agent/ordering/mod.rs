//! A node's part in [ordered stores](crate::worker): one writer at a time for each page, and readers that stand still while it publishes.

mod arbiter;
mod arrears;
mod holds;
mod readers;
mod writers;

use super::Agent;
use super::client::{Client, Task};
use crate::context::Context;
use crate::types::call::{Access, Answer, Refusal};
use crate::wire::request::{Done, Grant};
use crate::wire::{Interruption, Message, Peer, ToWriter, Wish};
use crate::{LockId, NodeId, WorkerId};
use lockclock_memory::{Clock, Page, PageMap};
use writers::Granted;

#[derive(Default)]
pub(crate) struct Ordering {
    arbiter: arbiter::Arbiter,
    writers: writers::Writers,
    readers: readers::Readers,
}

impl Ordering {
    pub fn add(&mut self, worker: WorkerId, cx: &mut Context) {
        self.readers.add(worker, cx);
    }

    pub fn ask(&mut self, worker: WorkerId, wish: Wish, lock: Option<LockId>) {
        self.readers.note_wish(worker, wish.page);
        self.writers.ask(worker, wish, lock);
    }

    pub fn has_put_off_recalls(&self) -> bool {
        self.writers.has_put_off()
    }

    pub fn take_up_recalls(&mut self) {
        self.writers.take_up(|_, _| true);
    }

    /// If a worker has this page exclusively, gives those around it that it has too.
    pub fn exclusive_around(&self, worker: WorkerId, page: Page) -> Option<PageMap> {
        self.writers.exclusive_around(worker, page)
    }

    pub fn is_writer(&self, worker: WorkerId) -> bool {
        self.writers.has_pages(worker)
    }

    pub fn note_join(&mut self, worker: WorkerId) {
        self.readers.note_join(worker);
    }

    pub fn note_answer(&mut self, worker: WorkerId, done: &Done, cx: &mut Context) {
        self.readers.note_answer(worker, done, cx);
    }

    /// Whether an answer that has been noted must wait for another node's [`arrears`].
    pub fn is_unsettled(&self, done: &Done) -> bool {
        self.readers.is_unsettled(done)
    }

    pub fn interrupt(&mut self, sender: WorkerId, kind: Interruption, cx: &mut Context) {
        self.readers.interrupt(sender, kind, self.writers.kept(), cx);
    }

    /// Whether a worker is publishing while the readers of other nodes stand still.
    pub fn shows_elsewhere(&self, worker: WorkerId) -> bool {
        self.readers.nodes_told(worker) > 1
    }

    /// Whether it is doing so while only its neighbours do.
    pub fn shows_only_here(&self, worker: WorkerId) -> bool {
        self.readers.nodes_told(worker) == 1
    }

    /// Notes a release of such a publication.
    pub fn put_off(&mut self, lock: LockId, clock: Clock, pages: &PageMap) {
        if !pages.is_empty() {
            self.readers.arrears.add(lock, clock, pages);
        }
    }

    /// A worker gives up the pages that it has exclusively.
    pub fn cede(&mut self, worker: WorkerId, cx: &mut Context) {
        self.writers.cede(worker);
        self.readers.cede(worker, cx);
    }

    pub fn forget(&mut self, worker: WorkerId, cx: &mut Context) {
        self.writers.forget(worker);
        self.readers.forget(worker, cx);
    }

    pub fn enter(&mut self, cx: &mut Context) {
        self.arbiter = arbiter::Arbiter::default();
        self.writers.enter(cx);
        self.readers.enter(cx);
    }

    /// Whether anybody waits for a worker to cede.
    pub fn has_waiters(&self) -> bool {
        self.writers.has_waiters() || self.readers.pressed().next().is_some()
    }

    pub fn remind(&mut self, again: bool, cx: &mut Context) {
        self.writers.remind(again, cx);
        self.readers.remind(again, cx);
    }
}

impl Agent {
    pub(super) fn handle_ordering(&mut self, from: NodeId, message: Message, cx: &mut Context) {
        let Ordering { arbiter, writers, readers } = &mut self.ordering;
        match message {
            Message::Arbiter(message) => arbiter.handle(from, message, cx),
            Message::Writer(message) => {
                if let ToWriter::Granted(pages) = &message {
                    readers.note_granted(pages);
                }
                writers.handle(message)
            }
            Message::Interrupt(worker, kind) => {
                self.pages.end_dues();
                // Nothing would end a hold that the news of its worker's death has overtaken.
                let kind = match kind {
                    Interruption::Hold(_) if self.clients.has_retired(worker) => Interruption::Refresh,
                    kind => kind,
                };
                if let Interruption::Hold(Some(pages)) = &kind {
                    readers
                        .doubt(worker, pages)
                        .iter()
                        .for_each(|(reader, pages)| self.pages.doubt(*reader, pages));
                }
                let waiting = self.clients.select(|client| !matches!(client.task, Task::Idle));
                readers.handle_interrupt(Peer { worker, node: from }, kind, &waiting, cx)
            }
            Message::Interrupted(worker) => readers.handle_interrupted(from, worker, cx),
            Message::Reservation(message) => {
                readers.handle_reservation(from, message, cx);
                for worker in self.clients.select(|client| matches!(client.task, Task::Unsettled(_))) {
                    self.advance(worker, cx);
                }
            }
            _ => unreachable!("the agent gives the others to its other parts"),
        }
    }

    /// Lets those go on who stand still for a worker that has retired.
    pub(super) fn end_hold(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.ordering.readers.is_showing(worker) {
            let waiting = self.clients.select(|client| !matches!(client.task, Task::Idle));
            self.ordering.readers.resume(worker, &waiting, cx);
        }
    }

    /// Completes such an answer. Some of the pages that it grants may have been taken back by now, and a worker
    /// takes grants last.
    pub(super) fn complete_settled(&mut self, worker: WorkerId, mut done: Done, cx: &mut Context) -> Done {
        let Done { stale, closed, costly, .. } = self.pages.take_back(worker, true, cx);
        for &(block, pages) in &stale {
            done.granted.iter_mut().filter(|it| it.block == block).for_each(|it| it.pages &= !pages);
        }
        for &(block, pages) in &closed {
            for index in 0..done.granted.len() {
                let grant = done.granted[index];
                if grant.block == block && grant.access == Access::Write {
                    done.granted[index].pages &= !pages;
                    done.granted.push(Grant { pages: grant.pages & pages, access: Access::Read, ..grant });
                }
            }
        }
        done.granted.retain(|grant| !grant.pages.is_empty());
        done.stale.extend(stale);
        done.closed.extend(closed);
        done.costly.extend(costly);
        done
    }

    /// Answers the wishes that can be, and then reminds those who are in the way.
    pub(super) fn advance_ordering(&mut self, cx: &mut Context) {
        if self.ordering.writers.is_idle() && self.ordering.readers.is_idle() {
            return;
        }
        self.ordering.writers.take_up(|worker, want| {
            match self.clients.get(worker).filter(|it| it.exit.is_none()) {
                Some(Client { task: Task::Acquire(lock), .. }) => want.lock == Some(*lock),
                Some(Client { task: Task::Sleep(_) | Task::Question(_) | Task::Answer(_), .. }) | None => {
                    true
                }
                Some(_) => false,
            }
        });
        loop {
            for (worker, Granted { pages, alone }) in
                self.ordering.writers.advance(&mut self.ordering.readers, cx)
            {
                let outcome = if pages.is_empty() { Err(Refusal::Busy) } else { Ok(Answer::Done) };
                let done = Done { exclusive: pages, alone, ..self.pages.take_back(worker, true, cx) };
                self.reply(worker, outcome, done, cx);
            }
            self.ordering.readers.answer_cancellations(cx);
            if !self.ordering.readers.arrears.settle(&mut self.locks, cx) {
                break;
            }
        }
        self.ordering.remind(false, cx);
    }
}
