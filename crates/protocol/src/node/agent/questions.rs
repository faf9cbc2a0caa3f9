//! Workers' questions to the registry or to a mesh, and the facts that the registry tells every node.

use super::Agent;
use super::client::{Client, Task};
use crate::WorkerId;
use crate::barrier::{MeshEvent, Passage, Permission, Wishes};
use crate::context::{Context, Event};
use crate::registry::{Ask, Fact};
use crate::types::call::{Answer, Barrier, Outcome, Question, Refusal};
use crate::types::job::{Death, Ending, Mode};
use crate::wire::request::{Done, Pass};
use crate::wire::{Arrival, ToCoordinator};
use lockclock_memory::Stamp;
use std::collections::BTreeMap;

impl Agent {
    /// Tells the coordinator that this node's home has written back its locks.
    pub fn finish_round(&mut self, cx: &mut Context) {
        let floor = self.clients.floor().into_iter().chain(self.pages.oldest()).fold(cx.time, Stamp::min);
        cx.tell_coordinator(ToCoordinator::RoundDone { floor, time: cx.time });
    }

    pub fn handle_flush(&mut self, ends_saves: bool, cx: &mut Context) {
        if ends_saves {
            self.permission = Permission::Withdrawn;
        }
        self.locks.begin_flush(cx);
    }

    /// Some node wants to save writes that this one's barriers must then show.
    pub fn expect_saves(&mut self, cx: &mut Context) {
        self.is_all_written_back = false;
        self.seating.close_all(&*cx.image);
        cx.tell_coordinator(ToCoordinator::ExpectsSaves);
    }

    pub fn handle_may_save(&mut self, cx: &mut Context) {
        self.permission = Permission::Given;
        for worker in self.clients.select(|client| client.is_promised) {
            self.advance(worker, cx);
        }
    }

    /// Whether a barrier needs a round, whatever its own members have done.
    fn may_miss_saves(&self, cx: &Context) -> bool {
        !self.is_all_written_back && !cx.job.runs_ahead()
    }

    pub(super) fn ask(&mut self, worker: WorkerId, question: Question, cx: &mut Context) {
        if let Some(answer) = self.recall(&question, cx) {
            return self.resume(worker, Ok(answer), None, cx);
        }
        if let Question::Leave { .. } = question {
            self.abandon(worker, cx);
        }
        let number = self.await_answer(worker, question.clone());
        cx.ask_registry(Ask::Question(worker, number, question));
    }

    /// A worker has published, and goes to its team's mesh, if that has one, or else to the registry.
    pub(super) fn arrive(&mut self, worker: WorkerId, barrier: Barrier, wishes: Wishes, cx: &mut Context) {
        let number = self.await_answer(worker, Question::Barrier(barrier));
        let owes_round = std::mem::take(&mut self.clients.of(worker).owes_round);
        planted::bug!(SeatedLockOwesNoRound => let owes_round = false);
        let needs_round = wishes.needs_round || owes_round || self.may_miss_saves(cx);
        let wishes = Wishes { needs_round, ..wishes };
        self.arrivals.arrive(Arrival { worker, number, barrier, needs_round });
        if !self.meshes.gather(worker, barrier, wishes) {
            self.arrivals.submit(worker, self.pages.in_flight.updates(), cx);
        }
    }

    /// A worker that has used locks is about to take a seat.
    pub(super) fn owe_round(&mut self, worker: WorkerId) {
        for member in self.seating.team_of(worker) {
            if self.clients.knows(member) {
                self.clients.of(member).owes_round = true;
            }
        }
    }

    /// Has a worker wait for the answer to a question, and gives that question's number.
    fn await_answer(&mut self, worker: WorkerId, question: Question) -> u64 {
        if !self.locks.holds_any(worker) {
            self.pages.note_sleep(worker);
        }
        let client = self.clients.of(worker);
        client.task = Task::Answer(question);
        client.asked += 1;
        client.asked
    }

