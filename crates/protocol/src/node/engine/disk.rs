//! An engine with a disk: it begins only when the startup is over, and keeps its log writer and its disk busy.

use super::{Context, Engine, Event};
use crate::disk::{AfterSync, DiskTask, Done, Progress, Record};
use crate::types::view::View;
use crate::wire::{DiskMessage, Message, ToCoordinator};
use crate::{Epoch, NodeId, ShardId};

impl Engine {
    /// The next disk task for the disk, once the last is done. The later this is asked, the more share one sync.
    pub fn poll_disk_task(&mut self) -> Option<DiskTask> {
        let is_idle = self.cx.log_writer.as_ref().is_some_and(|log_writer| !log_writer.is_busy());
        if self.halted || !is_idle {
            return None;
        }
        let Some(startup) = &mut self.startup else {
            self.home.chains.checkpoint(self.cx.log_writer());
            return self.cx.log_writer().take_batch();
        };
        startup.poll_disk_task(&self.cx).or_else(|| self.cx.log_writer().take_batch())
    }

    /// Learns how the last disk task went.
    pub fn handle_done(&mut self, Done(outcome): Done) {
        match (outcome, &mut self.startup) {
            _ if self.halted => return,
            (Ok(Progress::Read(image)), startup) => {
                startup.as_mut().expect("only a startup reads").handle_image(image, &mut self.cx);
            }
            (Ok(Progress::Synced(room)), _) => {
                for after_sync in self.cx.log_writer().handle_synced(room) {
                    self.home.handle_after_sync(after_sync, &mut self.cx);
                }
            }
            (Err(failure), Some(startup)) => {
                let slot = self.cx.job.slot_of(self.cx.me);
                startup.refuse(format!("the data folder of node {} {failure}", slot.0), &mut self.cx);
            }
            (Err(failure), None) => return self.give_up(format!("its data folder {failure}")),
        }
        self.run();
    }

    fn give_up(&mut self, reason: String) {
        self.halted = true;
        self.cx.emit(Event::GaveUp(reason));
    }

    /// Before it has begun, a node that joins only needs the latest view. Founders all need each other.
    pub(super) fn handle_view_in_startup(&mut self, view: View) {
        let (true, Some(startup)) = (self.cx.is_founder(), &mut self.startup) else {
            self.cx.view = view;
            return;
        };
        let lost = self.cx.view.members.iter().filter(|member| !view.has(member.id));
        let lost = self.cx.job.name_machines(lost.map(|member| member.slot));
        let reason = format!("{lost} failed while the data folders were being opened; start the job again");
        startup.refuse(reason, &mut self.cx);
        self.run();
    }

    pub(super) fn run_startup(&mut self) {
        let Some(startup) = &mut self.startup else { return };
        while let Some(Message::Disk(message)) = self.cx.loopback.pop_front() {
            startup.handle_message(self.cx.me, message, &mut self.cx);
        }
        match startup.poll_opened(&mut self.cx) {
            None => {}
            Some(Ok(copies)) => {
                self.startup = None;
                self.home.chains.restore(copies);
                self.enter(self.cx.view.clone(), Epoch(0));
            }
            Some(Err(reason)) if self.cx.is_founder() => self.fail(reason),
            Some(Err(reason)) => self.give_up(reason),
        }
    }

    /// These belong to no epoch.
    pub(super) fn handle_disk_message(&mut self, from: NodeId, message: DiskMessage) {
        match (&mut self.startup, message) {
            (Some(startup), message) => startup.handle_message(from, message, &mut self.cx),
            (None, DiskMessage::Observe(progress)) => {
                self.cx.log_writer().write(Record::Observed(from, progress))
            }
            (None, _) => {}
        }
    }
}

impl Context {
    /// Tells every member, but with `--data` only when all that has been written is on disk.
    pub(crate) fn broadcast_once_synced(&mut self, message: &Message) {
        let Some(log_writer) = &mut self.log_writer else { return self.broadcast(message) };
        self.view.nodes().for_each(|node| log_writer.then(AfterSync::Send(node, message.clone())));
    }

    /// Tells nodes that have come back which run this is.
    pub(super) fn greet_joiners(&mut self) {
        let Some(run) = self.log_writer.as_ref().map(|log_writer| log_writer.run()) else { return };
        let joiners: Vec<NodeId> =
            self.view.nodes().filter(|&node| self.job.generation_of(node) > 0).collect();
        joiners.into_iter().for_each(|node| self.send(node, Message::Disk(DiskMessage::Open(Box::new(run)))));
    }

    /// At the job's end, observers have not yet been told of the last changes. So all are, through the coordinator.
    pub(super) fn answer_farewell(&mut self) {
        let progress = self.log_writer.as_ref().map(|log_writer| log_writer.synced());
        self.tell_coordinator(progress.map_or(ToCoordinator::Heard, ToCoordinator::LastProgress));
    }

    pub(super) fn remember(&mut self, progress: Vec<(NodeId, u64)>) {
        let coordinator = self.view.primary(ShardId::REGISTRY);
        let Some(log_writer) = &mut self.log_writer else {
            return self.tell_coordinator(ToCoordinator::Heard);
        };
        progress.into_iter().for_each(|(node, progress)| log_writer.write(Record::Observed(node, progress)));
        log_writer.write(Record::Ended);
        log_writer.then(AfterSync::Send(coordinator, Message::Coordinator(ToCoordinator::Heard)));
    }

    /// Tells a node on each of the next machines how far this disk has come: as many as there are copies, so
    /// that one is left if this disk is an old one and all other copies of some shard are gone.
    pub(super) fn tell_observers(&mut self) {
        let Some(progress) = self.log_writer.as_mut().and_then(|log_writer| log_writer.handle_tick()) else {
            return;
        };
        let (job, mine) = (&self.job, self.job.slot_of(self.me));
        let mut peers = self.view.members.clone();
        peers.retain(|peer| {
            peer.slot != mine && peer.slot.0 % job.nodes_per_host == mine.0 % job.nodes_per_host
        });
        peers.sort_by_key(|peer| (peer.slot < mine, peer.slot));
        for peer in peers.into_iter().take(job.copies.into()) {
            self.send(peer.id, Message::Disk(DiskMessage::Observe(progress)));
        }
    }
}
