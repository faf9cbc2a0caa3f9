//! The checkpointer: a worker without a process, by which a node's driver saves and loads pages for a checkpoint.
//!
//! Why it is safe. It is used only while every real worker of the job stands still. Its publication covers all the
//! node's workers and ends with a round. Once every node's has ended, it is therefore granted just what a worker would
//! be after a barrier of all. The registry does not know it, so nothing ever waits for it.

use super::Agent;
use super::client::Task;
use crate::context::Context;
use crate::registry::{Ask, Roster};
use crate::types::call::Question;
use crate::wire::ToCoordinator;
use crate::{ShardId, WorkerId};
use lockclock_memory::PageMap;

impl Agent {
    pub(super) fn admit_checkpointer(&mut self, cx: &Context) {
        if self.clients.get(WorkerId::CHECKPOINTER).is_none() {
            self.clients.add(WorkerId::CHECKPOINTER, Task::Idle, cx);
        }
    }

    /// It must have been answered.
    pub(super) fn dismiss_checkpointer(&mut self, cx: &mut Context) {
        self.pages.forget_worker(WorkerId::CHECKPOINTER, cx);
        self.barriers.forget_worker(WorkerId::CHECKPOINTER, cx);
        self.locks.forget_worker(WorkerId::CHECKPOINTER);
        self.clients.remove(WorkerId::CHECKPOINTER);
    }

    /// The workers whose writes a publication of this one must find.
    pub(super) fn team_of(&self, worker: WorkerId) -> Vec<WorkerId> {
        if worker != WorkerId::CHECKPOINTER {
            return self.barriers.team_of(worker);
        }
        self.clients.select(|client| !client.exit_sent)
    }

    pub(super) fn ask_for_round(&mut self, cx: &mut Context) {
        let checkpointer = self.clients.of(WorkerId::CHECKPOINTER);
        checkpointer.task = Task::Answer { question: Question::Frontier, sent: false };
        cx.tell_coordinator(ToCoordinator::WantRound(cx.me));
    }

    /// Asks at once for all the pages that the checkpointer is to read, which would fetch one run at a time.
    pub fn read_ahead(&mut self, pages: &PageMap, cx: &mut Context) {
        self.pages.read_ahead(pages, cx);
    }

    pub fn take_discarded(&mut self) -> PageMap {
        self.pages.take_discarded()
    }

    pub fn reinstate(&mut self, roster: Roster, cx: &mut Context) {
        self.spawns.reinstate();
        if cx.view.primary(ShardId::REGISTRY) == cx.me {
            cx.tell_coordinator(ToCoordinator::Asks(vec![Ask::Reinstate(roster)]));
        }
    }

    /// Whether a worker here has created a thread that the registry may not know yet.
    pub fn has_unregistered_threads(&self) -> bool {
        self.spawns.has_unregistered()
    }
}