    /// The answer to a question, if the registry could never give another than this node knows.
    fn recall(&self, question: &Question, cx: &Context) -> Option<Answer> {
        match *question {
            Question::MarkScratch(ref pages) if pages.is_empty() || !cx.job.outlives_workers() => {
                Some(Answer::Done)
            }
            // Only a rank's may have the name of an old one, whose members could yet die.
            Question::NewBarrier(_) if cx.job.mode == Mode::Threads && !self.clients.knows_of_a_death() => {
                Some(Answer::Done)
            }
            Question::Join(thread) => self.clients.result_of(thread).map(Answer::Joined),
            _ => None,
        }
    }

    pub fn handle_answers(&mut self, answers: Vec<(WorkerId, u64, Outcome)>, cx: &mut Context) {
        let mut teams = BTreeMap::<Barrier, Vec<_>>::new();
        for (worker, number, outcome) in answers {
            match *self.clients.of(worker) {
                Client { asked, .. } if asked != number => {}
                Client { adjourned: Some((_, ref mut answer @ None)), .. } => {
                    *answer = Some(outcome);
                    self.advance(worker, cx);
                }
                Client { task: Task::Answer(Question::Barrier(_)), .. } if outcome == Err(Refusal::Busy) => {
                    self.clients.of(worker).task = Task::Wake(Some(Err(Refusal::TimedOut)));
                    self.advance(worker, cx);
                }
                Client { task: Task::Answer(Question::Barrier(barrier)), .. } => {
                    self.clients.of(worker).task = Task::Idle;
                    teams.entry(barrier).or_default().push((worker, outcome));
                }
                Client { task: Task::Answer(ref question), .. } => {
                    if let Question::MarkScratch(pages) = question.clone() {
                        self.pages.scratch.handle_answer(pages);
                    }
                    self.clients.of(worker).task = Task::Wake(Some(outcome));
                    self.advance(worker, cx);
                }
                _ => {}
            }
        }
        teams.into_iter().for_each(|(barrier, answers)| self.pass(barrier, answers, Pass::Single, cx));
    }

    /// Does all that follows from what the meshes have heard.
    pub(super) fn advance_meshes(&mut self, cx: &mut Context) {
        loop {
            if self.meshes.wants_to_arrive() {
                self.meshes.arrive(self.pages.in_flight.updates(), self.clients.awake(), cx);
            }
            if !self.meshes.is_stirred() {
                return;
            }
            while let Some(event) = self.meshes.poll(self.pages.in_flight.last(), cx) {
                self.handle_mesh_event(event, cx);
            }
            self.pages.set_quiesced(self.meshes.is_quiesced());
            for worker in self.meshes.take_watchers() {
                self.advance(worker, cx);
            }
        }
    }

    fn handle_mesh_event(&mut self, event: MeshEvent, cx: &mut Context) {
        match event {
            MeshEvent::Passed(Passage { barrier, members, pass, has_serial }) => {
                cx.counters.mesh_meetings += u64::from(has_serial);
                let passed =
                    |(place, member)| (member, Ok(Answer::Passed { serial: has_serial && place == 0 }));
                let living = members.into_iter().enumerate().filter(|&(_, it)| self.clients.is_running(it));
                let answers = living.map(passed).collect();
                self.pass(barrier, answers, pass, cx);
            }
            MeshEvent::Closed { waiting } => {
                for worker in waiting {
                    self.arrivals.submit(worker, self.pages.in_flight.updates(), cx);
                }
            }
        }
    }

    /// Answers this node's members of a team that has met, once or twice.
    pub(super) fn pass(
        &mut self,
        barrier: Barrier,
        answers: Vec<(WorkerId, Outcome)>,
        pass: Pass,
        cx: &mut Context,
    ) {
        let members: Vec<WorkerId> = answers.iter().map(|&(worker, _)| worker).collect();
        let may_seat = answers.iter().all(|(_, outcome)| outcome.is_ok()) && !self.may_miss_saves(cx);
        self.seating.pass(barrier, &members, may_seat, cx);
        for (worker, outcome) in answers {
            self.arrivals.forget(worker);
            if !std::mem::take(&mut self.clients.of(worker).has_run_since_arrival) {
                self.locks.pass_barrier(worker);
            }
            self.resume(worker, outcome, Some(pass), cx);
        }
    }

