//! The coordinator: the registry's primary, which runs rounds and gives out facts and answers.
//!
//! Why it is safe. If a waiter at a barrier may know of saved writes that are not in their pages, all are answered only
//! after a round that began after that one arrived. In a round every lock writes back what it has saved.
//! A worker's end is logged only after a round too. A rank's death may come first, but then no barrier is passed until
//! after one. The coordinator keeps nothing that matters: a new epoch has a new one, and agents ask again.

use crate::barrier::{Planner, Saves};
use crate::context::{Context, TICK};
use crate::registry::{Ask, Exposure, Life, Registry};
use crate::types::call::{Answer, Barrier, Outcome, Question};
use crate::types::job::{Exit, Mode};
use crate::wire::{Arrival, FromCoordinator, MeshId, Message, ToCoordinator};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Page, Stamp};
use std::collections::BTreeMap;
use std::time::Duration;
use tracing::info;

/// Ticks for which a broken barrier waits for its survivors: five seconds.
const PATIENCE_TICKS: u128 = Duration::from_secs(5).as_micros() / TICK.as_micros();

/// An answer, with the node to send it to and the number of its question.
type Reply = (NodeId, (WorkerId, u64, Outcome));

/// The workers that the registry has let through one barrier.
#[derive(Default)]
struct Team {
    replies: Vec<Reply>,
    needs_round: bool,
}

/// What waits for a round.
#[derive(Default, PartialEq)]
struct Waiting {
    answers: Vec<Reply>,
    deaths: Vec<Ask>,
    /// Each with its first node.
    meshes: Vec<(MeshId, NodeId)>,
}

impl Waiting {
    fn has_barrier(&self) -> bool {
        !self.meshes.is_empty()
            || self.answers.iter().any(|(_, (.., it))| matches!(it, Ok(Answer::Passed { .. })))
    }
}

struct Round {
    waiting: Waiting,
    /// The nodes that have yet to flush, and to write back after that.
    unflushed: usize,
    outstanding: usize,
    floor: Stamp,
}

#[derive(Default)]
pub(crate) struct Coordinator {
    /// How many facts each node has, and of how many all have what concerns them.
    told: BTreeMap<NodeId, usize>,
    weighed: usize,
    recovered: usize,
    /// A page that a home has found to have died with its owner.
    lost: Option<(Page, NodeId)>,
    round: Option<Round>,
    next: Waiting,
    /// Those of this epoch that the registry has yet to answer.
    arrivals: BTreeMap<WorkerId, Arrival>,
    planner: Planner,
    saves: Saves,
    /// Barriers that have passed since the last round began. Now and then one is run, to move the low watermark on.
    roundless: u32,
    /// Whether a round has ended in this epoch, and since the last death that went ahead of one.
    has_had_round: bool,
    /// The floor of the last round. What is earlier was then saved or published, so it is at its page's
    /// home once one more round has passed; and then the floor becomes the low watermark.
    floor: Stamp,
    low_watermark: Stamp,
    /// Acknowledgements of the job's end that are still to come, once it has been announced.
    farewells: Option<usize>,
    /// With `--data`: how far the disks of those that have answered have come.
    last_progress: BTreeMap<NodeId, u64>,
    /// Inputs that are ready for the log.
    asks: Vec<Ask>,
    /// The number of the last thread that was placed, which the registry may not have yet.
    spawned: usize,
    /// Broken barriers that have waiters, and the ticks for which they have had them.
    doomed: BTreeMap<Barrier, u128>,
    /// The same for those that were doomed earlier in their present phase. A watchdog's short joins add up.
    reprieved: BTreeMap<Barrier, u128>,
}

impl Coordinator {
    pub fn handle_report(&mut self, from: NodeId, facts: u32) {
        self.told.insert(from, facts as usize);
    }

    /// Only what was asked is answered, and only workers that exist ask.
    pub fn expects(&self, message: &ToCoordinator, registry: &Registry) -> bool {
        match message {
            ToCoordinator::Asks(asks) => asks.iter().all(|ask| registry.knows_workers_of(ask)),
            ToCoordinator::Arrival(arrival) => registry.find(arrival.worker).is_ok(),
            ToCoordinator::Flushed => self.round.as_ref().is_some_and(|round| round.unflushed > 0),
            ToCoordinator::RoundDone { .. } => self.round.as_ref().is_some_and(|round| round.unflushed == 0),
            ToCoordinator::ExpectsSaves => matches!(self.saves, Saves::Announcing(_)),
            ToCoordinator::Heard | ToCoordinator::LastProgress(_) => {
                self.farewells.is_some_and(|outstanding| outstanding > 0)
            }
            _ => true,
        }
    }

