//! The table of a node's workers, and what it knows of those that have retired anywhere in the job.
//!
//! A worker *retires* when the registry logs that it has left or died. It has *departed* when its process has ended too,
//! and nothing is left to do for it. Its entry then goes, so the table stays as small as the number that are alive.

use super::client::{Client, LONG_SLEEP, Task};
use crate::WorkerId;
use crate::context::Context;
use crate::node::post::Presence;
use crate::registry::Ask;
use crate::types::call::Question;
use crate::wire::ToCoordinator;
use lockclock_memory::Stamp;
use rustc_hash::FxHashMap;

#[derive(Default, getset::CopyGetters)]
pub(crate) struct Clients {
    table: FxHashMap<WorkerId, Client>,
    /// With the value of each that has left, and did not die.
    retired: FxHashMap<WorkerId, Option<u64>>,
    #[getset(get_copy = "pub")]
    has_job_ended: bool,
    #[getset(get_copy = "pub")]
    knows_of_a_death: bool,
}

impl Clients {
    pub fn add(&mut self, worker: WorkerId, task: Task, cx: &Context) {
        self.table.insert(worker, Client { floor: cx.time, task, ..Client::default() });
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.table.remove(&worker);
    }

    /// A late message can name a worker that has departed, whose entry is then made anew.
    pub fn of(&mut self, worker: WorkerId) -> &mut Client {
        self.table.entry(worker).or_insert_with(|| {
            assert!(self.retired.contains_key(&worker), "the worker is this node's");
            Client::departed()
        })
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Client> {
        self.table.get(&worker)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (WorkerId, &Client)> {
        self.table.iter().map(|(&worker, client)| (worker, client))
    }

    pub fn waiters(&mut self) -> impl Iterator<Item = &mut crate::lock::Waiter> {
        self.table.values_mut().map(|client| &mut client.waiter)
    }

    /// The workers whose entries pass a test.
    pub fn select(&self, is_meant: impl Fn(&Client) -> bool) -> Vec<WorkerId> {
        self.iter().filter(|(_, client)| is_meant(client)).map(|(worker, _)| worker).collect()
    }

    pub fn presence(&self, worker: WorkerId) -> Presence {
        match self.table.get(&worker) {
            _ if self.has_job_ended => Presence::Ended,
            Some(client) if client.exit.is_none() => Presence::Running,
            None if !self.has_retired(worker) => Presence::Expected,
            _ => Presence::Ended,
        }
    }

    /// False once the worker or the job has ended.
    pub fn is_running(&self, worker: WorkerId) -> bool {
        matches!(self.presence(worker), Presence::Running)
    }

    /// Whether a sound peer could name this worker as one of this node's.
    pub fn knows(&self, worker: WorkerId) -> bool {
        self.table.contains_key(&worker) || self.has_retired(worker)
    }

    /// How many could synchronise with a worker of another node.
    pub fn awake(&self) -> usize {
        let is_joining = |client: &Client| matches!(client.task, Task::Answer(Question::Join(_)));
        self.table.values().filter(|client| client.exit.is_none() && !is_joining(client)).count()
    }

    /// Whether any worker here but this one has yet to begin to leave.
    pub fn has_others_at_work(&self, worker: WorkerId) -> bool {
        self.iter().any(|(other, client)| {
            let is_leaving = matches!(
                client.task,
                Task::Question(Question::Leave { .. }) | Task::Answer(Question::Leave { .. })
            );
            other != worker && client.exit.is_none() && !is_leaving && !self.has_retired(other)
        })
    }

    /// After a death the registry must learn when all are blocked, since a barrier may then be waiting for the dead.
    pub fn has_new_sleepers(&self) -> bool {
        self.knows_of_a_death && self.table.values().any(Client::is_newly_asleep)
    }

    pub fn count_sleep(&mut self, cx: &mut Context) {
        for (&worker, client) in
            self.table.iter_mut().filter(|(_, it)| self.knows_of_a_death && it.is_newly_asleep())
        {
            client.slept += 1;
            if client.slept == LONG_SLEEP {
                cx.ask_registry(Ask::Asleep(worker, true));
            }
        }
    }

    /// In a new epoch, sends again all that the registry has not answered. A barrier then has a round in any case.
    pub fn ask_again(&self, was_sent: impl Fn(WorkerId) -> bool, cx: &mut Context) {
        let mut asks = Vec::new();
        for (worker, client) in self.iter().filter(|&(worker, _)| worker != WorkerId::CHECKPOINTER) {
            let question = match &client.task {
                Task::Answer(question) => Some(question.clone()),
                _ => client.barrier().map(Question::Barrier),
            };
            if let Some(question) = question.filter(|_| was_sent(worker)) {
                asks.push(Ask::Question(worker, client.asked, question));
            }
            if self.knows_of_a_death && client.exit.is_none() {
                asks.push(Ask::Asleep(worker, client.slept == LONG_SLEEP));
            }
            if let Some(exit) = client.exit
                && client.exit_sent
                && !self.has_retired(worker)
            {
                asks.push(Ask::Exit(worker, exit));
            }
        }
        if !asks.is_empty() {
            cx.tell_coordinator(ToCoordinator::Asks(asks));
        }
    }

    /// No worker here has an unsent byte, or will make one, with a stamp earlier than this.
    pub fn floor(&self) -> Option<Stamp> {
        let floor = |(worker, client): (WorkerId, &Client)| match client.task {
            _ if client.exit_sent || self.has_retired(worker) => None,
            // Its answer will bring it the node's time.
            Task::Answer(_) => client.oldest,
            _ => Some(client.floor),
        };
        self.iter().filter_map(floor).min()
    }

    /// A worker of any node has left with a value, or has died.
    pub fn retire(&mut self, worker: WorkerId, value: Option<u64>) {
        self.retired.insert(worker, value);
        self.knows_of_a_death |= value.is_none();
    }

    pub fn has_retired(&self, worker: WorkerId) -> bool {
        self.retired.contains_key(&worker)
    }

    /// What a join of this thread gives, if it has left.
    pub fn result_of(&self, thread: WorkerId) -> Option<u64> {
        *self.retired.get(&thread)?
    }

    /// Forgets the workers that have departed, and gives them.
    pub fn take_departed(&mut self, cx: &Context) -> Vec<WorkerId> {
        let has_departed = |&worker: &WorkerId, client: &mut Client| {
            client.exit_sent && self.retired.contains_key(&worker) && cx.pending.count(worker) == 0
        };
        self.table.extract_if(has_departed).map(|(worker, _)| worker).collect()
    }

    pub fn end_job(&mut self) {
        self.has_job_ended = true;
    }
}
