//! Workers' questions to the registry, and the facts that it tells every node.

use super::Agent;
use super::client::{Client, Task};
use crate::WorkerId;
use crate::barrier::Wishes;
use crate::context::{Context, Event};
use crate::registry::{Ask, Fact};
use crate::types::call::{Answer, Barrier, Outcome, Question};
use crate::types::job::Ending;
use crate::wire::request::Done;
use crate::wire::{Arrival, ToCoordinator};
use lockclock_memory::Stamp;
use std::collections::BTreeMap;

impl Agent {
    pub fn facts(&self) -> u32 {
        self.facts
    }

    /// Tells the coordinator that this node's home has written back its locks.
    pub fn finish_round(&mut self, cx: &mut Context) {
        let floor = self.clients.floor().into_iter().chain(self.pages.oldest()).fold(cx.time, Stamp::min);
        cx.tell_coordinator(ToCoordinator::RoundDone { floor, time: cx.time });
    }

    pub(super) fn ask(&mut self, worker: WorkerId, question: Question, cx: &mut Context) {
        if let Some(answer) = self.recall(&question, cx) {
            return self.resume(worker, Ok(answer), Done::default(), cx);
        }
        if let Question::Leave { .. } = question {
            self.abandon(worker, cx);
        }
        if !self.locks.holds_any(worker) {
            self.pages.note_sleep(worker);
        }
        let client = self.clients.of(worker);
        let number = client.next_question();
        if let Question::Barrier(barrier) = question {
            client.task = Task::Answer { question, sent: false };
            let wishes = Wishes { needs_round: client.needs_round, staying: client.stays.into() };
            if self.meshes.gather(worker, barrier, wishes) {
                return;
            }
            let gathered = self.barriers.arrive(worker, barrier);
            return self.send_arrivals(gathered, cx);
        }
        cx.tell_coordinator(ToCoordinator::Asks(vec![Ask::Question(worker, number, question.clone())]));
        client.task = Task::Answer { question, sent: true };
    }

    /// The answer to a question, if the registry could never give another than this node knows.
    fn recall(&self, question: &Question, cx: &Context) -> Option<Answer> {
        match *question {
            Question::Child(parent, index) => self.spawns.child(parent, index).map(Answer::Spawned),
            Question::MarkScratch(ref pages) if pages.is_empty() || !cx.job.outlives_workers() => {
                Some(Answer::Done)
            }
            Question::Join(thread) => self.clients.result_of(thread).map(Answer::Joined),
            _ => None,
        }
    }

    pub(super) fn send_arrivals(&mut self, workers: Vec<WorkerId>, cx: &mut Context) {
        let (mut arrivals, updates) =
            (Vec::new(), self.pages.unacknowledged_updates().keys().last().copied());
        planted::bug!(BarrierOvertakesUpdates => let updates = None::<crate::wire::RequestId>);
        for worker in workers {
            let Client { task, asked, needs_round, .. } = self.clients.of(worker);
            if let Task::Answer { question: Question::Barrier(barrier), sent } = task {
                arrivals.push(Arrival {
                    worker,
                    number: *asked,
                    barrier: *barrier,
                    needs_round: *needs_round,
                    is_updating: updates.is_some(),
                });
                *sent = true;
                updates.iter().for_each(|&last| self.barriers.await_updates(worker, last));
            }
        }
        if !arrivals.is_empty() {
            cx.tell_coordinator(ToCoordinator::Arrivals(arrivals));
        }
    }

    /// Lets go the barriers that have waited for this node's borrowers.
    pub(super) fn report_updates(&mut self, cx: &mut Context) {
        let first = self.pages.unacknowledged_updates().keys().next().copied();
        let workers = self.barriers.take_updated(first);
        if !workers.is_empty() {
            cx.tell_coordinator(ToCoordinator::Updated(workers));
        }
    }

    /// In a new epoch, sends again all that the registry has not answered. A barrier then has a round in any case.
    pub(super) fn ask_again(&mut self, cx: &mut Context) {
        let mut asks = Vec::new();
        for (worker, client) in self.clients.iter() {
            if let Task::Answer { question, sent: true } = &client.task {
                asks.push(Ask::Question(worker, client.asked, question.clone()));
            }
            if let Some(exit) = client.exit
                && client.exit_sent
                && !client.retired
            {
                asks.push(Ask::Exit(worker, exit));
            }
        }
        if !asks.is_empty() {
            cx.tell_coordinator(ToCoordinator::Asks(asks));
        }
    }