    pub fn handle(&mut self, from: NodeId, message: ToCoordinator, registry: &Registry, cx: &mut Context) {
        match message {
            ToCoordinator::Asks(asks) => asks.into_iter().for_each(|ask| self.admit(ask, registry, cx)),
            ToCoordinator::Arrival(arrival) => self.arrive(arrival, cx),
            ToCoordinator::RoundDone { floor, time } => {
                cx.time = cx.time.max(time);
                self.handle_round_done(floor, cx);
            }
            ToCoordinator::Flushed => self.handle_flushed(cx),
            ToCoordinator::Heard => self.handle_heard(cx),
            ToCoordinator::LastProgress(progress) => {
                self.last_progress.insert(from, progress);
                if self.last_progress.len() == cx.view.members.len() {
                    let all = std::mem::take(&mut self.last_progress).into_iter().collect();
                    cx.broadcast(&Message::FromCoordinator(FromCoordinator::Remember(all)));
                }
            }
            ToCoordinator::WantRound => {
                self.next.answers.push((from, (WorkerId::CHECKPOINTER, 0, Ok(Answer::Done))))
            }
            ToCoordinator::MeshWantsRound(mesh) => self.next.meshes.push((mesh, from)),
            ToCoordinator::Raced(race) => cx.judge_race(*race, registry),
            ToCoordinator::WantToSave => self.saves.handle_wish(cx),
            ToCoordinator::ExpectsSaves => self.saves.handle_answer(cx),
            ToCoordinator::RoundIsDue => self.roundless = cx.job.limits.barriers_per_round,
            ToCoordinator::MeshClosed { barrier, meetings } => self.planner.handle_closed(barrier, meetings),
            ToCoordinator::Recovered { lost } => {
                self.lost = self.lost.or(lost);
                self.recovered += 1;
                if self.recovered == cx.view.members.len() {
                    self.settle(registry, cx);
                }
            }
        }
        self.advance(registry, cx);
    }

    /// Gives out what a confirmed change to the registry has settled.
    pub fn handle_applied(&mut self, answered: Vec<WorkerId>, registry: &Registry, cx: &mut Context) {
        self.tell_facts(registry, cx);
        let (mut now, mut teams, mut has_stragglers) = (Vec::new(), BTreeMap::<_, Team>::new(), false);
        for worker in answered {
            let record = &registry.workers[worker.0 as usize];
            let Some(verdict) = record.verdict else { continue };
            let reply = (record.node, (worker, record.asked, verdict.outcome));
            let has_passed = matches!(verdict.outcome, Ok(Answer::Passed { .. }));
            match self.arrivals.remove(&worker) {
                Some(arrival) if has_passed => {
                    let team = teams.entry(arrival.barrier).or_default();
                    team.needs_round |= arrival.needs_round;
                    team.replies.push(reply);
                }
                _ if verdict.after_round => {
                    // Of a worker that came in an earlier epoch, neither the barrier nor the need is known.
                    has_stragglers |= has_passed;
                    self.next.answers.push(reply)
                }
                _ => now.push(reply),
            }
        }
        for (barrier, Team { needs_round, replies }) in teams {
            self.roundless += 1;
            let needs_round = needs_round || has_stragglers || (registry.deaths > 0 && !self.has_had_round);
            let members = replies.iter().map(|&(node, (worker, ..))| (node, worker)).collect();
            let is_plain = !needs_round && self.arrivals.values().all(|other| other.barrier != barrier);
            self.planner.handle_meeting(barrier, members, is_plain, cx);
            if needs_round { &mut self.next.answers } else { &mut now }.extend(replies);
        }
        answer(now, cx);
        self.advance(registry, cx);
    }

    pub fn wants_tick(&self) -> bool {
        !self.doomed.is_empty()
    }

    pub fn handle_tick(&mut self) {
        self.doomed.values_mut().for_each(|ticks| *ticks += 1);
        let expired = self.doomed.extract_if(.., |_, ticks| *ticks >= PATIENCE_TICKS);
        self.asks.extend(expired.map(|(barrier, _)| Ask::GiveUp(barrier)));
    }

