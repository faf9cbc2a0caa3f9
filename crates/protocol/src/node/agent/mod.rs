//! The agent: a node acting for its own workers.
//!
//! Each worker has one [`Task`] at a time, and [`Agent::advance`] takes it as far as it can go. The locks
//! are in [`token`], [`tries`] and [`sections`], the pages in [`cache`] and [`publication`].

mod circles;
mod client;
pub(crate) mod pending_requests;
mod publication;
mod questions;
mod sections;
mod sweep;
mod warnings;

pub use sections::LockStatus;

use super::coordinator::Stir;
use crate::context::{Context, Output};
use crate::lock::token::Token;
use crate::page::cache::{Cache, Fault};
use crate::registry::Ask;
use crate::types::call::{Answer, Question, Refusal};
use crate::types::job::Exit;
use crate::wire::request::{Done, Part, Reply, Request};
use crate::wire::{Message, RequestId, ToCondHome, ToCoordinator, ToPageHome};
use crate::{CondId, Epoch, LockId, NodeId, WorkerId};
use circles::Circles;
use client::{Client, Queued, Task};
use lockclock_memory::Block;
use pending_requests::PendingRequests;
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::ControlFlow::{self, Break, Continue};
use warnings::Warnings;

/// The signal that a worker counts as killed by, if it breaks the protocol.
const SIGSYS: i32 = 31;

