//! New threads, on their way from their creator to the registry.
//!
//! A creator waits for its publication, and then runs on. Its node puts one question to the registry at a time, for
//! all the threads that have gathered meanwhile. During a *burst* it holds them back: each would borrow the pages that
//! the creator is writing, and make every further publication wait for a round trip.
//!
//! Why it is safe. A batch is a numbered question like any other, so it is put again in a new epoch and takes effect
//! once. The creator's next call of any other kind waits for the answer, so nobody who hears from it finds a thread
//! missing. And it runs on only if its death ends the job, so no survivor misses a thread that was lost with its node.

use super::client::Task;
use super::clients::Clients;
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Start;
use crate::wire::ToCoordinator;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// The threads that one worker has created.
#[derive(Default)]
struct Creator {
    /// Those that the registry has numbered, in order.
    children: Vec<WorkerId>,
    /// Those that it has been asked for, and those that wait for its answer.
    asked: Vec<Start>,
    gathered: Vec<Start>,
}

/// How fast a worker is creating threads.
#[derive(Default)]
struct Pace {
    since_tick: usize,
    is_burst: bool,
}

#[derive(Default)]
pub(crate) struct Spawns {
    creators: FxHashMap<WorkerId, Creator>,
    /// Of the workers that have lately created threads.
    paces: BTreeMap<WorkerId, Pace>,
    /// The job goes on from a checkpoint, so only the registry knows all the threads that a worker has created.
    is_reinstated: bool,
}

impl Spawns {
    /// Takes a thread whose creator has published, and gives the creator's next task.
    pub fn add(&mut self, creator: WorkerId, start: Start, clients: &mut Clients, cx: &mut Context) -> Task {
        self.creators.entry(creator).or_default().gathered.push(start);
        if !cx.job.death_ends_job(creator) {
            return self.await_all(creator, clients, cx);
        }
        let pace = self.paces.entry(creator).or_default();
        pace.since_tick += 1;
        pace.is_burst |= pace.since_tick > cx.job.limits.burst_threads;
        self.ask(creator, clients, cx);
        Task::Spawns { most: cx.job.limits.unregistered_threads }
    }

    /// Gives the task in which a creator waits for all its threads to be registered.
    pub fn await_all(&mut self, creator: WorkerId, clients: &mut Clients, cx: &mut Context) -> Task {
        self.paces.remove(&creator);
        self.ask(creator, clients, cx);
        Task::Spawns { most: 0 }
    }

    pub fn wants_tick(&self) -> bool {
        !self.paces.is_empty()
    }

    /// Ends the bursts that have slackened.
    pub fn handle_tick(&mut self, clients: &mut Clients, cx: &mut Context) {
        let has_slackened =
            |pace: &mut Pace| std::mem::take(&mut pace.since_tick) <= cx.job.limits.burst_threads;
        let ended: Vec<_> = self.paces.extract_if(.., |_, pace| has_slackened(pace)).collect();
        for (creator, _) in ended {
            self.ask(creator, clients, cx);
        }
    }

    /// Asks for the threads that have gathered, unless a question is unanswered or a burst holds them back.
    fn ask(&mut self, creator: WorkerId, clients: &mut Clients, cx: &mut Context) {
        let is_burst = self.paces.get(&creator).is_some_and(|pace| pace.is_burst);
        if is_burst && self.unregistered(creator) <= cx.job.limits.unregistered_threads {
            return;
        }
        if let Some(Creator { asked, gathered, .. }) = self.creators.get_mut(&creator)
            && asked.is_empty()
            && !gathered.is_empty()
        {
            *asked = std::mem::take(gathered);
            let number = clients.of(creator).next_question();
            cx.tell_coordinator(ToCoordinator::Spawns { creator, number, starts: asked.clone() });
        }
    }

    /// In a new epoch, sends again the questions that the registry has not answered.
    pub fn ask_again(&self, clients: &mut Clients, cx: &mut Context) {
        planted::bug!(SpawnsNotAskedAgain => return);
        for (&creator, Creator { asked, .. }) in &self.creators {
            if !asked.is_empty() {
                let number = clients.of(creator).asked;
                cx.tell_coordinator(ToCoordinator::Spawns { creator, number, starts: asked.clone() });
            }
        }
    }

    /// The registry has numbered a batch. Its threads have consecutive numbers, from `first` on.
    pub fn handle_answer(
        &mut self,
        creator: WorkerId,
        first: WorkerId,
        clients: &mut Clients,
        cx: &mut Context,
    ) {
        let Creator { children, asked, .. } = self.creators.entry(creator).or_default();
        let count = std::mem::take(asked).len() as u32;
        children.extend((first.0..first.0.saturating_add(count)).map(WorkerId));
        self.ask(creator, clients, cx);
    }

    /// How many threads a worker has created that the registry may not know yet.
    pub fn unregistered(&self, creator: WorkerId) -> usize {
        self.creators.get(&creator).map_or(0, |it| it.asked.len() + it.gathered.len())
    }

    pub fn has_unregistered(&self) -> bool {
        self.creators.keys().any(|&creator| self.unregistered(creator) > 0)
    }

    /// The thread that a worker created after so many others, if this node knows it.
    pub fn child(&self, creator: WorkerId, index: u32) -> Option<WorkerId> {
        if self.is_reinstated {
            return None;
        }
        self.creators.get(&creator)?.children.get(index as usize).copied()
    }

    pub fn reinstate(&mut self) {
        self.is_reinstated = true;
    }

    pub fn forget_worker(&mut self, worker: WorkerId) {
        self.creators.remove(&worker);
    }
}
