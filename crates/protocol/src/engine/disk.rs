//! An engine with a disk: it begins only when the opening is over, and keeps its scribe and its disk busy.

use super::{Context, Engine, Output};
use crate::disk::{Chore, Done, Opening, Progress, Record, Sequel};
use crate::job::{Ending, Job};
use crate::message::{Message, ToKeeper};
use crate::view::View;
use crate::{Epoch, NodeId};

impl Engine {
    /// As [`Self::new`], for a job with `--data`. `nonce` must differ for each start.
    pub fn with_disk(me: NodeId, job: Job, view: View, resume: bool, nonce: u64) -> Self {
        let mut engine = Self::idle(me, job, view);
        engine.cx.scribe = Some(Box::default());
        engine.opening = Some(Box::new(Opening::new(resume, nonce)));
        engine
    }

    /// The next chore for the disk, once the last is done. The later this is asked, the more share one sync.
    pub fn poll_chore(&mut self) -> Option<Chore> {
        let is_idle = self.cx.scribe.as_ref().is_some_and(|scribe| !scribe.is_busy());
        if self.halted || !is_idle {
            return None;
        }
        let Some(opening) = &mut self.opening else {
            self.home.checkpoint(self.cx.scribe());
            return self.cx.scribe().take_batch();
        };
        opening.poll_chore(&self.cx).or_else(|| self.cx.scribe().take_batch())
    }

    /// Learns how the last chore went.
    pub fn handle_done(&mut self, Done(outcome): Done) {
        match (outcome, &mut self.opening) {
            _ if self.halted => return,
            (Ok(Progress::Read(image)), opening) => {
                opening.as_mut().expect("only an opening reads").handle_image(image, &mut self.cx);
            }
            (Ok(Progress::Synced(room)), _) => {
                for sequel in self.cx.scribe().handle_synced(room) {
                    self.home.handle_sequel(sequel, &mut self.cx);
                }
            }
            (Err(failure), Some(opening)) => {
                let slot = self.cx.job.slot_of(self.cx.me);
                opening.refuse(format!("the data folder of node {} {failure}", slot.0), &mut self.cx);
            }
            (Err(failure), None) => return self.give_up(format!("its data folder {failure}")),
        }
        self.run();
    }

    fn give_up(&mut self, reason: String) {
        self.halted = true;
        self.cx.emit(Output::GaveUp(reason));
    }

    /// Before it has begun, a node that joins only needs the latest view. Founders all need each other.
    pub(super) fn handle_view_while_opening(&mut self, view: View) {
        let Some(opening) = self.opening.as_mut().filter(|_| self.cx.is_founder()) else {
            self.cx.view = view;
            return;
        };
        let lost = self.cx.view.members.iter().filter(|member| !view.has(member.id));
        let lost = self.cx.job.name_machines(lost.map(|member| member.slot));
        let reason = format!("{lost} failed while the data folders were being opened; start the job again");
        opening.refuse(reason, &mut self.cx);
        self.run();
    }

    pub(super) fn run_opening(&mut self) {
        let Some(opening) = &mut self.opening else { return };
        while let Some(Message::Keeper(message)) = self.cx.loopback.pop_front() {
            opening.handle_message(self.cx.me, message, &mut self.cx);
        }
        match opening.poll_opened(&mut self.cx) {
            None => {}
            Some(Ok(copies)) => {
                self.opening = None;
                self.home.restore(copies);
                self.enter(self.cx.view.clone(), Epoch(0));
            }
            Some(Err(reason)) if self.cx.is_founder() => {
                self.halted = true;
                self.agent.end(Ending { status: Ending::FAILED, reason: Some(reason) }, &mut self.cx);
                self.cx.emit(Output::Dismissed);
            }
            Some(Err(reason)) => self.give_up(reason),
        }
    }

    /// These belong to no epoch.
    pub(super) fn handle_keeper(&mut self, from: NodeId, message: ToKeeper) {
        match (&mut self.opening, message) {
            (Some(opening), message) => opening.handle_message(from, message, &mut self.cx),
            (None, ToKeeper::Witness(progress)) => self.cx.scribe().write(Record::Witnessed(from, progress)),
            (None, _) => {}
        }
    }
}

impl Context {
    /// Tells every member, but with `--data` only when all that has been written is on disk.
    pub(super) fn broadcast_once_synced(&mut self, message: &Message) {
        let Some(scribe) = &mut self.scribe else { return self.broadcast(message) };
        self.view.nodes().for_each(|node| scribe.then(Sequel::Send(node, message.clone())));
    }

    /// Tells nodes that have come back which run this is.
    pub(super) fn greet_joiners(&mut self) {
        let Some(run) = self.scribe.as_ref().map(|scribe| scribe.run()) else { return };
        let joiners: Vec<NodeId> =
            self.view.nodes().filter(|&node| self.job.generation_of(node) > 0).collect();
        joiners.into_iter().for_each(|node| self.send(node, Message::Keeper(ToKeeper::Open(run))));
    }

    /// Tells a node on each of the next machines how far this disk has come: as many as there are copies, so
    /// that one is left if this disk is an old one and all other copies of some shard are gone.
    pub(super) fn tell_witnesses(&mut self) {
        let Some(progress) = self.scribe.as_mut().and_then(|scribe| scribe.handle_tick()) else { return };
        let (job, mine) = (&self.job, self.job.slot_of(self.me));
        let mut peers = self.view.members.clone();
        peers.retain(|peer| {
            peer.slot != mine && peer.slot.0 % job.nodes_per_host == mine.0 % job.nodes_per_host
        });
        peers.sort_by_key(|peer| (peer.slot < mine, peer.slot));
        for peer in peers.into_iter().take(job.copies.into()) {
            self.send(peer.id, Message::Keeper(ToKeeper::Witness(progress)));
        }
    }
}
