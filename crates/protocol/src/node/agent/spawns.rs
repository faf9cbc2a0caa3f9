//! New threads, on their way from their creator to the registry.
//!
//! A creator waits for its publication, and then runs on. Its node puts one question to the registry at a time, for
//! all the threads that have gathered meanwhile. During a *burst* it holds them back: each would borrow the pages that
//! the creator is writing, and make every further publication wait for a round trip.
//!
//! Why it is safe. A batch is a numbered question like any other, so it is put again in a new epoch and takes effect
//! once. The creator's next call of any other kind waits for the answer, so nobody who hears from it finds a thread
//! missing. And it runs on only if its death ends the job, so no survivor misses a thread that was lost with its node.

use super::Agent;
use super::client::{Spawns, Task};
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::{Answer, Outcome, Start};
use crate::wire::ToCoordinator;

/// How fast a worker is creating threads.
#[derive(Default)]
pub(super) struct Pace {
    since_tick: usize,
    is_burst: bool,
}

impl Spawns {
    pub fn unregistered(&self) -> usize {
        self.asked.len() + self.gathered.len()
    }

    /// The question that the registry has yet to answer.
    pub fn question(&self, creator: WorkerId, number: u64) -> Option<ToCoordinator> {
        (!self.asked.is_empty()).then(|| ToCoordinator::Spawns {
            creator,
            number,
            starts: self.asked.clone(),
        })
    }
}

impl Agent {
    /// Takes a thread whose creator has published, and gives the creator's next task.
    pub(super) fn spawn(&mut self, creator: WorkerId, start: Start, cx: &mut Context) -> Task {
        self.client(creator).spawns.gathered.push(start);
        if !cx.job.death_ends_job(creator) {
            return self.await_spawns(creator, cx);
        }
        let pace = self.paces.entry(creator).or_default();
        pace.since_tick += 1;
        pace.is_burst |= pace.since_tick > cx.job.limits.burst_threads;
        self.ask_for_threads(creator, cx);
        Task::Spawns { most: cx.job.limits.unregistered_threads }
    }

    /// Gives the task in which a creator waits for all its threads to be registered.
    pub(super) fn await_spawns(&mut self, creator: WorkerId, cx: &mut Context) -> Task {
        self.paces.remove(&creator);
        self.ask_for_threads(creator, cx);
        Task::Spawns { most: 0 }
    }

    /// At a tick, ends the bursts that have slackened.
    pub(super) fn end_bursts(&mut self, cx: &mut Context) {
        let has_slackened =
            |pace: &mut Pace| std::mem::take(&mut pace.since_tick) <= cx.job.limits.burst_threads;
        let ended: Vec<_> = self.paces.extract_if(.., |_, pace| has_slackened(pace)).collect();
        ended.into_iter().for_each(|(creator, _)| self.ask_for_threads(creator, cx));
    }

    fn ask_for_threads(&mut self, creator: WorkerId, cx: &mut Context) {
        let is_burst = self.paces.get(&creator).is_some_and(|pace| pace.is_burst);
        let client = self.client(creator);
        if is_burst && client.spawns.unregistered() <= cx.job.limits.unregistered_threads {
            return;
        }
        if client.spawns.asked.is_empty() && !client.spawns.gathered.is_empty() {
            client.spawns.asked = std::mem::take(&mut client.spawns.gathered);
            client.asked += 1;
            client.spawns.question(creator, client.asked).into_iter().for_each(|it| cx.tell_coordinator(it));
        }
    }

    /// The threads of a batch have consecutive numbers.
    pub(super) fn handle_spawned(&mut self, creator: WorkerId, outcome: Outcome, cx: &mut Context) {
        let Ok(Answer::Spawned(first)) = outcome else { return };
        let spawns = &mut self.client(creator).spawns;
        let count = std::mem::take(&mut spawns.asked).len() as u32;
        spawns.children.extend((first.0..first.0.saturating_add(count)).map(WorkerId));
        self.ask_for_threads(creator, cx);
        self.advance(creator, cx);
    }
}