    pub fn check_invariants(&self, cx: &Context) {
        if let Some(Round { unflushed, outstanding, .. }) = self.round {
            let members = cx.view.members.len();
            assert!((1..=members).contains(&outstanding), "a round ends when its last node has written back");
            assert!(unflushed == 0 || outstanding == members, "no node writes back until all have flushed");
        }
    }

    /// Inputs for the registry's log.
    pub fn poll_asks(&mut self) -> Option<Vec<Ask>> {
        (!self.asks.is_empty()).then(|| std::mem::take(&mut self.asks))
    }

    fn arrive(&mut self, arrival: Arrival, cx: &mut Context) {
        let Arrival { worker, number, barrier, .. } = arrival;
        self.planner.handle_arrival(barrier, cx);
        self.arrivals.insert(worker, arrival);
        self.asks.push(Ask::Question(worker, number, Question::Barrier(barrier)));
    }

    fn admit(&mut self, ask: Ask, registry: &Registry, cx: &mut Context) {
        let is_in_cut_section = |worker: WorkerId| {
            let record = &registry.workers[worker.0 as usize];
            record.life == Life::Living && record.exposure == Exposure::Cut
        };
        match ask {
            Ask::Question(worker, number, Question::Barrier(barrier)) => {
                self.arrive(Arrival { worker, number, barrier, needs_round: true }, cx)
            }
            Ask::Question(creator, number, Question::Spawn { start }) => {
                self.spawned = registry.workers.len().max(self.spawned + 1);
                let place = start.place.unwrap_or(cx.job.place_of(WorkerId(self.spawned as u32)));
                self.asks.push(Ask::Spawn(creator, number, start.bytes, cx.view.node_for(place, &cx.job)));
            }
            // It may be about to look for all other threads too, which its node can then tell it.
            Ask::Question(worker, _, Question::Locate(_)) => {
                self.tell_untold(registry.workers[worker.0 as usize].node, registry, cx);
                self.asks.push(ask)
            }
            Ask::Exit(worker, exit) if exit != Exit::Status(0) && cx.job.death_ends_job(worker) => {
                self.asks.push(ask)
            }
            // A rank that passes the runtime on its way out has left by now. After any other status the registry ends the job.
            Ask::Exit(worker, Exit::Status(0)) if cx.job.mode != Mode::Threads && is_in_cut_section(worker) => {
                self.asks.push(Ask::Stop(format!(
                    "{} ended without libc's exit, in a critical section that cannot be discarded: others have gone on from \
                     a part of it; unlock first",
                    cx.job.name_of(worker)
                )))
            }
            Ask::Exit(worker, exit) => {
                self.arrivals.remove(&worker);
                // A round voids every copy of all that locks have written, so it is put off if nobody can join the dead.
                // But one that is under way may yet seat a team, which would then never come for the next.
                // And whoever waits for bytes that the dead has held back must find them, if they were saved after all.
                let holds_back = registry.workers[worker.0 as usize].exposure != Exposure::None;
                planted::bug!(HeldBackBytesDieUnpublished => let holds_back = false);
                let goes_ahead = exit != Exit::Status(0)
                    && cx.job.mode != Mode::Threads
                    && self.round.is_none()
                    && !holds_back;
                self.has_had_round &= !goes_ahead;
                if goes_ahead { &mut self.asks } else { &mut self.next.deaths }.push(ask);
            }
            _ => self.asks.push(ask),
        }
    }

    fn settle(&mut self, registry: &Registry, cx: &mut Context) {
        self.tell_facts(registry, cx);
        let cut =
            registry.workers.iter().position(|it| it.exposure == Exposure::Cut && !cx.view.has(it.node));
        if let Some(index) = cut {
            // Its locks would be granted again once the job had settled. This ends the job instead.
            return self.asks.push(Ask::Exit(WorkerId(index as u32), Exit::MachineLost));
        }
        for (index, record) in registry.workers.iter().enumerate() {
            if record.life == Life::Living && !cx.view.has(record.node) {
                self.admit(Ask::Exit(WorkerId(index as u32), Exit::MachineLost), registry, cx);
            }
        }
        // This follows the deaths, so that the job's end names a worker if it can.
        if let Some((page, owner)) = self.lost {
            self.asks.push(Ask::Stop(format!(
                "data was lost: node {} kept the only copy of the page at {:#x} and has died; with --on-failure \
                 restart the job would have gone back to a checkpoint",
                owner.0,
                page.start().0
            )));
        }
        info!(epoch = cx.view.epoch.0, "every node has recovered, and the job is settled");
        cx.broadcast(&Message::FromCoordinator(FromCoordinator::Settled));
    }

