//! Where [tokens](crate::token) meet the workers that wait for them, and the publications that they need.

use super::client::{Sequel, Task};
use super::{Agent, Flow};
use crate::context::Context;
use crate::page::Occasion;
use crate::registry::Ask;
use crate::token::tell_home;
use crate::types::atomic::Atomic;
use crate::types::call::Answer;
use crate::types::permit::PermitSlot;
use crate::wire::request::{Done, WriteBack};
use crate::wire::{Message, ToTokenHome, ToTokenUser};
use crate::{NodeId, WorkerId};
use std::ops::ControlFlow::{Break, Continue};

/// How far an atomic access has come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    New,
    /// Its worker's writes have been published, or need not be.
    Released,
    /// This home has been asked.
    Asked(NodeId),
    /// That was in an earlier epoch, and it may yet answer until it has reported.
    InDoubt(NodeId),
    /// A token is here, and it waits for the page.
    Promised,
}

impl Agent {
    pub(super) fn begin_atomic(&mut self, worker: WorkerId, atomic: Atomic, cx: &mut Context) {
        if self.enrol(worker, cx).is_some() {
            self.clients.of(worker).task = Task::Atomic(atomic, Stage::New);
        }
    }

    /// Gives a worker its slot, or stops the job.
    pub(super) fn enrol(&mut self, worker: WorkerId, cx: &mut Context) -> Option<PermitSlot> {
        let slot = self.tokens.enrol(worker, cx);
        if slot.is_none() {
            let most = PermitSlot::all().len();
            cx.ask_registry(Ask::Stop(format!(
                "more than {most} threads of one node use atomics or mutexes; use more nodes"
            )));
        }
        slot
    }

    pub(super) fn step_atomic(
        &mut self,
        worker: WorkerId,
        atomic: Atomic,
        stage: Stage,
        cx: &mut Context,
    ) -> Flow {
        let next = match stage {
            Stage::Asked(_) | Stage::InDoubt(_) => return Break(Some(Task::Atomic(atomic, stage))),
            Stage::Promised => {
                let Some((done, opened)) = self.pages.open_word(worker, &atomic, cx) else {
                    return Break(Some(Task::Atomic(atomic, stage)));
                };
                let permit = Some(self.tokens.permit(worker, &atomic, opened, cx));
                self.reply(worker, Ok(Answer::Done), Done { permit, ..done }, cx);
                return Continue(Task::Idle);
            }
            _ if self.tokens.promise(worker, &atomic) => Stage::Promised,
            Stage::New if cx.job.runs_ahead() => {
                planted::bug!(ServedBeforeRelease => return Continue(Task::Atomic(atomic, Stage::Released)));
                let write_back = WriteBack::Used { except: None };
                return Continue(Task::publish(Occasion::Atomic(atomic), write_back, Sequel::Atomic(atomic)));
            }
            _ => {
                tell_home(atomic.address, ToTokenHome::Ask(worker, atomic), cx);
                Stage::Asked(cx.view.primary(cx.view.shard_of_block(atomic.address.page().block())))
            }
        };
        Continue(Task::Atomic(atomic, next))
    }

    pub(super) fn handle_token(&mut self, message: ToTokenUser, cx: &mut Context) {
        let (worker, served) = match message {
            ToTokenUser::Recall(range) => return self.tokens.handle_recall(&range),
            ToTokenUser::Grant(worker, token) => {
                self.tokens.handle_grant(token, cx);
                (worker, None)
            }
            ToTokenUser::Covered(worker) => (worker, None),
            ToTokenUser::Served(worker, served) => (worker, Some(served)),
        };
        // The worker may have died meanwhile.
        let Some(&Task::Atomic(atomic, _)) = self.clients.get(worker).map(|client| &client.task) else {
            return;
        };
        if let Some(served) = served {
            let found = served.found;
            self.pages.merge_served(&atomic, served, cx);
            let done = self.pages.take_back(worker, true, cx);
            self.reply(worker, Ok(Answer::Found(found)), done, cx);
        } else {
            self.clients.of(worker).task = Task::Atomic(atomic, Stage::Released);
            self.advance(worker, cx);
        }
    }

    /// Gives recalled tokens back, as far as that can be done now.
    pub(super) fn advance_recalls(&mut self, cx: &mut Context) {
        loop {
            if self.tokens.advance_recalls(cx) {
                self.publish_for_all(WorkerId::RETURNER, cx);
            }
            if !(self.tokens.is_publishing() && self.pages.advance_publication(WorkerId::RETURNER, cx)) {
                return;
            }
            self.tokens.return_published(cx);
        }
    }

    pub(super) fn recall_all_tokens(&mut self, worker: WorkerId, cx: &mut Context) {
        self.clients.of(worker).task = Task::RecallTokens(cx.view.nodes().collect());
        cx.broadcast(&Message::RecallTokens(worker));
    }

    pub(super) fn handle_tokens_returned(&mut self, from: NodeId, worker: WorkerId, cx: &mut Context) {
        if self.clients.is_running(worker)
            && let Task::RecallTokens(nodes) = &mut self.clients.of(worker).task
        {
            nodes.retain(|&node| node != from);
            if nodes.is_empty() {
                let done = self.pages.take_back(worker, true, cx);
                self.reply(worker, Ok(Answer::Done), done, cx);
            }
        }
    }

    pub(super) fn enter_with_tokens(&mut self, cx: &mut Context) {
        self.tokens.enter(cx);
        for worker in self.clients.select(|client| matches!(client.task, Task::RecallTokens(_))) {
            self.recall_all_tokens(worker, cx);
        }
        for worker in self.clients.select(|_| true) {
            if let Task::Atomic(_, stage) = &mut self.clients.of(worker).task
                && let Stage::Asked(home) | Stage::InDoubt(home) = *stage
            {
                let may_be_served = cx.job.runs_ahead();
                *stage = if may_be_served { Stage::InDoubt(home) } else { Stage::Released };
                if may_be_served && !cx.view.has(home) {
                    cx.ask_registry(Ask::Stop(format!(
                        "node {} was lost while it made an atomic access",
                        home.0
                    )));
                }
            }
        }
    }

    /// Every node has said all that it will of earlier epochs, so what a home has not answered, it has not done.
    pub fn ask_for_atomics_again(&mut self, cx: &mut Context) {
        for worker in self.clients.select(|it| matches!(it.task, Task::Atomic(_, Stage::InDoubt(_)))) {
            if let Task::Atomic(_, stage) = &mut self.clients.of(worker).task {
                *stage = Stage::Released;
            }
            self.advance(worker, cx);
        }
    }
}