    /// Answers a worker that has waited for the registry, which may have been to `pass` a barrier.
    pub(super) fn resume(
        &mut self,
        worker: WorkerId,
        outcome: Outcome,
        pass: Option<Pass>,
        cx: &mut Context,
    ) {
        let client = self.clients.of(worker);
        client.floor = client.oldest.map_or(cx.time, |oldest| oldest.min(cx.time));
        let pages = self.pages.take_back(worker, true, cx);
        let seats = if pass.is_some() { self.seating.of(worker).to_vec() } else { Vec::new() };
        self.reply(worker, outcome, Done { seats, pass: pass.unwrap_or_default(), ..pages }, cx);
    }

    pub fn handle_fact(&mut self, fact: Fact, cx: &mut Context) {
        self.facts += 1;
        match fact {
            Fact::Spawned(worker, node, _) => _ = self.places.insert(worker, node),
            Fact::Left(worker, _) | Fact::Died(Death { worker, .. }) => _ = self.places.remove(&worker),
            _ => {}
        }
        match fact {
            Fact::Spawned(worker, node, start) if node == cx.me => self.start(worker, start, cx),
            Fact::Spawned(..) => {}
            Fact::Left(worker, value) => {
                self.clients.retire(worker, Some(value));
                self.end_hold(worker, cx);
                self.cuts.forget(worker);
                self.forget_departed(cx);
                if self.held_back.forget(worker) {
                    self.advance_all(cx);
                }
            }
            Fact::Died(death) => {
                cx.emit(Event::Died(death));
                self.clients.retire(death.worker, None);
                self.end_hold(death.worker, cx);
                self.held_back.forget(death.worker);
                self.cuts.forget(death.worker);
                self.has_orphans = true;
                self.forget_departed(cx);
                self.clients.waiters().for_each(|waiter| waiter.handle_death());
                self.seating.close_all(&*cx.image);
                self.advance_all(cx);
            }
            Fact::Publishing(_) => {}
            Fact::Scratch(region) => {
                cx.log_writer.iter_mut().for_each(|it| it.scratch.insert(region.clone()))
            }
            Fact::SavedPrivately => self.has_private_saves = true,
            Fact::Cut(worker, _, is_cut) => self.handle_cut(worker, is_cut, cx),
            Fact::Orphan => self.has_orphans = true,
            Fact::UnmarkedScratch(pages) => self.pages.unmark(pages, cx),
            Fact::MarkedScratch(pages) => self.pages.scratch.handle_fact(pages),
            Fact::Ended(ending) => self.end(ending, cx),
        }
    }

    pub(super) fn start(&mut self, worker: WorkerId, start: Vec<u8>, cx: &mut Context) {
        self.clients.add(worker, Task::Wake(None), cx);
        self.clients.of(worker).held_back.extend(self.held_back.pages());
        let run = cx.log_writer.as_ref().map_or(0, |log_writer| log_writer.run().number);
        cx.emit(Event::Start { worker, start, run });
        self.ordering.add(worker, cx);
        self.advance(worker, cx);
    }

    pub fn end(&mut self, ending: Ending, cx: &mut Context) {
        if self.clients.has_job_ended() {
            return;
        }
        self.clients.end_job();
        cx.races.forgive();
        let is_leaving = |client: &Client| matches!(client.task, Task::Answer(Question::Leave { .. }));
        for worker in self.clients.select(is_leaving) {
            self.reply(worker, Ok(Answer::Done), Done::default(), cx);
        }
        cx.emit(Event::Ended(ending));
    }
}
