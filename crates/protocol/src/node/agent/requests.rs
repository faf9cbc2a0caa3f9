//! A worker's requests, and the tasks that they begin.

use super::Agent;
use super::client::{Publication, Sequel, Task};
use super::cuts::Flux;
use crate::barrier::Wishes;
use crate::context::{Context, Event};
use crate::page::{Fault, Need, Occasion};
use crate::types::call::{Access, Answer, Question, Refusal};
use crate::types::cell::MOST_LOCKS;
use crate::types::job::Exit;
use crate::wire::request::{Done, Request, WriteBack};
use crate::wire::{Message, ToCondHome};
use crate::{CondId, WaitId, WorkerId};

/// The signal that a worker counts as killed by, if it breaks the protocol.
const SIGSYS: i32 = 31;

impl Agent {
    pub fn handle_request(&mut self, worker: WorkerId, request: Request, cx: &mut Context) {
        if worker == WorkerId::CHECKPOINTER && !self.clients.knows(worker) {
            self.clients.add(worker, Task::Idle, cx);
        }
        if !self.clients.is_running(worker) {
            return;
        }
        let client = self.clients.of(worker);
        if !client.is_behind() {
            return self.take_request(worker, request, cx);
        }
        client.backlog.push_back(request);
        // After the posted releases can come one request, its adjourning and its cancelling.
        if client.backlog.len() > cx.job.limits.posted_releases as usize + 3 {
            self.expel(worker, cx);
        }
    }

    fn expel(&mut self, worker: WorkerId, cx: &mut Context) {
        cx.emit(Event::Warning(format!("{} broke the protocol, and counts as dead", cx.job.name_of(worker))));
        self.handle_exit(worker, Exit::Signal(SIGSYS), cx);
    }

    pub(super) fn take_request(&mut self, worker: WorkerId, request: Request, cx: &mut Context) {
        self.locks.reconcile_bias(worker, &request, cx);
        if !self.may_send(worker, &request, cx) {
            return self.expel(worker, cx);
        }
        cx.image.note_request(worker, &request);
        // After any other request, a worker with many copies has had to compare them all.
        self.clients.of(worker).is_to_follow = matches!(
            request,
            Request::Alive(_) | Request::Rewrite { .. } | Request::AwaitBytes { .. } | Request::Ask { .. }
        ) && (self.locks.holds_any(worker)
            || self.ordering.is_writer(worker));
        if !matches!(request, Request::Fetch { .. }) {
            self.pages.begin_era();
            self.pages.end_due(worker);
        }
        if request.is_answered() {
            self.pages.note_request(worker, self.locks.holds_any(worker), cx);
        }
        self.begin_task(worker, request, cx);
        self.advance_task(worker, cx);
    }