    pub fn handle_answers(&mut self, answers: Vec<(WorkerId, u64, Outcome)>, cx: &mut Context) {
        let mut teams = BTreeMap::<Barrier, Vec<_>>::new();
        for (worker, number, outcome) in answers {
            match *self.clients.of(worker) {
                Client { asked, .. } if asked != number => {}
                _ if self.spawns.unregistered(worker) > 0 => {
                    if let Ok(Answer::Spawned(first)) = outcome {
                        self.spawns.handle_answer(worker, first, &mut self.clients, cx);
                        self.advance(worker, cx);
                    }
                }
                Client { task: Task::Answer { question: Question::Barrier(barrier), .. }, .. } => {
                    self.clients.of(worker).task = Task::Idle;
                    teams.entry(barrier).or_default().push((worker, outcome));
                }
                Client { task: Task::Answer { ref question, .. }, .. } => {
                    if let Question::MarkScratch(pages) = question.clone() {
                        self.pages.scratch.handle_answer(pages);
                    }
                    self.clients.of(worker).task = Task::Wake(Some(outcome));
                    self.advance(worker, cx);
                }
                _ => {}
            }
        }
        teams.into_iter().for_each(|(barrier, answers)| self.pass(barrier, answers, false, cx));
    }

    /// Answers this node's members of a team that has met, once or twice.
    pub(super) fn pass(
        &mut self,
        barrier: Barrier,
        answers: Vec<(WorkerId, Outcome)>,
        is_double: bool,
        cx: &mut Context,
    ) {
        let members: Vec<WorkerId> = answers.iter().map(|&(worker, _)| worker).collect();
        self.barriers.pass(barrier, &members, answers.iter().all(|(_, outcome)| outcome.is_ok()), cx);
        for (worker, outcome) in answers {
            let seats = self.barriers.seats_of(worker).to_vec();
            self.locks.pass_barrier(worker, !seats.is_empty());
            self.pages.withhold_at_barrier(worker, cx);
            self.resume(worker, outcome, Done { seats, is_double, ..Done::default() }, cx);
        }
    }

    /// Answers a worker that has waited for the registry.
    pub(super) fn resume(
        &mut self,
        worker: WorkerId,
        outcome: Outcome,
        Done { seats, is_double, .. }: Done,
        cx: &mut Context,
    ) {
        if matches!(outcome, Ok(Answer::Joined(_)) | Err(_)) {
            self.locks.assume_all_heard(worker, cx);
        }
        let client = self.clients.of(worker);
        client.floor = client.oldest.map_or(cx.time, |oldest| oldest.min(cx.time));
        let pages = self.pages.take_back(worker, true, cx);
        self.reply(worker, outcome, Done { seats, is_double, ..pages }, cx);
    }

    pub fn handle_fact(&mut self, fact: Fact, cx: &mut Context) {
        self.facts += 1;
        match fact {
            Fact::Spawned(worker, node, start) if node == cx.me => self.start(worker, start, cx),
            Fact::Spawned(..) => {}
            Fact::Left(worker, value) => {
                self.clients.retire(worker, Some(value));
                self.forget_departed(cx);
            }
            Fact::Died(death) => {
                cx.emit(Event::Died(death));
                self.clients.retire(death.worker, None);
                self.forget_departed(cx);
                self.condvars.handle_death();
                self.barriers.handle_death(cx);
                self.advance_all(cx);
            }
            Fact::Publishing(lock) => {
                self.locks.make_publishing(lock);
                self.revoke_biases(cx);
                self.warnings.handle_publishing(lock, cx);
            }
            Fact::Scratch(region) => {
                cx.log_writer.iter_mut().for_each(|log_writer| log_writer.scratch.add(region.clone()))
            }
            Fact::MarkedScratch(pages) => self.pages.scratch.handle_fact(pages),
            Fact::Ended(ending) => self.end(ending, cx),
        }
    }

    pub(super) fn start(&mut self, worker: WorkerId, start: Vec<u8>, cx: &mut Context) {
        self.clients.add(worker, Task::Wake(None), cx);
        self.condvars.add_worker(worker);
        self.locks.assume_all_heard(worker, cx);
        cx.emit(Event::Start { worker, start });
        self.advance(worker, cx);
    }

    pub fn end(&mut self, ending: Ending, cx: &mut Context) {
        if self.clients.has_job_ended() {
            return;
        }
        self.clients.end_job();
        let is_leaving =
            |client: &Client| matches!(client.task, Task::Answer { question: Question::Leave { .. }, .. });
        for worker in self.clients.select(is_leaving) {
            self.reply(worker, Ok(Answer::Done), Done::default(), cx);
        }
        cx.emit(Event::Ended(ending));
    }
}