    /// A node hears of threads that start elsewhere only with the next fact that concerns it.
    fn tell_facts(&mut self, registry: &Registry, cx: &mut Context) {
        let count = registry.facts.len();
        let weighed = std::mem::replace(&mut self.weighed, count);
        if weighed == count {
            return;
        }
        for node in cx.view.nodes().collect::<Vec<_>>() {
            let told = *self.told.entry(node).or_default();
            if registry.facts.iter().skip(weighed.max(told)).any(|fact| fact.concerns(node)) {
                self.tell_untold(node, registry, cx);
            }
        }
    }

    fn tell_untold(&mut self, node: NodeId, registry: &Registry, cx: &mut Context) {
        let count = registry.facts.len();
        if let Some(told) = self.told.get_mut(&node).filter(|told| **told < count) {
            let untold = &registry.facts[std::mem::replace(told, count)..];
            let facts = untold.iter().map(|fact| fact.for_node(node)).collect();
            cx.send(node, Message::FromCoordinator(FromCoordinator::Facts { facts, time: cx.time }));
        }
    }

    fn advance(&mut self, registry: &Registry, cx: &mut Context) {
        self.reprieved.append(&mut self.doomed);
        self.reprieved.retain(|&barrier, _| registry.is_busy(barrier));
        let waited = |barrier| (barrier, self.reprieved.remove(&barrier).unwrap_or(0));
        self.doomed = registry.doomed_barriers(&cx.job).map(waited).collect();
        let members = cx.view.members.len();
        if registry.ended && self.farewells.is_none() {
            // A round may be waiting for a page that is lost, so the end does not wait for it.
            self.tell_facts(registry, cx);
            self.farewells = Some(members);
            cx.broadcast(&Message::FromCoordinator(FromCoordinator::Farewell));
        }
        let wanted = self.roundless >= cx.job.limits.barriers_per_round || self.next != Waiting::default();
        if wanted && self.round.is_none() && !registry.ended {
            let waiting = std::mem::take(&mut self.next);
            self.roundless = 0;
            let ends_saves = waiting.has_barrier() && self.saves.withdraw(cx);
            let unflushed = if cx.flushes() || ends_saves { members } else { 0 };
            self.round = Some(Round { waiting, unflushed, outstanding: members, floor: Stamp(u64::MAX) });
            let first = if unflushed > 0 {
                FromCoordinator::Flush { ends_saves }
            } else {
                self.call_to_write_back(cx)
            };
            cx.broadcast(&Message::FromCoordinator(first));
        }
    }

    fn call_to_write_back(&self, cx: &Context) -> FromCoordinator {
        FromCoordinator::Round { time: cx.time, low_watermark: self.low_watermark }
    }

    fn handle_flushed(&mut self, cx: &mut Context) {
        let round = self.round.as_mut().expect("only a round has a flush");
        round.unflushed -= 1;
        if round.unflushed == 0 {
            cx.broadcast(&Message::FromCoordinator(self.call_to_write_back(cx)));
        }
    }

    fn handle_round_done(&mut self, floor: Stamp, cx: &mut Context) {
        let round = self.round.as_mut().expect("only a round is answered");
        round.floor = round.floor.min(floor);
        round.outstanding -= 1;
        if let Some(round) = self.round.take_if(|round| round.outstanding == 0) {
            self.has_had_round = true;
            self.saves.end_round(cx);
            self.low_watermark = std::mem::replace(&mut self.floor, round.floor);
            answer(round.waiting.answers, cx);
            for (mesh, node) in round.waiting.meshes {
                cx.send(node, Message::FromCoordinator(FromCoordinator::MeshHadRound(mesh)));
            }
            self.asks.extend(round.waiting.deaths);
        }
    }

    fn handle_heard(&mut self, cx: &mut Context) {
        let outstanding = self.farewells.as_mut().expect("only a farewell is answered");
        *outstanding -= 1;
        if *outstanding == 0 {
            cx.broadcast(&Message::FromCoordinator(FromCoordinator::Dismiss));
        }
    }
}

fn answer(replies: Vec<Reply>, cx: &mut Context) {
    let mut by_node: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
    for (node, answer) in replies {
        by_node.entry(node).or_default().push(answer);
    }
    for (node, answers) in by_node {
        cx.send(node, Message::FromCoordinator(FromCoordinator::Answers(answers)));
    }
}
