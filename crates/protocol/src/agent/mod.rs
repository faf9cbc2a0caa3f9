//! The agent: a node acting for its own workers.
//!
//! Each worker has one [`Task`] at a time, and [`Agent::advance`] takes it as far as it can go. The locks
//! are in [`token`] and [`sections`], the pages in [`cache`] and [`publication`].

mod cache;
mod client;
mod errands;
mod publication;
mod questions;
mod reader;
mod sections;
mod token;

pub use sections::LockStatus;

use crate::call::{Answer, Question, Refusal};
use crate::engine::{Context, Output};
use crate::job::Exit;
use crate::message::{Message, Ticket, ToCondHome, ToPageHome, ToSteward};
use crate::registry::Ask;
use crate::request::{Done, Part, Reply, Request};
use crate::{Epoch, LockId, WorkerId};
use cache::Cache;
use client::{Client, Queued, Task};
use errands::Errands;
use lockclock_memory::Block;
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::ControlFlow::{self, Break, Continue};
use token::Token;

/// Pages that one worker may have on their way to their homes. Beyond it the worker waits.
const PUBLISHING_PAGES: usize = 1024;

#[derive(Default)]
pub(crate) struct Agent {
    clients: FxHashMap<WorkerId, Client>,
    tokens: FxHashMap<LockId, Token>,
    beside: sections::Beside,
    cache: Cache,
    errands: Errands,
    /// How many of the registry's facts have come, and what they said.
    facts: u32,
    retired: FxHashSet<WorkerId>,
    publishing: FxHashSet<LockId>,
    warned: bool,
    ended: bool,
}

impl Agent {
    pub fn new(cx: &mut Context) -> Self {
        let mut agent = Self::default();
        for (worker, node) in cx.job.first_workers() {
            if node == cx.me {
                agent.start(worker, Vec::new(), cx);
            }
        }
        agent
    }

    fn client(&mut self, worker: WorkerId) -> &mut Client {
        self.clients.get_mut(&worker).expect("the worker is this node's")
    }

    fn token(&mut self, lock: LockId) -> &mut Token {
        self.tokens.entry(lock).or_default()
    }

    pub fn handle_request(&mut self, worker: WorkerId, request: Request, cx: &mut Context) {
        let Some(client) = self.clients.get_mut(&worker).filter(|client| client.exit.is_none()) else {
            return;
        };
        if self.ended {
            return;
        }
        if !client.may_send(&request) {
            const SIGSYS: i32 = 31;
            cx.emit(Output::Warning(format!(
                "{} broke the protocol, and counts as dead",
                cx.job.name_of(worker)
            )));
            return self.handle_exit(worker, Exit::Signal(SIGSYS), cx);
        }
        match request {
            Request::Fetch { page, stamped } => {
                cx.counters.faults += 1;
                client.task = Task::Fault { page, stamped };
            }
            Request::Acquire { lock, wait } => self.acquire(worker, lock, wait, cx),
            Request::Release { lock, changes, keep, withheld } => {
                self.token(lock).withheld |= withheld;
                self.release(worker, lock, changes, keep, cx);
            }
            Request::Enqueue(cond) => {
                (client.queued, client.task) = (Queued::Joining(cond), Task::Errands(Ok(Answer::Done)));
                self.send_errand(
                    worker,
                    |ticket| Message::Cond(cond, ticket, ToCondHome::Enqueue(worker)),
                    cx,
                );
            }
            Request::Sleep => client.task = Task::Sleep,
            Request::Signal { cond, all } => {
                client.task = Task::Errands(Ok(Answer::Done));
                self.send_errand(
                    worker,
                    |ticket| Message::Cond(cond, ticket, ToCondHome::Signal { all }),
                    cx,
                );
            }
            Request::Publish { changes, part } => client.task = Task::Publish(changes, part),
            Request::Ask { question, oldest } => {
                (client.oldest, client.task) = (oldest, Task::Question(question))
            }
            Request::Alive(other) => {
                let outcome = Ok(Answer::Alive(!self.retired.contains(&other)));
                let stale = self.cache.take_arrears(worker, true);
                self.reply(worker, Done { stale, ..outcome.into() }, cx);
            }
            Request::Cancel => self.cancel(worker, cx),
            Request::Surrender(surrender) => return self.surrender(worker, surrender, cx),
            Request::Shed => return self.cache.handle_shed(worker),
        }
        self.advance(worker, cx);
    }

    fn cancel(&mut self, worker: WorkerId, cx: &mut Context) {
        match self.client(worker).task {
            Task::Acquire(lock) => {
                self.withdraw(worker, lock);
                self.reply(worker, Err(Refusal::TimedOut).into(), cx);
            }
            Task::Sleep => self.client(worker).task = self.dequeue(worker, cx),
            _ => {}
        }
    }

    /// Takes a worker out of its condition variable's queue, if it is still in it.
    fn dequeue(&mut self, worker: WorkerId, cx: &mut Context) -> Task {
        if let Queued::In(cond) | Queued::Joining(cond) = self.client(worker).queued {
            self.send_errand(worker, |ticket| Message::Cond(cond, ticket, ToCondHome::Dequeue(worker)), cx);
        }
        Task::Dequeue
    }

