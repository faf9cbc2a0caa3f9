//! Workers' questions to the registry, and the facts that it tells every node.

use super::Agent;
use super::client::{Client, Task};
use crate::barrier::RoundReport;
use crate::context::{Context, Output};
use crate::registry::{Ask, Fact};
use crate::types::call::{Answer, Barrier, Outcome, Question};
use crate::types::job::Ending;
use crate::wire::ToCoordinator;
use crate::wire::request::Done;
use crate::{NodeId, WorkerId};
use lockclock_memory::Stamp;

impl Agent {
    pub fn facts(&self) -> u32 {
        self.facts
    }

    pub fn begin_round(&mut self, proposed: Vec<Vec<NodeId>>) {
        self.barriers.begin_round(proposed);
        self.pages.cache.doubt_delegations();
    }

    /// Tells the coordinator that this node's home has written back its locks.
    pub fn finish_round(&mut self, cx: &mut Context) {
        let tasks = || self.clients.values().map(|client| &client.task);
        let report = RoundReport {
            floor: self.floor(),
            is_saving: tasks().any(|task| matches!(task, Task::Save(..))),
            is_calling: tasks().any(|task| matches!(task, Task::Recess { .. } | Task::Release { .. })),
        };
        self.barriers.finish_round(report, cx);
    }

    /// No write of this node's workers that is not yet saved or published is earlier than this.
    fn floor(&self) -> Stamp {
        let floor = |client: &Client| match client.task {
            _ if client.exit_sent || client.retired => None,
            // Its answer will bring it the node's time.
            Task::Answer { .. } => client.oldest,
            _ => Some(client.floor),
        };
        self.clients.values().filter_map(floor).chain(self.circles.oldest()).min().unwrap_or(Stamp(u64::MAX))
    }

    pub(super) fn ask(&mut self, worker: WorkerId, question: Question, cx: &mut Context) -> Task {
        self.client(worker).asked += 1;
        if let Question::Barrier(barrier) = question {
            self.wish(worker, barrier, cx);
        }
        let client = self.client(worker);
        let sent = question != Question::Barrier(Barrier::All) || client.habit.meeting.is_some();
        if sent {
            cx.tell_coordinator(ToCoordinator::Asks(vec![client.ask(worker, &question)]));
        }
        Task::Answer { question, sent }
    }

    /// The barrier of all cannot complete without this node's ranks, so they go in one message.
    pub(super) fn send_arrivals(&mut self, cx: &mut Context) {
        let arrived = |client: &Client| {
            matches!(client.task, Task::Answer { question: Question::Barrier(_) | Question::Join(_), .. })
        };
        if !self.clients.values().all(|client| client.retired || client.exit.is_some() || arrived(client)) {
            return;
        }
        let mut asks = Vec::new();
        for (&worker, client) in &mut self.clients {
            if let Task::Answer { question, sent: sent @ false } = &mut client.task {
                asks.push(Ask::Question(worker, client.asked, question.clone()));
                *sent = true;
            }
        }
        if !asks.is_empty() {
            cx.tell_coordinator(ToCoordinator::Asks(asks));
        }
    }

    /// In a new epoch, sends again all that the registry has not answered.
    pub(super) fn ask_again(&mut self, cx: &mut Context) {
        let mut asks = Vec::new();
        for (&worker, client) in &self.clients {
            if let Task::Answer { question, sent: true } = &client.task {
                asks.push(client.ask(worker, question));
            }
            asks.extend(
                client
                    .exit
                    .filter(|_| client.exit_sent && !client.retired)
                    .map(|exit| Ask::Exit(worker, exit)),
            );
        }
        if !asks.is_empty() {
            cx.tell_coordinator(ToCoordinator::Asks(asks));
        }
    }

    pub fn handle_answers(&mut self, answers: Vec<(WorkerId, u64, Outcome)>, cx: &mut Context) {
        for (worker, number, outcome) in answers {
            let has_exclusive_pages = self.pages.has_exclusive_pages(worker);
            let client = self.client(worker);
            let Task::Answer { question, .. } = &client.task else { continue };
            if number != client.asked {
                continue;
            }
            if matches!(question, Question::Leave { .. }) && has_exclusive_pages {
                client.task = Task::Linger;
                continue;
            }
            let at_barrier = matches!(question, Question::Barrier(_));
            if at_barrier {
                client.habit.meeting = None;
                self.locks.pass_barrier(worker);
            }
            self.resume(worker, outcome, at_barrier, cx);
        }
    }

    /// Answers a worker that has waited for the registry, or for its circle.
    pub(super) fn resume(&mut self, worker: WorkerId, outcome: Outcome, at_barrier: bool, cx: &mut Context) {
        if at_barrier {
            self.barriers.pass(worker);
        }
        let client = self.client(worker);
        client.floor = client.oldest.map_or(cx.time, |oldest| oldest.min(cx.time));
        let all_is_home = at_barrier && !matches!(client.task, Task::Meet);
        let Done { exclusive, stale, shown, .. } =
            self.pages.synchronise(worker, at_barrier, all_is_home, cx);
        self.reply(worker, Done { exclusive, stale, shown, ..outcome.into() }, cx);
    }

    pub fn handle_fact(&mut self, fact: Fact, cx: &mut Context) {
        self.facts += 1;
        match fact {
            Fact::Spawned(worker, node, start) if node == cx.me => self.start(worker, start, cx),
            Fact::Spawned(..) => {}
            Fact::Left(worker) => self.retire(worker, cx),
            Fact::Died(death) => {
                cx.emit(Output::Died(death));
                self.retire(death.worker, cx);
                self.condvars.handle_death();
                self.adjourn_all(cx);
                self.advance_all(cx);
            }
            Fact::Publishing(lock) => {
                self.locks.make_publishing(lock);
                self.warnings.handle_publishing(lock, cx);
            }
            Fact::Scratch(region) => {
                cx.log_writer.iter_mut().for_each(|log_writer| log_writer.scratch.add(region.clone()))
            }
            Fact::Ended(ending) => self.end(ending, cx),
        }
    }

    fn retire(&mut self, worker: WorkerId, cx: &mut Context) {
        self.retired.insert(worker);
        if let Some(client) = self.clients.get_mut(&worker) {
            client.retired = true;
            self.send_arrivals(cx);
            self.forget_departed(cx);
        }
    }

    pub(super) fn start(&mut self, worker: WorkerId, start: Vec<u8>, cx: &mut Context) {
        self.clients.insert(worker, Client { floor: cx.time, ..Client::default() });
        self.condvars.add_worker(worker);
        cx.emit(Output::Start { worker, start });
    }

    pub fn end(&mut self, ending: Ending, cx: &mut Context) {
        if std::mem::replace(&mut self.ended, true) {
            return;
        }
        let leaving = |task: &Task| {
            matches!(task, Task::Linger | Task::Answer { question: Question::Leave { .. }, .. })
        };
        let leavers: Vec<WorkerId> =
            self.clients.iter().filter(|(_, c)| leaving(&c.task)).map(|(&w, _)| w).collect();
        for worker in leavers {
            self.reply(worker, Ok(Answer::Done).into(), cx);
        }
        cx.emit(Output::Ended(ending));
    }
}