    fn begin_task(&mut self, worker: WorkerId, request: Request, cx: &mut Context) {
        let client = self.clients.of(worker);
        client.has_waited = false;
        match request {
            Request::Fetch { address, access, takes_window, operand } => {
                cx.counters.faults += 1;
                let need = if self.locks.holds_any(worker) {
                    Need::InSection(access)
                } else {
                    Need::Unlocked(access)
                };
                let exclusive = self
                    .ordering
                    .exclusive_around(worker, address.page())
                    .filter(|_| access == Access::Write);
                let under = self.locks.passing_lock(worker, cx);
                let held = self.locks.innermost(worker).take(MOST_LOCKS).collect();
                client.task = Task::Fault(Fault {
                    address,
                    need,
                    sifts_after: None,
                    exclusive,
                    takes_window,
                    operand,
                    held,
                    under,
                });
                self.sweep.begin_if_due(worker, &mut self.locks, &mut self.pages, cx);
            }
            Request::Sift(page, after) => {
                let need = Need::InSection(Access::Read);
                client.task = Task::Fault(Fault {
                    address: page.start(),
                    need,
                    sifts_after: Some(after),
                    exclusive: None,
                    takes_window: false,
                    operand: None,
                    held: Default::default(),
                    under: None,
                });
            }
            Request::Rewrite { range, after } => client.task = Task::Rewrite { range, after },
            Request::Overwrite(page, bytes) => client.task = Task::Overwrite(page, bytes),
            Request::StoredInCells(changes) => {
                self.pages.store_in_cells(&changes, cx);
                client.task = Task::PendingRequests;
            }
            Request::Discard(pages) => client.task = Task::Discard(pages, self.pages.in_flight.last()),
            Request::Acquire { lock, wait, written, .. } if !self.pages.stamp_writes(&written, cx) => {
                client.task =
                    Task::publish(Occasion::Other, WriteBack::Nothing, Sequel::Acquire { lock, wait });
            }
            Request::Acquire { lock, wait, written, unlocked } => {
                client.floor = client.floor.max(client.left_sections);
                client.wrote_in =
                    written.iter().map(|&(block, _)| block).take(cx.job.limits.kept_copies).collect();
                self.sweep.begin_if_due(worker, &mut self.locks, &mut self.pages, cx);
                self.pages.pass_on(worker, &unlocked, cx);
                self.acquire(worker, lock, wait, cx);
            }
            Request::Store(pages) => {
                self.pages.claim_large(&pages, cx);
                client.task = Task::Store { left: pages, has_asked: false };
            }
            Request::Release(release) => self.release(worker, release, cx),
            Request::Enqueue(cond, wait) => {
                client.waiter.begin_wait(cond, wait);
                self.tell_cond_home(worker, cond, ToCondHome::Enqueue(worker, wait), cx);
            }
            Request::Sleep(wait) => client.task = Task::Sleep(wait),
            Request::Signal { cond, all } => {
                self.tell_cond_home(worker, cond, ToCondHome::Signal { all }, cx)
            }
            Request::SignalNobody(cond) => {
                client.waiter.has_found_waiter = false;
                cx.send_request(worker, |id| Message::Cond(id, cond, ToCondHome::Look(worker)));
                client.task = Task::LookForWaiter;
            }
            Request::Publish { write_back, within } => {
                let (occasion, sequel) = (Occasion::Other, Sequel::Answer);
                client.task = Task::Publish(Publication { occasion, write_back, within, sequel })
            }
            Request::Arrive { barrier, needs_round, stays, within, oldest } => {
                self.seating.close(worker, barrier, &*cx.image);
                client.oldest = oldest;
                // If there are locks to write back, the barrier's round does that.
                let sequel = Sequel::Arrive(barrier, Wishes { needs_round, staying: stays.into() });
                let (occasion, write_back) = (Occasion::Barrier, WriteBack::Nothing);
                client.task = Task::Publish(Publication { occasion, write_back, within, sequel });
            }
            Request::Ask { question: Question::Locate(other), oldest }
                if self.places.contains_key(&other) =>
            {
                client.oldest = oldest;
                self.resume(worker, Ok(Answer::Node(self.places[&other])), None, cx)
            }
            Request::Ask { question, oldest } => {
                if let Question::Join(_) = question {
                    self.ordering.note_join(worker);
                }
                let used = WriteBack::Used { except: None };
                (client.oldest, client.task) = match question {
                    Question::Spawn { .. } => {
                        (oldest, Task::publish(Occasion::Spawn, used, Sequel::Ask(question)))
                    }
                    Question::Leave { .. } => {
                        // Once it is known to have left, no signal may go to a thread of its that still waits.
                        client.waiter.dequeue_all(worker, cx);
                        client.flux = Flux::Ending;
                        (None, Task::publish(Occasion::Other, used, Sequel::Ask(question)))
                    }
                    _ => (oldest, Task::Question(question)),
                };
            }
            Request::Alive(other) => {
                let pages = self.pages.take_back(worker, true, cx);
                self.reply(worker, Ok(Answer::Alive(!self.clients.has_retired(other))), pages, cx);
            }
            Request::Foresee(pages) => {
                self.pages.foresee(&pages, cx);
                let pages = self.pages.take_back(worker, false, cx);
                self.reply(worker, Ok(Answer::Done), pages, cx);
            }
            Request::Allocated(pages) => {
                self.pages.note_allocation(pages);
                self.reply(worker, Ok(Answer::Done), Done::default(), cx);
            }
            Request::Refresh | Request::Sit => {
                if let Request::Sit = request {
                    self.owe_round(worker);
                }
                let pages = self.pages.take_back(worker, true, cx);
                self.reply(worker, Ok(Answer::Done), pages, cx);
            }
            Request::Hops => {
                self.reply(worker, Ok(Answer::Hops(cx.hops.measure(worker))), Done::default(), cx)
            }
            Request::Mail(..) => unreachable!("the engine gives it to the post"),
            Request::Interrupt(_) | Request::Cede | Request::Label(_) | Request::Raced(..) => {
                unreachable!("the engine takes it out of turn")
            }
            Request::Exclusive(wish) => {
                cx.counters.wishes += 1;
                cx.races.forgive();
                client.task = Task::Exclusive;
                self.ordering.ask(worker, wish, self.locks.held_by(worker).last());
            }
            Request::Cancel => self.cancel(worker, cx),
            Request::Adjourn => self.adjourn(worker, cx),
            Request::AwaitTeam { oldest } => {
                client.oldest = oldest;
                self.await_team(worker, cx);
            }
            Request::HoldBack { pages, interrupts } => {
                client.task = Task::HoldingBack;
                client.flux = if interrupts { Flux::Changing } else { Flux::None };
                self.held_back.announce(worker, pages, cx);
            }
            Request::Handed(word) => {
                let pages = self.pages.take_back(worker, false, cx);
                self.reply(worker, Ok(Answer::Handed(self.held_back.handed(worker, word))), pages, cx);
            }
            Request::AwaitBytes { ranges, waits } => {
                client.held_back.extend(ranges.iter().map(|(range, _)| range.start.page()));
                client.task = Task::AwaitBytes(if waits { ranges } else { Vec::new() });
            }
        }
    }