    /// What a dead worker had begun to save or publish is finished. All else that it wanted is dropped.
    pub fn handle_exit(&mut self, worker: WorkerId, exit: Exit, cx: &mut Context) {
        let Some(client) = self.clients.get_mut(&worker).filter(|client| client.exit.is_none()) else {
            return;
        };
        if self.ended {
            return;
        }
        client.exit = Some(exit);
        for (block, pages) in std::mem::take(&mut client.recalled) {
            cx.tell_page_home(block, ToPageHome::Lost(worker, pages));
        }
        match std::mem::take(&mut client.task) {
            Task::Acquire(lock) => self.withdraw(worker, lock),
            task @ (Task::Release { .. } | Task::Save(..) | Task::Publish(..)) => client.task = task,
            _ => {}
        }
        self.dequeue(worker, cx);
        self.cache.remove_worker(worker);
        self.advance(worker, cx);
        self.send_arrivals(cx);
    }

    pub fn handle_wake(&mut self, worker: WorkerId, cx: &mut Context) {
        self.client(worker).queued = Queued::Woken;
        self.advance(worker, cx);
    }

    pub fn handle_done(&mut self, ticket: Ticket, cx: &mut Context) {
        let errand = self.errands.finish(ticket);
        if let Message::Cond(cond, _, ToCondHome::Enqueue(_)) = errand.message {
            self.client(errand.worker).queued = Queued::In(cond);
        }
        self.errand_done(errand.worker, cx);
    }

    /// Reports what this node holds, and asks again for all that it was waiting for.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        self.cache.enter(previous, cx);
        self.errands.enter(cx);
        self.ask_again(cx);
        for (&lock, token) in &mut self.tokens {
            token.enter(lock, cx);
            token.advance(lock, cx);
        }
        for client in self.clients.values_mut().filter(|client| matches!(client.queued, Queued::In(_))) {
            client.queued = Queued::Woken;
        }
        self.advance_all(cx);
    }

    fn advance_all(&mut self, cx: &mut Context) {
        for worker in self.clients.keys().copied().collect::<Vec<_>>() {
            self.advance(worker, cx);
        }
    }

    fn send_errand(&mut self, worker: WorkerId, message: impl FnOnce(Ticket) -> Message, cx: &mut Context) {
        self.client(worker).errands += 1;
        self.errands.send(worker, message, cx);
    }

    fn errand_done(&mut self, worker: WorkerId, cx: &mut Context) {
        let client = self.client(worker);
        client.errands -= 1;
        if client.errands == 0 {
            for (lock, clock) in std::mem::take(&mut client.folding) {
                let token = self.token(lock);
                token.folded = token.folded.max(clock);
            }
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
        let Client { errands, publishing, queued, alarmed, exit, exit_sent, .. } = *self.client(worker);
        let done = match task {
            Task::Fault { page, stamped } => {
                let stale = self.cache.take_arrears(worker, false);
                match self.cache.fault(worker, page, stamped, cx) {
                    Some(shown) => Done { stale, shown, ..Done::default() },
                    None if stale.is_empty() => return Break(task),
                    // The worker frees memory now, and faults again.
                    None => Done { stale, ..Done::default() },
                }
            }
            Task::Release { lock, changes, keep }
                if errands == 0 && self.shown_is_saved(worker, Some(lock), cx) =>
            {
                return Continue(Task::Save(lock, self.commit(worker, lock, changes, keep, cx)));
            }
            Task::Save(lock, clock) if self.watch(worker, lock, clock, cx) => Done::default(),
            Task::Publish(changes, part) if self.shown_is_saved(worker, None, cx) => {
                self.send_writes(worker, changes, cx);
                return Continue(match part {
                    Part::More => Task::Room,
                    Part::BeforeBarrier => Task::Claim,
                    Part::Last { except } => {
                        self.fold_used(worker, except, cx);
                        Task::Errands(Ok(Answer::Done))
                    }
                });
            }
            Task::Room if publishing < PUBLISHING_PAGES => Done::default(),
            Task::Claim if errands == 0 => {
                if exit.is_none() {
                    self.claim(worker, cx);
                }
                return Continue(Task::Errands(Ok(Answer::Done)));
            }
            Task::Errands(outcome) if errands == 0 => {
                self.client(worker).offers.clear();
                Done { exclusive: self.take_claimed(worker, cx), ..outcome.into() }
            }
            Task::Sleep if queued == Queued::Woken || alarmed => return Continue(self.dequeue(worker, cx)),
            Task::Dequeue if errands == 0 => {
                let client = self.client(worker);
                (client.queued, client.alarmed) = (Queued::No, false);
                if queued == Queued::Woken || alarmed {
                    Done::default()
                } else {
                    Err(Refusal::TimedOut).into()
                }
            }
            Task::Question(question) if errands == 0 => {
                if matches!(question, Question::Leave { .. }) {
                    self.abandon(worker, cx);
                }
                return Break(self.ask(worker, question, cx));
            }
            Task::Idle if exit.is_some() && !exit_sent => {
                self.abandon(worker, cx);
                if let (Some(exit), 0) = (exit, errands) {
                    let client = self.client(worker);
                    client.exit_sent = true;
                    if !client.retired {
                        cx.tell_steward(ToSteward::Asks(vec![Ask::Exit(worker, exit)]));
                    }
                }
                return Break(task);
            }
            _ => return Break(task),
        };
        self.reply(worker, done, cx);
        Continue(Task::Idle)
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
