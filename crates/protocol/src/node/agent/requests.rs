//! A worker's requests, and the tasks that they begin.

use super::Agent;
use super::client::Task;
use crate::context::{Context, Output};
use crate::page::cache::Fault;
use crate::types::call::{Answer, Question, Refusal};
use crate::types::job::Exit;
use crate::wire::request::{Done, Part, Request};
use crate::wire::{Message, ToCondHome};
use crate::{Limits, WorkerId};

/// The signal that a worker counts as killed by, if it breaks the protocol.
const SIGSYS: i32 = 31;

impl Agent {
    pub fn handle_request(&mut self, worker: WorkerId, request: Request, cx: &mut Context) {
        if self.living_client(worker).is_none() {
            return;
        }
        if !self.may_send(worker, &request, &cx.job.limits) {
            cx.emit(Output::Warning(format!(
                "{} broke the protocol, and counts as dead",
                cx.job.name_of(worker)
            )));
            return self.handle_exit(worker, Exit::Signal(SIGSYS), cx);
        }
        if request.breaks_step() {
            self.break_step(worker, cx);
        }
        if request.ends_publication() {
            self.warnings.forget(worker);
        }
        let client = self.clients.get_mut(&worker).expect("the worker is this node's");
        match request {
            Request::Fetch { page, own, optional } => {
                cx.counters.faults += 1;
                let barriers = (!self.locks.holds_any(worker)).then(|| self.barriers.passed(worker));
                client.task = Task::Fault(Fault { page, own, optional, round: cx.counters.rounds, barriers });
                self.sweep_if_due(worker, cx);
            }
            Request::Acquire { lock, wait, standing } => {
                self.pages.set_standing(worker, standing);
                client.task = Task::Recess { lock, wait };
                self.sweep_if_due(worker, cx);
            }
            Request::Release { lock, changes, keep, withheld } => {
                if withheld && !keep {
                    self.warnings.note_withheld(worker, lock);
                    // A signal made just after an unlock can find the next section begun.
                    if self.locks.is_publishing(lock) {
                        self.warnings.handle_publishing(lock, cx);
                    }
                }
                self.release(worker, lock, changes, keep, cx);
            }
            Request::Enqueue(cond) => {
                client.task = Task::PendingRequests;
                self.condvars.enqueue(worker, cond, cx);
            }
            Request::Sleep => client.task = Task::Sleep,
            Request::Signal { cond, all } => {
                client.task = Task::PendingRequests;
                cx.send_request(worker, |id| Message::Cond(cond, id, ToCondHome::Signal { all }));
            }
            Request::Publish { changes, part } => client.task = Task::Publish(changes, part),
            Request::Arrive { changes, barrier, oldest } => {
                client.oldest = oldest;
                self.arrive(worker, barrier, changes, cx);
            }
            Request::Spawn { changes, start, oldest } => {
                (client.oldest, client.bound_for) = (oldest, Some(Question::Spawn { start }));
                client.task = Task::Publish(changes, Part::Last { except: None });
            }
            Request::Ask { question, oldest } => {
                (client.oldest, client.task) = (oldest, Task::Question(question))
            }
            Request::Alive(other) => {
                let outcome = Ok(Answer::Alive(!self.retired.contains(&other)));
                let stale = self.pages.cache.take_pending_invalidations(worker, true);
                self.reply(worker, Done { stale, ..outcome.into() }, cx);
            }
            Request::Ahead(block, diff) => return self.pages.publish_block(worker, block, diff, cx),
            Request::Silent(block, pages) => return self.pages.publish_silent(worker, block, pages, cx),
            Request::Cancel => self.cancel(worker, cx),
            Request::Surrender(surrender) => return self.pages.surrender(worker, surrender, cx),
            Request::Shed => return self.pages.cache.handle_shed(worker),
            Request::HeldBack { outer, inner } => return self.warnings.handle_held_back(outer, inner, cx),
        }
        self.advance(worker, cx);
    }

    fn cancel(&mut self, worker: WorkerId, cx: &mut Context) {
        match self.client(worker).task {
            Task::Recess { lock, .. } | Task::Acquire(lock) => {
                self.locks.withdraw(worker, lock);
                self.reply(worker, Err(Refusal::TimedOut).into(), cx);
            }
            Task::Sleep => {
                self.condvars.dequeue(worker, cx);
                self.client(worker).task = Task::Dequeue;
            }
            Task::Question(Question::Join(thread))
            | Task::Answer { question: Question::Join(thread), .. } => {
                self.client(worker).task = Task::Question(Question::TryJoin(thread))
            }
            _ => {}
        }
    }

    /// Whether a sound worker could send this now. A program can scribble on its worker's memory.
    fn may_send(&self, worker: WorkerId, request: &Request, limits: &Limits) -> bool {
        let holds = |lock| self.locks.held_by(worker).any(|held| held == lock);
        match request {
            _ if !request.is_in_range() => false,
            Request::Cancel | Request::Shed => true,
            Request::Surrender(surrender) => {
                surrender.contents.iter().all(|(page, _)| page.block() == surrender.block)
            }
            _ if !matches!(self.clients[&worker].task, Task::Idle) => false,
            Request::Acquire { lock, .. } => !holds(*lock),
            Request::Release { lock, .. } => holds(*lock),
            Request::Ahead(_, diff) => {
                !self.locks.holds_any(worker)
                    && self.pages.pages_in_flight(worker) + diff.page_count() <= limits.ahead_pages
            }
            Request::Silent(..) => !self.locks.holds_any(worker),
            Request::Enqueue(_) => !self.condvars.is_waiting(worker),
            Request::Sleep => self.condvars.is_waiting(worker),
            _ => true,
        }
    }
}