#[derive(Default)]
pub(crate) struct Agent {
    clients: FxHashMap<WorkerId, Client>,
    tokens: FxHashMap<LockId, Box<Token>>,
    /// Locks whose releases may be waiting for the end of their token's visit.
    holding_back: FxHashSet<LockId>,
    beside: sections::Beside,
    cache: Cache,
    sweep: sweep::Sweep,
    pending_requests: PendingRequests,
    circles: Circles,
    /// The circles that the round in progress proposes.
    proposed: Vec<Vec<NodeId>>,
    stir: Stir,
    /// How many of the registry's facts have come, and what they said.
    facts: u32,
    retired: FxHashSet<WorkerId>,
    publishing: FxHashSet<LockId>,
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
        for (worker, node) in cx.job.first_workers() {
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
    fn forget_departed(&mut self) {
        self.clients.retain(|_, client| !client.has_departed());
    }

    /// Nothing, once the worker or the job has ended.
    fn living_client(&mut self, worker: WorkerId) -> Option<&mut Client> {
        self.clients.get_mut(&worker).filter(|client| client.exit.is_none() && !self.ended)
    }

    fn token(&mut self, lock: LockId) -> &mut Token {
        self.tokens.entry(lock).or_default()
    }

    pub fn handle_request(&mut self, worker: WorkerId, request: Request, cx: &mut Context) {
        let Some(client) = self.living_client(worker) else { return };
        if !client.may_send(&request, &cx.job.limits) {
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
        let client = self.client(worker);
        match request {
            Request::Fetch { page, own, optional } => {
                cx.counters.faults += 1;
                let barriers = client.held.is_empty().then_some(client.barriers);
                client.task = Task::Fault(Fault { page, own, optional, round: cx.counters.rounds, barriers });
                self.sweep_if_due(worker, cx);
            }
            Request::Acquire { lock, wait, standing } => {
                (client.standing, client.task) = (standing, Task::Recess { lock, wait });
                self.sweep_if_due(worker, cx);
            }
            Request::Release { lock, changes, keep, withheld } => {
                if withheld && !keep {
                    self.warnings.note_withheld(worker, lock);
                    // A signal made just after an unlock can find the next section begun.
                    if self.publishing.contains(&lock) {
                        self.warnings.handle_publishing(lock, cx);
                    }
                }
                self.release(worker, lock, changes, keep, cx);
            }
            Request::Enqueue(cond) => {
                (client.queued, client.task) = (Queued::Joining(cond), Task::PendingRequests);
                self.tell_cond_home(worker, cond, ToCondHome::Enqueue(worker), cx);
            }
            Request::Sleep => client.task = Task::Sleep,
            Request::Signal { cond, all } => {
                client.task = Task::PendingRequests;
                self.tell_cond_home(worker, cond, ToCondHome::Signal { all }, cx);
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
                let stale = self.cache.take_pending_invalidations(worker, true);
                self.reply(worker, Done { stale, ..outcome.into() }, cx);
            }
            Request::Ahead(block, encoded_diff) => {
                return self.send_encoded_diff(worker, block, encoded_diff, cx);
            }
            Request::Silent(block, pages) => return self.send_silent(worker, block, pages, cx),
            Request::Cancel => self.cancel(worker, cx),
            Request::Surrender(surrender) => return self.surrender(worker, surrender, cx),
            Request::Shed => return self.cache.handle_shed(worker),
            Request::HeldBack { outer, inner } => return self.warnings.handle_held_back(outer, inner, cx),
        }
        self.advance(worker, cx);
    }

    fn cancel(&mut self, worker: WorkerId, cx: &mut Context) {
        match self.client(worker).task {
            Task::Recess { lock, .. } | Task::Acquire(lock) => {
                self.withdraw(worker, lock);
                self.reply(worker, Err(Refusal::TimedOut).into(), cx);
            }
            Task::Sleep => self.client(worker).task = self.dequeue(worker, cx),
            Task::Question(Question::Join(thread))
            | Task::Answer { question: Question::Join(thread), .. } => {
                self.client(worker).task = Task::Question(Question::TryJoin(thread))
            }
            _ => {}
        }
    }

    fn tell_cond_home(&mut self, worker: WorkerId, cond: CondId, message: ToCondHome, cx: &mut Context) {
        self.send_pending_request(worker, |request_id| Message::Cond(cond, request_id, message), cx);
    }

    /// Takes a worker out of its condition variable's queue, if it is still in it.
    fn dequeue(&mut self, worker: WorkerId, cx: &mut Context) -> Task {
        if let Queued::In(cond) | Queued::Joining(cond) = self.client(worker).queued {
            self.tell_cond_home(worker, cond, ToCondHome::Dequeue(worker), cx);
        }
        Task::Dequeue
    }

    /// What a dead worker had begun to save or publish is finished. All else that it wanted is dropped.
    pub fn handle_exit(&mut self, worker: WorkerId, exit: Exit, cx: &mut Context) {
        let Some(client) = self.living_client(worker) else { return };
        client.exit = Some(exit);
        for (block, pages) in std::mem::take(&mut client.recalled) {
            cx.tell_page_home(block, ToPageHome::Lost(worker, pages));
        }
        match std::mem::take(&mut client.task) {
            Task::Acquire(lock) => self.withdraw(worker, lock),
            task @ (Task::Release { .. } | Task::Save(..) | Task::Publish(..) | Task::Arrive(_)) => {
                client.task = task
            }
            _ => {}
        }
        self.dequeue(worker, cx);
        self.break_step(worker, cx);
        self.cache.remove_worker(worker);
        self.warnings.forget(worker);
        self.advance(worker, cx);
        self.send_arrivals(cx);
        self.forget_departed();
    }

    pub fn handle_wake(&mut self, worker: WorkerId, cx: &mut Context) {
        self.client(worker).queued = Queued::Woken;
        self.advance(worker, cx);
    }

    pub fn handle_done(&mut self, request_id: RequestId, cx: &mut Context) {
        let pending_request = self.pending_requests.finish(request_id);
        if let Message::Cond(cond, _, ToCondHome::Enqueue(_)) = pending_request.message {
            self.client(pending_request.worker).queued = Queued::In(cond);
        }
        self.pending_request_done(pending_request.worker, cx);
    }

    /// Reports what this node holds, and asks again for all that it was waiting for.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        self.stir = Stir::Busy;
        self.cache.enter(previous, cx);
        self.pending_requests.enter(cx);
        self.ask_again(cx);
        for (&lock, token) in &mut self.tokens {
            token.enter(lock, cx);
            token.advance(lock, cx);
        }
        for client in self.clients.values_mut().filter(|client| matches!(client.queued, Queued::In(_))) {
            client.queued = Queued::Woken;
        }
        self.orphan_circles(previous < Epoch::FIRST, cx);
        self.advance_all(cx);
    }

    fn advance_all(&mut self, cx: &mut Context) {
        for worker in self.clients.keys().copied().collect::<Vec<_>>() {
            self.advance(worker, cx);
        }
    }

    fn send_pending_request(
        &mut self,
        worker: WorkerId,
        message: impl FnOnce(RequestId) -> Message,
        cx: &mut Context,
    ) {
        self.client(worker).pending_requests += 1;
        self.pending_requests.send(worker, message, cx);
    }

    fn pending_request_done(&mut self, worker: WorkerId, cx: &mut Context) {
        let client = self.client(worker);
        client.pending_requests -= 1;
        if client.pending_requests == 0 {
            for (lock, clock) in std::mem::take(&mut client.writing_back) {
                let token = self.token(lock);
                token.written_back = token.written_back.max(clock);
            }
            self.finish_sweep(worker, cx);
        }
        self.advance(worker, cx);
    }

    fn retry_faults(&mut self, block: Block, cx: &mut Context) {
        for worker in self.cache.take_waiters(block) {
            self.advance(worker, cx);
        }
    }

    /// Takes a worker's task as far as it can go.
    fn advance(&mut self, worker: WorkerId, cx: &mut Context) {
        if let Task::Recess { lock, wait } = self.client(worker).task
            && self.circles.allow_locks(cx)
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
        let Client { pending_requests, parts, publishing, queued, alarmed, exit, exit_sent, .. } =
            *self.client(worker);
        let done = match task {
            Task::Fault(ref fault) => match self.fault(worker, fault, cx) {
                Some(done) => done,
                None => return Break(task),
            },
            Task::Release { .. } if !self.circles.allow_locks(cx) => return Break(task),
            Task::Release { lock, changes, keep }
                if pending_requests == parts && self.shown_is_saved(worker, Some(lock), cx) =>
            {
                return Continue(Task::Save(lock, self.commit(worker, lock, changes, keep, cx)));
            }
            Task::Save(lock, clock) if self.watch(worker, lock, clock, cx) => Done::default(),
            Task::Publish(changes, part) if self.shown_is_saved(worker, None, cx) => {
                return Continue(self.publish(worker, changes, part, cx));
            }
            Task::Arrive(changes) if self.shown_is_saved(worker, None, cx) => {
                self.send_writes(worker, changes, cx);
                self.show_halos(worker, cx);
                return Continue(Task::Claim);
            }
            Task::Room if publishing < cx.job.limits.publishing_pages => Done::default(),
            Task::Claim if pending_requests == 0 && exit.is_none() => {
                self.claim(worker, cx);
                return Continue(Task::PendingRequests);
            }
            Task::Claim if pending_requests == 0 => return Continue(Task::PendingRequests),
            Task::PendingRequests if pending_requests == 0 => {
                self.client(worker).offers.clear();
                match self.client(worker).bound_for.take().filter(|_| exit.is_none()) {
                    Some(question) => return Continue(Task::Question(question)),
                    None => Done::default(),
                }
            }
            Task::Sleep if queued == Queued::Woken || alarmed => return Continue(self.dequeue(worker, cx)),
            Task::Dequeue if pending_requests == 0 => self.client(worker).end_wait().into(),
            Task::Question(question) if pending_requests == 0 => {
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

    /// The answer to a fault, unless it must wait. If memory is short it may only make the worker free some,
    /// and fault again.
    fn fault(&mut self, worker: WorkerId, fault: &Fault, cx: &mut Context) -> Option<Done> {
        self.clients[&worker].held.iter().for_each(|held| self.cache.vouch(fault.page, held.lock));
        let stale = self.cache.take_pending_invalidations(worker, false);
        let shown = self.cache.fault(worker, fault, cx);
        (shown.is_some() || !stale.is_empty()).then(|| Done {
            stale,
            shown: shown.unwrap_or_default(),
            ..Done::default()
        })
    }

    /// Frees a dead worker's locks, and tells the registry once its pending requests are done.
    fn bury(&mut self, worker: WorkerId, cx: &mut Context) {
        self.abandon(worker, cx);
        let client = self.client(worker);
        if let (Some(exit), 0) = (client.exit, client.pending_requests) {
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
        self.cache.trim(cx);
    }
}
