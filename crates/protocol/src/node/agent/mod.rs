//! The agent: a node acting for its own workers.
//!
//! Locks, pages and barriers each keep their own state, and know nothing of each other. The agent connects them:
//! it turns each of a worker's `requests` into a [`Task`], and [`Agent::advance`] takes that as far as it can go.

mod circles;
mod client;
mod expects;
mod locks;
mod pages;
mod questions;
mod requests;
mod sweep;
mod warnings;

use crate::barrier::BarrierUser;
use crate::context::{Context, Output};
use crate::lock::{CondWaiters, LockStatus, LockUser};
use crate::page::PageUser;
use crate::registry::Ask;
use crate::types::call::Question;
use crate::types::job::Exit;
use crate::wire::request::{Done, Part, Reply};
use crate::wire::{Message, RequestId, ToCondHome, ToCoordinator};
use crate::{Epoch, WorkerId};
use circles::Circles;
use client::{Client, Task};
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::ControlFlow::{self, Break, Continue};
use warnings::Warnings;

#[derive(Default)]
pub(crate) struct Agent {
    clients: FxHashMap<WorkerId, Client>,
    locks: LockUser,
    condvars: CondWaiters,
    pages: PageUser,
    barriers: BarrierUser,
    circles: Circles,
    sweep: sweep::Sweep,
    /// How many of the registry's facts have come, and what they said.
    facts: u32,
    retired: FxHashSet<WorkerId>,

    warnings: Warnings,
    begun: bool,
    ended: bool,
}