    fn tell_cond_home(&mut self, worker: WorkerId, cond: CondId, action: ToCondHome, cx: &mut Context) {
        cx.send_request(worker, |id| Message::Cond(id, cond, action));
        self.clients.of(worker).task = Task::PendingRequests;
    }

    fn cancel(&mut self, worker: WorkerId, cx: &mut Context) {
        match self.clients.of(worker).task {
            Task::Acquire(lock) => {
                self.locks.withdraw(worker, lock);
                self.reply(worker, Err(Refusal::TimedOut), Done::default(), cx);
            }
            Task::Publish(Publication { sequel: ref mut sequel @ Sequel::Acquire { .. }, .. })
            | Task::Publishing(ref mut sequel @ Sequel::Acquire { .. }) => {
                *sequel = Sequel::Refuse(Refusal::TimedOut)
            }
            Task::Publish(Publication { sequel: Sequel::Arrive(..), .. })
            | Task::Publishing(Sequel::Arrive(..))
            | Task::Answer(Question::Barrier(_)) => self.clients.of(worker).is_withdrawing = true,
            Task::AwaitBytes(_) => self.reply(worker, Err(Refusal::TimedOut), Done::default(), cx),
            Task::Sleep(wait) => {
                self.clients.of(worker).waiter.dequeue(worker, wait, cx);
                self.clients.of(worker).task = Task::Dequeue(wait);
            }
            Task::Question(Question::Join(thread)) | Task::Answer(Question::Join(thread)) => {
                self.clients.of(worker).task = Task::Question(Question::TryJoin(thread))
            }
            _ => {}
        }
    }

    /// Whether a sound worker could send this now. A program can scribble on its worker's memory.
    fn may_send(&self, worker: WorkerId, request: &Request, cx: &Context) -> bool {
        let Some(client) = self.clients.get(worker) else { return false };
        let holds = |lock| self.locks.holds(worker, lock);
        match request {
            _ if !request.is_in_range() => false,
            Request::Cancel | Request::Adjourn => true,
            _ if !matches!(client.task, Task::Idle) => false,
            // A job that resumes this one would have no tombstones.
            Request::Discard(_) => cx.log_writer.is_none(),
            Request::Ask { question: Question::Barrier(_), .. } => false,
            Request::Acquire { lock, .. } => !holds(*lock),
            Request::Release(it) if it.is_posted && (it.keep || !cx.job.runs_ahead()) => false,
            Request::Release(release) => holds(release.lock),
            Request::Store(_) => cx.job.runs_ahead() && self.locks.holds_any(worker),
            Request::Enqueue(_, wait) => !client.waiter.is_waiting(*wait),
            Request::Sleep(wait) => *wait != WaitId::default() || client.waiter.is_waiting(*wait),
            Request::Arrive { .. } => client.adjourned.is_none(),
            Request::AwaitTeam { .. } => client.adjourned.is_some(),
            _ => true,
        }
    }
}