impl Agent {
    /// Starts the workers that start with the job, unless that has been done.
    pub fn start_first_workers(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.begun, true) || self.ended {
            return;
        }
        for (worker, node) in Vec::from_iter(cx.job.first_workers()) {
            if node == cx.me {
                self.start(worker, Vec::new(), cx);
            }
        }
    }

    /// A late message can name a worker that has been forgotten, whose entry is then made anew.
    fn client(&mut self, worker: WorkerId) -> &mut Client {
        self.clients.entry(worker).or_insert_with(|| {
            assert!(self.retired.contains(&worker), "the worker is this node's");
            Client::departed()
        })
    }

    /// Keeps the table of workers as small as the number that are alive, however many the job has had.
    /// A worker has departed when its process has ended, the registry knows that, and nothing is left to do for it.
    fn forget_departed(&mut self, cx: &Context) {
        let has_departed = |&worker: &WorkerId, client: &mut Client| {
            let is_answered = cx.pending.count(worker) == 0 && client.habit.circle.is_none();
            client.retired && client.exit_sent && is_answered && !self.pages.owns_pages(worker)
        };
        for (worker, _) in self.clients.extract_if(has_departed).collect::<Vec<_>>() {
            self.locks.forget_worker(worker);
            self.condvars.forget_worker(worker);
            self.pages.forget_worker(worker);
            self.barriers.forget_worker(worker);
        }
    }

    /// Nothing, once the worker or the job has ended.
    fn living_client(&mut self, worker: WorkerId) -> Option<&mut Client> {
        self.clients.get_mut(&worker).filter(|client| client.exit.is_none() && !self.ended)
    }

    pub fn locks(&self) -> Vec<LockStatus> {
        self.locks.statuses()
    }

    pub fn workers_known(&self) -> usize {
        self.clients.len()
    }

    pub fn wants_tick(&self) -> bool {
        self.locks.wants_tick()
    }

    pub fn submit_held_back(&mut self, cx: &mut Context) {
        self.locks.submit_held_back(cx);
    }

    /// What a dead worker had begun to save or publish is finished. All else that it wanted is dropped.
    pub fn handle_exit(&mut self, worker: WorkerId, exit: Exit, cx: &mut Context) {
        let Some(client) = self.living_client(worker) else { return };
        client.exit = Some(exit);
        self.pages.lose_recalled(worker, cx);
        let client = self.client(worker);
        match std::mem::take(&mut client.task) {
            Task::Acquire(lock) => self.locks.withdraw(worker, lock),
            task @ (Task::Release { .. } | Task::Save(..) | Task::Publish(..) | Task::Arrive(_)) => {
                client.task = task
            }
            _ => {}
        }
        self.condvars.dequeue(worker, cx);
        self.break_step(worker, cx);
        self.pages.cache.remove_worker(worker);
        self.warnings.forget(worker);
        self.advance(worker, cx);
        self.send_arrivals(cx);
        self.forget_departed(cx);
    }

    pub fn handle_wake(&mut self, worker: WorkerId, cx: &mut Context) {
        self.condvars.handle_wake(worker);
        self.advance(worker, cx);
    }

    pub fn handle_done(&mut self, request_id: RequestId, cx: &mut Context) {
        let request = cx.pending.finish(request_id);
        if let Message::Cond(cond, _, ToCondHome::Enqueue(_)) = request.message {
            self.condvars.handle_enqueued(request.worker, cond);
        }
        self.handle_answered(request.worker, cx);
    }

    /// Reports what this node holds, and asks again for all that it was waiting for.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        self.pages.cache.enter(previous, cx);
        cx.resend_requests();
        self.ask_again(cx);
        self.locks.enter(cx);
        self.condvars.enter();
        self.barriers.enter(previous < Epoch::FIRST, cx);
        self.orphan_circles(cx);
        self.advance_all(cx);
    }

    fn advance_all(&mut self, cx: &mut Context) {
        for worker in self.clients.keys().copied().collect::<Vec<_>>() {
            self.advance(worker, cx);
        }
    }

    /// How many of a worker's requests are unanswered. A circle that it is in counts as one.
    fn unanswered(&self, worker: WorkerId, cx: &Context) -> usize {
        let is_in_circle = self.clients.get(&worker).is_some_and(|client| client.habit.circle.is_some());
        cx.pending.count(worker) + usize::from(is_in_circle)
    }

    fn handle_answered(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.unanswered(worker, cx) == 0 {
            self.locks.finish_write_backs(worker);
            self.finish_sweep(worker, cx);
        }
        self.advance(worker, cx);
    }

    /// Takes a worker's task as far as it can go.
    fn advance(&mut self, worker: WorkerId, cx: &mut Context) {
        if let Task::Recess { lock, wait } = self.client(worker).task
            && self.barriers.allow_locks(cx)
        {
            return self.acquire(worker, lock, wait, cx);
        }
        let mut task = std::mem::take(&mut self.client(worker).task);
        let waiting = loop {
            match self.step(worker, task, cx) {
                Continue(next) => task = next,
                Break(waiting) => break waiting,
            }
        };
        self.client(worker).task = waiting;
        if matches!(self.client(worker).task, Task::Answer { .. }) {
            self.send_arrivals(cx);
        }
    }

    fn step(&mut self, worker: WorkerId, task: Task, cx: &mut Context) -> ControlFlow<Task, Task> {
        let Client { exit, exit_sent, .. } = *self.client(worker);
        let unanswered = self.unanswered(worker, cx);
        let done = match task {
            Task::Fault(ref fault) => match self.pages.fault(worker, fault, self.locks.held_by(worker), cx) {
                Some(done) => done,
                None => return Break(task),
            },
            Task::Release { .. } if !self.barriers.allow_locks(cx) => return Break(task),
            // A release does not wait for unlocked writes that are in flight: it takes along what it needs of them.
            Task::Release { lock, changes, keep }
                if unanswered == self.pages.requests_in_flight(worker)
                    && self.locks.await_shown_saved(worker, Some(lock), cx) =>
            {
                return Continue(Task::Save(lock, self.commit(worker, lock, changes, keep, cx)));
            }
            Task::Save(lock, clock) if self.locks.await_saved(worker, lock, clock, cx) => Done::default(),
            Task::Publish(changes, part) if self.locks.await_shown_saved(worker, None, cx) => {
                self.pages.publish(worker, changes, cx);
                let Part::Last { except } = part else { return Continue(Task::Room) };
                self.locks.write_back_used(worker, except, cx);
                return Continue(Task::PendingRequests);
            }
            Task::Arrive(changes) if self.locks.await_shown_saved(worker, None, cx) => {
                self.pages.publish(worker, changes, cx);
                if exit.is_none() {
                    self.pages.feed_halos(worker, cx);
                }
                return Continue(Task::Claim);
            }
            Task::Room if self.pages.pages_in_flight(worker) < cx.job.limits.publishing_pages => {
                Done::default()
            }
            Task::Claim if unanswered == 0 && exit.is_none() => {
                self.pages.claim(worker, cx);
                return Continue(Task::PendingRequests);
            }
            Task::Claim if unanswered == 0 => return Continue(Task::PendingRequests),
            Task::PendingRequests if unanswered == 0 => {
                self.pages.drop_offers(worker);
                match self.client(worker).bound_for.take().filter(|_| exit.is_none()) {
                    Some(question) => return Continue(Task::Question(question)),
                    None => Done::default(),
                }
            }
            Task::Sleep if self.condvars.should_wake(worker) => {
                self.condvars.dequeue(worker, cx);
                return Continue(Task::Dequeue);
            }
            Task::Dequeue if unanswered == 0 => self.condvars.end_wait(worker).into(),
            Task::Question(question) if unanswered == 0 => {
                if matches!(question, Question::Leave { .. }) {
                    self.abandon(worker, cx);
                }
                return Break(self.ask(worker, question, cx));
            }
            Task::Idle if exit.is_some() && !exit_sent => {
                self.bury(worker, cx);
                return Break(task);
            }
            _ => return Break(task),
        };
        self.reply(worker, done, cx);
        Continue(Task::Idle)
    }

    /// Frees a dead worker's locks, and tells the registry once its pending requests are done.
    fn bury(&mut self, worker: WorkerId, cx: &mut Context) {
        self.abandon(worker, cx);
        let unanswered = self.unanswered(worker, cx);
        let client = self.client(worker);
        if let (Some(exit), 0) = (client.exit, unanswered) {
            client.exit_sent = true;
            if !client.retired {
                cx.tell_coordinator(ToCoordinator::Asks(vec![Ask::Exit(worker, exit)]));
            }
        }
    }

    fn reply(&mut self, worker: WorkerId, done: Done, cx: &mut Context) {
        let client = self.client(worker);
        client.task = Task::Idle;
        if client.exit.is_none() {
            cx.emit(Output::Reply { worker, reply: Reply::Done(Done { time: cx.time, ..done }) });
        }
        self.pages.cache.trim(cx);
    }
}
